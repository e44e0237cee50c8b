//! A relay and its devices: set-up, servers, audits and convergence.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    sync::OnceLock,
    thread,
};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::{
    bucket::Bucket,
    content::{MARKER, find_files_with},
    deployment::Deployment,
    device::Device,
    load::rewrite_truncated_edits,
    process::{COMMAND_TIMEOUT, Process},
    record::{Event, Exit, MIRROR, OBSERVER, RELAY, Recorder, Route},
    storage::Storage,
    table::keep_modification_times,
};

const DEVICE_COUNT: usize = 3;
/// Below the ephemeral range, so that no client takes it during a restart. Devices use the following ports,
/// and the mirror the preceding one.
const RELAY_PORT: usize = 17447;
/// The gateway of the first device. The others use the following ports.
const GATEWAY_PORT: usize = 17480;
/// The `--timeout` of a sync that no fault interrupts.
pub const SYNC_TIMEOUT_SECONDS: &str = "120";
const BUNDLE_DIRECTORY: &str = "bundles";

/// The nodes of one repository, all stored below one directory.
pub struct Fleet<'a> {
    /// The members that write.
    pub devices: Vec<Device<'a>>,
    /// The record of this fleet.
    pub recorder: &'a Recorder,
    /// The directory of all stores and working directories.
    pub root: PathBuf,
    /// The running servers, by node name.
    pub servers: Mutex<BTreeMap<String, Process>>,
    /// Whether a device's server is `daemon` instead of `serve`.
    pub uses_daemons: bool,
    /// Whether each daemon of the current program serves WebDAV.
    pub has_gateways: bool,
    /// The further options of the relay and the mirror.
    pub relay_options: Vec<String>,
    /// Held from the kill of a server under load until it runs again.
    pub restart_lock: Mutex<()>,
    /// While the relay lies, the seed of its next start.
    pub lying_seed: Mutex<Option<u64>>,
    /// The programs and the kind of storage.
    pub deployment: &'a Deployment,
    /// The nodes that still run the earlier release.
    pub old_nodes: BTreeSet<String>,
    /// The object storage of the relay and the mirror.
    pub bucket: Option<Bucket<'a>>,
    relay_url: OnceLock<String>,
}

impl<'a> Fleet<'a> {
    /// Opens the fleet below `data_directory`, and sets it up from nothing unless the record says that it is ready.
    pub fn open(
        deployment: &'a Deployment,
        recorder: &'a Recorder,
        data_directory: &Path,
    ) -> Result<Self> {
        let root = std::path::absolute(data_directory)?.join("gannet-check");
        let is_new = recorder.lock_checker().repository_url.is_none();
        if is_new {
            remove_directory(&root)?;
        }
        let fleet_name = data_directory
            .file_name()
            .unwrap_or_default()
            .to_string_lossy();
        let mut fleet = Self {
            old_nodes: deployment.old_nodes.iter().cloned().collect(),
            bucket: (deployment.s3_server.as_ref())
                .map(|server| Bucket::start(server, fleet_name.into())),
            devices: Vec::new(),
            recorder,
            root,
            servers: Mutex::default(),
            uses_daemons: false,
            has_gateways: false,
            relay_options: Vec::new(),
            restart_lock: Mutex::default(),
            lying_seed: Mutex::default(),
            relay_url: OnceLock::new(),
            deployment,
        };
        fleet.devices = (0..DEVICE_COUNT)
            .map(|index| fleet.get_device(&format!("device{index}")))
            .collect::<Result<_>>()?;
        if is_new {
            fleet.create_repository()?;
        }
        Ok(fleet)
    }

    /// Returns the device `name`, which need not exist yet.
    pub fn get_device(&self, name: &str) -> Result<Device<'a>> {
        Ok(Device::new(self, self.get_storage(name)?, name))
    }

    /// Returns the program that `node` runs.
    pub fn get_binary(&self, node: &str) -> &'a Path {
        match &self.deployment.old {
            Some(old) if self.old_nodes.contains(node) => old,
            _ => &self.deployment.current,
        }
    }

    /// Returns the bucket, if the relay or mirror `node` uses one.
    pub fn get_bucket(&self, node: &str) -> Option<&Bucket<'a>> {
        self.bucket
            .as_ref()
            .filter(|_| !self.old_nodes.contains(node))
    }

    /// Lists the files and objects of the relay or mirror `node` that contain one of `needles`.
    pub fn search_relay(&self, node: &str, needles: &[impl AsRef<[u8]>]) -> Result<Vec<String>> {
        let mut matches = find_files_with(&self.get_relay_directory(node)?, needles)?;
        if let Some(bucket) = self.get_bucket(node) {
            matches.extend(find_files_with(
                bucket.download_objects(node)?.path(),
                needles,
            )?);
        }
        Ok(matches)
    }

    /// Returns the storage of `node`.
    pub fn get_storage(&self, node: &str) -> Result<Storage> {
        Storage::open(&self.root, node, self.deployment.has_simulated_disks)
    }

    /// Returns the `--data` of the relay or mirror `node`. Its identity is beside that directory.
    pub fn get_relay_directory(&self, node: &str) -> Result<PathBuf> {
        Ok(self.get_storage(node)?.path.join("store"))
    }

    /// Makes durable what this process has copied, wiped or damaged.
    pub fn sync_storage(&self) -> Result<()> {
        for node in [RELAY, MIRROR] {
            self.get_storage(node)?.sync_all()?;
        }
        self.map_devices(|device| device.storage.sync_all())
            .map(drop)
    }

    /// Kills the server of `node` and cuts the power of its simulated disk. No command may run on it.
    pub fn cut_power(&self, node: &str, rng: &mut ChaCha8Rng) -> Result<()> {
        self.kill_server(node)?;
        let storage = self.get_storage(node)?;
        keep_modification_times(&storage.path, || storage.lose_power(rng))?;
        if let Some(device) = self.devices.iter().find(|device| device.name == node) {
            rewrite_truncated_edits(device)?;
        }
        self.recorder.append_event(Event::NodePowerLoss {
            node: node.to_owned(),
        })
    }

    fn create_repository(&self) -> Result<()> {
        fs::create_dir_all(self.root.join(BUNDLE_DIRECTORY))?;
        let relay_url = self.start_server(RELAY, &[])?;
        let observer = self.get_device(OBSERVER)?;
        for directory in self.root.ancestors().take(3) {
            File::open(directory)?.sync_all()?;
        }
        let (creator, others) = (&self.devices[0], &self.devices[1..]);
        let directory = creator.directory.display().to_string();
        let output =
            creator.run_setup(&["init", &directory, "--relay", &relay_url, "--name", MARKER])?;
        let repository_url = output["url"]
            .as_str()
            .context("init printed no url")?
            .to_owned();
        for member in others.iter().chain([&observer]) {
            creator.run_setup(&[
                "member",
                "add",
                &member.get_key()?,
                "--name",
                &format!("{MARKER}-{}", member.name),
            ])?;
        }
        creator.run_setup(&["sync"])?;
        for member in others {
            member.run_setup(&[
                "clone",
                &repository_url,
                &member.directory.display().to_string(),
            ])?;
        }
        self.recorder
            .append_event(Event::Ready { repository_url })?;
        self.kill_server(RELAY)
    }

    /// Starts the relay, the mirror, or the server of the device `node`, at that node's fixed address, and returns its URL.
    pub fn start_server(&self, node: &str, options: &[&str]) -> Result<String> {
        let index = self.devices.iter().position(|device| device.name == node);
        let mut command = match index {
            Some(index) => self.build_device_server(index)?,
            None => self.build_relay(node)?,
        };
        let port = RELAY_PORT + index.map_or(0, |index| index + 1) - usize::from(node == MIRROR);
        command.arg("--listen").arg(self.format_address(port));
        let mut process = Process::spawn(command.args(options), &[])?;
        let url = process.wait_for_url();
        self.servers.lock().insert(node.to_owned(), process);
        match &url {
            Ok(url) if node == RELAY => drop(self.relay_url.set(url.clone())),
            Ok(_) => {}
            Err(_) => self.kill_server(node)?,
        }
        url
    }

    /// Each fleet has its own loopback address, so that concurrent fleets never reach each other.
    fn format_address(&self, port: usize) -> String {
        let hash = blake3::hash(self.root.as_os_str().as_encoded_bytes());
        let [first, second, third, ..] = hash.as_bytes().map(|byte| byte % 250 + 1);
        format!("127.{first}.{second}.{third}:{port}")
    }

    /// Returns the address of the gateway of the device at `index`.
    pub fn format_gateway_address(&self, index: usize) -> String {
        self.format_address(GATEWAY_PORT + index)
    }

    fn build_device_server(&self, index: usize) -> Result<Command> {
        let device = &self.devices[index];
        let mut command = device.build_command()?;
        match self.uses_daemons {
            true => command.args(["daemon", "--no-discovery", "--no-status-page"]),
            false => command.arg("serve"),
        };
        if self.uses_daemons && self.has_gateways && !device.is_old {
            command.args(["--gateway", &self.format_gateway_address(index)]);
        }
        Ok(command)
    }

    fn build_relay(&self, node: &str) -> Result<Command> {
        let mut command = Command::new(self.get_binary(node));
        if let (RELAY, Some(program), Some(seed)) = (
            node,
            &self.deployment.lying_relay,
            &mut *self.lying_seed.lock(),
        ) {
            *seed = seed.wrapping_add(1);
            command = Command::new(program);
            command.args(["--repository", &self.get_repository_id()?]);
            command.args(["--seed", &seed.to_string()]);
        } else {
            command.arg("relay").args(&self.relay_options);
            if !self.old_nodes.contains(node) {
                command.args(&self.deployment.relay_options);
            }
        }
        self.get_storage(node)?.attach_command(&mut command)?;
        command.arg("--data").arg(self.get_relay_directory(node)?);
        if let Some(bucket) = self.get_bucket(node) {
            bucket.configure_relay(&mut command, node);
        }
        if node == MIRROR {
            let relay_url = self.relay_url.get();
            (command.arg("--mirror")).arg(relay_url.context("the relay has never started")?);
        }
        Ok(command)
    }

    fn get_repository_id(&self) -> Result<String> {
        let repository_url = self.recorder.lock_checker().repository_url.clone();
        (repository_url.as_deref())
            .and_then(|url| Some(url.split(['/', '?']).nth(3)?.to_owned()))
            .context("the record has no repository")
    }

    /// Sends SIGKILL to the server of `node`, if it has one.
    pub fn kill_server(&self, node: &str) -> Result<()> {
        let Some(mut process) = self.servers.lock().remove(node) else {
            return Ok(());
        };
        let exit = process.send_kill()?;
        let stderr = if exit == Exit::Killed {
            String::new()
        } else {
            process.read_stderr()?
        };
        self.recorder.append_event(Event::ServerExit {
            node: node.to_owned(),
            exit,
            stderr,
        })
    }

    /// Sends SIGKILL to every running server.
    pub fn kill_servers(&self) -> Result<()> {
        let nodes: Vec<_> = self.servers.lock().keys().cloned().collect();
        nodes
            .iter()
            .rev()
            .try_for_each(|node| self.kill_server(node))
    }

    /// Deletes the data of the stopped relay or mirror `node`, which keeps its identity.
    pub fn wipe_relay(&self, node: &str) -> Result<()> {
        let directory = self.get_relay_directory(node)?;
        remove_directory(&directory)?;
        fs::create_dir(directory)?;
        if let Some(bucket) = self.get_bucket(node) {
            bucket.wipe_prefix(node)?;
        }
        self.recorder
            .append_event(Event::RelayReset { is_wiped: true })
    }

    /// Returns the path of the bundle that `device` writes.
    pub fn get_bundle_path(&self, device: &Device) -> String {
        self.root
            .join(BUNDLE_DIRECTORY)
            .join(&device.name)
            .display()
            .to_string()
    }

    /// Returns the length of the relay's history log without its preallocated zeros.
    pub fn get_relay_log_length(&self) -> Result<u64> {
        let bytes = fs::read(self.get_relay_directory(RELAY)?.join("history.log"))?;
        Ok(get_data_length(&bytes) as u64)
    }

    /// Runs `action` for all devices concurrently.
    pub fn map_devices<T: Send>(
        &self,
        action: impl Fn(&Device) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        thread::scope(|scope| {
            let threads: Vec<_> = self
                .devices
                .iter()
                .map(|device| scope.spawn(|| action(device)))
                .collect();
            threads
                .into_iter()
                .map(|thread| {
                    thread
                        .join()
                        .map_err(|_| anyhow!("a device thread panicked"))?
                })
                .collect()
        })
    }

    /// Records what each device and the stopped relay have kept, without letting any device push.
    pub fn audit_nodes(&self) -> Result<()> {
        self.map_devices(|device| device.audit_device())?;
        for matches in [
            self.search_relay(RELAY, &[MARKER])?,
            self.search_relay(MIRROR, &[MARKER])?,
            find_files_with(&self.root.join(BUNDLE_DIRECTORY), &[MARKER])?,
        ] {
            self.recorder
                .append_event(Event::RelayScanned { matches })?;
        }
        self.audit_relay()
    }

    /// Records what the stopped relay serves. The record must not meanwhile have a `status`.
    pub fn audit_relay(&self) -> Result<()> {
        self.record_observer(&self.start_server(RELAY, &[])?)?;
        self.kill_server(RELAY)?;
        self.recorder.append_event(Event::RelayAudited)
    }

    /// Records what a member with a new home clones from `server_url`.
    /// Returns its `history_digest` if the clone is complete.
    pub fn record_observer(&self, server_url: &str) -> Result<Option<Value>> {
        let directory = tempfile::tempdir()?;
        let storage = Storage::open(directory.path(), OBSERVER, false)?;
        let observer = Device::new(self, storage, OBSERVER);
        copy_directory(&self.get_device(OBSERVER)?.home, &observer.home)?;
        let repository_id = self.get_repository_id()?;
        let public_url = server_url.split("&token=").next().unwrap_or(server_url);
        self.recorder.append_event(Event::RelayAuditStarted)?;
        let output = observer.run_command(&[
            "clone",
            &public_url.replacen('?', &format!("/{repository_id}?"), 1),
            &observer.directory.display().to_string(),
            "--timeout",
            SYNC_TIMEOUT_SECONDS,
        ])?;
        if output.exit != Exit::Status(1) && observer.directory.exists() {
            observer.record_state()?;
        }
        Ok(match output.exit {
            Exit::Status(0) => Some(observer.run_setup(&["status"])?["history_digest"].take()),
            _ => None,
        })
    }

    /// Runs exactly the syncs of P4, and records the convergence.
    pub fn converge_through_relay(&self) -> Result<()> {
        self.record_convergence(Route::Relay, self.sync_twice()?)
    }

    /// Lets every device push to the relay, then every device sync once. Returns the exits of the latter.
    pub fn sync_twice(&self) -> Result<Vec<Exit>> {
        self.start_server(RELAY, &[])?;
        let run_pass = || {
            self.map_devices(|device| {
                Ok(device
                    .run_command(&["sync", "--timeout", SYNC_TIMEOUT_SECONDS])?
                    .exit)
            })
        };
        run_pass()?;
        let last_exits = run_pass()?;
        self.kill_server(RELAY)?;
        Ok(last_exits)
    }

    /// Runs the same two passes with no relay, against the device at `hub_index`.
    pub fn converge_directly(&self, hub_index: usize) -> Result<()> {
        let hub = &self.devices[hub_index];
        let peer = &self.devices[(hub_index + 1) % self.devices.len()];
        hub.run_command(&["commit"])?;
        let hub_url = self.start_server(&hub.name, &[])?;
        let run_sync = |device: &Device, url: &str| {
            Ok(device
                .run_command(&["sync", url, "--timeout", SYNC_TIMEOUT_SECONDS])?
                .exit)
        };
        let run_pass = || {
            self.map_devices(|device| {
                if device.name == hub.name {
                    Ok(None)
                } else {
                    run_sync(device, &hub_url).map(Some)
                }
            })
        };
        run_pass()?;
        let mut last_exits: Vec<_> = run_pass()?.into_iter().flatten().collect();
        self.kill_server(&hub.name)?;
        // `serve` does not update the working directory; the hub's own next sync does.
        last_exits.push(run_sync(hub, &self.start_server(&peer.name, &[])?)?);
        self.kill_server(&peer.name)?;
        self.record_convergence(Route::Direct, last_exits)
    }

    /// Records every device's state, which must be identical.
    pub fn record_convergence(&self, route: Route, last_exits: Vec<Exit>) -> Result<()> {
        let nodes = self.map_devices(|device| {
            device.record_state()?;
            device.run_command(&["export-history"])?;
            device.run_command(&["status"])?;
            Ok(device.name.clone())
        })?;
        self.recorder.append_event(Event::Converged {
            nodes,
            route,
            last_exits,
        })
    }
}

/// Returns the length of `bytes` without trailing zeros, and at least 1.
pub fn get_data_length(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) + 1
}

/// Removes `directory` if it exists.
pub fn remove_directory(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    Ok(())
}

/// Replaces `target` with a copy of `source` that keeps modes and modification times.
pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    remove_directory(target)?;
    let mut process = Process::spawn(Command::new("cp").arg("-a").args([source, target]), &[])?;
    let exit = process.wait_for_exit(COMMAND_TIMEOUT)?;
    ensure!(
        exit == Some(Exit::Status(0)),
        "cannot copy {}: {}",
        source.display(),
        process.read_stderr()?
    );
    Ok(())
}
