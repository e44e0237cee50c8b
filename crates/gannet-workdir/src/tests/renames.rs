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
