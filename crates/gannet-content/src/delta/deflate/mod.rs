//! Deltas of files that their application compresses, such as workbooks. `docs/deltas.md` specifies the format.
//!
//! A *token delta* is a zstd patch between the token forms of two versions. Its chain ends in an ordinary version.

mod bits;
mod container;
pub(crate) mod tokens;

use bytes::Bytes;
use gannet_core::{
    BlockId,
    block::{BlockParts, MIN_DELTA_LEVEL},
    codec::{DecodeError, Reader, Writer},
};
use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound};

pub(crate) use self::container::is_container;
use crate::{
    BlockDefect, BlockSource, ContentError, MAX_CHUNK_BYTES,
    block::{
        BlockReference, TOKEN_DELTA_ENCODING, diagnose_defect, load_block, open_any_parent,
        seal_delta, sum_tree_bytes,
    },
    manifest::Node,
    reader::read_unchecked,
    tree_builder::BlockStorer,
};
use gannet_model::BlockContent;

use self::{
    container::list_stream_starts,
    tokens::{restore_file, tokenize_file},
};
use super::{Layout, codec::DeltaBody};

/// The largest file that has a token delta, or is the base of one.
pub(crate) const MAX_FILE_BYTES: usize = 64 << 20;
/// The largest token form of any version of a chain. [`compute_token_limit`] lowers it for a small file.
const MAX_TOKEN_BYTES: usize = 128 << 20;
/// The most token deltas in a chain. Reading each one copies the token form once.
const MAX_CHAIN_LENGTH: usize = 64;
const MAX_PATCH_BYTES: usize = MAX_CHUNK_BYTES * 7 / 8;
const PATCH_LEVEL: i32 = 9;

/// A version's token deltas, which may be none, and the ordinary version that they end in.
pub(crate) struct TokenChain {
    /// Newest first.
    deltas: Vec<TokenDelta>,
    pub base: BlockContent,
    pub base_size: u64,
}

struct TokenDelta {
    reference: BlockReference,
    level: u8,
    /// Where streams start in the base, if that is an ordinary version.
    base_starts: Vec<usize>,
    token_length: usize,
    patch: Bytes,
}

impl TokenChain {
    /// Follows the token deltas from the root of `content`, which must hold `size` bytes.
    pub fn load(
        source: &(impl BlockSource + ?Sized),
        content: &BlockContent,
        size: u64,
    ) -> Result<Self, ContentError> {
        let (mut deltas, mut reference) = (Vec::new(), BlockReference::for_root(content, size));
        loop {
            let (id, mut bytes) = (reference.link.id, Vec::new());
            load_block(source, &id, &mut bytes)?;
            if bytes.first() < Some(&MIN_DELTA_LEVEL) {
                break;
            }
            let block_length = bytes.len();
            let (parts, encoding) = open_any_parent(bytes, &reference.key, None)
                .map_err(|defect| diagnose_defect(source, &id, defect))?;
            if encoding != TOKEN_DELTA_ENCODING {
                break;
            }
            if deltas.len() == MAX_CHAIN_LENGTH {
                return Err(
                    BlockDefect::exceed_limit("token delta count", MAX_CHAIN_LENGTH).in_block(id),
                );
            }
            reference.link.tree_bytes = sum_tree_bytes(block_length, &parts.children);
            let (delta, base) = TokenDelta::decode(reference, parts)
                .map_err(|error| BlockDefect::from(error).in_block(id))?;
            deltas.push(delta);
            reference = base;
        }
        let base = BlockContent {
            root: reference.link.id,
            key: (*reference.key).into(),
            digest: reference.digest,
        };
        Ok(Self {
            deltas,
            base,
            base_size: reference.size,
        })
    }

    /// Returns the ids of the token deltas, newest first.
    pub fn list_delta_ids(&self) -> Vec<BlockId> {
        self.deltas
            .iter()
            .map(|delta| delta.reference.link.id)
            .collect()
    }

    /// Returns the content of the newest token delta, if there is one.
    pub fn read_file(
        &self,
        source: &(impl BlockSource + ?Sized),
    ) -> Result<Option<Vec<u8>>, ContentError> {
        let Some(BlockReference { link, size, .. }) =
            self.deltas.first().map(|delta| &delta.reference)
        else {
            return Ok(None);
        };
        if *size > MAX_FILE_BYTES as u64 {
            return Err(BlockDefect::exceed_limit("content size", MAX_FILE_BYTES).in_block(link.id));
        }
        let limit = compute_token_limit(*size as usize);
        let tokens = self.read_tokens(&self.read_base(source, limit)?, limit)?;
        let bytes = restore_file(&tokens, *size as usize);
        Ok(Some(
            bytes.ok_or(BlockDefect::InvalidTokens.in_block(link.id))?,
        ))
    }

    /// Stores `bytes` as a token delta against this chain, unless an ordinary version serves as well.
    pub fn store_version(
        &self,
        source: &dyn BlockSource,
        storer: BlockStorer,
        bytes: &[u8],
    ) -> Result<Option<Node>, ContentError> {
        let (starts, limit) = (list_stream_starts(bytes), compute_token_limit(bytes.len()));
        let Some(tokens) = (!starts.is_empty())
            .then(|| tokenize_file(bytes, &starts, limit))
            .flatten()
        else {
            return Ok(None);
        };
        let base = self.read_base(source, limit)?;
        let layout = Layout::load(source, &self.base, self.base_size)?;
        let base_node = layout.get_node(layout.deltas.len());
        let seal_patch = |old_tokens: &[u8], base: Node, base_starts: &[usize]| {
            let patch = create_patch(old_tokens, &tokens).filter(|_| base.level < u8::MAX)?;
            let body = DeltaBody {
                base: base.reference,
                base_level: base.level,
                attachments: Vec::new(),
                instructions: encode_instructions(base_starts, tokens.len(), &patch).into(),
            };
            let links = body.list_links();
            let is_valid = body.instructions.len() <= MAX_PATCH_BYTES
                && restore_file(&apply_patch(old_tokens, &patch, tokens.len())?, bytes.len())?
                    == bytes;
            let (level, sealed) = is_valid.then(|| {
                seal_delta(
                    storer.secret,
                    base.level,
                    &links,
                    &body.encode(),
                    TOKEN_DELTA_ENCODING,
                )
            })?;
            let reference =
                sealed.to_reference(BlockReference::UNKNOWN_DIGEST, bytes.len() as u64, &links);
            // A new reader fetches at most twice the file.
            (reference.link.tree_bytes <= 2 * bytes.len() as u64).then_some((
                Node {
                    reference,
                    level,
                    block_count: base.block_count + 1,
                },
                sealed.block,
            ))
        };
        let mut delta = None;
        if let Some(newest) = self
            .deltas
            .first()
            .filter(|_| self.deltas.len() < MAX_CHAIN_LENGTH)
        {
            let node = Node {
                reference: newest.reference.clone(),
                level: newest.level,
                block_count: base_node.block_count + self.deltas.len() as u64,
            };
            delta = seal_patch(&self.read_tokens(&base, limit)?, node, &[]);
        }
        let delta = delta.or_else(|| {
            let base_starts = list_stream_starts(&base);
            let delta = seal_patch(
                &tokenize_file(&base, &base_starts, limit)?,
                base_node,
                &base_starts,
            )?;
            // An ordinary delta costs about the bytes between the first and the last difference.
            (delta.1.as_bytes().len() < measure_differing_range(&base, bytes) / 2).then_some(delta)
        });
        let Some((node, block)) = delta else {
            return Ok(None);
        };
        storer.sink.put_block(&block)?;
        storer.sink.mark_token_delta(block.get_id());
        Ok(Some(node))
    }

    fn read_base(
        &self,
        source: &(impl BlockSource + ?Sized),
        limit: usize,
    ) -> Result<Vec<u8>, ContentError> {
        let limit = limit.min(MAX_FILE_BYTES);
        if self.base_size > limit as u64 {
            return Err(BlockDefect::exceed_limit("base size", limit).in_block(self.base.root));
        }
        let mut bytes = Vec::with_capacity(self.base_size as usize);
        read_unchecked(source, &self.base, self.base_size, &mut bytes)?;
        Ok(bytes)
    }

    /// Returns the token form of the newest delta, of which there is at least one. `base` is the ordinary version.
    fn read_tokens(&self, base: &[u8], limit: usize) -> Result<Vec<u8>, ContentError> {
        let oldest = self.deltas.last().expect("the caller has found a delta");
        let reject =
            |delta: &TokenDelta| BlockDefect::InvalidTokens.in_block(delta.reference.link.id);
        let tokens =
            tokenize_file(base, &oldest.base_starts, limit).ok_or_else(|| reject(oldest))?;
        self.deltas.iter().rev().try_fold(tokens, |tokens, delta| {
            let patched = (delta.token_length <= limit)
                .then(|| apply_patch(&tokens, &delta.patch, delta.token_length));
            patched.flatten().ok_or_else(|| reject(delta))
        })
    }
}

impl TokenDelta {
    /// Decodes the delta block at `reference`, and returns it with its base.
    fn decode(
        reference: BlockReference,
        parts: BlockParts,
    ) -> Result<(Self, BlockReference), DecodeError> {
        let (level, base_level) = (
            parts.level,
            parts.base_level.expect("the level is that of a delta"),
        );
        let body = DeltaBody::decode(parts, base_level)?;
        let (mut reader, mut start) = (Reader::new(body.instructions), 0);
        let base_starts = reader.read_list("stream count", MAX_PATCH_BYTES, |reader| {
            start +=
                reader.read_bounded("stream distance", (MAX_FILE_BYTES - start) as u64)? as usize;
            Ok(start)
        })?;
        let token_length = reader.read_bounded("token length", MAX_TOKEN_BYTES as u64)? as usize;
        let patch = reader.into_remainder();
        Ok((
            Self {
                reference,
                level,
                base_starts,
                token_length,
                patch,
            },
            body.base,
        ))
    }
}

fn encode_instructions(base_starts: &[usize], token_length: usize, patch: &[u8]) -> Vec<u8> {
    let (mut output, mut previous_start) = (Vec::new(), 0);
    output.write_varint(base_starts.len() as u64);
    for &start in base_starts {
        output.write_varint((start - previous_start) as u64);
        previous_start = start;
    }
    output.write_varint(token_length as u64);
    output.write_raw(patch);
    output
}

/// Returns the largest token form in the chain of a file of `size` bytes. Small files are read many at once.
fn compute_token_limit(size: usize) -> usize {
    (8 * size + (1 << 20)).min(MAX_TOKEN_BYTES)
}

/// Returns the length of `new` without the prefix and the suffix that it shares with `old`.
fn measure_differing_range(old: &[u8], new: &[u8]) -> usize {
    let is_equal = |(left, right): &(&u8, &u8)| left == right;
    let prefix_length = old.iter().zip(new).take_while(is_equal).count();
    let suffix_length = old
        .iter()
        .rev()
        .zip(new.iter().rev())
        .take_while(is_equal)
        .count();
    new.len().saturating_sub(prefix_length + suffix_length)
}

fn create_patch(old: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    let mut context = CCtx::create();
    for parameter in [
        CParameter::CompressionLevel(PATCH_LEVEL),
        CParameter::WindowLog((old.len() + new.len()).max(1 << 10).ilog2() + 1),
        CParameter::EnableLongDistanceMatching(true),
        CParameter::ContentSizeFlag(false),
    ] {
        context.set_parameter(parameter).ok()?;
    }
    context.ref_prefix(old).ok()?;
    let mut patch = Vec::with_capacity(compress_bound(new.len()).min(MAX_PATCH_BYTES));
    context.compress2(&mut patch, new).ok()?;
    Some(patch)
}

fn apply_patch(old: &[u8], patch: &[u8], length: usize) -> Option<Vec<u8>> {
    let (mut context, mut new) = (DCtx::create(), Vec::with_capacity(length));
    context.ref_prefix(old).ok()?;
    (context.decompress(&mut new, patch).ok()? == length).then_some(new)
}
