//! File system calls that the standard library lacks.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    ops::Range,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use crate::{
    LockMode,
    vfs::{self, OpenMode},
};

/// The allocation unit that hole punching assumes.
pub const PAGE_BYTES: u64 = 4096;
/// How long a write waits for another process's write.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(120);

const REWRITE_CHUNK_BYTES: u64 = 1 << 20;
const MIN_LOCK_POLL_INTERVAL: Duration = Duration::from_micros(100);
const MAX_LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Creates `directory` and its missing ancestors, and makes each new entry durable.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    if directory.as_os_str().is_empty() || vfs::is_dir(directory) {
        return Ok(());
    }
    if let Some(parent) = directory.parent() {
        create_directory(parent)?;
    }
    match vfs::create_dir(directory) {
        Err(_) if vfs::is_dir(directory) => {}
        result => result?,
    }
    sync_parent(directory)
}

/// Creates the file at `path`, which must not exist, with `mode` and `content`. Its name is not durable yet.
pub fn write_new_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let mut file = vfs::File::open_with(path, OpenMode::CreateNew(mode))?;
    file.write_all(content)?;
    file.sync_all()
}

/// Creates or replaces the file at `path` atomically and durably. Calls for one `path` must not overlap.
pub fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    // A crash may have left one. If it cannot be removed, creating it fails.
    let _ = vfs::remove_file(&temporary_path);
    write_new_file(&temporary_path, content, mode)?;
    vfs::rename(&temporary_path, path)?;
    sync_parent(path)
}

/// Makes the directory entry of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| *parent != Path::new(""));
    vfs::sync_directory(parent.unwrap_or(Path::new(".")))
}

/// Makes the entry of `path` and those of all its ancestors durable.
///
/// Call it before first relying on a directory that another process may have created and died before it synced.
pub fn sync_ancestors(path: &Path) -> io::Result<()> {
    for ancestor in vfs::canonicalize(path)?
        .ancestors()
        .filter(|ancestor| ancestor.parent().is_some())
    {
        match sync_parent(ancestor) {
            // This user's processes created nothing in such a directory.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::PermissionDenied
                        | io::ErrorKind::ReadOnlyFilesystem
                        | io::ErrorKind::InvalidInput
                ) =>
            {
                break;
            }
            result => result?,
        }
    }
    Ok(())
}

/// Writes `range` of `file` again with the same bytes, so that the next fsync covers it.
///
/// A failed fsync leaves its pages readable but marked clean, and later fsyncs skip them.
pub fn rewrite_range(file: &dyn vfs::FileHandle, range: Range<u64>) -> io::Result<()> {
    for start in range.clone().step_by(REWRITE_CHUNK_BYTES as usize) {
        let mut chunk = vec![0; REWRITE_CHUNK_BYTES.min(range.end - start) as usize];
        file.read_exact_at(&mut chunk, start)?;
        file.write_all_at(&chunk, start)?;
    }
    Ok(())
}

/// The space of one file system.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// The bytes that an unprivileged process can still write.
    pub free_bytes: u64,
    /// The capacity.
    pub total_bytes: u64,
}

impl DiskSpace {
    /// Measures the file system of `path`. One that reports no size, as some network and FUSE file
    /// systems do, counts as empty and very large.
    pub fn measure(path: &Path) -> io::Result<Self> {
        const UNKNOWN_BYTES: u64 = 1 << 50;
        let (free_bytes, total_bytes) = match vfs::measure_disk(path)? {
            (_, 0) => (UNKNOWN_BYTES, UNKNOWN_BYTES),
            space => space,
        };
        Ok(Self {
            free_bytes,
            total_bytes,
        })
    }

    /// Returns the free space that file content leaves by default: 256 MiB, or 5% of a smaller disk.
    pub fn get_reserve_bytes(&self) -> u64 {
        (self.total_bytes / 20).min(256 << 20)
    }
}

/// Opens `path` for reading and writing, and creates it if it is absent.
pub fn open_or_create(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).truncate(false);
    options.open(path)
}

/// An exclusive lock of a file. It unlocks explicitly, since a child process that is being spawned
/// briefly shares the descriptor and would otherwise extend the lock.
#[derive(Debug)]
pub struct LockedFile(pub File);

impl LockedFile {
    /// Opens or creates `path`, and waits up to `LOCK_TIMEOUT` for its lock.
    pub fn acquire(path: &Path) -> io::Result<Self> {
        Self::try_acquire(path, LOCK_TIMEOUT)?.ok_or_else(create_lock_error)
    }

    /// Opens or creates `path`, and returns its lock, or `None` if it is still taken after `timeout`.
    pub fn try_acquire(path: &Path, timeout: Duration) -> io::Result<Option<Self>> {
        let file = open_or_create(path)?;
        Ok(wait_for_lock(&file, timeout)?.then(|| Self(file)))
    }
}

/// Takes the exclusive lock of `file`, or returns false if it is still taken after `timeout`.
pub(crate) fn wait_for_lock(file: &dyn vfs::FileHandle, timeout: Duration) -> io::Result<bool> {
    let start = Instant::now();
    while !file.try_lock(LockMode::Exclusive)? {
        if start.elapsed() >= timeout {
            return Ok(false);
        }
        thread::sleep((start.elapsed() / 8).clamp(MIN_LOCK_POLL_INTERVAL, MAX_LOCK_POLL_INTERVAL));
    }
    Ok(true)
}

pub(crate) fn create_lock_error() -> io::Error {
    let message = format!("another process has held the lock for {LOCK_TIMEOUT:?}");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        // Closing the descriptor also unlocks.
        let _ = crate::unlock_file(&self.0);
    }
}

/// Drops the clean pages some way behind `range`, which a long sequential read or write has just
/// covered. The stream then reuses a few pages, and evicts nothing else from the page cache.
/// See `journal/working-directory.md`.
pub fn release_cache_behind(file: &dyn vfs::FileHandle, range: Range<u64>) {
    const STEP_BYTES: u64 = 8 << 20;
    const KEPT_BYTES: u64 = 16 << 20;
    const REVISITED_BYTES: u64 = 64 << 20;
    let boundary = range.end - range.end % STEP_BYTES;
    if boundary > range.start {
        file.release_cache(
            range.start.saturating_sub(REVISITED_BYTES)..boundary.saturating_sub(KEPT_BYTES),
        );
    }
}
