//! File system notifications for the working directories and the device home.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use gannet_platform::DirectoryWatcher;
use notify::{Config, Event, EventKindMask, RecursiveMode, Watcher as _};
use same_file::Handle;

use super::{debounce::ChangeKind, events::list_changes};

/// A notification from the operating system.
#[derive(Debug)]
pub(super) enum WatchEvent {
    /// Something happened to this absolute path.
    Changed(PathBuf, ChangeKind),
    /// Events were dropped.
    Overflow,
    /// A directory, at this path if it is known, could not be watched.
    Failed(Option<PathBuf>),
}

/// Watches directory trees. They share one instance, since the kernel allows a user only a few.
pub(super) struct Watcher {
    /// It is created on first use, which fails when the user has too many already.
    watcher: Option<DirectoryWatcher>,
    handle_event: Arc<dyn Fn(WatchEvent) + Send + Sync>,
    roots: HashMap<PathBuf, DirectoryIdentity>,
}

impl Watcher {
    pub(super) fn new(handle_event: impl Fn(WatchEvent) + Send + Sync + 'static) -> Self {
        Self {
            watcher: None,
            handle_event: Arc::new(handle_event),
            roots: HashMap::new(),
        }
    }

    /// Makes sure that the directory now at `root` is watched. Returns whether the watch is new, in
    /// which case earlier changes were missed.
    pub(super) fn ensure_watched(&mut self, root: &Path) -> notify::Result<bool> {
        let identity = get_directory_identity(root);
        if identity
            .as_ref()
            .is_ok_and(|identity| self.roots.get(root) == Some(identity))
        {
            return Ok(false);
        }
        self.unwatch(root);
        let watcher = match &mut self.watcher {
            Some(watcher) => watcher,
            None => self
                .watcher
                .insert(start_watcher(self.handle_event.clone())?),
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

    pub(super) fn unwatch(&mut self, root: &Path) {
        if let Some((_, watcher)) = self.roots.remove(root).zip(self.watcher.as_mut()) {
            // This fails if the watch ended with its directory.
            let _ = watcher.unwatch(root);
            // Nested working directories share its watches, and get new ones.
            self.roots.retain(|other, _| !other.starts_with(root));
        }
    }
}

fn start_watcher(
    handle_event: Arc<dyn Fn(WatchEvent) + Send + Sync>,
) -> notify::Result<DirectoryWatcher> {
    let config = Config::default()
        .with_follow_symlinks(false)
        .with_event_kinds(EventKindMask::CORE | EventKindMask::ACCESS_CLOSE);
    let forward_event = move |result: notify::Result<Event>| match result {
        Ok(event) if event.need_rescan() => handle_event(WatchEvent::Overflow),
        Ok(event) => (list_changes(event).into_iter())
            .for_each(|(path, kind)| handle_event(WatchEvent::Changed(path, kind))),
        Err(error) => handle_event(WatchEvent::Failed(error.paths.into_iter().next())),
    };
    DirectoryWatcher::new(forward_event, config)
}

/// Changes when a directory is replaced, mounted over or unmounted. It holds no open descriptor,
/// which would keep the user from unmounting the drive.
type DirectoryIdentity = u64;

fn get_directory_identity(path: &Path) -> io::Result<DirectoryIdentity> {
    let mut hasher = DefaultHasher::new();
    Handle::from_path(path)?.hash(&mut hasher);
    Ok(hasher.finish())
}
