//! Compares the current versions with what each remote has acknowledged.

use std::collections::HashMap;

use gannet_content::MAX_UNCHUNKED_BYTES;
use gannet_core::{Coverage, PeerKey, RepositoryState, scan_entries, transfer::BlockStorage};
use gannet_model::custody::{UnheldWork, classify_unheld};
use gannet_sync::session::Refusal;
use serde::Serialize;

use super::{
    AuthorIndex, Problem, ProblemFile, ProblemKind, Status, replication_cursor::ReplicationCursor,
    serialization::serialize_text,
};
use crate::{
    FileEntry, Repository, Result, Tree,
    network::FailureKind,
    workdir::{FeedMode, Priorities, Workdir},
};

/// The files whose acknowledgements are read at once.
const PAGE_LENGTH: usize = 4096;

/// What one remote was last known to hold.
#[derive(Clone, Debug, Serialize)]
pub struct RemoteStatus {
    /// Its configured name, or the start of its key for a relay that was only synced with by URL.
    pub name: String,
    /// The key that its URL pins.
    #[serde(serialize_with = "serialize_text")]
    pub key: PeerKey,
    /// Whether it has answered as a relay. Only those count toward [`Status::operations_not_held`].
    pub is_relay: bool,
    /// Whether it last refused a sync because this device was removed. The claim is not verified.
    pub has_reported_removal: bool,
    /// Whether it refused the last push because the repository's quota is reached.
    pub is_over_quota: bool,
    /// The operations that it has not acknowledged as durable.
    pub operations_not_held: u64,
    /// The blocks that it has not acknowledged as durable.
    pub blocks_not_held: u64,
    /// The Unix time of the last successful sync with it, if it is known.
    pub synced_at: Option<i64>,
    /// What this device has exchanged with it.
    #[serde(flatten)]
    pub traffic: crate::network::RemoteTraffic,
    #[serde(skip)]
    pub(crate) held: Coverage,
}

impl Repository {
    /// Returns the status of each known remote, without its counts.
    pub(crate) fn list_known_remotes(&self, state: &RepositoryState) -> Result<Vec<RemoteStatus>> {
        let remotes = self.local.list_known_remotes(state)?.into_iter();
        Ok(Vec::from_iter(remotes.map(|remote| {
            let (key, config) = (remote.key, remote.config);
            let daily_budget = config.as_ref().and_then(|config| config.daily_budget);
            RemoteStatus {
                traffic: self.get_device().read_traffic(&key, daily_budget),
                has_reported_removal: remote.has_reported_removal,
                name: config.map_or_else(|| format!("{key:.12}"), |config| config.name),
                key,
                is_relay: remote.is_relay,
                is_over_quota: remote.is_over_quota,
                operations_not_held: 0,
                blocks_not_held: 0,
                synced_at: None,
                held: remote.held,
            }
        })))
    }

    /// Counts the blocks that none of `remotes` has acknowledged. Beside a hold rule, a root that no operation
    /// names is not sent, since its path is unknown. An interrupted commit leaves such a root for good, so it does not count.
    fn count_unheld_blocks(&self, remotes: &[PeerKey], priorities: &Priorities) -> Result<u64> {
        let (id, device) = (self.get_id(), self.get_device());
        let store = device.get_block_store()?;
        let mut count = store.count_not_held(&id, remotes)?;
        if let Some(remote) = remotes
            .first()
            .filter(|_| count > 0 && priorities.has_hold())
        {
            let roots = store
                .list_unacknowledged(remote, &id, 0, usize::MAX)
                .map_or_else(|_| Vec::new(), |(roots, _)| roots);
            let ids = Vec::from_iter(roots.iter().map(|root| root.id));
            for (root, position) in roots.iter().zip(device.get_store()?.find_roots(&id, &ids)?) {
                if position.is_none()
                    && !store
                        .list_holders(&id, &root.id)?
                        .iter()
                        .any(|key| remotes.contains(key))
                {
                    count = count.saturating_sub(root.block_count);
                }
            }
        }
        Ok(count)
    }

    /// Adds the remotes, and the work that no relay holds, to `status`.
    pub(super) fn compute_replication_status(
        &self,
        tree: &Tree,
        workdir: Option<&Workdir>,
        mode: FeedMode,
        status: &mut Status,
    ) -> Result<()> {
        let (id, history, state) = (self.get_id(), self.get_history()?, self.get_state()?);
        let priorities = self.manage_files().get_priorities()?;
        // A later state may have an operation that a peer has just pushed, which would count as held.
        status.operation_count = state.get_totals().operation_count;
        status.history_digest = state.compute_history_digest();
        status.remotes = self.list_known_remotes(&state)?;
        if status.remotes.is_empty() {
            status.add_problem(Problem::new(ProblemKind::NoRemote));
        }
        let (mut failures, mut has_serving_relay) = (Vec::new(), false);
        for remote in &mut status.remotes {
            let contact = self.get_contact(&remote.key);
            remote.synced_at = contact.operations;
            remote.blocks_not_held = self.count_unheld_blocks(&[remote.key], &priorities)?;
            remote.is_over_quota |= contact.is_content_over_quota && remote.blocks_not_held > 0;
            has_serving_relay |=
                remote.is_relay && contact.failure.is_none() && !remote.is_over_quota;
            failures.extend(
                contact
                    .failure
                    .map(|failure| (remote.name.clone(), failure)),
            );
            let held = std::slice::from_ref(&remote.held);
            remote.operations_not_held = Coverage::count_uncovered(held, history, &state)?;
        }
        for (name, failure) in failures {
            let kind = match failure.kind {
                FailureKind::Absent if has_serving_relay => continue,
                _ if has_serving_relay
                    && (status.remotes.iter())
                        .any(|remote| remote.name == name && remote.is_over_quota) =>
                {
                    continue;
                }
                FailureKind::Connection => ProblemKind::CannotConnect,
                _ => ProblemKind::RemoteRefused,
            };
            status.add_problem(
                Problem::new(kind).with_detail(format_args!("{name}: {}", failure.cause)),
            );
        }
        if let Some(remote) = status
            .remotes
            .iter()
            .find(|remote| remote.is_over_quota && !has_serving_relay)
        {
            let detail = format!("{}: {}", remote.name, Refusal::QuotaExceeded);
            status.add_problem(Problem::new(ProblemKind::RemoteRefused).with_detail(detail));
        }
        let relays = status.remotes.iter().filter(|remote| remote.is_relay);
        let (relay_keys, coverages): (Vec<_>, Vec<_>) =
            relays.map(|relay| (relay.key, relay.held.clone())).unzip();
        status.blocks_not_held = self.count_unheld_blocks(&relay_keys, &priorities)?;
        let (mut changes, mut cursor) =
            ReplicationCursor::read_changes(self, (tree, workdir), &status.remotes, mode)?;
        let mut examination = Examination {
            reported_paths: Vec::new(),
            repository: self,
            workdir,
            status,
            authors: self.local.create_author_index()?,
            relay_keys,
            priorities,
            unheld_depths: HashMap::new(),
        };
        let position = coverages
            .iter()
            .map(Coverage::get_position)
            .max()
            .unwrap_or(0);
        for entry in scan_entries(history, id, position, state.get_position()) {
            let entry = entry?;
            let held_count = coverages
                .iter()
                .map(|held| held.count_covered(&entry))
                .max()
                .unwrap_or(0);
            let count = entry.get_operation_count() - held_count;
            let author = examination.authors.add_segment(&entry);
            let kind = match author == examination.authors.get_own_key() {
                true => ProblemKind::NotHeld,
                false => ProblemKind::CarriedNotHeld,
            };
            examination.status.operations_not_held += count;
            examination.status.add_operations(kind, count);
            examination
                .unheld_depths
                .insert(entry.position, entry.first_depth + held_count);
        }
        let mut visit_count = changes.count_pages(tree)?;
        changes.add_paths_after(tree, position)?;
        // A view is held if all its members are. Those in blocks are among the block files.
        let mut files = (tree.iter_files_after(position)?)
            .flat_map(
                |entry| match entry.and_then(|entry| tree.list_members(entry)) {
                    Ok(members) => Vec::from_iter(members.into_iter().map(Ok)),
                    Err(error) => vec![Err(error)],
                },
            )
            .filter(|entry| !matches!(entry, Ok(entry) if entry.content.get_root().is_some()))
            .chain(tree.iter_block_files_in(&changes)?);
        loop {
            let page = files
                .by_ref()
                .take(PAGE_LENGTH)
                .collect::<Result<Vec<_>, _>>()?;
            if page.is_empty() {
                break;
            }
            visit_count += page
                .iter()
                .filter(|entry| entry.position <= position)
                .count();
            examination.examine_files(&page)?;
        }
        if mode == FeedMode::Incremental {
            cursor.reported_paths = examination.reported_paths;
            cursor.store(self, visit_count);
        }
        if status.blocks_not_held > 0 && status.files_not_held + status.operations_not_held == 0 {
            status.add_problem(
                Problem::new(ProblemKind::NotHeld).with_detail("earlier versions of files"),
            );
        }
        Ok(())
    }
}

/// One pass over the current files.
struct Examination<'a> {
    repository: &'a Repository,
    workdir: Option<&'a Workdir>,
    status: &'a mut Status,
    authors: AuthorIndex<'a>,
    relay_keys: Vec<PeerKey>,
    priorities: Priorities,
    /// By the position of a segment, the depth of its first operation that no relay holds.
    unheld_depths: HashMap<u64, u64>,
    /// See [`ReplicationCursor::reported_paths`].
    reported_paths: Vec<crate::TreePath>,
}

impl Examination<'_> {
    fn examine_files(&mut self, entries: &[FileEntry]) -> Result<()> {
        let (id, store) = (
            self.repository.get_id(),
            self.repository.get_device().get_block_store()?,
        );
        let roots: Vec<_> = entries
            .iter()
            .filter_map(|entry| entry.content.get_root())
            .collect();
        let mut holders = store.list_holders_of_each(&id, &roots)?.into_iter();
        let mut is_complete = store.are_complete(&id, &roots)?.into_iter();
        let has_files = match self
            .workdir
            .filter(|_| is_complete.as_slice().contains(&false))
        {
            Some(workdir) => workdir.has_files(entries)?,
            None => vec![false; entries.len()],
        };
        for (entry, has_file) in entries.iter().zip(has_files) {
            let (mut is_content_held, mut has_blocks) = (true, true);
            let mut unconfirmed = Vec::new();
            if entry.content.get_root().is_some() {
                let holders = holders.next().unwrap_or_default();
                is_content_held = holders.iter().any(|key| self.relay_keys.contains(key));
                unconfirmed.extend(
                    (self.status.remotes.iter().map(|remote| remote.key))
                        .filter(|key| !holders.contains(key)),
                );
                has_blocks =
                    is_complete.next() == Some(true) || (is_content_held && unconfirmed.is_empty());
            }
            let first_unheld = self.unheld_depths.get(&entry.position);
            let is_held = is_content_held
                && first_unheld
                    .zip(entry.base.versions.first())
                    .is_none_or(|(depth, version)| version.depth < *depth);
            if is_held && has_blocks {
                continue;
            }
            let is_own = self.authors.get_author(entry)? == self.authors.get_own_key();
            let has_copy = has_blocks || has_file;
            let work = classify_unheld(is_own, has_copy || (is_own && is_content_held));
            // No member may be its custodian.
            let is_orphan =
                work.is_none() && !is_content_held && self.authors.has_removed_author(entry)?;
            if (work.is_some() || is_orphan) && entry.content.get_root().is_some() {
                self.reported_paths.push(entry.path.clone());
            }
            let kind = match work {
                Some(UnheldWork::Own) => ProblemKind::NotHeld,
                Some(UnheldWork::Carried) => ProblemKind::CarriedNotHeld,
                Some(UnheldWork::Unavailable) => ProblemKind::CannotSupply,
                None if is_orphan && self.repository.is_absence_known(entry)? => {
                    ProblemKind::CannotSupply
                }
                None => continue,
            };
            if !has_blocks {
                // The block store has counted only complete roots.
                let block_count = entry.size.div_ceil(MAX_UNCHUNKED_BYTES as u64).max(1);
                self.status.blocks_not_held += if is_content_held { 0 } else { block_count };
                for remote in self
                    .status
                    .remotes
                    .iter_mut()
                    .filter(|remote| unconfirmed.contains(&remote.key))
                {
                    remote.blocks_not_held += block_count;
                }
            }
            if !is_held {
                self.status.files_not_held += 1;
                self.status.bytes_not_held = self.status.bytes_not_held.saturating_add(entry.size);
                let mut file = ProblemFile::new(&entry.path, entry.size);
                if !is_content_held && self.priorities.classify_upload(entry, false).is_none() {
                    file = file.with_detail("on hold; `gannet priority PATTERN normal` sends it");
                }
                self.status.add_files(kind, [file]);
            }
        }
        Ok(())
    }
}
