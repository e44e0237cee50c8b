//! Keeps an update of a database from changing keys that this device copied to another file.
//!
//! Only this device knows which file it showed when the keys were copied. It commits that file again, as a
//! version that is concurrent with the update, so that the merge on every device checks the other file against it.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    path::Path,
};

use gannet_local::{BaseSource, LocalError, LogOptions, Tree};
use gannet_merge::{Format, KeyChanges, Lineage, MergeError, VersionId, list_named_keys};
use gannet_model::{Base, LogEvent, TreePath, VersionRef};

use super::{
    automatic::{MergeSetting, ViewScope},
    convert_error,
    other_files::AncestryCache,
    store::ViewDirectory,
    versions::{Deletion, PathVersions, to_version_ids},
};
use crate::{
    FileManager, ManageFiles, Result, Workdir, WorkdirError, database::is_database_size, plan::Plan,
};

/// For each operation that has been read, the versions that it deleted at each path.
type DeletionCache = BTreeMap<VersionRef, BTreeMap<TreePath, Vec<VersionId>>>;

/// For each path that a checkout must leave as it is, why its check or its commit failed.
pub(crate) type KeyCheckFailures = BTreeMap<TreePath, String>;

/// The result of checking the files that a checkout would update.
#[derive(Default)]
pub(crate) struct KeyCheck {
    /// Whether a file was committed again.
    pub has_committed: bool,
    pub failures: KeyCheckFailures,
}

impl KeyCheck {
    /// Keeps the held file `path`, which is the only evidence, if a later attempt may not end with `error`.
    fn add_error(&mut self, path: &TreePath, error: &WorkdirError) {
        tracing::warn!(%error, ?path, "cannot keep the keys that another file may hold");
        let cause = match error {
            WorkdirError::Local(LocalError::Io { source, .. }) => format!("{error}: {source}"),
            // A failed read of the history is reported as damage.
            _ if error.is_system_failure() || error.is_damage() => error.to_string(),
            WorkdirError::Local(LocalError::LockTimeout { .. }) => error.to_string(),
            // No attempt succeeds on a reader, or without the content of the held version.
            _ => return,
        };
        self.failures.insert(path.clone(), cause);
    }
}

fn has_same_extension(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|path| Path::new(path).extension().unwrap_or_default());
    left.eq_ignore_ascii_case(right)
}

impl Workdir {
    /// Updates the views, commits each referenced file that the checkout would update, and plans the checkout.
    pub(crate) fn plan_with_views(&self, scope: ViewScope) -> Result<(Tree, Plan, KeyCheck)> {
        let files = self.repository.manage_files();
        let create_plan = || -> Result<_> {
            files.update_views_for(&self.create_base_source(), scope)?;
            let tree = self.get_tree()?;
            let plan = self.plan_checkout(&tree)?;
            Ok((tree, plan))
        };
        let (tree, plan) = create_plan()?;
        let paths = plan
            .tasks
            .iter()
            .map(|task| &task.path)
            .chain(&plan.waiting);
        let mut check = KeyCheck::default();
        let bases =
            files.list_referenced_bases(&tree, &self.create_base_source(), paths, &mut check)?;
        if bases.is_empty() {
            return Ok((tree, plan, check));
        }
        drop(tree);
        for base in &bases {
            match files.commit_base(base) {
                Ok(()) => check.has_committed = true,
                Err(error) => check.add_error(&base.source_path, &error),
            }
        }
        let (tree, plan) = create_plan()?;
        Ok((tree, plan, check))
    }
}

impl FileManager<'_> {
    /// Returns the held base of each of `paths` whose update to `tree` would change such keys.
    fn list_referenced_bases<'a>(
        &self,
        tree: &Tree,
        bases: &dyn BaseSource,
        paths: impl Iterator<Item = &'a TreePath>,
        check: &mut KeyCheck,
    ) -> Result<Vec<Base>> {
        let mut paths = paths
            .filter(|path| Format::detect(path, &[]) != Format::Csv)
            .peekable();
        if paths.peek().is_none() {
            return Ok(Vec::new());
        }
        let (setting, mut referenced) = (MergeSetting::load(self.repository, tree)?, Vec::new());
        let mut ancestries = AncestryCache::new(self.repository);
        let mut deletions = DeletionCache::new();
        for path in paths.filter(|path| setting.find_exclusion(path).is_none()) {
            if let Some(held) = bases
                .get_held_file(path)?
                .filter(|held| held.base.source_path == *path)
            {
                match self.is_referenced(tree, &held.base, &mut ancestries, &mut deletions) {
                    Ok(is_referenced) => referenced.extend(is_referenced.then_some(held.base)),
                    Err(error) => check.add_error(path, &error),
                }
            }
        }
        Ok(referenced)
    }

    /// Commits the content of `base` as its successor.
    fn commit_base(&self, base: &Base) -> Result<()> {
        let entry = self.find_base_entry(&self.repository.get_tree()?, base)?;
        let message = format!(
            "Keep the ids of {:.200} that another file has",
            base.source_path
        );
        let copies = Vec::from_iter(entry.iter().map(|entry| (entry, Some(base.clone()))));
        self.commit_entries(copies, Vec::new(), &message).map(drop)
    }

    /// Returns the keys of the file `old` that may differ in the file with the versions `renamed`, or `None` if all may.
    fn trace_renamed_keys(
        &self,
        versions: &PathVersions,
        old: (&[VersionId], Option<&Lineage>),
        renamed: &[VersionId],
    ) -> Result<Option<KeyChanges>> {
        let history = &versions.history;
        let trace_keys =
            |view| KeyChanges::trace(history, [old, (renamed, view)]).unwrap_or_default();
        if old.0 == renamed {
            return Ok(Some(KeyChanges::default()));
        }
        if !history.has_different_contents(renamed) {
            return Ok(Some(trace_keys(None)));
        }
        let store = ViewDirectory::new(self.repository).lock()?;
        match store.load_view(versions, renamed) {
            Ok((view, _)) => return Ok(Some(trace_keys(Some(&view.lineage)))),
            // The deletion of a conflict with its copies renamed no merge.
            Err(MergeError::Refused(refusal)) if !refusal.is_retryable() => {
                return Ok(Some(trace_keys(None)));
            }
            // A sync fetches no superseded version. Their merge changes only the keys of rows that their ancestor lacks.
            Err(_) => {}
        }
        let Some(&base) = history.find_bases(renamed).first() else {
            return Ok(None);
        };
        let (mut changes, common) = (trace_keys(None), history.collect_ancestors([base], None));
        for member in old.0.iter().filter(|member| !common.contains(member)) {
            let Some(edit) = versions.compare_databases(&store, base, *member) else {
                return Ok(None);
            };
            changes.add_insertions(&edit, member, old.1);
        }
        Ok(Some(changes))
    }

    /// Like [`Self::trace_renamed_keys`], for the file `new` that `recreations` created after `deletion`.
    fn trace_recreated_keys(
        &self,
        versions: &PathVersions,
        [old, new]: [(&[VersionId], Option<&Lineage>); 2],
        deletion: &Deletion,
        recreations: &[VersionId],
    ) -> Result<Option<KeyChanges>> {
        let history = &versions.history;
        let Some(mut changes) = self.trace_renamed_keys(versions, old, &deletion.versions)? else {
            return Ok(None);
        };
        changes.add_changes(KeyChanges::trace(history, [old, new]).unwrap_or_default());
        for id in recreations {
            let later = KeyChanges::trace(history, [(&[*id], None), new]);
            changes.add_changes(later.unwrap_or_default());
            // Returning to an earlier version reverses the key changes between that and the deleted file.
            if let Some(source) = versions.find_equal_predecessor(id) {
                let Some(mut reversed) =
                    self.trace_renamed_keys(versions, (&[source], None), &deletion.versions)?
                else {
                    return Ok(None);
                };
                reversed.add_inverses();
                changes.add_changes(reversed);
            }
        }
        Ok(Some(changes))
    }

    /// Returns whether `target`, whose `received` versions descend in depth, is known to give none of the keys of
    /// `changes` to another row: it is an edit of an unrelated database, or has the held file's rows under them.
    fn is_harmless_target(
        &self,
        tree: &Tree,
        (versions, members): (&PathVersions, &[VersionId]),
        (target, received): (&PathVersions, &[VersionId]),
        changes: &KeyChanges,
    ) -> Result<bool> {
        let live = tree.list_live_entries(target.path)?;
        let [live] = to_version_ids(live.iter().flat_map(|entry| &entry.base.versions))[..] else {
            return Ok(false);
        };
        let store = ViewDirectory::new(self.repository).lock()?;
        let [old_path, new_path, held_path] =
            ["old", "new", "held"].map(|name| store.temporary_directory.join(name));
        let write_file = |versions: &PathVersions, id, path| {
            store.check_space(versions.files.get(&id).map_or(0, |(_, file)| file.size))?;
            versions.write_file(&id, path)
        };
        let compare_files = || -> Result<bool, MergeError> {
            write_file(target, live, &new_path)?;
            if !received.iter().any(|id| target.is_created(id))
                && let Some(first) = received.last()
                && let [parent] = target.history.0[first].parents[..]
            {
                write_file(target, parent, &old_path)?;
                if changes.is_unrelated_edit(&old_path, &new_path)? {
                    return Ok(true);
                }
            }
            if versions.history.has_different_contents(members) {
                return changes.has_equal_rows(&store.load_view(versions, members)?.1, &new_path);
            }
            write_file(versions, members[0], &held_path)?;
            changes.has_equal_rows(&held_path, &new_path)
        };
        compare_files().map_err(|error| convert_error(target.path, error))
    }

    /// Returns whether the last deletion of `path` superseded exactly `members`. It reads each operation once.
    fn is_deleted_unchanged(
        &self,
        tree: &Tree,
        path: &TreePath,
        members: &[VersionId],
        deletions: &mut DeletionCache,
    ) -> Result<bool> {
        let Some(deletion) = tree.find_deletion(path)? else {
            return Ok(false);
        };
        if let Entry::Vacant(vacant) = deletions.entry(deletion) {
            let deleted = vacant.insert(BTreeMap::new());
            let options = LogOptions {
                path: Some(path.clone()),
                ..LogOptions::default()
            };
            self.repository.for_each_log_entry(&options, |entry| {
                if VersionRef::new(entry.depth, &entry.locator.id) == deletion
                    && let LogEvent::Changed(payload) = &entry.event
                {
                    for change in (payload.changes.iter()).filter(|change| change.file.is_none()) {
                        deleted.insert(change.path.clone(), to_version_ids(&change.supersedes));
                    }
                }
                Ok::<_, LocalError>(())
            })?;
        }
        Ok((deletions[&deletion].get(path)).is_some_and(|versions| versions == members))
    }

    /// Returns whether this device wrote a file beside the one with `base`, which holds a key that `tree` changes.
    fn is_referenced(
        &self,
        tree: &Tree,
        base: &Base,
        ancestries: &mut AncestryCache,
        deletions: &mut DeletionCache,
    ) -> Result<bool> {
        let (repository, path) = (self.repository, &base.source_path);
        let members = to_version_ids(&base.versions);
        let live = tree.list_live_entries(path)?;
        let live = to_version_ids(live.iter().flat_map(|entry| &entry.base.versions));
        // A commit would end the conflict between the members.
        if !live.is_empty() && live.iter().all(|id| members.contains(id)) {
            return Ok(false);
        }
        // A rename of the held file itself changes no key.
        if live.is_empty() && self.is_deleted_unchanged(tree, path, &members, deletions)? {
            return Ok(false);
        }
        // Each merge that includes a member checks the files that precede that member.
        let mut unseen = Vec::new();
        for version in &base.versions {
            let Some(entry) = repository.find_version(tree, path, version)? else {
                return Ok(false);
            };
            unseen.push(ancestries.find_unseen_operations((entry.version, version.depth))?);
        }
        let Some(position) = unseen.iter().map(|operations| operations.position).max() else {
            return Ok(false);
        };
        let is_unseen =
            |operation| (unseen.iter()).all(|operations| operations.contains(operation));
        let mut other_paths = tree.list_paths_changed_after(position)?;
        // A deleted database may continue in any file of its type that was written after the held one.
        let mut rename_targets = Vec::new();
        for other in other_paths.iter().filter(|_| live.is_empty()) {
            let entries = tree.list_live_entries(other)?;
            if entries.iter().any(|entry| {
                is_unseen((entry.version, entry.base.versions[0].depth))
                    && (has_same_extension(other, path) || is_database_size(entry.size))
            }) {
                rename_targets.push(other.clone());
            }
        }
        other_paths.retain(|other| {
            other != path && (Format::has_rows(other) || list_named_keys(other).next().is_some())
        });
        if other_paths.is_empty() {
            return Ok(false);
        }
        let (versions, directory) = (
            PathVersions::load(repository, path)?,
            ViewDirectory::new(repository),
        );
        // Only the rows of a database have keys that another file can hold.
        let mut errors = Vec::new();
        let heads = [&members[..], &live].concat();
        if versions.detect_format_with(&heads, |error| errors.push(error)) != Format::Sqlite {
            return (errors.into_iter().find(WorkdirError::is_system_failure))
                .map_or(Ok(false), Err);
        }
        let descends_from_members = |ids: &[VersionId]| {
            let ancestors =
                (versions.history).collect_ancestors(ids.iter().copied(), Some(members[0]));
            members.iter().all(|id| ancestors.contains(id))
        };
        let deletion =
            (versions.deletions.iter()).rfind(|deletion| descends_from_members(&deletion.versions));
        let rename = deletion.filter(|_| !rename_targets.is_empty());
        let is_continued = descends_from_members(&live);
        // No lineage leads from the deleted file to the rows of these versions.
        let mut recreations = Vec::new();
        if let Some(deletion) = deletion {
            let has_deleted_view = versions.history.has_different_contents(&deletion.versions);
            for head in &live {
                let is_linked = descends_from_members(&[*head]);
                let mut ancestors = versions.history.collect_ancestors([*head], None);
                ancestors.retain(|id| {
                    id.depth > deletion.get_operation().1
                        && (!is_linked && versions.is_created(id)
                            || has_deleted_view
                                && versions.history.0[id].is_restored
                                && versions.find_equal_predecessor(id).is_some())
                });
                recreations.extend(ancestors);
            }
        }
        let recreated = deletion.filter(|_| !recreations.is_empty());
        // A commit must not bring back content that a purge or a removal has taken out of the history.
        let purged = repository.list_purged_versions()?;
        if (base.versions.iter()).any(|version| purged.contains(&(path.clone(), *version)))
            || rename.or(recreated).is_none() && !is_continued
        {
            return Ok(false);
        }
        let old_view = directory.try_read_view(base)?;
        let new_view = match tree.get_file(path)? {
            Some(entry) => (directory.try_read_view(&entry.base)?)
                .map(|view| (view, to_version_ids(&entry.base.versions))),
            None => None,
        };
        let old = (&members[..], old_view.as_ref().map(|view| &view.lineage));
        let new = (new_view.as_ref()).map_or((&live[..], None), |(view, members)| {
            (&members[..], Some(&view.lineage))
        });
        // `None` says that any key may change.
        let changes = match (rename, recreated) {
            (Some(rename), _) => self.trace_renamed_keys(&versions, old, &rename.versions)?,
            (None, Some(deletion)) => {
                self.trace_recreated_keys(&versions, [old, new], deletion, &recreations)?
            }
            (None, None) => match KeyChanges::trace(&versions.history, [old, new]) {
                None => return Ok(false),
                changes => changes,
            },
        };
        if changes.as_ref().is_some_and(KeyChanges::is_empty) {
            return Ok(false);
        }
        let own_key = repository.create_author_index()?.get_own_key().0;
        // A file that only this device has written since the held one is not the target of another device's rename.
        let load_received_target = |target| -> Result<_> {
            let target = PathVersions::load(repository, target)?;
            let received = (target.history.0.iter().rev()).filter(|(id, version)| {
                (version.device != own_key || target.editors.contains_key(id))
                    && is_unseen((target.files[id].0, id.depth))
            });
            let ids = Vec::from_iter(received.map(|(id, _)| *id));
            // With another extension, only a file that may be a database counts, whatever it was before.
            let may_be_database = |id: &VersionId| {
                is_database_size(target.files[id].1.size)
                    && (target.detect_format(&[*id]) == Format::Sqlite
                        || !target.list_missing(&[*id]).is_empty())
            };
            let is_target = !ids.is_empty()
                && (has_same_extension(target.path, path) || ids.iter().any(may_be_database));
            Ok(is_target.then_some((target, ids)))
        };
        // The result once another file is known to hold a key that changes.
        let may_have_changed_keys = || -> Result<bool> {
            if rename.is_none() {
                return Ok(true);
            }
            for target in &rename_targets {
                let Some((target, received)) = load_received_target(target)? else {
                    continue;
                };
                let Some(changes) = &changes else {
                    return Ok(true);
                };
                // A file that cannot be read now may have other rows under those keys.
                let held = (&versions, &members[..]);
                if !(self.is_harmless_target(tree, held, (&target, &received), changes))
                    .unwrap_or(false)
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        if rename.is_some()
            && (rename_targets.iter())
                .find_map(|target| load_received_target(target).transpose())
                .transpose()?
                .is_none()
        {
            return Ok(false);
        }
        let find_own_version = |versions: &PathVersions| {
            (versions.history.0.iter())
                .rfind(|(id, version)| {
                    version.device == own_key && !versions.editors.contains_key(id)
                })
                .map(|(id, _)| *id)
        };
        // The merge of a later version by this device checks the files that precede it.
        let own_depth = find_own_version(&versions).map_or(0, |id| id.depth);
        // A requested merge, like the merge before a rename, has checked the keys of its heads in the files that its author had.
        let resolutions = versions.resolutions.iter().filter(|id| {
            !members.contains(id)
                && (versions.history.collect_ancestors([**id], Some(members[0])))
                    .contains(&members[0])
        });
        let checked_operations = (resolutions.map(|id| (versions.files[id].0, id.depth)))
            .chain((deletion.filter(|_| !is_continued)).map(Deletion::get_operation));
        let checked_operations = Vec::from_iter(checked_operations.filter(|_| old_view.is_none()));
        'paths: for other_path in &other_paths {
            let has_key_in_name =
                (changes.as_ref()).is_none_or(|changes| changes.affects_name(other_path));
            if !has_key_in_name && !Format::has_rows(other_path) {
                continue;
            }
            let other = PathVersions::load(repository, other_path)?;
            let Some(id) = find_own_version(&other).filter(|id| id.depth > own_depth) else {
                continue;
            };
            if !is_unseen((other.files[&id].0, id.depth))
                || tree.list_live_entries(other_path)?.is_empty()
            {
                continue;
            }
            let points = ancestries.locate_heads(tree, other_path, &[id]);
            for operation in &checked_operations {
                if ancestries.descends_from_heads(*operation, &points)? {
                    continue 'paths;
                }
            }
            let Some(changes) = changes.as_ref().filter(|_| !has_key_in_name) else {
                return may_have_changed_keys();
            };
            let missing = other.list_missing(&[id]);
            if !missing.is_empty() {
                other.request_versions(&missing)?;
            }
            let store = ViewDirectory::new(repository).lock()?;
            let content_path = store.temporary_directory.join("other");
            // A file that cannot be read now may hold such keys, and the merge reads it later.
            let result = (other.write_file(&id, &content_path).map_err(Into::into))
                .and_then(|()| changes.affects_file(other_path, &content_path));
            drop(store);
            if result.unwrap_or(true) {
                return may_have_changed_keys();
            }
        }
        Ok(false)
    }
}
