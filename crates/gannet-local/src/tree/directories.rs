//! Directories that exist without a file. Each has a marker, which the tree shows as no file.

use gannet_model::{Edit, FileData, TreePath};

use super::{FileEntry, Tree, get_highest_entry, pages::Filter};
use crate::Result;

impl Tree {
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
