//! Databases beside writers that hold no lock, and after crashes.

#[cfg(target_os = "linux")]
use rusqlite::{Connection, OpenFlags};

use super::{databases::*, *};

/// Opens the database of `replica` through the SQLite VFS `vfs`, and executes `sql`.
#[cfg(target_os = "linux")]
fn open_with_vfs(replica: &Replica, vfs: &str, sql: &str) -> Connection {
    let path = replica.get_path(NAME);
    let connection = Connection::open_with_flags_and_vfs(path, OpenFlags::default(), vfs).unwrap();
    connection.execute_batch(sql).unwrap();
    connection
}

fn copy_database(source: &Replica, target: &Replica, suffixes: &[&str]) {
    for suffix in suffixes {
        let name = format!("{NAME}{suffix}");
        fs::write(
            target.get_path(&name),
            fs::read(source.get_path(&name)).unwrap(),
        )
        .unwrap();
    }
}

#[cfg(target_os = "linux")]
#[test]
fn transaction_without_locks_is_neither_rolled_back_nor_overwritten() {
    for journal_mode in ["delete", "truncate", "persist"] {
        // The larger transaction writes pages before it commits.
        for row_count in [1, 3000] {
            let [alice, bob] = create_shared_database("delete");
            insert_rows(&open_database(&alice, "delete"), "a", 10);
            bob.pull(&alice);
            let sql =
                format!("PRAGMA journal_mode = {journal_mode}; PRAGMA cache_size = 50; BEGIN");
            let connection = open_with_vfs(&bob, "unix-none", &sql);
            insert_rows(&connection, "b", row_count);
            bob.workdir.list_changes(&Scope::all()).unwrap();
            assert_eq!(bob.commit().operation_ids, []);
            assert_eq!(bob.checkout().blocked.len(), 1);
            insert_rows(&connection, "c", 1);
            connection.execute_batch("COMMIT").unwrap();
            drop(connection);
            exchange(&alice, &bob);
            assert_eq!(
                summarize_files(&alice),
                [format!("a=10,b={row_count},base=500,c=1")]
            );
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn log_whose_locks_were_released_is_committed_and_left_unchanged() {
    let [alice, bob] = create_shared_database("wal");
    let connection = open_database(&bob, "wal");
    insert_rows(&connection, "b", 3);
    (connection.execute_batch("PRAGMA cache_size = 5; BEGIN")).unwrap();
    insert_rows(&connection, "c", 3000);
    // Closing these descriptors releases the locks of the process.
    let files = bob.read_files();
    assert_eq!(files.len(), 3);
    alice.pull(&bob);
    alice.checkout();
    assert_eq!(summarize_files(&alice), ["b=3,base=500"]);
    insert_rows(&open_database(&alice, "wal"), "a", 10);
    bob.pull(&alice);
    assert_eq!(
        bob.checkout().blocked[0].reason,
        "a process has the database open"
    );
    assert!(bob.read_files() == files);
    connection.execute_batch("COMMIT").unwrap();
    assert_eq!(summarize_rows(&connection), "b=3,base=500,c=3000");
    drop(connection);
    exchange(&alice, &bob);
    assert_eq!(summarize_files(&alice), ["a=10,b=3,base=500,c=3000"]);
}

#[cfg(target_os = "linux")]
#[test]
fn database_in_exclusive_locking_mode_is_committed_while_it_is_open() {
    for journal_mode in ["wal", "delete", "truncate"] {
        let [alice, bob] = create_shared_database(journal_mode);
        let connection = Connection::open(bob.get_path(NAME)).unwrap();
        let sql = format!(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = {journal_mode}; PRAGMA cache_size = 5"
        );
        connection.execute_batch(&sql).unwrap();
        insert_rows(&connection, "b", 300);
        exchange(&alice, &bob);
        assert_eq!(
            summarize_files(&alice),
            ["b=300,base=500"],
            "{journal_mode}"
        );
        connection.execute_batch("BEGIN").unwrap();
        insert_rows(&connection, "c", 3000);
        assert_eq!(bob.commit().operation_ids, [], "{journal_mode}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn database_is_neither_committed_nor_updated_while_a_copy_overwrites_it() {
    for journal_mode in ["wal", "delete"] {
        let [alice, bob] = create_shared_database(journal_mode);
        let sql = "UPDATE points SET author = 'copy'";
        open_database(&alice, journal_mode)
            .execute_batch(sql)
            .unwrap();
        let bytes = fs::read(alice.get_path(NAME)).unwrap();
        bob.pull(&alice);
        let mut output = File::options()
            .write(true)
            .open(bob.get_path(NAME))
            .unwrap();
        assert_eq!(
            bob.checkout().blocked[0].reason,
            "a process has it open for writing"
        );
        let (head, tail) = bytes.split_at(5 * 4096);
        output.write_all(head).unwrap();
        assert_eq!(bob.commit().operation_ids, []);
        output.write_all(tail).unwrap();
        drop(output);
        exchange(&alice, &bob);
        assert_eq!(summarize_files(&bob), ["copy=500"]);
    }
}

#[test]
fn hot_journal_is_rolled_back_only_if_that_restores_the_recorded_version() {
    // Creating a table journals the first page, and the update does not.
    for sql in ["", "CREATE TABLE other (value);"] {
        for is_replaced in [false, true] {
            let [alice, bob] = create_shared_database("delete");
            let connection = open_database(&alice, "delete");
            let transaction = format!(
                "PRAGMA cache_size = 5; BEGIN; {sql} UPDATE points SET author = 'temp' WHERE rowid < 400"
            );
            connection.execute_batch(&transaction).unwrap();
            copy_database(&alice, &bob, &["", "-journal"]);
            connection
                .execute_batch("ROLLBACK; UPDATE points SET author = 'copy'")
                .unwrap();
            if is_replaced {
                copy_database(&alice, &bob, &[""]);
            }
            let journal = File::options()
                .write(true)
                .open(bob.get_path("points.gpkg-journal"));
            journal
                .unwrap()
                .set_modified(std::time::UNIX_EPOCH)
                .unwrap();
            let files = bob.read_files();
            let report = bob.commit();
            assert_eq!(report.operation_ids, []);
            assert_eq!(report.skipped.len(), usize::from(is_replaced));
            assert_eq!(bob.read_files() == files, is_replaced);
        }
    }
}

#[test]
fn shrinking_update_truncates_the_file_and_is_detected_after_a_crash() {
    for (journal_mode, auto_vacuum) in [("wal", 0), ("delete", 0), ("wal", 1), ("delete", 1)] {
        let run_case = |crash_index| {
            let [alice, bob] = create_replicas();
            let connection = open_database(&alice, journal_mode);
            (connection.execute_batch(&format!("PRAGMA auto_vacuum = {auto_vacuum}; VACUUM")))
                .unwrap();
            insert_rows(&connection, "base", 2000);
            exchange(&alice, &bob);
            (connection.execute_batch("DELETE FROM points WHERE rowid > 100; VACUUM")).unwrap();
            drop(connection);
            bob.pull(&alice);
            let point_count = run_with_faults(crash_index, |_| {}, || bob.workdir.checkout(None));
            if crash_index == usize::MAX {
                assert_eq!(bob.read_files()[NAME].len(), alice.read_files()[NAME].len());
            }
            // This changes a row that exists only once the update has committed.
            let connection = open_database(&bob, journal_mode);
            if summarize_rows(&connection) == "base=100" {
                (connection.execute_batch("UPDATE points SET author = 'b' WHERE rowid = 1"))
                    .unwrap();
                drop(connection);
                exchange(&alice, &bob);
                assert_eq!(summarize_files(&alice), ["b=1,base=99"], "{crash_index}");
                let tree = alice.get_repository().get_tree().unwrap();
                assert!(!tree.get_file(&parse_path(NAME)).unwrap().unwrap().is_view());
            }
            point_count
        };
        for crash_index in 0..run_case(usize::MAX) {
            run_case(crash_index);
        }
    }
}

#[test]
fn database_with_free_pages_and_incremental_vacuum_is_updated_while_it_is_open() {
    for journal_mode in ["wal", "delete"] {
        let [alice, bob] = create_shared_database(journal_mode);
        let [writer, reader] = [&alice, &bob].map(|replica| open_database(replica, journal_mode));
        (writer.execute_batch("PRAGMA auto_vacuum = INCREMENTAL; VACUUM")).unwrap();
        exchange(&alice, &bob);
        (writer.execute_batch("DELETE FROM points WHERE rowid > 100")).unwrap();
        exchange(&alice, &bob);
        assert_eq!(summarize_rows(&reader), "base=100");
        assert_eq!(bob.commit().operation_ids, []);
    }
}

#[test]
fn update_that_ends_full_auto_vacuum_keeps_the_free_pages() {
    for journal_mode in ["wal", "delete"] {
        for statement in ["auto_vacuum = INCREMENTAL", "auto_vacuum = NONE; VACUUM"] {
            let [alice, bob] = create_shared_database(journal_mode);
            let [writer, reader] =
                [&alice, &bob].map(|replica| open_database(replica, journal_mode));
            (writer.execute_batch("PRAGMA auto_vacuum = FULL; VACUUM")).unwrap();
            exchange(&alice, &bob);
            assert_eq!(summarize_rows(&reader), "base=500");
            let sql = format!("PRAGMA {statement}; DELETE FROM points WHERE rowid > 100");
            writer.execute_batch(&sql).unwrap();
            exchange(&alice, &bob);
            assert_eq!(summarize_rows(&reader), "base=100");
            let [expected, actual] = [&writer, &reader].map(|connection| {
                ["auto_vacuum", "freelist_count", "page_count"].map(|name| {
                    (connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0))).unwrap()
                })
            });
            assert!(
                expected[1] > 0 && actual == expected,
                "{actual:?}, {expected:?}"
            );
            assert_eq!(bob.commit().operation_ids, []);
            insert_rows(&reader, "bob", 10);
            let result: String =
                (reader.pragma_query_value(None, "integrity_check", |row| row.get(0))).unwrap();
            assert_eq!(result, "ok");
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn dotfile_lock_blocks_the_update_and_is_not_committed() {
    let [alice, bob] = create_shared_database("delete");
    insert_rows(&open_database(&alice, "delete"), "a", 10);
    bob.pull(&alice);
    let connection = open_with_vfs(&bob, "unix-dotfile", "BEGIN");
    assert_eq!(summarize_rows(&connection), "base=500");
    assert_eq!(bob.commit().operation_ids, []);
    assert_eq!(bob.checkout().blocked.len(), 1);
    connection.execute_batch("COMMIT").unwrap();
    exchange(&alice, &bob);
    assert_eq!(summarize_rows(&connection), "a=10,base=500");
}

#[test]
fn lock_file_counts_only_on_the_device_that_wrote_it() {
    let [alice, bob] = create_replicas();
    alice.write_file("Gemfile", "first");
    alice.write_file("Gemfile.lock", "lock");
    converge(&bob, &alice);
    alice.write_file("Gemfile", "second");
    converge(&bob, &alice);
    bob.write_file("Gemfile", "the third");
    alice.pull(&bob);
    assert_eq!(alice.checkout().blocked.len(), 1);
    assert_eq!(alice.read_files()["Gemfile"], b"second");
}

#[test]
fn recovery_does_not_take_a_missing_slot_for_a_committed_update() {
    let [alice, bob] = create_shared_database("delete");
    insert_rows(&open_database(&alice, "delete"), "a", 10);
    bob.pull(&alice);
    // The second fault point follows the journal.
    run_with_faults(1, |_| {}, || bob.workdir.checkout(None));
    fs::remove_file(bob.get_path(&find_slot_path(&bob))).unwrap();
    assert_eq!(bob.commit().operation_ids, []);
    exchange(&alice, &bob);
    assert_eq!(summarize_files(&bob), ["a=10,base=500"]);
}

#[test]
fn failed_opens_during_a_database_update_cause_no_operation() {
    for journal_mode in ["wal", "delete"] {
        let [alice, bob] = create_shared_database(journal_mode);
        for index in 0.. {
            insert_rows(
                &open_database(&alice, journal_mode),
                &format!("a{index}"),
                1,
            );
            bob.pull(&alice);
            let has_failed = io_errors::run_with_failing_opens(index..index + 1, || {
                let _ = bob.workdir.checkout(None);
            });
            assert_eq!(bob.commit().operation_ids, [], "{journal_mode}, {index}");
            exchange(&alice, &bob);
            assert_eq!(summarize_files(&bob), summarize_files(&alice));
            if !has_failed {
                break;
            }
        }
    }
}

#[test]
fn source_file_has_the_rows_of_the_log_and_keeps_the_locks_of_its_process() {
    let [alice, bob] = create_shared_database("wal");
    let connection = open_database(&alice, "wal");
    insert_rows(&connection, "a", 3000);
    let item = gannet::ApplyItem {
        path: parse_path("backup.db"),
        source: gannet::FileSource::File(alice.get_path(NAME)),
    };
    alice
        .open_application_handle()
        .apply(vec![item], "")
        .unwrap();
    bob.pull(&alice);
    bob.checkout();
    assert_eq!(summarize_files(&bob), ["a=3000,base=500"; 2]);
    let source = SourceFile::open(&alice.get_path(NAME)).unwrap();
    // SQLite's shared lock starts at this offset.
    assert_ne!(source.get_file().is_byte_locked((1 << 30) + 2), Some(false));
}

#[test]
fn source_file_with_an_unfinished_transaction_is_refused() {
    let [alice, _] = create_shared_database("delete");
    let connection = open_database(&alice, "delete");
    connection
        .execute_batch("PRAGMA cache_size = 5; BEGIN")
        .unwrap();
    insert_rows(&connection, "a", 3000);
    let source = SourceFile::open(&alice.get_path(NAME)).unwrap();
    let read_length = || source.read_content(|input| input.read_to_end(&mut Vec::new()).unwrap());
    assert_eq!(read_length().unwrap_err().kind(), io::ErrorKind::WouldBlock);
    connection.execute_batch("COMMIT").unwrap();
    assert_eq!(
        read_length().unwrap() as u64,
        alice.get_path(NAME).metadata().unwrap().len()
    );
}
