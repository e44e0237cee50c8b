//! Deltas of files that their application compresses, such as workbooks. `docs/specification/deltas.md` specifies the format.
//!
//! A *token delta* is a zstd patch between the token forms, or the text forms, of two versions.
//! Its chain ends in an ordinary version.

mod bits;
mod container;
pub(crate) mod text;
pub(crate) mod tokens;

use std::cell::LazyCell;

use bytes::Bytes;
use gannet_core::{
    BlockId,
    block::{BlockParts, MIN_DELTA_LEVEL},
    codec::{DecodeError, Reader, Writer},
};
use gannet_model::kinds::DeltaForm;
use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound};

pub(crate) use self::container::{is_container, list_stream_starts};
use crate::{
    BlockDefect, BlockSource, ContentError, MAX_CHUNK_BYTES,
    block::{
        BlockReference, TEXT_DELTA_ENCODING, TOKEN_DELTA_ENCODING, diagnose_defect, load_block,
        open_any_parent, seal_delta, sum_tree_bytes,
    },
    manifest::Node,
    reader::read_unchecked,
    tree_builder::BlockStorer,
};
use gannet_model::BlockContent;

use self::{
    text::{decode_text, encode_text},
    tokens::{TokenizedFile, restore_file, tokenize_file},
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
/// The largest text form. [`compute_text_limit`] lowers it for a small file.
const MAX_TEXT_BYTES: usize = 64 << 20;
/// The text form, which takes several times as long, is tried if a patch of the tokens exceeds this fraction (1/N) of the file.
const MAX_TOKEN_PATCH_DIVISOR: usize = 16;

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
    form: DeltaForm,
    form_length: usize,
    patch: Bytes,
}

/// One version, as a patch applies to it.
struct Form {
    kind: DeltaForm,
    bytes: Vec<u8>,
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
            let form = match encoding {
                TOKEN_DELTA_ENCODING => DeltaForm::Tokens,
                TEXT_DELTA_ENCODING => DeltaForm::Text,
                _ => break,
            };
            if deltas.len() == MAX_CHAIN_LENGTH {
                return Err(
                    BlockDefect::exceed_limit("token delta count", MAX_CHAIN_LENGTH).in_block(id),
                );
            }
            reference.link.tree_bytes = sum_tree_bytes(block_length, &parts.children);
            let (delta, base) = TokenDelta::decode(reference, parts, form)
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
        let form = self.read_form(&self.read_base(source, limit)?, limit, None)?;
        let bytes =
            (form.into_tokens(limit)).and_then(|tokens| restore_file(&tokens, *size as usize));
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
        let Some(file) = (!starts.is_empty())
            .then(|| tokenize_file(bytes, &starts, limit, None))
            .flatten()
        else {
            return Ok(None);
        };
        let tokens = &file.form;
        let base = self.read_base(source, limit)?;
        let layout = Layout::load(source, &self.base, self.base_size)?;
        let base_node = layout.get_node(layout.deltas.len());
        let text = LazyCell::new(|| {
            encode_text(tokens, compute_text_limit(limit))
                .filter(|text| decode_text(text, limit).as_ref() == Some(tokens))
        });
        let seal_patch = |old: &Form, base: Node, base_starts: &[usize]| {
            let (new, encoding) = match old.kind {
                DeltaForm::Tokens => (tokens, TOKEN_DELTA_ENCODING),
                DeltaForm::Text => (text.as_ref()?, TEXT_DELTA_ENCODING),
            };
            let patch = create_patch(&old.bytes, new).filter(|_| base.level < u8::MAX)?;
            let body = DeltaBody {
                base: base.reference,
                base_level: base.level,
                attachments: Vec::new(),
                instructions: encode_instructions(base_starts, new.len(), &patch).into(),
            };
            let links = body.list_links();
            let is_valid = body.instructions.len() <= MAX_PATCH_BYTES
                && apply_patch(&old.bytes, &patch, new.len())? == *new
                && restore_file(tokens, bytes.len())? == bytes;
            let (level, sealed) = is_valid
                .then(|| seal_delta(storer.secret, base.level, &links, &body.encode(), encoding))?;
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
                old.kind,
            ))
        };
        let seal_smallest = |old: Form, base: Node, base_starts: &[usize]| {
            let first = seal_patch(&old, base.clone(), base_starts);
            let is_final = old.kind == DeltaForm::Text
                || (first.as_ref()).is_some_and(|(_, block, _)| {
                    block.as_bytes().len() <= bytes.len() / MAX_TOKEN_PATCH_DIVISOR
                })
                || text.is_none();
            let second = (!is_final).then(|| seal_patch(&old.into_text(limit)?, base, base_starts));
            (first.into_iter().chain(second.flatten()))
                .min_by_key(|(_, block, _)| block.as_bytes().len())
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
            delta = seal_smallest(self.read_form(&base, limit, Some(&file))?, node, &[]);
        }
        let delta = delta.or_else(|| {
            let base_starts = list_stream_starts(&base);
            let delta = seal_smallest(
                Form::from_file(&base, &base_starts, limit, Some(&file))?,
                base_node,
                &base_starts,
            )?;
            // An ordinary delta costs about the bytes between the first and the last difference.
            (delta.1.as_bytes().len() < measure_differing_range(&base, bytes) / 2).then_some(delta)
        });
        let Some((node, block, form)) = delta else {
            return Ok(None);
        };
        storer.sink.put_block(&block)?;
        storer.sink.mark_token_delta(block.get_id(), form);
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

    /// Returns the form that the newest delta gives, of which there is at least one. `base` is the ordinary version.
    fn read_form(
        &self,
        base: &[u8],
        limit: usize,
        similar: Option<&TokenizedFile>,
    ) -> Result<Form, ContentError> {
        let oldest = self.deltas.last().expect("the caller has found a delta");
        let reject =
            |delta: &TokenDelta| BlockDefect::InvalidTokens.in_block(delta.reference.link.id);
        let form = Form::from_file(base, &oldest.base_starts, limit, similar)
            .ok_or_else(|| reject(oldest))?;
        self.deltas.iter().rev().try_fold(form, |form, delta| {
            delta.apply_to(form, limit).ok_or_else(|| reject(delta))
        })
    }
}

impl Form {
    fn from_file(
        bytes: &[u8],
        starts: &[usize],
        limit: usize,
        similar: Option<&TokenizedFile>,
    ) -> Option<Self> {
        Some(Self {
            kind: DeltaForm::Tokens,
            bytes: tokenize_file(bytes, starts, limit, similar)?.form,
        })
    }

    fn into_text(self, limit: usize) -> Option<Self> {
        let bytes = match self.kind {
            DeltaForm::Tokens => encode_text(&self.bytes, compute_text_limit(limit))?,
            DeltaForm::Text => self.bytes,
        };
        Some(Self {
            kind: DeltaForm::Text,
            bytes,
        })
    }

    fn into_tokens(self, limit: usize) -> Option<Vec<u8>> {
        match self.kind {
            DeltaForm::Tokens => Some(self.bytes),
            DeltaForm::Text => decode_text(&self.bytes, limit),
        }
    }
}

impl TokenDelta {
    /// Returns the form of this delta's version. No chain returns to the token form, since each change of form is slow.
    fn apply_to(&self, base: Form, limit: usize) -> Option<Form> {
        let (base, max_length) = match self.form {
            DeltaForm::Tokens => (base, limit),
            DeltaForm::Text => (base.into_text(limit)?, compute_text_limit(limit)),
        };
        if base.kind != self.form || self.form_length > max_length {
            return None;
        }
        let bytes = apply_patch(&base.bytes, &self.patch, self.form_length)?;
        Some(Form { bytes, ..base })
    }

    /// Decodes the delta block at `reference`, and returns it with its base.
    fn decode(
        reference: BlockReference,
        parts: BlockParts,
        form: DeltaForm,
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
        let form_length = reader.read_bounded("token length", MAX_TOKEN_BYTES as u64)? as usize;
        let patch = reader.into_remainder();
        Ok((
            Self {
                reference,
                level,
                base_starts,
                form,
                form_length,
                patch,
            },
            body.base,
        ))
    }
}

fn encode_instructions(base_starts: &[usize], form_length: usize, patch: &[u8]) -> Vec<u8> {
    let (mut output, mut previous_start) = (Vec::new(), 0);
    output.write_varint(base_starts.len() as u64);
    for &start in base_starts {
        output.write_varint((start - previous_start) as u64);
        previous_start = start;
    }
    output.write_varint(form_length as u64);
    output.write_raw(patch);
    output
}

/// Returns the largest token form in the chain of a file of `size` bytes. Small files are read many at once.
fn compute_token_limit(size: usize) -> usize {
    (8 * size + (1 << 20)).min(MAX_TOKEN_BYTES)
}

/// Returns the largest text form in a chain whose token forms have at most `token_limit` bytes.
fn compute_text_limit(token_limit: usize) -> usize {
    (4 * token_limit).min(MAX_TEXT_BYTES)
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
