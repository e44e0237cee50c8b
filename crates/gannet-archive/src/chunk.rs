//! The encodings of a chunk, which is one entry of a pack, and of its description in the trailer.

use std::sync::Arc;

use bytes::Bytes;
use gannet_core::{
    Cursor, Encoded, RepositoryId, Segment, SegmentEntry,
    codec::{DecodeError, Reader, Writer},
};
use gannet_pack::{Catalog, PackEntry, PackError, PackInfo, Trailer};

/// A chunk ends with the segment that exceeds this length.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;
/// The estimated length of a record beyond its bodies.
pub(crate) const RECORD_OVERHEAD_BYTES: u64 = 200;

/// The segments of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ChunkSpan {
    pub repository: RepositoryId,
    /// The position before the first segment.
    pub after: u64,
    /// The cursor after the last one.
    pub end: Cursor,
}

/// Where a chunk is. The id of its entry is its hash.
#[derive(Clone, Debug)]
pub(crate) struct Chunk {
    pub pack: Arc<PackInfo>,
    pub entry: PackEntry,
    pub after: u64,
    pub end: Cursor,
}

/// A segment with its index entry. A read decodes only the segments that it returns.
pub(crate) struct Record {
    pub entry: SegmentEntry,
    pub encoded_segment: Bytes,
}

impl Chunk {
    /// Reads the chunk with one request, and checks its hash.
    pub fn read_records(&self, catalog: &Catalog) -> Result<Vec<Record>, PackError> {
        self.decode_records(catalog.read_range(&self.pack, self.entry.get_range())?)
    }

    /// Checks the hash of `content`, and decodes it.
    pub fn decode_records(&self, content: Bytes) -> Result<Vec<Record>, PackError> {
        if blake3::hash(&content) != self.entry.id {
            let reason = format!("the hash at offset {} differs", self.entry.offset);
            return Err(describe_damage(&self.pack, reason));
        }
        decode_records(content).map_err(|error| describe_damage(&self.pack, error))
    }
}

impl Record {
    pub fn decode_segment(&self) -> Result<Segment, DecodeError> {
        Segment::decode(self.encoded_segment.clone())
    }
}

pub(crate) fn write_record(content: &mut Vec<u8>, entry: &SegmentEntry, segment: &Segment) {
    entry.write(content);
    content.write_bytes(&segment.encode());
}

pub(crate) fn decode_records(content: Bytes) -> Result<Vec<Record>, DecodeError> {
    let (mut reader, mut records) = (Reader::new(content), Vec::new());
    while !reader.is_empty() {
        records.push(Record {
            entry: SegmentEntry::read(&mut reader)?,
            encoded_segment: reader.read_bytes("segment length", reader.len())?,
        });
    }
    Ok(records)
}

/// Returns the chunks of `pack`. The trailer's metadata has one [`ChunkSpan`] per entry.
pub(crate) fn list_chunks(
    pack: PackInfo,
    trailer: &Trailer,
) -> Result<Vec<(RepositoryId, Chunk)>, PackError> {
    let (pack, mut reader) = (Arc::new(pack), Reader::new(trailer.metadata.clone()));
    let read_chunk = |entry: &PackEntry| {
        let span = ChunkSpan::read(&mut reader).map_err(|error| describe_damage(&pack, error))?;
        let chunk = Chunk {
            pack: pack.clone(),
            entry: *entry,
            after: span.after,
            end: span.end,
        };
        Ok((span.repository, chunk))
    };
    trailer.entries.iter().map(read_chunk).collect()
}

pub(crate) fn describe_damage(pack: &PackInfo, reason: impl ToString) -> PackError {
    PackError::Corrupt {
        key: pack.format_key(),
        reason: reason.to_string(),
    }
}

impl Encoded for ChunkSpan {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_raw(&self.repository.0);
        writer.write_varint(self.after);
        self.end.write(writer);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            repository: RepositoryId(reader.read_array()?),
            after: reader.read_sequence()?,
            end: Cursor::read(reader)?,
        })
    }
}
