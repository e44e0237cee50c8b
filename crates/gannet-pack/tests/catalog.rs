//! The catalog under restarts, outages, a second writer and a storage that lies.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use gannet_core::RepositoryId;
use gannet_pack::{
    Catalog, LocalStorage, MemoryStorage, PackBuilder, PackError, PackInfo, PackKind, PackStorage,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::tempdir;

fn open_catalog(storage: &Arc<MemoryStorage>, directory: &Path) -> Catalog {
    Catalog::new(storage.clone(), [1; 32], &directory.join("state")).unwrap()
}

fn build_pack(repository_byte: u8) -> PackBuilder {
    let mut builder = PackBuilder::new(RepositoryId([repository_byte; 32]), PackKind::Content);
    builder.add_entry([1; 32], "first".into());
    builder.add_entry([2; 32], "second".into());
    builder.set_metadata("metadata");
    builder
}

fn add_pack(catalog: &Catalog, repository_byte: u8) -> PackInfo {
    let pack = catalog.upload(&build_pack(repository_byte)).unwrap();
    catalog.commit(&[pack], &[]).unwrap();
    pack
}

fn list_all_packs(catalog: &Catalog) -> BTreeSet<PackInfo> {
    let shards = (0..=u8::MAX).map(|index| catalog.list_shard(index).unwrap());
    shards.flatten().collect()
}

#[test]
fn secret_and_directory_suffice_to_read_a_committed_pack() {
    let directory = tempdir().unwrap();
    let storage = Arc::new(LocalStorage::open(&directory.path().join("volume")).unwrap());
    let open = |name| Catalog::new(storage.clone(), [1; 32], &directory.path().join(name)).unwrap();
    let first = open("first");
    let pack = add_pack(&first, 7);
    let uncommitted = first.upload(&build_pack(7)).unwrap();
    let second = open("second");
    assert_eq!(second.list_packs(&pack.repository).unwrap(), [pack]);
    let trailer = second.read_trailer(&pack).unwrap();
    assert_eq!(&trailer, build_pack(7).get_trailer());
    let range = trailer.entries[1].get_range();
    assert_eq!(second.read_range(&pack, range).unwrap(), "second");
    second.delete_dropped().unwrap();
    assert_eq!(storage.list("packs").unwrap().len(), 1);
    let number = uncommitted.number;
    let result = second.commit(&[uncommitted], &[]);
    assert_eq!(result, Err(PackError::Dropped { number }));
}

#[test]
fn paused_writer_can_neither_commit_nor_delete_nor_restart() {
    let (storage, old, new) = (Arc::default(), tempdir().unwrap(), tempdir().unwrap());
    let paused = open_catalog(&storage, old.path());
    let pack = add_pack(&paused, 1);
    let successor = open_catalog(&storage, new.path());
    successor.delete_dropped().unwrap();
    // An upload of the paused writer arrives after the deletion of its reserved numbers.
    let late_pack = PackInfo {
        number: pack.number + 1,
        ..pack
    };
    storage
        .put(&late_pack.format_key(), vec!["late".into()])
        .unwrap();
    let result = paused.commit(&[], &[pack]);
    assert!(matches!(result, Err(PackError::Fenced { .. })));
    assert!(paused.delete_dropped().is_err());
    let result = open_catalog(&storage, old.path()).connect();
    assert!(matches!(result, Err(PackError::Fenced { .. })));
    assert_eq!(successor.audit().unwrap(), []);
    let keys = Vec::from_iter(storage.get_objects().into_keys());
    assert_eq!(keys, ["catalog".to_owned(), pack.format_key()]);
}

#[test]
fn only_an_absence_beside_the_current_catalog_is_a_loss() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let catalog = open_catalog(&storage, directory.path());
    catalog.connect().unwrap();
    let rolled_back = storage.get_objects();
    let pack = add_pack(&catalog, 1);
    let mut current = storage.get_objects();
    for objects in [Default::default(), rolled_back] {
        storage.set_objects(objects);
        for result in [
            catalog.read_trailer(&pack).map(drop),
            catalog.upload(&build_pack(1)).map(drop),
            catalog.commit(&[], &[]),
            open_catalog(&storage, directory.path()).connect(),
        ] {
            assert!(matches!(result, Err(PackError::WrongStore { .. })));
        }
    }
    current.remove(&pack.format_key());
    storage.set_objects(current);
    let number = pack.number;
    assert_eq!(catalog.read_trailer(&pack), Err(PackError::Lost { number }));
    assert_eq!(catalog.audit().unwrap(), [pack]);
    catalog.commit(&[], &[pack]).unwrap();
    let result = catalog.read_trailer(&pack);
    assert_eq!(result, Err(PackError::Dropped { number }));
}

#[test]
fn changed_or_exchanged_objects_and_another_secret_are_refused() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let catalog = open_catalog(&storage, directory.path());
    let (pack, other_pack) = (add_pack(&catalog, 1), add_pack(&catalog, 1));
    let foreign = Catalog::new(storage.clone(), [2; 32], &directory.path().join("other"));
    let result = foreign.unwrap().connect();
    assert!(matches!(result, Err(PackError::ForeignCatalog { .. })));
    let other_content = storage.get(&other_pack.format_key()).unwrap().0;
    (storage.put(&pack.format_key(), vec![other_content])).unwrap();
    let result = catalog.read_trailer(&pack);
    assert!(matches!(result, Err(PackError::Corrupt { .. })));
    let head = storage.get("catalog").unwrap().0;
    for index in 0..head.len() {
        let mut changed = head.to_vec();
        changed[index] ^= 1;
        for content in [changed.into(), head.slice(..index)] {
            storage.put("catalog", vec![content]).unwrap();
            assert!(catalog.verify_ownership().is_err(), "index {index}");
        }
    }
    assert!(!catalog.is_fenced());
}

#[test]
fn absent_or_outdated_state_file_requires_a_rebuild() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let path = directory.path().join("state");
    let connect = || {
        let catalog = open_catalog(&storage, directory.path());
        catalog.connect().unwrap();
        catalog
    };
    assert!(connect().is_rebuilding());
    connect().finish_rebuild().unwrap();
    let catalog = connect();
    let backup = std::fs::read(&path).unwrap();
    assert!(!catalog.is_rebuilding());
    add_pack(&catalog, 1);
    std::fs::write(&path, backup).unwrap();
    assert!(connect().is_rebuilding());
}

#[test]
fn commits_are_atomic_and_leave_no_object_behind_after_outages_and_restarts() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let mut rng = StdRng::seed_from_u64(1);
    let mut catalog = open_catalog(&storage, directory.path());
    let mut expected = BTreeSet::new();
    for _ in 0..150 {
        let added = Vec::from_iter((0..100).map(|_| {
            let builder = build_pack(rng.random_range(0..8));
            catalog.upload(&builder).unwrap()
        }));
        let dropped = Vec::from_iter((expected.iter().copied()).filter(|_| rng.random_bool(0.02)));
        storage.fail_after(rng.random_range(0..5), rng.random());
        let mut result = catalog.commit(&added, &dropped);
        let _ = catalog.delete_dropped();
        storage.set_available(true);
        if rng.random_bool(0.3) {
            catalog = open_catalog(&storage, directory.path());
        } else if result.is_err() {
            result = catalog.commit(&added, &dropped);
            assert_eq!(result, Ok(()));
        }
        let actual = list_all_packs(&catalog);
        if result.is_ok() || actual != expected {
            expected.extend(added);
            expected.retain(|pack| !dropped.contains(pack));
        }
        assert!(actual == expected);
    }
    catalog.delete_dropped().unwrap();
    let mut objects = storage.get_objects();
    for pack in &expected {
        assert!(objects.remove(&pack.format_key()).is_some());
    }
    // The head and the shards of the 8 repositories remain.
    assert_eq!(objects.len(), 9);
    assert_eq!(catalog.audit().unwrap(), []);
    assert!(list_all_packs(&catalog) == expected);
}

#[test]
fn concurrent_commits_and_audits_lose_no_pack() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let catalog = &open_catalog(&storage, directory.path());
    let add_packs = move |thread_index| {
        let mut kept = Vec::new();
        for _ in 0..20 {
            let upload = |_| catalog.upload(&build_pack(thread_index)).unwrap();
            let packs = Vec::from_iter((0..50).map(upload));
            catalog.commit(&packs, &[]).unwrap();
            catalog.commit(&[], &packs[..10]).unwrap();
            assert_eq!(catalog.audit().unwrap(), []);
            kept.extend_from_slice(&packs[10..]);
        }
        kept
    };
    let expected: BTreeSet<_> = std::thread::scope(|scope| {
        let threads = [0, 1, 2, 3].map(|index| scope.spawn(move || add_packs(index)));
        let results = threads.map(|thread| thread.join().unwrap());
        results.into_iter().flatten().collect()
    });
    let catalog = open_catalog(&storage, directory.path());
    assert!(list_all_packs(&catalog) == expected);
    assert_eq!(catalog.audit().unwrap(), []);
}
