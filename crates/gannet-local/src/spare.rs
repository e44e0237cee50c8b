//! Files that only occupy space, and are deleted when other programs have filled the disk. Opening a
//! store and recording an eviction both write before anything is freed.

use std::{fs, io::Write, path::Path};

use gannet_model::STATE_DIRECTORY_NAME;
use gannet_store::filesystem::DiskSpace;

use crate::{LocalDevice, LocalRepository};

/// One spare file.
struct Spare {
    name: &'static str,
    size: usize,
}

/// Any command may use it, so that the status can be read.
const OPENING_SPARE: Spare = Spare {
    name: "spare-for-opening",
    size: 256 << 10,
};
/// Only a command that frees more space uses it.
const EVICTION_SPARE: Spare = Spare {
    name: "spare-for-eviction",
    size: 768 << 10,
};

impl Spare {
    fn release_if_needed(&self, directory: &Path) {
        if DiskSpace::measure(directory).is_ok_and(|space| space.free_bytes < self.size as u64) {
            // If it is absent, the command fails with the error of a full disk.
            let _ = fs::remove_file(directory.join(self.name));
        }
    }

    fn create_if_absent(&self, directory: &Path) {
        let path = directory.join(self.name);
        let has_room = |space: DiskSpace| space.free_bytes > 2 * EVICTION_SPARE.size as u64;
        // Power loss can leave the name without the content.
        let is_complete = fs::metadata(&path).is_ok_and(|file| file.len() == self.size as u64);
        if !is_complete && DiskSpace::measure(directory).is_ok_and(has_room) {
            // A file system may compress zeros.
            let mut bytes = vec![0; self.size];
            blake3::Hasher::new().finalize_xof().fill(&mut bytes);
            let written = fs::File::create(&path)
                .and_then(|mut file| file.write_all(&bytes).and_then(|()| file.sync_all()));
            if written.is_err() {
                let _ = fs::remove_file(path);
            }
        }
    }
}

impl LocalDevice {
    /// On a full disk, frees enough space to open the stores.
    pub(crate) fn release_opening_space(&self) {
        OPENING_SPARE.release_if_needed(self.get_home());
    }

    /// On a full disk, frees the space that an eviction or a compaction needs. Those calls do this
    /// themselves, but their caller does it before it opens a repository or a working directory.
    pub fn release_spare_space(&self) {
        EVICTION_SPARE.release_if_needed(self.get_home());
        for repository in self.list_repositories().unwrap_or_default() {
            if let Ok(Some(root)) = repository
                .get_config()
                .map(|config| config.working_directory)
            {
                EVICTION_SPARE.release_if_needed(&root.join(STATE_DIRECTORY_NAME));
            }
        }
    }
}

impl LocalRepository {
    /// Creates the spare files in the home, and in the working directory if that is on another disk.
    pub fn reserve_spare_space(&self) {
        let home = self.get_device().get_home();
        EVICTION_SPARE.create_if_absent(home);
        OPENING_SPARE.create_if_absent(home);
        if let Ok(Some(root)) = self.get_config().map(|config| config.working_directory) {
            let directory = root.join(STATE_DIRECTORY_NAME);
            let measure = |path| DiskSpace::measure(path).ok().map(|space| space.total_bytes);
            if measure(home) != measure(&directory) {
                EVICTION_SPARE.create_if_absent(&directory);
            }
        }
    }
}
