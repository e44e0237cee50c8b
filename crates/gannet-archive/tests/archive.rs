//! Sealing and restoring histories, with outages, restarts and lost packs.

#[allow(dead_code)]
#[path = "../../gannet-store/tests/common/generator.rs"]
mod generator;

use std::{path::Path, sync::Arc};

use gannet_archive::{Archive, ArchiveError, ArchiveReader};
use gannet_core::{
    BranchIndex, Cursor, History, MemoryHistory, RepositoryId, RepositoryPrefix, RepositoryState,
    Segment, SegmentEntry, SegmentSource, StorageError, VerifiedSegment,
};
use gannet_pack::{Catalog, MemoryStorage};
use generator::Generator;
use parking_lot::RwLock;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::tempdir;

/// A history that a restore can read and append to, in which one repository's segments may be unreadable.
#[derive(Default)]
struct SharedHistory(RwLock<MemoryHistory>, Option<RepositoryId>);

impl SegmentSource for SharedHistory {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        self.0.read().find_entry(repository, branch, sequence)
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        match self.1 == Some(*repository) {
            true => Err(StorageError::new("the segment is damaged")),
            false => self.0.read().read_segments(repository, entries),
        }
    }
}

impl History for SharedHistory {
    fn get_state(&self, id: &RepositoryId) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        self.0.read().get_state(id)
    }

    fn find_repository(&self, id: &RepositoryPrefix) -> Result<Option<RepositoryId>, StorageError> {
        self.0.read().find_repository(id)
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        self.0.read().list_entries(repository, after, limit)
    }
}

impl SharedHistory {
    fn append(&self, generator: &Generator, segments: Vec<VerifiedSegment>) {
        let outcome = self.0.write().append(generator.repository, segments);
        assert!(outcome.unwrap().rejection.is_none());
    }

    fn create_repository(&self, seed: u64) -> Generator {
        let generator = Generator::new(seed, 3);
        self.append(&generator, generator.setup.clone());
        generator
    }

    fn append_new(&self, generator: &mut Generator, count: usize) {
        let segments = generator.create_segments(count);
        self.append(generator, segments);
    }

    fn list_tips(&self) -> Vec<(RepositoryId, Cursor)> {
        let ids = self.0.read().list_repositories().into_iter();
        (ids.map(|id| (id, self.get_totals(&id).unwrap().cursor))).collect()
    }

    fn restore(&self, archive: &Archive) -> Result<(), ArchiveError> {
        for shard in 0..=u8::MAX {
            for id in archive.list_repositories(shard)? {
                archive.restore(self, &id, &|segments| self.0.write().append(id, segments))?;
            }
        }
        Ok(())
    }

    fn seal(&self, archive: &Archive) -> Result<(), ArchiveError> {
        self.restore(archive)?;
        archive.seal(self, &self.list_tips(), true, &|| true)
    }
}

fn open_archive(storage: &Arc<MemoryStorage>, directory: &Path) -> Archive {
    let catalog = Catalog::new(storage.clone(), [1; 32], &directory.join("state"));
    Archive::with_pack_bytes(Arc::new(catalog.unwrap()), 200_000).with_shard_threads(4)
}

/// Rebuilds a history from a copy of `storage`, which fences nobody.
fn rebuild_history(storage: &MemoryStorage) -> SharedHistory {
    let (copy, directory) = (Arc::new(MemoryStorage::default()), tempdir().unwrap());
    copy.set_objects(storage.get_objects());
    let history = SharedHistory::default();
    (history.restore(&open_archive(&copy, directory.path()))).unwrap();
    history
}

#[test]
fn rebuild_has_the_former_cursors_and_all_that_was_sealed_after_outages_and_restarts() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let (history, mut rng) = (SharedHistory::default(), StdRng::seed_from_u64(1));
    let mut generators = Vec::from_iter((0..30).map(|seed| history.create_repository(seed)));
    let (mut archive, mut sealed_tips) = (open_archive(&storage, directory.path()), Vec::new());
    let mut failure_count = 0;
    for round in 0..120 {
        for _ in 0..4 {
            let index = rng.random_range(0..30) * rng.random_range(0..30) / 30;
            history.append_new(&mut generators[index], rng.random_range(1..12));
        }
        history.restore(&archive).unwrap();
        if rng.random_bool(0.5) {
            let limit = [3, 30][round % 2];
            storage.fail_after(rng.random_range(0..limit), rng.random());
        }
        let result = archive.seal(&history, &history.list_tips(), round % 7 > 0, &|| true);
        storage.set_available(true);
        match result {
            Ok(()) => sealed_tips = history.list_tips(),
            Err(_) => failure_count += 1,
        }
        if rng.random_bool(0.2) {
            archive = open_archive(&storage, directory.path());
            let rebuilt = rebuild_history(&storage);
            for (id, tip) in &sealed_tips {
                let state = rebuilt.get_state_or_empty(id).unwrap();
                assert!(state.has_cursor(&rebuilt, tip).unwrap(), "round {round}");
            }
        }
    }
    history.seal(&archive).unwrap();
    assert_eq!(rebuild_history(&storage).list_tips(), history.list_tips());
    assert!(failure_count > 10);
    // Each of about 28 shards has a few packs.
    assert!((28..100).contains(&storage.get_objects().len()));
}

#[test]
fn round_for_many_repositories_costs_one_upload_and_one_commit_and_only_their_checks() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let (history, archive) = (
        SharedHistory::default(),
        open_archive(&storage, directory.path()),
    );
    let mut generators = Vec::from_iter((0..100).map(|seed| history.create_repository(seed)));
    history.seal(&archive).unwrap();
    let counts = (storage.get_read_count(), storage.get_write_count());
    history.seal(&archive).unwrap();
    (generators.iter_mut().take(20)).for_each(|generator| history.append_new(generator, 1));
    history.seal(&archive).unwrap();
    let actual = (storage.get_read_count(), storage.get_write_count());
    assert_eq!(actual, (counts.0 + 2, counts.1 + 2));
}

#[test]
fn history_in_another_order_gains_the_sealed_segments_and_replaces_the_chain() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let [original, refilled] = [(); 2].map(|()| SharedHistory::default());
    let (mut generator, mut fork) = (original.create_repository(1), refilled.create_repository(1));
    for _ in 0..3 {
        original.append_new(&mut generator, 200);
        (original.seal(&open_archive(&storage, directory.path()))).unwrap();
    }
    fork.rng = SeedableRng::seed_from_u64(2);
    refilled.append_new(&mut fork, 10);
    let archive = open_archive(&storage, directory.path());
    // The reader returns nothing of a chain that differs from the history.
    let reader = ArchiveReader::new(open_archive(&storage, directory.path()), 1 << 24);
    reader.get_archive().load_all().unwrap();
    let entries = reader.list_leading_entries(Some(&refilled), &fork.repository, 1, 10);
    assert_eq!(entries, []);
    refilled.seal(&archive).unwrap();
    assert_eq!(refilled.list_tips()[0].1.position, 611);
    assert_eq!(rebuild_history(&storage).list_tips(), refilled.list_tips());
}

#[test]
fn lost_pack_shortens_a_rebuild_and_is_sealed_again() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let (history, archive) = (
        SharedHistory::default(),
        open_archive(&storage, directory.path()),
    );
    let mut generator = history.create_repository(1);
    history.append_new(&mut generator, 1500);
    history.seal(&archive).unwrap();
    let mut objects = storage.get_objects();
    let mut keys = Vec::from_iter(objects.keys().skip(1).cloned());
    keys.sort_by_key(|key| key["packs/00/".len()..].to_owned());
    objects.remove(&keys[1]);
    storage.set_objects(objects);
    assert!((100..800).contains(&rebuild_history(&storage).list_tips()[0].1.position));
    let damaged_objects = storage.get_objects();
    let state = std::fs::read(directory.path().join("state")).unwrap();
    assert_eq!(archive.check_packs(), Ok(1));
    history.seal(&archive).unwrap();
    assert_eq!(rebuild_history(&storage).list_tips(), history.list_tips());
    // A start finds the loss too.
    storage.set_objects(damaged_objects);
    std::fs::write(directory.path().join("state"), state).unwrap();
    (history.seal(&open_archive(&storage, directory.path()))).unwrap();
    assert_eq!(rebuild_history(&storage).list_tips(), history.list_tips());
}

#[test]
fn damaged_repository_keeps_its_sealed_segments_and_stops_no_other() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let (mut history, archive) = (
        SharedHistory::default(),
        open_archive(&storage, directory.path()),
    );
    let mut generators = [1, 2].map(|seed| history.create_repository(seed));
    history.seal(&archive).unwrap();
    history.1 = Some(generators[0].repository);
    (generators.iter_mut()).for_each(|generator| history.append_new(generator, 20));
    let result = history.seal(&archive);
    assert!(matches!(result, Err(ArchiveError::History(_))));
    let rebuilt = rebuild_history(&storage);
    let totals = generators.map(|generator| rebuilt.get_totals(&generator.repository).unwrap());
    assert_eq!(totals.map(|totals| totals.cursor.position), [1, 21]);
}

#[test]
fn reader_returns_the_entries_and_segments_of_the_history_with_one_read_per_chunk() {
    let (storage, directory) = (Arc::default(), tempdir().unwrap());
    let history = SharedHistory::default();
    let mut generator = history.create_repository(1);
    history.append_new(&mut generator, 1000);
    (history.seal(&open_archive(&storage, directory.path()))).unwrap();
    history.append_new(&mut generator, 5);
    let reader = ArchiveReader::new(open_archive(&storage, directory.path()), 1 << 26);
    reader.get_archive().load_all().unwrap();
    let (id, read_count) = (&generator.repository, storage.get_read_count());
    assert_eq!(reader.list_leading_entries(None, id, 10, 2000), []);
    let entries = history.list_entries(id, 10, 2000).unwrap();
    assert!(reader.list_leading_entries(Some(&history), id, 10, 2000) == entries[..991]);
    let entries = Vec::from_iter(entries.into_iter().step_by(2));
    let expected = history.read_segments(id, &entries[..496]).unwrap();
    assert!(reader.read_leading_segments(None, id, &entries) == expected);
    assert_eq!(storage.get_read_count() - read_count, 3);
}

#[test]
fn partial_copy_has_the_latest_segments_in_a_bounded_space() {
    const KEPT_ROUND_COUNT: usize = 8;
    let (storage, directory) = (Arc::<MemoryStorage>::default(), tempdir().unwrap());
    let open_reader = || {
        let archive = open_archive(&storage, directory.path());
        archive.set_starts(Default::default());
        archive.load_all().unwrap();
        ArchiveReader::new(archive, 1 << 20)
    };
    let (history, mut reader) = (SharedHistory::default(), open_reader());
    let mut generators = Vec::from_iter((0..6).map(|seed| history.create_repository(seed)));
    let (mut earlier_tips, mut sizes) = (vec![Vec::new()], Vec::new());
    for round in 0..80 {
        // The first repository becomes dormant.
        for generator in &mut generators[usize::from(round > 20)..] {
            history.append_new(generator, 20);
        }
        if round % 9 == 8 {
            reader = open_reader();
        }
        let (archive, tips) = (reader.get_archive(), history.list_tips());
        let starts = &earlier_tips[earlier_tips.len().saturating_sub(KEPT_ROUND_COUNT)];
        archive.set_starts(starts.iter().copied().collect());
        (tips.iter()).for_each(|(id, _)| archive.verify(&history, id).unwrap());
        archive.seal(&history, &tips, true, &|| true).unwrap();
        for (id, start) in starts {
            let expected = history.list_entries(id, *start, 10_000).unwrap();
            assert!(reader.list_leading_entries(Some(&history), id, *start, 10_000) == expected);
        }
        earlier_tips.push(Vec::from_iter(
            tips.iter().map(|(id, tip)| (*id, tip.position)),
        ));
        let objects = storage.get_objects().into_values();
        sizes.push(objects.map(|object| object.len()).sum::<usize>());
    }
    let limit = 2 * sizes[KEPT_ROUND_COUNT - 1];
    assert!(sizes.iter().all(|size| *size <= limit), "{sizes:?}");
}
