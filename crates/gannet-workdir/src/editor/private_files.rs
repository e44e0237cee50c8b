//! Uploads that are stored for their client and not committed: lock and backup files, and the parts of an
//! incomplete shapefile.
//!
//! Any of them may have the content of a purged version. Their directory is named after the number of purges,
//! so the next purge hides them at once, and [`FileManager::erase_purged_private_files`] deletes them.

use std::{
    io::{self, Seek},
    path::PathBuf,
};

use gannet_local::LocalRepository;
use gannet_model::TreePath;
use gannet_platform::vfs::{self as fs, File, TemporaryFile};
use gannet_store::filesystem::create_directory;

use super::{Editor, EditorFile, Upload, get_editors_directory};
use crate::{FileManager, Result, WorkdirError};

const DIRECTORY_NAME: &str = "files";

impl Editor {
    /// Returns the private files at or below `prefix`.
    pub(super) fn list_private_files(&self, prefix: Option<&TreePath>) -> Result<Vec<EditorFile>> {
        let mut files = Vec::new();
        for file in self.state.list_private_files(prefix)? {
            files.extend(fs::exists(self.get_private_path(&file)?).then_some(file));
        }
        Ok(files)
    }

    pub(super) fn find_private_file(&self, path: &TreePath) -> Result<Option<EditorFile>> {
        let files = self.list_private_files(Some(path))?;
        Ok(files.into_iter().find(|file| file.path == *path))
    }

    pub(super) fn open_private_file(&self, file: &EditorFile) -> Result<File> {
        let path = self.get_private_path(file)?;
        File::open(&path).map_err(WorkdirError::from_io("open", &path))
    }

    /// Stores `upload` durably at `path`.
    pub(super) fn store_private_file(&self, path: &TreePath, upload: &Upload) -> Result<()> {
        let file = EditorFile {
            path: path.clone(),
            size: upload.size,
            mtime_ns: upload.mtime_ns,
            digest: upload.digest,
            entry: None,
        };
        let (directory, stored_path, replaced) = (
            get_directory(&self.repository, self.id)?,
            self.get_private_path(&file)?,
            self.find_private_file(path)?,
        );
        let write_file = || {
            create_directory(&directory)?;
            let (output, mut input) = (TemporaryFile::new_in(&directory)?, &upload.file);
            input.rewind()?;
            io::copy(&mut input, &mut output.as_file())?;
            output.as_file().sync_all()?;
            output.persist(&stored_path)?;
            fs::sync_directory(&directory)
        };
        write_file().map_err(WorkdirError::from_io("write", &stored_path))?;
        self.state.add_private_file(&file)?;
        self.delete_contents(replaced.filter(|replaced| replaced.digest != file.digest))
    }

    /// Removes the private files at or below `prefix`.
    pub(super) fn remove_private_files(&self, prefix: &TreePath) -> Result<()> {
        let files = self.state.list_private_files(Some(prefix))?;
        if !files.is_empty() {
            self.state.remove_private_files(prefix)?;
        }
        self.delete_contents(files)
    }

    fn delete_contents(&self, files: impl IntoIterator<Item = EditorFile>) -> Result<()> {
        for file in files {
            // A file without a row is never read, and goes with the next purge or with the editor.
            let _ = fs::remove_file(self.get_private_path(&file)?);
        }
        Ok(())
    }

    fn get_private_path(&self, file: &EditorFile) -> Result<PathBuf> {
        let name = blake3::keyed_hash(&file.digest, file.path.as_bytes()).to_hex();
        Ok(get_directory(&self.repository, self.id)?.join(name.as_str()))
    }
}

impl FileManager<'_> {
    /// Deletes the private files that all editors stored before the last purge.
    pub(crate) fn erase_purged_private_files(&self) -> Result<()> {
        let purge_count = self.repository.get_state()?.count_purge_records();
        let parent = get_editors_directory(self.repository).join(DIRECTORY_NAME);
        if purge_count == 0 || !fs::exists(&parent) {
            return Ok(());
        }
        for path in (0..purge_count).map(|count| parent.join(count.to_string())) {
            if fs::exists(&path) {
                fs::remove_dir_all(&path).map_err(WorkdirError::from_io("remove", &path))?;
            }
        }
        Ok(())
    }
}

/// Returns the directory of the private files of the editor `id`.
pub(super) fn get_directory(repository: &LocalRepository, id: u64) -> Result<PathBuf> {
    let purge_count = repository.get_state()?.count_purge_records();
    let parent = get_editors_directory(repository).join(DIRECTORY_NAME);
    Ok(parent
        .join(purge_count.to_string())
        .join(format!("{id:016x}")))
}
