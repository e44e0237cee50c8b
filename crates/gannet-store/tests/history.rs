//! The history store through its public API, against the in-memory history as a model.

mod common;

use std::{fs, sync::mpsc};

use common::{flip_bit, generator::Generator, list_files, read_history};
use gannet_core::{
    AdmissionError, Body, Checkpoint, History, MemoryHistory, PeerKey, RepositoryId, SegmentSource,
    VerifiedSegment, Write,
};
use gannet_store::{Store, StoreError};
use gannet_testing::copy_directory;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tempfile::{TempDir, tempdir};

const REMOTE: PeerKey = PeerKey([5; 32]);

/// Returns a store with one repository, whose segments were committed one at a time.
fn create_store(segment_count: usize) -> (TempDir, Generator, Vec<VerifiedSegment>) {
    let directory = tempdir().unwrap();
    let mut generator = Generator::new(1, 3);
    let segments = [
        generator.setup.clone(),
        generator.create_segments(segment_count),
    ]
    .concat();
    let store = Store::open(directory.path()).unwrap();
    for segment in &segments {
        assert_eq!(
            store
                .append(generator.repository, vec![segment.clone()])
                .unwrap()
                .rejection,
            None
        );
    }
    (directory, generator, segments)
}

fn save_checkpoint(store: &Store, repository: RepositoryId) -> Checkpoint {
    let cursor = store
        .get_state_or_empty(&repository)
        .unwrap()
        .get_totals()
        .cursor;
    let checkpoint = Checkpoint {
        remote_cursor: cursor,
        local_cursor: cursor,
        acknowledged: Vec::new(),
        is_over_quota: false,
        has_legacy_ticket: false,
        ticket: Some([3; 32]),
    };
    store
        .write(vec![Write::Checkpoint {
            remote: REMOTE,
            repository,
            checkpoint: checkpoint.clone(),
        }])
        .unwrap();
    checkpoint
}

fn damage_segment(directory: &TempDir, segment: &VerifiedSegment) {
    let path = directory.path().join("history.log");
    let signature = segment.get_segment().signature;
    let offset = fs::read(&path)
        .unwrap()
        .windows(64)
        .rposition(|window| window == signature);
    flip_bit(&path, offset.unwrap() as u64, 0);
}

fn delete_index(directory: &TempDir) {
    list_files(directory.path(), "history.sqlite")
        .iter()
        .for_each(|path| fs::remove_file(path).unwrap());
}

#[test]
fn two_handles_match_the_model_under_forks_duplicates_and_gaps() {
    for seed in 0..6 {
        let directory = tempdir().unwrap();
        let mut rng = SmallRng::seed_from_u64(seed);
        let stores = [(); 2].map(|()| Store::open(directory.path()).unwrap());
        let mut model = MemoryHistory::default();
        let mut streams = Vec::new();
        for index in 0..3 {
            let mut generator = Generator::new(10 * seed + index, 1 + 2 * index as usize);
            let prefix = [generator.setup.clone(), generator.create_segments(10)].concat();
            let mut fork = generator.clone();
            fork.rng = SmallRng::seed_from_u64(rng.random());
            for mut generator in [generator, fork] {
                streams.push((
                    generator.repository,
                    [prefix.clone(), generator.create_segments(30)].concat(),
                ));
            }
        }
        for round in 0..80 {
            let create_write = |_| {
                let (repository, segments) = &streams[rng.random_range(0..streams.len())];
                let start = rng.random_range(0..=round / 2);
                Write::Append {
                    repository: *repository,
                    segments: segments[start..].iter().take(8).cloned().collect(),
                }
            };
            let writes: Vec<_> = (0..3).map(create_write).collect();
            assert_eq!(
                stores[rng.random_range(0..2)]
                    .write(writes.clone())
                    .unwrap(),
                model.write(writes).unwrap()
            );
        }
        let reopened = Store::open(directory.path()).unwrap();
        for store in stores.iter().chain([&reopened]) {
            assert_eq!(
                store.list_repositories().unwrap(),
                model.list_repositories()
            );
            for repository in model.list_repositories() {
                assert_eq!(
                    read_history(store, &repository).unwrap(),
                    read_history(&model, &repository).unwrap()
                );
                assert_eq!(
                    store.find_repository(&repository.get_prefix()).unwrap(),
                    Some(repository)
                );
                for (branch, sequence) in
                    (0..10).flat_map(|branch| (0..110).map(move |sequence| (branch, sequence)))
                {
                    assert_eq!(
                        store.find_entry(&repository, branch, sequence).unwrap(),
                        model.find_entry(&repository, branch, sequence).unwrap()
                    );
                }
            }
            assert_eq!(store.find_repository(&[0; 8]).unwrap(), None);
            assert_eq!(store.verify().unwrap().errors, [""; 0]);
        }
    }
}

#[test]
fn rejected_first_segment_creates_no_repository() {
    let directory = tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    let mut generator = Generator::new(1, 1);
    let outcome = store
        .append(generator.repository, generator.create_segments(1))
        .unwrap();
    assert!(matches!(
        outcome.rejection,
        Some(AdmissionError::MissingGrant(_))
    ));
    assert_eq!(
        (
            store.list_repositories().unwrap(),
            store.get_change_counter().unwrap()
        ),
        (vec![], 0)
    );
}

#[test]
fn submitted_batches_complete_in_order_and_notify_before_the_handle_is_gone() {
    let (directory, mut generator, _) = create_store(0);
    let store = Store::open(directory.path()).unwrap();
    let (position_sender, positions) = mpsc::channel();
    let _subscription =
        store.subscribe(move |state| position_sender.send(state.get_position()).unwrap());
    let (sender, outcomes) = mpsc::channel();
    for segment in generator.create_segments(200) {
        let sender = sender.clone();
        let writes = vec![Write::Append {
            repository: generator.repository,
            segments: vec![segment],
        }];
        store.submit(writes, move |result| {
            sender.send(result.unwrap()[0].positions.start).unwrap()
        });
    }
    drop(store);
    assert!(outcomes.try_iter().eq(2..202));
    assert_eq!(positions.try_iter().last(), Some(201));
}

#[test]
fn roots_are_listed_once_in_pages_of_whole_positions() {
    let (directory, generator, segments) = create_store(40);
    let store = Store::open(directory.path()).unwrap();
    let mut expected = Vec::new();
    for (position, segment) in (1..).zip(&segments) {
        if let Body::Changes(changes) = &segment.get_segment().bodies[0] {
            expected.extend(changes.roots.iter().map(|root| (position, *root)));
        }
    }
    expected.sort();
    let mut actual = store.list_roots(&generator.repository, 0, 3).unwrap();
    while let page = store
        .list_roots(&generator.repository, actual.last().unwrap().0, 3)
        .unwrap()
        && !page.is_empty()
    {
        assert!(page.len() <= 4);
        actual.extend(page);
    }
    assert_eq!(actual, expected);
    assert!(
        store
            .has_root(&generator.repository, &expected[0].1)
            .unwrap()
    );
    assert!(!store.has_root(&RepositoryId::ZERO, &expected[0].1).unwrap());
}

#[test]
fn load_stores_a_stream_and_refuses_a_gap() {
    let directory = tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    let mut generator = Generator::new(1, 1);
    let repository = generator.repository;
    let segments = [generator.setup.clone(), generator.create_segments(3000)].concat();
    let create_write = |segments: &[_]| Write::Append {
        repository,
        segments: segments.to_vec(),
    };
    let operation_count = store
        .load(segments[..2998].chunks(7).map(create_write))
        .unwrap();
    assert_eq!(store.verify().unwrap().operation_count, operation_count);
    assert!(matches!(
        store.load([create_write(&segments[2999..])]),
        Err(StoreError::Rejected(_))
    ));
}

#[test]
fn log_cut_at_any_byte_recovers_whole_batches() {
    let (directory, mut generator, _) = create_store(2);
    let (log_path, behind) = (directory.path().join("history.log"), tempdir().unwrap());
    copy_directory(directory.path(), behind.path());
    let start = fs::read(&log_path).unwrap().len();
    Store::open(directory.path())
        .unwrap()
        .append(generator.repository, generator.create_segments(2))
        .unwrap();
    let log = fs::read(&log_path).unwrap();
    for length in start..=log.len() {
        fs::write(behind.path().join("history.log"), &log[..length]).unwrap();
        let history =
            read_history(&Store::open(behind.path()).unwrap(), &generator.repository).unwrap();
        assert_eq!(
            history.len(),
            if length == log.len() { 5 } else { 3 },
            "length {length}"
        );
    }
}

#[test]
fn deleted_index_is_rebuilt_on_open() {
    let (directory, generator, _) = create_store(30);
    let expected = read_history(
        &Store::open(directory.path()).unwrap(),
        &generator.repository,
    )
    .unwrap();
    delete_index(&directory);
    assert_eq!(
        read_history(
            &Store::open(directory.path()).unwrap(),
            &generator.repository
        )
        .unwrap(),
        expected
    );
}

#[test]
fn repair_keeps_work_that_depends_on_a_damaged_segment() {
    let (directory, generator, segments) = create_store(30);
    let (repository, other) = (generator.repository, Generator::new(2, 1));
    let store = Store::open(directory.path()).unwrap();
    store.append(other.repository, other.setup).unwrap();
    let checkpoints =
        [repository, other.repository].map(|repository| save_checkpoint(&store, repository));
    let digest = store
        .get_state_or_empty(&repository)
        .unwrap()
        .compute_history_digest();
    damage_segment(&directory, &segments[5]);
    damage_segment(&directory, &segments[12]);
    assert!(StoreError::from(read_history(&store, &repository).unwrap_err()).is_damage());
    assert_eq!(store.verify().unwrap().errors.len(), 1);

    let report = Store::repair(directory.path()).unwrap();
    assert_eq!(report.shortened_repositories, [repository]);
    let state = store.get_state_or_empty(&repository).unwrap();
    assert_eq!(state.get_position() + report.orphan_count, 29);
    assert!(
        !state
            .has_cursor(&store, &checkpoints[0].local_cursor)
            .unwrap()
    );
    assert_eq!(
        store.get_checkpoint(&REMOTE, &repository).unwrap(),
        Checkpoint {
            ticket: Some([3; 32]),
            ..Default::default()
        }
    );
    assert_eq!(
        store.get_checkpoint(&REMOTE, &other.repository).unwrap(),
        checkpoints[1]
    );

    // A sync supplies only the two damaged segments. The second rebuild sees each orphan twice.
    store
        .append(repository, vec![segments[5].clone(), segments[12].clone()])
        .unwrap();
    store
        .append(repository, vec![segments[12].clone()])
        .unwrap();
    let expected = read_history(&store, &repository).unwrap();
    drop(store);
    for _ in 0..2 {
        let store = Store::open(directory.path()).unwrap();
        assert_eq!(
            store
                .get_state_or_empty(&repository)
                .unwrap()
                .compute_history_digest(),
            digest
        );
        assert_eq!(read_history(&store, &repository).unwrap(), expected);
        let report = store.verify().unwrap();
        assert_eq!((report.errors.len(), report.orphan_count), (0, 0));
        drop(store);
        delete_index(&directory);
    }
}

#[test]
fn repair_keeps_the_intact_part_of_the_last_batch() {
    let (directory, mut generator, _) = create_store(0);
    let segments = generator.create_segments(3);
    Store::open(directory.path())
        .unwrap()
        .append(generator.repository, segments.clone())
        .unwrap();
    damage_segment(&directory, &segments[2]);
    Store::repair(directory.path()).unwrap();
    assert_eq!(
        read_history(
            &Store::open(directory.path()).unwrap(),
            &generator.repository
        )
        .unwrap()
        .len(),
        3
    );
}

#[test]
fn log_shorter_than_its_index_is_refused_until_repaired() {
    let (directory, generator, _) = create_store(5);
    let log = fs::OpenOptions::new()
        .write(true)
        .open(directory.path().join("history.log"))
        .unwrap();
    log.set_len(log.metadata().unwrap().len() - 100).unwrap();
    assert!(Store::open(directory.path()).unwrap_err().is_damage());
    assert_eq!(
        Store::repair(directory.path())
            .unwrap()
            .shortened_repositories,
        [generator.repository]
    );
    assert_eq!(
        read_history(
            &Store::open(directory.path()).unwrap(),
            &generator.repository
        )
        .unwrap()
        .len(),
        5
    );
}

#[test]
fn unknown_format_version_is_refused_and_left_unchanged() {
    let (directory, _, _) = create_store(1);
    let index = rusqlite::Connection::open(directory.path().join("history.sqlite")).unwrap();
    index.pragma_update(None, "user_version", 99).unwrap();
    let log = fs::read(directory.path().join("history.log")).unwrap();
    assert!(matches!(
        Store::open(directory.path()),
        Err(StoreError::UnknownFormat {
            actual: 99,
            expected: 2..99,
            ..
        })
    ));
    assert!(matches!(
        Store::repair(directory.path()),
        Err(StoreError::UnknownFormat { .. })
    ));
    assert_eq!(fs::read(directory.path().join("history.log")).unwrap(), log);
}

#[test]
fn dropped_tip_is_reported_across_repairs_until_it_returns() {
    let (directory, generator, segments) = create_store(30);
    let (repository, last) = (generator.repository, segments.last().unwrap());
    let find_lost = |ignored_ids| {
        let store = Store::open(directory.path()).unwrap();
        store
            .find_lost_operations(&repository, &ignored_ids)
            .unwrap()
    };
    damage_segment(&directory, last);
    assert_eq!(Store::repair(directory.path()).unwrap().orphan_count, 0);
    let lost = find_lost(Default::default());
    assert_eq!(Vec::from_iter(&lost.ids), [last.get_ids().last().unwrap()]);
    assert_eq!(find_lost(lost.ids.clone()).operation_count, 0);

    damage_segment(&directory, &segments[5]);
    assert!(Store::repair(directory.path()).unwrap().orphan_count > 0);
    assert!(find_lost(Default::default()).ids.is_superset(&lost.ids));

    let store = Store::open(directory.path()).unwrap();
    for segment in [&segments[5], last] {
        store.append(repository, vec![segment.clone()]).unwrap();
    }
    assert_eq!(find_lost(Default::default()), Default::default());
}

#[test]
fn position_before_an_offset_is_that_of_the_log_at_that_length() {
    let (directory, mut generator, segments) = create_store(0);
    let (store, repository) = (Store::open(directory.path()).unwrap(), generator.repository);
    let mut lengths = Vec::new();
    for segment in generator.create_segments(20) {
        lengths.push(store.get_change_counter().unwrap());
        store.append(repository, vec![segment]).unwrap();
    }
    lengths.push(store.get_change_counter().unwrap());
    let last = segments.len() as u64 + 20;
    for (expected, length) in (segments.len() as u64..).zip(lengths) {
        for lowest in [0, expected] {
            let position = store.find_position_before(&repository, length, lowest..=last);
            assert_eq!(position.unwrap(), expected);
        }
    }
}
