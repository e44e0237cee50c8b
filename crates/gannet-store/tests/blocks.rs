//! The block store through its public API, on a real file system.

mod common;

use std::fs;

use common::{create_blocks, flip_bit, list_files};
use gannet_core::{
    RepositoryId,
    block::VerifiedBlock,
    transfer::{BlockStorage, TransferBatch},
};
use gannet_store::{BlockStore, BlockStoreOptions, StoreError};
use tempfile::tempdir;

const FIRST: RepositoryId = RepositoryId([1; 32]);
const SECOND: RepositoryId = RepositoryId([2; 32]);

fn open_store(directory: &std::path::Path) -> BlockStore {
    BlockStore::open(directory, BlockStoreOptions::default()).unwrap()
}

fn count_held(store: &BlockStore, repository: &RepositoryId, blocks: &[VerifiedBlock]) -> usize {
    let is_held = |block: &&VerifiedBlock| {
        store
            .read_block(repository, &block.get_id())
            .unwrap()
            .as_ref()
            == Some(*block)
    };
    blocks.iter().filter(is_held).count()
}

#[cfg(unix)]
fn get_allocated_bytes(directory: &std::path::Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    list_files(directory, ".pack")
        .iter()
        .map(|path| path.metadata().unwrap().blocks() * 512)
        .sum()
}

#[test]
fn large_batch_is_divided_among_the_volumes_and_a_repeated_block_is_stored_once() {
    use gannet_core::transfer::{BlockStorage, TransferBatch};

    let (directory, repository) = (tempfile::tempdir().unwrap(), RepositoryId([1; 32]));
    let options = BlockStoreOptions {
        volumes: Vec::from(["a", "b", "c"].map(|name| directory.path().join(name))),
        ..BlockStoreOptions::default()
    };
    let (store, blocks) = (
        BlockStore::open(directory.path(), options).unwrap(),
        create_blocks(1, 30, 200_000),
    );
    let repeated = blocks.iter().chain(&blocks[..1]);
    let batch = TransferBatch {
        blocks: Vec::from_iter(repeated.map(|block| (repository, block.clone()))),
        ..TransferBatch::default()
    };
    store.write_batch(&batch).unwrap();
    let volumes = store.check_volumes().unwrap();
    assert!(
        volumes.iter().all(|volume| volume.usage.block_count >= 9),
        "{volumes:?}"
    );
    let report = store.verify().unwrap();
    assert_eq!(
        (report.checked.block_count, report.damaged_blocks.len()),
        (30, 0)
    );
    assert_eq!(store.get_usage().unwrap().block_count, 30);
}

#[test]
fn blocks_survive_reopening_and_stay_in_their_repository() {
    let directory = tempdir().unwrap();
    let blocks = [
        create_blocks(1, 20, 5000),
        create_blocks(2, 3, 300_000),
        create_blocks(3, 1, 0),
    ]
    .concat();
    open_store(directory.path())
        .put_blocks(&FIRST, &blocks)
        .unwrap();
    let store = open_store(directory.path());
    assert_eq!(count_held(&store, &FIRST, &blocks), 24);
    assert_eq!(count_held(&store, &SECOND, &blocks), 0);
    store.put_blocks(&FIRST, &blocks).unwrap();
    assert_eq!(store.get_usage().unwrap().byte_count, 1_000_000);
    assert_eq!(store.list_blocks(&FIRST, None, 100).unwrap().len(), 24);
}

#[test]
fn one_batch_stores_the_same_blocks_in_two_repositories() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    let blocks = create_blocks(1, 5, 1000);
    let pairs = blocks
        .iter()
        .flat_map(|block| [FIRST, SECOND].map(|repository| (repository, block.clone())));
    store
        .write_batch(&TransferBatch {
            blocks: pairs.collect(),
            ..Default::default()
        })
        .unwrap();
    for repository in [FIRST, SECOND] {
        assert_eq!(count_held(&store, &repository, &blocks), 5);
        assert_eq!(
            store.get_repository_usage(&repository).unwrap().byte_count,
            5000
        );
    }
}

#[cfg(unix)]
#[test]
fn unflushed_blocks_are_invisible_and_leave_no_bytes() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    let blocks = create_blocks(1, 4, 100_000);
    let writer = store.create_writer(&FIRST);
    blocks.iter().for_each(|block| writer.put(block).unwrap());
    assert_eq!(count_held(&store, &FIRST, &blocks), 0);
    drop(writer);
    assert_eq!(get_allocated_bytes(directory.path()), 0);
}

#[test]
fn concurrent_handles_store_each_block_once() {
    let directory = tempdir().unwrap();
    let blocks = create_blocks(1, 200, 9000);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let store = open_store(directory.path());
                blocks
                    .chunks(10)
                    .for_each(|chunk| store.put_blocks(&FIRST, chunk).unwrap());
            });
        }
    });
    let store = open_store(directory.path());
    assert_eq!(count_held(&store, &FIRST, &blocks), 200);
    assert_eq!(store.get_repository_usage(&FIRST).unwrap().block_count, 200);
}

#[cfg(unix)]
#[test]
fn deleting_blocks_one_by_one_frees_their_space_and_keeps_the_rest() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    let blocks = create_blocks(1, 100, 5000);
    store.put_blocks(&FIRST, &blocks).unwrap();
    for block in &blocks[1..99] {
        assert_eq!(
            store
                .delete_blocks(&FIRST, &[block.get_id()])
                .unwrap()
                .byte_count,
            5000
        );
    }
    assert!(get_allocated_bytes(directory.path()) <= 32 << 10);
    assert_eq!(store.list_losses(0).unwrap().0, [FIRST]);
    BlockStore::repair(directory.path(), BlockStoreOptions::default()).unwrap();
    assert_eq!(count_held(&store, &FIRST, &blocks), 2);
}

#[test]
fn damaged_block_is_dropped_and_reported_for_its_repository_only() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    let blocks = create_blocks(1, 3, 5000);
    store.put_blocks(&FIRST, &blocks).unwrap();
    store.put_blocks(&SECOND, &blocks).unwrap();
    flip_bit(&list_files(directory.path(), ".pack")[0], 1000, 0);
    let result = store.read_block(&FIRST, &blocks[0].get_id());
    assert!(
        matches!(result, Err(StoreError::DamagedBlock { .. })),
        "{result:?}"
    );
    assert_eq!(count_held(&store, &FIRST, &blocks), 2);
    assert_eq!(store.list_losses(0).unwrap().0, [FIRST]);
    store.put_blocks(&FIRST, &blocks).unwrap();
    assert_eq!(count_held(&store, &FIRST, &blocks), 3);
}

#[test]
fn quotas_and_the_reserve_refuse_only_the_excess() {
    let directory = tempdir().unwrap();
    let options = BlockStoreOptions {
        quota_bytes: Some(5000),
        repository_quota_bytes: Some(3000),
        ..Default::default()
    };
    let store = BlockStore::open(directory.path(), options).unwrap();
    let blocks = create_blocks(1, 4, 1000);
    let writer = store.create_writer(&FIRST);
    blocks[..3]
        .iter()
        .for_each(|block| writer.put(block).unwrap());
    assert!(matches!(
        writer.put(&blocks[3]),
        Err(StoreError::RepositoryQuotaExceeded { .. })
    ));
    writer.flush().unwrap();
    assert_eq!(count_held(&store, &FIRST, &blocks), 3);
    assert!(matches!(
        store.put_blocks(&SECOND, &blocks[..3]),
        Err(StoreError::QuotaExceeded { .. })
    ));

    let options = BlockStoreOptions {
        reserve_bytes: Some(u64::MAX),
        ..Default::default()
    };
    let result = BlockStore::open(directory.path(), options)
        .unwrap()
        .put_blocks(&SECOND, &blocks);
    assert!(
        matches!(result, Err(StoreError::ReserveReached { .. })),
        "{result:?}"
    );
}

#[test]
fn lost_volume_takes_only_its_blocks_and_may_return() {
    let directory = tempdir().unwrap();
    let [first_volume, second_volume, moved] =
        ["first", "second", "moved"].map(|name| directory.path().join(name));
    let open_with = |volume: &std::path::Path| {
        let options = BlockStoreOptions {
            volumes: vec![volume.into()],
            ..Default::default()
        };
        BlockStore::open(&directory.path().join("index"), options).unwrap()
    };
    let blocks = create_blocks(1, 10, 1000);
    open_with(&first_volume)
        .put_blocks(&FIRST, &blocks[..4])
        .unwrap();
    let store = open_with(&second_volume);
    store.put_blocks(&FIRST, &blocks[4..]).unwrap();

    fs::rename(&first_volume, &moved).unwrap();
    assert_eq!(count_held(&store, &FIRST, &blocks), 6);
    assert_eq!(store.list_losses(0).unwrap().0, [FIRST]);
    store.put_blocks(&FIRST, &blocks[..2]).unwrap();
    assert_eq!(store.get_usage().unwrap().block_count, 8);

    fs::rename(&moved, &first_volume).unwrap();
    assert!(
        store
            .check_volumes()
            .unwrap()
            .iter()
            .all(|volume| volume.is_online)
    );
    assert_eq!(count_held(&store, &FIRST, &blocks), 10);
    assert_eq!(store.get_usage().unwrap().block_count, 10);
}

#[test]
fn scrub_resumes_across_restarts_and_finds_damage() {
    let directory = tempdir().unwrap();
    let blocks = create_blocks(1, 300, 1000);
    for repository in [FIRST, SECOND] {
        open_store(directory.path())
            .put_blocks(&repository, &blocks)
            .unwrap();
    }
    flip_bit(&list_files(directory.path(), ".pack")[0], 500, 3);
    let reports: Vec<_> = (0..3)
        .map(|_| open_store(directory.path()).scrub(270_000).unwrap())
        .collect();
    let counts: Vec<_> = reports
        .iter()
        .map(|report| (report.checked.block_count, report.is_pass_complete))
        .collect();
    assert_eq!(counts, [(270, false), (270, false), (60, true)]);
    let damaged: Vec<_> = reports
        .into_iter()
        .flat_map(|report| report.damaged_blocks)
        .collect();
    assert_eq!(damaged, [(FIRST, blocks[0].get_id())]);
}

#[test]
fn scrub_continues_past_an_unreadable_pack() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    store.put_blocks(&FIRST, &create_blocks(1, 3, 100)).unwrap();
    let path = &list_files(directory.path(), ".pack")[0];
    fs::remove_file(path).unwrap();
    fs::create_dir(path).unwrap();
    assert!(store.verify().is_err());
    let report = store.scrub(u64::MAX).unwrap();
    assert_eq!(
        (report.is_pass_complete, report.damaged_blocks),
        (true, vec![])
    );
}

#[test]
fn repair_rebuilds_a_destroyed_index_from_the_packs() {
    let directory = tempdir().unwrap();
    let blocks = create_blocks(1, 50, 3000);
    open_store(directory.path())
        .put_blocks(&FIRST, &blocks)
        .unwrap();
    for path in list_files(directory.path(), "blocks.sqlite") {
        fs::write(path, [0x55; 8192]).unwrap();
    }
    assert!(
        BlockStore::open(directory.path(), BlockStoreOptions::default())
            .unwrap_err()
            .is_damage()
    );
    let report = BlockStore::repair(directory.path(), BlockStoreOptions::default()).unwrap();
    assert_eq!(
        (report.is_index_rebuilt, report.recovered_block_count),
        (true, 50)
    );
    assert_eq!(
        count_held(&open_store(directory.path()), &FIRST, &blocks),
        50
    );
}

#[test]
fn open_drops_exactly_the_blocks_beyond_the_end_of_a_truncated_pack() {
    // Three quarters of these are more than one transaction drops.
    let blocks = create_blocks(1, 24_000, 32);
    let directory = tempdir().unwrap();
    open_store(directory.path())
        .put_blocks(&FIRST, &blocks)
        .unwrap();
    let path = &list_files(directory.path(), ".pack")[0];
    let pack = fs::File::options().write(true).open(path).unwrap();
    pack.set_len(pack.metadata().unwrap().len() / 4).unwrap();

    let ids: Vec<_> = blocks.iter().map(VerifiedBlock::get_id).collect();
    let presence = open_store(directory.path()).has_blocks(&FIRST, &ids);
    let expected = (0..ids.len()).map(|index| index < ids.len() / 4);
    assert!(presence.unwrap().into_iter().eq(expected));
}

#[test]
fn index_rebuild_finds_the_blocks_after_a_torn_record() {
    // The last byte equals the first byte of the next frame, which completes the torn record.
    let torn = VerifiedBlock::new(vec![0xa7; 5000]).unwrap();
    let (earlier, later) = (create_blocks(1, 1, 1000), create_blocks(2, 10, 700));
    for omitted_bytes in [1, 2, 16, 2500, 5000, 5010] {
        let directory = tempdir().unwrap();
        let store = open_store(directory.path());
        store.put_blocks(&FIRST, &earlier).unwrap();
        store
            .put_blocks(&FIRST, std::slice::from_ref(&torn))
            .unwrap();
        drop(store);
        let pack = list_files(directory.path(), ".pack").remove(0);
        let file = fs::File::options().write(true).open(&pack).unwrap();
        (file.set_len(file.metadata().unwrap().len() - omitted_bytes)).unwrap();
        delete_index(directory.path());
        (open_store(directory.path()).put_blocks(&FIRST, &later)).unwrap();
        assert_eq!(list_files(directory.path(), ".pack"), [pack]);
        delete_index(directory.path());
        let store = open_store(directory.path());
        assert_eq!(count_held(&store, &FIRST, &earlier), 1);
        assert_eq!(count_held(&store, &FIRST, &later), 10, "{omitted_bytes}");
    }
}

fn delete_index(directory: &std::path::Path) {
    for path in list_files(directory, "blocks.sqlite") {
        fs::remove_file(path).unwrap();
    }
}
