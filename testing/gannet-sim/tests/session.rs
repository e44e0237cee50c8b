//! Sessions in lockstep, for cases that need an exact history or an exact count of round trips.

use bytes::Bytes;
use gannet::DeviceSecret;
use gannet_core::*;
use gannet_sync::session::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const RELAY_KEY: PeerKey = PeerKey([9; 32]);

/// Two writers that have synced with a relay.
struct Site {
    repository: RepositoryId,
    relay: MemoryHistory,
    devices: [Device; 2],
}

struct Device {
    secret: DeviceSecret,
    history: MemoryHistory,
    origin: Origin,
}

struct Connection {
    device_index: usize,
    initiator: Initiator,
    responder: Responder,
}

impl Device {
    fn sign_segment(
        &mut self,
        repository: RepositoryId,
        dependencies: Vec<Locator>,
        body: Body,
    ) -> VerifiedSegment {
        let mut builder = SegmentBuilder::new(repository, self.origin, dependencies);
        builder.push(body).unwrap();
        let hashed = builder.finish(|message| self.secret.sign(message)).unwrap();
        self.origin = Origin::After(hashed.get_last_locator());
        hashed.verify(self.get_key()).unwrap()
    }

    fn get_key(&self) -> PeerKey {
        self.secret.get_public_key().signing
    }
}

impl Site {
    fn new() -> Self {
        Self::with_relay(MemoryHistory::default(), [0; 32])
    }

    /// Adds the repository with `nonce` to those of `relay`.
    fn with_relay(mut relay: MemoryHistory, nonce: [u8; 32]) -> Self {
        let mut devices = [0, 1].map(|seed| Device {
            secret: DeviceSecret::generate(&mut ChaCha8Rng::seed_from_u64(seed)),
            history: MemoryHistory::default(),
            origin: Origin::Genesis,
        });
        let [creator, key] = devices
            .each_ref()
            .map(|device| device.secret.get_public_key());
        let genesis = Genesis {
            nonce,
            creator,
            recovery: None,
            label: Bytes::new(),
        };
        let grant = Grant {
            invitation: None,
            key,
            role: Role::Writer,
            seals: Vec::new(),
            label: Bytes::new(),
        };
        let genesis = devices[0].sign_segment(
            RepositoryId::ZERO,
            Vec::new(),
            Body::Genesis(genesis.into()),
        );
        let repository = genesis.get_repository();
        let grant = devices[0].sign_segment(repository, Vec::new(), Body::Grant(grant.into()));
        devices[1].origin = Origin::NewLog(GrantId(grant.get_last_locator().id.0));
        relay.append(repository, vec![genesis, grant]).unwrap();
        let mut site = Self {
            repository,
            relay,
            devices,
        };
        for index in 0..2 {
            site.devices[index].history = site.relay.clone();
            site.run_syncs(&mut [site.connect(index)]);
        }
        site
    }

    /// Commits `byte_count` bytes on each device, and gives each the other's commit.
    fn commit_and_exchange(&mut self, byte_count: usize) {
        let segments = [0, 1].map(|index| self.commit_changes(index, byte_count));
        for device in &mut self.devices {
            let outcome = device.history.append(self.repository, segments.to_vec());
            assert_eq!(outcome.unwrap().operation_count, 1);
        }
    }

    fn commit_changes(&mut self, index: usize, byte_count: usize) -> VerifiedSegment {
        let device = &mut self.devices[index];
        let state = device.history.get_state_or_empty(&self.repository).unwrap();
        let tips = state.get_branches().iter().map(|branch| branch.tip);
        let dependencies = tips
            .filter(|tip| device.origin != Origin::After(*tip))
            .collect();
        let body = Body::Changes(Changes {
            epoch: EpochId::default(),
            roots: Vec::new(),
            ciphertext: vec![0; byte_count].into(),
        });
        let segment = device.sign_segment(self.repository, dependencies, body);
        device
            .history
            .append(self.repository, vec![segment.clone()])
            .unwrap();
        segment
    }

    fn get_checkpoint(&self, index: usize) -> Checkpoint {
        self.devices[index]
            .history
            .get_checkpoint(&RELAY_KEY, &self.repository)
    }

    fn count_relay_changes(&self) -> u64 {
        let state = self.relay.get_state_or_empty(&self.repository).unwrap();
        state.get_totals().operation_count - 2
    }

    fn connect(&self, device_index: usize) -> Connection {
        let key = self.devices[device_index].get_key();
        let mut initiator = Initiator::new(key, RELAY_KEY);
        initiator.start(self.repository, self.get_checkpoint(device_index));
        Connection {
            device_index,
            initiator,
            responder: Responder::new(key, Access::Members),
        }
    }

    /// Returns the round trips until all `connections` have finished without a retry.
    fn run_syncs(&mut self, connections: &mut [Connection]) -> usize {
        let round_trip_count = (1..100)
            .find(|_| self.run_round_trip(connections))
            .expect("the syncs finish");
        for Connection { initiator, .. } in connections {
            let events: Vec<_> = std::iter::from_fn(|| initiator.poll_event()).collect();
            assert!(
                matches!(
                    events[..],
                    [
                        InitiatorEvent::Pushed(_),
                        InitiatorEvent::Finished(_, Ok(_))
                    ]
                ),
                "{events:?}"
            );
        }
        round_trip_count
    }

    /// Returns whether all `connections` have finished.
    fn run_round_trip(&mut self, connections: &mut [Connection]) -> bool {
        for connection in connections.iter_mut() {
            let history = &self.devices[connection.device_index].history;
            while let Some(frame) = connection.initiator.poll_frame(history) {
                connection
                    .responder
                    .handle_frame(&self.relay, frame)
                    .unwrap();
            }
        }
        let mut has_written = true;
        while std::mem::take(&mut has_written) {
            for Connection {
                device_index,
                initiator,
                responder,
            } in connections.iter_mut()
            {
                let history = &mut self.devices[*device_index].history;
                responder.notify_changed(self.repository);
                while let Some(frame) = responder.poll_frame(&self.relay) {
                    initiator.handle_frame(history, frame).unwrap();
                }
                has_written |= apply_writes(responder, &mut self.relay);
                while apply_writes(initiator, history) {}
            }
        }
        connections
            .iter()
            .all(|connection| connection.initiator.is_idle())
    }
}

/// Returns whether `session` had anything to write.
fn apply_writes(session: &mut impl Session, history: &mut MemoryHistory) -> bool {
    let writes = session.poll_writes(history);
    let has_writes = !writes.is_empty();
    if has_writes {
        let outcomes = history.write(writes).unwrap();
        session.handle_written(history, outcomes);
    }
    has_writes
}

fn encode_frame(messages: &[Message]) -> Bytes {
    let mut frame = Vec::new();
    for message in messages {
        message.encode(1, &mut frame);
    }
    frame.into()
}

#[test]
fn devices_that_depend_on_each_other_push_in_one_round_trip() {
    let mut site = Site::new();
    (0..4).for_each(|_| site.commit_and_exchange(100));
    let mut connections = [0, 1].map(|index| site.connect(index));
    assert_eq!(site.run_syncs(&mut connections), 1);
    assert_eq!(site.count_relay_changes(), 8);
    let sent_counts =
        connections.map(|connection| connection.initiator.get_statistics().operations_sent);
    assert_eq!(sent_counts, [4, 4]);
}

#[test]
fn deferral_of_long_pulls_delays_neither_a_push_nor_a_short_pull() {
    for (segment_count, expected_deferred_count) in [(4, 0), (8, 8)] {
        let mut site = Site::new();
        for _ in 0..segment_count {
            let segment = site.commit_changes(0, 40_000);
            site.relay.append(site.repository, vec![segment]).unwrap();
        }
        site.commit_changes(1, 100);
        let mut connections = [site.connect(1)];
        connections[0].responder.defer_pulls_above(Some(200_000));
        let has_finished = (0..3).any(|_| site.run_round_trip(&mut connections));

        let responder = &mut connections[0].responder;
        assert_eq!(has_finished, expected_deferred_count == 0);
        assert_eq!(site.count_relay_changes(), segment_count + 1);
        assert!(!responder.has_unacknowledged_push());
        assert_eq!(
            responder.count_deferred_bytes() / 40_000,
            expected_deferred_count
        );
        assert_eq!(
            responder.get_statistics().operations_sent,
            segment_count - expected_deferred_count
        );

        responder.defer_pulls_above(None);
        site.run_syncs(&mut connections);
        assert_eq!(
            connections[0].responder.get_statistics().operations_sent,
            segment_count
        );
    }
}

#[test]
fn device_whose_neighbour_is_absent_sends_each_operation_once() {
    // Below, across and above the limit on staged bytes.
    for byte_count in [100, 12_000, 40_000] {
        let mut site = Site::new();
        (0..6).for_each(|_| site.commit_and_exchange(byte_count));
        let mut connections = [site.connect(1)];
        site.run_syncs(&mut connections);
        assert_eq!(site.count_relay_changes(), 12);
        assert_eq!(
            connections[0].initiator.get_statistics().operations_sent,
            12
        );
    }
}

#[test]
fn device_waits_while_its_neighbour_pushes_another_repository() {
    let mut other = Site::new();
    let mut site = Site::with_relay(other.relay.clone(), [1; 32]);
    let mut segments = Vec::from_iter((0..6).map(|_| other.commit_changes(0, 100)));
    segments.push(site.commit_changes(0, 100));
    let append_segment = |history: &mut MemoryHistory, segment: &VerifiedSegment| {
        (history.append(segment.get_repository(), vec![segment.clone()])).unwrap();
    };
    for segment in &segments {
        append_segment(&mut site.devices[1].history, segment);
    }
    let mut connections = [site.connect(1)];
    (connections[0].initiator).start(other.repository, Checkpoint::default());
    for segment in &segments {
        site.run_round_trip(&mut connections);
        append_segment(&mut site.relay, segment);
    }
    assert!((0..3).any(|_| site.run_round_trip(&mut connections)));
    assert_eq!(connections[0].initiator.get_statistics().operations_sent, 0);
}

#[test]
fn staged_segment_is_not_held_before_its_predecessors() {
    let mut site = Site::new();
    (0..2).for_each(|_| site.commit_and_exchange(100));
    let mut connections = [site.connect(1)];
    assert!(!site.run_round_trip(&mut connections));
    assert_eq!(connections[0].initiator.get_statistics().operations_sent, 2);
    assert_eq!(site.count_relay_changes(), 1);
    let state = site.relay.get_state_or_empty(&site.repository).unwrap();
    let acknowledged = site.get_checkpoint(1).acknowledged;
    assert!(!acknowledged.is_empty());
    for locator in acknowledged {
        assert!(
            state.locate(&site.relay, &locator).unwrap().is_some(),
            "{locator:?}"
        );
    }
    site.run_syncs(&mut [site.connect(1)]);
    assert_eq!(site.count_relay_changes(), 4);
}

#[test]
fn staging_past_the_limit_ends_the_connection() {
    let mut site = Site::new();
    site.commit_and_exchange(100);
    let segment = site.commit_changes(1, 40_000);
    let mut connections = [site.connect(1)];
    site.run_round_trip(&mut connections);
    let frame = encode_frame(&[Message::Stage(segment.get_segment().encode().into())]);
    let mut stage_segment = || {
        connections[0]
            .responder
            .handle_frame(&site.relay, frame.clone())
    };
    stage_segment().unwrap();
    let error = stage_segment().unwrap_err().to_string();
    assert!(error.contains("staged bytes"), "{error}");
}

/// After a skipped segment the two dictionaries differ, so an `Ack` could name the wrong operation.
#[test]
fn ack_that_follows_a_rejected_segment_is_ignored() {
    for (is_rejected, expected_count) in [(false, 1), (true, 0)] {
        let mut site = Site::new();
        let [own, foreign] = [0, 1].map(|index| site.commit_changes(index, 100));
        let mut initiator = site.connect(0).initiator;
        let history = &mut site.devices[0].history;
        while initiator.poll_frame(history).is_some() {}
        let mut locators = Vec::new();
        SegmentEncoder::default().write_locator(&own.get_last_locator(), &mut locators);
        let mut messages = vec![Message::Segment(foreign.get_segment().encode().into())];
        messages.extend(is_rejected.then(|| Message::Segment(vec![0xff].into())));
        messages.push(Message::Ack {
            locators: locators.into(),
        });
        initiator
            .handle_frame(history, encode_frame(&messages))
            .unwrap();
        while apply_writes(&mut initiator, history) {}
        assert_eq!(site.get_checkpoint(0).acknowledged.len(), expected_count);
    }
}
