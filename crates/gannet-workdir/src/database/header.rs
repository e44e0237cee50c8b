//! The header of an SQLite database file (<https://sqlite.org/fileformat2.html>).

use std::{
    io::{self, Read, Seek},
    ops::Range,
};

use gannet_content::Digest;
use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_platform::vfs::File;

use super::{
    overlay::hash_with_fields,
    wal::{is_page_size, read_word},
};

pub const HEADER_BYTES: usize = 100;
pub const MAGIC: &[u8; 16] = b"SQLite format 3\0";
pub const MIN_PAGE_BYTES: u64 = 512;
/// The write and read versions: 1 in rollback mode and 2 in WAL mode.
pub const JOURNAL_MODE_RANGE: Range<usize> = 18..20;
pub const SCHEMA_COOKIE_RANGE: Range<usize> = 40..44;
/// The journal mode, the change counter with the page count, the schema cookie, and the library
/// version with the change counter that it is valid for.
const VOLATILE_RANGES: [Range<usize>; 4] =
    [JOURNAL_MODE_RANGE, 24..32, SCHEMA_COOKIE_RANGE, 92..100];
const VOLATILE_BYTES: usize = 22;

/// The first [`HEADER_BYTES`] of a database.
#[derive(Clone, Copy)]
pub struct Header(pub [u8; HEADER_BYTES]);

/// The header fields that a backup or a change of the journal mode rewrites without changing any row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VolatileFields([u8; VOLATILE_BYTES]);

impl Header {
    /// Returns the header that `bytes` start with, if they start with that of a database that SQLite alone can copy.
    ///
    /// SQLCipher may leave the start of the header as plaintext. It and checksum extensions reserve bytes
    /// in each page, which a changed header would invalidate. Apple's SQLite reserves 12 bytes that do not cover it.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let header: &[u8; HEADER_BYTES] =
            bytes.first_chunk().filter(|_| bytes.starts_with(MAGIC))?;
        (matches!(header[20], 0 | 12) && header[72..92] == [0; 20]).then_some(Self(*header))
    }

    /// Reads the header of `file`, and leaves the file's offset at 0.
    pub fn read(file: &File) -> io::Result<Option<Self>> {
        Ok(Self::parse(&read_head(file)?))
    }

    pub fn get_volatile_fields(&self) -> VolatileFields {
        let mut fields = [0; VOLATILE_BYTES];
        for (field, index) in fields.iter_mut().zip(VOLATILE_RANGES.into_iter().flatten()) {
            *field = self.0[index];
        }
        VolatileFields(fields)
    }

    pub fn set_volatile_fields(&mut self, fields: &VolatileFields) {
        for (field, index) in fields.0.iter().zip(VOLATILE_RANGES.into_iter().flatten()) {
            self.0[index] = *field;
        }
    }

    pub fn get_page_bytes(&self) -> u64 {
        match u16::from_be_bytes([self.0[16], self.0[17]]) {
            1 => 65536,
            page_bytes => page_bytes.into(),
        }
    }

    pub fn get_change_counter(&self) -> u32 {
        read_word(&self.0, 24)
    }

    /// Returns `None` if the last writer was an SQLite that does not maintain the count.
    pub fn get_page_count(&self) -> Option<u32> {
        (self.get_change_counter() == read_word(&self.0, 92)).then(|| read_word(&self.0, 28))
    }

    pub fn has_auto_vacuum(&self) -> bool {
        read_word(&self.0, 52) != 0
    }

    /// Returns whether each commit moves pages into the free ones, which incremental auto-vacuum does not.
    pub fn has_full_auto_vacuum(&self) -> bool {
        self.has_auto_vacuum() && read_word(&self.0, 64) == 0
    }

    pub fn has_free_pages(&self) -> bool {
        read_word(&self.0, 36) != 0
    }

    /// Returns whether the header is well formed and its pages fill a file of `size` bytes exactly,
    /// so that a backup copies all of the file.
    pub fn is_valid_for(&self, size: u64) -> bool {
        let page_bytes = self.get_page_bytes();
        is_page_size(page_bytes)
            && matches!(self.0[18..24], [1 | 2, 1 | 2, _, 64, 32, 32])
            && match self.get_page_count() {
                Some(page_count) => u64::from(page_count) * page_bytes == size,
                None => size.is_multiple_of(page_bytes),
            }
    }
}

impl VolatileFields {
    pub fn has_journal_mode_of(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0[..JOURNAL_MODE_RANGE.len()])
    }

    /// Writes the fields into `bytes`, if those start with a header.
    pub fn replace_in(&self, bytes: &mut [u8]) {
        if let Some(mut header) = Header::parse(bytes) {
            header.set_volatile_fields(self);
            bytes[..HEADER_BYTES].copy_from_slice(&header.0);
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_raw(&self.0);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read_array().map(Self)
    }
}

/// Returns up to [`HEADER_BYTES`] from the start of `file`, and leaves the file's offset at 0.
pub fn read_head(mut file: &File) -> io::Result<Vec<u8>> {
    let mut head = Vec::with_capacity(HEADER_BYTES);
    file.rewind()?;
    file.take(HEADER_BYTES as u64).read_to_end(&mut head)?;
    file.rewind()?;
    Ok(head)
}

/// Returns the digest that `file` would have with `fields` in its header, or with `None` its own digest.
pub fn compute_digest(mut file: &File, fields: Option<&VolatileFields>) -> io::Result<Digest> {
    file.rewind()?;
    hash_with_fields(file, fields)
}
