//! Kills, power loss and a full disk at each write of a commit and a checkout.

use std::collections::BTreeMap;

use gannet_disk::{Disk, Fault, PowerLoss};

use super::count_operations;
use crate::harness::*;

type Files = BTreeMap<String, Vec<u8>>;

/// Two devices of which the second, `local`, is on a simulated disk.
struct Fixture {
    remote: Device,
    local: Device,
    disk: Disk,
    _relay: Relay,
    _environment: Environment,
}

impl Fixture {
    fn new() -> Self {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let disk = Disk::create(&environment.get_path("disk")).unwrap();
        let [remote, local] = environment.create_team(&relay, ["remote", "disk/data/local"]);
        Self {
            remote,
            local,
            disk,
            _relay: relay,
            _environment: environment,
        }
    }

    /// Runs a command on `local` with `fault` at its write or fsync number `call_index`, and returns
    /// its output if it got that far.
    fn run_with_fault(&self, arguments: &[&str], fault: Fault, call_index: u64) -> Option<Output> {
        self.disk.sync_all().unwrap();
        let fault_index = self.disk.get_call_count().unwrap() + call_index;
        self.disk.set_fault(fault, call_index).unwrap();
        let output = run_on_disk(&self.local, &self.disk, arguments);
        self.disk.clear_fault().unwrap();
        (self.disk.get_call_count().unwrap() > fault_index).then_some(output)
    }

    /// Interrupts a checkout at each call in turn. After `recover`, no file may be partial, and
    /// finishing the checkout must write no operation.
    fn check_each_checkout_call(
        &self,
        fault: Fault,
        extra_file_count: u64,
        step: usize,
        recover: impl Fn(Output, u64),
    ) {
        let Self { remote, local, .. } = self;
        for call_index in list_call_indexes(step) {
            let old_files = local.read_files();
            write_generation(remote, call_index, extra_file_count);
            remote.run_ok(&["sync"]);
            let new_files = remote.read_files();
            let Some(output) = self.run_with_fault(&["sync"], fault, call_index) else {
                assert!(call_index > 10);
                return;
            };
            recover(output, call_index);
            assert_old_or_new(&local.read_files(), &old_files, &new_files);
            remote.write_file("replaced", format!("newer {call_index}"));
            remote.run_ok(&["sync"]);
            local.run_ok(&["sync"]);
            assert_eq!(
                count_operations(local),
                count_operations(remote),
                "call {call_index}"
            );
            let (actual, expected) = (local.read_files(), remote.read_files());
            let paths = actual.keys().chain(expected.keys());
            let differing =
                Vec::from_iter(paths.filter(|path| actual.get(*path) != expected.get(*path)));
            assert!(
                differing.is_empty(),
                "call {call_index}: {differing:?} differ, with status {}",
                String::from_utf8_lossy(&local.run_ok(&["status", "--json"]).stdout)
            );
        }
    }
}

/// Runs a command of `device` with its writes and fsyncs going through `disk`.
pub(super) fn run_on_disk(device: &Device, disk: &Disk, arguments: &[&str]) -> Output {
    let mut command = device.build_command(arguments);
    disk.attach(&mut command).unwrap();
    Process::spawn(&mut command).wait()
}

/// Replaces some files, deletes one and creates one in a new directory.
fn write_generation(device: &Device, generation: u64, extra_file_count: u64) {
    if let Some(path) = device
        .read_files()
        .into_keys()
        .find(|path| path.contains('/'))
    {
        device.remove_file(&path);
    }
    device.write_file(
        &format!("{generation}/nested/file"),
        format!("created {generation}"),
    );
    device.write_file("replaced", format!("replaced {generation}"));
    device.write_file("large", generate_bytes(generation, 6000));
    (0..extra_file_count)
        .for_each(|index| device.write_file(&format!("extra-{index}"), generation.to_string()));
}

#[track_caller]
fn assert_old_or_new(actual: &Files, old: &Files, new: &Files) {
    for path in actual.keys().chain(old.keys()) {
        assert!(
            [old.get(path), new.get(path)].contains(&actual.get(path)),
            "{path} is neither old nor new"
        );
    }
}

/// Returns every `step`th index, or every index if the environment asks for the exhaustive run.
fn list_call_indexes(step: usize) -> impl Iterator<Item = u64> {
    (0..).step_by(if std::env::var_os("GANNET_EVERY_FAULT").is_some() {
        1
    } else {
        step
    })
}

fn choose_power_loss(call_index: u64) -> PowerLoss {
    match call_index % 3 {
        0 => PowerLoss::DiscardAll,
        _ => PowerLoss::Tear { seed: call_index },
    }
}

#[test]
fn kill_during_a_checkout_shows_no_partial_file_and_writes_no_operation() {
    Fixture::new().check_each_checkout_call(Fault::Kill, 0, 7, |_, _| {});
}

#[test]
fn power_loss_during_a_checkout_shows_no_partial_file_and_writes_no_operation() {
    let fixture = Fixture::new();
    fixture.check_each_checkout_call(Fault::Kill, 0, 5, |_, call_index| {
        fixture
            .disk
            .lose_power(choose_power_loss(call_index))
            .unwrap()
    });
}

#[test]
fn power_loss_during_a_checkout_with_shared_fsyncs_shows_no_partial_file() {
    let fixture = Fixture::new();
    fixture.check_each_checkout_call(Fault::Kill, 40, 11, |_, call_index| {
        fixture
            .disk
            .lose_power(choose_power_loss(call_index))
            .unwrap()
    });
}

#[test]
fn full_disk_during_a_checkout_shows_no_short_file_names_the_disk_and_resumes() {
    let fixture = Fixture::new();
    fixture.check_each_checkout_call(Fault::Full, 0, 7, |output, _| {
        if output.exit_status != Some(0) {
            output.assert_stderr_contains(fixture.disk.get_path().to_str().unwrap());
        }
    });
}

#[test]
fn full_disk_or_kill_during_a_commit_records_no_short_file_and_resumes() {
    let fixture = Fixture::new();
    let local = &fixture.local;
    for fault in [Fault::Full, Fault::Kill] {
        for call_index in list_call_indexes(5) {
            let old_files = local.read_files();
            write_generation(local, call_index + 1000 * fault as u64, 0);
            let new_files = local.read_files();
            if fixture
                .run_with_fault(&["commit"], fault, call_index)
                .is_none()
            {
                break;
            }
            let paths = super::list_paths(local).into_iter();
            let committed = paths
                .map(|path| (path.clone(), local.run_ok(&["cat", &path]).stdout))
                .collect();
            assert!(
                [&old_files, &new_files].contains(&&committed),
                "call {call_index}"
            );
            local.write_file("replaced", "edited again");
            local.commit();
            assert_eq!(local.get_status()["conflicts"], serde_json::json!([]));
        }
    }
}

#[test]
fn committed_file_survives_power_loss_and_is_no_edit_afterwards() {
    let fixture = Fixture::new();
    let Fixture { local, disk, .. } = &fixture;
    disk.sync_all().unwrap();
    for generation in 0..6 {
        write_generation(local, generation, generation % 2 * 40);
        let expected = local.read_files();
        run_on_disk(local, disk, &["commit"]).assert_status(0);
        disk.lose_power(choose_power_loss(generation)).unwrap();
        local.run_ok(&["sync"]);
        let actual = local.read_files();
        assert!(
            expected
                .iter()
                .all(|(path, bytes)| actual.get(path) == Some(bytes))
        );
        assert_eq!(local.get_status()["conflicts"], serde_json::json!([]));
    }
}
