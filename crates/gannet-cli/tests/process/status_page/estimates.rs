//! The remaining bytes and time of transfers.

use super::*;

pub(super) fn publish_without_content(device: &Device) {
    device.write_file("unavailable.mp4", generate_bytes(99, 5_000_000));
    device.run_ok(&["sync", "--no-content"]);
}

#[test]
fn each_upload_counts_only_its_own_bytes_beside_unavailable_content() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    publish_without_content(&bob);
    alice.run_ok(&[
        "remote",
        "set",
        relay.get_address(),
        "--upload-limit",
        "100kB",
    ]);
    let _daemon = alice.start_daemon(&[]);
    let url = get_page_url(&alice);
    for seed in 0..3 {
        alice.write_file(&format!("{seed}.mp4"), generate_bytes(seed, 400_000));
        let mut status = Value::Null;
        wait_until("the upload has an estimate", || {
            status = read_status(&url);
            status["upload"]["remaining_seconds"].as_f64() > Some(0.0)
        });
        let total_bytes: u64 = ["done_bytes", "remaining_bytes"]
            .iter()
            .filter_map(|name| status["upload"][name].as_u64())
            .sum();
        assert!(
            (100_000..410_000).contains(&total_bytes),
            "{}",
            status["upload"]
        );
        assert_eq!(status["download"]["remaining_bytes"], 0);
        wait_until("the upload ends", || {
            read_status(&url)["upload"]["remaining_bytes"] == 0
        });
    }
}

fn generate_small_file(seed: u64) -> (String, Vec<u8>) {
    (format!("{seed}.bin"), generate_bytes(seed, 3000))
}

#[test]
fn an_upload_of_files_inside_operations_has_an_estimate() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    alice.run_ok(&["remote", "set", relay.get_address(), "--upload-limit=100kB"]);
    alice.commit_inline_files((0..2000).map(generate_small_file));
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    wait_for_title(browser, "Stay online for");
    check_screen(browser, "overview-sending");
    let upload = read_status(&get_page_url(&alice))["upload"].take();
    let total_bytes =
        upload["done_bytes"].as_u64().unwrap() + upload["remaining_bytes"].as_u64().unwrap();
    assert!((4_000_000..6_600_000).contains(&total_bytes), "{upload}");
}

#[test]
fn an_interrupted_upload_keeps_its_amount_and_the_time_at_the_last_speed() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [mut alice] = environment.create_team(&relay, ["alice"]);
    // Over TCP the kernel of a stopped relay would acknowledge data.
    alice.variables.push(("GANNET_TRANSPORT", "udp".into()));
    alice.run_ok(&["remote", "set", relay.get_address(), "--upload-limit=20kB"]);
    alice.write_file("flight.mp4", generate_bytes(1, 5_000_000));
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    wait_for_title(browser, "Stay online for");
    let url = get_page_url(&alice);
    relay.get_process().send_signal(Signal::STOP);
    wait_until("the rate falls below the last speed", || {
        let status = read_status(&url);
        (Some(1)..status["last_upload_rate"].as_u64())
            .contains(&status["upload"]["bytes_per_second"].as_u64())
    });
    drop(relay);
    wait_for_title(browser, "Your work has not reached a relay");
    wait_for_problem(browser, "Not held by a relay yet: 1 file, 5.0 MB.");
    browser.wait_for_text("At the last speed, sending it takes up to");
    check_screen(browser, "overview-interrupted");
}

#[test]
fn a_commit_during_a_push_counts_before_the_next_acknowledgement() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    // At this rate acknowledgements are over 10 s apart.
    alice.run_ok(&["remote", "set", relay.get_address(), "--upload-limit=5kB"]);
    let write_small_files = |seeds: std::ops::Range<u64>| {
        seeds.for_each(|seed| alice.write_file(&format!("{seed}.bin"), generate_bytes(seed, 3000)))
    };
    alice.commit_inline_files((0..200).map(generate_small_file));
    let _daemon = alice.start_daemon(&[]);
    let url = get_page_url(&alice);
    wait_until("the push runs", || {
        read_status(&url)["upload"]["done_bytes"].as_u64() > Some(2000)
    });
    write_small_files(200..300);
    alice.write_file("flight.mp4", generate_bytes(1, 500_000));
    wait_until("all files are committed", || {
        read_status(&url)["repositories"][0]["files_not_held"].as_u64() > Some(200)
            && alice.get_status()["uncommitted"] == json!([])
    });
    let upload = read_status(&url)["upload"].take();
    let total_bytes =
        upload["done_bytes"].as_u64().unwrap() + upload["remaining_bytes"].as_u64().unwrap();
    assert!((1_380_000..1_450_000).contains(&total_bytes), "{upload}");
}

#[test]
fn a_download_of_files_inside_operations_has_an_estimate_and_delays_no_save() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    bob.commit_inline_files((0..2000).map(generate_small_file));
    bob.run_ok(&["sync"]);
    alice.run_ok(&[
        "remote",
        "set",
        relay.get_address(),
        "--download-limit=100kB",
    ]);
    let Some((browser, _daemon)) = &mut open_page(&alice) else {
        return;
    };
    wait_for_title(browser, "Receiving for");
    check_screen(browser, "overview-receiving");
    assert!(!browser.get_text().contains("not held"));
    let download = read_status(&get_page_url(&alice))["download"].take();
    let total_bytes =
        download["done_bytes"].as_u64().unwrap() + download["remaining_bytes"].as_u64().unwrap();
    assert!((4_000_000..6_600_000).contains(&total_bytes), "{download}");

    // A save does not wait for the end of that download.
    alice.write_file("note.txt", "urgent");
    wait_until("the note reaches bob", || {
        bob.run_ok(&["sync"]);
        bob.read_file("note.txt").is_some()
    });
    assert!(fs::read_dir(&alice.directory).unwrap().count() < 1900);
}

#[test]
#[ignore = "rewrites docs/images/status-page.png"]
fn update_the_screenshot() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    alice.run_ok(&["init", "../ringing-records", "--relay", &relay.url]);
    alice.run_ok(&[
        "remote",
        "set",
        relay.get_address(),
        "--upload-limit",
        "600kB",
    ]);
    (0..12).for_each(|seed| {
        alice.write_file(
            &format!("flight-{seed}.mp4"),
            generate_bytes(seed, 4_000_000),
        )
    });
    let (browser, _daemon) = &mut open_page(&alice).unwrap();
    browser.set_screen_size(860, 780);
    wait_for_title(browser, "Stay online for");
    browser.wait_for_script("document.querySelector('progress').position > 0.2");
    browser.save_screenshot(
        concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../docs/images/status-page.png"
        )
        .as_ref(),
    );
}
