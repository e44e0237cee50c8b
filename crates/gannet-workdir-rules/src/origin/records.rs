//! Splits content into the records by which versions are compared.

use std::{
    fmt,
    io::{self, Read},
};

use fastcdc::v2020::FastCDC;
use quick_xml::events::Event;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{MAX_COMPARED_BYTES, office};
use crate::{keys::read_sequences, sqlite};

/// The most records of one version. A version with more is not compared.
const MAX_RECORD_COUNT: usize = 12 << 20;
/// The most settings of one layer of a QGIS project.
const MAX_LAYER_SETTING_COUNT: usize = 2 << 20;
/// The leading bytes that tell text from other content.
const TEXT_SAMPLE_BYTES: usize = 8192;
/// The bytes of a text that are split into lines at once.
const TEXT_BLOCK_BYTES: u64 = 128 << 10;
/// The most lines of a document without line structure, such as minified JSON or XML.
const MAX_MINIFIED_LINE_COUNT: usize = 3;
/// The most characters of a line that a label shows.
const MAX_LABEL_CHARACTERS: usize = 80;
const DBASE_DESCRIPTOR_BYTES: usize = 32;
/// dBASE III to V and FoxPro, with and without a memo file.
pub(super) const DBASE_VERSIONS: [u8; 9] = [0x03, 0x04, 0x05, 0x30, 0x31, 0x32, 0x83, 0x8b, 0xf5];
const SHAPEFILE_MAGIC: [u8; 4] = 9994_u32.to_be_bytes();
const SHAPEFILE_HEADER_BYTES: usize = 100;

/// What the records of a file are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Format {
    Lines,
    /// The values between the punctuation of a minified document.
    Tokens,
    /// The rows of the user's tables.
    Sqlite,
    /// The rows of a shapefile's attribute table.
    Dbase,
    /// The geometries of a shapefile.
    Shapes,
    /// The rows and phrases of a workbook, a text document or a presentation.
    Office,
    /// The elements and texts of a QGIS project, which has its attributes in another order at each save.
    QgisProject,
    /// Content-defined chunks of about 256 bytes.
    Chunks,
}

/// The hash of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Record(pub u64);

/// A record that has cells.
#[derive(Clone)]
pub(super) struct Row {
    /// The hash of what identifies the row within its file, if its format has that.
    pub key: Option<u64>,
    /// The cells that are not empty, in the order of their columns.
    pub cells: Vec<Cell>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Cell {
    /// The hash of its table, plus its index.
    pub column: u64,
    /// The hash of its column and value.
    pub value: u64,
}

/// Describes a record to people.
#[derive(Clone, Copy)]
pub(super) enum Label<'a> {
    Text(&'a [u8]),
    Row { table: &'a [u8], number: i64 },
}

pub(super) type Visitor<'a> = dyn FnMut(Record, Option<Label>, Option<&Row>) + 'a;

/// The records of one version, sorted.
pub(super) struct Records(Vec<Record>);

impl Format {
    /// Returns the format in which `content` is compared with other versions.
    pub fn detect(content: &[u8]) -> Self {
        let sample = &content[..content.len().min(TEXT_SAMPLE_BYTES)];
        let is_text = (sample.iter()).all(|byte| matches!(byte, b'\t'..=b'\r' | 0x1b | b' '..));
        let lines = content
            .split(|byte| *byte == b'\n')
            .take(MAX_MINIFIED_LINE_COUNT + 1);
        match content {
            _ if content.starts_with(sqlite::MAGIC) => Self::Sqlite,
            _ if content.starts_with(b"<!DOCTYPE qgis") => Self::QgisProject,
            [b'{' | b'[' | b'<', ..]
                if is_text && lines.clone().count() <= MAX_MINIFIED_LINE_COUNT =>
            {
                Self::Tokens
            }
            // UTF-16.
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => Self::Lines,
            _ if is_text => Self::Lines,
            _ if content.starts_with(&SHAPEFILE_MAGIC) => Self::Shapes,
            _ if office::is_document(content) => Self::Office,
            _ if parse_dbase_layout(content).is_some() => Self::Dbase,
            _ => Self::Chunks,
        }
    }

    /// Visits the records of `content`. Returns `None` if it is not valid in this format.
    pub fn visit_records(self, content: &[u8], visit: &mut Visitor) -> Option<()> {
        match self {
            Self::Lines => visit_lines(strip_byte_order_mark(content), |record, line| {
                visit(record, Some(Label::Text(line)), None)
            }),
            Self::Tokens => visit_tokens(strip_byte_order_mark(content), visit),
            Self::Sqlite => visit_database_rows(content, visit)?,
            Self::Dbase => visit_dbase_rows(content, visit)?,
            Self::Shapes => visit_shapes(content, visit)?,
            Self::Office => office::visit_records(content, visit)?,
            Self::QgisProject => visit_project_settings(content, visit)?,
            Self::Chunks => FastCDC::new(content, 64, 256, 1024).for_each(|chunk| {
                visit(
                    Record::new(&content[chunk.offset..][..chunk.length]),
                    None,
                    None,
                );
            }),
        }
        Some(())
    }
}

impl Record {
    pub fn new(content: &[u8]) -> Self {
        Self(xxh3_64(content))
    }
}

impl Row {
    /// Returns a row of `table`, from the column, type and value of each cell that is not empty.
    pub fn new<'a>(
        table: &[u8],
        key: Option<&[u8]>,
        cells: impl Iterator<Item = (usize, u64, &'a [u8])>,
    ) -> Self {
        let table_hash = xxh3_64(table) >> 1;
        Self {
            key: key.map(|key| Self::compute_key(table, key)),
            cells: Vec::from_iter(cells.map(|(index, kind, bytes)| {
                let column = table_hash + index as u64;
                let value = xxh3_64_with_seed(bytes, column ^ (kind << 32));
                Cell { column, value }
            })),
        }
    }

    pub fn compute_key(table: &[u8], key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, !(xxh3_64(table) >> 1))
    }

    pub fn to_record(&self) -> Record {
        let values = self.cells.iter().map(|cell| cell.value);
        Record(values.fold(self.key.unwrap_or(0), u64::wrapping_add))
    }

    pub fn has_cell(&self, cell: &Cell) -> bool {
        (self.cells)
            .binary_search_by_key(&cell.column, |other| other.column)
            .is_ok_and(|index| self.cells[index] == *cell)
    }
}

impl Records {
    /// Returns `None` if `content` is not valid in `format`, or has too many records.
    pub fn parse(format: Format, content: &[u8]) -> Option<Self> {
        Self::collect(|visit| format.visit_records(content, visit))
    }

    /// Returns `None` if `visit_records` does, or visits too many records.
    pub fn collect(visit_records: impl FnOnce(&mut Visitor) -> Option<()>) -> Option<Self> {
        let mut records = Vec::new();
        visit_records(&mut |record, _, _| {
            records.extend((records.len() <= MAX_RECORD_COUNT).then_some(record));
        })?;
        records.sort_unstable();
        (records.len() <= MAX_RECORD_COUNT).then_some(Self(records))
    }

    pub fn as_slice(&self) -> &[Record] {
        &self.0
    }

    pub fn contains(&self, record: &Record) -> bool {
        self.0.binary_search(record).is_ok()
    }
}

impl fmt::Display for Label<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decode = |bytes: &[u8]| {
            String::from_utf8_lossy(&bytes[..bytes.len().min(4 * MAX_LABEL_CHARACTERS)])
                .replace(char::is_control, "")
        };
        match *self {
            Self::Text(text) => write!(formatter, "{:.MAX_LABEL_CHARACTERS$}", decode(text)),
            Self::Row { table: [], number } => write!(formatter, "row {number}"),
            Self::Row { table, number } => write!(formatter, "row {number} of {}", decode(table)),
        }
    }
}

/// Passes the record of each line of `input` to `visit`, in blocks. Returns false, and stops, if `input` is not
/// known from its start to have [`Format::Lines`], if a line is above [`MAX_COMPARED_BYTES`], or if `visit` returns false.
pub(super) fn stream_lines(
    mut input: impl Read,
    mut visit: impl FnMut(Record) -> bool,
) -> io::Result<bool> {
    let mut block = Vec::with_capacity(2 * TEXT_SAMPLE_BYTES);
    (input.by_ref().take(TEXT_SAMPLE_BYTES as u64)).read_to_end(&mut block)?;
    let (mut is_accepted, mut is_last) = (
        Format::detect(&block) == Format::Lines,
        block.len() < TEXT_SAMPLE_BYTES,
    );
    block.drain(..block.len() - strip_byte_order_mark(&block).len());
    // The bytes before it are the start of a line.
    let mut search_offset = 0;
    while is_accepted {
        let end = match is_last {
            true => block.len(),
            false => memchr::memrchr2(b'\n', b'\r', &block[search_offset..])
                .map_or(0, |index| search_offset + index + 1),
        };
        visit_lines(&block[..end], |record, _| {
            is_accepted = is_accepted && visit(record)
        });
        if is_last {
            break;
        }
        block.drain(..end);
        search_offset = block.len();
        block.reserve(TEXT_BLOCK_BYTES as usize + 1);
        is_last = (input.by_ref().take(TEXT_BLOCK_BYTES)).read_to_end(&mut block)? == 0;
        is_accepted &= search_offset as u64 <= MAX_COMPARED_BYTES;
    }
    Ok(is_accepted)
}

fn strip_byte_order_mark(content: &[u8]) -> &[u8] {
    content.strip_prefix(b"\xef\xbb\xbf").unwrap_or(content)
}

/// Visits each line of `content` that has a record.
fn visit_lines(content: &[u8], mut visit: impl FnMut(Record, &[u8])) {
    let is_normalized = memchr::memchr3(b'"', b' ', 0, content).is_none()
        && memchr::memchr2(b';', b'\t', content).is_none();
    let (mut buffer, mut start) = (Vec::new(), 0);
    for end in memchr::memchr2_iter(b'\n', b'\r', content).chain([content.len()]) {
        let line = &content[std::mem::replace(&mut start, end + 1)..end];
        let normalized = match is_normalized {
            true => line,
            false => normalize_text(line, &mut buffer),
        };
        if let Some(record) = create_text_record(normalized) {
            visit(record, line);
        }
    }
}

fn visit_tokens(content: &[u8], visit: &mut Visitor) {
    let mut buffer = Vec::new();
    for token in content.split(|byte| b"\n\r,{}[]<>".contains(byte)) {
        if let Some(record) = create_text_record(normalize_text(token, &mut buffer)) {
            visit(record, Some(Label::Text(token)), None);
        }
    }
}

/// Returns `text` without what a spreadsheet or a formatter changes in all lines: quotes, spaces and the delimiter.
fn normalize_text<'a>(text: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    /// By byte, its replacement, or 0 to drop it.
    const REPLACEMENTS: [u8; 256] = {
        let (mut table, mut index) = ([0; 256], 0);
        while index < table.len() {
            table[index] = match index as u8 {
                b'"' | b' ' => 0,
                b';' | b'\t' => b',',
                byte => byte,
            };
            index += 1;
        }
        table
    };
    buffer.resize(buffer.len().max(text.len()), 0);
    let (buffer, mut length) = (buffer.as_mut_slice(), 0);
    // A branch for each byte would be mispredicted at each quote.
    for byte in text.iter().map(|byte| REPLACEMENTS[usize::from(*byte)]) {
        buffer[length] = byte;
        length += usize::from(byte != 0);
    }
    &buffer[..length]
}

/// Returns the record of `normalized` without its trailing delimiters, unless that is empty.
fn create_text_record(normalized: &[u8]) -> Option<Record> {
    let last_index = normalized.iter().rposition(|byte| *byte != b',')?;
    Some(Record::new(&normalized[..=last_index]))
}

/// Visits each element with its sorted attributes, and each text. It leaves out what any save changes:
/// the root's attributes, which name the user and the time, and the map's extent.
fn visit_project_settings(content: &[u8], visit: &mut Visitor) -> Option<()> {
    let mut reader = quick_xml::Reader::from_str(str::from_utf8(content).ok()?);
    reader.config_mut().expand_empty_elements = true;
    reader.config_mut().trim_text(true);
    let mut layer_settings = None::<Vec<String>>;
    loop {
        let text = match reader.read_event().ok()? {
            Event::Start(element) if element.name().as_ref() == "mapcanvas" => {
                reader.read_to_end(element.name()).ok()?;
                continue;
            }
            Event::Start(element) if element.name().as_ref() != "qgis" => {
                if element.name().as_ref() == "maplayer" {
                    layer_settings = Some(Vec::new());
                }
                let attributes = element.attributes().flatten();
                let mut parts =
                    Vec::from_iter(attributes.map(|attribute| {
                        format!("{}={}", attribute.key.as_ref(), attribute.value)
                    }));
                parts.sort_unstable();
                format!("{} {}", element.name().as_ref(), parts.join(" "))
            }
            // Any two new layers share their default settings, so each setting includes its layer's id.
            Event::End(element) if element.name().as_ref() == "maplayer" => {
                let settings = layer_settings.take()?;
                let id = settings.iter().skip_while(|text| *text != "id ").nth(1);
                let id_hash = id.map_or(0, |id| xxh3_64(id.as_bytes()));
                for text in &settings {
                    visit(
                        Record::new(format!("{id_hash} {text}").as_bytes()),
                        None,
                        None,
                    );
                }
                continue;
            }
            Event::Text(text) => text.to_string(),
            Event::Eof => return Some(()),
            _ => continue,
        };
        match &mut layer_settings {
            Some(settings) if settings.len() == MAX_LAYER_SETTING_COUNT => return None,
            Some(settings) => settings.push(text),
            None => visit(Record::new(text.as_bytes()), None, None),
        }
    }
}

/// Visits the rows of the user's tables.
fn visit_database_rows(content: &[u8], visit: &mut Visitor) -> Option<()> {
    let read_range = |offset, buffer: &mut [u8]| sqlite::read_slice_range(content, offset, buffer);
    visit_database_pages(&read_range, visit)
}

/// Visits the rows of the database that `read_range` reads.
pub(super) fn visit_database_pages(
    read_range: sqlite::RangeReader,
    visit: &mut Visitor,
) -> Option<()> {
    let mut pages = sqlite::Pages::open(read_range)?;
    let tables = pages.list_tables()?;
    for (table, root) in (tables.iter()).filter(|(table, _)| !sqlite::is_derived_table(table)) {
        pages.visit_tree(*root, &mut |number, payload| {
            let row = create_database_row(table, number, payload);
            visit(
                row.to_record(),
                Some(Label::Row { table, number }),
                Some(&row),
            );
        })?;
    }
    Some(())
}

pub(super) fn create_database_row(table: &[u8], rowid: i64, payload: &[u8]) -> Row {
    let cells = (sqlite::iter_cells(payload).enumerate())
        .filter_map(|(column, cell)| cell.map(|(kind, bytes)| (column, kind, bytes)));
    Row::new(table, Some(&rowid.to_be_bytes()), cells)
}

/// Returns whether the database `saved` has every row of `base`, and else only rows with ids that `AUTOINCREMENT`
/// had not yet assigned in `base`. It then undoes no change that led to `base`.
pub(super) fn has_only_new_rows(base: &[u8], saved: &[u8]) -> Option<bool> {
    let read_range = |offset, buffer: &mut [u8]| sqlite::read_slice_range(base, offset, buffer);
    let mut pages = sqlite::Pages::open(&read_range)?;
    let tables = pages.list_tables()?;
    let last_ids = read_sequences(&mut pages, &tables)?;
    let old_rows = Records::collect(|visit| {
        visit_database_rows(saved, &mut |record, label, row| {
            let is_new = matches!(label, Some(Label::Row { table, number })
                if last_ids.get(table).is_some_and(|last_id| number > *last_id));
            if !is_new {
                visit(record, label, row);
            }
        })
    })?;
    Some(old_rows.0 == Records::parse(Format::Sqlite, base)?.0)
}

/// Visits each geometry without its number, which a deletion changes.
fn visit_shapes(content: &[u8], visit: &mut Visitor) -> Option<()> {
    let mut remaining = content.get(SHAPEFILE_HEADER_BYTES..)?;
    while let Some(header) = remaining.split_off(..8) {
        let word_count = u32::from_be_bytes(*header.last_chunk()?) as usize;
        visit(
            Record::new(remaining.split_off(..word_count.checked_mul(2)?)?),
            None,
            None,
        );
    }
    Some(())
}

/// Returns the offset of the first row of a dBASE table, and the length of each field.
fn parse_dbase_layout(content: &[u8]) -> Option<(usize, Vec<usize>)> {
    let (header, descriptors) = content.split_first_chunk::<DBASE_DESCRIPTOR_BYTES>()?;
    let read_u16 =
        |offset: usize| usize::from(u16::from_le_bytes([header[offset], header[offset + 1]]));
    let descriptors = descriptors.get(..read_u16(8).checked_sub(header.len())?)?;
    // Visual FoxPro has the path of a database after the terminator.
    let fields = (descriptors.as_chunks::<DBASE_DESCRIPTOR_BYTES>().0.iter())
        .take_while(|field| field[0] != b'\r');
    // A row starts with its deletion flag.
    let lengths = Vec::from_iter([1].into_iter().chain(fields.map(|field| field[16].into())));
    (DBASE_VERSIONS.contains(&header[0]) && lengths.iter().sum::<usize>() == read_u16(10))
        .then_some((read_u16(8), lengths))
}

fn visit_dbase_rows(content: &[u8], visit: &mut Visitor) -> Option<()> {
    let (offset, lengths) = parse_dbase_layout(content)?;
    for (mut row, number) in content[offset..]
        .chunks_exact(lengths.iter().sum())
        .zip(0..)
    {
        if row[0] != b'*' {
            // A deletion renumbers the later rows, so the first cell serves as the key.
            let first_cell = row[1..][..*lengths.get(1)?].trim_ascii();
            let cells = lengths.iter().enumerate().filter_map(|(column, length)| {
                let cell = row.split_off(..*length)?.trim_ascii();
                (!cell.is_empty()).then_some((column, 0, cell))
            });
            let label = Label::Row { table: &[], number };
            let row = Row::new(&[], Some(first_cell), cells);
            visit(row.to_record(), Some(label), Some(&row));
        }
    }
    Some(())
}
