//! The broken promises of a run, and the file from which a host's work is checked after it has lost power.

use std::{
    fs::File,
    io::Write,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::report::{Item, ProgressEntry, Violation};

/// The most violations that are kept. All are counted.
const MAX_KEPT_COUNT: usize = 10_000;
/// The most that are printed when they occur.
const MAX_PRINTED_COUNT: usize = 50;

/// What any thread may add to.
#[derive(Default)]
pub struct ProgressLog {
    /// `progress.jsonl`, in a run on several hosts.
    file: Option<File>,
    is_dirty: AtomicBool,
    violations: Mutex<(usize, Vec<Violation>)>,
}

impl ProgressLog {
    /// Appends to the file at `path`, which has the `earlier` violations.
    pub fn open(path: &Path, host_index: usize, earlier: Vec<Violation>) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let log = Self {
            file: Some(file.with_context(|| format!("cannot open {}", path.display()))?),
            is_dirty: AtomicBool::default(),
            violations: Mutex::new((earlier.len(), earlier)),
        };
        log.append_entry(&ProgressEntry::Host(host_index))?;
        Ok(log)
    }

    /// Appends `entry`. It is durable after the next [`Self::flush_entries`].
    pub fn append_entry(&self, entry: &ProgressEntry) -> Result<()> {
        if let Some(mut file) = self.file.as_ref() {
            // The line break comes first, so that it ends a line that a power loss has torn.
            let line = format!("\n{}", serde_json::to_string(entry)?);
            (file.write_all(line.as_bytes())).context("cannot write progress.jsonl")?;
            self.is_dirty.store(true, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Records durably that the files of `items` are about to be written.
    pub fn begin_saves(&self, items: &[Item]) -> Result<()> {
        (items.iter()).try_for_each(|item| self.append_entry(&ProgressEntry::Saving(*item)))?;
        Ok(self.file.iter().try_for_each(File::sync_data)?)
    }

    /// Makes the entries durable.
    pub fn flush_entries(&self) -> Result<()> {
        match self.is_dirty.swap(false, Ordering::SeqCst) {
            true => self.begin_saves(&[]),
            false => Ok(()),
        }
    }

    /// Counts `violation`, and prints it unless many were printed before.
    pub fn add_violation(&self, violation: Violation) {
        let (count, violations) = &mut *self.violations.lock();
        *count += 1;
        if *count <= MAX_PRINTED_COUNT {
            eprintln!("violation: {violation}");
        }
        if *count <= MAX_KEPT_COUNT {
            // The record has it too.
            let _ = self.append_entry(&ProgressEntry::Violation(violation.clone()));
            violations.push(violation);
        }
    }

    /// Returns the number of violations, and those that are kept.
    pub fn list_violations(&self) -> (usize, Vec<Violation>) {
        self.violations.lock().clone()
    }
}
