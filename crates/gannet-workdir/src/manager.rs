//! The handle for calls on a repository's files, with or without a working directory.

use std::collections::BTreeMap;

use gannet_local::{BaseSource, LocalError, LocalRepository, WorkdirHooks};
use gannet_model::{Edit, TreePath};

/// Selects, evicts, restores, compares and merges the files of one repository.
#[derive(Clone, Copy, Debug)]
pub struct FileManager<'a> {
    pub(crate) repository: &'a LocalRepository,
}

/// Adds this crate's calls to [`LocalRepository`].
pub trait ManageFiles {
    /// Returns the handle for calls on the repository's files.
    fn manage_files(&self) -> FileManager<'_>;
}

impl ManageFiles for LocalRepository {
    fn manage_files(&self) -> FileManager<'_> {
        FileManager { repository: self }
    }
}

/// The hooks with which every [`gannet_local::LocalDevice`] is opened.
pub struct FileHooks;

impl WorkdirHooks for FileHooks {
    fn create_base_source<'a>(
        &self,
        repository: &'a LocalRepository,
    ) -> Option<Box<dyn BaseSource + 'a>> {
        Some(Box::new(repository.manage_files().create_base_source()))
    }

    fn derive_lineages(
        &self,
        repository: &LocalRepository,
        edits: &[Edit],
    ) -> Result<BTreeMap<TreePath, Vec<u8>>, LocalError> {
        repository.manage_files().derive_lineages(edits)
    }
}
