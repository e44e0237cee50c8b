//! Runs commands on one device and records their answers.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde_json::Value;

use crate::{
    content::{identify_content, ignore_missing, list_files, strip_conflict_suffix},
    fleet::Fleet,
    photograph::read_colour,
    process::{COMMAND_TIMEOUT, Process},
    record::{Answer, Event, Exit, Recorder, Version},
    storage::Storage,
    table::is_table,
};

/// The number of a device's newest saved versions whose content each audit reads.
const READ_BACK_COUNT: usize = 3;
const ID_LENGTH: usize = 16;

/// A signal to inject into a running command.
#[derive(Clone, Copy)]
pub enum Interruption {
    /// SIGKILL after `delay`.
    Kill { delay: Duration },
    /// SIGSTOP after `delay`, for `duration`.
    Pause { delay: Duration, duration: Duration },
}

/// The result of a command.
pub struct Output {
    /// How it ended.
    pub exit: Exit,
    /// Its recorded answer.
    pub answer: Answer,
    /// Its stdout, if that is JSON.
    pub json: Value,
}

/// A home and a working directory.
pub struct Device<'a> {
    /// The node name in the record.
    pub name: String,
    /// The value of `--home`.
    pub home: PathBuf,
    /// The working directory.
    pub directory: PathBuf,
    /// The record of its commands.
    pub recorder: &'a Recorder,
    /// The program that it runs.
    pub binary: &'a Path,
    /// Whether that is the earlier release, which has no priorities, requests or previews.
    pub is_old: bool,
    /// The disk of its home and its working directory.
    pub storage: Storage,
    /// Held from the start of `status` or `log` until it is recorded, so that no later upload is recorded first.
    pub snapshot_lock: Mutex<()>,
}

impl<'a> Device<'a> {
    /// Names a device of `fleet` on `storage`, without creating anything.
    pub fn new(fleet: &Fleet<'a>, storage: Storage, name: &str) -> Self {
        Self {
            name: name.to_owned(),
            home: storage.path.join("home"),
            directory: storage.path.join("files"),
            recorder: fleet.recorder,
            binary: fleet.get_binary(name),
            is_old: fleet.old_nodes.contains(name),
            storage,
            snapshot_lock: Mutex::default(),
        }
    }

    /// Returns the program with this device's home and disk.
    pub fn build_command(&self) -> Result<Command> {
        let mut command = Command::new(self.binary);
        self.storage
            .attach_command(command.arg("--home").arg(&self.home))?;
        Ok(command)
    }

    /// Runs and records a command with no injected signal.
    pub fn run_command(&self, arguments: &[&str]) -> Result<Output> {
        self.run_interrupted(arguments, "", None)
    }

    /// Runs a set-up command, which must succeed, and returns its JSON output.
    pub fn run_setup(&self, arguments: &[&str]) -> Result<Value> {
        let output = self.run_command(arguments)?;
        ensure!(
            output.exit == Exit::Status(0),
            "{}: {arguments:?} ended with {:?}",
            self.name,
            output.exit
        );
        Ok(output.json)
    }

    /// Returns the device's public key.
    pub fn get_key(&self) -> Result<String> {
        let output = self.run_setup(&["id"])?;
        Ok(output["device_key"]
            .as_str()
            .context("id printed no device_key")?
            .to_owned())
    }

    /// Runs and records a command with `input` on its stdin.
    pub fn run_interrupted(
        &self,
        arguments: &[&str],
        input: &str,
        interruption: Option<Interruption>,
    ) -> Result<Output> {
        let _guard = matches!(arguments[0], "status" | "log").then(|| self.snapshot_lock.lock());
        let mut command = self.build_command()?;
        if !matches!(arguments[0], "id" | "init" | "clone") {
            command.arg("-C").arg(&self.directory);
        }
        command.args((arguments[0] != "preview").then_some("--json"));
        let mut process = Process::spawn(command.args(arguments), input.as_bytes())?;
        let mut exit = None;
        match interruption {
            Some(Interruption::Kill { delay }) => {
                process.wait_for_exit(delay)?;
                exit = Some(process.send_kill()?);
            }
            Some(Interruption::Pause { delay, duration })
                if process.wait_for_exit(delay)?.is_none() =>
            {
                self.recorder.append_event(Event::Pause {
                    node: self.name.clone(),
                })?;
                process.pause_for(duration)?;
            }
            _ => {}
        }
        let exit = match exit {
            Some(exit) => exit,
            None => process
                .wait_for_exit(COMMAND_TIMEOUT)?
                .unwrap_or(Exit::TimedOut),
        };
        let stdout = process.read_stdout()?;
        let json = serde_json::from_slice(&stdout).unwrap_or_default();
        let answer = parse_answer(arguments[0], exit, &stdout, &json).with_context(|| {
            format!("the output of {arguments:?} lacks a documented field: {json}")
        })?;
        let mut stderr = String::new();
        if exit != Exit::Status(0) {
            stderr = process.read_stderr()?;
            stderr.extend(json.get("errors").map(Value::to_string));
        }
        self.recorder.append_event(Event::Command {
            node: self.name.clone(),
            arguments: arguments
                .iter()
                .map(|argument| argument.to_string())
                .collect(),
            exit,
            answer: answer.clone(),
            stderr,
        })?;
        Ok(Output { exit, answer, json })
    }

    /// Lists the paths in the working directory, except those of tables.
    pub fn list_paths(&self) -> Result<Vec<String>> {
        let files = list_files(&self.directory)?;
        files
            .iter()
            .map(|file| Ok(file.strip_prefix(&self.directory)?.display().to_string()))
            .filter(|path| !path.as_deref().is_ok_and(is_table))
            .collect()
    }

    /// Records the content of every file in the working directory.
    pub fn record_directory(&self) -> Result<()> {
        let mut files = BTreeMap::new();
        for path in self.list_paths()? {
            if let Some(bytes) = ignore_missing(fs::read(self.directory.join(&path)))? {
                files.insert(path, identify_content(&bytes));
            }
        }
        self.recorder.append_event(Event::Directory {
            node: self.name.clone(),
            files,
        })
    }

    /// Records the directory, `ls` and `log`, and returns the answer of `log`.
    pub fn record_state(&self) -> Result<Answer> {
        self.record_directory()?;
        self.run_command(&["ls"])?;
        Ok(self.run_command(&["log"])?.answer)
    }

    /// Records, without any sync, what the device shows and whether its newest saved versions are readable.
    pub fn audit_device(&self) -> Result<()> {
        let Answer::Log(log) = self.record_state()? else {
            return Ok(());
        };
        let saved = self.recorder.lock_checker().devices[&self.name]
            .saved
            .clone();
        for version in saved.into_iter().rev().take(READ_BACK_COUNT) {
            let mut content = None;
            if let Some((id, _)) = log.iter().find(|(_, versions)| versions.contains(&version))
                && let Answer::Listing(listing) = self.run_command(&["ls", "--at", id])?.answer
                && let Some((Version(path, _), _)) =
                    listing.iter().find(|(Version(path, size), _)| {
                        Version(strip_conflict_suffix(path), *size) == version
                    })
                && let Answer::Content(shown) = self.run_command(&["cat", path, "--at", id])?.answer
            {
                content = Some(shown);
            }
            self.recorder.append_event(Event::ReadBack {
                node: self.name.clone(),
                version,
                content,
            })?;
        }
        self.run_command(&["status"])?;
        self.run_command(&["verify"])?;
        Ok(())
    }
}

fn parse_answer(name: &str, exit: Exit, stdout: &[u8], json: &Value) -> Option<Answer> {
    let parse_id = |value: &Value| Some(value.as_str()?.get(..ID_LENGTH)?.to_owned());
    let parse_count = |value: &Value| Some(value.as_u64()? as usize);
    let parse_version = |value: &Value| {
        Some(Version(
            value["path"].as_str()?.to_owned(),
            parse_count(&value["size"])?,
        ))
    };
    let is_checked = |value: &&Value| !value["path"].as_str().is_some_and(is_table);
    // After a crash, an edit may be saved under a conflict name.
    let parse_change = |value: &Value| {
        parse_version(value).map(|Version(path, size)| Version(strip_conflict_suffix(&path), size))
    };
    Some(match name {
        "cat" if exit == Exit::Status(0) || !stdout.is_empty() => {
            Answer::Content(identify_content(stdout))
        }
        _ if exit != Exit::Status(0) => Answer::None,
        "preview" => Answer::Preview(read_colour(stdout)),
        "commit" => Answer::Commit {
            operation_ids: json["operation_ids"]
                .as_array()?
                .iter()
                .map(parse_id)
                .collect::<Option<_>>()?,
            skipped_count: json["skipped"].as_array()?.len(),
        },
        "status" => Answer::Status {
            operation_count: parse_count(&json["operation_count"])?,
            operations_not_held: parse_count(&json["operations_not_held"])?,
            blocks_not_held: parse_count(&json["blocks_not_held"])?,
            is_clean: json["uncommitted"].as_array()?.is_empty()
                && json["skipped"].as_array()?.is_empty(),
            is_safe: json["verdict"] == "safe",
        },
        "log" => {
            let mut log = BTreeMap::new();
            for operation in json["operations"].as_array()? {
                let writes = operation["changes"]
                    .as_array()?
                    .iter()
                    .filter(is_checked)
                    .filter(|change| change["delete"] != true);
                log.insert(
                    parse_id(&operation["id"])?,
                    writes.map(parse_change).collect::<Option<_>>()?,
                );
            }
            Answer::Log(log)
        }
        "ls" => {
            let files = json["files"].as_array()?.iter().filter(is_checked);
            Answer::Listing(
                files
                    .map(|file| Some((parse_version(file)?, file["state"] == "complete")))
                    .collect::<Option<_>>()?,
            )
        }
        "export-history" => Answer::History(blake3::hash(stdout).to_string()),
        _ => Answer::None,
    })
}
