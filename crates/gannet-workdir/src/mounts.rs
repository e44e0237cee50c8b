//! Keeps a drive that is mounted, unmounted or exchanged below the root from looking like a deletion.
//!
//! A commit remembers the mount points that it saw. A directory is *detached* while its tracked files
//! are on a file system that is not visible there. Commits and checkouts leave all of it alone.

use std::collections::{BTreeSet, HashSet};

use gannet_core::codec::Writer;
use gannet_model::TreePath;

use super::{
    Workdir,
    filesystem::{DirectoryCache, FileStat, Node, is_absent},
    omitted::OmittedStatExt,
    state::Variable,
};
use crate::Result;

/// What identifies a file across mounts, which may change its inode and its ctime: its size and mtime.
pub(super) type PortableStat = (u64, i64);

/// Reduces metadata to what a remount keeps.
pub(super) trait PortableStatExt {
    fn to_portable(self) -> PortableStat;
}

impl PortableStatExt for FileStat {
    fn to_portable(self) -> PortableStat {
        (self.size, self.mtime_ns)
    }
}

impl Workdir {
    /// Returns the directories that were mount points when their files were last committed.
    pub(super) fn read_mount_points(&self) -> Result<BTreeSet<TreePath>> {
        let paths = self
            .state
            .decode_variable(Variable::MountPoints, |reader| {
                reader.read_list("mount point count", reader.len(), TreePath::decode)
            })?;
        Ok(paths.into_iter().flatten().collect())
    }

    pub(super) fn write_mount_points(&self, paths: &BTreeSet<TreePath>) -> Result<()> {
        let mut bytes = Vec::new();
        bytes.write_list(&Vec::from_iter(paths), |output, path| {
            output.write_bytes(path.as_bytes())
        });
        Ok((self.state).set_variable(Variable::MountPoints, Some(bytes))?)
    }

    /// Returns the remembered mount points that are detached.
    pub(super) fn list_detached_directories(&self) -> Result<Vec<TreePath>> {
        let mut detached = Vec::new();
        for path in self.read_mount_points()? {
            if self.is_detached(&path, true, &HashSet::new())? {
                detached.push(path);
            }
        }
        Ok(detached)
    }

    /// Returns whether `directory`, which is a mount point or `was_mount_point`, is detached.
    /// `untracked` describes its untracked files, among which a renamed file is found.
    pub(super) fn is_detached(
        &self,
        directory: &str,
        was_mount_point: bool,
        untracked: &HashSet<PortableStat>,
    ) -> Result<bool> {
        let opened = self.root.open_descendant(directory);
        let is_mount_point = match opened.and_then(|directory| directory.is_mount_point()) {
            Ok(is_mount_point) => is_mount_point,
            Err(error) if is_absent(&error) => false,
            // The drive was pulled out, or its server is gone.
            Err(_) => return Ok(true),
        };
        let has_file = |matches: &dyn Fn(PortableStat, Option<PortableStat>) -> bool| {
            let mut directories = DirectoryCache::new(&self.root);
            self.state.has_stat(directory, |path, recorded| {
                let current = match directories.get_node(path) {
                    Ok(Some(Node::File(stat))) => Some(stat.to_portable()),
                    _ => None,
                };
                !recorded.is_omitted() && matches(recorded.to_portable(), current)
            })
        };
        Ok(match (was_mount_point, is_mount_point) {
            // The directory beneath the drive may hold an older copy.
            (_, false) => has_file(&|recorded, current| current != Some(recorded))?,
            (false, true) => has_file(&|_, current| current.is_none())?,
            // One file that is still there shows that it is the same drive.
            (true, true) => {
                !has_file(&|recorded, current| {
                    current == Some(recorded) || untracked.contains(&recorded)
                })? && has_file(&|_, current| current.is_none())?
            }
        })
    }
}
