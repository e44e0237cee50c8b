//! Carries what one connection showed about UDP over to the next connection to the same server.

use std::{
    future::pending,
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::{
    sync::SetOnce,
    time::{Instant, sleep},
};

use super::Server;
use crate::{ByteCounters, udp::Throttling};

/// The consecutive short-lived UDP connections after which TCP is preferred.
const MAX_UDP_RESET_COUNT: u32 = 3;
/// A connection that is reset within this time is short-lived.
const SHORT_LIFETIME: Duration = Duration::from_secs(10);
/// TCP wins its trial once it has averaged this multiple of UDP's throughput, and loses if it has not within
/// one period. A throttled flow has a third of the capacity at most, which leaves a margin for slow start.
const MIN_TRIAL_FACTOR: f64 = 1.5;
/// The trial is checked this often per period. One that ends sooner than this part of a period has no result.
const TRIAL_CHECK_COUNT: u32 = 16;
const MIN_TRIAL_DIVISOR: u32 = 4;
/// A stream that fails with fewer bytes than this in both directions may never have carried a full segment.
const MIN_WORKING_STREAM_BYTES: u64 = 4000;
/// Each failed trial multiplies the throttled periods before the next one by this.
const TRIAL_BACKOFF_FACTOR: u32 = 8;

/// The fallback state of a series of connections that are opened one after another.
#[derive(Debug, Default)]
pub(super) struct Fallback {
    pub(super) observations: Arc<Observations>,
    /// Whether the next connection tries TCP first. Later ones follow the verdict that it leads to.
    pub(super) prefers_tcp: bool,
    udp_reset_count: u32,
    /// The previous connection's throttled throughput, which makes the current one a trial of TCP.
    trial_baseline: Option<Throttling>,
}

/// What the current connection has shown.
#[derive(Debug, Default)]
pub(super) struct Observations {
    /// Set by its handshake, unless the user or a local network chose its protocol.
    pub choice: SetOnce<Choice>,
    /// Set once it is throttled on UDP while TCP reaches the server.
    pub throttling: SetOnce<Throttling>,
    /// Set by its handshake: the server, or the proxy.
    pub next_hop: SetOnce<super::local_address::NextHop>,
    /// Set by a handshake over UDP.
    pub udp_handshake_time: SetOnce<Instant>,
    /// Set by a stream's handshake.
    pub socket: SetOnce<Weak<socket2::Socket>>,
    /// Set when it has ended.
    pub end: SetOnce<()>,
    /// Set once a trial of TCP has a result.
    trial_end: SetOnce<()>,
}

/// The outcome of a race between the protocols.
#[derive(Debug)]
pub(super) enum Choice {
    Udp {
        handshake_time: Instant,
    },
    Tcp {
        counters: ByteCounters,
        handshake_time: Instant,
    },
}

/// How a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionEnd {
    /// With [`TransportError::UdpBlocked`](crate::TransportError::UdpBlocked).
    UdpBlocked,
    /// It was reset or closed without a reason.
    Reset,
    /// Its handshake timed out.
    Timeout,
    /// The server stopped answering.
    Silent,
    /// In any other way.
    Other,
}

impl Fallback {
    /// Completes when the current connection should be replaced by one of the other protocol:
    /// UDP is throttled, TCP has failed its trial, or TCP has replaced UDP for `udp_retry_delay`.
    pub async fn wait_for_protocol_change(
        &self,
        server: &Server,
        udp_retry_delay: Option<Duration>,
    ) {
        let observations = &self.observations;
        if let Choice::Udp { .. } = observations.choice.wait().await {
            let throttling = observations.throttling.wait().await;
            return tracing::debug!(?throttling, "UDP is throttled; trying TCP");
        }
        if let Some(baseline) = self.trial_baseline {
            loop {
                sleep(baseline.period / TRIAL_CHECK_COUNT).await;
                match self.evaluate_trial(server, baseline.period) {
                    Some(true) => break,
                    Some(false) => return tracing::debug!("TCP is no faster; returning to UDP"),
                    None => {}
                }
            }
        } else if self.prefers_tcp {
            let network = server.identify_network(None);
            server.memory.lock().verdicts.record_udp_failure(network);
        }
        let Some(delay) = udp_retry_delay else {
            return pending().await;
        };
        sleep(delay).await;
        server.memory.lock().verdicts.forget_udp_failure();
    }

    /// Records the `end` of the current connection. `is_outage` says that it was given up for its silence.
    pub fn record_end(&mut self, server: &Server, end: ConnectionEnd, is_outage: bool) {
        if let Some(baseline) = self.trial_baseline {
            self.evaluate_trial(server, baseline.period / MIN_TRIAL_DIVISOR);
        }
        let observations = std::mem::take(&mut self.observations);
        drop(observations.end.set(()));
        self.trial_baseline = observations.throttling.get().copied();
        let udp_lifetime = match observations.choice.get() {
            Some(Choice::Udp { handshake_time }) => {
                server.memory.lock().verdicts.forget_udp_failure();
                Some(handshake_time.elapsed())
            }
            // An MTU black hole passes TCP's handshake too.
            Some(Choice::Tcp { counters, .. })
                if (is_outage || end == ConnectionEnd::Silent)
                    && counters.get_bytes_received() + counters.get_delivered_bytes()[0]
                        < MIN_WORKING_STREAM_BYTES =>
            {
                server.memory.lock().verdicts.forget_udp_failure();
                None
            }
            _ => None,
        };
        self.udp_reset_count = match (end, udp_lifetime) {
            (ConnectionEnd::Reset, Some(lifetime)) if lifetime < SHORT_LIFETIME => {
                self.udp_reset_count + 1
            }
            _ => 0,
        };
        self.prefers_tcp = end == ConnectionEnd::UdpBlocked
            || self.udp_reset_count == MAX_UDP_RESET_COUNT
            || self.trial_baseline.is_some();
        self.udp_reset_count %= MAX_UDP_RESET_COUNT;
    }

    /// Records and returns whether TCP has won its trial, or has failed to within `time_limit`.
    fn evaluate_trial(&self, server: &Server, time_limit: Duration) -> Option<bool> {
        let (baseline, observations) = (self.trial_baseline?, &self.observations);
        let Choice::Tcp {
            counters,
            handshake_time,
        } = observations.choice.get()?
        else {
            return None;
        };
        let elapsed = handshake_time.elapsed();
        // A token bucket that applies to both protocols has refilled a little, so a short time proves less.
        let period_count = elapsed
            .max(baseline.period / MIN_TRIAL_DIVISOR)
            .div_duration_f64(baseline.period);
        let is_faster = count_delivered_bytes(counters) as f64
            > MIN_TRIAL_FACTOR * period_count * baseline.delivered_bytes as f64;
        (is_faster || elapsed >= time_limit).then_some(())?;
        observations.trial_end.set(()).ok()?;
        let network = server.identify_network(None);
        let verdicts = &mut server.memory.lock().verdicts;
        match is_faster {
            true => verdicts.record_udp_failure(network),
            false => verdicts.record_failed_trial(network),
        }
        Some(is_faster)
    }
}

/// Returns the consecutive throttled periods after which TCP is tried.
pub(super) fn compute_period_limit(failed_trial_count: u32) -> u32 {
    TRIAL_BACKOFF_FACTOR.saturating_pow(failed_trial_count)
}

/// Where the system does not tell which bytes have arrived, those written count.
fn count_delivered_bytes(counters: &ByteCounters) -> u64 {
    counters.get_bytes_received()
        + match counters.get_delivered_bytes()[0] {
            0 => counters.get_bytes_sent(),
            acknowledged_bytes => acknowledged_bytes,
        }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DialOptions, Dialer, Identity, counters::Direction, url::RemoteUrl};

    const BASELINE: Throttling = Throttling {
        period_count: 1,
        period: Duration::from_secs(4),
        delivered_bytes: 1000,
    };
    const UDP_RETRY_DELAY: Duration = Duration::from_secs(600);

    fn create_server() -> Arc<Server> {
        let identity = Identity::from_seed(&[1; 32]);
        let url = RemoteUrl::new(([127, 0, 0, 1], 1).into(), identity.get_peer_key());
        Dialer::new(&url, &identity, DialOptions::default(), Default::default())
            .unwrap()
            .server
    }

    fn has_udp_failure(server: &Server) -> bool {
        let network = server.identify_network(None);
        server.memory.lock().verdicts.has_udp_failure(network)
    }

    fn start_tcp(fallback: &Fallback) -> ByteCounters {
        let counters = ByteCounters::default();
        let choice = Choice::Tcp {
            counters: counters.clone(),
            handshake_time: Instant::now(),
        };
        fallback.observations.choice.set(choice).unwrap();
        counters
    }

    /// Runs a throttled UDP connection, and returns the lifetime of the TCP connection after it.
    async fn measure_tcp_lifetime(
        fallback: &mut Fallback,
        server: &Server,
        tcp_bytes: usize,
    ) -> Duration {
        let handshake_time = Instant::now();
        let observations = &fallback.observations;
        observations
            .choice
            .set(Choice::Udp { handshake_time })
            .unwrap();
        observations.throttling.set(BASELINE).unwrap();
        fallback.wait_for_protocol_change(server, None).await;
        fallback.record_end(server, ConnectionEnd::Other, false);
        assert!(fallback.prefers_tcp);

        let counters = start_tcp(fallback);
        tokio::join!(
            fallback.wait_for_protocol_change(server, Some(UDP_RETRY_DELAY)),
            async {
                sleep(BASELINE.period * 9 / 20).await;
                counters.add_socket_bytes(Direction::Received, tcp_bytes);
            }
        );
        fallback.record_end(server, ConnectionEnd::Other, false);
        assert!(!fallback.prefers_tcp && !has_udp_failure(server));
        handshake_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn slower_tcp_is_closed_after_one_period_and_tried_less_often() {
        let (mut fallback, server) = (Fallback::default(), create_server());
        for (tcp_bytes, expected_lifetime, expected_limit) in [
            (500, BASELINE.period, 8),
            (740, BASELINE.period, 64),
            (760, BASELINE.period / 2 + UDP_RETRY_DELAY, 1),
        ] {
            let lifetime = measure_tcp_lifetime(&mut fallback, &server, tcp_bytes).await;
            assert_eq!(lifetime, expected_lifetime);
            let network = server.identify_network(None);
            let trial_count = server.memory.lock().verdicts.count_failed_trials(network);
            assert_eq!(compute_period_limit(trial_count), expected_limit);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn blocked_udp_is_remembered_unless_tcp_then_carries_nothing() {
        for (tcp_bytes, expected) in [(200, false), (20_000, true)] {
            let (mut fallback, server) = (Fallback::default(), create_server());
            fallback.record_end(&server, ConnectionEnd::UdpBlocked, false);
            start_tcp(&fallback).add_socket_bytes(Direction::Received, tcp_bytes);
            let wait = fallback.wait_for_protocol_change(&server, None);
            tokio::time::timeout(Duration::from_secs(30), wait)
                .await
                .unwrap_err();
            fallback.record_end(&server, ConnectionEnd::Silent, false);
            assert_eq!(has_udp_failure(&server), expected);
        }
    }
}
