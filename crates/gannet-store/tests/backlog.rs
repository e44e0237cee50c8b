//! An exclusive store, which indexes commits in batches and preallocates its log.

mod common;

use std::{fs, path::Path, thread};

use common::{generator::Generator, read_history};
use gannet_core::{History, RepositoryId, SegmentSource, VerifiedSegment};
use gannet_store::{Follower, Store};
use gannet_testing::copy_directory;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rusqlite::Connection;
use tempfile::tempdir;

fn open_index(directory: &Path) -> Connection {
    Connection::open(directory.join("history.sqlite")).unwrap()
}

fn count_indexed_segments(index: &Connection) -> u64 {
    let query = "SELECT count(*) FROM segments WHERE position < ?1";
    index
        .query_row(query, [i64::MAX], |row| row.get(0))
        .unwrap()
}

fn create_repository(store: &Store, seed: u64) -> Generator {
    let mut generator = Generator::new(seed, 1);
    let segments = [generator.setup.clone(), generator.create_segments(1)];
    store
        .append(generator.repository, segments.concat())
        .unwrap();
    generator
}

/// Returns two streams of one repository that fork after a common prefix.
fn create_forked_streams(seed: u64) -> [(RepositoryId, Vec<VerifiedSegment>); 2] {
    let mut generator = Generator::new(seed, 3);
    let prefix = [generator.setup.clone(), generator.create_segments(10)].concat();
    let mut fork = generator.clone();
    fork.rng = SmallRng::seed_from_u64(seed + 100);
    [generator, fork].map(|mut generator| {
        let segments = [prefix.clone(), generator.create_segments(60)];
        (generator.repository, segments.concat())
    })
}

fn assert_equal_reads(stores: [&Store; 2], repository: &RepositoryId) {
    let [actual, expected] = stores.map(|store| {
        let state = store.get_state_or_empty(repository).unwrap();
        let recent_position = state.get_position().saturating_sub(6);
        let roots = store.list_roots(repository, 0, usize::MAX).unwrap();
        assert!(
            roots
                .iter()
                .all(|(_, root)| store.has_root(repository, root).unwrap())
        );
        let found_entries: Vec<_> = (0..8)
            .flat_map(|branch| (0..80).step_by(3).map(move |sequence| (branch, sequence)))
            .map(|(branch, sequence)| store.find_entry(repository, branch, sequence).unwrap())
            .collect();
        (
            state.get_branches().to_vec(),
            read_history(store, repository).unwrap(),
            found_entries,
            roots,
            store.list_roots(repository, recent_position, 2).unwrap(),
            store.list_entries(repository, recent_position, 4).unwrap(),
            store.get_change_counter().unwrap(),
        )
    });
    assert_eq!(actual, expected);
}

#[test]
fn exclusive_store_matches_a_shared_one_after_every_commit_and_on_disk() {
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let exclusive = Store::open_exclusive(directories[0].path()).unwrap();
    let shared = Store::open(directories[1].path()).unwrap();
    let follower = Follower::open(directories[0].path()).unwrap();
    let streams = [1, 2].map(create_forked_streams).concat();
    let mut rng = SmallRng::seed_from_u64(1);
    for round in 0..270 {
        let (repository, segments) = &streams[round % 4];
        let start = (round / 4).saturating_sub(rng.random_range(0..3));
        let append = |store: &Store| store.append(*repository, segments[start..][..3].to_vec());
        assert_eq!(append(&exclusive).unwrap(), append(&shared).unwrap());
        assert_equal_reads([&exclusive, &shared], repository);
        if round % 3 == 0 {
            let expected = shared.get_state_or_empty(repository).unwrap();
            assert_eq!(
                follower.get_state(repository).unwrap().get_totals(),
                expected.get_totals()
            );
        }
        if round % 100 == 30 {
            let second_handle = Store::open(directories[0].path()).unwrap();
            assert_equal_reads([&second_handle, &shared], repository);
            assert_equal_reads([&exclusive, &shared], repository);
        }
    }
    assert_eq!(exclusive.verify().unwrap(), shared.verify().unwrap());
    drop(exclusive);
    let [actual, expected] = directories
        .each_ref()
        .map(|directory| fs::read(directory.path().join("history.log")).unwrap());
    assert!(actual == expected, "the closed logs differ");
}

#[test]
fn index_lags_by_at_most_64_segments_and_is_complete_after_a_close() {
    let directory = tempdir().unwrap();
    let store = Store::open_exclusive(directory.path()).unwrap();
    let mut generator = create_repository(&store, 1);
    let index = open_index(directory.path());
    let measure_lag = |_| {
        let outcome = store.append(generator.repository, generator.create_segments(1));
        outcome.unwrap().positions.start - count_indexed_segments(&index)
    };
    assert_eq!((0..140).map(measure_lag).max(), Some(64));
    drop(store);
    assert_eq!(count_indexed_segments(&index), 142);
}

#[test]
fn scan_returns_the_same_segments_and_leaves_the_cache_empty() {
    let directory = tempdir().unwrap();
    let id = create_repository(&Store::open(directory.path()).unwrap(), 1).repository;
    let store = Store::open_exclusive(directory.path()).unwrap();
    let scan = store.clone_for_scan();
    let entries = scan.list_entries(&id, 0, 2).unwrap();
    let segments = scan.read_segments(&id, &entries).unwrap();
    assert_eq!(store.try_list_entries(&id, 0, 2), None);
    assert_eq!(store.try_read_segments(&id, &entries), None);
    assert_eq!(store.list_entries(&id, 0, 2).unwrap(), entries);
    assert_eq!(store.read_segments(&id, &entries).unwrap(), segments);
    assert_eq!(store.try_read_segments(&id, &entries), Some(segments));
}

#[test]
fn follower_sees_each_acknowledged_commit_of_concurrent_writers() {
    let directory = tempdir().unwrap();
    let store = &Store::open_exclusive(directory.path()).unwrap();
    let follower = &Follower::open(directory.path()).unwrap();
    let write_repository = |seed| {
        let mut generator = create_repository(store, seed);
        for expected in 3..80 {
            store
                .append(generator.repository, generator.create_segments(1))
                .unwrap();
            let state = follower.get_state(&generator.repository).unwrap();
            assert_eq!(state.get_position(), expected);
        }
    };
    thread::scope(|scope| {
        for seed in 0..4 {
            scope.spawn(move || write_repository(seed));
        }
    });
}

#[test]
fn snapshot_of_an_open_store_has_every_commit() {
    let [directory, snapshot] = [(); 2].map(|()| tempdir().unwrap());
    let store = Store::open_exclusive(directory.path()).unwrap();
    let mut generator = create_repository(&store, 1);
    for _ in 0..5 {
        store
            .append(generator.repository, generator.create_segments(2))
            .unwrap();
    }
    copy_directory(directory.path(), snapshot.path());
    let restored = Store::open_exclusive(snapshot.path()).unwrap();
    assert_equal_reads([&restored, &store], &generator.repository);
}

#[test]
fn index_that_is_ahead_of_a_preallocated_log_is_damage() {
    let [directory, backup] = [(); 2].map(|()| tempdir().unwrap());
    let store = Store::open_exclusive(directory.path()).unwrap();
    let mut generator = create_repository(&store, 1);
    let expected = read_history(&store, &generator.repository).unwrap();
    let earlier_log = fs::read(directory.path().join("history.log")).unwrap();
    store
        .append(generator.repository, generator.create_segments(70))
        .unwrap();
    copy_directory(directory.path(), backup.path());
    fs::write(backup.path().join("history.log"), earlier_log).unwrap();

    let error = Store::open_exclusive(backup.path()).unwrap_err();
    assert!(error.is_damage(), "{error}");
    let report = Store::repair(backup.path()).unwrap();
    assert_eq!(report.shortened_repositories, [generator.repository]);
    let restored = Store::open_exclusive(backup.path()).unwrap();
    let actual = read_history(&restored, &generator.repository).unwrap();
    assert_eq!(actual, expected);
}

#[test]
fn damaged_index_row_fails_only_its_repository_and_a_repair_restores_its_backlog() {
    let directory = tempdir().unwrap();
    let store = Store::open_exclusive(directory.path()).unwrap();
    let [mut damaged, mut intact] = [1, 2].map(|seed| create_repository(&store, seed));
    let statement = "UPDATE branches SET recent_sequences = x'ff' WHERE repository = 1";
    open_index(directory.path()).execute(statement, []).unwrap();
    store
        .append(damaged.repository, damaged.create_segments(3))
        .unwrap();
    let expected = read_history(&store, &damaged.repository).unwrap();

    let segments = intact.create_segments(70);
    let append_intact = || store.append(intact.repository, segments.clone());
    assert!(append_intact().unwrap_err().is_damage());
    assert_eq!(append_intact().unwrap().positions, 3..73);
    let result = store.append(damaged.repository, damaged.create_segments(1));
    assert!(result.unwrap_err().is_damage());
    assert_eq!(read_history(&store, &damaged.repository).unwrap(), expected);
    drop(store);

    assert!(!Store::repair(directory.path()).unwrap().errors.is_empty());
    let store = Store::open(directory.path()).unwrap();
    assert_eq!(read_history(&store, &damaged.repository).unwrap(), expected);
}
