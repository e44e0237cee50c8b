//! Reads the b-trees of a database without SQLite (<https://sqlite.org/fileformat2.html>).
//!
//! One pass checks that no page has two owners, and hashes the leaves of each table. Two versions have
//! equal rows in leaves with equal hashes, so a comparison reads only the rows of the other leaves.

use std::ops::RangeInclusive;

use fixedbitset::FixedBitSet;
use foldhash::HashSet;
use xxhash_rust::xxh3::Xxh3;

use super::redirect::SharedFile;
use crate::{Result, SQLITE_MAGIC, error::refuse, keys::Key};

const HEADER_BYTES: usize = 100;
/// SQLite's own limit.
const MAX_TREE_DEPTH: usize = 20;
const INTERIOR_INDEX: u8 = 2;
const INTERIOR_TABLE: u8 = 5;
const LEAF_INDEX: u8 = 10;
const LEAF_TABLE: u8 = 13;

/// What one b-tree holds.
#[derive(Default)]
pub struct Tree {
    /// In key order. In a table without row ids, each page counts as a leaf with every key.
    leaves: Vec<Leaf>,
    pub row_count: u64,
    pub total_bytes: u64,
    pub max_row_bytes: u64,
}

struct Leaf {
    keys: RangeInclusive<Key>,
    /// Of the cells, with their overflow pages.
    hash: u128,
}

impl Tree {
    /// Returns the ascending key ranges outside of which `other` has all rows of `self`.
    pub fn list_changed_ranges(&self, other: &Self) -> Vec<RangeInclusive<Key>> {
        let hashes = HashSet::from_iter(other.leaves.iter().map(|leaf| leaf.hash));
        let changed = self
            .leaves
            .iter()
            .filter(|leaf| !hashes.contains(&leaf.hash));
        let mut ranges = Vec::from_iter(changed.map(|leaf| leaf.keys.clone()));
        ranges.dedup();
        ranges
    }

    pub fn get_last_key(&self) -> Option<Key> {
        self.leaves.last().map(|leaf| *leaf.keys.end())
    }
}

pub struct PageReader {
    file: SharedFile,
    page_bytes: usize,
    /// Without the reserved bytes at the end of each page.
    usable_bytes: usize,
    first_free_page: u32,
    /// By page number.
    is_owned: FixedBitSet,
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

fn read_varint(bytes: &[u8], offset: &mut usize) -> Option<u64> {
    let mut value = 0;
    for index in 0..9 {
        let byte = u64::from(*bytes.get(*offset)?);
        *offset += 1;
        value = if index == 8 {
            value << 8 | byte
        } else {
            value << 7 | byte & 0x7f
        };
        if byte < 0x80 {
            break;
        }
    }
    Some(value)
}

/// The parts of one b-tree cell.
struct Cell<'a> {
    child: Option<u32>,
    key: Key,
    payload_bytes: u64,
    local_payload: &'a [u8],
    overflow_page: Option<u32>,
}

impl PageReader {
    pub fn open(file: SharedFile) -> Result<Self> {
        let (size, mut header) = (file.read().get_size(), [0; HEADER_BYTES]);
        if size < HEADER_BYTES as u64
            || (file.read().read_exact_at(&mut header, 0))
                .map(|()| !header.starts_with(SQLITE_MAGIC))?
        {
            refuse!(Unreadable, "it is not an SQLite database");
        }
        let page_bytes =
            read_u16(&header, 16).map_or(0, |bytes| if bytes == 1 { 65536 } else { bytes });
        let usable_bytes = page_bytes.saturating_sub(header[20].into());
        if !page_bytes.is_power_of_two()
            || usable_bytes < 480
            || !size.is_multiple_of(page_bytes as u64)
        {
            refuse!(
                Unreadable,
                "the database is damaged: it has {size} bytes in pages of {page_bytes}"
            );
        }
        Ok(Self {
            file,
            page_bytes,
            usable_bytes,
            first_free_page: read_u32(&header, 32).unwrap_or_default(),
            is_owned: FixedBitSet::with_capacity((size / page_bytes as u64) as usize + 1),
        })
    }

    /// Reads the b-tree whose root is the page `root`. No page may belong to an earlier one.
    pub fn read_tree(&mut self, root: u32) -> Result<Tree> {
        let mut tree = Tree::default();
        self.visit_page(root, 0, &mut tree, &mut None)?;
        tree.leaves.shrink_to_fit();
        Ok(tree)
    }

    /// Fails if a page of a b-tree is also free, so that a write would destroy it. Call it last.
    pub fn check_free_pages(&mut self) -> Result<()> {
        let mut trunk = self.first_free_page;
        while trunk != 0 {
            let page = self.read_page(trunk)?;
            for index in 0..read_u32(&page, 4).unwrap_or_default() as usize {
                self.claim_page(read_u32(&page, 8 + 4 * index).unwrap_or_default())?;
            }
            trunk = read_u32(&page, 0).unwrap_or_default();
        }
        Ok(())
    }

    fn claim_page(&mut self, number: u32) -> Result<()> {
        if !(1..self.is_owned.len()).contains(&(number as usize))
            || self.is_owned.put(number as usize)
        {
            refuse!(
                Unreadable,
                "the database is damaged: page {number} is absent or is used twice"
            );
        }
        Ok(())
    }

    fn read_page(&mut self, number: u32) -> Result<Vec<u8>> {
        self.claim_page(number)?;
        let mut page = vec![0; self.usable_bytes];
        (self.file.read())
            .read_exact_at(&mut page, u64::from(number - 1) * self.page_bytes as u64)?;
        Ok(page)
    }

    /// `last_key` is the highest row id or separator before this page.
    fn visit_page(
        &mut self,
        number: u32,
        depth: usize,
        tree: &mut Tree,
        last_key: &mut Option<Key>,
    ) -> Result<()> {
        let page = self.read_page(number)?;
        let header = &page[if number == 1 { HEADER_BYTES } else { 0 }..];
        let kind = header[0];
        let is_leaf = matches!(kind, LEAF_INDEX | LEAF_TABLE);
        if depth > MAX_TREE_DEPTH || !is_leaf && !matches!(kind, INTERIOR_INDEX | INTERIOR_TABLE) {
            refuse!(
                Unreadable,
                "the database is damaged: page {number} is no valid b-tree page"
            );
        }
        let (mut hasher, mut first_key) = (Xxh3::new(), None);
        let cell_count = read_u16(header, 3).unwrap_or_default();
        let mut unused_bytes = page.len();
        for index in 0..cell_count {
            let offset = read_u16(header, if is_leaf { 8 } else { 12 } + 2 * index);
            let cell = offset.and_then(|offset| self.parse_cell(kind, page.get(offset..)?));
            let Some(cell) = cell.filter(|cell| cell.local_payload.len() <= unused_bytes) else {
                refuse!(
                    Unreadable,
                    "the database is damaged: cell {index} is outside page {number}"
                );
            };
            unused_bytes -= cell.local_payload.len();
            if let Some(child) = cell.child {
                self.visit_page(child, depth + 1, tree, last_key)?;
            }
            let is_ordered = match kind {
                LEAF_TABLE => last_key.replace(cell.key) < Some(cell.key),
                INTERIOR_TABLE => last_key.replace(cell.key) <= Some(cell.key),
                _ => true,
            };
            if !is_ordered {
                refuse!(
                    Unreadable,
                    "the database is damaged: the row ids of page {number} are out of order"
                );
            }
            first_key.get_or_insert(cell.key);
            hasher.update(
                &(u128::from(cell.key as u64) << 64 | u128::from(cell.payload_bytes)).to_le_bytes(),
            );
            hasher.update(cell.local_payload);
            let (mut next, mut unread_bytes) = (
                cell.overflow_page,
                cell.payload_bytes - cell.local_payload.len() as u64,
            );
            while unread_bytes > 0 {
                let overflow = self.read_page(next.unwrap_or_default())?;
                let length = unread_bytes.min(overflow.len() as u64 - 4);
                hasher.update(&overflow[4..][..length as usize]);
                (next, unread_bytes) = (read_u32(&overflow, 0), unread_bytes - length);
            }
            tree.row_count += u64::from(kind != INTERIOR_TABLE);
            tree.total_bytes += cell.payload_bytes;
            tree.max_row_bytes = tree.max_row_bytes.max(cell.payload_bytes);
        }
        let keys = match kind {
            LEAF_TABLE => first_key.zip(*last_key).map(|(first, last)| first..=last),
            INTERIOR_TABLE => None,
            _ => Some(Key::MIN..=Key::MAX),
        };
        tree.leaves.extend(keys.map(|keys| Leaf {
            keys,
            hash: hasher.digest128(),
        }));
        match is_leaf {
            true => Ok(()),
            false => self.visit_page(
                read_u32(header, 8).unwrap_or_default(),
                depth + 1,
                tree,
                last_key,
            ),
        }
    }

    fn parse_cell<'a>(&self, kind: u8, bytes: &'a [u8]) -> Option<Cell<'a>> {
        let has_child = matches!(kind, INTERIOR_INDEX | INTERIOR_TABLE);
        let mut offset = if has_child { 4 } else { 0 };
        let payload_bytes = if kind == INTERIOR_TABLE {
            0
        } else {
            read_varint(bytes, &mut offset)?
        };
        let has_key = matches!(kind, INTERIOR_TABLE | LEAF_TABLE);
        let key = if has_key {
            read_varint(bytes, &mut offset)? as Key
        } else {
            0
        };
        let usable_bytes = self.usable_bytes as u64;
        let max_local = if has_key {
            usable_bytes - 35
        } else {
            (usable_bytes - 12) * 64 / 255 - 23
        };
        let min_local = (usable_bytes - 12) * 32 / 255 - 23;
        let local_bytes = match payload_bytes <= max_local {
            true => payload_bytes,
            false => Some(min_local + (payload_bytes - min_local) % (usable_bytes - 4))
                .filter(|bytes| *bytes <= max_local)
                .unwrap_or(min_local),
        };
        let end = offset + local_bytes as usize;
        Some(Cell {
            child: read_u32(bytes, 0).filter(|_| has_child),
            key,
            payload_bytes,
            local_payload: bytes.get(offset..end)?,
            overflow_page: read_u32(bytes, end),
        })
    }
}
