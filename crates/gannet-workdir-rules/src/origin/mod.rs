//! Finds the base that a save was edited from, when an editor may have loaded the file before an update.
//!
//! Content decides. Proof that nothing read the update also counts, but the lack of that proof never
//! does. What remains undecidable is an ordinary edit, of which the user is told if it lacks received records.

mod changes;
mod columns;
mod comparison;
mod image;
mod large_upload;
mod office;
mod records;
mod reduction;
mod rows;
#[cfg(test)]
pub(crate) mod tests;
mod upload;

use std::io::{BufRead, Read};

use flate2::bufread::MultiGzDecoder;
use rawzip::{CompressionMethod, ZipArchive, ZipFileHeaderRecord, ZipSliceArchive};

pub use self::{
    changes::{Difference, RecordedSave, UpdateChanges},
    large_upload::find_large_upload_origin,
    reduction::{MAX_UNREDUCED_BYTES, is_mostly_shared, reduce_texts},
    upload::find_upload_origin,
};
use self::{
    columns::Tables,
    comparison::Comparison,
    image::Image,
    records::{Format, Label, Records, has_only_new_rows},
    rows::RowComparison,
};

/// The largest content whose records are compared.
pub const MAX_COMPARED_BYTES: u64 = 128 << 20;
/// The most records that [`MissingRecords`] names.
const MAX_NAMED_RECORDS: usize = 3;
pub(crate) const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b, 8];
pub(crate) const ZIP_MAGIC: &[u8] = b"PK\x03\x04";

/// A saved file and its possible bases. Base 0 is the checked-out one, and older ones follow.
pub trait SaveEvidence {
    /// Returns the size of each base, in bytes.
    fn list_base_sizes(&self) -> Vec<u64>;
    /// Returns whether the saved file starts with the whole content of the base at `index`.
    fn starts_with_base(&self, index: usize) -> bool;
    /// Returns the saved content, unless it is above [`MAX_COMPARED_BYTES`]. All contents may be those of [`reduce_texts`].
    fn read_saved(&self) -> Option<Vec<u8>>;
    /// Returns the content of the base at `index`, unless it is absent or above [`MAX_COMPARED_BYTES`].
    fn read_base(&self, index: usize) -> Option<Vec<u8>>;
    /// Returns whether it is certain that no program read base 0 before the save.
    fn is_update_unread(&self) -> bool;
    /// Returns whether a program is known to have kept the base at `index` open while an update replaced it.
    fn was_base_open(&self, _index: usize) -> bool {
        false
    }
    /// Returns the comparison with the recorded changes, which decides where a content is absent or too large.
    fn get_recorded_save(&self) -> Option<&RecordedSave> {
        None
    }
}

/// The base that a save was edited from, as far as its evidence shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The checked-out base.
    Current,
    /// The checked-out base, although a save from an earlier one could give the same bytes.
    Ambiguous {
        /// The received records that the save lacks. There are none if the versions could not be compared by record.
        missing: MissingRecords,
        /// Whether the save is empty or only a small part of an earlier base, as a file is that is still being written.
        is_truncated: bool,
    },
    /// An earlier base.
    Stale(StaleSave),
}

/// A save that was edited from an earlier base than the checked-out one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StaleSave {
    /// The index of that base, which is at least 1.
    pub base_index: usize,
    /// What the updates since then added, and the save lacks.
    pub missing: MissingRecords,
}

/// Lines or rows that a save lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MissingRecords {
    pub count: usize,
    /// The first of them, for people.
    pub labels: Vec<String>,
}

impl Origin {
    /// Returns `None` if the save counts as an edit of the checked-out base.
    pub fn into_stale_save(self) -> Option<StaleSave> {
        match self {
            Self::Stale(save) => Some(save),
            _ => None,
        }
    }
}

impl MissingRecords {
    fn add_record(&mut self, label: &Label) {
        self.count += 1;
        if self.labels.len() < MAX_NAMED_RECORDS {
            self.labels.push(label.to_string());
        }
    }
}

/// Returns the base that the save in `evidence` was edited from.
pub fn find_origin(evidence: &impl SaveEvidence) -> Origin {
    let sizes = evidence.list_base_sizes();
    let extends_base = |index: usize| sizes[index] > 0 && evidence.starts_with_base(index);
    // An update that only removed the end of a file is a prefix of a stale save too.
    if sizes.len() < 2 || sizes.iter().all(|size| *size <= sizes[0]) && extends_base(0) {
        return Origin::Current;
    }
    let (mut saved_image, mut saved_size) = (None, u64::MAX);
    let saved = evidence.read_saved().and_then(|content| {
        saved_size = content.len() as u64;
        let content = decompress_content(content);
        saved_image = Image::decode(&content);
        let format = Format::detect(&content);
        Some((format, Records::parse(format, &content)?))
    });
    let read_base = |index| evidence.read_base(index).map(decompress_content);
    let read_records = |index| Records::parse(saved.as_ref()?.0, &read_base(index)?);
    let read_contents = |older_index, newer_index| {
        let saved = decompress_content(evidence.read_saved()?);
        Some([saved, read_base(older_index)?, read_base(newer_index)?])
    };
    let (mut best_index, mut best) = (0, read_records(0));
    // The bases since which the save lacks additions.
    let (mut lacked_indexes, mut is_compared, mut is_fragment) = (Vec::new(), true, false);
    for index in 1..sizes.len() {
        let older = read_records(index);
        let only_extends_older = || {
            extends_base(index) && (sizes[index] > sizes[best_index] || !extends_base(best_index))
        };
        let has_older_pixels = || {
            let read_image = |index| Image::decode(&read_base(index)?);
            (saved_image.as_ref()?).is_edit_of_older(&read_image(index)?, &read_image(best_index)?)
        };
        let is_unread = index == 1 && evidence.is_update_unread();
        let is_older = match (&saved, &older, &best) {
            (Some((format, saved)), Some(older), Some(newer)) => {
                let comparison = Comparison::new(saved, older, newer);
                is_fragment |= comparison.is_part_of_older && !comparison.resembles_older;
                lacked_indexes.extend((comparison.dropped_additions > 0).then_some(index));
                is_unread && !comparison.keeps_every_change()
                    || match format {
                        // Moving a new feature drops its geometry. The table shows a lost feature.
                        Format::Shapes => comparison.has_older_chunks(|| false),
                        Format::Chunks => has_older_pixels().unwrap_or_else(|| {
                            // The program that had it open may have loaded the update too, so nothing decides.
                            is_compared &=
                                !(evidence.was_base_open(index) && comparison.has_no_addition());
                            comparison.has_older_chunks(only_extends_older)
                        }),
                        _ => has_older_rows(*format, &comparison, || {
                            read_contents(index, best_index)
                        }),
                    }
            }
            _ => {
                is_compared = false;
                let recorded = evidence.get_recorded_save();
                match recorded.zip(recorded.and_then(|save| save.compare_bases(index, best_index)))
                {
                    Some((save, comparison)) => {
                        is_unread && !comparison.keeps_every_change()
                            || comparison.has_older_records()
                                && !save.may_have_corrections(index, best_index)
                    }
                    None => is_unread && !extends_base(0) || only_extends_older(),
                }
            }
        };
        if is_older {
            (best_index, best) = (index, older);
        }
    }
    drop(best);
    let format = saved.map(|(format, _)| format);
    let compare_with_update = |index| {
        // These formats have no records that people could recognize.
        let format = format.filter(|format| !matches!(format, Format::Chunks | Format::Shapes))?;
        compare_rows(format, &read_contents(index, 0)?)
    };
    if best_index > 0 {
        return Origin::Stale(StaleSave {
            base_index: best_index,
            missing: compare_with_update(best_index).map_or_else(Default::default, |r| r.dropped),
        });
    }
    // An added record in the save shows that its corrections are of received rows, but only of those
    // that arrived no later. So the newest base decides that, and the oldest has all additions.
    let mut indexes = Vec::from_iter(
        lacked_indexes
            .first()
            .into_iter()
            .chain(lacked_indexes.last())
            .copied(),
    );
    indexes.dedup();
    let missing = (indexes.into_iter().filter_map(compare_with_update))
        .map(|rows| match rows.comparison.kept_additions {
            0 => rows.dropped,
            _ => rows.uncorrected,
        })
        .max_by_key(|missing| missing.count)
        .unwrap_or_default();
    let is_emptied = saved_size == 0 && sizes[0] > 0;
    let appends_rows = || {
        let read_both = || Some([read_base(0)?, decompress_content(evidence.read_saved()?)]);
        format == Some(Format::Sqlite)
            && read_both().and_then(|[base, saved]| has_only_new_rows(&base, &saved)) == Some(true)
    };
    match missing.count == 0 && !is_emptied && (is_compared || extends_base(0) || appends_rows()) {
        true => Origin::Current,
        false => Origin::Ambiguous {
            missing,
            is_truncated: is_emptied || is_fragment,
        },
    }
}

/// Returns whether lines or rows show that a save was edited from the older base of `comparison`.
fn has_older_rows(
    format: Format,
    comparison: &Comparison,
    read_contents: impl FnOnce() -> Option<[Vec<u8>; 3]>,
) -> bool {
    let is_older = comparison.has_older_records();
    // A change of a table's columns leaves no equal line.
    let may_have_other_columns =
        format == Format::Lines && !comparison.resembles_older && comparison.kept_additions == 0;
    let Some(contents) = (is_older || may_have_other_columns)
        .then(read_contents)
        .flatten()
    else {
        return is_older;
    };
    let tables = parse_tables(format, &contents);
    let Some(rows) = compare_versions(format, &contents, tables.as_ref()) else {
        return is_older;
    };
    let has_whole_rows = tables.is_none_or(|tables| tables.has_whole_rows);
    if has_whole_rows && rows.has_only_corrections() && comparison.restored_removals == 0 {
        return false;
    }
    let has_received_row = has_whole_rows && rows.comparison.kept_additions > 0;
    rows.comparison.has_older_records() || is_older && !has_received_row
}

/// Compares the saved, the older and the newer version in `contents`, by column if that leaves rows whole.
fn compare_rows(format: Format, contents: &[Vec<u8>; 3]) -> Option<RowComparison> {
    let tables = parse_tables(format, contents).filter(|tables| tables.has_whole_rows);
    compare_versions(format, contents, tables.as_ref())
}

fn parse_tables(format: Format, contents: &[Vec<u8>; 3]) -> Option<Tables<'_>> {
    (format == Format::Lines).then(|| Tables::parse(contents.each_ref().map(Vec::as_slice)))?
}

fn compare_versions(
    format: Format,
    contents: &[Vec<u8>; 3],
    tables: Option<&Tables>,
) -> Option<RowComparison> {
    RowComparison::new(&|side, visit| match tables {
        Some(tables) => tables.visit_rows(side, visit),
        None => format.visit_records(&contents[side], visit),
    })
}

/// Returns the content of a gzip file, or the document in a `.qgz` or `.kmz` file, up to
/// [`MAX_COMPARED_BYTES`]. It returns any other `content` unchanged.
fn decompress_content(content: Vec<u8>) -> Vec<u8> {
    let decompressed = match content.starts_with(GZIP_MAGIC) {
        true => read_bounded(MultiGzDecoder::new(&content[..]), MAX_COMPARED_BYTES),
        false => extract_map_document(&content),
    };
    decompressed.unwrap_or(content)
}

/// Returns the QGIS project or the KML document of the ZIP file `content`, if that has no other data.
fn extract_map_document(content: &[u8]) -> Option<Vec<u8>> {
    let archive = open_archive(content)?;
    let has_suffix = |entry: &ZipFileHeaderRecord, suffixes: [&str; 2]| {
        (suffixes.iter()).any(|suffix| entry.file_path().as_ref().ends_with(suffix.as_bytes()))
    };
    let mut entries = (archive.entries().map_while(Result::ok))
        .filter(|entry| !has_suffix(entry, [".qgd", "_styles.db"]));
    let document = entries
        .next()
        .filter(|entry| has_suffix(entry, [".qgs", ".kml"]))?;
    entries
        .next()
        .is_none()
        .then(|| read_member(&archive, &document, MAX_COMPARED_BYTES))?
}

fn open_archive(content: &[u8]) -> Option<ZipSliceArchive<&[u8]>> {
    (content.starts_with(ZIP_MAGIC)).then(|| ZipArchive::from_slice(content).ok())?
}

/// Returns `None` if `entry` is damaged or has more than `max_bytes`.
fn read_member(
    archive: &ZipSliceArchive<&[u8]>,
    entry: &ZipFileHeaderRecord,
    max_bytes: u64,
) -> Option<Vec<u8>> {
    let data = archive.get_entry(entry.wayfinder()).ok()?.data();
    match entry.compression_method() {
        CompressionMethod::STORE => read_bounded(data, max_bytes),
        _ => read_bounded(create_inflater(data), max_bytes),
    }
}

/// Returns a decoder of the raw deflate stream `input`. That of `flate2` takes four times as long, and `png` fixes its backend.
pub(crate) fn create_inflater(input: impl BufRead) -> impl Read {
    sirocco::inflate::Reader::new(sirocco::Format::Deflate, input)
}

/// Returns `None` if `reader` fails or has more than `max_bytes`.
fn read_bounded(reader: impl Read, max_bytes: u64) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(max_bytes + 1).read_to_end(&mut bytes).ok()?;
    (bytes.len() as u64 <= max_bytes).then_some(bytes)
}
