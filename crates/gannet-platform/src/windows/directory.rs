//! File system access that no name can lead out of its directory.
//!
//! Each name is validated first. Opens are relative to the directory's handle, and follow no symbolic
//! link or junction. The other calls take a path. Before the first of them, the directory and its
//! ancestors are pinned: opened again in a mode that forbids renaming and deleting them. A scan pins
//! only the root, so a user can delete a directory that it is reading.

use std::{
    ffi::OsString,
    fs::{self, File},
    io,
    mem::offset_of,
    os::windows::{fs::MetadataExt, io::AsRawHandle},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use cap_primitives::{
    ambient_authority,
    fs::{OpenOptions, OpenOptionsExt, open, open_ambient_dir},
};
use windows_sys::{
    Wdk::Storage::FileSystem::{FILE_DIRECTORY_FILE, FILE_SYNCHRONOUS_IO_NONALERT},
    Win32::{Foundation::*, Storage::FileSystem::*},
};

use super::{
    SHARE_ALL, check_status,
    entry_buffer::{Entry, EntryBuffer},
    file::{encode_path, retry_while_in_use},
    has_code,
    oplock::open_again,
};
use crate::{FileStat, Node, format_displaced_name, is_valid_windows_name};

/// A file that stays in use for about twice this long is left for the next checkout.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(16);
/// The length of an 8.3 name.
const MAX_SHORT_NAME_CHARACTERS: usize = 12;

/// An open directory.
#[derive(Debug)]
pub struct Directory(Arc<OpenDirectory>);

#[derive(Debug)]
struct OpenDirectory {
    handle: File,
    /// It starts with `\\?\`, which lifts the limit of 260 characters.
    path: PathBuf,
    /// The parent and the name in it. The root has none, and `handle` pins it.
    entry: Option<(Directory, String)>,
    pin: OnceLock<File>,
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = path.canonicalize()?;
        let handle = open_ambient_dir(&path, ambient_authority())?;
        Ok(Self::new(handle, path, None))
    }

    fn new(handle: File, path: PathBuf, entry: Option<(Self, String)>) -> Self {
        let pin = OnceLock::new();
        Self(Arc::new(OpenDirectory {
            handle,
            path,
            entry,
            pin,
        }))
    }

    pub fn open_child(&self, name: &str) -> io::Result<Self> {
        if name == "." {
            return Ok(Self(self.0.clone()));
        }
        let handle = self.open_entry(name, GENERIC_READ, SHARE_ALL)?;
        // This is false for a symbolic link or a junction.
        if !handle.metadata()?.is_dir() {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        let entry = (Self(self.0.clone()), name.to_owned());
        Ok(Self::new(handle, self.0.path.join(name), Some(entry)))
    }

    pub fn create_child(&self, name: &str) -> io::Result<bool> {
        match fs::create_dir(self.resolve_name(name)?) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            result => result.map(|()| true),
        }
    }

    pub fn for_each_name(&self, mut visit: impl FnMut(&[u8], bool)) -> io::Result<()> {
        for (name, is_directory) in self.list_entries(usize::MAX)? {
            visit(name.as_encoded_bytes(), is_directory);
        }
        Ok(())
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(self.list_entries(1)?.is_empty())
    }

    /// Returns at least `min_count` names, or all, and whether each is a directory.
    fn list_entries(&self, min_count: usize) -> io::Result<Vec<(OsString, bool)>> {
        // The position of a listing belongs to its handle.
        let options = FILE_DIRECTORY_FILE | FILE_SYNCHRONOUS_IO_NONALERT;
        let access = FILE_LIST_DIRECTORY | SYNCHRONIZE;
        let listing = open_again(&self.0.handle, access, SHARE_ALL, options)?;
        let (mut buffer, mut entries) = (EntryBuffer::new(), Vec::new());
        let (handle, class) = (listing.as_raw_handle(), FileIdBothDirectoryInfo);
        while entries.len() < min_count {
            // SAFETY: `buffer` has the given size and the alignment of an entry.
            let status = unsafe {
                GetFileInformationByHandleEx(handle, class, buffer.as_mut_ptr(), EntryBuffer::BYTES)
            };
            match check_status(status) {
                // The root of an empty FAT volume has no first entry.
                Err(error) if has_code(&error, &[ERROR_NO_MORE_FILES, ERROR_FILE_NOT_FOUND]) => {
                    break;
                }
                result => result?,
            }
            entries.extend(buffer.iter_entries().filter_map(parse_entry));
        }
        Ok(entries)
    }

    pub fn get_node(&self, name: &str) -> io::Result<Option<Node>> {
        self.check_name(name)?;
        let handle = match self.open_for_reading(name, FILE_READ_ATTRIBUTES) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        Ok(Some(match handle.metadata()?.file_type() {
            file_type if file_type.is_symlink() => Node::Symlink,
            file_type if file_type.is_dir() => Node::Directory,
            _ => Node::File(FileStat::read(&handle)?),
        }))
    }

    pub fn get_node_and_links(&self, name: &str) -> io::Result<Option<(Node, crate::LinkStat)>> {
        Ok(self.get_node(name)?.map(|node| (node, Default::default())))
    }

    pub fn open_file(&self, name: &str) -> io::Result<(File, FileStat)> {
        self.check_name(name)?;
        let mut file = self.open_for_reading(name, GENERIC_READ)?;
        let (metadata, stat) = (file.metadata()?, FileStat::read(&file)?);
        let mut is_regular = metadata.is_file();
        if is_regular && metadata.file_attributes() & FILE_ATTRIBUTE_REPARSE_POINT != 0 {
            // A filter driver supplies the content of a cloud or deduplicated file, and the first handle bypasses it.
            file = open(
                &self.0.handle,
                name.as_ref(),
                OpenOptions::new()
                    .read(true)
                    .share_mode(get_share_mode(name)),
            )?;
            is_regular = FileStat::read(&file)?.inode == stat.inode;
        }
        match is_regular {
            true => Ok((file, stat)),
            false => Err(io::Error::new(
                io::ErrorKind::NotFound,
                "not a regular file",
            )),
        }
    }

    pub fn create_file(&self, name: &str, _executable: bool) -> io::Result<File> {
        self.resolve_name(name)?;
        open(
            &self.0.handle,
            name.as_ref(),
            OpenOptions::new().write(true).create_new(true),
        )
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.resolve_name(name)?;
        retry_while_in_use(MAX_RETRY_DELAY, || fs::remove_file(&path))
    }

    pub fn remove_child(&self, name: &str) -> io::Result<()> {
        match self.get_node(name)? {
            // `remove_dir` would delete a junction.
            Some(Node::Symlink) => Err(io::ErrorKind::NotADirectory.into()),
            _ => fs::remove_dir(self.resolve_name(name)?),
        }
    }

    /// Fails with `ResourceBusy` if a program has `name` open and does not permit renaming it.
    pub fn rename_new(&self, name: &str, target: &Self, target_name: &str) -> io::Result<()> {
        let (source, target) = (self.resolve_name(name)?, target.resolve_name(target_name)?);
        retry_while_in_use(MAX_RETRY_DELAY, || move_file(&source, &target))
            .map_err(convert_sharing_violation)
    }

    pub fn rename_to_private(
        &self,
        name: &str,
        target: &Self,
        target_name: &str,
    ) -> io::Result<()> {
        self.rename_new(name, target, target_name)
    }

    /// Windows cannot swap two names, and a rename that replaces could destroy a concurrent save. So the
    /// target first gets the name from [`format_displaced_name`], where it stays after a crash, or after an
    /// error if a program has taken its name meanwhile. Fails with `ResourceBusy` if the target is open.
    pub fn exchange(
        &self,
        name: &str,
        target: &Self,
        target_name: &str,
        _is_modified: impl FnOnce(&crate::vfs::File) -> bool,
    ) -> io::Result<()> {
        let (source_path, target_path) =
            (self.resolve_name(name)?, target.resolve_name(target_name)?);
        let displaced_path = self.resolve_name(&format_displaced_name(name))?;
        let displaced = target.open_entry(target_name, DELETE | FILE_READ_ATTRIBUTES, 0)?;
        let metadata = displaced.metadata()?;
        if metadata.is_dir() || metadata.permissions().readonly() {
            return Err(io::Error::from_raw_os_error(ERROR_ACCESS_DENIED as i32));
        }
        move_open_file(&displaced, &displaced_path)?;
        let result = move_file(&source_path, &target_path);
        // The result tells whether the target was replaced, so a failure here must not change it.
        let _ = move_open_file(
            &displaced,
            if result.is_ok() {
                &source_path
            } else {
                &target_path
            },
        );
        result.map_err(convert_sharing_violation)
    }

    pub fn is_same(&self, other: &Self) -> bool {
        is_same_file(&self.0.handle, &other.0.handle)
    }

    pub fn sync(&self) -> io::Result<()> {
        let options = FILE_DIRECTORY_FILE | FILE_SYNCHRONOUS_IO_NONALERT;
        let access = FILE_APPEND_DATA | SYNCHRONIZE;
        super::ignore_unsupported(
            open_again(&self.0.handle, access, SHARE_ALL, options)?.sync_all(),
        )
    }

    pub(super) fn get_path(&self) -> &Path {
        &self.0.path
    }

    pub(super) fn get_handle(&self) -> &File {
        &self.0.handle
    }

    /// Opens the entry `name` itself, whatever its type.
    pub(super) fn open_entry(&self, name: &str, access: u32, share_mode: u32) -> io::Result<File> {
        self.check_name(name)?;
        self.open_unchecked(name, access, share_mode)
    }

    /// Opens the entry `name`, which must be valid, with the share mode of [`get_share_mode`].
    fn open_for_reading(&self, name: &str, access: u32) -> io::Result<File> {
        let share_mode = get_share_mode(name);
        if share_mode == SHARE_ALL {
            return self.open_unchecked(name, access, SHARE_ALL);
        }
        // The share mode of a handle without data access has no effect.
        let options = create_options(access | FILE_READ_DATA, share_mode);
        retry_while_in_use(MAX_RETRY_DELAY, || {
            open(&self.0.handle, name.as_ref(), &options)
        })
        .map_err(convert_sharing_violation)
    }

    fn open_unchecked(&self, name: &str, access: u32, share_mode: u32) -> io::Result<File> {
        let options = create_options(access, share_mode);
        open(&self.0.handle, name.as_ref(), &options).map_err(convert_sharing_violation)
    }

    /// Returns the directory's path, which stays valid from now on. Fails with `NotFound` if the
    /// directory was renamed or deleted after it was opened.
    fn pin_path(&self) -> io::Result<&Path> {
        if let (Some((parent, name)), None) = (&self.0.entry, self.0.pin.get()) {
            parent.pin_path()?;
            let pin =
                parent.open_unchecked(name, GENERIC_READ, FILE_SHARE_READ | FILE_SHARE_WRITE)?;
            if !is_same_file(&pin, &self.0.handle) {
                return Err(io::ErrorKind::NotFound.into());
            }
            self.0.pin.get_or_init(|| pin);
        }
        Ok(&self.0.path)
    }

    fn resolve_name(&self, name: &str) -> io::Result<PathBuf> {
        self.check_name(name)?;
        Ok(self.pin_path()?.join(name))
    }

    /// Fails with `InvalidFilename` if Windows would read `name` as anything else, such as the
    /// short name of another entry.
    fn check_name(&self, name: &str) -> io::Result<()> {
        let mut is_valid = is_valid_windows_name(name);
        if is_valid
            && name.contains('~')
            && name.chars().count() <= MAX_SHORT_NAME_CHARACTERS
            && self.open_for_reading(name, FILE_READ_ATTRIBUTES).is_ok()
        {
            is_valid = false;
            self.for_each_name(|listed, _| {
                is_valid |= listed.eq_ignore_ascii_case(name.as_bytes())
            })?;
        }
        match is_valid {
            true => Ok(()),
            false => Err(io::Error::new(
                io::ErrorKind::InvalidFilename,
                format!("{name:?} is not a valid name on Windows"),
            )),
        }
    }
}

/// Returns what a reader of the file `name` permits: everything, except the deletion of an SQLite side file.
///
/// Deleting a journal is what commits its transaction. Without POSIX semantics a deleted file keeps its
/// name until its last handle closes, and SQLite may then roll it back. It repeats a refused deletion.
fn get_share_mode(name: &str) -> u32 {
    match crate::SQLITE_SIDE_FILE_SUFFIXES
        .iter()
        .any(|suffix| name.ends_with(suffix))
    {
        true => FILE_SHARE_READ | FILE_SHARE_WRITE,
        false => SHARE_ALL,
    }
}

/// Returns the options that open an entry itself, whatever its type.
fn create_options(access: u32, share_mode: u32) -> OpenOptions {
    let mut options = OpenOptions::new();
    options
        .read(true)
        .access_mode(access)
        .share_mode(share_mode);
    options.custom_flags(FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT);
    options
}

/// Returns the name in a [`FILE_ID_BOTH_DIR_INFO`] and whether it is a directory, except for `.` and `..`.
fn parse_entry(entry: Entry) -> Option<(OsString, bool)> {
    /// Marks the reparse tags of symbolic links and junctions.
    const NAME_SURROGATE_BIT: u32 = 0x2000_0000;
    type Layout = FILE_ID_BOTH_DIR_INFO;
    let name = entry.read_name(
        offset_of!(Layout, FileName),
        offset_of!(Layout, FileNameLength),
    );
    let attributes = entry.read_field(offset_of!(Layout, FileAttributes));
    // For a reparse point, `EaSize` holds the tag.
    let is_link = attributes & FILE_ATTRIBUTE_REPARSE_POINT != 0
        && entry.read_field(offset_of!(Layout, EaSize)) & NAME_SURROGATE_BIT != 0;
    let is_directory = attributes & FILE_ATTRIBUTE_DIRECTORY != 0 && !is_link;
    (name != "." && name != "..").then_some((name, is_directory))
}

fn is_same_file(left: &File, right: &File) -> bool {
    let identify = |file| {
        let information = super::file::read_information(file).ok()?;
        Some((
            information.dwVolumeSerialNumber,
            information.nFileIndexHigh,
            information.nFileIndexLow,
        ))
    };
    identify(left).is_some_and(|identity| identify(right) == Some(identity))
}

pub fn is_absent(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
    )
}

/// Unlike [`fs::rename`], it never replaces a file.
fn move_file(source: &Path, target: &Path) -> io::Result<()> {
    let (source, target) = (encode_path(source), encode_path(target));
    // SAFETY: both strings end with a NUL.
    check_status(unsafe { MoveFileExW(source.as_ptr(), target.as_ptr(), 0) })
}

/// Like [`move_file`], for a handle with `DELETE` access.
fn move_open_file(file: &File, target: &Path) -> io::Result<()> {
    let target = encode_path(target);
    let size = size_of::<FILE_RENAME_INFO>() + size_of_val(&target[..]);
    let mut buffer = vec![0u64; size.div_ceil(size_of::<u64>())];
    let request = buffer.as_mut_ptr().cast::<FILE_RENAME_INFO>();
    // SAFETY: `buffer` has the alignment of the structure, and room for it and `target`.
    check_status(unsafe {
        (*request).FileNameLength = size_of_val(&target[..target.len() - 1]) as u32;
        (&raw mut (*request).FileName)
            .cast::<u16>()
            .copy_from(target.as_ptr(), target.len());
        SetFileInformationByHandle(
            file.as_raw_handle(),
            FileRenameInfo,
            request.cast(),
            size as u32,
        )
    })
}

fn convert_sharing_violation(error: io::Error) -> io::Error {
    match has_code(&error, &[ERROR_SHARING_VIOLATION]) {
        true => io::Error::new(io::ErrorKind::ResourceBusy, "another program has it open"),
        false => error,
    }
}
