//! Tells the deletion of a directory from the earlier deletions of its files.

use std::collections::HashSet;

use gannet_core::{Locator, OperationId};
use gannet_local::LogOptions;
use gannet_model::{LogEvent, TreePath};

use super::NOTICE_MERGE_INTERVAL;
use crate::{FileManager, Result};

/// The commits that deleted a file or directory which is gone.
#[derive(Clone, Debug)]
pub struct LastDeletion {
    /// The earliest of them, for [`FileManager::restore_deleted`].
    pub first: Locator,
    /// All of them. A daemon may commit one recursive deletion in several steps.
    pub steps: HashSet<OperationId>,
    /// The number of files below the path that were deleted before `first`.
    pub earlier_count: usize,
}

impl FileManager<'_> {
    /// Returns the last deletion of `path`, unless that has files. As for a notice, deletions count as one while they are
    /// at most [`NOTICE_MERGE_INTERVAL`] apart. A commit that only writes files there separates two deletions too.
    pub fn find_last_deletion(&self, path: &TreePath) -> Result<Option<LastDeletion>> {
        let tree = self.repository.get_tree()?;
        if tree.iter_files(Some(path))?.next().is_some() {
            return Ok(None);
        }
        let mut depths = Vec::new();
        for deletion in tree.iter_deletions(Some(path))? {
            let (path, deletion) = deletion?;
            depths.extend((!path.is_directory_marker()).then_some(deletion.version.depth));
        }
        drop(tree);
        let options = LogOptions {
            path: Some(path.clone()),
            ..LogOptions::default()
        };
        let (mut steps, mut first, mut has_ended) = (HashSet::new(), None, false);
        self.repository.for_each_log_entry(&options, |entry| {
            let (LogEvent::Changed(payload), false) = (&entry.event, has_ended || entry.is_revoked)
            else {
                return Ok(());
            };
            let changes = payload
                .changes
                .iter()
                .filter(|change| change.path.is_within(path));
            let is_distant = first.is_some_and(|(_, _, time_s): (_, _, i64)| {
                time_s.abs_diff(payload.time_s) > NOTICE_MERGE_INTERVAL.as_secs()
            });
            if changes.clone().any(|change| change.file.is_none()) && !is_distant {
                steps.insert(entry.locator.id);
                first = Some((entry.locator, entry.depth, payload.time_s));
            } else {
                has_ended = is_distant
                    || changes
                        .clone()
                        .any(|change| !change.path.is_directory_marker());
            }
            Ok(())
        })?;
        Ok(first.map(|(first, first_depth, _)| LastDeletion {
            first,
            steps,
            earlier_count: depths.iter().filter(|depth| **depth < first_depth).count(),
        }))
    }
}
