//! What a host's devices have saved, and what a relay has acknowledged of it. It outlasts the host's generator.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Item, Violation};

/// Something that every member of a repository must finally have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub enum Work {
    /// A version of a document, or a media file.
    Item(Item),
    /// A repository's index, and the end of one of its logs.
    Operations(usize, LogTip),
}

/// The first bytes of a log's id, and the sequence number of its last operation.
pub type LogTip = (u32, u64);

/// One line of `progress.jsonl`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum ProgressEntry {
    /// The index of the host. It is the first line.
    Host(usize),
    /// The generator is about to write the item's file.
    Saving(Item),
    /// Its commit has returned.
    Saved(Work),
    /// A relay has acknowledged it.
    Held(Work),
    /// A promise was broken.
    Violation(Violation),
}

/// The sum of a host's entries.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Progress {
    /// Index of the host.
    pub host_index: usize,
    /// The items whose commit had not returned.
    pub interrupted_items: BTreeSet<Item>,
    /// What was committed.
    pub saved: BTreeSet<Work>,
    /// What a relay has acknowledged.
    pub held: BTreeSet<Work>,
    /// They move into the host's record.
    #[serde(skip)]
    pub violations: Vec<Violation>,
}

/// By repository index, the last sequence number of each log that was written after the history.
pub type FinalLogs = BTreeMap<usize, BTreeMap<u32, u64>>;

impl Progress {
    /// Reads a `progress.jsonl`, without the lines that a power loss has torn.
    pub fn read_file(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let lines = bytes.split(|&byte| byte == b'\n');
        let mut entries = lines.filter_map(|line| serde_json::from_slice(line).ok());
        let Some(ProgressEntry::Host(host_index)) = entries.next() else {
            anyhow::bail!("{} is not a host's progress.jsonl", path.display());
        };
        let mut progress = Self {
            host_index,
            ..Self::default()
        };
        entries.for_each(|entry| progress.apply_entry(entry));
        Ok(progress)
    }

    fn apply_entry(&mut self, entry: ProgressEntry) {
        match entry {
            ProgressEntry::Host(_) => {}
            ProgressEntry::Saving(item) => _ = self.interrupted_items.insert(item),
            ProgressEntry::Saved(work) => {
                if let Work::Item(item) = &work {
                    self.interrupted_items.remove(item);
                }
                self.saved.insert(work);
            }
            ProgressEntry::Held(work) => _ = self.held.insert(work),
            ProgressEntry::Violation(violation) => self.violations.push(violation),
        }
    }

    /// Returns the items that may have been committed, and that no relay has acknowledged.
    pub fn list_unheld_items(&self) -> impl Iterator<Item = Item> {
        let items = list_items(&self.saved).chain(self.interrupted_items.iter().copied());
        items.filter(|&item| !list_items(&self.held).any(|held| held.includes(item)))
    }
}

/// Returns the items among `work`.
pub fn list_items(work: &BTreeSet<Work>) -> impl Iterator<Item = Item> {
    work.iter().filter_map(|work| match work {
        Work::Item(item) => Some(*item),
        Work::Operations(..) => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_lines_are_skipped_and_a_later_held_version_includes_earlier_ones() {
        let [first, second, media] = [Item::Version(0, 1), Item::Version(0, 2), Item::Media(0)];
        let lines = [
            ProgressEntry::Host(7),
            ProgressEntry::Saving(first),
            ProgressEntry::Saved(Work::Item(first)),
            ProgressEntry::Saved(Work::Item(second)),
            ProgressEntry::Held(Work::Item(second)),
            ProgressEntry::Saving(media),
        ];
        let text = lines.map(|entry| serde_json::to_string(&entry).unwrap());
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text.join("\n{\"Held\":\0\0\n")).unwrap();
        let progress = Progress::read_file(file.path()).unwrap();
        assert_eq!(progress.host_index, 7);
        assert_eq!(progress.interrupted_items, [media].into());
        assert_eq!(Vec::from_iter(progress.list_unheld_items()), [media]);
        fs::write(&file, "{}").unwrap();
        assert!(Progress::read_file(file.path()).is_err());
    }
}
