//! Open directories.

use std::io;

use gannet_platform::{
    FileStat, FileSystemSync, LinkStat, Node, format_displaced_name,
    vfs::{
        Directory, DirectoryHandle, File, FileType, Semantics,
        posix::{self, PosixDirectory, RenameMode},
    },
};

use crate::{
    CallKind::{Read, Write},
    System,
    file::MemoryFile,
    kernel::{Access, Kernel},
    namespace::Location,
    process::{Handle, Process},
};

#[derive(Debug)]
pub(crate) struct MemoryDirectory(Handle);

impl MemoryDirectory {
    pub fn open(
        process: &Process,
        kernel: &mut Kernel,
        location: Location,
    ) -> io::Result<Directory> {
        let node = kernel.get_entry((kernel.get_entry(location)?, "."))?;
        Ok(Directory::new(Self(process.open_handle(
            kernel,
            node,
            Access::default(),
        ))))
    }

    fn is_windows(&self) -> bool {
        self.0.process.get_profile().system == System::Windows
    }

    /// Takes the steps of `exchange` in the Windows module of `gannet-platform`.
    fn exchange_on_windows(&self, name: &str, target: &Self, target_name: &str) -> io::Result<()> {
        let rename = |source: &Self, name: &str, target: &Self, target_name: &str| {
            (source.rename(name, target, target_name, RenameMode::NoReplace)).map(drop)
        };
        if target.get_node(target_name)? == Some(Node::Directory) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let displaced_name = format_displaced_name(name);
        rename(target, target_name, self, &displaced_name)?;
        let result = rename(self, name, target, target_name);
        let _ = match result {
            Ok(()) => rename(self, &displaced_name, self, name),
            Err(_) => rename(self, &displaced_name, target, target_name),
        };
        result
    }
}

impl PosixDirectory for MemoryDirectory {
    fn rename(
        &self,
        name: &str,
        target: &Self,
        target_name: &str,
        mode: RenameMode,
    ) -> io::Result<bool> {
        let (source, target) = ((self.0.node, name), (target.0.node, target_name));
        (self.0.start_call("renameat", Write)?).rename(self.0.process.actor, source, target, mode)
    }

    fn link(&self, name: &str, target: &Self, target_name: &str) -> io::Result<()> {
        let (source, target) = ((self.0.node, name), (target.0.node, target_name));
        (self.0.start_call("linkat", Write)?).link(self.0.process.actor, source, target)
    }

    fn wait_for_renames(&self, _: &str) {}
}

impl DirectoryHandle for MemoryDirectory {
    fn get_semantics(&self) -> Semantics {
        self.0.process.get_profile().get_semantics()
    }

    fn open_child(&self, name: &str) -> io::Result<Directory> {
        let mut kernel = self.0.start_call("opendirat", Read)?;
        Self::open(&self.0.process, &mut kernel, (self.0.node, name))
    }

    fn create_child(&self, name: &str) -> io::Result<bool> {
        let mut kernel = self.0.start_call("mkdirat", Write)?;
        match kernel.create_entry(
            self.0.process.actor,
            (self.0.node, name),
            FileType::Directory,
            0o777,
        ) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            result => result.map(|_| true),
        }
    }

    fn remove_child(&self, name: &str) -> io::Result<()> {
        (self.0.start_call("rmdirat", Write)?).remove_entry(
            self.0.process.actor,
            (self.0.node, name),
            true,
        )
    }

    fn for_each_name(&self, visit: &mut dyn FnMut(&[u8], bool)) -> io::Result<()> {
        let kernel = self.0.start_call("getdents", Read)?;
        // No order is promised, and this one is not that of the tree.
        let entries = kernel.image.get(self.0.node).entries.values().rev();
        let names = Vec::from_iter(
            entries.map(|entry| (entry.name.clone(), kernel.is_directory(entry.node))),
        );
        drop(kernel);
        for (name, is_directory) in names {
            visit(name.as_bytes(), is_directory);
        }
        Ok(())
    }

    fn is_empty(&self) -> io::Result<bool> {
        let kernel = self.0.start_call("getdents", Read)?;
        Ok(kernel.image.get(self.0.node).entries.is_empty())
    }

    fn get_node_and_links(&self, name: &str) -> io::Result<Option<(Node, LinkStat)>> {
        let kernel = self.0.start_call("fstatat", Read)?;
        Ok(kernel.find_entry((self.0.node, name))?.map(|id| {
            let node = match kernel.image.get(id).file_type {
                FileType::File => Node::File(kernel.get_stat(id)),
                FileType::Directory => Node::Directory,
                FileType::Symlink => Node::Symlink,
                FileType::Special => Node::Special,
            };
            let links = match kernel.profile.system {
                System::Windows => LinkStat::default(),
                _ => LinkStat {
                    atime_ns: kernel.image.get(id).attributes.atime_ns,
                    link_count: kernel.cache[&id].link_count,
                },
            };
            (node, links)
        }))
    }

    fn open_file(&self, name: &str) -> io::Result<(File, FileStat)> {
        let mut kernel = self.0.start_call("openat", Read)?;
        let id = kernel.get_entry((self.0.node, name))?;
        if kernel.image.get(id).file_type != FileType::File {
            return Err(io::ErrorKind::NotFound.into());
        }
        let access = Access {
            can_read: true,
            keeps_access_time: kernel.profile.get_semantics().reads_keep_access_times,
            ..Access::default()
        };
        let handle = self.0.process.open_handle(&mut kernel, id, access);
        Ok((File::new(MemoryFile::new(handle)), kernel.get_stat(id)))
    }

    fn create_file(&self, name: &str, executable: bool) -> io::Result<File> {
        let (mut kernel, process) = (self.0.start_call("creat", Write)?, &self.0.process);
        let mode = if executable { 0o777 } else { 0o666 };
        let id = kernel.create_entry(process.actor, (self.0.node, name), FileType::File, mode)?;
        let access = Access {
            can_write: true,
            ..Access::default()
        };
        Ok(File::new(MemoryFile::new(process.open_handle(
            &mut kernel,
            id,
            access,
        ))))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        (self.0.start_call("unlinkat", Write)?).remove_entry(
            self.0.process.actor,
            (self.0.node, name),
            false,
        )
    }

    fn rename_new(&self, name: &str, target: &Directory, target_name: &str) -> io::Result<()> {
        posix::rename_new(self, name, target.downcast_ref()?, target_name)
    }

    fn rename_to_private(
        &self,
        name: &str,
        target: &Directory,
        target_name: &str,
    ) -> io::Result<()> {
        posix::rename_to_private(self, name, target.downcast_ref()?, target_name)
    }

    fn exchange(
        &self,
        name: &str,
        target: &Directory,
        target_name: &str,
        is_modified: &mut dyn FnMut(&File) -> bool,
    ) -> io::Result<()> {
        match self.is_windows() {
            true => self.exchange_on_windows(name, target.downcast_ref()?, target_name),
            false => posix::exchange(self, name, target.downcast_ref()?, target_name, is_modified),
        }
    }

    fn copy_attributes(&self, _: Option<&str>, file: &File, executable: bool) -> io::Result<()> {
        match self.0.process.get_profile().has_modes {
            true => file.set_executable(executable),
            false => Ok(()),
        }
    }

    fn is_same(&self, other: &Directory) -> bool {
        let identify = |directory: &Self| (directory.0.process.get_device(), directory.0.node);
        (other.downcast_ref()).is_ok_and(|other| identify(self) == identify(other))
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        Ok(self.0.node == crate::image::ROOT)
    }

    fn read_mount_id(&self) -> Option<String> {
        None
    }

    fn has_native_modes(&self) -> bool {
        let profile = self.0.process.get_profile();
        profile.system == System::Linux && profile.has_modes && profile.has_coherent_mappings
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync(true)
    }

    fn sync_shared(&self) -> io::Result<()> {
        self.0.sync_shared()
    }

    fn sync_file_system(&self) -> io::Result<()> {
        self.0.sync_file_system()
    }

    fn get_file_system_sync(&self) -> FileSystemSync {
        self.0.process.get_profile().file_system_sync
    }

    fn read_device(&self) -> Option<u64> {
        self.0.read_device()
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}
