//! Decides which peers continue first while the writer, the memory for requests or the incoming link is full.
//!
//! If all did, uploads of equal size would advance together and all end last, and each would hold a partial block meanwhile.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use gannet_sync::blocks::{Engine, LinkId, limits::MAX_UNWRITTEN_BYTES};
use gannet_transport::{Service, ServiceQueue};
use tokio::sync::oneshot;

use super::{BlockService, Shared, link::LinkState};

/// A link that has delivered less goes before all others.
const SMALL_SERVICE_BYTES: u64 = 256 * 1024;
/// A link that has delivered less does not wait for the writer. One that waits is expected to deliver this much more than it has queued.
const UNDELAYED_BYTES: usize = 64 * 1024;
/// While fast links wait too, slow ones get one in so many permits. Each holds it tens of times as long.
const SLOW_TURN_PERIOD: u64 = 8;

pub(super) struct UploadTurns {
    /// The links that wait for the writer, each with the bytes that it is expected to deliver.
    congested: ServiceQueue<(oneshot::Sender<()>, usize)>,
    /// The engine's count of finished writes when those were last woken.
    write_count: u64,
    unpermitted: PermitQueue<LinkId>,
}

/// The links that wait for a permit to request more. In one queue, slow links would hold all permits,
/// and a fast one would get a block each time that all of them had.
struct PermitQueue<T> {
    fast: ServiceQueue<T>,
    slow: ServiceQueue<T>,
    turn_count: u64,
}

impl<T> PermitQueue<T> {
    fn new() -> Self {
        Self {
            fast: ServiceQueue::new(SMALL_SERVICE_BYTES),
            slow: ServiceQueue::new(SMALL_SERVICE_BYTES),
            turn_count: 0,
        }
    }

    fn is_empty(&self) -> bool {
        self.fast.is_empty() && self.slow.is_empty()
    }

    fn push(&mut self, service: &mut Service, id: T, is_slow: bool) {
        match is_slow {
            true => self.slow.push(service, Instant::now(), id),
            false => self.fast.push(service, Instant::now(), id),
        }
    }

    fn pop(&mut self) -> Option<T> {
        let is_slow_turn = self.turn_count.is_multiple_of(SLOW_TURN_PERIOD);
        let id = match is_slow_turn {
            true => self.slow.pop().or_else(|| self.fast.pop()),
            false => self.fast.pop().or_else(|| self.slow.pop()),
        };
        id.inspect(|_| self.turn_count += 1)
    }
}

impl UploadTurns {
    pub fn new() -> Self {
        Self {
            congested: ServiceQueue::new(SMALL_SERVICE_BYTES),
            write_count: 0,
            unpermitted: PermitQueue::new(),
        }
    }

    /// Wakes the links that may continue at the engine's time `now`. Returns when the rate permits another.
    pub fn grant_turns(
        &mut self,
        engine: &mut Engine,
        links: &mut HashMap<LinkId, LinkState>,
        now: Duration,
    ) -> Option<Duration> {
        self.wake_congested_links(engine);
        for id in engine.get_request_budget().take_waiting_sources() {
            if let Some(link) = links.get_mut(&id) {
                let is_slow = engine.is_slow_to_return_permit(id);
                self.unpermitted.push(&mut link.service, id, is_slow);
            }
        }
        let budget = engine.get_request_budget();
        while budget.has_room(now) {
            let id = self.unpermitted.pop()?;
            if let Some(link) = links.get_mut(&id) {
                budget.grant_permit(id);
                link.service.turn_time = Some(Instant::now());
                link.signals.has_output.notify_one();
            }
        }
        let delay = budget.get_delay();
        (!self.unpermitted.is_empty() && !delay.is_zero()).then_some(now + delay)
    }

    /// After each write, wakes the links that fill the next one. If none follows, it wakes all.
    fn wake_congested_links(&mut self, engine: &Engine) {
        let write_count = engine.get_finished_write_count();
        if std::mem::replace(&mut self.write_count, write_count) == write_count {
            return;
        }
        let mut woken_bytes = 0;
        while (woken_bytes < MAX_UNWRITTEN_BYTES || engine.is_flushed())
            && let Some((sender, byte_count)) = self.congested.pop()
        {
            woken_bytes += sender.send(()).map_or(0, |()| byte_count);
        }
    }
}

/// Returns the service of a new link.
pub(super) fn create_service() -> Service {
    let mut service = Service::default();
    service.turn_time = Some(Instant::now());
    service
}

impl BlockService {
    /// Sets the most bytes that all peers together have been asked for and have not delivered.
    pub fn limit_requests(&self, byte_count: u64) {
        (self.0.lock().engine.get_request_budget()).set_limit(byte_count);
    }

    /// Sets the bytes per second that are requested. Returns whether a peer waits for a request, and for how long earlier ones use that rate.
    pub(crate) fn limit_request_rate(&self, rate: Option<f64>) -> (bool, Duration) {
        self.0.update(|state| {
            let budget = state.engine.get_request_budget();
            budget.set_rate(rate);
            (budget.has_waiting_source(), budget.get_delay())
        })
    }
}

impl Shared {
    /// Waits until the link `id` may deliver the `queued_bytes` that it has received.
    pub(super) async fn wait_for_writer(&self, id: LinkId, queued_bytes: usize) {
        let mut has_turn = false;
        loop {
            let receiver = {
                let state = &mut *self.lock();
                let Some(LinkState { service, .. }) = state.links.get_mut(&id) else {
                    return;
                };
                if has_turn {
                    service.turn_time = Some(Instant::now());
                }
                if service.amount + queued_bytes as u64 <= UNDELAYED_BYTES as u64
                    || !state.engine.is_congested(id)
                {
                    return;
                }
                let (sender, receiver) = oneshot::channel();
                let waiter = (sender, queued_bytes + UNDELAYED_BYTES);
                (state.upload_turns.congested).push(service, Instant::now(), waiter);
                receiver
            };
            has_turn = receiver.await.is_ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fast_link_precedes_earlier_slow_ones_and_does_not_starve_them() {
        let mut queue = PermitQueue::new();
        for _ in 0..100 {
            queue.push(&mut create_service(), "slow", true);
        }
        let mut fast_service = create_service();
        fast_service.amount = 1 << 30;
        queue.push(&mut fast_service, "fast", false);
        let mut slow_count = 0;
        for _ in 0..10 * SLOW_TURN_PERIOD {
            match queue.pop().unwrap() {
                "fast" => queue.push(&mut fast_service, "fast", false),
                _ => slow_count += 1,
            }
        }
        assert_eq!(slow_count, 10);
    }
}
