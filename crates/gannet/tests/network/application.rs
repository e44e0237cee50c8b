//! The library as an application uses it: subscriptions, asynchronous calls and cancellation.

use std::{net::TcpListener, time::Duration};

use gannet::network::{CancellationToken, SyncEvent, SyncOptions, sync_async};
use gannet_transport::url::RemoteUrl;

use crate::harness::*;

#[test]
fn subscription_reports_a_file_again_when_its_content_arrives() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    alice.commit_file("photo.jpg", generate_bytes(1, 300_000));
    alice.sync_ok();
    let mut early = bob.repository.subscribe().unwrap();
    bob.sync_with(&SyncOptions {
        no_content: true,
        ..create_options()
    });
    let mut late = bob.repository.subscribe().unwrap();
    let receive_completeness = |subscription: &mut gannet::TreeSubscription| {
        let changes = subscription.wait_for_changes(Duration::ZERO).unwrap();
        let contents = changes.iter().flatten().flat_map(|(_, file)| file);
        (bob.repository
            .as_local()
            .check_contents(contents.map(|entry| &entry.content)))
        .unwrap()
    };
    assert_eq!(receive_completeness(&mut early), [false]);
    assert!(receive_completeness(&mut late).is_empty());

    bob.sync_ok();

    for subscription in [&mut early, &mut late] {
        assert_eq!(receive_completeness(subscription), [true]);
        assert!(receive_completeness(subscription).is_empty());
    }
}

#[test]
fn subscription_reports_a_merge_that_follows_its_operations() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    alice.commit_file("counts.csv", "id,count\n1,10\n");
    alice.sync_ok();
    bob.sync_ok();
    bob.commit_file("counts.csv", "id,count\n1,10\n2,20\n");
    let rows = String::from_iter((100..2000).map(|index| format!("{index},{}\n", index * index)));
    alice.commit_file("counts.csv", format!("id,count\n1,10\n{rows}"));
    alice.sync_ok();
    let mut subscription = bob.repository.subscribe().unwrap();
    let mut take_changes = || subscription.wait_for_changes(Duration::ZERO).unwrap();
    bob.sync_with(&SyncOptions {
        no_content: true,
        ..create_options()
    });
    assert!(take_changes().is_some());

    bob.sync_ok();

    let changes = take_changes().unwrap();
    let mut files = changes.iter().flat_map(|(_, file)| file);
    assert!(files.any(|file| &*file.path == "counts.csv" && file.is_view()));
    assert!(changes.iter().any(|(_, file)| file.is_none()));
}

#[test]
fn blocking_and_asynchronous_calls_work_inside_a_runtime() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    alice.commit_file("notes.md", "text");
    let mut subscription = bob.repository.subscribe().unwrap();
    create_runtime().block_on(async {
        drop(alice.serve());
        alice.sync_ok();
        let (device, repositories) = (bob.get_device().clone(), vec![bob.repository.clone()]);
        let receiver = tokio::spawn(async move { subscription.receive_changes().await });
        let report = sync_async(device, repositories, create_options(), |_| {}).await;
        assert!(report.unwrap().is_complete());
        assert_eq!(&*receiver.await.unwrap().unwrap()[0].0, "notes.md");
    });
}

#[test]
fn cancellation_ends_a_sync_that_waits_for_a_silent_remote() {
    let environment = Environment::new();
    let listener = TcpListener::bind(allocate_loopback_address()).unwrap();
    let pin = environment
        .open_device("remote")
        .get_secret()
        .unwrap()
        .get_peer_key();
    let url = RemoteUrl::new(listener.local_addr().unwrap(), pin);
    let alice = environment.create_repository("alice", "survey", &[&url]);
    let start_sync = |cancellation, events: tokio::sync::mpsc::UnboundedSender<SyncEvent>| {
        let options = SyncOptions {
            wait_for_remote: true,
            cancellation,
            ..SyncOptions::default()
        };
        let (device, repositories) = (alice.get_device().clone(), vec![alice.repository.clone()]);
        tokio::spawn(sync_async(device, repositories, options, move |event| {
            drop(events.send(event))
        }))
    };
    let test = async {
        let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
        let token = CancellationToken::default();
        let task = start_sync(token.clone(), sender);
        events.recv().await;
        token.cancel();
        assert_problem(&task.await.unwrap().unwrap(), true, "cancelled");

        let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
        let task = start_sync(CancellationToken::default(), sender);
        events.recv().await;
        task.abort();
        // The channel closes when the sync's thread has dropped its callback.
        while events.recv().await.is_some() {}
    };
    create_runtime().block_on(async { tokio::time::timeout(TIMEOUT, test).await.unwrap() });
}

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap()
}
