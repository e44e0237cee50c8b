//! What a commit records and what a checkout writes.

use gannet_content::MAX_UNCHUNKED_BYTES;
use gannet_model::RemovalOptions;

use super::*;

#[cfg(unix)]
fn get_mode(path: &Path) -> u32 {
    use std::os::unix::fs::MetadataExt;
    fs::metadata(path).unwrap().mode() & 0o777
}

fn list_changes(replica: &Replica) -> Vec<(String, ChangeKind)> {
    let changes = replica.workdir.list_changes(&Scope::all()).unwrap().changes;
    changes
        .iter()
        .map(|change| (change.path.to_string(), change.kind))
        .collect()
}

#[test]
fn files_on_either_side_of_each_size_boundary_arrive() {
    let [left, right] = create_replicas();
    for size in [
        1,
        gannet_model::MAX_INLINE_BYTES,
        MAX_UNCHUNKED_BYTES,
        1 << 20,
    ]
    .into_iter()
    .flat_map(|size| size - 1..=size + 1)
    {
        left.write_file(&format!("random/{size}"), generate_bytes(1, size));
        left.write_file(&format!("zeros/{size}"), vec![0; size]);
    }
    converge(&left, &right);
    assert_eq!(right.read_files().len(), 24);
}

#[test]
fn names_that_sort_around_the_separator_are_compared_in_order() {
    let [left, right] = create_replicas();
    let paths = [
        "a/b",
        "a.b",
        "a b/c",
        "a0",
        "a!/x",
        "b",
        "b.c/d",
        "é/ü",
        #[cfg(unix)]
        "line\nbreak",
    ];
    paths.iter().for_each(|path| left.write_file(path, path));
    converge(&left, &right);
    let scope = Scope::from_paths(["a", "a.b", "a/b", "a!/x", "absent/x"]);
    let options = CommitOptions {
        scope: Some(&scope),
        ..CommitOptions::default()
    };
    assert_eq!(left.workdir.commit(&options).unwrap().operation_ids, []);
    left.remove_file("a/b");
    left.remove_file("b");
    left.write_file("a!/x", "changed");
    left.write_file("a!/y", "outside the scope");
    let report = left.workdir.commit(&options).unwrap();
    assert_eq!((report.written_count, report.deleted_count), (1, 1));
    assert_eq!(
        list_changes(&left),
        [
            ("a!/y".into(), ChangeKind::Added),
            ("b".into(), ChangeKind::Deleted)
        ]
    );
}

#[test]
fn rewrite_with_the_same_size_and_mtime_is_an_edit_and_a_new_mtime_alone_is_not() {
    let [local] = create_replicas();
    let set_mtime = |mtime_ns| {
        filesystem::set_mtime(
            &gannet_platform::vfs::File::open(local.get_path("file")).unwrap(),
            mtime_ns,
        )
        .unwrap()
    };
    for index in 0..20 {
        local.write_file("file", format!("{index:02}"));
        set_mtime(5);
        assert_eq!(local.commit().written_count, 1);
    }
    set_mtime(-7);
    assert_eq!(list_changes(&local), []);
    assert_eq!(local.commit().operation_ids, []);
}

#[test]
fn metadata_from_the_current_clock_tick_is_not_trusted() {
    let stat = filesystem::FileStat {
        size: 1,
        mtime_ns: 10,
        ctime_ns: 10,
        inode: 1,
        executable: false,
    };
    assert_ne!(stat.to_cached(10), stat);
    assert_eq!(stat.to_cached(11), stat);
}

#[cfg(unix)]
#[test]
fn mtime_and_executable_flag_arrive_and_a_private_file_stays_private() {
    use std::os::unix::fs::PermissionsExt;
    let [left, right] = create_replicas();
    left.write_file("script", "text");
    converge(&left, &right);
    fs::set_permissions(right.get_path("script"), PermissionsExt::from_mode(0o600)).unwrap();
    fs::set_permissions(left.get_path("script"), PermissionsExt::from_mode(0o755)).unwrap();
    converge(&left, &right);
    assert_eq!(get_mode(&right.get_path("script")), 0o700);
    let [expected, actual] = [&left, &right].map(|replica| {
        fs::metadata(replica.get_path("script"))
            .unwrap()
            .modified()
            .unwrap()
    });
    assert_eq!(actual, expected);
}

#[test]
fn file_and_directory_replace_each_other() {
    let [left, right] = create_replicas();
    left.write_file("name/deep/file", "inner");
    converge(&left, &right);
    fs::create_dir_all(right.get_path("name/empty/empty")).unwrap();
    fs::remove_dir_all(left.get_path("name")).unwrap();
    left.write_file("name", "file");
    converge(&left, &right);
    left.remove_file("name");
    left.write_file("name/file", "inner");
    converge(&left, &right);
    assert_eq!(right.list_texts(), ["inner"]);
}

#[test]
fn file_waits_for_its_content_and_keeps_its_old_version_meanwhile() {
    let [left, right] = create_replicas();
    left.write_file("file", "old");
    converge(&left, &right);
    left.write_file("file", generate_bytes(1, 600_000));
    left.commit();
    right.pull_operations(&left);
    assert_eq!(right.check_out_and_list_waiting(), [parse_path("file")]);
    assert_eq!(right.read_text("file").unwrap(), "old");
    assert_eq!(right.commit().operation_ids, []);
    converge(&left, &right);
}

#[test]
fn lost_block_makes_the_file_wait_and_is_fetched_again() {
    let [left, right] = create_replicas();
    left.write_file("file", generate_bytes(1, 2_000_000));
    right.pull(&left);
    let (repository, store) = (
        right.get_repository().get_id(),
        right
            .get_repository()
            .get_device()
            .get_block_store()
            .unwrap(),
    );
    let (id, _) = store.list_blocks(&repository, None, 1).unwrap()[0];
    store.delete_blocks(&repository, &[id]).unwrap();
    assert_eq!(right.check_out_and_list_waiting(), [parse_path("file")]);
    assert_eq!(right.read_files(), Files::new());
    converge(&left, &right);
}

#[cfg(any(target_os = "linux", windows))]
#[test]
fn file_that_is_open_for_writing_is_neither_replaced_nor_removed() {
    let [left, right] = create_replicas();
    left.write_file("replaced", "old");
    left.write_file("removed", "old");
    converge(&left, &right);
    let files = ["replaced", "removed"].map(|path| {
        File::options()
            .append(true)
            .open(right.get_path(path))
            .unwrap()
    });
    left.write_file("replaced", "new");
    left.remove_file("removed");
    right.pull(&left);
    assert_eq!(right.checkout().blocked.len(), 2);
    files
        .into_iter()
        .for_each(|mut file| file.write_all(b" appended").unwrap());
    converge(&left, &right);
    assert_eq!(left.list_texts(), ["new", "old appended", "old appended"]);
}

#[cfg(unix)]
#[test]
fn links_and_invalid_names_are_skipped_and_delete_nothing() {
    use std::{
        ffi::OsStr,
        os::unix::{ffi::OsStrExt, fs::symlink},
    };
    let [left, right] = create_replicas();
    left.write_file("linked/file", "old");
    left.write_file("link", "old");
    converge(&left, &right);
    let outside = right.directory.path().join("outside");
    fs::rename(right.get_path("linked"), &outside).unwrap();
    symlink(&outside, right.get_path("linked")).unwrap();
    right.remove_file("link");
    symlink(outside.join("file"), right.get_path("link")).unwrap();
    fs::write(
        right.workdir.get_root().join(OsStr::from_bytes(b"\xff")),
        "",
    )
    .unwrap();
    right.write_file("nested/.gannet/repository", "");
    let report = right.commit();
    let reasons: Vec<_> = report
        .skipped
        .into_iter()
        .map(|skipped| skipped.reason)
        .collect();
    let invalid_name = SkipReason::InvalidName(gannet_model::PathViolation::InvalidUtf8);
    assert_eq!(
        reasons,
        [
            SkipReason::Symlink,
            SkipReason::Symlink,
            SkipReason::NestedWorkdir,
            invalid_name
        ]
    );
    assert_eq!(report.operation_ids, []);

    ["linked/file", "linked/new", "link", "nested/file"]
        .iter()
        .for_each(|path| left.write_file(path, "new"));
    right.pull(&left);
    assert_eq!(right.checkout().blocked.len(), 4);
    assert_eq!(
        read_directory(&outside),
        [("file".into(), "old".into())].into()
    );
    assert_eq!(right.commit().operation_ids, []);
}

#[test]
fn home_inside_the_working_directory_is_never_committed() {
    let [local] = create_replicas();
    let outer = Workdir::create(local.get_repository(), local.directory.path()).unwrap();
    let report = outer.commit(&CommitOptions::default()).unwrap();
    assert_eq!(
        report.skipped[1],
        SkippedPath {
            path: "home".into(),
            reason: SkipReason::DeviceHome
        }
    );
    assert_eq!(report.operation_ids, []);
}

#[test]
fn key_of_another_home_is_never_committed() {
    let [local] = create_replicas();
    let recovery = gannet::Device::open(local.get_path("recovery")).unwrap();
    recovery.get_key().unwrap();
    local.write_file("logger/device.key", "serial number 17");
    fs::copy(
        local.get_path("recovery/device.key"),
        local.get_path("device.key"),
    )
    .unwrap();
    let report = local.workdir.commit(&CommitOptions::default()).unwrap();
    let expected = [
        ("device.key", SkipReason::SecretKey),
        ("recovery", SkipReason::DeviceHome),
    ];
    assert_eq!(
        report.skipped,
        expected.map(|(path, reason)| SkippedPath {
            path: path.into(),
            reason
        })
    );
    assert_eq!(local.list_tree_paths(), ["logger/device.key"]);
}

#[test]
fn checkout_writes_nothing_if_the_working_directory_is_the_home() {
    let [local] = create_replicas();
    local.write_file("repositories/planted", "text");
    local.commit();
    let home = local.directory.path().join("home");
    let workdir = Workdir::create(local.get_repository(), &home).unwrap();
    assert_eq!(workdir.checkout(None).unwrap().blocked.len(), 1);
    assert!(!home.join("repositories/planted").exists());
}

#[test]
fn ignore_rules_nest_and_leave_tracked_files_tracked() {
    let [local] = create_replicas();
    local.write_file("build/tracked", "old");
    local.commit();
    local.write_file(
        IGNORE_FILE_NAME,
        "\u{feff}*.tmp\r\n\r\n# comment\r\nbuild/\r\n/top\r\n",
    );
    let utf16: Vec<_> = "\u{feff}!keep.tmp\r\n"
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    local.write_file("a/.gannetignore", utf16);
    for path in [
        "x.tmp",
        "top",
        "a/top",
        "a/x.tmp",
        "a/keep.tmp",
        "build/new",
        "build/tracked",
        "a/build/new",
    ] {
        local.write_file(path, "new");
    }
    assert_eq!(local.commit().written_count, 5);
    assert_eq!(
        local.list_tree_paths(),
        [
            ".gannetignore",
            "a/.gannetignore",
            "a/keep.tmp",
            "a/top",
            "build/tracked"
        ]
    );
}

#[test]
fn oversized_ignore_file_stops_its_directory_with_an_error() {
    let [local] = create_replicas();
    local.write_file("a/.gannetignore", "secret\n".repeat(200_000));
    local.write_file("a/secret", "");
    local.write_file("b", "");
    assert!(
        local
            .commit()
            .check()
            .unwrap_err()
            .to_string()
            .contains("larger than 1048576 bytes")
    );
    assert_eq!(local.list_tree_paths(), ["b"]);
}

#[test]
fn mass_deletion_waits_for_confirmation_but_a_rename_does_not() {
    let [local] = create_replicas();
    (0..30).for_each(|index| local.write_file(&format!("old/{index}"), index.to_string()));
    local.commit();
    fs::rename(local.get_path("old"), local.get_path("new")).unwrap();
    assert_eq!(local.commit().deleted_count, 30);
    let expected = local.read_files();

    fs::remove_dir_all(local.get_path("new")).unwrap();
    assert!(matches!(
        local.commit().check(),
        Err(WorkdirError::MassDeletion { count: 30 })
    ));
    let report = local
        .get_repository()
        .manage_files()
        .restore(Some(&local.workdir), None, None)
        .unwrap();
    assert_eq!((report.file_count, report.operation_ids), (30, vec![]));
    assert_eq!(local.read_files(), expected);

    fs::remove_dir_all(local.get_path("new")).unwrap();
    let options = CommitOptions {
        allow_mass_deletion: true,
        ..CommitOptions::default()
    };
    assert_eq!(local.workdir.commit(&options).unwrap().deleted_count, 30);
}

#[test]
fn rename_copy_and_append_store_little_after_a_key_rotation() {
    let [local, removed] = create_replicas();
    let bytes = generate_bytes(1, 12 << 20);
    local.write_file("renamed", &bytes[1..]);
    local.write_file("copied", &bytes[..100_000]);
    local.write_file("appended", &bytes[..10 << 20]);
    local.commit();
    let key = removed.get_repository().get_device().get_key().unwrap();
    local
        .open_application_handle()
        .remove_member(&key, &RemovalOptions::default())
        .unwrap();
    let stored_bytes = local.count_block_bytes();
    fs::rename(local.get_path("renamed"), local.get_path("new name")).unwrap();
    local.write_file("copy", &bytes[..100_000]);
    assert_eq!(local.commit().written_count, 2);
    assert_eq!(local.count_block_bytes(), stored_bytes);
    local.write_file("appended", &bytes[..(10 << 20) + 1000]);
    assert_eq!(local.commit().written_count, 1);
    assert!(local.count_block_bytes() - stored_bytes < 1_100_000);
}

#[test]
fn lost_blocks_that_no_one_else_holds_are_rebuilt_from_the_working_file() {
    let [left, right] = create_replicas();
    left.write_file("large", generate_bytes(1, 2_000_000));
    left.write_file("small", generate_bytes(2, 10_000));
    left.commit();
    let (repository, store) = (
        left.get_repository().get_id(),
        left.get_repository()
            .get_device()
            .get_block_store()
            .unwrap(),
    );
    let ids: Vec<_> = store
        .list_blocks(&repository, None, 100)
        .unwrap()
        .iter()
        .map(|(id, _)| *id)
        .collect();
    let options = CommitOptions {
        is_before_sync: true,
        ..CommitOptions::default()
    };
    for lost_ids in ids.chunks(1).chain([ids.as_slice()]) {
        store.delete_blocks(&repository, lost_ids).unwrap();
        assert_eq!(left.workdir.commit(&options).unwrap().operation_ids, []);
        assert!(
            !store
                .has_blocks(&repository, &ids)
                .unwrap()
                .contains(&false)
        );
    }
    converge(&left, &right);
}

#[test]
fn scan_that_overlaps_a_recursive_deletion_sees_it_whole() {
    let [local] = create_replicas();
    for index in 0..30 {
        local.write_file(&format!("data/{index}"), index.to_string());
    }
    local.commit();
    local.remove_file("data/0");
    let directory = local.get_path("data");
    let options = CommitOptions {
        deletion_rescan_delay: Some(Duration::ZERO),
        ..CommitOptions::default()
    };
    run_with_faults(
        usize::MAX,
        move |_| _ = fs::remove_dir_all(&directory),
        || local.workdir.commit(&options),
    );
    assert_eq!(local.list_tree_paths().len(), 30);
}
