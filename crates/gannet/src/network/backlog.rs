//! The upload that remains according to the store.
//!
//! A running exchange counts a later commit only at its next acknowledgement, and the content of that commit
//! is not offered meanwhile. On a thin link the connections' own counts are therefore too low for many seconds.

use gannet_core::{PeerKey, scan_entries, transfer::BlockStorage};
use gannet_node::driver::{ConnectionState, PartyKind, Remote};

use super::engine::Engine;
use crate::{Repository, Result};

/// The most roots of one repository that are summed, which bounds the cost of a sample.
const MAX_MEASURED_ROOTS: usize = 131_072;

/// The bytes that connected relays have not acknowledged, in the repositories that they are exchanging.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backlog {
    /// The segments that this device wrote.
    pub operation_bytes: u64,
    /// The complete roots, each with its whole size.
    pub content_bytes: u64,
}

impl Backlog {
    pub fn measure(engine: &Engine) -> Self {
        let get_state = |remote: &Remote| (remote.get_plan().clone(), remote.get_status().clone());
        let mut backlog = Self::default();
        for (plan, status) in engine.remotes.map_remotes(get_state) {
            if status.state != ConnectionState::Connected || status.kind != Some(PartyKind::Relay) {
                continue;
            }
            for id in &status.pending {
                let repository = Repository::new(engine.device.clone(), *id);
                // A store that cannot be read fails the exchange, which reports it.
                drop(backlog.add_operations(&repository, &plan.url.pin));
                if engine.node.get_blocks().is_some() && !plan.operations_only.contains(id) {
                    drop(backlog.add_content(&repository, &plan.url.pin));
                }
            }
        }
        backlog
    }

    fn add_operations(&mut self, repository: &Repository, relay: &PeerKey) -> Result<()> {
        let (id, device) = (repository.get_id(), repository.get_device());
        let (store, state) = (device.get_store()?, repository.get_state()?);
        let held = store.get_checkpoint(relay, &id)?.get_held(store, &state)?;
        let own_key = device.get_secret()?.get_peer_key();
        let is_own = |branch| state.get_branch_author(branch) == Some(own_key);
        let start = held.get_position();
        let end = (state.iter_branches())
            .filter(|(index, _)| is_own(*index))
            .fold(start, |end, (_, branch)| end.max(branch.last_position));
        for entry in scan_entries(store, id, start, end) {
            let entry = entry?;
            if is_own(entry.branch) && held.count_covered(&entry) < entry.get_operation_count() {
                self.operation_bytes += u64::from(entry.body_length);
            }
        }
        Ok(())
    }

    fn add_content(&mut self, repository: &Repository, relay: &PeerKey) -> Result<()> {
        let store = repository.get_device().get_block_store()?;
        let (mut roots, _) = store
            .list_unacknowledged(relay, &repository.get_id(), 0, MAX_MEASURED_ROOTS)
            .unwrap_or_default();
        let files = repository.manage_files();
        if files.get_priorities()?.has_hold() {
            let ids = Vec::from_iter(roots.iter().map(|root| root.id));
            let mut classes = files.classify_roots(&ids)?.into_iter();
            roots.retain(|_| classes.next().flatten().is_some());
        }
        self.content_bytes = (roots.iter()).fold(self.content_bytes, |sum, root| {
            sum.saturating_add(root.tree_bytes)
        });
        Ok(())
    }
}
