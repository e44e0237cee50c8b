//! Decides which files fit into the free disk space above the reserve.

use std::collections::{BTreeMap, HashSet};

use gannet_core::{TransferClass, transfer::BlockStorage};
use gannet_local::FileEntry;
use gannet_model::{BlockContent, ContentRef, FileSet, TreePath};
use gannet_store::filesystem::DiskSpace;

use super::{Priorities, Selection, Workdir};
use crate::{FileManager, Result};

/// What one copy of a file takes beyond its size: its last file system block, and its rows in indexes.
const FILE_OVERHEAD_BYTES: u64 = 6 << 10;

/// What the logs of the stores may take during a transfer. It is left free beside the reserve.
const MAX_LOG_BYTES: u64 = 32 << 20;

/// A current file that this device selects and may not show yet.
pub(super) struct SelectedFile {
    pub path: TreePath,
    pub content: BlockContent,
    /// See [`FileEntry::position`].
    pub position: u64,
    pub size: u64,
    pub class: TransferClass,
}

/// The bytes of blocks in the home, and of working files.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub block_bytes: u64,
    pub file_bytes: u64,
}

/// The space above the reserve that no file has been given yet.
struct Budget {
    available: Usage,
    /// Whether the home and the working directory are on one disk.
    is_shared: bool,
}

impl SelectedFile {
    /// Returns `None` if the content of `entry` is inline.
    pub fn new(entry: &FileEntry, priorities: &Priorities, selection: &Selection) -> Option<Self> {
        let ContentRef::Blocks(content) = &entry.content else {
            return None;
        };
        Some(Self {
            path: entry.path.clone(),
            content: content.clone(),
            position: entry.position,
            size: entry.size,
            class: priorities.classify_download(entry, selection),
        })
    }
}

impl Usage {
    fn add_usage(self, other: Self) -> Self {
        Self {
            block_bytes: self.block_bytes.saturating_add(other.block_bytes),
            file_bytes: self.file_bytes.saturating_add(other.file_bytes),
        }
    }
}

impl Budget {
    fn has_room(&self, usage: Usage) -> bool {
        let usage = self.combine_usage(usage);
        usage.block_bytes <= self.available.block_bytes
            && usage.file_bytes <= self.available.file_bytes
    }

    fn subtract_usage(&mut self, usage: Usage) {
        let (usage, available) = (self.combine_usage(usage), &mut self.available);
        available.block_bytes = available.block_bytes.saturating_sub(usage.block_bytes);
        available.file_bytes = available.file_bytes.saturating_sub(usage.file_bytes);
    }

    fn combine_usage(&self, usage: Usage) -> Usage {
        match self.is_shared {
            true => Usage {
                block_bytes: usage.block_bytes.saturating_add(usage.file_bytes),
                file_bytes: 0,
            },
            false => usage,
        }
    }
}

fn estimate_stored_bytes(size: u64) -> u64 {
    size.saturating_add(size / 128 + FILE_OVERHEAD_BYTES)
}

impl FileManager<'_> {
    /// Returns those of the files at `paths` in `tree` that are not fetched for lack of disk space.
    pub fn list_files_without_space(
        &self,
        tree: &gannet_local::Tree,
        paths: &[TreePath],
    ) -> Result<HashSet<TreePath>> {
        let (mut files, priorities, selection) =
            (Vec::new(), self.get_priorities()?, self.get_selection()?);
        for path in paths {
            files.extend(
                tree.get_file(path)?
                    .and_then(|entry| SelectedFile::new(&entry, &priorities, &selection)),
            );
        }
        let (mut fitting, mut others) = self.split_by_space(files)?;
        if !others.is_empty() {
            // The estimate leaves a little room, which only the next update of the wants hands out.
            let roots = self.list_wanted_roots()?;
            others.extend(fitting.extract_if(.., |file| !roots.contains(&file.content.root)));
        }
        Ok(others.into_iter().map(|file| file.path).collect())
    }

    /// Returns those of `files` whose content is incomplete: first the ones to fetch, then the ones that do not fit.
    ///
    /// Each fetched file has room for its blocks and for its working file. Files that have started to
    /// arrive go first, then the soonest class, then the smallest. A file set fits as a whole or not at all.
    pub(super) fn split_by_space(
        &self,
        mut files: Vec<SelectedFile>,
    ) -> Result<(Vec<SelectedFile>, Vec<SelectedFile>)> {
        files.sort_by(|left, right| left.path.cmp(&right.path));
        files.dedup_by(|left, right| left.path == right.path);
        let (id, store) = (
            self.repository.get_id(),
            self.repository.get_device().get_block_store()?,
        );
        let roots: Vec<_> = files.iter().map(|file| file.content.root).collect();
        let is_complete = store.are_complete(&id, &roots)?;
        if !is_complete.contains(&false) {
            return Ok(Default::default());
        }
        let (mut budget, has_workdir) = self.measure_budget()?;
        let estimate_usage = |index: usize, present_bytes: u64| {
            let bytes = match files[index].size.saturating_sub(present_bytes) {
                0 => 0,
                bytes => estimate_stored_bytes(bytes),
            };
            Usage {
                block_bytes: bytes * u64::from(!is_complete[index]),
                file_bytes: bytes * u64::from(has_workdir),
            }
        };
        let mut fits = vec![true; files.len()];
        let usages = (0..files.len()).map(|index| estimate_usage(index, 0));
        if !budget.has_room(usages.fold(Usage::default(), Usage::add_usage)) {
            let paths = files.iter().map(|file| file.path.as_str());
            let records = match Workdir::open_configured(self.repository) {
                Ok(Some(workdir)) => workdir.state.get_records(paths)?,
                _ => Vec::new(),
            };
            // A block stream also brings the root of a file that was never given room.
            let (has_root, wanted_roots) =
                (store.has_blocks(&id, &roots)?, self.list_wanted_roots()?);
            let mut units = BTreeMap::<_, (bool, Usage, Vec<usize>)>::new();
            for (index, file) in files.iter().enumerate() {
                let key = FileSet::find(&file.path).ok_or(&file.path);
                let (has_started, usage, indexes) = units.entry(key).or_default();
                // An update is a delta, and its working file replaces the old one.
                let record = records.get(index).and_then(Option::as_ref);
                let present_bytes = record.map_or(0, |record| record.stat.size);
                *has_started |= is_complete[index]
                    || has_root[index] && wanted_roots.contains(&file.content.root);
                *usage = usage.add_usage(estimate_usage(index, present_bytes));
                indexes.push(index);
            }
            let mut units = Vec::from_iter(units.into_values());
            units.sort_by_key(|(has_started, usage, indexes)| {
                (
                    !has_started,
                    files[indexes[0]].class.refine(usage.block_bytes),
                    usage.block_bytes,
                )
            });
            for (has_started, usage, indexes) in units {
                // An unknown part of a started file's blocks is already counted in the free space.
                let block_bytes = usage.block_bytes * u64::from(!has_started);
                if budget.has_room(Usage {
                    block_bytes,
                    ..usage
                }) {
                    budget.subtract_usage(usage);
                } else {
                    indexes.into_iter().for_each(|index| fits[index] = false);
                }
            }
        }
        let (mut fitting, mut others) = (Vec::new(), Vec::new());
        for ((file, is_complete), fits) in files.into_iter().zip(is_complete).zip(fits) {
            match (is_complete, fits) {
                (true, _) => {}
                (false, true) => fitting.push(file),
                (false, false) => others.push(file),
            }
        }
        Ok((fitting, others))
    }

    /// Returns `usage` plus the most that `files` will take.
    pub(super) fn estimate_usage(&self, usage: Usage, files: &[SelectedFile]) -> Result<Usage> {
        let has_workdir = self.repository.get_config()?.working_directory.is_some();
        let sizes = files.iter().map(|file| estimate_stored_bytes(file.size));
        let block_bytes = sizes.fold(0, u64::saturating_add);
        Ok(usage.add_usage(Usage {
            block_bytes,
            file_bytes: block_bytes * u64::from(has_workdir),
        }))
    }

    /// Returns whether `files` may not all fit beside `usage`.
    pub(super) fn exceeds_space(&self, usage: Usage, files: &[SelectedFile]) -> Result<bool> {
        Ok(!self
            .measure_budget()?
            .0
            .has_room(self.estimate_usage(usage, files)?))
    }

    /// Returns whether `file_count` files with `byte_count` bytes in all certainly fit, as blocks and as working files.
    pub fn has_space_for_files(&self, file_count: u64, byte_count: u64) -> Result<bool> {
        let bytes = byte_count.saturating_add(file_count.saturating_mul(FILE_OVERHEAD_BYTES));
        self.has_space_for(bytes, bytes)
    }

    /// Returns whether any space is left above the reserve after `block_bytes` in the home and
    /// `file_bytes` in the working directory.
    pub(super) fn has_space_for(&self, block_bytes: u64, file_bytes: u64) -> Result<bool> {
        Ok(self.measure_budget()?.0.has_room(Usage {
            block_bytes: estimate_stored_bytes(block_bytes),
            file_bytes: estimate_stored_bytes(file_bytes),
        }))
    }

    fn list_wanted_roots(&self) -> Result<HashSet<gannet_core::BlockId>> {
        let store = self.repository.get_device().get_block_store()?;
        let wants = store.list_wants(&self.repository.get_id(), None, usize::MAX);
        Ok(wants.iter().flatten().map(|want| want.root.id).collect())
    }

    /// Returns the budget, and whether there is a working directory that it covers.
    fn measure_budget(&self) -> Result<(Budget, bool)> {
        let (device, root) = (
            self.repository.get_device(),
            self.repository.get_config()?.working_directory,
        );
        let home_space = DiskSpace::measure(device.get_home()).ok();
        let space = root.and_then(|root| DiskSpace::measure(&root).ok());
        let get_available_bytes = |space: DiskSpace| {
            let reserve_bytes = space.get_reserve_bytes();
            (space.free_bytes).saturating_sub(reserve_bytes + reserve_bytes.min(MAX_LOG_BYTES))
        };
        let budget = Budget {
            available: Usage {
                block_bytes: home_space.map_or(u64::MAX, get_available_bytes),
                file_bytes: space.map_or(0, get_available_bytes),
            },
            // LocalDevice numbers differ between the subvolumes of one disk. Two disks of exactly one
            // capacity only make the estimate cautious.
            is_shared: space.map(|space| space.total_bytes)
                == home_space.map(|space| space.total_bytes),
        };
        Ok((budget, space.is_some()))
    }
}
