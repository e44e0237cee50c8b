//! Generated file content: real block trees and delta chains with random payloads.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{
    BlockId, RepositoryId,
    block::{Child, VerifiedBlock, write_delta_header, write_header},
    transfer::{BlockStorage, RootState},
};
use gannet_memory::MemoryStorage;
use rand::RngExt;

use crate::Rng;

/// Every block and version that any device has written.
pub(super) struct Catalog {
    pub repository: RepositoryId,
    pub blocks: BTreeMap<BlockId, VerifiedBlock>,
    pub contents: BTreeMap<BlockId, ContentTree>,
}

/// The blocks of one version.
pub(super) struct ContentTree {
    link: Child,
    level: u8,
    /// The id of the first root with this content.
    pub digest: [u8; 32],
    /// Every block that the root reaches, including those of delta bases.
    pub blocks: BTreeSet<BlockId>,
    /// The data blocks whose bytes are in the version, which a compaction drops.
    pub chunks: BTreeSet<BlockId>,
    /// Whether the version is a snapshot, which its working file does not reproduce.
    pub is_database: bool,
}

impl Catalog {
    pub fn new(repository: RepositoryId) -> Self {
        Self {
            repository,
            blocks: BTreeMap::new(),
            contents: BTreeMap::new(),
        }
    }

    /// Generates a version that shares data blocks with `previous`, or is a delta against it.
    pub fn generate_content(
        &mut self,
        previous: Option<BlockId>,
        is_database: bool,
        rng: &mut Rng,
    ) -> BlockId {
        let chunk = self.add_block(vec![0], &[], rng);
        let previous = previous.map(|root| &self.contents[&root]);
        let shared = previous.iter().flat_map(|tree| &tree.chunks).copied();
        let chunks: BTreeSet<_> = shared
            .filter(|_| rng.random_bool(0.7))
            .chain([chunk.id])
            .collect();
        let (mut header, mut blocks) = (Vec::new(), chunks.clone());
        let (level, children) = match previous.filter(|_| rng.random()) {
            Some(base) => {
                blocks.extend(&base.blocks);
                let children = vec![base.link, chunk];
                (
                    write_delta_header(&mut header, base.level, &children),
                    children,
                )
            }
            None => {
                let children: Vec<_> = blocks.iter().map(|&id| Child { id, ..chunk }).collect();
                write_header(&mut header, 1, &children);
                (1, children)
            }
        };
        let link = self.add_block(header, &children, rng);
        blocks.insert(link.id);

        self.contents.insert(
            link.id,
            ContentTree {
                link,
                level,
                digest: link.id.0,
                blocks,
                chunks,
                is_database,
            },
        );
        link.id
    }

    /// Generates a photograph: a delta with a preview, on a manifest that is no version.
    pub fn generate_photograph(&mut self, rng: &mut Rng) -> BlockId {
        let manifest = self.generate_content(None, false, rng);
        let mut tree = (self.contents.remove(&manifest)).expect("it was just generated");
        let (mut header, children) = (Vec::new(), [tree.link, self.add_block(vec![0], &[], rng)]);
        tree.level = write_delta_header(&mut header, tree.level, &children);
        tree.link = self.add_block(header, &children, rng);
        let root = tree.link.id;
        tree.digest = root.0;
        tree.blocks.extend([children[1].id, root]);
        self.contents.insert(root, tree);
        root
    }

    /// Generates another root with the content of `source`.
    pub fn generate_copy(&mut self, source: BlockId, rng: &mut Rng) -> BlockId {
        let ContentTree {
            digest,
            is_database,
            ..
        } = self.contents[&source];
        let root = self.generate_content(None, is_database, rng);
        self.contents
            .entry(root)
            .and_modify(|tree| tree.digest = digest);
        root
    }

    /// Returns the roots with the content of `root`, including itself.
    pub fn iter_equal_roots(&self, root: BlockId) -> impl Iterator<Item = BlockId> {
        let digest = self.contents[&root].digest;
        (self.contents.iter())
            .filter_map(move |(root, tree)| (tree.digest == digest).then_some(*root))
    }

    pub fn iter_roots(&self) -> impl Iterator<Item = BlockId> {
        self.contents.keys().copied()
    }

    pub fn is_complete(&self, storage: &MemoryStorage, root: BlockId) -> bool {
        storage.get_root_states(&self.repository, &[root]) == Ok(vec![RootState::Complete])
    }

    /// Returns whether `storage` has every block of `root`, apart from those that its file gives if `has_file`.
    pub fn has_blocks(&self, storage: &MemoryStorage, root: BlockId, has_file: bool) -> bool {
        let tree = &self.contents[&root];
        let required: Vec<_> = tree
            .blocks
            .iter()
            .copied()
            .filter(|id| !has_file || tree.is_database || !tree.chunks.contains(id))
            .collect();
        storage
            .contains_blocks(&self.repository, &required)
            .is_ok_and(|is_held| !is_held.contains(&false))
    }

    /// Completes `root` from its working file, and returns whether that was possible.
    pub fn rebuild_content(&self, storage: &MemoryStorage, root: BlockId) -> bool {
        let is_rebuildable = self.has_blocks(storage, root, true);
        if is_rebuildable {
            self.store_content(storage, root);
        }
        is_rebuildable
    }

    pub fn store_content(&self, storage: &MemoryStorage, root: BlockId) {
        for id in &self.contents[&root].blocks {
            storage.add_block(self.repository, &self.blocks[id]);
        }
        assert!(storage.add_root(self.repository, root));
    }

    fn add_block(&mut self, mut bytes: Vec<u8>, children: &[Child], rng: &mut Rng) -> Child {
        bytes.extend(rng.random::<[u8; 16]>());
        let tree_bytes =
            children.iter().map(|child| child.tree_bytes).sum::<u64>() + bytes.len() as u64;
        let block = VerifiedBlock::new(bytes).expect("the block is short");
        let id = block.get_id();
        self.blocks.insert(id, block);
        Child { id, tree_bytes }
    }
}
