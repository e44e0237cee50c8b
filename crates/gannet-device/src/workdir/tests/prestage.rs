//! Files that are decrypted while their blocks arrive.

use std::os::unix::fs::PermissionsExt;

use super::*;

fn generate_video(seed: u8) -> Vec<u8> {
    generate_bytes(seed, MIN_PRESTAGED_BYTES as usize)
}

/// Returns a source with a file `video`, and a target that prestages it and has none of its blocks.
fn start_prestaging() -> (Replica, Replica) {
    let [source, target] = create_replicas();
    source.write_file("video", "first");
    converge(&source, &target);
    source.write_file("video", generate_video(1));
    source.commit();
    target.pull_operations(&source);
    target.workdir.prestage_largest_file(0).unwrap();
    (source, target)
}

fn take_prestaged_file(replica: &Replica) -> Option<File> {
    let tree = replica.get_repository().get_tree().unwrap();
    let entry = tree.get_file(&parse_path("video")).unwrap().unwrap();
    replica.workdir.prestager.take_file(&entry)
}

#[test]
fn prestaged_file_has_no_name_until_it_is_linked() {
    let (source, target) = start_prestaging();
    assert_eq!(target.checkout().waiting, [parse_path("video")]);
    target.pull_content(&source);
    let file = take_prestaged_file(&target).unwrap();
    let expected = generate_video(1);
    let files = read_directory(target.workdir.get_root());
    assert!(files.values().all(|bytes| *bytes != expected));
    filesystem::link_unnamed_file(&file, &target.workdir.root, "copy").unwrap();
    assert!(target.read_files()["copy"] == expected);
}

#[test]
fn checkout_of_a_prestaged_file_recovers_from_a_crash_at_each_step() {
    for crash_index in 0.. {
        let (source, target) = start_prestaging();
        let path = target.get_path("video");
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        target.pull_content(&source);
        let point_count = run_with_faults(crash_index, |_| {}, || target.workdir.checkout(None));
        assert!(take_prestaged_file(&target).is_none());
        converge(&source, &target);
        assert_eq!(source.list_tree_paths(), ["video"]);
        let metadata = path.metadata().unwrap();
        assert_eq!(metadata.len(), MIN_PRESTAGED_BYTES);
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
        if crash_index >= point_count {
            break;
        }
    }
}

#[test]
fn prestaged_file_of_a_superseded_version_is_not_used() {
    let (source, target) = start_prestaging();
    target.pull_content(&source);
    source.write_file("video", generate_video(2));
    target.pull(&source);
    target.checkout();
    assert!(target.read_files()["video"] == generate_video(2));
}

#[test]
fn prestaging_ends_if_the_blocks_never_arrive() {
    let (_source, target) = start_prestaging();
    assert!(take_prestaged_file(&target).is_none());
    target.workdir.prestage_largest_file(0).unwrap();
    assert_eq!(target.reopen(|_| {}).list_texts(), ["first"]);
}
