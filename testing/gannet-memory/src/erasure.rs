//! Withdrawn roots, as the block store on disk applies them.

use std::collections::HashSet;

use gannet_core::{
    BlockId, DeltaChain, ReleasedRoots, RepositoryId,
    block::BlockLink,
    transfer::{BlockStorageError, read_verified},
};

use crate::MemoryStorage;

impl MemoryStorage {
    /// Follows the delta bases of `root`, as far as they are held.
    pub fn read_chain(
        &self,
        repository: RepositoryId,
        root: &BlockId,
    ) -> Result<DeltaChain, BlockStorageError> {
        DeltaChain::read(root, |id| read_verified(self, &repository, id))
    }

    /// Makes `roots` the withdrawn ones, and deletes the blocks that only the approved ones reach
    /// and `protected_roots` do not. Returns the number of those blocks.
    pub fn apply_releases(
        &self,
        repository: RepositoryId,
        roots: &ReleasedRoots,
        protected_roots: &[BlockId],
    ) -> usize {
        let mut state = self.lock();
        let previous = state.withdrawn.insert(repository, roots.clone());
        for root in previous.into_iter().flat_map(ReleasedRoots::into_keys) {
            let key = (repository, root);
            if !roots.contains_key(&root) {
                (state.acknowledgements).retain(|(_, other), is_held| *is_held || *other != key);
                if !state.roots.contains_key(&key) {
                    state.record_loss(key);
                }
            }
        }
        let erased = Vec::from_iter(
            roots
                .iter()
                .filter_map(|(id, root)| root.is_approved.then_some(*id)),
        );
        roots
            .keys()
            .for_each(|root| state.remove_want((repository, *root)));
        erased
            .iter()
            .for_each(|root| state.lose_root((repository, *root)));
        let complete = state.roots.keys().filter(|key| key.0 == repository);
        let kept = Vec::from_iter(
            complete
                .map(|key| key.1)
                .chain(protected_roots.iter().copied()),
        );
        drop(state);
        let unused = &self.collect_reachable(repository, &erased)
            - &self.collect_reachable(repository, &kept);
        let mut state = self.lock();
        (unused.into_iter())
            .filter(|id| state.remove_block((repository, *id)))
            .count()
    }

    fn collect_reachable(&self, repository: RepositoryId, roots: &[BlockId]) -> HashSet<BlockId> {
        let mut stack = Vec::from_iter(roots.iter().map(|root| BlockLink::for_root(*root, 0)));
        let mut visited = HashSet::new();
        while let Some(link) = stack.pop() {
            if visited.insert((link.id, link.level))
                && let Ok(Some(block)) = read_verified(self, &repository, &link.id)
            {
                stack.extend(block.list_links(link.level));
            }
        }
        visited.into_iter().map(|(id, _)| id).collect()
    }
}
