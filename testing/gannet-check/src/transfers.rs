//! The files and the audit of the scenario with holds.

use anyhow::Result;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::{
    content::{DELTA_EXTENSION, MARKER},
    field::{SYNC_ARGUMENTS, run_with_relay},
    fleet::Fleet,
    load::{ARCHIVE_DIRECTORY, write_large_file},
    photograph::{PHOTOGRAPH_BASE_SIZE, PHOTOGRAPH_EXTENSION},
    record::{Event, RELAY},
};

/// More than a device examines without storing a cursor of its change feed.
const ARCHIVE_FILE_COUNT: usize = 80;
const ARCHIVE_FILE_BYTES: usize = 5000;
/// New photographs of this size are stored once on the devices that receive them.
const ARCHIVE_PHOTOGRAPH_BYTES: usize = 1_200_000;
const ARCHIVE_PHOTOGRAPH_COUNT: usize = 3;

/// Writes and commits many small files and a few large photographs on the last device.
pub fn write_archive(fleet: &Fleet) -> Result<()> {
    let author = &fleet.devices[fleet.devices.len() - 1];
    for index in 0..ARCHIVE_FILE_COUNT {
        let (extension, size) = match index < ARCHIVE_PHOTOGRAPH_COUNT {
            true => (PHOTOGRAPH_EXTENSION, ARCHIVE_PHOTOGRAPH_BYTES),
            false => ("bin", ARCHIVE_FILE_BYTES),
        };
        let path = format!("{ARCHIVE_DIRECTORY}/{MARKER}-{index}.{extension}");
        write_large_file(fleet, author, &path, size)?;
    }
    author.run_setup(&["commit"]).map(drop)
}

/// Overrides the marks of each device that has a rule.
pub fn end_holds(fleet: &Fleet) -> Result<()> {
    for device in fleet.devices.iter().filter(|device| !device.is_old) {
        if device.run_setup(&["priority"])?["rules"] != json!([]) {
            device.run_setup(&["priority", "*", "normal"])?;
        }
    }
    Ok(())
}

/// One device writes files that a rule holds, and another requests them. They must reach the relay only after the hold ends.
pub fn audit_hold(fleet: &Fleet, rng: &mut ChaCha8Rng) -> Result<()> {
    let devices = Vec::from_iter(fleet.devices.iter().filter(|device| !device.is_old));
    let Some(author) = devices.choose(rng) else {
        return Ok(());
    };
    let directory = format!("{}/hold", author.name);
    author.run_setup(&["priority", &directory, "hold"])?;
    let mut versions = Vec::new();
    for extension in ["bin", DELTA_EXTENSION, PHOTOGRAPH_EXTENSION] {
        let path = format!("{directory}/{MARKER}.{extension}");
        versions.push(write_large_file(
            fleet,
            author,
            &path,
            PHOTOGRAPH_BASE_SIZE,
        )?);
    }
    run_with_relay(fleet, author, &SYNC_ARGUMENTS)?;
    if let Some(reader) = devices.iter().find(|device| device.name != author.name) {
        run_with_relay(fleet, reader, &["get", &directory, "--timeout", "2"])?;
    }
    if rng.random() {
        author.run_command(&["compact"])?;
        author.run_command(&["evict", &directory])?;
    }
    run_with_relay(fleet, author, &SYNC_ARGUMENTS)?;
    author.run_setup(&["status"])?;
    fleet.record_observer(&fleet.start_server(RELAY, &[])?)?;
    fleet.kill_server(RELAY)?;
    let node = author.name.clone();
    (fleet.recorder).append_event(Event::HoldAudited { node, versions })?;
    end_holds(fleet)?;
    author.run_setup(&["pin", "*"])?;
    fleet.converge_through_relay()?;
    let photograph = format!("{directory}/{MARKER}.{PHOTOGRAPH_EXTENSION}");
    (devices.iter()).try_for_each(|device| device.run_setup(&["preview", &photograph]).map(drop))
}
