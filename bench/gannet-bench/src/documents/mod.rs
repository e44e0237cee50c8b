//! Seeded documents as researchers keep them, and the edits that they make.

mod database;
mod dataset;
mod rows;

use std::{
    fs,
    io::{self, Write},
    path::Path,
};

use anyhow::Result;
use rand::RngExt;

use self::rows::{Observation, generate_note};
pub use self::{database::read_edit_count, dataset::DatasetPart};
use crate::random::Stream;

/// The compression level of the patch in a work floor.
const PATCH_LEVEL: i32 = 19;

/// A document's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentKind {
    /// Survey rows with a header line.
    Csv,
    /// Field notes.
    Markdown,
    /// Survey rows in an indexed SQLite database in WAL mode.
    Database,
    /// One editor's part of a CSV file. Each of its edits appends rows.
    Dataset(DatasetPart),
}

/// One save.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentEdit {
    /// Appends or inserts this many rows.
    AddRows(usize),
    /// Changes this many rows at random positions.
    ChangeRows(usize),
}

impl DocumentKind {
    /// Returns the file name extension.
    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Csv | Self::Dataset(_) => "csv",
            Self::Markdown => "md",
            Self::Database => "sqlite",
        }
    }

    /// Writes a new document of about `byte_count` bytes to `path`.
    pub fn create_document(self, path: &Path, byte_count: u64, stream: &mut Stream) -> Result<()> {
        let header = match self {
            Self::Csv | Self::Dataset(_) => Observation::CSV_HEADER,
            Self::Markdown => "# Field notes",
            Self::Database => return database::create_database(path, byte_count, stream),
        };
        let mut output = io::BufWriter::new(fs::File::create(path)?);
        writeln!(output, "{header}")?;
        let mut written_bytes = header.len() as u64;
        for row_number in 1.. {
            let line = self.generate_line(row_number, stream);
            writeln!(output, "{line}")?;
            written_bytes += line.len() as u64 + 1;
            if written_bytes >= byte_count {
                break;
            }
        }
        Ok(output.flush()?)
    }

    /// Applies `edit` to the document at `path`, in place.
    pub fn edit_document(self, path: &Path, edit: DocumentEdit, stream: &mut Stream) -> Result<()> {
        let (DocumentEdit::AddRows(row_count) | DocumentEdit::ChangeRows(row_count)) = edit;
        match self {
            Self::Database => return database::edit_database(path, edit, stream),
            Self::Dataset(part) => return part.append_rows(path, row_count, stream),
            Self::Csv | Self::Markdown => {}
        }
        let mut lines: Vec<String> = fs::read_to_string(path)?.lines().map(Into::into).collect();
        match edit {
            DocumentEdit::AddRows(row_count) => {
                for _ in 0..row_count {
                    lines.push(self.generate_line(lines.len() as i64, stream));
                }
            }
            DocumentEdit::ChangeRows(row_count) => {
                for _ in 0..row_count {
                    let index = stream.random_range(1..lines.len());
                    lines[index] = self.generate_line(index as i64, stream);
                }
            }
        }
        Ok(fs::write(path, lines.join("\n") + "\n")?)
    }

    /// Returns the hash of the bytes of a text document, or of the rows of a database.
    pub fn hash_document(self, path: &Path) -> Result<blake3::Hash> {
        match self {
            Self::Database => database::hash_rows(path),
            Self::Dataset(part) => part.hash_rows(path),
            _ => Ok(blake3::Hasher::new()
                .update_reader(fs::File::open(path)?)?
                .finalize()),
        }
    }

    fn generate_line(self, row_number: i64, stream: &mut Stream) -> String {
        match self {
            Self::Markdown => generate_note(row_number, stream),
            _ => Observation::generate(row_number, stream).format_csv(),
        }
    }
}

/// Returns the size of `zstd -19 --patch-from` from `old` to `new`.
pub fn measure_patch(old: &[u8], new: &[u8]) -> Result<u64> {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), PATCH_LEVEL, old)?;
    encoder.window_log((old.len().max(new.len()).max(1024).ilog2() + 1).min(31))?;
    encoder.long_distance_matching(true)?;
    encoder.set_pledged_src_size(Some(new.len() as u64))?;
    encoder.write_all(new)?;
    Ok(encoder.finish()?.len() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::derive_stream;

    #[test]
    fn edits_follow_the_seed_and_have_small_patches() {
        for kind in [
            DocumentKind::Csv,
            DocumentKind::Markdown,
            DocumentKind::Database,
        ] {
            let list_hashes = || {
                let directory = tempfile::tempdir().unwrap();
                let (path, stream) = (
                    directory.path().join("a"),
                    &mut derive_stream(1, "test", &[]),
                );
                kind.create_document(&path, 200_000, stream).unwrap();
                [DocumentEdit::AddRows(5), DocumentEdit::ChangeRows(5)].map(|edit| {
                    let old = fs::read(&path).unwrap();
                    assert!(
                        (200_000..240_000).contains(&old.len()),
                        "{kind:?}: {}",
                        old.len()
                    );
                    kind.edit_document(&path, edit, stream).unwrap();
                    let patch_bytes = measure_patch(&old, &fs::read(&path).unwrap()).unwrap();
                    assert!((50..4000).contains(&patch_bytes), "{kind:?}: {patch_bytes}");
                    kind.hash_document(&path).unwrap()
                })
            };
            let hashes = list_hashes();
            assert_ne!(hashes[0], hashes[1]);
            assert_eq!(hashes, list_hashes());
        }
    }
}
