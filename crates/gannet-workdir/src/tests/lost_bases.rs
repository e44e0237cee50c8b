//! Restoring a home or a directory is no edit, and loses none.

use super::*;

const TABLE: &str = "id,observer\n1,base\n2,base\n";

impl Replica {
    fn commit_with_policy(&self, lost_base_policy: LostBasePolicy) -> CommitReport {
        let options = CommitOptions {
            is_before_sync: true,
            lost_base_policy,
            ..CommitOptions::default()
        };
        self.workdir.commit(&options).unwrap()
    }

    /// Returns the device, and a backup of its `directory_name`.
    fn create_backup(self, directory_name: &str) -> (Self, Files) {
        let mut backup = Files::new();
        let replica = self.reopen(|path| backup = read_directory(&path.join(directory_name)));
        (replica, backup)
    }

    fn restore_backup(self, directory_name: &str, backup: &Files) -> Self {
        self.reopen(|path| replace_directory(&path.join(directory_name), backup))
    }
}

#[test]
fn merged_file_keeps_the_rows_of_its_lost_member() {
    let [local, remote] = create_replicas();
    local.write_file("counts.csv", TABLE);
    converge(&local, &remote);
    remote.write_file("counts.csv", format!("{TABLE}3,remote\n"));
    local.pull(&remote);
    let (local, backup) = local.create_backup("home");
    local.write_file("counts.csv", format!("{TABLE}4,local\n"));
    local.commit();
    local.checkout();
    let expected = local.read_text("counts.csv").unwrap();
    assert!(expected.contains("3,remote") && expected.contains("4,local"));
    let local = local.restore_backup("home", &backup);
    assert_eq!(local.checkout().blocked.len(), 1);
    local.commit_with_policy(LostBasePolicy::CommitAll);
    converge(&local, &remote);
    assert_eq!(remote.list_texts(), [expected]);
}

#[test]
fn version_that_returns_after_the_tree_was_read_is_still_lost_for_its_checkout() {
    // With an unrelated operation first, the returned history differs from the one that covered the records.
    for has_other_operation in [false, true] {
        let [local, remote] = create_replicas();
        local.write_file("edited", "first");
        converge(&local, &remote);
        let (local, backup) = local.create_backup("home");
        local.write_file("edited", "second");
        local.write_file("new", "text");
        converge(&local, &remote);
        let local = local.restore_backup("home", &backup);
        if has_other_operation {
            local.write_file("other", "text");
            local.commit_with_policy(LostBasePolicy::Defer);
        }
        let tree = local.workdir.get_tree().unwrap();
        local.pull(&remote);
        let tasks = local.workdir.plan_checkout(&tree).unwrap().tasks;
        let protections = Vec::from_iter(tasks.into_iter().map(|task| {
            let task = (local.workdir.load_tasks(&tree, &[task]).next().unwrap()).unwrap();
            (task.path.to_string(), task.has_lost_base)
        }));
        assert_eq!(protections, [("edited".into(), true), ("new".into(), true)]);
    }
}

#[test]
fn deferred_edit_supersedes_the_version_that_the_exchange_returns() {
    let [local, remote] = create_replicas();
    local.write_file("counts.csv", TABLE);
    converge(&local, &remote);
    let (local, backup) = local.create_backup("home");
    let mut table = TABLE.to_owned();
    for index in 3..8 {
        table += &format!("{index},remote\n");
        remote.write_file("counts.csv", &table);
        converge(&local, &remote);
    }
    let local = local.restore_backup("home", &backup);
    local.write_file("counts.csv", format!("{table}8,local\n"));
    local.write_file("new", "text");
    assert_eq!(
        local
            .commit_with_policy(LostBasePolicy::Defer)
            .written_count,
        1
    );
    remote.write_file("counts.csv", format!("{table}9,remote\n"));
    local.pull(&remote);
    local.commit_with_policy(LostBasePolicy::CommitAll);
    converge(&local, &remote);
    assert_eq!(remote.list_tree_paths(), ["counts.csv", "new"]);
    assert_eq!(remote.read_text("counts.csv").unwrap().lines().count(), 10);
}

#[test]
fn offline_edit_of_a_merged_file_after_a_restore_is_merged() {
    let [local, remote] = create_replicas();
    let append_row = |replica: &Replica, row: &str| {
        let table = replica.read_text("counts.csv").unwrap();
        replica.write_file("counts.csv", format!("{table}{row}\n"));
        replica.commit();
    };
    local.write_file("counts.csv", TABLE);
    converge(&local, &remote);
    append_row(&local, "3,local");
    let (local, backup) = local.create_backup("home");
    (4..9).for_each(|index| append_row(&remote, &format!("{index},remote")));
    converge(&local, &remote);
    let local = local.restore_backup("home", &backup);
    append_row(&local, "9,local");
    append_row(&local, "10,local");
    append_row(&remote, "11,remote");
    converge(&local, &remote);
    assert_eq!(remote.list_tree_paths(), ["counts.csv"]);
    assert_eq!(remote.read_text("counts.csv").unwrap().lines().count(), 12);
}

#[test]
fn edit_in_a_restored_directory_that_was_committed_later_is_not_committed_again() {
    let [local, remote] = create_replicas();
    local.write_file("edited", "first");
    local.write_file("deleted", "first");
    converge(&local, &remote);
    local.write_file("edited", "second");
    local.write_file("deleted", "second");
    let (local, backup) = local.create_backup("files");
    converge(&local, &remote);
    remote.write_file("edited", "third");
    remote.remove_file("deleted");
    converge(&local, &remote);
    let local = local.restore_backup("files", &backup);
    assert_eq!(local.commit().operation_ids, []);
    converge(&local, &remote);
    assert_eq!(local.list_texts(), ["third"]);
}

#[test]
fn deletion_after_a_restore_conflicts_with_a_concurrent_edit() {
    let [local, remote] = create_replicas();
    let (local, backup) = local.create_backup("home");
    remote.write_file("draft", "first");
    converge(&local, &remote);
    remote.write_file("draft", "second");
    let local = local.restore_backup("home", &backup);
    local.remove_file("draft");
    let report = local.commit_with_policy(LostBasePolicy::Defer);
    assert_eq!(report.deleted_count, 1);
    converge(&local, &remote);
    for replica in [&local, &remote] {
        let tree = replica.get_repository().get_tree().unwrap();
        assert_eq!(tree.list_conflicts().unwrap().len(), 1);
        assert_eq!(replica.list_texts(), ["second"]);
    }
}
