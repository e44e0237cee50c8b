//! A seeded simulation of devices, relays and faults that runs the production session, admission,
//! membership, authoring and tree code.
//!
//! A run has two phases. The first takes random steps (commits, deliveries, flushes and faults) and
//! checks the promises after each. The second stops the faults and requires convergence after the syncs
//! that P4, or P5 with no relay, allows. A seed reproduces a run exactly.

mod authoring;
mod byzantine_peer;
mod connection;
mod convergence;
mod custody;
mod determinism;
pub mod directories;
mod events;
mod faults;
mod node;
mod oracle;
mod replica;
mod trees;
mod world;

pub use custody::{run_custody_seed, run_theft_seed};
pub use determinism::run_reproducibly;
pub use directories::{run_directory_seed, run_file_set_seed, run_late_content_seed};
pub use oracle::Violation;
pub use world::Counters;
use world::World;

type Rng = rand_chacha::ChaCha8Rng;

/// Runs the simulation of `seed`, and returns how often it exercised each case.
/// With `is_traced`, it prints every step to stderr.
pub fn run_seed(seed: u64, is_traced: bool) -> Result<Counters, Violation> {
    let mut world = World::new(seed, is_traced)?;
    world.run_fault_phase()?;
    world.run_convergence_phase()?;
    Ok(world.counters)
}

/// Runs `simulate` for `seeds` on all cores. Returns the summed counters, or the lowest seed that fails.
pub fn run_seeds(
    seeds: std::ops::Range<u64>,
    simulate: fn(u64, bool) -> Result<Counters, Violation>,
) -> Result<Counters, (u64, Violation)> {
    use rayon::prelude::*;
    let total = std::sync::Mutex::new(Counters::default());
    let failure = seeds.into_par_iter().find_map_first(|seed| {
        let result =
            std::panic::catch_unwind(|| simulate(seed, false)).unwrap_or(Err(Violation::Panic));
        result
            .map(|counters| total.lock().expect("no holder panics").merge(counters))
            .err()
            .map(|violation| (seed, violation))
    });
    failure.map_or_else(|| Ok(total.into_inner().expect("no holder panics")), Err)
}
