//! Seeded random edits on three replicas, interleaved with each step of a sync and with crashes.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    edit_log::{EditLog, list_seeds},
    *,
};

const STEP_COUNT: usize = 200;

fn run_seed(seed: u64) {
    eprintln!("seed {seed}");
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let replicas = create_replicas::<3>();
    let options = CommitOptions {
        allow_mass_deletion: true,
        ..CommitOptions::default()
    };
    let mut edit_log = EditLog::default();
    for _ in 0..STEP_COUNT {
        let [replica, source] = [(); 2].map(|()| replicas.choose(&mut rng).unwrap());
        let (workdir, root) = (&replica.workdir, replica.workdir.get_root());
        let step = rng.random_range(0..11);
        let crash_index = rng.random_range(0..if step < 6 { 6 } else { 30 });
        eprintln!("step {step} in {}, crash at {crash_index}", root.display());
        match step {
            0..4 => edit_log.edit_randomly(root, &mut rng),
            4..6 => {
                let point_count = run_with_faults(crash_index, |_| {}, || workdir.commit(&options));
                edit_log.note_commit(root, point_count <= crash_index);
            }
            6..9 => {
                if run_with_faults(crash_index, |_| {}, || workdir.checkout(None)) > crash_index {
                    edit_log.note_crashed_update(root);
                }
            }
            _ => {
                replica.pull_operations(source);
                if rng.random_bool(0.7) {
                    replica.pull_content(source);
                }
            }
        }
    }
    replicas
        .iter()
        .for_each(|replica| drop(replica.workdir.commit(&options).unwrap()));
    for _ in 0..2 {
        replicas
            .iter()
            .for_each(|replica| replicas.iter().for_each(|source| replica.pull(source)));
    }
    converge(&replicas[0], &replicas[1]);
    converge(&replicas[1], &replicas[2]);
    edit_log.check_final_directory(replicas[0].workdir.get_root());
}

#[test]
fn random_operations_with_crashes_lose_nothing() {
    list_seeds(8).for_each(run_seed);
}
