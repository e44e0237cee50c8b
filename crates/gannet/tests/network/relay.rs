//! Syncing through one honest relay.

use std::{fs, sync::Mutex};

use gannet::{
    Error, RemovalOptions,
    network::{
        CloneTarget, LiveNetwork, LiveOptions, NetworkError, SyncEvent, SyncOptions,
        clone_repository, sync,
    },
};
use gannet_faults::Proxy;
use gannet_relay::{Relay, RelayConfig, RelayError};
use gannet_transport::url::RemoteUrl;

use crate::harness::*;

#[test]
fn operations_and_content_arrive_and_a_second_sync_moves_nothing() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    let video = generate_bytes(1, 5_000_000);
    alice.commit_file("video", &video);
    fs::write(alice.directory.join("uncommitted"), "note").unwrap();
    assert_eq!(alice.sync_ok().operations_sent, 2);
    assert_eq!(alice.count_not_held(), 0);
    assert_eq!(bob.sync_ok().operations_received, 2);
    assert!(bob.read_file("video") == Some(video));
    assert_eq!(bob.read_file("uncommitted").unwrap(), b"note");
    assert_same_history(&alice, &bob);
    for member in [&alice, &bob] {
        let report = member.sync_ok();
        assert_eq!(report.operations_sent + report.operations_received, 0);
        assert!(
            (1..1000).contains(&(report.bytes_sent + report.bytes_received)),
            "{report:?}"
        );
    }
}

#[test]
fn all_repositories_share_one_connection_and_report_each_event_once() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let proxy = Proxy::start(relay.get_url()).unwrap();
    let members = ["a", "b", "c"]
        .map(|name| environment.create_repository("alice", name, &[proxy.get_url()]));
    let (device, events) = (members[0].get_device(), Mutex::new(Vec::new()));
    let record = |event| {
        if !matches!(event, SyncEvent::Progress(_)) {
            events.lock().unwrap().push(format!("{event:?}"));
        }
    };
    let report = sync(
        device,
        &device.list_repositories().unwrap(),
        &create_options(),
        &record,
    )
    .unwrap();
    assert!(report.is_complete(), "{report:#?}");
    assert_eq!(*events.lock().unwrap(), ["Pushed", "Synced"]);
    assert_eq!(proxy.get_connection_count(), 1);
    assert!(members.iter().all(|member| member.count_not_held() == 0));
}

#[test]
fn non_member_gets_nothing_even_with_the_token_and_its_clone_is_undone() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, _bob] = environment.create_pair(relay.get_url());
    let device = environment.open_device("eve");
    let url = RemoteUrl {
        repository: Some(alice.repository.get_id()),
        ..relay.get_url().clone()
    };
    let target = CloneTarget::Directory(environment.get_path("new/eve"));
    let (_, report) = clone_repository(&device, &url, target, &create_options(), &|_| {}).unwrap();
    assert_problem(&report, false, "does not know this device as a member");
    assert_eq!(report.operations_received, 0);
    assert!(device.list_repositories().unwrap().is_empty());
    assert!(!environment.get_path("new").exists());
    assert!(read_metric(&relay, "gannet_refusals_total{reason=\"not_member\"}") > 0.0);
}

#[test]
fn creating_a_repository_takes_the_right_token_and_pin() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let (url, alice) = (
        relay.get_url().clone(),
        environment.create_repository("alice", "survey", &[]),
    );
    let other_pin = alice.get_device().get_key().unwrap().signing;
    for (url, expected) in [
        (
            RemoteUrl {
                token: None,
                ..url.clone()
            },
            "does not have this repository",
        ),
        (
            url.clone().with_token("wrong".parse().unwrap()),
            "token is not the relay's",
        ),
        (
            RemoteUrl {
                pin: other_pin,
                ..url
            },
            "does not match the URL's pin",
        ),
    ] {
        assert_problem(&alice.sync_only(&url), false, expected);
    }
    assert_eq!(read_metric(&relay, "gannet_stored_operations_total"), 0.0);
}

#[test]
fn clone_is_named_after_the_repository_and_refuses_an_occupied_directory() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = environment.create_repository("alice", "survey", &[relay.get_url()]);
    let (device, content) = (environment.open_device("bob"), generate_bytes(1, 100_000));
    alice.grant(&device);
    alice.commit_file("data", &content);
    alice.sync_ok();
    let url = alice.repository.get_url().unwrap().unwrap();
    let clone = |target| clone_repository(&device, &url, target, &create_options(), &|_| {});
    let occupied = clone(CloneTarget::Directory(environment.get_path("")));
    assert!(matches!(
        occupied,
        Err(Error::Network(NetworkError::DirectoryNotEmpty { .. }))
    ));
    let (repository, report) = clone(CloneTarget::NamedUnder(environment.get_path("bob"))).unwrap();
    assert!(report.is_complete(), "{report:#?}");
    assert_eq!(repository.get_config().unwrap().name, "survey");
    assert!(fs::read(environment.get_path("bob/survey/data")).unwrap() == content);
    let second = clone(CloneTarget::Directory(environment.get_path("second")));
    assert!(matches!(
        second,
        Err(Error::Network(NetworkError::AlreadyCloned { .. }))
    ));
}

#[test]
fn member_without_the_token_refills_a_wiped_relay() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let url = relay.get_url().clone();
    let ([alice, bob], content) = (environment.create_pair(&url), generate_bytes(1, 1_000_000));
    alice.grant(&environment.open_device("carol"));
    alice.commit_file("data", &content);
    alice.sync_ok();
    bob.sync_ok();
    drop(relay);
    fs::remove_dir_all(environment.get_path("relay")).unwrap();
    let _relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
    assert_eq!(bob.sync_ok().operations_sent, bob.count_operations());
    let (carol, report) = environment.clone_from(&alice, &url, "carol");
    assert!(report.is_complete(), "{report:#?}");
    assert!(carol.read_file("data") == Some(content));
}

#[test]
fn full_relay_refuses_content_and_keeps_taking_operations() {
    let environment = Environment::new();
    let block_quota_bytes = Some(100_000);
    let relay = Relay::start(RelayConfig {
        block_quota_bytes,
        ..environment.configure_relay("relay")
    })
    .unwrap();
    let [alice, bob] = environment.create_pair(relay.get_url());
    alice.commit_file("video", generate_bytes(1, 1_000_000));
    alice.commit_file("note", "text");
    assert_problem(&alice.sync(), true, "quota");
    assert_eq!(alice.count_not_held(), 0);
    let report = bob.sync();
    assert_problem(&report, true, "waiting for their content");
    assert_eq!(report.files_pending, 1);
    assert_eq!(
        (bob.read_file("note"), bob.read_file("video")),
        (Some("text".into()), None)
    );
}

#[test]
fn operations_only_modes_transfer_no_block() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    alice.commit_file("video", generate_bytes(1, 1_000_000));
    alice.edit_remotes(|remotes| remotes[0].operations_only = true);
    assert!(alice.sync_ok().bytes_sent < 10_000);
    alice.edit_remotes(|remotes| remotes[0].operations_only = false);
    assert!(alice.sync_ok().bytes_sent > 1_000_000);
    let report = bob.sync_with(&SyncOptions {
        no_content: true,
        ..create_options()
    });
    assert!(
        report.is_complete() && report.bytes_received < 10_000,
        "{report:#?}"
    );
    assert_eq!(report.files_pending, 1);
}

#[test]
fn bandwidth_limits_bound_the_bytes_of_a_timed_sync() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    alice.commit_file("video", generate_bytes(1, 8_000_000));
    for member in [&alice, &bob] {
        member.edit_remotes(|remotes| {
            (remotes[0].upload_limit, remotes[0].download_limit) = (Some(100_000), Some(100_000))
        });
        let start_time = std::time::Instant::now();
        let timeout = Some(std::time::Duration::from_secs(1));
        let report = member.sync_with(&SyncOptions {
            timeout,
            ..create_options()
        });
        assert_problem(&report, true, "within the timeout");
        let allowed_bytes = 100_000.0 * start_time.elapsed().as_secs_f64() + 300_000.0;
        assert!(
            ((report.bytes_sent + report.bytes_received) as f64) < allowed_bytes,
            "{report:?}"
        );
        member.set_remotes(&[relay.get_url()]);
        member.sync_ok();
    }
}

#[test]
fn removed_member_delivers_its_own_work_and_is_served_nothing_new() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    bob.commit_file("honest", "work");
    let key = bob.get_device().get_key().unwrap();
    alice
        .repository
        .remove_member(&key, &RemovalOptions::default())
        .unwrap();
    alice.commit_file("later", "secret");
    alice.sync_ok();
    let report = bob.sync();
    assert_problem(&report, false, "was removed");
    assert_eq!(report.operations_received, 0);
    assert_eq!(alice.sync_ok().operations_received, 1);
}

#[test]
fn live_networks_deliver_changes_across_a_relay_restart() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let url = relay.get_url().clone();
    let members = environment.create_pair(&url);
    let options = LiveOptions {
        follow_remotes: true,
        ..LiveOptions::default()
    };
    let (sender, changes) = std::sync::mpsc::channel();
    let _writer = LiveNetwork::start(members[0].get_device(), options.clone(), |_| {}).unwrap();
    let reader = LiveNetwork::start(members[1].get_device(), options, move |id| {
        _ = sender.send(id)
    })
    .unwrap();
    for seed in 0..2 {
        let content = generate_bytes(seed, 500_000);
        members[0].commit_file("data", &content);
        while members[1].read_file("data").as_ref() != Some(&content) {
            changes.recv_timeout(TIMEOUT).unwrap();
            members[1].check_out();
        }
        drop(relay);
        wait_until("the status shows the outage", || {
            reader.get_status().remotes[0].error.is_some()
        });
        relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
    }
}

#[test]
fn metrics_and_health_are_served_and_bad_requests_are_rejected() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, _bob] = environment.create_pair(relay.get_url());
    assert_eq!(
        read_metric(&relay, "gannet_stored_operations_total"),
        alice.count_operations() as f64
    );
    for name in [
        "gannet_sync_seconds_count",
        "gannet_write_seconds_count",
        "gannet_sent_bytes_total",
    ] {
        assert!(read_metric(&relay, name) > 0.0, "{name}");
    }
    for (request, expected) in [
        ("GET /health HTTP/1.1\r\n\r\n", "HTTP/1.1 200"),
        ("GET /other HTTP/1.1\r\n\r\n", "HTTP/1.1 404"),
        ("\0\r\n\r\n", "HTTP/1.1 400"),
    ] {
        let response = send_http(relay.get_metrics_address().unwrap(), request);
        assert!(response.starts_with(expected), "{response}");
    }
}

#[test]
fn second_relay_on_one_data_directory_is_refused() {
    let environment = Environment::new();
    let _relay = environment.start_relay("relay");
    let second = Relay::start(environment.configure_relay("relay"));
    assert!(matches!(second, Err(RelayError::DataDirectoryInUse { .. })));
}

#[test]
fn bare_repository_counts_its_pending_files() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    let bare = environment.copy_as_bare(&bob, &environment.get_path("bare"));
    alice.commit_file("video", generate_bytes(1, 100_000));
    alice.sync_with(&SyncOptions {
        no_content: true,
        ..create_options()
    });
    assert_eq!(bare.sync().files_pending, 1);
    alice.sync_ok();
    assert_eq!(bare.sync_ok().files_pending, 0);
}
