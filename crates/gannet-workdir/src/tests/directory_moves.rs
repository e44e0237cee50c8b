//! A received rename of a directory.

use std::os::unix::fs::{MetadataExt, PermissionsExt};

use super::*;

const NAMES: [&str; 3] = ["first/1", "first/2", "second/1"];

/// Returns the sender and a receiver that has received, and not checked out, the rename of `old` to `target`.
fn receive_rename(target: &str, prepare_receiver: impl FnOnce(&Replica, &Replica)) -> [Replica; 2] {
    let [left, right] = create_replicas();
    for name in NAMES {
        left.write_file(&format!("old/{name}"), name.repeat(1000));
    }
    converge(&left, &right);
    prepare_receiver(&left, &right);
    fs::create_dir_all(left.get_path(target).parent().unwrap()).unwrap();
    fs::rename(left.get_path("old"), left.get_path(target)).unwrap();
    right.pull(&left);
    [left, right]
}

/// Opens the directory `path`, so that no other can get its inode number.
fn open_directory(replica: &Replica, path: &str) -> File {
    File::open(replica.get_path(path)).unwrap()
}

fn is_at_path(directory: &File, replica: &Replica, path: &str) -> bool {
    fs::metadata(replica.get_path(path)).unwrap().ino() == directory.metadata().unwrap().ino()
}

#[test]
fn unmodified_directory_is_renamed_whole() {
    let [left, right] = receive_rename("archive/new", |_, _| {});
    let directory = open_directory(&right, "old");
    let report = right.checkout();
    assert_eq!((report.written_count, report.removed_count), (3, 3));
    assert!(is_at_path(&directory, &right, "archive/new"));
    converge(&left, &right);
}

#[test]
fn directory_with_an_edited_untracked_or_open_file_keeps_that_file() {
    for (path, is_written) in [
        ("old/first/1", true),
        ("old/first/untracked", true),
        ("old/first/1", false),
    ] {
        let [_left, right] = receive_rename("new", |_, _| {});
        let other_directory = open_directory(&right, "old/second");
        let mut file = (File::options()
            .append(true)
            .create(true)
            .open(right.get_path(path)))
        .unwrap();
        if is_written {
            file.write_all(b"edit").unwrap();
            drop(file);
        }
        right.checkout();
        assert!(right.get_path(path).exists(), "{path}");
        assert!(is_at_path(&other_directory, &right, "new/second"));
        assert_eq!(
            right.read_text("new/first/1").unwrap(),
            "first/1".repeat(1000)
        );
    }
}

#[test]
fn directory_that_leaves_a_private_one_stays_private() {
    let [left, right] = create_replicas();
    left.write_file("private/old/file", "text");
    left.write_file("private/other", "other");
    converge(&left, &right);
    fs::set_permissions(right.get_path("private"), fs::Permissions::from_mode(0o700)).unwrap();
    fs::rename(left.get_path("private/old"), left.get_path("new")).unwrap();
    converge(&left, &right);
    assert_eq!(
        fs::metadata(right.get_path("new/file")).unwrap().mode() & 0o077,
        0
    );
}

#[test]
fn stale_save_after_the_rename_keeps_the_unread_update() {
    let [left, right] = receive_rename("new", |left, right| {
        right.read_text("old/first/1");
        left.write_file("old/first/1", "update");
        right.pull(left);
        right.checkout();
    });
    let directory = open_directory(&right, "old");
    right.checkout();
    assert!(is_at_path(&directory, &right, "new"));
    right.write_file("saved", "stale");
    fs::rename(right.get_path("saved"), right.get_path("new/first/1")).unwrap();
    converge(&right, &left);
    let texts = left.list_texts();
    assert!(
        ["stale", "update"]
            .iter()
            .all(|text| texts.contains(&text.to_string()))
    );
}

#[test]
fn crash_at_any_point_of_the_rename_causes_no_operation() {
    for crash_index in 0.. {
        let [left, right] = receive_rename("new", |_, _| {});
        let point_count = run_with_faults(crash_index, |_| {}, || right.workdir.checkout(None));
        assert_eq!(right.commit().operation_ids, [], "crash at {crash_index}");
        converge(&left, &right);
        assert!(!right.get_path("old").exists());
        if point_count <= crash_index {
            break;
        }
    }
}

#[test]
fn edit_at_any_point_of_the_rename_survives() {
    for edit_index in 0.. {
        let [left, right] = receive_rename("new", |_, _| {});
        let paths = ["old/first/1", "new/first/1"].map(|path| right.get_path(path));
        let edit_file = move |index| {
            if index == edit_index {
                fs::write(paths.iter().find(|path| path.exists()).unwrap(), "edit").unwrap();
            }
        };
        if run_with_faults(usize::MAX, edit_file, || right.workdir.checkout(None)) <= edit_index {
            break;
        }
        converge(&right, &left);
        assert!(
            left.list_texts().contains(&"edit".to_owned()),
            "edit at {edit_index}"
        );
    }
}

#[test]
fn open_reader_and_hard_link_follow_the_rename() {
    let [left, right] = receive_rename("new", |_, right| {
        let outside_path = right.directory.path().join("link");
        fs::hard_link(right.get_path("old/first/2"), outside_path).unwrap();
        right.commit();
    });
    let directory = open_directory(&right, "old");
    let reader = File::open(right.get_path("old/first/1")).unwrap();
    right.checkout();
    assert!(is_at_path(&directory, &right, "new"));
    assert!(is_at_path(&reader, &right, "new/first/1"));
    assert_eq!(io::read_to_string(reader).unwrap(), "first/1".repeat(1000));
    assert_eq!(right.commit().operation_ids, []);
    fs::write(right.directory.path().join("link"), "edit").unwrap();
    converge(&right, &left);
    assert_eq!(left.read_text("new/first/2").unwrap(), "edit");
}

/// A connection finds its journal by the path that it was opened with.
#[cfg(target_os = "linux")]
#[test]
fn open_database_stays_until_it_is_closed() {
    for journal_mode in ["DELETE", "WAL"] {
        let open_database =
            |replica: &Replica, path| rusqlite::Connection::open(replica.get_path(path)).unwrap();
        let count_rows = |connection: &rusqlite::Connection| -> i64 {
            (connection.query_row("SELECT count(*) FROM nests", [], |row| row.get(0))).unwrap()
        };
        let [left, right] = receive_rename("new", |left, right| {
            let statements = format!(
                "PRAGMA journal_mode = {journal_mode}; CREATE TABLE nests (id); INSERT INTO nests VALUES (1)"
            );
            (open_database(left, "old/first/nests.db").execute_batch(&statements)).unwrap();
            converge(left, right);
        });
        let other_directory = open_directory(&right, "old/second");
        let connection = open_database(&right, "old/first/nests.db");
        assert_eq!(count_rows(&connection), 1);
        let report = right.checkout();
        let blocked = Vec::from_iter(report.blocked.iter().map(|file| file.path.as_str()));
        assert_eq!(blocked, ["old/first/nests.db"], "{journal_mode}");
        assert!(is_at_path(&other_directory, &right, "new/second"));
        assert_eq!(count_rows(&open_database(&right, "new/first/nests.db")), 1);
        (connection.execute_batch("INSERT INTO nests VALUES (2)")).unwrap();
        drop(connection);
        converge(&right, &left);
        assert_eq!(count_rows(&open_database(&left, "old/first/nests.db")), 2);
    }
}
