//! Parses the b-tree pages of an SQLite database, as <https://sqlite.org/fileformat2.html> specifies.
//!
//! The bytes are untrusted. A function returns `None` for bytes that no valid database has.

/// The start of every database.
pub const MAGIC: &[u8; 16] = b"SQLite format 3\0";
/// The length of the database header, which precedes the header of page 1.
pub const HEADER_BYTES: usize = 100;
const MIN_USABLE_BYTES: usize = 480;
const MAX_PAGE_BYTES: usize = 65_536;

/// The sizes that a database header states.
#[derive(Clone, Copy, Debug)]
pub struct PageSizes {
    pub page_bytes: usize,
    /// Without the reserved bytes at the end of each page.
    pub usable_bytes: usize,
}

/// A table with rowids has table pages. Any other table, and any index, has index pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageKind {
    IndexInterior,
    TableInterior,
    IndexLeaf,
    TableLeaf,
}

/// One page of a b-tree.
pub struct Page<'a> {
    pub kind: PageKind,
    bytes: &'a [u8],
    /// The page from its own header on.
    header: &'a [u8],
}

/// The parts of one b-tree cell.
pub struct Cell<'a> {
    /// The page with the lower keys, in an interior page.
    pub child: Option<u32>,
    /// It is 0 in an index page.
    pub rowid: i64,
    pub payload_bytes: u64,
    /// The start of the payload. The rest is in a chain of overflow pages.
    pub local_payload: &'a [u8],
    /// The first page of that chain. It has no meaning if the whole payload is local.
    pub overflow_page: Option<u32>,
}

impl PageSizes {
    pub fn from_header(header: &[u8; HEADER_BYTES]) -> Self {
        let page_bytes = match u16::from_be_bytes([header[16], header[17]]) {
            1 => MAX_PAGE_BYTES,
            bytes => bytes.into(),
        };
        Self {
            page_bytes,
            usable_bytes: page_bytes.saturating_sub(header[20].into()),
        }
    }

    pub fn is_valid(&self) -> bool {
        self.page_bytes.is_power_of_two() && self.usable_bytes >= MIN_USABLE_BYTES
    }
}

impl PageKind {
    pub fn is_leaf(self) -> bool {
        matches!(self, Self::IndexLeaf | Self::TableLeaf)
    }

    fn has_rowids(self) -> bool {
        matches!(self, Self::TableInterior | Self::TableLeaf)
    }
}

impl<'a> Page<'a> {
    /// Parses the header of page `number`, whose usable `bytes` these are.
    pub fn parse(number: u32, bytes: &'a [u8]) -> Option<Self> {
        (bytes.len() >= MIN_USABLE_BYTES).then_some(())?;
        let header = &bytes[if number == 1 { HEADER_BYTES } else { 0 }..];
        let kind = match header[0] {
            2 => PageKind::IndexInterior,
            5 => PageKind::TableInterior,
            10 => PageKind::IndexLeaf,
            13 => PageKind::TableLeaf,
            _ => return None,
        };
        Some(Self {
            kind,
            bytes,
            header,
        })
    }

    /// Returns the page with the highest keys, if this is an interior page.
    pub fn get_right_child(&self) -> Option<u32> {
        read_u32(self.header, 8).filter(|_| !self.kind.is_leaf())
    }

    /// Iterates over the cells in key order. An item is `None` if its cell is outside the page, or if the
    /// cells so far overlap, which would let a small file cost unbounded time.
    pub fn iter_cells(&self) -> impl Iterator<Item = Option<Cell<'a>>> {
        let (first_pointer, mut unused_bytes) =
            (if self.kind.is_leaf() { 8 } else { 12 }, self.bytes.len());
        (0..read_u16(self.header, 3).unwrap_or_default()).map(move |index| {
            let offset = read_u16(self.header, first_pointer + 2 * index)?;
            let cell = self.parse_cell(self.bytes.get(offset..)?)?;
            unused_bytes = unused_bytes.checked_sub(cell.local_payload.len())?;
            Some(cell)
        })
    }

    fn parse_cell(&self, mut bytes: &'a [u8]) -> Option<Cell<'a>> {
        let child = match self.kind.is_leaf() {
            true => None,
            false => read_u32(bytes.split_off(..4)?, 0),
        };
        let payload_bytes = match self.kind {
            PageKind::TableInterior => 0,
            _ => read_varint(&mut bytes)?,
        };
        let rowid = match self.kind.has_rowids() {
            true => read_varint(&mut bytes)? as i64,
            false => 0,
        };
        Some(Cell {
            child,
            rowid,
            payload_bytes,
            local_payload: bytes.split_off(..self.compute_local_length(payload_bytes))?,
            overflow_page: read_u32(bytes, 0),
        })
    }

    /// Returns how much of a payload of `payload_bytes` is on this page.
    fn compute_local_length(&self, payload_bytes: u64) -> usize {
        let usable_bytes = self.bytes.len() as u64;
        let max_bytes = match self.kind.has_rowids() {
            true => usable_bytes - 35,
            false => (usable_bytes - 12) * 64 / 255 - 23,
        };
        let min_bytes = (usable_bytes - 12) * 32 / 255 - 23;
        let local_bytes = match payload_bytes <= max_bytes {
            true => payload_bytes,
            false => Some(min_bytes + (payload_bytes - min_bytes) % (usable_bytes - 4))
                .filter(|bytes| *bytes <= max_bytes)
                .unwrap_or(min_bytes),
        };
        local_bytes as usize
    }
}

/// Takes one varint from the start of `input`.
pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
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

/// Returns the big-endian integer at `offset`, such as a page number.
pub fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}
