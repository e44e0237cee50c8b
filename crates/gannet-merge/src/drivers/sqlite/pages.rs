//! Reads the b-trees of a database without SQLite (<https://sqlite.org/fileformat2.html>).
//!
//! One pass checks that no page has two owners, and hashes the leaves of each table. Two versions have
//! equal rows in leaves with equal hashes, so a comparison reads only the rows of the other leaves.

use std::ops::RangeInclusive;

use fixedbitset::FixedBitSet;
use foldhash::HashSet;
use gannet_sqlite_format::{HEADER_BYTES, Page, PageKind, PageSizes, read_u32};
use xxhash_rust::xxh3::Xxh3;

use super::redirect::SharedFile;
use crate::{Result, SQLITE_MAGIC, error::refuse, keys::Key};

/// SQLite's own limit.
const MAX_TREE_DEPTH: usize = 20;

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

impl PageReader {
    pub fn open(file: SharedFile) -> Result<Self> {
        let (size, mut header) = (file.read().get_size(), [0; HEADER_BYTES]);
        if size < HEADER_BYTES as u64
            || (file.read().read_exact_at(&mut header, 0))
                .map(|()| !header.starts_with(SQLITE_MAGIC))?
        {
            refuse!(Unreadable, "it is not an SQLite database");
        }
        let sizes @ PageSizes {
            page_bytes,
            usable_bytes,
        } = PageSizes::from_header(&header);
        if !sizes.is_valid() || !size.is_multiple_of(page_bytes as u64) {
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
        let bytes = self.read_page(number)?;
        let Some(page) = Page::parse(number, &bytes).filter(|_| depth <= MAX_TREE_DEPTH) else {
            refuse!(
                Unreadable,
                "the database is damaged: page {number} is no valid b-tree page"
            );
        };
        let (mut hasher, mut first_key) = (Xxh3::new(), None);
        for (index, cell) in page.iter_cells().enumerate() {
            let Some(cell) = cell else {
                refuse!(
                    Unreadable,
                    "the database is damaged: cell {index} is outside page {number}"
                );
            };
            if let Some(child) = cell.child {
                self.visit_page(child, depth + 1, tree, last_key)?;
            }
            let is_ordered = match page.kind {
                PageKind::TableLeaf => last_key.replace(cell.rowid) < Some(cell.rowid),
                PageKind::TableInterior => last_key.replace(cell.rowid) <= Some(cell.rowid),
                _ => true,
            };
            if !is_ordered {
                refuse!(
                    Unreadable,
                    "the database is damaged: the row ids of page {number} are out of order"
                );
            }
            first_key.get_or_insert(cell.rowid);
            hasher.update(
                &(u128::from(cell.rowid as u64) << 64 | u128::from(cell.payload_bytes))
                    .to_le_bytes(),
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
            tree.row_count += u64::from(page.kind != PageKind::TableInterior);
            tree.total_bytes += cell.payload_bytes;
            tree.max_row_bytes = tree.max_row_bytes.max(cell.payload_bytes);
        }
        let keys = match page.kind {
            PageKind::TableLeaf => first_key.zip(*last_key).map(|(first, last)| first..=last),
            PageKind::TableInterior => None,
            _ => Some(Key::MIN..=Key::MAX),
        };
        tree.leaves.extend(keys.map(|keys| Leaf {
            keys,
            hash: hasher.digest128(),
        }));
        (page.get_right_child()).map_or(Ok(()), |child| {
            self.visit_page(child, depth + 1, tree, last_key)
        })
    }
}
