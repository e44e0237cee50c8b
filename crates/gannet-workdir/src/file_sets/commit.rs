//! Commits all parts of a set, or none.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use gannet_model::{FileSet, TreePath, VersionRef};

use super::shapefile;
use crate::{
    Locked, Result, SkipReason, SkippedPath,
    examine::{Alternatives, ExaminationResult, Examiner},
    filesystem::{DirectoryCache, FileStat, Node, split_path},
    record::Record,
    saves::StaleBase,
    scanner::{Candidate, Scan},
};

/// A set that looks partly written is committed as it is once it is closed and has not changed for this long.
const INCONSISTENT_SET_TIMEOUT_NS: i64 = 30_000_000_000;
/// A set that has lost a required part is taken to be in the middle of a save for this long after a change.
const INCOMPLETE_SET_TIMEOUT_NS: i64 = 2_000_000_000;

impl Locked<'_> {
    /// Makes every tracked part of each changed set a candidate, or defers the set if a save is in progress.
    pub(crate) fn add_set_parts(&self, scan: &mut Scan) -> Result<()> {
        let workdir = self.workdir;
        let changed_paths: HashSet<_> = (scan.candidates.iter())
            .filter(|candidate| FileSet::find(&candidate.path).is_some())
            .map(|candidate| candidate.path.clone())
            .collect();
        let sets: BTreeSet<_> = changed_paths
            .iter()
            .filter_map(|p| FileSet::find(p))
            .collect();
        let mut directories = DirectoryCache::new(&workdir.root);
        let unreadable = (scan.skipped.iter())
            .filter(|skipped| matches!(skipped.reason, SkipReason::Unreadable(_)));
        let unreadable_paths = HashSet::<_>::from_iter(unreadable.map(|file| file.path.clone()));
        let mut deferred_paths = HashSet::new();
        for set in sets {
            let (paths, has_modes) = (set.list_paths(), workdir.has_modes());
            if !(set.list_main_paths().iter()).any(|path| {
                read_stat(&mut directories, path).is_some()
                    || unreadable_paths.contains(path.as_str())
            }) {
                continue;
            }
            // The scan has reported that part, so the commit fails.
            if (paths.iter()).any(|path| unreadable_paths.contains(path.as_str())) {
                deferred_paths.extend(paths);
                continue;
            }
            let records = (workdir.state).get_records(paths.iter().map(TreePath::as_str))?;
            let (mut parts, mut is_incomplete) = (Vec::new(), false);
            for (path, record) in paths.iter().zip(records) {
                if record.is_some() || changed_paths.contains(path) {
                    match read_stat(&mut directories, path) {
                        Some(stat) => parts.push(Candidate::new(path, stat, record, has_modes)),
                        None => is_incomplete |= set.is_required(path),
                    }
                }
            }
            if self.is_being_saved(&parts, is_incomplete)? {
                scan.skipped.extend(parts.iter().map(|part| SkippedPath {
                    path: part.path.to_string(),
                    reason: SkipReason::BeingWritten,
                }));
                deferred_paths.extend(paths);
            } else {
                parts.retain(|part| !changed_paths.contains(&part.path));
                scan.candidates.extend(parts);
            }
        }
        (scan.candidates).retain(|candidate| !deferred_paths.contains(&candidate.path));
        (scan.missing).retain(|(path, _)| !deferred_paths.contains(path));
        let untracked = (scan.candidates.iter())
            .filter(|part| part.record.is_none() && FileSet::find(&part.path).is_some());
        let untracked_paths = HashSet::from_iter(untracked.map(|part| part.path.clone()));
        let changed = (scan.candidates.iter_mut())
            .filter_map(|part| Some((&part.path, part.record.as_mut()?)));
        let missing = scan
            .missing
            .iter_mut()
            .map(|(path, record)| (&*path, record));
        self.complete_part_bases(changed.chain(missing), &untracked_paths)
    }

    /// Gives all of `files` that are parts of one set the same base, which an interrupted checkout may not have done.
    ///
    /// That is the newest base if each part has its content. Otherwise the user may have edited a mixture
    /// of two versions, and the older base keeps the newer version whole, as a conflict. A part in `untracked_paths` has no base.
    fn complete_part_bases<'a>(
        &self,
        files: impl Iterator<Item = (&'a TreePath, &'a mut Record)>,
        untracked_paths: &HashSet<TreePath>,
    ) -> Result<()> {
        let mut sets = BTreeMap::<_, Vec<_>>::new();
        for (path, record) in files {
            if let Some(set) = FileSet::find(path) {
                sets.entry(set).or_default().push((path, record));
            }
        }
        let repository = &self.workdir.repository;
        let find_entry = |record: &Record, version: &VersionRef| {
            repository.find_version(&repository.get_tree()?, &record.base.source_path, version)
        };
        for (set, mut parts) in sets {
            let bases = parts.iter().map(|(_, record)| &record.base.versions);
            let newest = bases.max_by_key(|versions| versions.iter().max());
            let Some(&[newest]) = newest.map(Vec::as_slice) else {
                continue;
            };
            if !parts.iter().any(|(path, _)| set.is_main(path))
                && !set
                    .list_main_paths()
                    .iter()
                    .any(|path| untracked_paths.contains(path))
            {
                continue;
            }
            // An edit of a conflict copy has made an ordinary file of each part, also of an unchanged one.
            if (parts.iter()).any(|(path, record)| {
                record.base.versions == [newest] && record.base.source_path == **path
            }) {
                for (path, record) in &mut parts {
                    if record.base.source_path != **path
                        && let Some(entry) =
                            repository.find_version(&repository.get_tree()?, path, &newest)?
                        && record.has_content_of(&entry)
                    {
                        record.base = entry.base;
                    }
                }
            }
            let (mut equal_indexes, mut older_versions) = (Vec::new(), None);
            for (index, (_, record)) in parts.iter().enumerate() {
                if !record.base.versions.contains(&newest)
                    && let Some(entry) = find_entry(record, &newest)?
                {
                    match record.has_content_of(&entry) {
                        true => equal_indexes.push(index),
                        false => older_versions = Some(record.base.versions.clone()),
                    }
                }
            }
            for path in set
                .list_paths()
                .iter()
                .filter(|path| untracked_paths.contains(*path))
            {
                if (repository.find_version(&repository.get_tree()?, path, &newest)?).is_some() {
                    older_versions = Some(Vec::new());
                }
            }
            for (index, (_, record)) in parts.iter_mut().enumerate() {
                match &older_versions {
                    None if equal_indexes.contains(&index) => record.base.versions = vec![newest],
                    Some(older_versions) if record.base.versions.contains(&newest) => {
                        record.base.versions.clear();
                        for version in older_versions {
                            let entry = find_entry(record, version)?;
                            record.base.versions.extend(entry.map(|_| *version));
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn is_being_saved(&self, parts: &[Candidate], is_incomplete: bool) -> Result<bool> {
        let open = |part: &Candidate| {
            let (parent, name) = split_path(&part.path);
            let directory = self.workdir.root.open_descendant(parent).ok()?;
            Some(directory.open_file(name).ok()?.0)
        };
        let open_by_extension = |expected: &str| {
            open(parts.iter().find(|part| {
                let extension = part.path.rsplit('.').next();
                extension.is_some_and(|extension| extension.eq_ignore_ascii_case(expected))
            })?)
        };
        let change_ns = parts.iter().map(|part| part.stat.ctime_ns).max();
        let age_ns = (self.read_clock_ns()?).abs_diff(change_ns.unwrap_or(0)) as i64;
        let is_open = parts.iter().filter_map(open).any(|file| file.has_writer());
        Ok(
            is_incomplete && (is_open || age_ns < INCOMPLETE_SET_TIMEOUT_NS)
                || (is_open || age_ns < INCONSISTENT_SET_TIMEOUT_NS)
                    && shapefile::is_inconsistent(open_by_extension),
        )
    }
}

/// Moves each of `deletions` to `skipped` if that has another part of its set.
pub fn defer_partial_deletions(
    deletions: &mut Vec<(TreePath, Record)>,
    skipped: &mut Vec<SkippedPath>,
) {
    let paths = (deletions.iter().map(|(path, _)| path.as_str()))
        .chain(skipped.iter().map(|part| &*part.path));
    let sets = HashSet::<_>::from_iter(
        paths.filter_map(|path| FileSet::find(path).filter(|set| set.is_main(path))),
    );
    let mut reasons = HashMap::new();
    for part in skipped.iter() {
        if let Some(set) = FileSet::find(&part.path).filter(|set| sets.contains(set)) {
            reasons.extend(
                set.list_paths()
                    .into_iter()
                    .map(|path| (path, part.reason.clone())),
            );
        }
    }
    for (path, _) in deletions.extract_if(.., |(path, _)| reasons.contains_key(path)) {
        let (reason, path) = (reasons[&path].clone(), path.to_string());
        skipped.push(SkippedPath { path, reason });
    }
}

/// Makes the `results` on `candidates`, in which the parts of a set are adjacent, agree within each set.
pub fn reconcile_results(
    examiner: &Examiner,
    candidates: &[Candidate],
    mut results: &mut [ExaminationResult],
) -> Result<()> {
    let mut directories = DirectoryCache::new(&examiner.workdir.root);
    for parts in candidates.chunk_by(|left, right| FileSet::is_shared(&left.path, &right.path)) {
        let part_results;
        (part_results, results) = results.split_at_mut(parts.len());
        if let Some(set) = FileSet::find(&parts[0].path)
            && parts.len() > 1
            && parts.iter().any(|part| set.is_main(&part.path))
        {
            reconcile_set(examiner, &mut directories, &set, parts, part_results)?;
        }
    }
    Ok(())
}

fn reconcile_set(
    examiner: &Examiner,
    directories: &mut DirectoryCache,
    set: &FileSet,
    parts: &[Candidate],
    results: &mut [ExaminationResult],
) -> Result<()> {
    let is_changed =
        |result: &ExaminationResult| matches!(result, ExaminationResult::Changed { .. });
    if !results.iter().any(is_changed) {
        return Ok(());
    }
    // One operation wrote all parts, so the base that one part shows is that of each.
    let stale_bases = (parts.iter().zip(&*results)).filter_map(|(part, result)| match result {
        ExaminationResult::Changed { stale_base, .. } if set.holds_data(&part.path) => {
            stale_base.as_ref()
        }
        _ => None,
    });
    let set_stale_base = stale_bases
        .min_by_key(|base| !matches!(***base, StaleBase::Earlier { .. }))
        .cloned();
    let alternatives = Alternatives {
        adoptable: Vec::new(),
        needs_version: true,
    };
    for (part, result) in parts.iter().zip(&mut *results) {
        if matches!(
            result,
            ExaminationResult::Unchanged(_) | ExaminationResult::Adopted(_)
        ) {
            *result = examiner.examine(directories, part, &alternatives)?;
        }
        if let ExaminationResult::Changed { stale_base, .. } = result {
            stale_base.clone_from(&set_stale_base);
        }
    }
    let is_stable = |part: &Candidate| read_stat(directories, &part.path) == Some(part.stat);
    if !(results.iter().all(is_changed) && parts.iter().all(is_stable)) {
        for result in results.iter_mut().filter(|result| is_changed(result)) {
            *result = ExaminationResult::Skipped(SkipReason::BeingWritten);
        }
    }
    Ok(())
}

fn read_stat(directories: &mut DirectoryCache, path: &str) -> Option<FileStat> {
    match directories.get_node(path) {
        Ok(Some(Node::File(stat))) => Some(stat),
        _ => None,
    }
}
