//! Files that only occupy space, and are deleted when other programs have filled the disk. Opening a
//! store and recording an eviction both write before anything is freed.

use gannet_model::STATE_DIRECTORY_NAME;
use gannet_store::{SpareFile, filesystem::DiskSpace};

use crate::{LocalDevice, LocalRepository};

/// Any command may use it, so that the status can be read.
const OPENING_SPARE: SpareFile = SpareFile {
    name: "spare-for-opening",
    size: 256 << 10,
};
/// Only a command that frees more space uses it.
const EVICTION_SPARE: SpareFile = SpareFile {
    name: "spare-for-eviction",
    size: 768 << 10,
};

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
