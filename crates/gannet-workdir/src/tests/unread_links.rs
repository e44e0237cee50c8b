//! The lifetime of the hard links in `.gannet/unread/`.

use std::os::unix::fs::MetadataExt;

use super::{filesystem::FileStat, *};

const NAME: &str = "photo.png";
const SIZE: usize = 100_000;

/// Returns Alice and Bob, who has read the first version of [`NAME`] but not its update.
fn create_unread_update() -> [Replica; 2] {
    let [alice, bob] = create_replicas();
    receive_update(&bob, &alice, 1);
    assert_eq!(bob.count_unread_links(), 0);
    bob.read_files();
    receive_update(&bob, &alice, 2);
    assert_eq!(bob.get_path(NAME).metadata().unwrap().nlink(), 2);
    [alice, bob]
}

fn receive_update(target: &Replica, source: &Replica, seed: u8) {
    source.write_file(NAME, generate_bytes(seed, SIZE));
    target.pull(source);
    assert_eq!(target.checkout().written_count, 1);
}

fn save_by_rename(replica: &Replica, seed: u8) {
    replica.write_file("new", generate_bytes(seed, SIZE));
    fs::rename(replica.get_path("new"), replica.get_path(NAME)).unwrap();
}

#[test]
fn link_follows_the_latest_update_and_survives_commits() {
    let [alice, bob] = create_unread_update();
    receive_update(&bob, &alice, 3);
    assert_eq!(bob.commit().operation_ids, []);
    assert_eq!(bob.count_unread_links(), 1);
    save_by_rename(&bob, 4);
    // The blocked update must not replace the link.
    alice.write_file(NAME, generate_bytes(5, SIZE));
    bob.pull(&alice);
    assert_eq!(bob.checkout().blocked.len(), 1);
    bob.commit();
    let notices = bob.workdir.list_notices().unwrap();
    assert!(
        matches!(notices[..], [Notice::StaleSave { .. }]),
        "{notices:?}"
    );
    assert_eq!(bob.count_unread_links(), 0);
}

#[test]
fn linking_and_unlinking_leave_the_record_current() {
    let [_alice, bob] = create_unread_update();
    let assert_record_is_current = || {
        let stat = FileStat::read(&File::open(bob.get_path(NAME)).unwrap()).unwrap();
        assert_eq!(
            bob.workdir.state.get_record(NAME).unwrap().unwrap().stat,
            stat
        );
    };
    assert_eq!(bob.commit().operation_ids, []);
    assert_record_is_current();
    bob.read_files();
    bob.write_file(".gannet/unread/1234", "link of release 0.2.0");
    assert_eq!(bob.commit().operation_ids, []);
    assert!(!bob.get_path(".gannet/unread").exists());
    assert_record_is_current();
}

#[test]
fn link_is_removed_with_its_file() {
    type Action = fn(&Replica, &Replica);
    fn delete_remotely(alice: &Replica, bob: &Replica) {
        alice.remove_file(NAME);
        bob.pull(alice);
        bob.checkout();
    }
    let actions: [(&str, Action); 5] = [
        ("remote deletion", delete_remotely),
        ("remote deletion of an edited file", |alice, bob| {
            save_by_rename(bob, 3);
            delete_remotely(alice, bob);
        }),
        ("scoped commit of a deletion", |_, bob| {
            bob.remove_file(NAME);
            let options = CommitOptions {
                scope: Some(&Scope::from_paths([NAME])),
                ..CommitOptions::default()
            };
            assert_eq!(bob.workdir.commit(&options).unwrap().deleted_count, 1);
        }),
        ("deletion of an ignored file", |_, bob| {
            bob.write_file(IGNORE_FILE_NAME, NAME);
            bob.remove_file(NAME);
            bob.commit();
        }),
        ("eviction", |_, bob| {
            let options = EvictOptions {
                trust_device: true,
                ..EvictOptions::default()
            };
            (bob.get_repository()
                .manage_files()
                .evict(Some(&bob.workdir), NAME, &options))
            .unwrap();
        }),
    ];
    for (description, action) in actions {
        let [alice, bob] = create_unread_update();
        action(&alice, &bob);
        assert_eq!(bob.count_unread_links(), 0, "{description}");
    }
}

#[test]
fn link_of_a_database_stays_while_it_is_open() {
    let [alice, bob] = create_unread_update();
    alice.remove_file(NAME);
    let connection = rusqlite::Connection::open(alice.get_path(NAME)).unwrap();
    connection.execute_batch("CREATE TABLE points (x)").unwrap();
    drop(connection);
    bob.pull(&alice);
    assert_eq!(bob.checkout().written_count, 1);
    assert_eq!(bob.count_unread_links(), 1);
    let connection = rusqlite::Connection::open(bob.get_path(NAME)).unwrap();
    (connection.execute_batch("INSERT INTO points VALUES (1)")).unwrap();
    assert_eq!(bob.commit().written_count, 1);
    assert_eq!(bob.count_unread_links(), 1);
    drop(connection);
    assert_eq!(bob.commit().operation_ids, []);
    assert_eq!(bob.count_unread_links(), 0);
}
