//! A CSV file to which several devices append rows concurrently.

use std::{fs, io::Write, path::Path};

use anyhow::Result;

use super::rows::Observation;
use crate::random::Stream;

/// The ids of the first version's rows are below this. Each editor has the next such range.
const EDITOR_ID_COUNT: i64 = 1_000_000_000;

/// One editor's part of a dataset: the first version's rows, and those that this editor adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DatasetPart {
    /// Index of the editor among those of the dataset. The first one creates the file.
    pub editor_offset: usize,
    /// The number of the dataset's editors.
    pub editor_count: usize,
}

impl DatasetPart {
    pub(super) fn append_rows(
        self,
        path: &Path,
        row_count: usize,
        stream: &mut Stream,
    ) -> Result<()> {
        let text = fs::read_to_string(path)?;
        let own_lines = text
            .lines()
            .filter(|line| self.find_editor(line) == Some(self.editor_offset));
        let first_id = (self.editor_offset as i64 + 1) * EDITOR_ID_COUNT + own_lines.count() as i64;
        let rows = (first_id..).take(row_count);
        let rows: String = rows
            .map(|id| Observation::generate(id, stream).format_csv() + "\n")
            .collect();
        Ok(fs::File::options()
            .append(true)
            .open(path)?
            .write_all(rows.as_bytes())?)
    }

    /// Returns the hash of all lines but those that the other editors added. Its own count in order of id, since
    /// a merge of versions with several common ancestors may move them.
    pub(super) fn hash_rows(self, path: &Path) -> Result<blake3::Hash> {
        let mut hasher = blake3::Hasher::new();
        let (text, mut own_lines) = (fs::read_to_string(path)?, Vec::new());
        for line in text.split_inclusive('\n') {
            match self.find_editor(line) {
                None => _ = hasher.update(line.as_bytes()),
                Some(offset) => own_lines.extend((offset == self.editor_offset).then_some(line)),
            }
        }
        // The ids of one editor have equally many digits.
        own_lines.sort_unstable();
        hasher.update(own_lines.concat().as_bytes());
        Ok(hasher.finalize())
    }

    fn find_editor(self, line: &str) -> Option<usize> {
        let id: i64 = line.split(',').next()?.parse().ok()?;
        usize::try_from(id / EDITOR_ID_COUNT - 1)
            .ok()
            .filter(|&offset| offset < self.editor_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{documents::DocumentKind, random::derive_stream};

    #[test]
    fn a_part_covers_only_its_own_rows_and_the_first_version() {
        let directory = tempfile::tempdir().unwrap();
        let (path, stream) = (
            directory.path().join("a"),
            &mut derive_stream(1, "test", &[]),
        );
        let parts = [0, 1].map(|editor_offset| DatasetPart {
            editor_offset,
            editor_count: 2,
        });
        let list_hashes = || parts.map(|part| part.hash_rows(&path).unwrap());
        DocumentKind::Dataset(parts[0])
            .create_document(&path, 1000, stream)
            .unwrap();
        let first = list_hashes();
        parts[1].append_rows(&path, 3, stream).unwrap();
        let second = list_hashes();
        assert!(second[0] == first[0] && second[1] != first[1]);
        // The rows of no known editor belong to no version.
        DatasetPart {
            editor_offset: 2,
            editor_count: 3,
        }
        .append_rows(&path, 1, stream)
        .unwrap();
        assert!(list_hashes().iter().all(|hash| !second.contains(hash)));
    }
}
