//! Runs a workload: setup, the measured phase, the transport baseline and verification.

mod assembly;
mod baseline;
mod checkouts;
mod clock;
mod documents;
pub mod double;
mod faults;
mod files;
mod measure;
mod media;
mod member;
pub mod network;
mod observer;
mod progress;
pub mod relay;
mod resume;
mod site;
mod site_floor;
mod site_network;
mod start_time;
mod tracker;
mod verification;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    path::PathBuf,
    sync::atomic::AtomicUsize,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use rayon::ThreadPoolBuilder;

pub use self::start_time::StartTime;
use self::{
    clock::Clock, documents::DocumentLedger, files::FileWatcher, member::Member, network::Network,
    observer::RelayObserver, progress::ProgressLog, relay::LocalRelay,
};
use crate::{
    device::Environment,
    history::{HistoryShape, RepositoryLedger},
    plan::Plan,
    report::{DeviceTraffic, Item, Progress, Record, Violation},
    setup::{Fleet, Layout, SetupInput, Share, add_block_repository, create_fleet},
    system::{
        cores::{CoreAssignment, run_on_cores},
        gateway::Gateway,
    },
};

/// The most distinct sync errors that a record keeps.
const MAX_SYNC_ERROR_COUNT: usize = 20;
/// The devices per core that sync at once during verification.
const VERIFICATION_SYNCS_PER_CORE: usize = 2;

/// How to run a workload.
pub struct RunOptions {
    /// The run's directory.
    pub layout: Layout,
    /// The `--set` arguments, for the record.
    pub overrides: Vec<String>,
    /// The `gannet` binary.
    pub gannet_path: PathBuf,
    /// The directory of cached setups, if any.
    pub cache_directory: Option<PathBuf>,
    /// Whether to use the byte proxy even where packets can be emulated.
    pub force_proxy: bool,
    /// Whether to leave out the transport baseline.
    pub skip_baseline: bool,
    /// Whether the measured phase ends once every file transfer is complete.
    pub stop_after_files: bool,
    /// The blocks of a further repository on the relay, and whether half of them are released.
    pub extra_blocks: Option<(u64, bool)>,
    /// The delay in milliseconds, and the probability of a fault, of each request to the relay's bucket.
    pub bucket: Option<(u64, f64)>,
    /// This host's part in a run on several hosts; `None` runs everything here.
    pub remote: Option<RemoteOptions>,
}

/// A host's part in a run whose relays are on other hosts.
pub struct RemoteOptions {
    /// The sites to run.
    pub share: Share,
    /// For each relay, its address and then its mirror's.
    pub relay_addresses: Vec<Vec<SocketAddr>>,
    /// Time 0, which all hosts share.
    pub start_time: StartTime,
    /// The time after the measured phase within which every host has pushed.
    pub push_duration: Duration,
}

/// What the threads of a run share.
pub struct Run<'a> {
    /// The plan.
    pub plan: &'a Plan,
    options: &'a RunOptions,
    ledgers: Vec<Option<RepositoryLedger>>,
    site_indexes: BTreeSet<usize>,
    network: Network,
    relay: RelayObserver,
    files: FileWatcher,
    documents: DocumentLedger,
    /// The items of this host's devices that the relay holds.
    held_items: Mutex<BTreeSet<Item>>,
    clock: Clock,
    progress: ProgressLog,
    sync_errors: Mutex<BTreeMap<String, u64>>,
    busy_site_count: AtomicUsize,
}

/// Runs this host's share of `plan` and returns what it measured.
pub fn run_workload(plan: &Plan, options: &RunOptions) -> Result<Record> {
    crate::system::process::raise_open_file_limit()?;
    let share = options
        .remote
        .as_ref()
        .map_or_else(Share::for_one_host, |remote| remote.share.clone());
    let setup_start = Instant::now();
    let input = SetupInput {
        plan,
        share: &share,
        layout: &options.layout,
        shape: HistoryShape::Workload,
        cache_directory: options.cache_directory.clone(),
    };
    // Setup has its own pool, on all cores, so that the global pool never starts on the relay's.
    let fleet = ThreadPoolBuilder::new()
        .build()?
        .install(|| create_fleet(&input))?;
    if let Some((block_count, is_released)) = options.extra_blocks {
        add_block_repository(
            &options.layout.get_relay_directory(),
            block_count,
            is_released,
        )?;
    }
    let mut record = Record {
        workload: plan.workload.clone(),
        overrides: options.overrides.clone(),
        host_index: share.host_index.unwrap_or(0),
        host_count: share.host_count,
        ..Record::default()
    };
    if options.layout.is_resumed() {
        // A host that has lost power during its verification keeps its measurements.
        let earlier = std::fs::read(options.layout.get_record_path()).unwrap_or_default();
        record = serde_json::from_slice(&earlier).unwrap_or(record);
        let progress = Progress::read_file(&options.layout.get_progress_path())?;
        record.resumed_hosts = vec![progress];
    }
    record.conditions.setup_seconds = setup_start.elapsed().as_secs_f64();
    record.conditions.is_setup_cached = fleet.is_cached;

    let cores = CoreAssignment::new(if options.remote.is_some() {
        0
    } else {
        plan.workload.relay_core_count
    })?;
    // The emulator moves its thread to another network namespace, so the phases get a thread of their own.
    let run_phases = || {
        run_on_cores(&cores.other_cores, || {
            run_phases(plan, options, &share, fleet, &cores, &mut record)
        })
    };
    std::thread::scope(|scope| {
        scope
            .spawn(run_phases)
            .join()
            .expect("the phases do not panic")
    })??;
    Ok(record)
}

impl Run<'_> {
    /// Returns the ledger of a repository of this host's relay or devices.
    pub fn get_ledger(&self, repository_index: usize) -> &RepositoryLedger {
        self.ledgers[repository_index]
            .as_ref()
            .expect("setup creates the ledger of every repository that this host uses")
    }

    /// Returns whether operations may arrive from devices on other hosts.
    pub fn has_other_hosts(&self) -> bool {
        self.options.remote.is_some()
    }

    fn iter_ledgers(&self) -> impl Iterator<Item = (usize, &RepositoryLedger)> {
        self.ledgers
            .iter()
            .enumerate()
            .filter_map(|(index, ledger)| Some((index, ledger.as_ref()?)))
    }

    /// Returns whether the device `device_index` runs on this host.
    fn is_running(&self, device_index: usize) -> bool {
        self.site_indexes
            .contains(&self.plan.devices[device_index].site_index)
    }

    /// Records a broken promise of the device `device_index`, or of none.
    fn add_violation(&self, device_index: impl Into<Option<usize>>, description: String) {
        self.record_violation(Violation::new(device_index, description));
    }

    /// Records a sync that ended without operations that a relay had acknowledged.
    fn add_stale_sync(&self, device_index: usize, description: String) {
        self.record_violation(Violation {
            is_stale_sync: true,
            ..Violation::new(device_index, description)
        });
    }

    fn record_violation(&self, violation: Violation) {
        let remote = self.options.remote.as_ref();
        self.progress.add_violation(Violation {
            host_index: remote.and_then(|remote| remote.share.host_index),
            time_s: self.clock.try_read_seconds(),
            ..violation
        });
    }

    /// Counts `message`, without the numbers and ids that would make each one distinct.
    fn record_sync_error(&self, message: &str) {
        let words = message.split_whitespace().map(|word| {
            if word.contains(|character: char| character.is_ascii_digit()) {
                "_"
            } else {
                word
            }
        });
        let mut message = words.collect::<Vec<_>>().join(" ");
        let mut errors = self.sync_errors.lock();
        if errors.len() >= MAX_SYNC_ERROR_COUNT && !errors.contains_key(&message) {
            message = "other errors".to_owned();
        }
        *errors.entry(message).or_default() += 1;
    }
}

fn run_phases(
    plan: &Plan,
    options: &RunOptions,
    share: &Share,
    fleet: Fleet,
    cores: &CoreAssignment,
    record: &mut Record,
) -> Result<()> {
    let gateway = options
        .remote
        .as_ref()
        .map(|_| Gateway::start())
        .transpose()?;
    let network = Network::start(&plan.workload, &cores.other_cores, options.force_proxy)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .build()?;
    let progress = match options.remote {
        Some(_) => {
            let earlier = record
                .resumed_hosts
                .iter()
                .flat_map(|host| &host.violations);
            let path = options.layout.get_progress_path();
            ProgressLog::open(&path, record.host_index, earlier.cloned().collect())?
        }
        None => ProgressLog::default(),
    };
    let run = Run {
        plan,
        options,
        site_indexes: fleet.sites.keys().copied().collect(),
        files: FileWatcher::new(plan, fleet.files, fleet.sites.keys().copied()),
        documents: DocumentLedger::new(plan),
        ledgers: fleet.ledgers,
        relay: RelayObserver::new(fleet.relay_holdings, options.remote.is_some()),
        network,
        held_items: Mutex::default(),
        clock: Clock::default(),
        progress,
        sync_errors: Mutex::default(),
        busy_site_count: AtomicUsize::new(fleet.sites.len()),
    };
    let environment = Environment::new(
        runtime.handle().clone(),
        options.gannet_path.clone(),
        options.layout.clone(),
        cores.clone(),
        run.network.get_listen_address(),
    );
    let mut relay = options
        .remote
        .is_none()
        .then(|| LocalRelay::start(&run, &cores.relay_cores))
        .transpose()?;
    let relay_endpoints = assembly::list_relay_endpoints(&run, relay.as_ref(), gateway.as_ref())?;
    let mut sites =
        assembly::create_sites(&run, &environment, share, &relay_endpoints, fleet.sites)?;

    let pool = ThreadPoolBuilder::new()
        .num_threads(cores.other_cores.len() * VERIFICATION_SYNCS_PER_CORE)
        .build()?;
    run.network.emulator.set_shaping(false);
    pool.install(|| documents::distribute_documents(&run, &mut list_members(&mut sites)))?;
    run.network.emulator.set_shaping(true);
    (record.resumed_hosts.iter())
        .try_for_each(|host| resume::repeat_interrupted_saves(&run, host))?;
    if run.has_other_hosts() {
        // The state at time 0 must outlast a power loss.
        rustix::fs::syncfs(std::fs::File::open(options.layout.get_data_directory())?)?;
    }
    set_daemons_running(&run, &mut sites, true)?;
    eprintln!("setup: complete");

    eprintln!("measured phase: up to {} s", plan.workload.run_duration_s);
    match options.layout.is_resumed() {
        true => measure::wait_for_end(&run),
        false => measure::measure_sites(&run, &mut sites, relay.as_mut(), cores, record)?,
    }
    set_daemons_running(&run, &mut sites, false)?;
    if record.traffic.is_empty() {
        let create_entry = |member: &&mut Member| DeviceTraffic {
            device_index: member.index,
            ..DeviceTraffic::default()
        };
        record.traffic = list_members(&mut sites).iter().map(create_entry).collect();
    }
    if !options.layout.is_resumed() {
        record.conditions.device_peak_rss_bytes = environment.get_peak_rss_bytes();
        record.conditions.device_cpu_seconds = environment.get_cpu_seconds();
        record.sources = environment.list_sources();
        record.sync_errors = run.sync_errors.lock().clone();
    }
    record
        .not_enforced
        .extend(run.network.emulator.list_unenforced_properties());
    record
        .not_enforced
        .extend(assembly::list_deviations(&run, cores, record));

    if run.has_other_hosts() {
        run.progress.flush_entries()?;
        // If the host is lost during verification, a copy of this still has its measurements.
        (record.violation_count, record.violations) = run.progress.list_violations();
        record.write_file(&options.layout.get_record_path())?;
    }

    let mut members = list_members(&mut sites);
    eprintln!("verification: {} devices", members.len());
    run.network.emulator.set_shaping(false);
    record.final_states = pool.install(|| verification::verify_members(&run, &mut members))?;
    record.file_transfers = run.files.check_transfers(&run)?;
    (record.violation_count, record.violations) = run.progress.list_violations();
    record.final_logs = verification::list_final_logs(&run, &members)?;
    record.device_logs = verification::read_suspect_logs(&members, record);
    drop((sites, relay));
    record.is_verified = true;
    record.measure_saved_patches(plan)?;
    record.evaluate_samples(plan)?;

    if !options.skip_baseline {
        eprintln!("transport baseline: {} samples", record.samples.len());
        run.network.emulator.set_shaping(true);
        let earlier_health = run.network.emulator.get_health();
        record.conditions.baseline_congestion_control = runtime.block_on(
            baseline::measure_baselines(&run, &cores.other_cores, &mut record.samples),
        )?;
        let health = run.network.emulator.get_health();
        record.conditions.baseline_late_packet_fraction =
            health.compute_late_fraction_since(earlier_health);
    }
    runtime.shutdown_background();
    Ok(())
}

fn list_members<T>(sites: &mut [(site::Site, T)]) -> Vec<&mut Member> {
    sites
        .iter_mut()
        .flat_map(|(site, _)| &mut site.members)
        .collect()
}

fn set_daemons_running<T>(
    run: &Run,
    sites: &mut [(site::Site, T)],
    is_running: bool,
) -> Result<()> {
    let members = list_members(sites).into_iter();
    members
        .filter(|member| run.plan.is_daemon(member.index))
        .try_for_each(|member| member.device.set_running(is_running))
}
