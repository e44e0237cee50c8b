//! Runs the script of each bug against the real program. `README.md` describes the scripts and
//! `expected_failures.txt`.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::{Command, ExitCode, Stdio},
    thread,
};

use libtest_mimic::{Arguments, Failed, Trial};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/regressions");
const TIMEOUT_S: &str = "400";
/// Each case runs several processes, and some measure delays.
const MAX_JOB_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Expectation {
    Pass,
    Failure,
    /// The bug is open, and depends on a race or on writeback.
    Either,
}

impl Expectation {
    /// Checks the `exit_status` of a script, which is `None` after a signal.
    fn check_exit_status(self, exit_status: Option<i32>) -> Result<(), &'static str> {
        match (exit_status, self) {
            (Some(0), Self::Failure) => Err("the case passes; update expected_failures.txt"),
            (Some(1), Self::Pass) => Err("the bug shows"),
            (Some(0 | 1), _) => Ok(()),
            _ => Err("the set-up failed or timed out"),
        }
    }
}

/// One line of `expected_failures.txt`.
struct OpenBug {
    id: &'static str,
    expectation: Expectation,
    /// Empty if the bug shows in all its cases.
    case_names: Vec<&'static str>,
}

impl OpenBug {
    fn is_shown_by(&self, case: &Case) -> bool {
        self.id == case.bug_id
            && (self.case_names.is_empty() || self.case_names.contains(&case.name.as_str()))
    }
}

#[derive(Clone)]
struct Case {
    bug_id: String,
    name: String,
    script: PathBuf,
    arguments: Vec<String>,
    requirements: Vec<String>,
}

fn main() -> ExitCode {
    let mut arguments = Arguments::from_args();
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    arguments
        .test_threads
        .get_or_insert(core_count.min(MAX_JOB_COUNT));

    let can_isolate = Command::new("unshare")
        .args(["--net", "--mount", "python3", "--version"])
        .output()
        .is_ok_and(|output| output.status.success());
    let open_bugs = list_open_bugs();
    let mut trials = vec![
        Trial::test("exit_statuses_are_checked", check_expectations),
        Trial::test("cases_known_issues_and_journal_agree", check_open_bugs),
    ];
    for case in list_cases() {
        let missing = match can_isolate {
            true => (case.requirements.iter().find(|name| !is_available(name))).cloned(),
            false => Some("root and python3 on Linux".to_owned()),
        };
        let open_bug = open_bugs.iter().find(|bug| bug.is_shown_by(&case));
        let expectation = open_bug.map_or(Expectation::Pass, |bug| bug.expectation);
        let mut control = case.clone();
        control.name.push_str("--control");
        control.arguments.push("--control".into());
        trials.push(create_trial(case, expectation, missing.clone()));
        trials.push(create_trial(control, Expectation::Pass, missing).with_ignored_flag(true));
    }
    libtest_mimic::run(&arguments, trials).exit_code()
}

fn create_trial(case: Case, expectation: Expectation, missing: Option<String>) -> Trial {
    let name = format!("{}::{}", case.bug_id, case.name);
    let kind = match (&missing, expectation) {
        (Some(missing), _) => format!("needs {missing}"),
        (None, Expectation::Pass) => String::new(),
        (None, _) => "open".to_owned(),
    };
    let is_skipped = missing.is_some() && env::var_os("GANNET_TEST_NO_SKIP").is_none();
    Trial::test(name, move || match missing {
        Some(missing) => Err(format!("the case needs {missing}").into()),
        None => run_case(&case, expectation),
    })
    .with_kind(kind)
    .with_ignored_flag(is_skipped)
}

fn run_case(case: &Case, expectation: Expectation) -> Result<(), Failed> {
    // A pipe would stay open if a script left a process behind.
    let log = tempfile::NamedTempFile::new()?;
    let executable = env::var_os("GANNET").unwrap_or(env!("CARGO_BIN_EXE_gannet").into());
    let status = Command::new("timeout")
        .args(["--kill-after=10", TIMEOUT_S, "python3", "-B"])
        .arg(&case.script)
        .args(&case.arguments)
        .env("GANNET", executable)
        .env("PYTHONPATH", Path::new(DIRECTORY).join("harness"))
        .stdin(Stdio::null())
        .stdout(log.as_file().try_clone()?)
        .stderr(log.as_file().try_clone()?)
        .status()?;
    let output = String::from_utf8_lossy(&fs::read(log.path())?).into_owned();
    let result = expectation.check_exit_status(status.code());
    result.map_err(|reason| format!("{reason} ({status}):\n{output}").into())
}

/// Returns whether `name` is a set environment variable or a program on `PATH`.
fn is_available(name: &str) -> bool {
    let directories = env::var_os("PATH").unwrap_or_default();
    env::var_os(name).is_some()
        || env::split_paths(&directories).any(|directory| directory.join(name).is_file())
}

fn list_open_bugs() -> Vec<OpenBug> {
    let lines = include_str!("expected_failures.txt").lines();
    lines
        .filter_map(|line| {
            let mut words = line.split_whitespace();
            let id = words.next().filter(|word| !word.starts_with('#'))?;
            let (flags, case_names): (Vec<_>, _) = words.partition(|word| *word == "intermittent");
            let expectation = match flags.is_empty() {
                true => Expectation::Failure,
                false => Expectation::Either,
            };
            Some(OpenBug {
                id,
                expectation,
                case_names,
            })
        })
        .collect()
}

fn list_cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for script in gannet_testing::list_files(Path::new(DIRECTORY)) {
        if script.extension().is_none_or(|extension| extension != "py") {
            continue;
        }
        let text = fs::read_to_string(&script).unwrap();
        let read_header = |prefix| {
            let header = text.lines().find_map(|line| line.strip_prefix(prefix));
            Vec::from_iter(header.unwrap_or("").split_whitespace().map(str::to_owned))
        };
        let Some(bug_id) = read_header("# Bug:").pop() else {
            continue;
        };
        let stem = script.file_stem().unwrap().to_str().unwrap();
        let variants = read_header("# Variants:").into_iter().map(Some);
        cases.extend([None].into_iter().chain(variants).map(|variant| Case {
            bug_id: bug_id.clone(),
            name: format!("{stem}{}", variant.as_deref().unwrap_or("")),
            script: script.clone(),
            arguments: Vec::from_iter(variant),
            requirements: read_header("# Requires:"),
        }));
    }
    cases
}

fn check_expectations() -> Result<(), Failed> {
    let list_accepted = |expectation: Expectation| {
        let statuses = [None, Some(0), Some(1), Some(2), Some(124)].into_iter();
        Vec::from_iter(statuses.filter(|status| expectation.check_exit_status(*status).is_ok()))
    };
    assert_eq!(list_accepted(Expectation::Pass), [Some(0)]);
    assert_eq!(list_accepted(Expectation::Failure), [Some(1)]);
    assert_eq!(list_accepted(Expectation::Either), [Some(0), Some(1)]);
    Ok(())
}

fn check_open_bugs() -> Result<(), Failed> {
    let cases = list_cases();
    for bug in list_open_bugs() {
        let case_count = cases.iter().filter(|case| bug.is_shown_by(case)).count();
        let expected_count = bug.case_names.len().max(1);
        assert!(case_count >= expected_count, "{} lacks a case", bug.id);
    }
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let known_issues = fs::read_to_string(root.join("docs/known-issues.md"))?;
    let rows = known_issues
        .lines()
        .filter_map(|row| row.strip_prefix("| "));
    let mut described_ids = Vec::from_iter(rows.filter_map(|row| row.split(' ').next()));
    described_ids.retain(|id| *id != "Id");
    let scenarios =
        fs::read_to_string(root.join("testing/gannet-sim/tests/scenarios/open_bugs.txt"))?;
    for (id, _) in (scenarios.lines()).filter_map(|line| line.strip_prefix("== ")?.split_once(':'))
    {
        assert!(
            described_ids.contains(&id),
            "docs/known-issues.md lacks {id}"
        );
        described_ids.retain(|other| *other != id);
    }
    let open_ids = Vec::from_iter(list_open_bugs().iter().map(|bug| bug.id));
    assert_eq!(described_ids, open_ids, "docs/known-issues.md differs");
    for Case { bug_id, .. } in cases {
        let has_entry = root.join(format!("journal/bugs/{bug_id}.md")).exists();
        assert!(
            has_entry || open_ids.contains(&bug_id.as_str()),
            "{bug_id} has no journal file"
        );
    }
    Ok(())
}
