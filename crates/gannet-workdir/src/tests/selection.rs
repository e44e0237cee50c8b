//! Pinning, evicting and compacting.

use super::*;

const SIZE: usize = 600_000;
const TRUST_DEVICE: EvictOptions = EvictOptions {
    dry_run: false,
    trust_relay: false,
    trust_device: true,
};

fn evict(replica: &Replica, pattern: &str, options: EvictOptions) -> Result<EvictReport> {
    replica
        .get_repository()
        .manage_files()
        .evict(Some(&replica.workdir), pattern, &options)
}

fn get_states(replica: &Replica) -> Vec<FileState> {
    let entries = replica
        .get_repository()
        .get_tree()
        .unwrap()
        .list_files(None)
        .unwrap();
    replica
        .get_repository()
        .manage_files()
        .get_file_states(&entries, Some(&replica.workdir))
        .unwrap()
}

fn read_content(replica: &Replica, path: &str) -> Result<Vec<u8>> {
    let entry = replica
        .get_repository()
        .get_tree()?
        .get_file(&parse_path(path))?
        .unwrap();
    let mut output = Vec::new();
    replica
        .get_repository()
        .manage_files()
        .write_content(&entry, &mut output)
        .map(|()| output)
}

#[test]
fn first_pin_limits_fetching_to_pinned_and_inline_files() {
    let [source, tablet] = create_replicas();
    source.write_file("a/video", generate_bytes(1, SIZE));
    source.write_file("b/video", generate_bytes(2, SIZE));
    source.write_file("note", "text");
    source.commit();
    tablet.get_repository().manage_files().pin("a/").unwrap();
    tablet.pull_operations(&source);
    assert_eq!(
        get_states(&tablet),
        [
            FileState::Waiting,
            FileState::NotSelected,
            FileState::Complete
        ]
    );
    tablet.pull(&source);
    assert_eq!(tablet.checkout().written_count, 2);
    assert!(matches!(
        read_content(&tablet, "b/video"),
        Err(WorkdirError::ContentNotSelected { .. })
    ));
    assert_eq!(tablet.commit().operation_ids, []);
    tablet
        .get_repository()
        .manage_files()
        .pin("./b/video")
        .unwrap();
    converge(&source, &tablet);
}

#[test]
fn unpinned_file_is_kept_up_to_date_until_it_is_evicted() {
    let [source, tablet] = create_replicas();
    source.write_file("video", generate_bytes(1, SIZE));
    converge(&source, &tablet);
    tablet
        .get_repository()
        .manage_files()
        .unpin("video")
        .unwrap();
    source.write_file("video", generate_bytes(2, SIZE));
    converge(&source, &tablet);
    let preview = evict(
        &tablet,
        "video",
        EvictOptions {
            dry_run: true,
            ..TRUST_DEVICE
        },
    )
    .unwrap();
    assert_eq!(tablet.read_files().len(), 1);
    assert_eq!(
        evict(&tablet, "video", TRUST_DEVICE).unwrap().freed_bytes,
        preview.freed_bytes
    );
    tablet.pull(&source);
    tablet.checkout();
    assert_eq!(
        (tablet.read_files().len(), tablet.count_block_bytes()),
        (0, 0)
    );
    assert_eq!(get_states(&tablet), [FileState::NotSelected]);
    assert_eq!(tablet.commit().operation_ids, []);
    tablet.get_repository().manage_files().pin("video").unwrap();
    converge(&source, &tablet);
}

#[test]
fn evict_needs_a_trusted_holder_for_content_authored_here() {
    let [author, other] = create_replicas();
    author.write_file("video", generate_bytes(1, SIZE));
    author.commit();
    let trust_relay = EvictOptions {
        trust_relay: true,
        ..EvictOptions::default()
    };
    let is_refused = |options| {
        matches!(
            evict(&author, "video", options),
            Err(WorkdirError::OnlyCopy { .. })
        )
    };
    assert!(is_refused(trust_relay) && is_refused(TRUST_DEVICE));
    other.pull(&author);
    assert!(is_refused(EvictOptions::default()) && is_refused(trust_relay));
    assert_eq!(get_states(&author), [FileState::Complete]);
    assert_eq!(evict(&author, "video", TRUST_DEVICE).unwrap().file_count, 1);
    assert_eq!(author.count_block_bytes(), 0);
}

#[test]
fn evict_keeps_uncommitted_edits_and_shared_blocks() {
    let [source, tablet] = create_replicas();
    let bytes = generate_bytes(1, 4 << 20);
    source.write_file("evicted/longer", &bytes);
    source.write_file("evicted/edited", generate_bytes(2, SIZE));
    source.write_file("kept", &bytes[..3 << 20]);
    converge(&source, &tablet);
    tablet.write_file("evicted/edited", "edit");
    let report = evict(&tablet, "evicted", TRUST_DEVICE).unwrap();
    assert_eq!((report.file_count, report.blocked.len()), (1, 1));
    assert!(tablet.read_files().keys().eq(["evicted/edited", "kept"]));
    tablet.remove_file("kept");
    assert!(read_content(&tablet, "kept").unwrap() == bytes[..3 << 20]);
}

#[test]
fn compact_drops_only_blocks_with_another_copy_and_does_not_fetch_them_again() {
    let [source, laptop] = create_replicas();
    source.write_file("received", generate_bytes(1, 4 << 20));
    converge(&source, &laptop);
    let received_bytes = laptop.count_block_bytes();
    laptop.write_file("authored", generate_bytes(2, SIZE));
    laptop.commit();
    let authored_bytes = laptop.count_block_bytes() - received_bytes;
    let report = laptop
        .get_repository()
        .manage_files()
        .compact(&laptop.workdir, &TRUST_DEVICE)
        .unwrap();
    assert_eq!(report.file_count, 1);
    assert!((SIZE as u64..=laptop.count_block_bytes()).contains(&report.retained_bytes));
    converge(&source, &laptop);
    // The manifest of the compacted file stays.
    assert!(laptop.count_block_bytes() <= authored_bytes + 4096);
    assert_eq!(get_states(&laptop), [FileState::Complete; 2]);
    assert!(read_content(&laptop, "received").unwrap() == generate_bytes(1, 4 << 20));
    laptop.remove_file("received");
    laptop
        .get_repository()
        .manage_files()
        .restore(Some(&laptop.workdir), None, None)
        .unwrap();
    converge(&source, &laptop);
    assert_eq!(laptop.read_files().len(), 2);
}

#[test]
fn malformed_pattern_changes_nothing() {
    let [local] = create_replicas();
    for pattern in ["", "!a", "[z-a]"] {
        assert!(matches!(
            local.get_repository().manage_files().pin(pattern),
            Err(WorkdirError::InvalidPattern { .. })
        ));
    }
    assert!(
        local
            .get_repository()
            .manage_files()
            .get_selection()
            .unwrap()
            .is_everything()
    );
}

#[test]
fn compact_keeps_the_blocks_of_a_database_snapshot() {
    let [author, reader] = create_replicas();
    (rusqlite::Connection::open(author.workdir.get_root().join("survey.gpkg")).unwrap())
        .execute_batch("CREATE TABLE photos AS SELECT randomblob(600000)")
        .unwrap();
    converge(&author, &reader);
    for replica in [&author, &reader] {
        let report = replica
            .get_repository()
            .manage_files()
            .compact(&replica.workdir, &TRUST_DEVICE)
            .unwrap();
        assert_eq!(
            (report.freed_bytes, report.retained_bytes),
            (0, replica.count_block_bytes())
        );
        assert!(report.retained_bytes > 600_000);
    }
}

#[test]
fn evict_keeps_the_blocks_of_an_equal_file_that_waits_for_an_update() {
    let [source, tablet] = create_replicas();
    for path in ["evicted", "outdated"] {
        source.write_file(path, generate_bytes(1, SIZE));
    }
    converge(&source, &tablet);
    source.write_file("outdated", generate_bytes(2, SIZE));
    source.commit();
    tablet.pull_operations(&source);
    let expected_bytes = tablet.count_block_bytes();
    assert_eq!(
        evict(&tablet, "evicted", TRUST_DEVICE).unwrap().file_count,
        1
    );
    assert_eq!(tablet.count_block_bytes(), expected_bytes);
}
