//! The versions of one path, as the merge engine reads them.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    io::{self, BufWriter, Write},
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use gannet_content::VersionReader;
use gannet_core::{BlockId, Locator, OperationId};
use gannet_local::{FileEntry, LocalError, LocalRepository, LogOptions};
use gannet_merge::{
    Format, History, Lineage, MergeError, MergeOptions, Provenance, Refusal, SQLITE_MAGIC, Version,
    VersionId, VersionStore,
};
use gannet_model::{Content, FileData, LogEvent, TreePath, VersionRef, history::Ancestry};
use gannet_platform::vfs::File;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::{
    other_files::{AncestryCache, HeadPoints, UnseenOperations, is_named_within},
    store::ViewStore,
};
use crate::{ManageFiles, Result, database::hash_file, staged_output::MAX_WRITE_BYTES};

/// A smaller database is written whole in each merge.
const MIN_REFERENCE_BYTES: u64 = 16 << 20;
/// How every release starts the message of a restore.
const RESTORE_MESSAGE_PREFIX: &str = "Restore ";
/// How every release starts the message of an operation that ends a conflict.
const RESOLUTION_MESSAGE_PREFIX: &str = "Resolve the conflict in ";

/// An operation that deleted a path.
pub(super) struct Deletion {
    locator: Locator,
    depth: u64,
    device: [u8; 32],
    /// The versions that it supersedes.
    pub versions: Vec<VersionId>,
}

impl Deletion {
    /// Returns its id and its depth.
    pub fn get_operation(&self) -> (OperationId, u64) {
        (self.locator.id, self.depth)
    }
}

/// Every version of a path that this device can decrypt.
pub(super) struct PathVersions<'a> {
    repository: &'a LocalRepository,
    pub path: &'a TreePath,
    pub history: History,
    pub files: BTreeMap<VersionId, (OperationId, FileData)>,
    /// In ascending order of depth.
    pub deletions: Vec<Deletion>,
    /// The result of [`Self::list_recreations`].
    recreations: Vec<(VersionId, Vec<VersionId>)>,
    /// The versions that ended a conflict.
    pub resolutions: BTreeSet<VersionId>,
    /// The gateway client that each version came from, if any. Its device has only signed it.
    pub editors: BTreeMap<VersionId, String>,
    /// The absent versions that a partial merge leaves out. It is cancelled when one of them arrives.
    pub awaited: Vec<VersionId>,
    /// The paths of the versions that [`Self::add_other_files`] put into `files`.
    other_files: Vec<(String, VersionId)>,
    /// The paths that [`Self::add_other_files`] found with a number that may be a key.
    other_paths: Vec<String>,
    /// One version is read at a time, since a large one has its own buffers.
    reader: Mutex<VersionReader>,
}

fn to_version_id(&VersionRef { depth, id_prefix }: &VersionRef) -> VersionId {
    VersionId { depth, id_prefix }
}

/// Returns an id for the version of `path` by `operation`, which may have written other paths too.
fn derive_version_id(path: &TreePath, operation: &OperationId, depth: u64) -> VersionId {
    let name = [path.as_bytes(), &operation.0].concat();
    VersionId {
        depth,
        id_prefix: xxhash_rust::xxh3::xxh3_128(&name).to_le_bytes(),
    }
}

/// Returns whether `message` is that of a restore of `path`, or of a directory above it.
fn is_restore_message(message: &str, path: &TreePath) -> bool {
    message
        .strip_prefix(RESTORE_MESSAGE_PREFIX)
        .is_some_and(|name| {
            name == "."
                || path.as_str().starts_with(name)
                || name.starts_with("the files deleted since ")
        })
}

/// Returns the ids of `versions` in ascending order.
pub(super) fn to_version_ids<'a>(
    versions: impl IntoIterator<Item = &'a VersionRef>,
) -> Vec<VersionId> {
    let mut ids = Vec::from_iter(versions.into_iter().map(to_version_id));
    ids.sort_unstable();
    ids.dedup();
    ids
}

impl<'a> PathVersions<'a> {
    pub fn load(repository: &'a LocalRepository, path: &'a TreePath) -> Result<Self, LocalError> {
        let (mut history, mut files) = (History::default(), BTreeMap::new());
        let (mut deletions, mut resolutions) = (Vec::new(), BTreeSet::new());
        let (mut roots, mut editors) = (Vec::new(), BTreeMap::new());
        let options = LogOptions {
            path: Some(path.clone()),
            ..LogOptions::default()
        };
        repository.for_each_log_entry(&options, |entry| {
            if let LogEvent::Changed(payload) = &entry.event
                && let Ok(index) = payload
                    .changes
                    .binary_search_by(|change| change.path.cmp(path))
            {
                let parents = to_version_ids(&payload.changes[index].supersedes);
                let Some(file) = &payload.changes[index].file else {
                    deletions.push(Deletion {
                        locator: entry.locator,
                        depth: entry.depth,
                        device: entry.author.signing.0,
                        versions: parents,
                    });
                    return Ok(());
                };
                let (id, key) = (
                    to_version_id(&VersionRef::new(entry.depth, &entry.locator.id)),
                    entry.author.signing,
                );
                roots.extend(parents.is_empty().then_some((id, entry.locator)));
                let version = Version {
                    parents,
                    author: entry.format_author(),
                    device: key.0,
                    digest: *file.content.to_ref().get_digest(),
                    provenance: match payload.find_lineage(index) {
                        Some(bytes) => {
                            Lineage::decode(bytes).map_or(Provenance::OnView, Provenance::Recorded)
                        }
                        None => Provenance::Unstated,
                    },
                    is_restored: is_restore_message(&payload.message, path),
                };
                resolutions.extend(
                    payload
                        .message
                        .starts_with(RESOLUTION_MESSAGE_PREFIX)
                        .then_some(id),
                );
                editors.extend(entry.get_editor().map(|name| (id, name.to_owned())));
                history.0.insert(id, version);
                files.insert(id, (entry.locator.id, file.clone()));
            }
            Ok(())
        })?;
        substitute_equal_contents(repository, &mut files)?;
        deletions.sort_by_key(|deletion| (deletion.depth, deletion.locator.id));
        roots.sort_by_key(|(id, _)| *id);
        let mut versions = Self {
            repository,
            path,
            history,
            files,
            deletions,
            recreations: Vec::new(),
            resolutions,
            editors,
            awaited: Vec::new(),
            other_files: Vec::new(),
            other_paths: Vec::new(),
            reader: Mutex::default(),
        };
        versions.recreations = versions.list_recreations(&roots)?;
        for (id, deleted) in versions.recreations.clone() {
            let history = &mut versions.history.0;
            let digest = history[&id].digest;
            let parents = deleted
                .into_iter()
                .filter(|parent| history[parent].digest == digest)
                .collect();
            history
                .entry(id)
                .and_modify(|version| version.parents = parents);
        }
        Ok(versions)
    }

    /// Returns whether the version `id` superseded no other.
    pub fn is_created(&self, id: &VersionId) -> bool {
        self.history.0[id].parents.is_empty()
            || (self.recreations.binary_search_by_key(id, |(id, _)| *id)).is_ok()
    }

    /// Returns the latest version before `id` that has its content.
    pub fn find_equal_predecessor(&self, id: &VersionId) -> Option<VersionId> {
        let digest = self.history.0[id].digest;
        let mut earlier = self.history.0.range(..id);
        Some(*earlier.rfind(|(_, version)| version.digest == digest)?.0)
    }

    /// Returns each of `roots`, which have no parents, with the versions that the last deletion before it deleted.
    /// If it has their content, as after a rename back or a restore by release 0.3.0, it continues them.
    /// Otherwise it is also listed with those of each less deep deletion of a later or a concurrent version of that file.
    ///
    /// Only a deletion that it descends from counts, so that no later operation changes a link that a merge has used.
    fn list_recreations(
        &self,
        roots: &[(VersionId, Locator)],
    ) -> Result<Vec<(VersionId, Vec<VersionId>)>, LocalError> {
        let list_deleted = |deletion: &Deletion| {
            let versions = deletion.versions.iter().copied();
            Vec::from_iter(versions.filter(|id| self.history.0.contains_key(id)))
        };
        let (mut recreations, mut deleted_digests) = (Vec::new(), BTreeSet::new());
        let (mut deletion_count, mut has_deleted_view) = (0, false);
        for (id, locator) in roots {
            while let Some(deletion) =
                (self.deletions.get(deletion_count)).filter(|deletion| deletion.depth < id.depth)
            {
                let deleted = list_deleted(deletion);
                has_deleted_view |= self.history.has_different_contents(&deleted);
                deleted_digests.extend(deleted.iter().map(|id| self.history.0[id].digest));
                deletion_count += 1;
            }
            let version = &self.history.0[id];
            // Finding the ancestors scans the history, which a file with new content does not need.
            if !has_deleted_view && !deleted_digests.contains(&version.digest) {
                continue;
            }
            let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
            let (mut ancestry, mut covered) = (None, BTreeSet::new());
            for deletion in self.deletions[..deletion_count].iter().rev() {
                let mut deleted = list_deleted(deletion);
                deleted.retain(|parent| parent < id);
                if !covered.is_empty() && deleted.iter().all(|id| covered.contains(id)) {
                    continue;
                }
                let ancestors = (self.history).collect_ancestors(deleted.iter().copied(), None);
                // It deleted an earlier file with this path.
                if !covered.is_empty() && covered.is_disjoint(&ancestors) {
                    break;
                }
                if deletion.device != version.device {
                    let ancestry = match &mut ancestry {
                        Some(ancestry) => ancestry,
                        None => ancestry.insert(Ancestry::find(history, &state, locator)?),
                    };
                    let point = state.locate(history, &deletion.locator)?;
                    if !point.is_some_and(|(point, _)| {
                        point.sequence < ancestry.coverage.get_limit(point.branch)
                    }) {
                        continue;
                    }
                }
                let is_final = deleted.is_empty()
                    || (deleted.iter()).any(|id| self.history.0[id].digest == version.digest);
                recreations.push((*id, deleted));
                if is_final {
                    break;
                }
                covered.extend(ancestors);
            }
        }
        Ok(recreations)
    }

    /// Returns the history in which each version that recreated a deleted view continues that view, if only
    /// some of `heads` descend from it.
    fn link_recreated_views(
        &self,
        store: &ViewStore,
        heads: &[VersionId],
    ) -> Result<Cow<'_, History>, MergeError> {
        let mut history = Cow::Borrowed(&self.history);
        for (id, deleted) in self.recreations.iter().cloned().rev() {
            let is_descendant =
                |head: &VersionId| history.collect_ancestors([*head], Some(id)).contains(&id);
            if !history.has_different_contents(&deleted)
                || heads.iter().all(is_descendant)
                || !heads.iter().any(is_descendant)
            {
                continue;
            }
            let directory = TempDir::new_in(&store.temporary_directory)?;
            let path = directory.path().join("deleted");
            let (format, contents) = (self.detect_format(&deleted), Contents::new(self, store));
            match format.merge(
                &self.history,
                &contents,
                &deleted,
                MergeOptions::AUTOMATIC,
                &path,
            ) {
                Ok(lineage) if hash_file(&File::open(&path)?)? == history.0[&id].digest => {
                    history.to_mut().0.entry(id).and_modify(|version| {
                        (version.parents, version.provenance) =
                            (deleted, Provenance::Recorded(lineage));
                    });
                }
                Ok(_) | Err(MergeError::Refused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(history)
    }

    /// Adds `entry`, which has another path, to [`Self::files`], and returns its id there.
    pub fn add_entry(&mut self, entry: &FileEntry) -> Result<VersionId> {
        let id = derive_version_id(&entry.path, &entry.version, entry.base.versions[0].depth);
        let file = FileData {
            content: self.repository.manage_files().read_content(entry)?,
            size: entry.size,
            mtime_ns: entry.mtime_ns,
            executable: entry.executable,
        };
        self.files.insert(id, (entry.version, file));
        Ok(id)
    }

    /// Has a merge of the databases `heads` look for their keys in each GeoPackage, CSV and TSV
    /// file that the author of their common ancestor did not have.
    pub fn add_other_files(&mut self, heads: &[VersionId]) -> Result<()> {
        self.select_other_files(heads, false).map(drop)
    }

    /// Like [`Self::add_other_files`]. With `is_view_shown`, a version that descends from all `heads` has the
    /// keys of their view, so its predecessors replace it. Returns whether there is such a version.
    pub fn select_other_files(&mut self, heads: &[VersionId], is_view_shown: bool) -> Result<bool> {
        self.other_files.clear();
        self.other_paths.clear();
        if Format::detect(self.path, &[]) == Format::Csv {
            return Ok(false);
        }
        let mut bases = self.history.find_bases(heads);
        if bases.is_empty() {
            let unlinked =
                (self.recreations.iter()).filter(|(id, _)| self.history.0[id].parents.is_empty());
            bases.extend(unlinked.flat_map(|(_, deleted)| deleted));
        }
        let Some(&VersionId { depth, id_prefix }) = bases.first() else {
            return Ok(false);
        };
        let tree = self.repository.get_tree()?;
        let base =
            self.repository
                .find_version(&tree, self.path, &VersionRef { depth, id_prefix })?;
        let mut ancestries = AncestryCache::new(self.repository);
        let unseen = base.map(|base| ancestries.find_unseen_operations((base.version, depth)));
        let unseen = &unseen.transpose()?.unwrap_or_default();
        let mut paths = tree.list_paths_changed_after(unseen.position)?;
        // A file that was named after a key of the view is deeper than all heads.
        let max_depth = (heads.iter().map(|head| head.depth).max()).filter(|_| is_view_shown);
        for path in paths.iter().filter(|path| *path != self.path) {
            if is_named_within(&tree, path, unseen, max_depth.unwrap_or(u64::MAX))? {
                self.other_paths.push(path.to_string());
            }
        }
        paths.retain(|path| path != self.path && Format::has_rows(path));
        let points = is_view_shown
            .then(|| ancestries.locate_heads(&tree, self.path, heads))
            .flatten();
        // The digests of all versions of the files that were written beside the view.
        let (mut later_digests, mut deleted_paths) = (BTreeSet::new(), Vec::new());
        for path in &paths {
            let mut entries = tree.list_live_entries(path)?;
            deleted_paths.extend(entries.is_empty().then_some(path));
            entries.retain(|entry| unseen.contains((entry.version, entry.base.versions[0].depth)));
            let mut has_merged_keys = false;
            for entry in &entries {
                let operation = (entry.version, entry.base.versions[0].depth);
                has_merged_keys |= ancestries.descends_from_heads(operation, &points)?;
            }
            if has_merged_keys {
                let other = PathVersions::load(self.repository, path)?;
                let ids = other.list_premerge_files(&mut ancestries, &points, unseen)?;
                // The live versions replace a superseded one that was released.
                if !other.has_released_version(&other.list_missing(&ids))? {
                    later_digests.extend(other.history.0.values().map(|version| version.digest));
                    self.add_other_versions(&other, &ids);
                    continue;
                }
            }
            for entry in &entries {
                let id = self.add_entry(entry)?;
                self.other_files.push((path.to_string(), id));
            }
        }
        // A file that was moved beside the view still has the keys that it had before.
        for path in deleted_paths
            .into_iter()
            .filter(|_| !later_digests.is_empty())
        {
            let other = PathVersions::load(self.repository, path)?;
            let mut ids = other.list_premerge_files(&mut ancestries, &points, unseen)?;
            ids.retain(|id| {
                let mut later = other.history.0.range(id..);
                later.any(|(_, version)| later_digests.contains(&version.digest))
            });
            if !other.has_released_version(&other.list_missing(&ids))? {
                self.add_other_versions(&other, &ids);
            }
        }
        Ok(!later_digests.is_empty())
    }

    /// Returns the versions by `unseen` operations that are live among the operations which do not descend from all `heads`.
    fn list_premerge_files(
        &self,
        ancestries: &mut AncestryCache,
        heads: &HeadPoints,
        unseen: &UnseenOperations,
    ) -> Result<Vec<VersionId>> {
        let mut ids = ancestries.list_premerge_versions(self, heads)?;
        ids.retain(|id| unseen.contains((self.files[id].0, id.depth)));
        for deletion in &self.deletions {
            let deleted = &deletion.versions;
            if ids.iter().any(|id| deleted.contains(id))
                && !ancestries.descends_from_heads(deletion.get_operation(), heads)?
            {
                ids.retain(|id| !deleted.contains(id));
            }
        }
        Ok(ids)
    }

    /// Has a merge look for its keys in the versions `ids` of `other`.
    fn add_other_versions(&mut self, other: &PathVersions, ids: &[VersionId]) {
        for id in ids {
            let file = other.files[id].clone();
            let id = derive_version_id(other.path, &file.0, id.depth);
            self.files.insert(id, file);
            self.other_files.push((other.path.to_string(), id));
        }
    }

    /// Returns whether the content of one of `ids` was released, so that no sync fetches it.
    pub fn has_released_version(&self, ids: &[VersionId]) -> Result<bool> {
        let files = ids.iter().filter_map(|id| self.files.get(id));
        let roots = Vec::from_iter(files.filter_map(|(_, file)| file.content.to_ref().get_root()));
        let block_store = self.repository.get_device().get_block_store()?;
        let withdrawals = block_store.get_withdrawals(&self.repository.get_id(), &roots)?;
        Ok(withdrawals.iter().any(Option::is_some))
    }

    /// Returns the format of the first of `heads` that is on this device.
    pub fn detect_format(&self, heads: &[VersionId]) -> Format {
        match Format::detect(self.path, &[]) {
            Format::Sqlite => Format::Sqlite,
            _ => self.detect_format_with(heads, drop),
        }
    }

    /// Like [`Self::detect_format`], and passes the error of each head that cannot be read to `add_error`.
    pub fn detect_format_with(
        &self,
        heads: &[VersionId],
        mut add_error: impl FnMut(crate::WorkdirError),
    ) -> Format {
        let mut head = [0; SQLITE_MAGIC.len()];
        for id in heads {
            // The call fails once `head` is full, which ends the reading.
            if let Err(error) = self.write_version(id, &mut &mut head[..]) {
                match error.downcast::<gannet_content::ContentError>() {
                    Ok(error) => add_error(error.into()),
                    Err(error) => {
                        _ = error
                            .downcast::<LocalError>()
                            .map(|error| add_error(error.into()))
                    }
                }
            }
            if head[0] != 0 {
                break;
            }
        }
        Format::detect(self.path, &head)
    }

    /// Creates the file `output` with the merge of `heads`.
    pub fn merge_heads(
        &self,
        store: &ViewStore,
        heads: &[VersionId],
        options: MergeOptions,
        output: &Path,
    ) -> Result<Lineage, MergeError> {
        self.merge_with_reference(store, heads, options, output, None)
    }

    /// Like [`Self::merge_heads`] for a view. `output` is a patch if that is a large database, so only `PagedFile` reads it.
    pub fn merge_view(
        &self,
        store: &ViewStore,
        heads: &[VersionId],
        output: &Path,
    ) -> Result<Lineage, MergeError> {
        let reference_path = self.prepare_reference(store, heads)?;
        self.merge_with_reference(
            store,
            heads,
            MergeOptions::AUTOMATIC,
            output,
            reference_path.as_deref(),
        )
    }

    /// Returns the lineage of the version `id` with the view of `members`, which is at `view_path`, as its only parent.
    pub fn compare_with_view(
        &self,
        store: &ViewStore,
        (members, view_path): (&[VersionId], &Path),
        id: VersionId,
    ) -> Result<Lineage, MergeError> {
        let (reference_path, content) = (
            self.prepare_reference(store, members)?,
            self.files[&id].1.content.to_ref(),
        );
        let contents = Contents {
            reference_path: reference_path.as_deref(),
            ..Contents::new(self, store)
        };
        (self.detect_format(members)).compare_edit(view_path, &contents, id, content.get_digest())
    }

    fn prepare_reference(
        &self,
        store: &ViewStore,
        ids: &[VersionId],
    ) -> io::Result<Option<PathBuf>> {
        let is_large = self.get_max_size(ids) >= MIN_REFERENCE_BYTES;
        is_large
            .then(|| store.prepare_reference(self.path))
            .transpose()
    }

    fn get_max_size(&self, ids: &[VersionId]) -> u64 {
        let sizes = ids.iter().filter_map(|id| Some(self.files.get(id)?.1.size));
        sizes.max().unwrap_or(0)
    }

    fn merge_with_reference(
        &self,
        store: &ViewStore,
        heads: &[VersionId],
        options: MergeOptions,
        output: &Path,
        reference_path: Option<&Path>,
    ) -> Result<Lineage, MergeError> {
        // One version and the result are on disk at once. Reading each further version checks for its own size.
        store.check_space(self.get_max_size(heads).saturating_mul(2))?;
        let merge = || {
            (self.detect_format(heads)).merge(
                &*self.link_recreated_views(store, heads)?,
                &Contents {
                    checks_other_files: true,
                    reference_path,
                    ..Contents::new(self, store)
                },
                heads,
                options,
                output,
            )
        };
        catch_merge_panic(merge)
    }

    /// Creates the file `output` with [`Format::merge_as_released`] of `heads`.
    pub fn merge_as_released(
        &self,
        store: &ViewStore,
        heads: &[VersionId],
        output: &Path,
    ) -> Result<(), MergeError> {
        let (format, contents) = (self.detect_format(heads), Contents::new(self, store));
        catch_merge_panic(|| format.merge_as_released(&self.history, &contents, heads, output))
    }

    /// Returns the lineage of the database `new` with `old` as its only parent, if both can be read.
    pub fn compare_databases(
        &self,
        store: &ViewStore,
        old: VersionId,
        new: VersionId,
    ) -> Option<Lineage> {
        Format::Sqlite
            .compare_versions(&self.history, &Contents::new(self, store), [old, new])
            .ok()
    }

    /// Returns the version of `heads` that a file with `lineage` differs least from.
    pub fn find_primary(&self, heads: &[VersionId], lineage: &Lineage) -> Option<&FileData> {
        Some(
            &self
                .files
                .get(heads.iter().find(|id| lineage.has_primary(id))?)?
                .1,
        )
    }

    /// Returns the executable flag of the merge of `heads`: that of their common ancestor, unless one changed it.
    pub fn merge_executable_flags(&self, heads: &[VersionId]) -> bool {
        let is_executable =
            |id: &VersionId| self.files.get(id).is_some_and(|(_, file)| file.executable);
        match heads.iter().filter(|id| is_executable(id)).count() {
            0 => false,
            count => {
                count == heads.len()
                    || !self
                        .history
                        .find_bases(heads)
                        .last()
                        .is_some_and(is_executable)
            }
        }
    }

    /// Rebuilds `missing` from working files where it can, and has the next sync fetch the others.
    /// The caller must hold neither the repository's writer nor its views.
    pub fn request_versions(&self, missing: &[VersionId]) -> Result<()> {
        let roots = self.rebuild_versions(missing)?;
        self.repository.manage_files().request_roots(&roots)
    }

    /// Rebuilds those of `missing` that working files have, and returns the root and the size of each of `missing`.
    pub fn rebuild_versions(&self, missing: &[VersionId]) -> Result<Vec<(BlockId, u64)>> {
        let files = missing.iter().map(|id| &self.files[id].1);
        let roots = Vec::from_iter(
            files.filter_map(|file| Some((file.content.to_ref().get_root()?, file.size))),
        );
        (self.repository)
            .manage_files()
            .rebuild_roots(&Vec::from_iter(roots.iter().map(|(root, _)| *root)))?;
        Ok(roots)
    }

    /// Creates the file `path` with the content of the version `id`.
    pub fn write_file(&self, id: &VersionId, path: &Path) -> io::Result<()> {
        let mut output = BufWriter::with_capacity(1 << 18, BoundedWriter(File::create(path)?));
        self.write_version(id, &mut output)?;
        output.flush()
    }

    pub fn list_missing(&self, ids: &[VersionId]) -> Vec<VersionId> {
        // The base of a delta is readable even if this device never asked for that version.
        let is_present = |id: &VersionId| {
            self.is_complete(id) || self.write_version(id, &mut io::sink()).is_ok()
        };
        ids.iter().copied().filter(|id| !is_present(id)).collect()
    }

    /// Fails if one of [`Self::awaited`] has arrived.
    pub fn check_awaited(&self) -> io::Result<()> {
        match self.awaited.iter().any(|id| self.is_complete(id)) {
            true => Err(io::Error::other("another version arrived during the merge")),
            false => Ok(()),
        }
    }

    fn is_complete(&self, id: &VersionId) -> bool {
        let content = self.files[id].1.content.to_ref();
        (self.repository.is_content_complete(&content)).unwrap_or(false)
    }

    fn write_version(&self, id: &VersionId, output: &mut impl Write) -> io::Result<()> {
        let (_, file) = self.files.get(id).ok_or(io::ErrorKind::NotFound)?;
        match &file.content {
            Content::Inline(bytes) => output.write_all(bytes),
            Content::Blocks(content) => {
                let blocks = self.repository.get_blocks().map_err(io::Error::other)?;
                (self
                    .reader
                    .lock()
                    .read_version(&blocks, content, file.size, output))
                .map_err(io::Error::other)
            }
        }
    }
}

/// Received versions are merged in every sync, so a panic would stop this device for good.
fn catch_merge_panic<T>(merge: impl FnOnce() -> Result<T, MergeError>) -> Result<T, MergeError> {
    catch_unwind(AssertUnwindSafe(merge)).unwrap_or_else(|_| {
        Err(Refusal::Unreadable("the merge failed with an internal error".to_owned()).into())
    })
}

/// Gives each of `files` whose blocks are absent those of a version with its digest: one that is on this
/// device, or else the latest. A purge erases a version after it has committed such a copy.
fn substitute_equal_contents(
    repository: &LocalRepository,
    files: &mut BTreeMap<VersionId, (OperationId, FileData)>,
) -> Result<(), LocalError> {
    let mut equal_files = BTreeMap::<_, Vec<_>>::new();
    for (_, file) in files.values_mut() {
        if let Content::Blocks(content) = &file.content {
            equal_files.entry(content.digest).or_default().push(file);
        }
    }
    for equal in equal_files.into_values().filter(|equal| equal.len() > 1) {
        let contents = Vec::from_iter(equal.iter().map(|file| file.content.to_ref()));
        let is_complete = repository.check_contents(&contents)?;
        let index = is_complete.iter().rposition(|is_complete| *is_complete);
        let content = equal[index.unwrap_or(equal.len() - 1)].content.clone();
        for (file, _) in
            (equal.into_iter().zip(is_complete)).filter(|(_, is_complete)| !is_complete)
        {
            file.content = content.clone();
        }
    }
    Ok(())
}

/// Writes at most [`MAX_WRITE_BYTES`] in each system call.
struct BoundedWriter(File);

impl Write for BoundedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(&bytes[..bytes.len().min(MAX_WRITE_BYTES)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

struct Contents<'a> {
    versions: &'a PathVersions<'a>,
    store: &'a ViewStore,
    checks_other_files: bool,
    reference_path: Option<&'a Path>,
}

impl<'a> Contents<'a> {
    fn new(versions: &'a PathVersions, store: &'a ViewStore) -> Self {
        Self {
            versions,
            store,
            checks_other_files: false,
            reference_path: None,
        }
    }
}

impl VersionStore for Contents<'_> {
    fn list_missing(&self, versions: &[VersionId]) -> io::Result<Vec<VersionId>> {
        Ok(self.versions.list_missing(versions))
    }

    fn copy_content(&self, version: &VersionId, mut output: &mut dyn Write) -> io::Result<()> {
        self.versions.check_awaited()?;
        (self.store).check_space(
            self.versions
                .files
                .get(version)
                .map_or(0, |(_, file)| file.size),
        )?;
        self.versions.write_version(version, &mut output)
    }

    fn get_reference_path(&self) -> Option<&Path> {
        self.reference_path
    }

    fn get_other_files(&self) -> &[(String, VersionId)] {
        if self.checks_other_files {
            &self.versions.other_files
        } else {
            &[]
        }
    }

    fn get_other_paths(&self) -> &[String] {
        if self.checks_other_files {
            &self.versions.other_paths
        } else {
            &[]
        }
    }

    fn get_temporary_directory(&self) -> &Path {
        &self.store.temporary_directory
    }

    fn get_cached_lineage(&self, key: u128) -> Option<Lineage> {
        self.store.directory.read_cached(&format!("{key:x}"))
    }

    fn cache_lineage(&self, key: u128, lineage: &Lineage) {
        // Without it, the next merge compares the versions again.
        let _ = self.store.write_value(&format!("{key:x}"), lineage);
    }
}
