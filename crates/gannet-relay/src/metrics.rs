//! Prometheus metrics and the health check. `docs/relay.md` lists them.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use gannet_core::RepositoryId;
use gannet_node::driver::{
    ConnectionError, ConnectionState, Measurement, Node, Remote, RepositoryError, Server,
    TrafficCounters,
};
use gannet_store::{BlockStore, Store};
use gannet_sync::session::{ExchangeError, Refusal};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::{access::TokenAuthorizer, archiver::Archiver, http::Monitored};

type Labels = [(&'static str, &'static str); 1];

/// The metrics that events update.
#[derive(Debug)]
pub struct Metrics {
    sync_seconds: Histogram,
    write_seconds: Histogram,
    mirror_lag_seconds: Histogram,
    refusals: Family<Labels, Counter>,
    connection_errors: Family<Labels, Counter>,
    write_errors: Counter,
    scrubbed_bytes: Counter,
    has_last_write_failed: AtomicBool,
    is_stopping: AtomicBool,
}

/// Everything that a scrape reads.
pub struct MetricSources {
    pub metrics: Arc<Metrics>,
    pub node: Arc<Node>,
    pub server: Arc<Server<TokenAuthorizer>>,
    pub counters: Arc<TrafficCounters>,
    pub store: Store,
    pub block_store: BlockStore,
    pub mirrors: Arc<Vec<Remote>>,
    pub archiver: Arc<Archiver>,
}

impl Metrics {
    pub fn new() -> Self {
        // From 0.25 ms to 65 s.
        let create_histogram = || Histogram::new(exponential_buckets(0.000_25, 2.0, 19));
        Self {
            sync_seconds: create_histogram(),
            write_seconds: create_histogram(),
            mirror_lag_seconds: create_histogram(),
            refusals: Family::default(),
            connection_errors: Family::default(),
            write_errors: Counter::default(),
            scrubbed_bytes: Counter::default(),
            has_last_write_failed: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
        }
    }

    pub fn record(&self, measurement: Measurement<'_>) {
        let count = |family: &Family<Labels, Counter>, reason| {
            family.get_or_create(&[("reason", reason)]).inc() + 1
        };
        match measurement {
            Measurement::Served(elapsed) => self.sync_seconds.observe(elapsed.as_secs_f64()),
            Measurement::Replicated(elapsed) => {
                self.mirror_lag_seconds.observe(elapsed.as_secs_f64())
            }
            Measurement::Write(elapsed, error) => {
                self.write_seconds.observe(elapsed.as_secs_f64());
                self.write_errors.inc_by(error.is_some().into());
                // Only changes are logged, so that a full disk does not flood the log.
                match (
                    self.has_last_write_failed.swap(error.is_some(), Relaxed),
                    error,
                ) {
                    (false, Some(error)) => tracing::error!(%error, "cannot store operations"),
                    (true, None) => tracing::info!("operations are stored again"),
                    _ => {}
                }
            }
            Measurement::Overloaded => _ = count(&self.refusals, "overloaded"),
            Measurement::ExchangeFailed(error) => {
                if let ExchangeError::Storage(error) = error {
                    tracing::error!(%error, "cannot read a repository");
                }
                count(&self.refusals, label_refusal(error));
            }
            Measurement::ConnectionFailed(error) => {
                let reason = label_connection_error(error);
                let error_count = count(&self.connection_errors, reason);
                // Any key can cause them, so the log grows only logarithmically.
                if reason == "protocol" && error_count.is_power_of_two() {
                    tracing::info!(%error, error_count, "a connection failed");
                }
            }
        }
    }

    pub fn has_last_write_failed(&self) -> bool {
        self.has_last_write_failed.load(Relaxed)
    }

    pub fn record_scrub(&self, byte_count: u64) {
        self.scrubbed_bytes.inc_by(byte_count);
    }

    pub fn record_shutdown(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    #[rustfmt::skip]
    fn register(&self, registry: &mut Registry) {
        registry.register("sync_seconds", "Time from a request to its last answer", self.sync_seconds.clone());
        registry.register("write_seconds", "Time until a batch is durable, with queueing and fsync", self.write_seconds.clone());
        registry.register("mirror_lag_seconds", "Time from notice of a change until both relays hold it", self.mirror_lag_seconds.clone());
        registry.register("refusals", "Connections and exchanges that were refused", self.refusals.clone());
        registry.register("connection_errors", "Connections that ended with an error", self.connection_errors.clone());
        registry.register("write_errors", "Batches that could not be stored", self.write_errors.clone());
        registry.register("scrubbed_bytes", "Bytes of blocks that the scrub has checked", self.scrubbed_bytes.clone());
    }
}

impl MetricSources {
    #[rustfmt::skip]
    fn register_samples(&self, registry: &mut Registry) {
        let traffic: Vec<_> = self.mirrors.iter().map(Remote::get_counters).chain([&*self.counters]).collect();
        let sum = |select: fn(&TrafficCounters) -> u64| traffic.iter().copied().map(select).sum::<u64>();
        let blocks = self.node.get_blocks().map(|service| service.get_totals()).unwrap_or_default();
        for (name, help, value) in [
            ("sent_bytes", "Bytes written to sockets", sum(|counters| counters.bytes_sent.get())),
            ("received_bytes", "Bytes read from sockets", sum(|counters| counters.bytes_received.get())),
            ("sent_operations", "Operations sent", sum(|counters| counters.operations_sent.get())),
            ("stored_operations", "New operations made durable", sum(|counters| counters.operations_received.get())),
            ("sent_block_bytes", "Bytes of blocks sent", blocks.sent_bytes),
            ("received_block_bytes", "Bytes of blocks received and verified", blocks.received_bytes),
            ("damaged_blocks", "Stored blocks that were dropped as damaged or missing", self.block_store.get_damaged_block_count()),
            ("corrupt_blocks", "Received blocks that failed their hash check", blocks.corrupt_block_count),
            ("refused_files", "Offered files refused for a quota or a storage error", blocks.refused_root_count),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let seconds = Family::<Labels, Counter<f64, AtomicU64>>::default();
        for (cause, time) in self.node.get_connection_times().iter_times() {
            seconds.get_or_create(&[("cause", cause.get_name())]).inc_by(time.as_secs_f64());
        }
        registry.register("connection_time_seconds", "Time of the accepted connections while they had work, summed", seconds);
        let usage = self.block_store.get_usage().ok();
        let volumes = self.block_store.list_missing_volumes().ok();
        let offline_count = volumes.map(|volumes| volumes.len() as u64);
        for (name, help, value) in [
            ("connections", "Accepted connections that are open", Some(self.server.get_connection_count() as u64)),
            ("step_queue_length", "Session steps that are queued or running", Some(self.node.get_step_count() as u64)),
            ("send_limit_bytes_per_second", "The rate to which sending is limited while the link is full, or 0", Some(self.node.get_send_limit().unwrap_or(0.0) as u64)),
            ("receive_limit_bytes_per_second", "The rate to which requests for blocks are limited while the link is full, or 0", Some(self.node.get_receive_limit().unwrap_or(0.0) as u64)),
            ("write_queue_bytes", "Bytes of operations that wait for the disk", Some(self.store.get_queued_bytes() as u64)),
            ("block_queue_bytes", "Bytes of blocks that are still to be fetched", Some(blocks.remaining_download_bytes)),
            ("history_bytes", "Length of the history log", self.store.get_change_counter().ok()),
            ("block_bytes", "Bytes of stored blocks", usage.map(|usage| usage.byte_count)),
            ("blocks", "Stored blocks", usage.map(|usage| usage.block_count)),
            ("block_quota_bytes", "The quota for all blocks", self.block_store.get_options().quota_bytes),
            ("offline_volumes", "Volumes that are missing", offline_count),
        ] {
            if let Some(value) = value {
                registry.register(name, help, ConstGauge::new(value as f64));
            }
        }
        let [connected, pending, failed] = [(); 3].map(|()| Family::<[(&str, String); 1], Gauge>::default());
        for mirror in self.mirrors.iter() {
            let (labels, status) = ([("remote", mirror.get_plan().url.format_authority())], mirror.get_status());
            connected.get_or_create(&labels).set((status.state == ConnectionState::Connected).into());
            // A move to another relay ends when this is 0, so whatever is unknown counts as pending.
            let failed_count = status.results.iter().filter(|(id, result)| is_unmirrored(mirror, id, result) && !status.pending.contains(id)).count();
            let is_unknown = status.state != ConnectionState::Connected || !status.results.values().any(Result::is_ok) || blocks.refused_root_count > 0;
            pending.get_or_create(&labels).set((status.pending.len() + failed_count).max(is_unknown.into()) as i64);
            failed.get_or_create(&labels).set(status.results.values().filter(|result| result.is_err()).count() as i64);
        }
        registry.register("mirror_connected", "Whether the followed relay is connected", connected);
        registry.register("mirror_pending_repositories", "Repositories that are not completely mirrored; at least 1 if that is unknown", pending);
        registry.register("mirror_failed_repositories", "Repositories whose last exchange failed", failed);
    }
}

impl Monitored for MetricSources {
    fn encode_metrics(&self) -> Result<String, fmt::Error> {
        let (mut registry, mut text) = (Registry::with_prefix("gannet"), String::new());
        self.metrics.register(&mut registry);
        self.register_samples(&mut registry);
        self.archiver.register_metrics(&mut registry);
        encode(&mut text, &registry).map(|()| text)
    }

    fn check_health(&self) -> Result<String, String> {
        if self.metrics.is_stopping.load(Relaxed) {
            Err("the relay is shutting down".into())
        } else if self.metrics.has_last_write_failed.load(Relaxed) {
            Err("the last write of operations failed; the log has the cause".into())
        } else if self.store.get_change_counter().is_err() {
            Err("the history index cannot be read".into())
        } else {
            self.archiver.check_bucket_health()
        }
    }
}

/// Returns whether `result` leaves anything of `repository` to mirror. A relay announces the repositories
/// that its operator has dropped, and then answers that it lacks them.
fn is_unmirrored(
    mirror: &Remote,
    repository: &RepositoryId,
    result: &Result<(), RepositoryError>,
) -> bool {
    match result {
        Err(RepositoryError::Exchange(ExchangeError::Refused(Refusal::UnknownRepository))) => {
            mirror.get_plan().repositories.contains(repository)
        }
        result => result.is_err(),
    }
}

fn label_refusal(error: &ExchangeError) -> &'static str {
    match error {
        ExchangeError::Refused(Refusal::UnknownRepository) => "unknown_repository",
        ExchangeError::Refused(Refusal::NotMember) => "not_member",
        ExchangeError::Refused(Refusal::Revoked) => "revoked",
        ExchangeError::Refused(Refusal::CatchingUp) => "catching_up",
        ExchangeError::Storage(_) => "storage",
        _ => "invalid_data",
    }
}

fn label_connection_error(error: &ConnectionError) -> &'static str {
    match error {
        ConnectionError::Transport(_) | ConnectionError::Closed | ConnectionError::Refused(_) => {
            "cut"
        }
        ConnectionError::Silent { .. } | ConnectionError::Stalled { .. } => "timeout",
        ConnectionError::Storage(_) => "storage",
        ConnectionError::UnauthorizedInput => "unauthorized_input",
        _ => "protocol",
    }
}
