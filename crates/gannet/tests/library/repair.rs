//! Lost, stale and damaged indexes and histories.

use std::{fs, path::Path};

use gannet::VersionRef;

use crate::home::{Home, create_item, list_files};

/// Returns a home with enough files to have a tree index.
fn create_indexed_home() -> Home {
    let home = Home::init_repository();
    let items = (0..1000).map(|index| create_item(&format!("file-{index:04}"), index.to_string()));
    home.repository.apply(items.collect(), "").unwrap();
    assert_eq!(home.list_paths().len(), 1000);
    home
}

/// Replaces `pattern` in every file below `directory` whose name contains `name`.
fn corrupt_files(directory: &Path, name: &str, pattern: &[u8]) {
    let mut match_count = 0;
    for path in list_files(directory)
        .iter()
        .filter(|path| path.to_str().unwrap().replace('\\', "/").contains(name))
    {
        let mut bytes = fs::read(path).unwrap();
        while let Some(index) = bytes
            .windows(pattern.len())
            .position(|window| window == pattern)
        {
            bytes[index] ^= 1;
            match_count += 1;
        }
        fs::write(path, bytes).unwrap();
    }
    assert!(match_count > 0);
}

#[test]
fn index_that_is_ahead_of_a_restored_history_is_rebuilt() {
    let home = create_indexed_home();
    let mut backup = home.copy_home();
    let items = (0..500).map(|index| create_item(&format!("lost-{index}"), ""));
    home.repository.apply(items.collect(), "").unwrap();
    let tree = home.repository.get_tree().unwrap();
    let files = tree.list_files(None).unwrap();
    backup.reopen_after(|directory| {
        for path in list_files(&home.directory.path().join("repositories")) {
            fs::copy(
                &path,
                directory
                    .join("repositories")
                    .join(path.file_name().unwrap()),
            )
            .unwrap();
        }
    });
    assert_eq!(backup.list_paths().len(), 1000);
    assert!(
        !backup
            .repository
            .as_local()
            .is_cursor_valid(&tree.get_cursor().unwrap())
            .unwrap()
    );
    let versions: Vec<VersionRef> = files.iter().map(|entry| entry.base.versions[0]).collect();
    assert_eq!(
        backup
            .repository
            .as_local()
            .find_missing_versions(versions)
            .unwrap()
            .len(),
        500
    );
}

#[test]
fn lost_or_unreadable_index_is_rebuilt() {
    for replacement in [None, Some(vec![0x55; 20_000])] {
        let mut home = create_indexed_home();
        let name = format!("repositories/{}.tree", home.repository.get_id());
        home.reopen_after(|directory| {
            fs::remove_dir_all(directory.join("repositories")).unwrap();
            fs::create_dir(directory.join("repositories")).unwrap();
            replacement.inspect(|bytes| fs::write(directory.join(name), bytes).unwrap());
        });
        assert_eq!(home.list_paths().len(), 1000);
        home.write_file("file-0001", "next");
        assert_eq!(home.repository.get_status().unwrap().conflicts, []);
    }
}

#[test]
fn bit_rot_in_the_index_is_an_error_once_and_never_a_wrong_tree() {
    let mut home = create_indexed_home();
    let files = home
        .repository
        .get_tree()
        .unwrap()
        .list_files(None)
        .unwrap();
    let name = format!("repositories/{}.tree", home.repository.get_id());
    home.reopen_after(|directory| {
        // SQLite's own checksums cover the write-ahead log, but not the database file.
        let connection = rusqlite::Connection::open(directory.join(&name)).unwrap();
        connection
            .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")
            .unwrap();
        drop(connection);
        corrupt_files(directory, &name, &files[500].version.0[..8]);
    });
    assert!(
        home.repository
            .get_tree()
            .unwrap()
            .list_files(None)
            .unwrap_err()
            .is_damage()
    );
    assert_eq!(
        home.repository
            .get_tree()
            .unwrap()
            .list_files(None)
            .unwrap(),
        files
    );
}

#[test]
fn repair_drops_a_damaged_operation_and_a_peer_restores_it() {
    let mut home = create_indexed_home();
    // Only an operation that is not inside a batch ends in its own ciphertext.
    home.repository
        .apply(vec![create_item("last", "content".to_owned())], "")
        .unwrap();
    let peer = home.copy_home();
    assert_eq!(
        home.repository.get_device().verify().unwrap().errors,
        [""; 0]
    );
    let history = home.export_history();
    home.reopen_after(|directory| {
        corrupt_files(directory, "history.log", &history[history.len() - 16..])
    });
    let device = home.repository.get_device();
    assert_ne!(device.verify().unwrap().errors, [""; 0]);
    let report = device.repair().unwrap();
    assert!(
        report.has_only_lost_content && !report.repaired.is_empty() && report.needs_sync,
        "{report:?}"
    );
    assert_eq!(
        (report.errors.len(), device.count_lost_operations().unwrap()),
        (1, 1)
    );
    assert!(home.list_paths().len() < 1001);
    home.pull_from(&peer);
    assert_eq!(
        home.repository.get_device().verify().unwrap().errors,
        [""; 0]
    );
    assert_eq!(
        (home.export_history(), home.list_paths().len()),
        (history, 1001)
    );
}
