//! The directory of one node, which may be a simulated disk.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use gannet_disk::{Disk, Fault, PowerLoss};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// Everything that one node stores.
pub struct Storage {
    /// The directory of the node's files.
    pub path: PathBuf,
    disk: Option<Disk>,
}

impl Storage {
    /// Opens or creates the storage of `node` below `root`.
    pub fn open(root: &Path, node: &str, is_simulated: bool) -> Result<Self> {
        let directory = root.join(node);
        fs::create_dir_all(&directory)?;
        let disk = is_simulated.then(|| Disk::open_or_create(&directory));
        let disk = disk.transpose()?;
        let path = disk.as_ref().map_or(directory, Disk::get_path);
        Ok(Self { path, disk })
    }

    /// Returns whether the disk can lose power.
    pub fn is_simulated(&self) -> bool {
        self.disk.is_some()
    }

    /// Makes the process of `command` use the simulated disk, if there is one.
    pub fn attach_command(&self, command: &mut Command) -> Result<()> {
        Ok((self.disk.iter()).try_for_each(|disk| disk.attach(command))?)
    }

    /// Keeps the simulated disk from changing the `ctime` of the new file at `path` later.
    pub fn pin_file(&self, path: &Path) -> Result<()> {
        Ok(self.disk.iter().try_for_each(|disk| disk.pin_file(path))?)
    }

    /// Makes everything durable, such as a backup that was restored.
    pub fn sync_all(&self) -> Result<()> {
        Ok(self.disk.iter().try_for_each(Disk::sync_all)?)
    }

    /// Makes one of the next 100 writes and flushes fail, or all from that one on, until the next power loss.
    pub fn schedule_error(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        let faults = [
            Fault::Error,
            Fault::Error,
            Fault::PersistentError,
            Fault::Full,
        ];
        let fault = faults[rng.random_range(0..faults.len())];
        let delay_call_count = 100_f64.powf(rng.random()) as u64 - 1;
        Ok((self.disk.iter()).try_for_each(|disk| disk.set_fault(fault, delay_call_count))?)
    }

    /// Discards or tears what was not flushed, and draws whether the disk supports `syncfs` afterwards.
    /// Every process of the node must have exited.
    pub fn lose_power(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        let Some(disk) = &self.disk else {
            return Ok(());
        };
        disk.clear_fault()?;
        disk.lose_power(match rng.random() {
            true => PowerLoss::DiscardAll,
            false => PowerLoss::Tear { seed: rng.random() },
        })?;
        Ok(disk.set_syncfs_support(rng.random())?)
    }
}
