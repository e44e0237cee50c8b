//! Concurrent edits and commands on all devices, with injected signals.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Result, anyhow};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::{
    content::{DELTA_EXTENSION, MARKER, generate_content, identify_content, ignore_missing},
    device::{Device, Interruption, Output},
    edits::{move_file_out, swap_version},
    fleet::Fleet,
    photograph::{PHOTOGRAPH_BASE_SIZE, PHOTOGRAPH_EXTENSION},
    process::FORK_LOCK,
    record::{Answer, Content, Event, Exit, MIRROR, RELAY, Recorder, Version},
};

/// Has the files that all devices edit.
pub const SHARED_DIRECTORY: &str = "shared";
/// Has files that nobody edits, and that commands select only as a whole.
pub const ARCHIVE_DIRECTORY: &str = "archive";
const SHARED_PATH_COUNT: usize = 5;
const PRIVATE_PATH_COUNT: usize = 4;
/// Inline, one block, a few blocks and many blocks; repeated entries are more frequent.
const BASE_SIZES: [usize; 12] = [
    100, 100, 100, 100, 100, 100, 20_000, 20_000, 20_000, 300_000, 300_000, 1_200_000,
];
/// The size of a delta path, by the hash of that path.
const DELTA_BASE_SIZES: [usize; 3] = [20_000, 300_000, 1_200_000];
const MAX_GROWTH_STEP_COUNT: usize = 200;
const KILL_PROBABILITY: f64 = 0.3;
const PAUSE_PROBABILITY: f64 = 0.05;
/// On a simulated disk, that of power loss after a command that was not killed.
const POWER_LOSS_PROBABILITY: f64 = 0.2;
const DISK_ERROR_PROBABILITY: f64 = 0.15;
const SECONDS_PER_YEAR: u64 = 365 * 24 * 3600;

/// The parameters of one period of load.
#[derive(Clone, Copy, Default)]
pub struct Load<'a> {
    /// The seed of all choices.
    pub seed: u64,
    /// The number of steps on each device.
    pub step_count: usize,
    /// Whether SIGKILL and SIGSTOP are injected.
    pub has_signals: bool,
    /// Whether there are a mirror, deltas, eviction, compaction and bundles.
    pub is_field_use: bool,
    /// Whether there are photographs, priorities, holds, requests and previews.
    pub orders_transfers: bool,
    /// A path that the first device purges at a random step. All devices then approve at random steps.
    pub purged_path: Option<&'a str>,
}

struct Worker<'a> {
    fleet: &'a Fleet<'a>,
    device: &'a Device<'a>,
    peer_urls: Vec<&'a String>,
    rng: ChaCha8Rng,
    load: Load<'a>,
    /// The last duration of each command, over which the delays of signals are spread.
    durations: BTreeMap<String, Duration>,
}

/// Starts all servers, runs `load`, and leaves the servers running.
pub fn run_load(fleet: &Fleet, load: Load) -> Result<()> {
    fleet.sync_storage()?;
    let has_lying_relay = fleet.deployment.lying_relay.is_some();
    if has_lying_relay {
        *fleet.lying_seed.lock() = Some(load.seed);
        fleet
            .recorder
            .append_event(Event::RelayLies { is_lying: true })?;
    }
    fleet.start_server(RELAY, &[])?;
    if load.is_field_use {
        fleet.start_server(MIRROR, &[])?;
    }
    let peer_urls: BTreeMap<_, _> = fleet
        .map_devices(|device| Ok((device.name.clone(), fleet.start_server(&device.name, &[])?)))?
        .into_iter()
        .collect();
    let is_finished = AtomicBool::new(!load.has_signals);
    if let Some(bucket) = &fleet.bucket {
        bucket.start_faults(load.seed);
    }
    thread::scope(|scope| {
        let injector = scope.spawn(|| interrupt_servers(fleet, load, &is_finished));
        let result = fleet.map_devices(|device| {
            let seed = blake3::hash(format!("{} {}", load.seed, device.name).as_bytes());
            let mut worker = Worker {
                peer_urls: peer_urls
                    .iter()
                    .filter(|(name, _)| **name != device.name)
                    .map(|(_, url)| url)
                    .collect(),
                load,
                ..Worker::new(fleet, device, ChaCha8Rng::from_seed(seed.into()))
            };
            let purge_index = worker.rng.random_range(0..load.step_count);
            (0..load.step_count).try_for_each(|index| {
                if let Some(path) = load.purged_path.filter(|_| index >= purge_index) {
                    worker.run_purge_step(path, index == purge_index)?;
                }
                worker.run_step()
            })
        });
        is_finished.store(true, Ordering::SeqCst);
        injector
            .join()
            .map_err(|_| anyhow!("the signal thread panicked"))?
            .and(result)
    })?;
    if has_lying_relay {
        *fleet.lying_seed.lock() = None;
        fleet.kill_server(RELAY)?;
        fleet.start_server(RELAY, &[])?;
        fleet
            .recorder
            .append_event(Event::RelayLies { is_lying: false })?;
    }
    if let Some(bucket) = &fleet.bucket {
        let fault_count = bucket.end_faults() as usize;
        fleet
            .recorder
            .append_event(Event::BucketRecovered { fault_count })?;
    }
    Ok(())
}

/// Writes two files in the working directory of `device`, on paths that only it writes.
pub fn write_private_files(fleet: &Fleet, device: &Device, seed: u64) -> Result<()> {
    let mut worker = Worker::new(fleet, device, ChaCha8Rng::seed_from_u64(seed));
    ["bin", DELTA_EXTENSION]
        .into_iter()
        .try_for_each(|extension| {
            worker.write_path(format!("{}/{MARKER}.{extension}", device.name))
        })
}

/// Writes a new version of `path` in the working directory of `device`, of at least `base_size` bytes.
pub fn write_large_file(
    fleet: &Fleet,
    device: &Device,
    path: &str,
    base_size: usize,
) -> Result<Version> {
    let mut worker = Worker::new(fleet, device, ChaCha8Rng::seed_from_u64(0));
    let version = worker.stage_size(Version(path.to_owned(), base_size))?;
    worker.install_version(version.clone())?;
    Ok(version)
}

/// Applies versions on `device` alone and syncs each, until the relay's history log is longer than `log_length`.
pub fn grow_relay(fleet: &Fleet, device: &Device, seed: u64, log_length: u64) -> Result<()> {
    let mut worker = Worker::new(fleet, device, ChaCha8Rng::seed_from_u64(seed));
    for _ in 0..MAX_GROWTH_STEP_COUNT {
        worker.apply_version()?;
        worker.run_sync(&["sync", "--timeout", "30"])?;
        if fleet.get_relay_log_length()? > log_length {
            break;
        }
    }
    Ok(())
}

/// Rewrites the load's own edits that a power loss truncated before any command flushed them.
pub fn rewrite_truncated_edits(device: &Device) -> Result<()> {
    let unflushed = device.recorder.lock_checker().devices[&device.name]
        .unflushed
        .clone();
    for (path, version) in unflushed {
        let path = device.directory.join(path);
        if fs::read(&path)
            .is_ok_and(|bytes| matches!(identify_content(&bytes), Content::Invalid { .. }))
        {
            fs::write(&path, generate_content(&version))?;
            File::open(&path)?.sync_all()?;
            device.storage.sync_all()?;
        }
    }
    Ok(())
}

/// Draws the least size of a new version of `path`.
pub fn choose_size(path: &str, rng: &mut ChaCha8Rng) -> usize {
    let size = BASE_SIZES[rng.random_range(0..BASE_SIZES.len())];
    if path.ends_with(DELTA_EXTENSION) {
        let hash = blake3::hash(path.as_bytes());
        DELTA_BASE_SIZES[usize::from(hash.as_bytes()[0]) % DELTA_BASE_SIZES.len()]
    } else if path.ends_with(PHOTOGRAPH_EXTENSION) {
        size.max(PHOTOGRAPH_BASE_SIZE)
    } else {
        size
    }
}

/// Reserves the first size from that of `version` that its path has never had.
pub fn reserve_version(recorder: &Recorder, mut version: Version) -> Version {
    let mut checker = recorder.lock_checker();
    while !checker.reserved.insert(version.clone()) || checker.written.contains(&version) {
        version.1 += 1;
    }
    version
}

fn interrupt_servers(fleet: &Fleet, load: Load, is_finished: &AtomicBool) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(load.seed);
    while !is_finished.load(Ordering::SeqCst) {
        thread::sleep(Duration::from_millis(rng.random_range(20..600)));
        let device = &fleet.devices[rng.random_range(0..fleet.devices.len())];
        let node = if !rng.random_bool(0.6) {
            &device.name
        } else if load.is_field_use && rng.random() {
            MIRROR
        } else {
            RELAY
        };
        if let Some(bucket) = fleet.bucket.as_ref().filter(|_| rng.random_bool(0.15)) {
            bucket.run_outage(&mut rng);
            continue;
        }
        let _guard = fleet.restart_lock.lock();
        if rng.random_bool(0.7) {
            let storage = fleet.get_storage(node)?;
            // A device's worker cuts its power, since no command may run then.
            if node != device.name && storage.is_simulated() && rng.random_bool(0.7) {
                if rng.random_bool(DISK_ERROR_PROBABILITY) {
                    fleet.recorder.append_event(Event::DiskError {
                        node: node.to_owned(),
                    })?;
                    storage.schedule_error(&mut rng)?;
                    thread::sleep(Duration::from_millis(rng.random_range(20..1000)));
                }
                fleet.cut_power(node, &mut rng)?;
            }
            fleet.kill_server(node)?;
            fleet.start_server(node, &[])?;
        } else if let Some(process) = fleet.servers.lock().get_mut(node) {
            fleet.recorder.append_event(Event::Pause {
                node: node.to_owned(),
            })?;
            process.pause_for(Duration::from_millis(rng.random_range(10..700)))?;
        }
    }
    Ok(())
}

impl<'a> Worker<'a> {
    fn new(fleet: &'a Fleet, device: &'a Device, rng: ChaCha8Rng) -> Self {
        Self {
            fleet,
            device,
            peer_urls: Vec::new(),
            rng,
            load: Load::default(),
            durations: BTreeMap::new(),
        }
    }

    fn run_field_step(&mut self) -> Result<()> {
        let fleet = self.fleet;
        let mut paths = self.device.list_paths()?;
        paths.retain(|path| !path.starts_with(ARCHIVE_DIRECTORY));
        paths.extend(
            self.load
                .orders_transfers
                .then(|| ARCHIVE_DIRECTORY.to_owned()),
        );
        let path = paths
            .choose(&mut self.rng)
            .map_or(SHARED_DIRECTORY, String::as_str);
        let own_bundle = fleet.get_bundle_path(self.device);
        let any_bundle =
            fleet.get_bundle_path(&fleet.devices[self.rng.random_range(0..fleet.devices.len())]);
        let arguments: &[&str] = match self.rng.random_range(0..12) {
            0..3 => &["compact"],
            3 => &["compact", "--off"],
            4..7 => &["evict", path],
            7 => &["pin", "*"],
            8..10 if fs::exists(&any_bundle)? => &["bundle", "apply", &any_bundle],
            _ => &["bundle", "create", &own_bundle],
        };
        self.run_command(arguments, "").map(drop)
    }

    fn run_transfer_step(&mut self) -> Result<()> {
        let Answer::Listing(listing) = self.run_command(&["ls"], "")?.answer else {
            return Ok(());
        };
        let mut paths = Vec::from_iter(listing.iter().map(|(Version(path, _), _)| path.as_str()));
        paths.retain(|path| !path.starts_with(ARCHIVE_DIRECTORY));
        let path = paths.choose(&mut self.rng).copied().unwrap_or("*");
        paths.retain(|path| path.ends_with(PHOTOGRAPH_EXTENSION));
        let photograph = paths.choose(&mut self.rng).copied().unwrap_or("*");
        let patterns = [
            path,
            path,
            "*",
            "*.jpg",
            SHARED_DIRECTORY,
            ARCHIVE_DIRECTORY,
            &self.device.name,
        ];
        let pattern = patterns[self.rng.random_range(0..patterns.len())];
        let arguments: &[&str] = match self.rng.random_range(0..16) {
            0..3 => &["priority", pattern, "hold"],
            3 => &["priority", pattern, "first"],
            4 => &["priority", pattern, "last"],
            5..7 => &["priority", pattern, "normal"],
            7 => &["priority"],
            8..11 => &["get", pattern, "--timeout", "2"],
            11 => &["get", "--previews", pattern, "--timeout", "2"],
            12 => &["unpin", pattern],
            _ => &["preview", photograph],
        };
        self.run_command(arguments, "").map(drop)
    }

    fn run_purge_step(&mut self, path: &str, is_first: bool) -> Result<()> {
        if is_first && self.device.name == self.fleet.devices[0].name {
            self.run_command(&["purge", path], "")?;
        } else if self.rng.random_bool(0.3) {
            self.run_command(&["release", "approve", "--all"], "")?;
        }
        Ok(())
    }

    fn run_step(&mut self) -> Result<()> {
        if self.load.orders_transfers && !self.device.is_old && self.rng.random_bool(0.6) {
            self.run_transfer_step()?;
        }
        if self.load.is_field_use && self.rng.random_bool(0.3) {
            self.run_field_step()?;
        }
        match self.rng.random_range(0..100) {
            0..25 => {
                self.write_file()?;
                self.run_command(&["commit", "-m", MARKER], "")?;
            }
            25..35 => self.write_file()?,
            35..43 => self.delete_file()?,
            43..53 => self.apply_version()?,
            // Its edit is recorded in two steps, which a power loss could separate.
            53..61 if self.load.has_signals => self.write_file_during_sync()?,
            53..78 => self.run_sync(&["sync", "--timeout", "3"])?,
            78..88 => {
                let url = self.peer_urls[self.rng.random_range(0..self.peer_urls.len())];
                self.run_sync(&["sync", url, "--timeout", "3"])?;
            }
            88..96 => {
                if let Answer::Listing(listing) = self.run_command(&["ls"], "")?.answer
                    && let Some((Version(path, _), _)) = listing.choose(&mut self.rng)
                {
                    self.run_command(&["cat", path], "")?;
                }
            }
            96..98 => drop(self.run_command(&["status"], "")?),
            _ => drop(self.run_command(&["log"], "")?),
        }
        Ok(())
    }

    fn run_sync(&mut self, arguments: &[&str]) -> Result<()> {
        let output = self.run_command(arguments, "")?;
        if output.exit == Exit::Killed {
            self.device.record_directory()?;
        }
        self.run_command(&["status"], "").map(drop)
    }

    /// Runs a command, during which a simulated disk may fail, and after which it may lose power.
    fn run_command(&mut self, arguments: &[&str], input: &str) -> Result<Output> {
        let (node, storage) = (&self.device.name, &self.device.storage);
        if !storage.is_simulated() || !self.load.has_signals {
            return self.run_with_signal(arguments, input);
        }
        let has_error = self.rng.random_bool(DISK_ERROR_PROBABILITY);
        // No server may start on a disk that fails.
        let guard = has_error.then(|| self.fleet.restart_lock.lock());
        if has_error {
            self.device
                .recorder
                .append_event(Event::DiskError { node: node.clone() })?;
            storage.schedule_error(&mut self.rng)?;
        }
        let output = self.run_with_signal(arguments, input)?;
        let probability = if output.exit == Exit::Killed {
            0.7
        } else {
            POWER_LOSS_PROBABILITY
        };
        if has_error || self.rng.random_bool(probability) {
            let _guard = guard.unwrap_or_else(|| self.fleet.restart_lock.lock());
            self.fleet.cut_power(node, &mut self.rng)?;
            self.device.record_directory()?;
            self.fleet.start_server(node, &[])?;
        }
        Ok(output)
    }

    fn run_with_signal(&mut self, arguments: &[&str], input: &str) -> Result<Output> {
        let duration = self
            .durations
            .entry(arguments[0].to_owned())
            .or_insert(Duration::from_millis(60));
        let delay = duration.mul_f64(self.rng.random());
        let pause_duration = Duration::from_millis(self.rng.random_range(10..400));
        let weight = if matches!(
            arguments[0],
            "sync"
                | "commit"
                | "apply"
                | "compact"
                | "evict"
                | "bundle"
                | "get"
                | "purge"
                | "release"
        ) {
            1.0
        } else {
            0.25
        };
        let draw = self.rng.random::<f64>() / weight;
        let interruption = match draw {
            _ if !self.load.has_signals => None,
            ..KILL_PROBABILITY => Some(Interruption::Kill { delay }),
            _ if draw < KILL_PROBABILITY + PAUSE_PROBABILITY => Some(Interruption::Pause {
                delay,
                duration: pause_duration,
            }),
            _ => None,
        };
        let start = Instant::now();
        let output = self
            .device
            .run_interrupted(arguments, input, interruption)?;
        if interruption.is_none() && output.exit == Exit::Status(0) {
            *duration = start.elapsed();
        }
        Ok(output)
    }

    /// Reserves a size that `path` has never had, and writes that version outside the working directory.
    fn stage_version(&mut self, path: String) -> Result<Version> {
        let size = choose_size(&path, &mut self.rng);
        self.stage_size(Version(path, size))
    }

    /// Like [`Self::stage_version`], with the first unused size from that of `version`.
    fn stage_size(&mut self, version: Version) -> Result<Version> {
        let version = reserve_version(self.device.recorder, version);
        let bytes = generate_content(&version);
        let path = self.device.directory.with_extension("staged");
        // A reused inode could show its earlier content after power loss.
        ignore_missing(fs::remove_file(&path))?;
        let guard = FORK_LOCK.write();
        let mut file = File::create(&path)?;
        file.write_all(&bytes)?;
        if self.rng.random() {
            let year_count = self.rng.random_range(1..120);
            file.set_modified(UNIX_EPOCH + Duration::from_secs(year_count * SECONDS_PER_YEAR))?;
        }
        drop((file, guard));
        self.device.storage.pin_file(&path)?;
        Ok(version)
    }

    fn write_file(&mut self) -> Result<()> {
        let path = if self.rng.random_bool(0.6) {
            self.choose_shared_path()
        } else {
            format!(
                "{}/edited/{}",
                self.device.name,
                self.choose_file_name(PRIVATE_PATH_COUNT)
            )
        };
        self.write_path(path)
    }

    fn write_path(&mut self, path: String) -> Result<()> {
        let version = self.stage_version(path)?;
        self.install_version(version)
    }

    fn install_version(&self, version: Version) -> Result<()> {
        let path = version.0.clone();
        if self.fleet.uses_daemons {
            return swap_version(self.device, &version);
        }
        self.record_edit(&path, Some(version.clone()))?;
        let target = self.device.directory.join(path);
        fs::create_dir_all(target.parent().unwrap_or(&self.device.directory))?;
        Ok(fs::rename(
            self.device.directory.with_extension("staged"),
            target,
        )?)
    }

    /// Swaps a new version into a shared path while `sync` runs. The swap reveals exactly what it replaced.
    fn write_file_during_sync(&mut self) -> Result<()> {
        let path = self.choose_shared_path();
        let version = self.stage_version(path)?;
        let device = self.device;
        let delay = self
            .durations
            .get("sync")
            .map_or(Duration::ZERO, |duration| {
                duration.mul_f64(self.rng.random())
            });
        let swap_file = || {
            thread::sleep(delay);
            swap_version(device, &version)
        };
        thread::scope(|scope| {
            let writer = scope.spawn(swap_file);
            self.run_with_signal(&["sync", "--timeout", "3"], "")?;
            writer
                .join()
                .map_err(|_| anyhow!("the writer thread panicked"))?
        })?;
        // The sync may have committed before the edit, which is then not flushed.
        device.recorder.append_event(Event::Edit {
            node: device.name.clone(),
            path: version.0.clone(),
            version: Some(version),
            replaced: None,
        })?;
        self.run_command(&["status"], "").map(drop)
    }

    fn choose_shared_path(&mut self) -> String {
        format!(
            "{SHARED_DIRECTORY}/{}",
            self.choose_file_name(SHARED_PATH_COUNT)
        )
    }

    fn choose_file_name(&mut self, name_count: usize) -> String {
        let index = self.rng.random_range(0..name_count);
        let extension = if self.load.orders_transfers && matches!(index, 2 | 3) {
            PHOTOGRAPH_EXTENSION
        } else if self.load.is_field_use && index > 0 {
            DELTA_EXTENSION
        } else {
            "bin"
        };
        format!("{MARKER}-{index}.{extension}")
    }

    /// Deletes a file, and prefers conflict copies so that their number stays bounded.
    fn delete_file(&mut self) -> Result<()> {
        let mut paths = self.device.list_paths()?;
        let is_copy = self.rng.random_bool(0.7);
        paths.retain(|path| {
            path.contains(".conflict-") == is_copy
                && !path.contains("/applied/")
                && !path.starts_with(ARCHIVE_DIRECTORY)
        });
        let path_count = if is_copy { 3 } else { 1 };
        for _ in 0..paths.len().min(path_count) {
            let path = paths.swap_remove(self.rng.random_range(0..paths.len()));
            if self.fleet.uses_daemons {
                move_file_out(self.device, &path)?;
            } else {
                self.record_edit(&path, None)?;
                fs::remove_file(self.device.directory.join(path))?;
            }
        }
        self.run_command(&["commit", "--allow-mass-deletion"], "")
            .map(drop)
    }

    fn record_edit(&self, path: &str, version: Option<Version>) -> Result<()> {
        let replaced = fs::read(self.device.directory.join(path))
            .ok()
            .map(|bytes| identify_content(&bytes));
        self.device.recorder.append_event(Event::Edit {
            node: self.device.name.clone(),
            path: path.to_owned(),
            version,
            replaced,
        })
    }

    fn apply_version(&mut self) -> Result<()> {
        let path = format!(
            "{}/applied/{}",
            self.device.name,
            self.choose_file_name(PRIVATE_PATH_COUNT)
        );
        let input = json!({"path": path, "file": self.device.directory.with_extension("staged")});
        let version = self.stage_version(path)?;
        self.device.recorder.append_event(Event::Apply {
            node: self.device.name.clone(),
            version,
        })?;
        self.run_command(&["apply"], &input.to_string()).map(drop)
    }
}
