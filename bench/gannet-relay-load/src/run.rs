//! Runs the phases of a scenario, and prints one line for each phase and each load.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use gannet_bucket::TestBucket;
use gannet_link::{Emulator, EmulatorConfig};
use rustix::{
    process::Signal,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

use crate::{
    RunArguments,
    daemons::Receipt,
    network::Links,
    relay::{DiskLimit, Relay, RelayCommand, evict_files},
    scenario::{MirrorMode, Phase, Restart, Scenario},
    storm::{Storm, count_lost_pushes},
    worker::{Report, Request, Role, Worker},
};

pub const RELAY_PORT: u16 = 7447;
const MIRROR_PORT: u16 = 7448;
/// Each takes a file descriptor.
const SUBSCRIBERS_PER_PROCESS: usize = 7000;
/// The connections that all subscribers together open per second.
const CONNECT_RATE: f64 = 2000.0;
const CORES_PER_EMULATOR_THREAD: usize = 4;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(200);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PENDING_METRICS: [&str; 3] = [
    "mirror_pending_repositories",
    "block_queue_bytes",
    "rebuilding",
];

struct Run<'a> {
    scenario: &'a Scenario,
    arguments: &'a RunArguments,
    command: RelayCommand,
    relay: Relay,
    mirror: Option<Relay>,
    links: Links<'a>,
    /// The devices that the groups of earlier phases have used.
    arrived_count: usize,
    /// The last operation of each push of theirs that the relay acknowledged.
    acknowledged: Vec<Receipt>,
    subscribers: Vec<Worker>,
    /// The number of connections of a subscriber that has returned after every restart.
    connection_count: u64,
    error_count: u64,
}

/// Returns the number of failed syncs.
pub fn run_scenario(scenario: &Scenario, arguments: &RunArguments) -> Result<u64> {
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let (relay_cores, load_cores) = divide_cores(scenario.relay_core_count)?;
    let config = EmulatorConfig {
        cores: load_cores.clone(),
        thread_count: (load_cores.len() / CORES_PER_EMULATOR_THREAD).max(2),
        ..EmulatorConfig::default()
    };
    // It also moves this thread and its children into a private network namespace.
    let emulator = Emulator::start(&config)?;
    let host = match scenario.network {
        Some(_) => emulator.get_listen_address(),
        None => IpAddr::from(Ipv4Addr::LOCALHOST),
    };
    let create_command = |name, port, cores: &[usize]| RelayCommand {
        program: arguments.gannet.clone(),
        data_directory: directory.path().join(name),
        address: SocketAddr::new(host, port),
        cores: cores.to_vec(),
        arguments: scenario.relay_arguments.clone(),
        variables: Vec::new(),
    };
    let mut command = create_command("relay", RELAY_PORT, &relay_cores);
    let mut mirror_command = create_command("mirror", MIRROR_PORT, &load_cores);
    let role = Role::Store(command.data_directory.clone());
    Worker::start(&scenario.fleet, &[], role, None)?.read_report()?;
    if scenario.mirror.is_some() {
        copy_directory(&command.data_directory, &mirror_command.data_directory)?;
    }
    let mut set = CpuSet::new();
    load_cores.iter().for_each(|core| set.set(*core));
    sched_setaffinity(None, &set)?;
    let start_bucket = |delay_ms| -> Result<_> {
        let bucket =
            TestBucket::start(directory.path()).context("bucket_delay_ms needs SeaweedFS")?;
        bucket.proxy.set_delay(Duration::from_millis(delay_ms));
        command.variables = bucket.list_variables();
        (command.arguments).extend(["--object-store".into(), gannet_bucket::format_url("relay")]);
        Ok(bucket)
    };
    let _bucket = scenario.bucket_delay_ms.map(start_bucket).transpose()?;
    let links = Links::new(&emulator, scenario.network.as_ref());
    let follow = |follower: &mut RelayCommand, followed: &Relay, port| -> Result<()> {
        let url = (Links::new(&emulator, scenario.network.as_ref()).list_site_urls(
            &followed.url,
            port,
            None,
        ))?[0]
            .to_string_with_token();
        follower.arguments.extend(["--mirror".into(), url]);
        Ok(())
    };
    let mut mirror = None;
    if scenario.mirror == Some(MirrorMode::Followed) {
        let followed = mirror.insert(mirror_command.start_relay()?);
        follow(&mut command, followed, MIRROR_PORT)?;
    }
    let relay = command.start_relay()?;
    if scenario.mirror == Some(MirrorMode::Following) {
        follow(&mut mirror_command, &relay, RELAY_PORT)?;
        mirror = Some(mirror_command.start_relay()?);
    }
    let mut run = Run {
        scenario,
        arguments,
        command,
        relay,
        mirror,
        links,
        arrived_count: 0,
        acknowledged: Vec::new(),
        subscribers: Vec::new(),
        connection_count: 1,
        error_count: 0,
    };
    run.connect_fleet()?;
    for phase in &scenario.phases {
        run.run_phase(phase)?;
    }
    if !run.acknowledged.is_empty() {
        run.relay.stop(Signal::KILL)?;
        let lost_count = count_lost_pushes(&run.command.data_directory, &run.acknowledged)?;
        println!(
            "after SIGKILL: acknowledged_pushes={} lost={lost_count}",
            run.acknowledged.len()
        );
        run.error_count += lost_count;
    }
    Ok(run.error_count)
}

impl Run<'_> {
    fn start_workers(&self, roles: impl Iterator<Item = Role>) -> Result<Vec<Worker>> {
        let start_worker = |role| {
            // One address has 28,000 ports.
            let is_subscriber = matches!(role, Role::Subscribers(..));
            let host = is_subscriber
                .then(|| self.links.add_host())
                .transpose()?
                .flatten();
            let urls = self
                .links
                .list_site_urls(&self.relay.url, RELAY_PORT, host.as_ref())?;
            Worker::start(&self.scenario.fleet, &urls, role, host.as_deref())
        };
        let mut workers: Vec<_> = roles.map(start_worker).collect::<Result<_>>()?;
        (workers.iter_mut()).try_for_each(|worker| worker.read_report().map(drop))?;
        Ok(workers)
    }

    fn connect_fleet(&mut self) -> Result<()> {
        self.wait_until_settled(Instant::now())?;
        let count = self.scenario.subscriber_count;
        let rate = CONNECT_RATE / count.div_ceil(SUBSCRIBERS_PER_PROCESS).max(2) as f64;
        let roles = (0..count).step_by(SUBSCRIBERS_PER_PROCESS).map(|first| {
            Role::Subscribers(first..count.min(first + SUBSCRIBERS_PER_PROCESS), rate)
        });
        self.subscribers = self.start_workers(roles)?;
        self.wait_until_settled(Instant::now()).map(drop)
    }

    /// Waits until a rebuild has ended, the mirror has compared everything and all subscribers are synced. Returns when each was so.
    fn wait_until_settled(&mut self, start_time: Instant) -> Result<String> {
        let (mut mirror_s, mut subscribers_s, mut progress_s) = (None, None, 4.0);
        loop {
            let elapsed_s = start_time.elapsed().as_secs_f64();
            let mut pending_count = 0.0;
            for relay in self.mirror.iter().chain([&self.relay]) {
                pending_count += relay.sum_metrics(&PENDING_METRICS)?;
            }
            let stored_bytes = |relay: &Relay| relay.sum_metrics(&["block_bytes"]);
            if let Some(mirror) = &self.mirror {
                pending_count += (stored_bytes(mirror)? - stored_bytes(&self.relay)?).abs();
            }
            mirror_s = mirror_s.or((pending_count == 0.0).then_some(elapsed_s));
            let reports = exchange_reports(&mut self.subscribers, Request::default())?;
            let counts = (reports.iter())
                .flat_map(|report| report.synced_counts.range(self.connection_count..));
            let synced_count: usize = counts.map(|(_, count)| count).sum();
            let is_synced =
                self.subscribers.is_empty() || synced_count == self.scenario.subscriber_count;
            subscribers_s = subscribers_s.or(is_synced.then_some(elapsed_s));
            if let Some((mirror_s, subscribers_s)) = mirror_s.zip(subscribers_s) {
                return Ok(format!(
                    " mirror_s={mirror_s:.2} subscribers_s={subscribers_s:.2}"
                ));
            }
            ensure!(
                start_time.elapsed() < SETTLE_TIMEOUT,
                "after {SETTLE_TIMEOUT:?}, {synced_count} subscribers are synced, and the mirror lacks {pending_count} repositories or bytes"
            );
            if elapsed_s >= progress_s {
                progress_s *= 2.0;
                let states =
                    Vec::from_iter(reports.iter().flat_map(|report| &report.errors).take(8));
                eprintln!(
                    "after {elapsed_s:.0} s: {synced_count} synced, {pending_count} pending, {states:?}"
                );
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn restart_relay(&mut self, restart: Restart, evicts_page_cache: bool) -> Result<Instant> {
        self.relay.stop(match restart {
            Restart::Terminate => Signal::TERM,
            Restart::Kill | Restart::Wipe => Signal::KILL,
        })?;
        if restart == Restart::Wipe {
            fs::remove_dir_all(&self.command.data_directory)?;
        } else if evicts_page_cache {
            evict_files(&self.command.data_directory)?;
        }
        let start_time = Instant::now();
        self.relay = self.command.start_relay()?;
        self.connection_count += 1;
        Ok(start_time)
    }

    fn run_phase(&mut self, phase: &Phase) -> Result<()> {
        let mut workers = self.start_workers(phase.loads.iter().cloned().map(Role::Syncs))?;
        let storm = Storm::prepare(
            &self.scenario.fleet,
            phase,
            self.arrived_count,
            &self.links,
            &self.relay.url,
        )?;
        let restart = |restart| self.restart_relay(restart, phase.evicts_page_cache);
        let restart_time = phase.restart.map(restart).transpose()?;
        let (relay, directory) = (&self.relay, &self.command.data_directory);
        let limit = (phase.read_iops > 0 || phase.write_bytes_s > 0)
            .then(|| DiskLimit::apply(relay, directory, phase.read_iops, phase.write_bytes_s))
            .transpose()?;
        let start_hook = |hook| {
            let mut command = Command::new("sh");
            command.args(["-c", hook]).env("PHASE", &phase.name);
            (command.env("RELAY_PID", relay.get_process_id().to_string())).spawn()
        };
        let hook = self.arguments.hook.as_deref().map(start_hook).transpose()?;
        let before = relay.read_sample()?;
        let request = Request {
            duration_s: phase.duration_s,
            commit_rate: phase.commit_rate / self.subscribers.len().max(1) as f64,
        };
        (workers.iter_mut()).try_for_each(|worker| worker.send_line(&request))?;
        if phase.flushes {
            self.command.flush_relay()?;
        }
        let (mut suffix, mut delivery_times_us) = (String::new(), Vec::new());
        let outcome = storm.run_devices(phase, relay, &self.command.cores, &self.links)?;
        self.arrived_count += outcome.device_count;
        self.error_count += outcome.error_count;
        self.acknowledged.extend(outcome.acknowledged);
        match restart_time {
            Some(_) if !phase.groups.is_empty() => {}
            Some(time) => suffix = self.wait_until_settled(time)?,
            None => {
                let reports = exchange_reports(&mut self.subscribers, request)?;
                delivery_times_us.extend(reports.into_iter().flat_map(|report| report.times_us));
            }
        }
        let reports: Result<Vec<_>> = workers.iter_mut().map(Worker::read_report).collect();
        let (reports, after) = (reports?, self.relay.read_sample()?);
        let (wall_s, cpu_s) = (
            (after.time - before.time).as_secs_f64(),
            after.cpu_s - before.cpu_s,
        );
        if let Some(limit) = limit {
            suffix += &format!(" disk_reads={}", limit.count_reads()?);
        }
        let traffic_bytes = after.traffic_bytes - before.traffic_bytes;
        let sync_count: usize = reports.iter().map(|report| report.times_us.len()).sum();
        let sync_count = sync_count + outcome.device_count;
        println!(
            "{}: wall_s={wall_s:.2} cpu_s={cpu_s:.2} cpu_us_per_sync_or_delivery={:.0} traffic_mb_s={:.1} cpu_s_per_gb={:.2} peak_rss_mb={} threads={} socket_drops={} refusals={}{suffix}",
            phase.name,
            cpu_s * 1e6 / (sync_count + delivery_times_us.len()).max(1) as f64,
            traffic_bytes / 1e6 / wall_s,
            cpu_s * 1e9 / traffic_bytes.max(1.0),
            self.relay.read_status("VmHWM")? / 1024,
            self.relay.read_status("Threads")?,
            after.drop_count - before.drop_count,
            self.relay.sum_metrics(&["refusals_total"])?.abs(),
        );
        if self.scenario.bucket_delay_ms.is_some() {
            let [requests, read_bytes, written_bytes] = ["requests", "read_bytes", "written_bytes"]
                .map(|name| self.relay.sum_metrics(&[&format!("bucket_{name}_total")]));
            println!(
                "  bucket since the start: requests={} read_mb={:.0} written_mb={:.0}",
                requests?,
                read_bytes? / 1e6,
                written_bytes? / 1e6
            );
        }
        if !delivery_times_us.is_empty() {
            println!("  deliveries: {}", format_times(delivery_times_us));
        }
        for (load, report) in phase.loads.iter().zip(reports) {
            let content_mb_s = report.content_bytes as f64 / 1e6 / wall_s;
            self.error_count += report.errors.values().sum::<u64>();
            println!(
                "  {}: {} content_mb_s={content_mb_s:.0} errors={:?}",
                load.name,
                format_times(report.times_us),
                report.errors
            );
        }
        hook.map(|mut hook| hook.wait()).transpose()?;
        Ok(())
    }
}

fn exchange_reports(workers: &mut [Worker], request: Request) -> Result<Vec<Report>> {
    (workers.iter_mut()).try_for_each(|worker| worker.send_line(&request))?;
    workers.iter_mut().map(Worker::read_report).collect()
}

pub fn format_times(mut times_us: Vec<u64>) -> String {
    times_us.sort_unstable();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| {
        let time_us = times_us.get(times_us.len().saturating_sub(1) * percent / 100);
        time_us.map_or(f64::NAN, |time_us| *time_us as f64 / 1000.0)
    });
    let count = times_us.len();
    format!("count={count} p50_ms={p50:.1} p90_ms={p90:.1} p99_ms={p99:.1}")
}

/// Returns the permitted cores of the relay, and those of everything else.
fn divide_cores(relay_core_count: usize) -> Result<(Vec<usize>, Vec<usize>)> {
    let set = sched_getaffinity(None)?;
    let mut cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)));
    ensure!(
        (1..cores.len()).contains(&relay_core_count),
        "relay_core_count must be at least 1 and leave one of the {} cores to the load",
        cores.len()
    );
    let load_cores = cores.split_off(relay_core_count);
    Ok((cores, load_cores))
}

fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    let status = Command::new("cp")
        .arg("-a")
        .args([source, target])
        .status()?;
    ensure!(status.success(), "cannot copy {}", source.display());
    Ok(())
}
