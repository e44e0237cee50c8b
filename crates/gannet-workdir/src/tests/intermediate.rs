//! Versions that are shown while the content of the newest one is absent.

use super::*;

const PATH: &str = "survey.bin";

fn generate_version(index: u8) -> Vec<u8> {
    generate_bytes(index, 20_000)
}

/// Gives `local` the operations of versions 0 to 3, the content of 0 to 2, and a file with version 0 if `has_file`.
fn prepare_versions(has_file: bool) -> [Replica; 2] {
    let [remote, local] = create_replicas();
    for index in 0..3 {
        remote.write_file(PATH, generate_version(index));
        local.pull(&remote);
        if has_file && index == 0 {
            local.checkout();
        }
    }
    remote.write_file(PATH, generate_version(3));
    remote.commit();
    local.pull_operations(&remote);
    [remote, local]
}

#[test]
fn newest_complete_version_is_shown_and_the_path_stays_waiting() {
    for has_file in [false, true] {
        let [remote, local] = prepare_versions(has_file);
        for expected_count in [1, 0] {
            let report = local.checkout();
            assert_eq!(report.written_count, expected_count);
            assert_eq!(report.waiting_count, 1);
            assert_eq!(
                local.workdir.list_waiting_files().unwrap(),
                [parse_path(PATH)]
            );
            assert!(local.read_files()[PATH] == generate_version(2));
            assert_eq!(local.commit().operation_ids, []);
        }
        local.pull_content(&remote);
        assert_eq!(local.checkout().waiting_count, 0);
        assert!(local.read_files()[PATH] == generate_version(3));
    }
}

#[test]
fn newest_version_is_checked_out_after_a_crash_at_any_point() {
    for crash_index in 0..10 {
        let [remote, local] = prepare_versions(true);
        run_with_faults(crash_index, |_| {}, || local.workdir.checkout(None));
        local.pull_content(&remote);
        local.checkout();
        assert!(local.read_files()[PATH] == generate_version(3));
        assert_eq!(local.commit().operation_ids, []);
    }
}

#[test]
fn edit_before_or_after_an_intermediate_version_is_a_conflict() {
    for is_edited_first in [false, true] {
        let [remote, local] = prepare_versions(true);
        if !is_edited_first {
            local.checkout();
        }
        local.write_file(PATH, "edit");
        local.checkout();
        assert_eq!(local.read_text(PATH).unwrap(), "edit");
        converge(&local, &remote);
        let mut expected =
            [b"edit".to_vec(), generate_version(3)].map(|bytes| (PATH.into(), bytes));
        expected.sort();
        assert!(local.list_versions() == expected);
    }
}
