//! Commits the last content of deleted files again, and names the files that it leaves deleted.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fmt,
};

use gannet_content::Digest;
use gannet_core::{PURGE, ReleaseCoverage, RootReference};
use gannet_local::{BaseSource, FileEntry, Tree, get_unix_time_s};
use gannet_model::{Base, Edit, FileSet, TreePath, VersionRef, derive_changes};

use super::last_versions::{DeletedFile, DeletedFiles};
use crate::{
    FileManager, Locked, RestoreReport, Result, Scope, Workdir, WorkdirError,
    file_sets::{list_unit_paths, sort_keeping_sets},
    filesystem::{DirectoryCache, Node},
    restore::{require_committed, split_batches},
};

/// A deleted file that a restore did not bring back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnrestoredFile {
    /// Its path.
    pub path: TreePath,
    /// Why it stays deleted.
    pub reason: UnrestoredReason,
}

/// Why a restore leaves a file deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UnrestoredReason {
    /// The commit that deleted it added its content at this path.
    Renamed(TreePath),
    /// A purge names its last version.
    Purged,
    /// Its content was erased under a retention policy.
    Released,
    /// Its file set was saved without it.
    OutdatedPart,
}

impl fmt::Display for UnrestoredFile {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?} was not restored: ", self.path)?;
        match &self.reason {
            UnrestoredReason::Renamed(path) => write!(formatter, "it was renamed to {path:?}"),
            UnrestoredReason::Purged => formatter.write_str("an admin purged it"),
            UnrestoredReason::Released => {
                formatter.write_str("its content was released under a retention policy")
            }
            UnrestoredReason::OutdatedPart => {
                formatter.write_str("the last version of its file set does not include it")
            }
        }
    }
}

/// The deleted files that are restored together: one file, or the parts of a set with the main part first.
struct Unit<'a> {
    parts: Vec<(&'a TreePath, &'a DeletedFile)>,
    /// The merge of the last versions of a single file.
    view: Option<FileEntry>,
    /// The parts of the set that are not deleted. They are written again, since one operation writes a whole set.
    live_parts: Vec<FileEntry>,
}

impl Unit<'_> {
    fn has_conflict(&self) -> bool {
        self.view.is_none() && (self.parts.iter()).any(|(_, file)| file.has_different_contents())
    }

    fn get_entry(&self, index: usize) -> &FileEntry {
        (self.view.as_ref()).unwrap_or(&self.parts[index].1.versions[0].entry)
    }

    /// Returns the live versions of the other parts of the set: all of them for a conflict, else the named ones.
    fn list_live_parts(&self, tree: &Tree) -> Result<Vec<FileEntry>> {
        let first_path = self.parts[0].0;
        let (Some(set), mut entries) = (FileSet::find(first_path), Vec::new()) else {
            return Ok(Vec::new());
        };
        if set.is_main(first_path) || !tree.list_set_parts(&set)?.is_empty() {
            for path in set.list_paths() {
                match self.has_conflict() {
                    _ if self.parts.iter().any(|part| *part.0 == path) => {}
                    true => entries.extend(tree.list_live_entries(&path)?),
                    false => entries.extend(tree.get_file(&path)?),
                }
            }
        }
        Ok(entries)
    }

    /// Returns the new path of each part if the first one became `target`, and `additions` has them all.
    fn match_rename(
        &self,
        target: &TreePath,
        additions: &HashMap<TreePath, Digest>,
    ) -> Option<Vec<TreePath>> {
        let find_target = |index: usize| match index {
            0 => Some(target.clone()),
            _ => {
                let extension = self.parts[index].0.rsplit('.').next()?;
                let is_match = |path: &TreePath| {
                    (path.rsplit('.').next())
                        .is_some_and(|other| other.eq_ignore_ascii_case(extension))
                        && additions.get(path) == Some(self.get_entry(index).content.get_digest())
                };
                FileSet::find(target)?
                    .list_paths()
                    .into_iter()
                    .find(is_match)
            }
        };
        (0..self.parts.len()).map(find_target).collect()
    }
}

impl Workdir {
    /// Returns whether the file of `entry` is present and by another device, and was no conflict copy of
    /// the file that was last removed there. Deleting one file of a conflict resolves that conflict.
    fn is_shown_in_place_of_deletion(&self, entry: &FileEntry) -> Result<bool> {
        let node = DirectoryCache::new(&self.root).get_node(&entry.path);
        Ok(matches!(node, Ok(Some(Node::File(_))))
            && !self.create_base_source().is_own_version(entry)?
            && !self.state.has_later_removed_copy(&entry.path)?)
    }
}

impl FileManager<'_> {
    /// Commits again the last content of each file at or below `prefix` that satisfies `is_included` and was
    /// deleted at `min_depth` or above, and of each file in `last_deletions`, whose path has another version.
    pub(crate) fn undo_committed_deletions(
        &self,
        locked: Option<&Locked>,
        prefix: Option<&TreePath>,
        min_depth: u64,
        is_included: &dyn Fn(&TreePath) -> bool,
        mut last_deletions: HashMap<TreePath, VersionRef>,
        message: &str,
    ) -> Result<RestoreReport> {
        let tree = self.repository.get_tree()?;
        for prefix in &list_unit_paths(prefix) {
            for deletion in tree.iter_deletions(prefix.as_ref())? {
                let (path, deletion) = deletion?;
                // The deletion of a version that the device had lost can have a lower depth than that version.
                let is_recent = deletion.version.depth >= min_depth
                    || (deletion.targets.iter()).any(|target| target.depth >= min_depth);
                if is_recent && is_included(&path) {
                    last_deletions.insert(path, deletion.version);
                }
            }
        }
        let deleted = self.load_deleted_files(last_deletions)?;
        let mut report = RestoreReport::default();
        let mut units = list_units(&tree, &deleted, prefix, &mut report.unrestored)?;
        let coverage = self.read_purge_coverage()?.unwrap_or_default();
        remove_purged_units(&coverage, &mut units, prefix, &mut report.unrestored);
        let mut view_errors = Vec::new();
        for unit in &mut units {
            let (path, file) = unit.parts[0];
            if unit.has_conflict() && self.is_merged_automatically(&tree, path)? {
                let highest = &file.versions[file.versions.len() - 1].entry;
                match self.load_view_entry(&file.get_base(), highest) {
                    Ok(view) => unit.view = Some(view),
                    // All versions return instead, as a conflict.
                    Err(WorkdirError::NotMerged { .. } | WorkdirError::VersionReleased { .. }) => {}
                    Err(error) => view_errors.push(error),
                }
            }
        }
        let purged_paths = self.find_purged_rename_targets(&tree, &deleted, &coverage)?;
        remove_renamed_units(
            &tree,
            &deleted,
            &purged_paths,
            &mut units,
            &mut report.unrestored,
        )?;
        drop(tree);
        self.remove_released_units(&mut units, &mut report.unrestored)?;
        self.add_live_parts(locked, &mut units)?;
        let parts = units.iter().flat_map(|unit| &unit.parts);
        let versions = parts.clone().flat_map(|(_, file)| &file.versions);
        self.require_contents(versions.map(|version| &version.entry))?;
        self.require_custody(units.iter().flat_map(|unit| &unit.live_parts))?;
        view_errors.into_iter().try_for_each(Err)?;
        report.file_count = (parts.filter(|(path, _)| !path.is_directory_marker())).count();
        report
            .unrestored
            .sort_by(|left, right| left.path.cmp(&right.path));
        let (conflicts, units): (Vec<_>, Vec<_>) = units.into_iter().partition(Unit::has_conflict);
        let parts =
            Vec::from_iter(units.iter().flat_map(|unit| {
                (unit.parts.iter()).map(move |(path, file)| (*path, *file, unit))
            }));
        for batch in split_batches(&parts, |(path, ..)| path) {
            let (mut copies, mut edits) = (Vec::new(), Vec::new());
            for &(path, file, unit) in batch {
                if path == unit.parts[0].0 {
                    copies.extend(
                        (unit.live_parts.iter()).map(|part| (part, Some(part.base.clone()))),
                    );
                }
                let base = Some(file.get_base());
                match &unit.view {
                    Some(view) => copies.push((view, base)),
                    None => edits.push(Edit {
                        path: path.clone(),
                        file: (file.versions.last()).map(|version| version.file.clone()),
                        base,
                    }),
                }
                edits.push(file.derive_deletion_edit());
            }
            (report.operation_ids).extend(self.commit_entries(copies, edits, message)?);
        }
        for unit in &conflicts {
            self.commit_concurrent_versions(unit, message, &mut report)?;
        }
        Ok(report)
    }

    /// Returns the last deletion of the path of each of `entries`, if all of them have only taken the name of a
    /// deleted file: `workdir` has not shown them yet, and no edit supersedes the file that it showed last.
    /// The file at `named_path` also counts once it is shown, if this device deleted it concurrently with an edit,
    /// and the user has not deleted or saved it since.
    pub(crate) fn find_hidden_deletions(
        &self,
        workdir: &Workdir,
        named_path: &TreePath,
        entries: &[FileEntry],
    ) -> Result<HashMap<TreePath, VersionRef>> {
        let (tree, state) = (self.repository.get_tree()?, &workdir.state);
        let (mut last_deletions, mut removed_bases) = (HashMap::new(), Vec::new());
        for entry @ FileEntry { path, .. } in entries {
            if FileSet::find(path).is_none()
                && let Some(record) = state.get_removed_record(path)?
                && let Some(deletion) = tree.find_deletion(path)?
                && (state.get_record(path)?.is_none()
                    || path == named_path && workdir.is_shown_in_place_of_deletion(entry)?)
            {
                last_deletions.insert(path.clone(), deletion);
                removed_bases.push((path, record.base));
            } else {
                return Ok(HashMap::new());
            }
        }
        drop(tree);
        if last_deletions.contains_key(named_path)
            && state.get_record(named_path)?.is_some()
            && !self.is_own_deletion_concurrent_with_edit(named_path)?
        {
            return Ok(HashMap::new());
        }
        let deleted = self.load_deleted_files(last_deletions.clone())?.files;
        let are_deleted = (removed_bases.iter()).all(|(path, base)| {
            deleted
                .get(*path)
                .is_some_and(|file| file.get_base().overlaps(base))
        });
        Ok(if are_deleted {
            last_deletions
        } else {
            HashMap::new()
        })
    }

    /// Sets `live_parts` of each of `units`. It first commits their edits, which would else conflict with the restore.
    fn add_live_parts(&self, locked: Option<&Locked>, units: &mut [Unit]) -> Result<()> {
        let load_parts = |units: &mut [Unit]| -> Result<()> {
            let tree = self.repository.get_tree()?;
            for unit in units {
                unit.live_parts = unit.list_live_parts(&tree)?;
            }
            Ok(())
        };
        load_parts(units)?;
        let parts = units.iter().flat_map(|unit| &unit.live_parts);
        let paths = Vec::from_iter(parts.map(|part| part.path.as_str()));
        if let Some(locked) = locked.filter(|_| !paths.is_empty()) {
            require_committed(locked.save_edits(&Scope::from_paths(paths), false)?)?;
            load_parts(units)?;
        }
        Ok(())
    }

    /// Returns paths that are purged, or were renamed to such a path, among those that `deleted` was renamed to.
    fn find_purged_rename_targets(
        &self,
        tree: &Tree,
        deleted: &DeletedFiles,
        coverage: &ReleaseCoverage,
    ) -> Result<HashSet<TreePath>> {
        let (mut purged_paths, mut visited_paths) = (HashSet::new(), HashSet::new());
        let (mut renames, mut unvisited_index) = (list_renames(deleted), 0);
        while deleted.has_purge_commit && unvisited_index < renames.len() {
            let mut last_deletions = HashMap::new();
            for path in (renames[unvisited_index..].iter()).flat_map(|rename| &rename.targets) {
                if visited_paths.insert(path.clone()) && tree.list_live_entries(path)?.is_empty() {
                    last_deletions
                        .extend((tree.find_deletion(path)?).map(|last| (path.clone(), last)));
                }
            }
            let targets = self.load_deleted_files(last_deletions)?;
            unvisited_index = renames.len();
            renames.extend(list_renames(&targets));
            let files = targets.files.into_iter();
            purged_paths.extend(
                files.filter_map(|(path, file)| is_file_purged(&file, coverage).then_some(path)),
            );
        }
        loop {
            let has_purged_target = |rename: &mut Rename| {
                (rename.targets.iter()).any(|path| purged_paths.contains(path))
            };
            let purged = Vec::from_iter(renames.extract_if(.., has_purged_target));
            if purged.is_empty() {
                return Ok(purged_paths);
            }
            purged_paths.extend(purged.into_iter().flat_map(|rename| rename.sources));
        }
    }

    /// Commits each version of `unit` as a successor of only itself, so that all of them are live again.
    fn commit_concurrent_versions(
        &self,
        unit: &Unit,
        message: &str,
        report: &mut RestoreReport,
    ) -> Result<()> {
        let mut commits = BTreeMap::<_, Vec<_>>::new();
        for (path, file) in &unit.parts {
            for version in &file.versions {
                let edit = Edit {
                    path: (*path).clone(),
                    file: Some(version.file.clone()),
                    base: Some(version.entry.base.clone()),
                };
                (commits.entry(version.entry.base.versions[0]).or_default())
                    .extend([edit, file.derive_deletion_edit()]);
            }
        }
        for part in &unit.live_parts {
            for version in &part.base.versions {
                if let Some(edits) = commits.get_mut(version) {
                    let base = Base {
                        source_path: part.path.clone(),
                        versions: vec![*version],
                    };
                    edits.extend(self.copy_entries([(part, &part.path, Some(base))])?);
                }
            }
        }
        Ok(self.repository.lock()?.run_transaction(|transaction| {
            for edits in commits.into_values() {
                let operations = transaction.commit_changes(
                    derive_changes(edits)?,
                    message,
                    get_unix_time_s(),
                )?;
                (report.operation_ids)
                    .extend(operations.iter().map(|operation| operation.locator.id));
            }
            Ok(())
        })?)
    }

    /// Returns what the purges that no removal has cancelled state, approved or not, if there are any.
    pub(crate) fn read_purge_coverage(&self) -> Result<Option<ReleaseCoverage>> {
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        let mut purges = state.list_releases(history)?;
        purges.retain(|release| release.kind == PURGE);
        Ok((!purges.is_empty())
            .then(|| ReleaseCoverage::read(history, &state, &purges))
            .transpose()?)
    }

    fn remove_released_units(
        &self,
        units: &mut Vec<Unit>,
        unrestored: &mut Vec<UnrestoredFile>,
    ) -> Result<()> {
        let store = self.repository.get_device().get_block_store()?;
        let mut kept = Vec::new();
        for unit in units.drain(..) {
            let versions = unit.parts.iter().flat_map(|(_, file)| &file.versions);
            let mut reason = None;
            for content in versions.map(|version| &version.entry.content) {
                let withdrawals = store
                    .get_withdrawals(&self.repository.get_id(), content.get_root().as_slice())?;
                if let Some(Some(state)) = withdrawals.first()
                    && !self.repository.is_content_complete(content)?
                {
                    reason = Some(match state.is_purged {
                        true => UnrestoredReason::Purged,
                        false => UnrestoredReason::Released,
                    });
                }
            }
            match reason {
                Some(reason) => add_unrestored(unrestored, &unit, reason),
                None => kept.push(unit),
            }
        }
        *units = kept;
        Ok(())
    }
}

/// Only a restore that names a file undoes its pending purge.
fn remove_purged_units(
    coverage: &ReleaseCoverage,
    units: &mut Vec<Unit>,
    named_path: Option<&TreePath>,
    unrestored: &mut Vec<UnrestoredFile>,
) {
    units.retain(|unit| {
        let is_purged = unit.parts.iter().all(|(path, _)| Some(*path) != named_path)
            && (unit.parts.iter()).any(|(_, file)| is_file_purged(file, coverage));
        if is_purged {
            add_unrestored(unrestored, unit, UnrestoredReason::Purged);
        }
        !is_purged
    });
}

fn is_file_purged(file: &DeletedFile, coverage: &ReleaseCoverage) -> bool {
    (file.versions.iter()).any(|version| match version.entry.content.get_root() {
        Some(_) => is_entry_purged(&version.entry, coverage),
        None => version.deletion.is_purge,
    })
}

/// The paths with one content that a commit deleted, and those that it added.
#[derive(Default)]
struct Rename {
    sources: Vec<TreePath>,
    targets: Vec<TreePath>,
}

fn list_renames(deleted: &DeletedFiles) -> Vec<Rename> {
    let mut renames = HashMap::<_, Rename>::new();
    for (path, file) in &deleted.files {
        for version in &file.versions {
            let key = (
                version.deletion.commit_index,
                version.entry.content.get_digest(),
            );
            renames.entry(key).or_default().sources.push(path.clone());
        }
    }
    for (commit_index, additions) in deleted.additions.iter().enumerate() {
        for (path, digest) in additions {
            if let Some(rename) = renames.get_mut(&(commit_index, digest)) {
                rename.targets.push(path.clone());
            }
        }
    }
    Vec::from_iter(
        renames
            .into_values()
            .filter(|rename| !rename.targets.is_empty()),
    )
}

/// Returns whether a purge in `coverage` names the version of `entry`.
pub(super) fn is_entry_purged(entry: &FileEntry, coverage: &ReleaseCoverage) -> bool {
    (entry.content.get_root()).is_some_and(|root| {
        (coverage.get_reference_state(&RootReference::new(&entry.version, &root))).is_purged
    })
}

fn add_unrestored(unrestored: &mut Vec<UnrestoredFile>, unit: &Unit, reason: UnrestoredReason) {
    let paths = unit.parts.iter().map(|(path, _)| *path);
    unrestored.extend(
        (paths.filter(|path| !path.is_directory_marker())).map(|path| UnrestoredFile {
            path: path.clone(),
            reason: reason.clone(),
        }),
    );
}

/// Groups the deleted files by set, without the parts that were deleted before their set's last save.
fn list_units<'a>(
    tree: &Tree,
    deleted: &'a DeletedFiles,
    named_path: Option<&TreePath>,
    unrestored: &mut Vec<UnrestoredFile>,
) -> Result<Vec<Unit<'a>>> {
    let (mut files, mut units) = (Vec::from_iter(&deleted.files), Vec::new());
    sort_keeping_sets(&mut files, |(path, _)| path, |_| ());
    for parts in files.chunk_by(|left, right| FileSet::is_shared(left.0, right.0)) {
        let (set, mut main_depths) = (FileSet::find(parts[0].0), Vec::new());
        for path in set.iter().flat_map(FileSet::list_main_paths) {
            let live = tree.list_live_entries(&path)?;
            let last = deleted.files.get(&path).into_iter();
            let last = last.flat_map(|file| &file.versions).map(|last| &last.entry);
            main_depths.extend((live.iter().chain(last)).map(|entry| entry.base.versions[0].depth));
        }
        let (Some(set), Some(main_depth)) = (set, main_depths.into_iter().min()) else {
            units.extend(parts.iter().map(|part| vec![*part]));
            continue;
        };
        let (mut current, outdated): (Vec<_>, Vec<_>) = parts.iter().partition(|(path, file)| {
            Some(*path) == named_path
                || set.is_main(path)
                || (file.versions.iter()).any(|last| last.min_deletion_depth > main_depth)
        });
        unrestored.extend(outdated.into_iter().map(|(path, _)| UnrestoredFile {
            path: path.clone(),
            reason: UnrestoredReason::OutdatedPart,
        }));
        current.sort_by_key(|(path, _)| !set.is_main(path));
        units.extend((!current.is_empty()).then_some(current));
    }
    let units = units.into_iter().map(|parts| Unit {
        parts,
        view: None,
        live_parts: Vec::new(),
    });
    Ok(units.collect())
}

/// Removes each unit whose deleting commit added all of it at other paths, unless those are gone too,
/// this restore does not cover them, and they are not among `purged_paths`.
fn remove_renamed_units(
    tree: &Tree,
    deleted: &DeletedFiles,
    purged_paths: &HashSet<TreePath>,
    units: &mut Vec<Unit>,
    unrestored: &mut Vec<UnrestoredFile>,
) -> Result<()> {
    // By commit, digest, and either file name or no name.
    let mut targets = HashMap::<_, BTreeSet<&TreePath>>::new();
    for (commit_index, additions) in deleted.additions.iter().enumerate() {
        for (path, digest) in additions {
            if deleted.files.contains_key(path)
                || purged_paths.contains(path)
                || !tree.list_live_entries(path)?.is_empty()
            {
                for name in [Some(path.get_name()), None] {
                    let key = (commit_index, digest, name);
                    targets.entry(key).or_default().insert(path);
                }
            }
        }
    }
    let mut renamed_indexes = HashSet::new();
    // Among equal files, one that kept its name is matched first.
    for keeps_name in [true, false] {
        for (index, unit) in units.iter().enumerate() {
            let (entry, (path, file)) = (unit.get_entry(0), unit.parts[0]);
            let commit_index = file.versions[0].deletion.commit_index;
            // An empty file resembles every other one, and a part that left its set is missing there.
            let is_eligible = (keeps_name || entry.size > 0)
                && !renamed_indexes.contains(&index)
                && !unit.has_conflict()
                && !path.is_directory_marker()
                && FileSet::find(path)
                    .map_or(Ok(Vec::new()), |set| tree.list_set_parts(&set))?
                    .is_empty();
            let additions = &deleted.additions[commit_index];
            let key = (
                commit_index,
                entry.content.get_digest(),
                keeps_name.then(|| path.get_name()),
            );
            let Some(new_paths) = (targets.get(&key).filter(|_| is_eligible)).and_then(|paths| {
                paths
                    .iter()
                    .find_map(|path| unit.match_rename(path, additions))
            }) else {
                continue;
            };
            renamed_indexes.insert(index);
            for ((path, _), new_path) in unit.parts.iter().zip(new_paths) {
                if let Some((new_path, digest)) = additions.get_key_value(&new_path) {
                    for name in [Some(new_path.get_name()), None] {
                        (targets.get_mut(&(commit_index, digest, name)))
                            .map(|paths| paths.remove(new_path));
                    }
                }
                unrestored.push(UnrestoredFile {
                    path: (*path).clone(),
                    reason: UnrestoredReason::Renamed(new_path),
                });
            }
        }
    }
    drop(targets);
    let mut indexes = 0..;
    units.retain(|_| {
        indexes
            .next()
            .is_some_and(|index| !renamed_indexes.contains(&index))
    });
    Ok(())
}
