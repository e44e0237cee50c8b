//! A file that only occupies space, and is deleted when other programs have filled the disk.

use std::{fs, io::Write, path::Path};

use crate::filesystem::DiskSpace;

/// One spare file.
pub struct SpareFile {
    /// Its name in its directory.
    pub name: &'static str,
    /// Its length in bytes.
    pub size: usize,
}

/// The free space without which no spare file is created. It exceeds the size of each.
const MIN_FREE_BYTES: u64 = 1536 << 10;

impl SpareFile {
    /// Deletes it if the disk of `directory` has less than its size free.
    pub fn release_if_needed(&self, directory: &Path) {
        if DiskSpace::measure(directory).is_ok_and(|space| space.free_bytes < self.size as u64) {
            // If it is absent, the command fails with the error of a full disk.
            let _ = fs::remove_file(directory.join(self.name));
        }
    }

    /// Creates it if the disk of `directory` has room.
    pub fn create_if_absent(&self, directory: &Path) {
        let path = directory.join(self.name);
        let has_room = |space: DiskSpace| space.free_bytes > MIN_FREE_BYTES;
        // Power loss can leave the name without the content.
        let is_complete = fs::metadata(&path).is_ok_and(|file| file.len() == self.size as u64);
        if !is_complete && DiskSpace::measure(directory).is_ok_and(has_room) {
            // A file system may compress zeros.
            let mut bytes = vec![0; self.size];
            rand::fill(&mut bytes[..]);
            let written = fs::File::create(&path)
                .and_then(|mut file| file.write_all(&bytes).and_then(|()| file.sync_all()));
            if written.is_err() {
                let _ = fs::remove_file(path);
            }
        }
    }
}
