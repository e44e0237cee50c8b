//! Chunks to data blocks and manifests.

use gannet_core::block::{Child, MAX_MANIFEST_CHILDREN};

use super::{
    BlockSink, BlockSource, ContentError, Digest, PreviousVersion,
    block::{BlockReference, Padding, SealedBlock, seal_chunk, seal_manifest},
    chunker::ChunkerSeed,
    compute_digest,
    manifest::{Manifest, Node, load_parent},
    map_items,
};

/// The fewest children of a manifest, except for the last one of a level.
const MIN_MANIFEST_CHILDREN: usize = 16;

/// A chunk of a file that is being read.
#[derive(Clone, Copy)]
pub(super) struct InputChunk<'a> {
    pub bytes: &'a [u8],
    /// `None` unless `bytes` were hashed already.
    pub digest: Option<Digest>,
}

/// Receives the chunks of one file in order.
pub(super) trait ChunkConsumer: Send {
    /// Takes the next `chunks`, which end the file if `is_last`.
    fn add_chunks(&mut self, chunks: &[InputChunk], is_last: bool) -> Result<(), ContentError>;
}

/// Stores the blocks of one version, except those that its previous version has.
#[derive(Clone, Copy)]
pub(super) struct BlockStorer<'a> {
    pub sink: &'a dyn BlockSink,
    pub secret: &'a [u8; 32],
    pub seed: &'a ChunkerSeed,
    pub previous: &'a PreviousVersion<'a>,
    /// Replaces every greater padding.
    pub max_padding: Padding,
}

/// Builds a manifest tree bottom-up, holding one unfinished manifest per level.
pub(super) struct TreeBuilder<'a> {
    storer: BlockStorer<'a>,
    /// The blocks of each level that have no parent yet.
    levels: Vec<Vec<BlockReference>>,
    block_count: u64,
}

impl InputChunk<'_> {
    pub fn compute_digest(&self) -> Digest {
        self.digest.unwrap_or_else(|| compute_digest(self.bytes))
    }
}

impl BlockStorer<'_> {
    pub fn store_chunk(
        &self,
        chunk: &[u8],
        digest: Digest,
        padding: Padding,
    ) -> Result<BlockReference, ContentError> {
        let is_equal =
            |block: &BlockReference, source: &dyn BlockSource| block.has_content(source, chunk);
        self.store_block(digest, chunk.len() as u64, &[], is_equal, || {
            seal_chunk(self.secret, chunk, &digest, padding.min(self.max_padding))
        })
    }

    /// Stores the manifests over `chunks`, of which there is at least one, and returns the root.
    pub fn store_tree(
        &self,
        chunks: impl IntoIterator<Item = BlockReference>,
    ) -> Result<Node, ContentError> {
        let mut tree = TreeBuilder::new(*self);
        for chunk in chunks {
            tree.add_block(0, chunk)?;
        }
        tree.finish()
    }

    /// Reuses the previous version's block for `digest` if it is held and satisfies `is_equal`, and
    /// otherwise seals a new one.
    fn store_block(
        &self,
        digest: Digest,
        size: u64,
        links: &[Child],
        is_equal: impl FnOnce(&BlockReference, &dyn BlockSource) -> bool,
        seal: impl FnOnce() -> SealedBlock,
    ) -> Result<BlockReference, ContentError> {
        if let Some((block, source)) = self.previous.find_block(&digest)
            && block.size == size
            && self.sink.has_block(&block.link.id)?
            && is_equal(block, source)
        {
            return Ok(block.clone());
        }
        let sealed = seal();
        self.sink.put_block(&sealed.block)?;
        Ok(sealed.to_reference(digest, size, links))
    }
}

impl ChunkConsumer for TreeBuilder<'_> {
    fn add_chunks(&mut self, chunks: &[InputChunk], is_last: bool) -> Result<(), ContentError> {
        let total_bytes = chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum();
        let jobs = chunks.iter().enumerate().collect();
        let blocks = map_items(jobs, total_bytes, |(index, chunk)| {
            let padding = Padding::for_chunk(is_last && index + 1 == chunks.len());
            self.storer
                .store_chunk(chunk.bytes, chunk.compute_digest(), padding)
        })?;
        (blocks.into_iter()).try_for_each(|block| self.add_block(0, block))
    }
}

impl<'a> TreeBuilder<'a> {
    pub fn new(storer: BlockStorer<'a>) -> Self {
        Self {
            storer,
            levels: Vec::new(),
            block_count: 0,
        }
    }

    /// Closes every level and returns the root. At least one chunk must have been added.
    pub fn finish(mut self) -> Result<Node, ContentError> {
        let mut level = 0;
        loop {
            match self.levels[level].as_slice() {
                [root] if level + 1 == self.levels.len() => {
                    return Ok(Node {
                        reference: root.clone(),
                        level: level as u8,
                        block_count: self.block_count,
                    });
                }
                [] => {}
                _ => self.close_manifest(level)?,
            }
            level += 1;
        }
    }

    fn add_block(&mut self, level: usize, block: BlockReference) -> Result<(), ContentError> {
        if level == self.levels.len() {
            self.levels.push(Vec::new());
        }
        let (siblings, digest) = (&mut self.levels[level], block.digest);
        siblings.push(block);
        self.block_count += 1;
        // Boundaries follow content, so an insertion changes one manifest per level.
        let is_boundary = siblings.len() >= MIN_MANIFEST_CHILDREN
            && blake3::keyed_hash(self.storer.seed, &digest).as_bytes()[0] == 0;
        if is_boundary || siblings.len() == MAX_MANIFEST_CHILDREN {
            self.close_manifest(level)?;
        }
        Ok(())
    }

    fn close_manifest(&mut self, child_level: usize) -> Result<(), ContentError> {
        let manifest = Manifest {
            level: child_level as u8 + 1,
            seed: self.storer.seed.clone(),
            children: std::mem::take(&mut self.levels[child_level]),
        };
        let (links, body) = (manifest.list_links(), manifest.encode_body());
        let digest = blake3::derive_key("gannet 1 manifest digest", &body);
        let size = manifest.children.iter().map(|child| child.size).sum();
        let is_equal = |block: &BlockReference, source: &dyn BlockSource| {
            let parts = load_parent(source, &mut block.clone(), Some(manifest.level));
            matches!(parts, Ok(Some(parts)) if parts.children == links && parts.payload == body[..])
        };
        let block = self
            .storer
            .store_block(digest, size, &links, is_equal, || {
                seal_manifest(self.storer.secret, manifest.level, &links, &body)
            })?;
        self.add_block(child_level + 1, block)
    }
}
