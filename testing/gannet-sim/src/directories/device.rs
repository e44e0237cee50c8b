//! A real device, whose working directory is on a simulated machine. Its home is on a real file system,
//! and loses nothing: `gannet-disk` tests the stores.

use std::{path::Path, sync::Arc};

use gannet::{
    FileEntry, InitOptions, Repository, RepositoryConfig, Role,
    workdir::{Workdir, WorkdirError},
};
use gannet_core::{
    StreamVerifier, scan_segments,
    transfer::{BlockStorage, TransferBatch, TransferUpdate},
};
use gannet_local::LocalRepository;
use gannet_memfs::{Actor, Machine, Profile};
use gannet_platform::vfs::{self, FileType};
use gannet_store::ReachableBlocks;
use gannet_workdir::ManageFiles;
use rand::Rng;
use tempfile::TempDir;

use crate::{Violation, determinism};

/// The working directory, relative to the machine's root.
const ROOT_NAME: &str = "files";

/// One member's machine, home and working directory.
pub struct Device {
    /// `None` until the next command after a crash.
    workdir: Option<Workdir>,
    pub repository: LocalRepository,
    /// The same, as an application has it.
    pub handle: Repository,
    pub machine: Arc<Machine>,
    _home: TempDir,
}

/// The working directory as its user reaches it.
#[derive(Clone)]
pub struct UserDirectory(pub Arc<Machine>);

impl Device {
    /// Returns a device for each of `profiles`. All are members of one empty repository.
    pub fn create_team(profiles: &[Profile]) -> Result<Vec<Self>, Violation> {
        let mut devices = Vec::<Self>::new();
        for profile in profiles {
            let device = Self::create(*profile, devices.first()).map_err(convert_error)?;
            devices.push(device);
        }
        for device in &devices {
            device.pull_operations(&devices[0])?;
        }
        Ok(devices)
    }

    fn create(
        profile: Profile,
        creator: Option<&Self>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let machine = Arc::new(Machine::new(profile));
        determinism::set_time(machine.get_time());
        // Flushes of a real disk would take most of the time.
        let home = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let device = gannet::Device::open(home.path())?;
        let root = machine.get_path(Actor::Product, ROOT_NAME);
        let working_directory = Some(root.clone());
        let repository = match creator.map(|creator| &creator.handle) {
            None => device.init_repository(&InitOptions {
                working_directory,
                ..InitOptions::default()
            })?,
            Some(creator) => {
                creator.add_member(&device.get_key()?, Role::Writer, "")?;
                let config = RepositoryConfig {
                    working_directory,
                    ..RepositoryConfig::default()
                };
                device.join_repository(creator.get_id(), config)?
            }
        };
        Ok(Self {
            workdir: Some(Workdir::create(&repository, &root)?),
            repository: AsRef::<LocalRepository>::as_ref(&repository).clone(),
            handle: repository,
            machine,
            _home: home,
        })
    }

    pub fn get_directory(&self) -> UserDirectory {
        UserDirectory(self.machine.clone())
    }

    /// Runs `command`, and first opens the working directory if the last process has ended.
    pub fn run<T>(
        &mut self,
        command: impl FnOnce(&Workdir) -> Result<T, WorkdirError>,
    ) -> Result<T, WorkdirError> {
        determinism::set_time(self.machine.get_time());
        let root = self.machine.get_path(Actor::Product, ROOT_NAME);
        let workdir =
            (self.workdir.take()).map_or_else(|| Workdir::open(&self.repository, &root), Ok)?;
        command(self.workdir.insert(workdir))
    }

    /// Ends the process in the ordinary way.
    pub fn close_workdir(&mut self) {
        self.workdir = None;
    }

    /// Ends the process without another call.
    pub fn kill_process(&mut self) {
        self.machine.stop_product();
        self.workdir = None;
        self.machine.restart_product();
    }

    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        self.kill_process();
        self.machine.lose_power(rng);
    }

    /// Returns the number of operations in the history.
    pub fn count_operations(&self) -> Result<u64, Violation> {
        Ok(self.repository.get_state()?.get_position())
    }

    pub fn list_entries(&self) -> Result<Vec<FileEntry>, Violation> {
        Ok(self.repository.get_tree()?.list_files(None)?)
    }

    /// Returns the content of `entry`, if this device has it.
    pub fn read_entry(&self, entry: &FileEntry) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.repository
            .manage_files()
            .write_content(entry, &mut bytes)
            .ok()?;
        Some(bytes)
    }

    pub fn pull_operations(&self, source: &Self) -> Result<(), Violation> {
        let (repository, source) = (&self.repository, &source.repository);
        let end = source.get_state()?.get_position();
        let segments = scan_segments(source.get_history()?, source.get_id(), 0, end);
        let segments = segments
            .map(|segment| Ok(segment?.1))
            .collect::<Result<_, Violation>>()?;
        let (segments, error) =
            StreamVerifier::default().verify(&*repository.get_state()?, segments);
        error.map_or(Ok(()), |error| Err(convert_error(error)))?;
        repository.append_segments(segments)?;
        Ok(())
    }

    /// Fetches each wanted root that `source` has, and for which `is_fetched` returns true. Returns their number.
    pub fn pull_content(
        &self,
        source: &Self,
        mut is_fetched: impl FnMut() -> bool,
    ) -> Result<usize, Violation> {
        let mut pull = || -> Result<_, Box<dyn std::error::Error>> {
            self.repository.manage_files().update_wants()?;
            let (id, mut count) = (self.repository.get_id(), 0);
            let target_store = self.repository.get_device().get_block_store()?;
            let source_store = source.repository.get_device().get_block_store()?;
            for want in target_store.list_wants(&id, None, usize::MAX >> 1)? {
                let Some(root) =
                    (source_store.measure_root(&id, want.root.id)?).filter(|_| is_fetched())
                else {
                    continue;
                };
                let (mut reachable, mut blocks) = (ReachableBlocks::default(), Vec::new());
                source_store.collect_reachable(&id, root.id, &mut reachable)?;
                for block_id in &reachable.ids {
                    blocks.extend(source_store.read_block(&id, block_id)?);
                }
                target_store.put_blocks(&id, &blocks)?;
                target_store.add_roots(&id, &[root])?;
                for (store, holder) in [(&target_store, source), (&source_store, self)] {
                    let update = TransferUpdate::Acknowledge {
                        remote: holder.repository.get_device().get_key()?.signing,
                        repository: id,
                        roots: vec![root.id],
                        is_held: true,
                    };
                    store.write_batch(&TransferBatch {
                        updates: vec![update],
                        ..TransferBatch::default()
                    })?;
                }
                count += 1;
            }
            Ok(count)
        };
        pull().map_err(convert_error)
    }
}

impl UserDirectory {
    /// Returns the absolute path of the relative `path`.
    pub fn get_path(&self, path: &str) -> std::path::PathBuf {
        self.0
            .get_path(Actor::User, Path::new(ROOT_NAME).join(path))
    }

    /// Returns the content of the file `path` if it exists, and leaves its access time as it is.
    pub fn inspect_file(&self, path: &str) -> Option<Vec<u8>> {
        self.0.inspect_file(&format!("{ROOT_NAME}/{path}")).ok()
    }

    /// Returns the path of each file outside `.gannet`, in order.
    pub fn list_files(&self) -> Vec<String> {
        let (mut prefixes, mut paths) = (vec![String::new()], Vec::new());
        while let Some(prefix) = prefixes.pop() {
            for entry in vfs::read_dir(self.get_path(&prefix))
                .into_iter()
                .flatten()
                .flatten()
            {
                let path = format!("{prefix}{}", entry.file_name().display());
                match entry.file_type {
                    Some(FileType::Directory) if path == ".gannet" => {}
                    Some(FileType::Directory) => prefixes.push(path + "/"),
                    _ => paths.push(path),
                }
            }
        }
        paths.sort();
        paths
    }

    /// Writes `bytes` to `path`, in place or else by a rename, and creates its directory. It flushes nothing.
    pub fn save_file(&self, path: &str, bytes: &[u8], is_in_place: bool) -> std::io::Result<()> {
        let target = self.get_path(path);
        vfs::create_dir_all(target.parent().unwrap_or(&target))?;
        if is_in_place {
            return vfs::write(target, bytes);
        }
        let temporary = self.get_path(&format!("{path}.part"));
        vfs::write(&temporary, bytes)?;
        vfs::rename(&temporary, target).inspect_err(|_| drop(vfs::remove_file(&temporary)))
    }
}

fn convert_error(error: impl std::fmt::Display) -> Violation {
    Violation::Error(error.to_string())
}
