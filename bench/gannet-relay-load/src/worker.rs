//! The child processes that run devices. Each reads and writes one JSON value per line.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{BufRead, BufReader, Write},
    ops::Range,
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use gannet_core::transfer::{BlockStorage, RootState};
use gannet_link::Host;
use gannet_memory::MemoryStorage;
use gannet_node::driver::{ConnectionState, RemotePlan, RemoteSet, SyncSettings, sync_remotes};
use gannet_transport::url::RemoteUrl;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    daemons::{Daemons, DaemonsReport, Schedule},
    device::{DELIVERY_TIMES_US, Device, create_devices, get_unix_time_us},
    fleet::{File, Roster, create_file_batch, create_files, derive_seed, get_root},
    scenario::{Fleet, Load},
};

/// The distinct files that the devices of one repository can upload.
const UPLOAD_FILE_COUNT: usize = 128;

#[derive(Deserialize, Serialize)]
struct Assignment {
    fleet: Fleet,
    /// Device `d` dials `urls[d % urls.len()]`.
    urls: Vec<String>,
    role: Role,
}

#[derive(Deserialize, Serialize)]
pub enum Role {
    Syncs(Load),
    /// With the connections that it opens per second.
    Subscribers(Range<usize>, f64),
    Daemons(Schedule),
    /// Writes the relay's store there. The parent would keep the memory that this takes.
    Store(std::path::PathBuf),
}

/// Starts a load, or has subscribers commit and report.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub struct Request {
    pub duration_s: f64,
    pub commit_rate: f64,
}

#[derive(Default, Deserialize, Serialize)]
pub struct Report {
    /// The time of each complete sync, or of each delivery to a subscriber.
    pub times_us: Vec<u64>,
    pub content_bytes: u64,
    /// Why syncs failed, or the states of the subscribers that are not synced.
    pub errors: BTreeMap<String, u64>,
    /// The subscribers that are connected and synced, by their number of connections so far.
    pub synced_counts: BTreeMap<u64, usize>,
    pub daemons: DaemonsReport,
}

/// The parent's handle of a worker. Dropping it kills the process.
pub struct Worker {
    process: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

/// What the tasks of one load share.
struct Syncs {
    load: Load,
    group_size: usize,
    urls: Vec<RemoteUrl>,
    /// The prepared files, or those to upload.
    files: Vec<File>,
    /// The idle devices, each with its number of transferred files.
    devices: Mutex<VecDeque<(Device, usize)>>,
    started_count: Mutex<usize>,
    report: Mutex<Report>,
}

impl Worker {
    /// Starts a worker, whose first report says that it is ready.
    pub fn start(
        fleet: &Fleet,
        urls: &[RemoteUrl],
        role: Role,
        host: Option<&Host>,
    ) -> Result<Self> {
        let assignment = &Assignment {
            fleet: fleet.clone(),
            urls: urls.iter().map(RemoteUrl::to_string).collect(),
            role,
        };
        let mut command = Command::new(std::env::current_exe()?);
        match &assignment.role {
            Role::Syncs(load) => command.env("GANNET_TRANSPORT", &load.transport),
            _ => command.env("GANNET_TRANSPORT", "udp"),
        };
        command.arg("worker").stdin(Stdio::piped());
        command.stdout(Stdio::piped());
        let mut process = match host {
            Some(host) => host.run_inside(|| command.spawn())??,
            None => command.spawn()?,
        };
        let mut worker = Self {
            input: process.stdin.take().context("stdin is not piped")?,
            output: BufReader::new(process.stdout.take().context("stdout is not piped")?),
            process,
        };
        worker.send_line(assignment)?;
        Ok(worker)
    }

    pub fn send_line(&mut self, value: &impl Serialize) -> Result<()> {
        Ok(writeln!(self.input, "{}", serde_json::to_string(value)?)?)
    }

    pub fn read_report(&mut self) -> Result<Report> {
        let mut line = String::new();
        self.output.read_line(&mut line)?;
        serde_json::from_str(&line).context("a worker has ended")
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        drop((self.process.kill(), self.process.wait()));
    }
}

/// Runs the assignment on the first line of stdin, until stdin ends.
pub fn run_worker() -> Result<()> {
    gannet_platform::raise_open_file_limit()?;
    let mut lines = std::io::stdin().lines();
    let Assignment { fleet, urls, role } =
        serde_json::from_str(&lines.next().context("stdin is empty")??)?;
    let urls: Result<Vec<RemoteUrl>, _> = urls.iter().map(|url| url.parse()).collect();
    let (urls, runtime) = (urls?, tokio::runtime::Runtime::new()?);
    let roster = Roster::new(fleet.clone());
    let mut serve = |handle: &mut dyn FnMut(Request) -> Report| -> Result<()> {
        println!("{}", serde_json::to_string(&Report::default())?);
        for line in &mut lines {
            let report = handle(serde_json::from_str(&line?)?);
            println!("{}", serde_json::to_string(&report)?);
        }
        // Dropping thousands of connections takes longer than the scenario.
        std::process::exit(0)
    };
    match role {
        Role::Subscribers(indexes, rate) => {
            let devices = create_devices(&roster, indexes, 0);
            let sets = runtime.block_on(connect_subscribers(&devices, &urls, rate));
            serve(&mut |request| runtime.block_on(run_commits(&devices, &sets, request)))
        }
        Role::Store(directory) => {
            crate::fleet::write_store(&roster, &directory)?;
            serve(&mut |_| Report::default())
        }
        Role::Daemons(schedule) => {
            let daemons = Arc::new(Daemons::new(roster, schedule));
            serve(&mut |request| runtime.block_on(daemons.run_schedule(request.duration_s)))
        }
        Role::Syncs(load) => {
            let indexes = load.first_device..load.first_device + load.device_count;
            let mut devices = create_devices(&roster, indexes, load.missing_segment_count);
            // Members of one repository are far apart in the queue.
            devices.sort_by_cached_key(|device| derive_seed("order", device.index));
            let files = match load.upload_count {
                0 => roster.files,
                _ => create_files(fleet.file_bytes, &load.name, UPLOAD_FILE_COUNT),
            };
            let syncs = Arc::new(Syncs {
                load,
                group_size: fleet.group_size,
                urls,
                files,
                devices: Mutex::new(devices.into_iter().map(|device| (device, 0)).collect()),
                started_count: Mutex::default(),
                report: Mutex::default(),
            });
            serve(&mut |request| runtime.block_on(syncs.run_load(request.duration_s)))
        }
    }
}

fn create_plan(device: &Device, urls: &[RemoteUrl]) -> RemotePlan {
    let url = urls[device.index % urls.len()].clone();
    RemotePlan::new(url, device.repositories.clone())
}

async fn connect_subscribers(devices: &[Device], urls: &[RemoteUrl], rate: f64) -> Vec<RemoteSet> {
    let (start_time, mut sets) = (Instant::now(), Vec::new());
    for (number, device) in devices.iter().enumerate() {
        sleep_until(start_time + Duration::from_secs_f64(number as f64 / rate)).await;
        let node = device.create_node(Arc::new(MemoryStorage::new(1)));
        let set = RemoteSet::new(Arc::new(node), None);
        set.set_plans(vec![create_plan(device, urls)], |_, _| false);
        sets.push(set);
    }
    sets
}

async fn run_commits(devices: &[Device], sets: &[RemoteSet], request: Request) -> Report {
    let (start_time, rate) = (Instant::now(), request.commit_rate);
    for number in 0..(rate * request.duration_s) as usize {
        sleep_until(start_time + Duration::from_secs_f64(number as f64 / rate)).await;
        // The prime spreads consecutive commits over the repositories.
        let index = number * 7919 % devices.len();
        let repository = devices[index].repositories[0];
        devices[index].commit_operation(repository, Vec::new(), get_unix_time_us());
        sets[index].notify_commit(repository);
    }
    sleep_until(start_time + Duration::from_secs_f64(request.duration_s)).await;
    let mut report = Report {
        times_us: std::mem::take(&mut DELIVERY_TIMES_US.lock()),
        ..Report::default()
    };
    for set in sets {
        set.map_remotes(|remote| {
            let (status, plan) = (remote.get_status(), remote.get_plan());
            let is_synced = status.state == ConnectionState::Connected
                && status.pending.is_empty()
                && plan.repositories.iter().all(|id| status.has_synced(id));
            let count = report.synced_counts.entry(status.connection_count);
            *count.or_default() += usize::from(is_synced);
            if !is_synced {
                let state = format!("{:?} {:?}", status.state, status.error);
                *report.errors.entry(state).or_default() += 1;
            }
        });
    }
    report
}

impl Syncs {
    async fn run_load(self: &Arc<Self>, duration_s: f64) -> Report {
        let end_time = Instant::now() + Duration::from_secs_f64(duration_s);
        sleep(Duration::from_secs_f64(self.load.delay_s)).await;
        let start_time = Instant::now();
        let tasks =
            (0..self.load.concurrency).map(|_| self.clone().repeat_syncs(start_time..end_time));
        JoinSet::from_iter(tasks).join_all().await;
        std::mem::take(&mut self.report.lock())
    }

    async fn repeat_syncs(self: Arc<Self>, period: Range<Instant>) {
        loop {
            // With a rate, the time of a sync starts when it is due.
            let mut due_time = Instant::now();
            if self.load.rate > 0.0 {
                let count = &mut *self.started_count.lock();
                due_time = period.start + Duration::from_secs_f64(*count as f64 / self.load.rate);
                *count += 1;
            }
            if due_time >= period.end {
                return;
            }
            if due_time > Instant::now() {
                sleep_until(due_time).await;
            }
            let Some((device, mut file_count)) = self.devices.lock().pop_front() else {
                return;
            };
            let result = self.sync_device(&device, &mut file_count).await;
            let time_us = due_time.elapsed().as_micros() as u64;
            if self.load.missing_segment_count > 0 && self.load.commit_count == 0 {
                device.reset_history();
            }
            if self.load.upload_count == 0
                || (file_count + self.load.upload_count) * self.group_size <= self.files.len()
            {
                self.devices.lock().push_back((device, file_count));
            }
            let report = &mut *self.report.lock();
            match result {
                Ok(content_bytes) => {
                    report.times_us.push(time_us);
                    report.content_bytes += content_bytes;
                }
                Err(error) => *report.errors.entry(error).or_default() += 1,
            }
        }
    }

    /// Returns the bytes of content that moved. The session and the block engine verify every answer.
    async fn sync_device(&self, device: &Device, file_count: &mut usize) -> Result<u64, String> {
        let (load, repository) = (&self.load, device.repositories[0]);
        let blocks = Arc::new(MemoryStorage::new(1));
        let (mut uploaded, mut requested, mut content_bytes) = (Vec::new(), Vec::new(), 0);
        for _ in 0..load.upload_count + load.download_count {
            let root = if uploaded.len() < load.upload_count {
                let index = *file_count * self.group_size + device.index % self.group_size;
                let file = &self.files[index % self.files.len()];
                let result = blocks.write_batch(&create_file_batch(repository, file));
                result.map_err(|error| error.to_string())?;
                uploaded.push(get_root(file).id);
                get_root(file)
            } else {
                let root = get_root(&self.files[(*file_count + device.index) % self.files.len()]);
                blocks.add_want(repository, root.id, root.tree_bytes);
                requested.push(root.id);
                root
            };
            (content_bytes, *file_count) = (content_bytes + root.tree_bytes, *file_count + 1);
        }
        for _ in 0..load.commit_count.max(load.upload_count.min(1)) {
            device.commit_operation(
                repository,
                std::mem::take(&mut uploaded),
                get_unix_time_us(),
            );
        }
        let settings = SyncSettings {
            timeout: Some(Duration::from_secs_f64(load.timeout_s)),
            waits_for_remotes: false,
        };
        let plan = RemotePlan {
            is_push_only: load.is_push_only,
            ..create_plan(device, &self.urls)
        };
        let node = Arc::new(device.create_node(blocks.clone()));
        let outcome = sync_remotes(&node, vec![plan], settings, &())
            .await
            .remove(0);
        let is_complete = |id| match load.is_push_only {
            true => outcome.status.pushed.contains(id),
            false => outcome.is_complete_relay_of(id),
        };
        if !device.repositories.iter().all(is_complete) {
            let refusal =
                (outcome.status.results.values()).find_map(|result| result.as_ref().err());
            let error = (outcome.error.as_ref().map(ToString::to_string))
                .or(refusal.map(ToString::to_string));
            return Err(error.unwrap_or_else(|| "the sync is incomplete".into()));
        }
        let states = blocks.get_root_states(&repository, &requested);
        match states.is_ok_and(|states| states.iter().all(|state| *state == RootState::Complete)) {
            true => Ok(content_bytes),
            false => Err("requested content is missing".into()),
        }
    }
}
