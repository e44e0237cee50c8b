//! Directories that exist without a file. Each has a marker, which the tree shows as no file.

use gannet_model::{Edit, FileData, TreePath};

use super::{FileEntry, Tree, get_highest_entry, pages::Filter};
use crate::Result;

impl Tree {
    /// Returns the subdirectories and the files of `directory`, or of the root, without reading those below them.
    pub fn list_children(
        &self,
        directory: Option<&TreePath>,
    ) -> Result<(Vec<TreePath>, Vec<FileEntry>)> {
        let prefix = directory.map_or_else(String::new, |path| format!("{path}/"));
        let (mut directories, mut files) = (Vec::new(), Vec::new());
        for state in self.scan(Filter::Children(&prefix))? {
            match state? {
                (path, state) if state.descendant_count > 0 => directories.push(path),
                (path, state) => files.extend(self.get_named_entry(&path, &state)?),
            }
        }
        for marked in self.list_marked_directories(directory)? {
            if let Some(names) = marked.strip_prefix(&prefix) {
                let length = prefix.len() + names.find('/').unwrap_or(names.len());
                let path = TreePath::new_unchecked(&marked[..length]);
                directories.extend(self.get_file(&path)?.is_none().then_some(path));
            }
        }
        directories.sort_unstable();
        directories.dedup();
        let copies = self.iter_conflict_copies()?;
        files.extend((copies.filter(|copy| copy.path.get_parent().as_ref() == directory)).cloned());
        Ok((directories, files))
    }

    /// Returns whether a file is below `path`, or else a directory marker and no file has that name.
    pub fn is_directory(&self, path: &TreePath) -> Result<bool> {
        Ok(self.read_state(path)?.descendant_count > 0
            || self.get_file(path)?.is_none()
                && !self.list_marked_directories(Some(path))?.is_empty())
    }

    /// Returns the directories at or below `prefix` that were committed while empty, and so exist
    /// whether or not they have files.
    pub fn list_marked_directories(&self, prefix: Option<&TreePath>) -> Result<Vec<TreePath>> {
        let mut directories = Vec::new();
        for state in self.scan(Filter::DirectoryMarkers)? {
            let directory = state?.0.get_marked_directory();
            directories.extend(
                directory.filter(|path| prefix.is_none_or(|prefix| path.is_within(prefix))),
            );
        }
        Ok(directories)
    }

    /// Returns the edit that gives `directory` a marker, unless it has one.
    pub fn derive_marker_creation(&self, directory: &TreePath) -> Result<Option<Edit>> {
        let is_absent = self.get_directory_marker(directory)?.is_none();
        Ok(
            (directory.to_directory_marker().filter(|_| is_absent)).map(|path| Edit {
                path,
                file: Some(FileData::new_inline("", 0)),
                base: None,
            }),
        )
    }

    /// Returns the marker of `directory`, if it has one.
    pub fn get_directory_marker(&self, directory: &TreePath) -> Result<Option<FileEntry>> {
        match directory.to_directory_marker() {
            Some(path) => Ok(get_highest_entry(&path, &self.read_state(&path)?)),
            None => Ok(None),
        }
    }
}
