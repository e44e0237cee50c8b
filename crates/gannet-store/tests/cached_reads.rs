//! Reads that never wait for the disk, and a session that is served from them.

mod common;

use std::cell::Cell;

use common::{flip_bit, generator::Generator, read_history};
use gannet_core::{
    Checkpoint, History, MemoryHistory, OperationId, PeerKey, RepositoryId, Segment, SegmentEntry,
    SegmentSource, StorageError, forward_reads,
};
use gannet_store::Store;
use gannet_sync::session::{Access, Initiator, Responder, Session};
use tempfile::{TempDir, tempdir};

/// Fails two of three reads of segments.
struct PartialCache<'a> {
    store: &'a Store,
    read_count: Cell<u64>,
}

impl History for PartialCache<'_> {
    forward_reads!(self => self.store; get_state, find_repository, list_entries);
}

impl SegmentSource for PartialCache<'_> {
    forward_reads!(self => self.store; find_entry);

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        self.read_count.update(|count| count + 1);
        if !self.read_count.get().is_multiple_of(3) {
            return Err(StorageError::new("the segments are not cached"));
        }
        self.store.read_segments(repository, entries)
    }
}

fn create_store(segment_count: usize) -> (TempDir, Store, RepositoryId) {
    let directory = tempdir().unwrap();
    let store = Store::open_exclusive(directory.path()).unwrap();
    let mut generator = Generator::new(1, 3);
    let segments = [
        generator.setup.clone(),
        generator.create_segments(segment_count),
    ];
    store
        .append(generator.repository, segments.concat())
        .unwrap();
    (directory, store, generator.repository)
}

fn list_operation_ids(history: &impl History, repository: &RepositoryId) -> Vec<OperationId> {
    let segments = read_history(history, repository).unwrap();
    segments
        .iter()
        .flat_map(|(_, segment)| segment.get_ids())
        .copied()
        .collect()
}

#[test]
fn rows_are_cached_once_written_or_listed_and_equal_those_of_the_index() {
    let (directory, writer, repository) = create_store(50);
    let reader = Store::open_exclusive(directory.path()).unwrap();
    assert_eq!(reader.try_list_entries(&repository, 0, 51), None);
    let expected = reader.list_entries(&repository, 0, 51).unwrap();
    for (store, committed_count) in [(writer, 51), (reader, 0)] {
        assert_eq!(
            store.try_list_entries(&repository, 7, 44).unwrap(),
            expected[7..]
        );
        assert_eq!(store.try_list_entries(&repository, 7, 45), None);
        let mut cached_count = 0;
        for (branch, sequence) in
            (0..5).flat_map(|branch| (0..100).map(move |sequence| (branch, sequence)))
        {
            let before = store.try_find_entry(&repository, branch, sequence);
            let expected = store.find_entry(&repository, branch, sequence).unwrap();
            assert!(before.is_none() || before == expected);
            assert_eq!(
                store.try_find_entry(&repository, branch, sequence),
                expected
            );
            cached_count += usize::from(before.is_some());
        }
        assert_eq!(cached_count, committed_count);
    }
}

#[test]
fn segments_are_served_from_memory_once_read_and_only_within_the_cache_size() {
    let (directory, writer, repository) = create_store(500);
    drop(writer);
    let [large, small] = [64 << 20, 64 << 10].map(|cache_bytes| {
        Store::open_exclusive_with_cache(directory.path(), cache_bytes).unwrap()
    });
    let entries = large.list_entries(&repository, 0, 501).unwrap();
    let expected = large.read_segments(&repository, &entries).unwrap();
    assert_eq!(
        small.read_segments(&repository, &entries).unwrap(),
        expected
    );
    std::fs::write(directory.path().join("history.log"), b"").unwrap();
    assert_eq!(
        large.try_read_segments(&repository, &entries),
        Some(expected)
    );
    assert!(small.read_segments(&repository, &entries).is_err());
}

#[test]
fn cached_read_returns_no_damaged_segment() {
    let (directory, store, repository) = create_store(50);
    let entries = store.try_list_entries(&repository, 0, 51).unwrap();
    flip_bit(&directory.path().join("history.log"), 5000, 0);
    assert_eq!(store.try_read_segments(&repository, &entries), None);
    assert!(store.read_segments(&repository, &entries).is_err());
}

#[test]
fn exchange_that_meets_cache_misses_sends_every_operation_once() {
    let (_directory, store, repository) = create_store(500);
    let cache = PartialCache {
        store: &store,
        read_count: Cell::new(0),
    };
    let (device_key, mut device) = (PeerKey([1; 32]), MemoryHistory::default());
    let mut responder = Responder::new(device_key, Access::Replicate);
    let mut initiator = Initiator::new(device_key, PeerKey([2; 32]));
    initiator.start_with(
        repository,
        Checkpoint::default(),
        gannet_sync::session::ExchangeOptions {
            is_pull_only: true,
            ..Default::default()
        },
    );
    while let Some(frame) = initiator.poll_frame(&device) {
        responder.handle_frame(&store, frame).unwrap();
    }
    while let Some(frame) =
        (responder.poll_cached_frame(&cache)).unwrap_or_else(|_| responder.poll_frame(&store))
    {
        initiator.handle_frame(&device, frame).unwrap();
    }
    let writes = initiator.poll_writes(&device);
    device.write(writes).unwrap();

    assert!(cache.read_count.get() > 6);
    let expected = list_operation_ids(&store, &repository);
    assert_eq!(list_operation_ids(&device, &repository), expected);
    assert_eq!(
        initiator.get_statistics().operations_delivered,
        expected.len() as u64
    );
}
