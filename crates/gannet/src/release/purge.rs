//! Releases every version of a path.

use std::collections::{BTreeSet, HashSet};

use gannet_core::{BlockId, OperationId, PURGE, ReleaseCoverage};
use gannet_model::{
    VersionRef,
    release::{FileVersion, VersionCopy},
};
use gannet_workdir::{FileManager, WorkdirError};

use super::{ReleaseManager, UnexaminedEpoch, VersionTotals};
use crate::{Edit, FileEntry, Result, TreePath};

/// The options of [`Repository::purge_path`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PurgeOptions {
    /// Whether the current versions stay.
    pub keeps_current: bool,
    /// Whether to only report.
    pub dry_run: bool,
}

/// What a purge releases, and what it cannot erase.
#[derive(Clone, Debug, Default)]
pub struct PurgeReport {
    /// The releases that it wrote.
    pub release_ids: Vec<OperationId>,
    /// The released versions.
    pub totals: VersionTotals,
    /// The number of current files that it deletes.
    pub deleted_count: u64,
    /// The number of versions that cannot be erased, because their content is inside their operations.
    pub inline_count: u64,
    /// The current files that have the content of a purged version, or blocks of it, which therefore stays.
    pub sharing_paths: BTreeSet<TreePath>,
    /// The other paths that lose earlier versions: those with purged content, or deltas of it.
    pub dependent_paths: BTreeSet<TreePath>,
    /// The paths from which purged content was renamed or copied, or that had it. Their earlier versions stay, and may be similar.
    pub former_paths: BTreeSet<TreePath>,
    /// The other paths that may have deltas of purged content, which this device lacks. The next
    /// sync fetches them, so that another purge can tell. It has the purged path while a content key is missing.
    pub unexamined_paths: BTreeSet<TreePath>,
    /// The tags that need purged content, and can no longer be exported.
    pub tag_names: BTreeSet<String>,
}

impl ReleaseManager<'_> {
    /// Deletes the files at or below `path`, releases all their versions, and approves that on this device.
    ///
    /// It works offline and needs the admin role. A checkout and [`Self::apply_releases`] then erase the content here.
    pub fn purge_path(&self, path: &TreePath, options: PurgeOptions) -> Result<PurgeReport> {
        self.require_admin()?;
        let (versions, undecrypted) = self.list_versions_and_undecrypted()?;
        let mut report = PurgeReport::default();
        let is_deleted = |other: &TreePath| other.is_within(path) && !options.keeps_current;
        // A merged file stays as one new version, because its members may have what the merge lacks.
        let views = match options.keeps_current {
            true => self.list_views(path)?,
            false => Vec::new(),
        };
        let members =
            HashSet::<_>::from_iter(views.iter().flat_map(|view| {
                (view.base.versions.iter()).map(|version| (&view.path, *version))
            }));
        let is_kept = |version: &FileVersion| {
            let reference = VersionRef::new(version.depth, &version.operation.id);
            version.is_current()
                && !is_deleted(&version.path)
                && !members.contains(&(&version.path, reference))
        };
        if !versions.iter().any(|version| version.path.is_within(path)) {
            return Err(crate::Error::NoVersion { path: path.clone() });
        }
        let mut roots = HashSet::new();
        for version in versions
            .iter()
            .filter(|version| version.path.is_within(path) && !is_kept(version))
        {
            roots.extend(version.get_root());
            report.inline_count += u64::from(version.get_root().is_none() && version.size > 0);
        }
        let mut sharing = Vec::from_iter(
            versions
                .iter()
                .filter(|version| is_kept(version) && version.has_root_in(&roots)),
        );
        for version in &sharing {
            version.get_root().map(|root| roots.remove(&root));
        }
        let unexamined = self.add_dependent_roots(path, &versions, &mut roots)?;
        report
            .unexamined_paths
            .extend(unexamined.iter().map(|version| version.path.clone()));
        // An operation that this device cannot decrypt may have written a version of any path.
        if self.repository.get_tree()?.count_pending_operations() > 0 {
            report.unexamined_paths.insert(path.clone());
        }
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        let mut approved = state.list_releases(history)?;
        approved.retain(|release| release.is_approved);
        let coverage = ReleaseCoverage::read(history, &state, &approved)?;
        // A second purge of a version would wait for an approval that the first already has.
        let needs_purge =
            |version: &&FileVersion| version.has_root_in(&roots) && !version.is_purged(&coverage);
        let released = Vec::from_iter(versions.iter().filter(needs_purge));
        let released_digests =
            HashSet::<_>::from_iter(released.iter().map(|version| version.content.get_digest()));
        for version in versions.iter().filter(|version| is_kept(version)) {
            if version.path.is_within(path)
                && released_digests.contains(version.content.get_digest())
                && (self.repository.manage_files())
                    .is_content_invalid(&version.content, version.size)?
            {
                let path = version.path.clone();
                return Err(crate::Error::InvalidKeptVersion { path });
            }
        }
        report.former_paths = self.find_former_paths(path, &versions, &roots)?;
        let is_staying =
            |version: &FileVersion| !version.has_root_in(&roots) && !version.is_purged(&coverage);
        for version in self.find_sharing_versions(path, &versions, is_kept, is_staying)? {
            match version.is_current() {
                true => sharing.push(version),
                false => _ = report.former_paths.insert(version.path.clone()),
            }
        }
        (report.sharing_paths).extend(sharing.iter().map(|version| version.path.clone()));
        let tags = self.repository.list_tagged_roots(&versions)?.into_iter();
        report.tag_names = (tags.filter(|(_, tagged)| !tagged.is_disjoint(&roots)))
            .map(|(tag, _)| tag.name)
            .collect();
        report.totals = VersionTotals::new(&released);
        let released_paths = released.iter().map(|version| &version.path);
        report.dependent_paths.extend(
            released_paths
                .filter(|other| !other.is_within(path))
                .cloned(),
        );

        let (deleted, mut dependent): (Vec<_>, Vec<_>) =
            (self.repository.get_tree()?.list_files(None)?.into_iter())
                .partition(|entry| is_deleted(&entry.base.source_path));
        dependent.retain(|entry| {
            entry
                .content
                .get_root()
                .is_some_and(|root| roots.contains(&root))
        });
        report.deleted_count = deleted.len() as u64;
        if options.dry_run {
            return Ok(report);
        }
        self.repository
            .manage_files()
            .request_roots(&Vec::from_iter(
                unexamined
                    .iter()
                    .filter_map(|version| Some((version.get_root()?, version.size))),
            ))?;
        self.repository.manage_files().require_custody(&dependent)?;
        sharing.retain(|version| !version.path.is_within(path));
        self.record_sharing_versions(&sharing)?;
        let epochs = UnexaminedEpoch::list_for_purge(path, options.keeps_current, undecrypted);
        self.record_unexamined_epochs(&epochs)?;
        (self.repository.manage_files()).commit_views(&views, false, &mut Vec::new())?;
        let kept = versions
            .iter()
            .rev()
            .filter(|version| is_kept(version) && version.has_root_in(&roots));
        self.commit_copies(&Vec::from_iter(kept.map(VersionCopy::from)))?;
        let deletions = deleted.into_iter().map(|entry| Edit {
            path: entry.path,
            file: None,
            base: Some(entry.base),
        });
        self.repository
            .lock()?
            .commit(deletions.collect(), FileManager::PURGE_MESSAGE)?;

        let examined_versions = &versions;
        let versions = self.list_all_versions()?;
        let released = versions
            .iter()
            .filter(|version| needs_purge(version) && !version.is_current());
        let released = Vec::from_iter(released);
        report.totals = VersionTotals::new(&released);
        report.release_ids = self.release_versions(PURGE, &released)?;
        let mut unused =
            self.find_unused_references(&versions, |version| version.has_root_in(&roots))?;
        unused.retain(|unused| {
            unused.is_releasable && !coverage.get_reference_state(&unused.reference).is_purged
        });
        let references = unused.iter().map(|unused| unused.reference).collect();
        (report.release_ids).extend(self.purge_unused_references(references)?);
        self.approve_locally(&report.release_ids)?;
        self.forget_earlier_omissions(path, &epochs, examined_versions)?;
        Ok(report)
    }

    /// Returns the current merged views at or below `path`. It fails while the input of a merge can still be fetched.
    fn list_views(&self, path: &TreePath) -> Result<Vec<FileEntry>> {
        let (tree, files) = (self.repository.get_tree()?, self.repository.manage_files());
        let mut views = Vec::new();
        for entries in tree.list_concurrent_versions()? {
            let highest = &entries[0];
            if !highest.path.is_within(path) {
                continue;
            }
            let mut base = highest.base.clone();
            (base.versions).extend(entries[1..].iter().flat_map(|entry| &entry.base.versions));
            base.versions.sort_by(|left, right| right.cmp(left));
            let view = (files.is_merged_automatically(&tree, &highest.path)?)
                .then(|| files.load_view_entry(&base, highest));
            match view {
                // In a conflict, the working file may still hold the view of some of the versions.
                None
                | Some(Err(
                    WorkdirError::NotMerged { .. } | WorkdirError::VersionReleased { .. },
                )) => {
                    views.extend(tree.get_file(&highest.path)?.filter(FileEntry::is_view));
                }
                Some(view) => views.push(view?),
            }
        }
        Ok(views)
    }

    /// Adds each delta of one of `roots` to them. Returns the versions that may be such deltas, and are not on this device.
    fn add_dependent_roots<'a>(
        &self,
        path: &TreePath,
        versions: &'a [FileVersion],
        roots: &mut HashSet<BlockId>,
    ) -> Result<Vec<&'a FileVersion>> {
        let store = self.repository.get_device().get_block_store()?;
        let versions_of_path = versions
            .iter()
            .filter(|version| version.path.is_within(path));
        let get_successor = |version: &FileVersion| Some(version.superseded?.0.id);
        let mut successors: HashSet<_> = versions_of_path.filter_map(get_successor).collect();
        let (mut related_paths, mut unexamined) = (HashSet::new(), Vec::new());
        // A delta is newer than its base. That is a version of its path, or of one that its operation deletes.
        let first_index = versions
            .iter()
            .rposition(|version| version.has_root_in(roots));
        for version in versions[..first_index.map_or(0, |index| index + 1)]
            .iter()
            .rev()
        {
            let Some(root) = version.get_root() else {
                continue;
            };
            let mut is_related = roots.contains(&root);
            if !is_related {
                // The base of a rebased delta is no version, but holds chunks of earlier ones.
                match self.is_delta_of(root, |base| {
                    version.path.is_within(path) || roots.contains(base)
                })? {
                    Some(is_delta) => is_related = is_delta && roots.insert(root),
                    None => {
                        is_related = related_paths.contains(&version.path)
                            || (version.rename_sources.is_some()
                                && successors.contains(&version.operation.id));
                        unexamined.extend(is_related.then_some(version));
                    }
                }
            }
            if is_related {
                related_paths.insert(&version.path);
                successors.extend(get_successor(version));
            }
        }
        let unexamined_roots =
            Vec::from_iter(unexamined.iter().filter_map(|version| version.get_root()));
        let mut withdrawals = store
            .get_withdrawals(&self.repository.get_id(), &unexamined_roots)?
            .into_iter();
        unexamined.retain(|_| withdrawals.next() == Some(None));
        Ok(unexamined)
    }

    /// Returns the paths outside `path` with a version that stays, and from which one of `roots` may derive.
    fn find_former_paths(
        &self,
        path: &TreePath,
        versions: &[FileVersion],
        roots: &HashSet<BlockId>,
    ) -> Result<BTreeSet<TreePath>> {
        let (mut bases, mut renames) = (HashSet::new(), HashSet::new());
        let (mut related_paths, mut former_paths) = (HashSet::new(), BTreeSet::new());
        for version in versions {
            let is_purged = version.has_root_in(roots) || version.path.is_within(path);
            if is_purged
                || version.has_root_in(&bases)
                || related_paths.contains(&version.path)
                || (version.superseded).is_some_and(|(locator, _)| renames.contains(&locator.id))
            {
                related_paths.insert(&version.path);
                former_paths.extend((!is_purged).then(|| version.path.clone()));
                let record_base = |base: &BlockId| {
                    bases.insert(*base);
                    false
                };
                // Without its blocks, any path that its operation deletes may be its source.
                if let Some(root) = version
                    .get_root()
                    .filter(|_| version.rename_sources.is_some())
                    && self.is_delta_of(root, record_base)?.is_none()
                {
                    renames.insert(version.operation.id);
                }
            }
        }
        Ok(former_paths)
    }

    /// Returns whether a base in the chain of `root` satisfies `is_purged`, or `None` if a block of the chain is absent.
    fn is_delta_of(
        &self,
        root: BlockId,
        is_purged: impl FnMut(&BlockId) -> bool,
    ) -> Result<Option<bool>> {
        let chain = (self.repository.get_device().get_block_store()?)
            .read_chain(&self.repository.get_id(), &root)?;
        let is_delta = chain.bases.iter().any(is_purged);
        Ok((is_delta || !chain.is_truncated).then_some(is_delta))
    }
}
