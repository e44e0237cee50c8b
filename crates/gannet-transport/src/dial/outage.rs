//! Tells an outage from a slow server within seconds.
//!
//! A connection that survives an outage resumes when its retransmission timers have backed off,
//! with a collapsed window and an outdated request. A new one needs two round trips.

use std::{future::pending, pin::pin, sync::Arc, time::Duration};

use futures_util::{
    FutureExt,
    future::{FusedFuture, select},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{
    Route, Server,
    probe::{Answer, run_probe},
    schedule::compute_pending_interval,
};
use crate::{
    ByteCounters, PathTiming,
    tick::{TICK, sleep_until_tick},
};

/// More unanswered bytes than this on a stream are no keepalive, so the server should answer them.
const MAX_KEEPALIVE_BYTES: u64 = 60;
/// A stream that has just moved more than this is probably in a transfer, whose writer may be blocked.
const MIN_TRANSFER_BYTES: u64 = 4000;
/// So many probes, this far apart or a round trip if that is longer, must stay unanswered at least.
const PROBE_COUNT: u32 = 3;
const PROBE_INTERVAL: Duration = Duration::from_millis(600);
/// They may also wait in a queue, for this part of the path's delay allowance.
const ALLOWANCE_DIVISOR: u32 = 4;

/// Why a silent connection is given up.
pub(super) enum Outage {
    /// The server has answered nothing for this long.
    Continuing(Duration),
    /// It answers probes again, and the connection's timers have backed off.
    Ended(Answer),
}

/// Completes once the server answers neither the connection with `counters` nor new probes, or only a later probe.
/// On a stream, it sends something at least every `keepalive_interval`.
/// `probe_request` reports that the link has returned, so that no queue explains the unanswered probes.
/// Each completion of `wait_for_report` says that a neighbor has lost the server. The probes then start at once,
/// and no queue explains them either.
pub(super) async fn detect_outage<F: Future<Output = ()>>(
    server: &Arc<Server>,
    counters: &ByteCounters,
    timing: &PathTiming,
    keepalive_interval: Duration,
    probe_request: &Notify,
    wait_for_report: impl Fn() -> F,
) -> Outage {
    loop {
        let mut report = pin!(wait_for_report().fuse());
        let (silence_start, received_bytes) = tokio::select! {
            silence = wait_for_missing_answer(server, counters, timing, keepalive_interval) => silence,
            () = &mut report => (Instant::now(), counters.get_bytes_received()),
        };
        // A handshake has its own timeouts.
        if timing.get_progress_timeout(Duration::ZERO).is_none() {
            continue;
        }
        let Some(route) = server.memory.lock().route else {
            return pending().await;
        };
        let interval = PROBE_INTERVAL.max(server.get_round_trip());
        let queue_delay = timing
            .get_progress_timeout(Duration::ZERO)
            .unwrap_or_default()
            / ALLOWANCE_DIVISOR;
        let start_time = Instant::now();
        let probing = probe_until_answered(server, route, interval, || {
            counters.get_bytes_received() != received_bytes
        });
        let wait_for_deadline = async {
            sleep(PROBE_COUNT * interval).await;
            if !report.is_terminated() {
                let request = pin!(probe_request.notified());
                drop(timeout(queue_delay, select(request, report)).await);
            }
        };
        let outage = tokio::select! {
            biased;
            answer = probing => answer
                .filter(|answer| follows_lost_probe(answer, start_time, server.get_round_trip()))
                .map(Outage::Ended),
            _ = wait_for_deadline => Some(Outage::Continuing(silence_start.elapsed())),
        };
        if let Some(outage) = outage.filter(|_| counters.get_bytes_received() == received_bytes) {
            return outage;
        }
    }
}

/// Returns whether `answer` has overtaken the probe of `start_time`, on a path with `round_trip` and without a long queue.
fn follows_lost_probe(answer: &Answer, start_time: Instant, round_trip: Duration) -> bool {
    let syn_wait = answer.estimate_syn_wait(round_trip);
    answer.probe_time + syn_wait >= start_time + PROBE_INTERVAL
        && answer.round_trip - syn_wait < round_trip + PROBE_INTERVAL / 2
}

/// Returns since when the connection has received nothing, and its received bytes.
async fn wait_for_missing_answer(
    server: &Server,
    counters: &ByteCounters,
    timing: &PathTiming,
    keepalive_interval: Duration,
) -> (Instant, u64) {
    let mut previous_bytes = counters.get_bytes_sent() + counters.get_bytes_received();
    'restart: loop {
        let (start_time, sent_bytes, received_bytes) = (
            Instant::now(),
            counters.get_bytes_sent(),
            counters.get_bytes_received(),
        );
        let total_bytes = sent_bytes + received_bytes;
        let moved_bytes = total_bytes - std::mem::replace(&mut previous_bytes, total_bytes);
        let (mut due_time, ignored_bytes) = match timing.has_keepalives() {
            true => (None, 0),
            false if moved_bytes > MIN_TRANSFER_BYTES => (Some(start_time), 0),
            false => (Some(start_time + keepalive_interval), MAX_KEEPALIVE_BYTES),
        };
        while due_time.is_none_or(|time| Instant::now() < time + server.get_round_trip()) {
            sleep_until_tick(TICK).await;
            let is_handshaking = timing.get_progress_timeout(Duration::ZERO).is_none();
            if is_handshaking || counters.get_bytes_received() != received_bytes {
                continue 'restart;
            }
            // Without a route, the packets of a UDP connection do not count as sent.
            if counters.get_bytes_sent() > sent_bytes + ignored_bytes
                || timing.get_overdue_time().is_some()
            {
                due_time = due_time.into_iter().chain([Instant::now()]).min();
            }
        }
        return (start_time, received_bytes);
    }
}

/// Probes `route` until a probe is answered or `has_recovered` holds. Later probes back off.
async fn probe_until_answered(
    server: &Arc<Server>,
    route: Route,
    interval: Duration,
    has_recovered: impl Fn() -> bool,
) -> Option<Answer> {
    let (mut probes, start_time) = (tokio::task::JoinSet::new(), Instant::now());
    while !has_recovered() {
        probes.spawn(run_probe(server.clone(), route, Vec::new()));
        let wait_for_answer = async {
            while let Some(outcome) = probes.join_next().await {
                if let Ok(Ok(answer)) = outcome {
                    return answer;
                }
            }
            pending().await
        };
        let age = start_time.elapsed();
        let delay = interval.max((age / 2).min(compute_pending_interval(age)));
        if let Ok(answer) = timeout(delay, wait_for_answer).await {
            return Some(answer);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DialOptions, Dialer, Identity, timing::Allowance, url::RemoteUrl};

    #[tokio::test(start_paused = true)]
    async fn probe_request_or_report_ends_the_wait_for_a_queue_but_not_the_first_probes() {
        let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (address, identity) = (
            silent_socket.local_addr().unwrap(),
            Identity::from_seed(&[1; 32]),
        );
        let url = RemoteUrl::new(address, identity.get_peer_key());
        let dialer =
            Dialer::new(&url, &identity, DialOptions::default(), Default::default()).unwrap();
        dialer.server.memory.lock().route = Some(Route::Udp(address));
        let timing = PathTiming::new(Allowance {
            delay: Duration::from_secs(80),
            ..Allowance::default()
        });
        // The first probes end at about 4 s, or 1.8 s after a report that precedes them.
        for (request_delay_ms, report_delay_ms, expected_seconds) in [
            (2500, 60_000, 20..30),
            (10_000, 60_000, 10..11),
            (60_000, 100, 1..2),
            (60_000, 2500, 2..6),
            (60_000, 8000, 8..9),
        ] {
            let probe_request = Notify::new();
            let detection = detect_outage(
                &dialer.server,
                &dialer.counters,
                &timing,
                Duration::from_secs(1),
                &probe_request,
                || sleep(Duration::from_millis(report_delay_ms)),
            );
            let (outage, ()) = tokio::join!(detection, async {
                sleep(Duration::from_millis(request_delay_ms)).await;
                probe_request.notify_waiters();
            });
            let Outage::Continuing(silence) = outage else {
                panic!("the silent socket answered a probe");
            };
            assert!(expected_seconds.contains(&silence.as_secs()), "{silence:?}");
        }
    }

    #[test]
    fn only_a_prompt_answer_to_a_later_probe_ends_an_outage() {
        let start_time = Instant::now();
        for (probe_time_ms, round_trip_ms, expected) in [
            (0, 650, false),
            (0, 5000, false),
            (650, 700, true),
            (650, 2000, false),
        ] {
            let answer = Answer {
                route: Route::Tcp,
                probe_time: start_time + Duration::from_millis(probe_time_ms),
                round_trip: Duration::from_millis(round_trip_ms),
                stream: None,
                udp_path: None,
            };
            assert_eq!(
                follows_lost_probe(&answer, start_time, Duration::from_millis(650)),
                expected,
                "{probe_time_ms}, {round_trip_ms}"
            );
        }
    }
}
