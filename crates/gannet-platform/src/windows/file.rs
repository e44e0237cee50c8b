//! Positional I/O, metadata, durability and locks of files.

use std::{
    fs::{self, File, FileTimes},
    io,
    ops::Range,
    os::windows::{
        ffi::OsStrExt,
        fs::{FileExt as _, OpenOptionsExt},
        io::AsRawHandle,
    },
    path::Path,
    ptr, thread,
    time::Duration,
};

pub use dunce::canonicalize;
use windows_sys::Win32::{
    Foundation::*,
    Storage::FileSystem::*,
    System::{
        IO::{DeviceIoControl, OVERLAPPED},
        Ioctl::{FSCTL_SET_SPARSE, FSCTL_SET_ZERO_DATA},
    },
};

use super::{
    SHARE_ALL, check_status, has_code, ignore_unsupported, oplock::OplockedFile, reopen_file,
};
use crate::{FileStat, LockMode, PathMetadata};

/// The offset of the one byte that is locked. Locks are mandatory on Windows, so
/// [`File::lock`], which covers the content, would make other handles' reads fail.
const LOCK_OFFSET: u64 = 1 << 62;
/// The Unix epoch in 100 ns intervals since 1601.
const UNIX_EPOCH_TICKS: i64 = 116_444_736_000_000_000;
/// The delays between the attempts to replace a file of the store total about twice this.
const MAX_RENAME_DELAY: Duration = Duration::from_millis(512);

/// Reads and writes at an offset. Unlike on Unix, they move the file's cursor.
pub trait FileExt {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()>;
}

/// Adapts positional calls to the standard library's loops.
struct PositionedFile<'a>(&'a File, u64);

impl io::Read for PositionedFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.0.seek_read(buffer, self.1)).inspect(|length| self.1 += *length as u64)
    }
}

impl io::Write for PositionedFile<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        (self.0.seek_write(buffer, self.1)).inspect(|length| self.1 += *length as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl FileExt for File {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut PositionedFile(self, offset), buffer)
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        io::Write::write_all(&mut PositionedFile(self, offset), buffer)
    }
}

impl FileStat {
    pub fn read(file: &File) -> io::Result<Self> {
        let information = read_information(file)?;
        let mut times = FILE_BASIC_INFO::default();
        // SAFETY: the buffer has the type and the size that `FileBasicInfo` requires.
        check_status(unsafe {
            GetFileInformationByHandleEx(
                file.as_raw_handle(),
                FileBasicInfo,
                (&raw mut times).cast(),
                size_of_val(&times) as u32,
            )
        })?;
        Ok(Self {
            size: join_halves(information.nFileSizeHigh, information.nFileSizeLow),
            mtime_ns: convert_ticks(times.LastWriteTime),
            ctime_ns: convert_ticks(match times.ChangeTime {
                // FAT has no change time.
                0 => times.LastWriteTime,
                ticks => ticks,
            }),
            inode: join_halves(information.nFileIndexHigh, information.nFileIndexLow),
            executable: false,
        })
    }
}

/// [`fs::symlink_metadata`] would open a handle, during which a program cannot replace the file.
pub fn read_path_metadata(path: &Path) -> io::Result<PathMetadata> {
    let mut path = encode_path(&std::path::absolute(path)?);
    if path[1] == u16::from(b':') {
        // The prefix lifts the limit of 260 characters.
        path.splice(..0, r"\\?\".encode_utf16());
    }
    let mut data = WIN32_FILE_ATTRIBUTE_DATA::default();
    // SAFETY: `path` ends with a NUL, and `data` has the type that `GetFileExInfoStandard` requires.
    check_status(unsafe {
        GetFileAttributesExW(path.as_ptr(), GetFileExInfoStandard, (&raw mut data).cast())
    })?;
    let time = data.ftLastWriteTime;
    Ok(PathMetadata {
        is_file: data.dwFileAttributes & FILE_ATTRIBUTE_DIRECTORY == 0,
        size: join_halves(data.nFileSizeHigh, data.nFileSizeLow),
        mtime_ns: convert_ticks(join_halves(time.dwHighDateTime, time.dwLowDateTime) as i64),
    })
}

/// Converts a file time to nanoseconds since the Unix epoch.
fn convert_ticks(ticks: i64) -> i64 {
    ticks.saturating_sub(UNIX_EPOCH_TICKS).saturating_mul(100)
}

fn join_halves(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

pub(super) fn read_information(file: &File) -> io::Result<BY_HANDLE_FILE_INFORMATION> {
    let mut information = BY_HANDLE_FILE_INFORMATION::default();
    // SAFETY: `file` keeps the handle open.
    check_status(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut information) })?;
    Ok(information)
}

/// Overwrites the first byte of `file`: only a write takes its time from the file system's clock.
pub fn read_clock_ns(file: &File) -> io::Result<i64> {
    // The timestamp is up to date once the handle that wrote is closed.
    reopen_file(file, GENERIC_WRITE, SHARE_ALL)?.write_all_at(&[0], 0)?;
    Ok(FileStat::read(file)?.mtime_ns)
}

/// The metadata of a path has no link count on Windows, where Gannet creates no lasting links.
pub fn get_link_count(_: &fs::Metadata) -> u64 {
    1
}

/// Windows has no permission bits.
pub fn get_denied_permissions(_: &fs::Metadata) -> u32 {
    0
}

pub fn remove_permissions(_: &File, _: u32) -> io::Result<()> {
    Ok(())
}

pub fn set_file_times(file: &File, times: FileTimes) -> io::Result<()> {
    (file.set_times(times))
        .or_else(|_| reopen_file(file, FILE_WRITE_ATTRIBUTES, SHARE_ALL)?.set_times(times))
}

/// A flush needs write access. Without oplocks that could fail a program's open, so it is skipped.
/// So it is if the file is read-only, or another program denies that access.
pub fn sync_read_only_file(file: &File) -> io::Result<()> {
    match OplockedFile::reopen(file, FILE_GENERIC_WRITE, SHARE_ALL) {
        Ok(Some(file)) => ignore_unsupported(file.sync_all()),
        Ok(None) | Err(_) => Ok(()),
    }
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    let mut options = File::options();
    options
        .access_mode(FILE_APPEND_DATA)
        .custom_flags(FILE_FLAG_BACKUP_SEMANTICS);
    ignore_unsupported(options.open(path)?.sync_all())
}

/// Atomically replaces `target` with `source`.
pub fn rename_file(source: impl AsRef<Path>, target: impl AsRef<Path>) -> io::Result<()> {
    retry_while_in_use(MAX_RENAME_DELAY, || fs::rename(&source, &target))
}

/// Repeats `action` with delays that double up to `max_delay`, since virus scanners and indexers
/// open every new file for a moment.
pub(super) fn retry_while_in_use<T>(
    max_delay: Duration,
    action: impl Fn() -> io::Result<T>,
) -> io::Result<T> {
    let mut delay = Duration::from_millis(1);
    loop {
        match action() {
            Err(error)
                if delay <= max_delay
                    && has_code(&error, &[ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION]) =>
            {
                thread::sleep(delay)
            }
            result => return result,
        }
        delay *= 2;
    }
}

pub fn lock_file(file: &File, mode: LockMode) -> io::Result<()> {
    lock_byte(file, LOCK_OFFSET, mode, 0)
}

pub fn try_lock_file(file: &File, mode: LockMode) -> io::Result<bool> {
    try_lock_byte(file, LOCK_OFFSET, mode)
}

pub fn unlock_file(file: &File) -> io::Result<()> {
    unlock_byte(file, LOCK_OFFSET)
}

pub(super) fn try_lock_byte(file: &File, offset: u64, mode: LockMode) -> io::Result<bool> {
    match lock_byte(file, offset, mode, LOCKFILE_FAIL_IMMEDIATELY) {
        Err(error) if has_code(&error, &[ERROR_LOCK_VIOLATION]) => Ok(false),
        result => result.map(|()| true),
    }
}

pub(super) fn unlock_byte(file: &File, offset: u64) -> io::Result<()> {
    // SAFETY: the call takes no pointer, and `file` keeps the handle open.
    check_status(unsafe {
        UnlockFile(
            file.as_raw_handle(),
            offset as u32,
            (offset >> 32) as u32,
            1,
            0,
        )
    })
}

fn lock_byte(file: &File, offset: u64, mode: LockMode, mut flags: u32) -> io::Result<()> {
    if mode == LockMode::Exclusive {
        flags |= LOCKFILE_EXCLUSIVE_LOCK;
    }
    let mut position = OVERLAPPED::default();
    position.Anonymous.Anonymous.Offset = offset as u32;
    position.Anonymous.Anonymous.OffsetHigh = (offset >> 32) as u32;
    // SAFETY: the handle is synchronous, so the call does not use `position` after it returns.
    check_status(unsafe { LockFileEx(file.as_raw_handle(), flags, 0, 1, 0, &mut position) })
}

pub fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    let send_control = |code, input: &[u64]| {
        let pointer = input.first().map_or(ptr::null(), |_| input.as_ptr());
        // SAFETY: the handle is synchronous, the input has the given size, and there is no output.
        check_status(unsafe {
            DeviceIoControl(
                file.as_raw_handle(),
                code,
                pointer.cast(),
                size_of_val(input) as u32,
                ptr::null_mut(),
                0,
                &mut 0,
                ptr::null_mut(),
            )
        })
    };
    (send_control(FSCTL_SET_SPARSE, &[]))
        .and_then(|()| send_control(FSCTL_SET_ZERO_DATA, &[range.start, range.end]))
        .or_else(|error| ignore_unsupported(Err(error)).and(Err(io::ErrorKind::Unsupported.into())))
}

pub fn is_media_error(error: &io::Error) -> bool {
    has_code(
        error,
        &[
            ERROR_CRC,
            ERROR_SECTOR_NOT_FOUND,
            ERROR_READ_FAULT,
            ERROR_IO_DEVICE,
        ],
    )
}

/// Returns `path` in UTF-16 with a final NUL.
pub(super) fn encode_path(path: &Path) -> Vec<u16> {
    path.as_os_str().encode_wide().chain([0]).collect()
}
