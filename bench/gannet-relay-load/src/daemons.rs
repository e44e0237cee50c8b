//! The daemons of one worker process. Each comes online once, syncs, follows changes and checks what it holds.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, OnceLock},
    time::Duration,
};

use gannet_core::{
    BlockId, Locator, LogId, OperationId, RepositoryId,
    transfer::{BlockStorage, RootState},
};
use gannet_memory::MemoryStorage;
use gannet_node::driver::{RemotePlan, RemoteSet, SyncDelegate, run_blocking};
use gannet_transport::Timeline;
use parking_lot::Mutex;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use crate::{
    device::{Base, DELIVERY_TIMES_US, Device, create_bases, get_unix_time_us},
    fleet::{
        OPERATION_BYTES, Roster, create_file, create_file_batch, create_generator,
        draw_logarithmic, get_root,
    },
    scenario::Group,
    worker::Report,
};

/// How long before its arrival a device makes its offline commits.
pub const PREPARATION_TIME: Duration = Duration::from_secs(1);
/// A connected device must hold what the relay acknowledged this long ago.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// What a floor counts per operation beyond its payload.
const OPERATION_OVERHEAD_BYTES: u64 = 100;

#[derive(Clone, Deserialize, Serialize)]
pub struct Schedule {
    pub groups: Vec<Group>,
    /// In order of `arrival_s`.
    pub windows: Vec<Window>,
}

/// The time for which one device is online, in seconds since the phase began.
#[derive(Clone, Deserialize, Serialize)]
pub struct Window {
    pub device: usize,
    pub group_index: usize,
    pub url: String,
    pub arrival_s: f64,
    pub departure_s: f64,
}

#[derive(Default, Deserialize, Serialize)]
pub struct DaemonsReport {
    pub samples: Vec<Sample>,
    pub acknowledged: Vec<Receipt>,
}

/// One reconnect. A time is `None` if the window ended before that stage.
#[derive(Default, Deserialize, Serialize)]
pub struct Sample {
    pub group_index: usize,
    pub arrival_s: f64,
    /// How late the generator started it.
    pub lateness_us: u64,
    pub push_us: Option<u64>,
    /// Until operations and files had arrived in both directions.
    pub sync_us: Option<u64>,
    pub floor_us: u64,
    pub download_bytes: u64,
    /// The sync's time by `TimeCause`.
    pub cause_times_us: Vec<u64>,
}

/// The last operation of an acknowledged push.
#[derive(Deserialize, Serialize)]
pub struct Receipt([u8; 32], [u8; 32], u64, [u8; 32]);

pub struct Daemons {
    roster: Roster,
    schedule: Schedule,
    bases: HashMap<usize, Base>,
    /// The pushes of this process, in order of their acknowledgement.
    ledgers: HashMap<RepositoryId, Mutex<Vec<(Instant, Locator)>>>,
    report: Mutex<Report>,
}

/// A device after its offline work.
struct Prepared {
    device: Device,
    blocks: Arc<MemoryStorage>,
    /// The last commit in each repository.
    commits: BTreeMap<RepositoryId, Locator>,
    requested_roots: Vec<BlockId>,
    /// Of the files to download and to upload.
    file_bytes: [u64; 2],
}

#[derive(Default)]
struct Stages {
    push_time: OnceLock<Instant>,
    has_synced: OnceLock<()>,
    has_settled: Notify,
}

impl SyncDelegate for Stages {
    fn handle_pushed(&self) {
        self.push_time.get_or_init(Instant::now);
    }

    fn handle_synced(&self) {
        self.handle_pushed();
        self.has_synced.get_or_init(|| ());
    }

    async fn handle_settled(&self) {
        self.has_synced
            .get()
            .inspect(|()| self.has_settled.notify_one());
    }
}

impl Receipt {
    fn new(repository: RepositoryId, locator: Locator) -> Self {
        Self(repository.0, locator.log.0, locator.sequence, locator.id.0)
    }

    pub fn get_operation(&self) -> (RepositoryId, Locator) {
        let locator = Locator {
            log: LogId(self.1),
            sequence: self.2,
            id: OperationId(self.3),
        };
        (RepositoryId(self.0), locator)
    }
}

impl Daemons {
    pub fn new(roster: Roster, schedule: Schedule) -> Self {
        let bases = create_bases(
            &roster,
            schedule.windows.iter().map(|window| window.device),
            0,
        );
        Self {
            ledgers: bases
                .values()
                .map(|base| (base.id, Mutex::default()))
                .collect(),
            roster,
            schedule,
            bases,
            report: Mutex::default(),
        }
    }

    /// Runs every window. After `duration_s`, a device leaves as soon as it has synced.
    pub async fn run_schedule(self: &Arc<Self>, duration_s: f64) -> Report {
        let (start_time, mut tasks) = (Instant::now() + PREPARATION_TIME, JoinSet::new());
        for window in &self.schedule.windows {
            let times = [window.arrival_s, window.departure_s, duration_s];
            let times = times.map(|time_s| start_time + Duration::from_secs_f64(time_s));
            sleep_until(times[0] - PREPARATION_TIME).await;
            tasks.spawn(self.clone().run_window(window.clone(), times));
            while let Some(result) = tasks.try_join_next() {
                result.expect("a device does not panic");
            }
        }
        tasks.join_all().await;
        Report {
            times_us: std::mem::take(&mut DELIVERY_TIMES_US.lock()),
            ..std::mem::take(&mut self.report.lock())
        }
    }

    fn prepare_device(&self, window: &Window) -> Prepared {
        let group = &self.schedule.groups[window.group_index];
        let generator = &mut create_generator("window", window.device);
        let missing_count = draw_logarithmic(generator, group.missing_operation_count);
        let device = Device::new(&self.roster, &self.bases, window.device, missing_count);
        let (blocks, own_repository) = (Arc::new(MemoryStorage::new(1)), device.repositories[0]);
        let time_us = get_unix_time_us() + PREPARATION_TIME.as_micros() as u64;
        let (mut commits, mut file_bytes) = (BTreeMap::new(), [0; 2]);
        for _ in 0..group.commit_count {
            let id = device.repositories[generator.random_range(0..device.repositories.len())];
            commits.insert(id, device.commit_operation(id, Vec::new(), time_us));
        }
        for number in 0..group.upload_count {
            let file = create_file(
                group.upload_bytes,
                &format!("upload {number}"),
                window.device,
            );
            (blocks.write_batch(&create_file_batch(own_repository, &file)))
                .expect("memory does not fail");
            let roots = vec![get_root(&file).id];
            commits.insert(
                own_repository,
                device.commit_operation(own_repository, roots, time_us),
            );
            file_bytes[1] += get_root(&file).tree_bytes;
        }
        let mut requested_roots = Vec::new();
        for root in self.roster.files[..group.download_count]
            .iter()
            .map(get_root)
        {
            blocks.add_want(own_repository, root.id, root.tree_bytes);
            requested_roots.push(root.id);
            file_bytes[0] += root.tree_bytes;
        }
        Prepared {
            device,
            blocks,
            commits,
            requested_roots,
            file_bytes,
        }
    }

    async fn run_window(
        self: Arc<Self>,
        window: Window,
        [due_time, departure_time, end_time]: [Instant; 3],
    ) {
        let (daemons, copy) = (self.clone(), window.clone());
        let prepared = run_blocking(move || daemons.prepare_device(&copy)).await;
        let (device, group) = (&prepared.device, &self.schedule.groups[window.group_index]);
        sleep_until(due_time).await;
        let (start_time, timeline, own_repository) =
            (Instant::now(), Timeline::new(), device.repositories[0]);
        let node = (device.create_node(prepared.blocks.clone()))
            .with_streams(move |id| *id == own_repository)
            .with_timeline(timeline.clone());
        let url = window.url.parse().expect("the parent formatted it");
        let plan = RemotePlan::new(url, device.repositories.clone());
        let (counters, set) = (
            plan.options.counters.clone(),
            RemoteSet::new(Arc::new(node), None),
        );
        set.set_plans(vec![plan], |_, _| false);
        let stages = Stages::default();
        let follow_window = async {
            let is_synced = timeout_at(departure_time, stages.has_settled.notified())
                .await
                .is_ok();
            let (sync_time, push_time) = (Instant::now(), stages.push_time.get().copied());
            let measure_us = |time: Instant| time.duration_since(start_time).as_micros() as u64;
            let operation_counts = [
                counters.operations_received.get(),
                (group.commit_count + group.upload_count) as u64,
            ];
            let byte_counts = [0, 1].map(|index| {
                operation_counts[index] * (OPERATION_BYTES as u64 + OPERATION_OVERHEAD_BYTES)
                    + prepared.file_bytes[index]
            });
            let times = timeline
                .measure_until(sync_time.into_std())
                .fill_to(sync_time - start_time);
            self.report.lock().daemons.samples.push(Sample {
                group_index: window.group_index,
                arrival_s: window.arrival_s,
                lateness_us: (start_time - due_time).as_micros() as u64,
                push_us: push_time.map(measure_us),
                sync_us: is_synced.then(|| measure_us(sync_time)),
                floor_us: compute_floor_us(group, byte_counts),
                download_bytes: byte_counts[0],
                cause_times_us: Vec::from_iter(
                    times.iter_times().map(|(_, time)| time.as_micros() as u64),
                ),
            });
            push_time.inspect(|_| self.record_push(&prepared.commits));
            if !is_synced {
                return Err("the window ended before the sync");
            }
            let states = prepared
                .blocks
                .get_root_states(&own_repository, &prepared.requested_roots);
            if !states.is_ok_and(|states| states.iter().all(|state| *state == RootState::Complete))
            {
                return Err("WRONG: requested content is missing after the sync");
            }
            let reports = set.map_remotes(|remote| remote.get_status().get_block_report());
            if reports.iter().any(|report| report.refused_root_count > 0) {
                return Err("the relay has refused a file");
            }
            if !self.has_pushes_until(device, start_time) {
                return Err("WRONG: an operation is missing after the sync");
            }
            sleep_until(departure_time.min(end_time)).await;
            if !self.has_pushes_until(
                device,
                Instant::now().min(departure_time) - DELIVERY_TIMEOUT,
            ) {
                return Err("an update has not arrived within 30 s");
            }
            // The parent cuts the link first, so the relay is told nothing.
            sleep(PREPARATION_TIME).await;
            Ok(())
        };
        let result = tokio::select! {
            result = follow_window => result,
            () = set.wait_until_finished(&stages) => unreachable!("live remotes never finish"),
        };
        if let Err(error) = result {
            *self.report.lock().errors.entry(error.into()).or_default() += 1;
        }
    }

    fn record_push(&self, commits: &BTreeMap<RepositoryId, Locator>) {
        for (id, locator) in commits {
            self.ledgers[id].lock().push((Instant::now(), *locator));
            (self.report.lock().daemons.acknowledged).push(Receipt::new(*id, *locator));
        }
    }

    /// Returns whether `device` holds the prepared history, and each push of this process that was acknowledged before `time`.
    fn has_pushes_until(&self, device: &Device, time: Instant) -> bool {
        self.roster.memberships[device.index].iter().all(|index| {
            let base = &self.bases[index];
            let ledger = self.ledgers[&base.id].lock();
            let pushes = ledger
                .iter()
                .take_while(|push| push.0 < time)
                .map(|push| push.1);
            device.has_operations(&base.id, pushes.chain([base.get_last_locator()]))
        })
    }
}

/// Returns two round trips plus the time of the slower direction's `byte_counts`.
fn compute_floor_us(group: &Group, byte_counts: [u64; 2]) -> u64 {
    let [download_us, upload_us] =
        [0, 1].map(|index| byte_counts[index] * 8000 / group.bandwidth_kbit_s[index]);
    2000 * group.rtt_ms + (download_us.max(upload_us) as f64 / (1.0 - group.loss_fraction)) as u64
}
