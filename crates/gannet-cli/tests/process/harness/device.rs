//! A device: one home and one working directory.

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::Value;

use super::{EXECUTABLE, Output, Process, Relay, build_command_for, read_files, wait_until};

/// Runs commands with its own home, in its working directory.
pub struct Device {
    /// The name under which other devices add it as a member.
    pub name: String,
    /// The value of `GANNET_HOME`.
    pub home: PathBuf,
    /// The working directory, which is every command's current directory.
    pub directory: PathBuf,
    /// The program that runs every command.
    pub executable: &'static str,
    /// Further environment variables of every command.
    pub variables: Vec<(&'static str, PathBuf)>,
}

impl Device {
    pub(super) fn create(root: &Path, name: &str) -> Self {
        let directory = root.join("files");
        fs::create_dir_all(&directory).unwrap();
        Self {
            name: name.to_owned(),
            home: root.join("home"),
            directory,
            executable: EXECUTABLE,
            variables: Vec::new(),
        }
    }

    /// Returns `gannet ARGUMENTS` for this device, for tests that must adjust the command.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command_for(self.executable);
        command
            .env("GANNET_HOME", &self.home)
            .envs(self.variables.clone())
            .current_dir(&self.directory)
            .args(arguments);
        command
    }

    /// Starts a command in the background.
    pub fn spawn(&self, arguments: &[&str]) -> Process {
        Process::spawn(&mut self.build_command(arguments))
    }

    /// Runs a command, whatever its exit status.
    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> Output {
        self.spawn(arguments).wait()
    }

    /// Runs a command with `input` on stdin, whatever its exit status.
    #[track_caller]
    pub fn run_with_input(&self, arguments: &[&str], input: impl AsRef<[u8]>) -> Output {
        Process::spawn_with_input(&mut self.build_command(arguments), input.as_ref()).wait()
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub fn run_ok(&self, arguments: &[&str]) -> Output {
        self.run(arguments).assert_status(0)
    }

    /// Runs a command that must succeed, with `--json`.
    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        self.run_ok(&[arguments, &["--json"]].concat()).parse_json()
    }

    /// Returns the device's public key.
    pub fn get_key(&self) -> String {
        self.run_json(&["id"])["device_key"]
            .as_str()
            .unwrap()
            .to_owned()
    }

    /// Returns `gannet status --json`.
    #[track_caller]
    pub fn get_status(&self) -> Value {
        self.run_json(&["status"])
    }

    /// Returns the canonical history.
    #[track_caller]
    pub fn export_history(&self) -> Vec<u8> {
        self.run_ok(&["export-history"]).stdout
    }

    /// Creates a repository in the working directory and returns its URL on `relay`.
    #[track_caller]
    pub fn init(&self, relay: &Relay) -> String {
        let result = self.run_json(&[
            "init",
            "--name",
            "survey",
            "--member-name",
            &self.name,
            "--relay",
            &relay.url,
        ]);
        result["url"].as_str().unwrap().to_owned()
    }

    /// Grants `member` the `role`.
    #[track_caller]
    pub fn add_member(&self, member: &Device, role: &str) {
        self.run_ok(&[
            "member",
            "add",
            &member.get_key(),
            "--role",
            role,
            "--name",
            &member.name,
        ]);
    }

    /// Commits and returns the id of the last operation written.
    #[track_caller]
    pub fn commit(&self) -> String {
        let result = self.run_json(&["commit"]);
        let last_id = result["operation_ids"].as_array().unwrap().last();
        last_id
            .expect("there was nothing to commit")
            .as_str()
            .unwrap()
            .to_owned()
    }

    /// Commits `files` of up to 4 KiB in batches that are small enough to keep all of them inside operations.
    pub fn commit_inline_files(&self, files: impl IntoIterator<Item = (String, Vec<u8>)>) {
        for batch in Vec::from_iter(files).chunks(60) {
            (batch.iter()).for_each(|(path, content)| self.write_file(path, content));
            self.commit();
        }
    }

    /// Starts `gannet serve` on a free loopback port and returns it with its URL.
    #[track_caller]
    pub fn serve(&self) -> (Process, String) {
        let mut server = self.spawn(&["serve", "--listen", "127.0.0.1:0"]);
        let url = server.read_url();
        (server, url)
    }

    /// Starts `gannet daemon` with `arguments` and waits until it watches the working directories.
    #[track_caller]
    pub fn start_daemon(&self, arguments: &[&str]) -> Process {
        let mut daemon = self.spawn(&[&["daemon"], arguments].concat());
        daemon.wait_for_log("daemon started");
        // Other tests' namespaces can delay that list, and its arrival causes a reconnect.
        if daemon.read_stderr().contains("without the list of network") {
            daemon.wait_for_log("the wait for the network interfaces has ended");
        }
        daemon
    }

    /// Waits until the working directory has `path` with the `expected` content.
    #[track_caller]
    pub fn wait_for_file(&self, path: &str, expected: impl AsRef<[u8]>) {
        let description = format!("{} has the expected {path}", self.name);
        wait_until(&description, || {
            self.read_file(path).as_deref() == Some(expected.as_ref())
        });
    }

    /// Writes a file in the working directory, creating its parent directories.
    pub fn write_file(&self, path: &str, content: impl AsRef<[u8]>) {
        let path = self.directory.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let mut file = fs::File::create(&path).unwrap();
        file.write_all(content.as_ref()).unwrap();
        // A child that another test thread spawns shares the descriptor until its `exec`, and a commit defers
        // a new file that has a writer. The lock lasts until the last copy of the descriptor is closed.
        if cfg!(unix) && file.try_lock().is_ok() {
            drop(file);
            let _ = fs::File::open(&path).and_then(|file| file.lock_shared());
        }
    }

    /// Removes a file from the working directory.
    pub fn remove_file(&self, path: &str) {
        fs::remove_file(self.directory.join(path)).unwrap();
    }

    /// Returns a file's content, or `None` if it cannot be read.
    pub fn read_file(&self, path: &str) -> Option<Vec<u8>> {
        fs::read(self.directory.join(path)).ok()
    }

    /// Returns a text file's content, or `None` if it cannot be read.
    pub fn read_text(&self, path: &str) -> Option<String> {
        fs::read_to_string(self.directory.join(path)).ok()
    }

    /// Returns every file of the working directory outside `.gannet/`, by relative path.
    pub fn read_files(&self) -> BTreeMap<String, Vec<u8>> {
        read_files(&self.directory)
    }
}
