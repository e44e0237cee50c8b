//! Renames whose two halves are committed or checked out apart, and tracked files that a rule ignores.

use super::*;

#[cfg(unix)]
#[test]
fn received_rename_widens_no_permissions() {
    use std::os::unix::fs::PermissionsExt;
    let [left, right] = create_replicas();
    left.write_file("private/renamed", "first");
    left.write_file("hidden/moved", "second");
    left.write_file("hidden/edited", "third");
    converge(&left, &right);
    for (path, mode) in [
        ("private", 0o700),
        ("private/renamed", 0o600),
        ("hidden", 0o700),
    ] {
        fs::set_permissions(right.get_path(path), fs::Permissions::from_mode(mode)).unwrap();
    }
    for (source, target) in [("private/renamed", "private/new"), ("hidden", "other")] {
        fs::rename(left.get_path(source), left.get_path(target)).unwrap();
    }
    left.write_file("other/edited", "fourth");
    converge(&left, &right);
    for path in ["private", "private/new", "other/moved", "other/edited"] {
        let mode = fs::metadata(right.get_path(path))
            .unwrap()
            .permissions()
            .mode();
        assert_eq!(mode & 0o077, 0, "{path}");
    }
    assert!(!right.get_path("hidden").exists());
}

#[test]
fn ignored_file_is_adopted_only_if_it_equals_a_version() {
    let [left, right] = create_replicas();
    for replica in [&left, &right] {
        replica.write_file("cache/outdated", "first");
        replica.write_file("cache/private", replica.get_key().to_string());
    }
    left.commit();
    left.write_file("cache/outdated", "second");
    for replica in [&left, &right] {
        replica.write_file(".gannetignore", "cache/\n");
    }
    right.pull(&left);
    assert_eq!(right.commit().operation_ids, []);
    let blocked = right.checkout().blocked;
    assert_eq!(
        Vec::from_iter(blocked.iter().map(|file| file.path.as_str())),
        ["cache/private"]
    );
    assert_eq!(right.read_text("cache/outdated").unwrap(), "second");
    assert_eq!(right.commit().operation_ids, []);
}

#[cfg(target_os = "linux")]
#[test]
fn ignored_file_follows_only_a_renamed_directory() {
    for is_directory_renamed in [true, false] {
        let [replica] = create_replicas();
        replica.write_file("old/deep/data.raw", "first");
        replica.write_file("old/notes", "notes");
        replica.commit();
        replica.write_file(".gannetignore", "*.raw\n");
        let is_trusted = |record: record::Record| record.stat != record.stat.to_untrusted();
        while !is_trusted((replica.workdir.state.get_record("old/notes").unwrap()).unwrap()) {
            replica.commit();
        }
        replica.write_file("saved.raw", "the second");
        if is_directory_renamed {
            fs::rename(replica.get_path("old"), replica.get_path("new")).unwrap();
        } else {
            fs::create_dir_all(replica.get_path("new/deep")).unwrap();
            fs::rename(replica.get_path("old/notes"), replica.get_path("new/notes")).unwrap();
            fs::remove_dir_all(replica.get_path("old")).unwrap();
        }
        let path = "new/deep/data.raw";
        fs::rename(replica.get_path("saved.raw"), replica.get_path(path)).unwrap();
        replica.commit();
        let is_committed = replica.list_tree_paths().contains(&path.to_owned());
        assert_eq!(is_committed, is_directory_renamed);
    }
}
