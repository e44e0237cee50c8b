//! The rows in which two versions of a file differ.

use std::{
    io::{self, BufWriter, Seek, Write},
    path::Path,
    time::SystemTime,
};

use gannet_core::OperationId;
use gannet_local::{FileEntry, convert_to_unix_ns};
use gannet_merge::{Difference, Format, MergeError, MergeOptions, SQLITE_MAGIC, VersionId};
use gannet_model::TreePath;
use gannet_platform::vfs::{self as fs, File};
use tempfile::TempDir;

use super::{
    convert_error,
    store::{ViewDirectory, ViewStore},
    versions::PathVersions,
};
use crate::{
    FileManager, Result, Workdir, WorkdirError, database::Database, filesystem::DirectoryCache,
};

/// The newer side of [`LocalRepository::compare_rows`].
#[derive(Clone, Copy)]
pub enum ComparedFile<'a> {
    /// A version or a view.
    Committed(&'a FileEntry),
    /// The working file at the same path.
    Uncommitted(&'a Workdir),
}

impl FileManager<'_> {
    /// Counts the rows in which `new` differs from `old`, and lists up to `max_row_count` of them.
    /// Returns `None` unless they are databases, CSV or TSV files.
    pub fn compare_rows(
        &self,
        old: &FileEntry,
        new: ComparedFile,
        max_row_count: usize,
    ) -> Result<Option<Difference>> {
        let mut head = [0; SQLITE_MAGIC.len()];
        if !Format::has_rows(&old.path)
            && crate::is_database_size(old.size)
            && self.repository.is_content_complete(&old.content)?
        {
            // The call fails once `head` is full, which ends the reading.
            let _ = self.write_content(old, &mut &mut head[..]);
        }
        let format = Format::detect(&old.path, &head);
        if matches!(format, Format::Text(_)) {
            return Ok(None);
        }
        let directory = self.create_temporary_directory()?;
        let [old_path, new_path] = ["old", "new"].map(|name| directory.path().join(name));
        self.write_entry_file(old, &old_path)?;
        match new {
            ComparedFile::Committed(entry) => self.write_entry_file(entry, &new_path)?,
            ComparedFile::Uncommitted(workdir) => {
                let _locked = workdir.lock()?;
                (workdir.copy_consistently(&old.path, &new_path))
                    .map_err(|error| convert_error(&old.path, MergeError::Io(error)))?;
            }
        }
        let difference = format.compute_difference(&old_path, &new_path, max_row_count);
        difference
            .map(Some)
            .map_err(|error| convert_error(&old.path, error))
    }

    /// Like [`Self::compare_rows`], for what `operation` changed in `path`. If it edited a merge, the rows
    /// that were merged are no changes. Also returns `None` if it created the file or wrote no such file.
    pub fn list_changed_rows(
        &self,
        path: &TreePath,
        operation: &OperationId,
        max_row_count: usize,
    ) -> Result<Option<Difference>> {
        let versions = PathVersions::load(self.repository, path)?;
        let Some((id, _)) = (versions.files.iter()).find(|(_, (other, _))| other == operation)
        else {
            return Ok(None);
        };
        let parents = versions.history.0[id].parents.iter().copied();
        let parents = versions.history.select_latest(
            parents
                .filter(|id| versions.files.contains_key(id))
                .collect(),
        );
        let format = versions.detect_format(&[*id]);
        if parents.is_empty() || matches!(format, Format::Text(_)) {
            return Ok(None);
        }
        let store = ViewDirectory::new(self.repository).lock()?;
        let result = versions.compute_difference(&store, format, &parents, *id, max_row_count);
        drop(store);
        if let Err(MergeError::MissingContent(missing)) = &result {
            versions.request_versions(missing)?;
        }
        result.map(Some).map_err(|error| convert_error(path, error))
    }

    /// Creates a directory in the home, which only its owner can read.
    pub(super) fn create_temporary_directory(&self) -> Result<TempDir> {
        let home = self.repository.get_device().get_home();
        std::path::absolute(home)
            .and_then(TempDir::new_in)
            .map_err(WorkdirError::from_io("create a directory in", home))
    }

    /// Creates the file `path` with the content of `entry`.
    pub(super) fn write_entry_file(&self, entry: &FileEntry, path: &Path) -> Result<()> {
        let mut output =
            BufWriter::new(File::create(path).map_err(WorkdirError::from_io("create", path))?);
        self.write_content(entry, &mut output)?;
        output.flush().map_err(WorkdirError::from_io("write", path))
    }
}

impl PathVersions<'_> {
    /// Compares the version `id` with the merge of `parents`, or with the last of them if that is refused.
    fn compute_difference(
        &self,
        store: &ViewStore,
        format: Format,
        parents: &[VersionId],
        id: VersionId,
        max_row_count: usize,
    ) -> Result<Difference, MergeError> {
        let missing = self.list_missing(&[parents, &[id]].concat());
        if !missing.is_empty() {
            return Err(MergeError::MissingContent(missing));
        }
        store.check_space(self.files[&id].1.size.saturating_mul(2))?;
        let [old, new] = ["old", "new"].map(|name| store.temporary_directory.join(name));
        let merged = (parents.len() > 1)
            .then(|| self.merge_heads(store, parents, MergeOptions::AUTOMATIC, &old));
        match merged {
            None | Some(Err(MergeError::Refused(_))) => {
                self.write_file(&parents[parents.len() - 1], &old)?
            }
            Some(result) => drop(result?),
        }
        self.write_file(&id, &new)?;
        format.compute_difference(&old, &new, max_row_count)
    }
}

impl Workdir {
    /// Copies the working file `path` to `output`, and a database with its committed transactions.
    fn copy_consistently(&self, path: &TreePath, output: &Path) -> io::Result<()> {
        let mut directories = DirectoryCache::new(&self.root);
        let (directory, name) = directories.open_parent(path)?;
        let size = fs::symlink_metadata(self.root_path.join(path.as_str()))?.len();
        let copy_file = |mut file: &File, size| {
            file.rewind()?;
            file.copy_to(&File::create(output)?, size).map(drop)
        };
        match Database::open(self, directory, path, size)? {
            Some(database) => database
                .read_snapshot(convert_to_unix_ns(SystemTime::now()), |snapshot| {
                    copy_file(snapshot.file, snapshot.stat.size)
                })?,
            None => copy_file(&directory.open_file(name)?.0, size),
        }
    }
}
