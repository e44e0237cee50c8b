//! Keeps a drive that is mounted, unmounted or exchanged below the root from looking like a deletion.
//!
//! A commit remembers the mount points that it saw. A directory is *detached* while its tracked files
//! are on a file system that is not visible there. Commits and checkouts leave all of it alone.

use std::collections::{BTreeSet, HashMap, HashSet};

use gannet_model::TreePath;

use super::{
    Scan, Scanner,
    walk::{FoundFile, MountPoint},
};
use crate::{
    Result, Scope, SkipReason, SkippedPath,
    filesystem::{Directory, DirectoryCache, FileStat, Node, is_absent},
    omitted::OmittedStatExt,
};

/// What identifies a file across mounts, which may change its inode and its ctime: its size and mtime.
pub(crate) type PortableStat = (u64, i64);

/// Reduces metadata to what a remount keeps.
pub(crate) trait PortableStatExt {
    fn to_portable(self) -> PortableStat;
}

impl PortableStatExt for FileStat {
    fn to_portable(self) -> PortableStat {
        (self.size, self.mtime_ns)
    }
}

impl Scanner<'_> {
    /// Adds the detached directories of `scope` to `scan`, and the mount points to remember.
    pub(super) fn check_mount_points(
        &self,
        scope: &Scope,
        found: &[MountPoint],
        changed: &[&FoundFile],
        scan: &mut Scan,
    ) -> Result<()> {
        let previous = self.workdir.state.list_mount_points()?;
        let found: HashMap<_, _> = found.iter().map(|mount| (&mount.path, &mount.id)).collect();
        let paths: BTreeSet<_> = previous.keys().chain(found.keys().copied()).collect();
        let mut current = previous.clone();
        for path in paths.into_iter().filter(|path| scope.intersects(path)) {
            let files = changed.iter().filter(|file| file.path.is_within(path));
            let stats = files.map(|file| file.stat.to_portable()).collect();
            if Some(path) != self.accepted_mount
                && self.is_detached(path, previous.get(path), &stats)?
            {
                scan.skipped.push(SkippedPath {
                    path: path.to_string(),
                    reason: SkipReason::Unmounted,
                });
            } else if let Some(&id) = found.get(path) {
                current.insert(path.clone(), id.clone());
            } else {
                current.remove(path);
            }
        }
        scan.mount_points = (current != previous).then_some(current);
        Ok(())
    }

    /// Returns the remembered mount points that are detached.
    pub fn list_detached_directories(&self) -> Result<Vec<TreePath>> {
        let mut detached = Vec::new();
        for (path, id) in self.workdir.state.list_mount_points()? {
            if self.is_detached(&path, Some(&id), &HashSet::new())? {
                detached.push(path);
            }
        }
        Ok(detached)
    }

    /// Returns whether `directory`, which is a mount point or was one with `previous_id`, is detached.
    /// `untracked` describes its untracked files, among which a renamed file is found.
    fn is_detached(
        &self,
        directory: &str,
        previous_id: Option<&Vec<u8>>,
        untracked: &HashSet<PortableStat>,
    ) -> Result<bool> {
        let opened = self.workdir.root.open_descendant(directory);
        let mount = opened.and_then(|directory| {
            Ok((directory.is_mount_point()?).then(|| read_mount_id(&directory)))
        });
        let id = match mount {
            Ok(id) => id,
            Err(error) if is_absent(&error) => None,
            // The drive was pulled out, or its server is gone.
            Err(_) => return Ok(true),
        };
        let has_file = |matches: &dyn Fn(FileStat, Option<FileStat>) -> bool| {
            let mut directories = DirectoryCache::new(&self.workdir.root);
            self.workdir.state.has_stat(directory, |path, recorded| {
                let current = match directories.get_node(path) {
                    Ok(Some(Node::File(stat))) => Some(stat),
                    _ => None,
                };
                !recorded.is_omitted() && matches(recorded, current)
            })
        };
        let is_kept = |recorded: FileStat, current: Option<FileStat>| {
            current.map(FileStat::to_portable) == Some(recorded.to_portable())
        };
        let is_renamed = |recorded: FileStat| untracked.contains(&recorded.to_portable());
        let (previous_id, id) = match (previous_id, id) {
            // The directory beneath the drive may hold an older copy.
            (_, None) => return Ok(has_file(&|recorded, current| !is_kept(recorded, current))?),
            (None, Some(_)) => return Ok(has_file(&|_, current| current.is_none())?),
            (Some(previous_id), Some(id)) => (previous_id, id),
        };
        // Two drives may have equal files, so only the kernel's ids show that the drive is the same.
        let is_same_drive = match id.is_empty() || get_scope(previous_id) != get_scope(&id) {
            false if *previous_id != id => false,
            false => {
                has_file(&|recorded, current| is_kept(recorded, current) || is_renamed(recorded))?
            }
            true => has_file(&|recorded, current| {
                current.is_some_and(|stat| stat == recorded || stat.to_untrusted() == recorded)
            })?,
        };
        Ok(!is_same_drive
            && has_file(&|recorded, current| current.is_none() && !is_renamed(recorded))?)
    }
}

/// Returns the id of the mount of `directory`, which is empty if it is unknown.
pub(super) fn read_mount_id(directory: &Directory) -> Vec<u8> {
    directory.read_mount_id().unwrap_or_default().into_bytes()
}

/// Returns the part of `mount_id` that two ids must share to be comparable.
fn get_scope(mount_id: &[u8]) -> Option<&[u8]> {
    mount_id.split(|byte| *byte == b'/').next()
}
