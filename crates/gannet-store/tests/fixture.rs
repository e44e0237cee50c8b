//! Reads a stored copy of each format version, so that no change to a stored format goes unnoticed.

mod common;

use std::{fs, path::Path};

use common::{create_blocks, generator::Generator, list_files, read_history};
use gannet_core::{Checkpoint, History, PeerKey, RepositoryId, Write, transfer::Root};
use gannet_store::{BlockStore, BlockStoreOptions, Store};
use gannet_testing::copy_directory;
use tempfile::tempdir;

const FIXTURE_PATHS: [&str; 2] = [
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixture/version-1"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixture/version-2"),
];
const REPOSITORY: &str = "6c44c94b962219401ed6cf7a493047eac11d818cb3ded0c5361d446c9c88de9a";
const HISTORY_DIGEST: &str = "8207d2052ee166115d6a47b1367802886799b52bafbb94c20948c29486c2230b";
const REMOTE: PeerKey = PeerKey([5; 32]);
const TICKET: [u8; 32] = [6; 32];

fn check_contents(directory: &Path) {
    let repository = REPOSITORY.parse().unwrap();
    let store = Store::open(directory).unwrap();
    assert_eq!(store.verify().unwrap().errors, [""; 0]);
    assert_eq!(read_history(&store, &repository).unwrap().len(), 41);
    let digest = store
        .get_state_or_empty(&repository)
        .unwrap()
        .compute_history_digest();
    assert_eq!(RepositoryId(digest).to_string(), HISTORY_DIGEST);
    let report = BlockStore::open(directory, BlockStoreOptions::default())
        .unwrap()
        .verify()
        .unwrap();
    assert_eq!(
        (report.checked.byte_count, report.damaged_blocks),
        (1500, vec![])
    );
}

/// Returns the definitions of the tables and indexes of the database at `path`.
fn read_schema(path: &Path) -> Vec<String> {
    let connection = rusqlite::Connection::open(path).unwrap();
    let mut statement = connection
        .prepare("SELECT sql FROM sqlite_schema WHERE sql NOT NULL ORDER BY name")
        .unwrap();
    let definitions = statement
        .query_map([], |row| row.get::<_, String>(0))
        .unwrap();
    definitions
        .map(|definition| {
            definition
                .unwrap()
                .split_whitespace()
                .collect::<Vec<_>>()
                .join(" ")
        })
        .collect()
}

#[test]
fn each_version_is_read_through_its_indexes() {
    for fixture_path in FIXTURE_PATHS {
        let directory = tempdir().unwrap();
        copy_directory(fixture_path.as_ref(), directory.path());
        check_contents(directory.path());
        let repository = REPOSITORY.parse().unwrap();
        assert_eq!(
            Store::open(directory.path())
                .unwrap()
                .get_checkpoint(&REMOTE, &repository)
                .unwrap()
                .ticket,
            Some(TICKET)
        );
        let blocks = BlockStore::open(directory.path(), BlockStoreOptions::default()).unwrap();
        let (root, _) = blocks.list_blocks(&repository, None, 1).unwrap()[0];
        assert!(blocks.is_complete(&repository, &root).unwrap());
    }
}

#[test]
fn each_version_is_read_from_its_log_and_packs_alone() {
    for fixture_path in FIXTURE_PATHS {
        let directory = tempdir().unwrap();
        copy_directory(fixture_path.as_ref(), directory.path());
        list_files(directory.path(), ".sqlite")
            .iter()
            .for_each(|path| fs::remove_file(path).unwrap());
        BlockStore::repair(directory.path(), BlockStoreOptions::default()).unwrap();
        check_contents(directory.path());
    }
}

#[test]
fn new_store_has_the_tables_of_each_upgraded_version() {
    for fixture_path in FIXTURE_PATHS {
        let (old, new) = (tempdir().unwrap(), tempdir().unwrap());
        copy_directory(fixture_path.as_ref(), old.path());
        Store::open(new.path()).unwrap();
        for directory in [&old, &new] {
            BlockStore::open(directory.path(), BlockStoreOptions::default()).unwrap();
        }
        for name in ["history.sqlite", "blocks.sqlite"] {
            assert_eq!(
                read_schema(&new.path().join(name)),
                read_schema(&old.path().join(name))
            );
        }
    }
}

#[test]
#[ignore = "writes the fixture of a new format version, and prints its constants"]
fn write_fixture() {
    let directory = Path::new(FIXTURE_PATHS.last().unwrap());
    assert!(
        !directory.exists(),
        "the fixture of a version never changes"
    );
    let mut generator = Generator::new(1, 2);
    let repository = generator.repository;
    let store = Store::open(directory).unwrap();
    for segments in [
        generator.setup.clone(),
        generator.create_segments(30),
        generator.create_segments(10),
    ] {
        store.append(repository, segments).unwrap();
    }
    let checkpoint = Checkpoint {
        ticket: Some(TICKET),
        ..Checkpoint::default()
    };
    store
        .write(vec![Write::Checkpoint {
            remote: REMOTE,
            repository,
            checkpoint,
        }])
        .unwrap();
    let digest = store
        .get_state_or_empty(&repository)
        .unwrap()
        .compute_history_digest();
    println!("repository {repository} digest {}", RepositoryId(digest));

    let writer = BlockStore::open(directory, BlockStoreOptions::default())
        .unwrap()
        .create_writer(&repository);
    for block in create_blocks(1, 3, 500) {
        writer.put(&block).unwrap();
        writer
            .flush_roots(&[Root {
                id: block.get_id(),
                tree_bytes: 500,
                block_count: 1,
            }])
            .unwrap();
    }
    drop((store, writer));
    // Closing a plain connection folds the write-ahead log into the database.
    for name in ["history.sqlite", "blocks.sqlite"] {
        read_schema(&directory.join(name));
    }
    list_files(directory, "lock")
        .iter()
        .filter(|path| path.metadata().unwrap().len() == 0)
        .for_each(|path| fs::remove_file(path).unwrap());
}
