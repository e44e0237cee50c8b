//! A seeded simulation that runs the real `Workdir` on the file systems of `gannet-memfs`.
//!
//! Its users have stale buffers, lock files, open databases, file sets and renames. Its devices get content late,
//! and meet full disks, I/O errors, kills, power loss, and saves between any two of their calls.

mod checks;
mod dataset;
mod device;
mod faults;
mod ledger;
mod user;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gannet::workdir::{CommitOptions, MERGE_FILE_NAME, Notice};
use gannet_memfs::Profile;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};

pub use self::{
    dataset::open_database,
    device::{Device, UserDirectory},
};
use self::{faults::Disturbance, ledger::Records, user::Team};
use crate::{Counters, Rng, Violation, determinism::run_reproducibly};

const STEP_COUNT: usize = 100;
const TURN_COUNT: usize = 6;
const FILE_SET_NAMES: [&str; 2] = ["e.dbf", "s/f.dbf"];
/// A merge can need a round for its ancestors, and a refused deletion one for its update.
const MAX_CONVERGENCE_ROUNDS: usize = 8;

/// Which files the users of a run edit, and which commands are disturbed.
#[derive(Clone, Copy, PartialEq)]
enum Workload {
    Mixed,
    /// Only shapefiles, with most disturbances in checkouts.
    FileSets,
    /// Many updates arrive in pairs, of which only the first has its content.
    LateContent,
}

struct World {
    workload: Workload,
    rng: Rng,
    /// A hook of a machine shares it.
    team: Arc<Mutex<Team>>,
    devices: Vec<Device>,
    /// The kinds that this run has. With all of them, one recovery would hide the next fault.
    disturbances: Vec<Disturbance>,
    /// The number of disturbances so far, each of which can cause one concurrent version.
    disturbance_count: usize,
    /// Whether a user has acted during a command.
    has_races: bool,
    is_traced: bool,
}

/// Runs the directory simulation of `seed`, and returns how often it exercised each case.
/// With `is_traced`, it prints every step to stderr.
pub fn run_directory_seed(seed: u64, is_traced: bool) -> Result<Counters, Violation> {
    run_workload(Workload::Mixed, seed, is_traced)
}

/// Like [`run_directory_seed`], but concentrated on interrupted updates of file sets.
pub fn run_file_set_seed(seed: u64, is_traced: bool) -> Result<Counters, Violation> {
    run_workload(Workload::FileSets, seed, is_traced)
}

/// Like [`run_directory_seed`], but concentrated on checkouts of intermediate versions.
pub fn run_late_content_seed(seed: u64, is_traced: bool) -> Result<Counters, Violation> {
    run_workload(Workload::LateContent, seed, is_traced)
}

fn run_workload(workload: Workload, seed: u64, is_traced: bool) -> Result<Counters, Violation> {
    run_reproducibly(seed, || {
        let mut world = World::new(workload, seed, is_traced)?;
        world.take_turns()?;
        world.disturbances = Disturbance::choose_kinds(&mut world.rng);
        for _ in 0..STEP_COUNT {
            world.run_step()?;
        }
        world.disturbances.clear();
        (0..world.devices.len()).for_each(|node| world.team.lock().start_session(node).end_work());
        world.converge()?;
        world.check_final_directories()?;
        Ok(std::mem::take(&mut world.team.lock().counters))
    })
}

impl World {
    fn new(workload: Workload, seed: u64, is_traced: bool) -> Result<Self, Violation> {
        let mut rng = Rng::seed_from_u64(seed);
        // Only Linux proves that an update is unread, so it has the most rules.
        let profiles = Vec::from_iter((0..rng.random_range(2..4)).map(
            |_| match rng.random_bool(0.3) {
                true => Profile::LINUX,
                false => *Profile::ALL.choose(&mut rng).expect("there are profiles"),
            },
        ));
        let devices = Device::create_team(&profiles)?;
        let directories = devices.iter().map(Device::get_directory).collect();
        let mut team = Team::new(directories, Rng::from_rng(&mut rng), is_traced);
        if workload == Workload::FileSets {
            team.names = FILE_SET_NAMES[..rng.random_range(1..=2)].to_vec();
        }
        let mut world = Self {
            workload,
            team: Arc::new(Mutex::new(team)),
            devices,
            disturbances: Vec::new(),
            disturbance_count: 0,
            has_races: false,
            rng,
            is_traced,
        };
        let merges = world.rng.random_bool(0.3);
        world.trace(format_args!(
            "{:?}, merges: {merges}",
            Vec::from_iter(profiles.iter().map(|profile| profile.name))
        ));
        world.team.lock().ledger.has_merges = merges;
        if !merges {
            (world.devices[0]
                .get_directory()
                .save_file(MERGE_FILE_NAME, b"!*\n", true))
            .expect("the directory exists");
            world.team.lock().users[0].has_changes = true;
        }
        world.converge()?;
        Ok(world)
    }

    /// Each user edits only after everyone has synced. It ends at the first edit that undoes an update.
    fn take_turns(&mut self) -> Result<(), Violation> {
        let mut histories = BTreeMap::<_, Vec<Records>>::new();
        for _ in 0..self.rng.random_range(0..TURN_COUNT) {
            let node = self.rng.random_range(0..self.devices.len());
            let path = self.team.lock().start_session(node).choose_path();
            let [old, new] = self.team.lock().start_session(node).edit_file(&path);
            self.converge()?;
            // A stale save of an earlier version gives the same records.
            let history = histories.entry(path.clone()).or_default();
            let is_undo =
                (history.iter()).any(|earlier| &new - &(&(&new - &old) - earlier) == *earlier);
            history.push(old);
            match self.count_live_versions(node, &path)? {
                ..=1 => self.count_case("turn: no conflict"),
                _ if is_undo => return Ok(()),
                _ => return Err(Violation::NeedlessConflict { node, path }),
            }
        }
        Ok(())
    }

    fn run_step(&mut self) -> Result<(), Violation> {
        let node = self.rng.random_range(0..self.devices.len());
        let source = (node + self.rng.random_range(1..self.devices.len())) % self.devices.len();
        // Without a pause, a save has the timestamp of the command before it.
        let pause = Duration::from_millis([0, 0, 30, 3000][self.rng.random_range(0..4)]);
        (self.devices.iter()).for_each(|device| device.machine.advance_clock(pause));
        if self.workload == Workload::FileSets && self.rng.random_bool(0.4) {
            // Most checkouts would otherwise have nothing to install, or meet an uncommitted edit.
            self.commit(node)?;
            (self.team.lock().start_session(source)).take_random_action(false)?;
            self.commit(source)?;
            self.pull(node, source, 1.0)?;
            return self.check_out(node).map(drop);
        }
        if self.workload == Workload::LateContent && self.rng.random_bool(0.2) {
            return self.deliver_two_updates(node, source);
        }
        match self.rng.random_range(0..20) {
            0..9 => self
                .team
                .lock()
                .start_session(node)
                .take_random_action(false),
            9..12 => self.commit(node),
            12..14 => self.check_out(node).map(drop),
            14..16 => self.pull(node, source, 0.5).map(drop),
            _ => {
                self.commit(source)?;
                self.pull(node, source, 1.0)?;
                self.check_out(node).map(drop)
            }
        }
    }

    /// `source` edits a file twice. `node` checks out with both operations and only the first content.
    fn deliver_two_updates(&mut self, node: usize, source: usize) -> Result<(), Violation> {
        (self.team.lock().start_session(source)).close_applications();
        self.commit(node)?;
        self.pull(source, node, 1.0)?;
        self.check_out(source)?;
        let path = self.team.lock().start_session(source).choose_path();
        let mut versions = Vec::new();
        for content_probability in [1.0, 0.0] {
            (self.team.lock().start_session(source)).close_applications();
            (self.team.lock().start_session(source)).edit_file(&path);
            versions.push(self.devices[source].get_directory().inspect_file(&path));
            self.commit(source)?;
            self.pull(node, source, content_probability)?;
        }
        let directory = self.devices[node].get_directory();
        let previous = directory.inspect_file(&path);
        self.check_out(node)?;
        let current = directory.inspect_file(&path);
        if current == versions[0] && current != versions[1] && current != previous {
            self.count_case("checkout: intermediate version");
        }
        Ok(())
    }

    fn commit(&mut self, node: usize) -> Result<(), Violation> {
        let options = CommitOptions {
            allow_mass_deletion: true,
            ..CommitOptions::default()
        };
        let had_changes = self.team.lock().users[node].has_changes;
        let operation_count = self.devices[node].count_operations()?;
        let mut notices = Vec::new();
        let outcome = self.run_command(node, "commit", |workdir| {
            let report = workdir.commit(&options)?;
            notices = workdir.take_new_notices()?;
            Ok(report)
        })?;
        for notice in notices {
            self.trace(format_args!("  {notice:?}"));
            match notice {
                Notice::StaleSave { .. } => self.count_case("commit: stale save"),
                Notice::UpdateReplaced { .. } => self.count_case("commit: ambiguous save"),
                Notice::DeletedUpdatesKept { .. } => {
                    self.count_case("commit: deletion of an unread update")
                }
                Notice::FilesDeleted { .. }
                | Notice::IgnoredFilesKept { .. }
                | Notice::Gateway { .. } => {}
            }
        }
        let has_written = self.devices[node].count_operations()? > operation_count;
        // A directory that a received deletion has emptied gets its marker later.
        let has_only_markers = (outcome.value.as_ref())
            .is_none_or(|report| report.written_count + report.deleted_count == 0);
        if has_written && !has_only_markers && !had_changes && !outcome.has_raced {
            return Err(Violation::PhantomEdit { node });
        }
        let is_complete = !outcome.has_raced
            && (outcome.value.as_ref()).is_some_and(|report| report.skipped.is_empty());
        // A commit flushes the user's files.
        if is_complete {
            self.devices[node].machine.expose_user_changes();
            let records = self.team.lock().start_session(node).finish_commit();
            self.add_undecidable_records(node, records)?;
        }
        self.finish_command(node, &outcome)
    }

    /// Returns whether the directory is then up to date.
    fn check_out(&mut self, node: usize) -> Result<bool, Violation> {
        let outcome = self.run_command(node, "checkout", |workdir| workdir.checkout(None))?;
        self.finish_command(node, &outcome)?;
        let Some(report) = outcome.value else {
            return Ok(false);
        };
        for file in &report.blocked {
            // The rest of a reason names files.
            let words = Vec::from_iter(
                file.reason
                    .split(' ')
                    .take_while(|word| !word.contains(['.', '"']))
                    .take(8),
            );
            self.count_case(&format!("checkout: blocked: {}", words.join(" ")));
        }
        Ok(report.blocked.is_empty() && report.waiting_count == 0)
    }

    /// Brings the operations of `source` to `node`, and each content with `content_probability`. Returns the number of contents.
    fn pull(
        &mut self,
        node: usize,
        source: usize,
        content_probability: f64,
    ) -> Result<usize, Violation> {
        self.trace(format_args!("device {node} pulls from {source}"));
        let (device, source) = (&self.devices[node], &self.devices[source]);
        device.pull_operations(source)?;
        device.pull_content(source, || self.rng.random_bool(content_probability))
    }

    /// Syncs all devices until a round changes nothing.
    fn converge(&mut self) -> Result<(), Violation> {
        let nodes = 0..self.devices.len();
        for _ in 0..MAX_CONVERGENCE_ROUNDS {
            nodes.clone().try_for_each(|node| self.commit(node))?;
            let pairs = (nodes.clone().skip(1).map(|source| (0, source)))
                .chain(nodes.clone().skip(1).map(|node| (node, 0)));
            let mut is_settled = true;
            for (node, source) in pairs {
                let operation_count = self.devices[node].count_operations()?;
                is_settled &= self.pull(node, source, 1.0)? == 0;
                is_settled &= self.devices[node].count_operations()? == operation_count;
            }
            for node in nodes.clone() {
                is_settled &= self.check_out(node)?;
            }
            if is_settled {
                return Ok(());
            }
        }
        Err(Violation::Divergence {
            node: 0,
            subject: "working directory",
        })
    }

    fn count_case(&self, case: &str) {
        self.team.lock().counters.increment(case);
    }

    fn trace(&self, step: std::fmt::Arguments) {
        if self.is_traced {
            eprintln!("{step}");
        }
    }
}
