//! SQLite databases with open connections.

use rusqlite::Connection;

use super::{filesystem::FileStat, *};

const JOURNAL_MODES: [&str; 4] = ["wal", "delete", "persist", "memory"];
pub(super) const NAME: &str = "points.gpkg";

pub(super) fn open_database(replica: &Replica, journal_mode: &str) -> Connection {
    let connection = Connection::open(replica.get_path(NAME)).unwrap();
    let sql = format!(
        "PRAGMA journal_mode = {journal_mode};
         CREATE TABLE IF NOT EXISTS points (author TEXT, note BLOB UNIQUE)"
    );
    connection.execute_batch(&sql).unwrap();
    connection
}

pub(super) fn insert_rows(connection: &Connection, author: &str, row_count: u32) {
    let sql = "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter LIMIT ?2)
               INSERT INTO points SELECT ?1, printf('%s %0100d', ?1, n) FROM counter";
    connection.execute(sql, (author, row_count)).unwrap();
}

/// Returns the row count of each author, as `a=1,b=2`, after an integrity check.
#[track_caller]
pub(super) fn summarize_rows(connection: &Connection) -> String {
    let query = |sql| connection.query_row(sql, [], |row| row.get::<_, String>(0));
    assert_eq!(query("PRAGMA integrity_check").unwrap(), "ok");
    query(
        "SELECT group_concat(author || '=' || n)
         FROM (SELECT author, count(*) AS n FROM points GROUP BY author ORDER BY author)",
    )
    .unwrap()
}

/// Returns the sorted summaries of all files, each of which must be a database.
#[track_caller]
pub(super) fn summarize_files(replica: &Replica) -> Vec<String> {
    let open = |path: String| Connection::open(replica.get_path(&path)).unwrap();
    let connections = replica.list_tree_paths().into_iter().map(open);
    let mut summaries: Vec<_> = connections.map(|c| summarize_rows(&c)).collect();
    summaries.sort();
    summaries
}

pub(super) fn create_shared_database(journal_mode: &str) -> [Replica; 2] {
    let [alice, bob] = create_replicas();
    insert_rows(&open_database(&alice, journal_mode), "base", 500);
    bob.pull(&alice);
    bob.checkout();
    [alice, bob]
}

#[track_caller]
pub(super) fn exchange(alice: &Replica, bob: &Replica) {
    bob.commit();
    for (target, source) in [(bob, alice), (alice, bob)] {
        target.pull(source);
        assert_eq!(target.checkout().blocked, []);
    }
}

#[test]
fn an_open_connection_sees_the_update_and_reading_is_no_edit() {
    for journal_mode in JOURNAL_MODES {
        let [alice, bob] = create_shared_database(journal_mode);
        let connections = [&alice, &bob].map(|replica| open_database(replica, journal_mode));
        assert_eq!(summarize_rows(&connections[1]), "base=500");
        insert_rows(&connections[0], "a", 3000);
        let changes = alice.workdir.list_changes(&Scope::all()).unwrap().changes;
        assert_eq!(changes.len(), 1, "{journal_mode}");
        exchange(&alice, &bob);
        assert_eq!(summarize_rows(&connections[1]), "a=3000,base=500");
        let sql = "DELETE FROM points WHERE rowid > 501; VACUUM";
        connections[1].execute_batch(sql).unwrap();
        insert_rows(&connections[1], "b", 2);
        exchange(&alice, &bob);
        assert_eq!(summarize_rows(&connections[0]), "a=1,b=2,base=500");
        for (replica, connection) in [&alice, &bob].into_iter().zip(connections) {
            let changes = replica.workdir.list_changes(&Scope::all()).unwrap().changes;
            assert_eq!(changes, [], "{journal_mode}");
            drop(connection);
            assert_eq!(replica.commit().operation_ids, [], "{journal_mode}");
            let repository = replica.get_repository();
            let entry = repository.get_tree().unwrap().get_file(&parse_path(NAME));
            let mut version = Vec::new();
            repository
                .manage_files()
                .write_content(&entry.unwrap().unwrap(), &mut version)
                .unwrap();
            assert!(replica.read_files()[NAME] == version, "{journal_mode}");
            for other_mode in ["wal", "delete"] {
                drop(open_database(replica, other_mode));
                assert_eq!(replica.commit().operation_ids, [], "{journal_mode}");
            }
            assert_eq!(replica.list_tree_paths(), [NAME]);
        }
    }
}

#[test]
fn a_closed_database_is_updated_in_place_to_identical_bytes() {
    for journal_mode in ["wal", "delete"] {
        let [alice, bob] = create_shared_database(journal_mode);
        let read_stat =
            |replica: &Replica| FileStat::read(&File::open(replica.get_path(NAME)).unwrap());
        let inode = read_stat(&bob).unwrap().inode;
        insert_rows(&open_database(&alice, journal_mode), "a", 10);
        converge(&bob, &alice);
        let [expected, actual] = [&alice, &bob].map(|replica| read_stat(replica).unwrap());
        assert_eq!((actual.inode, actual.mtime_ns), (inode, expected.mtime_ns));
    }
}

#[test]
fn concurrent_rows_are_kept_even_if_only_the_log_has_them() {
    for journal_mode in JOURNAL_MODES {
        let [alice, bob] = create_shared_database(journal_mode);
        let connections = [&alice, &bob].map(|replica| open_database(replica, journal_mode));
        insert_rows(&connections[0], "a", 10);
        insert_rows(&connections[1], "b", 3);
        bob.pull(&alice);
        assert_eq!(bob.checkout().blocked.len(), 1, "{journal_mode}");
        bob.commit();
        // The merge gives Bob's rows other row ids, so it waits for his connection.
        assert_eq!(bob.checkout().blocked.len(), 1, "{journal_mode}");
        drop(connections);
        exchange(&alice, &bob);
        for replica in [&alice, &bob] {
            assert_eq!(summarize_files(replica), ["a=10,b=3,base=500"]);
        }
    }
}

#[test]
fn an_open_transaction_is_not_committed_and_blocks_the_update() {
    for journal_mode in JOURNAL_MODES {
        let [alice, bob] = create_shared_database(journal_mode);
        let connection = open_database(&bob, journal_mode);
        // The small cache makes the transaction write pages before it commits.
        let sql = "PRAGMA cache_size = 5; BEGIN";
        connection.execute_batch(sql).unwrap();
        insert_rows(&connection, "b", 3000);
        assert_eq!(bob.commit().operation_ids, [], "{journal_mode}");
        insert_rows(&open_database(&alice, journal_mode), "a", 10);
        bob.pull(&alice);
        let reason = &bob.checkout().blocked[0].reason;
        assert_eq!(reason, "a transaction has the database locked");
        connection.execute_batch("ROLLBACK").unwrap();
        exchange(&alice, &bob);
        assert_eq!(summarize_files(&bob), ["a=10,base=500"]);
    }
}

#[test]
fn database_that_gives_a_key_to_another_row_waits_until_it_is_closed() {
    const SCHEMA: &str =
        "CREATE TABLE birds (fid INTEGER PRIMARY KEY AUTOINCREMENT, species, count)";
    const QUERY: &str = "SELECT species || count FROM birds WHERE fid = 1";
    let read_row = |connection: &Connection| -> String {
        connection.query_row(QUERY, [], |row| row.get(0)).unwrap()
    };
    // A new database is copied whole, and a new table is written as a patch.
    for (journal_mode, is_deleted) in [
        ("wal", true),
        ("wal", false),
        ("delete", true),
        ("delete", false),
    ] {
        let [alice, bob] = create_shared_database(journal_mode);
        let execute = |sql: &str| {
            open_database(&alice, journal_mode)
                .execute_batch(sql)
                .unwrap()
        };
        execute(&format!(
            "{SCHEMA}; INSERT INTO birds VALUES (NULL, 'tern', 3)"
        ));
        converge(&bob, &alice);
        let connection = open_database(&bob, journal_mode);
        execute("UPDATE birds SET count = 4");
        exchange(&alice, &bob);
        assert_eq!(read_row(&connection), "tern4");

        match is_deleted {
            true => alice.remove_file(NAME),
            false => execute("DROP TABLE birds"),
        }
        execute(&format!(
            "{SCHEMA}; INSERT INTO birds VALUES (NULL, 'skua', 8)"
        ));
        bob.pull(&alice);
        for _ in 0..2 {
            let reasons =
                Vec::from_iter(bob.checkout().blocked.into_iter().map(|file| file.reason));
            assert_eq!(reasons, ["a process has the database open"]);
            assert_eq!(read_row(&connection), "tern4");
        }
        drop(connection);
        exchange(&alice, &bob);
        assert_eq!(read_row(&open_database(&bob, journal_mode)), "skua8");
    }
}

#[test]
fn a_change_that_needs_a_rename_waits_until_the_database_is_closed() {
    let changes: [fn(&Replica); 4] = [
        |replica| replica.remove_file(NAME),
        |replica| replica.write_file(NAME, "no database"),
        |replica| replica.write_file(NAME, &replica.read_files()[NAME][..8192]),
        |replica| {
            let sql = "PRAGMA page_size = 1024; VACUUM";
            open_database(replica, "delete").execute_batch(sql).unwrap();
        },
    ];
    for change in changes {
        let [alice, bob] = create_shared_database("wal");
        let connection = open_database(&bob, "wal");
        change(&alice);
        bob.pull(&alice);
        let reason = &bob.checkout().blocked[0].reason;
        assert_eq!(reason, "a process has the database open");
        assert_eq!(summarize_rows(&connection), "base=500");
        drop(connection);
        converge(&bob, &alice);
    }
}

#[test]
fn side_files_are_not_checked_out_or_paired_with_a_new_database() {
    let [alice, bob] = create_replicas();
    let connection = open_database(&alice, "wal");
    insert_rows(&connection, "old", 100);
    let wal = fs::read(alice.get_path("points.gpkg-wal")).unwrap();
    insert_rows(&connection, "new", 1000);
    drop(connection);
    alice.write_file("travel-journal", "an ordinary file");
    let item = gannet::ApplyItem {
        path: parse_path("points.gpkg-wal"),
        source: gannet::FileSource::Bytes(wal.clone().into()),
    };
    alice
        .open_application_handle()
        .apply(vec![item], "")
        .unwrap();
    bob.write_file("points.gpkg-wal", wal);
    assert_eq!(bob.commit().operation_ids, []);
    bob.pull(&alice);
    assert_eq!(bob.checkout().blocked.len(), 1);
    assert!(!bob.get_path(NAME).exists());
    bob.remove_file("points.gpkg-wal");
    exchange(&alice, &bob);
    for replica in [&alice, &bob] {
        assert!(replica.read_files().keys().eq([NAME, "travel-journal"]));
        let summary = summarize_rows(&open_database(replica, "wal"));
        assert_eq!(summary, "new=1000,old=100");
    }
}

#[test]
fn no_crash_or_commit_during_an_update_loses_rows() {
    for journal_mode in ["wal", "delete"] {
        let run_case = |crash_index, insert_index| {
            let [alice, bob] = create_shared_database(journal_mode);
            insert_rows(&open_database(&alice, journal_mode), "a", 10);
            bob.pull(&alice);
            let connection = open_database(&bob, journal_mode);
            let visit = move |index| {
                if index == insert_index {
                    insert_rows(&connection, "b", 3);
                }
            };
            let point_count = run_with_faults(crash_index, visit, || bob.workdir.checkout(None));
            exchange(&alice, &bob);
            (point_count, summarize_files(&alice).join(" "))
        };
        for index in 0..run_case(usize::MAX, usize::MAX).0 {
            assert_eq!(run_case(index, usize::MAX).1, "a=10,base=500");
            let mut expected = vec!["a=10,b=3,base=500", "a=10,base=500 b=3,base=500"];
            for crash_index in [usize::MAX, index] {
                let summary = run_case(crash_index, index).1;
                assert!(expected.contains(&summary.as_str()), "{index}: {summary}");
                // After a crash, recovery may be unable to tell which version the rows were added to.
                expected.push("a=10,b=3,base=500 a=10,base=500");
            }
        }
    }
}

#[test]
fn edit_after_an_interrupted_update_is_committed_on_the_version_that_it_changed() {
    for (journal_mode, sql) in [("wal", ""), ("delete", ""), ("delete", "VACUUM")] {
        let run_case = |crash_index| {
            let [alice, bob] = create_shared_database(journal_mode);
            // This changes more than half of the pages.
            insert_rows(&open_database(&alice, journal_mode), "a", 600);
            bob.pull(&alice);
            let point_count = run_with_faults(crash_index, |_| {}, || bob.workdir.checkout(None));
            let connection = open_database(&bob, journal_mode);
            insert_rows(&connection, "b", 3);
            connection.execute_batch(sql).unwrap();
            drop(connection);
            exchange(&alice, &bob);
            assert_eq!(
                summarize_files(&alice),
                ["a=600,b=3,base=500"],
                "journal_mode {journal_mode}, sql {sql:?}, crash_index {crash_index}"
            );
            point_count
        };
        for crash_index in 0..run_case(usize::MAX) {
            run_case(crash_index);
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn an_embedding_application_keeps_its_locks() {
    use std::os::unix::fs::MetadataExt;
    let [alice, bob] = create_shared_database("wal");
    let inode = fs::metadata(alice.get_path(NAME)).unwrap().ino();
    // Unlike /proc/locks, these files do not change with the locks of other tests.
    let has_lock = || {
        let entries = fs::read_dir("/proc/self/fdinfo").unwrap().flatten();
        let mut texts = entries.filter_map(|entry| fs::read_to_string(entry.path()).ok());
        texts.any(|text| text.contains("POSIX") && text.contains(&format!(":{inode} ")))
    };
    let connection = open_database(&alice, "wal");
    insert_rows(&connection, "a", 10);
    exchange(&alice, &bob);
    insert_rows(&open_database(&bob, "wal"), "b", 10);
    exchange(&alice, &bob);
    alice.workdir.list_changes(&Scope::all()).unwrap();
    assert!(has_lock());
    drop(File::open(alice.get_path(NAME)));
    assert!(!has_lock());
}

#[test]
fn a_small_update_writes_only_its_pages() {
    for (journal_mode, auto_vacuum) in [
        ("wal", 0),
        ("wal", 1),
        ("wal", 2),
        ("persist", 0),
        ("persist", 1),
    ] {
        let [alice, bob] = create_replicas();
        let writer = open_database(&alice, journal_mode);
        (writer.execute_batch(&format!("PRAGMA auto_vacuum = {auto_vacuum}; VACUUM"))).unwrap();
        insert_rows(&writer, "base", 20_000);
        exchange(&alice, &bob);
        let reader = open_database(&bob, journal_mode);
        for round in 0..5 {
            insert_rows(&writer, &format!("a{round}"), 60);
            (writer.execute_batch(&format!("CREATE TABLE t{round} AS SELECT 7"))).unwrap();
            exchange(&alice, &bob);
            assert_eq!(summarize_rows(&reader), summarize_rows(&writer));
            let value = reader.query_row(&format!("SELECT * FROM t{round}"), [], |row| row.get(0));
            assert_eq!(value, Ok(7));
        }
        if journal_mode == "wal" {
            let [file_bytes, log_bytes] = [NAME.to_owned(), format!("{NAME}-wal")]
                .map(|name| bob.get_path(&name).metadata().unwrap().len());
            assert!(log_bytes < file_bytes / 10, "{auto_vacuum}: {log_bytes}");
        }
        drop((reader, writer));
        assert_eq!(bob.commit().operation_ids, []);
    }
}

#[test]
fn a_commit_after_the_inspection_invalidates_its_hashes() {
    for checkpoint in ["", "PRAGMA wal_checkpoint(TRUNCATE)"] {
        let [alice, bob] = create_replicas();
        let writer = open_database(&alice, "wal");
        insert_rows(&writer, "base", 5000);
        exchange(&alice, &bob);
        insert_rows(&writer, "z", 1);
        bob.pull(&alice);
        let connection = Rc::new(open_database(&bob, "wal"));
        // The log then has pages but no edit, so the inspection hashes the file.
        let sql = "UPDATE points SET author = 'temp' WHERE rowid = 1;
                   UPDATE points SET author = 'base' WHERE rowid = 1";
        connection.execute_batch(sql).unwrap();
        let sql = format!("UPDATE points SET author = 'edit' WHERE rowid = 2500; {checkpoint}");
        let editor = connection.clone();
        let edit = move |index| _ = (index == 0).then(|| editor.execute_batch(&sql).unwrap());
        run_with_faults(usize::MAX, edit, || bob.workdir.checkout(None));
        assert_eq!(summarize_rows(&connection), "base=4999,edit=1");
    }
}

#[test]
fn a_small_merge_writes_only_its_pages() {
    let [alice, bob] = create_replicas();
    let writer = open_database(&alice, "wal");
    let sql = "DROP TABLE points; CREATE TABLE points (id INTEGER PRIMARY KEY, author TEXT);
        WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter LIMIT 200000)
        INSERT INTO points SELECT n, 'base' FROM counter";
    writer.execute_batch(sql).unwrap();
    exchange(&alice, &bob);
    let connections = [writer, open_database(&bob, "wal")];
    for round in 1..=2 {
        for (index, (connection, author)) in connections.iter().zip(["a", "b"]).enumerate() {
            let sql = "UPDATE points SET author = ? WHERE id = ?";
            let id = index as i64 * 100_000 + round;
            connection.execute(sql, (author, id)).unwrap();
        }
        exchange(&alice, &bob);
        let expected = format!("a={round},b={round},base={}", 200_000 - 2 * round);
        for connection in &connections {
            assert_eq!(summarize_rows(connection), expected);
        }
    }
    let [file_bytes, log_bytes] = [NAME.to_owned(), format!("{NAME}-wal")]
        .map(|name| bob.get_path(&name).metadata().unwrap().len());
    assert!(log_bytes < file_bytes / 10, "{log_bytes}");
    drop(connections);
    assert_eq!(bob.commit().operation_ids, []);
}

#[test]
fn no_partial_merge_is_checked_out_while_content_is_arriving() {
    let [alice, bob, carol] = create_replicas();
    insert_rows(&open_database(&alice, "delete"), "base", 500);
    for (replica, author) in [(&bob, "b"), (&carol, "c")] {
        replica.pull(&alice);
        replica.checkout();
        insert_rows(&open_database(replica, "delete"), author, 1);
        replica.commit();
    }
    insert_rows(&open_database(&alice, "delete"), "a", 1);
    alice.commit();
    alice.pull_operations(&carol);
    alice.pull(&bob);
    let report = alice.workdir.checkout_with(None, false).unwrap();
    assert_eq!(report.written_count, 0);
    alice.checkout();
    assert_eq!(
        summarize_rows(&open_database(&alice, "delete")),
        "a=1,b=1,base=500"
    );
    alice.pull_content(&carol);
    alice.workdir.checkout_with(None, false).unwrap();
    assert_eq!(summarize_files(&alice), ["a=1,b=1,base=500,c=1"]);
}
