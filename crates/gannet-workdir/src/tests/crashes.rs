//! Edits and crashes at every point of a commit and a checkout, and restored backups.

use super::*;
use crate::state::Variable;

/// Above the number of fault points that one file passes.
const FAULT_POINT_BOUND: usize = 10;

/// Gives `local` an incoming change of `path` from `old` to `new`, which is not checked out yet.
fn prepare_change(
    remote: &Replica,
    local: &Replica,
    path: &str,
    old: Option<&str>,
    new: Option<&str>,
) {
    if let Some(old) = old {
        remote.write_file(path, old);
        converge(remote, local);
    }
    match new {
        Some(new) => remote.write_file(path, new),
        None => remote.remove_file(path),
    }
    local.pull(remote);
}

const CHANGES: [(Option<&str>, Option<&str>); 3] = [
    (None, Some("new")),
    (Some("old"), Some("new")),
    (Some("old"), None),
];

#[test]
fn interrupted_checkout_writes_no_operation_even_if_the_tree_moves_on() {
    let [remote, local] = create_replicas();
    for (case, (old, new)) in CHANGES.into_iter().enumerate() {
        for crash_index in 0..FAULT_POINT_BOUND {
            let path = format!("{case}-{crash_index}/file");
            prepare_change(&remote, &local, &path, old, new);
            run_with_faults(crash_index, |_| {}, || local.workdir.checkout(None));
            assert!([old, new].contains(&local.read_text(&path).as_deref()));
            remote.write_file(&path, "newer");
            local.pull(&remote);
            assert_eq!(local.commit().operation_ids, []);
            converge(&remote, &local);
            assert_eq!(local.read_text(&path).unwrap(), "newer");
        }
    }
}

/// Leaves an update of `path` as a crash before its last rename does, with the text `displaced` in the
/// old file. Returns the path of the staging slot.
fn interrupt_exchange(remote: &Replica, local: &Replica, path: &str, displaced: &str) -> String {
    prepare_change(remote, local, path, Some("old"), Some("new"));
    let has_exchanged = (0..FAULT_POINT_BOUND).any(|crash_index| {
        run_with_faults(crash_index, |_| {}, || local.workdir.checkout(None));
        local.read_text(path).unwrap() == "new"
    });
    assert!(has_exchanged);
    let slot = &find_slot_path(local);
    let displaced_path = local.get_path(&gannet_platform::format_displaced_name(slot));
    fs::rename(local.get_path(slot), &displaced_path).unwrap();
    fs::write(displaced_path, displaced).unwrap();
    slot.clone()
}

/// The staged files share the journal's flush, so power loss can keep the journal and any part of a file.
#[test]
fn staged_file_that_power_loss_has_torn_is_no_edit_and_no_update() {
    let [remote, local] = create_replicas();
    for (old, torn) in [None, Some("old")]
        .into_iter()
        .flat_map(|old| [(old, None), (old, Some("ne"))])
    {
        for edit in [None, Some("edited")] {
            let directory = format!("{}-{}-{}", old.is_some(), torn.is_some(), edit.is_some());
            let path = format!("{directory}/file");
            prepare_change(&remote, &local, &path, old, Some("new"));
            let state = &local.workdir.state;
            assert!((0..FAULT_POINT_BOUND).any(|crash_index| {
                run_with_faults(crash_index, |_| {}, || local.workdir.checkout(None));
                (state.get_variable(Variable::InstallJournal).unwrap()).is_some()
            }));
            (state.set_variable(Variable::HasUnflushedSlots, Some(Vec::new()))).unwrap();
            let slot_path = local.get_path(&find_slot_path(&local));
            torn.map_or_else(
                || fs::remove_file(&slot_path),
                |text| fs::write(&slot_path, text),
            )
            .unwrap();
            edit.inspect(|text| local.write_file(&path, text));

            converge(&remote, &local);

            let names = local
                .read_files()
                .into_keys()
                .filter(|name| name.starts_with(&directory));
            let mut texts = Vec::from_iter(names.map(|name| local.read_text(&name).unwrap()));
            texts.sort();
            assert_eq!(
                texts,
                Vec::from_iter(edit.into_iter().chain(["new"])),
                "{path}"
            );
        }
    }
}

#[test]
fn crash_between_link_and_unlink_restores_the_displaced_edit() {
    let [remote, local] = create_replicas();
    let slot = &interrupt_exchange(&remote, &local, "a", "edited");
    fs::hard_link(local.get_path("a"), local.get_path(slot)).unwrap();

    local.commit();

    assert_eq!(local.read_text("a").unwrap(), "edited");
    assert_eq!(local.read_files().len(), 1);
}

/// An exchange that is not atomic is three renames. This test reverses the last ones after a crash.
#[test]
fn crash_between_the_renames_of_an_exchange_loses_no_file() {
    let [remote, local] = create_replicas();
    for (path, rename_count, displaced, created, expected) in [
        ("a", 1, "old", None, &["old"][..]),
        ("b", 1, "edited", None, &["edited"]),
        ("c", 1, "old", Some("saved"), &["saved"]),
        ("d", 1, "edited", Some("saved"), &["saved", "edited"]),
        ("e", 2, "old", None, &["new"]),
        ("f", 2, "edited", None, &["edited"]),
    ] {
        let slot = &interrupt_exchange(&remote, &local, path, displaced);
        if rename_count == 1 {
            fs::rename(local.get_path(path), local.get_path(slot)).unwrap();
        }
        created.inspect(|text| local.write_file(path, text));

        local.commit();

        let files = local
            .read_files()
            .into_keys()
            .filter(|name| name.starts_with(path));
        let texts = Vec::from_iter(files.map(|name| local.read_text(&name).unwrap()));
        assert_eq!(texts, expected, "{path}");
    }
}

#[test]
fn lock_file_that_appears_after_staging_delays_the_update() {
    let [remote, local] = create_replicas();
    for (path, new) in [("replaced.odt", Some("new")), ("removed.odt", None)] {
        prepare_change(&remote, &local, path, Some("old"), new);
        let lock_name = format!(".~lock.{path}#");
        let lock_path = local.get_path(&lock_name);
        let create_lock = move |_| fs::write(&lock_path, "user").unwrap();
        run_with_faults(usize::MAX, create_lock, || local.workdir.checkout(None));
        assert_eq!(local.read_text(path).as_deref(), Some("old"));
        local.remove_file(&lock_name);
        local.checkout();
        assert_eq!(local.read_text(path).as_deref(), new);
    }
}

#[test]
fn edits_during_a_creation_survive_a_crash_at_any_point() {
    check_edits_survive(None, Some("new"));
}

#[test]
fn edits_during_a_replacement_survive_a_crash_at_any_point() {
    check_edits_survive(Some("old"), Some("new"));
}

#[test]
fn edits_during_a_removal_survive_a_crash_at_any_point() {
    check_edits_survive(Some("old"), None);
}

/// Appends to the file at one or two nearby fault points of its checkout, and crashes at each later one.
fn check_edits_survive(old: Option<&str>, new: Option<&str>) {
    let edit_pairs =
        (0..7).flat_map(|first| [(first, first), (first, first + 1), (first, first + 2)]);
    for (first, second) in edit_pairs {
        let [remote, local] = create_replicas();
        for crash_index in first..FAULT_POINT_BOUND {
            let path = format!("{first}-{second}-{crash_index}");
            prepare_change(&remote, &local, &path, old, new);
            let lines = Rc::new(RefCell::new(Vec::new()));
            let (written_lines, file_path) = (lines.clone(), local.get_path(&path));
            let append_line = move |index| {
                if index == first || index == second {
                    let line = format!("edit {} {index};", file_path.display());
                    let mut file = File::options()
                        .append(true)
                        .create(true)
                        .open(&file_path)
                        .unwrap();
                    file.write_all(line.as_bytes()).unwrap();
                    written_lines.borrow_mut().push(line);
                }
            };
            let point_count =
                run_with_faults(crash_index, append_line, || local.workdir.checkout(None));
            converge(&remote, &local);
            let texts = remote.list_texts().concat();
            for line in lines.take() {
                assert!(texts.contains(&line), "{old:?} to {new:?} lost {line:?}");
            }
            assert!(point_count < FAULT_POINT_BOUND);
            if point_count <= crash_index {
                break;
            }
        }
    }
}

#[test]
fn edit_after_an_interrupted_commit_causes_no_conflict() {
    let [local] = create_replicas();
    for crash_index in 0..2 {
        for (case, next) in [Some("third"), Some("first"), None].into_iter().enumerate() {
            let path = format!("{crash_index}-{case}");
            local.write_file(&path, "first");
            local.commit();
            local.write_file(&path, "second");
            run_with_faults(
                crash_index,
                |_| {},
                || local.workdir.commit(&CommitOptions::default()),
            );
            match next {
                Some(text) => local.write_file(&path, text),
                None => local.remove_file(&path),
            }
            converge(&local, &local);
            assert_eq!(local.read_text(&path).as_deref(), next);
            assert!(!local.list_tree_paths().concat().contains("conflict"));
        }
    }
}

#[test]
fn restored_working_directory_is_updated_and_is_no_edit() {
    let [local] = create_replicas();
    local.write_file("changed", "old");
    local.write_file("deleted", "old");
    converge(&local, &local);
    let mut backup = Files::new();
    let local = local.reopen(|directory| backup = read_directory(&directory.join("files")));
    local.write_file("changed", "new");
    local.write_file("added", "new");
    local.remove_file("deleted");
    converge(&local, &local);
    let expected = local.read_files();
    let local = local.reopen(|directory| replace_directory(&directory.join("files"), &backup));
    assert_eq!(local.commit().operation_ids, []);
    local.checkout();
    assert_eq!(local.read_files(), expected);
}

#[test]
fn restored_home_keeps_files_that_it_has_no_version_of() {
    let [local, remote] = create_replicas();
    local.write_file("shared", "old");
    converge(&local, &remote);
    let mut backup = Files::new();
    let local = local.reopen(|directory| backup = read_directory(&directory.join("home")));
    local.write_file("shared", "pushed");
    converge(&local, &remote);
    local.write_file("unpushed", generate_bytes(1, 300_000));
    local.commit();
    let expected = local.read_files();
    let local = local.reopen(|directory| replace_directory(&directory.join("home"), &backup));

    let before_sync = CommitOptions {
        is_before_sync: true,
        ..CommitOptions::default()
    };
    assert_eq!(
        local.workdir.commit(&before_sync).unwrap().operation_ids,
        []
    );
    local.pull(&remote);
    assert_eq!(local.checkout().blocked.len(), 1);
    assert!(local.read_files() == expected);
    assert_eq!(local.workdir.commit(&before_sync).unwrap().written_count, 1);
    converge(&local, &remote);
    assert!(remote.read_files() == expected);
}

#[test]
fn lost_records_are_rebuilt_without_an_operation() {
    let [local] = create_replicas();
    local.write_file("small", "text");
    local.write_file("large", generate_bytes(1, 300_000));
    local.commit();
    let local = local.reopen(|directory| {
        let mut files = read_directory(&directory.join("files"));
        files.retain(|path, _| !path.contains(STATE_FILE_NAME));
        replace_directory(&directory.join("files"), &files);
    });
    assert_eq!(local.commit().operation_ids, []);
    converge(&local, &local);
}

#[cfg(unix)]
#[test]
fn open_working_directory_notices_that_it_was_replaced() {
    let [local] = create_replicas();
    local.write_file("file", "text");
    local.commit();
    fs::rename(
        local.workdir.get_root(),
        local.directory.path().join("moved"),
    )
    .unwrap();
    fs::create_dir(local.workdir.get_root()).unwrap();
    let result = local.workdir.commit(&CommitOptions::default());
    assert!(matches!(result, Err(WorkdirError::MissingMarker { .. })));
}

#[test]
fn file_put_back_after_an_interrupted_commit_of_its_deletion_is_kept() {
    let [local] = create_replicas();
    for crash_index in 0..2 {
        local.write_file("file", "text");
        local.commit();
        local.remove_file("file");
        run_with_faults(
            crash_index,
            |_| {},
            || local.workdir.commit(&CommitOptions::default()),
        );
        local.write_file("file", "text");
        converge(&local, &local);
        assert_eq!(local.list_texts(), ["text"]);
    }
}
