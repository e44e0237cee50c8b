//! Tests of working directories on real disks, with replicas that exchange history in process.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod conflicts;
mod crashes;
mod database_writers;
mod databases;
mod directories;
#[cfg(target_os = "linux")]
mod directory_moves;
pub(super) mod durability;
mod edit_log;
mod feed;
mod file_sets;
mod files;
mod intermediate;
pub(super) mod io_errors;
mod lost_bases;
mod random_operations;
mod renames;
mod saves;
mod selection;
#[cfg(target_os = "linux")]
mod unread_links;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    rc::Rc,
};

use gannet_core::{
    PeerKey, Role, StreamVerifier, scan_segments,
    transfer::{BlockStorage, TransferBatch, TransferUpdate},
};
use gannet_local::{InitOptions, RepositoryConfig};
use gannet_model::TreePath;
use gannet_testing::generate_bytes;
use tempfile::TempDir;

use super::*;

type FaultHook = Box<dyn FnMut() -> Result<()>>;
type Files = BTreeMap<String, Vec<u8>>;

thread_local! {
    static FAULT_HOOK: RefCell<Option<FaultHook>> = const { RefCell::new(None) };
}

pub(super) fn run_fault_hook() -> Result<()> {
    FAULT_HOOK.with_borrow_mut(|hook| hook.as_mut().map_or(Ok(()), |hook| hook()))
}

/// Runs `action`, calling `visit` with the index of each fault point, and failing the one at `crash_index`.
fn run_with_faults<T>(
    crash_index: usize,
    mut visit: impl FnMut(usize) + 'static,
    action: impl FnOnce() -> Result<T>,
) -> usize {
    let count = Rc::new(Cell::new(0));
    let hook_count = count.clone();
    FAULT_HOOK.set(Some(Box::new(move || {
        let index = hook_count.replace(hook_count.get() + 1);
        visit(index);
        match index == crash_index {
            true => Err(gannet_model::Error::Output(io::ErrorKind::Interrupted.into()).into()),
            false => Ok(()),
        }
    })));
    let has_crashed = action().is_err();
    FAULT_HOOK.set(None);
    assert_eq!(has_crashed, crash_index < count.get());
    count.get()
}

/// A device with one repository and its working directory.
struct Replica {
    workdir: Workdir,
    directory: TempDir,
}

fn create_replicas<const N: usize>() -> [Replica; N] {
    let mut creator: Option<gannet::Repository> = None;
    let replicas = [(); N].map(|()| {
        let directory = tempfile::tempdir().unwrap();
        let device = gannet::Device::open(directory.path().join("home")).unwrap();
        let root = directory.path().join("files");
        let working_directory = Some(root.clone());
        let repository = match &creator {
            None => device.init_repository(&InitOptions {
                working_directory,
                ..InitOptions::default()
            }),
            Some(creator) => {
                creator
                    .add_member(&device.get_key().unwrap(), Role::Writer, "")
                    .unwrap();
                device.join_repository(
                    creator.get_id(),
                    RepositoryConfig {
                        working_directory,
                        ..RepositoryConfig::default()
                    },
                )
            }
        };
        let repository = repository.unwrap();
        creator.get_or_insert(repository.clone());
        Replica {
            workdir: Workdir::create(&repository, &root).unwrap(),
            directory,
        }
    });
    replicas
        .iter()
        .for_each(|replica| replica.pull_operations(&replicas[0]));
    replicas
}

impl Replica {
    fn get_repository(&self) -> &LocalRepository {
        self.workdir.get_repository()
    }

    fn open_application_handle(&self) -> gannet::Repository {
        let device = gannet::Device::open(self.directory.path().join("home")).unwrap();
        let id = self.get_repository().get_id();
        device.get_repository(&id).unwrap().unwrap()
    }

    fn get_path(&self, path: &str) -> PathBuf {
        self.workdir.get_root().join(path)
    }

    fn write_file(&self, path: &str, content: impl AsRef<[u8]>) {
        let path = self.get_path(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    fn remove_file(&self, path: &str) {
        fs::remove_file(self.get_path(path)).unwrap();
    }

    fn read_text(&self, path: &str) -> Option<String> {
        fs::read_to_string(self.get_path(path)).ok()
    }

    fn read_files(&self) -> Files {
        let mut files = read_directory(self.workdir.get_root());
        files.retain(|path, _| !path.starts_with(".gannet/"));
        files
    }

    /// Returns each file's content with the path that it is a version of, whichever has the plain name.
    fn list_versions(&self) -> Vec<(String, Vec<u8>)> {
        let tree = self.get_repository().get_tree().unwrap();
        let mut versions = Vec::from_iter(self.read_files().into_iter().map(|(path, content)| {
            let entry = tree.get_file(&parse_path(&path)).unwrap();
            (
                entry.map_or(path, |entry| entry.base.source_path.to_string()),
                content,
            )
        }));
        versions.sort();
        versions
    }

    fn list_texts(&self) -> Vec<String> {
        let texts = self
            .read_files()
            .into_values()
            .map(|bytes| String::from_utf8(bytes).unwrap());
        let mut texts: Vec<_> = texts.collect();
        texts.sort();
        texts
    }

    fn count_unread_links(&self) -> usize {
        fs::read_dir(self.get_path(".gannet/unread")).map_or(0, Iterator::count)
    }

    fn list_tree_paths(&self) -> Vec<String> {
        let entries = self
            .get_repository()
            .get_tree()
            .unwrap()
            .list_files(None)
            .unwrap();
        entries.iter().map(|entry| entry.path.to_string()).collect()
    }

    fn commit(&self) -> CommitReport {
        self.workdir.commit(&CommitOptions::default()).unwrap()
    }

    fn checkout(&self) -> CheckoutReport {
        self.workdir.checkout(None).unwrap()
    }

    fn check_out_and_list_waiting(&self) -> Vec<TreePath> {
        let (report, paths) = (self.checkout(), self.workdir.list_waiting_files().unwrap());
        assert_eq!(report.waiting_count, paths.len() as u64);
        paths
    }

    fn pull_operations(&self, source: &Replica) {
        let (repository, source) = (self.get_repository(), source.get_repository());
        let end = source.get_state().unwrap().get_position();
        let segments = scan_segments(source.get_history().unwrap(), source.get_id(), 0, end);
        let segments = segments.map(|segment| segment.unwrap().1).collect();
        let (segments, error) =
            StreamVerifier::default().verify(&repository.get_state().unwrap(), segments);
        assert_eq!(error, None);
        repository.append_segments(segments).unwrap();
    }

    /// Fetches the wanted content that `source` has, and has each side note that the other holds it.
    fn pull_content(&self, source: &Replica) {
        self.pull_selected_content(source, |_| true);
    }

    fn pull_selected_content(
        &self,
        source: &Replica,
        mut is_selected: impl FnMut(&gannet_core::BlockId) -> bool,
    ) {
        self.get_repository().manage_files().update_wants().unwrap();
        let repository = self.get_repository().get_id();
        let [target_store, source_store] = [self, source].map(|replica| {
            replica
                .get_repository()
                .get_device()
                .get_block_store()
                .unwrap()
        });
        for want in target_store.list_wants(&repository, None, 10_000).unwrap() {
            let Some(root) = source_store
                .measure_root(&repository, want.root.id)
                .unwrap()
                .filter(|root| is_selected(&root.id))
            else {
                continue;
            };
            let mut ids = gannet_store::ReachableBlocks::default();
            source_store
                .collect_reachable(&repository, root.id, &mut ids)
                .unwrap();
            let blocks: Vec<_> = ids
                .ids
                .iter()
                .map(|id| source_store.read_block(&repository, id).unwrap().unwrap())
                .collect();
            target_store.put_blocks(&repository, &blocks).unwrap();
            target_store.add_roots(&repository, &[root]).unwrap();
            self.record_holder(source.get_key(), root.id);
            source.record_holder(self.get_key(), root.id);
        }
    }

    fn record_holder(&self, remote: PeerKey, root: gannet_core::BlockId) {
        let repository = self.get_repository();
        let update = TransferUpdate::Acknowledge {
            remote,
            repository: repository.get_id(),
            roots: vec![root],
            is_held: true,
        };
        let batch = TransferBatch {
            updates: vec![update],
            ..TransferBatch::default()
        };
        repository
            .get_device()
            .get_block_store()
            .unwrap()
            .write_batch(&batch)
            .unwrap();
    }

    fn get_key(&self) -> PeerKey {
        self.get_repository()
            .get_device()
            .get_key()
            .unwrap()
            .signing
    }

    /// Commits on `source` only, and brings its operations and content here.
    fn pull(&self, source: &Replica) {
        source.commit().check().unwrap();
        self.pull_operations(source);
        self.pull_content(source);
    }

    fn count_block_bytes(&self) -> u64 {
        let store = self
            .get_repository()
            .get_device()
            .get_block_store()
            .unwrap();
        store.get_usage().unwrap().byte_count
    }

    /// Closes the device, lets `change` alter its files, and opens it again.
    fn reopen(self, change: impl FnOnce(&Path)) -> Self {
        let (id, Self { workdir, directory }) = (self.get_repository().get_id(), self);
        drop(workdir);
        change(directory.path());
        let device = gannet::Device::open(directory.path().join("home")).unwrap();
        let repository = device.get_repository(&id).unwrap().unwrap();
        Self {
            workdir: Workdir::open(&repository, &directory.path().join("files")).unwrap(),
            directory,
        }
    }
}

/// Exchanges everything, and asserts that the directories then show the same versions and have nothing to commit.
#[track_caller]
fn converge(left: &Replica, right: &Replica) {
    left.commit();
    for (target, source) in [(left, right), (right, left)] {
        target.pull(source);
        let report = target.checkout();
        assert_eq!((report.waiting_count, report.blocked), (0, vec![]));
    }
    assert!(left.list_versions() == right.list_versions());
    for replica in [left, right] {
        assert_eq!(replica.commit().operation_ids, []);
        assert!(
            replica
                .read_files()
                .into_keys()
                .eq(replica.list_tree_paths())
        );
    }
}

fn read_directory(root: &Path) -> Files {
    let read_file = |path: PathBuf| {
        let name = gannet_platform::format_relative_path(path.strip_prefix(root).unwrap());
        (name.unwrap(), fs::read(&path).unwrap())
    };
    gannet_testing::list_files(root)
        .into_iter()
        .map(read_file)
        .collect()
}

fn replace_directory(root: &Path, files: &Files) {
    fs::remove_dir_all(root).unwrap();
    for (path, bytes) in files {
        fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
        fs::write(root.join(path), bytes).unwrap();
    }
}

fn parse_path(path: &str) -> TreePath {
    TreePath::new(path).unwrap()
}

/// Returns the path of the one filled staging slot of `replica`, relative to its root.
fn find_slot_path(replica: &Replica) -> String {
    let entries = fs::read_dir(replica.workdir.get_staging_path()).unwrap();
    let slot = (entries.map(|entry| entry.unwrap().file_name()))
        .find_map(|name| name.to_str()?.parse::<u64>().ok());
    format!(".gannet/staging/{}", slot.unwrap())
}
