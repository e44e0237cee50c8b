//! The files that wait to be sent or fetched, in the order of their transfer.

use std::collections::HashSet;

use gannet_core::{
    BlockId, PeerKey, TransferClass, TransferMark, compute_budget_reserve,
    transfer::{BlockStorage, read_verified},
};
use serde::Serialize;

use super::serialization::serialize_text;
use crate::{Repository, Result, TreePath};

/// Whether this device sends or fetches a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TransferDirection {
    /// No relay holds it.
    Upload,
    /// It is selected, and its content is not here.
    Download,
}

/// One entry of `gannet priority --json`.
#[derive(Clone, Debug, Serialize)]
pub struct QueuedFile {
    /// Where the file is visible.
    #[serde(serialize_with = "serialize_text")]
    pub path: TreePath,
    /// Whether it is sent or fetched.
    pub direction: TransferDirection,
    /// An estimate of the bytes to transfer. For an upload it includes what a relay has received of it.
    pub remaining_bytes: u64,
    /// The number of its class, from 0 to 5.
    pub class: u8,
    /// Whether it is not sent until its mark changes.
    pub is_on_hold: bool,
    /// Whether a member has asked for it.
    pub is_requested: bool,
    /// Whether today's budget does not cover it, after the files before it.
    pub exceeds_budget: bool,
    #[serde(skip)]
    pub(super) rank: TransferClass,
}

impl Repository {
    /// Returns the current files whose content waits for a transfer: by class, then the fewest remaining bytes
    /// first, and those on hold last. It needs no network.
    pub fn list_transfer_queue(&self) -> Result<Vec<QueuedFile>> {
        let (id, files, store) = (
            self.get_id(),
            self.manage_files(),
            self.get_device().get_block_store()?,
        );
        files.update_wants()?;
        let (priorities, selection) = (files.get_priorities()?, files.get_selection()?);
        let (requests, wanted) = (files.read_content_requests()?, store.list_wanted_ids(&id)?);
        let remotes = self.local.list_known_remotes(&*self.get_state()?)?;
        let relays = Vec::from_iter(
            remotes
                .iter()
                .filter_map(|remote| remote.is_relay.then_some(remote.key)),
        );
        let (mut queue, mut seen) = (Vec::new(), HashSet::new());
        for entry in self.get_tree()?.iter_block_files()? {
            let entry = entry?;
            let Some(root) = entry.content.get_root() else {
                continue;
            };
            let is_requested = requests.contains(&entry.content);
            let (direction, class, bytes) = if wanted.contains(&root) {
                let bytes = store
                    .measure_missing_bytes(&id, root)?
                    .unwrap_or(entry.size);
                (
                    TransferDirection::Download,
                    Some(priorities.classify_download(&entry, &selection)),
                    bytes,
                )
            } else if let Some(bytes) = self.measure_unsent_bytes(root, &relays)? {
                (
                    TransferDirection::Upload,
                    priorities.classify_upload(&entry, is_requested),
                    bytes,
                )
            } else {
                continue;
            };
            let rank = class.map_or(TransferClass::Last, |class| {
                class.without_preview().refine(bytes)
            });
            queue.push(QueuedFile {
                path: entry.path,
                direction,
                // Equal files cross the link once.
                remaining_bytes: if seen.insert(root) { bytes } else { 0 },
                class: rank.get_number(),
                is_on_hold: class.is_none(),
                is_requested,
                exceeds_budget: false,
                rank,
            });
        }
        queue.sort_by_cached_key(|file| {
            let is_unmarked = priorities.get_mark(&file.path) != TransferMark::First;
            (
                file.is_on_hold,
                file.rank,
                is_unmarked,
                file.remaining_bytes,
            )
        });
        self.mark_files_over_budget(&mut queue)?;
        Ok(queue)
    }

    /// Returns the number of files that no relay holds and that are on hold.
    pub(crate) fn count_files_on_hold(&self) -> Result<u64> {
        if !self.manage_files().get_priorities()?.has_hold() {
            return Ok(0);
        }
        Ok((self.list_transfer_queue()?.iter())
            .filter(|file| file.is_on_hold)
            .count() as u64)
    }

    /// Returns the bytes of `root` and of its bases that none of `relays` holds, unless they hold it or it is not here.
    fn measure_unsent_bytes(&self, root: BlockId, relays: &[PeerKey]) -> Result<Option<u64>> {
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let is_held = |root| {
            Ok::<_, crate::Error>(
                store
                    .list_holders(&id, &root)?
                    .iter()
                    .any(|key| relays.contains(key)),
            )
        };
        if is_held(root)? || !store.is_complete(&id, &root)? {
            return Ok(None);
        }
        let (mut next, mut bytes) = (Some(root), 0u64);
        while let Some(root) = next.take()
            && let Ok(Some(block)) = read_verified(store as &dyn BlockStorage, &id, &root)
        {
            bytes = bytes.saturating_add(block.count_own_bytes());
            if let Some(base) = block.get_base()
                && !is_held(base.id)?
            {
                next = Some(base.id);
            }
        }
        Ok(Some(bytes))
    }

    /// Marks the files of `queue` that the most generous remote's budget does not cover today.
    fn mark_files_over_budget(&self, queue: &mut [QueuedFile]) -> Result<()> {
        let Some((mut remaining_bytes, reserve_bytes)) = self.find_remaining_budget()? else {
            return Ok(());
        };
        for file in queue.iter_mut().filter(|file| !file.is_on_hold) {
            let reserve_bytes = reserve_bytes * u64::from(!file.rank.can_spend_reserve());
            let usable_bytes = remaining_bytes.saturating_sub(reserve_bytes);
            file.exceeds_budget = file.remaining_bytes > usable_bytes;
            remaining_bytes -= file.remaining_bytes.min(usable_bytes);
        }
        Ok(())
    }

    /// Returns the most that a remote with content has left of today's budget, and its reserve, if each has a budget.
    pub(crate) fn find_remaining_budget(&self) -> Result<Option<(u64, u64)>> {
        let remotes = self.get_config()?.remotes.into_iter();
        let budgets = remotes
            .filter(|remote| !remote.operations_only)
            .map(|remote| {
                let budget = remote.daily_budget?;
                let traffic = self
                    .get_device()
                    .read_traffic(&remote.url.pin, Some(budget));
                Some((
                    budget.saturating_sub(traffic.bytes_today),
                    compute_budget_reserve(budget),
                ))
            });
        Ok(Option::<Vec<_>>::from_iter(budgets).and_then(|budgets| budgets.into_iter().max()))
    }
}
