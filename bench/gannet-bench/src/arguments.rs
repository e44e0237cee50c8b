//! The command line of `gannet-bench`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::{ops::Range, path::PathBuf};

use clap::{Args, Parser, Subcommand, value_parser};
use gannet_bench::{
    report::{Interval, parse_time_range},
    shapes::Shape,
};

/// Gannet's load generator. docs/benchmarks.md describes the workload format and the method.
#[derive(Parser)]
#[command(name = "gannet-bench", version)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    /// Print the result as one JSON object, on the last line of stdout
    #[arg(long, global = true)]
    pub json: bool,
    /// Also print each group's phases, its samples by condition, and its slowest 1%
    #[arg(long, global = true)]
    pub breakdown: bool,
    /// The `gannet` binary [default: the one beside this program]
    #[arg(long, global = true, value_name = "FILE")]
    pub gannet: Option<PathBuf>,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a workload on this machine; the exit status is 1 if a promise was broken
    Run(RunArguments),
    /// Time a catch-up, small reconnects and a large file between real processes
    Shapes(ShapesArguments),
    /// Print the size of a workload, and the largest share of one host, as JSON
    Size {
        /// The workload file
        #[arg(value_name = "WORKLOAD.toml")]
        workload: PathBuf,
        /// Override a key, as in `run`
        #[arg(long = "set", value_name = "KEY=VALUE")]
        overrides: Vec<String>,
        /// The number of hosts that run devices
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
        host_count: u16,
    },
    /// Write one relay's share of a workload's history, and print the command that serves it
    PrepareRelay(PrepareRelayArguments),
    /// Run one host's share of a workload's devices against relays on other hosts
    RunHost(RunHostArguments),
    /// Combine the record.json of each host, compare the histories and print the report
    Merge(MergeArguments),
    /// Pool the work times of whole runs, such as those of several seeds
    Pool {
        /// The record.json of each run, or what `merge --output` wrote
        #[arg(required = true, value_name = "FILE")]
        records: Vec<PathBuf>,
    },
    /// Load relays with one host's share of a workload's devices, in a closed loop
    Saturate(SaturateArguments),
    /// Add up the saturation.json of each host
    MergeSaturation {
        #[arg(required = true, value_name = "FILE")]
        records: Vec<PathBuf>,
    },
    /// The relay that can withhold and corrupt, which `run` starts
    #[command(hide = true)]
    Relay {
        #[arg(long)]
        data: PathBuf,
        #[arg(long)]
        identity: PathBuf,
        #[arg(long)]
        listen: SocketAddr,
    },
}

#[derive(Args)]
pub struct WorkloadArguments {
    /// The workload file
    #[arg(value_name = "WORKLOAD.toml")]
    pub workload: PathBuf,
    /// Where to put data, logs and results: an empty directory, or one of an earlier run
    #[arg(long, value_name = "DIR")]
    pub directory: PathBuf,
    /// Override a key: a top-level key, a group key for all groups, group.NAME.KEY or fault.INDEX.KEY
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<String>,
}

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// Keep a copy of setup's output here, and reuse it for the same workload and build
    #[arg(long, value_name = "DIR")]
    pub cache: Option<PathBuf>,
    /// Keep the stores after a run without violations
    #[arg(long)]
    pub keep_data: bool,
    /// Use a byte proxy instead of per-packet links
    #[arg(long)]
    pub force_proxy: bool,
    /// Do not measure the transport baseline
    #[arg(long)]
    pub skip_baseline: bool,
    /// End the measured phase once every file is uploaded or visible
    #[arg(long)]
    pub stop_after_files: bool,
    /// Add a repository with this many blocks of 8 kB to the relay
    #[arg(long, value_name = "COUNT")]
    pub extra_blocks: Option<u64>,
    /// Release every second extra block, so that the relay erases them during the run
    #[arg(long, requires = "extra_blocks")]
    pub release: bool,
    /// Give the relay a bucket on SeaweedFS, with this delay per request, and a spool age of 5 s
    #[arg(long, value_name = "MS")]
    pub bucket_delay_ms: Option<u64>,
    /// The probability that a request to that bucket meets a transient fault
    #[arg(long, default_value_t = 0.0, requires = "bucket_delay_ms")]
    pub bucket_fault_probability: f64,
}

#[derive(Args)]
pub struct ShapesArguments {
    /// Where to put data and logs: an empty directory, or one of an earlier run
    #[arg(long, value_name = "DIR")]
    pub directory: PathBuf,
    /// The shapes to measure
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "catch-up,cut,reconnect,capacity,bulk"
    )]
    pub only: Vec<Shape>,
    /// How often each timed command runs
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    pub repeats: u16,
    /// The operations of the catch-up, and of the larger history of `history-scaling`
    #[arg(long, default_value_t = 300_000)]
    pub operation_count: u64,
    /// The size of the large file; four times as much disk is needed
    #[arg(long, default_value_t = 4_000_000_000)]
    pub file_bytes: u64,
    /// The number of small files
    #[arg(long, default_value_t = 100_000)]
    pub file_count: usize,
    /// The sizes of the documents of `edits`; four times the largest is needed on disk
    #[arg(long, value_delimiter = ',', default_value = "20000,170000,11000000", value_parser = value_parser!(u64).range(1000..))]
    pub document_bytes: Vec<u64>,
    /// The number of appends of `appends`
    #[arg(long, default_value_t = 1000)]
    pub append_count: u64,
    /// Determines the documents and their edits
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Args)]
pub struct PrepareRelayArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// Which relay this is, from 0
    #[arg(long, default_value_t = 0)]
    pub relay_index: usize,
    /// The number of relays over which the repositories are spread, not counting mirrors
    #[arg(long, default_value_t = 1)]
    pub relay_count: usize,
    /// The address to listen on
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub listen: SocketAddr,
    /// Prepare that relay's mirror instead of the relay itself
    #[arg(long, requires = "follow")]
    pub mirror: bool,
    /// The address of the other one of a relay and its mirror, which this one follows
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub follow: Option<SocketAddr>,
    /// Write only the identity, as on a machine that replaces a lost one
    #[arg(long)]
    pub empty: bool,
}

#[derive(Args)]
pub struct HostArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// Which host this is, from 0
    #[arg(long)]
    pub host_index: usize,
    /// The number of hosts that run devices
    #[arg(long)]
    pub host_count: usize,
    /// The relays' addresses, in order of their indexes
    #[arg(long, required = true, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    pub relays: Vec<SocketAddr>,
    /// Time 0 in seconds since the Unix epoch: the same on every host, and after the slowest setup
    #[arg(
        long,
        value_name = "SECONDS",
        required_unless_present = "start_time_file"
    )]
    pub start_time: Option<u32>,
    /// Instead, wait after setup until this file has that number and a newline
    #[arg(long, value_name = "FILE", conflicts_with = "start_time")]
    pub start_time_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct RunHostArguments {
    #[command(flatten)]
    pub host: HostArguments,
    /// The address of each relay's mirror
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    pub mirrors: Vec<SocketAddr>,
    /// The time after the measured phase for all hosts to push, before the final sync
    #[arg(long, value_name = "SECONDS", default_value_t = 240)]
    pub push_seconds: u32,
    /// After a power loss: run the daemons on the homes in --directory, measure nothing, and verify them
    #[arg(long)]
    pub resume: bool,
    /// Use a byte proxy instead of per-packet links
    #[arg(long)]
    pub force_proxy: bool,
    /// Do not measure the transport baseline
    #[arg(long)]
    pub skip_baseline: bool,
}

#[derive(Args)]
pub struct MergeArguments {
    /// Also write the combined record to this file
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// The record.json of every host
    #[arg(required = true, value_name = "FILE")]
    pub records: Vec<PathBuf>,
    /// Report on the rest if up to this many hosts have no record, or one from before their verification
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub max_lost_hosts: usize,
    /// The progress.jsonl of those hosts, to check what relays had acknowledged to them; others are ignored
    #[arg(long, num_args = 1.., value_name = "FILE")]
    pub progress: Vec<PathBuf>,
    /// Also report the samples that were in progress during this interval; may be repeated
    #[arg(long = "interval", value_name = "NAME=FROM..UNTIL")]
    pub intervals: Vec<Interval>,
    /// The seconds in which a relay lacked operations that it had acknowledged, so that a stale sync is no violation
    #[arg(long = "rollback", value_name = "FROM..UNTIL", value_parser = parse_time_range)]
    pub rollbacks: Vec<Range<f64>>,
    /// If there are violations, write them and their devices' logs to this directory
    #[arg(long, value_name = "DIR")]
    pub violations: Option<PathBuf>,
    /// The relay's metrics at time 0 and at the end of the measured phase, for its time shares
    #[arg(long, num_args = 2, value_names = ["FIRST", "LAST"])]
    pub relay_metrics: Vec<PathBuf>,
    /// Count only samples that were in progress at or after this time
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0)]
    pub from: f64,
    /// Count only samples that started before this time
    #[arg(long, value_name = "SECONDS")]
    pub until: Option<f64>,
    /// Write the plot of sync time against the link floor to this file
    #[arg(long, value_name = "FILE.svg")]
    pub plot: Option<PathBuf>,
}

#[derive(Args)]
pub struct SaturateArguments {
    #[command(flatten)]
    pub host: HostArguments,
    /// The syncs that this host keeps in progress
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..))]
    pub concurrency: u16,
    /// The initial period, which is not counted
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    pub warmup_seconds: u32,
    /// The counted period
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
}

fn parse_address(text: &str) -> Result<SocketAddr, String> {
    let mut addresses = text
        .to_socket_addrs()
        .map_err(|error| format!("{error}; expected HOST:PORT"))?;
    addresses
        .next()
        .ok_or_else(|| "the host name has no address".to_owned())
}
