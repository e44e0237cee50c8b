//! Conflict copies, their resolution, and restoring earlier versions.

mod restore;

use super::*;

/// Returns replicas on which `a.txt` has the concurrent versions `left` and `right`, and the copy's path.
fn create_conflict() -> (Replica, Replica, String) {
    let [left, right] = create_replicas();
    left.write_file("a.txt", "base");
    converge(&left, &right);
    left.write_file("a.txt", "left");
    right.write_file("a.txt", "right");
    converge(&left, &right);
    assert_eq!(left.list_texts(), ["left", "right"]);
    let copy = left
        .read_files()
        .into_keys()
        .find(|path| path != "a.txt")
        .unwrap();
    (left, right, copy)
}

fn resolve(replica: &Replica, kept_copy: Option<&str>) {
    let kept_copy = kept_copy.map(parse_path);
    let repository = replica.get_repository();
    repository
        .manage_files()
        .resolve_conflict(
            Some(&replica.workdir),
            &parse_path("a.txt"),
            kept_copy.as_ref(),
        )
        .unwrap();
}

fn restore(replica: &Replica, path: &str, commit: &CommitReport) -> Result<RestoreReport> {
    let repository = replica.get_repository();
    let operation = repository.find_operation(&commit.operation_ids[0].to_string())?;
    let source = repository.get_tree_at(&operation, None)?;
    repository.manage_files().restore(
        Some(&replica.workdir),
        Some(&parse_path(path)),
        Some(&source),
    )
}

#[test]
fn each_author_keeps_its_own_line_of_versions_under_the_plain_name() {
    let (left, right, _) = create_conflict();
    for round in 0..5 {
        for (replica, name) in [(&left, "left"), (&right, "right")] {
            let text = replica.read_text("a.txt").unwrap();
            assert!(text.starts_with(name), "{name} has {text:?}");
            let (repository, mut printed) = (replica.get_repository(), Vec::new());
            let entry = repository
                .get_tree()
                .unwrap()
                .get_file(&parse_path("a.txt"));
            (repository
                .manage_files()
                .write_content(&entry.unwrap().unwrap(), &mut printed))
            .unwrap();
            assert_eq!(printed, text.as_bytes());
            replica.write_file("a.txt", format!("{name} {round}"));
        }
        converge(&left, &right);
    }
    assert_eq!(left.list_texts(), ["left 4", "right 4"]);
}

#[test]
fn a_reader_of_one_version_follows_its_descendants() {
    for followed_index in 0..2 {
        let [left, right, reader] = create_replicas();
        let authors = [left, right];
        authors[0].write_file("a.txt", "0");
        authors[1].write_file("a.txt", "1");
        reader.pull(&authors[followed_index]);
        reader.checkout();
        for (index, author) in authors.iter().enumerate() {
            author.commit();
            author.write_file("a.txt", format!("{index} edited"));
            reader.pull(author);
        }
        reader.checkout();
        assert_eq!(
            reader.read_text("a.txt").unwrap(),
            format!("{followed_index} edited")
        );
    }
}

#[test]
fn deleting_each_others_copy_gives_a_conflict_again() {
    let (left, right, _) = create_conflict();
    for replica in [&left, &right] {
        replica.remove_file(
            &replica
                .list_tree_paths()
                .into_iter()
                .find(|path| path != "a.txt")
                .unwrap(),
        );
    }
    converge(&left, &right);
    assert_eq!(left.list_texts(), ["left", "right"]);
    assert_eq!(right.read_text("a.txt").unwrap(), "right");
    left.remove_file(
        &left
            .list_tree_paths()
            .into_iter()
            .find(|path| path != "a.txt")
            .unwrap(),
    );
    converge(&left, &right);
    assert_eq!(right.read_files(), [("a.txt".into(), "left".into())].into());
}

#[test]
fn deleting_copies_beside_outdated_files_never_empties_the_path() {
    let [left, right, third] = create_replicas();
    let delete_copy = |replica: &Replica| {
        let mut paths = replica.read_files().into_keys();
        replica.remove_file(&paths.find(|path| path != "a.txt").unwrap());
        replica.commit();
    };
    left.write_file("a.txt", "left");
    converge(&left, &third);
    right.write_file("a.txt", "right");
    converge(&left, &right);
    third.write_file("a.txt", "left, continued");
    converge(&right, &third);
    left.pull_operations(&third);
    delete_copy(&left);
    right.pull_operations(&left);
    delete_copy(&right);
    converge(&left, &right);
    assert_eq!(left.list_texts(), ["left", "right"]);
}

#[test]
fn renaming_the_copy_over_the_file_resolves_the_conflict() {
    let (left, right, copy) = create_conflict();
    let expected = left.read_text(&copy).unwrap();
    fs::rename(left.get_path(&copy), left.get_path("a.txt")).unwrap();
    converge(&left, &right);
    assert_eq!(
        right.read_files(),
        [("a.txt".into(), expected.into())].into()
    );
}

#[test]
fn deleting_the_file_gives_its_name_to_the_copy() {
    let (left, right, copy) = create_conflict();
    let expected = left.read_text(&copy).unwrap();
    left.remove_file("a.txt");
    converge(&left, &right);
    assert_eq!(
        right.read_files(),
        [("a.txt".into(), expected.into())].into()
    );
}

#[test]
fn edited_copy_becomes_an_ordinary_file() {
    let (left, right, copy) = create_conflict();
    left.write_file(&copy, "edited");
    converge(&left, &right);
    assert_eq!(right.read_text(&copy).unwrap(), "edited");
    assert_eq!(right.read_files().len(), 2);
    assert_eq!(
        right
            .get_repository()
            .get_tree()
            .unwrap()
            .list_conflicts()
            .unwrap(),
        []
    );
}

#[test]
fn resolve_keeps_the_chosen_file_with_its_uncommitted_edit() {
    for (keeps_copy, is_edited) in [(false, false), (false, true), (true, false), (true, true)] {
        let (left, right, copy) = create_conflict();
        let kept = if keeps_copy { &copy } else { "a.txt" };
        if is_edited {
            left.write_file("a.txt", "edited file");
            left.write_file(&copy, "edited copy");
        }
        let expected = left.read_text(kept).unwrap();
        resolve(&left, keeps_copy.then_some(&copy));
        converge(&left, &right);
        assert_eq!(
            right.read_files(),
            [("a.txt".into(), expected.into())].into()
        );
    }
}

#[test]
fn opposite_resolutions_keep_both_versions() {
    let (left, right, _) = create_conflict();
    resolve(&left, None);
    resolve(&right, None);
    converge(&left, &right);
    assert_eq!(left.list_texts(), ["left", "right"]);
}

#[test]
fn equal_concurrent_edits_are_no_conflict_and_one_edit_supersedes_both() {
    let [left, right] = create_replicas();
    left.write_file("a.txt", "same");
    right.write_file("a.txt", "same");
    converge(&left, &right);
    left.write_file("a.txt", "next");
    converge(&left, &right);
    assert_eq!(right.list_texts(), ["next"]);
}

#[test]
fn directory_keeps_the_name_of_a_concurrent_file() {
    let [left, right] = create_replicas();
    left.write_file("name", "file");
    right.write_file("name/inner", "inner");
    converge(&left, &right);
    assert_eq!(left.read_text("name/inner").unwrap(), "inner");
    assert_eq!(left.list_texts(), ["file", "inner"]);
    right.remove_file("name/inner");
    converge(&left, &right);
    assert_eq!(left.read_text("name").unwrap(), "file");
}

#[test]
fn restore_commits_the_edit_that_it_replaces_and_keeps_newer_files() {
    let [local] = create_replicas();
    local.write_file("data/changed", generate_bytes(1, 300_000));
    local.write_file("data/deleted", "deleted");
    local.write_file("data/missing", "missing");
    let first_commit = local.commit();
    let mut expected = local.read_files();
    local.remove_file("data/deleted");
    local.write_file("data/newer", "newer");
    local.write_file("other", "other");
    expected.extend(
        ["data/newer", "other"].map(|path| (path.into(), fs::read(local.get_path(path)).unwrap())),
    );
    local.commit();
    local.write_file("data/changed", "uncommitted");
    local.remove_file("data/missing");
    assert_eq!(
        restore(&local, "data", &first_commit).unwrap().file_count,
        3
    );
    assert!(local.read_files() == expected);
    converge(&local, &local);
    let log = local
        .get_repository()
        .list_log(&Default::default())
        .unwrap();
    assert!(format!("{log:?}").contains("uncommitted"));
}

#[test]
fn restore_of_an_absent_version_has_it_fetched() {
    let [author, other] = create_replicas();
    author.write_file("file", generate_bytes(1, 10_000));
    let first_commit = author.commit();
    author.write_file("file", generate_bytes(2, 10_000));
    converge(&author, &other);
    assert!(
        restore(&other, "file", &first_commit)
            .unwrap_err()
            .is_retryable()
    );
    other.pull(&author);
    restore(&other, "file", &first_commit).unwrap();
    assert!(other.read_files()["file"] == generate_bytes(1, 10_000));
}

#[test]
fn copy_that_takes_over_a_directory_name_is_kept() {
    for commits_in_between in [false, true] {
        let [left, right] = create_replicas();
        left.write_file("name", "file");
        right.write_file("name/inner", "inner");
        converge(&left, &right);
        let copy = left
            .read_files()
            .into_keys()
            .find(|path| path != "name/inner")
            .unwrap();
        fs::remove_dir_all(left.get_path("name")).unwrap();
        fs::copy(left.get_path(&copy), left.get_path("name")).unwrap();
        if commits_in_between {
            left.commit();
        }
        left.remove_file(&copy);
        converge(&left, &right);
        assert_eq!(right.read_files(), [("name".into(), "file".into())].into());
    }
}

#[test]
fn copy_renamed_over_a_file_that_another_device_deleted_is_kept() {
    let (left, right, copy) = create_conflict();
    let expected = left.read_text(&copy).unwrap();
    right.remove_file("a.txt");
    left.pull(&right);
    fs::rename(left.get_path(&copy), left.get_path("a.txt")).unwrap();
    converge(&left, &right);
    assert_eq!(right.list_texts(), [expected]);
}

#[test]
fn file_renamed_over_an_equal_one_that_another_device_deleted_is_kept() {
    let [left, right] = create_replicas();
    left.write_file("source", "same");
    left.write_file("target", "same");
    converge(&left, &right);
    right.remove_file("target");
    fs::rename(left.get_path("source"), left.get_path("target")).unwrap();
    converge(&left, &right);
    assert_eq!(right.list_texts(), ["same"]);
}

#[test]
fn resolve_fails_if_the_file_to_keep_cannot_be_committed() {
    let [left, right] = create_replicas();
    left.write_file("note", "left");
    right.write_file("note", "right");
    converge(&left, &right);
    left.write_file("note", "merged");
    left.write_file(IGNORE_FILE_NAME, vec![b'#'; (1 << 20) + 1]);
    let repository = left.get_repository();
    let result =
        repository
            .manage_files()
            .resolve_conflict(Some(&left.workdir), &parse_path("note"), None);
    assert!(matches!(result, Err(WorkdirError::NotCommitted { .. })));
    assert_eq!(
        left.open_application_handle()
            .get_status()
            .unwrap()
            .conflicts
            .len(),
        1
    );
}

#[test]
fn edit_of_another_view_than_the_computed_one_is_not_merged() {
    let [left, right] = create_replicas();
    let append_row = |replica: &Replica, row: &str| {
        let table = replica.read_text("counts.csv").unwrap();
        replica.write_file("counts.csv", format!("{table}{row}\n"));
        replica.commit();
    };
    left.write_file("counts.csv", "id,name\n1,base\n");
    converge(&left, &right);
    append_row(&left, "2,left");
    append_row(&right, "3,right");
    converge(&left, &right);
    // The cache now has what a release with other rules computes for the same versions.
    let repository = left.get_repository();
    let token = (repository.get_tree().unwrap())
        .get_file(&TreePath::new("counts.csv").unwrap())
        .unwrap()
        .unwrap()
        .version;
    let directory = (repository.get_device().get_layout())
        .get_repository_path(&repository.get_id(), crate::merge::VIEWS_EXTENSION);
    let [content_path, cache_path] =
        ["content", "cache"].map(|name| directory.join(name).join(token.to_string()));
    std::fs::write(
        &content_path,
        left.read_text("counts.csv")
            .unwrap()
            .replace("3,right", "8,other"),
    )
    .unwrap();
    let mut view: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&cache_path).unwrap()).unwrap();
    let digest =
        crate::database::hash_file(&gannet_platform::vfs::File::open(&content_path).unwrap())
            .unwrap();
    view["digest"] = serde_json::json!(digest);
    std::fs::write(&cache_path, view.to_string()).unwrap();
    append_row(&left, "4,left");
    append_row(&right, "5,right");
    converge(&left, &right);
    assert_eq!(
        right.list_tree_paths().len(),
        2,
        "{:?}",
        right.read_text("counts.csv")
    );
}
