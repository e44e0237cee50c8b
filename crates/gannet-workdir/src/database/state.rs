//! A committed state of a database, read without copying it: the file, with the pages that its log replaces.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use gannet_content::{Digest, compute_digest, get_thread_pool};
use gannet_platform::vfs::File;
use rayon::prelude::*;
use rusqlite::{Connection, OptionalExtension};

use super::{Database, Header, VolatileFields, convert_error};

/// The most bytes of pages that a state or an update holds in memory. Above it, every page is copied.
pub const MAX_PAGE_MEMORY_BYTES: u64 = 64 << 20;
/// A power of two, so that each segment is a BLAKE3 subtree, and a multiple of every page size.
const SEGMENT_BYTES: u64 = 128 << 10;
/// Fewer segments are not worth waking another thread.
const MIN_SEGMENTS_PER_JOB: usize = 16;

/// By offset, pages that replace those of a file.
pub type Pages = BTreeMap<u64, Vec<u8>>;

/// It is valid while the transaction that it was read in lasts.
pub struct State<'a> {
    file: &'a File,
    /// The bytes at the start of `file` that belong to the state.
    file_size: u64,
    pages: Pages,
    size: u64,
    /// The hash of each segment that has not changed since the last digest.
    hashes: Vec<Option<ChainingValue>>,
}

impl Database<'_> {
    /// Returns the state that the transaction of `connection` sees. There is none if the log is very
    /// large, or its pages cannot be read one by one.
    pub(super) fn read_state(&self, connection: &Connection) -> io::Result<Option<State<'_>>> {
        // The log names a superset of the pages that the transaction does not read from the file.
        let frames = self.get_side_files().list_frames()?;
        let page_numbers = BTreeSet::from_iter(frames.iter().map(|frame| frame.page_number));
        let Some(page_bytes) = Header::read(&self.file)?.map(|header| header.get_page_bytes())
        else {
            return Ok(None);
        };
        if page_numbers.len() as u64 * page_bytes > MAX_PAGE_MEMORY_BYTES
            || !open_page_table(connection)
        {
            return Ok(None);
        }
        let mut pages = Pages::new();
        let mut read_pages = || {
            let page_count: u32 =
                connection.query_row("PRAGMA page_count", [], |row| row.get(0))?;
            let mut query = connection.prepare("SELECT data FROM temp.pages WHERE pgno = ?")?;
            for number in page_numbers.range(..=page_count) {
                let page = query.query_row([number], |row| row.get(0)).optional()?;
                pages.extend(page.map(|page| (u64::from(number - 1) * page_bytes, page)));
            }
            Ok(u64::from(page_count) * page_bytes)
        };
        let size = read_pages().map_err(convert_error)?;
        Ok(Some(State {
            file: &self.file,
            file_size: self.file.metadata()?.len().min(size),
            pages,
            size,
            hashes: Vec::new(),
        }))
    }
}

impl<'a> State<'a> {
    /// Returns the state that `file` has by itself.
    pub fn from_file(file: &'a File) -> io::Result<Self> {
        let size = file.metadata()?.len();
        Ok(Self {
            file,
            file_size: size,
            pages: Pages::new(),
            size,
            hashes: Vec::new(),
        })
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns the digest that the state would have with `fields` in its header.
    pub fn compute_digest(&mut self, fields: Option<&VolatileFields>) -> io::Result<Digest> {
        let mut first = vec![0; self.size.min(SEGMENT_BYTES) as usize];
        self.read_range(0, &mut first)?;
        if let Some(fields) = fields {
            fields.replace_in(&mut first);
        }
        if self.size <= SEGMENT_BYTES {
            return Ok(compute_digest(&first));
        }
        let hash = |buffer: &mut Vec<u8>, index: usize| match self.hashes.get(index) {
            _ if index == 0 => Ok(hash_segment(0, &first)),
            Some(Some(hash)) => Ok(*hash),
            _ => {
                let offset = index as u64 * SEGMENT_BYTES;
                buffer.resize(SEGMENT_BYTES.min(self.size - offset) as usize, 0);
                (self.read_range(offset, buffer)).map(|()| hash_segment(offset, buffer))
            }
        };
        let hashes = map_segments(self.size, hash)?;
        self.hashes = hashes.iter().copied().map(Some).collect();
        let [left, right] = merge_halves(&hashes);
        Ok(merge_subtrees_root(&left, &right, Mode::Hash).into())
    }

    /// Returns the indexes of the pages of `other` that the state lacks or that differ, ascending.
    pub fn list_changed_pages(
        &self,
        other: &gannet_merge::PagedFile,
        page_bytes: u64,
    ) -> io::Result<Vec<u64>> {
        let size = other.get_size();
        let compare = |[old, new]: &mut [Vec<u8>; 2], index: usize| {
            let offset = index as u64 * SEGMENT_BYTES;
            for buffer in [&mut *old, &mut *new] {
                buffer.resize(SEGMENT_BYTES.min(size - offset) as usize, 0);
            }
            self.read_range(offset, old)?;
            other.read_exact_at(new, offset)?;
            let pairs = old
                .chunks(page_bytes as usize)
                .zip(new.chunks(page_bytes as usize));
            let changed = ((offset / page_bytes..).zip(pairs))
                .filter(|(index, (old, new))| old != new || index * page_bytes >= self.size);
            Ok(Vec::from_iter(changed.map(|(index, _)| index)))
        };
        Ok(map_segments(size, compare)?.concat())
    }

    /// Replaces the pages of `patch`, and extends the state to `size` bytes.
    pub fn apply_patch(&mut self, patch: Pages, size: u64) {
        self.pages.extend(patch);
        self.size = size;
        self.discard_replaced_hashes();
    }

    /// Keeps only the hashes of the whole segments that the state takes from its file.
    fn discard_replaced_hashes(&mut self) {
        self.hashes
            .truncate((self.file_size / SEGMENT_BYTES) as usize);
        for offset in self.pages.keys() {
            if let Some(hash) = self.hashes.get_mut((offset / SEGMENT_BYTES) as usize) {
                *hash = None;
            }
        }
    }

    /// Fills `buffer`, which is whole pages or the header, from `offset`.
    pub fn read_range(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let length = (self.file_size.saturating_sub(offset)).min(buffer.len() as u64);
        let (head, tail) = buffer.split_at_mut(length as usize);
        self.file.read_exact_at(head, offset)?;
        tail.fill(0);
        for (page_offset, page) in self.pages.range(offset..offset + buffer.len() as u64) {
            let target = &mut buffer[(page_offset - offset) as usize..];
            let length = page.len().min(target.len());
            target[..length].copy_from_slice(&page[..length]);
        }
        Ok(())
    }
}

/// Makes the pages of the database of `connection` the rows of `temp.pages`, and returns whether it could.
///
/// This parses the schema, and runs none of it. No name in the schema can hide a table in `temp`.
pub fn open_page_table(connection: &Connection) -> bool {
    let sql = "CREATE VIRTUAL TABLE IF NOT EXISTS temp.pages USING sqlite_dbpage";
    connection.execute_batch(sql).is_ok()
}

/// Returns the digest of `file`, which is read in parallel and must not change meanwhile.
pub fn hash_file(file: &File) -> io::Result<Digest> {
    hash_ranges(file.metadata()?.len(), |offset, buffer| {
        file.read_exact_at(buffer, offset)
    })
}

/// Returns the digest of `size` bytes, of which `read_range` fills a buffer with those at an offset.
pub fn hash_ranges(
    size: u64,
    read_range: impl Fn(u64, &mut [u8]) -> io::Result<()> + Send + Sync,
) -> io::Result<Digest> {
    let read_segment = |buffer: &mut Vec<u8>, offset: u64| {
        buffer.resize(SEGMENT_BYTES.min(size - offset) as usize, 0);
        read_range(offset, buffer)
    };
    if size <= SEGMENT_BYTES {
        let mut bytes = Vec::new();
        return read_segment(&mut bytes, 0).map(|()| compute_digest(&bytes));
    }
    let hashes = map_segments(size, |buffer, index| {
        let offset = index as u64 * SEGMENT_BYTES;
        read_segment(buffer, offset).map(|()| hash_segment(offset, buffer))
    })?;
    let [left, right] = merge_halves(&hashes);
    Ok(merge_subtrees_root(&left, &right, Mode::Hash).into())
}

/// Calls `map_segment` with a reused buffer and the index of each segment of `size` bytes.
fn map_segments<B: Default, T: Send>(
    size: u64,
    map_segment: impl Fn(&mut B, usize) -> io::Result<T> + Send + Sync,
) -> io::Result<Vec<T>> {
    let indexes = 0..size.div_ceil(SEGMENT_BYTES) as usize;
    if indexes.len() < 2 * MIN_SEGMENTS_PER_JOB {
        let mut buffer = B::default();
        return indexes
            .map(|index| map_segment(&mut buffer, index))
            .collect();
    }
    let indexes = indexes.into_par_iter().with_min_len(MIN_SEGMENTS_PER_JOB);
    get_thread_pool().install(|| indexes.map_init(B::default, map_segment).collect())
}

fn hash_segment(offset: u64, bytes: &[u8]) -> ChainingValue {
    let mut hasher = blake3::Hasher::new();
    (hasher.set_input_offset(offset).update(bytes)).finalize_non_root()
}

/// Returns the hashes of the two subtrees over the segments with `hashes`, which are at least two.
fn merge_halves(hashes: &[ChainingValue]) -> [ChainingValue; 2] {
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    [left, right].map(|half| match half {
        [hash] => *hash,
        _ => {
            let [left, right] = merge_halves(half);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}
