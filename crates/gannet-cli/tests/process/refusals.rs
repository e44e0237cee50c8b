//! A failure that no retry ends needs attention, and the status names its cause.

use std::{
    io::{Read, Write},
    net::TcpListener,
    thread,
};

use serde_json::Value;

use crate::harness::*;

/// Starts a proxy that answers every request with status 407, and returns its port on `host`.
pub fn start_refusing_proxy(host: &str) -> u16 {
    let listener = TcpListener::bind((host, 0)).unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            drop(stream.read(&mut [0; 4096]));
            drop(stream.write_all(
                b"HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n",
            ));
        }
    });
    port
}

/// Returns the detail of the problem of `kind`, if `device` has one.
pub fn find_problem(device: &Device, kind: &str) -> Option<Value> {
    let status = device.get_status();
    let problems = status["problems"].as_array().unwrap();
    let problem = problems.iter().find(|problem| problem["kind"] == kind)?;
    assert_eq!(status["verdict"], "needs_attention");
    Some(problem["detail"].clone())
}

#[test]
fn dropped_repository_needs_attention_and_no_longer_counts_as_held() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    alice.write_file("data.bin", generate_bytes(1, 500_000));
    alice.run_ok(&["sync"]);
    let status = alice.get_status();
    let id = status["repository_id"].as_str().unwrap();
    let data = relay.data_directory.to_str().unwrap();
    alice.run_ok(&["relay", "drop", id, "--data", data]);

    alice.run(&["sync"]).assert_status(1);

    assert_eq!(alice.get_status()["verdict"], "needs_attention");
    let detail = find_problem(&alice, "remote_refused").unwrap().to_string();
    assert!(detail.contains("does not have this repository"), "{detail}");
    assert_eq!(alice.get_status()["files_not_held"], 1);
    assert_ne!(
        alice
            .run(&["evict", "data.bin", "--trust-relay"])
            .exit_status,
        Some(0)
    );
}

#[test]
fn device_that_a_restored_relay_refuses_needs_attention() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let invitation = alice.run_json(&["invite", "create"]);
    alice.run_ok(&["sync"]);
    relay.stop();
    let backup = environment.get_path("backup");
    copy_directory(&relay.data_directory, &backup);
    relay.restart();
    let join = |name| {
        let mut device = environment.create_device(name);
        device.run_ok(&[
            "join",
            invitation["invitation"].as_str().unwrap(),
            "--into",
            ".",
        ]);
        device.directory = device
            .directory
            .read_dir()
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path();
        device
    };
    let first = join("first");
    relay.stop();
    std::fs::remove_dir_all(&relay.data_directory).unwrap();
    std::fs::rename(backup, &relay.data_directory).unwrap();
    relay.restart();
    join("second");

    let _daemon = first.start_daemon(&[]);

    wait_until("the daemon records the refusal", || {
        find_problem(&first, "remote_refused").is_some()
    });
}

#[test]
fn proxy_that_refuses_the_password_needs_attention_until_a_sync_succeeds() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [mut alice] = environment.create_team(&relay, ["alice"]);
    let name = relay.get_address().to_owned();
    let set_url =
        |device: &Device, url: &str| device.run_ok(&["remote", "set", &name, "--url", url]);
    // Only the proxy would resolve this name.
    set_url(&alice, &relay.get_url_at("relay.test:443"));
    alice.variables.extend([
        (
            "HTTPS_PROXY",
            format!("http://127.0.0.1:{}", start_refusing_proxy("127.0.0.1")).into(),
        ),
        ("NO_PROXY", "127.0.0.1".into()),
        ("GANNET_TRANSPORT", "https".into()),
    ]);

    alice.run(&["sync"]).assert_status(1);

    let detail = find_problem(&alice, "cannot_connect").unwrap().to_string();
    assert!(detail.contains("password"), "{detail}");
    alice.variables.pop();
    set_url(&alice, &relay.url);
    alice.run_ok(&["sync"]);
    assert_eq!(alice.get_status()["verdict"], "safe");
}

#[test]
fn malformed_proxy_variable_is_named_without_its_password() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [mut alice] = environment.create_team(&relay, ["alice"]);
    alice.variables.extend([
        (
            "HTTPS_PROXY",
            "http://user:top@secret word@127.0.0.1:port".into(),
        ),
        ("NO_PROXY", "other.invalid".into()),
        ("GANNET_TRANSPORT", "https".into()),
    ]);
    let output = alice
        .run(&["sync"])
        .assert_status(1)
        .assert_stderr_contains("HTTPS_PROXY");
    assert!(!output.stderr.contains("secret"), "{}", output.stderr);
}
