//! A relay with `--object-store`, against a real S3 server behind a faulty proxy.
#![cfg(target_os = "linux")]

mod faults;
mod reads;
mod recovery;
mod releases;
mod settings;

use std::{collections::HashSet, fs, path::PathBuf};

use gannet_bucket::{TestBucket, format_url};
use gannet_pack::PackStorage;
use serde_json::Value;

use crate::harness::*;

/// A bucket, and the directory of a test.
struct Fixture {
    bucket: TestBucket,
    environment: Environment,
}

impl Fixture {
    /// Returns `None` on a machine without the S3 server.
    fn start() -> Option<Self> {
        let environment = Environment::new();
        Some(Self {
            bucket: TestBucket::start(&environment.get_path(""))?,
            environment,
        })
    }

    fn list_variables(&self) -> Vec<(&'static str, PathBuf)> {
        let variables = self.bucket.list_variables().into_iter();
        Vec::from_iter(variables.map(|(name, value)| (name, value.into())))
    }

    /// Starts a relay with metrics, whose prefix is its name.
    fn start_relay(&self, name: &str, arguments: &[&str]) -> Relay {
        let url = format_url(name);
        let arguments = [&["--object-store", &url], arguments].concat();
        let directory = self.environment.get_path(name);
        let mut relay = Relay::start(directory, &arguments, self.list_variables());
        relay.enable_metrics();
        relay
    }

    /// Returns the command of a relay with the data directory `name`.
    fn build_relay_command(&self, name: &str, arguments: &[&str]) -> std::process::Command {
        let mut command = build_command();
        command.args(["relay", "--listen", "127.0.0.1:0", "--data"]);
        command.arg(self.environment.get_path(name)).args(arguments);
        command.envs(self.list_variables());
        command.current_dir(self.environment.get_path(""));
        command
    }

    /// Returns whether any object of the bucket has one of `samples`.
    fn contains_sample(&self, samples: &HashSet<Vec<u8>>) -> bool {
        let (storage, length) = (self.bucket.server.open_storage(""), 32);
        storage.list("relay").unwrap().iter().any(|object| {
            let content = storage.get(&object.key).map(|(content, _)| content);
            (content.unwrap_or_default().windows(length)).any(|window| samples.contains(window))
        })
    }

    /// Adds a reader who has not cloned yet, and returns it with the repository's URL.
    fn add_reader(&self, admin: &Device, relay: &Relay, name: &str) -> (Device, String) {
        let reader = self.environment.create_device(name);
        admin.add_member(&reader, "reader");
        admin.run_ok(&["sync"]);
        let id = admin.get_status()["repository_id"].clone();
        let path = format!("/{}?", id.as_str().unwrap());
        (reader, relay.url.replacen('?', &path, 1))
    }
}

fn run_operator_command(relay: &Relay, arguments: &[&str]) -> Output {
    let mut command = build_command();
    command.args(["--json", "relay"]).args(arguments);
    Process::spawn(command.arg("--data").arg(&relay.data_directory)).wait()
}

/// Runs `relay flush`, and checks that it leaves nothing.
#[track_caller]
fn flush_spool(relay: &Relay) {
    let report = run_operator_command(relay, &["flush"]).assert_status(0);
    let spool: Value = report.parse_json()["spool"].take();
    for field in [
        "spool_bytes",
        "unuploaded_block_bytes",
        "unuploaded_operation_bytes",
    ] {
        assert_eq!(spool[field], 0, "{spool}");
    }
}

/// Saves an inline file, a file of one block and a file of several.
fn save_files(device: &Device, seed: u64) {
    for (index, length) in (0..).zip([100, 20_000, 1_500_000]) {
        let content = generate_bytes(10 * seed + index, length);
        device.write_file(&format!("{seed}/{index}.bin"), content);
    }
    device.commit();
}

/// Repeats a command while it is incomplete, as it is when a restore or the bucket takes too long.
#[track_caller]
fn run_until_complete(device: &Device, arguments: &[&str]) {
    let mut arguments = arguments;
    wait_until("the command completes", || {
        let output = device.run(arguments);
        let is_complete = output.exit_status != Some(3);
        if is_complete {
            output.assert_status(0);
        } else if fs::exists(device.directory.join(".gannet")).unwrap() {
            arguments = &["sync"];
        }
        is_complete
    });
}
