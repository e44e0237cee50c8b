//! Detects a path that blocks or may throttle UDP while TCP reaches the server.

use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::{Throttling, stream::WeakEndpoint};
use crate::{
    PathTiming, TransportError,
    tick::{TICK, sleep_until_tick},
    timing::Allowance,
};

/// The pings that must stay without effect after TCP has reached the server.
const CONFIRMATION_PING_COUNT: u32 = 8;

/// Watches one client connection.
pub(crate) struct PathMonitor(pub(super) WeakEndpoint, pub RetainedSocket);

/// The socket of a connection, kept beyond its end. A server retransmits to it for longer than a client
/// waits, so a packet on it shows that the link is back before the next probe does.
#[derive(Clone)]
pub(crate) struct RetainedSocket(pub(super) std::sync::Arc<super::Socket>);

impl RetainedSocket {
    /// Waits for a packet and discards it. Returns `None` if the socket fails.
    pub async fn wait_for_packet(&self) -> Option<()> {
        self.0.receive(&mut Vec::new()).await.ok()
    }
}

impl PathMonitor {
    /// Makes the connection keep `timing` up to date.
    pub fn publish_timing(&self, timing: &PathTiming) {
        // The connection may have ended already.
        timing.set_allowance(Allowance::default());
        self.0.update(|endpoint| endpoint.timing = timing.clone());
    }

    /// Sends a ping, which carries the handshake in a small packet.
    pub fn request_ping(&self) {
        self.0.update(|endpoint| endpoint.flow.request_probe());
    }

    /// Reports that a probe from `probe_time` was answered before the handshake.
    pub fn declare_first_flight_lost(&self, probe_time: Instant) {
        self.0
            .update(|endpoint| endpoint.declare_first_flight_lost(probe_time));
    }

    /// Completes once `min_period_count` consecutive periods were throttled and `probe_tcp` has
    /// reached the server. Returns `None` if the connection ends first.
    pub async fn detect_throttling<F: Future<Output = bool>>(
        &self,
        mut min_period_count: u32,
        probe_tcp: impl Fn() -> F,
    ) -> Option<Throttling> {
        loop {
            sleep_until_tick(TICK).await;
            if let Some(throttling) = self.0.update(|endpoint| endpoint.flow.get_throttling())?
                && throttling.period_count >= min_period_count
            {
                if probe_tcp().await {
                    return Some(throttling);
                }
                min_period_count = throttling.period_count.saturating_mul(2);
            }
        }
    }

    /// Ends the connection with [`TransportError::UdpBlocked`] if it is stalled both before and after
    /// `probe_tcp` reaches the server. Returns `None` if the connection ends otherwise.
    pub async fn detect_blocking<F: Future<Output = bool>>(
        &self,
        probe_tcp: impl Fn() -> F,
    ) -> Option<()> {
        let get_wait = || {
            (self.0)
                .update(|endpoint| (endpoint.get_wait_start(), endpoint.flow.get_stall_timeout()))
        };
        'watch: loop {
            let (wait_start, stall_timeout) = get_wait()?;
            let elapsed = wait_start.map_or(Duration::ZERO, |start| start.elapsed());
            if elapsed < stall_timeout {
                sleep_until_tick(stall_timeout - elapsed).await;
            } else if !probe_tcp().await {
                // Probes may share a full queue with the packets that they wait for, so they back off.
                sleep(elapsed).await;
            } else {
                // After an outage, TCP may only have been the first to notice its end.
                for _ in 0..CONFIRMATION_PING_COUNT {
                    self.0.update(|endpoint| endpoint.flow.request_probe())?;
                    sleep(stall_timeout / CONFIRMATION_PING_COUNT).await;
                    if get_wait()?.0 != wait_start {
                        continue 'watch;
                    }
                }
                return (self.0).update(|endpoint| endpoint.fail(TransportError::UdpBlocked));
            }
        }
    }
}
