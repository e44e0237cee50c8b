//! Finds the edits that no metadata reveals. FAT and exFAT have no ctime, so an edit in place that keeps
//! the size and restores the mtime shows only in the content.

use std::{collections::HashMap, io};

use gannet_content::get_thread_pool;
use gannet_platform::vfs::TemporaryFile;
use rayon::prelude::*;

use super::{
    Scanner,
    walk::{FoundFile, MountPoint},
};
use crate::{
    Result,
    examine::compute_prefix_digest,
    filesystem::{DirectoryCache, FileStat, list_ancestors, set_mtime},
};

/// The year 2001, which FAT can store.
const PROBE_MTIME_NS: i64 = 1_000_000_000_000_000_000;

/// Returns whether `stat` proves that its file system stores a ctime. Any other reports the mtime instead.
pub(crate) fn has_separate_ctime(stat: &FileStat) -> bool {
    stat.ctime_ns > stat.mtime_ns
}

impl Scanner<'_> {
    /// Returns those of `files` that are on a file system without ctimes, and are not known to have the
    /// content of their records. Each of `files` has the metadata of its record.
    pub(super) fn find_hidden_edits<'a>(
        &self,
        mut files: Vec<&'a FoundFile>,
        mount_points: &[MountPoint],
    ) -> Result<Vec<&'a FoundFile>> {
        let has_root_modes = self.workdir.has_modes();
        if has_root_modes && mount_points.iter().all(|mount| mount.has_modes) {
            return Ok(Vec::new());
        }
        // A drive below the root has no directory for a probe, so only its files can show a ctime.
        let mut has_ctimes: HashMap<_, _> = (mount_points.iter())
            .map(|mount| (mount.path.as_str(), mount.has_modes))
            .collect();
        let find_mount = |has_ctimes: &HashMap<&str, bool>, file: &'a FoundFile| {
            list_ancestors(&file.path).find(|path| has_ctimes.contains_key(path))
        };
        files.retain(|file| {
            let is_proof = has_separate_ctime(&file.stat);
            if let Some(mount) = find_mount(&has_ctimes, file).filter(|_| is_proof) {
                has_ctimes.insert(mount, true);
            }
            !is_proof
        });
        files.retain(|file| match find_mount(&has_ctimes, file) {
            Some(mount) => !has_ctimes[mount],
            None => !has_root_modes && !self.has_change_times(),
        });
        let records =
            (self.workdir.state).get_records(files.iter().map(|file| file.path.as_str()))?;
        let edited = files.into_par_iter().zip(records).map_init(
            || DirectoryCache::new(&self.workdir.root),
            |directories, (file, record)| {
                let digest = (directories.open_parent(&file.path))
                    .and_then(|(directory, _)| self.workdir.open_guarded(directory, &file.path))
                    .and_then(|opened| compute_prefix_digest(&opened, file.stat.size));
                let is_unchanged = (digest.ok().zip(record))
                    .is_some_and(|(digest, record)| digest == *record.content.get_digest());
                (!is_unchanged).then_some(file)
            },
        );
        Ok(get_thread_pool().install(|| edited.flatten().collect()))
    }

    /// Returns whether the file system of the root is known to store ctimes.
    fn has_change_times(&self) -> bool {
        *(self.workdir.has_change_times).get_or_init(|| self.probe_change_times().unwrap_or(false))
    }

    fn probe_change_times(&self) -> io::Result<bool> {
        let probe = TemporaryFile::new_in(self.workdir.get_staging_path())?;
        set_mtime(probe.as_file(), PROBE_MTIME_NS)?;
        Ok(has_separate_ctime(&probe.as_file().read_stat()?))
    }
}
