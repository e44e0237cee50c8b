//! Fetches the content that a past state needs, without selecting it.

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use super::{ExportOptions, StateError};
use crate::{FileEntry, Repository, Result, Tree, network::ContentScope};

/// Returns whether `entry` is a view that is not computed, so that its size and its digest are placeholders.
pub(super) fn is_unresolved(entry: &FileEntry) -> bool {
    entry.is_view() && *entry.content.get_digest() == entry.version.0
}

impl Repository {
    /// Returns the result of `load_tree` once each of its files that `is_needed` can be read.
    pub(super) fn load_with_content(
        &self,
        load_tree: impl Fn() -> Result<Tree>,
        is_needed: impl Fn(&FileEntry) -> bool,
        options: &ExportOptions,
    ) -> Result<Tree> {
        let (files, start_time) = (self.manage_files(), Instant::now());
        let (mut previous_roots, mut problems) = (BTreeSet::new(), Vec::new());
        // The inputs of a merge can show that it needs further ones.
        loop {
            let tree = load_tree()?;
            let mut entries = tree.list_files(None)?;
            entries.retain(&is_needed);
            let (views, mut missing): (Vec<_>, Vec<_>) =
                entries.into_iter().partition(FileEntry::is_view);
            let mut flags = (files.check_readable_files(&Vec::from_iter(&missing))?).into_iter();
            missing.retain(|_| flags.next() == Some(false));
            for view in &views {
                missing.extend(files.list_missing_inputs(&view.base)?);
            }
            if missing.is_empty() {
                match views.iter().any(is_unresolved) {
                    true => continue,
                    false => return Ok(tree),
                }
            }
            drop(tree);
            let mut erased = BTreeSet::new();
            for entry in &missing {
                erased
                    .extend((files.is_content_erased(&entry.content)?).then(|| entry.path.clone()));
            }
            if !erased.is_empty() {
                let paths = Vec::from_iter(erased);
                return Err(StateError::Erased { paths }.into());
            }
            let roots = BTreeSet::from_iter(
                (missing.iter()).filter_map(|entry| Some((entry.size, entry.content.get_root()?))),
            );
            if roots.is_subset(&previous_roots) {
                let paths = BTreeSet::from_iter(missing.into_iter().map(|entry| entry.path));
                return Err(StateError::Absent {
                    paths: Vec::from_iter(paths),
                    source: problems.into_iter().next().map(Box::new),
                }
                .into());
            }
            previous_roots.extend(&roots);
            problems = self.sync_scope(
                Some(ContentScope::Roots(Arc::new(roots))),
                (options.timeout).map(|timeout| timeout.saturating_sub(start_time.elapsed())),
                options.on_event,
            )?;
        }
    }
}
