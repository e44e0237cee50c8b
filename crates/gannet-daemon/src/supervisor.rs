//! The daemon's main loop: requests the due commits, and keeps the watches in step with the repositories.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use gannet::{
    ChangeOrigin, Configs, Error, RepositoryId, Result, format_causes,
    workdir::{Workdir, split_side_file_path},
};
use gannet_platform::{DELAYS_WRITE_EVENTS, release_free_memory};
use parking_lot::Mutex;

use super::{
    Services,
    debounce::ChangeKind,
    events::list_changes,
    mount_probe::MountProbe,
    open_files::{MAX_POLLED_FILES, OpenFiles, read_state},
    schedule::Roots,
    watcher::{WatchEvent, Watcher},
};

/// How often each working directory is checked for having been moved, mounted or unmounted.
const WATCH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How often a directory that exists but cannot be watched is scanned instead.
const UNWATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(30);
/// How often everything is scanned, for changes that send no event, as on a network file system.
const FULL_SCAN_INTERVAL: Duration = Duration::from_secs(3600);
/// How often freed memory is returned to the operating system.
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(10);
/// The pause between passes over the schedule, which bounds their cost during a burst of events.
const PASS_INTERVAL: Duration = Duration::from_millis(5);
/// The passes that may follow each other without that pause, so that single events are not delayed.
const PASS_BURST_COUNT: u32 = 16;

pub(super) struct Supervisor {
    services: Arc<Services>,
    watcher: Watcher,
    /// It stays empty unless the operating system delays the events of writes.
    open_files: Arc<Mutex<OpenFiles>>,
    mount_probe: MountProbe,
    configs: Arc<Configs>,
    roots: Roots,
    /// The directories that cannot be watched, with when they were last tried while present.
    unwatched: HashMap<PathBuf, Option<Instant>>,
    settings_error: Option<String>,
    /// The log lines that describe the connections as last seen.
    connection_states: HashSet<String>,
}

impl Supervisor {
    pub(super) fn new(services: Arc<Services>) -> Result<Self> {
        let schedule = services.schedule.clone();
        let home = services.device.get_home();
        let home = gannet_platform::canonicalize(home).map_err(Error::from_io("resolve", home))?;
        // If the home is inside a working directory, each commit's own writes would start the next.
        let open_files = Arc::<Mutex<OpenFiles>>::default();
        let polled_files = open_files.clone();
        let watcher = Watcher::new(move |event| {
            if DELAYS_WRITE_EVENTS
                && let WatchEvent::Changed(path, _) | WatchEvent::SideFileChanged(path, _) = &event
                && !path.starts_with(&home)
                && !path.iter().any(|name| name == gannet::STATE_DIRECTORY_NAME)
            {
                polled_files.lock().add_path(path);
            }
            schedule.record_event(event, &home)
        });
        let mut supervisor = Self {
            services,
            watcher,
            open_files,
            mount_probe: MountProbe::default(),
            configs: Arc::default(),
            roots: HashMap::new(),
            unwatched: HashMap::new(),
            settings_error: None,
            connection_states: HashSet::new(),
        };
        supervisor.reload_settings()?;
        supervisor.services.schedule.start();
        // Only the start kept a sync from being complete if no directory needs a commit.
        supervisor.services.network.reload()?;
        Ok(supervisor)
    }

    pub(super) fn run(mut self) {
        let start = Instant::now();
        let [mut watch_check_time, mut release_time, mut full_scan_time] = [start; 3];
        let schedule = self.services.schedule.clone();
        let notified = schedule.clone();
        let _listener = self.services.device.add_listener(move |origin| {
            if origin != ChangeOrigin::Replication {
                notified.record_home_change();
            }
        });
        self.read_home();
        let mut pass_budget_time = start;
        while let Some(passes) = schedule.wait_for_passes(watch_check_time + WATCH_CHECK_INTERVAL) {
            for (repository, commit) in passes {
                self.services.network.request_pass(repository, commit);
            }
            // An editor that changes the settings file sends no notification.
            if schedule.take_home_change() || watch_check_time.elapsed() >= WATCH_CHECK_INTERVAL {
                self.read_home();
            }
            if restart_if_elapsed(&mut watch_check_time, WATCH_CHECK_INTERVAL) {
                self.check_watches();
                self.poll_open_files();
                let roots =
                    (self.roots.iter()).filter(|(root, _)| !self.mount_probe.is_blocked(root));
                for id in roots.flat_map(|(_, ids)| ids) {
                    // A directory that cannot be opened fails its next commit, and is then scanned whole.
                    drop(self.check_side_files(id));
                }
                self.log_connection_changes();
                self.services.network.check_store();
            }
            if restart_if_elapsed(&mut release_time, MEMORY_RELEASE_INTERVAL) {
                self.services.device.release_caches();
                release_free_memory();
            }
            if restart_if_elapsed(&mut full_scan_time, FULL_SCAN_INTERVAL) {
                self.services.schedule.request_full_scans();
            }
            let now = Instant::now();
            pass_budget_time = pass_budget_time.max(now) + PASS_INTERVAL;
            thread::sleep(
                (pass_budget_time - now).saturating_sub(PASS_BURST_COUNT * PASS_INTERVAL),
            );
        }
    }

    fn read_home(&mut self) {
        let error = self
            .reload_settings()
            .err()
            .map(|error| format_causes(&error));
        if let Some(error) = error.as_ref().filter(|_| error != self.settings_error) {
            tracing::warn!(error, "cannot reload the settings");
        }
        self.settings_error = error;
        if self.services.control.take_sync_request() {
            self.services.request_sync();
        }
    }

    /// Schedules the changed files of repository `id` that only have the name of a side file.
    fn check_side_files(&self, id: &RepositoryId) -> Result<()> {
        let changes = self.services.schedule.take_side_file_changes(id);
        if !changes.is_empty()
            && let Some(repository) = self.services.device.get_repository(id)?
            && let Some(workdir) = Workdir::open_configured(&repository)?
        {
            for (path, kind) in changes {
                if let Some((database, _)) = split_side_file_path(&path)
                    && workdir.is_tracked_non_database(database)?
                {
                    self.services.schedule.record_change(id, path.into(), kind);
                }
            }
        }
        Ok(())
    }

    /// Logs each state once, however often a remote is retried.
    fn log_connection_changes(&mut self) {
        let mut states = HashSet::new();
        for remote in self.services.network.get_status().remotes {
            let address = remote.url.format_authority();
            states.extend(match remote.is_connected {
                true => Some(format!("connected to {address}")),
                false => remote
                    .error
                    .map(|error| format!("cannot reach {address}: {error}")),
            });
            for (repository, error) in remote.repository_errors {
                states.insert(format!(
                    "cannot sync repository {repository:.12} with {address}: {error}"
                ));
            }
        }
        states
            .difference(&self.connection_states)
            .for_each(|state| tracing::info!("{state}"));
        self.connection_states = states;
    }

    fn reload_settings(&mut self) -> Result<()> {
        let configs = self.services.device.get_registry().load()?;
        if Arc::ptr_eq(&configs, &self.configs) || configs == self.configs {
            return Ok(());
        }
        self.services.network.reload()?;
        let mut roots = Roots::new();
        for (id, config) in configs.iter() {
            if let Some(root) = &config.working_directory {
                roots.entry(root.clone()).or_default().push(*id);
            }
        }
        let obsolete: HashSet<_> = self
            .roots
            .iter()
            .filter(|(root, ids)| roots.get(*root) != Some(ids))
            .map(|(root, _)| root)
            .collect();
        obsolete.iter().for_each(|root| self.watcher.unwatch(root));
        self.unwatched.retain(|root, _| !obsolete.contains(root));
        self.services.schedule.set_roots(roots.clone());
        (self.configs, self.roots) = (configs, roots);
        self.check_watches();
        Ok(())
    }

    /// Has the files of repository `id` in `root` polled that changed last, since a program may have them open.
    fn add_recent_files(&self, id: &RepositoryId, root: &Path) -> Result<()> {
        let Some(repository) = self.services.device.get_repository(id)? else {
            return Ok(());
        };
        let mut recent = std::collections::BTreeSet::new();
        for entry in repository.get_tree()?.iter_files(None)? {
            let entry = entry?;
            recent.insert((entry.mtime_ns, entry.path));
            if recent.len() > (MAX_POLLED_FILES / 2 / self.roots.len()).max(1) {
                recent.pop_first();
            }
        }
        let mut open_files = self.open_files.lock();
        for (_, path) in recent {
            for suffix in ["", gannet_platform::SQLITE_SIDE_FILE_SUFFIXES[0]] {
                open_files.add_path(&root.join(format!("{path}{suffix}")));
            }
        }
        Ok(())
    }

    fn poll_open_files(&self) {
        let paths = self.open_files.lock().list_paths();
        let blocked_roots = Vec::from_iter(
            self.roots
                .keys()
                .filter(|root| self.mount_probe.is_blocked(root)),
        );
        for path in paths
            .into_iter()
            .filter(|path| !blocked_roots.iter().any(|root| path.starts_with(root)))
        {
            let state = read_state(&path);
            let event = self.open_files.lock().record_state(path, state);
            for change in event.into_iter().flat_map(list_changes) {
                // Such a file is committed at the pace of one that is open.
                self.watcher.report_event(match change {
                    WatchEvent::Changed(path, ChangeKind::Complete) => {
                        WatchEvent::Changed(path, ChangeKind::InProgress)
                    }
                    change => change,
                });
            }
        }
    }

    /// Returns whether a watch of `root` has been tried.
    fn is_known(&self, root: &Path) -> bool {
        self.watcher.is_watched(root) || self.unwatched.contains_key(root)
    }

    fn check_watches(&mut self) {
        let schedule = &self.services.schedule;
        self.watcher.read_mounts();
        // A new directory is never skipped, since no sync is complete before its first scan is scheduled.
        let known_roots = self.roots.keys().filter(|root| self.is_known(root));
        let known_roots = Vec::from_iter(known_roots.cloned());
        self.mount_probe.probe_roots(known_roots);
        for (root, ids) in &self.roots {
            if self.is_known(root) && self.mount_probe.is_blocked(root) {
                continue;
            }
            let last_attempt = self.unwatched.get(root).copied();
            if last_attempt
                .flatten()
                .is_some_and(|time| time.elapsed() < UNWATCHED_SCAN_INTERVAL)
            {
                continue;
            }
            if ids
                .iter()
                .filter(|id| schedule.take_watch_failure(id))
                .count()
                > 0
            {
                self.watcher.unwatch(root);
            }
            let needs_scan = match self.watcher.ensure_watched(root) {
                Ok(is_new) => self.unwatched.remove(root).is_some() || is_new,
                Err(error) => {
                    if last_attempt.is_none() {
                        tracing::warn!(directory = %root.display(), %error, "cannot watch the working directory; polling it instead");
                    }
                    self.unwatched
                        .insert(root.clone(), root.exists().then(Instant::now));
                    last_attempt.is_none() || root.exists()
                }
            };
            if needs_scan && DELAYS_WRITE_EVENTS {
                // Without that, a file that is already open waits for a full scan.
                ids.iter()
                    .for_each(|id| drop(self.add_recent_files(id, root)));
            }
            if needs_scan {
                ids.iter().for_each(|id| schedule.request_full_scan(id));
            }
        }
    }
}

fn restart_if_elapsed(start: &mut Instant, interval: Duration) -> bool {
    let has_elapsed = start.elapsed() >= interval;
    if has_elapsed {
        *start = Instant::now();
    }
    has_elapsed
}
