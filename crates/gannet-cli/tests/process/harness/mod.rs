//! Starts devices and relays in a temporary directory and checks what they report.
//!
//! ```ignore
//! let environment = Environment::new();
//! let relay = environment.start_relay("relay");
//! let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
//! alice.write_file("notes.txt", "text");
//! alice.run_ok(&["sync"]);
//! assert_eq!(bob.run_json(&["sync"])["operations_received"], 1);
//! assert_converged(&[&alice, &bob]);
//! ```

mod browser;
mod device;
mod drive;
mod files;
mod namespace;
mod process;
mod relay;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

pub use gannet_testing::{TIMEOUT, copy_directory, list_files, wait_until};
use tempfile::TempDir;

pub use self::{
    browser::Browser,
    device::Device,
    drive::{Drive, Mount},
    files::{generate_bytes, generate_photograph, read_files},
    namespace::Namespace,
    process::{Output, Process, Signal, spawn_child},
    relay::{Relay, read_metric_at},
};

/// The path of the binary under test.
pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_gannet");

/// The temporary directory of one test. Declare it first, so that it outlives the processes.
pub struct Environment {
    root: TempDir,
}

impl Environment {
    /// Creates an empty environment.
    pub fn new() -> Self {
        Self::new_in(&std::env::temp_dir())
    }

    /// Creates an empty environment in `directory`.
    pub fn new_in(directory: &Path) -> Self {
        Self {
            root: tempfile::Builder::new()
                .prefix("gannet-test-")
                .tempdir_in(directory)
                .unwrap(),
        }
    }

    /// Returns the path of `name` inside the environment.
    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.root.path().join(name)
    }

    /// Creates a device with an empty home and an empty working directory.
    pub fn create_device(&self, name: &str) -> Device {
        Device::create(&self.get_path(name), name)
    }

    /// Starts a relay on a free loopback port.
    pub fn start_relay(&self, name: &str) -> Relay {
        self.start_relay_with(name, &[])
    }

    /// Starts a relay with additional command-line `arguments`, which also apply to restarts.
    pub fn start_relay_with(&self, name: &str, arguments: &[&str]) -> Relay {
        Relay::start(self.get_path(name), arguments, Vec::new())
    }

    /// Starts a relay whose data and identity are on a new simulated disk.
    #[cfg(target_os = "linux")]
    pub fn start_relay_on_disk(&self, name: &str) -> (Relay, gannet_disk::Disk) {
        let disk = gannet_disk::Disk::create(&self.get_path(name)).unwrap();
        let variables = disk.list_variables().unwrap().into();
        (
            Relay::start(disk.get_path().join("relay"), &[], variables),
            disk,
        )
    }

    /// Creates a device whose home and working directory are on a new simulated disk.
    #[cfg(target_os = "linux")]
    pub fn create_device_on_disk(&self, name: &str) -> (Device, gannet_disk::Disk) {
        let disk = gannet_disk::Disk::create(&self.get_path(name)).unwrap();
        let mut device = Device::create(&disk.get_path(), name);
        device.variables = disk.list_variables().unwrap().into();
        disk.sync_all().unwrap();
        (device, disk)
    }

    /// Creates devices that [share one repository](share_repository) on `relay`.
    pub fn create_team<const N: usize>(&self, relay: &Relay, names: [&str; N]) -> [Device; N] {
        let devices = names.map(|name| self.create_device(name));
        share_repository(relay, &devices);
        devices
    }
}

impl Default for Environment {
    fn default() -> Self {
        Self::new()
    }
}

/// Creates a repository on `relay`. The first of `devices` is its creator; the others are writers and clone it.
pub fn share_repository(relay: &Relay, devices: &[Device]) {
    let url = devices[0].init(relay);
    for device in &devices[1..] {
        devices[0].add_member(device, "writer");
    }
    devices[0].run_ok(&["sync"]);
    for device in &devices[1..] {
        device.run_ok(&["clone", &url, "."]);
    }
}

/// Returns a command for the binary under test that inherits no Gannet or color setting.
pub fn build_command() -> Command {
    build_command_for(EXECUTABLE)
}

fn build_command_for(executable: &str) -> Command {
    let mut command = Command::new(executable);
    command
        .env_remove("GANNET_HOME")
        .env_remove("NO_COLOR")
        .env("TZ", "UTC");
    command
}

/// Returns `None` unless `command` succeeds, so that a test can be skipped on a machine that lacks
/// a tool or a permission. With `GANNET_TEST_NO_SKIP` set, as in CI, it panics instead.
pub fn check_prerequisite(command: &[&str]) -> Option<()> {
    let result = spawn_child(
        Command::new(command[0])
            .args(&command[1..])
            .stdout(Stdio::null())
            .stderr(Stdio::piped()),
    )
    .and_then(Child::wait_with_output);
    if result.as_ref().is_ok_and(|output| output.status.success()) {
        return Some(());
    }
    let message = format!("`{}` failed: {result:?}", command.join(" "));
    assert!(
        std::env::var_os("GANNET_TEST_NO_SKIP").is_none(),
        "{message}"
    );
    eprintln!("SKIPPED: {message}");
    None
}

/// Syncs each device in turn, twice, which is what convergence through a relay takes.
#[track_caller]
pub fn sync_all(devices: &[&Device]) {
    for device in devices.iter().chain(devices) {
        device.run_ok(&["sync"]);
    }
}

/// Asserts that all `devices` have byte-identical histories, and the same versions of each path in their
/// working directories. Only which concurrent version has the plain name may differ.
#[track_caller]
pub fn assert_converged(devices: &[&Device]) {
    let expected_history = devices[0].export_history();
    let expected_files = group_versions(devices[0]);
    assert!(
        !expected_history.is_empty(),
        "the history of {} is empty",
        devices[0].name
    );
    for device in &devices[1..] {
        let names = format!("{} and {}", devices[0].name, device.name);
        assert!(
            device.export_history() == expected_history,
            "the histories of {names} differ"
        );
        let files = group_versions(device);
        assert_eq!(
            Vec::from_iter(files.keys()),
            Vec::from_iter(expected_files.keys()),
            "the paths of {names} differ"
        );
        for (path, content) in &files {
            assert!(
                *content == expected_files[path],
                "{path} differs between {names}"
            );
        }
    }
}

/// Returns the sorted contents of each working file of `device` and its conflict copies.
fn group_versions(device: &Device) -> BTreeMap<String, Vec<Vec<u8>>> {
    let mut versions = BTreeMap::<_, Vec<_>>::new();
    for (path, content) in device.read_files() {
        let parts = path
            .split('.')
            .filter(|part| !part.starts_with("conflict-"));
        let contents = versions.entry(Vec::from_iter(parts).join(".")).or_default();
        contents.push(content);
        contents.sort();
    }
    versions
}
