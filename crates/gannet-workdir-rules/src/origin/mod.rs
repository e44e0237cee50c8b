//! Finds the base that a save was edited from, when an editor may have loaded the file before an update.
//!
//! Content decides. Proof that nothing read the update also counts, but the lack of that proof never
//! does. What remains undecidable is an ordinary edit.

mod columns;
mod comparison;
mod image;
mod office;
mod records;
#[cfg(test)]
pub(crate) mod tests;

use std::io::Read;

use flate2::bufread::{DeflateDecoder, MultiGzDecoder};
use rawzip::{CompressionMethod, ZipArchive, ZipFileHeaderRecord, ZipSliceArchive};

use self::{
    columns::compare_shared_columns,
    comparison::Comparison,
    image::Image,
    records::{Format, Records},
};

/// The largest content whose records are compared.
pub const MAX_COMPARED_BYTES: u64 = 128 << 20;
/// The most records that a [`StaleSave`] names.
const MAX_NAMED_RECORDS: usize = 3;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b, 8];

/// A saved file and its possible bases. Base 0 is the checked-out one, and older ones follow.
pub trait SaveEvidence {
    /// Returns the size of each base, in bytes.
    fn list_base_sizes(&self) -> Vec<u64>;
    /// Returns whether the saved file starts with the whole content of the base at `index`.
    fn starts_with_base(&self, index: usize) -> bool;
    /// Returns the saved content, unless it is above [`MAX_COMPARED_BYTES`].
    fn read_saved(&self) -> Option<Vec<u8>>;
    /// Returns the content of the base at `index`, unless it is absent or above [`MAX_COMPARED_BYTES`].
    fn read_base(&self, index: usize) -> Option<Vec<u8>>;
    /// Returns whether it is certain that no program read base 0 before the save.
    fn is_update_unread(&self) -> bool;
}

/// A save that was edited from an earlier base than the checked-out one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StaleSave {
    /// The index of that base, which is at least 1.
    pub base_index: usize,
    /// The number of lines or rows that the updates since then added, and that the save lacks.
    pub missing_count: usize,
    /// The first of them, for people.
    pub missing_records: Vec<String>,
}

/// Returns `None` if the save is an edit of the checked-out base, as far as `evidence` shows.
pub fn find_origin(evidence: &impl SaveEvidence) -> Option<StaleSave> {
    let sizes = evidence.list_base_sizes();
    let extends_base = |index: usize| sizes[index] > 0 && evidence.starts_with_base(index);
    // An update that only removed the end of a file is a prefix of a stale save too.
    if sizes.len() < 2 || sizes.iter().all(|size| *size <= sizes[0]) && extends_base(0) {
        return None;
    }
    let mut saved_image = None;
    let saved = evidence
        .read_saved()
        .map(decompress_content)
        .and_then(|content| {
            saved_image = Image::decode(&content);
            let format = Format::detect(&content);
            Some((format, Records::parse(format, &content)?))
        });
    let read_base = |index| evidence.read_base(index).map(decompress_content);
    let read_records = |index| Records::parse(saved.as_ref()?.0, &read_base(index)?);
    let (mut best_index, mut best) = (0, read_records(0));
    for index in 1..sizes.len() {
        let older = read_records(index);
        let only_extends_older = || {
            extends_base(index) && (sizes[index] > sizes[best_index] || !extends_base(best_index))
        };
        let has_older_pixels = || {
            let read_image = |index| Image::decode(&read_base(index)?);
            (saved_image.as_ref()?).is_edit_of_older(&read_image(index)?, &read_image(best_index)?)
        };
        let has_older_columns = || {
            let saved = decompress_content(evidence.read_saved()?);
            Some(
                compare_shared_columns([&saved, &read_base(index)?, &read_base(best_index)?])?
                    .has_older_records(),
            )
        };
        let is_unread = index == 1 && evidence.is_update_unread();
        let is_older = match (&saved, &older, &best) {
            (Some((format, saved)), Some(older), Some(newer)) => {
                let comparison = Comparison::new(saved, older, newer);
                is_unread && !comparison.keeps_every_change()
                    || match format {
                        // Moving a new feature drops its geometry. The table shows a lost feature.
                        Format::Shapes => comparison.has_older_chunks(|| false),
                        Format::Chunks => has_older_pixels()
                            .unwrap_or_else(|| comparison.has_older_chunks(only_extends_older)),
                        Format::Lines if !comparison.resembles_older => {
                            has_older_columns() == Some(true)
                        }
                        _ => comparison.has_older_records(),
                    }
            }
            _ => is_unread && !extends_base(0) || only_extends_older(),
        };
        if is_older {
            (best_index, best) = (index, older);
        }
    }
    let mut stale = (best_index > 0).then(|| StaleSave {
        base_index: best_index,
        ..StaleSave::default()
    })?;
    if let (Some((format, saved)), Some(base), Some(update)) = (saved, best, read_base(0)) {
        format.visit_records(&update, &mut |record, label| {
            if let Some(label) =
                label.filter(|_| !saved.contains(&record) && !base.contains(&record))
            {
                stale.missing_count += 1;
                if stale.missing_records.len() < MAX_NAMED_RECORDS {
                    stale.missing_records.push(label.to_string());
                }
            }
        });
    }
    Some(stale)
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
    (content.starts_with(b"PK\x03\x04")).then(|| ZipArchive::from_slice(content).ok())?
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
        _ => read_bounded(DeflateDecoder::new(data), max_bytes),
    }
}

/// Returns `None` if `reader` fails or has more than `max_bytes`.
fn read_bounded(reader: impl Read, max_bytes: u64) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(max_bytes + 1).read_to_end(&mut bytes).ok()?;
    (bytes.len() as u64 <= max_bytes).then_some(bytes)
}
