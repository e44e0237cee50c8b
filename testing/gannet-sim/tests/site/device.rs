//! One device's connection to the relay, driven as the daemon drives it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gannet_core::{MemoryHistory, PeerKey, RepositoryId};
use gannet_sync::{blocks::UplinkEvent, session::*, site::*};

use crate::{
    history::store_received,
    uplink::{Item, Payload},
};

pub const RELAY_KEY: PeerKey = PeerKey([9; 32]);

pub struct Device {
    pub key: PeerKey,
    pub history: MemoryHistory,
    pub site: Scheduler,
    /// By device index.
    pub neighbors: BTreeMap<usize, RemoteId>,
    pub path: Path,
    pub connection_time: Duration,
    relay: Option<RemoteId>,
    has_sent_first_flight: bool,
    hello_time: Option<Duration>,
    pub initiator: Initiator,
    /// The roots that it lacks, with their sizes.
    pub wants: BTreeMap<Item, usize>,
    requested_roots: BTreeSet<Item>,
}

impl Device {
    pub fn new(
        key: PeerKey,
        history: MemoryHistory,
        wants: BTreeMap<Item, usize>,
        connection_time: Duration,
    ) -> Self {
        let mut initiator = Initiator::new(key, RELAY_KEY);
        initiator.watch(false);
        Self {
            key,
            history,
            wants,
            connection_time,
            initiator,
            site: Scheduler::new(key),
            neighbors: BTreeMap::new(),
            path: Path::default(),
            relay: None,
            has_sent_first_flight: false,
            hello_time: None,
            requested_roots: BTreeSet::new(),
        }
    }

    pub fn request_exchange(&mut self, repository: RepositoryId, cause: Cause) {
        if let Some(relay) = self.relay {
            self.site.request_exchanges(relay, [repository], cause);
        }
    }

    pub fn is_finished(&self, repositories: &[RepositoryId]) -> bool {
        let is_idle = |relay| {
            !repositories
                .iter()
                .any(|id| self.site.is_pending(relay, id))
        };
        self.wants.is_empty() && self.relay.is_some_and(is_idle)
    }

    pub fn complete_root(&mut self, item: Item) {
        self.wants.remove(&item);
        self.site
            .handle_root_event(item.0, item.1, UplinkEvent::Stored);
    }

    pub fn handle_packet(&mut self, payload: Option<Payload>) {
        match payload {
            Some(Payload::Frame(frame)) => {
                self.initiator.handle_frame(&self.history, frame).unwrap()
            }
            Some(Payload::Root(item, _)) => self.complete_root(item),
            Some(Payload::Request(..)) | None => {}
        }
    }

    /// Returns what the connected device sends to the relay now.
    pub fn poll_payloads(&mut self, repositories: &[RepositoryId], now: Duration) -> Vec<Payload> {
        let site = &mut self.site;
        let relay = *self.relay.get_or_insert_with(|| {
            for (item, length) in &self.wants {
                site.handle_root_event(
                    item.0,
                    item.1,
                    UplinkEvent::Needed {
                        byte_count: *length as u64,
                    },
                );
            }
            site.add_remote(
                RELAY_KEY,
                repositories.iter().copied(),
                RemoteKind::Relay,
                self.path,
            )
        });
        if !self.has_sent_first_flight {
            if site.find_first_flight_time(relay).is_some() {
                return Vec::new();
            }
            (self.has_sent_first_flight, self.hello_time) =
                (true, Some(now + self.path.round_trip));
        }
        if self.hello_time.take_if(|time| *time <= now).is_some() {
            site.record_hello(relay);
        }
        store_received(&mut self.initiator, &mut self.history);
        self.initiator.check_followers(&self.history);
        for (id, count) in self.initiator.take_follower_progress() {
            site.record_progress(relay, &id, count);
        }
        while let Some(event) = self.initiator.poll_event() {
            match event {
                InitiatorEvent::Changed(id) => {
                    site.request_exchanges(relay, [id], Cause::Announcement)
                }
                InitiatorEvent::Finished(id, Ok(_)) => {
                    site.finish_exchange(relay, &id, ExchangeResult::Complete)
                }
                InitiatorEvent::Finished(id, Err(ExchangeError::Truncated)) => {
                    site.finish_exchange(relay, &id, ExchangeResult::Truncated)
                }
                InitiatorEvent::Finished(_, Err(error)) => {
                    panic!("an exchange with the relay failed: {error}")
                }
                _ => {}
            }
        }
        let plan = site.poll_plan(relay);
        for (id, options) in plan.restarts {
            self.initiator.restart_exchange(id, options);
        }
        for (repository, options) in plan.starts {
            self.initiator.start_with(
                repository,
                self.history.get_checkpoint(&RELAY_KEY, &repository),
                options,
            );
        }
        let frames = std::iter::from_fn(|| self.initiator.poll_frame(&self.history));
        let mut payloads = Vec::from_iter(frames.map(Payload::Frame));
        for item in site.poll_roots().grants {
            if self.requested_roots.insert(item) {
                payloads.push(Payload::Request(item, self.wants[&item]));
            }
        }
        payloads
    }
}
