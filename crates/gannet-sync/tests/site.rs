//! The order of a site's leaders, and the bound on deferred offers.

use std::time::Duration;

use gannet_core::{PeerKey, RepositoryId};
use gannet_sync::site::{
    Cause, ExchangeResult, Path, Plan, RemoteId, RemoteKind, Scheduler,
    message::{Activity, Message},
};

const RELAY_KEY: PeerKey = PeerKey([9; 32]);
const LOCAL_KEY: PeerKey = PeerKey([5; 32]);
const REPOSITORY: RepositoryId = RepositoryId::ZERO;
const PATH: Path = Path {
    round_trip: Duration::from_millis(600),
    capacity: Some([256 * 1024; 2]),
};

/// Connects the neighbor `key`, which has reached the relay with `join_number`.
fn add_neighbor(site: &mut Scheduler, key: PeerKey, join_number: u64) {
    site.add_remote(key, [REPOSITORY], RemoteKind::Neighbor, Path::default());
    let message = Message::Repositories {
        join_number,
        remotes: vec![RELAY_KEY],
        repositories: vec![(REPOSITORY.get_prefix(), 1)],
    };
    site.handle_message(key, 1, message);
}

fn add_relay(site: &mut Scheduler) -> RemoteId {
    site.add_remote(
        RELAY_KEY,
        [REPOSITORY],
        RemoteKind::Relay { can_follow: true },
        PATH,
    )
}

fn poll_at(site: &mut Scheduler, relay: RemoteId, time_ms: u64) -> Plan {
    site.set_time(Duration::from_millis(time_ms));
    site.poll_plan(relay)
}

#[test]
fn only_an_equal_join_number_with_a_greater_key_displaces_a_leader() {
    for (key_byte, join_number, expected_restart_count) in [(7, 2, 0), (3, 1, 0), (7, 1, 1)] {
        let mut site = Scheduler::new(LOCAL_KEY);
        let relay = add_relay(&mut site);
        assert!(!poll_at(&mut site, relay, 0).starts[0].1.is_follower);
        add_neighbor(&mut site, PeerKey([key_byte; 32]), join_number);
        let restarts = poll_at(&mut site, relay, 10).restarts;
        assert_eq!(restarts.len(), expected_restart_count);
        assert!(restarts.iter().all(|(_, options)| options.is_follower));
    }
}

#[test]
fn leader_that_has_started_wins_a_tie_with_a_device_that_still_waits() {
    let started_key = PeerKey([3; 32]);
    let mut started = Scheduler::new(started_key);
    let relay = add_relay(&mut started);
    assert_eq!(poll_at(&mut started, relay, 0).starts.len(), 1);
    let link = started.add_remote(
        LOCAL_KEY,
        [REPOSITORY],
        RemoteKind::Neighbor,
        Path::default(),
    );

    let mut site = Scheduler::new(LOCAL_KEY);
    site.add_remote(
        started_key,
        [REPOSITORY],
        RemoteKind::Neighbor,
        Path::default(),
    );
    let relay = add_relay(&mut site);
    assert!(poll_at(&mut site, relay, 200).starts.is_empty());
    site.handle_message(started_key, 1, started.poll_message(link).unwrap());
    assert!(poll_at(&mut site, relay, 1000).starts[0].1.is_follower);
}

#[test]
fn operations_that_arrive_during_the_first_exchange_need_no_pull_unless_it_fails() {
    for (result, expected) in [
        (ExchangeResult::Complete, true),
        (ExchangeResult::Failed, false),
    ] {
        let mut site = Scheduler::new(LOCAL_KEY);
        let relay = add_relay(&mut site);
        assert!(!poll_at(&mut site, relay, 0).starts[0].1.skips_if_covered);
        site.request_exchanges(relay, [REPOSITORY], Cause::ForeignOperations);
        site.finish_exchange(relay, &REPOSITORY, result);
        assert_eq!(
            poll_at(&mut site, relay, 10).starts[0].1.skips_if_covered,
            expected
        );
    }
}

#[test]
fn follower_postpones_its_first_exchange_with_a_neighbor_that_has_announced_nothing() {
    let mut site = Scheduler::new(LOCAL_KEY);
    add_neighbor(&mut site, PeerKey([3; 32]), 1);
    let link = site.add_remote(
        PeerKey([7; 32]),
        [REPOSITORY],
        RemoteKind::Neighbor,
        Path::default(),
    );
    assert!(poll_at(&mut site, link, 200).starts.is_empty());
    assert_eq!(poll_at(&mut site, link, 1000).starts.len(), 1);
}

#[test]
fn device_that_arrives_later_follows_whatever_its_key() {
    let mut site = Scheduler::new(LOCAL_KEY);
    add_neighbor(&mut site, PeerKey([3; 32]), 1);
    let relay = add_relay(&mut site);
    assert!(poll_at(&mut site, relay, 200).starts[0].1.is_follower);
}

#[test]
fn offers_wait_for_a_streaming_leader_for_a_bounded_time() {
    let (mut site, leader_key) = (Scheduler::new(LOCAL_KEY), PeerKey([3; 32]));
    add_neighbor(&mut site, leader_key, 1);
    let relay = add_relay(&mut site);
    // The bound is 1 s, two round trips and the time of 256 KiB.
    for (time_ms, is_streaming, expected) in [
        (200, true, true),
        (400, false, false),
        (1000, true, true),
        (2500, true, true),
        (4100, true, true),
        (4200, true, false),
    ] {
        site.set_time(Duration::from_millis(time_ms));
        let activity = Activity {
            is_streaming,
            ..Activity::default()
        };
        site.handle_message(leader_key, 1, Message::Activity(activity));
        assert_eq!(
            site.poll_plan(relay).defers_offers,
            expected,
            "at {time_ms} ms"
        );
    }
}

/// Returns a device that has ended its first exchange with `result`, as a follower if it `has_leader`.
fn finish_first_exchange(has_leader: bool, result: ExchangeResult) -> (Scheduler, RemoteId) {
    let mut site = Scheduler::new(LOCAL_KEY);
    if has_leader {
        add_neighbor(&mut site, PeerKey([3; 32]), 1);
    }
    let relay = add_relay(&mut site);
    assert_eq!(poll_at(&mut site, relay, 200).starts.len(), 1);
    assert!(!site.is_background_follower(relay, &REPOSITORY));
    site.finish_exchange(relay, &REPOSITORY, result);
    (site, relay)
}

#[test]
fn only_foreign_changes_after_a_complete_follow_are_background_work() {
    use {Cause::*, ExchangeResult::*};
    for (has_leader, result, cause, expected) in [
        (true, Complete, Announcement, true),
        (true, Complete, ForeignOperations, true),
        (true, Complete, OwnOperations, false),
        (true, Complete, Restart, false),
        (true, Truncated, Announcement, false),
        (true, Failed, Announcement, false),
        (false, Complete, Announcement, false),
        (false, Complete, ForeignOperations, false),
    ] {
        let (mut site, relay) = finish_first_exchange(has_leader, result);
        let case = format!("has_leader {has_leader}, {result:?}, {cause:?}");
        site.request_exchanges(relay, [REPOSITORY], cause);
        let is_background = site.is_background_follower(relay, &REPOSITORY);
        assert_eq!(is_background, expected, "due: {case}");
        assert_eq!(poll_at(&mut site, relay, 10_000).starts.len(), 1);
        let is_background = site.is_background_follower(relay, &REPOSITORY);
        assert_eq!(is_background, expected, "running: {case}");
    }
}

#[test]
fn commit_during_a_background_exchange_is_awaited_until_the_next_exchange_ends() {
    let (mut site, relay) = finish_first_exchange(true, ExchangeResult::Complete);
    site.request_exchanges(relay, [REPOSITORY], Cause::Announcement);
    assert_eq!(poll_at(&mut site, relay, 10_000).starts.len(), 1);
    site.request_exchanges(relay, [REPOSITORY], Cause::OwnOperations);
    for expected_start_count in [1, 0] {
        assert!(!site.is_background_follower(relay, &REPOSITORY));
        site.finish_exchange(relay, &REPOSITORY, ExchangeResult::Complete);
        let start_count = poll_at(&mut site, relay, 10_000).starts.len();
        assert_eq!(start_count, expected_start_count);
    }
    assert!(site.is_background_follower(relay, &REPOSITORY));
}

/// Returns the join number that a device with `rate_limit` announces after it has started to lead.
fn announce_join_number(rate_limit: Option<u64>) -> u64 {
    let mut site = Scheduler::new(PeerKey([3; 32]));
    let relay = add_relay(&mut site);
    site.set_rate_limit(relay, rate_limit);
    poll_at(&mut site, relay, 0);
    let link = site.add_remote(
        LOCAL_KEY,
        [REPOSITORY],
        RemoteKind::Neighbor,
        Path::default(),
    );
    match site.poll_message(link) {
        Ok(Message::Repositories { join_number, .. }) => join_number,
        other => panic!("expected `Repositories`, got {other:?}"),
    }
}

#[test]
fn device_that_arrives_later_displaces_only_a_leader_with_a_lower_rate_limit() {
    for (leader_limit, local_limit, expected_is_follower) in [
        (Some(5000), None, false),
        (Some(5000), Some(50_000), false),
        (Some(5000), Some(5000), true),
        (Some(50_000), Some(5000), true),
        (None, Some(5000), true),
        (Some(u64::MAX), None, true),
    ] {
        let mut site = Scheduler::new(LOCAL_KEY);
        add_neighbor(
            &mut site,
            PeerKey([3; 32]),
            announce_join_number(leader_limit),
        );
        let relay = add_relay(&mut site);
        site.set_rate_limit(relay, local_limit);
        poll_at(&mut site, relay, 50);
        let starts = [200, 2000]
            .map(|time_ms| poll_at(&mut site, relay, time_ms).starts)
            .concat();
        assert_eq!(
            starts[0].1.is_follower, expected_is_follower,
            "{leader_limit:?}, {local_limit:?}"
        );
    }
}

#[test]
fn displaced_leader_ends_its_subscription_with_one_exchange() {
    for (key_byte, is_displaced) in [(7, true), (3, false)] {
        let mut site = Scheduler::new(LOCAL_KEY);
        let relay = add_relay(&mut site);
        poll_at(&mut site, relay, 0);
        assert!(site.try_subscribe(relay, REPOSITORY));
        site.finish_exchange(relay, &REPOSITORY, ExchangeResult::Complete);
        add_neighbor(&mut site, PeerKey([key_byte; 32]), 1);
        let starts = poll_at(&mut site, relay, 10_000).starts;
        assert_eq!(starts.len(), usize::from(is_displaced));
        assert!(
            starts
                .iter()
                .all(|(_, options)| options.is_follower && !options.skips_if_covered)
        );
        assert_eq!(site.try_subscribe(relay, REPOSITORY), !is_displaced);
        site.finish_exchange(relay, &REPOSITORY, ExchangeResult::Complete);
        add_neighbor(&mut site, PeerKey([1; 32]), 4);
        assert!(!site.is_pending(relay, &REPOSITORY));
    }
}
