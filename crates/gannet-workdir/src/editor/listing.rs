//! What an editor sees: the tree, its private files, and earlier versions in place of updates that have not arrived.

use std::collections::BTreeMap;

use gannet_local::{FileEntry, Tree};
use gannet_model::{Base, TreePath};

use super::{Editor, EditorFile, Node, save::is_side_file};
use crate::{Result, Workdir, WorkdirError, merge::Outcomes};

impl Editor {
    /// Returns what is at `path`.
    pub fn find_node(&self, path: &TreePath) -> Result<Option<Node>> {
        let tree = self.repository.get_tree()?;
        if tree.is_directory(path)? {
            return Ok(Some(Node::Directory));
        }
        let file = match self.find_private_file(path)? {
            None => (self.select_shown(&tree, Vec::from_iter(tree.get_file(path)?))?).pop(),
            private => private,
        };
        Ok(file.map(|file| Node::File(Box::new(file))))
    }

    /// Returns the entries of `directory`, or of the root, by name.
    pub fn list_directory(&self, directory: Option<&TreePath>) -> Result<BTreeMap<String, Node>> {
        let tree = self.repository.get_tree()?;
        let (directories, entries) = tree.list_children(directory)?;
        self.activity.add_listing(directory, &tree);
        let mut private = self.list_private_files(directory)?;
        // A client would store a listed side file beside another version of its database.
        private.retain(|file| {
            file.path.get_parent().as_ref() == directory
                && !is_side_file(&tree, &file.path).unwrap_or(true)
        });
        let files = (self
            .select_shown(&tree, entries)?
            .into_iter()
            .chain(private))
        .map(|file| (file.path.get_name().to_owned(), Node::File(Box::new(file))));
        let directories =
            (directories.iter()).map(|path| (path.get_name().to_owned(), Node::Directory));
        Ok(files.chain(directories).collect())
    }

    /// Has the files at or below `path` fetched in class 1 and merged, and returns the versions that have yet to arrive.
    pub fn demand_files(&self, path: &TreePath) -> Result<Vec<FileEntry>> {
        let (files, tree) = (self.manage_files(), self.repository.get_tree()?);
        let shown = self.select_shown(&tree, tree.list_files(Some(path))?)?;
        let entries = Vec::from_iter(shown.iter().filter_map(|file| file.entry.as_ref()));
        let (mut absent, mut unmerged) = (Vec::new(), Vec::new());
        for (entry, is_readable) in entries.iter().zip(files.check_readable_files(&entries)?) {
            absent.extend((!is_readable).then(|| (*entry).clone()));
            let merged = self.find_merged_base(&tree, &entry.path)?;
            unmerged.extend(merged.filter(|base| base.versions.len() > entry.base.versions.len()));
        }
        drop(tree);
        let selection = files.get_selection()?;
        let paths = (absent.iter().map(|entry| &entry.path))
            .chain(unmerged.iter().map(|base| &base.source_path));
        let paths = Vec::from_iter(paths.filter(|path| !selection.is_demanded(path)).cloned());
        if !paths.is_empty() {
            files.forget_met_demands()?;
            files.demand_files(&paths)?;
        }
        if !unmerged.is_empty() {
            files.update_views()?;
        }
        for base in &unmerged {
            match files.list_missing_inputs(base) {
                Err(WorkdirError::NotMerged { .. }) => {}
                inputs => absent.extend(inputs?),
            }
        }
        Ok(absent)
    }

    /// Returns all live versions of `path`, if there are several and their automatic merge has not been refused.
    pub(super) fn find_merged_base(&self, tree: &Tree, path: &TreePath) -> Result<Option<Base>> {
        let entries = tree.list_live_entries(path)?;
        if entries.len() < 2 || !self.manage_files().is_merged_automatically(tree, path)? {
            return Ok(None);
        }
        let mut versions =
            Vec::from_iter(entries.into_iter().flat_map(|entry| entry.base.versions));
        versions.sort_unstable_by(|left, right| right.cmp(left));
        let is_refused = (Outcomes::read(&self.repository).find_outcome(path, &versions))
            .is_some_and(|outcome| outcome.refusal.is_some());
        let source_path = path.clone();
        Ok((!is_refused).then_some(Base {
            source_path,
            versions,
        }))
    }

    /// Leaves out the conflict copies that are about to merge. For a file whose content has not arrived, it shows the
    /// version in the working directory, as this device's own user sees it.
    fn select_shown(&self, tree: &Tree, entries: Vec<FileEntry>) -> Result<Vec<EditorFile>> {
        let flags = (self.repository).check_contents(entries.iter().map(|entry| &entry.content))?;
        let absent = (entries.iter().zip(&flags)).filter(|(_, is_complete)| !**is_complete);
        let absent_paths = Vec::from_iter(absent.map(|(entry, _)| entry.path.as_str()));
        let workdir = (!absent_paths.is_empty())
            .then(|| Workdir::open_configured(&self.repository).ok().flatten());
        let records = (workdir.flatten()).map(|workdir| workdir.state.get_records(absent_paths));
        let mut records = records.transpose()?.unwrap_or_default().into_iter();
        let mut files = Vec::with_capacity(entries.len());
        for (mut entry, is_complete) in entries.into_iter().zip(flags) {
            let record = (!is_complete).then(|| records.next().flatten()).flatten();
            if entry.is_conflict()
                && self
                    .find_merged_base(tree, &entry.base.source_path)?
                    .is_some()
            {
                continue;
            }
            if let Some(record) = record.filter(|record| !record.has_content_of(&entry))
                && record.base.source_path == entry.path
                && let files = self.manage_files()
                && let Some(earlier) = files.find_available_base_entry(tree, &record.base)?
                && files.check_readable_files(&[&earlier])? == [true]
            {
                entry = FileEntry {
                    base: record.base,
                    ..earlier
                };
            }
            files.push(entry.into());
        }
        Ok(files)
    }
}
