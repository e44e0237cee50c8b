//! What the operating system reveals about other descriptors of a file.

use std::{fs::File, io, os::unix::fs::MetadataExt, path::Path};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};

use crate::{FileUse, WriterKind};

/// The descriptors that [`close_guarded_file`] could not close yet.
static UNCLOSED_FILES: Mutex<Vec<File>> = Mutex::new(Vec::new());

/// Returns whether `file` has other descriptors.
pub fn get_file_use(file: &File) -> FileUse {
    convert_probe(run_exclusively(file, || ()))
}

fn convert_probe(result: io::Result<()>) -> FileUse {
    match result {
        Ok(()) => FileUse::Closed,
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => FileUse::Open,
        Err(_) => FileUse::Unknown,
    }
}

/// Returns whether an SQLite connection is known to have `file` open. On Windows it can know more than
/// [`get_file_use`], but can disturb a connection, so ask only if the answer protects data.
pub fn is_database_open(file: &File) -> bool {
    get_file_use(file) == FileUse::Open
}

/// Runs `action` while `file` has no other descriptor, and makes each `open` of it wait meanwhile.
/// Fails with `WouldBlock` if it has one.
pub fn run_exclusively<T>(file: &File, action: impl FnOnce() -> T) -> io::Result<T> {
    run_with_lease(file, libc::F_WRLCK as _, action)
}

/// Returns whether some process is known to have `file` open for writing or mapped writable.
///
/// The kernel refuses a read lease in exactly that case. It also refuses one on another user's
/// file and on some network file systems, where the answer is `false`.
pub fn has_writer(file: &File) -> bool {
    probe_writer(file) == FileUse::Open
}

/// Like [`has_writer`], but distinguishes "no writer" from "unknown".
pub fn probe_writer(file: &File) -> FileUse {
    convert_probe(run_with_lease(file, libc::F_RDLCK as _, || ()))
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn run_with_lease<T>(file: &File, lease: libc::c_int, action: impl FnOnce() -> T) -> io::Result<T> {
    use std::os::fd::AsRawFd;
    const F_SETSIG: libc::c_int = 10;
    let run_fcntl = |command, argument: libc::c_int| {
        // SAFETY: these commands take one integer, and `file` keeps the descriptor open.
        super::check_status(unsafe { libc::fcntl(file.as_raw_fd(), command, argument) })
    };
    // The default signal for a contended lease, SIGIO, would terminate the process.
    run_fcntl(F_SETSIG, libc::SIGURG)?;
    run_fcntl(libc::F_SETLEASE, lease)?;
    let value = action();
    run_fcntl(libc::F_SETLEASE, libc::F_UNLCK)?;
    Ok(value)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn run_with_lease<T>(_: &File, _: libc::c_int, _: impl FnOnce() -> T) -> io::Result<T> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Returns whether any process, this one included, has a POSIX lock on the byte of `file` at `offset`.
/// Returns `None` if the platform or the file system does not tell.
#[cfg(target_os = "linux")]
pub fn is_byte_locked(file: &File, offset: u64) -> Option<bool> {
    use std::os::fd::AsRawFd;
    // SAFETY: `flock` consists of integers, for which zero is valid.
    let mut lock: libc::flock = unsafe { std::mem::zeroed() };
    (lock.l_type, lock.l_whence) = (libc::F_WRLCK as _, libc::SEEK_SET as _);
    (lock.l_start, lock.l_len) = (offset as _, 1);
    // SAFETY: the command takes a pointer to one `flock`, and `file` keeps the descriptor open.
    let status = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_GETLK, &raw mut lock) };
    super::check_status(status).ok()?;
    Some(lock.l_type != libc::F_UNLCK as libc::c_short)
}

/// Returns `None`, since the platform does not report the locks of this process.
#[cfg(not(target_os = "linux"))]
pub fn is_byte_locked(_: &File, _offset: u64) -> Option<bool> {
    None
}

/// Returns the greatest kind among the writable descriptors of `file` that `/proc` shows.
/// It reads every descriptor of the user's processes, so ask [`has_writer`] first.
pub fn find_writer_kind(file: &File) -> Option<WriterKind> {
    use std::{fs, os::fd::AsRawFd};
    let own_target = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?;
    let identity = get_identity(file.metadata())?;
    let read_kind = |process_path: &Path, descriptor: fs::DirEntry| {
        // The name is compared first, since reading the metadata of a file on a lost server blocks.
        if fs::read_link(descriptor.path()).ok()?.file_name() != own_target.file_name()
            || get_identity(descriptor.path().metadata())? != identity
        {
            return None;
        }
        let info =
            fs::read_to_string(process_path.join("fdinfo").join(descriptor.file_name())).ok()?;
        let flags = libc::c_int::from_str_radix(list_fields(&info, "flags:").next()?, 8).ok()?;
        match flags & (libc::O_WRONLY | libc::O_RDWR) {
            libc::O_WRONLY => Some(WriterKind::WriteOnly),
            libc::O_RDWR if is_sqlite_descriptor(process_path, &info, flags) => {
                Some(WriterKind::Sqlite)
            }
            libc::O_RDWR => Some(WriterKind::ReadWrite),
            _ => None,
        }
    };
    let process_paths = (fs::read_dir("/proc").ok()?.flatten())
        .filter(|entry| entry.file_name().as_encoded_bytes()[0].is_ascii_digit())
        .map(|entry| entry.path());
    let kinds = process_paths.filter_map(|process_path| {
        let descriptors = fs::read_dir(process_path.join("fd")).ok()?.flatten();
        (descriptors.filter_map(|descriptor| read_kind(&process_path, descriptor))).max()
    });
    kinds.max()
}

/// Returns the value of each line of `info`, the text of an `fdinfo` file, that starts with `name`.
fn list_fields<'a>(info: &'a str, name: &'a str) -> impl Iterator<Item = &'a str> {
    (info.lines()).filter_map(move |line| Some(line.strip_prefix(name)?.trim()))
}

/// Returns whether SQLite's own VFS opened the descriptor with `info` and `flags` in the process at `process_path`.
fn is_sqlite_descriptor(process_path: &Path, info: &str, flags: libc::c_int) -> bool {
    /// The last offset of SQLite's shared lock, which a connection in WAL mode always holds.
    const SHARED_LOCK_END: &str = " 1073742335";
    // Releases before 3.31 lack O_NOFOLLOW. They set O_CLOEXEC, which the `fopen` of another VFS does not.
    flags & libc::O_NOFOLLOW != 0
        || list_fields(info, "lock:").any(|lock| lock.ends_with(SHARED_LOCK_END))
        || flags & libc::O_CLOEXEC != 0 && has_sqlite_code(process_path).unwrap_or(false)
}

/// Returns whether the process at `process_path` has loaded an SQLite library, or has one in its executable.
fn has_sqlite_code(process_path: &Path) -> io::Result<bool> {
    use std::io::Read;
    const MAGIC: &[u8] = b"SQLite format 3\0";
    const CHUNK_BYTES: u64 = 1 << 20;
    let maps = std::fs::read(process_path.join("maps"))?;
    let is_library = |line: &str| {
        line.contains(" r-xp ")
            && (line.rsplit_once('/'))
                .is_some_and(|(_, name)| name.to_lowercase().contains("sqlite"))
    };
    if String::from_utf8_lossy(&maps).lines().any(is_library) {
        return Ok(true);
    }
    let (executable, mut bytes) = (File::open(process_path.join("exe"))?, Vec::new());
    while (&executable).take(CHUNK_BYTES).read_to_end(&mut bytes)? > 0 {
        if memchr::memmem::find(&bytes, MAGIC).is_some() {
            return Ok(true);
        }
        bytes.drain(..bytes.len().saturating_sub(MAGIC.len()));
    }
    Ok(false)
}

/// Opens the file at `path` for reading and writing. It follows no final symbolic link.
pub fn open_without_following(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// Returns a descriptor of the file at `path` that [`close_guarded_file`] has kept open.
pub(crate) fn take_unclosed_file(path: &Path) -> Option<File> {
    let mut files = UNCLOSED_FILES.lock();
    files.first()?;
    let identity = get_identity(path.symlink_metadata())?;
    let index = (files.iter()).position(|file| get_identity(file.metadata()) == Some(identity))?;
    Some(files.swap_remove(index))
}

/// Closes `file`. If `is_lockable`, it defers that while this process has another descriptor of the file.
pub(crate) fn close_guarded_file(file: File, is_lockable: bool) {
    let mut files = UNCLOSED_FILES.lock();
    files.extend(Some(file).filter(|file| is_lockable && get_file_use(file) != FileUse::Closed));
    if files.is_empty() {
        return;
    }
    let descriptors = std::fs::read_dir("/dev/fd").into_iter().flatten().flatten();
    let all: Vec<_> = (descriptors.map(|entry| get_identity(entry.path().metadata()))).collect();
    let own: Vec<_> = (files.iter().map(|file| get_identity(file.metadata()))).collect();
    files.retain(|file| {
        let identity = get_identity(file.metadata());
        let count_in = |list: &[_]| list.iter().filter(|other| **other == identity).count();
        identity.is_some() && count_in(&all) > count_in(&own)
    });
}

fn get_identity(metadata: io::Result<std::fs::Metadata>) -> Option<(u64, u64)> {
    metadata
        .ok()
        .map(|metadata| (metadata.dev(), metadata.ino()))
}
