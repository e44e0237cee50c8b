//! Comparing and resolving conflicts.

use super::*;

const HOSTILE_NAME: &str = "<img src=x onerror=\"document.title='injected'\">&amp;'\u{202e}.txt";

#[cfg(unix)]
#[test]
fn conflicts_name_their_authors_stay_text_and_are_resolved_in_each_way() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "<b>bob"]);
    alice.write_file("counts.csv", "colony,pairs\nA,412\n");
    alice.write_file(".gannetmerge", "!*.csv\n");
    alice.write_file(HOSTILE_NAME, "a line that both replace");
    sync_all(&[&alice, &bob]);
    for (index, device) in [&alice, &bob].into_iter().enumerate() {
        device.write_file(
            "counts.csv",
            format!("colony,pairs\nA,412\n{},9\n", device.name),
        );
        for path in [HOSTILE_NAME, &"W".repeat(200), "notes.md"] {
            device.write_file(path, &device.name);
        }
        device.write_file(
            "map.png",
            [
                &include_bytes!("../../../../../docs/images/status-page.png")[..],
                &[index as u8],
            ]
            .concat(),
        );
    }
    sync_all(&[&alice, &bob]);
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    wait_for_problem(browser, "In conflict: 5 files");
    browser.activate_control("Compare versions");
    browser.wait_for_text("Written by");
    check_screen(browser, "conflicts");
    browser.activate_control(&HOSTILE_NAME.replace('\u{202e}', r"\u{202e}"));
    browser.wait_for_script(
        "[...document.querySelectorAll('mark')].some((mark) => mark.textContent === '<b>bob')",
    );
    assert_eq!(
        browser.evaluate("document.querySelectorAll('img, b').length"),
        0
    );
    browser.activate_control("Merge");
    browser.wait_for_text("cannot merge");
    browser.activate_control("Keep this version: <b>bob");
    browser.answer_dialog("drops 1 line of the version by alice", "Keep this version");

    let open_next = |browser: &mut Browser, path: &str| {
        browser.activate_control("All conflicts");
        browser.activate_control(path);
        browser.wait_for_text("Keep both");
        check_screen(browser, &format!("conflict-{path:.10}"));
    };
    open_next(browser, "counts.csv");
    browser.activate_control("Merge");
    open_next(browser, "map.png");
    browser.wait_for_script(
        "[...document.images].filter((image) => image.naturalWidth > 0).length === 2",
    );
    browser.activate_control("Keep this version: alice (this device)");
    browser.answer_dialog(
        "drops the changes to map.png by <b>bob",
        "Keep this version",
    );
    for path in [&"W".repeat(200), "notes.md"] {
        open_next(browser, path);
        let body = format!(
            "{}&method=keep_all&digest=outdated",
            browser.evaluate("location.hash.slice(1)").as_str().unwrap()
        );
        assert!(
            send_request(&get_page_url(&alice), "POST resolve", "", &body)
                .1
                .contains("have changed")
        );
        browser.activate_control("Keep both");
    }
    wait_for_title(browser, SAFE_TITLE);

    bob.run_ok(&["sync"]);
    assert_converged(&[&alice, &bob]);
    assert_eq!(bob.read_text(HOSTILE_NAME).unwrap(), "<b>bob");
    assert_eq!(bob.read_text("counts.csv").unwrap().lines().count(), 4);
    assert_eq!(bob.read_file("map.png").unwrap().last(), Some(&0));
    let notes = ["notes.md", "notes (alice).md", "notes (bbob).md"]
        .map(|path| bob.read_text(path).unwrap_or_default());
    assert!(
        notes == ["alice", "", "<b>bob"] || notes == ["<b>bob", "alice", ""],
        "{notes:?}"
    );
    assert_eq!(bob.read_files().len(), 8);
}

#[test]
fn keeping_both_versions_of_a_shapefile_keeps_their_parts_together() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let extensions = ["shp", "shx", "dbf"];
    for device in [&alice, &bob] {
        extensions
            .iter()
            .for_each(|extension| device.write_file(&format!("nests.{extension}"), &device.name));
    }
    sync_all(&[&alice, &bob]);
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    browser.activate_control("Compare versions");
    browser.wait_for_text("A set of 3 files");
    assert_eq!(
        browser.evaluate("document.querySelectorAll('main li').length"),
        1
    );
    browser.activate_control("nests.shp");
    browser.wait_for_text("drops the changes to nests.shp, nests.dbf, nests.shx by bob");
    check_screen(browser, "conflict-set");
    browser.activate_control("Keep both");
    wait_for_title(browser, SAFE_TITLE);
    let named = alice.read_text("nests.shp").unwrap();
    let other = if named == "alice" { "bob" } else { "alice" };
    let expected = extensions.iter().flat_map(|extension| {
        [
            (format!("nests.{extension}"), named.clone().into()),
            (format!("nests ({other}).{extension}"), other.into()),
        ]
    });
    assert_eq!(alice.read_files(), expected.collect());
}

#[test]
fn evicted_conflicts_are_resolved_and_a_large_latin_1_table_is_merged() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob, carol] = environment.create_team(&relay, ["alice", "bob", "carol"]);
    let mut table = b"id,site\n".to_vec();
    for index in 0..250_000 {
        table.extend([index.to_string().as_bytes(), b",M\xfcritz Nordufer\n"].concat());
    }
    alice.write_file("counts.csv", &table);
    alice.write_file(".gannetmerge", "!*.csv\n");
    sync_all(&[&alice, &bob]);
    for (seed, device, rows) in [(1, &alice, "a1,x\n"), (2, &bob, "b1,x\nb2,x\n")] {
        device.write_file("counts.csv", [&table, rows.as_bytes()].concat());
        device.write_file("flight.mp4", generate_bytes(seed, 100_000));
    }
    sync_all(&[&alice, &bob, &carol]);
    carol.run_ok(&["evict", "*"]);
    let Some((browser, _daemon)) = &mut open_page(&carol) else {
        return;
    };
    for control in ["Compare versions", "flight.mp4", "Keep this version: bob"] {
        browser.activate_control(control);
    }
    browser.answer_dialog("flight.mp4 by alice", "Keep this version");
    for control in ["All conflicts", "counts.csv", "Download the versions"] {
        browser.activate_control(control);
    }
    browser.wait_for_text("drops 2 lines of the version by bob");
    browser.activate_control("Merge");
    wait_for_title(browser, SAFE_TITLE);
    alice.run_ok(&["sync"]);
    assert_eq!(
        alice.read_file("flight.mp4"),
        Some(generate_bytes(2, 100_000))
    );
    let rows = alice
        .read_file("counts.csv")
        .unwrap()
        .split_off(table.len());
    assert!(rows == b"a1,x\nb1,x\nb2,x\n" || rows == b"b1,x\nb2,x\na1,x\n");
}

#[test]
fn choice_decides_one_cell_and_the_history_shows_the_changed_rows() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("counts.csv", "colony,pairs\nA,412\n");
    sync_all(&[&alice, &bob]);
    alice.write_file("counts.csv", "colony,pairs\nA,413\nB,7\n");
    bob.write_file("counts.csv", "colony,pairs\nA,<b>414\n");
    sync_all(&[&alice, &bob]);
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    browser.activate_control("Compare versions");
    browser.activate_control("counts.csv");
    browser.wait_for_text("column pairs: differs between the versions that changed this row");
    check_screen(browser, "conflict-rows");
    browser.evaluate("[...document.querySelectorAll('label')].find((label) => label.textContent.endsWith('414\" by bob')).click()");
    browser.activate_control("Apply these choices");
    wait_for_title(browser, SAFE_TITLE);
    assert_eq!(
        alice.read_text("counts.csv").unwrap(),
        "colony,pairs\nA,<b>414\nB,7\n"
    );

    browser.activate_control("History");
    browser.wait_for_text("Show changed rows");
    browser.evaluate("[...document.querySelectorAll('button')].filter((button) => button.textContent === 'Show changed rows').forEach((button) => button.click())");
    browser.wait_for_text("1 row added, 1 changed, 0 deleted");
    browser.wait_for_text("0 rows added, 1 changed, 0 deleted");
    browser.wait_for_text("pairs: <b>414");
    check_screen(browser, "history-rows");
}
