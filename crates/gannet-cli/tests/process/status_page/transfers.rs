//! The queue, and the controls that change its order.

use super::*;

const LIST_TITLES: &str = "[...document.querySelectorAll('section:first-of-type li > div:first-child')].map((row) => row.firstChild.textContent).join()";

#[test]
fn a_file_is_sent_first_while_its_directory_is_on_hold() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    relay.stop();
    let paths = ["photos/a [1].jpg", "photos/b.jpg", "report.pdf"];
    for (index, path) in paths.into_iter().enumerate() {
        alice.write_file(path, generate_bytes(index as u64, 100_000 * (index + 1)));
    }
    alice.commit();
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    for control in ["survey", "Transfers"] {
        browser.activate_control(control);
    }
    let wait_for_order = |browser: &mut Browser, indexes: &[usize]| {
        let expected = Vec::from_iter(indexes.iter().map(|index| paths[*index])).join(",");
        browser.wait_for_script(&format!("{LIST_TITLES} === {}", json!(expected)));
    };
    wait_for_order(browser, &[2, 0, 1]);
    browser.activate_control("Hold its directory: photos/b.jpg");
    browser.answer_dialog("Send no content of photos", "Hold its directory");
    browser.activate_control("Send first: photos/b.jpg");
    wait_for_order(browser, &[2, 1, 0]);
    browser.wait_for_text("On hold: not sent");
    check_screen(browser, "transfers");

    relay.restart();
    wait_for_order(browser, &[0]);
    // The verdict follows the queue by one poll.
    browser.activate_control("Gannet");
    wait_for_problem(browser, "Files that are on hold are not sent");
    wait_for_title(browser, "Your work has not reached a relay");
    for control in ["survey", "Transfers"] {
        browser.activate_control(control);
    }
    bob.run(&["sync"]).assert_status(3);
    assert_eq!(Vec::from_iter(bob.read_files().into_keys()), paths[1..]);
    browser.activate_control("End the hold: /photos");
    wait_for_title(browser, SAFE_TITLE);
    bob.run_ok(&["sync"]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn a_file_that_no_relay_holds_is_requested_from_its_author() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    bob.run_ok(&["unpin", "*.jpg"]);
    let photographs = [1, 2].map(|seed| generate_bytes(seed, 100_000 * seed as usize));
    alice.write_file("1.jpg", &photographs[0]);
    alice.write_file("2.jpg", &photographs[1]);
    alice.run(&["sync", "--no-content"]);
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    for control in ["survey", "Get it first: 2.jpg"] {
        browser.activate_control(control);
    }
    browser.wait_for_text("its author's device sends it first");
    wait_until("the request leads the author's queue", || {
        alice.run(&["sync", "--no-content"]);
        alice.run_json(&["priority"])["queue"][0]["path"] == "2.jpg"
    });
    alice.run_ok(&["sync"]);
    bob.wait_for_file("2.jpg", &photographs[1]);
    assert_eq!(bob.read_file("1.jpg"), None);
}
