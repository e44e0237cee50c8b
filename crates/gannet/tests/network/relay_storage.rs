//! A relay's backup, damage and volumes, as `docs/relay.md` describes them.

use std::{
    fs,
    path::{Path, PathBuf},
};

use gannet::{
    RemovalOptions,
    workdir::{EvictOptions, Workdir},
};
use gannet_relay::{Relay, RelayConfig};

use crate::harness::*;

const TRUST_RELAY: EvictOptions = EvictOptions {
    dry_run: false,
    trust_relay: true,
    trust_device: false,
};

fn flip_middle_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.iter().rposition(|byte| *byte != 0).unwrap() / 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn list_packs(environment: &Environment) -> Vec<PathBuf> {
    let mut paths = list_files(&environment.get_path("relay/packs"));
    paths.retain(|path| path.extension() == Some("pack".as_ref()));
    paths
}

fn delete_packs(environment: &Environment) {
    for path in list_packs(environment) {
        fs::remove_file(path).unwrap();
    }
}

/// Leaves the packs as in a backup of the volume that is older than the index.
fn truncate_packs(environment: &Environment) {
    for path in list_packs(environment) {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    }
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
fn sealed_content_leaves_the_spool_and_is_served_after_a_restart_and_without_the_index() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let (alice, url) = (upload_video(&environment, &relay), relay.get_url().clone());
    let block_bytes = read_metric(&relay, "gannet_block_bytes");
    relay.seal_blocks().unwrap();
    drop(relay);
    let lengths = list_packs(&environment).into_iter();
    assert_eq!(
        lengths.map(|path| path.metadata().unwrap().len()).max(),
        Some(0)
    );
    for path in list_files(&environment.get_path("relay")) {
        if path.to_string_lossy().contains("blocks.sqlite") {
            fs::remove_file(path).unwrap();
        }
    }
    let relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
    assert_eq!(read_metric(&relay, "gannet_block_bytes"), block_bytes);
    assert!(alice.sync_ok().bytes_sent < 10_000);
    assert_clone_is_complete(&environment, &alice, &relay);
}

#[test]
fn damaged_sealed_block_is_sent_again_by_a_holder() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = upload_video(&environment, &relay);
    relay.seal_blocks().unwrap();
    flip_middle_bit(&list_files(&environment.get_path("relay/packs/sealed"))[0]);
    let (carol, report) = environment.clone_from(&alice, relay.get_url(), "carol");
    assert_eq!(report.files_pending, 1);
    assert!((10_000..1_200_000).contains(&alice.sync_ok().bytes_sent));
    relay.seal_blocks().unwrap();
    carol.sync_ok();
    assert!(carol.read_file("video") == Some(generate_bytes(1, 3_000_000)));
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
    // The relay stops before the damage, since a restart resets the count of what its own scrub has dropped.
    let url = relay.get_url().clone();
    drop(relay);
    let packs = list_files(&environment.get_path("relay/packs"));
    flip_middle_bit(
        packs
            .iter()
            .max_by_key(|path| path.metadata().unwrap().len())
            .unwrap(),
    );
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

#[test]
fn pack_lost_while_the_relay_is_stopped_is_refilled_at_the_next_sync() {
    for damage_packs in [delete_packs, truncate_packs] {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let (alice, url) = (upload_video(&environment, &relay), relay.get_url().clone());
        drop(relay);
        damage_packs(&environment);
        let relay = Relay::start(RelayConfig {
            scrub_bytes_per_second: 0,
            ..environment.configure_restart("relay", &url)
        })
        .unwrap();
        alice.sync_ok();
        assert_clone_is_complete(&environment, &alice, &relay);
    }
}

#[test]
fn pack_lost_under_a_running_relay_is_refilled_without_a_read() {
    let environment = Environment::new();
    let relay = Relay::start(RelayConfig {
        scrub_bytes_per_second: 0,
        ..environment.configure_relay("relay")
    })
    .unwrap();
    let alice = upload_video(&environment, &relay);
    delete_packs(&environment);
    wait_until("the holder sends the content again", || {
        alice.sync_ok().bytes_sent > 3_000_000
    });
    assert_clone_is_complete(&environment, &alice, &relay);
}

#[test]
fn one_failed_read_reveals_every_block_of_a_lost_pack() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = upload_video(&environment, &relay);
    delete_packs(&environment);
    let (carol, report) = environment.clone_from(&alice, relay.get_url(), "carol");
    assert_eq!(report.files_pending, 1);
    alice.sync_ok();
    let workdir = Workdir::open(&alice.repository, &alice.directory).unwrap();
    let eviction = alice
        .repository
        .manage_files()
        .evict(Some(&workdir), "video", &TRUST_RELAY);
    assert_eq!(eviction.unwrap().file_count, 1);
    carol.sync_ok();
    assert!(carol.read_file("video") == Some(generate_bytes(1, 3_000_000)));
}

#[test]
fn upload_does_not_conceal_the_truncation_of_a_pack() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = upload_video(&environment, &relay);
    truncate_packs(&environment);
    alice.commit_file("photo", generate_bytes(2, 100_000));
    alice.sync_ok();
    alice.sync_ok();
    assert_clone_is_complete(&environment, &alice, &relay);
}

#[test]
fn compacted_device_refills_a_wiped_relay_from_its_working_files() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let (alice, url) = (upload_video(&environment, &relay), relay.get_url().clone());
    let count_block_bytes = || {
        let store = alice.get_device().as_local().get_block_store().unwrap();
        store.get_usage().unwrap().byte_count
    };
    // A removal starts a new key epoch, so the newest key does not reproduce the blocks.
    let removed = environment.open_device("removed");
    alice.grant(&removed);
    let removal =
        (alice.repository).remove_member(&removed.get_key().unwrap(), &RemovalOptions::default());
    removal.unwrap();
    let count_not_held = || alice.repository.get_status().unwrap().blocks_not_held;
    let workdir = Workdir::open(&alice.repository, &alice.directory).unwrap();
    alice
        .repository
        .manage_files()
        .compact(&workdir, &TRUST_RELAY)
        .unwrap();
    alice.sync_ok();
    let manifest_bytes = count_block_bytes();
    assert!(manifest_bytes < 4096);

    drop(relay);
    fs::remove_dir_all(environment.get_path("relay")).unwrap();
    let relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
    alice.sync_ok();
    assert_eq!((count_not_held(), count_block_bytes()), (0, manifest_bytes));
    assert_clone_is_complete(&environment, &alice, &relay);
}

#[test]
fn restart_deletes_an_unfinished_upload_only_if_the_quota_is_full() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let (alice, url) = (upload_video(&environment, &relay), relay.get_url().clone());
    let id = alice.repository.get_id();
    // Inline files use the quota as operations.
    for (index, bytes) in generate_bytes(99, 2_000_000).chunks(4000).enumerate() {
        fs::write(alice.directory.join(index.to_string()), bytes).unwrap();
    }
    let workdir = Workdir::open(&alice.repository, &alice.directory).unwrap();
    workdir.commit(&Default::default()).unwrap();
    alice.sync_ok();
    let blocks = Vec::from_iter((0..30).map(|seed| {
        gannet_core::block::VerifiedBlock::new([vec![0], generate_bytes(seed, 100_000)].concat())
            .unwrap()
    }));
    alice.commit_file("photo", generate_bytes(2, 2_500_000));
    for (quota_bytes, is_deleted) in [(10_000_000, false), (8_100_000, true)] {
        drop(relay);
        let store =
            gannet_store::BlockStore::open(&environment.get_path("relay"), Default::default());
        store.unwrap().put_blocks(&id, &blocks).unwrap();
        relay = Relay::start(RelayConfig {
            repository_quota_bytes: Some(quota_bytes),
            ..environment.configure_restart("relay", &url)
        })
        .unwrap();
        assert_eq!(alice.sync().is_complete(), is_deleted);
    }
    assert_clone_is_complete(&environment, &alice, &relay);
}
