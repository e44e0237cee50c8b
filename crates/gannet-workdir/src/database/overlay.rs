//! Reads what a database file becomes once a side file is applied, without SQLite and without changing either.

use std::{
    collections::BTreeMap,
    io::{self, Read},
};

use gannet_content::Digest;
use gannet_platform::vfs::File;

use super::{VolatileFields, header::HEADER_BYTES};

/// The pages of a write-ahead log or a rollback journal.
pub struct SidePages {
    pub file: File,
    pub page_bytes: u64,
    /// By page number, the offset of the page in `file`.
    pub offsets: BTreeMap<u32, u64>,
    /// The page count of the database once the pages are applied.
    pub page_count: u32,
}

/// A reader of `main` in which `pages` replace its own. Bytes that neither has are zeros.
pub struct Overlay<'a> {
    main: &'a File,
    pages: &'a SidePages,
    offset: u64,
}

impl SidePages {
    pub fn apply_to<'a>(&'a self, main: &'a File) -> Overlay<'a> {
        Overlay {
            main,
            pages: self,
            offset: 0,
        }
    }

    pub fn get_size(&self) -> u64 {
        u64::from(self.page_count) * self.page_bytes
    }
}

impl Read for Overlay<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (pages, offset) = (self.pages, self.offset);
        if offset >= pages.get_size() {
            return Ok(0);
        }
        let page_number = (offset / pages.page_bytes) as u32 + 1;
        let (file, file_offset, end_page_count) = match pages.offsets.range(page_number..).next() {
            Some((number, start)) if *number == page_number => {
                (&pages.file, start + offset % pages.page_bytes, page_number)
            }
            Some((number, _)) => (self.main, offset, pages.page_count.min(number - 1)),
            None => (self.main, offset, pages.page_count),
        };
        let length =
            (u64::from(end_page_count) * pages.page_bytes - offset).min(buffer.len() as u64);
        let stored_length = (file.metadata()?.len().saturating_sub(file_offset)).min(length);
        let (stored, missing) = buffer[..length as usize].split_at_mut(stored_length as usize);
        file.read_exact_at(stored, file_offset)?;
        missing.fill(0);
        self.offset += length;
        Ok(length as usize)
    }
}

/// Returns the digest that the database `input` would have with `fields` in its header.
pub fn hash_with_fields(
    mut input: impl Read,
    fields: Option<&VolatileFields>,
) -> io::Result<Digest> {
    let mut head = Vec::with_capacity(HEADER_BYTES);
    (input.by_ref().take(HEADER_BYTES as u64)).read_to_end(&mut head)?;
    if let Some(fields) = fields {
        fields.replace_in(&mut head);
    }
    let mut hasher = blake3::Hasher::new();
    Ok(hasher.update(&head).update_reader(input)?.finalize().into())
}
