//! The real programs that hold documents open: GDAL, LibreOffice, and the SQLite and SQLCipher shells.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::{Child, ChildStdout, Command, Stdio},
};

use crate::harness::{Environment, Process, check_prerequisite, spawn_child};

/// The interpreter for which the distribution installs the bindings of GDAL and LibreOffice.
const PYTHON: &str = "/usr/bin/python3";
const EDITOR_SCRIPT: &str = include_str!("editor.py");
const LIST_QUERY: &str = "SELECT coalesce(group_concat(record, ' '), '') FROM records;";

pub type Records = BTreeSet<u32>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Program {
    Gdal,
    /// A command that runs `editor.c`.
    GdalCommand(&'static str),
    Office,
    /// The name of the shell, and its first statements.
    Shell(&'static str, &'static str),
}

/// A headless LibreOffice with a profile of its own.
pub struct Office {
    pipe_name: String,
    _process: Process,
}

/// A program with one open document. Dropping it kills it.
pub struct Application {
    program: Program,
    path: PathBuf,
    child: Child,
    stdout: BufReader<ChildStdout>,
    /// What the program shows now.
    pub records: Records,
}

pub fn check_programs() -> Option<()> {
    check_prerequisite(&[PYTHON, "-c", "import osgeo.ogr, uno"])?;
    ["sqlite3", "sqlcipher"]
        .into_iter()
        .try_for_each(|shell| check_prerequisite(&[shell, "-version"]))
}

impl Office {
    pub fn start(environment: &Environment, name: &str) -> Self {
        let profile = environment.get_path(format!("{name}-office"));
        let pipe_name = profile.to_str().unwrap().replace('/', "-");
        let create_command = || {
            // The launcher `soffice` would leave this process running when it is killed.
            let mut command = Command::new("/usr/lib/libreoffice/program/soffice.bin");
            command.args(["--headless", "--norestore"]);
            command.arg(format!(
                "-env:UserInstallation=file://{}",
                profile.display()
            ));
            command.env("TMPDIR", environment.get_path(""));
            command
        };
        // The first start creates the profile and exits.
        Process::spawn(create_command().arg("--terminate_after_init")).wait();
        let accept = format!("--accept=pipe,name={pipe_name};urp;");
        Self {
            _process: Process::spawn(create_command().arg(accept)),
            pipe_name,
        }
    }
}

impl Application {
    /// Opens the document at `path`, or creates it.
    pub fn open(program: Program, path: &Path, office: &Office) -> Self {
        let mut command = match program {
            Program::Shell(name, _) | Program::GdalCommand(name) => Command::new(name),
            _ => Command::new(PYTHON),
        };
        match program {
            Program::Gdal => command.args(["-c", EDITOR_SCRIPT, "gdal"]).arg(path),
            Program::GdalCommand(_) => command.arg(path),
            Program::Office => {
                (command.args(["-c", EDITOR_SCRIPT, "office"]).arg(path)).arg(&office.pipe_name)
            }
            Program::Shell(..) => command.args(["-batch", "-bail"]).arg(path),
        };
        let mut child = spawn_child(command.stdin(Stdio::piped()).stdout(Stdio::piped())).unwrap();
        let mut application = Self {
            program,
            path: path.to_owned(),
            stdout: BufReader::new(child.stdout.take().unwrap()),
            child,
            records: Records::new(),
        };
        application.run_request(&match program {
            Program::Shell(_, statements) => format!(
                ".timeout 60000\n.output /dev/null\n{statements}\n.output stdout\n\
                 CREATE TABLE IF NOT EXISTS records (id INTEGER PRIMARY KEY, record); {LIST_QUERY}"
            ),
            _ => "list".into(),
        });
        application
    }

    /// Adds `records` in one save.
    pub fn add_records(&mut self, records: &Records) {
        let words = Vec::from_iter(records.iter().map(u32::to_string));
        self.run_request(&match self.program {
            _ if records.is_empty() => return,
            Program::Shell(..) => {
                let values = words.join("), (");
                format!("INSERT INTO records (record) VALUES ({values}); {LIST_QUERY}")
            }
            _ => format!("add {}", words.join(" ")),
        });
    }

    /// Removes `record` and saves.
    pub fn remove_record(&mut self, record: u32) {
        self.run_request(&match self.program {
            Program::Shell(..) => {
                format!("DELETE FROM records WHERE record = {record}; {LIST_QUERY}")
            }
            _ => format!("remove {record}"),
        });
    }

    /// Ends the program normally, and returns the records that it showed last.
    pub fn close(mut self) -> Records {
        let status = self.child.wait().unwrap();
        assert!(status.success(), "closing {:?}: {status}", self.path);
        std::mem::take(&mut self.records)
    }

    fn run_request(&mut self, request: &str) {
        writeln!(self.child.stdin.as_mut().unwrap(), "{request}").unwrap();
        let mut line = String::new();
        self.stdout.read_line(&mut line).unwrap();
        assert!(!line.is_empty(), "{request:.200} failed in {:?}", self.path);
        let records = line.split_whitespace().map(|word| word.parse().unwrap());
        self.records = records.collect();
    }
}

impl Drop for Application {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
