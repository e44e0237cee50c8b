//! Bad input gets an error that names the cause and the next step, and changes nothing.

use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
    thread,
};

use serde_json::Value;

use crate::harness::{Device, Environment, Output, Relay};

/// A device with one synced file, and everything that it reported before the bad input.
struct Fixture {
    alice: Device,
    relay: Relay,
    expected_state: (Vec<u8>, [Value; 3]),
    environment: Environment,
}

impl Fixture {
    fn new() -> Self {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let [alice] = environment.create_team(&relay, ["alice"]);
        alice.write_file("notes.md", "text");
        alice.run_ok(&["sync"]);
        Self {
            expected_state: read_state(&alice),
            alice,
            relay,
            environment,
        }
    }

    #[track_caller]
    fn assert_refused(&self, arguments: &[&str], exit_status: i32, cause: &str) {
        self.assert_refusal(self.alice.run(arguments), exit_status, cause);
    }

    #[track_caller]
    fn assert_refusal(&self, output: Output, exit_status: i32, cause: &str) {
        let output = output
            .assert_status(exit_status)
            .assert_stderr_contains(cause);
        assert!(
            output.stderr.contains("hint: ") || output.stderr.contains("; "),
            "no next step in: {}",
            output.stderr
        );
        let token = self.relay.url.split("token=").nth(1).unwrap();
        assert!(
            !output.stderr.contains(token),
            "the token is printed: {}",
            output.stderr
        );
        assert!(
            read_state(&self.alice) == self.expected_state,
            "the device's state changed"
        );
    }
}

fn read_state(device: &Device) -> (Vec<u8>, [Value; 3]) {
    let listings = [&["repositories"][..], &["remote", "list"], &["ban", "list"]];
    (
        device.export_history(),
        listings.map(|arguments| device.run_json(arguments)),
    )
}

#[test]
fn a_malformed_url_is_refused() {
    let fixture = Fixture::new();
    let url = &fixture.relay.url;
    let new_directory = fixture.environment.get_path("new");
    let new_path = new_directory.to_str().unwrap();
    for (url, cause) in [
        (url.replace("gannet://", "https://"), "gannet://"),
        (url.replace("pin=", "pin=z"), "pin"),
        (url.split('?').next().unwrap().to_owned(), "pin"),
        (fixture.relay.get_url_at("127.0.0.1:99999"), "port"),
    ] {
        fixture.assert_refused(&["remote", "add", &url], 1, cause);
        fixture.assert_refused(&["sync", &url], 1, cause);
        fixture.assert_refused(&["init", new_path, "--relay", &url], 1, cause);
        fixture.assert_refused(&["clone", &url, new_path], 1, cause);
    }
    fixture.assert_refused(&["clone", url, new_path], 1, "repository");
    assert!(!new_directory.exists());
}

#[test]
fn a_url_with_the_unspecified_address_is_not_stored() {
    let fixture = Fixture::new();
    let new_directory = fixture.environment.get_path("new");
    let new_path = new_directory.to_str().unwrap();
    let remotes = fixture.alice.run_json(&["remote", "list"]);
    let name = remotes["remotes"][0]["name"].as_str().unwrap();
    for address in ["0.0.0.0:7447", "[::]:7447"] {
        let url = &fixture.relay.get_url_at(address);
        for arguments in [
            &["init", new_path, "--relay", url][..],
            &["remote", "add", url],
            &["remote", "set", name, "--url", url],
            &["remote", "set", name, "--url", url, "--all"],
            &["remote", "announce", url],
        ] {
            fixture.assert_refused(arguments, 1, "is a listening address");
        }
    }
    assert!(!new_directory.exists());
}

#[test]
fn a_malformed_key_is_refused() {
    let fixture = Fixture::new();
    let key = fixture.environment.create_device("bob").get_key();
    let new_directory = fixture.environment.get_path("new");
    for bad_key in ["bob", &key[..100], &"0".repeat(128)] {
        fixture.assert_refused(&["member", "add", bad_key], 1, "key");
        fixture.assert_refused(
            &[
                "init",
                new_directory.to_str().unwrap(),
                "--recovery-key",
                bad_key,
            ],
            1,
            "key",
        );
    }
    fixture.assert_refused(&["member", "remove", &key], 1, &key[..12]);
    assert!(!new_directory.exists());
}

#[test]
fn a_bad_apply_line_is_named_and_nothing_is_appended() {
    let fixture = Fixture::new();
    for (line, cause) in [
        (r#"{"path": "b", "text": }"#, "column 23"),
        (r#"{"path": "b"}"#, "exactly one"),
        (r#"{"path": "../b", "text": ""}"#, "../b"),
        (r#"{"path": "/etc/b", "text": ""}"#, "/etc/b"),
        (r#"{"path": ".gannet/b", "text": ""}"#, ".gannet"),
        (r#"{"path": "b", "file": "absent.bin"}"#, "absent.bin"),
        (r#"{"path": "b", "file": ".gannet"}"#, ".gannet"),
    ] {
        let input = format!("{{\"path\": \"a\", \"text\": \"valid\"}}\n\n{line}\n");
        let output = fixture.alice.run_with_input(&["apply"], input);
        fixture.assert_refusal(output.assert_stderr_contains("line 3"), 1, cause);
    }
}

#[test]
fn a_wrong_pin_is_refused() {
    let fixture = Fixture::new();
    let other_relay = fixture.environment.start_relay("other-relay");
    fixture.assert_refused(
        &["sync", &fixture.relay.get_url_at(other_relay.get_address())],
        1,
        "pin",
    );
}

#[test]
fn creating_a_repository_takes_the_token() {
    let fixture = Fixture::new();
    let other_relay = fixture.environment.start_relay("other-relay");
    let (url_without_token, _) = other_relay.url.split_once("&token=").unwrap();
    fixture.assert_refused(&["sync", url_without_token], 1, "token");
}

#[test]
fn an_unreachable_relay_is_retryable() {
    let mut fixture = Fixture::new();
    fixture.relay.kill();
    fixture.assert_refused(&["sync"], 3, fixture.relay.get_address());
}

#[test]
fn a_silent_server_times_out() {
    let fixture = Fixture::new();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    fixture.assert_refused(
        &[
            "sync",
            &fixture.relay.get_url_at(&address),
            "--timeout",
            "1",
        ],
        3,
        &address,
    );
}

#[test]
fn a_captive_portal_is_named() {
    let fixture = Fixture::new();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ = stream.write_all(b"HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n");
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    fixture.assert_refused(&["sync", &fixture.relay.get_url_at(&address)], 3, "portal");
}

#[test]
fn an_unknown_store_version_is_refused_and_left_unchanged() {
    /// The offset of SQLite's `user_version` in a database file.
    const VERSION_OFFSET: usize = 60;
    let mut fixture = Fixture::new();
    fixture.relay.stop();
    let mut databases = Vec::new();
    for path in crate::harness::list_files(fixture.environment.get_path("").as_path()) {
        // Closing a database removes its side files.
        if fs::read(&path).is_ok_and(|content| content.starts_with(b"SQLite format 3")) {
            rusqlite::Connection::open(&path)
                .unwrap()
                .pragma_update(None, "user_version", 9999)
                .unwrap();
            let content = fs::read(&path).unwrap();
            assert_eq!(content[VERSION_OFFSET..][..4], 9999_u32.to_be_bytes());
            databases.push((path, content));
        }
    }

    let data_directory = fixture.relay.data_directory.to_str().unwrap();
    for arguments in [
        &["status"][..],
        &["relay", "--listen", "127.0.0.1:0", "--data", data_directory],
    ] {
        fixture
            .alice
            .run(arguments)
            .assert_status(1)
            .assert_stderr_contains("9999")
            .assert_stderr_contains("newer");
    }
    for (path, expected) in databases {
        assert!(
            fs::read(&path).unwrap() == expected,
            "{} changed",
            path.display()
        );
    }
}

#[test]
fn unknown_names_are_reported() {
    let fixture = Fixture::new();
    let outside = fixture.environment.get_path("");
    fixture.assert_refused(&["cat", "absent.txt"], 1, "absent.txt");
    fixture.assert_refused(&["cat", "../outside.txt"], 1, "outside.txt");
    fixture.assert_refused(
        &["cat", "notes.md", "--at", "ffffffffffff"],
        1,
        "ffffffffffff",
    );
    fixture.assert_refused(&["status", "--repository", "absent"], 1, "absent");
    fixture.assert_refused(
        &["status", "-C", outside.to_str().unwrap()],
        1,
        "gannet init",
    );
    fixture.assert_refused(&["remote", "remove", "absent"], 1, "absent");
    fixture.assert_refused(&["ban", "remove", "abcdef"], 1, "abcdef");
    fixture.assert_refused(&["init"], 1, "already");
}
