//! The workload file: a fleet, its history, its links and a fault schedule.
//!
//! `docs/benchmarks.md` defines every key.

mod overrides;
mod validate;

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// Why a workload was rejected.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The file could not be read.
    #[error("cannot read workload {path}")]
    Read {
        /// The workload file.
        path: PathBuf,
        /// The I/O error.
        source: std::io::Error,
    },
    /// The text is not TOML, or has an unknown key or a value of the wrong type.
    #[error("invalid workload: {0}")]
    Syntax(#[from] toml::de::Error),
    /// A `--set` argument is malformed or selects nothing.
    #[error("invalid override `{assignment}`: {reason}")]
    Override {
        /// The argument as given.
        assignment: String,
        /// What is wrong with it.
        reason: String,
    },
    /// A value is outside its permitted range.
    #[error("invalid workload: `{key}` is {value}, expected {expected}")]
    OutOfRange {
        /// The key, prefixed with its group or fault.
        key: String,
        /// The value found.
        value: String,
        /// The permitted values.
        expected: String,
    },
}

/// `[min, max]` of a log-uniform integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Range(pub u64, pub u64);

/// `[min, max]` of a uniform real number.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub struct Interval(pub f64, pub f64);

/// A parsed and validated workload. Counts are as written, before `scale` is applied.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// Seeds every draw.
    pub seed: u64,
    /// Multiplies the repository, history operation, device and file counts.
    pub scale: f64,
    /// Maximum length of the measured phase.
    pub run_duration_s: f64,
    /// Cores reserved for the relay.
    pub relay_core_count: usize,
    /// The first hosts of a fleet, which then run only the sites with a LAN whose arrivals end within the run.
    pub lan_host_count: usize,
    /// Relay memory limit, page cache included.
    pub relay_memory_mib: u64,
    /// Capacity of the relay's link in each direction.
    pub relay_bandwidth_kbit_s: f64,
    /// Number of repositories, excluding those that hold a group's files.
    pub repository_count: u64,
    /// Zipf exponent of the repository weights.
    pub repository_skew: f64,
    /// Zipf exponent of device activity.
    pub device_skew: f64,
    /// Operations that the relay holds at time 0.
    pub history_operation_count: u64,
    /// Consecutive history operations by one author in one repository.
    pub history_batch_size: Range,
    /// Payload bytes per operation.
    pub operation_bytes: Range,
    /// The device groups; at least one after parsing.
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
    /// The fault schedule.
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
}

/// A set of devices with one behavior and one link class.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    /// Unique name; `group<index>` if the file gives none.
    pub name: String,
    /// Devices in the group.
    pub device_count: u64,
    /// How many of them are real `gannet` processes.
    pub full_device_count: u64,
    /// Devices that share one link, one window schedule and one repository set.
    pub site_size: u64,
    /// Repositories of each site.
    pub repositories_per_device: Range,
    /// Newest history operations that a site lacks at time 0.
    pub missing_operation_count: Range,
    /// Mean operations that a device commits between syncs.
    pub offline_operation_count: f64,
    /// Rounds of direct sync within a site before time 0.
    pub peer_sync_count: u64,
    /// Start of the first online window.
    pub arrival_s: Interval,
    /// Length of a window; `[0, 0]` if the group never connects.
    pub online_s: Interval,
    /// Time between windows.
    pub offline_s: Interval,
    /// Round-trip time between the site and the relay.
    pub rtt_ms: f64,
    /// `[download, upload]` capacity of the site's link.
    pub bandwidth_kbit_s: [f64; 2],
    /// Drop probability per packet and direction.
    pub loss_fraction: f64,
    /// Files of the whole group.
    pub file_count: u64,
    /// Size of each file.
    pub file_bytes: Range,
    /// Who holds the files at time 0.
    pub file_placement: FilePlacement,
    /// The group whose files this group requests, or empty.
    pub fetch_group: String,
    /// How its full devices sync.
    pub device_mode: DeviceMode,
    /// Whether the devices of a site reach and discover each other inside its windows.
    pub site_lan: bool,
    /// Whether they also do between the windows.
    pub has_permanent_lan: bool,
    /// What a site's uplink passes.
    pub firewall: Firewall,
    /// Documents of each site.
    pub document_count: u64,
    /// Size of each document.
    pub document_bytes: Range,
    /// Mean saves that a device makes between syncs.
    pub edit_count: f64,
    /// Rows or lines of each save.
    pub edit_row_count: Range,
    /// Devices that concurrently edit one further document of each site.
    pub dataset_editor_count: u64,
    /// Mean media files that a device saves between syncs.
    pub media_count: f64,
    /// Size of each photograph.
    pub media_bytes: Range,
    /// Share of the media files that are recordings.
    pub recording_fraction: f64,
    /// Size of each recording.
    pub recording_bytes: Range,
    /// Share of the devices that select others' media.
    pub media_fetch_fraction: f64,
    /// The name of the behavior of the site's link over time.
    pub link_profile: String,
    /// Time that a slow disk adds to each flush.
    pub flush_delay_ms: f64,
    /// Share of the devices that have such a disk.
    pub flush_delay_fraction: f64,
    /// Whether a full device checks out its weighted repositories.
    pub has_working_directories: bool,
    /// The most history operations, each of which adds a file, in the repositories that it checks out.
    pub max_checkout_file_count: u64,
}

/// How a full device syncs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceMode {
    /// `gannet sync` starts when a window opens.
    Sync,
    /// `gannet daemon` runs throughout, and is not told of windows.
    Daemon,
}

/// What a site's uplink passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Firewall {
    /// Everything.
    Open,
    /// No UDP.
    TcpOnly,
    /// Only CONNECT to port 443, through a proxy at the site.
    HttpsProxy,
}

/// Who holds a group's files at time 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FilePlacement {
    /// Only the author has the operation and the blocks.
    Author,
    /// Only the relay has the blocks.
    Relay,
    /// Every device of the group has the blocks.
    AllPeers,
    /// The author and the next two devices have the blocks.
    ThreePeers,
}

/// One entry of the fault schedule.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// Start time.
    pub at_s: f64,
    /// Downtime, or length of the effect.
    pub duration_s: f64,
    /// Group to select from; empty for every connecting group.
    pub target_group: String,
    /// Share of the items that the kind selects, or a probability.
    pub fraction: f64,
}

/// The kinds of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL of the relay, then a restart on the same data.
    RelayKill,
    /// SIGKILL of the relay, then a restart on a snapshot from setup.
    RelayRollback,
    /// SIGKILL of the relay, then a restart with no data.
    RelayWipe,
    /// The relay acknowledges pushes but serves only what it held before.
    RelayWithhold,
    /// The relay flips bits in operations and blocks that it sends.
    RelayCorrupt,
    /// SIGKILL of devices, then a restart on the same data.
    DeviceKill,
    /// SIGKILL of devices, then a restart on a backup from setup.
    DeviceRestore,
    /// Devices flip one bit in every block that they serve.
    PeerCorrupt,
    /// Site links drop every packet.
    LinkCut,
}

impl Workload {
    /// Reads the file at `path` and applies `assignments`, as [`Workload::parse`] does.
    pub fn load(path: &Path, assignments: &[String]) -> Result<Self, WorkloadError> {
        let text = std::fs::read_to_string(path).map_err(|source| WorkloadError::Read {
            path: path.to_owned(),
            source,
        })?;
        Self::parse(&text, assignments)
    }

    /// Parses `text`, applies each `KEY=VALUE` of `assignments` in order, and validates the result.
    pub fn parse(text: &str, assignments: &[String]) -> Result<Self, WorkloadError> {
        let mut workload: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
        workload.add_default_group_and_names();
        for assignment in assignments {
            workload = overrides::apply_assignment(&workload, assignment)?;
            workload.add_default_group_and_names();
        }
        validate::validate_workload(&workload)?;
        Ok(workload)
    }

    /// Returns `count` multiplied by `scale` and rounded; a nonzero count stays at least 1.
    pub fn scale_count(&self, count: u64) -> u64 {
        ((count as f64 * self.scale).round() as u64).max(count.min(1))
    }

    /// Returns the index of the group called `name`.
    pub fn find_group(&self, name: &str) -> Option<usize> {
        self.groups.iter().position(|group| group.name == name)
    }

    /// Returns whether the schedule has a fault of one of `kinds`.
    pub fn has_fault(&self, kinds: &[FaultKind]) -> bool {
        self.faults.iter().any(|fault| kinds.contains(&fault.kind))
    }

    fn add_default_group_and_names(&mut self) {
        if self.groups.is_empty() {
            self.groups.push(Group::default());
        }
        for (index, group) in self.groups.iter_mut().enumerate() {
            if group.name.is_empty() {
                group.name = format!("group{index}");
            }
        }
    }
}

impl Group {
    /// Returns whether the group's devices ever go online.
    pub fn is_connecting(&self) -> bool {
        self.online_s.1 > 0.0
    }

    /// Returns whether each of the group's sites has a document repository.
    pub fn has_documents(&self) -> bool {
        self.document_count > 0 || self.dataset_editor_count > 0 || self.media_count > 0.0
    }
}

/// Returns `kbit_s` as the whole number that the emulator takes.
pub fn round_bandwidth(kbit_s: f64) -> u64 {
    (kbit_s.round() as u64).max(1)
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            scale: 1.0,
            run_duration_s: 60.0,
            relay_core_count: 8,
            lan_host_count: 0,
            relay_memory_mib: 16_384,
            relay_bandwidth_kbit_s: 2_000_000.0,
            repository_count: 10,
            repository_skew: 0.6,
            device_skew: 0.8,
            history_operation_count: 10_000,
            history_batch_size: Range(1, 64),
            operation_bytes: Range(64, 768),
            groups: Vec::new(),
            faults: Vec::new(),
        }
    }
}

impl Default for Group {
    fn default() -> Self {
        Self {
            name: String::new(),
            device_count: 10,
            full_device_count: 10,
            site_size: 1,
            repositories_per_device: Range(2, 10),
            missing_operation_count: Range(0, 0),
            offline_operation_count: 0.0,
            peer_sync_count: 0,
            arrival_s: Interval(0.0, 0.0),
            online_s: Interval(180.0, 180.0),
            offline_s: Interval(86_400.0, 86_400.0),
            rtt_ms: 50.0,
            bandwidth_kbit_s: [20_000.0, 5_000.0],
            loss_fraction: 0.0,
            file_count: 0,
            file_bytes: Range(1_000_000, 1_000_000),
            file_placement: FilePlacement::Author,
            fetch_group: String::new(),
            device_mode: DeviceMode::Sync,
            site_lan: false,
            has_permanent_lan: false,
            firewall: Firewall::Open,
            document_count: 0,
            document_bytes: Range(20_000, 20_000_000),
            edit_count: 0.0,
            edit_row_count: Range(1, 50),
            dataset_editor_count: 0,
            media_count: 0.0,
            media_bytes: Range(400_000, 8_000_000),
            recording_fraction: 0.0,
            recording_bytes: Range(60_000_000, 250_000_000),
            media_fetch_fraction: 1.0,
            link_profile: "steady".to_owned(),
            flush_delay_ms: 0.0,
            flush_delay_fraction: 1.0,
            has_working_directories: false,
            max_checkout_file_count: i64::MAX as u64,
        }
    }
}

impl Default for Fault {
    fn default() -> Self {
        Self {
            kind: FaultKind::LinkCut,
            at_s: 0.0,
            duration_s: 10.0,
            target_group: String::new(),
            fraction: 1.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_error(text: &str, assignments: &[&str]) -> String {
        let assignments: Vec<String> = assignments.iter().map(|text| text.to_string()).collect();
        Workload::parse(text, &assignments).unwrap_err().to_string()
    }

    #[test]
    fn empty_file_has_one_default_group() {
        let workload = Workload::parse("\u{feff}\r\n", &[]).unwrap();
        assert_eq!(workload.groups.len(), 1);
        assert_eq!(workload.groups[0].name, "group0");
        assert_eq!(workload.operation_bytes, Range(64, 768));
    }

    #[test]
    fn invalid_values_are_named() {
        for (text, expected) in [
            ("sede = 1", "unknown field `sede`"),
            ("scale = 0", "`scale` is 0"),
            ("scale = nan", "`scale` is NaN"),
            ("history_batch_size = [0, 4]", "`history_batch_size`"),
            ("[[group]]\nloss_fraction = 1", "group0.loss_fraction"),
            ("[[group]]\nonline_s = [3, 2]", "group0.online_s"),
            ("[[group]]\nfetch_group = 'group0'", "a group with files"),
            ("[[group]]\nname = 'a'\n[[group]]\nname = 'a'", "unique"),
            ("[[group]]\nmedia_bytes = [9, 9]", "group0.media_bytes"),
            ("[[group]]\nlink_profile = 'x'", "group0.link_profile"),
            ("[[fault]]\nkind = 'flood'", "unknown variant `flood`"),
            ("[[fault]]\ntarget_group = 'x'", "fault.0.target_group"),
        ] {
            let message = parse_error(text, &[]);
            assert!(message.contains(expected), "{text}: {message}");
        }
    }

    #[test]
    fn overrides_select_top_level_group_and_fault_keys() {
        let assignments = [
            "scale=0.5",
            "arrival_s=[0, 10]",
            "group.b.rtt_ms=600",
            "group.*.file_placement=relay",
            "fault=[{kind='relay_kill'}]",
            "fault.0.at_s=3",
        ]
        .map(String::from);
        let text = "[[group]]\nname = 'a'\n[[group]]\nname = 'b'";
        let workload = Workload::parse(text, &assignments).unwrap();
        assert_eq!(workload.scale, 0.5);
        assert_eq!(workload.groups[0].arrival_s, Interval(0.0, 10.0));
        assert_eq!(workload.groups[1].file_placement, FilePlacement::Relay);
        assert_eq!(workload.groups[0].rtt_ms, 50.0);
        assert_eq!(workload.groups[1].rtt_ms, 600.0);
        assert_eq!(workload.faults[0].at_s, 3.0);
        assert!(parse_error(text, &["group.c.rtt_ms=1"]).contains("no group"));
        assert!(parse_error(text, &["latency=1"]).contains("unknown key"));
        assert!(parse_error(text, &["scale"]).contains("KEY=VALUE"));
    }

    #[test]
    fn scaled_counts_round_and_stay_nonzero() {
        let workload = Workload::parse("scale = 0.01", &[]).unwrap();
        let scaled = [0, 1, 149, 150].map(|count| workload.scale_count(count));
        assert_eq!(scaled, [0, 1, 1, 2]);
    }
}
