//! Keeps a drive that is mounted, unmounted or exchanged below the root from looking like a deletion.
//!
//! A commit remembers the mount points that it saw. A directory is *detached* while its tracked files
//! are on a file system that is not visible there. Commits and checkouts leave all of it alone.

use std::collections::{BTreeMap, HashSet};

use gannet_core::codec::Writer;
use gannet_model::TreePath;

use super::{
    Workdir,
    filesystem::{Directory, DirectoryCache, FileStat, Node, is_absent},
    omitted::OmittedStatExt,
    state::{StateUpdate, Variable},
};
use crate::Result;

/// What identifies a file across mounts, which may change its inode and its ctime: its size and mtime.
pub(super) type PortableStat = (u64, i64);

/// Mount points, each with the id of its mount, which is empty if it is unknown.
pub(super) type MountPoints = BTreeMap<TreePath, Vec<u8>>;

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
    pub(super) fn read_mount_points(&self) -> Result<MountPoints> {
        let paths = self
            .state
            .decode_variable(Variable::MountPoints, |reader| {
                reader.read_list("mount point count", reader.len(), TreePath::decode)
            })?;
        let ids = self.state.decode_variable(Variable::MountIds, |reader| {
            reader.read_list("mount id count", reader.len(), |reader| {
                Ok(reader.read_bytes("mount id", reader.len())?.to_vec())
            })
        })?;
        let ids = (ids.into_iter().flatten()).chain(std::iter::repeat(Vec::new()));
        Ok(paths.into_iter().flatten().zip(ids).collect())
    }

    pub(super) fn write_mount_points(&self, mounts: &MountPoints) -> Result<()> {
        let (mounts, mut paths, mut ids) = (Vec::from_iter(mounts), Vec::new(), Vec::new());
        paths.write_list(&mounts, |output, (path, _)| {
            output.write_bytes(path.as_bytes())
        });
        ids.write_list(&mounts, |output, (_, id)| output.write_bytes(id));
        Ok(self.state.apply(&StateUpdate {
            variables: vec![
                (Variable::MountPoints, Some(paths)),
                (Variable::MountIds, Some(ids)),
            ],
            ..StateUpdate::default()
        })?)
    }

    /// Returns the remembered mount points that are detached.
    pub(super) fn list_detached_directories(&self) -> Result<Vec<TreePath>> {
        let mut detached = Vec::new();
        for (path, id) in self.read_mount_points()? {
            if self.is_detached(&path, Some(&id), &HashSet::new())? {
                detached.push(path);
            }
        }
        Ok(detached)
    }

    /// Returns whether `directory`, which is a mount point or was one with `previous_id`, is detached.
    /// `untracked` describes its untracked files, among which a renamed file is found.
    pub(super) fn is_detached(
        &self,
        directory: &str,
        previous_id: Option<&Vec<u8>>,
        untracked: &HashSet<PortableStat>,
    ) -> Result<bool> {
        let opened = self.root.open_descendant(directory);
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
            let mut directories = DirectoryCache::new(&self.root);
            self.state.has_stat(directory, |path, recorded| {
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

/// Returns the id of the mount of `directory`, as [`MountPoints`] has it.
pub(super) fn read_mount_id(directory: &Directory) -> Vec<u8> {
    directory.read_mount_id().unwrap_or_default().into_bytes()
}

/// Returns the part of `mount_id` that two ids must share to be comparable.
fn get_scope(mount_id: &[u8]) -> Option<&[u8]> {
    mount_id.split(|byte| *byte == b'/').next()
}
