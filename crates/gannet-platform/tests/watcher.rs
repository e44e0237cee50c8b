//! What the daemon relies on in [`DirectoryWatcher`].

#![cfg(feature = "watcher")]

use std::{fs, path::Path, sync::mpsc, time::Duration};

use gannet_platform::{DirectoryWatcher, read_path_metadata};
use notify::{Config, Event, RecursiveMode, Watcher};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Watches `root`. Like the daemon's handler, this one reads metadata.
fn start_watcher(root: &Path) -> (DirectoryWatcher, mpsc::Receiver<Event>) {
    let (sender, receiver) = mpsc::channel();
    let handle_event = move |event: notify::Result<Event>| {
        let event = event.unwrap();
        (event.paths.iter()).for_each(|path| _ = read_path_metadata(path));
        let _ = sender.send(event);
    };
    let mut watcher = DirectoryWatcher::new(handle_event, Config::default()).unwrap();
    watcher.watch(root, RecursiveMode::Recursive).unwrap();
    (watcher, receiver)
}

#[test]
fn each_change_is_reported_with_its_path_until_the_watch_ends() {
    let parent = tempfile::tempdir().unwrap();
    let root = parent.path().join("root");
    fs::create_dir(&root).unwrap();
    let (mut watcher, events) = start_watcher(&root);
    let wait_for_event = |path: &Path, has_kind: fn(&notify::EventKind) -> bool| loop {
        let event = events.recv_timeout(TIMEOUT).unwrap();
        if event.paths == [path] && has_kind(&event.kind) {
            break;
        }
    };
    let [old_path, new_path] = ["old é", "new"].map(|name| root.join(name));
    fs::write(&old_path, "text").unwrap();
    wait_for_event(&old_path, notify::EventKind::is_create);
    wait_for_event(&old_path, notify::EventKind::is_modify);
    fs::rename(&old_path, &new_path).unwrap();
    wait_for_event(&new_path, |kind| !kind.is_remove());
    fs::remove_file(&new_path).unwrap();
    wait_for_event(&new_path, notify::EventKind::is_remove);

    watcher.unwatch(&root).unwrap();
    fs::remove_dir_all(&root).unwrap();
    assert!(watcher.watch(&root, RecursiveMode::Recursive).is_err());
    drop(watcher);
    assert!(!events.iter().any(|event| event.kind.is_remove()));
}

/// SQLite rolls back a journal that still exists after its deletion has succeeded.
#[test]
fn watcher_keeps_no_deleted_file() {
    let root = tempfile::tempdir().unwrap();
    let _watcher = start_watcher(root.path());
    let path = root.path().join("points.db-journal");
    for index in 0..2000 {
        fs::write(&path, "pages").unwrap();
        fs::remove_file(&path).unwrap();
        let result = read_path_metadata(&path).map_err(|error| error.kind());
        assert_eq!(result, Err(std::io::ErrorKind::NotFound), "journal {index}");
    }
}
