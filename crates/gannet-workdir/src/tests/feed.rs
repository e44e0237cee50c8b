//! The consumers of the change feed agree with their full computation.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{edit_log::list_seeds, *};

const PATHS: [&str; 10] = [
    "a/photo.jpg",
    "a/large.jpg",
    "a/map.shp",
    "a/map.dbf",
    "a/map.shx",
    "b/photo.jpg",
    "b/table.csv",
    "b/note",
    "c",
    "c/child",
];

impl Replica {
    fn list_wants(&self) -> Vec<gannet_core::transfer::WantedRoot> {
        let repository = self.get_repository();
        let wants = (repository.get_device().get_block_store().unwrap()).list_wants(
            &repository.get_id(),
            None,
            usize::MAX,
        );
        wants.unwrap().into_iter().map(|want| want.root).collect()
    }

    #[track_caller]
    fn check_consumers(&self) {
        let files = self.get_repository().manage_files();
        files.update_wants().unwrap();
        let wants = self.list_wants();
        files.compute_wants_with(FeedMode::Full).unwrap();
        assert_eq!(wants, self.list_wants());
        let tree = self.workdir.get_tree().unwrap();
        let [expected, actual] = [FeedMode::Full, FeedMode::Incremental].map(|mode| {
            files
                .find_pending_files_with(&tree, Some(&self.workdir), usize::MAX, mode)
                .unwrap()
        });
        assert_eq!(actual, expected);
    }

    fn edit_randomly(&self, rng: &mut ChaCha8Rng) {
        let name = *PATHS.choose(rng).unwrap();
        let path = self.get_path(name);
        // A file can be in the way of a directory, and the reverse.
        let _ = fs::create_dir_all(path.parent().unwrap());
        let _ = match rng.random_range(0..8) {
            0 => fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)),
            1 => fs::rename(&path, self.get_path(PATHS.choose(rng).unwrap())),
            _ if name.ends_with(".csv") => {
                let rows = || String::from_iter((0..700).map(|index| format!("{index},value\n")));
                let text = self.read_text(name).unwrap_or_else(rows);
                fs::write(&path, format!("{text}{},new\n", rng.random::<u32>()))
            }
            // Few seeds make equal files likely.
            _ => fs::write(
                &path,
                generate_bytes(
                    rng.random_range(0..12),
                    if name.contains("large") { 70_000 } else { 5000 },
                ),
            ),
        };
    }
}

fn run_seed(seed: u64) {
    eprintln!("seed {seed}");
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let replicas = create_replicas::<3>();
    let options = CommitOptions {
        allow_mass_deletion: true,
        ..CommitOptions::default()
    };
    for _ in 0..150 {
        let [replica, source] = [(); 2].map(|()| replicas.choose(&mut rng).unwrap());
        let (files, step) = (
            replica.get_repository().manage_files(),
            rng.random_range(0..40),
        );
        let pattern = ["a/", "b/", "*.jpg", "*.dbf"].choose(&mut rng).unwrap();
        eprintln!("step {step} in {}", replica.workdir.get_root().display());
        match step {
            0..10 => {
                (0..3).for_each(|_| replica.edit_randomly(&mut rng));
                replica.workdir.commit(&options).unwrap();
            }
            10..19 => replica.pull_operations(source),
            19..26 => replica.pull_selected_content(source, |_| rng.random_bool(0.5)),
            26..34 => drop(replica.workdir.checkout_with(None, rng.random()).unwrap()),
            34 if seed.is_multiple_of(2) => drop(files.pin(pattern).unwrap()),
            35 if seed.is_multiple_of(2) => drop(files.unpin(pattern).unwrap()),
            36 if seed.is_multiple_of(2) => {
                let options = EvictOptions {
                    trust_device: true,
                    ..EvictOptions::default()
                };
                drop(files.evict(Some(&replica.workdir), pattern, &options));
            }
            _ => replica.check_consumers(),
        }
    }
    replicas.iter().for_each(Replica::check_consumers);
}

#[test]
fn wants_and_plans_equal_their_full_computation() {
    list_seeds(6).for_each(run_seed);
}

#[test]
fn checkout_examines_only_the_waiting_file_whose_content_has_arrived() {
    let [source, target] = create_replicas();
    for index in 0..20 {
        source.write_file(&format!("{index:02}"), generate_bytes(index, 5000));
    }
    source.commit();
    target.pull_operations(&source);
    assert_eq!(target.checkout().waiting_count, 20);
    let mut count = 0;
    target.pull_selected_content(&source, |_| {
        count += 1;
        count == 1
    });
    let plan = target
        .workdir
        .plan_checkout(&target.workdir.get_tree().unwrap())
        .unwrap();
    assert_eq!((plan.tasks.len(), plan.waiting.len()), (1, 0));
    let report = target.checkout();
    assert_eq!(
        (
            report.written_count,
            report.waiting_count,
            report.waiting_bytes
        ),
        (1, 19, 19 * 5000)
    );
}

#[test]
fn new_conflict_keeps_the_cursor() {
    let [left, right] = create_replicas();
    left.write_file("file", "base");
    left.write_file("other", "base");
    converge(&left, &right);
    let (_, cursor) = left.workdir.get_tree().unwrap().read_feed(None).unwrap();
    left.write_file("file", "left");
    right.write_file("file", "right");
    converge(&left, &right);
    let tree = left.workdir.get_tree().unwrap();
    let (changes, _) = tree.read_feed(Some(&cursor)).unwrap();
    let copy = tree.iter_conflict_copies().unwrap().next().unwrap();
    assert_eq!(
        tree.list_paths_in(&changes).unwrap(),
        [parse_path("file"), copy.path.clone()]
    );
    assert!(changes.is_partial());
}

#[test]
fn cursors_advance_past_many_inline_files() {
    let [source, target] = create_replicas();
    let repository = target.get_repository();
    let store = repository.get_device().get_block_store().unwrap();
    let update_cursors = || {
        source.commit();
        target.pull_operations(&source);
        repository.manage_files().compute_wants().unwrap();
        target.pull_selected_content(&source, |_| true);
        let wants = store.read_consumer(&repository.get_id(), gannet_store::Consumer::Wants);
        let digest_position = store.get_digest_position(&repository.get_id()).unwrap();
        (wants.unwrap().state.unwrap(), digest_position)
    };
    source.write_file("photo.jpg", generate_bytes(0, 20_000));
    let (first_state, _) = update_cursors();
    // These fill over `MAX_UNSTORED_VISIT_COUNT` index pages, and are too large to stay out of the index.
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for index in 0..2000 {
        source.write_file(
            &format!("{index:04}{}", "x".repeat(200)),
            rng.random::<[u8; 100]>(),
        );
    }
    let cursors = update_cursors();
    assert_ne!(cursors.0, first_state);
    assert_eq!(cursors.1, repository.get_tree().unwrap().get_position());
    source.write_file("note", "inline");
    assert_eq!(update_cursors(), cursors, "a small change stores no cursor");
}
