//! Carries what one connection showed about UDP over to the next connection to the same server.

use std::{
    future::pending,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    sync::SetOnce,
    time::{Instant, sleep, sleep_until},
};

use crate::{ByteCounters, udp::Throttling};

/// The consecutive short-lived UDP connections after which TCP is preferred.
const MAX_UDP_RESET_COUNT: u32 = 3;
/// A connection that is reset within this time is short-lived.
const SHORT_LIFETIME: Duration = Duration::from_secs(10);
/// After each count of periods, TCP must have averaged this part of UDP's throughput. The margins cover slow start.
const TRIAL_CHECKPOINTS: [(u32, f64); 2] = [(1, 0.6), (4, 0.85)];
/// Each failed trial multiplies the throttled periods before the next one by this.
const TRIAL_BACKOFF_FACTOR: u32 = 8;

/// The fallback state of a series of connections that are opened one after another.
#[derive(Debug, Default)]
pub(super) struct Fallback {
    pub(super) observations: Arc<Observations>,
    /// Whether the next connection tries TCP first. The one after it tries UDP again.
    pub(super) prefers_tcp: bool,
    udp_reset_count: u32,
    /// The previous connection's throttled throughput, which makes the current one a trial of TCP.
    trial_baseline: Option<Throttling>,
    failed_trial_count: u32,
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
    /// Set by a stream's handshake.
    pub socket: SetOnce<Weak<socket2::Socket>>,
    /// Set when it has ended.
    pub end: SetOnce<()>,
    has_failed_trial: AtomicBool,
}

/// The outcome of a race between the protocols.
#[derive(Debug)]
pub(super) enum Choice {
    Udp { handshake_time: Instant },
    Tcp { counters: ByteCounters },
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
    /// In any other way.
    Other,
}

impl Fallback {
    /// Completes when the current connection should be replaced by one of the other protocol:
    /// UDP is throttled, TCP has failed its trial, or TCP has replaced UDP for `udp_retry_delay`.
    pub async fn wait_for_protocol_change(&self, udp_retry_delay: Option<Duration>) {
        let observations = &self.observations;
        let Choice::Tcp { counters } = observations.choice.wait().await else {
            let throttling = observations.throttling.wait().await;
            return tracing::debug!(?throttling, "UDP is throttled; trying TCP");
        };
        if let Some(baseline) = self.trial_baseline
            && !run_trial(baseline, counters).await
        {
            return observations.has_failed_trial.store(true, Relaxed);
        }
        match udp_retry_delay {
            Some(delay) => sleep(delay).await,
            None => pending().await,
        }
    }

    /// Records the `end` of the current connection.
    pub fn record_end(&mut self, end: ConnectionEnd) {
        let observations = std::mem::take(&mut self.observations);
        drop(observations.end.set(()));
        self.trial_baseline = observations.throttling.get().copied();
        if observations.has_failed_trial.load(Relaxed) {
            self.failed_trial_count += 1;
        } else if self.trial_baseline.is_none() {
            self.failed_trial_count = 0;
        }
        let udp_lifetime = match observations.choice.get() {
            Some(Choice::Udp { handshake_time }) => Some(handshake_time.elapsed()),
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

    /// Returns the consecutive throttled periods after which TCP is tried.
    pub(super) fn get_throttled_period_limit(&self) -> u32 {
        TRIAL_BACKOFF_FACTOR.saturating_pow(self.failed_trial_count)
    }
}

/// Returns whether the TCP connection with `counters` keeps up with `baseline`.
async fn run_trial(baseline: Throttling, counters: &ByteCounters) -> bool {
    let count_bytes = || counters.get_bytes_sent() + counters.get_bytes_received();
    let (start_time, initial_bytes) = (Instant::now(), count_bytes());
    for (period_count, min_fraction) in TRIAL_CHECKPOINTS {
        sleep_until(start_time + period_count * baseline.period).await;
        let tcp_bytes = count_bytes() - initial_bytes;
        let udp_bytes = u64::from(period_count) * baseline.delivered_bytes;
        if tcp_bytes as f64 <= min_fraction * udp_bytes as f64 {
            tracing::debug!(
                tcp_bytes,
                udp_bytes,
                "TCP is slower or idle; returning to UDP"
            );
            return false;
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASELINE: Throttling = Throttling {
        period_count: 1,
        period: Duration::from_secs(3),
        delivered_bytes: 1000,
    };
    const UDP_RETRY_DELAY: Duration = Duration::from_secs(600);

    /// Runs a throttled UDP connection, and returns the lifetime of the TCP connection after it.
    async fn measure_tcp_lifetime(fallback: &mut Fallback, tcp_bytes: usize) -> Duration {
        let handshake_time = Instant::now();
        let observations = &fallback.observations;
        observations
            .choice
            .set(Choice::Udp { handshake_time })
            .unwrap();
        observations.throttling.set(BASELINE).unwrap();
        fallback.wait_for_protocol_change(None).await;
        fallback.record_end(ConnectionEnd::Other);
        assert!(fallback.prefers_tcp);

        let counters = ByteCounters::default();
        let choice = Choice::Tcp {
            counters: counters.clone(),
        };
        fallback.observations.choice.set(choice).unwrap();
        tokio::join!(
            fallback.wait_for_protocol_change(Some(UDP_RETRY_DELAY)),
            async {
                sleep(BASELINE.period / 2).await;
                counters.add_socket_bytes(crate::counters::Direction::Received, tcp_bytes);
            }
        );
        fallback.record_end(ConnectionEnd::Other);
        assert!(!fallback.prefers_tcp);
        handshake_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn slower_tcp_is_closed_after_one_period_and_tried_less_often() {
        let mut fallback = Fallback::default();
        for (tcp_bytes, expected_lifetime, expected_limit) in [
            (500, BASELINE.period, 8),
            (3000, 4 * BASELINE.period, 64),
            (3600, 4 * BASELINE.period + UDP_RETRY_DELAY, 1),
        ] {
            let lifetime = measure_tcp_lifetime(&mut fallback, tcp_bytes).await;
            assert_eq!(lifetime, expected_lifetime);
            assert_eq!(fallback.get_throttled_period_limit(), expected_limit);
        }
    }
}
