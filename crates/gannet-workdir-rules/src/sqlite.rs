//! Reads the rows of an SQLite database from its bytes, as <https://sqlite.org/fileformat2.html> specifies.
//!
//! The bytes are untrusted, and no statement of their schema runs. Each page is parsed at most once.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, HashSet},
    io::{self, Read},
};

pub(crate) const MAGIC: &[u8] = b"SQLite format 3\0";
const HEADER_BYTES: usize = 100;
const MIN_USABLE_BYTES: usize = 480;
const MAX_PAGE_BYTES: usize = 65_536;
/// Tables that SQLite and GDAL derive from the others. Unrelated edits change them in the same way.
const DERIVED_TABLE_PREFIXES: [&[u8]; 3] = [b"sqlite_", b"gpkg_", b"rtree_"];

const INDEX_INTERIOR: u8 = 2;
const TABLE_INTERIOR: u8 = 5;
const INDEX_LEAF: u8 = 10;
const TABLE_LEAF: u8 = 13;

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
        // The value 1 stands for 65,536.
        let page_bytes = usize::from(header[16]) << 8 | usize::from(header[17]) << 16;
        let usable_bytes = (page_bytes.checked_sub(header[20].into()))
            .filter(|bytes| (MIN_USABLE_BYTES..=MAX_PAGE_BYTES).contains(bytes))?;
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
            match self.read_page(*level.first()?)?[0] {
                TABLE_LEAF => return Some(BTreeSet::from_iter(level)),
                INDEX_INTERIOR | INDEX_LEAF => return Some(BTreeSet::new()),
                _ => {}
            }
            for number in std::mem::take(&mut level) {
                let page = self
                    .take_page(number)
                    .filter(|page| page[0] == TABLE_INTERIOR)?;
                level.push(parse_integer(&page[8..12]));
                let pointers = page[12..].get(..2 * parse_integer(&page[3..5]))?;
                for pointer in pointers.as_chunks::<2>().0 {
                    level.push(parse_integer(page.get(parse_integer(pointer)..)?.get(..4)?));
                }
            }
        }
    }

    /// Visits the rowid and payload of each row of the b-tree at page `root`. A table without rowids has 0.
    pub fn visit_tree(&mut self, root: usize, visit: &mut dyn FnMut(i64, &[u8])) -> Option<()> {
        let mut unvisited = vec![root];
        while let Some(number) = unvisited.pop() {
            let page = self.take_page(number)?;
            let header = &page[if number == 1 { HEADER_BYTES } else { 0 }..];
            let (kind, cell_count) = (header[0], parse_integer(&header[3..5]));
            let is_interior = match kind {
                INDEX_INTERIOR | TABLE_INTERIOR => true,
                INDEX_LEAF | TABLE_LEAF => false,
                _ => return None,
            };
            unvisited.extend(is_interior.then(|| parse_integer(&header[8..12])));
            let pointers = header[if is_interior { 12 } else { 8 }..].get(..2 * cell_count)?;
            // Cells that overlap would let a small file cost unbounded time.
            let mut free_bytes = page.len();
            for pointer in pointers.as_chunks::<2>().0 {
                let mut cell = page.get(parse_integer(pointer)..)?;
                if is_interior {
                    unvisited.push(parse_integer(cell.split_off(..4)?));
                }
                if kind != TABLE_INTERIOR {
                    let length = usize::try_from(read_varint(&mut cell)?).ok()?;
                    let rowid = if kind == TABLE_LEAF {
                        read_varint(&mut cell)?
                    } else {
                        0
                    };
                    let local_length = self.get_local_length(kind, length);
                    free_bytes = free_bytes.checked_sub(local_length)?;
                    visit(
                        rowid as i64,
                        &self.read_payload(cell, local_length, length)?,
                    );
                }
            }
        }
        Some(())
    }

    /// Returns how much of a payload of `length` bytes is on a page of `kind`.
    fn get_local_length(&self, kind: u8, length: usize) -> usize {
        let max_length = match kind {
            TABLE_LEAF => self.usable_bytes - 35,
            _ => (self.usable_bytes - 12) * 64 / 255 - 23,
        };
        let min_length = (self.usable_bytes - 12) * 32 / 255 - 23;
        if length <= max_length {
            return length;
        }
        let local_length = min_length + (length - min_length) % (self.usable_bytes - 4);
        if local_length <= max_length {
            local_length
        } else {
            min_length
        }
    }

    fn read_payload<'b>(
        &mut self,
        cell: &'b [u8],
        local_length: usize,
        length: usize,
    ) -> Option<Cow<'b, [u8]>> {
        let (local, mut link) = cell.split_at_checked(local_length)?;
        let mut payload = Cow::Borrowed(local);
        let mut page;
        while payload.len() < length {
            let data;
            page = self.take_page(parse_integer(link.get(..4)?))?;
            (link, data) = page.split_at(4);
            let remaining_length = length - payload.len();
            payload
                .to_mut()
                .extend(&data[..data.len().min(remaining_length)]);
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

fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *input.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*input.split_off_first()?))
}

pub(crate) fn parse_integer(big_endian: &[u8]) -> usize {
    (big_endian.iter()).fold(0, |value, byte| value << 8 | usize::from(*byte))
}
