//! Reads the rows of an SQLite database from its bytes, as <https://sqlite.org/fileformat2.html> specifies.
//!
//! The bytes are untrusted, and no statement of their schema runs. Each page is parsed at most once.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, HashSet},
    io::{self, Read},
};

pub(crate) use gannet_sqlite_format::MAGIC;
use gannet_sqlite_format::{Cell, HEADER_BYTES, Page, PageKind, PageSizes, read_u32, read_varint};

/// Tables that SQLite and GDAL derive from the others. Unrelated edits change them in the same way.
const DERIVED_TABLE_PREFIXES: [&[u8]; 3] = [b"sqlite_", b"gpkg_", b"rtree_"];

/// Fills a buffer with the bytes of a database from an offset.
pub type RangeReader<'a> = &'a dyn Fn(u64, &mut [u8]) -> io::Result<()>;

/// Every method returns `None` if the database is invalid or cannot be read.
pub(crate) struct Pages<'a> {
    read_range: RangeReader<'a>,
    taken_numbers: HashSet<usize>,
    pub page_bytes: usize,
    usable_bytes: usize,
    /// 1 for UTF-8, 2 for UTF-16LE and 3 for UTF-16BE.
    text_encoding: u8,
}

/// Implements [`RangeReader`] for a database in memory.
pub fn read_slice_range(content: &[u8], offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let remaining = usize::try_from(offset)
        .ok()
        .and_then(|offset| content.get(offset..));
    remaining.unwrap_or_default().read_exact(buffer)
}

/// Visits the bytes on both sides of each place at which a row continues on another page, for the database's pages in `window`.
/// That starts at `offset`, which is a multiple of every page size. Free pages count, since they keep deleted rows.
pub fn visit_page_joints(
    read_range: RangeReader,
    window: &[u8],
    offset: u64,
    visit: &mut dyn FnMut(&[u8]),
) {
    const SIDE_BYTES: usize = 1024;
    let Some(Pages {
        page_bytes,
        usable_bytes,
        ..
    }) = Pages::open(read_range)
    else {
        return;
    };
    let mut joint = Vec::new();
    let mut visit_joint = |payload: &[u8], next: Option<u32>| {
        let Some(next_index) = next.and_then(|number| number.checked_sub(1)) else {
            return;
        };
        let tail = &payload[payload.len().saturating_sub(SIDE_BYTES)..];
        joint.clear();
        joint.extend_from_slice(tail);
        joint.resize(tail.len() + SIDE_BYTES.min(usable_bytes - 4), 0);
        if read_range(
            u64::from(next_index) * page_bytes as u64 + 4,
            &mut joint[tail.len()..],
        )
        .is_ok()
        {
            visit(&joint);
        }
    };
    for (bytes, index) in window
        .chunks_exact(page_bytes)
        .zip(offset / page_bytes as u64..)
    {
        let bytes = &bytes[..usable_bytes];
        match Page::parse(index as u32 + 1, bytes) {
            Some(page) => (page.iter_cells().map_while(|cell| cell))
                .filter(|cell| cell.payload_bytes > cell.local_payload.len() as u64)
                .for_each(|cell| visit_joint(cell.local_payload, cell.overflow_page)),
            // An overflow page starts with the number of the next.
            None => visit_joint(bytes, read_u32(bytes, 0)),
        }
    }
}

/// Returns whether SQLite or GDAL derives `table` from the user's tables.
pub(crate) fn is_derived_table(table: &[u8]) -> bool {
    (DERIVED_TABLE_PREFIXES.iter()).any(|prefix| table.starts_with(prefix))
}

impl<'a> Pages<'a> {
    pub fn open(read_range: RangeReader<'a>) -> Option<Self> {
        let mut header = [0; HEADER_BYTES];
        read_range(0, &mut header)
            .ok()
            .filter(|()| header.starts_with(MAGIC))?;
        let PageSizes {
            page_bytes,
            usable_bytes,
        } = Some(PageSizes::from_header(&header)).filter(PageSizes::is_valid)?;
        Some(Self {
            read_range,
            taken_numbers: HashSet::new(),
            page_bytes,
            usable_bytes,
            text_encoding: header[59],
        })
    }

    /// Returns a function that converts a text value of this database to UTF-8.
    pub fn create_text_decoder(&self) -> impl Fn(&[u8]) -> Vec<u8> + use<> {
        let text_encoding = self.text_encoding;
        move |text| {
            let decode_unit = match text_encoding {
                2 => u16::from_le_bytes,
                3 => u16::from_be_bytes,
                _ => return text.to_vec(),
            };
            let units = Vec::from_iter(text.as_chunks().0.iter().copied().map(decode_unit));
            String::from_utf16_lossy(&units).into_bytes()
        }
    }

    /// Returns the root page of each table, by its name.
    pub fn list_tables(&mut self) -> Option<BTreeMap<Vec<u8>, usize>> {
        let (mut tables, decode_text) = (BTreeMap::new(), self.create_text_decoder());
        self.visit_tree(1, &mut |_, payload| {
            let columns = Vec::from_iter(iter_cells(payload).take(4));
            if let [Some((_, kind)), Some((_, name)), _, Some((1..=6, root))] = columns[..]
                && decode_text(kind) == b"table"
            {
                tables.insert(decode_text(name), parse_integer(root));
            }
        })?;
        Some(tables)
    }

    /// Returns the leaf pages of the table at page `root`, and reads only the first of them. A table
    /// without rowids has none.
    pub fn list_leaves(&mut self, root: usize) -> Option<BTreeSet<usize>> {
        // All leaves of a b-tree have the same depth.
        let mut level = vec![root];
        loop {
            let first = *level.first()?;
            match Page::parse(first as u32, &self.read_page(first)?)?.kind {
                PageKind::TableLeaf => return Some(BTreeSet::from_iter(level)),
                PageKind::IndexInterior | PageKind::IndexLeaf => return Some(BTreeSet::new()),
                PageKind::TableInterior => {}
            }
            for number in std::mem::take(&mut level) {
                let bytes = self.take_page(number)?;
                let page = Page::parse(number as u32, &bytes)
                    .filter(|page| page.kind == PageKind::TableInterior)?;
                level.push(page.get_right_child()? as usize);
                for cell in page.iter_cells() {
                    level.push(cell?.child? as usize);
                }
            }
        }
    }

    /// Visits the rowid and payload of each row of the b-tree at page `root`. A table without rowids has 0.
    pub fn visit_tree(&mut self, root: usize, visit: &mut dyn FnMut(i64, &[u8])) -> Option<()> {
        let mut unvisited = vec![root];
        while let Some(number) = unvisited.pop() {
            let bytes = self.take_page(number)?;
            let page = Page::parse(number as u32, &bytes)?;
            unvisited.extend(page.get_right_child().map(|child| child as usize));
            for cell in page.iter_cells() {
                let cell = cell?;
                unvisited.extend(cell.child.map(|child| child as usize));
                if page.kind != PageKind::TableInterior {
                    visit(cell.rowid, &self.read_payload(&cell)?);
                }
            }
        }
        Some(())
    }

    fn read_payload<'b>(&mut self, cell: &Cell<'b>) -> Option<Cow<'b, [u8]>> {
        let (mut payload, mut next) = (Cow::Borrowed(cell.local_payload), cell.overflow_page);
        let length = usize::try_from(cell.payload_bytes).ok()?;
        while payload.len() < length {
            let page = self.take_page(next? as usize)?;
            let (data, remaining_length) = (&page[4..], length - payload.len());
            (payload.to_mut()).extend(&data[..data.len().min(remaining_length)]);
            next = read_u32(&page, 0);
        }
        Some(payload)
    }

    fn take_page(&mut self, number: usize) -> Option<Vec<u8>> {
        (self.taken_numbers.insert(number)).then(|| self.read_page(number))?
    }

    /// Returns the usable bytes of page `number`.
    pub fn read_page(&self, number: usize) -> Option<Vec<u8>> {
        let offset = (number.checked_sub(1)? as u64).checked_mul(self.page_bytes as u64)?;
        let mut page = vec![0; self.page_bytes];
        (self.read_range)(offset, &mut page).ok()?;
        page.truncate(self.usable_bytes);
        Some(page)
    }
}

/// Iterates over the serial type and bytes of each value of the row `payload`. NULL is `None`.
pub(crate) fn iter_cells(payload: &[u8]) -> impl Iterator<Item = Option<(u64, &[u8])>> {
    let mut types = payload;
    let header_length = read_varint(&mut types).unwrap_or(0) as usize;
    let mut types = (payload.get(payload.len() - types.len()..header_length)).unwrap_or_default();
    let mut values = payload.get(header_length..).unwrap_or_default();
    std::iter::from_fn(move || {
        let serial_type = read_varint(&mut types)?;
        let length = match serial_type {
            0..12 => [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0][serial_type as usize],
            _ => usize::try_from((serial_type - 12) / 2).ok()?,
        };
        let bytes = values.split_off(..length)?;
        Some((serial_type != 0).then_some((serial_type, bytes)))
    })
}

pub(crate) fn parse_integer(big_endian: &[u8]) -> usize {
    (big_endian.iter()).fold(0, |value, byte| value << 8 | usize::from(*byte))
}
