//! Decides when changed paths are ready to be committed. No I/O; time is passed in.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
    time::{Duration, Instant},
};

use gannet::FileSet;

/// More changed paths than this are replaced by one scan of the whole directory.
const MAX_PENDING_PATHS: usize = 10_000;
/// The time without a further deletion after which deletions are committed.
pub(super) const REMOVAL_DELAY: Duration = Duration::from_secs(1);

/// The longest time between recording the two names of one rename, which arrive as separate events.
const MAX_RENAME_EVENT_INTERVAL: Duration = Duration::from_millis(500);

/// The longest time that a new directory waits for renames to pause.
const MAX_NEW_DIRECTORY_DELAY: Duration = Duration::from_secs(60);

/// The bounds of the pause between commits of open files while earlier commits wait for the link.
const MIN_BACKLOG_PAUSE: Duration = Duration::from_secs(5);
const MAX_BACKLOG_PAUSE: Duration = Duration::from_secs(60);
/// The pause after a commit of open files, as a multiple of that commit's duration.
const PAUSE_PER_COMMIT_DURATION: u32 = 4;

/// What happened to a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChangeKind {
    /// It was closed after writing, took the place of a temporary file, or its metadata changed.
    Complete,
    /// It was written and may still be open.
    InProgress,
    /// It was deleted.
    Removal,
    /// It is the old or the new name of a renamed file.
    Rename,
    /// It is a new directory. What moves into it before it is watched has no event for its new name.
    NewDirectory,
    /// It has, or was renamed to, the name of a temporary file.
    Temporary,
    /// It is a complete part of a file set.
    SetPart,
}

impl ChangeKind {
    /// Returns the required time without further events, and the longest total delay.
    fn get_delays(self) -> (Duration, Duration) {
        match self {
            // Long enough to include the mode and the timestamp that a program sets after writing.
            Self::Complete | Self::NewDirectory => {
                (Duration::from_millis(400), Duration::from_secs(5))
            }
            // A program that moves the old file away writes the new one next.
            Self::Rename => (Duration::from_secs(1), Duration::from_secs(5)),
            Self::Temporary => (Duration::from_secs(3), Duration::from_secs(60)),
            // A program may close each part before it writes the next.
            Self::SetPart => (Duration::from_secs(2), Duration::from_secs(60)),
            // A copy in progress is not worth a version; a log that stays open gets one regularly.
            Self::InProgress => (Duration::from_secs(2), Duration::from_secs(6)),
            // A recursive deletion must be seen whole, or it passes the mass deletion check in parts.
            Self::Removal => (REMOVAL_DELAY, Duration::from_secs(600)),
        }
    }
}

/// What a commit has to scan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Scope {
    Paths(Vec<PathBuf>),
    Everything,
}

/// The uncommitted events of one working directory.
#[derive(Debug, Default)]
pub(super) struct Debouncer {
    paths: HashMap<PathBuf, Timer>,
    full_scan: Option<Timer>,
    /// Shared by all deleted paths.
    removals: Option<Timer>,
    /// When the running commit started, if it includes a file that may still be open.
    open_commit_start: Option<Instant>,
    /// The earliest times for the next such commit, by the last one's duration and by the link's backlog.
    open_commit_resumption: Option<Instant>,
    backlog_resumption: Option<Instant>,
    backlog_pause: Duration,
}

impl Debouncer {
    pub(super) fn record_change(&mut self, path: PathBuf, kind: ChangeKind, now: Instant) {
        if self.full_scan.is_some() || self.paths.len() >= MAX_PENDING_PATHS {
            self.request_full_scan(now);
        }
        // The parts of a file set share the timer of its main part.
        let (path, kind) = match find_set(&path).and_then(|set| set.list_main_paths().pop()) {
            Some(main) if kind == ChangeKind::Complete => {
                (main.as_str().into(), ChangeKind::SetPart)
            }
            Some(main) => (main.as_str().into(), kind),
            None => (path, kind),
        };
        let previous = self.paths.get(&path).copied();
        // A temporary file is no part of a recursive deletion, and its program may never pause.
        let is_temporary = previous.is_some_and(|timer| timer.may_be_temporary);
        if kind == ChangeKind::Removal && !is_temporary {
            self.removals = Some(Timer::restart(self.removals, kind, now));
        }
        self.paths.insert(path, Timer::restart(previous, kind, now));
    }

    /// Drops the complete files below a renamed directory, whose own scan covers them together with its other name.
    fn merge_into_renamed_directories(&mut self) {
        let renamed = (self.paths.iter()).filter(|(_, timer)| timer.kind == ChangeKind::Rename);
        let renamed = HashSet::<_>::from_iter(renamed.map(|(path, _)| path.clone()));
        if renamed.is_empty() {
            return;
        }
        let is_covered = |path: &PathBuf| {
            path.ancestors()
                .skip(1)
                .any(|other| renamed.contains(other))
        };
        self.paths.retain(|path, timer| {
            timer.kind != ChangeKind::Complete || timer.is_awaited || !is_covered(path)
        });
    }

    /// Makes each due path whose scan would cover one name of a pending rename wait for the other name.
    fn postpone_new_names(&mut self, now: Instant) {
        let (mut deadline, mut directories) = (None, HashSet::new());
        for (path, timer) in
            (self.paths.iter()).filter(|(_, timer)| timer.kind == ChangeKind::Rename)
        {
            deadline = deadline.max(Some(timer.get_deadline()));
            directories.extend(path.ancestors().skip(1).map(PathBuf::from));
        }
        for (path, timer) in &mut self.paths {
            if timer.kind == ChangeKind::Complete
                && timer.get_deadline() <= now
                && timer.postponed_deadline.is_none()
                && (timer.has_rename || directories.contains(path))
            {
                (timer.has_rename, timer.postponed_deadline) = (true, deadline);
            }
        }
    }

    /// While a new directory is pending, makes it and all renames wait until renames pause. Its scan would
    /// cover the new names of later renames, and an earlier one may have no event for its new name.
    fn postpone_renames(&mut self) {
        let directories = self.paths.values().filter(|timer| timer.is_new_directory);
        let renames = (self.paths.values()).filter(|timer| timer.kind == ChangeKind::Rename);
        let (Some(first_creation), Some(last_rename)) = (
            directories.map(|timer| timer.first_event).min(),
            renames.map(|timer| timer.last_event).max(),
        ) else {
            return;
        };
        let deadline = (last_rename + ChangeKind::Rename.get_delays().0)
            .min(first_creation + MAX_NEW_DIRECTORY_DELAY);
        for timer in self.paths.values_mut() {
            if timer.may_be_renamed()
                && matches!(
                    timer.kind,
                    ChangeKind::Complete | ChangeKind::InProgress | ChangeKind::Rename
                )
            {
                timer.postponed_deadline = Some(deadline);
            } else if matches!(timer.kind, ChangeKind::Removal | ChangeKind::Temporary) {
                // A removed directory or a temporary name may cover the old name of a postponed rename.
                timer.postponed_deadline = Some(deadline.max(timer.get_deadline()));
            }
        }
    }

    /// Has a file that a commit left out, because it was being written, committed again.
    pub(super) fn record_deferral(&mut self, path: PathBuf, now: Instant) {
        let path = match find_set(&path).and_then(|set| set.list_main_paths().pop()) {
            Some(main) => main.as_str().into(),
            None => path,
        };
        self.record_change(path.clone(), ChangeKind::InProgress, now);
        if let Some(timer) = self.paths.get_mut(&path).or(self.full_scan.as_mut()) {
            timer.is_deferred = true;
        }
    }

    /// Returns whether nothing waits for a commit. Unlike [`Self::get_deadline`], it visits no path.
    pub(super) fn is_empty(&self) -> bool {
        self.paths.is_empty() && self.full_scan.is_none()
    }

    /// Returns whether `path`, a directory above it or a full scan waits for a commit.
    pub(super) fn is_pending(&self, path: &std::path::Path) -> bool {
        self.full_scan.is_some() || path.ancestors().any(|path| self.paths.contains_key(path))
    }

    /// Returns whether a path of [`Self::record_deferral`] has not been taken yet.
    pub(super) fn has_deferred_changes(&self) -> bool {
        (self.paths.values().chain(&self.full_scan)).any(|timer| timer.is_deferred)
    }

    /// The changed paths keep their timers, for the case that deletions postpone the scan.
    pub(super) fn request_full_scan(&mut self, now: Instant) {
        let mut timer = Timer::restart(self.full_scan, ChangeKind::Complete, now);
        if self.paths.len() >= MAX_PENDING_PATHS {
            timer.is_deferred = self.has_deferred_changes();
            timer.is_awaited |=
                (std::mem::take(&mut self.paths).values()).any(|timer| timer.is_awaited);
        }
        self.full_scan = Some(timer);
    }

    /// Records whether earlier commits are still unsent at the start of a commit.
    pub(super) fn start_commit(&mut self, has_backlog: bool) {
        if self.open_commit_start.is_some() {
            self.backlog_pause = match has_backlog {
                true => (self.backlog_pause * 2).clamp(MIN_BACKLOG_PAUSE, MAX_BACKLOG_PAUSE),
                false => Duration::ZERO,
            };
        }
    }

    /// Paces the commits of open files, which would otherwise never end.
    pub(super) fn finish_commit(&mut self, now: Instant) {
        if let Some(start) = self.open_commit_start.take() {
            self.backlog_resumption = Some(now + self.backlog_pause);
            self.open_commit_resumption = Some(now + (now - start) * PAUSE_PER_COMMIT_DURATION);
        }
    }

    /// Makes the pending changes due at once, except those that may be one step of a longer save or
    /// deletion. [`Self::is_behind`] holds until all of them are taken.
    pub(super) fn expedite(&mut self) {
        self.end_backlog();
        for (path, timer) in &mut self.paths {
            timer.is_awaited = true;
            timer.skips_delay = find_set(path).is_none();
        }
        if let Some(timer) = &mut self.full_scan {
            (timer.is_awaited, timer.skips_delay) = (true, true);
        }
    }

    /// Ends the pause that a backlog on the link has imposed on open files.
    pub(super) fn end_backlog(&mut self) {
        (self.backlog_pause, self.backlog_resumption) = (Duration::ZERO, None);
    }

    /// Returns whether a change is due, or was pending at the last [`Self::expedite`].
    pub(super) fn is_behind(&self, now: Instant) -> bool {
        (self.paths.values().chain(&self.full_scan)).any(|timer| timer.is_awaited)
            || self.get_deadline().is_some_and(|deadline| deadline <= now)
    }

    fn get_resumption(&self) -> Option<Instant> {
        self.open_commit_resumption.max(self.backlog_resumption)
    }

    /// Returns when [`Self::take_due`] next has a result.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        let removal_deadline = self.removals.map(Timer::get_deadline);
        let path_deadline = (self.paths.values())
            .map(|timer| timer.get_path_deadline(removal_deadline, self.get_resumption()))
            .min();
        let Some(scan_deadline) = self.full_scan.map(Timer::get_deadline) else {
            return path_deadline;
        };
        // No path precedes the scan unless deletions postpone that.
        let postponement = removal_deadline.map(|time| time.min(path_deadline.unwrap_or(time)));
        Some(scan_deadline).max(postponement)
    }

    pub(super) fn take_due(&mut self, now: Instant) -> Option<Scope> {
        if self.get_deadline()? <= now {
            self.merge_into_renamed_directories();
            self.postpone_new_names(now);
            self.postpone_renames();
        }
        if self.get_deadline()? > now {
            return None;
        }
        let removal_deadline = self.removals.map(Timer::get_deadline);
        self.removals.take_if(|timer| timer.get_deadline() <= now);
        if self.removals.is_none() && self.full_scan.take().is_some() {
            self.paths = HashMap::new();
            return Some(Scope::Everything);
        }
        let resumption = self.get_resumption();
        // A commit recognizes a rename only if it scans both names.
        let is_due = |timer: &Timer| timer.get_path_deadline(removal_deadline, resumption) <= now;
        let has_due_rename =
            (self.paths.values()).any(|timer| timer.may_be_renamed() && is_due(timer));
        let due_paths = self.paths.extract_if(|_, timer| {
            let is_other_name = match timer.kind {
                ChangeKind::Complete | ChangeKind::InProgress => timer.may_be_renamed(),
                ChangeKind::Rename => timer.get_deadline() <= now + MAX_RENAME_EVENT_INTERVAL,
                _ => false,
            };
            is_due(timer) || has_due_rename && is_other_name
        });
        let mut paths = Vec::new();
        for (path, timer) in due_paths {
            if timer.kind == ChangeKind::InProgress {
                self.open_commit_start = Some(now);
            }
            match find_set(&path) {
                Some(set) => paths.extend(set.list_paths().iter().map(|part| part.as_str().into())),
                None => paths.push(path),
            }
        }
        Some(Scope::Paths(paths))
    }
}

fn find_set(path: &std::path::Path) -> Option<FileSet<'_>> {
    FileSet::find(path.to_str()?)
}

#[derive(Clone, Copy, Debug)]
struct Timer {
    kind: ChangeKind,
    first_event: Instant,
    last_event: Instant,
    /// Whether a complete sync must include the change.
    is_awaited: bool,
    /// Whether a file that is written in place is due without a quiet period.
    skips_delay: bool,
    /// Whether a commit has left the path out.
    is_deferred: bool,
    /// Whether any of its events was a [`ChangeKind::Rename`] or a [`ChangeKind::NewDirectory`].
    has_rename: bool,
    /// Whether any of its events was a [`ChangeKind::NewDirectory`], and none has removed it since.
    is_new_directory: bool,
    /// When the other name of its rename is due, if it waits for that.
    postponed_deadline: Option<Instant>,
    /// Whether it has a temporary name, or was written or deleted while it was pending.
    may_be_temporary: bool,
}

impl Timer {
    /// Returns whether the path may be one name of a rename. A commit defers both names of an open file.
    fn may_be_renamed(self) -> bool {
        self.has_rename || self.is_deferred
    }

    fn restart(previous: Option<Self>, kind: ChangeKind, now: Instant) -> Self {
        let unexpired =
            previous.filter(|timer| kind != ChangeKind::Removal || timer.get_deadline() > now);
        Self {
            kind: match kind {
                ChangeKind::NewDirectory => ChangeKind::Complete,
                kind => kind,
            },
            first_event: unexpired.map_or(now, |timer| timer.first_event),
            last_event: now,
            is_awaited: previous.is_some_and(|timer| timer.is_awaited),
            is_deferred: previous.is_some_and(|timer| timer.is_deferred),
            has_rename: matches!(kind, ChangeKind::Rename | ChangeKind::NewDirectory)
                || previous.is_some_and(|timer| timer.has_rename),
            is_new_directory: kind == ChangeKind::NewDirectory
                || kind != ChangeKind::Removal
                    && previous.is_some_and(|timer| timer.is_new_directory),
            may_be_temporary: matches!(
                kind,
                ChangeKind::InProgress | ChangeKind::Removal | ChangeKind::Temporary
            ) || previous.is_some_and(|timer| timer.may_be_temporary),
            postponed_deadline: None,
            skips_delay: previous.is_some_and(|timer| timer.skips_delay),
        }
    }

    fn get_deadline(self) -> Instant {
        if let Some(deadline) = self.postponed_deadline {
            return deadline;
        }
        if self.skips_delay && matches!(self.kind, ChangeKind::Complete | ChangeKind::InProgress) {
            return self.first_event;
        }
        let (quiet_period, max_delay) = self.kind.get_delays();
        (self.last_event + quiet_period).min(self.first_event + max_delay)
    }

    fn get_path_deadline(
        self,
        removal_deadline: Option<Instant>,
        open_commit_resumption: Option<Instant>,
    ) -> Instant {
        match (self.kind, removal_deadline, open_commit_resumption) {
            (ChangeKind::Removal, Some(deadline), _) => deadline.max(self.get_deadline()),
            (ChangeKind::InProgress, _, Some(resumption)) if !self.is_awaited => {
                self.get_deadline().max(resumption)
            }
            _ => self.get_deadline(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_clock() -> impl Fn(u64) -> Instant {
        let start = Instant::now();
        move |milliseconds| start + Duration::from_millis(milliseconds)
    }

    fn take_paths(debouncer: &mut Debouncer, now: Instant) -> Vec<PathBuf> {
        let mut paths = match debouncer.take_due(now) {
            Some(Scope::Paths(paths)) => paths,
            _ => Vec::new(),
        };
        paths.sort();
        paths
    }

    #[test]
    fn both_names_of_an_open_file_stay_in_one_scope() {
        let (clock, mut debouncer) = (build_clock(), Debouncer::default());
        let paths = ["new", "old"].map(PathBuf::from);
        for path in &paths {
            debouncer.record_change(path.clone(), ChangeKind::Rename, clock(0));
        }
        debouncer.record_change("new".into(), ChangeKind::InProgress, clock(900));
        assert_eq!(take_paths(&mut debouncer, clock(1000)), paths);
        for path in &paths {
            debouncer.record_deferral(path.clone(), clock(1000));
        }
        debouncer.record_change("new".into(), ChangeKind::InProgress, clock(2900));
        assert_eq!(take_paths(&mut debouncer, clock(3000)), paths);
    }

    #[test]
    fn saved_file_is_scanned_with_both_names_of_its_directory() {
        let (clock, mut debouncer) = (build_clock(), Debouncer::default());
        let paths = ["new", "old"].map(PathBuf::from);
        debouncer.record_change("old/file".into(), ChangeKind::Complete, clock(0));
        debouncer.record_change("old".into(), ChangeKind::Rename, clock(0));
        debouncer.record_change("new".into(), ChangeKind::Rename, clock(20));
        assert_eq!(debouncer.take_due(clock(400)), None);
        assert_eq!(take_paths(&mut debouncer, clock(1000)), paths);
    }

    #[test]
    fn new_name_and_its_new_directory_wait_for_the_old_name() {
        for complete_path in ["archive", "archive/photos"] {
            let (clock, mut debouncer) = (build_clock(), Debouncer::default());
            debouncer.record_change("photos".into(), ChangeKind::Rename, clock(0));
            debouncer.record_change("archive/photos".into(), ChangeKind::Rename, clock(0));
            debouncer.record_change(complete_path.into(), ChangeKind::Complete, clock(0));
            debouncer.record_change("note".into(), ChangeKind::Complete, clock(0));
            assert_eq!(debouncer.take_due(clock(400)), build_scope("note"));
            let paths = take_paths(&mut debouncer, clock(1000));
            assert!(paths.contains(&"photos".into()) && paths.contains(&complete_path.into()));
            assert_eq!(debouncer.get_deadline(), None);
        }
    }

    #[test]
    fn new_directory_waits_only_for_a_pending_rename() {
        let (clock, mut debouncer) = (build_clock(), Debouncer::default());
        debouncer.record_change("archive".into(), ChangeKind::NewDirectory, clock(0));
        assert_eq!(debouncer.take_due(clock(400)), build_scope("archive"));
        debouncer.record_change("archive".into(), ChangeKind::NewDirectory, clock(1000));
        debouncer.record_change("photos".into(), ChangeKind::Rename, clock(1000));
        assert_eq!(debouncer.take_due(clock(1400)), None);
        let paths = ["archive", "photos"].map(PathBuf::from);
        assert_eq!(take_paths(&mut debouncer, clock(2000)), paths);
    }

    #[test]
    fn continuous_renames_into_new_directories_are_never_split() {
        let (clock, mut debouncer) = (build_clock(), Debouncer::default());
        let (mut pending_paths, mut commit_times_ms) = (Vec::<PathBuf>::new(), Vec::new());
        for index in 0..720 {
            let now = clock(index * 100);
            if index < 700 {
                for (path, kind) in [
                    (format!("sorted/{}", index / 10), ChangeKind::NewDirectory),
                    (format!("card/{index}"), ChangeKind::Rename),
                ] {
                    if kind == ChangeKind::Rename || index % 10 == 0 {
                        debouncer.record_change(path.clone().into(), kind, now);
                        pending_paths.push(path.into());
                    }
                }
            }
            let paths = take_paths(&mut debouncer, now);
            if !paths.is_empty() {
                pending_paths.sort();
                assert_eq!(paths, std::mem::take(&mut pending_paths));
                commit_times_ms.push(index * 100);
            }
        }
        assert_eq!(commit_times_ms, [60_000, 70_900]);
    }

    #[test]
    fn removed_directory_and_temporary_name_wait_for_postponed_renames() {
        for (path, kind) in [
            ("card1", ChangeKind::Removal),
            ("card1/.hidden", ChangeKind::Temporary),
        ] {
            let (clock, mut debouncer) = (build_clock(), Debouncer::default());
            debouncer.record_change("sorted".into(), ChangeKind::NewDirectory, clock(0));
            debouncer.record_change(path.into(), kind, clock(0));
            let mut expected = Vec::from(["sorted", path].map(PathBuf::from));
            for index in 0..=50 {
                let (old_path, now) = (PathBuf::from(format!("card2/{index}")), clock(index * 100));
                debouncer.record_change(old_path.clone(), ChangeKind::Rename, now);
                expected.push(old_path);
                assert_eq!(debouncer.take_due(now), None);
            }
            expected.sort();
            assert_eq!(take_paths(&mut debouncer, clock(6000)), expected);
            assert_eq!(debouncer.get_deadline(), None);
        }
    }

    #[test]
    fn expedited_changes_are_due_at_once_unless_they_may_be_part_of_a_save() {
        let (at, mut debouncer) = (build_clock(), Debouncer::default());
        debouncer.record_change("log.csv".into(), ChangeKind::InProgress, at(0));
        assert!(debouncer.take_due(at(2000)).is_some());
        debouncer.start_commit(true);
        debouncer.finish_commit(at(2000));
        debouncer.record_change("log.csv".into(), ChangeKind::InProgress, at(2100));
        debouncer.record_change("old.txt".into(), ChangeKind::Rename, at(2100));
        assert!(!debouncer.is_behind(at(2200)));

        debouncer.expedite();

        let expected = Scope::Paths(vec!["log.csv".into()]);
        assert_eq!(debouncer.take_due(at(2200)), Some(expected));
        assert!(debouncer.is_behind(at(2200)));
        assert_eq!(debouncer.get_deadline(), Some(at(3100)));
        assert!(debouncer.take_due(at(3100)).is_some());
        assert!(!debouncer.is_behind(at(3100)));
    }

    fn build_scope(path: &str) -> Option<Scope> {
        Some(Scope::Paths(vec![path.into()]))
    }

    #[test]
    fn a_saved_file_does_not_wait_for_an_open_one() {
        let (at, mut debouncer) = (build_clock(), Debouncer::default());
        debouncer.record_change("video".into(), ChangeKind::InProgress, at(0));
        debouncer.record_change("note".into(), ChangeKind::InProgress, at(0));
        debouncer.record_change("note".into(), ChangeKind::Complete, at(1));
        assert_eq!(debouncer.take_due(at(400)), None);
        assert_eq!(debouncer.take_due(at(401)), build_scope("note"));
        assert_eq!(debouncer.take_due(at(2000)), build_scope("video"));
        assert_eq!(debouncer.get_deadline(), None);
    }

    #[test]
    fn a_file_that_never_stops_changing_is_committed() {
        let (at, mut debouncer) = (build_clock(), Debouncer::default());
        for second in 0..6 {
            debouncer.record_change("log".into(), ChangeKind::InProgress, at(second * 1000));
            assert_eq!(debouncer.take_due(at(second * 1000 + 999)), None);
        }
        assert_eq!(debouncer.take_due(at(6000)), build_scope("log"));
    }

    #[test]
    fn commits_of_an_open_file_slow_down_while_the_link_is_behind() {
        let (at, mut debouncer) = (build_clock(), Debouncer::default());
        let commit_seconds = (0..300).filter(|second| {
            let now = at(second * 1000);
            let is_due = debouncer.take_due(now).is_some();
            debouncer.start_commit(*second < 230);
            debouncer.finish_commit(now);
            debouncer.record_change("log".into(), ChangeKind::InProgress, now);
            is_due
        });
        let expected = [6, 12, 22, 42, 82, 142, 202, 262, 268, 274];
        assert_eq!(Vec::from_iter(commit_seconds.take(10)), expected);
    }

    #[test]
    fn the_parts_of_a_file_set_are_due_together() {
        let (at, mut debouncer) = (build_clock(), Debouncer::default());
        debouncer.record_change("a.shp".into(), ChangeKind::Complete, at(0));
        debouncer.record_change("a.dbf".into(), ChangeKind::Complete, at(1500));
        assert_eq!(debouncer.take_due(at(3499)), None);
        let Some(Scope::Paths(paths)) = debouncer.take_due(at(3500)) else {
            panic!("the set is not due");
        };
        assert!(paths.contains(&"a.shp".into()) && paths.contains(&"a.dbf".into()));
    }

    #[test]
    fn a_save_does_not_wait_for_a_scan_that_deletions_postpone() {
        let (at, mut debouncer) = (build_clock(), Debouncer::default());
        debouncer.record_change("note".into(), ChangeKind::Complete, at(0));
        debouncer.request_full_scan(at(0));
        let mut scopes = Vec::new();
        for index in 0..20 {
            let now = at(index * 300);
            debouncer.record_change(index.to_string().into(), ChangeKind::Removal, now);
            scopes.extend(debouncer.take_due(now));
        }
        assert_eq!(scopes, [Scope::Paths(vec!["note".into()])]);
        assert_eq!(debouncer.take_due(at(6700)), Some(Scope::Everything));
        assert_eq!(debouncer.get_deadline(), None);
    }

    #[test]
    fn temporary_files_postpone_neither_a_scan_nor_a_deletion() {
        for is_full_scan in [false, true] {
            let (at, mut debouncer) = (build_clock(), Debouncer::default());
            debouncer.record_change("note".into(), ChangeKind::Removal, at(0));
            if is_full_scan {
                debouncer.request_full_scan(at(0));
            }
            let scope = (0..20).find_map(|index| {
                for kind in [ChangeKind::InProgress, ChangeKind::Removal] {
                    debouncer.record_change(index.to_string().into(), kind, at(index * 300));
                }
                debouncer.take_due(at(index * 300))
            });
            match scope.unwrap() {
                Scope::Paths(paths) => assert!(!is_full_scan && paths.contains(&"note".into())),
                Scope::Everything => assert!(is_full_scan),
            }
        }
    }

    #[test]
    fn a_slow_recursive_deletion_is_one_commit() {
        for (path_count, is_full_scan) in [(20, false), (MAX_PENDING_PATHS as u64 + 5, true)] {
            let (at, mut debouncer) = (build_clock(), Debouncer::default());
            let interval = 15_000 / path_count;
            for index in 0..path_count {
                debouncer.record_change(
                    index.to_string().into(),
                    ChangeKind::Removal,
                    at(index * interval),
                );
                assert!(
                    index % 1000 > 20 || debouncer.take_due(at((index + 1) * interval)).is_none()
                );
            }
            match debouncer.take_due(at(16_000)).unwrap() {
                Scope::Paths(paths) => assert!(!is_full_scan && paths.len() as u64 == path_count),
                Scope::Everything => assert!(is_full_scan),
            }
        }
    }
}
