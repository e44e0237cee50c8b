//! Directories that a user empties during a checkout.

use super::*;

/// Removes the entry at `path` with `remove_entry` as soon as a checkout has created it, and
/// asserts that its parent `site` remains on both replicas.
fn check_emptied_parent_remains(
    [remote, local]: &[Replica; 2],
    path: &str,
    remove_entry: fn(PathBuf) -> io::Result<()>,
) {
    local.pull(remote);
    let local_path = local.get_path(path);
    run_with_faults(
        usize::MAX,
        move |_| drop(remove_entry(local_path.clone())),
        || local.workdir.checkout(None),
    );
    assert!(!local.get_path(path).exists());
    assert!(local.get_path("site").is_dir());
    converge(local, remote);
    for replica in [remote, local] {
        assert!(!replica.get_path(path).exists());
        assert!(replica.get_path("site").is_dir());
    }
}

#[test]
fn removal_of_a_directory_during_its_checkout_keeps_the_parent() {
    for has_removed_sibling in [false, true] {
        let replicas @ [remote, local] = &create_replicas();
        if has_removed_sibling {
            fs::create_dir_all(remote.get_path("site/old")).unwrap();
            converge(remote, local);
            fs::remove_dir(remote.get_path("site/old")).unwrap();
        }
        fs::create_dir_all(remote.get_path("site/photos")).unwrap();
        check_emptied_parent_remains(replicas, "site/photos", fs::remove_dir);
    }
}

#[test]
fn removal_of_a_file_during_its_checkout_keeps_the_parent() {
    let replicas @ [remote, _] = &create_replicas();
    remote.write_file("site/photo", "pixels");
    check_emptied_parent_remains(replicas, "site/photo", fs::remove_file);
}
