//! Checking and repairing everything in a home.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    fs,
};

use gannet_core::{BlockId, Coverage, Locator, OperationId, RepositoryId};
use gannet_local::tree::reset_index;
use gannet_model::history::Ancestry;
use gannet_store::{BlockStore, BlockStoreOptions, Store, history::LostOperations};
use serde::{Deserialize, Serialize};

use crate::{
    Device, Error, LocalError, Repository, Result, Tree, TreePath, invitation::UNCERTAIN_EXTENSION,
};

const ACCEPTED_LOSS_EXTENSION: &str = "accepted-loss";

/// The ids of the lost operations that are no longer reported.
#[derive(Default, Serialize, Deserialize)]
struct AcceptedLoss(Vec<[u8; 32]>);

/// The result of [`Device::verify`] or [`Device::repair`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    /// The operations whose signatures, predecessors and permissions were rechecked.
    pub operation_count: u64,
    /// The blocks that were hashed.
    pub block_count: u64,
    /// The damage that remains.
    pub errors: Vec<String>,
    /// The damage that [`Device::repair`] removed.
    pub repaired: Vec<String>,
    /// Whether operations or blocks were dropped, which a sync with any holder brings back.
    pub needs_sync: bool,
    /// Whether content or operations are lost or missing and nothing else is damaged, so that
    /// [`Device::accept_lost_content`] clears the report.
    pub has_only_lost_content: bool,
    /// The file versions that those errors count.
    pub lost_versions: Vec<LostVersion>,
    /// The versions that another home wrote with this device's key, and whose content neither this store
    /// nor a remote is known to hold. They are no damage: a clone may still upload them.
    pub missing_versions: Vec<LostVersion>,
    /// Whether `errors` names a current version of this device whose blocks do not give its content.
    /// A sync commits its working file again.
    pub has_invalid_versions: bool,
}

/// A file version whose content this device held, lost to damage, and has not regained.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LostVersion {
    /// Its repository.
    pub repository: RepositoryId,
    /// The path at which `operation` wrote it.
    pub path: TreePath,
    /// The newest operation that wrote this content.
    pub operation: OperationId,
}

impl Repository {
    /// Returns the operations that a repair dropped, unless they are back or their loss is accepted.
    pub(crate) fn find_lost_operations(&self) -> Result<LostOperations> {
        let AcceptedLoss(ids) = self.local.read_json(ACCEPTED_LOSS_EXTENSION)?;
        let accepted_ids = ids.into_iter().map(OperationId).collect();
        Ok((self.get_device().get_store()?).find_lost_operations(&self.get_id(), &accepted_ids)?)
    }

    /// Fails if a JSON file of this repository is damaged. The reset of each gives no access and hides no notice.
    fn verify_state_files(&self) -> Result<()> {
        (self.local).read_json::<AcceptedLoss>(ACCEPTED_LOSS_EXTENSION)?;
        self.manage_files().verify_state_files()?;
        self.manage_releases().verify_state_files()?;
        self.verify_notice_cursors()?;
        self.read_dismissals()?;
        self.verify_asked_position()?;
        self.verify_redemption_receipts()?;
        self.verify_checked_origins()?;
        self.verify_joining_flag()?;
        self.verify_uncertain_invitations()?;
        self.verify_relay_files()
    }

    /// Deletes the files that fail [`Self::verify_state_files`], and describes each.
    fn reset_damaged_state_files(&self) -> Result<Vec<String>> {
        let mut descriptions = Vec::new();
        loop {
            match self.verify_state_files() {
                Err(Error::Local(LocalError::DamagedFile { path, .. })) => {
                    fs::remove_file(&path).map_err(Error::from_io("remove", &path))?;
                    let advice = match path.extension().and_then(OsStr::to_str) {
                        Some("selection") => {
                            "; all files are selected until you repeat `gannet pin`, `unpin` or `compact`"
                        }
                        Some("releases") => "; repeat `gannet retention set` and `release approve`",
                        Some("member-notices") => "; `gannet status` lists reviewed members again",
                        Some(UNCERTAIN_EXTENSION) => {
                            self.record_uncertain_invitations()?;
                            "; this device no longer revokes the open invitations when they expire, which `gannet invite revoke` does"
                        }
                        _ => "",
                    };
                    descriptions.push(format!(
                        "{} was damaged and is reset{advice}",
                        path.display()
                    ));
                }
                // The verification after the repair reports any other error.
                _ => return Ok(descriptions),
            }
        }
    }

    /// Returns the damaged roots, and those that this device wrote and neither it nor a remote is known to hold.
    fn list_lost_roots(&self) -> Result<Vec<BlockId>> {
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        self.local.register_history_roots()?;
        Ok([
            store.list_damaged_roots(&id)?,
            store.list_unconfirmed_roots(&id)?,
        ]
        .concat())
    }

    /// Returns those of [`Self::list_lost_roots`] that this store never held, since a clone of this home,
    /// or this home before it was restored, wrote them.
    pub(crate) fn list_missing_roots(&self) -> Result<HashSet<BlockId>> {
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let mut roots = HashSet::from_iter(store.list_unconfirmed_roots(&id)?);
        roots.extend(store.list_confirmed_losses(&id)?);
        if roots.is_empty() {
            return Ok(roots);
        }
        // The log starts at the newest operation, so the first writer of each root remains.
        let mut first_writers = HashMap::new();
        self.local.for_each_block_version(|entry, _, root, _| {
            if roots.contains(&root) {
                first_writers.insert(root, entry.locator);
            }
        })?;
        let (state, history) = (self.local.get_state()?, self.get_history()?);
        let locate =
            |locator| -> Result<_> { Ok(state.locate(history, &locator)?.map(|(point, _)| point)) };
        let (written_tips, is_complete) = self.local.list_written_tips()?;
        let mut tips = Vec::new();
        for tip in &written_tips {
            tips.extend(locate(*tip)?);
        }
        // This home may have written any ancestor of its first recorded log, with Gannet 0.3.0.
        let mut unrecorded = Coverage::default();
        if let Some(tip) = written_tips.first().filter(|_| !is_complete) {
            let log_start = Locator {
                log: tip.log,
                sequence: 0,
                id: OperationId(tip.log.0),
            };
            if locate(log_start)?.is_some() {
                unrecorded = Ancestry::find(history, &state, &log_start)?.coverage;
            }
        }
        for (root, locator) in first_writers {
            if locate(locator)?.is_none_or(|point| {
                point.sequence < unrecorded.get_limit(point.branch)
                    || tips.iter().any(|tip| state.is_log_ancestor(point, *tip))
            }) {
                roots.remove(&root);
            }
        }
        Ok(roots)
    }

    /// Returns those of `roots` whose content was committed again at its path, and is current and complete in `tree`.
    pub(crate) fn select_replaced_roots(
        &self,
        tree: &crate::Tree,
        roots: &[BlockId],
    ) -> Result<HashSet<BlockId>> {
        let (roots, mut versions) = (HashSet::<_>::from_iter(roots), Vec::new());
        self.for_each_log_entry(&crate::LogOptions::default(), |entry| {
            if let crate::LogEvent::Changed(payload) = entry.event {
                for change in payload.changes {
                    if let Some(crate::Content::Blocks(content)) =
                        change.file.map(|file| file.content)
                        && roots.contains(&content.root)
                    {
                        versions.push((change.path, content));
                    }
                }
            }
            Ok(())
        })?;
        let mut replaced_roots = HashSet::new();
        for (path, content) in versions {
            if let Some(current) = tree.get_file(&path)?
                && *current.content.get_digest() == content.digest
                && current
                    .content
                    .get_root()
                    .is_some_and(|root| root != content.root)
                && self.local.is_content_complete(&current.content)?
            {
                replaced_roots.insert(content.root);
            }
        }
        Ok(replaced_roots)
    }

    /// Returns one version for each of `roots`, in path order. It reads the history only if there is any.
    pub(crate) fn list_lost_versions(&self, roots: &[BlockId]) -> Result<Vec<LostVersion>> {
        let repository = self.get_id();
        let mut roots = HashSet::<_>::from_iter(roots.iter().copied());
        let mut versions = Vec::new();
        if roots.is_empty() {
            return Ok(versions);
        }
        self.local.for_each_block_version(|entry, path, root, _| {
            if roots.remove(&root) {
                versions.push(LostVersion {
                    repository,
                    path: path.clone(),
                    operation: entry.locator.id,
                });
            }
        })?;
        versions.sort();
        Ok(versions)
    }
}

impl Device {
    /// Rechecks every signature, predecessor, block, tree index and working directory record on disk.
    ///
    /// A damaged block is reported and dropped, so that it is never served and a sync fetches it again.
    /// Content that was dropped earlier, as when a pack was truncated, is an error until it is back
    /// or its loss is accepted. So is a current version of this device that decrypts to other content than it states.
    pub fn verify(&self) -> Result<VerifyReport> {
        let mut report = VerifyReport::default();
        let history = self.get_store().and_then(|store| Ok(store.verify()?));
        if let Some(history) = report.record_damage(history)? {
            report.operation_count = history.operation_count;
            report.needs_sync = history.orphan_count > 0;
            report.errors.extend(history.errors);
        }
        if report.errors.is_empty() {
            report.record_damage(self.verify_join_record())?;
            for repository in self.list_repositories()? {
                report.record_damage(repository.verify_state_files())?;
                report.record_damage(verify_tree(&repository))?;
                report.record_damage(
                    repository
                        .manage_files()
                        .verify_workdir_state()
                        .map_err(Into::into),
                )?;
            }
        }
        let blocks = self.get_block_store().and_then(|store| Ok(store.verify()?));
        if let Some(blocks) = report.record_damage(blocks)? {
            report.block_count = blocks.checked.block_count;
            report.needs_sync |= !blocks.damaged_blocks.is_empty();
            report
                .errors
                .extend(blocks.damaged_blocks.iter().map(describe_damaged_block));
        }
        if report.errors.is_empty() {
            for repository in self.list_repositories()? {
                repository.local.register_history_roots()?;
                // An application may keep the secret, without which no manifest can be read.
                if self.local.get_secret().is_ok() {
                    repository.manage_files().check_compacted_roots()?;
                    report.record_damage(repository.verify_status_cursors())?;
                }
                let (id, mut roots) = (repository.get_id(), repository.list_lost_roots()?);
                let missing_roots = repository.list_missing_roots()?;
                roots.retain(|root| !missing_roots.contains(root));
                (report.missing_versions)
                    .extend(repository.list_lost_versions(&Vec::from_iter(missing_roots))?);
                if let count @ 1.. = roots.len() {
                    report.errors.push(format!(
                        "repository {id} lost the content of file versions (count: {count})"
                    ));
                    (report.lost_versions).extend(repository.list_lost_versions(&roots)?);
                }
                let lost = repository.find_lost_operations()?;
                if let count @ 1.. = lost.operation_count {
                    report.errors.push(format!(
                        "repository {id} lost operations (count: at least {count}); {}",
                        describe_lost_operations(&lost)
                    ));
                }
            }
            report.has_only_lost_content =
                !report.errors.is_empty() || !report.missing_versions.is_empty();
            if self.local.get_secret().is_ok() {
                for repository in self.list_repositories()? {
                    for entry in repository.manage_files().check_own_versions()? {
                        report.has_invalid_versions = true;
                        report.errors.push(format!(
                            "no member can read {} at {:.12} in repository {}, since its blocks are invalid",
                            entry.path,
                            entry.version,
                            repository.get_id()
                        ));
                    }
                }
            }
            report.needs_sync |= report.has_only_lost_content || report.has_invalid_versions;
        }
        Ok(report)
    }

    /// Returns a lower bound of the lost operations that [`Self::verify`] reports.
    pub fn count_lost_operations(&self) -> Result<u64> {
        (self.list_repositories()?.iter())
            .map(|repository| Ok(repository.find_lost_operations()?.operation_count))
            .sum()
    }

    /// Stops reporting and refetching the content that is known to be lost, and returns its versions.
    /// It also stops reporting lost operations. It deletes nothing, and a version that is current or
    /// requested later is still fetched.
    pub fn accept_lost_content(&self) -> Result<Vec<LostVersion>> {
        let (store, mut versions) = (self.get_block_store()?, Vec::new());
        for repository in self.list_repositories()? {
            let roots = repository.list_lost_roots()?;
            if !roots.is_empty() {
                versions.extend(repository.list_lost_versions(&roots)?);
                store.forget_roots(&repository.get_id(), &roots)?;
            }
            let lost = repository.find_lost_operations()?;
            if !lost.ids.is_empty() {
                (repository.local).update_json(ACCEPTED_LOSS_EXTENSION, |AcceptedLoss(ids)| {
                    ids.extend(lost.ids.iter().map(|id| id.0));
                    Ok(())
                })?;
            }
        }
        Ok(versions)
    }

    /// Drops whatever is damaged, keeps everything that is intact, rebuilds the indexes, and verifies.
    pub fn repair(&self) -> Result<VerifyReport> {
        let home = self.local.get_layout();
        home.create()?;
        let history = Store::repair(&home.get_history_directory())?;
        let options = BlockStoreOptions {
            defers_index_flushes: false,
            ..self.local.create_block_options()
        };
        let blocks = BlockStore::repair(&home.get_block_directory(), options)?;
        let mut repaired = history.errors;
        repaired.extend(blocks.dropped_blocks.iter().map(describe_damaged_block));
        if blocks.is_index_rebuilt {
            repaired.push("the block index was corrupt".into());
        }
        let mut reset_files = Vec::from_iter(self.reset_damaged_join_record()?);
        for repository in self.list_repositories()? {
            reset_files.extend(repository.reset_damaged_state_files()?);
            match repository.manage_files().verify_workdir_state() {
                Err(error) if error.is_damage() => {
                    repository.manage_files().reset_workdir_state()?;
                    let id = repository.get_id();
                    repaired.push(format!(
                        "the working directory records of repository {id} were damaged"
                    ));
                }
                result => result?,
            }
        }
        // A sync would download all files before the user can select them again.
        let needs_sync = !repaired.is_empty();
        repaired.extend(reset_files);
        for repository in self.list_repositories()? {
            repository.local.register_history_roots()?;
            if let Err(error) = verify_tree(&repository) {
                self.local.close_idle_indexes(&repository.get_id());
                reset_index(&repository.local.get_index_path())?;
                repaired.push(error.to_string());
            }
            if let Err(error) = repository.verify_status_cursors()
                && error.is_damage()
            {
                repository.manage_files().reset_cursors()?;
                repaired.push(error.to_string());
            }
        }
        let report = self.verify()?;
        Ok(VerifyReport {
            repaired,
            needs_sync: needs_sync || report.needs_sync,
            ..report
        })
    }
}

impl VerifyReport {
    /// Returns the value of `result`, or records its error if that is damage.
    fn record_damage<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => {
                self.errors.push(error.to_string());
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

/// Says what the user must do again because of `lost`.
pub(crate) fn describe_lost_operations(lost: &LostOperations) -> String {
    match lost.membership_change_count {
        0 => "check `gannet member list`, since a damaged operation may have changed the members"
            .into(),
        count => format!(
            "additions or removals of members among them (count: {count}) are not in effect; check `gannet member list` and repeat them"
        ),
    }
}

/// Compares the indexed tree with one that is computed from the history alone.
fn verify_tree(repository: &Repository) -> Result<()> {
    let (id, history) = (repository.get_id(), repository.get_history()?);
    let mut expected = Tree::default();
    let mut actual = repository.get_tree()?;
    actual.assign_names(None)?;
    repository
        .local
        .use_keyring(|keyring| expected.update(history, &id, keyring))?;
    // If operations arrived between the two, the trees may rightly differ.
    if actual.get_cursor()?.history != expected.get_cursor()?.history {
        return Ok(());
    }
    let mut expected_files = expected.iter_files(None)?;
    for file in actual.iter_files(None)?.map(Some).chain([None]) {
        if file.transpose()? != expected_files.next().transpose()? {
            return Err(LocalError::IndexMismatch { repository: id }.into());
        }
    }
    Ok(())
}

fn describe_damaged_block((repository, block): &(RepositoryId, BlockId)) -> String {
    format!("block {block} of repository {repository} was damaged and is dropped")
}
