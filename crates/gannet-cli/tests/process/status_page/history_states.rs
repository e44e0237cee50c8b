//! The problems that follow from the history alone, without a report from a relay.

use super::*;
use crate::purge::{contains_sample, create_recoverable_team, sample_packs, wait_until_erased};

#[test]
fn an_unfinished_join_is_pending_until_the_grant_arrives() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = ["alice", "bob"].map(|name| environment.create_device(name));
    let url = alice.init(&relay);
    alice.add_member(&bob, "writer");
    alice.write_file("notes.md", "412 pairs");
    alice.run_ok(&["sync"]);
    relay.stop();
    bob.run(&["clone", &url, "."]).assert_status(3);
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    wait_for_title(browser, "Joining is not complete");
    wait_for_problem(browser, "It continues when a relay is connected");
    assert!(!browser.get_text().contains("All your work is held"));
    check_screen(browser, "problem-grant-missing");
    relay.restart();
    browser.activate_control("Sync now");
    wait_for_title(browser, SAFE_TITLE);
    bob.wait_for_file("notes.md", "412 pairs");
    browser.wait_for_text("survey");
}

#[test]
fn a_received_file_is_pending_until_it_is_in_the_directory() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    wait_for_title(browser, SAFE_TITLE);
    // A long command in the working directory holds this lock, which delays the daemon's checkout.
    let lock = fs::File::open(bob.directory.join(".gannet/lock")).unwrap();
    lock.lock().unwrap();
    alice.write_file("notes.md", "412 pairs");
    alice.run_ok(&["sync"]);
    wait_for_problem(browser, "Received, not in the directory yet: 1 file");
    wait_for_title(browser, "Received files are being written");
    assert!(!bob.directory.join("notes.md").exists());
    check_screen(browser, "problem-outdated");
    drop(lock);
    wait_for_title(browser, SAFE_TITLE);
    assert!(bob.directory.join("notes.md").exists());
}

#[test]
fn a_purge_needs_attention_until_it_is_approved_on_the_page() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for (seed, path) in [(1, "consent.pdf"), (2, "nests.jpg")] {
        alice.write_file(path, generate_bytes(seed, 100_000));
    }
    sync_all(&[&alice, &bob]);
    let purge_path = |path| {
        alice.run_ok(&["purge", path]);
        alice.run_ok(&["sync"]);
    };
    purge_path("consent.pdf");
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    wait_for_problem(browser, "Purged by an admin");
    check_screen(browser, "problem-pending-purge");
    browser.activate_control("Review the purge");
    browser.wait_for_text("alice purged 1 version of consent.pdf");
    check_screen(browser, "dialog-purge");

    // A confirmation never covers a purge that its dialog did not name.
    let list_pending = || bob.run_json(&["release", "list"])["releases"].take();
    purge_path("nests.jpg");
    wait_until("both purges arrive", || !list_pending()[1].is_null());
    browser.activate_control("Erase permanently");
    browser.wait_for_text("alice purged 1 version of nests.jpg");
    assert_eq!(list_pending().as_array().unwrap().len(), 2);
    browser.activate_control("Erase permanently");
    wait_for_title(browser, SAFE_TITLE);
    assert_eq!(list_pending(), json!([]));
}

#[test]
fn an_independent_admins_approval_on_the_page_erases_the_relay_and_other_devices() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let ([alice, bob], recovery_home) =
        create_recoverable_team(&environment, &relay, ["alice", "bob"]);
    // A grant by the recovery key makes Carol independent of Alice.
    let carol = environment.create_device("carol");
    let grant = [
        "--role=admin",
        "--name=carol",
        "--recovery-home",
        &recovery_home,
    ];
    alice.run_ok(&[&["member", "add", &carol.get_key()], &grant[..]].concat());
    alice.write_file("consent.pdf", generate_bytes(1, 100_000));
    sync_all(&[&alice, &bob]);
    let url = alice.run_json(&["remote", "list"])["remotes"][0]["url"].take();
    carol.run_ok(&["clone", url.as_str().unwrap(), "."]);
    let samples = sample_packs(&relay);
    alice.run_ok(&["purge", "consent.pdf"]);
    sync_all(&[&alice, &bob]);
    let Some((browser, _daemon)) = &mut open_page(&carol) else {
        return;
    };
    wait_for_problem(browser, "Purged by an admin");
    browser.activate_control("Review the purge");
    browser.wait_for_text("As an admin, you also approve that for the relays and other devices.");
    check_screen(browser, "dialog-purge-as-admin");
    browser.activate_control("Cancel");
    browser.activate_control("Review the purge");
    // Alice has no name in this repository.
    let author = &alice.get_key()[..12];
    browser.wait_for_text(&format!("{author} purged 1 version of consent.pdf"));
    for directory in [&relay.data_directory, &bob.home, &carol.home] {
        assert!(contains_sample(directory, &samples), "{directory:?}");
    }

    browser.activate_control("Erase permanently");
    wait_until_erased(&relay, &samples);
    wait_for_title(browser, SAFE_TITLE);
    bob.run_ok(&["sync"]);
    assert_eq!(bob.run_json(&["release", "list"])["releases"], json!([]));
    for device in [&bob, &carol] {
        assert!(!contains_sample(&device.home, &samples), "{}", device.name);
    }
}

#[test]
fn a_removal_in_the_history_needs_attention_without_a_relay() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    relay.stop();
    alice.run(&["member", "remove", "bob"]);
    let bundle_path = environment.get_path("removal.bundle");
    let bundle_path = bundle_path.to_str().unwrap();
    alice.run_ok(&["bundle", "create", bundle_path]);
    bob.run(&["bundle", "apply", bundle_path]);
    assert_eq!(bob.get_status()["problems"][0]["kind"], "removed");
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    wait_for_problem(browser, "This device was removed");
    browser.wait_for_text("Staying online does not fix this");
    bob.write_file("notes.md", "412 pairs");
    wait_for_problem(browser, "Only on this device: 1 file");
    check_screen(browser, "problem-removed");
    let text = browser.get_text();
    for misleading_text in ["Stay online for", "It keeps trying", "The relay says"] {
        assert!(!text.contains(misleading_text), "{text}");
    }
    assert_eq!(text.matches("Only on this device").count(), 1, "{text}");
    browser.activate_control("See the admins");
    browser.wait_for_script("/alice.*\\s+admin/.test(document.body.innerText)");
}

#[test]
fn state_is_named_exported_and_restored() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for device in [&alice, &bob] {
        device.write_file(&format!("{}.txt", device.name), "first");
        device.commit();
    }
    sync_all(&[&alice, &bob, &alice]);
    let expected = alice.read_files();
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    for control in ["survey", "History", "Named and earlier states"] {
        browser.activate_control(control);
    }
    browser.fill_field("name", "<b>paper</b>");
    browser.activate_control("Name the current state");
    browser.wait_for_text("The current state has the name <b>paper</b>.");
    bob.write_file("bob.txt", "second");
    bob.run_ok(&["sync"]);
    alice.wait_for_file("bob.txt", "second");

    let export_path = environment.get_path("export");
    browser.activate_control("Export: <b>paper</b>");
    browser.fill_field("directory", export_path.to_str().unwrap());
    check_screen(browser, "states");
    browser.activate_control("Export all its files");
    browser.wait_for_text("Exported 2 files");
    let mut exported = read_files(&export_path);
    exported.remove("SHA256SUMS").unwrap();
    assert_eq!(exported, expected);
    browser.activate_control("Restore: <b>paper</b>");
    browser.answer_dialog("Make all files as in", "Restore");
    alice.wait_for_file("bob.txt", "first");
}
