//! The state of a traversal of several block trees.

use std::collections::HashSet;

use gannet_core::{
    BlockId,
    block::{BlockLink, VerifiedBlock},
};

/// The blocks that some roots reach.
///
/// A parent may state a false level for a child, which then has no children below that parent. So a
/// block in `ids` may still have to be read when another link reaches it.
#[derive(Default)]
pub struct ReachableBlocks {
    /// Every block that was reached, held or not.
    pub ids: HashSet<BlockId>,
    /// The blocks whose children have been listed.
    expanded_ids: HashSet<BlockId>,
    /// The id and stated level of each visited link that is no leaf.
    visited_links: HashSet<(BlockId, Option<u8>)>,
}

impl ReachableBlocks {
    /// Adds the block of `link`, and returns whether reading it may reveal further blocks.
    pub fn visit_link(&mut self, link: &BlockLink) -> bool {
        self.ids.insert(link.id);
        !link.is_leaf()
            && !self.expanded_ids.contains(&link.id)
            && self.visited_links.insert((link.id, link.level))
    }

    /// Returns the children of `block`, which `link` has reached. The caller visits them.
    pub fn expand_block(&mut self, link: &BlockLink, block: &VerifiedBlock) -> Vec<BlockLink> {
        let children = block.list_links(link.level);
        if !children.is_empty() {
            self.expanded_ids.insert(link.id);
        }
        children
    }

    /// Has the next link to the root `id` count as the first.
    pub fn forget_root(&mut self, id: &BlockId) {
        self.ids.remove(id);
        self.expanded_ids.remove(id);
        self.visited_links.remove(&(*id, None));
    }
}
