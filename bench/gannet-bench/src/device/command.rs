//! Runs the `gannet` command for one home.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    path::PathBuf,
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::{SyncEvent, TimeAccount};
use crate::system::{
    process::{Process, Usage},
    slow_disk::SlowDisk,
};

/// How often the resident set size of a running command is read.
const USAGE_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// A `gannet` binary with a home and a set of cores.
#[derive(Clone, Debug, Default)]
pub struct Gannet {
    /// The binary.
    pub path: PathBuf,
    /// The device's home.
    pub home: PathBuf,
    /// The cores on which its commands run.
    pub cores: Vec<usize>,
    /// The network in which its commands run.
    pub attachment: Attachment,
}

/// How a device's processes reach the network and the disk. The default is the generator's namespace, with no proxy or delay.
#[derive(Clone, Debug, Default)]
pub struct Attachment {
    /// Its host in a site's local network.
    pub host: Option<Arc<gannet_link::Host>>,
    /// The site's HTTP proxy.
    pub proxy_address: Option<std::net::SocketAddr>,
    /// Its disk, if that has slow flushes.
    pub slow_disk: Option<SlowDisk>,
}

/// A command that has been started.
pub struct RunningCommand {
    process: Arc<Mutex<Process>>,
    start: Instant,
}

/// How a command ended.
pub struct CommandResult {
    /// The exit status, or `None` after a signal.
    pub exit_code: Option<i32>,
    /// The lines of stderr that are not events.
    pub error_text: String,
    /// The time from its start until it closed its output.
    pub wall_time: Duration,
    /// Its resources.
    pub usage: Usage,
}

impl Gannet {
    /// Returns the command with `arguments` for this home.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.path);
        command.arg("--home").arg(&self.home).args(arguments);
        for name in ["HTTPS_PROXY", "ALL_PROXY", "NO_PROXY"] {
            command.env_remove(name).env_remove(name.to_lowercase());
        }
        command.envs(
            self.attachment
                .proxy_address
                .map(|address| ("HTTPS_PROXY", format!("http://{address}"))),
        );
        if let Some(disk) = &self.attachment.slow_disk {
            disk.attach(&mut command);
        }
        command
    }

    /// Returns the same without a slow disk, for the commands that are not timed.
    pub fn remove_flush_delay(&self) -> Self {
        let mut gannet = self.clone();
        gannet.attachment.slow_disk = None;
        gannet
    }

    /// Starts `command` on the device's cores and host.
    pub fn spawn_process(&self, command: &mut Command) -> Result<Process> {
        let mut spawn = || Process::spawn(command, &self.cores);
        match &self.attachment.host {
            Some(host) => host.run_inside(spawn)?,
            None => spawn(),
        }
        .with_context(|| format!("cannot start {}", self.path.display()))
    }

    /// Starts a command and gives it `input`.
    pub fn start_command(&self, arguments: &[&str], input: &[u8]) -> Result<RunningCommand> {
        let mut command = self.create_command(arguments);
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let start = Instant::now();
        let mut process = self.spawn_process(&mut command)?;
        process
            .child
            .stdin
            .take()
            .expect("stdin is piped")
            .write_all(input)?;
        Ok(RunningCommand {
            process: Arc::new(Mutex::new(process)),
            start,
        })
    }

    /// Runs a command with `--json` and returns its object. An exit status outside `exit_codes` is an error.
    pub fn run_json(
        &self,
        arguments: &[&str],
        input: &[u8],
        exit_codes: &[i32],
    ) -> Result<(serde_json::Value, CommandResult)> {
        let mut output = Vec::new();
        let result = self
            .start_command(&[arguments, &["--json"]].concat(), input)?
            .wait_for_result(&mut output, |_| {})?;
        let is_expected = result
            .exit_code
            .is_some_and(|code| exit_codes.contains(&code));
        ensure!(
            is_expected,
            "`gannet {}` failed: {}",
            arguments.join(" "),
            result.describe_error().unwrap_or_default()
        );
        Ok((serde_json::from_slice(&output).unwrap_or_default(), result))
    }

    /// Runs a command that must succeed, and returns the hash of its stdout.
    pub fn hash_output(&self, arguments: &[&str]) -> Result<blake3::Hash> {
        let mut hasher = blake3::Hasher::new();
        let error = self
            .start_command(arguments, &[])?
            .wait_for_result(&mut hasher, |_| {})?
            .describe_error();
        ensure!(
            error.is_none(),
            "`gannet {}` failed: {}",
            arguments.join(" "),
            error.unwrap_or_default()
        );
        Ok(hasher.finalize())
    }
}

impl RunningCommand {
    /// Returns a handle through which another thread can kill the command.
    pub fn get_process(&self) -> Arc<Mutex<Process>> {
        self.process.clone()
    }

    /// Copies the command's stdout to `output` and passes its `--events` lines to `on_event`, until it exits.
    pub fn wait_for_result(
        self,
        output: &mut (impl Write + Send),
        on_event: impl Fn(SyncEvent) + Send,
    ) -> io::Result<CommandResult> {
        let (mut stdout, stderr) = {
            let child = &mut self.process.lock().child;
            (
                child.stdout.take().expect("stdout is piped"),
                child.stderr.take().expect("stderr is piped"),
            )
        };
        let (error_text, wall_time) = std::thread::scope(|scope| {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            let copier = scope.spawn(move || io::copy(&mut stdout, output));
            let reader = scope.spawn(move || {
                let _closed_on_return = sender;
                read_events(stderr, on_event)
            });
            while receiver.recv_timeout(USAGE_SAMPLE_INTERVAL)
                == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
            {
                self.process.lock().sample_usage();
            }
            let wall_time = self.start.elapsed();
            copier.join().expect("copying does not panic")?;
            io::Result::Ok((reader.join().expect("reading does not panic")?, wall_time))
        })?;
        let (usage, status) = self.process.lock().wait_for_exit()?;
        Ok(CommandResult {
            exit_code: status.code(),
            error_text,
            wall_time,
            usage,
        })
    }
}

impl CommandResult {
    /// Returns the exit status and the error text, unless the command succeeded.
    pub fn describe_error(&self) -> Option<String> {
        match self.exit_code {
            Some(0) => None,
            Some(code) => Some(format!(
                "exit status {code}: {}",
                self.error_text.trim_end()
            )),
            None => Some(format!("ended by a signal: {}", self.error_text.trim_end())),
        }
    }
}

/// Passes each event line to `on_event` and returns the other lines.
fn read_events(stderr: impl Read, on_event: impl Fn(SyncEvent)) -> io::Result<String> {
    let mut error_text = String::new();
    for line in BufReader::new(stderr).lines() {
        let line = line?;
        if !dispatch_event(&line, &on_event) {
            error_text += &format!("{line} ");
        }
    }
    Ok(error_text)
}

/// Returns the event of a daemon's `time_shares` line, or of that field of the result of a sync that has just ended.
pub(super) fn parse_account(object: &serde_json::Value) -> Option<SyncEvent> {
    let now = SystemTime::UNIX_EPOCH.elapsed().ok()?;
    Some(SyncEvent::Account(TimeAccount {
        sync_id: object["start_unix_time_us"]
            .as_u64()
            .unwrap_or(now.as_micros() as u64),
        age: now.saturating_sub(
            object["unix_time_us"]
                .as_u64()
                .map_or(now, Duration::from_micros),
        ),
        time_ms: serde_json::from_value(object["time_ms"].clone()).ok()?,
    }))
}

/// Passes the event of `line` to `on_event`, and returns whether the line is an event.
pub(super) fn dispatch_event(line: &str, on_event: impl Fn(SyncEvent)) -> bool {
    let object: serde_json::Value = serde_json::from_str(line).unwrap_or_default();
    match object["event"].as_str().or(object["stage"].as_str()) {
        Some("pushed") => on_event(SyncEvent::Pushed),
        Some("synced") => on_event(SyncEvent::Synced),
        Some("complete") => on_event(SyncEvent::Ended(None)),
        Some("time_shares") => parse_account(&object).into_iter().for_each(on_event),
        Some(name) => on_event(SyncEvent::Stage(name.to_owned())),
        None => return false,
    }
    true
}
