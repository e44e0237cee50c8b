//! A database and its side files are one unit, with the `sqlite3` and `sqlcipher` programs as applications.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    path::Path,
    process::{Child, Command, Stdio},
};

use crate::harness::*;

const KEY: &str = "PRAGMA key = 'test';";
const PLAINTEXT_HEADER_KEY: &str = "PRAGMA key = 'test'; PRAGMA cipher_plaintext_header_size = 32;
    PRAGMA cipher_salt = \"x'01010101010101010101010101010101'\";";
const UNFINISHED_UPDATE: &str =
    "PRAGMA cache_size = 5; BEGIN; UPDATE t SET value = hex(randomblob(100));";

/// A shell with an open database. Dropping it kills the process.
struct Application(Child);

impl Application {
    /// Starts `sqlite3`, or with a `key` statement `sqlcipher`.
    fn open(path: &Path, key: &str) -> Self {
        let mut command = Command::new(if key.is_empty() {
            "sqlite3"
        } else {
            "sqlcipher"
        });
        command
            .arg("-bail")
            .arg(path)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut application = Self(spawn_child(&mut command).unwrap());
        application.run_sql(key);
        application
    }

    /// Returns the last line of the output of `sql`.
    fn run_sql(&mut self, sql: &str) -> String {
        writeln!(self.0.stdin.as_ref().unwrap(), "{sql}\n.print done").unwrap();
        let mut lines = BufReader::new(self.0.stdout.as_mut().unwrap()).lines();
        let lines = std::iter::from_fn(|| Some(lines.next().expect(sql).unwrap()));
        lines
            .take_while(|line| line != "done")
            .last()
            .unwrap_or_default()
    }

    fn insert_rows(&mut self, row_count: u32) {
        self.run_sql(&format!(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {row_count})
             INSERT INTO t SELECT hex(randomblob(100)) FROM n;"
        ));
    }

    fn close(mut self) {
        drop(self.0.stdin.take());
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Application {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn create_database(path: &Path, key: &str, journal_mode: &str, row_count: u32) {
    let mut application = Application::open(path, key);
    application.run_sql(&format!(
        "PRAGMA journal_mode = {journal_mode}; CREATE TABLE t (value);"
    ));
    application.insert_rows(row_count);
    application.close();
}

#[track_caller]
fn assert_row_count(device: &Device, name: &str, key: &str, expected: u32) {
    let mut application = Application::open(&device.directory.join(name), key);
    assert_eq!(application.run_sql("PRAGMA integrity_check;"), "ok");
    assert_eq!(
        application.run_sql("SELECT count(*) FROM t;"),
        expected.to_string(),
        "{name}"
    );
    application.close();
}

/// Syncs `devices`, and asserts that the first keeps every file as it is and reports `names`.
#[track_caller]
fn assert_left_alone(devices: [&Device; 2], names: &[&str]) {
    let files = devices[0].read_files();
    for device in devices {
        device.run(&["sync"]);
    }
    let actual = devices[0].read_files();
    assert!(actual.keys().eq(files.keys()));
    assert!(
        files
            .iter()
            .all(|(path, bytes)| path.ends_with("-shm") || actual[path] == *bytes)
    );
    let status = devices[0].get_status();
    let skipped = status["skipped"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(skipped.map(|file| file["path"].as_str().unwrap())),
        names
    );
    assert_eq!(status["verdict"], "needs_attention");
}

fn run_with_team(program: &str, run: impl FnOnce(&Environment, &Device, &Device)) {
    if check_prerequisite(&[program, "-version"]).is_some() {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let [alice, bob] = &environment.create_team(&relay, ["alice", "bob"]);
        run(&environment, alice, bob);
    }
}

#[test]
#[cfg_attr(windows, ignore = "Windows does not rename a database that is open")]
fn renaming_an_open_database_loses_no_row_and_reports_its_log() {
    run_with_team("sqlite3", |_, alice, bob| {
        let [old_path, new_path] = ["a.db", "b.db"].map(|name| alice.directory.join(name));
        create_database(&old_path, "", "wal", 100);
        let mut application = Application::open(&old_path, "");
        application.insert_rows(9);
        sync_all(&[alice, bob]);
        fs::rename(&old_path, &new_path).unwrap();
        application.insert_rows(1);
        let _ = [alice, bob].map(|device| device.run(&["sync"]));
        assert!(bob.read_files().keys().eq(["a.db"]));
        assert_row_count(bob, "a.db", "", 109);
        assert_left_alone([alice, bob], &["a.db", "b.db"]);
        drop(application);
        assert_left_alone([alice, bob], &["a.db", "b.db"]);
        assert!(bob.read_files().keys().eq(["a.db"]));
        assert_row_count(bob, "a.db", "", 109);
        fs::rename(&new_path, &old_path).unwrap();
        sync_all(&[alice, bob]);
        assert_row_count(bob, "a.db", "", 110);
    });
}

#[test]
#[cfg_attr(windows, ignore = "Windows does not replace a database that is open")]
fn database_is_never_paired_with_the_log_of_the_file_that_it_replaced() {
    run_with_team("sqlite3", |environment, alice, bob| {
        let mut applications = Vec::new();
        let names = Vec::from_iter((0..24).map(|case| format!("{case:02}.db")));
        let get_path = |name| alice.directory.join(name);
        names
            .iter()
            .for_each(|name| create_database(&get_path(name), "", "wal", 500));
        sync_all(&[alice, bob]);
        for is_log_seen in [true, false] {
            for name in names.iter().skip(usize::from(is_log_seen)).step_by(2) {
                let mut application = Application::open(&get_path(name), "");
                application.insert_rows(200);
                applications.push((name, application));
            }
            if is_log_seen {
                sync_all(&[alice, bob]);
            }
        }
        applications.sort_by_key(|(name, _)| *name);
        let mut open_applications = Vec::new();
        for (case, (name, application)) in applications.into_iter().enumerate() {
            let source_path = environment.get_path(name);
            create_database(&source_path, "", "wal", [3000, 500, 50][case / 8]);
            let (is_killed, is_renamed) = (case & 2 == 0, case & 4 == 0);
            let mut application = (!is_killed).then_some(application);
            if is_renamed {
                fs::rename(&source_path, get_path(name)).unwrap();
                // The log is now newer than the file.
                application
                    .iter_mut()
                    .for_each(|application| application.insert_rows(1));
            } else {
                fs::copy(&source_path, get_path(name)).unwrap();
            }
            open_applications.extend(application);
        }
        let names = Vec::from_iter(names.iter().map(String::as_str));
        assert_left_alone([alice, bob], &names);
        drop(open_applications);
        assert_left_alone([alice, bob], &names);
        for (case, name) in names.iter().enumerate() {
            assert_row_count(bob, name, "", [500, 700][case % 2]);
            alice.remove_file(&format!("{name}-wal"));
        }
        sync_all(&[alice, bob]);
        for (case, name) in names.iter().enumerate() {
            assert_row_count(bob, name, "", [3000, 500, 50][case / 8]);
        }
    });
}

#[test]
fn database_is_rolled_back_only_with_its_own_journal() {
    run_with_team("sqlite3", |environment, alice, bob| {
        for name in ["own.db", "replaced.db"] {
            let path = alice.directory.join(name);
            create_database(&path, "", "delete", 500);
            Application::open(&path, "").run_sql(UNFINISHED_UPDATE);
        }
        sync_all(&[bob]);
        create_database(&environment.get_path("other.db"), "", "delete", 3000);
        fs::copy(
            environment.get_path("other.db"),
            alice.directory.join("replaced.db"),
        )
        .unwrap();
        alice.run_ok(&["commit"]);
        assert_left_alone([alice, bob], &["replaced.db"]);
        assert_row_count(bob, "own.db", "", 500);
    });
}

#[test]
fn checkpoints_of_an_open_database_keep_its_log_paired() {
    run_with_team("sqlite3", |_, alice, bob| {
        let path = alice.directory.join("a.db");
        create_database(&path, "", "wal", 500);
        let [mut writer, mut reader] = [(); 2].map(|()| Application::open(&path, ""));
        let steps = ["PASSIVE", "RESTART", "TRUNCATE"]
            .into_iter()
            .flat_map(|mode| [(mode, true), (mode, false)]);
        for (index, (mode, has_reader)) in steps.enumerate() {
            writer.insert_rows(50);
            alice.commit();
            reader.run_sql("BEGIN; SELECT count(*) FROM t;");
            writer.insert_rows(50);
            if !has_reader {
                reader.run_sql("COMMIT; BEGIN;");
            }
            writer.run_sql(&format!("PRAGMA wal_checkpoint({mode});"));
            reader.run_sql("COMMIT;");
            sync_all(&[alice, bob]);
            assert_row_count(bob, "a.db", "", 600 + 100 * index as u32);
        }
    });
}

#[test]
fn database_that_grows_in_chunks_keeps_its_log_paired() {
    run_with_team("sqlite3", |_, alice, bob| {
        let path = alice.directory.join("a.db");
        create_database(&path, "", "wal", 1);
        let mut application = Application::open(&path, "");
        application.run_sql(".filectrl chunk_size 1048576");
        application.insert_rows(500);
        application.run_sql("PRAGMA wal_checkpoint; DELETE FROM t WHERE rowid = 1;");
        sync_all(&[alice, bob]);
        assert_row_count(bob, "a.db", "", 500);
    });
}

#[test]
fn encrypted_database_with_a_side_file_is_neither_committed_nor_replaced() {
    let cases = [(KEY, "wal"), (KEY, "delete"), (PLAINTEXT_HEADER_KEY, "wal")];
    for (key, journal_mode) in cases {
        run_with_team("sqlcipher", |_, alice, bob| {
            let [alice_path, bob_path] = [alice, bob].map(|device| device.directory.join("a.db"));
            create_database(&alice_path, key, journal_mode, 500);
            sync_all(&[alice, bob]);
            let mut application = Application::open(&bob_path, key);
            application.insert_rows(20);
            application.run_sql(UNFINISHED_UPDATE);
            assert_left_alone([bob, alice], &["a.db"]);
            drop(application);
            let mut application = Application::open(&alice_path, key);
            application.insert_rows(300);
            application.close();
            alice.run_ok(&["sync"]);
            assert_left_alone([bob, alice], &["a.db"]);
            assert_row_count(alice, "a.db", key, 800);
            // Its application recovers it, and the two versions are then in conflict.
            assert_row_count(bob, "a.db", key, 520);
            sync_all(&[bob, alice]);
            assert_eq!(alice.read_files().len(), 2);
        });
    }
}
