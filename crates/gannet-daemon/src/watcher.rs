//! File system notifications for the working directories and the device home.

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use gannet_platform::DirectoryWatcher;
use notify::{Config, Event, EventKindMask, RecursiveMode, Watcher as _};
use parking_lot::Mutex;
use same_file::Handle;

use super::{debounce::ChangeKind, events::list_changes};

/// The least time between two renewals of one watch for directories that could not be watched.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

/// A notification from the operating system.
#[derive(Debug)]
pub(super) enum WatchEvent {
    /// Something happened to this absolute path.
    Changed(PathBuf, ChangeKind),
    /// The same for a side file's name beside a file that has the size of a database.
    SideFileChanged(PathBuf, ChangeKind),
    /// Events were dropped, or an unknown directory could not be watched.
    Overflow,
    /// The watch of the directory at this path ended with its file system.
    Unmounted(PathBuf),
}

/// Watches directory trees. They share one instance, since the kernel allows a user only a few.
pub(super) struct Watcher {
    /// It is created on first use, which fails when the user has too many already.
    watcher: Option<DirectoryWatcher>,
    handle_event: Arc<dyn Fn(WatchEvent) + Send + Sync>,
    roots: HashMap<PathBuf, DirectoryIdentity>,
    /// The directories below `roots` that could not be watched.
    failed_paths: Arc<Mutex<BTreeSet<PathBuf>>>,
    /// When the watch of each root was last renewed for one of `failed_paths`.
    renewal_times: HashMap<PathBuf, Instant>,
    mounts: Vec<(PathBuf, String)>,
}

impl Watcher {
    pub(super) fn new(handle_event: impl Fn(WatchEvent) + Send + Sync + 'static) -> Self {
        Self {
            watcher: None,
            handle_event: Arc::new(handle_event),
            roots: HashMap::new(),
            failed_paths: Arc::default(),
            renewal_times: HashMap::new(),
            mounts: Vec::new(),
        }
    }

    /// Reads the mount table for the following calls of [`Self::ensure_watched`]. A mount sends no event.
    pub(super) fn read_mounts(&mut self) {
        if let Ok(mounts) = gannet_platform::list_mounts() {
            self.mounts = mounts;
        }
    }

    /// Returns whether a directory below `root` that could not be watched is worth another attempt.
    /// One that is still unreadable, such as `lost+found`, would only fail again.
    fn take_renewal(&mut self, root: &Path) -> bool {
        self.renewal_times
            .retain(|_, time| time.elapsed() < MIN_RENEWAL_INTERVAL);
        let mut paths = self.failed_paths.lock().clone().into_iter();
        let is_due = !self.renewal_times.contains_key(root)
            && paths.any(|path| {
                path.starts_with(root)
                    && (fs::read_dir(path).err())
                        .is_none_or(|error| error.kind() == io::ErrorKind::NotFound)
            });
        self.renewal_times
            .extend(is_due.then(|| (root.to_owned(), Instant::now())));
        is_due
    }

    /// Makes sure that the directory now at `root` is watched. Returns whether the watch is new, in
    /// which case earlier changes were missed.
    pub(super) fn ensure_watched(&mut self, root: &Path) -> notify::Result<bool> {
        let identity = get_directory_identity(root, &self.mounts);
        if identity
            .as_ref()
            .is_ok_and(|identity| self.roots.get(root) == Some(identity))
            && !self.take_renewal(root)
        {
            return Ok(false);
        }
        self.unwatch(root);
        let watcher = match &mut self.watcher {
            Some(watcher) => watcher,
            None => self.watcher.insert(start_watcher(
                self.handle_event.clone(),
                self.failed_paths.clone(),
            )?),
        };
        self.roots.insert(root.to_owned(), identity?);
        watcher
            .watch(root, RecursiveMode::Recursive)
            .inspect_err(|_| self.unwatch(root))?;
        // Each write of a checkout there would wake the watcher. Only inotify has a watch per directory.
        if let Some(watcher) = self
            .watcher
            .as_mut()
            .filter(|_| gannet_platform::HAS_CLOSE_EVENTS)
        {
            let _ = watcher.unwatch(&root.join(gannet::STATE_DIRECTORY_NAME));
        }
        Ok(true)
    }

    /// Handles `event` like one from the operating system.
    pub(super) fn report_event(&self, event: WatchEvent) {
        (self.handle_event)(event);
    }

    pub(super) fn is_watched(&self, root: &Path) -> bool {
        self.roots.contains_key(root)
    }

    pub(super) fn unwatch(&mut self, root: &Path) {
        if let Some((_, watcher)) = self.roots.remove(root).zip(self.watcher.as_mut()) {
            // This fails if the watch ended with its directory.
            let _ = watcher.unwatch(root);
            // Nested working directories share its watches, and get new ones.
            self.roots.retain(|other, _| !other.starts_with(root));
            (self.failed_paths.lock()).retain(|path| !path.starts_with(root));
        }
    }
}

fn start_watcher(
    handle_event: Arc<dyn Fn(WatchEvent) + Send + Sync>,
    failed_paths: Arc<Mutex<BTreeSet<PathBuf>>>,
) -> notify::Result<DirectoryWatcher> {
    let config = Config::default()
        .with_follow_symlinks(false)
        .with_event_kinds(EventKindMask::CORE | EventKindMask::ACCESS_CLOSE);
    let forward_event = move |result: notify::Result<Event>| match result {
        Ok(event) if event.need_rescan() => handle_event(WatchEvent::Overflow),
        // The next mount may reuse the ids of this one before the mount table is read.
        // inotify calls it "unmount", and FSEvents "mount".
        Ok(event)
            if event.kind.is_remove() && matches!(event.info(), Some("unmount" | "mount")) =>
        {
            (event.paths.into_iter()).for_each(|path| handle_event(WatchEvent::Unmounted(path)))
        }
        Ok(event) => list_changes(event).into_iter().for_each(&*handle_event),
        Err(error) if error.paths.is_empty() => handle_event(WatchEvent::Overflow),
        Err(error) => failed_paths.lock().extend(error.paths),
    };
    DirectoryWatcher::new(forward_event, config)
}

/// Changes when a directory is replaced, or a file system is mounted or unmounted at or below it. It holds
/// no open descriptor, which would keep the user from unmounting the drive.
type DirectoryIdentity = u64;

fn get_directory_identity(
    path: &Path,
    mounts: &[(PathBuf, String)],
) -> io::Result<DirectoryIdentity> {
    let mut hasher = DefaultHasher::new();
    Handle::from_path(path)?.hash(&mut hasher);
    let inner_mounts = mounts.iter().filter(|(point, _)| point.starts_with(path));
    inner_mounts.for_each(|mount| mount.hash(&mut hasher));
    Ok(hasher.finish())
}
