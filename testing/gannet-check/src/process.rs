//! Child processes, and the signals that are injected into them.

use std::{
    fs::File,
    io::{Seek, Write},
    os::unix::{fs::FileExt, process::ExitStatusExt},
    process::{Child, Command},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::RwLock;
use rustix::process::{Pid, Signal, kill_process};

use crate::record::Exit;

/// A command that runs longer than this counts as hung.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_STDERR_LENGTH: usize = 1000;

/// Held exclusively while a future working file is open for writing. A child forked in that time would
/// keep the descriptor until its exec, and `commit` would rightly defer the file as being written.
pub static FORK_LOCK: RwLock<()> = RwLock::new(());

/// A child whose output goes to unnamed files. It is killed when dropped.
pub struct Process {
    child: Child,
    stdout: File,
    stderr: File,
}

impl Process {
    /// Starts `command` with `input` on its stdin.
    pub fn spawn(command: &mut Command, input: &[u8]) -> Result<Self> {
        let (mut stdin, stdout, stderr) = (
            tempfile::tempfile()?,
            tempfile::tempfile()?,
            tempfile::tempfile()?,
        );
        stdin.write_all(input)?;
        stdin.rewind()?;
        let _guard = FORK_LOCK.read();
        let child = command
            .stdin(stdin)
            .stdout(stdout.try_clone()?)
            .stderr(stderr.try_clone()?)
            .spawn();
        let child = child.with_context(|| {
            format!(
                "cannot start {:?}; for gannet, build it or pass --gannet",
                command.get_program()
            )
        })?;
        Ok(Self {
            child,
            stdout,
            stderr,
        })
    }

    /// Returns how the process ended, or `None` if it is still running after `timeout`.
    pub fn wait_for_exit(&mut self, timeout: Duration) -> Result<Option<Exit>> {
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(status) = self.child.try_wait()? {
                // A power loss may reach a child before this process; nothing may be concluded from that.
                ensure!(
                    status.signal() != Some(Signal::KILL.as_raw()),
                    "a child received a SIGKILL that was not injected"
                );
                return Ok(Some(status.code().map_or(Exit::Crashed, Exit::Status)));
            }
            if Instant::now() >= deadline {
                return Ok(None);
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Waits until a server has printed its URL.
    pub fn wait_for_url(&mut self) -> Result<String> {
        let deadline = Instant::now() + COMMAND_TIMEOUT;
        loop {
            if let Some((url, _)) = String::from_utf8(self.read_stdout()?)?.split_once('\n') {
                return Ok(url.to_owned());
            }
            if self.wait_for_exit(POLL_INTERVAL)?.is_some() || Instant::now() >= deadline {
                bail!("the server printed no URL: {}", self.read_stderr()?);
            }
        }
    }

    /// Sends SIGKILL. Returns `Exit::Killed` only if that signal ended the process.
    pub fn send_kill(&mut self) -> Result<Exit> {
        if let Some(exit) = self.wait_for_exit(Duration::ZERO)? {
            return Ok(exit);
        }
        self.child.kill()?;
        let status = self.child.wait()?;
        Ok(match status.code() {
            Some(code) => Exit::Status(code),
            None if status.signal() == Some(Signal::KILL.as_raw()) => Exit::Killed,
            None => Exit::Crashed,
        })
    }

    /// Sends SIGSTOP, and SIGCONT after `duration`.
    pub fn pause_for(&mut self, duration: Duration) -> Result<()> {
        if self.child.try_wait()?.is_none() {
            kill_process(Pid::from_child(&self.child), Signal::STOP)?;
            thread::sleep(duration);
            kill_process(Pid::from_child(&self.child), Signal::CONT)?;
        }
        Ok(())
    }

    /// Returns all of stdout so far.
    pub fn read_stdout(&self) -> Result<Vec<u8>> {
        read_file(&self.stdout)
    }

    /// Returns the end of stderr, followed by the signal that has ended the process, if any.
    pub fn read_stderr(&mut self) -> Result<String> {
        let mut bytes = read_file(&self.stderr)?;
        if let Some(signal) = self.child.try_wait()?.and_then(|status| status.signal()) {
            bytes.extend(format!("[signal {signal}]").bytes());
        }
        Ok(String::from_utf8_lossy(&bytes[bytes.len().saturating_sub(MAX_STDERR_LENGTH)..]).into())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.send_kill();
    }
}

/// Reads without moving the file offset, which the child shares.
fn read_file(file: &File) -> Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}
