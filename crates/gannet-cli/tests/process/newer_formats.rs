//! Operations of a later build pass through a relay and devices that do not know their kinds.

use gannet::{Author, Change, FileData, Payload, Transaction, TreePath};
use gannet_core::{Body, Extension, ExtensionKind, Role, WriteOutcome};

use crate::harness::{Device, Environment, sync_all};

fn create_extension(role: Role, is_critical: bool) -> Extension {
    Extension {
        kind: ExtensionKind {
            number: 1_000_000,
            role,
            is_critical,
        },
        data: "from a later release".into(),
    }
}

/// Appends the operations that `build` writes as `device`, without the checks of the commands.
pub fn write_operations(device: &Device, build: impl FnOnce(&mut Transaction)) -> WriteOutcome {
    let home = gannet::Device::open(&device.home).unwrap();
    let (store, id) = (
        home.as_local().get_store().unwrap(),
        home.list_repositories().unwrap()[0].get_id(),
    );
    let (mut author, mut rng) = (
        Author::new(home.get_secret().unwrap().clone(), id),
        rand::rng(),
    );
    let mut transaction = author.begin(store, &mut rng).unwrap();
    build(&mut transaction);
    store.append(id, transaction.finish().unwrap()).unwrap()
}

fn write_body(device: &Device, role: Role, is_critical: bool) -> WriteOutcome {
    let body = Body::Extension(create_extension(role, is_critical));
    write_operations(device, |transaction| {
        _ = transaction.push_body(body).unwrap()
    })
}

pub fn write_file_with_record(device: &Device, path: &str, is_critical: bool) {
    let payload = Payload {
        changes: vec![Change {
            path: TreePath::new(path).unwrap(),
            file: Some(FileData::new_inline("text", 0)),
            supersedes: Vec::new(),
        }],
        records: vec![create_extension(Role::Writer, is_critical)],
        ..Payload::default()
    };
    write_operations(device, |transaction| {
        _ = transaction.push_payload(payload).unwrap()
    });
}

#[test]
fn unknown_optional_kinds_are_skipped_and_forwarded() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    write_body(&alice, Role::Admin, false);
    write_file_with_record(&alice, "optional.txt", false);
    bob.write_file("bob.txt", "text");
    sync_all(&[&alice, &bob]);
    assert_eq!(bob.read_text("optional.txt").unwrap(), "text");
    assert!(alice.export_history() == bob.export_history());
}

#[test]
fn unknown_critical_record_is_pending_reported_and_forwarded() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob, carol] = environment.create_team(&relay, ["alice", "bob", "carol"]);
    write_file_with_record(&alice, "critical.txt", true);
    alice.write_file("later.txt", "text");
    for device in [&alice, &bob] {
        device
            .run(&["sync"])
            .assert_status(1)
            .assert_stderr_contains("needs a newer Gannet");
    }
    assert_eq!(Vec::from_iter(bob.read_files().into_keys()), ["later.txt"]);
    assert_eq!(bob.get_status()["operations_unsupported"], 1);
    bob.run_ok(&["status"])
        .assert_stdout_contains("a newer Gannet");
    bob.run_ok(&["log"])
        .assert_stdout_contains("needs a newer Gannet");
    bob.write_file("bob.txt", "text");
    bob.commit();

    let (_server, url) = bob.serve();
    carol.run(&["sync", &url]).assert_status(1);
    assert!(carol.export_history() == bob.export_history());
    assert!(carol.read_files() == bob.read_files());
}

#[test]
fn only_an_admins_unknown_critical_body_suspends_changes() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    assert!(write_body(&bob, Role::Admin, true).rejection.is_some());
    write_body(&bob, Role::Reader, true);
    let sync_devices = || {
        for device in [&alice, &bob, &alice] {
            device.run(&["sync"]);
        }
    };
    sync_devices();
    assert_eq!(alice.get_status()["operations_unsupported"], 1);
    alice.write_file("first.txt", "text");
    alice.commit();

    alice.add_member(&bob, "admin");
    sync_devices();
    assert_eq!(write_body(&bob, Role::Admin, true).rejection, None);
    sync_devices();
    alice.write_file("second.txt", "text");
    alice
        .run(&["commit"])
        .assert_status(1)
        .assert_stderr_contains("needs a newer Gannet");

    alice.run_ok(&["member", "remove", "bob", "--cutoff", "none"]);
    alice.commit();
    alice.run_ok(&["sync"]);
}
