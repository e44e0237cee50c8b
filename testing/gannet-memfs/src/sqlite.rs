//! A SQLite VFS over the simulated file systems. It locks the same bytes as SQLite's own, and flushes
//! the same files and directories.

#![allow(unsafe_code)]

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    io,
    ops::Range,
    path::{Path, PathBuf},
    ptr, slice,
    sync::{
        OnceLock,
        atomic::{AtomicU8, Ordering, fence},
    },
};

use gannet_platform::{
    LockMode,
    vfs::{self, File, FileHandle, OpenMode},
};
use rusqlite::ffi::*;

use crate::{
    CallKind, System,
    file::MemoryFile,
    kernel::{MappedRegion, PAGE_BYTES},
};

const PENDING_BYTE: u64 = 1 << 30;
const PENDING_RANGE: Range<u64> = PENDING_BYTE..PENDING_BYTE + 1;
const RESERVED_RANGE: Range<u64> = PENDING_BYTE + 1..PENDING_BYTE + 2;
const SHARED_RANGE: Range<u64> = PENDING_BYTE + 2..PENDING_BYTE + 512;
/// The byte of the log's index that stands for its first lock.
const FIRST_INDEX_LOCK: u64 = 120;
/// The byte of the log's index that each of its users locks.
const INDEX_USE_RANGE: Range<u64> = 128..129;

/// What SQLite allocates for each open file.
#[repr(C)]
struct SqliteFile {
    base: sqlite3_file,
    state: *mut OpenFile,
}

struct OpenFile {
    file: MemoryFile,
    path: PathBuf,
    /// One of the `SQLITE_LOCK_` constants.
    lock_level: c_int,
    /// Whether the next flush also covers the directory, as for a new journal or log.
    needs_directory_sync: bool,
    /// The log's index, with the regions that this connection has mapped.
    index: Option<(MemoryFile, Vec<MappedRegion>)>,
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 2,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(sync_file),
    xFileSize: Some(read_size),
    xLock: Some(lock_file),
    xUnlock: Some(unlock_file),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_characteristics),
    xShmMap: Some(map_index),
    xShmLock: Some(lock_index),
    xShmBarrier: Some(order_index_accesses),
    xShmUnmap: Some(unmap_index),
    xFetch: None,
    xUnfetch: None,
};

/// Registers the VFS once, and returns its name.
pub(crate) fn register_vfs() -> &'static CStr {
    const NAME: &CStr = c"gannet-memfs";
    static IS_REGISTERED: OnceLock<()> = OnceLock::new();
    // SAFETY: the default VFS and the leaked copy last as long as the process. The copied methods,
    // for time, sleep, randomness and extensions, do not use `pAppData`.
    IS_REGISTERED.get_or_init(|| unsafe {
        // It is refused if the library is initialized already. Otherwise all threads share one mutex for allocations.
        sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
        let base = sqlite3_vfs_find(ptr::null());
        let vfs = sqlite3_vfs {
            szOsFile: (*base).szOsFile.max(size_of::<SqliteFile>() as c_int),
            pNext: ptr::null_mut(),
            zName: NAME.as_ptr(),
            pAppData: base.cast(),
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(copy_path),
            ..*base
        };
        sqlite3_vfs_register(Box::into_raw(Box::new(vfs)), 0);
    });
    NAME
}

impl OpenFile {
    fn open(path: &Path, flags: c_int) -> io::Result<Self> {
        let is_created = flags & SQLITE_OPEN_CREATE != 0;
        let mode = match flags & SQLITE_OPEN_READWRITE {
            0 => OpenMode::Read,
            _ if is_created => OpenMode::OpenOrCreate,
            _ => OpenMode::ReadWrite,
        };
        let file = open_as_sqlite(path, mode)?;
        Ok(Self {
            needs_directory_sync: is_created
                && flags & (SQLITE_OPEN_MAIN_JOURNAL | SQLITE_OPEN_WAL) != 0,
            file,
            path: path.to_owned(),
            lock_level: SQLITE_LOCK_NONE,
            index: None,
        })
    }

    /// Raises the lock to `level`, and returns whether it could.
    fn raise_lock(&mut self, level: c_int) -> io::Result<bool> {
        let handle = &self.file.0;
        let mut kernel = handle.start_call("setlk", CallKind::Read)?;
        let mut lock = |range, mode| kernel.set_lock(handle.id, range, mode);
        let is_locked = match level {
            _ if level <= self.lock_level => return Ok(true),
            SQLITE_LOCK_SHARED => {
                lock(PENDING_RANGE, Some(LockMode::Shared))
                    && lock(SHARED_RANGE, Some(LockMode::Shared)) & lock(PENDING_RANGE, None)
            }
            SQLITE_LOCK_RESERVED => lock(RESERVED_RANGE, Some(LockMode::Exclusive)),
            _ => {
                lock(PENDING_RANGE, Some(LockMode::Exclusive))
                    && lock(SHARED_RANGE, Some(LockMode::Exclusive))
            }
        };
        self.lock_level = if is_locked { level } else { self.lock_level };
        Ok(is_locked)
    }

    /// Returns region `number` of the log's index, or `None` if it is absent and `extends` is false.
    fn map_region(
        &mut self,
        number: usize,
        size: usize,
        extends: bool,
    ) -> io::Result<Option<MappedRegion>> {
        if self.index.is_none() {
            let index = open_as_sqlite(&self.get_index_path(), OpenMode::OpenOrCreate)?;
            let mut kernel = index.0.start_call("setlk", CallKind::Read)?;
            // The first user discards whatever the index has.
            if kernel.set_lock(index.0.id, INDEX_USE_RANGE, Some(LockMode::Exclusive)) {
                kernel.get_cached(index.0.node).regions.clear();
                kernel.set_len(index.0.id, 0)?;
            }
            kernel.set_lock(index.0.id, INDEX_USE_RANGE, Some(LockMode::Shared));
            drop(kernel);
            self.index = Some((index, Vec::new()));
        }
        let (index, mapped) = self.index.as_mut().expect("it was just opened");
        let mut kernel = index.0.start_call("mmap", CallKind::Read)?;
        while extends && kernel.get_cached(index.0.node).regions.len() <= number {
            let count = kernel.get_cached(index.0.node).regions.len();
            kernel.set_len(index.0.id, ((count + 1) * size) as u64)?;
            let region = (0..size).map(|_| AtomicU8::new(0)).collect();
            kernel.get_cached(index.0.node).regions.push(region);
        }
        let region = kernel.get_cached(index.0.node).regions.get(number).cloned();
        mapped.extend(region.clone());
        Ok(region)
    }

    fn get_index_path(&self) -> PathBuf {
        let mut path = self.path.clone().into_os_string();
        path.push("-shm");
        path.into()
    }
}

fn open_as_sqlite(path: &Path, mode: OpenMode) -> io::Result<MemoryFile> {
    let file = File::open_with(path, mode)?;
    let file = file
        .downcast_ref::<MemoryFile>()
        .ok_or(io::ErrorKind::CrossesDevices)?;
    let mut kernel = file.0.process.lock_kernel();
    kernel
        .handles
        .get_mut(&file.0.id)
        .expect("it is open")
        .access
        .is_sqlite = true;
    Ok(file.clone())
}

/// Sets the locks of `file` in each of `ranges`, or in none. Unlike a call, it never fails to unlock.
fn set_locks(
    file: &MemoryFile,
    ranges: impl Iterator<Item = Range<u64>> + Clone,
    mode: Option<LockMode>,
) -> c_int {
    let (mut kernel, id) = (file.0.process.lock_kernel(), file.0.id);
    if !kernel.handles.contains_key(&id) {
        return mode.map_or(SQLITE_OK, |_| SQLITE_IOERR_LOCK);
    }
    if mode.is_some_and(|mode| {
        ranges
            .clone()
            .any(|range| kernel.has_conflicting_lock(id, &range, mode))
    }) {
        return SQLITE_BUSY;
    }
    ranges.for_each(|range| _ = kernel.set_lock(id, range, mode));
    SQLITE_OK
}

/// Flushes the directory of `path` as SQLite does: not at all on Windows, and without `F_FULLFSYNC` on macOS.
fn sync_parent(path: &Path) -> io::Result<()> {
    let directory = vfs::Directory::open(path.parent().unwrap_or(path))?;
    match directory.get_semantics() {
        semantics if !semantics.can_remove_open_files => Ok(()),
        semantics if semantics.defers_cache_flush => directory.sync_shared(),
        _ => directory.sync(),
    }
}

fn convert_result(result: io::Result<()>, error_code: c_int) -> c_int {
    match result {
        Ok(()) => SQLITE_OK,
        Err(error)
            if error.kind() == io::ErrorKind::StorageFull && error_code == SQLITE_IOERR_WRITE =>
        {
            SQLITE_FULL
        }
        Err(_) => error_code,
    }
}

/// `name` must be a C string that outlives the result.
unsafe fn get_path<'a>(name: *const c_char) -> &'a Path {
    // SAFETY: the caller guarantees it.
    Path::new(
        unsafe { CStr::from_ptr(name) }
            .to_str()
            .expect("SQLite's names are UTF-8"),
    )
}

/// `file` must be open, and must have [`METHODS`]. SQLite uses it on one thread at a time.
unsafe fn get_state<'a>(file: *mut sqlite3_file) -> &'a mut OpenFile {
    // SAFETY: the caller guarantees it.
    unsafe { &mut *(*file.cast::<SqliteFile>()).state }
}

// SAFETY, for all functions below: SQLite calls them with valid arguments, as `sqlite3.h` documents.

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    unsafe {
        if name.is_null() {
            // A temporary file is in the system's directory for those.
            let base = (*vfs).pAppData.cast::<sqlite3_vfs>();
            return (*base).xOpen.expect("every VFS has xOpen")(
                base,
                name,
                file,
                flags,
                output_flags,
            );
        }
        (*file).pMethods = ptr::null();
        let Ok(state) = OpenFile::open(get_path(name), flags) else {
            return SQLITE_CANTOPEN;
        };
        file.cast::<SqliteFile>().write(SqliteFile {
            base: sqlite3_file { pMethods: &METHODS },
            state: Box::into_raw(Box::new(state)),
        });
        if let Some(output_flags) = output_flags.as_mut() {
            *output_flags = flags;
        }
    }
    SQLITE_OK
}

unsafe extern "C" fn delete_file(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    syncs_directory: c_int,
) -> c_int {
    let path = unsafe { get_path(name) };
    match vfs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => SQLITE_IOERR_DELETE_NOENT,
        Ok(()) if syncs_directory != 0 => convert_result(sync_parent(path), SQLITE_IOERR_DIR_FSYNC),
        result => convert_result(result, SQLITE_IOERR_DELETE),
    }
}

unsafe extern "C" fn check_access(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    flags: c_int,
    output: *mut c_int,
) -> c_int {
    let is_accessible = match vfs::metadata(unsafe { get_path(name) }) {
        Ok(metadata) => flags != SQLITE_ACCESS_EXISTS || !metadata.is_file() || metadata.size > 0,
        Err(error) if gannet_platform::is_absent(&error) => false,
        Err(_) => return SQLITE_IOERR_ACCESS,
    };
    unsafe { *output = is_accessible.into() };
    SQLITE_OK
}

unsafe extern "C" fn copy_path(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    let length = unsafe { CStr::from_ptr(name) }.count_bytes() + 1;
    if length > capacity as usize {
        return SQLITE_CANTOPEN;
    }
    unsafe { ptr::copy(name, output, length) };
    SQLITE_OK
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    drop(unsafe { Box::from_raw((*file.cast::<SqliteFile>()).state) });
    SQLITE_OK
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let (state, buffer) = unsafe {
        buffer.write_bytes(0, length as usize);
        (
            get_state(file),
            slice::from_raw_parts_mut(buffer.cast(), length as usize),
        )
    };
    match state.file.read_exact_at(buffer, offset as u64) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => SQLITE_IOERR_SHORT_READ,
        result => convert_result(result, SQLITE_IOERR_READ),
    }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let (state, bytes) = unsafe {
        (
            get_state(file),
            slice::from_raw_parts(bytes.cast(), length as usize),
        )
    };
    convert_result(
        state.file.write_all_at(bytes, offset as u64),
        SQLITE_IOERR_WRITE,
    )
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size: i64) -> c_int {
    convert_result(
        unsafe { get_state(file) }.file.set_len(size as u64),
        SQLITE_IOERR_TRUNCATE,
    )
}

unsafe extern "C" fn sync_file(file: *mut sqlite3_file, flags: c_int) -> c_int {
    let state = unsafe { get_state(file) };
    let (handle, is_full) = (&state.file.0, flags & 0x0f == SQLITE_SYNC_FULL);
    let is_macos = handle.process.get_profile().system == System::MacOs;
    if handle.sync(is_full || !is_macos).is_err() {
        return SQLITE_IOERR_FSYNC;
    }
    if std::mem::take(&mut state.needs_directory_sync) {
        // SQLite ignores this error.
        let _ = sync_parent(&state.path);
    }
    SQLITE_OK
}

unsafe extern "C" fn read_size(file: *mut sqlite3_file, output: *mut i64) -> c_int {
    let stat = unsafe { get_state(file) }.file.read_stat();
    convert_result(
        stat.map(|stat| unsafe { *output = stat.size as i64 }),
        SQLITE_IOERR_FSTAT,
    )
}

unsafe extern "C" fn lock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    match unsafe { get_state(file) }.raise_lock(level) {
        Ok(true) => SQLITE_OK,
        Ok(false) => SQLITE_BUSY,
        Err(_) => SQLITE_IOERR_LOCK,
    }
}

unsafe extern "C" fn unlock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    let state = unsafe { get_state(file) };
    state.lock_level = state.lock_level.min(level);
    set_locks(
        &state.file,
        [PENDING_RANGE, RESERVED_RANGE].into_iter(),
        None,
    );
    let mode = (state.lock_level == SQLITE_LOCK_SHARED).then_some(LockMode::Shared);
    set_locks(&state.file, [SHARED_RANGE].into_iter(), mode)
}

unsafe extern "C" fn check_reserved_lock(file: *mut sqlite3_file, output: *mut c_int) -> c_int {
    let state = unsafe { get_state(file) };
    let result = (state.file.0.start_call("getlk", CallKind::Read)).map(|kernel| {
        let is_reserved = state.lock_level > SQLITE_LOCK_SHARED
            || kernel.has_conflicting_lock(state.file.0.id, &RESERVED_RANGE, LockMode::Exclusive);
        unsafe { *output = is_reserved.into() };
    });
    convert_result(result, SQLITE_IOERR_CHECKRESERVEDLOCK)
}

unsafe extern "C" fn control_file(
    file: *mut sqlite3_file,
    operation: c_int,
    output: *mut c_void,
) -> c_int {
    let state = unsafe { get_state(file) };
    if operation != SQLITE_FCNTL_HAS_MOVED {
        return SQLITE_NOTFOUND;
    }
    let has_moved = state.file.0.process.find_node(&state.path) != Some(state.file.0.node);
    unsafe { *output.cast::<c_int>() = has_moved.into() };
    SQLITE_OK
}

unsafe extern "C" fn get_sector_size(_: *mut sqlite3_file) -> c_int {
    PAGE_BYTES as c_int
}

unsafe extern "C" fn get_characteristics(_: *mut sqlite3_file) -> c_int {
    SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

unsafe extern "C" fn map_index(
    file: *mut sqlite3_file,
    number: c_int,
    size: c_int,
    extends: c_int,
    output: *mut *mut c_void,
) -> c_int {
    // The file keeps the region, whose bytes follow two words and are therefore aligned to one.
    let region =
        unsafe { get_state(file) }.map_region(number as usize, size as usize, extends != 0);
    let address = (region.as_ref().ok().and_then(Option::as_ref))
        .map_or(ptr::null(), |region| region.as_ptr());
    unsafe { *output = address.cast_mut().cast() };
    match region {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => SQLITE_IOERR_SHMSIZE,
        result => convert_result(result.map(drop), SQLITE_IOERR_SHMMAP),
    }
}

unsafe extern "C" fn lock_index(
    file: *mut sqlite3_file,
    first: c_int,
    count: c_int,
    flags: c_int,
) -> c_int {
    let Some((index, _)) = &unsafe { get_state(file) }.index else {
        return SQLITE_IOERR_SHMLOCK;
    };
    let mode = match flags & SQLITE_SHM_SHARED {
        0 => LockMode::Exclusive,
        _ => LockMode::Shared,
    };
    let offsets = (first..first + count).map(|number| FIRST_INDEX_LOCK + number as u64);
    set_locks(
        index,
        offsets.map(|offset| offset..offset + 1),
        (flags & SQLITE_SHM_LOCK != 0).then_some(mode),
    )
}

unsafe extern "C" fn order_index_accesses(_: *mut sqlite3_file) {
    fence(Ordering::SeqCst);
}

unsafe extern "C" fn unmap_index(file: *mut sqlite3_file, deletes: c_int) -> c_int {
    let state = unsafe { get_state(file) };
    if state.index.take().is_some() && deletes != 0 {
        // SQLite ignores this error too.
        let _ = vfs::remove_file(state.get_index_path());
    }
    SQLITE_OK
}
