//! Recognizes the renamed directory of a tracked file that an ignore rule matches. After a save by
//! rename, nothing else tells that file from a new one, which must stay uncommitted.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
    time::UNIX_EPOCH,
};

use gannet_core::codec::Writer;
use gannet_model::TreePath;
use gannet_platform::vfs::File;

use super::{Workdir, filesystem::split_path, state::Variable, walk::FoundFile};
use crate::Result;

/// What a directory keeps in a rename. The creation time tells a reused inode apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct DirectoryId {
    inode: u64,
    created_ns: u64,
}

/// By path.
#[derive(Default)]
pub(super) struct DirectoryIds(BTreeMap<TreePath, DirectoryId>);

impl DirectoryId {
    /// Returns `None` where the system has no creation time or cannot open a directory as a file.
    fn read(path: &Path) -> Option<Self> {
        let file = File::open(path).ok()?;
        let created = file.metadata().ok()?.created?;
        Some(Self {
            inode: file.read_stat().ok()?.inode,
            created_ns: created.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64,
        })
        .filter(|id| id.created_ns > 0)
    }
}

impl DirectoryIds {
    /// Reads the id of each directory below the root that holds an ignored one of `files`.
    pub fn read_from_parents<'a>(
        root_path: &Path,
        files: impl Iterator<Item = &'a FoundFile>,
    ) -> Self {
        let ids = read_parent_ids(root_path, files);
        Self((ids.map(|(path, id)| (TreePath::new_unchecked(path), id))).collect())
    }

    /// Returns the old and the new path of each of these directories that now holds one of the
    /// untracked `files`.
    pub fn find_renamed_directories<'a>(
        &'a self,
        root_path: &Path,
        files: &[&'a FoundFile],
    ) -> Vec<(&'a str, &'a str)> {
        let new_paths: HashMap<_, _> = (read_parent_ids(root_path, files.iter().copied()))
            .map(|(path, id)| (id, path))
            .collect();
        (self.0.iter())
            .filter_map(|(path, id)| Some((path.as_str(), *new_paths.get(id)?)))
            .collect()
    }
}

fn read_parent_ids<'a>(
    root_path: &Path,
    files: impl Iterator<Item = &'a FoundFile>,
) -> impl Iterator<Item = (&'a str, DirectoryId)> {
    let parents =
        (files.filter(|file| file.verdict.is_ignored())).map(|file| split_path(&file.path).0);
    BTreeSet::from_iter(parents.filter(|parent| !parent.is_empty()))
        .into_iter()
        .filter_map(|parent| Some((parent, DirectoryId::read(&root_path.join(parent))?)))
}

impl Workdir {
    pub(super) fn read_directory_ids(&self) -> Result<DirectoryIds> {
        let ids = (self.state).decode_variable(Variable::DirectoryIds, |reader| {
            let ids = reader.read_list("directory id count", reader.len(), |reader| {
                let path = TreePath::decode(reader)?;
                let (inode, created_ns) = (reader.read_varint()?, reader.read_varint()?);
                Ok((path, DirectoryId { inode, created_ns }))
            });
            // The ids are only evidence, so a damaged value counts as none.
            Ok(ids.unwrap_or_default())
        })?;
        Ok(DirectoryIds(ids.into_iter().flatten().collect()))
    }

    /// Stores `found`. Any other id stays while its directory has a record, since a move may take several commits.
    pub(super) fn store_directory_ids(&self, DirectoryIds(mut found): DirectoryIds) -> Result<()> {
        let DirectoryIds(stored) = self.read_directory_ids()?;
        if found.iter().all(|(path, id)| stored.get(path) == Some(id)) {
            return Ok(());
        }
        for (path, id) in stored {
            if !found.contains_key(&path) && self.state.has_records_below(&path)? {
                found.insert(path, id);
            }
        }
        let mut bytes = Vec::new();
        bytes.write_list(&Vec::from_iter(found), |output, (path, id)| {
            output.write_bytes(path.as_bytes());
            output.write_varint(id.inode);
            output.write_varint(id.created_ns);
        });
        Ok((self.state).set_variable(Variable::DirectoryIds, Some(bytes))?)
    }
}
