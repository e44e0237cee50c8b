//! Keeps a removed file in the staging directory if the same checkout creates one with its content.
//!
//! A received rename is a removal and a creation in separate batches, and so still writes no content.
//! No journal names a kept file: after a crash, the creation reads the blocks.

use std::collections::{HashMap, HashSet};

use gannet_content::Digest;
use gannet_local::{FileEntry, Tree};
use gannet_platform::{FileUse, vfs::File};

use super::{Installer, Step};
use crate::{Result, plan::PlannedTask};

pub(super) const NAME_PREFIX: &str = "moved-";

/// A digest and an executable flag.
type ContentKey = (Digest, bool);

#[derive(Default)]
pub(super) struct MovedFiles {
    /// How many further files with each content are worth keeping.
    expected_counts: HashMap<ContentKey, usize>,
    /// The numbers in the names of the kept files.
    numbers: HashMap<ContentKey, Vec<usize>>,
    next_number: usize,
}

fn get_key(entry: &FileEntry) -> ContentKey {
    (*entry.content.get_digest(), entry.executable)
}

impl MovedFiles {
    /// Returns whether a kept file may still be needed.
    pub fn has_files(&self) -> bool {
        !self.numbers.is_empty()
    }
}

impl Installer<'_> {
    /// Has the removals among `tasks` keep the files that their creations can use.
    pub fn expect_moves(&self, tree: &Tree, tasks: &[PlannedTask]) -> Result<()> {
        let is_creation = |task: &&PlannedTask| task.size.is_some() && !task.has_record;
        let (mut sizes, mut expected_counts) = (HashSet::new(), HashMap::new());
        // Windows counts no links, and changes no attribute through a handle for reading.
        if self.workdir.get_semantics().can_remove_open_files
            && tasks.iter().any(|task| is_creation(&task))
        {
            let removals = Vec::from_iter(tasks.iter().filter(|task| task.size.is_none()));
            for page in removals.chunks(4096) {
                let records =
                    (self.workdir.state).get_records(page.iter().map(|task| task.path.as_str()))?;
                sizes.extend(
                    records
                        .iter()
                        .flatten()
                        .map(|record| Some(record.stat.size)),
                );
            }
        }
        for task in tasks
            .iter()
            .filter(is_creation)
            .filter(|task| sizes.contains(&task.size))
        {
            if let Some(entry) = tree.get_file(&task.path)? {
                *expected_counts.entry(get_key(&entry)).or_default() += 1;
            }
        }
        self.moved_files.lock().expected_counts = expected_counts;
        Ok(())
    }

    /// Keeps the file that `step` has removed, if it is expected. The step's journal must be durably cleared.
    pub(super) fn keep_moved_file(&self, step: &Step) {
        // The bytes of a database can differ from its version's.
        let (Some(old), None, None) = (&step.old, &step.new, &step.database) else {
            return;
        };
        let (moved, key) = (
            &mut *self.moved_files.lock(),
            (old.fingerprint.digest, old.fingerprint.executable),
        );
        if let Some(count @ 1..) = moved.expected_counts.get_mut(&key) {
            let name = format!("{NAME_PREFIX}{}", moved.next_number);
            if (self
                .staging
                .rename_to_private(&step.slot.to_string(), &self.staging, &name))
            .is_ok()
            {
                moved
                    .numbers
                    .entry(key)
                    .or_default()
                    .push(moved.next_number);
                (*count, moved.next_number) = (*count - 1, moved.next_number + 1);
            }
        }
    }

    pub fn has_moved_file(&self, entry: &FileEntry) -> bool {
        (self.moved_files.lock().numbers.get(&get_key(entry)))
            .is_some_and(|numbers| !numbers.is_empty())
    }

    /// Moves a kept file with the content of `entry` to `slot`, and returns it open for reading.
    /// A file that a program still has open, or that has another name, could change later.
    pub fn take_moved_file(&self, entry: &FileEntry, slot: &str) -> Option<File> {
        let number = self
            .moved_files
            .lock()
            .numbers
            .get_mut(&get_key(entry))?
            .pop()?;
        let name = format!("{NAME_PREFIX}{number}");
        let moved = self.staging.open_file(&name).ok().filter(|(file, stat)| {
            stat.size == entry.size
                && file.get_use() == FileUse::Closed
                && file
                    .metadata()
                    .is_ok_and(|metadata| metadata.link_count == 1)
                && (self.staging.rename_to_private(&name, &self.staging, slot)).is_ok()
        });
        if moved.is_none() {
            // Its space may be needed for the copy. It is removed later in any case.
            let _ = self.staging.remove_file(&name);
        }
        moved.map(|(file, _)| file)
    }

    /// Removes the kept files that no creation has taken.
    pub fn discard_moved_files(&self) -> Result<()> {
        let moved = std::mem::take(&mut *self.moved_files.lock());
        match moved.numbers.is_empty() {
            true => Ok(()),
            false => self.clear_staging(0..0),
        }
    }
}
