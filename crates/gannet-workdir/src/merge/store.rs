//! The directory in the device's home that caches a repository's merges. All of it can be computed again.

// The views are in the home, where `gannet-merge` also opens them.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use gannet_core::OperationId;
use gannet_local::{
    LocalRepository,
    home::{acquire_lock, read_json_file},
    tree::compute_view_token,
};
use gannet_merge::PagedFile;
use gannet_model::Base;
use gannet_platform::{Directory, Flush, FlushRequest, is_absent};
use gannet_store::filesystem::{DiskSpace, LockedFile};
use serde::{Serialize, de::DeserializeOwned};

use super::automatic::OUTCOMES_NAME;
use crate::{Result, WorkdirError};

pub(crate) const VIEWS_EXTENSION: &str = "views";
/// The content of views, by token.
const CONTENT_DIRECTORY: &str = "content";
/// Small values, one JSON file each.
const CACHE_DIRECTORY: &str = "cache";
/// For each large database, the file of which its views are patches.
const REFERENCE_DIRECTORY: &str = "references";
/// A cached value: a random number that each change of the views or the outcomes replaces. It is absent during that change.
const REVISION_NAME: &str = "revision";
/// A cached value: the number of purges whose content no reference has.
const PURGE_COUNT_NAME: &str = "purge-count";
/// A reference that no view needs is removed after this time without a merge.
const MAX_REFERENCE_AGE: Duration = Duration::from_secs(14 * 24 * 3600);
const TEMPORARY_DIRECTORY: &str = "temporary";
const MAX_CACHED_AGE: Duration = Duration::from_secs(200 * 24 * 3600);

/// Read access, which needs no lock.
pub(super) struct ViewDirectory(PathBuf);

/// Exclusive access. Whoever also needs the repository's writer takes that first.
pub(super) struct ViewStore {
    pub directory: ViewDirectory,
    /// It is empty at first, and is emptied with the lock.
    pub temporary_directory: PathBuf,
    has_ended_revision: AtomicBool,
    _lock: LockedFile,
}

/// The cached values without which a working file that holds a view would need its merge again. Retention
/// may release what it was merged from, so they are durable before a file holds it.
pub(crate) struct ViewDescriptions {
    directory_path: PathBuf,
    names: Vec<String>,
}

impl ViewDescriptions {
    /// Lists those of the views of `bases`.
    pub fn new<'a>(repository: &LocalRepository, bases: impl Iterator<Item = &'a Base>) -> Self {
        let mut names = Vec::from_iter(bases.map(|base| compute_view_token(base).to_string()));
        names.extend((!names.is_empty()).then(|| OUTCOMES_NAME.to_owned()));
        Self {
            directory_path: ViewDirectory::new(repository).0.join(CACHE_DIRECTORY),
            names,
        }
    }

    /// Returns the number of files and directories to flush.
    pub fn count_files(&self) -> usize {
        self.names.len() + usize::from(!self.names.is_empty())
    }

    /// Makes those that exist durable.
    pub fn sync(&self) -> Result<()> {
        self.use_directory(|directory| {
            let flush = FlushRequest::new(directory, self.count_files()).wait();
            self.sync_files(directory, &flush)?;
            flush.finish()
        })
    }

    /// Like [`Self::sync`], as a part of `flush`.
    pub fn sync_with(&self, flush: &Flush) -> Result<()> {
        self.use_directory(|directory| self.sync_files(directory, flush))
    }

    fn use_directory(&self, action: impl FnOnce(&Directory) -> io::Result<()>) -> Result<()> {
        if self.names.is_empty() {
            return Ok(());
        }
        (Directory::open(&self.directory_path).and_then(|directory| action(&directory)))
            .map_err(WorkdirError::from_io("sync", &self.directory_path))
    }

    fn sync_files(&self, directory: &Directory, flush: &Flush) -> io::Result<()> {
        for name in (self.names.iter()).filter(|_| !flush.cover_directory(directory)) {
            match directory.open_file(name) {
                Err(error) if is_absent(&error) => {}
                file => flush.sync_read_only_file(&file?.0)?,
            }
        }
        flush.sync_directory(directory)
    }
}

impl ViewDirectory {
    pub fn new(repository: &LocalRepository) -> Self {
        let layout = repository.get_device().get_layout();
        Self(layout.get_repository_path(&repository.get_id(), VIEWS_EXTENSION))
    }

    pub fn lock(self) -> Result<ViewStore> {
        let lock = acquire_lock(&self.0.join("lock"))?;
        let temporary_directory = self.0.join(TEMPORARY_DIRECTORY);
        // It has entries only after a crash.
        empty_directory(&temporary_directory);
        for path in
            [CONTENT_DIRECTORY, CACHE_DIRECTORY, TEMPORARY_DIRECTORY].map(|name| self.0.join(name))
        {
            fs::create_dir_all(&path).map_err(WorkdirError::from_io("create", &path))?;
        }
        Ok(ViewStore {
            directory: self,
            temporary_directory,
            has_ended_revision: AtomicBool::new(false),
            _lock: lock,
        })
    }

    /// Returns a value that changes with the directory's content, unless that may be changing.
    pub fn read_revision(&self) -> Option<u64> {
        self.read_cached(REVISION_NAME)
    }

    pub fn get_content_path(&self, token: &OperationId) -> PathBuf {
        self.0.join(CONTENT_DIRECTORY).join(token.to_string())
    }

    /// Returns the tokens of the views whose content is stored.
    pub fn list_tokens(&self) -> Vec<OperationId> {
        let entries = self.iter_entries(CONTENT_DIRECTORY);
        entries
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
            .collect()
    }

    /// Returns the tokens that start with `digits`, of the views that were computed on this device.
    pub fn find_tokens(&self, digits: &str) -> Vec<OperationId> {
        let names = (self.iter_entries(CACHE_DIRECTORY))
            .filter_map(|entry| entry.file_name().into_string().ok());
        (names.filter(|name| name.starts_with(digits)))
            .filter_map(|name| name.parse().ok())
            .collect()
    }

    /// Returns `None` if the value `name` is absent or damaged.
    pub fn read_cached<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        self.try_read_cached(name).ok()?
    }

    /// Like [`Self::read_cached`], but it fails if a system call does.
    pub fn try_read_cached<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        match read_json_file(&self.0.join(CACHE_DIRECTORY).join(name))
            .map_err(crate::WorkdirError::from)
        {
            Err(error) if !error.is_system_failure() => Ok(None),
            result => result,
        }
    }

    /// Removes the references that are old or precede a purge. With `is_compact`, it keeps only those that a view needs.
    pub fn prune_references(
        self,
        repository: &LocalRepository,
        is_compact: impl FnOnce() -> Result<bool>,
    ) -> Result<()> {
        let directory = self.0.join(REFERENCE_DIRECTORY);
        if !directory.exists() {
            return Ok(());
        }
        let releases = repository
            .get_state()?
            .list_releases(repository.get_history()?)?;
        let purge_count = (releases
            .iter()
            .filter(|release| release.kind == gannet_core::PURGE))
        .count();
        if self.read_cached(PURGE_COUNT_NAME).unwrap_or(0) != purge_count {
            let store = self.lock()?;
            store.end_revision()?;
            store
                .erase_references()
                .map_err(WorkdirError::from_io("remove", &directory))?;
            return store.write_cached(PURGE_COUNT_NAME, &purge_count);
        }
        let is_compact = is_compact()?;
        let is_unneeded = |metadata: fs::Metadata| {
            let age = metadata
                .modified()
                .ok()
                .and_then(|time| time.elapsed().ok());
            gannet_platform::get_link_count(&metadata) <= 1
                && (is_compact || age > Some(MAX_REFERENCE_AGE))
        };
        let paths = self
            .iter_entries(REFERENCE_DIRECTORY)
            .map(|entry| entry.path());
        let paths = Vec::from_iter(paths.filter(|path| path.metadata().is_ok_and(is_unneeded)));
        if !paths.is_empty() {
            let _store = self.lock()?;
            // The next call tries again.
            paths.iter().for_each(|path| _ = fs::remove_file(path));
        }
        Ok(())
    }

    fn iter_entries(&self, name: &str) -> impl Iterator<Item = fs::DirEntry> {
        fs::read_dir(self.0.join(name))
            .into_iter()
            .flatten()
            .flatten()
    }
}

impl ViewStore {
    /// Must precede each change that a process without the lock could otherwise miss.
    pub fn end_revision(&self) -> Result<()> {
        if !self.has_ended_revision.load(Relaxed) {
            let path = self.directory.0.join(CACHE_DIRECTORY).join(REVISION_NAME);
            match fs::remove_file(&path) {
                Err(error) if !is_absent(&error) => {
                    return Err(WorkdirError::from_io("remove", &path)(error));
                }
                _ => self.has_ended_revision.store(true, Relaxed),
            }
        }
        Ok(())
    }

    /// Replaces the value `name`, without a flush. What power loss leaves of it is no JSON, and counts as absent.
    pub fn write_cached(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.end_revision()?;
        self.write_value(name, value)
    }

    /// Like [`Self::write_cached`], for a value that is read only under the lock.
    pub fn write_value(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let bytes = serde_json::to_vec(value).expect("every key is a string");
        let (temporary_path, path) = (
            self.temporary_directory.join("cached"),
            self.directory.0.join(CACHE_DIRECTORY).join(name),
        );
        (gannet_platform::create_new_file(&temporary_path, 0o600))
            .and_then(|mut file| file.write_all(&bytes))
            .and_then(|()| gannet_platform::rename_file(&temporary_path, &path))
            .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
            .map_err(WorkdirError::from_io("write", &path))
    }

    /// Removes the content of the views `tokens`, and the cached values above their maximum age.
    pub fn remove_views(&self, tokens: &[OperationId]) {
        let is_expired = |entry: &fs::DirEntry| {
            let modified = entry.metadata().and_then(|metadata| metadata.modified());
            modified.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > MAX_CACHED_AGE))
                && !self
                    .directory
                    .0
                    .join(CONTENT_DIRECTORY)
                    .join(entry.file_name())
                    .exists()
        };
        let expired = self
            .directory
            .iter_entries(CACHE_DIRECTORY)
            .filter(is_expired);
        let contents = tokens
            .iter()
            .map(|token| self.directory.get_content_path(token));
        // The next call tries again.
        (contents.chain(expired.map(|entry| entry.path())))
            .for_each(|path| _ = PagedFile::remove(&path));
    }

    /// Returns where the merges of `path` keep their reference, and notes that it is in use.
    pub fn prepare_reference(&self, path: &str) -> io::Result<PathBuf> {
        let directory = self.directory.0.join(REFERENCE_DIRECTORY);
        fs::create_dir_all(&directory)?;
        let reference_path = directory.join(format!(
            "{:x}",
            xxhash_rust::xxh3::xxh3_128(path.as_bytes())
        ));
        // It may not exist yet.
        let _ = (fs::File::options().write(true).open(&reference_path))
            .and_then(|file| file.set_modified(SystemTime::now()));
        Ok(reference_path)
    }

    /// Turns each view that is a patch into a whole file, and removes the references, which may have purged content.
    fn erase_references(&self) -> io::Result<()> {
        let expanded_path = self.temporary_directory.join("expanded");
        for path in self
            .directory
            .iter_entries(CONTENT_DIRECTORY)
            .map(|entry| entry.path())
            .filter(|path| path.is_dir())
        {
            // After a failure, such as on a full disk, the view is merged again.
            let is_expanded = PagedFile::open(&path)
                .and_then(|view| view.save(&expanded_path))
                .is_ok();
            PagedFile::remove(&path)?;
            if is_expanded {
                fs::rename(&expanded_path, &path)?;
            }
        }
        fs::remove_dir_all(self.directory.0.join(REFERENCE_DIRECTORY))
    }

    /// Fails unless `required_bytes` fit on the disk beside its reserve.
    pub fn check_space(&self, required_bytes: u64) -> io::Result<()> {
        let space = DiskSpace::measure(&self.temporary_directory)?;
        match required_bytes <= space.free_bytes.saturating_sub(space.get_reserve_bytes()) {
            true => Ok(()),
            false => Err(io::Error::new(
                io::ErrorKind::StorageFull,
                format!("the merge needs {required_bytes} bytes of free disk space"),
            )),
        }
    }
}

impl Drop for ViewStore {
    fn drop(&mut self) {
        if *self.has_ended_revision.get_mut() || self.directory.read_revision().is_none() {
            // Without it, no process keeps what it has read.
            let _ = self.write_value(
                REVISION_NAME,
                &u64::from_le_bytes(gannet_core::generate_random()),
            );
        }
        empty_directory(&self.temporary_directory);
    }
}

/// The next lock tries again whatever it cannot remove.
fn empty_directory(path: &Path) {
    for entry in fs::read_dir(path).into_iter().flatten().flatten() {
        let _ = PagedFile::remove(&entry.path());
    }
}
