//! Gives a tree the bases of the working files, which decide the names of concurrent versions.

use std::cell::{OnceCell, RefCell};

use gannet_local::{
    AuthorIndex, BaseSource, FileEntry, HeldFile, LocalError, LocalRepository, Tree,
};
use gannet_model::{Base, TreePath, VersionRef};
use gannet_workdir_rules::VersionGraph;

use super::Workdir;
use crate::{FileManager, ManageFiles, Result, merge::Outcomes};

/// The [`BaseSource`] of this device. It opens nothing until a path is in conflict.
pub(crate) struct DeviceBases<'a> {
    repository: &'a LocalRepository,
    /// `None` stands for the repository's configured working directory.
    workdir: Option<&'a Workdir>,
    configured: OnceCell<Option<Workdir>>,
    authors: RefCell<Option<AuthorIndex<'a>>>,
    /// It is read before `outcomes`.
    view_revision: OnceCell<Option<u64>>,
    outcomes: OnceCell<std::sync::Arc<Outcomes>>,
}

impl<'a> FileManager<'a> {
    pub(crate) fn create_base_source(&self) -> DeviceBases<'a> {
        DeviceBases {
            repository: self.repository,
            workdir: None,
            configured: OnceCell::new(),
            authors: RefCell::new(None),
            view_revision: OnceCell::new(),
            outcomes: OnceCell::new(),
        }
    }
}

impl Workdir {
    /// Returns the current tree, with the names that follow from this directory's records.
    pub(super) fn get_tree(&self) -> Result<Tree> {
        let mut tree = self.repository.get_tree()?;
        tree.assign_names(Some(&self.create_base_source()))?;
        Ok(tree)
    }

    pub(super) fn create_base_source(&self) -> DeviceBases<'_> {
        DeviceBases {
            workdir: Some(self),
            ..self.repository.manage_files().create_base_source()
        }
    }
}

impl DeviceBases<'_> {
    fn get_outcomes(&self) -> &Outcomes {
        self.get_view_revision();
        self.outcomes
            .get_or_init(|| Outcomes::read(self.repository))
    }
}

impl BaseSource for DeviceBases<'_> {
    fn get_held_file(&self, path: &TreePath) -> Result<Option<HeldFile>, LocalError> {
        let record = match self.workdir {
            Some(workdir) => workdir.state.get_record(path)?,
            // The history stays readable while the directory is unmounted or its state is damaged.
            None => (self.configured)
                .get_or_init(|| Workdir::open_configured(self.repository).ok().flatten())
                .as_ref()
                .and_then(|workdir| workdir.state.get_record(path).ok()?),
        };
        Ok(record.map(|record| HeldFile {
            base: record.base,
            content: record.content,
            size: record.stat.size,
            executable: record.executable,
        }))
    }

    fn find_view(&self, path: &TreePath, live: &[VersionRef]) -> Option<HeldFile> {
        (self.repository.manage_files()).find_current_view(self.get_outcomes(), path, live)
    }

    fn find_final_view(&self, path: &TreePath, live: &[VersionRef]) -> Option<HeldFile> {
        (self.repository.manage_files()).find_final_view(self.get_outcomes(), path, live)
    }

    fn get_view_revision(&self) -> Option<u64> {
        *self
            .view_revision
            .get_or_init(|| Outcomes::read_revision(self.repository))
    }

    fn is_merge_refused(&self, path: &TreePath, live: &[VersionRef]) -> bool {
        (self.get_outcomes().find_outcome(path, live))
            .is_some_and(|outcome| outcome.refusal.is_some())
    }

    fn is_own_version(&self, entry: &FileEntry) -> Result<bool, LocalError> {
        let mut slot = self.authors.borrow_mut();
        let authors = slot
            .take()
            .map_or_else(|| self.repository.create_author_index(), Ok)?;
        let authors = slot.insert(authors);
        Ok(authors.get_author(entry)? == authors.get_own_key())
    }

    fn load_version_graph(&self, tree: &Tree, base: &Base) -> Result<VersionGraph, LocalError> {
        self.repository.load_version_graph(tree, base)
    }
}
