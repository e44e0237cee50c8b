//! The command line of the promise check; see `docs/promises.md`.

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand, ValueEnum};
use gannet_bucket::S3Server;
use gannet_check::{
    checker::Checker,
    deployment::Deployment,
    record::{MIRROR, OBSERVER, RELAY, Recorder, read_events},
    scenario,
};
use parking_lot::Mutex;
use serde_json::json;

const MAX_PRINTED_VIOLATION_COUNT: usize = 10;

/// Record real gannet processes under faults, and check the record against the promises
#[derive(Parser)]
struct Arguments {
    /// The binary to check [default: `gannet` beside this binary]
    #[arg(long, global = true)]
    gannet: Option<PathBuf>,
    /// An earlier release, which the nodes of --old-nodes run
    #[arg(long, global = true, requires = "old_nodes")]
    old_gannet: Option<PathBuf>,
    /// The nodes that run --old-gannet, separated by commas
    #[arg(long, global = true, requires = "old_gannet", value_delimiter = ',', value_parser = [RELAY, MIRROR, OBSERVER, "device0", "device1", "device2"])]
    old_nodes: Vec<String>,
    /// A further option of each relay that does not run --old-gannet; may be repeated
    #[arg(long = "relay-option", global = true, allow_hyphen_values = true)]
    relay_options: Vec<String>,
    /// The seed of the load and the faults; `run` gives its fleets consecutive seeds
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run fleets through every fault
    Run(RunArguments),
    /// Check what survived a power loss, print `load started`, and run the load until killed
    Load(LoadArguments),
    /// Check what survived the last power loss, converge, and check the whole record
    Finish(LoadArguments),
    /// Check an existing record
    Check { record: PathBuf },
}

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// Rollbacks, wipes, restored and cloned devices, and flipped bits
    Disks,
    /// Daemons, a mirror, deltas, eviction, compaction, bundles, removal and wipes
    Field,
    /// The same load with priorities, holds, requests and previews, and a purge in each period
    Transfers,
    /// The load of `transfers` under daemons, with tablets that use their gateways
    Gateway,
}

#[derive(Args)]
struct RunArguments {
    /// The load and the faults between its periods
    #[arg(long, value_enum, default_value_t = Scenario::Disks)]
    scenario: Scenario,
    /// Give each node a simulated disk, which fails writes and loses power
    #[arg(long)]
    power_loss: bool,
    /// Keep the relays' sealed packs on an S3 server on loopback, whose requests fail during the load
    #[arg(long)]
    bucket: bool,
    /// During the load, run `gannet-lying-relay` from beside this binary, which withholds and corrupts
    #[arg(long, conflicts_with = "bucket")]
    lying_relay: bool,
    /// Upgrade one of --old-nodes before each period of `field`, `transfers` and `gateway`
    #[arg(long)]
    upgrade: bool,
    /// Receives the records, and keeps the disks of fleets that failed
    #[arg(long)]
    directory: PathBuf,
    /// Start fleets until this many processes have been killed
    #[arg(long, default_value_t = 1000)]
    kills: usize,
    /// The number of concurrent fleets
    #[arg(long, default_value_t = 2)]
    jobs: usize,
    /// The number of steps per device between two faults
    #[arg(long, default_value_t = 20)]
    steps: usize,
}

#[derive(Args)]
struct LoadArguments {
    /// The directory of the relay and all devices, on the disk that loses power
    #[arg(long)]
    data: PathBuf,
    /// The record, on a disk that loses nothing
    #[arg(long)]
    record: PathBuf,
}

#[derive(Default)]
struct Summary {
    counts: BTreeMap<String, usize>,
    kill_count: usize,
    violation_count: usize,
    error_count: usize,
}

impl Summary {
    /// Prints the failures of one record, and returns whether it has none.
    fn add_record(&mut self, path: &Path, checker: &Checker, result: Result<()>) -> bool {
        for violation in checker.violations.iter().take(MAX_PRINTED_VIOLATION_COUNT) {
            eprintln!(
                "{}:{}: {:?}: {}",
                path.display(),
                violation.line_number,
                violation.check,
                violation.description
            );
        }
        if let Err(error) = &result {
            eprintln!("{}: {error:#}", path.display());
            self.error_count += usize::from(checker.violations.is_empty());
        }
        for (kind, count) in &checker.counts {
            *self.counts.entry(kind.clone()).or_default() += count;
        }
        self.kill_count += checker.get_kill_count();
        self.violation_count += checker.violations.len();
        result.is_ok() && checker.violations.is_empty()
    }
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let run = match &arguments.command {
        Command::Run(run) => Some(run),
        _ => None,
    };
    let deployment = Deployment {
        current: match arguments.gannet {
            Some(binary) => binary,
            None => env::current_exe()?.with_file_name("gannet"),
        },
        old: arguments.old_gannet,
        old_nodes: arguments.old_nodes,
        upgrades_nodes: run.is_some_and(|run| run.upgrade),
        relay_options: arguments.relay_options,
        lying_relay: (run.filter(|run| run.lying_relay))
            .map(|_| env::current_exe().map(|path| path.with_file_name("gannet-lying-relay")))
            .transpose()?,
        s3_server: (run.filter(|run| run.bucket))
            .map(|_| S3Server::start(&env::temp_dir()).context("--bucket needs SeaweedFS"))
            .transpose()?,
        has_simulated_disks: run.is_some_and(|run| run.power_loss),
    };
    let mut summary = Summary::default();
    match &arguments.command {
        Command::Run(run) => summary = run_fleets(&deployment, run, arguments.seed)?,
        Command::Load(load) | Command::Finish(load) => {
            let recorder = Recorder::open(&load.record)?;
            let result = match arguments.command {
                Command::Load(_) => {
                    scenario::run_until_killed(&deployment, &recorder, &load.data, arguments.seed)
                }
                _ => scenario::finish_load(&deployment, &recorder, &load.data),
            };
            summary.add_record(&load.record, &recorder.lock_checker(), result);
        }
        Command::Check { record } => {
            summary.add_record(record, &Checker::replay(&read_events(record)?), Ok(()));
        }
    }
    println!(
        "{}",
        json!({"violations": summary.violation_count, "errors": summary.error_count, "kills": summary.kill_count, "counts": summary.counts})
    );
    Ok(ExitCode::from(u8::from(
        summary.violation_count + summary.error_count > 0,
    )))
}

fn run_fleets(deployment: &Deployment, run: &RunArguments, first_seed: u64) -> Result<Summary> {
    ensure!(run.jobs > 0, "--jobs must be at least 1");
    fs::create_dir_all(&run.directory)?;
    let next_seed = AtomicU64::new(first_seed);
    let summary = Mutex::new(Summary::default());
    let run_scenario = match run.scenario {
        Scenario::Disks => scenario::run_faults,
        Scenario::Field => scenario::run_field_use,
        Scenario::Transfers => scenario::run_transfers,
        Scenario::Gateway => scenario::run_gateways,
    };
    let run_job = || -> Result<()> {
        loop {
            let seed = next_seed.fetch_add(1, Ordering::SeqCst);
            let data_directory = run.directory.join(format!("seed-{seed}"));
            let record = data_directory.with_extension("jsonl");
            fs::write(&record, "")?;
            let recorder = Recorder::open(&record)?;
            let result = run_scenario(deployment, &recorder, &data_directory, seed, run.steps);
            let mut summary = summary.lock();
            if summary.add_record(&record, &recorder.lock_checker(), result) {
                fs::remove_dir_all(data_directory)?;
            }
            if summary.kill_count >= run.kills || summary.violation_count + summary.error_count > 0
            {
                return Ok(());
            }
        }
    };
    thread::scope(|scope| {
        let jobs: Vec<_> = (0..run.jobs).map(|_| scope.spawn(run_job)).collect();
        jobs.into_iter().try_for_each(|job| {
            job.join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })?;
    Ok(summary.into_inner())
}
