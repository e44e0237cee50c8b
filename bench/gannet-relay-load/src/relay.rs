//! Runs a `gannet relay` process and measures its resources.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use gannet_transport::url::RemoteUrl;
use rustix::process::{Pid, Signal, kill_process};

const METRICS_PORT_OFFSET: u16 = 2000;

/// What starts a relay, also a second time.
pub struct RelayCommand {
    pub program: PathBuf,
    pub data_directory: PathBuf,
    pub address: std::net::SocketAddr,
    pub cores: Vec<usize>,
    pub arguments: Vec<String>,
    pub variables: Vec<(&'static str, String)>,
}

/// A running relay. Dropping it kills the process.
pub struct Relay {
    process: Child,
    metrics_port: u16,
    pub url: RemoteUrl,
}

/// The totals of a relay since its start.
#[derive(Clone, Copy)]
pub struct Sample {
    pub time: Instant,
    pub cpu_s: f64,
    pub traffic_bytes: f64,
    /// The datagrams that full receive buffers have dropped, in the whole network namespace.
    pub drop_count: u64,
}

/// A cgroup of the version 1 `blkio` controller, which is removed when it is dropped.
pub struct DiskLimit {
    directory: PathBuf,
}

impl RelayCommand {
    pub fn start_relay(&self) -> Result<Relay> {
        let cores = Vec::from_iter(self.cores.iter().map(usize::to_string)).join(",");
        let metrics_port = self.address.port() + METRICS_PORT_OFFSET;
        let log_path = self.data_directory.with_extension("log");
        let mut process = Command::new("taskset")
            .args(["-c", &cores])
            .arg(&self.program)
            .args(["relay", "--scrub-rate", "0", "--data"])
            .arg(&self.data_directory)
            .args(["--listen", &self.address.to_string()])
            .args(["--metrics", &format!("127.0.0.1:{metrics_port}")])
            .args(&self.arguments)
            .envs(self.variables.clone())
            .stdout(Stdio::piped())
            .stderr(File::create(&log_path)?)
            .spawn()?;
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().context("stdout is not piped")?)
            .read_line(&mut line)?;
        let read_log = || fs::read_to_string(&log_path).unwrap_or_default();
        Ok(Relay {
            url: (line.trim().parse()).with_context(read_log)?,
            process,
            metrics_port,
        })
    }

    /// Runs `gannet relay flush` for the running relay.
    pub fn flush_relay(&self) -> Result<()> {
        let mut command = Command::new(&self.program);
        command.args(["relay", "flush", "--data"]);
        let output = command.arg(&self.data_directory).output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "relay flush failed: {message}");
        Ok(())
    }
}

impl Relay {
    pub fn get_process_id(&self) -> u32 {
        self.process.id()
    }

    pub fn stop(&mut self, signal: Signal) -> Result<()> {
        kill_process(Pid::from_child(&self.process), signal)?;
        Ok(self.process.wait().map(drop)?)
    }

    /// Returns the sum of the metrics whose names, after `gannet_`, are among `names`.
    pub fn sum_metrics(&self, names: &[&str]) -> Result<f64> {
        let (mut stream, mut text) = (
            TcpStream::connect(("127.0.0.1", self.metrics_port))?,
            String::new(),
        );
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut text)?;
        let parse_line = |line: &str| {
            let name = line.strip_prefix("gannet_")?.split([' ', '{']).next()?;
            let value = line.rsplit(' ').next()?.parse::<f64>().ok();
            value.filter(|_| names.contains(&name))
        };
        Ok(text.lines().filter_map(parse_line).sum())
    }

    pub fn read_sample(&self) -> Result<Sample> {
        let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(
            self.process.id().try_into()?,
        ))?;
        Ok(Sample {
            time: Instant::now(),
            drop_count: read_drop_count().unwrap_or(0),
            cpu_s: std::time::Duration::from(clock.now()?).as_secs_f64(),
            traffic_bytes: self.sum_metrics(&["sent_bytes_total", "received_bytes_total"])?,
        })
    }

    /// Returns the number that follows `field` in the process's status file.
    pub fn read_status(&self, field: &str) -> Result<u64> {
        let text = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let value = (text.lines()).find_map(|line| line.strip_prefix(field)?.strip_prefix(':'));
        let number = value.and_then(|value| value.split_whitespace().next());
        Ok(number.context("the status lacks the field")?.parse()?)
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        drop((self.process.kill(), self.process.wait()));
    }
}

impl DiskLimit {
    /// Limits the I/O of `relay` to the disk of `data_directory`. A limit of 0 is none.
    pub fn apply(
        relay: &Relay,
        data_directory: &Path,
        read_iops: u64,
        write_bytes_s: u64,
    ) -> Result<Self> {
        let name = format!("gannet-relay-load-{}", std::process::id());
        let limit = Self {
            directory: Path::new("/sys/fs/cgroup/blkio").join(name),
        };
        fs::create_dir(&limit.directory).context("disk limits need root and cgroup v1 blkio")?;
        let device = fs::metadata(data_directory)?.dev();
        let device = format!(
            "{}:{}",
            rustix::fs::major(device),
            rustix::fs::minor(device)
        );
        for (name, value) in [("read_iops", read_iops), ("write_bps", write_bytes_s)] {
            let path = (limit.directory).join(format!("blkio.throttle.{name}_device"));
            fs::write(path, format!("{device} {value}"))
                .context("disk limits need --directory on a whole block device")?;
        }
        let process_id = relay.get_process_id().to_string();
        fs::write(limit.directory.join("cgroup.procs"), process_id)?;
        Ok(limit)
    }

    /// Returns the read requests that the relay has sent to its disks under this limit.
    pub fn count_reads(&self) -> Result<u64> {
        let text = fs::read_to_string(self.directory.join("blkio.throttle.io_serviced"))?;
        let counts = text.lines().filter_map(|line| line.split_once(" Read "));
        counts.map(|(_, count)| Ok(count.parse::<u64>()?)).sum()
    }
}

impl Drop for DiskLimit {
    fn drop(&mut self) {
        let processes = fs::read_to_string(self.directory.join("cgroup.procs"));
        for process_id in processes.unwrap_or_default().lines() {
            drop(fs::write(
                self.directory.with_file_name("cgroup.procs"),
                process_id,
            ));
        }
        drop(fs::remove_dir(&self.directory));
    }
}

fn read_drop_count() -> Option<u64> {
    let text = fs::read_to_string("/proc/thread-self/net/snmp").ok()?;
    let mut rows = text.lines().filter_map(|line| line.strip_prefix("Udp: "));
    let mut columns = rows.next()?.split(' ').zip(rows.next()?.split(' '));
    columns
        .find(|(name, _)| *name == "RcvbufErrors")?
        .1
        .parse()
        .ok()
}

/// Drops the files below `path` from the page cache.
pub fn evict_files(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict_files(&entry?.path()));
    }
    let file = File::open(path)?;
    file.sync_all()?;
    gannet_platform::release_cache(&file, 0..file.metadata()?.len());
    Ok(())
}
