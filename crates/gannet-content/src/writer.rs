//! Plaintext to blocks.

use std::{collections::HashMap, io::Read};

use gannet_core::{PREVIEWED_BYTES, block::MIN_DELTA_LEVEL, transfer};

use super::{
    BlockContent, BlockSink, BlockSource, ContentError, Digest, MAX_PARALLEL_FILE_BYTES,
    MAX_UNCHUNKED_BYTES, WINDOW_BYTES,
    block::{BlockReference, Padding, derive_block_secret},
    chunker::{Chunker, ChunkerSeed, Cut},
    compute_digest,
    delta::{
        Chain, Differ, Layout,
        deflate::{self, TokenChain},
    },
    manifest::{Node, TreeIterator},
    tree_builder::{BlockStorer, ChunkConsumer, InputChunk, TreeBuilder},
};
use crate::{
    delta::preview::attach_preview,
    image::{create_preview, is_jpeg},
    pool::get_thread_pool,
};

/// The most blocks of a previous version that are candidates for reuse: about 70 GB of content.
const MAX_REUSABLE_BLOCKS: usize = 220_000;

/// Encrypts files into the blocks of one key epoch. It may be shared between threads.
pub struct ContentWriter<'a> {
    sink: &'a dyn BlockSink,
    block_secret: gannet_model::keys::Zeroizing<[u8; 32]>,
    chunker_seed: ChunkerSeed,
    max_padding: Padding,
    adds_previews: bool,
}

/// A file's previous version. The next one is a delta against it, or at least reuses its chunk
/// boundaries and blocks, even if the key epoch has changed.
#[derive(Default)]
pub struct PreviousVersion<'a> {
    seed: Option<ChunkerSeed>,
    blocks: HashMap<Digest, BlockReference>,
    /// Present if its deltas and manifests are all held and within the bounds of a base.
    base: Option<(&'a dyn BlockSource, Layout)>,
    /// The version itself, from which a token delta may be made.
    version: Option<(&'a dyn BlockSource, BlockContent, u64)>,
}

impl<'a> PreviousVersion<'a> {
    /// Reads the deltas and manifests of `content`, as far as they are present and valid.
    pub fn load(
        source: &'a dyn BlockSource,
        content: &BlockContent,
        size: u64,
    ) -> Result<Self, ContentError> {
        let mut previous = Self {
            version: Some((source, content.clone(), size)),
            ..Self::default()
        };
        match previous.read_parents(source, content, size) {
            Err(error @ ContentError::Storage(_)) => Err(error),
            _ => Ok(previous),
        }
    }

    /// Returns the data block or manifest for which a manifest states `digest`, and its source.
    pub(super) fn find_block(
        &self,
        digest: &Digest,
    ) -> Option<(&BlockReference, &dyn BlockSource)> {
        Some((self.blocks.get(digest)?, self.version.as_ref()?.0))
    }

    /// Returns the layout of this version, if its deltas and manifests are all held.
    pub(super) fn get_layout(&self) -> Option<&Layout> {
        self.base.as_ref().map(|(_, layout)| layout)
    }

    /// Returns the reference to this version's root.
    pub(super) fn get_root(&self) -> Option<BlockReference> {
        (self.version.as_ref()).map(|(_, content, size)| BlockReference::for_root(content, *size))
    }

    /// Cuts `input` with this version's seed, and returns the digest and size of each chunk.
    /// A version without a manifest has no seed, and gives no chunks.
    pub(super) fn list_chunks(
        &self,
        input: &mut impl Read,
    ) -> Result<Vec<(Digest, u64)>, ContentError> {
        let mut chunks = Vec::new();
        if let Some(seed) = &self.seed {
            cut_input(input, Vec::new(), &Chunker::new(seed), &mut chunks)?;
        }
        Ok(chunks)
    }

    fn read_parents(
        &mut self,
        source: &'a dyn BlockSource,
        content: &BlockContent,
        size: u64,
    ) -> Result<(), ContentError> {
        if let Some(root) = Chain::load(source, content, size)?.manifest {
            self.seed = Some(root.seed.clone());
            let mut tree = TreeIterator::new(source, root);
            for _ in 0..MAX_REUSABLE_BLOCKS {
                let Some((_, block)) = tree.read_next()? else {
                    break;
                };
                self.blocks.insert(block.digest, block);
            }
        }
        self.base = Some((source, Layout::load(source, content, size)?));
        Ok(())
    }
}

impl<'a> ContentWriter<'a> {
    /// Creates a writer whose keys all derive from `secret`, which belongs to one key epoch.
    pub fn new(sink: &'a dyn BlockSink, secret: &[u8; 32]) -> Self {
        Self {
            sink,
            block_secret: derive_block_secret(secret).into(),
            chunker_seed: blake3::derive_key("gannet 1 chunker seed", secret).into(),
            max_padding: Padding::Padded,
            adds_previews: true,
        }
    }

    /// Makes the writer reproduce the data blocks of release 0.1.0, which have no padding.
    pub fn without_padding(mut self) -> Self {
        self.max_padding = Padding::Exact;
        self
    }

    /// Makes the writer reproduce the roots of release 0.4.0, which have no previews.
    pub fn without_previews(mut self) -> Self {
        self.adds_previews = false;
        self
    }

    /// Stores all of `input` as blocks and returns the content with its size in bytes.
    pub fn write_blocks(
        &self,
        input: &mut impl Read,
        previous: &PreviousVersion,
    ) -> Result<(BlockContent, u64), ContentError> {
        let mut window = Vec::new();
        if fill_window(input, &mut window, MAX_UNCHUNKED_BYTES + 1)? {
            let content = self.write_small_file(&window, &compute_digest(&window), previous)?;
            return Ok((content, window.len() as u64));
        }
        if previous.version.is_some()
            && deflate::is_container(&window)
            && fill_window(input, &mut window, deflate::MAX_FILE_BYTES + 1)?
            && let Some(root) = self.store_token_delta(&window, previous)?
        {
            return Ok((
                self.add_root(root, compute_digest(&window)),
                window.len() as u64,
            ));
        }
        let is_previewed = self.adds_previews
            && is_jpeg(&window)
            && fill_window(input, &mut window, *PREVIEWED_BYTES.end() as usize + 1)?;
        let preview = is_previewed.then(|| create_preview(&window)).flatten();
        let excess = window.split_off(MAX_UNCHUNKED_BYTES + 1);
        let input = &mut excess.as_slice().chain(input);
        let storer = self.create_storer(previous);
        let mut chunker = Chunker::new(storer.seed);
        if let Some((_, layout)) = &previous.base {
            let chunks = layout
                .iter_intact_chunks()
                .map(|(_, chunk)| (chunk.size as usize, chunk.digest));
            chunker.expect_chunks(&Vec::from_iter(chunks));
        }
        let (digest, root) = match create_differ(storer)? {
            Some(mut differ) => (
                cut_input(input, window, &chunker, &mut differ)?,
                differ.finish()?,
            ),
            None => {
                let mut tree = TreeBuilder::new(storer);
                (
                    cut_input(input, window, &chunker, &mut tree)?,
                    tree.finish()?,
                )
            }
        };
        // An edit of a photograph's metadata stays a small delta, and has no preview.
        let root = match preview.filter(|_| (1..MIN_DELTA_LEVEL).contains(&root.level)) {
            Some(preview) => attach_preview(self.sink, &self.block_secret, root, &preview)?,
            None => root,
        };
        let size = root.reference.size;
        Ok((self.add_root(root, digest), size))
    }

    /// Stores a whole file of at most [`MAX_UNCHUNKED_BYTES`], whose hash is `digest`.
    pub fn write_small_file(
        &self,
        bytes: &[u8],
        digest: &Digest,
        previous: &PreviousVersion,
    ) -> Result<BlockContent, ContentError> {
        if deflate::is_container(bytes)
            && let Some(root) = self.store_token_delta(bytes, previous)?
        {
            return Ok(self.add_root(root, *digest));
        }
        let storer = self.create_storer(previous);
        let root = match create_differ(storer)? {
            Some(mut differ) => {
                let digest = Some(*digest);
                differ.add_chunks(&[InputChunk { bytes, digest }], true)?;
                differ.finish()?
            }
            None => storer.store_tree([storer.store_chunk(bytes, *digest, Padding::Padded)?])?,
        };
        Ok(self.add_root(root, *digest))
    }

    /// Stores `bytes` as a token delta, unless `previous` is no suitable base or cannot be read.
    fn store_token_delta(
        &self,
        bytes: &[u8],
        previous: &PreviousVersion,
    ) -> Result<Option<Node>, ContentError> {
        let Some((source, content, size)) = &previous.version else {
            return Ok(None);
        };
        let stored = TokenChain::load(*source, content, *size)
            .and_then(|chain| chain.store_version(*source, self.create_storer(previous), bytes));
        match stored {
            Err(ContentError::MissingBlock { .. } | ContentError::InvalidBlock { .. }) => Ok(None),
            result => result,
        }
    }

    fn create_storer<'b>(&'b self, previous: &'b PreviousVersion) -> BlockStorer<'b> {
        BlockStorer {
            sink: self.sink,
            secret: &self.block_secret,
            seed: previous.seed.as_ref().unwrap_or(&self.chunker_seed),
            previous,
            max_padding: self.max_padding,
        }
    }

    fn add_root(&self, root: Node, digest: Digest) -> BlockContent {
        let BlockReference { link, key, .. } = root.reference;
        self.sink.add_root(transfer::Root {
            id: link.id,
            tree_bytes: link.tree_bytes,
            block_count: root.block_count,
        });
        BlockContent {
            root: link.id,
            key: (*key).into(),
            digest,
        }
    }
}

impl ChunkConsumer for Vec<(Digest, u64)> {
    fn add_chunks(&mut self, chunks: &[InputChunk], _: bool) -> Result<(), ContentError> {
        self.extend(
            (chunks.iter()).map(|chunk| (chunk.compute_digest(), chunk.bytes.len() as u64)),
        );
        Ok(())
    }
}

/// Returns a differ if every block of the previous version is held.
fn create_differ(storer: BlockStorer) -> Result<Option<Differ>, ContentError> {
    let Some((source, layout)) = &storer.previous.base else {
        return Ok(None);
    };
    for chunk in &layout.sources.chunks {
        if !storer.sink.has_block(&chunk.link.id)? {
            return Ok(None);
        }
    }
    Ok(Some(Differ::new(storer, *source, layout)))
}

/// Passes the chunks of `window` and the rest of `input` to `consumer`, and returns their digest.
///
/// It reads and cuts one window on the calling thread while the pool hashes and consumes the last.
fn cut_input(
    input: &mut impl Read,
    mut window: Vec<u8>,
    chunker: &Chunker,
    consumer: &mut impl ChunkConsumer,
) -> Result<Digest, ContentError> {
    let mut consume = |window: &[u8], cuts: Vec<Cut>, is_last| {
        let chunks: Vec<_> = cuts
            .into_iter()
            .map(|(range, digest)| InputChunk {
                bytes: &window[range],
                digest,
            })
            .collect();
        consumer.add_chunks(&chunks, is_last)
    };
    if fill_window(input, &mut window, MAX_PARALLEL_FILE_BYTES as usize + 1)? {
        // Waiting for the pool here would let this thread start further files, each with its buffers.
        consume(&window, chunker.cut_window(&window, true), true)?;
        return Ok(compute_digest(&window));
    }
    let mut read_window = |window: &mut Vec<u8>| -> Result<_, ContentError> {
        let is_last = fill_window(input, window, WINDOW_BYTES)?;
        Ok((chunker.cut_window(window, is_last), is_last))
    };
    let mut hasher = blake3::Hasher::new();
    let mut next_window = Vec::new();
    let mut cut = Some(read_window(&mut window)?);
    while let Some((cuts, is_last)) = cut {
        let (complete, tail) = window.split_at(cuts.last().map_or(0, |(range, _)| range.end));
        let mut consumed = Ok(());
        cut = get_thread_pool()
            .in_place_scope(|scope| {
                scope.spawn(|_| _ = hasher.update(complete));
                scope.spawn(|_| consumed = consume(complete, cuts, is_last));
                next_window.clear();
                next_window.extend_from_slice(tail);
                (!is_last).then(|| read_window(&mut next_window))
            })
            .transpose()?;
        consumed?;
        std::mem::swap(&mut window, &mut next_window);
    }
    Ok(hasher.finalize().into())
}

/// Extends `window` to `length` bytes and returns whether `input` ended before that.
fn fill_window(
    input: &mut impl Read,
    window: &mut Vec<u8>,
    length: usize,
) -> Result<bool, ContentError> {
    let missing_length = length - window.len();
    window.reserve_exact(missing_length);
    input
        .take(missing_length as u64)
        .read_to_end(window)
        .map_err(ContentError::Input)?;
    Ok(window.len() < length)
}

/// Returns the secret from which the keys and chunk boundaries of an epoch's content derive.
pub fn derive_content_secret(epoch_key: &gannet_model::EpochKey) -> [u8; 32] {
    epoch_key.derive_key("gannet 1 content secret")
}
