//! The format of a sealed pack: the bytes of its entries, and then a trailer that indexes them.

use std::ops::Range;

use bytes::Bytes;
use gannet_core::{
    Encoded, RepositoryId,
    codec::{DecodeError, Reader, Writer},
};

use crate::{PackError, authentication::AuthenticationKey};

/// The longest pack. For a bucket, it is built in memory and uploaded with one request.
pub const MAX_PACK_BYTES: u64 = 1 << 30;

pub(crate) const PACK_DIRECTORY: &str = "packs";
/// The last bytes of every pack. The digit is the format version.
const MAGIC: [u8; 4] = *b"GNP1";
/// The trailer's length and [`MAGIC`], which make a pack readable without its catalog.
const FOOTER_BYTES: usize = 8;

/// What the entries of a pack are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PackKind {
    /// Blocks, by their ids.
    Content = 0,
    /// Runs of segments.
    History = 1,
    /// A relay's access rules.
    Settings = 2,
    /// Blocks of many repositories, which have no sealed pack yet.
    SpoolCopy = 3,
}

/// A pack's row in the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PackInfo {
    /// Unique in its catalog, and below `i64::MAX`.
    pub number: u64,
    pub repository: RepositoryId,
    pub kind: PackKind,
    /// The length of the object, with its trailer.
    pub length: u64,
    pub trailer_length: u64,
}

/// The id and the range of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackEntry {
    pub id: [u8; 32],
    pub offset: u64,
    pub length: u64,
}

/// The authenticated index of a pack. An entry's bytes are authentic if its id is their hash.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trailer {
    /// In ascending order of offset, without gaps.
    pub entries: Vec<PackEntry>,
    pub metadata: Bytes,
}

/// The content of a pack that is not uploaded yet.
#[derive(Clone)]
pub struct PackBuilder {
    repository: RepositoryId,
    kind: PackKind,
    parts: Vec<Bytes>,
    trailer: Trailer,
}

impl PackInfo {
    /// Returns the key of the pack's object.
    pub fn format_key(&self) -> String {
        format_pack_key(self.number)
    }

    /// Returns the range of the trailer, which ends the object.
    pub fn get_trailer_range(&self) -> Range<u64> {
        self.length.saturating_sub(self.trailer_length)..self.length
    }
}

impl PackEntry {
    /// Returns the entry's range in its pack.
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }
}

impl PackBuilder {
    /// Starts an empty pack.
    pub fn new(repository: RepositoryId, kind: PackKind) -> Self {
        Self {
            repository,
            kind,
            parts: Vec::new(),
            trailer: Trailer::default(),
        }
    }

    /// Appends an entry without copying it, and returns its offset.
    pub fn add_entry(&mut self, id: [u8; 32], content: Bytes) -> u64 {
        let (offset, length) = (self.get_data_length(), content.len() as u64);
        self.trailer.entries.push(PackEntry { id, offset, length });
        self.parts.push(content);
        offset
    }

    /// Removes and returns the entries' content, for a caller that streams the object. The trailer keeps the
    /// entries, and [`Self::seal`] returns only the parts that follow the drained ones.
    pub fn drain_parts(&mut self) -> impl Iterator<Item = Bytes> {
        self.parts.drain(..)
    }

    /// Sets the trailer's opaque bytes.
    pub fn set_metadata(&mut self, metadata: impl Into<Bytes>) {
        self.trailer.metadata = metadata.into();
    }

    /// Returns the total length of the entries.
    pub fn get_data_length(&self) -> u64 {
        (self.trailer.entries.last()).map_or(0, |entry| entry.get_range().end)
    }

    /// Returns the trailer that the pack will have.
    pub fn get_trailer(&self) -> &Trailer {
        &self.trailer
    }

    /// Returns the row and the parts of the object.
    pub fn seal(&self, number: u64, secret: &AuthenticationKey) -> (PackInfo, Vec<Bytes>) {
        let mut index = self.repository.0.to_vec();
        index.write_u8(self.kind as u8);
        self.trailer.write(&mut index);
        let index = secret.append_code(&format_pack_key(number), index);
        let trailer_length = (index.len() + FOOTER_BYTES) as u64;
        let footer = [(trailer_length as u32).to_le_bytes(), MAGIC].concat();
        let info = PackInfo {
            number,
            repository: self.repository,
            kind: self.kind,
            length: self.get_data_length() + trailer_length,
            trailer_length,
        };
        let parts = self.parts.iter().cloned().chain([index, footer.into()]);
        (info, parts.collect())
    }
}

impl Trailer {
    /// Authenticates and decodes the bytes of [`PackInfo::get_trailer_range`].
    pub fn open(
        pack: &PackInfo,
        mut bytes: Bytes,
        secret: &AuthenticationKey,
    ) -> Result<Self, PackError> {
        let key = pack.format_key();
        bytes.truncate(bytes.len().saturating_sub(FOOTER_BYTES));
        let mut reader = Reader::new(secret.verify_code(&key, bytes)?);
        // The code covers the key, and a number is used once, so these equal the catalog's.
        (reader.read_raw(pack.repository.0.len() + 1))
            .and_then(|_| Self::from_bytes(reader.into_remainder()))
            .map_err(|error| PackError::describe_damage(&key, error))
    }
}

impl Encoded for Trailer {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_list(&self.entries, |writer, entry| {
            writer.write_raw(&entry.id);
            writer.write_varint(entry.length);
        });
        writer.write_bytes(&self.metadata);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut end = 0;
        let entries = reader.read_list("entry count", reader.len(), |reader| {
            let (id, offset) = (reader.read_array()?, end);
            let length = reader.read_bounded("entry length", MAX_PACK_BYTES - offset)?;
            end += length;
            Ok(PackEntry { id, offset, length })
        })?;
        let metadata = reader.read_bytes("metadata length", reader.len())?;
        Ok(Self { entries, metadata })
    }
}

impl Encoded for PackKind {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_u8(*self as u8);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let kinds = [
            Self::Content,
            Self::History,
            Self::Settings,
            Self::SpoolCopy,
        ];
        Ok(kinds[reader.read_bounded("pack kind", kinds.len() as u64 - 1)? as usize])
    }
}

/// The low byte comes first, which spreads consecutive packs over directories and a bucket's partitions.
pub(crate) fn format_pack_key(number: u64) -> String {
    format!("{PACK_DIRECTORY}/{:02x}/{number:016x}", number as u8)
}

/// Returns the number of the pack with `key`, or `None` for any other object.
pub(crate) fn parse_pack_key(key: &str) -> Option<u64> {
    let number = u64::from_str_radix(key.rsplit('/').next()?, 16).ok()?;
    (format_pack_key(number) == key).then_some(number)
}
