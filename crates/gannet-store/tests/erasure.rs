//! Erasing half of a store's blocks frees their space and keeps the others, whenever it is interrupted.
//! `GANNET_TEST_BLOCK_COUNT` sets the number of 8 kB blocks, and `GANNET_TEST_FAULT_COUNT` that of the faults.
#![cfg(target_os = "linux")]

mod common;

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use common::{create_blocks, list_files};
use gannet_core::{
    MemoryHistory, ReleasedRoot, RepositoryId, RepositoryState,
    block::VerifiedBlock,
    transfer::{BlockStorage, PartialBlock, Root, TransferBatch, TransferUpdate},
};
use gannet_disk::{Disk, Fault, PowerLoss};
use gannet_store::{BlockStore, BlockStoreOptions, ReleasePlan, StepCallback};
use tempfile::tempdir;

const DIRECTORY_VARIABLE: &str = "GANNET_TEST_ERASED_STORE";
/// Set in a child process whose store is a relay's spool.
const SPOOL_VARIABLE: &str = "GANNET_TEST_SPOOL";
const REPOSITORY: RepositoryId = RepositoryId([1; 32]);
const BLOCK_BYTES: usize = 8000;

fn read_count(variable: &str, default: u64) -> u64 {
    env::var(variable).map_or(default, |text| text.parse().unwrap())
}

fn get_block_count() -> u64 {
    read_count("GANNET_TEST_BLOCK_COUNT", 1200)
}

fn create_block(index: u64) -> VerifiedBlock {
    let payload = create_blocks(index, 1, BLOCK_BYTES - 1).remove(0);
    VerifiedBlock::new([&[0][..], payload.as_bytes()].concat()).unwrap()
}

fn create_root(block: &VerifiedBlock) -> Root {
    Root {
        id: block.get_id(),
        tree_bytes: BLOCK_BYTES as u64,
        block_count: 1,
    }
}

fn open_store(directory: &Path) -> BlockStore {
    BlockStore::open(directory, BlockStoreOptions::default()).unwrap()
}

fn open_store_with(directory: &Path, is_spool: bool) -> BlockStore {
    let options = BlockStoreOptions {
        is_spool,
        ..BlockStoreOptions::default()
    };
    BlockStore::open(directory, options).unwrap()
}

/// Stores the blocks, and returns the allocated bytes of the packs and the index.
fn fill_store(directory: &Path) -> u64 {
    let (writer, mut roots) = (open_store(directory).create_writer(&REPOSITORY), Vec::new());
    for block in (0..get_block_count()).map(create_block) {
        writer.put(&block).unwrap();
        roots.push(create_root(&block));
    }
    writer.flush_roots(&roots).unwrap();
    drop(writer);
    measure_directory(directory)
}

fn measure_directory(directory: &Path) -> u64 {
    let files = list_files(directory, "").into_iter();
    files
        .map(|path| fs::metadata(path).unwrap().blocks() * 512)
        .sum()
}

fn erase_blocks(store: &BlockStore, is_erased: fn(u64) -> bool, should_continue: StepCallback) {
    let indexes = (0..get_block_count()).filter(|index| is_erased(*index));
    let plan = ReleasePlan {
        history: &MemoryHistory::default(),
        state: &RepositoryState::new(REPOSITORY),
        releases: Some(&[]),
        roots: indexes
            .map(|index| {
                (
                    create_block(index).get_id(),
                    ReleasedRoot {
                        is_approved: true,
                        is_purged: false,
                    },
                )
            })
            .collect(),
        protected_roots: Vec::new(),
    };
    store.apply_releases(&plan, should_continue).unwrap();
    assert!(store.compact_packs(should_continue).unwrap());
}

#[track_caller]
fn assert_erased(directory: &Path, initial_bytes: u64, is_erased: fn(u64) -> bool) {
    let freed_bytes = initial_bytes.saturating_sub(measure_directory(directory));
    let freed_share = freed_bytes as f64 / (get_block_count() / 2 * BLOCK_BYTES as u64) as f64;
    println!("freed {:.1}% of the erased bytes", freed_share * 100.0);
    assert!(freed_share >= 0.9);
    assert_only_kept_blocks_remain(directory, is_erased);
}

#[track_caller]
fn assert_only_kept_blocks_remain(directory: &Path, is_erased: fn(u64) -> bool) {
    // A repair would index any copy of an erased block that a pack still has.
    let report = BlockStore::repair(directory, BlockStoreOptions::default()).unwrap();
    assert_eq!(
        (report.recovered_block_count, report.dropped_blocks.len()),
        (0, 0)
    );
    let store = open_store(directory);
    for index in 0..get_block_count() {
        let is_held = store.has_block(&REPOSITORY, &create_block(index).get_id());
        assert_eq!(is_held.unwrap(), !is_erased(index), "block {index}");
    }
}

fn is_odd(index: u64) -> bool {
    index % 2 == 1
}

fn is_in_first_half(index: u64) -> bool {
    index < get_block_count() / 2
}

#[test]
fn alternating_or_adjacent_blocks_are_freed_while_the_others_stay_readable() {
    for is_erased in [is_odd, is_in_first_half] {
        let directory = tempdir().unwrap();
        let initial_bytes = fill_store(directory.path());
        let (store, start_time) = (open_store(directory.path()), Instant::now());
        let kept = create_block(get_block_count() - 2);
        erase_blocks(&store, is_erased, &|| {
            store
                .read_block(&REPOSITORY, &kept.get_id())
                .unwrap()
                .is_some()
        });
        println!("erased in {:?}", start_time.elapsed());
        drop(store);
        assert_erased(directory.path(), initial_bytes, is_erased);
    }
}

#[test]
fn transfer_that_relied_on_an_erased_block_does_not_complete() {
    let directory = tempdir().unwrap();
    fill_store(directory.path());
    let store = open_store(directory.path());
    erase_blocks(&store, is_odd, &|| true);
    for index in [0, 1] {
        let roots = vec![(REPOSITORY, create_root(&create_block(index)))];
        let result = store.write_batch(&TransferBatch {
            roots,
            ..TransferBatch::default()
        });
        assert_eq!(result.is_err(), is_odd(index));
    }
}

/// Returns the command that erases the odd blocks on `disk`.
fn create_erasure_command(disk: &Disk) -> Command {
    let mut command = Command::new(env::current_exe().unwrap());
    command
        .arg("erasure_resumes")
        .env(DIRECTORY_VARIABLE, disk.get_path());
    disk.attach(&mut command).unwrap();
    command
}

#[test]
fn erasure_resumes_after_errors_kills_and_power_loss() {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        let is_spool = env::var_os(SPOOL_VARIABLE).is_some();
        let store = open_store_with(directory.as_ref(), is_spool);
        return erase_blocks(&store, is_odd, &|| true);
    }
    run_fault_rounds(false);
}

#[test]
fn spool_erasure_continues_after_errors_kills_and_power_loss() {
    run_fault_rounds(true);
}

#[test]
fn kept_blocks_stay_in_the_same_file_at_every_step_of_a_live_compaction() {
    let directory = tempdir().unwrap();
    fill_store(directory.path());
    let store = open_store_with(directory.path(), true);
    let pack_path = list_files(directory.path(), ".pack").remove(0);
    let check_backup = || {
        let backup = tempdir().unwrap();
        fs::create_dir(backup.path().join("packs")).unwrap();
        fs::copy(&pack_path, backup.path().join("packs/copy.pack")).unwrap();
        let ids = (0..get_block_count())
            .step_by(2)
            .map(|index| create_block(index).get_id());
        let are_held = open_store(backup.path()).has_blocks(&REPOSITORY, &Vec::from_iter(ids));
        !are_held.unwrap().contains(&false)
    };
    erase_blocks(&store, is_odd, &check_backup);
    assert!(check_backup());
    drop(store);
    assert_only_kept_blocks_remain(directory.path(), is_odd);
}

#[test]
fn replacement_that_0_4_0_left_unfinished_is_completed_or_deleted() {
    for is_indexed in [false, true] {
        let directory = tempdir().unwrap();
        fill_store(directory.path());
        let path = list_files(directory.path(), ".pack").remove(0);
        let replacement = path.with_added_extension("0123456789abcdef.new");
        fs::copy(&path, &replacement).unwrap();
        fs::write(if is_indexed { &path } else { &replacement }, "outdated").unwrap();
        if is_indexed {
            let index = rusqlite::Connection::open(directory.path().join("blocks.sqlite"));
            let update = "UPDATE packs SET name = name || '.0123456789abcdef.new'";
            index.unwrap().execute(update, []).unwrap();
        }
        let report = open_store_with(directory.path(), true).verify().unwrap();
        assert_eq!(
            (report.checked.block_count, report.damaged_blocks),
            (get_block_count(), vec![])
        );
        assert!(!replacement.exists());
    }
}

#[test]
fn block_that_failed_a_read_outlasts_a_compaction() {
    let directory = tempdir().unwrap();
    let initial_bytes = fill_store(directory.path());
    let (store, block) = (open_store(directory.path()), create_block(0));
    let pack_path = list_files(directory.path(), ".pack").remove(0);
    common::flip_bit(&pack_path, 1000, 0);
    assert!(store.read_block(&REPOSITORY, &block.get_id()).is_err());
    common::flip_bit(&pack_path, 1000, 0);
    let plan = ReleasePlan {
        history: &MemoryHistory::default(),
        state: &RepositoryState::new(REPOSITORY),
        releases: Some(&[]),
        roots: ((1..get_block_count()).step_by(2))
            .map(|index| {
                (
                    create_block(index).get_id(),
                    ReleasedRoot {
                        is_approved: true,
                        is_purged: true,
                    },
                )
            })
            .collect(),
        protected_roots: Vec::new(),
    };
    store.apply_releases(&plan, &|| true).unwrap();
    assert!(store.compact_packs(&|| true).unwrap());
    drop(store);
    assert_erased(directory.path(), initial_bytes, is_odd);
}

#[test]
fn pack_and_index_of_different_generations_keep_every_block() {
    for pattern in [".pack", "blocks.sqlite"] {
        let directory = tempdir().unwrap();
        fill_store(directory.path());
        let backup = Vec::from_iter(
            (list_files(directory.path(), pattern).into_iter())
                .map(|path| (fs::read(&path).unwrap(), path)),
        );
        erase_blocks(&open_store_with(directory.path(), true), is_odd, &|| true);
        for path in list_files(directory.path(), pattern) {
            fs::remove_file(path).unwrap();
        }
        for (bytes, path) in backup {
            fs::write(path, bytes).unwrap();
        }
        let store = open_store_with(directory.path(), true);
        assert!(store.compact_packs(&|| true).unwrap());
        for index in (0..get_block_count()).step_by(2) {
            let block = store.read_block(&REPOSITORY, &create_block(index).get_id());
            assert!(block.unwrap().is_some(), "{pattern}: block {index}");
        }
    }
}

#[test]
fn restored_pack_of_the_indexed_length_is_indexed_again_after_a_failed_read() {
    let (directory, other_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let [first, second, third] = [0, 1, 2].map(create_block);
    let store = open_store_with(directory.path(), true);
    (store.put_blocks(&REPOSITORY, &[second.clone(), third])).unwrap();
    (open_store(other_directory.path()).put_blocks(&REPOSITORY, &[first, second.clone()])).unwrap();
    let [source, target] =
        [&other_directory, &directory].map(|store| list_files(store.path(), ".pack").remove(0));
    fs::copy(source, target).unwrap();
    assert!(store.read_block(&REPOSITORY, &second.get_id()).is_err());
    assert!(store.compact_packs(&|| true).unwrap());
    let ids = [0, 1, 2].map(|index| create_block(index).get_id());
    assert_eq!(
        store.has_blocks(&REPOSITORY, &ids).unwrap(),
        [true, true, false]
    );
    assert!(store.read_block(&REPOSITORY, &ids[1]).unwrap().is_some());
}

fn run_fault_rounds(is_spool: bool) {
    let run_round = |fault: Option<(u64, u64)>| {
        let directory = tempdir().unwrap();
        let disk = Disk::create(directory.path()).unwrap();
        let initial_bytes = fill_store(&disk.get_path());
        disk.sync_all().unwrap();
        let mut command = create_erasure_command(&disk);
        command.envs(is_spool.then_some((SPOOL_VARIABLE, "1")));
        if let Some((seed, call_index)) = fault {
            let kind = [Fault::Kill, Fault::Kill, Fault::Error, Fault::Full][seed as usize % 4];
            disk.set_fault(kind, call_index).unwrap();
            command.output().unwrap();
            disk.clear_fault().unwrap();
            if seed % 4 != 1 {
                disk.lose_power(PowerLoss::Tear { seed }).unwrap();
            }
        }
        let output = command.output().unwrap();
        assert!(output.status.success(), "after fault {fault:?}: {output:?}");
        let call_count = disk.get_call_count().unwrap();
        println!("fault {fault:?}");
        match is_spool {
            // Sealing frees the pages that erased blocks share with kept ones.
            true => assert_only_kept_blocks_remain(&disk.get_path(), is_odd),
            false => assert_erased(&disk.get_path(), initial_bytes, is_odd),
        }
        call_count
    };
    let (call_count, fault_count) = (run_round(None), read_count("GANNET_TEST_FAULT_COUNT", 24));
    for seed in 0..fault_count {
        run_round(Some((seed, call_count * (seed + 1) / (fault_count + 1))));
    }
}

/// A simulated fsync copies its whole file. So that this test scales to 1,000,000 blocks, fsyncs are
/// simulated only in the calls that precede each fault. `GANNET_TEST_FAULT_INTERVAL` sets the calls between faults.
#[test]
fn one_store_is_freed_across_consecutive_kills_and_power_losses() {
    let directory = tempdir().unwrap();
    let disk = Disk::create(directory.path()).unwrap();
    let initial_bytes = fill_store(&disk.get_path());
    let mut command = create_erasure_command(&disk);
    command.stdout(Stdio::null());
    let interval_call_count = read_count("GANNET_TEST_FAULT_INTERVAL", 200);
    for seed in 0.. {
        disk.set_fault(Fault::IgnoreSync, 0).unwrap();
        let last_call_count = disk.get_call_count().unwrap() + interval_call_count;
        let mut child = command.spawn().unwrap();
        while disk.get_call_count().unwrap() < last_call_count
            && child.try_wait().unwrap().is_none()
        {
            thread::sleep(Duration::from_micros(100));
        }
        let loses_power = seed % 3 != 2;
        disk.clear_fault().unwrap();
        if loses_power {
            disk.sync_all().unwrap();
        }
        disk.set_fault(Fault::Kill, interval_call_count / 100 + seed)
            .unwrap();
        let status = child.wait().unwrap();
        if status.success() {
            break;
        }
        assert_eq!(status.code(), None, "seed {seed}");
        println!(
            "killed at call {}, loses_power {loses_power}, {} bytes allocated",
            disk.get_call_count().unwrap(),
            measure_directory(&disk.get_path())
        );
        if loses_power {
            disk.lose_power(PowerLoss::Tear { seed }).unwrap();
            println!(
                "{} bytes allocated after the power loss",
                measure_directory(&disk.get_path())
            );
        }
    }
    assert_erased(&disk.get_path(), initial_bytes, is_odd);
}

#[test]
fn prefix_of_an_interrupted_transfer_is_in_no_file_of_the_open_store() {
    let directory = tempdir().unwrap();
    let (store, block) = (open_store(directory.path()), create_block(1));
    let prefix = block.as_bytes()[..1000].to_vec();
    let is_stored = || {
        let contents = list_files(directory.path(), "").into_iter().map(fs::read);
        (contents.flatten()).any(|bytes| bytes.windows(prefix.len()).any(|window| window == prefix))
    };
    let update = TransferUpdate::Partial {
        repository: REPOSITORY,
        id: block.get_id(),
        partial: Some(PartialBlock {
            prefix: prefix.clone(),
            source: None,
        }),
    };
    let batch = TransferBatch {
        updates: vec![update],
        ..TransferBatch::default()
    };
    store.write_batch(&batch).unwrap();
    assert!(is_stored());
    erase_blocks(&store, is_odd, &|| true);
    assert!(!is_stored());
}

#[test]
fn pack_from_before_an_erasure_is_erased_again() {
    // One contiguous range is erased by a hole, and not by a rewrite.
    let is_erased: fn(u64) -> bool = |index| index < get_block_count() / 2;
    for is_reopened in [false, true] {
        let directory = tempdir().unwrap();
        fill_store(directory.path());
        let pack = list_files(directory.path(), ".pack").remove(0);
        let backup = fs::read(&pack).unwrap();
        let mut store = open_store_with(directory.path(), true);
        erase_blocks(&store, is_erased, &|| true);
        fs::write(&pack, backup).unwrap();
        match is_reopened {
            true => store = open_store_with(directory.path(), true),
            false => store.check_packs().unwrap(),
        }
        // The erased blocks are indexed, which makes the registration and the releases due.
        assert_eq!(store.get_usage().unwrap().block_count, get_block_count());
        assert!(store.require_complete_index(&REPOSITORY).is_err());
    }
}

#[test]
fn torn_copy_in_another_pack_is_erased_with_its_block() {
    let directory = tempdir().unwrap();
    let (block, store) = (create_block(0), open_store(directory.path()));
    (store.put_blocks(&REPOSITORY, &[create_block(1), block.clone()])).unwrap();
    let pack = list_files(directory.path(), ".pack").remove(0);
    let file = fs::File::options().write(true).open(&pack).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1000).unwrap();
    // A truncated pack takes no further commit.
    let store = open_store(directory.path());
    (store.put_blocks(&REPOSITORY, std::slice::from_ref(&block))).unwrap();
    let count_copies = || {
        let packs = list_files(directory.path(), ".pack").into_iter();
        let has_copy = |bytes: &Vec<u8>| {
            bytes
                .windows(64)
                .any(|part| *part == block.as_bytes()[..64])
        };
        packs
            .map(|path| fs::read(path).unwrap())
            .filter(has_copy)
            .count()
    };
    assert_eq!(count_copies(), 2);
    erase_blocks(&store, |index| index == 0, &|| true);
    assert_eq!(count_copies(), 0);
}

/// A power loss can keep the later pages of a record, and lose the one with its header.
#[test]
fn torn_copy_without_its_header_is_erased_too() {
    for is_last in [false, true] {
        let (directory, other_directory) = (tempdir().unwrap(), tempdir().unwrap());
        let (block, mut blocks) = (create_block(0), [create_block(0), create_block(1)]);
        blocks.rotate_left(is_last.into());
        (open_store(other_directory.path()).put_blocks(&REPOSITORY, &blocks)).unwrap();
        let mut bytes = fs::read(&list_files(other_directory.path(), ".pack")[0]).unwrap();
        let find_copy =
            |bytes: &[u8]| (bytes.windows(64)).position(|part| *part == block.as_bytes()[..64]);
        let offset = find_copy(&bytes).unwrap();
        bytes[offset - 84..offset].fill(0);

        (open_store(directory.path()).put_blocks(&REPOSITORY, std::slice::from_ref(&block)))
            .unwrap();
        let pack = list_files(directory.path(), ".pack").remove(0);
        fs::write(pack.with_file_name("0123456789abcdef.pack"), bytes).unwrap();
        let store = open_store(directory.path());
        let history = gannet_store::Store::open(&directory.path().join("history")).unwrap();
        store.register_roots(&history, &REPOSITORY, None).unwrap();
        erase_blocks(&store, |index| index == 0, &|| true);
        for path in list_files(directory.path(), ".pack") {
            assert_eq!(find_copy(&fs::read(path).unwrap()), None);
        }
        assert!(
            (store
                .read_block(&REPOSITORY, &create_block(1).get_id())
                .unwrap())
            .is_some()
        );
    }
}
