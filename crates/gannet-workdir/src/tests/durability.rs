//! A record vouches only for a file that is on disk, and whose metadata reveals every write.

use gannet_platform::vfs::File;
use parking_lot::Mutex;

use super::*;
use crate::state::Variable;

/// The size and inode of a file. A commit flushes on another thread, so no thread-local value would do.
type FileId = (u64, u64);

static SYNCED_FILES: Mutex<Vec<FileId>> = Mutex::new(Vec::new());
static FAILING_FILES: Mutex<Vec<FileId>> = Mutex::new(Vec::new());

fn read_file_id(file: &File) -> io::Result<FileId> {
    file.read_stat().map(|stat| (stat.size, stat.inode))
}

pub(crate) fn record_sync(file: &File) -> io::Result<()> {
    let id = read_file_id(file)?;
    if FAILING_FILES.lock().contains(&id) {
        return Err(io::Error::other("input/output error"));
    }
    SYNCED_FILES.lock().push(id);
    Ok(())
}

impl Replica {
    fn get_file_id(&self, path: &str) -> FileId {
        read_file_id(&File::open(self.get_path(path)).unwrap()).unwrap()
    }

    /// Returns whether `action` flushes the file at `path`.
    fn is_synced_by<T>(&self, path: &str, action: impl FnOnce() -> T) -> bool {
        let (id, start) = (self.get_file_id(path), SYNCED_FILES.lock().len());
        action();
        SYNCED_FILES.lock()[start..].contains(&id)
    }

    /// Runs `action` while each flush of the file at `path` fails.
    #[cfg(target_os = "linux")]
    fn run_with_failing_sync<T>(&self, path: &str, action: impl FnOnce() -> T) -> T {
        let id = self.get_file_id(path);
        FAILING_FILES.lock().push(id);
        let value = action();
        FAILING_FILES.lock().retain(|other| *other != id);
        value
    }
}

#[test]
fn an_identical_copy_is_flushed_before_a_record_vouches_for_it() {
    let [left, right] = create_replicas();
    let content = generate_bytes(1, 70_001);
    left.write_file("photo", &content);
    right.pull(&left);
    right.write_file("photo", &content);
    assert!(right.is_synced_by("photo", || right.workdir.adopt_files().unwrap()));
    let replace_file = || {
        left.write_file("copy", &content);
        fs::rename(left.get_path("copy"), left.get_path("photo")).unwrap();
    };
    replace_file();
    assert!(left.is_synced_by("photo", || left.commit()));
    replace_file();
    assert!(left.is_synced_by("photo", || {
        left.workdir.list_changes(&Scope::all()).unwrap()
    }));
}

#[cfg(target_os = "linux")]
#[test]
fn damage_after_a_failed_flush_does_not_supersede_the_saved_version() {
    let [left, right] = create_replicas();
    let content = "a".repeat(70_003);
    left.write_file("photo", "first");
    converge(&left, &right);
    left.write_file("photo", &content);
    let report = left.run_with_failing_sync("photo", || left.commit());
    assert_eq!(report.written_count, 1);
    assert!(report.check().is_err());
    left.write_file("photo", "");
    converge(&left, &right);
    assert!(right.list_texts() == ["", &content]);
}

#[cfg(target_os = "linux")]
#[test]
fn intact_file_is_no_edit_after_a_failed_flush() {
    let [left, right] = create_replicas();
    left.write_file("notes", "a".repeat(70_007));
    left.run_with_failing_sync("notes", || {
        assert!(left.commit().check().is_err());
        right.pull_operations(&left);
        right.pull_content(&left);
        right.checkout();
        right.write_file("notes", "second");
        left.pull(&right);
        let report = left.commit();
        assert!(report.operation_ids.is_empty() && report.check().is_err());
    });
    assert_eq!(left.commit().operation_ids, []);
    converge(&left, &right);
    assert_eq!(left.list_texts(), ["second"]);
}

#[cfg(target_os = "linux")]
#[test]
fn compaction_keeps_the_blocks_of_a_file_that_cannot_be_flushed() {
    let [left, right] = create_replicas();
    left.write_file("photo", generate_bytes(1, 70_005));
    converge(&left, &right);
    // The second commit trusts metadata that was racy in the first.
    left.commit();
    let (byte_count, files) = (
        left.count_block_bytes(),
        left.get_repository().manage_files(),
    );
    let compact = || files.compact(&left.workdir, &EvictOptions::default());
    let _ = left.run_with_failing_sync("photo", compact);
    assert_eq!(left.count_block_bytes(), byte_count);
    left.commit();
    assert_eq!(compact().unwrap().file_count, 1);
}

#[cfg(target_os = "linux")]
#[test]
fn the_metadata_of_a_file_with_a_writer_is_never_trusted() {
    let [replica] = create_replicas();
    replica.write_file("grid", "sample");
    replica.commit();
    let writer = fs::File::options()
        .write(true)
        .open(replica.get_path("grid"));
    let writer = writer.unwrap();
    // Another modification time makes the file a candidate, and its metadata not racy.
    writer.set_modified(std::time::UNIX_EPOCH).unwrap();
    let is_trusted = || {
        replica.workdir.list_changes(&Scope::all()).unwrap();
        let record = replica.workdir.state.get_record("grid").unwrap().unwrap();
        record.stat
            == File::open(replica.get_path("grid"))
                .unwrap()
                .read_stat()
                .unwrap()
    };
    assert!(!is_trusted());
    drop(writer);
    // A child process of a concurrent test may hold the descriptor until it executes its program.
    assert!((0..10_000).any(|_| is_trusted()));
}

#[test]
fn the_first_commit_after_an_upgrade_reads_every_file() {
    let [replica] = create_replicas();
    replica.write_file("grid", "sample 1");
    replica.commit();
    replica.write_file("grid", "sample 2");
    // Release 0.3.0 left such a record after a store through a mapping.
    let state = &replica.workdir.state;
    let mut record = state.get_record("grid").unwrap().unwrap();
    record.stat = File::open(replica.get_path("grid"))
        .unwrap()
        .read_stat()
        .unwrap();
    let mut update = crate::state::StateUpdate::default();
    update.records.push((parse_path("grid"), Some(record)));
    update.variables.push((Variable::IsInitialized, None));
    state.apply(&update).unwrap();
    assert_eq!(replica.commit().written_count, 1);
}

#[test]
fn outdated_files_are_no_edits_after_the_records_are_lost() {
    let [left, right] = create_replicas();
    left.write_file("edited", "first");
    left.write_file("deleted", "text");
    converge(&left, &right);
    left.write_file("edited", "second");
    left.remove_file("deleted");
    right.pull(&left);
    let right = right.reopen(|path| {
        for suffix in ["", "-wal", "-shm"] {
            let _ = fs::remove_file(path.join(format!("files/.gannet/state.sqlite{suffix}")));
        }
    });
    assert_eq!(right.commit().operation_ids, []);
    converge(&left, &right);
    assert_eq!(right.list_texts(), ["second"]);
}
