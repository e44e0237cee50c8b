//! Keeps an update of a database from changing keys that this device copied to another file.
//!
//! Only this device knows which file it showed when the keys were copied. It commits that file again, as a
//! version that is concurrent with the update, so that the merge on every device checks the other file against it.

use gannet_local::{BaseSource, Tree};
use gannet_merge::{Format, KeyChanges, VersionId, list_named_keys};
use gannet_model::{Base, TreePath, VersionRef};

use super::{
    automatic::{MergeSetting, ViewScope},
    other_files::AncestryCache,
    store::ViewDirectory,
    versions::{PathVersions, to_version_ids},
};
use crate::{FileManager, ManageFiles, Result, Workdir, plan::Plan};

impl Workdir {
    /// Updates the views, commits each referenced file that the checkout would update, and plans the checkout.
    /// Also returns whether it committed a file.
    pub(crate) fn plan_with_views(&self, scope: ViewScope) -> Result<(Tree, Plan, bool)> {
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
        let bases = files.list_referenced_bases(&tree, &self.create_base_source(), paths)?;
        if bases.is_empty() {
            return Ok((tree, plan, false));
        }
        drop(tree);
        let mut has_committed = false;
        for base in &bases {
            let result = files.commit_base(base);
            has_committed |= result.is_ok();
            if let Err(error) = result {
                tracing::warn!(%error, path = ?base.source_path, "cannot commit the file whose keys another file has");
            }
        }
        let (tree, plan) = create_plan()?;
        Ok((tree, plan, has_committed))
    }
}

impl FileManager<'_> {
    /// Returns the held base of each of `paths` whose update to `tree` would change such keys.
    fn list_referenced_bases<'a>(
        &self,
        tree: &Tree,
        bases: &dyn BaseSource,
        paths: impl Iterator<Item = &'a TreePath>,
    ) -> Result<Vec<Base>> {
        let mut paths = paths
            .filter(|path| Format::detect(path, &[]) != Format::Csv)
            .peekable();
        if paths.peek().is_none() {
            return Ok(Vec::new());
        }
        let (setting, mut referenced) = (MergeSetting::load(self.repository, tree)?, Vec::new());
        for path in paths.filter(|path| setting.find_exclusion(path).is_none()) {
            if let Some(held) = bases
                .get_held_file(path)?
                .filter(|held| held.base.source_path == *path)
            {
                match self.is_referenced(tree, &held.base) {
                    Ok(is_referenced) => referenced.extend(is_referenced.then_some(held.base)),
                    Err(error) => {
                        tracing::warn!(%error, ?path, "cannot check other files for keys")
                    }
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

    /// Returns whether this device wrote a file beside the one with `base`, which holds a key that `tree` changes.
    fn is_referenced(&self, tree: &Tree, base: &Base) -> Result<bool> {
        let (repository, path) = (self.repository, &base.source_path);
        let find_position = |path, &VersionId { depth, id_prefix }: &VersionId| -> Result<_> {
            let entry = repository.find_version(tree, path, &VersionRef { depth, id_prefix })?;
            Ok(entry.map(|entry| entry.position))
        };
        let members = to_version_ids(&base.versions);
        let live = tree.list_live_entries(path)?;
        let live = to_version_ids(live.iter().flat_map(|entry| &entry.base.versions));
        let positions = members.iter().map(|id| find_position(path, id));
        let position = positions
            .collect::<Result<Option<Vec<_>>>>()?
            .into_iter()
            .flatten()
            .max();
        // A commit would end the conflict between the members.
        let Some(position) = position.filter(|_| live.iter().any(|id| !members.contains(id)))
        else {
            return Ok(false);
        };
        let mut other_paths = tree.list_paths_changed_after(position)?;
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
        let old_view = directory.read_view(base);
        let new_view = (tree.get_file(path)?).and_then(|entry| {
            Some((
                directory.read_view(&entry.base)?,
                to_version_ids(&entry.base.versions),
            ))
        });
        let old = (&members[..], old_view.as_ref().map(|view| &view.lineage));
        let new = (new_view.as_ref()).map_or((&live[..], None), |(view, members)| {
            (&members[..], Some(&view.lineage))
        });
        let Some(changes) = KeyChanges::trace(&versions.history, [old, new]) else {
            return Ok(false);
        };
        // A commit must not bring back content that a purge or a removal has taken out of the history.
        let (purged, ancestors) = (
            repository.list_purged_versions()?,
            versions
                .history
                .collect_ancestors(live.iter().copied(), Some(members[0])),
        );
        if (base.versions.iter()).any(|version| purged.contains(&(path.clone(), *version)))
            || !members.iter().all(|id| ancestors.contains(id))
        {
            return Ok(false);
        }
        let own_key = repository.create_author_index()?.get_own_key().0;
        let find_own_version = |versions: &PathVersions| {
            (versions.history.0.iter())
                .rfind(|(_, version)| version.device == own_key)
                .map(|(id, _)| *id)
        };
        // The merge of a later version by this device checks the files that precede it.
        let own_depth = find_own_version(&versions).map_or(0, |id| id.depth);
        // A requested merge has checked the keys of its heads in the files that its author had.
        let resolutions = Vec::from_iter(versions.resolutions.iter().filter(|id| {
            old_view.is_none()
                && !members.contains(id)
                && (versions.history.collect_ancestors([**id], Some(members[0])))
                    .contains(&members[0])
        }));
        let mut ancestries = AncestryCache::new(repository);
        'paths: for other_path in &other_paths {
            let has_key_in_name = changes.affects_name(other_path);
            if !has_key_in_name && !Format::has_rows(other_path) {
                continue;
            }
            let other = PathVersions::load(repository, other_path)?;
            let Some(id) = find_own_version(&other).filter(|id| id.depth > own_depth) else {
                continue;
            };
            if find_position(other_path, &id)? <= Some(position)
                || tree.list_live_entries(other_path)?.is_empty()
            {
                continue;
            }
            let points = ancestries.locate_heads(tree, other_path, &[id]);
            for resolution in &resolutions {
                if ancestries.descends_from_heads(
                    (versions.files[resolution].0, resolution.depth),
                    &points,
                )? {
                    continue 'paths;
                }
            }
            if has_key_in_name {
                return Ok(true);
            }
            let missing = other.list_missing(&[id]);
            if !missing.is_empty() {
                other.request_versions(&missing)?;
            }
            let store = ViewDirectory::new(repository).lock()?;
            let content_path = store.temporary_directory.join("other");
            // A file that cannot be read now may hold such keys, and the merge reads it later.
            let result = (other.write_file(&id, &content_path).map_err(Into::into))
                .and_then(|()| changes.affects_file(other_path, &content_path));
            if result.unwrap_or(true) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
