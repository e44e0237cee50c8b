//! Restoring deleted files and merged views.

use super::*;
use crate::deletions::undo::UnrestoredReason;

const TABLE: &str = "counts.csv";

fn restore_deleted_path(replica: &Replica, path: &str) -> RestoreReport {
    (replica.get_repository().manage_files())
        .restore(Some(&replica.workdir), Some(&parse_path(path)), None)
        .unwrap()
}

fn append_text(replica: &Replica, path: &str, text: &str) {
    replica.write_file(path, replica.read_text(path).unwrap() + text);
}

/// Returns replicas whose `TABLE`, which is stored in blocks, is the view of two versions, and its text.
fn create_view() -> (Replica, Replica, String) {
    let [left, right] = create_replicas();
    let rows = String::from_iter((0..1000).map(|index| format!("{index},gannet\n")));
    left.write_file(TABLE, format!("id,species\n{rows}"));
    converge(&left, &right);
    append_text(&left, TABLE, "left,tern\n");
    append_text(&right, TABLE, "right,shag\n");
    converge(&left, &right);
    let text = left.read_text(TABLE).unwrap();
    assert!(text.contains("left,tern") && text.contains("right,shag"));
    (left, right, text)
}

fn list_conflict_paths(replica: &Replica) -> Vec<String> {
    let conflicts = replica
        .get_repository()
        .get_tree()
        .unwrap()
        .list_conflicts();
    Vec::from_iter((conflicts.unwrap().iter()).map(|conflict| conflict.path.to_string()))
}

#[test]
fn restored_view_merges_with_an_offline_edit_of_it() {
    let (left, right, text) = create_view();
    append_text(&right, TABLE, "offline,skua\n");
    left.remove_file(TABLE);
    left.commit();
    restore_deleted_path(&left, TABLE);
    assert_eq!(left.read_text(TABLE).unwrap(), text);
    converge(&left, &right);
    assert_eq!(left.list_texts(), [text + "offline,skua\n"]);
    assert!(list_conflict_paths(&right).is_empty());
}

#[test]
fn view_that_a_restore_replaces_stays_in_the_history() {
    let (left, _right, text) = create_view();
    let repository = left.get_repository();
    let options = gannet_local::LogOptions {
        path: Some(parse_path(TABLE)),
        limit: None,
    };
    let restore_at = |operation| {
        let source = repository.manage_files().get_tree_at(&operation, None);
        (repository.manage_files())
            .restore(Some(&left.workdir), None, Some(&source.unwrap()))
            .unwrap();
    };
    restore_at(
        repository
            .list_log(&options)
            .unwrap()
            .pop()
            .unwrap()
            .locator,
    );
    assert!(!left.read_text(TABLE).unwrap().contains("tern"));
    restore_at(repository.list_log(&options).unwrap()[1].locator);
    assert_eq!(left.list_texts(), [text]);
}

#[test]
fn deleted_conflict_returns_with_every_version() {
    let (left, right, copy) = create_conflict();
    left.remove_file("a.txt");
    left.remove_file(&copy);
    left.commit();
    restore_deleted_path(&left, "a.txt");
    converge(&left, &right);
    assert_eq!(right.list_texts(), ["left", "right"]);
}

#[test]
fn restore_at_a_conflict_returns_every_version() {
    let (left, _right, _) = create_conflict();
    left.write_file("notes.txt", "notes");
    let commit = left.commit();
    resolve(&left, None);
    left.write_file("a.txt", "later");
    restore(&left, "a.txt", &commit).unwrap();
    assert_eq!(left.list_texts(), ["left", "notes", "right"]);
}

#[test]
fn file_that_was_created_twice_returns_with_its_last_content() {
    let [replica] = create_replicas();
    for text in ["first", "second"] {
        replica.write_file("a.txt", text);
        replica.commit();
        replica.remove_file("a.txt");
        replica.commit();
    }
    restore_deleted_path(&replica, "a.txt");
    assert_eq!(replica.list_texts(), ["second"]);
    assert!(list_conflict_paths(&replica).is_empty());
}

#[test]
fn rename_that_spans_several_operations_is_named_and_not_undone() {
    let [replica] = create_replicas();
    for index in 0..60 {
        replica.write_file(&format!("old/{index}.txt"), format!("{index:3000}"));
    }
    replica.write_file("old/empty.txt", "");
    replica.write_file("old/deleted.txt", "deleted");
    replica.write_file("earlier copy.txt", "deleted");
    replica.commit();
    replica.remove_file("old/deleted.txt");
    fs::rename(replica.get_path("old"), replica.get_path("new")).unwrap();
    assert!(replica.commit().operation_ids.len() > 1);
    let report = restore_deleted_path(&replica, "old");
    assert_eq!((report.file_count, report.unrestored.len()), (1, 61));
    assert_eq!(replica.read_text("old/deleted.txt").unwrap(), "deleted");
    assert_eq!(
        report.unrestored[0].reason,
        UnrestoredReason::Renamed(parse_path("new/0.txt"))
    );
}

#[test]
fn file_that_was_renamed_within_a_deleted_directory_returns_once() {
    let [replica] = create_replicas();
    replica.write_file("plots/draft.txt", "text");
    replica.commit();
    let [old, new] = ["plots/draft.txt", "plots/final.txt"].map(|path| replica.get_path(path));
    fs::rename(old, new).unwrap();
    replica.commit();
    fs::remove_dir_all(replica.get_path("plots")).unwrap();
    replica.commit();
    restore_deleted_path(&replica, "plots");
    assert_eq!(replica.list_tree_paths(), ["plots/final.txt"]);
}

#[test]
fn set_that_is_replaced_in_one_commit_returns_with_its_equal_parts() {
    let [replica] = create_replicas();
    let write_set = |stem: &str| {
        for extension in ["shp", "shx", "dbf"] {
            replica.write_file(
                &format!("{stem}.{extension}"),
                format!("{stem} {extension}"),
            );
        }
        replica.write_file(&format!("{stem}.prj"), "WGS 84");
    };
    write_set("roads");
    replica.commit();
    (replica.list_tree_paths().iter()).for_each(|path| replica.remove_file(path));
    write_set("rivers");
    replica.commit();
    assert_eq!(restore_deleted_path(&replica, "roads.shp").file_count, 4);
}

#[test]
fn token_of_a_view_restores_it() {
    let (left, _right, text) = create_view();
    let (files, path) = (left.get_repository().manage_files(), parse_path(TABLE));
    let view = left.get_repository().get_tree().unwrap().get_file(&path);
    let digits = format!("{:.12}", view.unwrap().unwrap().version);
    left.write_file(TABLE, "id,species\n");
    left.commit();
    let source = files.find_tree_at(&digits, Some(&path)).unwrap();
    (files.restore(Some(&left.workdir), Some(&path), Some(&source))).unwrap();
    assert_eq!(left.list_texts(), [text]);
}

#[test]
fn failed_merge_tool_leaves_an_edited_copy_in_conflict() {
    let (left, right, copy) = create_conflict();
    left.write_file(&copy, "right, corrected");
    let result = (left.get_repository().manage_files()).merge_conflict_with_tool(
        Some(&left.workdir),
        &parse_path("a.txt"),
        &|_| Err(io::ErrorKind::Other.into()),
    );
    assert!(result.is_err());
    assert_eq!(left.read_text("a.txt").unwrap(), "left");
    converge(&left, &right);
    assert_eq!(right.list_texts(), ["left", "right, corrected"]);
    assert_eq!(list_conflict_paths(&right), ["a.txt"]);
}

#[test]
fn compared_conflict_with_an_uncommitted_edit_is_refused_without_a_commit() {
    let (left, _right, copy) = create_conflict();
    let repository = left.get_repository();
    let compared = repository.get_tree().unwrap().list_files(None).unwrap();
    let position = repository.get_state().unwrap().get_position();
    left.write_file(&copy, "right, corrected");
    let path = parse_path("a.txt");
    let result = (repository.manage_files()).resolve_compared_conflict(
        Some(&left.workdir),
        &path,
        &path,
        &compared,
    );
    assert!(matches!(result, Err(WorkdirError::ConflictChanged { .. })));
    assert_eq!(repository.get_state().unwrap().get_position(), position);
}

#[test]
fn deletion_of_one_version_in_conflict_does_not_conflict_with_edits_of_the_other() {
    let (left, right, _) = create_conflict();
    left.remove_file("a.txt");
    right.write_file("a.txt", "right again");
    converge(&left, &right);
    assert_eq!(left.list_texts(), ["right again"]);
    assert!(list_conflict_paths(&left).is_empty() && list_conflict_paths(&right).is_empty());
}

#[test]
fn deletion_of_a_view_conflicts_with_an_edit_of_its_ancestor_until_it_is_resolved() {
    let [left, right, third] = create_replicas();
    left.write_file(TABLE, "id,species\n1,gannet\n");
    converge(&left, &right);
    converge(&left, &third);
    for (replica, row) in [
        (&left, "2,tern\n"),
        (&right, "3,shag\n"),
        (&third, "4,skua\n"),
    ] {
        append_text(replica, TABLE, row);
    }
    converge(&left, &right);
    left.remove_file(TABLE);
    converge(&left, &third);
    assert_eq!(list_conflict_paths(&left), [TABLE]);
    assert_eq!(list_conflict_paths(&third), [TABLE]);
    (third.get_repository().manage_files())
        .resolve_conflict(Some(&third.workdir), &parse_path(TABLE), None)
        .unwrap();
    converge(&left, &third);
    assert!(list_conflict_paths(&left).is_empty());
}
