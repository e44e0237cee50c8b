//! The record: one JSON object per line for each request, answer and fault.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::checker::Checker;

/// The node name of the relay.
pub const RELAY: &str = "relay";
/// The node name of the relay that mirrors [`RELAY`].
pub const MIRROR: &str = "mirror";
/// The node name of a member with a new home, which has cloned from the relay alone.
pub const OBSERVER: &str = "observer";

/// A path and a size. No size is used twice for one path, so the pair identifies one write.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub String, pub usize);

/// The result of comparing bytes with the generated content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    /// Exactly the bytes of this version.
    Valid(Version),
    /// Partial or altered bytes.
    Invalid { size: usize },
}

/// How a process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    /// It exited with this status.
    Status(i32),
    /// An injected SIGKILL ended it.
    Killed,
    /// A signal that was not injected ended it.
    Crashed,
    /// It exceeded the command timeout.
    TimedOut,
}

/// What carries the operations and content of a convergence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    /// Two syncs of each device with the relay.
    Relay,
    /// Two syncs of each device with one of them.
    Direct,
    /// Two exchanges of bundles.
    Bundle,
    /// The daemons, with no command that commits or syncs.
    Daemon,
}

/// A command's parsed output. Operation ids are shortened to 16 digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// No output that a check uses.
    None,
    /// The output of `commit`.
    Commit {
        operation_ids: Vec<String>,
        skipped_count: usize,
    },
    /// The output of `status`.
    Status {
        operation_count: usize,
        operations_not_held: usize,
        blocks_not_held: usize,
        is_clean: bool,
        #[serde(default)]
        is_safe: bool,
    },
    /// The output of `log`: the versions that each operation wrote.
    Log(BTreeMap<String, Vec<Version>>),
    /// The output of `ls`: each listed path and size, and whether its state is `complete`.
    Listing(Vec<(Version, bool)>),
    /// The output of `cat`, unless it was empty and the command failed.
    Content(Content),
    /// The output of `preview`: the colour of its centre, if it is a JPEG.
    Preview(Option<[u8; 3]>),
    /// The BLAKE3 hash of the output of `export-history`.
    History(String),
}

/// The bytes of an upload or a download.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Payload {
    /// A file that does not merge.
    File(Content),
    /// The names of a table's rows, unless it is damaged.
    Table(Option<Vec<String>>),
}

/// What a client has asked of a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// `GET`, with the body of a complete answer that has status 200.
    Download(Option<Payload>),
    /// `PUT`. Unless `is_edited`, the gateway has sent or acknowledged those bytes before.
    Upload { payload: Payload, is_edited: bool },
    /// `DELETE`.
    Deletion,
}

/// One line of the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The set-up is complete.
    Ready { repository_url: String },
    /// The load starts again after all processes were killed; unsynced writes may be lost.
    PowerLoss,
    /// `node` has lost power, and no process runs on it.
    NodePowerLoss { node: String },
    /// Writes and flushes of `node` may fail until its next power loss.
    DiskError { node: String },
    /// `path` in the working directory is about to get `version`, or to be deleted.
    Edit {
        node: String,
        path: String,
        version: Option<Version>,
        replaced: Option<Content>,
    },
    /// `version` is about to be passed to `apply`, on a path that only `node` writes.
    Apply { node: String, version: Version },
    /// All of `payload`, or a deletion, is about to reach `node` from a client or the office, which has seen `replaced`.
    ClientChange {
        node: String,
        payload: Option<Payload>,
        replaced: Vec<Version>,
    },
    /// A request to the gateway of `node` ended. It has no `status` if the answer was absent or incomplete.
    ClientResponse {
        client: String,
        node: String,
        path: String,
        request: Request,
        status: Option<u16>,
        outcome: Option<String>,
        error: Option<String>,
    },
    /// Every client has uploaded all its files while no fault was injected.
    ClientsFinished,
    /// A working file has the new row `name`.
    RowAdded { path: String, name: String },
    /// The rows of each table in the directory of the converged `node`, unless that table is damaged.
    TablesAudited {
        node: String,
        tables: BTreeMap<String, Option<Vec<String>>>,
    },
    /// A command ended.
    Command {
        node: String,
        arguments: Vec<String>,
        exit: Exit,
        answer: Answer,
        stderr: String,
    },
    /// A relay, mirror, daemon or `serve` process ended.
    ServerExit {
        node: String,
        exit: Exit,
        stderr: String,
    },
    /// A process received SIGSTOP, and later SIGCONT.
    Pause { node: String },
    /// The files of a working directory.
    Directory {
        node: String,
        files: BTreeMap<String, Content>,
    },
    /// The result of reading a saved version from the history of `node`.
    ReadBack {
        node: String,
        version: Version,
        content: Option<Content>,
    },
    /// The observer has a new home.
    RelayAuditStarted,
    /// The observer's clone, `log`, `ls` and directory have been recorded.
    RelayAudited,
    /// The observer must have every file that `node` lists: because the devices have refilled the wiped relay,
    /// or, if `is_mirrored`, because one relay has filled the other.
    SupplyAudited { node: String, is_mirrored: bool },
    /// `admin` has removed `node` after its last recorded `log`, and every other member has received that.
    Removed { node: String, admin: String },
    /// `node` is about to be added again.
    Readmitted { node: String },
    /// `node` wrote `versions` while a rule held them, and has since synced only with the relay. Its `status`
    /// and the observer's clone have been recorded.
    HoldAudited {
        node: String,
        versions: Vec<Version>,
    },
    /// The admin is about to purge `path`, which nobody writes again.
    Purge { path: String },
    /// The files of `node` that contain samples of the blocks of purged versions, although it has had the time to erase them.
    PurgeScanned { node: String, matches: Vec<String> },
    /// The files of a relay, or the bundles, that contain cleartext.
    RelayScanned { matches: Vec<String> },
    /// The relay's data was rolled back or wiped.
    RelayReset { is_wiped: bool },
    /// The relay withholds and corrupts from now on, or has become honest again.
    RelayLies { is_lying: bool },
    /// The stopped relay has kept only its bucket and its identity. If `is_flushed`, `relay flush` had succeeded.
    MachineLost { is_flushed: bool },
    /// The stopped `node` runs the current program from now on.
    Upgraded { node: String },
    /// So far, `fault_count` requests to the bucket have met an injected fault. None does until the next period of load.
    BucketRecovered { fault_count: usize },
    /// A stopped device was copied: a backup, a restore or a clone.
    Copy {
        source: String,
        target: String,
        is_home_only: bool,
    },
    /// A bit was flipped in a stopped store.
    BitFlip {
        node: String,
        file: String,
        offset: usize,
    },
    /// The repair of `node` has run.
    Repaired { node: String },
    /// The exchanges that `route` allows have run, and each node's state has been recorded.
    Converged {
        nodes: Vec<String>,
        route: Route,
        last_exits: Vec<Exit>,
    },
}

/// Appends events to a record file and passes them to a checker.
pub struct Recorder(Mutex<(File, Checker)>);

/// Parses the record at `path`, ignoring a last line that a kill left incomplete.
pub fn read_events(path: &Path) -> Result<Vec<Event>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    bytes
        .split_inclusive(|byte| *byte == b'\n')
        .filter(|line| line.ends_with(b"\n"))
        .map(|line| Ok(serde_json::from_slice(line)?))
        .collect()
}

impl Recorder {
    /// Opens or creates the record at `path`. A record whose set-up did not complete is emptied.
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let mut checker = Checker::replay(&read_events(path)?);
        let mut length = memchr::memrchr(b'\n', &fs::read(path)?).map_or(0, |index| index + 1);
        if checker.repository_url.is_none() {
            (checker, length) = (Checker::default(), 0);
        }
        file.set_len(length as u64)?;
        Ok(Self(Mutex::new((file, checker))))
    }

    /// Writes `event` as one line and checks it.
    pub fn append_event(&self, event: Event) -> Result<()> {
        let mut line = serde_json::to_vec(&event)?;
        line.push(b'\n');
        let (file, checker) = &mut *self.0.lock();
        file.write_all(&line)?;
        checker.check_event(&event);
        Ok(())
    }

    /// Fails if the record has a violation.
    pub fn ensure_no_violation(&self) -> Result<()> {
        ensure!(
            self.lock_checker().violations.is_empty(),
            "stopped at a violation"
        );
        Ok(())
    }

    /// Locks the checker, which has seen every event so far.
    pub fn lock_checker(&self) -> MappedMutexGuard<'_, Checker> {
        MutexGuard::map(self.0.lock(), |(_, checker)| checker)
    }
}
