//! A full device: the real product with its own home.
//!
//! Syncs and serving are `gannet` processes. The generator opens the home to commit and to read states:
//! briefly, or for as long as a daemon has it open too.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use gannet::{
    Author, Device, DeviceSecret, RemoteConfig, Repository, RepositoryConfig, TreePath,
    workdir::Workdir,
};
use gannet_core::{BlockId, History, RepositoryId, RepositoryState, Write};
use gannet_faults::Storage;
use parking_lot::Mutex;

use super::{
    Attachment, Environment, EventSink, FleetDevice, Gannet, RepositoryRemotes, SyncEvent,
    SyncRequest, command::parse_account, daemon::Daemon, holder::HolderServer,
};
use crate::{
    history::RepositoryLedger,
    plan::MEDIA_DIRECTORY,
    run::Run,
    setup::{DeviceImage, OfflineCommits},
    system::{
        files::{copy_directory, remove_directory},
        process::Process,
        server::Server,
    },
};

/// How long a document's commit is retried.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// The part of a device's log that a record keeps.
const KEPT_LOG_BYTES: usize = 128 << 10;

/// A device whose syncs are real processes.
pub struct FullDevice {
    environment: Arc<Environment>,
    index: usize,
    gannet: Gannet,
    secret: DeviceSecret,
    authors: Vec<Author>,
    backup_authors: Vec<Author>,
    remotes: Vec<RepositoryRemotes>,
    sync_process: Option<Arc<Mutex<Process>>>,
    /// The port on which it serves peers, once it does.
    serving_port: Option<u16>,
    /// Whether it serves from this process, because the product cannot be made to corrupt blocks.
    is_corruptible: bool,
    is_corrupting: bool,
    server_process: Option<Server>,
    corruptible_server: Option<HolderServer>,
    is_daemon: bool,
    daemon: Option<Daemon>,
}

impl FullDevice {
    /// Creates the device whose home holds `image`.
    pub fn new(
        environment: Arc<Environment>,
        image: DeviceImage,
        attachment: Attachment,
        is_daemon: bool,
        is_corruptible: bool,
    ) -> Self {
        let ordinal = environment
            .full_device_count
            .fetch_add(1, Ordering::Relaxed) as usize;
        Self {
            index: image.device_index,
            gannet: Gannet {
                path: environment.gannet_path.clone(),
                home: environment.layout.get_home(image.device_index),
                cores: environment.cores.select_device_cores(ordinal),
                attachment,
            },
            environment,
            secret: image.secret,
            authors: image.authors,
            backup_authors: image.backup.map_or_else(Vec::new, |backup| backup.authors),
            remotes: Vec::new(),
            sync_process: None,
            serving_port: None,
            is_corruptible,
            is_corrupting: false,
            server_process: None,
            corruptible_server: None,
            is_daemon,
            daemon: None,
        }
    }

    fn open_device(&self) -> Result<Device> {
        match &self.daemon {
            Some(daemon) => Ok(daemon.device.clone()),
            None => Ok(Device::open(&self.gannet.home)?),
        }
    }

    fn get_log_path(&self) -> PathBuf {
        (self.environment.layout).get_log_path(&format!("daemon-{}", self.index))
    }

    /// Runs `command` for `repository`, and returns its error.
    fn run_command(&self, command: &str, repository: &RepositoryId) -> Result<Option<String>> {
        let command = self
            .gannet
            .remove_flush_delay()
            .start_command(&[command, "--repository", &repository.to_string()], &[])?;
        Ok(command
            .wait_for_result(&mut std::io::sink(), |_| {})?
            .describe_error())
    }

    fn start_server(&mut self, port: u16) -> Result<u16> {
        let environment = &self.environment;
        if self.is_corruptible {
            let device = self.open_device()?;
            let storage = Storage {
                history: Arc::new(device.as_local().get_store()?.clone()),
                blocks: Arc::new(device.as_local().get_block_store()?.clone()),
            };
            let server = HolderServer::start(environment, self.index, &self.secret, storage, port)?;
            server.set_corrupting(self.is_corrupting);
            return Ok(self.corruptible_server.insert(server).get_port());
        }
        let address = SocketAddr::new(environment.listen_address, port).to_string();
        let mut command = self.gannet.create_command(&["serve", "--listen", &address]);
        let server = Server::start(
            &mut command,
            &self.gannet.cores,
            &environment
                .layout
                .get_log_path(&format!("device-{}", self.index)),
        )?;
        Ok(self.server_process.insert(server).url.port)
    }
}

impl FleetDevice for FullDevice {
    fn start_serving(&mut self) -> Result<u16> {
        let port = self.start_server(0)?;
        Ok(*self.serving_port.insert(port))
    }

    fn configure_remotes(&mut self, remotes: Vec<RepositoryRemotes>) -> Result<()> {
        let device = self.open_device()?;
        for entry in &remotes {
            let repository = register_repository(&device, entry.repository)?;
            let working_directory = entry
                .is_fetched
                .then(|| self.environment.layout.get_working_directory(self.index))
                .or(entry.document_directory.clone())
                .or(entry.checkout_directory.clone());
            let relays = entry.relays.iter().map(|url| RemoteConfig {
                operations_only: entry.is_relay_operations_only,
                ..RemoteConfig::new(url)
            });
            let configs = relays
                .chain(entry.peers.iter().map(RemoteConfig::new))
                .collect();
            repository.update_config(|config| {
                *config = RepositoryConfig {
                    is_paused: false,
                    defers_content: false,
                    name: String::new(),
                    working_directory: working_directory.clone(),
                    remotes: configs,
                    unchecked_relays: Default::default(),
                };
                Ok(())
            })?;
            if self.environment.layout.is_resumed() {
                continue;
            }
            if let Some(directory) = working_directory {
                remove_directory(&directory)?;
                std::fs::create_dir_all(&directory)?;
                let workdir = Workdir::create(&repository, &directory)?;
                if entry.checkout_directory.is_some() {
                    workdir.checkout(None)?.check()?;
                } else if entry.document_directory.is_some() && !entry.is_selecting_media {
                    repository
                        .manage_files()
                        .unpin(&format!("/{MEDIA_DIRECTORY}/"))?;
                }
            } else if entry.has_files {
                repository.manage_files().unpin("*")?;
            }
        }
        self.remotes = remotes;
        Ok(())
    }

    fn read_states(&self, run: &Run) -> Result<Vec<Arc<RepositoryState>>> {
        let device = self.open_device()?;
        let store = device.as_local().get_store()?;
        let read_state = |membership: &crate::plan::SiteMembership| {
            let ledger = run.get_ledger(membership.repository_index);
            let state = store.get_state_or_empty(&ledger.get_archive().get_repository())?;
            if run.has_other_hosts() {
                record_foreign_operations(ledger, store, &state)?;
            }
            Ok(state)
        };
        run.plan
            .get_site(self.index)
            .memberships
            .iter()
            .map(read_state)
            .collect()
    }

    fn commit_operations(&mut self, run: &Run, commits: &OfflineCommits) -> Result<()> {
        let device = self.open_device()?;
        for (&offset, numbers) in commits {
            let ledger =
                run.get_ledger(run.plan.get_site(self.index).memberships[offset].repository_index);
            let (author, store) = (&mut self.authors[offset], device.as_local().get_store()?);
            let segments = ledger.commit_payloads(self.index, author, store, numbers)?;
            // Unlike the store's `append`, this notifies a daemon.
            register_repository(&device, author.get_repository())?
                .as_local()
                .append_segments(segments)?;
            let repository = complete_commit(&device, author)?;
            // A user's commit starts from the working directory, so the next sync has none of it to write.
            if self.remotes[offset].checkout_directory.is_some() {
                let workdir = Workdir::open_configured(&repository)?;
                workdir
                    .context("the working directory is not configured")?
                    .checkout(None)?;
            }
        }
        Ok(())
    }

    fn commit_files(
        &self,
        run: &Run,
        repository_index: usize,
        names: &[String],
    ) -> Result<Vec<Option<BlockId>>> {
        let ledger = run.get_ledger(repository_index);
        let id = ledger.get_archive().get_repository();
        // A child that another thread is starting has a copy of the file's descriptor, which defers the commit.
        let start = Instant::now();
        while let Some(error) = self.run_command("commit", &id)? {
            anyhow::ensure!(
                start.elapsed() < COMMIT_TIMEOUT,
                "device {} cannot commit {names:?}: {error}",
                self.index
            );
        }
        let device = self.open_device()?;
        let store = device.as_local().get_store()?;
        record_foreign_operations(ledger, store, &*store.get_state_or_empty(&id)?)?;
        let tree = register_repository(&device, id)?.get_tree()?;
        let get_root = |name: &String| {
            let entry = tree.get_file(&TreePath::new(name)?)?;
            Ok(entry
                .with_context(|| format!("{name} was not committed"))?
                .content
                .get_root())
        };
        names.iter().map(get_root).collect()
    }

    fn is_acknowledged(&self, repository: &RepositoryId, root: &BlockId) -> Result<bool> {
        let device = self.open_device()?;
        let holders = device
            .as_local()
            .get_block_store()?
            .list_holders(repository, root)?;
        let mut relays = self.remotes.iter().flat_map(|entry| &entry.relays);
        Ok(relays.any(|url| holders.contains(&url.pin)))
    }

    fn sync_directories(&self) -> Result<Vec<(RepositoryId, String)>> {
        let mut errors = Vec::new();
        for entry in &self.remotes {
            if entry.document_directory.is_some() || entry.checkout_directory.is_some() {
                let error = self.run_command("sync", &entry.repository)?;
                errors.extend(error.map(|error| (entry.repository, error)));
            }
        }
        Ok(errors)
    }

    fn start_sync(&mut self, request: SyncRequest, events: EventSink) -> Result<()> {
        if let Some(daemon) = &self.daemon {
            daemon.set_event_sink(events);
            return Ok(());
        }
        let timeout = format!(
            "{:.3}",
            request.timeout.as_secs_f64().clamp(0.001, 604_800.0)
        );
        let mut arguments = vec![
            "sync",
            "--all",
            "--json",
            "--events",
            "--wait",
            "--timeout",
            &timeout,
        ];
        arguments.extend(request.is_operations_only.then_some("--no-content"));
        // Only verification leaves out content.
        let command = match request.is_operations_only {
            true => self
                .gannet
                .remove_flush_delay()
                .start_command(&arguments, &[])?,
            false => self.gannet.start_command(&arguments, &[])?,
        };
        self.sync_process = Some(command.get_process());
        let environment = self.environment.clone();
        std::thread::spawn(move || {
            let mut output = Vec::new();
            let error = match command.wait_for_result(&mut output, &*events) {
                Ok(result) => {
                    let object: serde_json::Value =
                        serde_json::from_slice(&output).unwrap_or_default();
                    parse_account(&object["time_shares"])
                        .into_iter()
                        .for_each(&*events);
                    environment.usage.lock().add_usage(result.usage);
                    result.describe_error()
                }
                Err(error) => Some(error.to_string()),
            };
            events(SyncEvent::Ended(error));
        });
        Ok(())
    }

    fn stop_sync(&mut self) {
        if let Some(process) = self.sync_process.take() {
            // An error means that the process is already gone.
            let _ = process.lock().kill_and_wait();
        }
    }

    fn set_running(&mut self, is_running: bool) -> Result<()> {
        (self.server_process, self.corruptible_server) = (None, None);
        if let Some(mut daemon) = self.daemon.take() {
            let (usage, _) = daemon.process.kill_and_wait()?;
            self.environment.usage.lock().add_usage(usage);
        }
        if is_running && self.is_daemon {
            self.daemon = Some(Daemon::start(&self.gannet, &self.get_log_path())?);
        }
        if let Some(port) = self.serving_port.filter(|_| is_running) {
            self.start_server(port)?;
        }
        Ok(())
    }

    fn restore_backup(&mut self) -> Result<()> {
        remove_directory(&self.gannet.home)?;
        copy_directory(
            &self.environment.layout.get_backup_directory(self.index),
            &self.gannet.home,
        )?;
        self.authors = self.backup_authors.clone();
        self.configure_remotes(self.remotes.clone())
    }

    fn set_corrupting(&mut self, is_corrupting: bool) -> Result<()> {
        self.is_corrupting = is_corrupting;
        if let Some(server) = &self.corruptible_server {
            server.set_corrupting(is_corrupting);
        }
        Ok(())
    }

    fn verify_storage(&self) -> Result<Option<String>> {
        if self.authors.is_empty() {
            return Ok(None);
        }
        let command = self
            .gannet
            .remove_flush_delay()
            .start_command(&["verify"], &[])?;
        Ok(command
            .wait_for_result(&mut std::io::sink(), |_| {})?
            .describe_error())
    }

    fn read_log(&self) -> String {
        let mut log = std::fs::read(self.get_log_path()).unwrap_or_default();
        log.drain(..log.len().saturating_sub(KEPT_LOG_BYTES));
        for entry in &self.remotes {
            let id = entry.repository.to_string();
            let arguments = ["status", "--json", "--repository", &id];
            let command = (self.gannet.remove_flush_delay()).start_command(&arguments, &[]);
            // The log is of use without the status too.
            let _ = command.map(|command| command.wait_for_result(&mut log, |_| {}));
        }
        String::from_utf8_lossy(&log).into_owned()
    }

    fn hash_export(&self, repository: &RepositoryId) -> Result<Option<String>> {
        let hash = self.gannet.remove_flush_delay().hash_output(&[
            "export-history",
            "--repository",
            &repository.to_string(),
        ])?;
        Ok(Some(hash.to_string()))
    }
}

impl Drop for FullDevice {
    fn drop(&mut self) {
        self.stop_sync();
    }
}

/// Returns the repository `id` of `device`, after registering it as a bare repository if it is not.
pub fn register_repository(device: &Device, id: RepositoryId) -> Result<Repository> {
    match device.get_repository(&id)? {
        Some(repository) => Ok(repository),
        None => Ok(device.join_repository(id, RepositoryConfig::default())?),
    }
}

/// Applies `writes` to the home that holds the history prefix of `image`, and builds its trees.
pub fn write_image(home: &Path, image: &DeviceImage, writes: Vec<Write>) -> Result<()> {
    let device = Device::open(home)?;
    device.as_local().get_store()?.load(writes)?;
    // The sync that brought this history would have created it.
    device.as_local().get_block_store()?;
    image
        .authors
        .iter()
        .try_for_each(|author| complete_commit(&device, author).map(drop))
}

/// Leaves the home as its own commit would: with the author's log recorded and the tree up to date.
fn complete_commit(device: &Device, author: &Author) -> Result<Repository> {
    let repository = register_repository(device, author.get_repository())?;
    repository
        .as_local()
        .set_last_written(author.get_last_written())?;
    repository.get_tree()?;
    Ok(repository)
}

/// Adds to `ledger` the operations of `state` that another process wrote.
fn record_foreign_operations(
    ledger: &RepositoryLedger,
    history: &dyn History,
    state: &RepositoryState,
) -> Result<()> {
    for (index, branch) in state
        .iter_branches()
        .filter(|(_, branch)| !ledger.is_known(&branch.tip))
    {
        let mut segments = Vec::new();
        let mut last = Some(branch.tip);
        while let Some(locator) = last.filter(|locator| {
            !ledger.is_known(locator) && locator.sequence >= branch.get_first_sequence()
        }) {
            let entry = history
                .find_entry(&state.get_repository(), index, locator.sequence)?
                .context("the store lacks a segment of its own state")?;
            let segment = history.read_hashed(&state.get_repository(), &entry)?;
            last = match segment.get_segment().origin {
                gannet_core::Origin::After(previous) => Some(previous),
                _ => None,
            };
            segments.push(segment);
        }
        segments
            .iter()
            .rev()
            .for_each(|segment| ledger.record_segment(None, segment));
    }
    Ok(())
}
