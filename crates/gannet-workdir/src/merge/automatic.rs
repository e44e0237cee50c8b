//! Decides which concurrent versions a device shows as one view.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, SystemTime},
};

use gannet_core::{BlockId, OperationId};
use gannet_local::{
    BaseSource, HeldFile, LocalRepository, Tree, TreeCursor, tree::compute_view_token,
};
use gannet_merge::{
    ConflictKind, Format, MergeError, PATHS_TABLE, Refusal, VersionId, list_named_keys,
};
use gannet_model::{Content, TreePath, VersionRef};
use ignore::gitignore::{Gitignore, GitignoreBuilder};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    other_files::{AncestryCache, UnseenOperations, is_named_within},
    store::{ViewDescriptions, ViewDirectory},
    versions::{PathVersions, to_version_ids},
    views::{compute_former_token, to_base},
};
use crate::{FileManager, ManageFiles, Result};

/// The file in a repository's root whose gitignore patterns turn automatic merging on, or with `!` off.
pub const MERGE_FILE_NAME: &str = ".gannetmerge";
/// Another release may merge what this one refuses.
pub(super) const OUTCOMES_NAME: &str = concat!("outcomes-", env!("CARGO_PKG_VERSION"));
/// The unit of the backoff after a retryable refusal.
const TIMEOUT_RETRY_DELAY: Duration = Duration::from_secs(60);

/// The result of the last automatic merge of a path.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// The live versions at that time, ascending.
    live: Vec<VersionId>,
    /// The members of the view, if there is one. It leaves out the versions whose content is absent.
    members: Vec<VersionId>,
    /// The content that a merge of all `live` versions waits for.
    missing_roots: Vec<[u8; 32]>,
    /// The size of each of those. Release 0.4.0 stored none, since it wrote requests for them.
    #[serde(default)]
    missing_sizes: Vec<u64>,
    /// Whether content is missing, and no [`ViewScope::Present`] merge has ended.
    is_postponed: bool,
    pub refusal: Option<Refusal>,
    /// Whether it ended with an I/O error, so that the next call tries again.
    #[serde(default)]
    has_failed: bool,
    /// The tree's position at that time, if the result depends on the other files that may hold its keys.
    checked_position: Option<u64>,
    /// How many merges of `live` have ended in a row with a refusal that [`Refusal::is_retryable`].
    #[serde(default)]
    timeout_count: u32,
    /// When the last of them ended.
    #[serde(default)]
    timeout_time: Option<SystemTime>,
}

impl Outcome {
    /// Returns whether a retryable refusal is to be retried: the first at once, and later ones with exponential backoff.
    fn is_retry_due(&self) -> bool {
        let factor = 4_u32.saturating_pow(self.timeout_count.saturating_sub(1)) - 1;
        (self.timeout_time).is_some_and(|time| {
            !time
                .elapsed()
                .is_ok_and(|elapsed| elapsed < TIMEOUT_RETRY_DELAY * factor)
        })
    }
}

/// What is merged while the content of some live version is missing.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ViewScope {
    /// Nothing, so that a merge does not delay the transfer that makes it obsolete.
    Complete,
    /// The versions that are on this device.
    Present,
}

pub(crate) struct Outcomes {
    /// A path stays listed while its working file holds a view.
    by_path: BTreeMap<String, Outcome>,
    /// [`ViewDirectory::read_revision`] before they were read.
    revision: Option<u64>,
    /// A tree and a selection's digest for which an update has nothing to do, now or later.
    settled_inputs: Mutex<Option<(TreeCursor, [u8; 32])>>,
}

impl Outcomes {
    pub fn read(repository: &LocalRepository) -> Arc<Self> {
        let revision = Self::read_revision(repository);
        let cached = repository.use_content_cache(|cache| cache.merge_outcomes.clone());
        let cached = cached.and_then(|outcomes| outcomes.downcast::<Self>().ok());
        if let Some(outcomes) =
            cached.filter(|outcomes| revision.is_some() && outcomes.revision == revision)
        {
            return outcomes;
        }
        let by_path = ViewDirectory::new(repository).try_read_cached(OUTCOMES_NAME);
        let outcomes = Arc::new(Self {
            revision: revision.filter(|_| by_path.is_ok()),
            by_path: by_path.ok().flatten().unwrap_or_default(),
            settled_inputs: Mutex::default(),
        });
        repository.use_content_cache(|cache| cache.merge_outcomes = Some(outcomes.clone()));
        outcomes
    }

    pub fn read_revision(repository: &LocalRepository) -> Option<u64> {
        ViewDirectory::new(repository).read_revision()
    }

    /// Returns whether an update has nothing to do for `tree`, in time that follows the changes since the last call.
    fn is_settled(
        &self,
        tree: &Tree,
        get_selection_digest: impl FnOnce() -> Result<[u8; 32]>,
    ) -> Result<bool> {
        let Some((cursor, digest)) = *self.settled_inputs.lock() else {
            return Ok(false);
        };
        let Some(paths) = tree.list_affected_paths(&cursor)? else {
            return Ok(false);
        };
        let mut may_hold_keys = false;
        for path in &paths {
            if **path == *MERGE_FILE_NAME
                || self.by_path.contains_key(path.as_str())
                || tree.list_live_entries(path)?.len() > 1
            {
                return Ok(false);
            }
            may_hold_keys |= Format::has_rows(path) || list_named_keys(path).next().is_some();
        }
        if get_selection_digest()? != digest
            || may_hold_keys
                && self
                    .by_path
                    .values()
                    .any(|outcome| outcome.checked_position.is_some())
        {
            return Ok(false);
        }
        *self.settled_inputs.lock() = Some((tree.get_history_cursor(), digest));
        Ok(true)
    }

    /// Returns the outcome of `path`, if it is that of the versions `live`.
    pub fn find_outcome(&self, path: &TreePath, live: &[VersionRef]) -> Option<&Outcome> {
        (self.by_path.get(path.as_str())).filter(|outcome| outcome.live == to_version_ids(live))
    }
}

/// Which paths are merged automatically. `None` turns it off for all.
pub(super) struct MergeSetting(Option<Gitignore>);

impl MergeSetting {
    /// Reads the highest version of [`MERGE_FILE_NAME`], so that all devices agree.
    pub fn load(repository: &LocalRepository, tree: &Tree) -> Result<Self> {
        let entries = tree.list_live_entries(&TreePath::new_unchecked(MERGE_FILE_NAME))?;
        let bytes = match entries
            .first()
            .map(|entry| repository.manage_files().read_content(entry))
            .transpose()?
        {
            Some(Content::Inline(bytes)) if !bytes.contains(&0) => bytes,
            Some(_) => return Ok(Self(None)),
            None => Default::default(),
        };
        let (text, mut builder) = (String::from_utf8_lossy(&bytes), GitignoreBuilder::new("."));
        let is_valid = (text.trim_start_matches('\u{feff}').lines())
            .all(|line| builder.add_line(None, line).is_ok());
        Ok(Self(builder.build().ok().filter(|_| is_valid)))
    }

    /// Returns why `path` is not merged automatically, if it is not.
    pub fn find_exclusion(&self, path: &TreePath) -> Option<&'static str> {
        let Some(matcher) = &self.0 else {
            return Some(
                ".gannetmerge has an invalid pattern, is not UTF-8 or is larger than 4096 bytes",
            );
        };
        match matcher.matched_path_or_any_parents(path.as_str(), false) {
            ignore::Match::Whitelist(_) => Some(".gannetmerge turns automatic merging off for it"),
            ignore::Match::None if !Format::has_rows(path) => Some(
                "only GeoPackage, CSV and TSV files are merged automatically, unless .gannetmerge lists others",
            ),
            _ => None,
        }
    }
}

impl FileManager<'_> {
    /// Merges the concurrent versions of each selected file that is merged automatically, so that later
    /// trees show their view. The next sync fetches what a merge lacks. Checkouts do the same.
    pub fn update_views(&self) -> Result<()> {
        self.update_views_for(&self.create_base_source(), ViewScope::Present)
    }

    /// Like [`Self::update_views`], for the working files of `bases`.
    pub(crate) fn update_views_for(&self, bases: &dyn BaseSource, scope: ViewScope) -> Result<()> {
        self.erase_purged_private_files()?;
        self.update_outcomes(bases, scope)?;
        ViewDirectory::new(self.repository)
            .prune_references(self.repository, || Ok(self.get_selection()?.is_compact()))
    }

    fn update_outcomes(&self, bases: &dyn BaseSource, scope: ViewScope) -> Result<()> {
        let (tree, directory) = (
            self.repository.get_tree()?,
            ViewDirectory::new(self.repository),
        );
        let outcomes = Outcomes::read(self.repository);
        if outcomes.is_settled(&tree, || Ok(self.get_selection()?.compute_digest()))? {
            return Ok(());
        }
        let (concurrent, old) = (tree.list_concurrent_versions()?, &outcomes.by_path);
        // Reading an earlier view stores its content too, which a purge must not leave behind.
        let list_tokens = || BTreeSet::from_iter(directory.list_tokens());
        if concurrent.is_empty() && old.is_empty() && list_tokens().is_empty() {
            return Ok(());
        }
        let (setting, selection) = (
            MergeSetting::load(self.repository, &tree)?,
            self.get_selection()?,
        );
        let mut valid = select_valid_outcomes(self.repository, &tree, old)?;
        // The versions that a merge reads are at least this recent.
        let (position, cursor) = (tree.get_position(), tree.get_history_cursor());
        drop(tree);
        let mut new = BTreeMap::new();
        for entries in concurrent {
            let path = &entries[0].path;
            if setting.find_exclusion(path).is_some()
                || !entries.iter().all(|entry| selection.contains(entry))
                    && bases.get_held_file(path)?.is_none()
            {
                continue;
            }
            let live = to_version_ids(entries.iter().flat_map(|entry| &entry.base.versions));
            let mut outcome = valid.remove(path.as_str()).unwrap_or_default();
            // The first attempt may rebuild missing content from a working file.
            for _ in 0..2 {
                if outcome.is_postponed && scope == ViewScope::Present
                    || !self.is_outcome_current(path, &outcome, &live)?
                {
                    let timeout_count = if outcome.live == live {
                        outcome.timeout_count
                    } else {
                        0
                    };
                    outcome = self.merge_automatically(path, &live, bases, scope, position)?;
                    if outcome.refusal.as_ref().is_some_and(Refusal::is_retryable) {
                        outcome.timeout_count = timeout_count + 1;
                        outcome.timeout_time = Some(SystemTime::now());
                    }
                } else {
                    break;
                }
            }
            new.insert(path.to_string(), outcome);
        }
        let mut is_settled = new.values().all(|outcome| {
            outcome.missing_roots.is_empty()
                && !outcome.is_postponed
                && !outcome.has_failed
                && outcome.timeout_time.is_none()
        });
        let stored_tokens = list_tokens();
        let mut used_tokens = BTreeSet::<OperationId>::new();
        for name in BTreeSet::from_iter(old.keys().chain(new.keys()).cloned()) {
            let path = TreePath::new(&*name)?;
            used_tokens.extend(
                new.get(&name)
                    .map(|outcome| compute_view_token(&to_base(&path, &outcome.members))),
            );
            if let Some(held) = bases
                .get_held_file(&path)?
                .filter(|held| held.base.versions.len() > 1)
            {
                // A checkout or a commit is about to end the use of any other view.
                is_settled &= !used_tokens.insert(compute_view_token(&held.base));
                let former_token = compute_former_token(&held.base);
                let is_current = |view: HeldFile| {
                    (view.content.get_digest(), view.executable)
                        == (held.content.get_digest(), held.executable)
                };
                if stored_tokens.contains(&former_token)
                    && !self.find_view(&held.base).is_some_and(is_current)
                {
                    used_tokens.insert(former_token);
                    is_settled = false;
                }
                new.entry(name).or_default();
            }
        }
        if new != *old
            || !stored_tokens
                .iter()
                .all(|token| used_tokens.contains(token))
        {
            let store = directory.lock()?;
            let mut tokens = store.directory.list_tokens();
            tokens.retain(|token| !used_tokens.contains(token));
            store.end_revision()?;
            store.remove_views(&tokens);
            store.write_cached(OUTCOMES_NAME, &new)?;
            // A working file is about to hold each new view, and retention may release what it was merged from.
            let is_new = |(name, outcome): &(&String, &Outcome)| {
                !outcome.members.is_empty()
                    && old
                        .get(*name)
                        .is_none_or(|old| old.members != outcome.members)
            };
            let mut view_bases = Vec::new();
            for (name, outcome) in new.iter().filter(is_new) {
                let path = TreePath::new(&**name)?;
                let base = to_base(&path, &outcome.members);
                // The checkout that replaces a file with a view flushes its description.
                let is_replaced = (bases.get_held_file(&path)?.zip(self.find_view(&base)))
                    .is_some_and(|(held, view)| {
                        held.content.get_digest() != view.content.get_digest()
                    });
                view_bases.extend((!is_replaced).then_some(base));
            }
            ViewDescriptions::new(self.repository, view_bases.iter()).sync()?;
            if new != *old {
                // A view changes the visible files with no operation.
                (self.repository.get_device().get_notifier())
                    .notify_listeners(gannet_local::ChangeOrigin::Replication);
            }
        } else if is_settled && outcomes.revision.is_none() {
            // The lock creates the revision, which an earlier release or a kill has left absent.
            drop(directory.lock());
        } else if is_settled {
            *outcomes.settled_inputs.lock() = Some((cursor, selection.compute_digest()));
        }
        Ok(())
    }

    /// Returns the view that has the name `path` while its live versions are `live`.
    pub(crate) fn find_current_view(
        &self,
        outcomes: &Outcomes,
        path: &TreePath,
        live: &[VersionRef],
    ) -> Option<HeldFile> {
        self.find_view(&to_base(path, &outcomes.find_outcome(path, live)?.members))
    }

    /// Like [`Self::find_current_view`], unless release 0.3.0 computed that view.
    pub(crate) fn find_final_view(
        &self,
        outcomes: &Outcomes,
        path: &TreePath,
        live: &[VersionRef],
    ) -> Option<HeldFile> {
        let base = to_base(path, &outcomes.find_outcome(path, live)?.members);
        let view = ViewDirectory::new(self.repository).read_view(&base)?;
        view.has_current_rules.then(|| view.to_held_file(&base))
    }

    /// Returns whether the last automatic merge of some file ended with an I/O error.
    pub fn has_failed_merges(&self) -> bool {
        (Outcomes::read(self.repository).by_path.values()).any(|outcome| outcome.has_failed)
    }

    /// Returns the root and the size of each version that an automatic merge waits for, unless it is released.
    pub(crate) fn list_merge_inputs(&self) -> Result<Vec<(BlockId, u64)>> {
        let outcomes = Outcomes::read(self.repository);
        let inputs = (outcomes.by_path.values())
            .flat_map(|outcome| outcome.missing_roots.iter().zip(&outcome.missing_sizes));
        let mut inputs = Vec::from_iter(inputs.map(|(root, size)| (BlockId(*root), *size)));
        if !inputs.is_empty() {
            let roots = Vec::from_iter(inputs.iter().map(|(root, _)| *root));
            let store = self.repository.get_device().get_block_store()?;
            let mut withdrawals = store
                .get_withdrawals(&self.repository.get_id(), &roots)?
                .into_iter();
            inputs.retain(|_| withdrawals.next() == Some(None));
        }
        Ok(inputs)
    }

    /// Returns the paths whose merge waits for content, after [`ViewScope::Complete`].
    pub(crate) fn list_postponed_merges(&self) -> BTreeSet<String> {
        let outcomes = Outcomes::read(self.repository);
        let postponed = outcomes
            .by_path
            .iter()
            .filter(|(_, outcome)| outcome.is_postponed);
        postponed.map(|(path, _)| path.clone()).collect()
    }

    fn is_outcome_current(
        &self,
        path: &TreePath,
        outcome: &Outcome,
        live: &[VersionId],
    ) -> Result<bool> {
        let roots = Vec::from_iter(outcome.missing_roots.iter().copied().map(BlockId));
        Ok(outcome.live == live
            && !outcome.is_retry_due()
            && (outcome.members.is_empty()
                || (ViewDirectory::new(self.repository)
                    .read_view(&to_base(path, &outcome.members)))
                .is_some_and(|view| view.has_current_rules || outcome.members != live))
            && (roots.is_empty()
                || !self
                    .repository
                    .get_device()
                    .get_block_store()?
                    .are_complete(&self.repository.get_id(), &roots)?
                    .contains(&true)))
    }

    fn merge_automatically(
        &self,
        path: &TreePath,
        live: &[VersionId],
        bases: &dyn BaseSource,
        scope: ViewScope,
        position: u64,
    ) -> Result<Outcome> {
        let mut versions = PathVersions::load(self.repository, path)?;
        let has_replacements = versions.select_other_files(live, true)?;
        let mut store = ViewDirectory::new(self.repository).lock()?;
        let mut outcome = Outcome {
            live: live.to_vec(),
            ..Outcome::default()
        };
        let mut result = store.load_checked_view(&versions, live);
        if has_replacements && matches!(result, Err(MergeError::Refused(_))) {
            // No view was shown, so the live versions count, as they do in a requested merge.
            drop(store);
            versions.add_other_files(live)?;
            store = ViewDirectory::new(self.repository).lock()?;
            result = store.load_checked_view(&versions, live);
        }
        let depends_on_other_files = match &result {
            Ok(lineage) => lineage.changes_keys(),
            Err(MergeError::Refused(refusal)) => (refusal.get_conflicts().iter())
                .any(|conflict| conflict.kind == ConflictKind::PossibleReference),
            Err(_) => true,
        };
        outcome.checked_position = (depends_on_other_files
            && Format::detect(path, &[]) != Format::Csv)
            .then_some(position);
        match result {
            Ok(_) => outcome.members = live.to_vec(),
            Err(MergeError::Refused(refusal)) => outcome.refusal = Some(refusal),
            Err(MergeError::Io(error)) => {
                tracing::warn!(%error, ?path, "cannot merge the concurrent versions");
                outcome.has_failed = true;
                outcome.live.clear();
            }
            Err(MergeError::MissingContent(missing)) => {
                // A version that is still on its author's uplink must not keep the others apart.
                let held = bases
                    .get_held_file(path)?
                    .filter(|held| held.base.source_path == *path);
                let held = to_version_ids(held.iter().flat_map(|held| &held.base.versions));
                let mut present = versions
                    .history
                    .collect_ancestors(live.iter().copied(), None);
                present
                    .retain(|id| held.contains(id) || live.contains(id) && !missing.contains(id));
                let members = versions.history.select_latest(present);
                versions.awaited = missing;
                if scope == ViewScope::Present
                    && members != live
                    && versions.history.has_different_contents(&members)
                    && store.load_view(&versions, &members).is_ok()
                {
                    outcome.members = members;
                }
                outcome.is_postponed = scope == ViewScope::Complete
                    || outcome.members.is_empty() && versions.check_awaited().is_err();
                drop(store);
                let roots = versions.rebuild_versions(&versions.awaited)?.into_iter();
                (outcome.missing_roots, outcome.missing_sizes) =
                    roots.map(|(root, size)| (root.0, size)).unzip();
            }
        }
        Ok(outcome)
    }
}

/// Returns the `outcomes` that no later change of another file can affect.
fn select_valid_outcomes(
    repository: &LocalRepository,
    tree: &Tree,
    outcomes: &BTreeMap<String, Outcome>,
) -> Result<BTreeMap<String, Outcome>> {
    let mut groups = BTreeMap::<u64, Vec<&str>>::new();
    for (path, outcome) in outcomes {
        if let Some(position) = outcome.checked_position {
            groups.entry(position).or_default().push(path);
        }
    }
    let (mut valid, mut ancestries) = (outcomes.clone(), AncestryCache::new(repository));
    for (position, mut names) in groups {
        let mut changed_paths = tree.list_paths_changed_after(position)?;
        changed_paths
            .retain(|path| Format::has_rows(path) || list_named_keys(path).next().is_some());
        if changed_paths.is_empty() {
            continue;
        }
        for name in std::mem::take(&mut names) {
            let outcome = &outcomes[name];
            let max_depth = outcome.live.last().map_or(0, |id| id.depth);
            // Renaming or deleting a file can end a question about its name.
            let has_question = (outcome.refusal.iter().flat_map(Refusal::get_conflicts))
                .any(|conflict| conflict.table == PATHS_TABLE);
            let mut is_stale = has_question;
            for path in &changed_paths {
                is_stale = is_stale
                    || is_named_within(tree, path, &UnseenOperations::default(), max_depth)?;
            }
            match is_stale {
                true => drop(valid.remove(name)),
                false => names.push(name),
            }
        }
        changed_paths.retain(|path| Format::has_rows(path));
        let mut group = BTreeMap::new();
        for name in names {
            let points = ancestries.locate_heads(tree, &TreePath::new(name)?, &outcomes[name].live);
            group.insert(name, points);
        }
        for path in &changed_paths {
            if group.is_empty() {
                break;
            }
            let (versions, mut stale_names) = (PathVersions::load(repository, path)?, Vec::new());
            for (name, points) in &group {
                // Deleting a file can end a refusal, but cannot cause one.
                let is_merged = outcomes[*name].members == outcomes[*name].live;
                for VersionId { depth, id_prefix } in
                    ancestries.list_premerge_versions(&versions, points)?
                {
                    let entry =
                        repository.find_version(tree, path, &VersionRef { depth, id_prefix })?;
                    if !is_merged || entry.is_none_or(|entry| entry.position > position) {
                        stale_names.push(*name);
                    }
                }
            }
            for name in stale_names {
                group.remove(name);
                valid.remove(name);
            }
        }
        for name in group.into_keys() {
            if let Some(outcome) = valid.get_mut(name) {
                outcome.checked_position = Some(tree.get_position());
            }
        }
    }
    Ok(valid)
}
