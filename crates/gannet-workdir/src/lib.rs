//! A directory of ordinary files that mirrors a repository's tree. `docs/files.md` describes its behavior.
//!
//! Each tracked file has a record of the version that it is based on. A commit turns differences
//! between files and records into operations, and a checkout turns differences between records and
//! the tree into files. The records live in the directory's own `.gannet/`, so the two are backed
//! up, restored and unmounted together.

mod access_times;
mod adoption;
mod bases;
mod block_eviction;
mod capabilities;
mod checkout;
mod commit;
mod commit_recovery;
mod content_requests;
mod custody;
mod database;
mod deletion_burst;
mod deletions;
mod destination;
mod directories;
mod displaced_files;
mod durability;
pub mod editor;
mod equal_content;
mod error;
mod evict;
mod examine;
mod file_sets;
mod file_use;
mod filesystem;
#[cfg(fuzzing)]
pub mod fuzzing;
mod ignore;
mod install;
mod intermediate;
mod invalid_versions;
mod keep_both;
mod leave;
mod manager;
mod merge;
mod merge_recovery;
mod notices;
mod omitted;
mod plain_files;
mod plan;
mod priorities;
mod rebuild;
mod received_renames;
mod record;
mod renames;
mod repair;
mod resolve;
mod restore;
mod saves;
mod scanner;
mod scope;
mod selection;
mod serialization;
mod skipped;
mod space;
mod spellings;
mod staged_output;
mod state;
mod status;
#[cfg(test)]
mod tests;
mod text;
mod timestamps;
mod unread_links;
mod update_changes;
mod upgrade;
mod versions;
mod wants;

use std::{
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use gannet_core::RepositoryId;
use gannet_platform::vfs::{self as fs, LockedFile};
use gannet_store::filesystem::{create_directory, replace_file};

pub use self::{
    checkout::{BlockedFile, CheckoutReport},
    commit::{CommitOptions, CommitReport, LostBasePolicy},
    database::{
        SideFile, SideFileProblem, SourceFile, declare_foreign_sqlite, is_database_size,
        split_side_file_path,
    },
    deletion_burst::HeldDeletion,
    deletions::LastDeletion,
    error::{Result, WorkdirError},
    evict::{EvictOptions, EvictReport},
    ignore::{IGNORE_FILE_NAME, LOCAL_IGNORE_FILE_NAME},
    manager::{FileHooks, FileManager, ManageFiles},
    merge::{
        Alternative, CellChange, ComparedFile, ConflictDetails, ConflictKind, Difference,
        MAX_MERGED_BYTES, MERGE_FILE_NAME, MergeChoices, MergeError, RowChange, RowChangeKind,
        RowConflict, ToolFiles, has_rows,
    },
    notices::Notice,
    plan::FeedMode,
    priorities::{ContentRequests, Priorities, PriorityRule},
    restore::RestoreReport,
    scope::Scope,
    selection::{Selection, SelectionRule},
    skipped::{SkipReason, SkippedPath},
    state::RecordCursor,
    status::{ChangeKind, FileState, PendingFiles, UncommittedChange, UncommittedChanges},
};
use gannet_local::LocalRepository;
use gannet_model::STATE_DIRECTORY_NAME;

use self::{
    filesystem::{Directory, Node},
    install::Installer,
    state::State,
};

const MARKER_FILE_NAME: &str = "repository";
const MARKER_PREFIX: &str = "gannet working directory 1\n";
const LOCK_FILE_NAME: &str = "lock";
const STATE_FILE_NAME: &str = "state.sqlite";
/// How long a command waits for another one that is changing the same working directory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1800);

/// An open working directory. Any number of threads and processes may have it open at once.
pub struct Workdir {
    repository: LocalRepository,
    root_path: PathBuf,
    root: Directory,
    state_directory: Directory,
    state: State,
    /// The device's home relative to the root, if it is inside. It holds secrets and is never synced.
    home_path: Option<String>,
    /// Whether the file system records reads, once that was probed.
    has_access_times: std::sync::OnceLock<bool>,
    /// Whether the file system stores ctimes, once that was probed.
    has_change_times: std::sync::OnceLock<bool>,
    deferred_updates: file_use::DeferredUpdates,
    staged_changes: update_changes::StagedChanges,
    running_checkout: received_renames::RunningCheckout,
    _flush_sharing: gannet_platform::FlushSharing,
}

/// How much file content a commit has read or a checkout has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileProgress {
    /// The bytes processed so far.
    pub done_bytes: u64,
    /// The bytes that the call expects to process.
    pub total_bytes: u64,
}

/// Receives progress, from any thread.
pub type ProgressCallback<'a> = &'a (dyn Fn(FileProgress) + Sync);

impl Workdir {
    /// Makes `root` a working directory of `repository`, creating it if necessary. Files already
    /// there are kept, and the next commit adds them.
    pub fn create(repository: &impl AsRef<LocalRepository>, root: &Path) -> Result<Self> {
        let repository = repository.as_ref();
        let state_path = root.join(STATE_DIRECTORY_NAME);
        if Self::read_marker(root)?.is_none() {
            write_marker(&state_path, &repository.get_id())
                .map_err(WorkdirError::from_io("create", &state_path))?;
        }
        Self::open(repository, root)
    }

    /// Opens the working directory at `root`, which must have the marker of `repository`.
    pub fn open(repository: &impl AsRef<LocalRepository>, root: &Path) -> Result<Self> {
        let repository = repository.as_ref();
        let expected = repository.get_id();
        match Self::read_marker(root)? {
            None => return Err(WorkdirError::MissingMarker { root: root.into() }),
            Some(actual) if actual != expected => {
                return Err(WorkdirError::WrongRepository {
                    root: root.into(),
                    expected,
                    actual,
                });
            }
            Some(_) => {}
        }
        let root_path = fs::canonicalize(root).map_err(WorkdirError::from_io("resolve", root))?;
        let state_path = root_path.join(STATE_DIRECTORY_NAME);
        let root =
            Directory::open(&root_path).map_err(WorkdirError::from_io("open", &root_path))?;
        // Staged files, snapshots and unread links lack the protection of their own directories. FAT has no modes.
        let _ = fs::restrict_directory(&state_path);
        let home = fs::canonicalize(repository.get_device().get_home()).ok();
        let home_path = home.and_then(|home| {
            gannet_platform::format_relative_path(home.strip_prefix(&root_path).ok()?)
        });
        Ok(Self {
            repository: repository.clone(),
            state_directory: root
                .open_child(STATE_DIRECTORY_NAME)
                .map_err(WorkdirError::from_io("open", &state_path))?,
            state: State::open(&state_path.join(STATE_FILE_NAME))?,
            _flush_sharing: gannet_platform::FlushSharing::start(root.as_handle()),
            root,
            root_path,
            home_path,
            has_access_times: Default::default(),
            has_change_times: Default::default(),
            deferred_updates: Default::default(),
            staged_changes: Default::default(),
            running_checkout: Default::default(),
        })
    }

    /// Opens the working directory that `repository` is configured with, if it has one.
    pub fn open_configured(repository: &impl AsRef<LocalRepository>) -> Result<Option<Self>> {
        let repository = repository.as_ref();
        let root = repository.get_config()?.working_directory;
        root.map(|root| Self::open(repository, &root)).transpose()
    }

    /// Returns the root and the repository of the working directory that contains `start`.
    pub fn find_root(start: &Path) -> Result<Option<(PathBuf, RepositoryId)>> {
        let start = fs::canonicalize(start).map_err(WorkdirError::from_io("resolve", start))?;
        for root in start.ancestors() {
            if let Some(repository) = Self::read_marker(root)? {
                return Ok(Some((root.to_owned(), repository)));
            }
        }
        Ok(None)
    }

    /// Returns the repository of which `root` itself is a working directory, if it is one.
    pub fn read_marker(root: &Path) -> Result<Option<RepositoryId>> {
        let path = root.join(STATE_DIRECTORY_NAME).join(MARKER_FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if filesystem::is_absent(&error) => return Ok(None),
            result => result.map_err(WorkdirError::from_io("read", &path))?,
        };
        let repository = String::from_utf8_lossy(&bytes)
            .strip_prefix(MARKER_PREFIX)
            .and_then(|id| id.parse().ok());
        Ok(Some(
            repository.ok_or(WorkdirError::InvalidMarker { path })?,
        ))
    }

    /// Makes `root` an ordinary directory again. Its files stay.
    pub fn remove_marker(root: &Path) -> Result<()> {
        let path = root.join(STATE_DIRECTORY_NAME).join(MARKER_FILE_NAME);
        fs::remove_file(&path).map_err(WorkdirError::from_io("remove", &path))
    }

    /// Returns the absolute path of the directory.
    pub fn get_root(&self) -> &Path {
        &self.root_path
    }

    /// Returns the repository that the directory mirrors.
    pub fn get_repository(&self) -> &LocalRepository {
        &self.repository
    }

    /// Waits for exclusive use of the directory, and finishes whatever a crash interrupted.
    fn lock(&self) -> Result<Locked<'_>> {
        self.try_lock_for(LOCK_TIMEOUT)?.ok_or_else(|| {
            let (root, timeout_s) = (self.root_path.clone(), LOCK_TIMEOUT.as_secs());
            WorkdirError::Busy { root, timeout_s }
        })
    }

    fn try_lock(&self) -> Result<Option<Locked<'_>>> {
        self.try_lock_for(Duration::ZERO)
    }

    fn try_lock_for(&self, timeout: Duration) -> Result<Option<Locked<'_>>> {
        let path = self
            .root_path
            .join(STATE_DIRECTORY_NAME)
            .join(LOCK_FILE_NAME);
        let lock = LockedFile::try_acquire(&path, timeout);
        // The directory may have gone during the wait, which also explains a failure to lock it.
        self.check_marker()?;
        let Some(lock) = lock.map_err(WorkdirError::from_io("lock", &path))? else {
            return Ok(None);
        };
        let locked = Locked {
            workdir: self,
            installer: Installer::open(self)?,
            lock,
        };
        locked.recover_commit()?;
        locked.refresh_capabilities()?;
        locked.initialize_records()?;
        locked.resume_records()?;
        // A full disk or a lost role must not fail every command. The next lock tries again.
        if let Err(error) = locked.recover_merge() {
            tracing::warn!(%error, "cannot reopen the conflict of an interrupted merge");
        }
        Ok(Some(locked))
    }

    /// Fails if the directory was deleted, moved, unmounted or replaced since it was opened.
    fn check_marker(&self) -> Result<()> {
        let state_path = self.root_path.join(STATE_DIRECTORY_NAME);
        let has_marker = matches!(
            self.state_directory.get_node(MARKER_FILE_NAME),
            Ok(Some(Node::File(_)))
        );
        if has_marker
            && Directory::open(&state_path)
                .is_ok_and(|current| current.is_same(&self.state_directory))
        {
            return Ok(());
        }
        Err(WorkdirError::MissingMarker {
            root: self.root_path.clone(),
        })
    }

    fn describe_io(&self, action: &'static str) -> impl FnOnce(io::Error) -> WorkdirError {
        WorkdirError::from_io(action, &self.root_path)
    }
}

/// Returns the absolute `path` with the symbolic links of its existing ancestors resolved.
pub fn resolve_directory(path: &Path) -> PathBuf {
    let resolve_ancestor = |ancestor: &Path| {
        Some(
            fs::canonicalize(ancestor)
                .ok()?
                .join(path.strip_prefix(ancestor).ok()?),
        )
    };
    path.ancestors()
        .find_map(resolve_ancestor)
        .unwrap_or_else(|| path.to_owned())
        .components()
        .collect()
}

/// Exclusive use of a working directory that has no interrupted work.
struct Locked<'a> {
    workdir: &'a Workdir,
    installer: Installer<'a>,
    lock: LockedFile,
}

impl Locked<'_> {
    fn read_clock_ns(&self) -> Result<i64> {
        (self.lock.0.read_clock_ns())
            .map_err(self.workdir.describe_io("read the file system time of"))
    }
}

/// Sums the progress of parallel workers.
struct ProgressCounter<'a> {
    callback: ProgressCallback<'a>,
    done_bytes: AtomicU64,
    total_bytes: u64,
}

impl Default for ProgressCounter<'_> {
    fn default() -> Self {
        Self::new(&|_| {}, std::iter::empty())
    }
}

impl<'a> ProgressCounter<'a> {
    fn new(callback: ProgressCallback<'a>, sizes: impl Iterator<Item = u64>) -> Self {
        Self {
            callback,
            done_bytes: AtomicU64::new(0),
            total_bytes: sizes.fold(0, u64::saturating_add),
        }
    }

    fn add_bytes(&self, length: u64) {
        let done_bytes = self.done_bytes.fetch_add(length, Ordering::Relaxed) + length;
        (self.callback)(FileProgress {
            done_bytes: done_bytes.min(self.total_bytes),
            total_bytes: self.total_bytes,
        });
    }
}

/// Marks a point between two steps of a commit or a checkout. Tests edit files and crash there.
fn reach_fault_point() -> Result<()> {
    #[cfg(test)]
    tests::run_fault_hook()?;
    Ok(())
}

fn write_marker(state_path: &Path, repository: &RepositoryId) -> io::Result<()> {
    create_directory(state_path)?;
    // Records without a marker belong to an unknown repository.
    for suffix in std::iter::once("").chain(gannet_platform::SQLITE_SIDE_FILE_SUFFIXES) {
        match fs::remove_file(state_path.join(format!("{STATE_FILE_NAME}{suffix}"))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    let marker = format!("{MARKER_PREFIX}{repository}\n");
    replace_file(&state_path.join(MARKER_FILE_NAME), marker.as_bytes(), 0o666)
}
