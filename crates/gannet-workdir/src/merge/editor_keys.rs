//! Has every merge check the keys that a gateway's client copied to another file, against the database that it had.
//!
//! A merge takes a file that follows all its heads for one with the merged keys. That holds for a device, but a
//! client's upload follows everything on the gateway's device, whichever database the client has. So that database
//! is committed again, as an *anchor*, in the operation of the file. [`super::held_keys`] does the same for a device.

use std::{
    collections::HashMap,
    io::{self, Seek},
    path::Path,
};

use gannet_content::Digest;
use gannet_local::{Commit, FileEntry, RepositoryWriter};
use gannet_merge::{Format, KeyChanges, MergeError};
use gannet_model::{Edit, TreePath};
use gannet_platform::vfs::File;

use super::{
    MERGE_FILE_NAME, convert_error,
    store::ViewDirectory,
    versions::{PathVersions, to_version_ids},
};
use crate::{FileManager, Result, WorkdirError, is_database_size};

/// All keys of each database that a client has, by digest, so that a batch of photographs reads it once.
#[derive(Default)]
pub(crate) struct KeyCache(HashMap<Digest, KeyChanges>);

/// A path in a commit, and its content if that may have rows.
type NamedFile<'a> = (&'a TreePath, Option<&'a File>);

impl FileManager<'_> {
    /// Returns an SQL `LIKE` pattern for the paths that may be databases which merge automatically.
    pub(crate) fn get_database_pattern(&self, tree: &gannet_local::Tree) -> Result<&'static str> {
        let rules = tree.list_live_entries(&TreePath::new_unchecked(MERGE_FILE_NAME))?;
        Ok(if rules.is_empty() { "%.gpkg" } else { "%" })
    }

    /// Returns the anchor of each of the `held` databases of which one of `files` has a key, with the base that it supersedes.
    pub(crate) fn select_anchors(
        &self,
        cache: &mut KeyCache,
        mut held: Vec<FileEntry>,
        files: &[NamedFile],
    ) -> Result<Vec<FileEntry>> {
        held.retain(|entry| is_database_size(entry.size));
        (cache.0).retain(|digest, _| {
            held.iter()
                .any(|entry| entry.content.get_digest() == digest)
        });
        let mut anchors = Vec::<FileEntry>::new();
        for entry in held {
            let digest = *entry.content.get_digest();
            if !cache.0.contains_key(&digest) {
                cache
                    .0
                    .extend(self.read_keys(&entry)?.map(|keys| (digest, keys)));
            }
            if (cache.0.get(&digest)).map_or(Ok(false), |keys| self.has_key(keys, files))?
                && let Some(anchor) = self.choose_anchor(entry, files)?
                && !anchors.contains(&anchor)
            {
                anchors.push(anchor);
            }
        }
        // Its author must hold the content of a version.
        let versions = anchors.iter().filter(|anchor| !anchor.is_view());
        self.require_custody(versions)?;
        Ok(anchors)
    }

    /// Commits `edits` with `anchors`, and returns the commit of `edits`. A second anchor of one path follows it.
    pub(crate) fn commit_with_anchors(
        &self,
        mut writer: RepositoryWriter,
        mut edits: Vec<Edit>,
        anchors: &[FileEntry],
        message: &str,
    ) -> Result<Commit> {
        let mut later_edits = Vec::new();
        for anchor in anchors {
            let base = Some(anchor.base.clone());
            let copies = match anchor.is_view() {
                true => self.import_views(&mut writer, vec![(anchor, base)], true)?,
                false => self.copy_entries([(anchor, &anchor.path, base)])?,
            };
            match edits.iter().any(|edit| edit.path == anchor.path) {
                true => later_edits.push(copies),
                false => edits.extend(copies),
            }
        }
        let commit = writer.commit(edits, message)?;
        for edits in later_edits {
            writer.commit(edits, message)?;
        }
        Ok(commit)
    }

    /// Returns `held`, or the current file if that has the same rows under the keys in `files`, which needs no merge.
    fn choose_anchor(&self, held: FileEntry, files: &[NamedFile]) -> Result<Option<FileEntry>> {
        let (tree, path) = (self.repository.get_tree()?, &held.path);
        let Some(current) = tree.get_file(path)? else {
            return Ok(None);
        };
        let mut entries = tree
            .list_live_entries(path)?
            .into_iter()
            .chain([current.clone()]);
        if let Some(equal) =
            entries.find(|entry| entry.content.get_digest() == held.content.get_digest())
        {
            let is_readable = self.check_readable_files(&[&equal])? == [true];
            return Ok(Some(FileEntry {
                base: equal.base.clone(),
                ..if is_readable { equal } else { held }
            }));
        }
        drop(tree);
        let (versions, directory) = (
            PathVersions::load(self.repository, path)?,
            ViewDirectory::new(self.repository),
        );
        let [old, new] = [&held, &current].map(|entry| to_version_ids(&entry.base.versions));
        let ancestors = versions
            .history
            .collect_ancestors(new.iter().copied(), None);
        if !old.iter().all(|id| ancestors.contains(id))
            || !ancestors
                .iter()
                .all(|id| versions.history.0.contains_key(id))
            || self.check_readable_files(&[&current])? != [true]
        {
            return Ok(Some(held));
        }
        let views = [
            directory.try_read_view(&held.base)?,
            directory.try_read_view(&current.base)?,
        ];
        let [old_lineage, new_lineage] = views
            .each_ref()
            .map(|view| view.as_ref().map(|view| &view.lineage));
        let changes = KeyChanges::trace(
            &versions.history,
            [(&old, old_lineage), (&new, new_lineage)],
        );
        let is_affected = changes.map_or(Ok(false), |changes| self.has_key(&changes, files))?;
        Ok(Some(if is_affected { held } else { current }))
    }

    /// Returns `None` unless `entry` is a database that this device can read.
    fn read_keys(&self, entry: &FileEntry) -> Result<Option<KeyChanges>> {
        let home = self.repository.get_device().get_home();
        let copy = tempfile::tempfile_in(home).map_err(WorkdirError::from_io("write in", home))?;
        // Reading a view takes the lock that the temporary directory needs.
        let copy = File::new(copy);
        match self.write_content(entry, &mut &copy) {
            Err(error) if !error.is_system_failure() => return Ok(None),
            result => result?,
        }
        match self.use_named_copy(&entry.path, &copy, KeyChanges::from_all_keys) {
            Err(WorkdirError::NotMerged { .. }) => Ok(Some(KeyChanges::default())),
            keys => keys.map(Some),
        }
    }

    fn has_key(&self, keys: &KeyChanges, files: &[NamedFile]) -> Result<bool> {
        for (path, content) in files {
            if keys.affects_name(path)
                || (content.filter(|_| Format::has_rows(path))).map_or(Ok(false), |content| {
                    self.use_named_copy(path, content, |copy| keys.affects_file(path, copy))
                })?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Calls `read` with the path of a temporary copy of `content`, which is that of the file `path`.
    fn use_named_copy<T>(
        &self,
        path: &TreePath,
        mut content: &File,
        read: impl FnOnce(&Path) -> Result<T, MergeError>,
    ) -> Result<T> {
        let store = ViewDirectory::new(self.repository).lock()?;
        let copy_path = store.temporary_directory.join("upload");
        let read_copy = || {
            store.check_space(content.metadata()?.len())?;
            content.rewind()?;
            io::copy(&mut content, &mut File::create(&copy_path)?)?;
            read(&copy_path)
        };
        read_copy().map_err(|error| convert_error(path, error))
    }
}
