//! Closed-loop load: simulated devices commit and sync without pause, on links that are not shaped.

use std::{
    collections::VecDeque,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use gannet_transport::url::RemoteUrl;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    device::{Environment, FleetDevice, RepositoryRemotes, SimulatedDevice, SyncRequest},
    history::HistoryShape,
    plan::Plan,
    report::statistics::{Distribution, round_figure},
    run::StartTime,
    setup::{
        Fleet, Layout, SetupInput, Share, create_fleet, create_relay_identity, draw_offline_commits,
    },
    system::cores::{CoreAssignment, CoreTicks},
};

/// The timeout of one sync.
const SYNC_TIMEOUT: Duration = Duration::from_secs(30);

/// How to load the relays.
pub struct SaturationOptions {
    /// The directory for identity files.
    pub layout: Layout,
    /// The devices to run.
    pub share: Share,
    /// The address of each relay.
    pub relay_addresses: Vec<SocketAddr>,
    /// When the load starts, on all hosts.
    pub start_time: StartTime,
    /// The initial period that is not counted.
    pub warmup_duration: Duration,
    /// The counted period.
    pub duration: Duration,
    /// The syncs that this host keeps in progress.
    pub concurrency: usize,
}

/// What one or several hosts completed in the counted period.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct SaturationRecord {
    duration_s: f64,
    host_count: usize,
    /// The highest mean core utilization of a host. Near 1, the load is the limit and not the relays.
    max_host_utilization: f64,
    sync_times_ms: Vec<f32>,
    failed_sync_count: u64,
    committed_operation_count: u64,
    relays: Vec<RelayTotals>,
}

/// What one relay completed.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct RelayTotals {
    connection_count: u64,
    repository_sync_count: u64,
    served_operation_count: u64,
}

/// A device with its index and the number of times that it has committed.
type QueuedDevice = (SimulatedDevice, usize, usize);

/// Runs this host's devices of `plan` in a closed loop.
pub fn saturate_relays(plan: &Plan, options: &SaturationOptions) -> Result<SaturationRecord> {
    crate::system::process::raise_open_file_limit()?;
    let SaturationOptions { layout, share, .. } = options;
    let mut fleet = create_fleet(&SetupInput {
        plan,
        share,
        layout,
        shape: HistoryShape::Workload,
        cache_directory: None,
    })?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .build()?;
    let cores = CoreAssignment::new(0)?;
    let environment = Environment::new(
        runtime.handle().clone(),
        PathBuf::new(),
        layout.clone(),
        cores.clone(),
        Ipv4Addr::LOCALHOST.into(),
    );
    let create_url = |(index, address): (usize, &SocketAddr)| {
        Ok(RemoteUrl::new(
            *address,
            create_relay_identity(plan.workload.seed, layout, index, false)?
                .get_transport()
                .get_peer_key(),
        ))
    };
    let urls: Vec<RemoteUrl> = options
        .relay_addresses
        .iter()
        .enumerate()
        .map(create_url)
        .collect::<Result<_>>()?;

    let mut queue = VecDeque::<QueuedDevice>::new();
    for image in std::mem::take(&mut fleet.sites).into_values().flatten() {
        let index = image.device_index;
        let memberships = plan.get_site(index).memberships.iter().zip(&image.authors);
        let remotes = memberships.map(|(membership, author)| RepositoryRemotes {
            document_directory: None,
            is_selecting_media: false,
            checkout_directory: None,
            repository: author.get_repository(),
            relays: vec![urls[share.select_relay(membership.repository_index)].clone()],
            is_relay_operations_only: true,
            peers: Vec::new(),
            has_files: false,
            is_fetched: false,
        });
        let remotes = remotes.collect();
        let mut device = SimulatedDevice::new(environment.clone(), plan, image, std::iter::empty());
        device.configure_remotes(remotes)?;
        queue.push_back((device, index, 0));
    }
    ensure!(
        queue.len() >= options.concurrency,
        "this host has {} devices, fewer than --concurrency {}",
        queue.len(),
        options.concurrency
    );

    std::thread::sleep(
        options
            .start_time
            .wait_for_time()
            .duration_since(SystemTime::now())
            .unwrap_or_default(),
    );
    let counted_start = Instant::now() + options.warmup_duration;
    let generator = LoadGenerator {
        plan,
        fleet: &fleet,
        urls: &urls,
        counted_period: counted_start..counted_start + options.duration,
        queue: Mutex::new(queue),
        record: Mutex::new(SaturationRecord {
            duration_s: options.duration.as_secs_f64(),
            host_count: 1,
            relays: vec![RelayTotals::default(); urls.len()],
            ..SaturationRecord::default()
        }),
    };
    let ticks = CoreTicks::read(&cores.other_cores)?;
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..options.concurrency)
            .map(|_| scope.spawn(|| generator.run_worker(runtime.handle())))
            .collect();
        workers
            .into_iter()
            .try_for_each(|worker| worker.join().expect("a worker does not panic"))
    })?;
    let max_host_utilization = CoreTicks::read(&cores.other_cores)?.compute_utilization(&ticks);
    Ok(SaturationRecord {
        max_host_utilization,
        ..generator.record.into_inner()
    })
}

impl SaturationRecord {
    /// Adds the record of another host of the same run.
    pub fn add_record(&mut self, other: Self) {
        self.duration_s = other.duration_s;
        self.host_count += other.host_count;
        self.max_host_utilization = self.max_host_utilization.max(other.max_host_utilization);
        self.sync_times_ms.extend(other.sync_times_ms);
        self.failed_sync_count += other.failed_sync_count;
        self.committed_operation_count += other.committed_operation_count;
        self.relays.resize(
            self.relays.len().max(other.relays.len()),
            RelayTotals::default(),
        );
        for (totals, other) in self.relays.iter_mut().zip(other.relays) {
            totals.connection_count += other.connection_count;
            totals.repository_sync_count += other.repository_sync_count;
            totals.served_operation_count += other.served_operation_count;
        }
    }

    /// Returns the rates and latencies.
    pub fn summarize(&self) -> serde_json::Value {
        let compute_rate = |count: u64| round_figure(count as f64 / self.duration_s);
        let list_rates = |get_count: fn(&RelayTotals) -> u64| -> Vec<f64> {
            self.relays
                .iter()
                .map(|totals| compute_rate(get_count(totals)))
                .collect()
        };
        let times: Distribution = self
            .sync_times_ms
            .iter()
            .map(|&time_ms| f64::from(time_ms))
            .collect();
        serde_json::json!({
            "host_count": self.host_count,
            "max_host_utilization": round_figure(self.max_host_utilization),
            "failed_sync_count": self.failed_sync_count,
            "device_syncs_per_s": compute_rate(self.sync_times_ms.len() as u64),
            "pushed_operations_per_s": compute_rate(self.committed_operation_count),
            "connections_per_s_by_relay": list_rates(|totals| totals.connection_count),
            "repository_syncs_per_s_by_relay": list_rates(|totals| totals.repository_sync_count),
            "served_operations_per_s_by_relay": list_rates(|totals| totals.served_operation_count),
            "sync_p50_ms": times.get_p50(),
            "sync_p99_ms": times.get_p99(),
        })
    }
}

struct LoadGenerator<'a> {
    plan: &'a Plan,
    fleet: &'a Fleet,
    urls: &'a [RemoteUrl],
    counted_period: std::ops::Range<Instant>,
    /// The devices that are not syncing, the one that has waited longest first.
    queue: Mutex<VecDeque<QueuedDevice>>,
    record: Mutex<SaturationRecord>,
}

impl LoadGenerator<'_> {
    fn run_worker(&self, runtime: &tokio::runtime::Handle) -> Result<()> {
        while Instant::now() < self.counted_period.end {
            let (mut device, index, round) = self
                .queue
                .lock()
                .pop_front()
                .expect("there are no more workers than devices");
            for (offset, numbers) in draw_offline_commits(self.plan, index, round + 1) {
                let repository_index =
                    self.plan.get_site(index).memberships[offset].repository_index;
                let ledger = self.fleet.ledgers[repository_index]
                    .as_ref()
                    .expect("setup creates the ledgers of a device's repositories");
                device.commit_payloads(ledger, offset, &numbers)?;
            }
            let start = Instant::now();
            let request = SyncRequest {
                timeout: SYNC_TIMEOUT,
                is_operations_only: true,
            };
            let outcomes = runtime.block_on(device.create_sync(request, Arc::new(|_| {})));
            self.queue.lock().push_back((device, index, round + 1));
            if !self.counted_period.contains(&Instant::now()) {
                continue;
            }
            let record = &mut *self.record.lock();
            if !outcomes.iter().all(|outcome| {
                outcome
                    .plan
                    .repositories
                    .iter()
                    .all(|id| outcome.is_complete_relay_of(id))
            }) {
                record.failed_sync_count += 1;
                continue;
            }
            record
                .sync_times_ms
                .push(start.elapsed().as_secs_f32() * 1000.0);
            record.committed_operation_count +=
                self.plan.devices[index].offline_operation_count as u64;
            for (url, totals) in self.urls.iter().zip(&mut record.relays) {
                for plan in outcomes
                    .iter()
                    .map(|outcome| &outcome.plan)
                    .filter(|plan| plan.url == *url)
                {
                    totals.connection_count += 1;
                    totals.repository_sync_count += plan.repositories.len() as u64;
                    totals.served_operation_count +=
                        plan.options.counters.operations_received.get();
                }
            }
        }
        Ok(())
    }
}
