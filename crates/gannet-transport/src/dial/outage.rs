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
/// A stream that has sent more than this without a pause is probed after each silence of the delay, not only after the first.
const MIN_UPLOAD_BYTES: u64 = 32_000;
const UPLOAD_PROBE_DELAY: Duration = Duration::from_millis(1500);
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

/// Decides when a connection's silence needs a probe.
struct SilenceDetector<'a> {
    counters: &'a ByteCounters,
    timing: &'a PathTiming,
    keepalive_interval: Duration,
    /// The sent and the received bytes when the latest wait began.
    previous_bytes: [u64; 2],
    /// When the received bytes were last seen to grow.
    arrival_time: Instant,
    /// The sent bytes when the server was last silent for most of `keepalive_interval`.
    quiet_sent_bytes: u64,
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
    let mut detector = SilenceDetector::new(counters, timing, keepalive_interval);
    loop {
        let mut report = pin!(wait_for_report().fuse());
        let (silence_start, received_bytes) = tokio::select! {
            silence = detector.wait_for_missing_answer(server) => silence,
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
        let (start_time, delivered_bytes) = (Instant::now(), counters.get_delivered_bytes()[0]);
        // A server says little during an upload, but its kernel acknowledges it.
        let has_recovered = || {
            counters.get_bytes_received() != received_bytes
                || counters.get_delivered_bytes()[0] != delivered_bytes
        };
        let probing = probe_until_answered(server, route, interval, has_recovered);
        let wait_for_deadline = async {
            sleep(PROBE_COUNT * interval).await;
            if !report.is_terminated() {
                let request = pin!(probe_request.notified());
                drop(timeout(queue_delay, select(request, report)).await);
            }
        };
        let outage = tokio::select! {
            biased;
            answer = probing => match answer {
                Some(answer) if !has_recovered() => confirm_end(server, answer, start_time).await.map(Outage::Ended),
                _ => None,
            },
            _ = wait_for_deadline => Some(Outage::Continuing(silence_start.elapsed())),
        };
        if let Some(outage) = outage.filter(|_| !has_recovered()) {
            return outage;
        }
    }
}

/// Returns an answer that shows an outage since `start_time` to have ended, if `answer` or one further probe does.
async fn confirm_end(server: &Arc<Server>, answer: Answer, start_time: Instant) -> Option<Answer> {
    let (route, round_trip) = (answer.route, server.get_round_trip());
    if follows_lost_probe(&answer, start_time, round_trip) {
        return Some(answer);
    }
    // The kernel's later retransmissions drift from whole seconds, so the answer to one resembles a queued answer.
    if answer.stream.is_none() || answer.round_trip < round_trip + PROBE_COUNT * PROBE_INTERVAL {
        return None;
    }
    drop(answer);
    let probe = run_probe(server.clone(), route, Vec::new());
    timeout(round_trip + PROBE_INTERVAL / 2, probe)
        .await
        .ok()?
        .ok()
}

/// Returns whether `answer` has overtaken the probe of `start_time`, on a path with `round_trip` and without a long queue.
fn follows_lost_probe(answer: &Answer, start_time: Instant, round_trip: Duration) -> bool {
    let syn_wait = answer.estimate_syn_wait(round_trip);
    answer.probe_time + syn_wait >= start_time + PROBE_INTERVAL
        && answer.round_trip - syn_wait < round_trip + PROBE_INTERVAL / 2
}

impl<'a> SilenceDetector<'a> {
    fn new(
        counters: &'a ByteCounters,
        timing: &'a PathTiming,
        keepalive_interval: Duration,
    ) -> Self {
        Self {
            counters,
            timing,
            keepalive_interval,
            previous_bytes: [counters.get_bytes_sent(), counters.get_bytes_received()],
            arrival_time: Instant::now(),
            quiet_sent_bytes: counters.get_bytes_sent(),
        }
    }

    /// Returns since when the connection has received nothing, and its received bytes.
    async fn wait_for_missing_answer(&mut self, server: &Server) -> (Instant, u64) {
        let (counters, timing) = (self.counters, self.timing);
        'restart: loop {
            let (start_time, sent_bytes, received_bytes) = (
                Instant::now(),
                counters.get_bytes_sent(),
                counters.get_bytes_received(),
            );
            let moved_bytes = sent_bytes + received_bytes - self.previous_bytes.iter().sum::<u64>();
            self.record_bytes([sent_bytes, received_bytes]);
            // A proxy takes megabytes at once, and only the server's progress reports then cross the socket.
            // They are as small as keepalives, but more frequent.
            let is_uploading = sent_bytes > self.quiet_sent_bytes + MIN_UPLOAD_BYTES;
            let (mut due_time, ignored_bytes) = match timing.has_keepalives() {
                true => (None, 0),
                false if moved_bytes > MIN_TRANSFER_BYTES => (Some(start_time), 0),
                false if is_uploading => {
                    (Some(start_time + UPLOAD_PROBE_DELAY), MAX_KEEPALIVE_BYTES)
                }
                false => (
                    Some(start_time + self.keepalive_interval),
                    MAX_KEEPALIVE_BYTES,
                ),
            };
            let mut delivered_bytes = counters.get_delivered_bytes()[0];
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
                // No probe is needed while the kernel gets acknowledgements.
                let [latest_bytes, _] = counters.get_delivered_bytes();
                if std::mem::replace(&mut delivered_bytes, latest_bytes) != latest_bytes {
                    due_time = due_time.map(|time| time.max(Instant::now()));
                }
            }
            return (start_time, received_bytes);
        }
    }

    /// Takes the sent and the received bytes at the start of a wait.
    fn record_bytes(&mut self, byte_counts: [u64; 2]) {
        let [sent_bytes, received_bytes] = std::mem::replace(&mut self.previous_bytes, byte_counts);
        if self.arrival_time.elapsed() > self.keepalive_interval * 3 / 4 {
            self.quiet_sent_bytes = sent_bytes;
        }
        if received_bytes != byte_counts[1] {
            self.arrival_time = Instant::now();
        }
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
    use crate::{
        DialOptions, Dialer, Identity, counters::Direction, timing::Allowance, url::RemoteUrl,
    };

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

    #[tokio::test(start_paused = true)]
    async fn silence_is_probed_repeatedly_until_a_buffered_upload_has_ended() {
        let identity = Identity::from_seed(&[1; 32]);
        let url = RemoteUrl::new(([127, 0, 0, 1], 1).into(), identity.get_peer_key());
        let dialer =
            Dialer::new(&url, &identity, DialOptions::default(), Default::default()).unwrap();
        let (counters, timing) = (
            ByteCounters::default(),
            PathTiming::new(Allowance::default()),
        );
        let mut detector = SilenceDetector::new(&counters, &timing, Duration::from_secs(10));
        sleep(Duration::from_secs(9)).await;
        counters.add_socket_bytes(Direction::Sent, 1_000_000);
        let mut measure_wait = async || {
            let start_time = Instant::now();
            detector.wait_for_missing_answer(&dialer.server).await;
            start_time.elapsed().as_secs()
        };
        // Each progress report is followed by two answered probes.
        for _ in 0..10 {
            counters.add_socket_bytes(Direction::Received, 51);
            assert!(measure_wait().await <= 2 && measure_wait().await <= 2);
        }
        let mut probe_count = 0;
        while measure_wait().await < 10 {
            probe_count += 1;
            assert!(probe_count <= 4, "an idle connection is still probed");
        }
        counters.add_socket_bytes(Direction::Received, 51);
        assert_eq!(measure_wait().await, 10);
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
