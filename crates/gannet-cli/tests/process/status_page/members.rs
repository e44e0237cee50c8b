//! Getting started, members and settings.

use super::*;
use crate::invitations::create_link;

#[track_caller]
fn read_link(browser: &mut Browser) -> String {
    browser.wait_for_script("document.querySelector('.qr-code path').getBBox().width > 20");
    browser
        .evaluate("document.querySelector('[name=link]').value")
        .as_str()
        .unwrap()
        .to_owned()
}

#[track_caller]
pub(super) fn submit_invitation(browser: &mut Browser, device: &Device, link: &str) {
    browser.fill_field("invitation", link);
    browser.fill_field("member_name", &device.name);
    browser.fill_field("directory", device.directory.to_str().unwrap());
    browser.activate_control("Join");
}

#[test]
fn a_team_is_created_joined_and_linked_without_a_terminal() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob, tablet] = ["alice", "bob", "tablet"].map(|name| {
        let mut device = environment.create_device(name);
        device.variables.push(("HOME", device.directory.clone()));
        device
    });
    let photo = generate_bytes(1, 100_000);
    alice.write_file("survey/photo.jpg", &photo);
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    wait_for_problem(browser, "No repositories yet");
    check_screen(browser, "overview-empty");
    browser.activate_control("Create a repository");
    browser.fill_field("member_name", "alice");
    browser.fill_field("relay_address", "relay");
    browser.fill_field(
        "recovery_directory",
        environment.get_path("recovery").to_str().unwrap(),
    );
    browser.activate_control("Create");
    browser.wait_for_text("contains all your files");
    check_screen(browser, "create");
    browser.activate_control("survey");
    browser.activate_control("Create");
    browser.wait_for_text("Invalid relay address");
    browser.fill_field("relay_address", &format!(" {} ", relay.url));
    browser.activate_control("Create");
    browser.activate_control("Held by a relay");
    browser.activate_control("Members");
    browser.activate_control("Create an invitation");
    let revoked_link = read_link(browser);
    browser.activate_control("Revoke");
    browser.answer_dialog("stops working", "Revoke");
    browser.wait_for_script("!document.body.innerText.includes('Open invitations')");
    browser.activate_control("Create an invitation");
    browser.wait_for_text("Open invitations");
    let link = read_link(browser);
    wait_until("the relay has the invitation", || {
        alice.run_json(&["status", "-C", "survey"])["verdict"] == "safe"
    });

    let _daemons = [&bob, &tablet].map(|device| device.start_daemon(&[]));
    browser.call("Page.navigate", json!({"url": get_page_url(&bob)}));
    browser.activate_control("Join with an invitation");
    for (invalid_link, expected) in [
        (&link[..40], "Copy the whole link"),
        (&revoked_link, "was revoked"),
    ] {
        submit_invitation(browser, &bob, invalid_link);
        browser.wait_for_text(expected);
    }
    check_screen(browser, "join");
    submit_invitation(browser, &bob, &link);
    bob.wait_for_file("survey/photo.jpg", &photo);
    browser.activate_control("Link another device");
    browser.activate_control("Create a link");
    let link = read_link(browser);
    check_screen(browser, "link");
    wait_until("the relay has the link", || {
        bob.run_json(&["status", "-C", "survey"])["verdict"] == "safe"
    });

    browser.call(
        "Page.navigate",
        json!({"url": get_page_url(&tablet) + "#screen=join"}),
    );
    submit_invitation(browser, &tablet, &link);
    tablet.wait_for_file("survey/photo.jpg", &photo);
    wait_for_title(browser, SAFE_TITLE);

    // A linked device also gets the repositories that are created later.
    bob.write_file("seals/count.txt", "12");
    bob.run_ok(&["init", "seals", "--relay", &relay.url]);
    browser.wait_for_text("seals");
    tablet.wait_for_file("seals/count.txt", "12");
}

#[test]
fn an_admin_reviews_and_removes_members_and_keeps_excluded_work() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    bob.write_file("early.txt", "early");
    bob.add_member(&environment.create_device("carol"), "reader");
    bob.run_ok(&["sync"]);
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    wait_for_problem(browser, "New member");
    check_screen(browser, "problem-new-member");
    browser.activate_control("Accept new members");
    browser.activate_control("Held by a relay");
    browser.wait_for_text("All your work here is held by a relay.");
    check_screen(browser, "status-safe");
    browser.activate_control("Members");
    browser.wait_for_text("last active");
    browser.activate_control("Make writer: carol");
    browser.answer_dialog("carol", "Make writer");
    browser.wait_for_script(
        "/carol\\s+writer · joined [^·]+· no known activity/.test(document.body.innerText)",
    );
    check_screen(browser, "members");

    browser.activate_control("Settings");
    browser.activate_control("Pause");
    wait_for_problem(browser, "Sync is paused");
    browser.activate_control("Status");
    browser.wait_for_script("!/Relays and peers|Add a relay/.test(document.body.innerText)");
    bob.write_file("late.txt", "late");
    bob.run_ok(&["sync"]);
    browser.activate_control("Members");
    browser.activate_control("Remove everywhere: bob");
    browser.answer_dialog("Remove bob from", "Remove");
    browser.wait_for_text("it keeps its access until this device has synced");
    browser.activate_control("Gannet");
    browser.activate_control("Resume all");
    wait_for_problem(browser, "Excluded by the removal of a device: 1 file");
    check_screen(browser, "problem-excluded");
    assert_eq!(alice.read_file("late.txt"), None);
    browser.activate_control("Keep this work");
    browser.answer_dialog("stays removed", "Keep this work");
    alice.wait_for_file("late.txt", "late");
    wait_for_title(browser, SAFE_TITLE);
    bob.run(&["sync"]).assert_stderr_contains("removed");
}

#[test]
fn stolen_creator_is_removed_everywhere_with_the_recovery_key_from_its_creation() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [laptop, spare] = ["laptop", "spare"].map(|name| environment.create_device(name));
    let key_directory = environment.get_path("drive/key").display().to_string();
    let Some((browser, _daemon)) = &mut open_page(&laptop) else {
        return;
    };
    for name in ["birds", "seals"] {
        laptop.write_file(&format!("{name}/count.txt"), name);
        let directory = laptop.directory.join(name).display().to_string();
        browser.activate_control("Create a repository");
        browser.fill_field("directory", &directory);
        browser.fill_field("member_name", "alice");
        if name == "birds" {
            browser.fill_field("relay_address", &relay.url);
            browser.fill_field("recovery_directory", &format!("{directory}/key"));
            browser.activate_control("Create");
            browser.wait_for_text("must stay private");
        }
        browser.fill_field("recovery_directory", &key_directory);
        browser.activate_control("Create");
        if name == "birds" {
            browser.answer_dialog("drive does not exist", "Create the directories");
        }
        browser.wait_for_script("!document.querySelector('[name=recovery_directory]')");
    }
    laptop.run_ok(&["device", "name", "laptop"]);
    laptop.run_ok(&["sync", "--all"]);

    let _daemon = spare.start_daemon(&[]);
    browser.call(
        "Page.navigate",
        json!({"url": get_page_url(&spare) + "#screen=join"}),
    );
    browser.activate_control("Use a recovery key instead");
    browser.fill_field("recovery_directory", &key_directory);
    browser.fill_field("relay_address", &relay.url);
    browser.fill_field("member_name", "alice");
    browser.fill_field("directory", spare.directory.to_str().unwrap());
    check_screen(browser, "recover");
    browser.activate_control("Join");
    spare.wait_for_file("seals/count.txt", "seals");
    browser.activate_control("Held by a relay");
    browser.activate_control("Members");
    browser.activate_control("Remove with the recovery key: alice (laptop)");
    browser.fill_field("recovery_directory", &key_directory);
    check_screen(browser, "members-recovery");
    browser.activate_control("Use the recovery key");
    browser.answer_dialog("from birds, seals?", "Remove");
    for name in ["birds", "seals"] {
        wait_until("the relay refuses the laptop", || {
            laptop
                .run(&["--repository", name, "sync"])
                .stderr
                .contains("removed")
        });
    }
}

#[test]
fn relays_are_added_limited_and_removed_and_leaving_warns_of_unsent_work() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = environment.create_device("alice");
    alice.run_ok(&["init"]);
    alice.write_file("notes.md", "412 pairs");
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    browser.activate_control("Add a relay");
    browser.activate_control("Leave anyway");
    browser.answer_dialog("the work that is not sent", "Cancel");
    browser.fill_field("relay_address", &relay.url);
    browser.activate_control("Add the relay");
    browser.fill_field("upload_limit", "12.5");
    browser.fill_field("daily_budget", "20");
    browser.activate_control("Save the limits");
    browser.wait_for_text("Saved the limits");
    check_screen(browser, "settings");
    let list_remotes = || alice.run_json(&["remote", "list"])["remotes"].take();
    assert_eq!(
        json!(
            ["upload_limit", "download_limit", "daily_budget"]
                .map(|name| list_remotes()[0][name].take())
        ),
        json!([12_500, null, 20_000_000])
    );

    browser.activate_control(&format!("Remove: {}", relay.get_address()));
    browser.answer_dialog("Stop syncing", "Remove");
    wait_for_problem(browser, "needs your attention");
    assert_eq!(list_remotes(), json!([]));
    browser.activate_control("Add the relay");
    wait_for_title(browser, SAFE_TITLE);
    browser.activate_control("Leave");
    browser.answer_dialog("Stop syncing", "Leave");
    wait_for_title(browser, "No repositories yet");
    assert_eq!(alice.read_text("notes.md").unwrap(), "412 pairs");
}

#[test]
fn joining_says_that_the_name_in_the_invitation_replaces_the_typed_one() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let [bob, carol] = ["bob", "carol"].map(|name| environment.create_device(name));
    let links = ["Bob Kerr", "Carol Ng"]
        .map(|name| create_link(&alice, &["invite", "create", "--name", name]));
    alice.run_ok(&["sync"]);
    (carol.run_ok(&["join", &links[1], "--member-name", "carol"]))
        .assert_stderr_contains("Members see you as Carol Ng");
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    browser.activate_control("Join with an invitation");
    submit_invitation(browser, &bob, &links[0]);
    browser.wait_for_text("Members see you as Bob Kerr, the name in the invitation.");
}

#[test]
fn joining_needs_no_name() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let link = create_link(&alice, &["invite", "create", "--name", "Bob Kerr"]);
    alice.run_ok(&["sync"]);
    let bob = environment.create_device("bob");
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    browser.activate_control("Join with an invitation");
    browser.fill_field("invitation", &link);
    browser.fill_field("member_name", "");
    browser.fill_field("directory", bob.directory.to_str().unwrap());
    browser.activate_control("Join");
    browser.wait_for_text("Members see you as Bob Kerr");
}

#[test]
fn a_contested_invitation_needs_attention_until_one_device_is_removed() {
    let environment = Environment::new();
    let [relay, other_relay] = ["relay", "other"].map(|name| environment.start_relay(name));
    let [alice] = environment.create_team(&relay, ["alice"]);
    alice.run_ok(&["remote", "add", &other_relay.url]);
    let link = create_link(&alice, &["invite", "create"]);
    alice.run_ok(&["sync"]);
    for (name, url) in [("first", &relay.url), ("second", &other_relay.url)] {
        let device = environment.create_device(name);
        device.run_ok(&["device", "name", "laptop"]);
        device.run_ok(&["join", &link, "--member-name", name, "--remote", url]);
    }
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    wait_for_problem(browser, "Remove the device that was not invited");
    check_screen(browser, "problem-contested");
    browser.activate_control("Review members");
    browser.activate_control("Remove from this repository: second (laptop)");
    browser.answer_dialog("It stays in its other repositories", "Remove");
    wait_for_title(browser, SAFE_TITLE);
}

#[test]
fn a_link_is_copied_and_its_revocation_is_pending_while_offline() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    for control in ["survey", "Members", "Create an invitation"] {
        browser.activate_control(control);
    }
    let link = read_link(browser);
    let permissions = ["clipboardReadWrite", "clipboardSanitizedWrite"];
    browser.call(
        "Browser.grantPermissions",
        json!({"permissions": permissions}),
    );
    browser.activate_control("Copy the link");
    browser.wait_for_text("Copied.");
    browser
        .evaluate("void navigator.clipboard.readText().then((text) => { window.copied = text })");
    browser.wait_for_script(&format!("window.copied === {}", json!(link)));
    browser.wait_for_text("Open invitations");
    wait_for_title(browser, SAFE_TITLE);

    relay.stop();
    browser.activate_control("Revoke");
    browser.answer_dialog("once this device has synced", "Revoke");
    wait_for_problem(browser, "its link works until this device has synced");
    relay.restart();
    browser.wait_for_script("!document.body.innerText.includes('Open invitations')");
}
