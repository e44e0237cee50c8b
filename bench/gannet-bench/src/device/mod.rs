//! The two kinds of device in a run: real `gannet` processes, and simulated devices in this process.

mod command;
mod daemon;
mod full;
mod holder;
mod simulated;

use std::{
    net::IpAddr,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use anyhow::Result;
use gannet_core::{BlockId, RepositoryId, RepositoryState};
use gannet_transport::url::RemoteUrl;
use parking_lot::Mutex;
use tokio::runtime::Handle;

pub use command::{Attachment, CommandResult, Gannet};
pub use full::{FullDevice, register_repository, write_image};
pub use simulated::SimulatedDevice;

use self::holder::ServedBlocks;
use crate::{
    report::{SourceTraffic, TimeTotals},
    run::Run,
    setup::{Layout, OfflineCommits},
    system::{cores::CoreAssignment, process::Usage},
};

/// What a device reports during a sync.
#[derive(Clone, Debug, PartialEq)]
pub enum SyncEvent {
    /// It has accounted for its time.
    Account(TimeAccount),
    /// It has reached a stage that ends no measured time. The value is the event's name.
    Stage(String),
    /// Its own operations are acknowledged as durable.
    Pushed,
    /// The operations of all its repositories are exchanged, durable and visible.
    Synced,
    /// The sync is over, with an error unless operations and content are complete.
    Ended(Option<String>),
}

/// Where the time of a sync has gone since its start.
#[derive(Clone, Debug, PartialEq)]
pub struct TimeAccount {
    /// Differs from that of the sync before.
    pub sync_id: u64,
    /// How long ago the accounted time ended.
    pub age: Duration,
    /// The time by cause.
    pub time_ms: TimeTotals,
}

/// Receives the events of one sync, on any thread.
pub type EventSink = Arc<dyn Fn(SyncEvent) + Send + Sync>;

/// The settings of one sync.
#[derive(Clone, Copy, Debug)]
pub struct SyncRequest {
    /// How long the device keeps trying.
    pub timeout: Duration,
    /// Whether to leave file content out.
    pub is_operations_only: bool,
}

/// The remotes of one repository of a device.
#[derive(Clone, Debug)]
pub struct RepositoryRemotes {
    /// The repository.
    pub repository: RepositoryId,
    /// Its relay, and that relay's mirror.
    pub relays: Vec<RemoteUrl>,
    /// Whether the relays exchange no blocks of it.
    pub is_relay_operations_only: bool,
    /// The devices that may hold its files.
    pub peers: Vec<RemoteUrl>,
    /// Whether it is a group's file repository.
    pub has_files: bool,
    /// Whether the device requests its files.
    pub is_fetched: bool,
    /// A full device's working directory, if it is a document repository.
    pub document_directory: Option<PathBuf>,
    /// Whether the device fetches the others' media there.
    pub is_selecting_media: bool,
    /// A full device's working directory, if it is a weighted repository that is checked out.
    pub checkout_directory: Option<PathBuf>,
}

/// What the generator can do to a device.
pub trait FleetDevice: Send {
    /// Starts to serve peers, now and after each restart, and returns the port.
    fn start_serving(&mut self) -> Result<u16>;

    /// Sets the remotes of each of the device's repositories.
    fn configure_remotes(&mut self, remotes: Vec<RepositoryRemotes>) -> Result<()>;

    /// Returns the durable state of each of its repositories.
    fn read_states(&self, run: &Run) -> Result<Vec<Arc<RepositoryState>>>;

    /// Commits operations, and records them in the ledgers before anyone can see them.
    fn commit_operations(&mut self, run: &Run, commits: &OfflineCommits) -> Result<()>;

    /// Commits the saved files `names`, records the operations in their ledger, and returns each file's root.
    fn commit_files(
        &self,
        _run: &Run,
        repository_index: usize,
        _names: &[String],
    ) -> Result<Vec<Option<BlockId>>> {
        anyhow::bail!("the device has no working directory of repository {repository_index}")
    }

    /// Returns whether the device has stored a relay's acknowledgement of `root`.
    fn is_acknowledged(&self, _repository: &RepositoryId, _root: &BlockId) -> Result<bool> {
        Ok(false)
    }

    /// Syncs the working directories of documents and of weighted repositories, and returns the errors.
    fn sync_directories(&self) -> Result<Vec<(RepositoryId, String)>> {
        Ok(Vec::new())
    }

    /// Starts a sync of all repositories on new connections. No other sync is running.
    fn start_sync(&mut self, request: SyncRequest, events: EventSink) -> Result<()>;

    /// Ends the running sync at once, if there is one.
    fn stop_sync(&mut self);

    /// Kills (`false`) or starts the device's daemon and server, if it has them.
    fn set_running(&mut self, is_running: bool) -> Result<()>;

    /// Replaces the data of a killed device by its backup.
    fn restore_backup(&mut self) -> Result<()>;

    /// Makes the device flip a bit in every block that it serves, or stop doing so.
    fn set_corrupting(&mut self, is_corrupting: bool) -> Result<()>;

    /// Rechecks everything that the device stores, and returns what is wrong.
    fn verify_storage(&self) -> Result<Option<String>>;

    /// Returns the end of what the device has printed, and then its status.
    fn read_log(&self) -> String {
        String::new()
    }

    /// Returns the hash of the canonical history of `repository`, if the device can export it.
    fn hash_export(&self, repository: &RepositoryId) -> Result<Option<String>>;
}

/// What the devices of one host share.
pub struct Environment {
    runtime: Handle,
    gannet_path: PathBuf,
    layout: Layout,
    cores: CoreAssignment,
    listen_address: IpAddr,
    full_device_count: AtomicU64,
    /// The resources of the syncs and daemons that have ended.
    usage: Mutex<Usage>,
    served_blocks: Arc<ServedBlocks>,
}

impl Environment {
    /// Creates the environment of devices whose servers listen on `listen_address`.
    pub fn new(
        runtime: Handle,
        gannet_path: PathBuf,
        layout: Layout,
        cores: CoreAssignment,
        listen_address: IpAddr,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            gannet_path,
            layout,
            cores,
            listen_address,
            full_device_count: AtomicU64::new(0),
            usage: Mutex::default(),
            served_blocks: Arc::default(),
        })
    }

    /// Returns the cores outside the relay.
    pub fn get_cores(&self) -> &[usize] {
        &self.cores.other_cores
    }

    /// Returns the highest resident set size that a full device's sync has reached.
    pub fn get_peak_rss_bytes(&self) -> u64 {
        self.usage.lock().peak_rss_bytes
    }

    /// Returns the CPU time of the full devices' syncs and daemons that have ended.
    pub fn get_cpu_seconds(&self) -> f64 {
        self.usage.lock().cpu_s
    }

    /// Returns what each holder in this process has served.
    pub fn list_sources(&self) -> Vec<SourceTraffic> {
        self.served_blocks.list_sources()
    }
}
