//! A seeded simulation of working directories. It runs the decisions of `gannet-workdir-rules` and the
//! production authoring and tree, for users with stale buffers, lock files, open databases, file sets,
//! renames, full disks and content that arrives late.

mod dataset;
mod device;
mod user;

use std::collections::{BTreeMap, BTreeSet};

use gannet::{Base, TreePath, VersionRef};
use rand::{RngExt, SeedableRng};

use self::{
    device::{Device, group_units},
    user::{Ledger, Session, User, choose_names},
};
use crate::{Counters, Rng, Violation, replica::Replica};

const STEP_COUNT: usize = 150;
const TURN_COUNT: usize = 15;

struct World {
    rng: Rng,
    devices: Vec<Device>,
    users: Vec<User>,
    names: Vec<TreePath>,
    ledger: Ledger,
    stale_save_counts: BTreeMap<TreePath, usize>,
    counters: Counters,
    is_traced: bool,
}

/// Runs the directory simulation of `seed`, and returns how often it exercised each case.
/// With `is_traced`, it prints every step to stderr.
pub fn run_directory_seed(seed: u64, is_traced: bool) -> Result<Counters, Violation> {
    let mut rng = Rng::seed_from_u64(seed);
    let replicas = Replica::create_team(rng.random_range(2..5), &mut rng)?;
    let mut world = World {
        users: replicas.iter().map(|_| User::default()).collect(),
        devices: (replicas.into_iter())
            .map(|replica| Device::new(replica, rng.random()))
            .collect(),
        names: choose_names(&mut rng),
        ledger: Ledger::default(),
        stale_save_counts: BTreeMap::new(),
        counters: Counters::default(),
        rng,
        is_traced,
    };
    world.take_turns()?;
    for _ in 0..STEP_COUNT {
        world.run_step()?;
    }
    (0..world.devices.len()).for_each(|index| world.start_session(index).close_applications());
    world.converge()?;
    world.check_final_directories()?;
    Ok(world.counters)
}

impl World {
    /// Each user edits only after everyone has synced. It ends at the first edit that undoes an update.
    fn take_turns(&mut self) -> Result<(), Violation> {
        let mut histories = BTreeMap::<_, Vec<BTreeSet<u32>>>::new();
        for _ in 0..self.rng.random_range(0..TURN_COUNT) {
            let index = self.rng.random_range(0..self.devices.len());
            let mut session = self.start_session(index);
            let path = session.choose_path();
            let [old, new] = session.edit_file(&path);
            self.converge()?;
            // A stale save of an earlier version gives the same records.
            let history = histories.entry(path.clone()).or_default();
            let is_undo = history
                .iter()
                .any(|earlier| &new - &(&(&new - &old) - earlier) == *earlier);
            history.push(old);
            match self.devices[index]
                .list_entries()?
                .iter()
                .any(|entry| entry.is_conflict())
            {
                false => self.counters.increment("turn: no conflict"),
                true if is_undo => {
                    self.counters
                        .increment("turn: conflict after an exact undo");
                    return Ok(());
                }
                true => return Err(Violation::NeedlessConflict { node: index, path }),
            }
        }
        Ok(())
    }

    fn run_step(&mut self) -> Result<(), Violation> {
        let index = self.rng.random_range(0..self.devices.len());
        let source = (index + self.rng.random_range(1..self.devices.len())) % self.devices.len();
        match self.rng.random_range(0..20) {
            0..9 => self.start_session(index).take_random_action(),
            9..12 => self.commit(index)?,
            12..14 => self.devices[index].check_out(|| self.rng.random_bool(0.8))?,
            14..16 => self.pull(index, source, 0.5)?,
            _ => {
                self.commit(source)?;
                self.pull(index, source, 1.0)?;
                self.devices[index].check_out(|| true)?;
            }
        }
        self.finish_step(index)?;
        self.finish_step(source)
    }

    fn start_session(&mut self, index: usize) -> Session<'_> {
        Session {
            user: &mut self.users[index],
            device: &mut self.devices[index],
            ledger: &mut self.ledger,
            rng: &mut self.rng,
            names: &self.names,
        }
    }

    fn commit(&mut self, index: usize) -> Result<(), Violation> {
        let mut undecidable_records = self.start_session(index).prepare_commit();
        for path in self.devices[index].commit()? {
            *self.stale_save_counts.entry(path).or_default() += 1;
        }
        if undecidable_records.is_empty() {
            return Ok(());
        }
        // A record that this commit has left in a live version has no excuse for a later loss.
        for entry in self.devices[index].list_entries()? {
            let root = (entry.content.get_root()).filter(|_| !entry.path.ends_with(".shp"));
            let mut devices = self.devices.iter();
            if let Some(blob) = devices.find_map(|device| device.blobs.get(&root?)) {
                undecidable_records = &undecidable_records - &blob.dataset.list_records();
            }
        }
        self.counters
            .increment(match undecidable_records.is_empty() {
                true => "commit: undecidable save keeps every record",
                false => "commit: undecidable save drops records",
            });
        self.ledger.undecidable_records.extend(undecidable_records);
        Ok(())
    }

    /// Brings the operations of `source` to `index`, and each content with `content_probability`.
    fn pull(
        &mut self,
        index: usize,
        source: usize,
        content_probability: f64,
    ) -> Result<(), Violation> {
        let [device, source] =
            (self.devices.get_disjoint_mut([index, source])).expect("the indexes differ");
        device.replica.receive_segments(&source.replica.segments)?;
        for (root, blob) in &source.blobs {
            if !device.blobs.contains_key(root) && self.rng.random_bool(content_probability) {
                device.blobs.insert(*root, blob.clone());
            }
        }
        Ok(())
    }

    fn converge(&mut self) -> Result<(), Violation> {
        let indexes = 0..self.devices.len();
        indexes.clone().try_for_each(|index| self.commit(index))?;
        (indexes.clone().skip(1)).try_for_each(|index| self.pull(0, index, 1.0))?;
        (indexes.clone().skip(1)).try_for_each(|index| self.pull(index, 0, 1.0))?;
        for index in indexes {
            self.devices[index].check_out(|| true)?;
            self.finish_step(index)?;
        }
        Ok(())
    }

    /// Counts the cases of the device at `index`, and checks what must hold after every step.
    fn finish_step(&mut self, index: usize) -> Result<(), Violation> {
        for [base, update] in std::mem::take(&mut self.devices[index].linear_updates) {
            if self.has_resolution(&base, &update) {
                let path = update.source_path;
                return Err(Violation::ResolutionInOpenDatabase { node: index, path });
            }
            self.counters.increment("check: an update is linear");
        }
        let (device_count, device) = (self.devices.len(), &mut self.devices[index]);
        let cases = std::mem::take(&mut device.cases);
        cases.iter().for_each(|case| self.counters.increment(case));
        if self.is_traced {
            let files = device.files.iter().map(|(path, file)| {
                let depths = device.records.get(path).map(|record| {
                    Vec::from_iter(record.base.versions.iter().map(|version| version.depth))
                });
                format!(
                    "{path} {:?} on {depths:?}",
                    file.blob.dataset.list_records()
                )
            });
            eprintln!("device {index}: {cases:?} {:?}", Vec::from_iter(files));
        }
        for path in &self.names {
            let entries = device.replica.tree.list_live_entries(path)?;
            let count = entries.iter().map(|entry| entry.base.versions.len()).sum();
            if count > device_count + self.stale_save_counts.get(path).unwrap_or(&0) {
                return Err(Violation::TooManyVersions {
                    path: path.clone(),
                    count,
                });
            }
        }
        for unit in group_units(device.files.keys()) {
            let list_observations = |path: &TreePath| {
                Vec::from_iter(
                    device.files[path]
                        .blob
                        .dataset
                        .rows
                        .iter()
                        .map(|row| row.observation),
                )
            };
            let is_whole = match &unit[..] {
                [table, geometry] => list_observations(table) == list_observations(geometry),
                _ => gannet::FileSet::find(&unit[0]).is_none(),
            };
            if !is_whole {
                return Err(Violation::MixedFileSet {
                    node: index,
                    path: unit[0].clone(),
                });
            }
        }
        Ok(())
    }

    /// Returns whether a version from `update` back to `base` supersedes versions with different content.
    /// The comparison of rows cannot replace this rule, since two real rows may differ in only one cell.
    fn has_resolution(&self, base: &Base, update: &Base) -> bool {
        let find_version = |version: &VersionRef| {
            let key = (update.source_path.clone(), *version);
            (self.devices.iter()).find_map(|device| device.versions.get(&key))
        };
        let mut versions = &update.versions;
        while !versions
            .iter()
            .all(|version| base.versions.contains(version))
        {
            let found = Vec::from_iter(versions.iter().filter_map(find_version));
            if found.iter().any(|version| version.root != found[0].root) {
                return true;
            }
            if versions
                .iter()
                .any(|version| base.versions.contains(version))
            {
                break;
            }
            let Some(first) = found.first() else { break };
            versions = &first.parents;
        }
        false
    }

    fn check_final_directories(&mut self) -> Result<(), Violation> {
        let ledger = &self.ledger;
        for (node, device) in self.devices.iter_mut().enumerate() {
            let entries = device.list_entries()?;
            let shown = entries
                .iter()
                .map(|entry| (&entry.path, entry.content.get_root()));
            if !shown.eq(device
                .files
                .iter()
                .map(|(path, file)| (path, Some(file.blob.root))))
            {
                return Err(Violation::DirectoryDiffers { node });
            }
            let files = device
                .files
                .iter()
                .filter(|(path, _)| !path.ends_with(".shp"));
            let records =
                BTreeSet::from_iter(files.flat_map(|(_, file)| file.blob.dataset.list_records()));
            let accounted = [
                &records,
                &ledger.deleted_records,
                &ledger.undecidable_records,
            ];
            if let Some(record) = (0..ledger.record_count)
                .find(|record| !accounted.iter().any(|set| set.contains(record)))
            {
                return Err(Violation::RecordLost { node, record });
            }
            if node == 0 {
                for _ in &(&ledger.undecidable_records - &records) - &ledger.deleted_records {
                    self.counters
                        .increment("record: only in the history after an undecidable save");
                }
            }
            let mut kept_names = ledger.names.iter().filter(|(_, is_removed)| !**is_removed);
            if let Some((path, _)) = kept_names.find(|(path, _)| !device.files.contains_key(*path))
            {
                return Err(Violation::PathEmptied {
                    node,
                    path: path.clone(),
                });
            }
        }
        Ok(())
    }
}
