//! Restores an earlier version of a set whole.

use std::collections::BTreeSet;

use gannet_local::{FileEntry, Tree};
use gannet_model::{Base, Edit, FileSet};

use crate::Result;

/// What restoring some parts of sets implies for all their parts.
#[derive(Default)]
pub struct RestoredSets {
    /// The earlier parts, each with the current base that it supersedes.
    pub parts: Vec<(FileEntry, Option<Base>)>,
    /// The deletions of parts that were added since, such as a spatial index of other features.
    pub deletions: Vec<Edit>,
}

impl RestoredSets {
    /// Finds the sets of the `restored` entries of the tree `source`, which replace those of `current`.
    pub fn find<'a>(
        restored: impl Iterator<Item = &'a FileEntry>,
        source: &Tree,
        current: &Tree,
    ) -> Result<Self> {
        let mut sets = Self::default();
        for set in BTreeSet::from_iter(restored.filter_map(|entry| FileSet::find(&entry.path))) {
            let mut parts = source.list_set_parts(&set)?;
            if parts.is_empty() {
                continue;
            }
            for path in set.list_paths() {
                let base = current.get_file(&path)?.map(|entry| entry.base);
                match parts.iter().position(|part| part.path == path) {
                    Some(index) => sets.parts.push((parts.swap_remove(index), base)),
                    None if base.is_some() => sets.deletions.push(Edit {
                        path,
                        file: None,
                        base,
                    }),
                    None => {}
                }
            }
        }
        sets.parts
            .sort_by(|left, right| left.0.path.cmp(&right.0.path));
        Ok(sets)
    }

    pub fn contains(&self, entry: &FileEntry) -> bool {
        (self
            .parts
            .binary_search_by(|(part, _)| part.path.cmp(&entry.path)))
        .is_ok()
    }
}
