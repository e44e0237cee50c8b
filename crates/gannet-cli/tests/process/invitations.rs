//! Invitations, linked devices, removal from all repositories, and announced relays.

mod devices;
mod reports;

use std::path::Path;

use gannet::{Author, Keyring, invitation::Invitation};
use gannet_core::{Body, History, InvitationTerms, Keys, Role};
use gannet_model::keyring::list_epochs;
use serde_json::json;

use crate::{
    harness::{Device, Environment, Relay, copy_directory, generate_bytes, sync_all, wait_until},
    newer_formats::write_operations,
};

pub fn create_link(inviter: &Device, arguments: &[&str]) -> String {
    inviter.run_json(arguments)["invitation"]
        .as_str()
        .unwrap()
        .to_owned()
}

/// Returns the creator of the repository `survey`, and a link that has reached the relay.
fn invite_to_survey(
    environment: &Environment,
    relay: &Relay,
    options: &[&str],
) -> (Device, String) {
    let [alice] = environment.create_team(relay, ["alice"]);
    alice.write_file("before.txt", "text");
    let link = create_link(&alice, &[&["invite", "create"], options].concat());
    alice.run_ok(&["sync"]);
    (alice, link)
}

fn join_survey(environment: &Environment, name: &str, link: &str) -> Device {
    let mut device = environment.create_device(name);
    device
        .run_with_input(&["join", "-", "--member-name", name], format!("{link}\r\n"))
        .assert_status(0);
    device.directory.push("survey");
    device
}

/// Commits on `writer`, and returns whether the secret of `link` opens that commit's epoch.
fn can_open_next_commit(writer: &Device, link: &str) -> bool {
    writer.write_file(&format!("{}.txt", writer.read_files().len()), "text");
    writer.commit();
    let home = gannet::Device::open(&writer.home).unwrap();
    let state = home.list_repositories().unwrap()[0]
        .as_local()
        .get_state()
        .unwrap();
    let store = home.as_local().get_store().unwrap();
    let (_, segment) =
        gannet_core::scan_segments(store, state.get_repository(), 0, state.get_position())
            .last()
            .unwrap()
            .unwrap();
    let Some(Body::Changes(changes)) = segment.get_segment().bodies.last() else {
        panic!("the last operation is not the commit");
    };
    let mut keyring = Keyring::new(link.parse::<Invitation>().unwrap().get_secret());
    keyring
        .get_key(store, &state, &changes.epoch)
        .unwrap()
        .is_some()
}

#[test]
fn one_link_joins_several_repositories_with_the_inviter_offline() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = ["alice", "bob"].map(|name| environment.create_device(name));
    let names = Vec::from_iter((0..18).map(|index| format!("site-{index}")));
    for name in &names {
        alice.run_ok(&["init", name, "--relay", &relay.url]);
        alice.write_file(&format!("{name}/photo.jpg"), generate_bytes(1, 10_000));
    }
    let arguments = ["invite", "create", "--name", "Bob"]
        .into_iter()
        .chain(names.iter().map(String::as_str));
    let link = create_link(&alice, &Vec::from_iter(arguments));
    bob.run(&["join", &link])
        .assert_status(3)
        .assert_stderr_contains("must sync");
    bob.run(&["join", &link[..link.len() - 3]])
        .assert_status(1)
        .assert_stderr_contains("truncated or mistyped");
    alice.run_ok(&["sync", "--all"]);
    alice
        .run(&["join", &link])
        .assert_status(1)
        .assert_stderr_contains("for another device");

    bob.write_file("work/site-0/private.txt", "text");
    for _ in 0..2 {
        let result = bob.run_json(&["join", &link, "--into", "work"]);
        assert_eq!(
            result["repositories"].as_array().unwrap().len(),
            names.len()
        );
        for repository in result["repositories"].as_array().unwrap() {
            assert!(
                Path::new(repository["working_directory"].as_str().unwrap())
                    .join("photo.jpg")
                    .exists()
            );
        }
    }
    bob.write_file("work/site-0-2/notes.txt", "text");
    bob.run_ok(&["sync", "--all"]);
    alice
        .run_ok(&["sync", "--all"])
        .assert_stderr_contains("New member: Bob");
    assert!(
        alice.read_file("site-0/notes.txt").is_some()
            && alice.read_file("site-0/private.txt").is_none()
    );
    let listing = &alice.run_json(&["invite", "list"])["invitations"][0];
    assert_eq!(
        (&listing["state"], &listing["devices"][0]["key"]),
        (&json!("used"), &json!(bob.get_key()))
    );
}

#[test]
fn used_revoked_or_expired_invitation_opens_nothing_later() {
    for ending in ["used", "revoked", "expired"] {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let lifetime = if ending == "expired" { "1s" } else { "2 weeks" };
        let (alice, link) = invite_to_survey(&environment, &relay, &["--expires", lifetime]);
        assert!(ending == "expired" || can_open_next_commit(&alice, &link));
        match ending {
            "used" => drop(join_survey(&environment, "bob", &link)),
            "revoked" => drop(alice.run_ok(&["invite", "revoke", &link])),
            _ => {}
        }
        alice.run_ok(&["sync"]);
        wait_until("the invitation ends", || {
            alice.run_json(&["invite", "list"])["invitations"][0]["state"] == ending
        });
        assert!(!can_open_next_commit(&alice, &link), "{ending}");
        let finder = environment.create_device("finder");
        finder
            .run(&["join", &link])
            .assert_status(1)
            .assert_stderr_contains(ending);
        assert!(finder.read_files().is_empty());
    }
}

#[test]
fn two_devices_that_use_one_invitation_are_shown_and_get_no_key_until_an_admin_chooses() {
    for (kept_index, removed_name) in [(0, "second"), (1, "first")] {
        let environment = Environment::new();
        let [relay, other_relay] = ["relay", "other"].map(|name| environment.start_relay(name));
        let (alice, link) = invite_to_survey(&environment, &relay, &[]);
        alice.run_ok(&["remote", "add", &other_relay.url]);
        alice.run_ok(&["sync"]);
        let mut second = environment.create_device("second");
        second.run_ok(&[
            "join",
            &link,
            "--member-name",
            "second",
            "--remote",
            &other_relay.url,
        ]);
        second.directory.push("survey");
        let devices = [join_survey(&environment, "first", &link), second];

        alice
            .run_ok(&["sync"])
            .assert_stderr_contains("first (")
            .assert_stderr_contains("second (");
        assert_eq!(
            alice.run_json(&["invite", "list"])["invitations"][0]["state"],
            "contested"
        );
        alice.write_file("secret.txt", "text");
        alice.run_ok(&["bundle", "create", "../alice.bundle"]);
        let bundle_path = alice.directory.join("../alice.bundle");
        let can_read = |device: &Device| {
            device.run(&["bundle", "apply", bundle_path.to_str().unwrap()]);
            assert!(device.export_history() == alice.export_history());
            device.read_file("secret.txt").is_some()
        };
        assert_eq!(devices.each_ref().map(can_read), [false, false]);

        alice.run_ok(&["member", "remove", removed_name]);
        alice.run_ok(&["bundle", "create", "../alice.bundle"]);
        assert_eq!(
            devices.each_ref().map(can_read),
            [kept_index == 0, kept_index == 1]
        );
        sync_all(&[&alice, &devices[kept_index]]);
    }
}

#[test]
fn relay_serves_only_the_first_redemption_and_an_invitation_writes_nothing_else() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let (alice, link) = invite_to_survey(&environment, &relay, &[]);
    let finder = environment.create_device("finder");
    copy_directory(&alice.home.join("history"), &finder.home.join("history"));
    let bob = join_survey(&environment, "bob", &link);

    let home = gannet::Device::open(&finder.home).unwrap();
    let (store, mut rng) = (home.as_local().get_store().unwrap(), rand::rng());
    let id = store.list_repositories().unwrap()[0];
    let epoch = list_epochs(&store.get_state_or_empty(&id).unwrap())[0];
    for is_redemption in [false, true] {
        let mut author = Author::new(link.parse::<Invitation>().unwrap().get_secret(), id);
        let mut transaction = author.begin(store, &mut rng).unwrap();
        match is_redemption {
            true => {
                _ = transaction
                    .redeem_invitation(&home.get_key().unwrap(), ["finder", ""])
                    .unwrap()
            }
            false => {
                _ = transaction
                    .push_body(Body::Keys(Keys {
                        epoch,
                        starts_epoch: false,
                        seals: Vec::new(),
                    }))
                    .unwrap()
            }
        }
        assert_eq!(
            store
                .append(id, transaction.finish().unwrap())
                .unwrap()
                .rejection
                .is_none(),
            is_redemption
        );
    }
    for _ in 0..2 {
        finder
            .run(&["join", &link])
            .assert_status(1)
            .assert_stderr_contains("another device used");
    }
    alice.run_ok(&["sync"]).assert_stderr_contains("finder (");
    bob.run_ok(&["sync"]);
}

#[test]
fn sync_revokes_an_expired_invitation_but_not_a_device_that_one_names() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob, carol] = environment.create_team(&relay, ["alice", "bob", "carol"]);
    let unused = environment.create_device("unused");
    write_operations(&bob, |transaction| {
        for key in [unused.get_key(), carol.get_key()] {
            let terms = InvitationTerms {
                expiry_s: 1,
                is_link: false,
            };
            transaction
                .add_grant(&key.parse().unwrap(), Role::Reader, [""; 2], Some(terms))
                .unwrap();
        }
    });
    bob.run_ok(&["bundle", "create", "../../bob.bundle"]);
    alice.run_ok(&["bundle", "apply", "../../bob.bundle"]);
    sync_all(&[&alice, &carol]);
    let log = alice.run_ok(&["log"]).get_text();
    assert_eq!(log.matches("Removed").count(), 1);
    assert!(log.contains(&format!("Removed {:.12}", unused.get_key())));
}

#[test]
fn one_command_removes_a_device_and_what_it_linked_wherever_it_may() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, laptop, tablet, phone] =
        ["alice", "laptop", "tablet", "phone"].map(|name| environment.create_device(name));
    let admit = |inviter: &Device, arguments: &[&str], device: &Device| {
        let link = create_link(inviter, arguments);
        inviter.run_ok(&["sync", "--all"]);
        device.run_ok(&["join", &link]);
    };
    for (device, name) in [(&alice, "birds"), (&alice, "seals"), (&laptop, "own")] {
        device.run_ok(&["init", name, "--relay", &relay.url]);
    }
    admit(
        &alice,
        &[
            "invite", "create", "birds", "seals", "--name", "bob", "--role", "admin",
        ],
        &laptop,
    );
    admit(&laptop, &["invite", "create", "own"], &alice);
    admit(&laptop, &["device", "link"], &tablet);
    admit(&tablet, &["device", "link"], &phone);
    let open_link = create_link(&tablet, &["invite", "create", "birds"]);
    tablet.run_ok(&["sync", "--all"]);
    alice.run_ok(&["sync", "--all"]);

    let result = alice
        .run(&["member", "remove", &laptop.get_key(), "--all", "--json"])
        .assert_status(1)
        .parse_json();
    assert_eq!(result["skipped"][0]["name"], "own");
    for index in 0..2 {
        assert_eq!(
            result["repositories"][index]["removed"]
                .as_array()
                .unwrap()
                .len(),
            3
        );
    }
    alice.run_ok(&["sync", "--all"]);
    for device in [&laptop, &tablet, &phone] {
        device.run(&["-C", "seals", "sync"]).assert_status(1);
    }
    environment
        .create_device("finder")
        .run(&["join", &open_link])
        .assert_status(1);
}

#[test]
fn announced_relay_is_used_beside_the_old_one_until_its_announcement_is_excluded() {
    let environment = Environment::new();
    let [mut old_relay, new_relay] = ["old", "new"].map(|name| environment.start_relay(name));
    let [alice, bob, carol] = environment.create_team(&old_relay, ["alice", "bob", "carol"]);
    bob.run(&["remote", "announce", &new_relay.url])
        .assert_status(1);
    alice.add_member(&bob, "admin");
    sync_all(&[&alice, &bob]);
    bob.run_ok(&["remote", "announce", &new_relay.url]);
    sync_all(&[&bob, &alice]);
    carol.run_ok(&["sync"]);
    old_relay.kill();
    carol.write_file("notes.txt", "text");
    sync_all(&[&carol, &alice]);
    assert!(alice.read_file("notes.txt").is_some());

    old_relay.restart();
    alice.run_ok(&["member", "remove", "bob", "--cutoff", "none"]);
    sync_all(&[&alice, &carol]);
    assert_eq!(
        carol.run_json(&["remote", "list"])["remotes"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn device_joins_unasked_only_what_its_inviter_grants() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let (alice, link) = invite_to_survey(&environment, &relay, &[]);
    let (bob, outsider) = (
        join_survey(&environment, "bob", &link),
        environment.create_device("outsider"),
    );
    for (device, name) in [(&alice, "seals"), (&outsider, "spam")] {
        let directory = format!("../{name}");
        device.write_file(&format!("{directory}/notes.txt"), name);
        device.run_ok(&["init", &directory, "--relay", &relay.url]);
        device.run_ok(&["-C", &directory, "member", "add", &bob.get_key()]);
        device.run_ok(&["sync", "--all"]);
    }
    let daemon = bob.start_daemon(&["--no-discovery", "--no-status-page"]);
    bob.wait_for_file("../seals/notes.txt", "seals");
    drop(daemon);

    let result = bob.run_json(&["discover"]);
    assert_eq!(result["repositories"], json!([]));
    bob.run_ok(&[
        "discover",
        "--accept",
        result["offered"][0]["repository_id"].as_str().unwrap(),
    ]);
    assert_eq!(bob.read_text("../spam/notes.txt").unwrap(), "spam");
}

#[test]
fn notice_of_a_new_member_shows_only_the_key_of_an_unnamed_device() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = ["alice", "bob"].map(|name| environment.create_device(name));
    alice.run_ok(&["init", "--relay", &relay.url, "--member-name", ""]);
    let link = create_link(&alice, &["invite", "create", "--name", "bob"]);
    alice.run_ok(&["sync"]);
    bob.run_ok(&["join", &link]);
    (alice.run_ok(&["sync"])).assert_stderr_contains(&format!("added by {:.12}", alice.get_key()));
}
