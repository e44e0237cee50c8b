//! The order of a site's leaders, the return of its uplink, and the bounds on waiting uploads.

use std::time::Duration;

use gannet_core::{PeerKey, RepositoryId};
use gannet_sync::blocks::UploadState;
use gannet_sync::site::{
    Cause, ExchangeResult, Path, Plan, RemoteId, RemoteKind, Scheduler,
    message::{Activity, MOVES_OPERATIONS, Message, ProbeAnswer},
};

const RELAY_KEY: PeerKey = PeerKey([9; 32]);
const LOCAL_KEY: PeerKey = PeerKey([5; 32]);
const REPOSITORY: RepositoryId = RepositoryId::ZERO;
const PATH: Path = Path {
    round_trip: Duration::from_millis(600),
    capacity: Some([256 * 1024; 2]),
    min_rate: None,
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
    site.add_remote(RELAY_KEY, [REPOSITORY], RemoteKind::Relay, PATH)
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
            upload: UploadState {
                has_unanswered_work: is_streaming,
                is_sending_work: false,
            },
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
        let starts = [50, 200, 2000]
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

/// Returns the devices `keys` at 2 s, connected to each other since 0 s and level, each with its links to the others.
fn form_site(keys: [PeerKey; 2]) -> [(Scheduler, RemoteId); 2] {
    let mut devices = [0, 1].map(|index| {
        let mut site = Scheduler::new(keys[index]);
        let link = site.add_remote(
            keys[1 - index],
            [REPOSITORY],
            RemoteKind::Neighbor,
            Path::default(),
        );
        (site, link)
    });
    exchange_messages(&mut devices, keys);
    for (site, link) in &mut devices {
        assert_eq!(poll_at(site, *link, 2000).starts.len(), 1);
        site.finish_exchange(*link, &REPOSITORY, ExchangeResult::Complete);
    }
    devices
}

fn exchange_messages(devices: &mut [(Scheduler, RemoteId); 2], keys: [PeerKey; 2]) {
    for index in [0, 1] {
        let link = devices[index].1;
        while let Ok(message) = devices[index].0.poll_message(link) {
            devices[1 - index].0.handle_message(keys[index], 1, message);
        }
    }
}

const KEYS: [PeerKey; 2] = [PeerKey([3; 32]), LOCAL_KEY];

#[test]
fn agreed_leader_starts_without_a_wait_on_the_answer_to_its_follower() {
    for round_trip in [50, 600].map(Duration::from_millis) {
        let mut devices = form_site(KEYS);
        let (kind, path) = (RemoteKind::Relay, Path { round_trip, ..PATH });
        let follower_relay = devices[0].0.add_remote(RELAY_KEY, [REPOSITORY], kind, path);
        devices[0].0.set_token(follower_relay, Some([6; 8]));
        assert!(devices[0].0.poll_plan(follower_relay).starts.is_empty());
        exchange_messages(&mut devices, KEYS);

        let expected = ProbeAnswer {
            relay: RELAY_KEY,
            round_trip,
            token: [6; 8],
        };
        assert_eq!(devices[1].0.find_shared_answer(&RELAY_KEY), Some(expected));
        let leader_relay = devices[1].0.add_remote(RELAY_KEY, [REPOSITORY], kind, path);
        let options = devices[1].0.poll_plan(leader_relay).starts[0].1;
        assert!(!options.is_follower && options.leader_flight_bytes > Some(0));
        exchange_messages(&mut devices, KEYS);
        assert!(
            devices[0].0.poll_plan(follower_relay).starts[0]
                .1
                .is_follower
        );
    }
}

#[test]
fn absent_leader_costs_a_quarter_of_a_round_trip_and_then_follows_its_replacement() {
    let mut devices = form_site(KEYS);
    let relay = add_relay(&mut devices[0].0);
    assert!(poll_at(&mut devices[0].0, relay, 2149).starts.is_empty());
    assert!(
        !poll_at(&mut devices[0].0, relay, 2150).starts[0]
            .1
            .is_follower
    );
    exchange_messages(&mut devices, KEYS);
    let relay = add_relay(&mut devices[1].0);
    assert!(
        poll_at(&mut devices[1].0, relay, 2160).starts[0]
            .1
            .is_follower
    );
}

#[test]
fn former_leader_displaces_only_an_idle_replacement() {
    for (flags, expected_is_follower) in [(None, false), (Some(MOVES_OPERATIONS), true)] {
        let mut site = Scheduler::new(LOCAL_KEY);
        let relay = add_relay(&mut site);
        poll_at(&mut site, relay, 0);
        site.record_hello(relay);
        add_neighbor(&mut site, KEYS[0], 3);
        site.remove_remote(relay);
        let activity = Activity {
            repositories: Vec::from_iter(flags.map(|flags| (REPOSITORY.get_prefix(), flags))),
            ..Activity::default()
        };
        site.handle_message(KEYS[0], 1, Message::Activity(activity));
        let relay = add_relay(&mut site);
        let starts = poll_at(&mut site, relay, 900).starts;
        assert_eq!(starts[0].1.is_follower, expected_is_follower);
    }
}

#[test]
fn shared_answer_must_be_recent_plausible_and_from_a_neighbor() {
    for (key, round_trip_s, age_ms, expected) in [
        (KEYS[0], 3, 999, true),
        (KEYS[0], 3, 1000, false),
        (KEYS[0], 4, 0, false),
        (PeerKey([4; 32]), 1, 0, false),
    ] {
        let mut site = Scheduler::new(LOCAL_KEY);
        add_neighbor(&mut site, KEYS[0], 2);
        let answer = ProbeAnswer {
            relay: RELAY_KEY,
            round_trip: Duration::from_secs(round_trip_s),
            token: [6; 8],
        };
        site.handle_message(key, 1, Message::UplinkUp(vec![answer]));
        site.set_time(Duration::from_millis(age_ms));
        assert_eq!(site.find_shared_answer(&RELAY_KEY).is_some(), expected);
        assert_eq!(site.find_shared_answer(&LOCAL_KEY), None);
    }
}

#[test]
fn outage_is_reported_to_a_neighbor_once() {
    let mut devices = form_site(KEYS);
    devices[0].0.announce_outage(RELAY_KEY);
    for expected in [Some(RELAY_KEY), None] {
        exchange_messages(&mut devices, KEYS);
        assert_eq!(devices[1].0.take_wakeups().silent_relay, expected);
    }
}

/// Returns for how many of 400 s media yields to a neighbor that claims to send work whenever `is_claiming` holds.
fn count_yielded_seconds(is_claiming: impl Fn(u64) -> bool) -> usize {
    let mut site = Scheduler::new(LOCAL_KEY);
    add_neighbor(&mut site, KEYS[0], 4);
    let relay = add_relay(&mut site);
    let is_yielded = |second: &u64| {
        site.set_time(Duration::from_secs(*second));
        let upload = UploadState {
            has_unanswered_work: true,
            is_sending_work: is_claiming(*second),
        };
        site.handle_message(
            KEYS[0],
            1,
            Message::Activity(Activity {
                upload,
                ..Activity::default()
            }),
        );
        site.poll_plan(relay).yields_upload
    };
    (0..400).filter(is_yielded).count()
}

#[test]
fn media_yields_to_the_work_of_a_neighbor_for_about_half_the_time_at_most() {
    assert_eq!(count_yielded_seconds(|second| second % 40 < 15), 150);
    assert_eq!(count_yielded_seconds(|_| true), 200);
    assert!(count_yielded_seconds(|second| second % 10 > 0) <= 220);
}

#[test]
fn first_neighbor_ends_the_wait_for_a_search() {
    let mut site = Scheduler::new(LOCAL_KEY);
    site.await_discovery(PATH.round_trip);
    let relay = add_relay(&mut site);
    assert_eq!(
        site.find_first_flight_time(relay),
        Some(PATH.round_trip / 2)
    );
    site.set_time(Duration::from_millis(10));
    site.add_remote(KEYS[0], [], RemoteKind::Neighbor, Path::default());
    assert_eq!(poll_at(&mut site, relay, 110).starts.len(), 1);
}

#[test]
fn follower_that_reaches_the_relay_first_starts_no_local_exchange() {
    let [(mut site, link), _] = form_site(KEYS);
    site.request_exchanges(link, [REPOSITORY], Cause::ForeignOperations);
    add_relay(&mut site);
    assert!(site.poll_plan(link).starts.is_empty());
    assert_eq!(poll_at(&mut site, link, 2150).starts.len(), 1);
}

#[test]
fn follower_without_a_capacity_takes_its_timeouts_from_its_connection() {
    for (min_rate, expected) in [(None, true), (Some(256_000), false)] {
        let mut site = Scheduler::new(LOCAL_KEY);
        add_neighbor(&mut site, KEYS[0], 1);
        let path = Path {
            capacity: None,
            ..PATH
        };
        let relay = site.add_remote(RELAY_KEY, [REPOSITORY], RemoteKind::Relay, path);
        site.set_min_rate(relay, min_rate);
        let deferrals = [0, 5000].map(|time_ms| {
            site.set_time(Duration::from_millis(time_ms));
            let mut activity = Activity::default();
            activity.upload.has_unanswered_work = true;
            site.handle_message(KEYS[0], 1, Message::Activity(activity));
            site.poll_plan(relay).defers_offers
        });
        assert_eq!(deferrals, [true, expected], "{min_rate:?}");
    }
}

#[test]
fn offers_wait_for_the_leader_and_for_no_other_follower() {
    let (leader_key, follower_key) = (PeerKey([3; 32]), PeerKey([7; 32]));
    for (key, expected) in [(leader_key, true), (follower_key, false)] {
        let mut site = Scheduler::new(LOCAL_KEY);
        add_neighbor(&mut site, leader_key, 1);
        add_neighbor(&mut site, follower_key, 2);
        let relay = add_relay(&mut site);
        let mut activity = Activity::default();
        activity.upload.has_unanswered_work = true;
        site.handle_message(key, 1, Message::Activity(activity));
        assert_eq!(site.poll_plan(relay).defers_offers, expected);
    }
}
