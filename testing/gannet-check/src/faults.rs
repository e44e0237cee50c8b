//! Faults that change the disks of stopped nodes.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    content::list_files,
    device::Device,
    fleet::{Fleet, copy_directory, get_data_length},
    load::grow_relay,
    record::{Answer, Event, RELAY, Version},
};

const RELAY_BACKUP: &str = "relay-backup";

/// A fault between two periods of load.
#[derive(Clone, Copy)]
pub enum Fault {
    /// The relay returns to its backup.
    RelayRollback,
    /// The same, and one device then makes its history longer than before, while the others are offline.
    RelayRegrowth,
    /// The relay keeps only its identity.
    RelayWipe,
    /// A device returns to its backup, with or without its working directory.
    DeviceRestore,
    /// A copy of a device joins the fleet, and both write.
    DeviceClone,
    /// A bit of a device's store is flipped, and the store is repaired.
    DeviceBitFlip,
    /// A bit of the relay's store is flipped, and the store is repaired.
    RelayBitFlip,
}

impl Fault {
    /// Every fault.
    pub const ALL: [Self; 7] = [
        Self::RelayRollback,
        Self::RelayRegrowth,
        Self::RelayWipe,
        Self::DeviceRestore,
        Self::DeviceClone,
        Self::DeviceBitFlip,
        Self::RelayBitFlip,
    ];
}

/// Copies the relay and the device at `index`, for a later [`inject_fault`].
pub fn create_backups(fleet: &Fleet, index: usize) -> Result<()> {
    let relay_directory = fleet.get_relay_directory(RELAY)?;
    // A lost machine has no directory.
    fs::create_dir_all(&relay_directory)?;
    copy_directory(&relay_directory, &fleet.root.join(RELAY_BACKUP))?;
    copy_device(&fleet.devices[index], &fleet.get_device("backup")?, false)
}

/// Injects `fault` into the relay or the device at `index`.
///
/// A fault that destroys a device's data follows a convergence, because no promise covers the only copy.
pub fn inject_fault(
    fleet: &mut Fleet,
    fault: Fault,
    index: usize,
    rng: &mut ChaCha8Rng,
) -> Result<()> {
    let device = &fleet.devices[index];
    let relay_directory = fleet.get_relay_directory(RELAY)?;
    match fault {
        Fault::RelayRollback | Fault::RelayRegrowth => {
            let log_length = fleet.get_relay_log_length()?;
            copy_directory(&fleet.root.join(RELAY_BACKUP), &relay_directory)?;
            fleet
                .recorder
                .append_event(Event::RelayReset { is_wiped: false })?;
            if matches!(fault, Fault::RelayRegrowth) {
                fleet.start_server(RELAY, &[])?;
                grow_relay(fleet, device, rng.random(), log_length)?;
                fleet.kill_server(RELAY)?;
            }
        }
        Fault::RelayWipe => fleet.wipe_relay(RELAY)?,
        Fault::DeviceRestore => {
            fleet.converge_through_relay()?;
            copy_device(&fleet.get_device("backup")?, device, rng.random())?;
        }
        Fault::DeviceClone => {
            // The copied home still names the original's directory, which a later release would upgrade.
            let clone = Device {
                binary: device.binary,
                is_old: device.is_old,
                ..fleet.get_device(&format!("device{}", fleet.devices.len()))?
            };
            copy_device(device, &clone, false)?;
            fleet.devices.push(clone);
        }
        Fault::DeviceBitFlip => {
            fleet.converge_through_relay()?;
            flip_bit(fleet, &device.name, &device.home, rng)?;
            if let Answer::Listing(listing) = device.run_command(&["ls"])?.answer {
                for (Version(path, _), _) in &listing {
                    device.run_command(&["cat", path])?;
                }
            }
            device.run_command(&["log"])?;
            fleet.start_server(RELAY, &[])?;
            device.run_command(&["verify", "--repair"])?;
            fleet.kill_server(RELAY)?;
            fleet.recorder.append_event(Event::Repaired {
                node: device.name.clone(),
            })?;
        }
        Fault::RelayBitFlip => {
            flip_bit(fleet, RELAY, &relay_directory, rng)?;
            fleet.start_server(RELAY, &["--repair"])?;
            fleet.kill_server(RELAY)?;
        }
    }
    Ok(())
}

fn copy_device(source: &Device, target: &Device, is_home_only: bool) -> Result<()> {
    copy_directory(&source.home, &target.home)?;
    if !is_home_only {
        copy_directory(&source.directory, &target.directory)?;
    }
    source.recorder.append_event(Event::Copy {
        source: source.name.clone(),
        target: target.name.clone(),
        is_home_only,
    })
}

/// Flips one bit of a history log, an open or sealed pack or an index below `directory`.
fn flip_bit(fleet: &Fleet, node: &str, directory: &Path, rng: &mut ChaCha8Rng) -> Result<()> {
    let mut files = list_files(directory)?;
    files.retain(|file| {
        let extension = file.extension().and_then(|extension| extension.to_str());
        let is_sealed = file
            .components()
            .any(|component| component.as_os_str() == "sealed");
        (is_sealed || matches!(extension, Some("log" | "pack" | "sqlite" | "sqlite-wal")))
            && file.metadata().is_ok_and(|metadata| metadata.len() > 0)
    });
    let file = files.choose(rng).context("the store has no data file")?;
    let mut bytes = fs::read(file)?;
    let offset = rng.random_range(0..get_data_length(&bytes));
    bytes[offset] ^= 1 << rng.random_range(0..8);
    fs::write(file, bytes)?;
    fleet.recorder.append_event(Event::BitFlip {
        node: node.to_owned(),
        file: file.strip_prefix(directory)?.display().to_string(),
        offset,
    })
}
