//! Purging, retention, and erasing released content from this device. See `docs/purge.md`.

pub(crate) mod boot_times;
mod concurrent;
mod excluded_merges;
mod progress;
mod purge;
mod receipts;
mod replacement;
mod retention;
mod revived;
mod sharing;
mod undecrypted;
mod unused_references;
mod versions;

use std::collections::{BTreeSet, HashMap};

use gannet_core::{
    ActiveRelease, OperationId, PURGE, PeerKey, RepositoryState, Role, create_countersignatures,
};
use gannet_model::release::FileVersion;
use gannet_store::ReleasePlan;
use serde::{Deserialize, Serialize};

use self::{
    progress::{BlockerRecord, PurgeReview},
    undecrypted::UnexaminedEpoch,
};
pub use self::{
    progress::{PurgeBlocker, PurgeRemainder},
    purge::{PurgeOptions, PurgeReport},
    retention::RetentionPolicy,
};
use crate::{Error, Repository, Result, TreePath, member::find_active_grant, workdir::Workdir};

const SETTINGS_EXTENSION: &str = gannet_workdir::FileManager::RELEASE_SETTINGS_EXTENSION;

/// A number of versions, and the total size of their content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct VersionTotals {
    /// The number of versions.
    pub version_count: u64,
    /// Their size in bytes, before compression and deltas.
    pub byte_count: u64,
}

/// A release whose content this device keeps until it is approved.
#[derive(Clone, Debug)]
pub struct PendingRelease {
    /// The id of its operation.
    pub id: OperationId,
    /// The admin that signed it.
    pub author: PeerKey,
    /// Whether it is a purge, as opposed to a release by retention.
    pub is_purge: bool,
    /// The released versions.
    pub totals: VersionTotals,
    /// Their paths.
    pub paths: BTreeSet<TreePath>,
    /// Whether each of its references is a version that this device knows to be superseded or excluded.
    pub is_approvable: bool,
    /// Whether the signer's approval also counts on the relays and other devices, as an independent admin's does.
    pub is_approval_shared: bool,
    /// The number of earlier versions of `paths` that cannot be erased, because they are inside their operations.
    pub inline_count: u64,
}

/// This device's own decisions.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct ReleaseSettings {
    approved_ids: BTreeSet<[u8; 32]>,
    retention: Option<RetentionPolicy>,
    /// The Unix time at which `retention` was last applied.
    retention_applied_at: i64,
    /// The path and operation of each version that stayed with content of a purge by this device.
    sharing_versions: BTreeSet<(String, [u8; 32])>,
    /// The operations that purges by this device could not decrypt.
    unexamined_epochs: BTreeSet<UnexaminedEpoch>,
    /// The versions that those purges omitted, as far as their keys have arrived.
    omitted_versions: BTreeSet<BlockerRecord>,
}

impl ReleaseSettings {
    fn get_version_key(version: &FileVersion) -> (String, [u8; 32]) {
        (version.path.to_string(), version.operation.id.0)
    }
}

impl VersionTotals {
    fn new(versions: &[&FileVersion]) -> Self {
        Self {
            version_count: versions.len() as u64,
            byte_count: versions
                .iter()
                .fold(0, |sum, version| sum.saturating_add(version.size)),
        }
    }
}

/// Purges versions of one repository, applies its retention policy and approves its releases.
#[derive(Clone, Copy, Debug)]
pub struct ReleaseManager<'a> {
    repository: &'a Repository,
}

impl Repository {
    /// Returns the handle for purges, retention and approvals.
    pub fn manage_releases(&self) -> ReleaseManager<'_> {
        ReleaseManager { repository: self }
    }
}

impl ReleaseManager<'_> {
    /// Returns the releases that wait for an approval on this device. It reads no file version.
    pub fn list_unapproved_releases(&self) -> Result<Vec<ActiveRelease>> {
        let state = self.repository.get_state()?;
        if !state.has_releases() {
            return Ok(Vec::new());
        }
        let mut releases = self.list_releases(&state)?;
        releases.retain(|release| !release.is_approved);
        Ok(releases)
    }

    /// Returns the releases that this device has approved, and whose content other devices still keep
    /// because neither the recovery key nor an independent admin has signed them.
    pub fn list_local_approvals(&self) -> Result<Vec<OperationId>> {
        let releases =
            (self.repository.get_state()?).list_releases(self.repository.get_history()?)?;
        let mut releases =
            Vec::from_iter(releases.into_iter().filter(|release| !release.is_approved));
        self.add_local_approvals(&mut releases)?;
        releases.retain(|release| release.is_approved);
        Ok(releases.iter().map(|release| release.id).collect())
    }

    /// Returns the releases that wait for an approval on this device or, with `includes_local`, on any other.
    pub fn list_pending_releases(&self, includes_local: bool) -> Result<Vec<PendingRelease>> {
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        let mut releases = match includes_local {
            true => state.list_releases(history)?,
            false => self.list_releases(&state)?,
        };
        releases.retain(|release| !release.is_approved);
        if releases.is_empty() {
            return Ok(Vec::new());
        }
        let all_versions = self.list_all_versions()?;
        let mut by_reference = HashMap::<_, Vec<_>>::new();
        for version in &all_versions {
            by_reference
                .entry(version.get_reference())
                .or_default()
                .push(version);
        }
        // An unused reference is shown as an earlier version with its root.
        if releases.iter().any(|release| release.kind == PURGE) {
            let unused =
                self.find_unused_references(&all_versions, |version| !version.is_current())?;
            for unused in unused.iter().filter(|unused| unused.is_releasable) {
                by_reference.insert(Some(unused.reference), vec![unused.version]);
            }
        }
        let mut inline_counts = HashMap::<_, u64>::new();
        for version in &all_versions {
            if version.get_root().is_none() && version.size > 0 && !version.is_current() {
                *inline_counts.entry(&version.path).or_default() += 1;
            }
        }
        let signer = self.repository.local.get_signer()?.get_peer_key();
        let admin_grant =
            find_active_grant(&state, &signer).filter(|grant| grant.role == Role::Admin);
        let describe_release = |release: &ActiveRelease| {
            let references = release.read_references(history, &state)?;
            let matches = BTreeSet::from_iter(references)
                .into_iter()
                .map(|reference| by_reference.get(&Some(reference)));
            let matches = Vec::from_iter(matches);
            let versions = Vec::from_iter(matches.iter().copied().flatten().flatten().copied());
            let paths = BTreeSet::from_iter(versions.iter().map(|version| version.path.clone()));
            Ok(PendingRelease {
                id: release.id,
                author: release.author,
                is_purge: release.kind == PURGE,
                totals: VersionTotals::new(&versions),
                is_approval_shared: admin_grant
                    .is_some_and(|grant| state.is_independent_signer(&release.id, &grant.id)),
                inline_count: paths
                    .iter()
                    .filter_map(|path| inline_counts.get(path))
                    .sum(),
                paths,
                is_approvable: matches.iter().all(Option::is_some)
                    && !versions.iter().any(|version| version.is_current()),
            })
        };
        releases.iter().map(describe_release).collect()
    }

    /// Lets this device erase the content of `releases`, and countersigns them if the signer is an admin.
    /// [`Self::apply_releases`] then erases it.
    pub fn approve_releases(&self, releases: &[PendingRelease]) -> Result<()> {
        if let Some(release) = releases.iter().find(|release| !release.is_approvable) {
            return Err(Error::ReleaseNotApprovable { id: release.id });
        }
        let ids = Vec::from_iter(releases.iter().map(|release| release.id));
        let is_own_key = self.repository.local.get_signer()?.get_peer_key()
            == self.repository.get_device().get_secret()?.get_peer_key();
        if !ids.is_empty() && (!is_own_key || self.require_admin().is_ok()) {
            self.repository.lock()?.run_transaction(|transaction| {
                transaction.require_role(Role::Admin)?;
                create_countersignatures(&ids)
                    .try_for_each(|body| Ok(_ = transaction.push_body(body)?))
            })?;
        }
        self.approve_locally(&ids)
    }

    /// Erases the content of approved releases from this device, and returns the bytes of its blocks.
    /// It first commits deltas of purged content again, which a checkout and a sync must follow.
    ///
    /// Every sync calls it after its checkout. Without new releases it reads only the new operations.
    pub fn apply_releases(&self) -> Result<u64> {
        self.examine_decrypted_epochs()?;
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        if !state.has_releases() {
            return Ok(0);
        }
        let (store, mut freed_bytes) = (self.repository.get_device().get_block_store()?, 0);
        let releases = self.list_releases(&state)?;
        self.repository.local.register_history_roots()?;
        if !store.has_applied_releases(history, &state, &releases)?
            || self.is_purge_review_due(&state, &releases)?
        {
            freed_bytes = self.review_and_erase(true)?;
        }
        store.compact_packs(&|| true)?;
        Ok(freed_bytes)
    }

    /// Reads all versions, replaces deltas of purged content if `may_write`, and returns the erased bytes.
    fn review_and_erase(&self, may_write: bool) -> Result<u64> {
        let last_written = self.repository.local.get_last_written();
        let (history, state) = (
            self.repository.get_history()?,
            &*self.repository.get_state()?,
        );
        let (releases, versions) = (self.list_releases(state)?, self.list_all_versions()?);
        let mut review = PurgeReview::new(self.repository, state, &releases, &versions)?;
        if may_write && review.write_replacements()? {
            return self.review_and_erase(false);
        }
        // No commit may rely on a block while it is being erased.
        let (workdir, writer) = (
            Workdir::open_configured(self.repository)?,
            self.repository.lock()?,
        );
        if self.repository.local.get_last_written() != last_written {
            drop((workdir, writer));
            return self.review_and_erase(may_write);
        }
        let working_roots =
            workdir.map_or(Ok(Vec::new()), |workdir| workdir.list_working_roots())?;
        let mut visible_roots = Vec::new();
        for entry in self.repository.get_tree()?.iter_block_files()? {
            visible_roots.extend(entry?.content.get_root());
        }
        let store = self.repository.get_device().get_block_store()?;
        store.add_unreferenced_deltas(history, &state.get_repository(), &mut review.plan.roots)?;
        let (protected_roots, is_partial) =
            review
                .plan
                .protect_roots(&versions, visible_roots, working_roots);
        review.begin_erasure()?;
        let plan = ReleasePlan {
            history,
            state,
            releases: (!is_partial).then_some(&releases),
            roots: std::mem::take(&mut review.plan.roots),
            protected_roots,
        };
        let freed_bytes = store.apply_releases(&plan, &|| true)?;
        drop(writer);
        review.finish()?;
        // A checkout keeps the cached content of the merged file that it replaces, which a purge must not leave.
        if let Err(error) = self.repository.manage_files().update_views() {
            tracing::warn!(%error, "cannot remove the cached content of merged files");
        }
        Ok(freed_bytes)
    }

    /// Lets each withdrawn root that a new operation names be offered and fetched again.
    pub(crate) fn reinstate_referenced_roots(&self) -> Result<()> {
        let store = self.repository.get_device().get_block_store()?;
        if store.has_withdrawals(&self.repository.get_id())? {
            store.reinstate_referenced_roots(
                self.repository.get_history()?,
                &*self.repository.get_state()?,
            )?;
        }
        Ok(())
    }

    /// Returns the releases of `state`, with this device's own approvals.
    fn list_releases(&self, state: &RepositoryState) -> Result<Vec<ActiveRelease>> {
        let mut releases = state.list_releases(self.repository.get_history()?)?;
        self.add_local_approvals(&mut releases)?;
        Ok(releases)
    }

    fn add_local_approvals(&self, releases: &mut [ActiveRelease]) -> Result<()> {
        Ok(self
            .repository
            .manage_files()
            .add_local_approvals(releases)?)
    }

    fn approve_locally(&self, ids: &[OperationId]) -> Result<()> {
        self.update_settings(|settings| settings.approved_ids.extend(ids.iter().map(|id| id.0)))
    }

    fn update_settings(&self, change: impl FnOnce(&mut ReleaseSettings)) -> Result<()> {
        Ok(
            (self.repository.local).update_json(SETTINGS_EXTENSION, |settings| {
                change(settings);
                Ok(())
            })?,
        )
    }

    /// Fails unless the signer is an admin that may change the repository.
    pub fn require_admin(&self) -> Result<()> {
        Ok((self.repository.lock()?)
            .run_transaction(|transaction| Ok(transaction.require_role(Role::Admin)?))?)
    }
}
