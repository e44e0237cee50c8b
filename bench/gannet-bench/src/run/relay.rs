//! The relay process of a run on one machine, and the faults that act on it.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    path::Path,
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result};
use gannet_bucket::{Fault, TestBucket, format_url};
use gannet_transport::url::RemoteUrl;

use super::{Run, double::RelayFaults};
use crate::{
    report::{RelayFigures, compute_relay_shares, statistics::round_figure},
    setup::Layout,
    system::{
        files::{evict_from_page_cache, measure_disk_usage, remove_directory},
        process::Usage,
        server::Server,
    },
    workload::{FaultKind, Firewall},
};

const METRICS_TIMEOUT: Duration = Duration::from_secs(10);

/// The relay across its restarts.
pub struct LocalRelay {
    server: Option<Server>,
    url: RemoteUrl,
    cores: Vec<usize>,
    metrics_address: SocketAddr,
    /// Its metrics at time 0, or nothing after a restart.
    initial_metrics: String,
    /// The usage of the processes that have ended.
    earlier_usage: Usage,
    start_times_ms: Vec<f64>,
    /// How many kills await their restart.
    down_count: usize,
    /// The indexes of the active faults that the test double applies.
    double_fault_indexes: Vec<usize>,
    bucket: Option<TestBucket>,
}

/// Returns the command that runs `program` as the relay of `layout` with the identity at `identity_path`.
pub fn create_relay_command(
    program: &Path,
    layout: &Layout,
    identity_path: &Path,
    address: SocketAddr,
) -> Command {
    let mut command = Command::new(program);
    command.args(["relay", "--listen", &address.to_string()]);
    command
        .arg("--data")
        .arg(layout.get_relay_directory())
        .arg("--identity")
        .arg(identity_path);
    command
}

impl LocalRelay {
    /// Starts the relay on `cores`, with none of its files in the page cache.
    pub fn start(run: &Run, cores: &[usize]) -> Result<Self> {
        evict_from_page_cache(&run.options.layout.get_relay_directory())?;
        let bucket = (run.options.bucket)
            .map(|settings| start_bucket(run, settings))
            .transpose()?;
        let (server, metrics_address) = start_server(run, cores, 0, bucket.as_ref())?;
        Ok(Self {
            url: server.url.clone(),
            start_times_ms: vec![round_figure(server.start_time.as_secs_f64() * 1000.0)],
            server: Some(server),
            cores: cores.to_vec(),
            metrics_address,
            initial_metrics: String::new(),
            earlier_usage: Usage::default(),
            down_count: 0,
            double_fault_indexes: Vec::new(),
            bucket,
        })
    }

    /// Returns the URL that the relay printed.
    pub fn get_url(&self) -> &RemoteUrl {
        &self.url
    }

    /// Leaves the time of setup out of the time shares.
    pub fn start_time_shares(&mut self) {
        self.initial_metrics = self.read_metrics().unwrap_or_default();
    }

    /// Returns the relay's resources so far. Exceeding its memory limit is a violation.
    pub fn read_figures(&mut self, run: &Run) -> RelayFigures {
        let mut usage = self.earlier_usage;
        usage.add_usage(
            self.server
                .as_mut()
                .map(|server| server.process.sample_usage())
                .unwrap_or_default(),
        );
        (self.bucket.iter()).for_each(|bucket| eprintln!("{:?}", bucket.proxy.get_counts()));
        let limit_mib = run.plan.workload.relay_memory_mib;
        if usage.peak_rss_bytes > limit_mib << 20 {
            run.add_violation(
                None,
                format!(
                    "the relay's RSS reached {} MiB, above relay_memory_mib = {limit_mib}",
                    usage.peak_rss_bytes >> 20
                ),
            );
        }
        RelayFigures {
            relay_cpu_seconds: round_figure(usage.cpu_s),
            relay_peak_rss_bytes: usage.peak_rss_bytes,
            relay_disk_read_bytes: usage.disk_read_bytes,
            relay_disk_write_bytes: usage.disk_write_bytes,
            relay_disk_usage_bytes: measure_disk_usage(&run.options.layout.get_relay_directory()),
            relay_start_ms: self.start_times_ms.clone(),
            // The test double has no metrics, and nor has a relay that is down.
            relay_time_shares: (self.read_metrics())
                .map(|metrics| compute_relay_shares(&self.initial_metrics, &metrics))
                .unwrap_or_default(),
        }
    }

    /// Starts or ends the relay fault `fault_index`.
    pub fn apply_fault(&mut self, run: &Run, fault_index: usize, is_starting: bool) -> Result<()> {
        let kind = run.plan.faults[fault_index].fault.kind;
        let is_disturbing = !matches!(kind, FaultKind::RelayKill | FaultKind::RelayCorrupt);
        if is_disturbing && is_starting {
            run.relay.set_disturbed(true);
        }
        match kind {
            FaultKind::RelayWithhold | FaultKind::RelayCorrupt => {
                self.double_fault_indexes
                    .retain(|&index| index != fault_index);
                self.double_fault_indexes
                    .extend(is_starting.then_some(fault_index));
                self.send_double_faults(run)?;
            }
            _ if is_starting => self.kill(run, kind, fault_index)?,
            _ => self.restart(run)?,
        }
        if is_disturbing && !is_starting {
            run.relay.set_disturbed(false);
        }
        Ok(())
    }

    fn read_metrics(&self) -> Result<String> {
        let mut stream = TcpStream::connect_timeout(&self.metrics_address, METRICS_TIMEOUT)?;
        stream.set_read_timeout(Some(METRICS_TIMEOUT))?;
        stream.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n")?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        Ok(response)
    }

    fn kill(&mut self, run: &Run, kind: FaultKind, fault_index: usize) -> Result<()> {
        self.down_count += 1;
        run.relay.detach_store(run)?;
        if let Some(mut server) = self.server.take() {
            self.earlier_usage
                .add_usage(server.process.kill_and_wait()?.0);
        }
        let directory = run.options.layout.get_relay_directory();
        if kind != FaultKind::RelayKill {
            remove_directory(&directory)?;
            let is_rollback = kind == FaultKind::RelayRollback;
            if is_rollback {
                std::fs::rename(
                    run.options.layout.get_snapshot_directory(fault_index),
                    &directory,
                )?;
            }
            run.relay
                .reset_holdings(run, is_rollback.then_some(&directory))?;
        }
        Ok(())
    }

    fn restart(&mut self, run: &Run) -> Result<()> {
        self.down_count -= 1;
        if self.down_count > 0 {
            return Ok(());
        }
        let (server, metrics_address) =
            start_server(run, &self.cores, self.url.port, self.bucket.as_ref())?;
        (self.metrics_address, self.initial_metrics) = (metrics_address, String::new());
        self.start_times_ms
            .push(round_figure(server.start_time.as_secs_f64() * 1000.0));
        self.server = Some(server);
        self.send_double_faults(run)?;
        run.relay.check_acknowledged(run)
    }

    /// Tells the test double, if it runs, which faults are active.
    fn send_double_faults(&mut self, run: &Run) -> Result<()> {
        let Some(server) = self.server.as_mut().filter(|_| needs_double(run)) else {
            return Ok(());
        };
        let mut faults = RelayFaults::default();
        for planned in self
            .double_fault_indexes
            .iter()
            .map(|&index| &run.plan.faults[index])
        {
            let repositories = planned
                .targets
                .iter()
                .map(|&index| run.get_ledger(index).get_archive().get_repository());
            faults
                .withheld_repositories
                .extend(repositories.map(|repository| repository.0));
            if planned.fault.kind == FaultKind::RelayCorrupt {
                faults.corruption_probability =
                    1.0 - (1.0 - faults.corruption_probability) * (1.0 - planned.fault.fraction);
            }
        }
        let input = server
            .process
            .child
            .stdin
            .as_mut()
            .context("the test double has no stdin")?;
        Ok(writeln!(input, "{}", serde_json::to_string(&faults)?)?)
    }
}

/// The bucket must start in the run's network namespace.
fn start_bucket(run: &Run, (delay_ms, fault_probability): (u64, f64)) -> Result<TestBucket> {
    anyhow::ensure!(
        !needs_double(run),
        "a relay that withholds or corrupts has no bucket"
    );
    anyhow::ensure!(
        (0.0..=1.0).contains(&fault_probability),
        "--bucket-fault-probability is {fault_probability}, expected 0 to 1"
    );
    let bucket = TestBucket::start(&run.options.layout.get_data_directory());
    let bucket = bucket.context("--bucket-delay-ms needs SeaweedFS")?;
    let seed = run.plan.workload.seed;
    bucket.proxy.set_delay(Duration::from_millis(delay_ms));
    (bucket.proxy).set_random_faults(seed, fault_probability, &Fault::TRANSIENT);
    Ok(bucket)
}

fn needs_double(run: &Run) -> bool {
    run.plan
        .workload
        .has_fault(&[FaultKind::RelayWithhold, FaultKind::RelayCorrupt])
}

/// Starts the relay on `port`, or on a free one if it is 0, and opens its store for observation.
/// Also returns the address of its metrics.
fn start_server(
    run: &Run,
    cores: &[usize],
    port: u16,
    bucket: Option<&TestBucket>,
) -> Result<(Server, SocketAddr)> {
    let layout = &run.options.layout;
    let program = if needs_double(run) {
        std::env::current_exe()?
    } else {
        run.options.gannet_path.clone()
    };
    let address = SocketAddr::new(run.network.get_listen_address(), port);
    let mut command = create_relay_command(
        &program,
        layout,
        &layout.get_identity_path(0, false),
        address,
    );
    if run
        .plan
        .workload
        .groups
        .iter()
        .any(|group| group.firewall == Firewall::HttpsProxy)
    {
        command.args(["--https", &SocketAddr::new(address.ip(), 443).to_string()]);
    }
    let metrics_address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
    if !needs_double(run) {
        command.args(["--metrics", &metrics_address.to_string()]);
        if let Some(bucket) = bucket {
            command.args(["--object-store", &format_url("relay"), "--spool-age", "5s"]);
            command.envs(bucket.list_variables());
        }
    }
    let server = Server::start(&mut command, cores, &layout.get_log_path("relay"))?;
    run.relay.attach_store(&layout.get_relay_directory())?;
    Ok((server, metrics_address))
}
