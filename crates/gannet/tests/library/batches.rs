//! Operations whose payloads share one ciphertext.

use std::collections::BTreeMap;

use gannet::{
    ApplyItem, Content, Device, FileSource, LogEvent, LogOptions, Repository, RepositoryConfig,
    TreePath,
};
use gannet_core::{RepositoryState, SegmentBuilder, VerifiedSegment, verify_batch};
use gannet_testing::generate_bytes;
use tempfile::TempDir;

use crate::{
    home::append_segments,
    node::{Node, create_secret, list_segments},
};

const ITEM_COUNT: usize = 1000;

fn create_replica(segments: Vec<VerifiedSegment>) -> (TempDir, Repository) {
    let home = tempfile::tempdir().unwrap();
    let device = Device::open_with_secret(&home, create_secret(0)).unwrap();
    let repository = device
        .join_repository(segments[0].get_repository(), RepositoryConfig::default())
        .unwrap();
    append_segments(&repository, segments);
    (home, repository)
}

/// Applies many small updates in one call, and returns the history and the expected files.
fn apply_updates() -> (Vec<VerifiedSegment>, BTreeMap<TreePath, Content>) {
    let node = Node::create_repository(0);
    let (id, empty) = (
        node.get_repository(),
        RepositoryState::new(node.get_repository()),
    );
    let (_home, repository) = create_replica(list_segments(&node.history, id, &empty));
    let mut expected = BTreeMap::new();
    let items = (0..ITEM_COUNT).map(|index| {
        let path =
            TreePath::new(format!("readings/station-{:03}.csv", index * index % 211)).unwrap();
        let bytes = generate_bytes(index as u8, 40);
        let source = if index % 17 == 0 {
            expected.remove(&path);
            FileSource::Delete
        } else {
            expected.insert(path.clone(), Content::Inline(bytes.clone().into()));
            FileSource::Bytes(bytes.into())
        };
        ApplyItem { path, source }
    });
    assert_eq!(
        repository
            .apply(items.collect(), "Hourly readings")
            .unwrap()
            .len(),
        ITEM_COUNT
    );
    (
        list_segments(
            repository.get_device().as_local().get_store().unwrap(),
            id,
            &empty,
        ),
        expected,
    )
}

fn assert_files(segments: Vec<VerifiedSegment>, expected: &BTreeMap<TreePath, Content>) {
    let (_home, repository) = create_replica(segments);
    let entries = repository.get_tree().unwrap().list_files(None).unwrap();
    let files = entries.iter().map(|entry| {
        (
            entry.path.clone(),
            repository.manage_files().read_content(entry).unwrap(),
        )
    });
    assert_eq!(BTreeMap::from_iter(files), *expected);
    let log = repository.list_log(&LogOptions::default()).unwrap();
    let is_update = |event: &LogEvent| matches!(event, LogEvent::Changed(payload) if payload.message == "Hourly readings");
    assert_eq!(
        log.iter().filter(|entry| is_update(&entry.event)).count(),
        ITEM_COUNT
    );
}

#[test]
fn small_update_in_a_batch_takes_less_than_twice_its_content() {
    let (segments, expected) = apply_updates();
    let total_bytes: usize = segments
        .iter()
        .map(|segment| segment.get_segment().encode().len())
        .sum();
    assert!(total_bytes < 80 * ITEM_COUNT, "{total_bytes}");
    assert_files(segments, &expected);
}

#[test]
fn tree_does_not_depend_on_where_segments_end() {
    let (segments, expected) = apply_updates();
    let secret = create_secret(0);
    for length in [1, 7] {
        let mut parts = Vec::new();
        for segment in &segments[1..] {
            for (index, bodies) in segment.get_segment().bodies.chunks(length).enumerate() {
                let first = segment.get_operation(index * length);
                let mut builder = SegmentBuilder::new(
                    first.repository,
                    first.origin,
                    first.dependencies.to_vec(),
                );
                bodies
                    .iter()
                    .for_each(|body| _ = builder.push(body.clone()).unwrap());
                parts.push((
                    builder.finish(|message| secret.sign(message)).unwrap(),
                    secret.get_peer_key(),
                ));
            }
        }
        assert_files([&segments[..1], &verify_batch(parts).0].concat(), &expected);
    }
}
