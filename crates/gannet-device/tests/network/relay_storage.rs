//! A relay's backup, damage and volumes, as `docs/relay.md` describes them.

use std::{fs, path::Path};

use gannet_relay::{Relay, RelayConfig};

use crate::harness::*;

fn flip_middle_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.iter().rposition(|byte| *byte != 0).unwrap() / 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Returns Alice, who has synced a file `video`. The device `carol` is a member that has not cloned yet.
fn upload_video(environment: &Environment, relay: &Relay) -> Member {
    let alice = environment.create_repository("alice", "survey", &[relay.get_url()]);
    alice.grant(&environment.open_device("carol"));
    alice.commit_file("video", generate_bytes(1, 3_000_000));
    alice.sync_ok();
    alice
}

#[track_caller]
fn assert_clone_is_complete(environment: &Environment, alice: &Member, relay: &Relay) {
    let (carol, report) = environment.clone_from(alice, relay.get_url(), "carol");
    assert!(report.is_complete(), "{report:#?}");
    assert!(carol.read_file("video") == alice.read_file("video"));
}

#[test]
fn backup_of_a_running_relay_without_its_indexes_serves_everything_after_a_repair() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = upload_video(&environment, &relay);
    let source = environment.get_path("relay");
    for path in list_files(&source)
        .iter()
        .filter(|path| !path.to_string_lossy().contains(".sqlite"))
    {
        let copy = environment
            .get_path("restored")
            .join(path.strip_prefix(&source).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(path, copy).unwrap();
    }
    drop(relay);
    let config = RelayConfig {
        identity_path: Some(environment.get_path("relay.identity")),
        should_repair: true,
        ..environment.configure_relay("restored")
    };
    assert_clone_is_complete(&environment, &alice, &Relay::start(config).unwrap());
}

#[test]
fn damaged_history_is_dropped_by_a_repair_and_refilled_by_a_member() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let (alice, url) = (upload_video(&environment, &relay), relay.get_url().clone());
    drop(relay);
    flip_middle_bit(&environment.get_path("relay/history.log"));
    let relay = Relay::start(RelayConfig {
        should_repair: true,
        ..environment.configure_restart("relay", &url)
    })
    .unwrap();
    assert!(alice.sync_ok().operations_sent > 0);
    assert_clone_is_complete(&environment, &alice, &relay);
}

#[test]
fn scrub_finds_a_damaged_block_and_a_holder_sends_only_that_one_again() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = upload_video(&environment, &relay);
    let packs = list_files(&environment.get_path("relay/packs"));
    flip_middle_bit(
        packs
            .iter()
            .max_by_key(|path| path.metadata().unwrap().len())
            .unwrap(),
    );
    // A pass that ended before the damage is followed by the next only after a restart.
    let url = relay.get_url().clone();
    drop(relay);
    let relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
    wait_until("the scrub drops the block", || {
        read_metric(&relay, "gannet_damaged_blocks_total") == 1.0
    });
    assert!((10_000..1_200_000).contains(&alice.sync_ok().bytes_sent));
    assert_clone_is_complete(&environment, &alice, &relay);
}

#[test]
fn lost_volume_is_refilled_onto_an_added_one() {
    let environment = Environment::new();
    let [lost, added] = ["lost", "added"].map(|name| environment.get_path(name));
    let relay = Relay::start(RelayConfig {
        volumes: vec![lost.clone()],
        ..environment.configure_relay("relay")
    })
    .unwrap();
    let (alice, url) = (upload_video(&environment, &relay), relay.get_url().clone());
    fs::remove_dir_all(lost).unwrap();
    assert_eq!(read_metric(&relay, "gannet_offline_volumes"), 1.0);
    drop(relay);
    let relay = Relay::start(RelayConfig {
        volumes: vec![added],
        ..environment.configure_restart("relay", &url)
    })
    .unwrap();
    assert!(alice.sync_ok().bytes_sent > 3_000_000);
    assert_clone_is_complete(&environment, &alice, &relay);
}
