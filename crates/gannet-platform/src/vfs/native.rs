//! The operating system's file systems. Each method only forwards its call.

use std::{
    ffi::CStr,
    fs,
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::{Path, PathBuf},
    time::SystemTime,
};

use super::{
    DirEntry, Directory, DirectoryHandle, File, FileHandle, FileSystem, Metadata, OpenMode,
    ReadDir, Semantics,
};
use crate::{
    FileStat, FileSystemSync, FileUse, LinkStat, LockMode, Node, PathMetadata, WriterKind,
    system_flush,
};

#[derive(Debug)]
pub(super) struct NativeFileSystem;

impl FileSystem for NativeFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<File> {
        let mut options = fs::File::options();
        let file = match mode {
            OpenMode::Read => fs::File::open(path),
            OpenMode::ReadWrite => options.read(true).write(true).open(path),
            OpenMode::ReadWriteNoFollow => crate::open_without_following(path),
            OpenMode::OpenOrCreate => crate::filesystem::open_or_create(path),
            OpenMode::Truncate => fs::File::create(path),
            OpenMode::CreateNew(permissions) => crate::create_new_file(path, permissions),
            OpenMode::Temporary => crate::create_temporary_file(path),
        };
        file.map(File::new)
    }

    fn open_directory(&self, path: &Path) -> io::Result<Directory> {
        crate::Directory::open(path).map(Directory::new)
    }

    fn metadata(&self, path: &Path) -> io::Result<Metadata> {
        fs::metadata(path).map(Metadata::from)
    }

    fn symlink_metadata(&self, path: &Path) -> io::Result<Metadata> {
        fs::symlink_metadata(path).map(Metadata::from)
    }

    fn read_path_metadata(&self, path: &Path) -> io::Result<PathMetadata> {
        crate::read_path_metadata(path)
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        crate::canonicalize(path)
    }

    fn read_dir(&self, path: &Path) -> io::Result<ReadDir> {
        let convert = |entry: fs::DirEntry| DirEntry {
            path: entry.path(),
            file_type: entry.file_type().ok().map(Into::into),
        };
        Ok(Box::new(
            fs::read_dir(path)?.map(move |entry| entry.map(convert)),
        ))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        fs::create_dir(path)
    }

    fn create_private_directory(&self, path: &Path) -> io::Result<()> {
        crate::create_private_directory(path)
    }

    fn restrict_directory(&self, path: &Path) -> io::Result<()> {
        crate::restrict_directory(path)
    }

    fn inherit_directory_owner(&self, path: &Path) -> io::Result<()> {
        crate::inherit_directory_owner(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir(path)
    }

    fn remove_dir_all(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        crate::sync_directory(path)
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        crate::rename_file(source, target)
    }

    fn hard_link(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::hard_link(source, target)
    }

    fn measure_disk(&self, path: &Path) -> io::Result<(u64, u64)> {
        crate::measure_disk(path)
    }

    fn has_coherent_mappings(&self, path: &Path) -> bool {
        crate::has_coherent_mappings(path)
    }

    fn get_sqlite_vfs(&self) -> Option<&'static CStr> {
        None
    }
}

impl FileHandle for fs::File {
    fn read_next(&self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self).read(buffer)
    }

    fn read_remainder(&self, output: &mut Vec<u8>) -> io::Result<usize> {
        (&*self).read_to_end(output)
    }

    fn write_next(&self, bytes: &[u8]) -> io::Result<usize> {
        (&*self).write(bytes)
    }

    fn set_offset(&self, position: SeekFrom) -> io::Result<u64> {
        (&*self).seek(position)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        crate::FileExt::read_exact_at(self, buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        crate::FileExt::write_all_at(self, bytes, offset)
    }

    fn set_len(&self, size: u64) -> io::Result<()> {
        fs::File::set_len(self, size)
    }

    fn try_clone(&self) -> io::Result<File> {
        fs::File::try_clone(self).map(File::new)
    }

    fn metadata(&self) -> io::Result<Metadata> {
        fs::File::metadata(self).map(Metadata::from)
    }

    fn read_stat(&self) -> io::Result<FileStat> {
        FileStat::read(self)
    }

    fn set_times(&self, accessed: SystemTime, modified: Option<SystemTime>) -> io::Result<()> {
        let times = fs::FileTimes::new().set_accessed(accessed);
        crate::set_file_times(
            self,
            modified.map_or(times, |time| times.set_modified(time)),
        )
    }

    fn set_executable(&self, executable: bool) -> io::Result<()> {
        crate::set_executable(self, executable)
    }

    fn remove_permissions(&self, bits: u32) -> io::Result<()> {
        crate::remove_permissions(self, bits)
    }

    fn read_clock_ns(&self) -> io::Result<i64> {
        crate::read_clock_ns(self)
    }

    fn sync_all(&self) -> io::Result<()> {
        system_flush::sync_file(self)
    }

    fn sync_data(&self) -> io::Result<()> {
        system_flush::sync_data(self)
    }

    fn sync_read_only(&self) -> io::Result<()> {
        crate::sync_read_only_file(self)
    }

    fn sync_shared(&self) -> io::Result<()> {
        system_flush::sync_shared_file(self)
    }

    fn sync_file_system(&self) -> io::Result<()> {
        system_flush::sync_file_system_of(self)
    }

    fn read_device(&self) -> Option<u64> {
        system_flush::read_device(self)
    }

    fn start_writeback(&self, range: Range<u64>) {
        crate::start_writeback(self, range);
    }

    fn release_cache(&self, range: Range<u64>) {
        crate::release_cache(self, range);
    }

    fn get_use(&self) -> FileUse {
        crate::get_file_use(self)
    }

    fn probe_writer(&self) -> FileUse {
        crate::probe_writer(self)
    }

    fn find_writer_kind(&self) -> Option<WriterKind> {
        crate::find_writer_kind(self)
    }

    fn is_database_open(&self) -> bool {
        crate::is_database_open(self)
    }

    fn is_byte_locked(&self, offset: u64) -> Option<bool> {
        crate::is_byte_locked(self, offset)
    }

    fn call_exclusively(&self, action: &mut dyn FnMut()) -> io::Result<()> {
        crate::run_exclusively(self, action)
    }

    fn try_lock(&self, mode: LockMode) -> io::Result<bool> {
        crate::try_lock_file(self, mode)
    }

    fn unlock(&self) -> io::Result<()> {
        crate::unlock_file(self)
    }
}

impl DirectoryHandle for crate::Directory {
    fn get_semantics(&self) -> Semantics {
        Semantics {
            reads_keep_access_times: cfg!(target_os = "linux"),
            may_hide_reads: cfg!(windows),
            can_remove_open_files: cfg!(unix),
            always_detects_open_databases: cfg!(windows),
            may_normalize_names: cfg!(target_vendor = "apple"),
            defers_cache_flush: system_flush::DEFERS_CACHE_FLUSH,
        }
    }

    fn open_child(&self, name: &str) -> io::Result<Directory> {
        Self::open_child(self, name).map(Directory::new)
    }

    fn create_child(&self, name: &str) -> io::Result<bool> {
        Self::create_child(self, name)
    }

    fn remove_child(&self, name: &str) -> io::Result<()> {
        Self::remove_child(self, name)
    }

    fn for_each_name(&self, visit: &mut dyn FnMut(&[u8], bool)) -> io::Result<()> {
        Self::for_each_name(self, visit)
    }

    fn is_empty(&self) -> io::Result<bool> {
        Self::is_empty(self)
    }

    fn get_node_and_links(&self, name: &str) -> io::Result<Option<(Node, LinkStat)>> {
        Self::get_node_and_links(self, name)
    }

    fn open_file(&self, name: &str) -> io::Result<(File, FileStat)> {
        Self::open_file(self, name).map(|(file, stat)| (File::new(file), stat))
    }

    fn create_file(&self, name: &str, executable: bool) -> io::Result<File> {
        Self::create_file(self, name, executable).map(File::new)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Self::remove_file(self, name)
    }

    fn rename_new(&self, name: &str, target: &Directory, target_name: &str) -> io::Result<()> {
        Self::rename_new(self, name, target.downcast_ref()?, target_name)
    }

    fn rename_to_private(
        &self,
        name: &str,
        target: &Directory,
        target_name: &str,
    ) -> io::Result<()> {
        Self::rename_to_private(self, name, target.downcast_ref()?, target_name)
    }

    fn exchange(
        &self,
        name: &str,
        target: &Directory,
        target_name: &str,
        is_modified: &mut dyn FnMut(&File) -> bool,
    ) -> io::Result<()> {
        Self::exchange(self, name, target.downcast_ref()?, target_name, is_modified)
    }

    fn copy_attributes(
        &self,
        replaced_name: Option<&str>,
        file: &File,
        executable: bool,
    ) -> io::Result<()> {
        let file = file.downcast_ref().ok_or(io::ErrorKind::CrossesDevices)?;
        Self::copy_attributes(self, replaced_name, file, executable)
    }

    fn is_same(&self, other: &Directory) -> bool {
        other
            .downcast_ref()
            .is_ok_and(|other| Self::is_same(self, other))
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        Self::is_mount_point(self)
    }

    fn read_mount_id(&self) -> Option<String> {
        Self::read_mount_id(self)
    }

    fn has_native_modes(&self) -> bool {
        Self::has_native_modes(self)
    }

    fn sync(&self) -> io::Result<()> {
        Self::sync(self)
    }

    fn sync_shared(&self) -> io::Result<()> {
        system_flush::sync_shared_directory(self)
    }

    fn sync_file_system(&self) -> io::Result<()> {
        system_flush::sync_file_system(self)
    }

    fn get_file_system_sync(&self) -> FileSystemSync {
        Self::get_file_system_sync(self)
    }

    fn read_device(&self) -> Option<u64> {
        system_flush::read_directory_device(self)
    }

    fn is_in_memory(&self) -> bool {
        system_flush::is_in_memory(self)
    }
}
