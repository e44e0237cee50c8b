//! Reads what the planner needs to know about each path that may differ from the tree.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gannet_local::{Completions, FileEntry, Tree, TreeChanges};
use gannet_merge::Format;
use gannet_model::{FileSet, TreePath};

use super::{
    CheckoutCursor, FeedMode, Plan,
    planner::{
        Difference, Facts, Observation, Planner, Readiness, Recheck, StoredRows, Visibility,
    },
};
use crate::{
    ManageFiles, Result, Selection, Workdir,
    ignore::{is_ignore_file, is_unsynced_path},
    record::Record,
    state::{AbsentFile, Variable},
    versions::LiveVersions,
};

/// The paths that are looked up at once, which bounds the memory for those that need no task.
pub(super) const PAGE_LENGTH: usize = 1024;

struct Observer<'a> {
    workdir: &'a Workdir,
    tree: &'a Tree,
    selection: &'a Selection,
    versions: LiveVersions<&'a Tree>,
    lost_bases: BTreeSet<TreePath>,
    /// The pending paths that are not observed yet.
    pending: BTreeMap<TreePath, Option<String>>,
    /// The observations whose content is checked together.
    unchecked: Vec<Observation>,
    planner: Planner,
}

pub(super) fn create_plan(workdir: &Workdir, tree: &Tree, mode: FeedMode) -> Result<Plan> {
    let (repository, state) = (&workdir.repository, &workdir.state);
    let selection = repository.manage_files().get_selection()?;
    let (selection_digest, demanded_paths) = selection.compute_feed_inputs();
    let stored = state.get_checkout_cursor()?;
    let lost_bases = workdir.classify_lost_bases(tree.get_position())?.paths;
    let has_lost_bases = !lost_bases.is_empty();
    let since = (stored.as_ref()).filter(|stored| {
        stored.selection_digest == selection_digest
            && !has_lost_bases
            && mode == FeedMode::Incremental
    });
    // It precedes every check of content.
    let mut roots = repository
        .get_device()
        .get_block_store()?
        .get_root_cursor()?;
    let (mut changes, feed) = tree.read_feed(since.map(|cursor| &cursor.feed))?;
    changes.add_paths(demanded_paths);
    let mut observer = Observer {
        workdir,
        tree,
        selection: &selection,
        versions: LiveVersions::new(tree)?,
        lost_bases,
        pending: BTreeMap::from_iter(state.list_pending()?),
        unchecked: Vec::new(),
        planner: Planner::default(),
    };
    let mut completions = Completions::None;
    let paths = match since.filter(|_| changes.is_partial()) {
        Some(since) => {
            let has_waiting_files = state.get_absent_totals()?.waiting_count > 0;
            if has_waiting_files {
                completions = changes.add_completed_files(repository, tree, &since.roots)?;
            }
            Some(observer.list_paths(changes, completions, has_waiting_files)?)
        }
        None => None,
    };
    match &paths {
        Some(paths) => observer.observe_paths(paths)?,
        None => observer.observe_all()?,
    }
    let mut plan = observer.finish()?;
    workdir.plan_directories(tree, &selection, paths.as_deref(), &mut plan.update)?;
    (plan.cursor, plan.has_lost_bases) = (tree.get_history_cursor(), has_lost_bases);
    // Another repository's content is no reason to write.
    if let Some(since) =
        since.filter(|_| completions == Completions::None && plan.waiting.is_empty())
    {
        roots = since.roots;
    }
    let cursor = CheckoutCursor {
        feed,
        selection_digest,
        roots,
    };
    if stored.as_ref() != Some(&cursor) || state.get_variable(Variable::RecordCursor)?.is_none() {
        (plan.update.variables).push((Variable::CheckoutCursor, Some(cursor.encode())));
        plan.update.cover_records(&plan.cursor, has_lost_bases);
    }
    Ok(plan)
}

impl Observer<'_> {
    /// Returns the paths of `changes`, the pending ones, and those whose plan depends on one of them, ascending.
    fn list_paths(
        &self,
        mut changes: TreeChanges,
        completions: Completions,
        has_waiting_files: bool,
    ) -> Result<Vec<TreePath>> {
        let tree = self.tree;
        if matches!(
            completions,
            Completions::EarlierVersions | Completions::Unknown
        ) {
            changes.add_paths(self.workdir.list_waiting_files()?);
        }
        changes.add_paths(self.pending.keys().cloned());
        if !self.selection.is_everything() {
            // An unchanged conflict copy is selected with its file or its set.
            changes.add_paths(tree.iter_conflict_copies()?.map(|copy| copy.path.clone()));
        }
        let mut paths = tree.list_paths_in(&changes)?;
        // One part of a set can select the others, or end their wait.
        if has_waiting_files || !self.selection.is_everything() {
            let parts = list_set_parts(tree, &paths)?;
            paths.extend(parts);
            paths.sort();
            paths.dedup();
        }
        Ok(paths)
    }

    fn observe_paths(&mut self, paths: &[TreePath]) -> Result<()> {
        let state = &self.workdir.state;
        for page in paths.chunks(PAGE_LENGTH) {
            let records = state.get_records(page.iter().map(TreePath::as_str))?;
            for ((path, record), absent) in
                page.iter().zip(records).zip(state.get_absent_files(page)?)
            {
                self.observe_path(path.clone(), record, self.tree.get_file(path)?, absent)?;
            }
        }
        Ok(())
    }

    /// Observes each path that has a record, a visible file or another row.
    fn observe_all(&mut self) -> Result<()> {
        let (tree, state) = (self.tree, &self.workdir.state);
        let mut absent_files = HashMap::<_, _>::from_iter(state.list_absent_files()?);
        let mut observe = |path: TreePath, record, entry| {
            let absent = absent_files.remove(&path);
            self.observe_path(path, record, entry, absent)
        };
        let mut entries = tree.iter_files(None)?.fuse();
        let mut next_entry = entries.next().transpose()?;
        state.try_for_each_record(|path, record| -> Result<()> {
            while let Some(entry) = next_entry.take_if(|entry| entry.path <= path) {
                next_entry = entries.next().transpose()?;
                if entry.path == path {
                    return observe(path, Some(record), Some(entry));
                }
                observe(entry.path.clone(), None, Some(entry))?;
            }
            observe(path, Some(record), None)
        })?;
        for entry in next_entry.map(Ok).into_iter().chain(entries) {
            let entry = entry?;
            observe(entry.path.clone(), None, Some(entry))?;
        }
        for (path, absent) in absent_files {
            self.observe_path(path, None, None, Some(absent))?;
        }
        while let Some((path, _)) = self.pending.first_key_value() {
            self.observe_path(path.clone(), None, None, None)?;
        }
        Ok(())
    }

    fn observe_path(
        &mut self,
        path: TreePath,
        record: Option<Record>,
        entry: Option<FileEntry>,
        absent: Option<AbsentFile>,
    ) -> Result<()> {
        let rows = StoredRows {
            pending: self.pending.remove(&path),
            absent,
        };
        let mut observation = Observation {
            path,
            record,
            entry,
            rows,
            facts: Facts::default(),
        };
        observation.facts = self.read_facts(&observation)?;
        if observation.facts.visibility == Visibility::Shown
            && observation.entry.is_some()
            && observation.get_difference() == Difference::Content
        {
            self.unchecked.push(observation);
            if self.unchecked.len() == PAGE_LENGTH {
                self.check_contents()?;
            }
        } else {
            self.planner.add_path(observation);
        }
        Ok(())
    }

    /// Returns the facts of `observation` that do not depend on the block store's content.
    fn read_facts(&self, observation: &Observation) -> Result<Facts> {
        let (
            workdir,
            tree,
            Observation {
                path,
                record,
                entry,
                ..
            },
        ) = (self.workdir, self.tree, observation);
        let visibility = match (record, entry) {
            (None, None) => return Ok(Facts::default()),
            _ if is_unsynced_path(path) => Visibility::Unsynced,
            _ if workdir.is_side_file_entry(tree, path, entry.as_ref())? => Visibility::SideFile,
            (None, Some(entry))
                if !workdir.is_selected_after_checkout(tree, self.selection, entry)? =>
            {
                Visibility::Unselected
            }
            _ => Visibility::Shown,
        };
        let mut facts = Facts {
            visibility,
            ..Facts::default()
        };
        match (visibility, observation.get_difference(), record, entry) {
            (Visibility::Shown, Difference::Version, Some(record), Some(entry)) => {
                facts.keeps_root = workdir.must_keep_root(record, entry)?;
            }
            (Visibility::Shown, Difference::Content, Some(record), _) => {
                facts.has_lost_base = self.lost_bases.contains(path);
                facts.has_moved_base = self.versions.has_moved(path, &record.base)?;
            }
            (Visibility::Shown, Difference::Content, ..) => {}
            _ => return Ok(facts),
        }
        for main_path in FileSet::find(path)
            .iter()
            .flat_map(FileSet::list_main_paths)
        {
            facts.is_set_part |= tree.get_file(&main_path)?.is_some();
        }
        Ok(facts)
    }

    fn check_contents(&mut self) -> Result<()> {
        if self.unchecked.is_empty() {
            return Ok(());
        }
        let repository = &self.workdir.repository;
        let entries = self
            .unchecked
            .iter()
            .flat_map(|observation| &observation.entry);
        let is_complete = repository.check_contents(entries.map(|entry| &entry.content))?;
        let postponed = repository.manage_files().list_postponed_merges();
        for (mut observation, is_complete) in self.unchecked.drain(..).zip(is_complete) {
            let Observation {
                path,
                record,
                entry,
                facts,
                ..
            } = &mut observation;
            if entry
                .iter()
                .any(|entry| postponed.contains(entry.base.source_path.as_str()))
            {
                facts.readiness = Readiness::Postponed;
            } else if !is_complete {
                facts.readiness = Readiness::Incomplete;
                let may_have_keys = |record: &Record| {
                    record.is_database()
                        || Format::has_rows(path) && Format::detect(path, &[]) != Format::Csv
                };
                if is_ignore_file(path)
                    || crate::split_side_file_path(path).is_some()
                    || record.as_ref().is_some_and(may_have_keys)
                {
                    facts.recheck = Recheck::Always;
                } else if FileSet::find(path).is_none() && self.tree.has_earlier_changes(path)? {
                    facts.recheck = Recheck::UntilSearched;
                }
            }
            self.planner.add_path(observation);
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Plan> {
        self.check_contents()?;
        Ok(self.planner.finish())
    }
}

/// Returns the visible parts of each set that one of `paths` may belong to.
pub(crate) fn list_set_parts(tree: &Tree, paths: &[TreePath]) -> Result<Vec<TreePath>> {
    let sets = BTreeSet::from_iter(paths.iter().filter_map(|path| FileSet::find(path)));
    let mut parts = Vec::new();
    for path in sets.iter().flat_map(FileSet::list_paths) {
        parts.extend(tree.get_file(&path)?.map(|_| path));
    }
    Ok(parts)
}
