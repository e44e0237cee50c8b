//! Shows the views of an earlier tree.

use std::collections::{HashMap, HashSet};

use gannet_core::Locator;
use gannet_local::{
    BaseSource, FileEntry, HeldFile, LocalError, LogOptions, Tree,
    tree::{PastState, compute_view_token},
};
use gannet_merge::Lineage;
use gannet_model::{Base, ContentRef, LogEvent, MIN_ID_PREFIX_DIGITS, TreePath, VersionRef};
use gannet_workdir_rules::VersionGraph;

use super::{
    MERGE_FILE_NAME, automatic::MergeSetting, store::ViewDirectory, versions::to_version_ids,
    views::to_base,
};
use crate::{FileManager, Result, WorkdirError};

/// The views of an earlier tree, which has no working files.
struct PastViews(HashMap<TreePath, HeldFile>);

impl BaseSource for PastViews {
    fn get_held_file(&self, _: &TreePath) -> Result<Option<HeldFile>, LocalError> {
        Ok(None)
    }

    fn is_own_version(&self, _: &FileEntry) -> Result<bool, LocalError> {
        Ok(false)
    }

    fn load_version_graph(&self, _: &Tree, _: &Base) -> Result<VersionGraph, LocalError> {
        Ok(VersionGraph::default())
    }

    fn find_view(&self, path: &TreePath, _: &[VersionRef]) -> Option<HeldFile> {
        self.0.get(path).cloned()
    }
}

impl FileManager<'_> {
    /// Returns the views of `paths`, which are within `prefix`, whose digest an edit of them has recorded.
    /// Each has the size of that edit.
    pub(crate) fn list_edited_views(
        &self,
        paths: &HashSet<&TreePath>,
        prefix: Option<&TreePath>,
    ) -> Result<Vec<FileEntry>> {
        let options = LogOptions {
            path: prefix.cloned(),
            ..LogOptions::default()
        };
        let mut views = Vec::new();
        self.repository.for_each_log_entry(&options, |operation| {
            let (LogEvent::Changed(payload), false) = (&operation.event, operation.is_revoked)
            else {
                return Ok(());
            };
            for (index, change) in payload.changes.iter().enumerate() {
                if change.supersedes.len() > 1
                    && paths.contains(&change.path)
                    && let Some(hash) = (payload.find_lineage(index).and_then(Lineage::decode))
                        .and_then(|lineage| lineage.get_view_digest())
                    && let Some(entry) = FileEntry::from_change(&operation, change)
                {
                    let view = HeldFile {
                        base: to_base(&change.path, &to_version_ids(&change.supersedes)),
                        content: ContentRef::Inline { hash },
                        size: entry.size,
                        executable: entry.executable,
                    };
                    views.push(view.into_view_entry(entry));
                }
            }
            Ok(())
        })?;
        Ok(views)
    }

    /// Returns how many of `versions` of `path` are files, and not deletions.
    pub fn count_file_versions(
        &self,
        tree: &Tree,
        path: &TreePath,
        versions: &[VersionRef],
    ) -> Result<usize> {
        let mut count = 0;
        for version in versions {
            count += usize::from(self.repository.find_version(tree, path, version)?.is_some());
        }
        Ok(count)
    }

    /// Returns whether a purge or a retention policy has erased `content` on this device.
    pub fn is_content_erased(&self, content: &ContentRef) -> Result<bool> {
        let store = self.repository.get_device().get_block_store()?;
        let withdrawals =
            store.get_withdrawals(&self.repository.get_id(), content.get_root().as_slice())?;
        Ok(withdrawals.iter().any(Option::is_some)
            && !self.repository.is_content_complete(content)?)
    }

    /// Like [`Self::get_tree_at`] for the operation whose id starts with `digits`. If `prefix` is a
    /// merged file, they may also be those of its [`FileEntry::version`]. With a `^` after them, it is the tree just before
    /// that operation.
    pub fn find_tree_at(&self, digits: &str, prefix: Option<&TreePath>) -> Result<Tree> {
        if let Some(digits) = digits.strip_suffix('^') {
            let operation = self.repository.find_operation(digits)?;
            return self.get_past_tree(PastState::Before(&operation), prefix);
        }
        match (self.repository.find_operation(digits), prefix) {
            (Ok(operation), _) => self.get_tree_at(&operation, prefix),
            (Err(error), Some(path)) => self.find_view_tree(path, digits)?.ok_or(error.into()),
            (Err(error), None) => Err(error.into()),
        }
    }

    /// Returns a tree in which `path` has the view whose [`FileEntry::version`] starts with `digits`, if
    /// this device has shown that view. No other path of it is meaningful.
    fn find_view_tree(&self, path: &TreePath, digits: &str) -> Result<Option<Tree>> {
        let tokens = ViewDirectory::new(self.repository).find_tokens(&digits.to_ascii_lowercase());
        let bases =
            Vec::from_iter((tokens.iter()).filter_map(|token| self.find_view_base(path, token)));
        let ([base], true) = (&bases[..], digits.len() >= MIN_ID_PREFIX_DIGITS) else {
            return Ok(None);
        };
        let tree = self.repository.get_tree()?;
        let highest = self
            .repository
            .find_version(&tree, path, &base.versions[0])?;
        drop(tree);
        let Some((highest, view)) = highest.zip(self.find_view(base)) else {
            return Ok(None);
        };
        let operation = (self.repository).find_operation(&highest.version.to_string())?;
        let mut tree = self.repository.get_tree_at(&operation, Some(path))?;
        tree.show_view(view.into_view_entry(highest))?;
        Ok(Some(tree))
    }

    /// Returns the files as of `operation`. A path that it wrote has that version, and any other whose
    /// concurrent versions merge automatically has their view.
    ///
    /// A view whose inputs are absent is listed with the size of one member, and reading it fails.
    /// With `prefix`, only the files at or below it are meaningful, which is cheaper.
    pub fn get_tree_at(&self, operation: &Locator, prefix: Option<&TreePath>) -> Result<Tree> {
        self.get_past_tree(PastState::After(operation), prefix)
    }

    /// Like [`Self::get_tree_at`], for any `past` state.
    pub fn get_past_tree(&self, past: PastState, prefix: Option<&TreePath>) -> Result<Tree> {
        let id = past.get_id();
        let mut tree = self.repository.get_past_tree(past, prefix)?;
        let mut concurrent = tree.list_concurrent_versions()?;
        concurrent.retain(|entries| {
            prefix.is_none_or(|prefix| entries[0].path.is_within(prefix))
                && entries.iter().all(|entry| entry.version != id)
        });
        if concurrent.is_empty() {
            return Ok(tree);
        }
        let setting_path = TreePath::new_unchecked(MERGE_FILE_NAME);
        let setting = MergeSetting::load(
            self.repository,
            &self.repository.get_past_tree(past, Some(&setting_path))?,
        )?;
        let mut views = HashMap::new();
        for entries in concurrent {
            let highest = &entries[0];
            if setting.find_exclusion(&highest.path).is_some() {
                continue;
            }
            let members = to_version_ids(entries.iter().flat_map(|entry| &entry.base.versions));
            let base = to_base(&highest.path, &members);
            let view = match self.find_or_merge_view(&base) {
                Ok(Some(view)) => view,
                Err(WorkdirError::NotMerged { .. } | WorkdirError::VersionReleased { .. }) => {
                    continue;
                }
                Err(error) => return Err(error),
                Ok(None) => HeldFile {
                    // No content has this digest.
                    content: ContentRef::Inline {
                        hash: compute_view_token(&base).0,
                    },
                    base,
                    size: highest.size,
                    executable: highest.executable,
                },
            };
            views.insert(highest.path.clone(), view);
        }
        tree.assign_names(Some(&PastViews(views)))?;
        Ok(tree)
    }
}
