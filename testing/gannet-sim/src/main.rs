//! Runs a range of simulation seeds.

use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;

/// Runs the seeded simulation and checks Gannet's promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// Runs only the first seed, and prints each step.
    #[arg(long)]
    trace: bool,
    /// Runs all seeds, and prints each violation instead of the counts.
    #[arg(long, conflicts_with = "trace")]
    keep_going: bool,
    /// Simulates content and its custody instead of sessions.
    #[arg(long)]
    custody: bool,
    /// Simulates users in working directories instead of sessions.
    #[arg(long, conflicts_with = "custody")]
    directories: bool,
    /// Concentrates `--directories` on interrupted updates of file sets.
    #[arg(long, requires = "directories")]
    file_sets: bool,
    /// Concentrates `--directories` on checkouts of intermediate versions.
    #[arg(long, requires = "directories", conflicts_with = "file_sets")]
    late_content: bool,
    /// Simulates releases and a stolen admin device instead of sessions.
    #[arg(long, conflicts_with_all = ["custody", "directories"])]
    theft: bool,
}

fn main() -> ExitCode {
    let Arguments {
        seed,
        count,
        trace,
        keep_going,
        custody,
        directories,
        file_sets,
        late_content,
        theft,
    } = Arguments::parse();
    let simulate = if custody {
        gannet_sim::run_custody_seed
    } else if theft {
        gannet_sim::run_theft_seed
    } else if late_content {
        gannet_sim::run_late_content_seed
    } else if file_sets {
        gannet_sim::run_file_set_seed
    } else if directories {
        gannet_sim::run_directory_seed
    } else {
        gannet_sim::run_seed
    };
    let seeds = seed..seed.saturating_add(count);
    if keep_going {
        let failures = seeds
            .into_par_iter()
            .filter_map(|seed| gannet_sim::run_seeds(seed..seed + 1, simulate).err());
        let print = |(seed, violation)| println!("violation at seed {seed}: {violation}");
        return ExitCode::from(u8::from(failures.map(print).count() > 0));
    }
    let result = match trace {
        true => simulate(seed, true).map_err(|violation| (seed, violation)),
        false => gannet_sim::run_seeds(seeds, simulate),
    };
    match result {
        Ok(counters) => {
            for (name, count) in counters.iter() {
                println!("{count:>12} {name}");
            }
            println!("no violation");
            ExitCode::SUCCESS
        }
        Err((seed, violation)) => {
            println!("violation at seed {seed}: {violation}");
            ExitCode::FAILURE
        }
    }
}
