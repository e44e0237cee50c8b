//! Compares the metadata that a walk found with that of the records. The comparison does no I/O.

use std::collections::BTreeSet;

use gannet_model::TreePath;
use gannet_store::StoreError;

use super::walk::FoundFile;
use crate::{Scope, database::DatabaseFiles, filesystem::FileStat, state::State};

/// The recorded metadata of many files, in path order, in two allocations.
#[derive(Default)]
pub(super) struct TrackedFiles {
    paths: String,
    files: Vec<(std::ops::Range<usize>, FileStat)>,
}

/// How the files of a walk differ from the [`TrackedFiles`]. Each list is in path order.
#[derive(Default)]
pub(super) struct Comparison<'a> {
    /// The files that are untracked or have other metadata.
    pub changed: Vec<&'a FoundFile>,
    /// The files that have their recorded metadata.
    pub unchanged: Vec<&'a FoundFile>,
    /// The untracked files that an ignore rule matches.
    pub ignored: Vec<&'a FoundFile>,
    pub missing: Vec<(&'a str, FileStat)>,
}

impl TrackedFiles {
    pub fn load(state: &State, scope: &Scope) -> Result<Self, StoreError> {
        let mut tracked = Self::default();
        let roots = scope.list_roots();
        for root in &roots {
            state.for_each_stat(root, |path, stat| {
                let start = tracked.paths.len();
                tracked.paths.push_str(path);
                tracked.files.push((start..tracked.paths.len(), stat));
            })?;
        }
        if roots.len() > 1 {
            // The root `a` sorts before the root `a.txt`, but `a/b` sorts after it.
            let paths = &tracked.paths;
            tracked
                .files
                .sort_by_key(|(range, _)| &paths[range.clone()]);
        }
        Ok(tracked)
    }

    pub fn compare<'a>(
        &'a self,
        files: impl Iterator<Item = &'a FoundFile>,
        forced_paths: &BTreeSet<TreePath>,
        databases: &DatabaseFiles,
    ) -> Comparison<'a> {
        let (mut tracked, mut comparison) = (self.iter().peekable(), Comparison::default());
        for file in files {
            while let Some(missing) = tracked.next_if(|(path, _)| *path < file.path.as_str()) {
                comparison.missing.push(missing);
            }
            match tracked.next_if(|(path, _)| *path == file.path.as_str()) {
                _ if databases.side_paths.contains(file.path.as_str()) => {}
                Some(_) if databases.logged_paths.contains(file.path.as_str()) => {
                    comparison.changed.push(file)
                }
                Some((_, stat)) if stat == file.stat && !forced_paths.contains(&file.path) => {
                    comparison.unchanged.push(file)
                }
                None if file.verdict.is_ignored() => comparison.ignored.push(file),
                _ => comparison.changed.push(file),
            }
        }
        comparison.missing.extend(tracked);
        comparison
    }

    fn iter(&self) -> impl Iterator<Item = (&str, FileStat)> {
        self.files
            .iter()
            .map(|(range, stat)| (&self.paths[range.clone()], *stat))
    }
}
