//! What follows each period of load with a mirror, deltas, eviction, compaction and bundles.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{
    device::Device,
    fleet::{Fleet, SYNC_TIMEOUT_SECONDS},
    load::write_private_files,
    record::{Event, MIRROR, RELAY, Route},
    transfers::end_holds,
};

/// The time within which daemons or relays must converge by themselves.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(300);
/// A sync that no fault interrupts.
pub const SYNC_ARGUMENTS: [&str; 3] = ["sync", "--timeout", SYNC_TIMEOUT_SECONDS];

/// The end of a period of load. Each leaves the devices converged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// Both relays are wiped, and the devices refill one.
    Refill,
    /// The devices ran daemons, which converge by themselves.
    Daemons,
    /// The same, after both relays are wiped.
    DaemonRefill,
    /// The devices converge through bundles.
    Bundles,
    /// A device with unshared work is removed, and added again.
    Removal,
}

impl Phase {
    /// Every phase.
    pub const ALL: [Self; 5] = [
        Self::Refill,
        Self::Daemons,
        Self::DaemonRefill,
        Self::Bundles,
        Self::Removal,
    ];

    /// Returns whether the devices run daemons during the preceding load.
    pub fn uses_daemons(self) -> bool {
        matches!(self, Self::Daemons | Self::DaemonRefill)
    }
}

/// Runs `phase` on a fleet whose servers are still running, and leaves them stopped.
pub fn run_phase(fleet: &mut Fleet, phase: Phase, rng: &mut ChaCha8Rng) -> Result<()> {
    if !phase.uses_daemons() {
        fleet.kill_servers()?;
        fleet.audit_nodes()?;
        fleet.recorder.ensure_no_violation()?;
    }
    end_holds(fleet)?;
    match phase {
        Phase::Refill => refill_relays(fleet),
        Phase::Daemons => converge_daemons(fleet),
        Phase::DaemonRefill => {
            for node in [MIRROR, RELAY] {
                fleet.kill_server(node)?;
                fleet.wipe_relay(node)?;
            }
            let relay_url = fleet.start_server(RELAY, &[])?;
            wait_for_daemons(fleet)?;
            wait_for_supply(fleet, &relay_url, false)?;
            converge_daemons(fleet)
        }
        Phase::Bundles => converge_through_bundles(fleet),
        Phase::Removal => remove_and_readmit(fleet, rng),
    }
}

fn select_all_files(fleet: &Fleet) -> Result<()> {
    fleet
        .map_devices(|device| device.run_setup(&["pin", "*"]))
        .map(drop)
}

/// Polls `is_done` until the timeout. The checker reports a state that is still wrong then.
pub fn wait_until(mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    while !is_done()? && Instant::now() < deadline {
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Wipes both relays. The devices refill the relay, which fills the mirror, which refills the relay after another wipe.
fn refill_relays(fleet: &Fleet) -> Result<()> {
    fleet.wipe_relay(MIRROR)?;
    fleet.wipe_relay(RELAY)?;
    fleet.sync_twice()?;
    fleet.record_observer(&fleet.start_server(RELAY, &[])?)?;
    record_supply(fleet, false)?;
    fleet.recorder.ensure_no_violation()?;
    wait_for_supply(fleet, &fleet.start_server(MIRROR, &[])?, true)?;
    fleet.kill_server(RELAY)?;
    fleet.wipe_relay(RELAY)?;
    wait_for_supply(fleet, &fleet.start_server(RELAY, &[])?, true)?;
    fleet.kill_servers()?;
    select_all_files(fleet)?;
    fleet.converge_through_relay()
}

/// Waits until a new member gets the first device's history and files from `server_url`, and records the result.
fn wait_for_supply(fleet: &Fleet, server_url: &str, is_mirrored: bool) -> Result<()> {
    wait_until(|| {
        let digest = fleet.record_observer(server_url)?;
        Ok(digest.as_ref() == Some(&fleet.devices[0].run_setup(&["status"])?["history_digest"]))
    })?;
    record_supply(fleet, is_mirrored)
}

fn record_supply(fleet: &Fleet, is_mirrored: bool) -> Result<()> {
    let device = &fleet.devices[0];
    device.run_setup(&["ls"])?;
    fleet.recorder.append_event(Event::SupplyAudited {
        node: device.name.clone(),
        is_mirrored,
    })
}

fn wait_for_daemons(fleet: &Fleet) -> Result<()> {
    wait_until(|| {
        let mut statuses = Vec::new();
        // A status is no snapshot: a commit between its parts shows in the digest of the second pass.
        for _ in 0..2 {
            statuses.extend(fleet.map_devices(|device| device.run_setup(&["status"]))?);
        }
        Ok(statuses.iter().all(|status| {
            let mut problems = status["problems"].as_array().into_iter().flatten();
            status["history_digest"] == statuses[0]["history_digest"]
                && problems.all(|problem| {
                    problem["verdict"] != "pending" && problem["kind"] != "not_updated"
                })
        }))
    })
}

fn converge_daemons(fleet: &Fleet) -> Result<()> {
    select_all_files(fleet)?;
    wait_for_daemons(fleet)?;
    fleet.record_convergence(Route::Daemon, Vec::new())?;
    fleet.kill_servers()
}

fn converge_through_bundles(fleet: &Fleet) -> Result<()> {
    select_all_files(fleet)?;
    let run_pass = || {
        fleet.map_devices(|device| {
            device.run_command(&["bundle", "create", &fleet.get_bundle_path(device)])
        })?;
        fleet.map_devices(|device| {
            let mut last_exit = None;
            for source in fleet
                .devices
                .iter()
                .filter(|source| source.name != device.name)
            {
                last_exit = Some(
                    device
                        .run_command(&["bundle", "apply", &fleet.get_bundle_path(source)])?
                        .exit,
                );
            }
            last_exit.context("the fleet has one device")
        })
    };
    run_pass()?;
    fleet.record_convergence(Route::Bundle, run_pass()?)
}

/// The first device removes the last without syncing first. The last then learns of it, and later versions are offered to it.
fn remove_and_readmit(fleet: &mut Fleet, rng: &mut ChaCha8Rng) -> Result<()> {
    let removed = fleet.devices.pop().context("the fleet has no device")?;
    let (admin, key) = (&fleet.devices[0], removed.get_key()?);
    write_private_files(fleet, &removed, rng.random())?;
    removed.run_setup(&["commit", "--allow-mass-deletion"])?;
    removed.record_directory()?;
    admin.run_setup(&["log"])?;
    admin.run_setup(&["member", "remove", &key])?;
    fleet.sync_twice()?;
    fleet.recorder.append_event(Event::Removed {
        node: removed.name.clone(),
        admin: admin.name.clone(),
    })?;
    for device in &fleet.devices {
        write_private_files(fleet, device, rng.random())?;
    }
    fleet.sync_twice()?;
    let bundle_path = fleet.get_bundle_path(admin);
    admin.run_command(&["bundle", "create", &bundle_path])?;
    let mut commands = [["bundle", "apply", &bundle_path], SYNC_ARGUMENTS];
    commands.rotate_left(rng.random_range(0..2));
    for arguments in commands {
        run_with_relay(fleet, &removed, &arguments)?;
        removed.record_state()?;
        removed.run_command(&["status"])?;
    }
    select_all_files(fleet)?;
    fleet.converge_through_relay()?;
    fleet.recorder.ensure_no_violation()?;

    fleet.recorder.append_event(Event::Readmitted {
        node: removed.name.clone(),
    })?;
    if rng.random() && admin.run_setup(&["status"])?["operations_revoked"] != 0 {
        admin.run_setup(&["member", "remove", &key, "--widen-cutoff"])?;
    }
    admin.run_setup(&["member", "add", &key])?;
    for device in [admin, &removed] {
        run_with_relay(fleet, device, &SYNC_ARGUMENTS)?;
    }
    fleet.devices.push(removed);
    select_all_files(fleet)?;
    fleet.converge_through_relay()
}

/// Runs one command on `device` while only the relay serves.
pub fn run_with_relay(fleet: &Fleet, device: &Device, arguments: &[&str]) -> Result<()> {
    fleet.start_server(RELAY, &[])?;
    device.run_command(arguments)?;
    fleet.kill_server(RELAY)
}
