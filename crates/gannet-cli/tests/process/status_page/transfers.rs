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

    bob.write_file("reply.pdf", generate_bytes(7, 50_000));
    bob.run_ok(&["sync"]);
    browser.wait_for_text("sent 3 files (600.0 kB) and received 1 file (50.0 kB)");
    browser.wait_for_script(
        r"/reply.pdf\sReceived .*\sphotos.a .1..jpg\sSent /.test(document.body.innerText)",
    );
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

#[test]
fn newcomer_chooses_directories_by_size_and_sees_previews_of_the_others() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let (report, photograph) = (generate_bytes(1, 200_000), generate_photograph(1, 800));
    alice.write_file("reports/may.pdf", &report);
    alice.write_file("photos [1]/nest.jpg", &photograph);
    alice.write_file("photos [1]/no image.jpg", generate_bytes(2, 500_000));
    let link = crate::invitations::create_link(&alice, &["invite", "create"]);
    alice.run_ok(&["sync"]);
    let bob = environment.create_device("bob");
    let Some((browser, _daemon)) = &mut open_page(&bob) else {
        return;
    };
    let toggle_checkbox = |browser: &mut Browser, name: &str| {
        let name = json!(name);
        browser.wait_for_script(&format!("document.getElementsByName({name}).length > 0"));
        browser.evaluate(&format!("document.getElementsByName({name})[0].click()"));
    };
    browser.activate_control("Join with an invitation");
    toggle_checkbox(browser, "chooses_content");
    members::submit_invitation(browser, &bob, &link);
    browser.wait_for_text("reports/ · 1 file, 200.0 kB");
    check_screen(browser, "contents");
    assert_eq!(bob.read_file("survey/reports/may.pdf"), None);
    toggle_checkbox(browser, "directory:photos [1]");
    browser.activate_control("Download 200.0 kB");
    bob.wait_for_file("survey/reports/may.pdf", &report);

    for control in ["survey", "photos [1]/", "Previews", "Get the previews"] {
        browser.activate_control(control);
    }
    browser
        .wait_for_script("document.querySelector('.previews img:not([hidden])')?.naturalWidth > 0");
    browser.wait_for_text("No preview");
    check_screen(browser, "previews");
    assert_eq!(bob.read_file("survey/photos [1]/nest.jpg"), None);
    browser.activate_control("Get it first: photos [1]/nest.jpg");
    bob.wait_for_file("survey/photos [1]/nest.jpg", &photograph);
}

#[test]
fn time_to_stay_online_ends_with_the_budget() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let limits = ["--daily-budget=10MB", "--upload-limit=20kB"];
    alice.run_ok(&[&["remote", "set", relay.get_address()], &limits[..]].concat());
    alice.write_file("flight.mp4", generate_bytes(1, 30_000_000));
    alice.commit();
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    browser.wait_for_text("The rest continues at midnight UTC");
    // The file takes 25 minutes, and the 8 MB that media may spend take 7.
    browser.wait_for_script(r"/^Stay online for [2-9] min/.test(document.title)");
}
