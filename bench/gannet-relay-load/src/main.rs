//! Loads one relay with in-memory devices that use the production driver, session and transport.
//!
//! Unlike `gannet-bench`, it needs no link per device and no store, so one machine can saturate a relay.

mod daemons;
mod device;
mod fleet;
mod machine;
mod network;
mod relay;
mod run;
mod scenario;
mod storm;
mod worker;

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};

#[derive(Parser)]
enum Arguments {
    /// Run a scenario; the exit status is 1 if a sync fails
    Run(RunArguments),
    #[command(hide = true)]
    Worker,
}

#[derive(Args)]
struct RunArguments {
    /// The scenario file
    scenario: PathBuf,
    /// The `gannet` program
    #[arg(long)]
    gannet: PathBuf,
    /// The directory in which the relay's temporary data is created
    #[arg(long)]
    directory: PathBuf,
    /// Override a key, such as `fleet.repository_count=100` or `phase.0.load.1.rate=50`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// A shell command to start with each phase, such as a profiler. It gets `$RELAY_PID` and `$PHASE`
    #[arg(long)]
    hook: Option<String>,
}

fn main() -> Result<()> {
    let Arguments::Run(arguments) = Arguments::parse() else {
        return worker::run_worker();
    };
    let describe_file = || format!("cannot read {}", arguments.scenario.display());
    let text = fs::read_to_string(&arguments.scenario).with_context(describe_file)?;
    let scenario =
        scenario::Scenario::parse(&text, &arguments.overrides).with_context(describe_file)?;
    let error_count = run::run_scenario(&scenario, &arguments)?;
    ensure!(error_count == 0, "{error_count} syncs failed");
    Ok(())
}
