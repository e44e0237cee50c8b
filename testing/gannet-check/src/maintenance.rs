//! What happens to the stopped nodes before a period of load: upgrades, and the loss of a relay's machine.

use std::process::Command;

use anyhow::{Result, ensure};
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    fleet::{Fleet, remove_directory},
    process::{COMMAND_TIMEOUT, Process},
    record::{Event, Exit, RELAY},
};

/// Upgrades a random old node, if the deployment says so.
pub fn upgrade_node(fleet: &mut Fleet, rng: &mut ChaCha8Rng) -> Result<()> {
    if !fleet.deployment.upgrades_nodes {
        return Ok(());
    }
    let Some(node) = fleet.old_nodes.iter().choose(rng).cloned() else {
        return Ok(());
    };
    fleet.old_nodes.remove(&node);
    if let Some(index) = fleet.devices.iter().position(|device| device.name == node) {
        fleet.devices[index] = fleet.get_device(&node)?;
    }
    fleet.recorder.append_event(Event::Upgraded { node })
}

/// In two of three cases, a relay with a bucket keeps only that and its identity. If it was flushed first, it must lose nothing.
pub fn lose_machine(fleet: &Fleet, rng: &mut ChaCha8Rng) -> Result<()> {
    if fleet.get_bucket(RELAY).is_none() || rng.random_ratio(1, 3) {
        return Ok(());
    }
    let (directory, is_flushed) = (fleet.get_relay_directory(RELAY)?, rng.random());
    if is_flushed {
        fleet.start_server(RELAY, &[])?;
        let mut command = Command::new(fleet.get_binary(RELAY));
        let mut process = Process::spawn(
            command.args(["relay", "flush", "--data"]).arg(&directory),
            &[],
        )?;
        let exit = process.wait_for_exit(COMMAND_TIMEOUT)?;
        ensure!(
            exit == Some(Exit::Status(0)),
            "relay flush ended with {exit:?}: {}",
            process.read_stderr()?
        );
        fleet.kill_server(RELAY)?;
    }
    remove_directory(&directory)?;
    fleet
        .recorder
        .append_event(Event::MachineLost { is_flushed })?;
    // Otherwise the relay is rebuilt under the load and its faults.
    if rng.random() {
        fleet.audit_relay()?;
    }
    Ok(())
}
