//! Turns observations of paths into a [`Plan`]. It does no I/O.

use std::{collections::HashSet, num::NonZeroU64};

use gannet_local::{FileEntry, OperationLocation};
use gannet_model::{FileSet, TreePath};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Plan, PlannedTask};
use crate::{
    record::Record,
    state::{AbsenceReason, AbsentFile},
};

/// How the record of a path differs from its visible file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Difference {
    None,
    /// The file has the right bytes and mode, but another base or root.
    Version,
    /// The file must be created, replaced or removed.
    Content,
}

/// Whether the directory shows a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Visibility {
    #[default]
    Shown,
    /// It has no record, and the selection leaves it out.
    Unselected,
    /// Its name is never synced, so even its record stays.
    Unsynced,
    /// It is the journal of a database, which loses its record and is never written.
    SideFile,
}

/// Whether the visible file can be written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Readiness {
    #[default]
    Ready,
    Incomplete,
    /// Its versions are about to be merged.
    Postponed,
}

/// When a file must be examined again while it waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Recheck {
    /// When the change feed lists it, or another part of its set.
    #[default]
    OnChange,
    /// Also in each checkout until one has looked for its intermediate versions.
    UntilSearched,
    /// In each checkout, since other files depend on it or decide about it: an ignore file, a database with keys, or its possible journal.
    Always,
}

/// What the state has for a path besides its record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct StoredRows {
    /// Whether it is pending, and then with the reason that blocked it, if any.
    pub pending: Option<Option<String>>,
    pub absent: Option<AbsentFile>,
}

/// The facts that only a path with a [`Difference`] needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Facts {
    pub visibility: Visibility,
    pub readiness: Readiness,
    pub recheck: Recheck,
    /// Whether the tree has the main part of the path's [`FileSet`].
    pub is_set_part: bool,
    /// See [`super::Task::has_lost_base`].
    pub has_lost_base: bool,
    /// See [`super::Task::has_moved_base`].
    pub has_moved_base: bool,
    /// Whether the file is a custodian's last copy of the record's root, which the record must therefore keep.
    pub keeps_root: bool,
}

/// All that the plan of one path depends on.
#[derive(Clone, Debug)]
pub(super) struct Observation {
    pub path: TreePath,
    pub record: Option<Record>,
    pub entry: Option<FileEntry>,
    pub rows: StoredRows,
    pub facts: Facts,
}

/// Takes the observation of each examined path once, in any order. With one part of a set, it needs each that differs.
#[derive(Default)]
pub(super) struct Planner {
    plan: Plan,
    /// The parts of sets, which are decided together.
    set_parts: Vec<Observation>,
}

/// What the other parts of its set mean for a path.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SetState {
    /// It is in no set, or no part needs new content.
    Current,
    /// Some parts are about to be written or removed.
    Outdated,
    /// Some part waits for content, so none changes.
    Waiting,
}

impl Observation {
    pub fn get_difference(&self) -> Difference {
        match (&self.record, &self.entry) {
            (None, None) => Difference::None,
            (Some(record), Some(entry)) if record.has_content_of(entry) => {
                match record.base == entry.base && record.content == entry.content {
                    true => Difference::None,
                    false => Difference::Version,
                }
            }
            _ => Difference::Content,
        }
    }

    fn get_set_state(&self) -> SetState {
        match (
            self.facts.visibility,
            self.get_difference(),
            self.facts.readiness,
        ) {
            (Visibility::Shown, Difference::Content, Readiness::Ready) => SetState::Outdated,
            (Visibility::Shown, Difference::Content, _) => SetState::Waiting,
            _ => SetState::Current,
        }
    }
}

impl Planner {
    pub fn add_path(&mut self, observation: Observation) {
        match observation.facts.is_set_part {
            true => self.set_parts.push(observation),
            false => self.plan_path(observation, SetState::Current),
        }
    }

    pub fn finish(mut self) -> Plan {
        let parts = std::mem::take(&mut self.set_parts);
        let collect_sets = |state| {
            let parts = parts
                .iter()
                .filter(move |part| part.get_set_state() == state);
            HashSet::<_>::from_iter(parts.map(|part| FileSet::find(&part.path)))
        };
        let (waiting, outdated) = (
            collect_sets(SetState::Waiting),
            collect_sets(SetState::Outdated),
        );
        let states = Vec::from_iter(parts.iter().map(|part| match FileSet::find(&part.path) {
            set if waiting.contains(&set) => SetState::Waiting,
            set if outdated.contains(&set) => SetState::Outdated,
            _ => SetState::Current,
        }));
        for (part, state) in parts.into_iter().zip(states) {
            self.plan_path(part, state);
        }
        let mut plan = self.plan;
        plan.tasks.sort_by(|left, right| left.path.cmp(&right.path));
        (plan.update.absent_files).sort_by(|left, right| left.0.cmp(&right.0));
        plan.waiting.sort();
        plan.unsearched.sort();
        plan
    }

    fn plan_path(&mut self, observation: Observation, set_state: SetState) {
        let difference = observation.get_difference();
        let Observation {
            path,
            record,
            entry,
            rows,
            facts,
        } = observation;
        let (plan, mut absent, mut is_pending) = (&mut self.plan, None, false);
        let is_ready = facts.readiness == Readiness::Ready && set_state != SetState::Waiting;
        match (facts.visibility, difference, record, entry) {
            (Visibility::SideFile, _, Some(_), _) => plan.update.records.push((path.clone(), None)),
            (Visibility::Unselected, _, _, Some(entry)) => {
                absent = Some(AbsentFile {
                    reason: AbsenceReason::Unselected,
                    size: entry.size,
                });
            }
            // An edit of the old set must not supersede a part of the new one.
            (Visibility::Shown, Difference::Version, ..) if set_state != SetState::Current => {
                (is_pending, plan.has_withheld_records) = (true, true);
            }
            (Visibility::Shown, Difference::Version, Some(record), Some(entry)) => {
                if record.stat.mtime_ns != entry.mtime_ns && !record.base.overlaps(&entry.base) {
                    plan.mtimes_ns.insert(path.clone(), entry.mtime_ns);
                }
                let content = if facts.keeps_root {
                    record.content
                } else {
                    entry.content
                };
                (plan.update.records).push((
                    path.clone(),
                    Some(Record {
                        base: entry.base,
                        content,
                        ..record
                    }),
                ));
            }
            (Visibility::Shown, Difference::Content, record, entry) if is_ready => {
                plan.tasks.push(PlannedTask {
                    path: path.clone(),
                    size: entry.as_ref().map(|entry| entry.size),
                    inline_location: (entry.as_ref())
                        .filter(|entry| {
                            entry.content.get_root().is_none()
                                && !entry.is_view()
                                && !entry.is_conflict()
                        })
                        .and_then(OperationLocation::from_entry),
                    move_key: compute_move_key(&path, record.as_ref(), entry.as_ref())
                        .filter(|_| !facts.has_lost_base && !facts.has_moved_base),
                    has_record: record.is_some(),
                    has_lost_base: facts.has_lost_base,
                    has_moved_base: facts.has_moved_base,
                });
                // Its outcome decides whether it is pending.
                return self.set_absent_row(path, rows.absent, None);
            }
            (Visibility::Shown, Difference::Content, _, None) => is_pending = true,
            (Visibility::Shown, Difference::Content, record, Some(entry)) => {
                absent = Some(AbsentFile::new_waiting(record.is_some(), entry.size));
                let recheck = match facts.readiness == Readiness::Postponed || facts.has_lost_base {
                    true => Recheck::Always,
                    false => facts.recheck,
                };
                is_pending = recheck != Recheck::OnChange;
                plan.unsearched
                    .extend((recheck == Recheck::UntilSearched).then(|| path.clone()));
                plan.waiting.push(path.clone());
            }
            _ => {}
        }
        match (rows.pending, is_pending) {
            (Some(_), false) => plan.update.settled.push(path.clone()),
            (None | Some(Some(_)), true) => plan.update.pending.push((path.clone(), None)),
            (None, false) | (Some(None), true) => {}
        }
        self.set_absent_row(path, rows.absent, absent);
    }

    fn set_absent_row(&mut self, path: TreePath, old: Option<AbsentFile>, new: Option<AbsentFile>) {
        if old != new {
            self.plan.absent_difference.replace_row(old, new);
            self.plan.update.absent_files.push((path, new));
        }
    }
}

/// Returns [`PlannedTask::move_key`]. A conflict copy has none.
fn compute_move_key(
    path: &TreePath,
    record: Option<&Record>,
    entry: Option<&FileEntry>,
) -> Option<NonZeroU64> {
    let (base, content, mtime_ns, executable) = match (record, entry) {
        (Some(record), None) => (
            &record.base,
            &record.content,
            record.stat.mtime_ns,
            record.executable,
        ),
        (None, Some(entry)) if !entry.is_view() => (
            &entry.base,
            &entry.content,
            entry.mtime_ns,
            entry.executable,
        ),
        _ => return None,
    };
    let seed = (mtime_ns as u64) << 1 | u64::from(executable);
    NonZeroU64::new(xxh3_64_with_seed(content.get_digest(), seed))
        .filter(|_| base.source_path == *path)
}
