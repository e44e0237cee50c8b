//! The sequences of load, faults and audits that the commands run.

use std::path::Path;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    deployment::Deployment,
    faults::{Fault, create_backups, inject_fault},
    field::{Phase, run_phase},
    fleet::Fleet,
    gateway::{Clients, audit_tables},
    load::{Load, rewrite_truncated_edits, run_load},
    maintenance::{lose_machine, upgrade_node},
    purge::Purges,
    record::{Event, RELAY, Recorder},
    transfers::{audit_hold, write_archive},
};

/// Runs a new fleet through every fault in a seeded order, with `step_count` steps per device between faults.
///
/// It stops at the first violation, which leaves the disks as they were then.
pub fn run_faults(
    deployment: &Deployment,
    recorder: &Recorder,
    data_directory: &Path,
    seed: u64,
    step_count: usize,
) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut fleet = Fleet::open(deployment, recorder, data_directory)?;
    let mut faults = Fault::ALL;
    faults.shuffle(&mut rng);
    let run_period = |fleet: &Fleet, seed| {
        recorder.ensure_no_violation()?;
        run_load(
            fleet,
            Load {
                seed,
                step_count,
                has_signals: true,
                ..Load::default()
            },
        )?;
        fleet.kill_servers()?;
        fleet.audit_nodes()?;
        recorder.ensure_no_violation()
    };
    for fault in faults {
        let index = rng.random_range(0..fleet.devices.len());
        lose_machine(&fleet, &mut rng)?;
        create_backups(&fleet, index)?;
        run_period(&fleet, rng.random())?;
        inject_fault(&mut fleet, fault, index, &mut rng)?;
        match rng.random_range(0..6) {
            0 => fleet.converge_through_relay()?,
            1 => fleet.converge_directly(index)?,
            _ => {}
        }
    }
    run_period(&fleet, rng.random())?;
    fleet.converge_directly(0)?;
    fleet.converge_through_relay()?;
    fleet.audit_nodes()
}

/// Runs a new fleet with a mirror, deltas, eviction, compaction and bundles through every phase in a seeded order.
///
/// It stops at the first violation, like [`run_faults`].
pub fn run_field_use(
    deployment: &Deployment,
    recorder: &Recorder,
    data_directory: &Path,
    seed: u64,
    step_count: usize,
) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut fleet = Fleet::open(deployment, recorder, data_directory)?;
    let mut phases = Phase::ALL;
    phases.shuffle(&mut rng);
    for phase in phases {
        lose_machine(&fleet, &mut rng)?;
        upgrade_node(&mut fleet, &mut rng)?;
        fleet.uses_daemons = phase.uses_daemons();
        run_load(
            &fleet,
            Load {
                seed: rng.random(),
                step_count,
                has_signals: true,
                is_field_use: true,
                ..Load::default()
            },
        )?;
        run_phase(&mut fleet, phase, &mut rng)?;
        recorder.ensure_no_violation()?;
        fleet.audit_nodes()?;
        recorder.ensure_no_violation()?;
    }
    Ok(())
}

/// Runs the load of [`run_field_use`] with photographs, priorities, holds, requests and previews. Each period purges a file.
pub fn run_transfers(
    deployment: &Deployment,
    recorder: &Recorder,
    data_directory: &Path,
    seed: u64,
    step_count: usize,
) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut fleet = Fleet::open(deployment, recorder, data_directory)?;
    fleet.relay_options = ["--release-grace", "1s"].map(String::from).into();
    let mut phases = [Phase::Refill, Phase::Daemons, Phase::Bundles];
    phases.shuffle(&mut rng);
    write_archive(&fleet)?;
    let mut purges = Purges::default();
    for phase in phases {
        let purged_path = purges.write_file(&fleet, &mut rng)?;
        lose_machine(&fleet, &mut rng)?;
        upgrade_node(&mut fleet, &mut rng)?;
        fleet.uses_daemons = phase.uses_daemons();
        let load = Load {
            seed: rng.random(),
            step_count,
            has_signals: true,
            is_field_use: true,
            orders_transfers: true,
            purged_path: Some(&purged_path),
        };
        run_load(&fleet, load)?;
        if phase.uses_daemons() {
            audit_running_relay(&fleet)?;
        }
        run_phase(&mut fleet, phase, &mut rng)?;
        fleet.uses_daemons = false;
        recorder.ensure_no_violation()?;
        purges.complete_purge(&fleet, &purged_path)?;
        audit_hold(&fleet, &mut rng)?;
        fleet.audit_nodes()?;
        recorder.ensure_no_violation()?;
    }
    Ok(())
}

/// Runs the load of [`run_transfers`] under daemons, while tablets download and upload through their gateways.
pub fn run_gateways(
    deployment: &Deployment,
    recorder: &Recorder,
    data_directory: &Path,
    seed: u64,
    step_count: usize,
) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut fleet = Fleet::open(deployment, recorder, data_directory)?;
    fleet.relay_options = ["--release-grace", "1s"].map(String::from).into();
    fleet.has_gateways = true;
    let mut phases = [Phase::Daemons, Phase::DaemonRefill];
    phases.shuffle(&mut rng);
    let (mut clients, mut purges) = (Clients::pair(&fleet, &mut rng)?, Purges::default());
    for phase in phases {
        clients.write_files(&fleet)?;
        let purged_path = purges.write_file(&fleet, &mut rng)?;
        lose_machine(&fleet, &mut rng)?;
        upgrade_node(&mut fleet, &mut rng)?;
        fleet.uses_daemons = true;
        let load = Load {
            seed: rng.random(),
            step_count,
            has_signals: true,
            is_field_use: true,
            orders_transfers: true,
            purged_path: Some(&purged_path),
        };
        clients.run_load(&fleet, load)?;
        clients.finish_period(&fleet)?;
        audit_running_relay(&fleet)?;
        run_phase(&mut fleet, phase, &mut rng)?;
        fleet.uses_daemons = false;
        audit_tables(&fleet)?;
        recorder.ensure_no_violation()?;
        purges.complete_purge(&fleet, &purged_path)?;
        fleet.audit_nodes()?;
        recorder.ensure_no_violation()?;
    }
    Ok(())
}

/// Checks what the running daemons report as held against the restarted relay.
fn audit_running_relay(fleet: &Fleet) -> Result<()> {
    fleet.map_devices(|device| device.run_command(&["status"]))?;
    fleet.kill_server(RELAY)?;
    fleet.audit_relay()?;
    fleet.start_server(RELAY, &[]).map(drop)
}

/// Audits what survived the last power loss, then runs the load until the process is killed.
pub fn run_until_killed(
    deployment: &Deployment,
    recorder: &Recorder,
    data_directory: &Path,
    seed: u64,
) -> Result<()> {
    let fleet = recover_fleet(deployment, recorder, data_directory)?;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(recorder.lock_checker().line_number as u64);
    println!("load started");
    run_load(
        &fleet,
        Load {
            seed: rng.random(),
            step_count: usize::MAX,
            has_signals: false,
            ..Load::default()
        },
    )
}

/// Audits what survived the last power loss, then converges.
pub fn finish_load(
    deployment: &Deployment,
    recorder: &Recorder,
    data_directory: &Path,
) -> Result<()> {
    ensure!(
        recorder.lock_checker().repository_url.is_some(),
        "the record has no load; run `gannet-check load` first"
    );
    let fleet = recover_fleet(deployment, recorder, data_directory)?;
    fleet.converge_through_relay()?;
    fleet.audit_nodes()
}

fn recover_fleet<'a>(
    deployment: &'a Deployment,
    recorder: &'a Recorder,
    data_directory: &Path,
) -> Result<Fleet<'a>> {
    let is_resumed = recorder.lock_checker().repository_url.is_some();
    let fleet = Fleet::open(deployment, recorder, data_directory)?;
    if is_resumed {
        fleet.devices.iter().try_for_each(rewrite_truncated_edits)?;
        recorder.append_event(Event::PowerLoss)?;
        fleet.audit_nodes()?;
    }
    recorder.ensure_no_violation()?;
    Ok(fleet)
}
