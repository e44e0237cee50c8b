//! Flips one bit anywhere in a store's files. Wrong data must never be returned, and repair must keep all the rest.

mod common;

use std::{fs, path::Path};

use common::{create_blocks, flip_bit, generator::Generator, list_files, read_history};
use gannet_core::{History, RepositoryId};
use gannet_store::{BlockStore, BlockStoreOptions, Store, StoreError};
use gannet_testing::copy_directory;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tempfile::tempdir;

/// The flips per file. `GANNET_TEST_FLIP_COUNT` overrides it for longer runs.
const FLIP_COUNT: usize = 60;
/// SQLite's page size, file versions, reserved length, schema format, vacuum mode and encoding. Each bit of them gets a flip.
const HEADER_OFFSETS: [usize; 8] = [16, 17, 18, 19, 20, 47, 55, 59];
/// SQLite's `user_version` field. A flip there reads as a newer format, which is refused and left alone.
const VERSION_OFFSETS: std::ops::Range<usize> = 60..64;

/// Runs `check` on copies of `original`, each with one flipped bit in a header or a nonzero byte.
fn check_flips(original: &Path, check: impl Fn(&Path)) {
    let flip_count =
        std::env::var("GANNET_TEST_FLIP_COUNT").map_or(FLIP_COUNT, |count| count.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(flip_count as u64);
    for path in list_files(original, "")
        .iter()
        .filter(|path| !path.to_string_lossy().ends_with("-shm"))
    {
        let bytes = fs::read(path).unwrap();
        let is_index = path
            .extension()
            .is_some_and(|extension| extension == "sqlite");
        let is_candidate =
            |offset: &usize| bytes[*offset] != 0 && !(is_index && VERSION_OFFSETS.contains(offset));
        let offsets: Vec<_> = (0..bytes.len()).filter(is_candidate).collect();
        let sampled: Vec<_> = offsets.sample(&mut rng, flip_count).collect();
        let mut flips: Vec<_> = sampled
            .into_iter()
            .map(|offset| (*offset, rng.random_range(0..8)))
            .collect();
        if is_index {
            flips.extend(
                HEADER_OFFSETS
                    .into_iter()
                    .flat_map(|offset| (0..8).map(move |bit| (offset, bit))),
            );
        }
        for (offset, bit) in flips {
            let copy = tempdir().unwrap();
            println!("bit {bit} at offset {offset} of {}", path.display());
            copy_directory(original, copy.path());
            flip_bit(
                &copy.path().join(path.strip_prefix(original).unwrap()),
                offset as u64,
                bit,
            );
            check(copy.path());
        }
    }
}

/// Moves the write-ahead log's pages into the database file, so that flips reach both.
fn checkpoint_index(path: &Path) {
    rusqlite::Connection::open(path)
        .unwrap()
        .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")
        .unwrap();
}

fn assert_damage(error: impl Into<StoreError>) {
    let error = error.into();
    assert!(error.is_damage(), "{error}");
}

#[test]
fn history_never_returns_flipped_data_and_repair_loses_at_most_one_segment() {
    let directory = tempdir().unwrap();
    let mut generator = Generator::new(1, 2);
    let repository = generator.repository;
    let segments = [generator.setup.clone(), generator.create_segments(39)].concat();
    for (index, batch) in segments.chunks(8).enumerate() {
        Store::open(directory.path())
            .unwrap()
            .append(repository, batch.to_vec())
            .unwrap();
        if index == 3 {
            checkpoint_index(&directory.path().join("history.sqlite"));
        }
    }
    let next_segments = generator.create_segments(1);
    let expected = read_history(&Store::open(directory.path()).unwrap(), &repository).unwrap();

    check_flips(directory.path(), |directory| {
        match Store::open(directory) {
            Ok(store) => match read_history(&store, &repository) {
                // A flipped key hides the repository, which verification must notice.
                Ok(history) if history.is_empty() => {
                    assert_ne!(store.verify().unwrap().errors, [""; 0])
                }
                Ok(history) => assert_eq!(history, expected),
                Err(error) => assert_damage(error),
            },
            Err(error) => assert_damage(error),
        }
        let report = Store::repair(directory).unwrap();
        let store = Store::open(directory).unwrap();
        assert_eq!(store.verify().unwrap().errors, [""; 0]);
        let state = store.get_state_or_empty(&repository).unwrap();
        assert!(state.get_position() + report.orphan_count >= 39);
        let is_missing = |segment: &&gannet_core::VerifiedSegment| {
            state
                .locate(&store, &segment.get_last_locator())
                .unwrap()
                .is_none()
        };
        store
            .append(
                repository,
                segments
                    .iter()
                    .find(is_missing)
                    .into_iter()
                    .cloned()
                    .collect(),
            )
            .unwrap();
        store.append(repository, next_segments.clone()).unwrap();
        assert_eq!(read_history(&store, &repository).unwrap().len(), 41);
    });
}

#[test]
fn blocks_are_never_returned_flipped_and_repair_loses_at_most_one() {
    let directory = tempdir().unwrap();
    let open_store = |directory: &Path| BlockStore::open(directory, BlockStoreOptions::default());
    let repository = RepositoryId([1; 32]);
    let blocks = create_blocks(1, 100, 100);
    open_store(directory.path())
        .unwrap()
        .put_blocks(&repository, &blocks[..90])
        .unwrap();
    checkpoint_index(&directory.path().join("blocks.sqlite"));
    open_store(directory.path())
        .unwrap()
        .put_blocks(&repository, &blocks[90..])
        .unwrap();

    check_flips(directory.path(), |directory| {
        let count_readable = |store: &BlockStore| {
            let read_block = |block: &gannet_core::block::VerifiedBlock| {
                let actual = store
                    .read_block(&repository, &block.get_id())
                    .map_err(assert_damage)
                    .ok()??;
                assert_eq!(actual, *block);
                Some(())
            };
            blocks.iter().filter_map(read_block).count()
        };
        open_store(directory)
            .map(|store| count_readable(&store))
            .map_err(assert_damage)
            .ok();
        BlockStore::repair(directory, BlockStoreOptions::default()).unwrap();
        let store = open_store(directory).unwrap();
        assert!(count_readable(&store) >= 99);
        store.put_blocks(&repository, &blocks).unwrap();
        store
            .put_blocks(&repository, &create_blocks(2, 1, 100))
            .unwrap();
        assert_eq!(count_readable(&store), 100);
        assert_eq!(store.get_usage().unwrap().byte_count, 10_100);
    });
}
