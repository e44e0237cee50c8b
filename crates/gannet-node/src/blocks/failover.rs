//! Moves a device's uploads away from a relay that has fallen silent while another still answers.
//!
//! Silence alone is mostly an outage of the device's own link, after which both relays would get the same content.
//! So the other relay is sent a keepalive, and must acknowledge it at the first attempt. An outage may have ended
//! just then, so the silence must also outlast that answer by the time of a further probe.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use gannet_sync::blocks::{Engine, LinkId};

use super::LinkHandle;
use crate::driver::WireStatus;

/// What an acknowledgement may take beyond its round trip. It includes the 100 ms between two updates of the engine.
const ANSWER_MARGIN: Duration = Duration::from_millis(300);
/// The time between two probes of a connection that has been silent for a second, beyond its round trips.
const PROBE_MARGIN: Duration = Duration::from_millis(500);

/// The connections of a device to its relays.
#[derive(Default)]
pub(super) struct Failover {
    connections: Vec<(LinkId, Arc<WireStatus>)>,
    trial: Option<Trial>,
}

/// The test of another connection, for one silence.
struct Trial {
    silence: (LinkId, Instant),
    /// The bytes that the other connections had received when their keepalives were requested.
    received_bytes: u64,
    deadline: Instant,
    answer_time: Option<Instant>,
}

impl LinkHandle {
    /// Has uploads fail over when the connection of `status`, if it leads to a relay, falls silent.
    pub(crate) fn watch_connection(&self, status: Arc<WireStatus>) {
        let state = &mut *self.shared.lock();
        if state.engine.is_relay_link(self.id) {
            state.failover.connections.push((self.id, status));
        }
    }
}

impl Failover {
    /// The engine's timer calls it every 100 ms while an offer waits for another relay.
    pub fn check_connections(&mut self, engine: &mut Engine) {
        let previous_count = self.connections.len();
        self.connections.retain(|(id, _)| engine.is_relay_link(*id));
        if previous_count != self.connections.len() || previous_count < 2 {
            self.trial = None;
            return;
        }
        let get_silence = |(id, status): &(LinkId, Arc<WireStatus>)| {
            Some((*id, status.get_timing()?.get_overdue_time()?))
        };
        let Some(silence) = self
            .connections
            .iter()
            .filter_map(get_silence)
            .min_by_key(|silence| silence.1)
        else {
            return;
        };
        let others = (self.connections.iter())
            .filter_map(|(id, status)| (*id != silence.0).then_some(status));
        let received_bytes = others
            .clone()
            .map(|status| status.get_socket_bytes_received())
            .sum();
        self.trial.take_if(|trial| trial.silence != silence);
        let trial = self.trial.get_or_insert_with(|| {
            others.clone().for_each(|status| status.request_keepalive());
            let round_trips =
                others.filter_map(|status| Some(status.get_timing()?.get_round_trip()));
            Trial {
                silence,
                received_bytes,
                deadline: Instant::now()
                    + round_trips.max().unwrap_or_default() * 5 / 4
                    + ANSWER_MARGIN,
                answer_time: None,
            }
        });
        let now = Instant::now();
        if received_bytes > trial.received_bytes && now <= trial.deadline {
            trial.answer_time.get_or_insert(now);
        }
        let timings = (self.connections.iter()).filter_map(|(_, status)| status.get_timing());
        let round_trip = timings.map(|timing| timing.get_round_trip()).max();
        let delay = PROBE_MARGIN + 2 * round_trip.unwrap_or_default();
        if trial.answer_time.is_some_and(|time| now >= time + delay) {
            engine.start_failover(silence.0);
        }
    }
}
