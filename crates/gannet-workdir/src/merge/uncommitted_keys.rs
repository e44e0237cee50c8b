//! Postpones an update of a database that changes keys which an uncommitted file holds.
//!
//! A merge checks only committed files. After the commit, [`super::held_keys`] has every device ask about that file.

use std::io;

use gannet_merge::{Format, KeyChanges, MergeError, list_named_keys};
use gannet_model::{Base, TreePath};
use gannet_platform::vfs::File;

use super::{
    store::ViewDirectory,
    versions::{PathVersions, to_version_ids},
};
use crate::{ChangeKind, Result, Scope, SourceFile, Workdir, error::CheckoutError, plan::Task};

/// Checks the tasks of one batch, with at most one scan of the working directory.
#[derive(Default)]
pub(crate) struct UncommittedKeyChecker {
    /// The added and modified files whose name or content may have a key.
    paths: Option<Vec<TreePath>>,
}

impl UncommittedKeyChecker {
    /// Returns why the database that `task` updates must stay for now.
    pub fn check_task(&mut self, workdir: &Workdir, task: &Task) -> Result<Option<CheckoutError>> {
        let (Some(record), Some(entry)) = (&task.record, &task.entry) else {
            return Ok(None);
        };
        if self.paths.as_ref().is_some_and(Vec::is_empty) {
            return Ok(None);
        }
        let Some(changes) = workdir.trace_update([&record.base, &entry.base])? else {
            return Ok(None);
        };
        if self.paths.is_none() {
            let mut files = workdir.list_changes(&Scope::all())?.changes;
            files.retain(|file| {
                file.kind != ChangeKind::Deleted
                    && (Format::has_rows(&file.path)
                        || list_named_keys(&file.path).next().is_some())
            });
            self.paths = Some(files.into_iter().map(|file| file.path).collect());
        }
        for path in self.paths.iter().flatten() {
            if changes.affects_name(path)
                || Format::has_rows(path) && workdir.may_have_changed_key(path, &changes)?
            {
                return Ok(Some(CheckoutError::UncommittedKeys(path.clone())));
            }
        }
        Ok(None)
    }
}

impl Workdir {
    /// Returns the keys that the update of a database from `old` to `new` changes, if there are any.
    fn trace_update(&self, [old, new]: [&Base; 2]) -> Result<Option<KeyChanges>> {
        let repository = &self.repository;
        if old.source_path != new.source_path
            || (repository.load_version_graph(&repository.get_tree()?, old)?)
                .is_linear_update(&old.versions, &new.versions)
        {
            return Ok(None);
        }
        let (versions, directory) = (
            PathVersions::load(repository, &old.source_path)?,
            ViewDirectory::new(repository),
        );
        let views = [
            (old, directory.try_read_view(old)?),
            (new, directory.try_read_view(new)?),
        ];
        let files = views.map(|(base, view)| (to_version_ids(&base.versions), view));
        if !(files.iter().flat_map(|(ids, _)| ids)).all(|id| versions.history.0.contains_key(id)) {
            return Ok(None);
        }
        let files = (files.each_ref())
            .map(|(members, view)| (&members[..], view.as_ref().map(|view| &view.lineage)));
        Ok(KeyChanges::trace(&versions.history, files))
    }

    /// Returns whether the working file `path` holds a key of `changes`, or cannot be read now.
    fn may_have_changed_key(&self, path: &TreePath, changes: &KeyChanges) -> Result<bool> {
        let store = ViewDirectory::new(&self.repository).lock()?;
        let copy_path = store.temporary_directory.join("uncommitted");
        let check_copy = || -> Result<bool, MergeError> {
            let source = SourceFile::open(&self.root_path.join(path.as_str()))?;
            store.check_space(source.get_file().metadata()?.len())?;
            let mut copy = File::create(&copy_path)?;
            source.read_content(|input| io::copy(input, &mut copy))??;
            drop(copy);
            changes.affects_file(path, &copy_path)
        };
        Ok(check_copy().unwrap_or(true))
    }
}
