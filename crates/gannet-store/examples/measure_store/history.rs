//! The history store at the storm's size.

use std::{path::Path, sync::mpsc};

use gannet_core::{History, RepositoryId, SegmentSource, Write, list_entry_page, verify_batch};
use gannet_store::Store;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::{common::generator::Generator, probe::*};

const WRITER_COUNT: usize = 20;
const SIGNING_THREAD_COUNT: usize = 4;
/// The bytes that encrypting a change adds to its payload, roughly.
const CHANGE_OVERHEAD_BYTES: usize = 58;

/// Generates single-segment writes to the storm's repositories.
struct Fleet {
    generators: Vec<Mutex<Generator>>,
    /// Whether each segment is one small operation, which gives the full index with a small log.
    is_minimal: bool,
}

impl Fleet {
    fn new(repository_count: usize) -> Self {
        Self {
            generators: (0..repository_count as u64)
                .map(|seed| Mutex::new(Generator::new(seed, WRITER_COUNT)))
                .collect(),
            is_minimal: false,
        }
    }

    fn list_setup_writes(&self) -> Vec<Write> {
        let create_write = |generator: &Generator| Write::Append {
            repository: generator.repository,
            segments: generator.setup.clone(),
        };
        self.generators
            .iter()
            .map(|generator| create_write(&generator.lock()))
            .collect()
    }

    /// Signs one segment of each repository in `indexes`.
    fn create_writes(&self, rng: &mut SmallRng, indexes: Vec<usize>) -> Vec<Write> {
        let create_signed = |index: usize| {
            let lengths: Vec<_> = draw_payload_lengths(rng)
                .iter()
                .map(|length| length + CHANGE_OVERHEAD_BYTES)
                .collect();
            self.generators[index]
                .lock()
                .create_signed(if self.is_minimal { &[16] } else { &lengths }, 0)
        };
        let (segments, _) = verify_batch(indexes.into_iter().map(create_signed).collect());
        segments
            .into_iter()
            .map(|segment| Write::Append {
                repository: segment.get_repository(),
                segments: vec![segment],
            })
            .collect()
    }
}

pub fn run(phase: &str, directory: &Path, count: Option<usize>) {
    match phase {
        "load" | "load-index" => load(directory, count.unwrap_or(3_500_000), phase == "load-index"),
        "push" => push(directory),
        "ingest" => ingest(directory),
        "commit" => commit(directory),
        _ => serve(phase, directory),
    }
    // Leaves the files as a SIGKILL would.
    std::process::exit(0);
}

fn load(directory: &Path, segment_count: usize, is_minimal: bool) {
    let (store, fleet, weights) = (
        Store::open(directory).unwrap(),
        Fleet {
            is_minimal,
            ..Fleet::new(REPOSITORY_COUNT)
        },
        create_repository_weights(),
    );
    let (sender, receiver) = mpsc::sync_channel(16);
    sender.send(fleet.list_setup_writes()).unwrap();
    std::thread::scope(|scope| {
        for thread in 0..SIGNING_THREAD_COUNT {
            let (sender, fleet, weights) = (sender.clone(), &fleet, &weights);
            scope.spawn(move || {
                let mut rng = SmallRng::seed_from_u64(thread as u64);
                for _ in 0..segment_count / 1000 {
                    let indexes = (0..1000)
                        .map(|_| rng.sample(weights))
                        .filter(|index| index % SIGNING_THREAD_COUNT == thread)
                        .collect();
                    sender.send(fleet.create_writes(&mut rng, indexes)).unwrap();
                }
            });
        }
        drop(sender);
        measure("load", || {
            format!(
                "{} operations",
                store.load(receiver.into_iter().flatten()).unwrap()
            )
        });
    });
}

fn serve(phase: &str, directory: &Path) {
    let (fleet, weights) = (Fleet::new(REPOSITORY_COUNT), create_repository_weights());
    let repositories: Vec<RepositoryId> = fleet
        .generators
        .iter()
        .map(|generator| generator.lock().repository)
        .collect();
    let mut store = None;
    measure("open", || {
        let state = store
            .insert(Store::open(directory).unwrap())
            .get_state_or_empty(&repositories[0])
            .unwrap();
        format!(
            "largest repository has {} operations",
            state.get_totals().operation_count
        )
    });
    let store = store.unwrap();
    let read_latest = |index: usize, count: u64| {
        let repository = &repositories[index];
        let end = store.get_state_or_empty(repository).unwrap().get_position();
        let read_page = |after| {
            let entries = list_entry_page(&store, repository, after, end, 64).unwrap();
            store
                .read_segments(repository, &entries)
                .unwrap()
                .iter()
                .map(|segment| segment.get_body_length())
                .sum::<usize>()
        };
        (end.saturating_sub(count)..end)
            .step_by(64)
            .map(read_page)
            .sum()
    };
    measure(phase, || match phase {
        "storm" => run_timed(8, 30_000, |rng| {
            read_latest(rng.sample(&weights), draw_range(rng, 1, 60) as u64)
        }),
        "catch-up" => run_timed(1, 50, |rng| read_latest(rng.sample(&weights), 350)),
        "clone" => run_timed(1, 1, |_| read_latest(3, 17_500)),
        _ => panic!("unknown phase {phase}"),
    });
}

/// Has 64 clients push one segment at a time. Like a session, each first gets the repository's state.
fn push(directory: &Path) {
    let (fleet, weights) = (Fleet::new(REPOSITORY_COUNT), create_repository_weights());
    let store = Store::open(directory).unwrap();
    for mut generator in fleet.generators.iter().map(Mutex::lock) {
        let state = store.get_state_or_empty(&generator.repository).unwrap();
        generator.resume(&state);
    }
    drop(store);
    let mut rng: SmallRng = rand::make_rng();
    let indexes = (0..19_200).map(|_| rng.sample(&weights)).collect();
    let writes = fleet.create_writes(&mut rng, indexes);
    let get_repository = |write: &Write| match write {
        Write::Append { repository, .. } | Write::Checkpoint { repository, .. } => *repository,
    };
    let upcoming = Mutex::new(
        writes
            .iter()
            .map(get_repository)
            .collect::<Vec<_>>()
            .into_iter(),
    );
    let writes = Mutex::new(writes.into_iter());
    evict_files(directory);
    let store = Store::open(directory).unwrap();
    measure("push", || {
        run_timed(64, 19_200, |_| {
            let repository = upcoming.lock().next().unwrap();
            store.get_state(&repository).unwrap();
            let (sender, receiver) = mpsc::channel();
            let mut writes = writes.lock();
            store.submit(vec![writes.next().unwrap()], move |result| {
                sender.send(result).unwrap()
            });
            drop(writes);
            assert_eq!(receiver.recv().unwrap().unwrap()[0].rejection, None);
            0
        })
    });
}

/// Stores 300,000 verified operations of 50 repositories, in batches of about 1 MB.
fn ingest(directory: &Path) {
    let (store, fleet) = (Store::open(directory).unwrap(), Fleet::new(50));
    store.write(fleet.list_setup_writes()).unwrap();
    let mut rng = SmallRng::seed_from_u64(1);
    let batches: Vec<_> = (0..100)
        .map(|batch| fleet.create_writes(&mut rng, vec![batch / 2; 175]))
        .collect();
    measure("ingest", || {
        let outcomes = batches
            .into_iter()
            .flat_map(|batch| store.write(batch).unwrap());
        format!(
            "{} operations",
            outcomes.map(|outcome| outcome.operation_count).sum::<u64>()
        )
    });
}

/// Times a one-operation commit on an open store, and with opening and closing it, against a bare fsync.
fn commit(directory: &Path) {
    let generator = Generator::new(rand::random(), 1);
    let repository = generator.repository;
    let mut store = Some(Store::open(directory).unwrap());
    store
        .as_ref()
        .unwrap()
        .append(repository, generator.setup.clone())
        .unwrap();
    let generator = Mutex::new(generator);
    for name in ["commit", "open, commit, close"] {
        let segments = (0..1000)
            .map(|_| generator.lock().create_signed(&[200], 0))
            .collect();
        let segments = Mutex::new(verify_batch(segments).0.into_iter());
        measure(name, || {
            run_timed(1, 1000, |_| {
                let store = store
                    .clone()
                    .unwrap_or_else(|| Store::open(directory).unwrap());
                store.get_state(&repository).unwrap();
                store
                    .append(repository, vec![segments.lock().next().unwrap()])
                    .unwrap();
                200
            })
        });
        store = None;
    }
    let file = tempfile::tempfile_in(directory).unwrap();
    measure("append and fsync", || {
        run_timed(1, 1000, |_| {
            std::io::Write::write_all(&mut &file, &[1; 400]).unwrap();
            file.sync_data().unwrap();
            400
        })
    });
}
