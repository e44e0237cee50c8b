//! Runs a command with a temporary bucket.

use std::{
    ffi::OsString,
    path::PathBuf,
    process::{Command, ExitCode},
    time::Duration,
};

use clap::Parser;
use gannet_bucket::{Fault, TestBucket, format_url};

/// Starts an S3 server on loopback, runs a command, and prints the counts of its requests.
///
/// The command gets AWS_ENDPOINT and credentials, and the bucket's URL in GANNET_TEST_BUCKET.
#[derive(Parser)]
struct Arguments {
    /// The directory in which the objects are kept
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The delay of each request
    #[arg(long, default_value_t = 0)]
    delay_ms: u64,
    /// The probability that a request meets a fault
    #[arg(long, default_value_t = 0.0)]
    fault_probability: f64,
    /// The faults to choose from [default: the transient ones]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let Some(bucket) = TestBucket::start(&arguments.directory) else {
        return ExitCode::FAILURE;
    };
    let faults = match &arguments.faults[..] {
        [] => &Fault::TRANSIENT,
        faults => faults,
    };
    let proxy = &bucket.proxy;
    proxy.set_delay(Duration::from_millis(arguments.delay_ms));
    proxy.set_random_faults(arguments.seed, arguments.fault_probability, faults);
    let status = Command::new(&arguments.command[0])
        .args(&arguments.command[1..])
        .envs(bucket.list_variables())
        .env("GANNET_TEST_BUCKET", format_url("test"))
        .status()
        .expect("cannot run the command");
    eprintln!("{:?}", proxy.get_counts());
    ExitCode::from(status.code().unwrap_or(1) as u8)
}
