//! Conflicts of [`FileSet`]s: one operation's parts have the plain names. Each other operation's parts
//! are all shown under one conflict stem, including those that equal the named ones or have no such name.

use std::{collections::HashSet, ops::Bound};

use gannet_model::FileSet;
use gannet_workdir_rules::Named;

use super::{
    BaseSource, FileEntry, Tree,
    layout::{Layout, select_version},
};
use crate::Result;

/// A conflict name keeps at least this much of a file's name.
const MIN_KEPT_NAME_BYTES: usize = 128;

impl Tree {
    /// Iterates over the conflict copies of all parts of the set of `path`.
    pub fn iter_set_copies<'a>(
        &'a self,
        path: &'a str,
    ) -> Result<impl Iterator<Item = &'a FileEntry>> {
        let find_copies = |set: FileSet<'a>| -> Result<_> {
            let name_start = path.rfind('/').map_or(0, |index| index + 1);
            let prefix = &set.stem[..set
                .stem
                .floor_char_boundary(name_start + MIN_KEPT_NAME_BYTES)];
            Ok((self.get_conflict_copies()?)
                .range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
                .map_while(move |(path, copy)| path.starts_with(prefix).then_some(copy))
                .filter(move |copy| FileSet::find(&copy.base.source_path) == Some(set)))
        };
        let copies = FileSet::find(path).map(find_copies).transpose()?;
        Ok(copies.into_iter().flatten())
    }

    /// Returns whether the main part of the set of `path` has ever existed.
    pub(crate) fn was_in_file_set(&self, path: &str) -> Result<bool> {
        for main_path in FileSet::find(path)
            .iter()
            .flat_map(FileSet::list_main_paths)
        {
            if self.read_state(&main_path)?.changed_position > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the visible parts of `set`, or nothing if its main part is not among them.
    pub fn list_set_parts(&self, set: &FileSet) -> Result<Vec<FileEntry>> {
        let get_files = |paths: Vec<_>| -> Result<Vec<_>> {
            (paths
                .iter()
                .filter_map(|path| self.get_file(path).transpose()))
            .collect()
        };
        match get_files(set.list_main_paths())?.is_empty() {
            true => Ok(Vec::new()),
            false => get_files(set.list_paths()),
        }
    }

    /// Adds the plain names of the parts of `set` to `layout`, and returns the copies under their source
    /// paths. Returns `None` if the files are no set, and so conflict one by one.
    pub(super) fn arrange_set(
        &self,
        set: &FileSet,
        source: Option<&dyn BaseSource>,
        layout: &mut Layout,
    ) -> Result<Option<Vec<FileEntry>>> {
        let (mut parts, mut copied_operations, mut named_operation) =
            (Vec::new(), HashSet::new(), None);
        // The main part comes first.
        for path in set.list_paths() {
            let state = self.read_state(&path)?;
            let mut versions = state.live;
            if versions.is_empty() {
                continue;
            }
            if state.descendant_count > 0 || named_operation.is_none() && !set.is_main(&path) {
                return Ok(None);
            }
            let index = match versions
                .iter()
                .position(|version| Some(version.operation) == named_operation)
            {
                Some(index) => index,
                None => match select_version(self, source, &path, &versions)? {
                    (Named::Live(index), _) => index,
                    (Named::Held, _) => versions.len() - 1,
                },
            };
            let named = versions.remove(index);
            let different = versions
                .iter()
                .filter(|other| !other.has_same_content(&named));
            copied_operations.extend(different.map(|other| other.operation));
            named_operation.get_or_insert(named.operation);
            parts.push((path, named, versions));
        }
        let mut copies = Vec::new();
        for (path, named, others) in parts {
            let (copied, equal): (Vec<_>, Vec<_>) = (others.iter().rev())
                .partition(|other| copied_operations.contains(&other.operation));
            copies.extend(
                copied
                    .into_iter()
                    .map(|other| FileEntry::new(&path, other, [other])),
            );
            let entry = FileEntry::new(&path, &named, [&named].into_iter().chain(equal));
            // The named set may lack this part.
            let is_copy = copied_operations.contains(&named.operation);
            copies.extend(is_copy.then(|| entry.clone()));
            layout.named.insert(path, (!is_copy).then_some(entry));
        }
        Ok(Some(copies))
    }
}
