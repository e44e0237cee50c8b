//! Files, history and deletions.

use super::*;

#[test]
fn files_are_browsed_evicted_fetched_and_restored() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let (path, video) = ("drone [1]/flight-10.mp4", generate_bytes(1, 100_000));
    alice.write_file(path, &video);
    alice.write_file("drone [1]/Flight-9.mp4", generate_bytes(2, 100_000));
    alice.write_file("notes.md", "412 pairs");
    bob.write_file("own.jpg", generate_bytes(3, 100_000));
    sync_all(&[&alice, &bob]);
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    browser.activate_control("survey");
    browser.activate_control("Free space: own.jpg");
    browser.wait_for_text("The relay may then have the only copy");
    check_screen(browser, "dialog");
    browser.answer_dialog("own.jpg", "Cancel");
    browser.activate_control("Free space: drone [1]");
    browser.answer_dialog("2 files", "Free space");
    browser.wait_for_text("Freed");
    browser.wait_for_text("2 not kept on this device");
    assert!(bob.read_file(path).is_none() && bob.read_file("own.jpg").is_some());
    check_screen(browser, "files");

    browser.activate_control("drone [1]/");
    browser.wait_for_text("Not kept on this device · Held by relay");
    let text = browser.get_text();
    assert!(text.find("Flight-9").unwrap() < text.find("flight-10").unwrap());
    browser.activate_control(&format!("Keep here: {path}"));
    bob.wait_for_file(path, &video);
    browser.wait_for_text("On this device");

    alice.write_file("notes.md", "0");
    fs::remove_dir_all(alice.directory.join("drone [1]")).unwrap();
    alice.run_ok(&["sync"]);
    bob.wait_for_file("notes.md", "0");
    browser.activate_control("Files");
    browser.wait_for_text("own.jpg");
    browser.fill_field("search", "NOTES");
    browser.activate_control("Search");
    browser.wait_for_text("1 entry");
    browser.activate_control("Versions: notes.md");
    browser.wait_for_script("(document.querySelectorAll('article button')[1].click(), true)");
    browser.answer_dialog("notes.md", "Restore this version");
    bob.wait_for_file("notes.md", "412 pairs");

    browser.activate_control("History");
    browser.activate_control("Restore deleted files: drone [1]");
    browser.answer_dialog("drone [1]", "Restore deleted files");
    browser.wait_for_text("Restored 2 files");
    bob.wait_for_file(path, &video);
    browser.wait_for_text("alice, ");
    check_screen(browser, "history");
}

#[test]
fn a_mass_deletion_is_undone_or_confirmed_and_its_receiver_can_undo_it() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    (0..200).for_each(|index| alice.write_file(&format!("photos/{index}.txt"), index.to_string()));
    sync_all(&[&alice, &bob]);
    let expected = alice.read_files();
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    for label in ["Bring them back", "Delete everywhere"] {
        wait_for_title(browser, SAFE_TITLE);
        assert_eq!(alice.read_files(), expected);
        fs::remove_dir_all(alice.directory.join("photos")).unwrap();
        wait_for_problem(browser, "are not deleted elsewhere yet: 200 files");
        browser.wait_for_text("is sent only if you confirm it");
        check_screen(browser, "mass-deletion");
        browser.activate_control(label);
    }
    browser.answer_dialog("200 files", "Delete everywhere");
    wait_for_title(browser, SAFE_TITLE);

    let _daemon = bob.start_daemon(&[]);
    browser.call("Page.navigate", json!({"url": get_page_url(&bob)}));
    browser.activate_control("Undo the deletion");
    assert!(bob.read_files().is_empty());
    browser.answer_dialog("every device", "Undo the deletion");
    expected
        .iter()
        .for_each(|(path, content)| alice.wait_for_file(path, content));
}

#[test]
fn search_ignores_accents_and_finds_deleted_files_which_are_restored_whole() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for path in [
        "birds/Éider.csv",
        "lakes/Mu\u{308}ritz north 2026.csv",
        "nests.shp",
        "nests.shx",
        "nests.dbf",
    ] {
        alice.write_file(path, path);
    }
    (0..15).for_each(|index| {
        alice.write_file(
            &format!("plots/{}/plot-{index}.txt", index % 3),
            index.to_string(),
        )
    });
    sync_all(&[&alice, &bob]);
    let expected = alice.read_files();
    alice.write_file("nests.dbf", "changed");
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    let search_files = |browser: &mut Browser, search: &str, expected: &str| {
        browser.activate_control("Files");
        browser.activate_control("birds/");
        browser.wait_for_text("1 entry");
        browser.fill_field("search", search);
        browser.activate_control("Search");
        browser.wait_for_text(expected);
    };
    browser.activate_control("survey");
    search_files(browser, "eider", "birds/Éider.csv");
    search_files(browser, "2026 MÜRITZ", "north 2026.csv");
    for controls in [
        ["History", "Restore deleted files: plots"],
        ["Deleted files", "Restore deleted files: plots"],
    ] {
        for index in 0..3 {
            fs::remove_dir_all(alice.directory.join(format!("plots/{index}"))).unwrap();
            alice.run_ok(&["sync", "--allow-mass-deletion"]);
        }
        browser.activate_control("Status");
        browser.wait_for_text("Received the deletion of 15 files");
        search_files(browser, "plot-14", "plots/2/plot-14.txt");
        check_screen(browser, "files-deleted");
        browser.activate_control("Files");
        // A navigation moves the focus, which would take it from the next control.
        browser.wait_for_text("6 entries");
        controls
            .iter()
            .for_each(|control| browser.activate_control(control));
        browser.answer_dialog("plots", "Restore deleted files");
        browser.wait_for_text("Restored 15 files");
        browser.activate_control("Status");
        browser.wait_for_text("All your work here is held");
        assert!(!browser.get_text().contains("Received the deletion"));
        alice.run_ok(&["sync"]);
        // This also reads the restored files, without which their next deletion would keep them.
        assert!(alice.read_files().keys().eq(expected.keys()));
    }
    browser.activate_control("Files");
    browser.activate_control("Versions: nests.shp");
    browser.wait_for_script(
        "([...document.querySelectorAll('article li button')].at(-1).click(), true)",
    );
    browser.answer_dialog("nests.shp", "Restore this version");
    bob.wait_for_file("nests.dbf", "nests.dbf");
    assert!(bob.read_files().values().eq(expected.values()));
}

#[test]
fn freeing_a_directory_names_the_file_that_stays() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("drone/held.mp4", generate_bytes(1, 100_000));
    sync_all(&[&alice, &bob]);
    alice.write_file("pending.mp4", generate_bytes(3, 100_000));
    alice.run_ok(&["sync", "--no-content"]);
    bob.run(&["sync"]);
    relay.stop();
    bob.write_file("drone/unsent.mp4", generate_bytes(2, 100_000));
    bob.commit();
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    browser.activate_control("survey");
    browser.wait_for_text("Waiting to download · Only on alice's");
    browser.activate_control("Free space: drone");
    browser.answer_dialog("1 file stays: drone/unsent.mp4", "Free space");
    browser.wait_for_script("/^Freed .*drone.unsent/.test(document.querySelector('.message:not(.needs_attention)').innerText)");
    assert_eq!(
        Vec::from_iter(bob.read_files().into_keys()),
        ["drone/unsent.mp4"]
    );
}

#[cfg(target_os = "linux")]
#[test]
fn a_file_that_does_not_fit_says_so_and_a_full_disk_is_freed() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let root = environment.get_path("bob");
    let Some(_mount) = Mount::create_tmpfs("size=80m", &root) else {
        return;
    };
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("small.mp4", generate_bytes(1, 2_000_000));
    alice.write_file("large.mp4", generate_bytes(2, 50_000_000));
    alice.run_ok(&["sync"]);
    let Some(browser) = &mut Browser::start(&environment.get_path("browser")) else {
        return;
    };
    let _daemon = bob.start_daemon(&[]);
    browser.call("Page.navigate", json!({"url": get_page_url(&bob)}));
    bob.wait_for_file("small.mp4", generate_bytes(1, 2_000_000));
    wait_for_problem(browser, "Not enough disk space: 1 file, 50.0 MB");
    browser.activate_control("Free space");
    browser.wait_for_text("Does not fit on this disk");
    fs::write(root.join("filler"), vec![1; 90_000_000]).unwrap_err();
    browser.activate_control("Free space: small.mp4");
    browser.answer_dialog("small.mp4", "Free space");
    browser.wait_for_text("Freed 4.0 MB");
    check_screen(browser, "files-full-disk");
}
