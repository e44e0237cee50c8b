//! Purges of files whose encrypted blocks are known, so that every disk can be searched for them.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Result, ensure};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{
    content::{DELTA_EXTENSION, MARKER, find_files_with, generate_content, list_files},
    device::Device,
    field::wait_until,
    fleet::Fleet,
    load::write_large_file,
    photograph::PHOTOGRAPH_EXTENSION,
    record::{Event, MIRROR, RELAY},
};

const FILE_BYTES: usize = 1_200_000;
const SAMPLE_BYTES: usize = 24;
const SAMPLE_INTERVAL: usize = 200_000;

/// Samples of the blocks and of the cleartext of each file that was written to be purged.
#[derive(Default)]
pub struct Purges {
    samples: Vec<Vec<u8>>,
    file_count: usize,
}

impl Purges {
    /// Writes two versions of a new file on a converged fleet, sends them to all devices, and returns the path.
    pub fn write_file(&mut self, fleet: &Fleet, rng: &mut ChaCha8Rng) -> Result<String> {
        let author = &fleet.devices[rng.random_range(0..fleet.devices.len())];
        let extension = ["bin", DELTA_EXTENSION, PHOTOGRAPH_EXTENSION][rng.random_range(0..3)];
        self.file_count += 1;
        let path = format!("purged/{MARKER}-{}.{extension}", self.file_count);
        // A compacted device would drop the blocks at once.
        author.run_setup(&["compact", "--off"])?;
        let earlier_packs = read_packs(author)?;
        for _ in 0..2 {
            let bytes = generate_content(&write_large_file(fleet, author, &path, FILE_BYTES)?);
            (self.samples).push(bytes[FILE_BYTES - SAMPLE_INTERVAL..][..SAMPLE_BYTES].to_vec());
            author.run_setup(&["commit"])?;
        }
        let mut samples = Vec::new();
        for (pack, bytes) in read_packs(author)? {
            let appended = &bytes[earlier_packs
                .get(&pack)
                .map_or(0, Vec::len)
                .min(bytes.len())..];
            // The middle of an interval is rarely a header, and never padding.
            let intervals = appended.chunks_exact(SAMPLE_INTERVAL);
            samples.extend(
                intervals.map(|bytes| bytes[SAMPLE_INTERVAL / 2..][..SAMPLE_BYTES].to_vec()),
            );
        }
        samples.retain(|sample| sample.iter().filter(|byte| **byte == 0).count() < 4);
        fleet.sync_twice()?;
        ensure!(
            !fleet.search_relay(RELAY, &samples)?.is_empty(),
            "the relay has none of the {} samples of {path}",
            samples.len()
        );
        self.samples.extend(samples);
        (fleet.recorder).append_event(Event::Purge { path: path.clone() })?;
        Ok(path)
    }

    /// Repeats and approves the purge of `path`, which a fault may have interrupted, and searches every node for all samples so far.
    pub fn complete_purge(&self, fleet: &Fleet, path: &str) -> Result<()> {
        fleet.devices[0].run_command(&["purge", path])?;
        fleet.sync_twice()?;
        fleet.map_devices(|device| device.run_setup(&["release", "approve", "--all"]))?;
        fleet.converge_through_relay()?;
        let record_scan = |node: &str, matches| {
            let node = node.to_owned();
            (fleet.recorder).append_event(Event::PurgeScanned { node, matches })
        };
        for device in &fleet.devices {
            let mut matches = find_files_with(&device.home, &self.samples)?;
            for directory in [&device.directory, &device.directory.join(".gannet")] {
                matches.extend(find_files_with(directory, &self.samples)?);
            }
            record_scan(&device.name, matches)?;
        }
        for node in [RELAY, MIRROR] {
            fleet.start_server(node, &[])?;
            wait_until(|| Ok(fleet.search_relay(node, &self.samples)?.is_empty()))?;
            record_scan(node, fleet.search_relay(node, &self.samples)?)?;
        }
        fleet.kill_servers()?;
        fleet.recorder.ensure_no_violation()
    }
}

fn read_packs(device: &Device) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut paths = list_files(&device.home)?;
    paths.retain(|path| {
        path.extension()
            .is_some_and(|extension| extension == "pack")
    });
    (paths.into_iter())
        .map(|path| Ok((path.clone(), fs::read(path)?)))
        .collect()
}
