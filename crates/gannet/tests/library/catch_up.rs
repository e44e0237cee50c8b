//! A backlog with more paths than the tree keeps decoded, and more than it collects for one write.

use std::collections::BTreeMap;

use gannet::{Change, Device, FileData, RepositoryConfig, TreePath, VersionRef};

use crate::{
    home::append_segments,
    node::{Node, create_secret, list_segments},
};

const DIRECTORY_COUNT: usize = 400;
const FILES_PER_DIRECTORY: usize = 100;

#[test]
fn large_backlog_is_written_in_parts_and_keeps_only_the_latest_versions() {
    let mut node = Node::create_repository(0);
    let id = node.get_repository();
    let home = tempfile::tempdir().unwrap();
    let device = Device::open_with_secret(&home, create_secret(0)).unwrap();
    let repository = device
        .join_repository(id, RepositoryConfig::default())
        .unwrap();
    // Long paths reach the limit of the sorted runs with few files.
    let prefix = format!("{}/", "d".repeat(250)).repeat(7);
    let mut expected = BTreeMap::<TreePath, VersionRef>::new();
    for round in 0..3 {
        node.run_transaction(|transaction| {
            for directory in 0..DIRECTORY_COUNT {
                let create_change = |index: usize| {
                    let path = TreePath::new(format!("{prefix}{directory}/{index:03}")).unwrap();
                    let is_deleted = round > 0 && index % 5 == round;
                    Change {
                        supersedes: Vec::from_iter(expected.remove(&path)),
                        file: (!is_deleted).then(|| FileData::new_inline(round.to_string(), 0)),
                        path,
                    }
                };
                let indexes = (0..FILES_PER_DIRECTORY).filter(|index| index % 4 != round);
                let changes = Vec::from_iter(indexes.map(create_change));
                let version = transaction.commit_changes(changes.clone(), "", 0)?[0].version;
                let written = changes.into_iter().filter(|change| change.file.is_some());
                expected.extend(written.map(|change| (change.path, version)));
            }
            Ok(())
        })
        .unwrap();
        let segments = list_segments(
            &node.history,
            id,
            &repository.as_local().get_state().unwrap(),
        );
        append_segments(&repository, segments);
        assert!(repository.as_local().prefetch_tree().unwrap());
        let has_index = home.path().join(format!("repositories/{id}.tree")).exists();
        // A round adds 56 MB of runs, and the third fills the spill file.
        assert_eq!(has_index, round == 2, "round {round}");
    }
    let files = repository.get_tree().unwrap().list_files(None).unwrap();
    assert_eq!(files.len(), expected.len());
    for (file, (path, version)) in files.into_iter().zip(expected) {
        assert_eq!((file.path, file.base.versions), (path, vec![version]));
    }
}
