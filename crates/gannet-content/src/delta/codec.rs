//! The encrypted part of a delta block.

use bytes::Bytes;
use gannet_core::{
    block::{BlockParts, Child},
    codec::{DecodeError, Reader, Writer},
};
use gannet_model::keys::Zeroizing;

use super::{
    MAX_CONTENT_BYTES, MAX_LITERAL_BYTES, MAX_PIECES,
    layout::Sources,
    pieces::{Origin, PieceTable},
};
use crate::{
    BlockDefect, MAX_CHUNK_BYTES,
    block::{BlockReference, decompress_frame},
    manifest::{MAX_CHILD_BYTES, read_child, write_child},
};

const KIND_LITERAL: u64 = 0;
const KIND_COPY: u64 = 1;
/// A copy that skips as many bytes of the base as were inserted since the last copy.
const KIND_ALIGNED_COPY: u64 = 2;
const KIND_ATTACHED: u64 = 3;
/// The start of every zstd frame, which a section leaves out.
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// A length or an offset within [`MAX_CONTENT_BYTES`] takes at most 6 bytes.
const MAX_NUMBER_SECTION_BYTES: usize = 6 * MAX_PIECES;

/// A decrypted delta whose instructions are still compressed.
pub(super) struct DeltaBody {
    pub base: BlockReference,
    pub base_level: u8,
    /// The data blocks that [`KIND_ATTACHED`] reads.
    pub attachments: Vec<BlockReference>,
    pub instructions: Bytes,
}

/// How much time the compression of instructions may take.
#[derive(Clone, Copy)]
pub(super) enum Effort {
    /// For comparing alternatives.
    Estimate,
    /// For the block that is stored.
    Final,
}

impl DeltaBody {
    /// Returns the cleartext links.
    pub fn list_links(&self) -> Vec<Child> {
        let children = [&self.base].into_iter().chain(&self.attachments);
        children.map(|child| child.link).collect()
    }

    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let capacity = (1 + self.attachments.len()) * MAX_CHILD_BYTES + self.instructions.len();
        let mut body = Zeroizing::new(Vec::with_capacity(capacity));
        body.write_raw(&*self.base.key);
        body.write_varint(self.base.size);
        for attachment in &self.attachments {
            write_child(&mut body, attachment);
        }
        body.write_raw(&self.instructions);
        body
    }

    /// Decodes the decrypted payload of `parts`, a delta whose base has `base_level`.
    pub fn decode(parts: BlockParts, base_level: u8) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(parts.payload);
        let base = BlockReference {
            link: parts.children[0],
            key: Zeroizing::new(reader.read_array()?),
            digest: BlockReference::UNKNOWN_DIGEST,
            size: reader.read_bounded("base size", MAX_CONTENT_BYTES)?,
        };
        let attachments = (parts.children[1..].iter())
            .map(|link| read_child(&mut reader, *link, MAX_CHUNK_BYTES as u64))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            base,
            base_level,
            attachments,
            instructions: reader.into_remainder(),
        })
    }
}

/// Encodes `pieces`, in which [`Origin::Chunks`] is the concatenation of the delta's attachments.
pub(super) fn encode_instructions(pieces: &PieceTable, literals: &[u8], effort: Effort) -> Vec<u8> {
    let (mut lengths, mut offsets, mut inserted) = (Vec::new(), Vec::new(), Vec::new());
    let mut cursors = Cursors::default();
    for piece in pieces.iter() {
        let range = piece.get_range();
        let kind = match piece.origin {
            Origin::Literal => {
                inserted.write_raw(&literals[range.start as usize..range.end as usize]);
                KIND_LITERAL
            }
            Origin::Base if piece.offset == cursors.aligned => KIND_ALIGNED_COPY,
            Origin::Base => {
                write_offset(&mut offsets, piece.offset, cursors.base);
                KIND_COPY
            }
            Origin::Chunks => {
                write_offset(&mut offsets, piece.offset, cursors.attached);
                KIND_ATTACHED
            }
        };
        lengths.write_varint(piece.length << 2 | kind);
        cursors.advance(piece.origin, range.end, piece.length);
    }
    let mut output = Vec::new();
    for section in [lengths, offsets, inserted] {
        write_section(&mut output, &section, effort);
    }
    output
}

/// Returns at most `max_piece_count` pieces of `body`, whose content must have `size` bytes. Its
/// literals and attachments are appended to `sources`.
pub(super) fn decode_instructions(
    body: &DeltaBody,
    size: u64,
    max_piece_count: usize,
    sources: &mut Sources,
) -> Result<PieceTable, BlockDefect> {
    let mut reader = Reader::new(body.instructions.clone());
    let mut lengths = Reader::new(read_section(&mut reader, MAX_NUMBER_SECTION_BYTES)?);
    let mut offsets = Reader::new(read_section(&mut reader, MAX_NUMBER_SECTION_BYTES)?);
    let literals = read_section(&mut reader, MAX_LITERAL_BYTES - sources.literals.len())?;
    reader.finish()?;
    let literal_range = sources.push_literal(&literals);
    let attached_start = sources.get_chunk_bytes();
    for attachment in &body.attachments {
        sources.push_bounded_chunk(attachment.clone())?;
    }
    let attached_range = attached_start..sources.get_chunk_bytes();
    let (mut pieces, mut cursors) = (PieceTable::default(), Cursors::default());
    for _ in 0..max_piece_count {
        if lengths.is_empty() {
            break;
        }
        let word = lengths.read_varint()?;
        let (origin, offset) = match word & 3 {
            KIND_LITERAL => (Origin::Literal, cursors.literal),
            KIND_COPY => (Origin::Base, read_offset(&mut offsets, cursors.base)?),
            KIND_ALIGNED_COPY => (Origin::Base, cursors.aligned),
            _ => (Origin::Chunks, read_offset(&mut offsets, cursors.attached)?),
        };
        let bounds = match origin {
            Origin::Base => &(0..body.base.size),
            Origin::Literal => &literal_range,
            Origin::Chunks => &attached_range,
        };
        let (length, limit) = (word >> 2, bounds.end - bounds.start);
        if length == 0 || offset > limit || length > limit - offset {
            return Err(BlockDefect::InvalidRange {
                offset,
                length,
                limit,
            });
        }
        let start = bounds.start + offset;
        pieces.push(origin, start..start + length);
        cursors.advance(origin, offset + length, length);
    }
    if !lengths.is_empty() {
        return Err(BlockDefect::exceed_limit("piece count", MAX_PIECES));
    }
    offsets.finish()?;
    Reader::new(literals.slice(cursors.literal as usize..)).finish()?;
    BlockDefect::check_size(size, pieces.get_size())?;
    Ok(pieces)
}

/// The offsets at which the next piece of each kind is expected.
#[derive(Default)]
struct Cursors {
    base: u64,
    aligned: u64,
    literal: u64,
    attached: u64,
}

impl Cursors {
    fn advance(&mut self, origin: Origin, end: u64, length: u64) {
        self.aligned += length;
        match origin {
            Origin::Base => (self.base, self.aligned) = (end, end),
            Origin::Literal => self.literal = end,
            Origin::Chunks => self.attached = end,
        }
    }
}

fn write_offset(output: &mut Vec<u8>, offset: u64, cursor: u64) {
    output.write_signed(offset.wrapping_sub(cursor) as i64);
}

fn read_offset(reader: &mut Reader, cursor: u64) -> Result<u64, DecodeError> {
    Ok(cursor.wrapping_add_signed(reader.read_signed()?))
}

/// Appends the length of `section` above a bit that tells whether it is compressed, then its bytes.
fn write_section(output: &mut Vec<u8>, section: &[u8], effort: Effort) {
    let level = match (effort, section.len()) {
        (_, 0..24) => None,
        (Effort::Estimate, _) => Some(3),
        (Effort::Final, ..32_768) => Some(19),
        (Effort::Final, _) => Some(9),
    };
    let frame = level.and_then(|level| zstd::bulk::compress(section, level).ok());
    let frame = frame.filter(|frame| frame.len() <= section.len());
    output.write_varint((section.len() as u64) << 1 | u64::from(frame.is_some()));
    match frame {
        Some(frame) => output.write_bytes(&frame[ZSTD_MAGIC.len()..]),
        None => output.write_raw(section),
    }
}

fn read_section(reader: &mut Reader, max_length: usize) -> Result<Bytes, BlockDefect> {
    let word = reader.read_bounded("delta section length", (max_length as u64) << 1 | 1)?;
    let length = word >> 1;
    if word & 1 == 0 {
        return Ok(reader.read_raw(length as usize)?);
    }
    // A frame is shorter than its section, so the bounds on sections bound the blocks of a chain.
    let frame = reader.read_bytes("compressed section length", length as usize)?;
    let section = decompress_frame(&[&ZSTD_MAGIC, &frame[..]].concat(), length)?;
    BlockDefect::check_size(length, section.len() as u64)?;
    Ok(section.into())
}
