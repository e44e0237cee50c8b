//! Listing and removing bans. The network tests of `gannet` cover how a peer is banned.

use std::time::SystemTime;

use gannet_core::transfer::{Ban, BlockStorage, TransferBatch, TransferUpdate};
use serde_json::json;

use crate::harness::{Device, Environment};

/// Enough strikes that the ban outlasts the test on a loaded machine.
const STRIKE_COUNT: u32 = 5;

/// Stores a ban of `peer` in the home of `device`, and returns the banned key.
fn store_ban(device: &Device, peer: &Device) -> String {
    let remote = peer
        .get_key()
        .parse::<gannet_core::DeviceKey>()
        .unwrap()
        .signing;
    let ban = Ban {
        strike_count: STRIKE_COUNT,
        banned_at: SystemTime::UNIX_EPOCH.elapsed().unwrap(),
    };
    let batch = TransferBatch {
        updates: vec![TransferUpdate::Ban { remote, ban }],
        ..TransferBatch::default()
    };
    let device = gannet::Device::open(&device.home).unwrap();
    device
        .as_local()
        .get_block_store()
        .unwrap()
        .write_batch(&batch)
        .unwrap();
    remote.to_string()
}

#[test]
fn bans_are_listed_and_removed_by_key_prefix_or_device_key() {
    let environment = Environment::new();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| environment.create_device(name));
    alice.run_ok(&["init"]);
    let [bob_key, carol_key] = [&bob, &carol].map(|peer| store_ban(&alice, peer));
    alice
        .run_ok(&["ban", "list"])
        .assert_stdout_contains(&bob_key[..16])
        .assert_stdout_contains(&carol_key[..16]);

    alice.run_ok(&["ban", "remove", &bob_key[..16]]);

    let bans = &alice.run_json(&["ban", "list"])["bans"];
    assert_eq!(bans.as_array().unwrap().len(), 1);
    assert_eq!(bans[0]["key"], carol_key);
    assert_eq!(bans[0]["strike_count"], STRIKE_COUNT);
    assert_eq!(alice.get_status()["banned_peers"], json!([carol_key]));
    let result = alice.run_json(&["ban", "remove", &carol.get_key()]);
    assert_eq!(result["bans"], json!([]));
}
