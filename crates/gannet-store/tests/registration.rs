//! The history, and not the block index, determines which blocks must stay.

mod common;

use std::{collections::HashSet, fs, path::PathBuf};

use common::{
    generator::{Generator, verify},
    list_files,
};
use gannet_core::{
    BlockId, History, PeerKey, ReleasedRoot, RepositoryId,
    block::VerifiedBlock,
    transfer::{BlockStorage, TransferBatch, TransferUpdate},
};
use gannet_memory::build_plain_tree;
use gannet_store::{BlockStore, BlockStoreOptions, ReleasePlan, Store, StoreError};
use tempfile::{TempDir, tempdir};

/// A history that names two versions with common data blocks. The old one is on the volume `first`, and
/// the blocks that only the current one has are on `second`.
struct Fixture {
    directory: TempDir,
    history: Store,
    repository: RepositoryId,
    author: PeerKey,
    old_root: BlockId,
    current_root: BlockId,
    current_blocks: Vec<VerifiedBlock>,
}

impl Fixture {
    fn new() -> Self {
        let (directory, mut generator) = (tempdir().unwrap(), Generator::new(1, 1));
        let [old_blocks, current_blocks] = [[1, 2, 3], [1, 2, 4]]
            .map(|seeds| build_plain_tree(seeds.map(|seed| vec![seed; 100]), 3));
        let roots = [&old_blocks, &current_blocks].map(|blocks| blocks.last().unwrap().get_id());
        let (repository, history) = (generator.repository, Store::open(directory.path()).unwrap());
        let signed = generator.create_signed_with_roots(&[100], 0, &roots);
        let author = signed.1;
        generator.setup.push(verify(signed));
        history.append(repository, generator.setup).unwrap();
        let fixture = Self {
            directory,
            history,
            repository,
            author,
            old_root: roots[0],
            current_root: roots[1],
            current_blocks,
        };
        for (name, blocks) in [("first", &old_blocks), ("second", &fixture.current_blocks)] {
            let store = fixture.open_store(&[name]);
            store.put_blocks(&repository, blocks).unwrap();
            let root = store.measure_root(&repository, blocks.last().unwrap().get_id());
            store
                .add_roots(&repository, &[root.unwrap().unwrap()])
                .unwrap();
        }
        fixture.open_both();
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn open_store(&self, volume_names: &[&str]) -> BlockStore {
        let options = BlockStoreOptions {
            volumes: volume_names
                .iter()
                .map(|name| self.get_path(name))
                .collect(),
            ..BlockStoreOptions::default()
        };
        BlockStore::open(self.directory.path(), options).unwrap()
    }

    fn open_both(&self) -> BlockStore {
        self.open_store(&["first", "second"])
    }

    fn delete_files(&self, pattern: &str) {
        for path in list_files(self.directory.path(), pattern) {
            fs::remove_file(path).unwrap();
        }
    }

    /// Leaves an empty directory at the path of `second`.
    fn unmount_volume(&self) {
        fs::rename(self.get_path("second"), self.get_path("disk")).unwrap();
        fs::create_dir(self.get_path("second")).unwrap();
    }

    fn mount_volume(&self) {
        fs::remove_dir(self.get_path("second")).unwrap();
        fs::rename(self.get_path("disk"), self.get_path("second")).unwrap();
    }

    fn register_roots(&self, store: &BlockStore, own_key: Option<&PeerKey>) {
        (store.register_roots(&self.history, &self.repository, own_key)).unwrap();
    }

    fn erase_old_root(&self, store: &BlockStore, is_purged: bool) -> Result<u64, StoreError> {
        let state = ReleasedRoot {
            is_approved: true,
            is_purged,
        };
        let plan = ReleasePlan {
            history: &self.history,
            state: &self.history.get_state_or_empty(&self.repository).unwrap(),
            releases: Some(&[]),
            roots: [(self.old_root, state)].into_iter().collect(),
            protected_roots: Vec::new(),
        };
        store.apply_releases(&plan, &|| true)
    }

    #[track_caller]
    fn assert_erasure_keeps_current_root(&self, store: &BlockStore) {
        self.register_roots(store, None);
        assert!(self.erase_old_root(store, false).unwrap() > 0);
        assert!(
            store
                .is_complete(&self.repository, &self.current_root)
                .unwrap()
        );
        let usage = store.get_usage().unwrap();
        assert_eq!(usage.block_count, self.current_blocks.len() as u64);
    }
}

#[test]
fn erasure_waits_for_the_registration_of_a_rebuilt_index() {
    let fixture = Fixture::new();
    fixture.delete_files("blocks.sqlite");
    let store = fixture.open_both();
    let result = fixture.erase_old_root(&store, true);
    assert!(matches!(result, Err(StoreError::RegistrationDue { .. })));
    drop(store);
    fixture.assert_erasure_keeps_current_root(&fixture.open_both());
}

#[test]
fn erasure_waits_for_a_volume_that_is_mounted_late() {
    for loses_index in [false, true] {
        let fixture = Fixture::new();
        if loses_index {
            fixture.delete_files("blocks.sqlite");
        }
        fixture.unmount_volume();
        let store = fixture.open_both();
        fixture.register_roots(&store, None);
        let result = fixture.erase_old_root(&store, true);
        assert!(matches!(result, Err(StoreError::VolumeMissing { .. })));
        assert!(
            !store
                .is_complete(&fixture.repository, &fixture.current_root)
                .unwrap()
        );

        fixture.mount_volume();
        assert_eq!(store.list_missing_volumes().unwrap().len(), 0);
        fixture.assert_erasure_keeps_current_root(&store);
    }
}

#[test]
fn only_a_purge_proceeds_after_a_manifest_was_lost_with_its_volume() {
    let fixture = Fixture::new();
    fixture.unmount_volume();
    let store = fixture.open_store(&["first"]);
    assert_eq!(fixture.erase_old_root(&store, false).unwrap(), 0);
    assert!(fixture.erase_old_root(&store, true).unwrap() > 0);
}

#[test]
fn returned_volume_keeps_copies_whose_replacements_are_offline() {
    let fixture = Fixture::new();
    fixture.unmount_volume();
    let store = fixture.open_both();
    (store.put_blocks(&fixture.repository, &fixture.current_blocks)).unwrap();
    fs::rename(fixture.get_path("first"), fixture.get_path("failed")).unwrap();
    fixture.mount_volume();
    store.check_volumes().unwrap();
    assert!(!store.compact_packs(&|| true).unwrap());
    assert!(store.compact_packs(&|| true).unwrap());
    let root = store.read_block(&fixture.repository, &fixture.current_root);
    assert!(root.unwrap().is_some());
}

#[test]
fn returned_volume_keeps_copies_whose_replacements_are_gone() {
    let fixture = Fixture::new();
    fixture.unmount_volume();
    let store = fixture.open_both();
    (store.put_blocks(&fixture.repository, &fixture.current_blocks)).unwrap();
    let pack_path = list_files(&fixture.get_path("first"), ".pack").remove(0);
    let pack = fs::File::options().write(true).open(pack_path).unwrap();
    let root_bytes = fixture.current_blocks.last().unwrap().as_bytes().len() as u64;
    // The two refilled records are the last: a data block and the root.
    (pack.set_len(pack.metadata().unwrap().len() - root_bytes - 100)).unwrap();
    fixture.mount_volume();
    let store = fixture.open_both();
    assert!((0..4).any(|_| store.compact_packs(&|| true).unwrap()));
    let root = store.measure_root(&fixture.repository, fixture.current_root);
    assert!(root.unwrap().is_some());
}

#[test]
fn returned_volumes_keep_blocks_whose_lost_manifest_is_in_another_pack() {
    for names in [["first", "second"], ["second", "first"]] {
        let (directory, repository) = (tempdir().unwrap(), RepositoryId([1; 32]));
        let open_store = |names: &[&str]| {
            let options = BlockStoreOptions {
                volumes: Vec::from_iter(names.iter().map(|name| directory.path().join(name))),
                ..BlockStoreOptions::default()
            };
            BlockStore::open(directory.path(), options).unwrap()
        };
        let blocks = build_plain_tree([1, 2, 3].map(|seed| vec![seed; 100]), 3);
        let root = blocks[3].get_id();
        open_store(&["first", "second", "third"]);
        for (name, blocks) in names.into_iter().zip([&blocks[..3], &blocks[3..]]) {
            open_store(&[name]).put_blocks(&repository, blocks).unwrap();
        }
        let move_volumes = |from: &str, to: &str| {
            for name in names {
                let get_path = |suffix| directory.path().join(format!("{name}{suffix}"));
                fs::rename(get_path(from), get_path(to)).unwrap();
            }
        };
        move_volumes("", "-offline");
        let store = open_store(&["third"]);
        store.put_blocks(&repository, &blocks).unwrap();
        let measured = store.measure_root(&repository, root).unwrap().unwrap();
        store.add_roots(&repository, &[measured]).unwrap();
        drop(store);
        for path in list_files(&directory.path().join("third"), ".pack") {
            fs::write(path, "").unwrap();
        }
        move_volumes("-offline", "");
        let store = open_store(&["first", "second", "third"]);
        store.verify().unwrap();
        store.recheck_roots(&repository).unwrap();
        assert!((0..6).any(|_| store.compact_packs(&|| true).unwrap()));
        assert!(store.measure_root(&repository, root).unwrap().is_some());
    }
}

#[test]
fn moved_default_volume_replaces_its_old_copy_when_it_is_mounted_late() {
    let fixture = Fixture::new();
    fs::create_dir(fixture.get_path("packs")).unwrap();
    let [source, target] =
        ["second", "packs"].map(|name| fixture.get_path(name).join("gannet-volume"));
    fs::copy(source, target).unwrap();
    fixture.delete_files("blocks.sqlite");
    fixture.unmount_volume();
    let store = fixture.open_both();
    fixture.mount_volume();
    assert_eq!(store.list_missing_volumes().unwrap().len(), 0);
    fixture.assert_erasure_keeps_current_root(&store);
}

#[test]
fn empty_marker_makes_a_replaced_disk_a_volume() {
    let fixture = Fixture::new();
    fixture.unmount_volume();
    let list_missing = || fixture.open_both().list_missing_volumes().unwrap();
    assert_eq!(list_missing(), [fixture.get_path("second")]);
    fs::write(fixture.get_path("second/gannet-volume"), "").unwrap();
    assert_eq!(list_missing().len(), 0);
}

#[test]
fn own_root_without_blocks_is_not_held_until_a_remote_answers() {
    let fixture = Fixture::new();
    let (repository, remote) = (fixture.repository, PeerKey([2; 32]));
    fixture.delete_files("blocks.sqlite");
    fixture.delete_files(".pack");
    let store = fixture.open_both();
    fixture.register_roots(&store, Some(&remote));
    assert_eq!(store.count_not_held(&repository, &[remote]).unwrap(), 0);
    fixture.register_roots(&store, Some(&fixture.author));
    assert_eq!(store.count_not_held(&repository, &[remote]).unwrap(), 2);
    assert_eq!(store.sum_wants(&repository).unwrap(), 0);

    let update = TransferUpdate::Acknowledge {
        remote,
        repository,
        roots: vec![fixture.old_root],
        is_held: true,
    };
    let batch = TransferBatch {
        updates: vec![update],
        ..TransferBatch::default()
    };
    store.write_batch(&batch).unwrap();
    let roots = HashSet::from([fixture.old_root, fixture.current_root]);
    store.confirm_lost_roots(&repository, &roots).unwrap();
    assert_eq!(
        store.list_damaged_roots(&repository).unwrap(),
        [fixture.current_root]
    );

    store
        .forget_roots(&repository, &[fixture.current_root])
        .unwrap();
    fixture.register_roots(&store, Some(&fixture.author));
    assert_eq!(store.list_unconfirmed_roots(&repository).unwrap(), []);
    assert_eq!(store.count_not_held(&repository, &[remote]).unwrap(), 0);
}
