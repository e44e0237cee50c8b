//! A seeded site, its faults, and the run until every correct device has finished.

use std::{collections::BTreeMap, time::Duration};

use gannet::DeviceSecret;
use gannet_core::*;
use gannet_sync::{
    blocks::UploadState,
    session::{Access, Responder, Session},
    site::{
        Cause, ExchangeResult, Path, RemoteKind,
        message::{Activity, MOVES_CONTENT, MOVES_OPERATIONS, Message},
    },
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    device::{Device, RELAY_KEY},
    history::{Log, contains_history, pull_repository, store_received},
    uplink::{Direction, Payload},
};

/// One step of time, which is also the delay of the local network.
const TICK: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(300);

/// Except for the first, a fault of device 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// No site message of any device arrives.
    AllClaimsLost,
    /// It stops during its first download, and its connections stay open.
    Pause,
    /// Everything that it serves fails verification.
    Corrupt,
    /// It claims everything with heartbeats, and serves nothing.
    FalseClaims,
    /// It alternately claims and completes everything, and serves nothing.
    FalseCompletions,
    RandomClaims,
}

#[derive(Debug)]
pub struct Scenario {
    seed: u64,
    pub round_trip: Duration,
    device_count: usize,
    repository_count: u8,
    download_rate: u32,
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub end_time: Duration,
    pub download_bytes: usize,
    pub distinct_download_bytes: usize,
    pub uploaded_operation_count: usize,
    pub own_operation_count: usize,
}

struct World {
    rng: ChaCha8Rng,
    fault: Option<Fault>,
    pause_time: Duration,
    repositories: Vec<RepositoryId>,
    relay: MemoryHistory,
    responders: Vec<Responder>,
    devices: Vec<Device>,
    upload: Direction,
    download: Direction,
    outcome: Outcome,
}

impl Scenario {
    pub fn generate(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            seed,
            round_trip: Duration::from_millis(rng.random_range(150..1500)),
            device_count: rng.random_range(3..=8),
            repository_count: rng.random_range(1..=4),
            download_rate: rng.random_range(100_000..300_000),
        }
    }

    pub fn run(&self, fault: Option<Fault>) -> Outcome {
        let mut world = self.create_world(fault);
        while !world.is_finished() {
            world.run_tick();
            assert!(
                world.outcome.end_time < TIMEOUT,
                "{self:?} with {fault:?} does not finish"
            );
        }
        let statistics = world
            .devices
            .iter()
            .map(|device| device.initiator.get_statistics());
        Outcome {
            download_bytes: world.download.byte_count,
            uploaded_operation_count: statistics
                .map(|totals| totals.operations_sent as usize)
                .sum(),
            ..world.outcome
        }
    }

    fn create_world(&self, fault: Option<Fault>) -> World {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let creator = DeviceSecret::generate(&mut rng);
        let secrets =
            Vec::from_iter((0..self.device_count).map(|_| DeviceSecret::generate(&mut rng)));
        let (mut relay, mut outcome) = (MemoryHistory::default(), Outcome::default());
        let mut creator_logs = Vec::from_iter(
            (0..self.repository_count)
                .map(|nonce| Log::create_repository(&creator, nonce, &mut relay)),
        );
        let repositories = Vec::from_iter(creator_logs.iter().map(|log| log.repository));
        let add_writer = |secret| {
            Vec::from_iter(
                creator_logs
                    .iter_mut()
                    .map(|log| log.add_writer(secret, &mut relay)),
            )
        };
        let device_logs = Vec::from_iter(secrets.iter().map(add_writer));

        let mut synced = relay.clone();
        let mut wants = BTreeMap::new();
        for log in &mut creator_logs {
            let repository = log.repository;
            let cursor = relay
                .get_state_or_empty(&repository)
                .unwrap()
                .get_totals()
                .cursor;
            let checkpoint = Checkpoint {
                remote_cursor: cursor,
                local_cursor: cursor,
                ..Checkpoint::default()
            };
            synced
                .write(vec![Write::Checkpoint {
                    remote: RELAY_KEY,
                    repository,
                    checkpoint,
                }])
                .unwrap();
            for _ in 0..rng.random_range(20..80) {
                outcome.distinct_download_bytes += 4000;
                log.append_changes(4000, &mut relay);
            }
            for _ in 0..rng.random_range(0..6) {
                wants.insert(
                    (repository, BlockId(rng.random())),
                    rng.random_range(1000..40_000),
                );
            }
        }
        outcome.distinct_download_bytes += wants.values().sum::<usize>();

        // Device 0 connects first. The others follow at the same instant, or within up to 2 s.
        let spread_ms = [0, 30, 300, 2000][rng.random_range(0..4)];
        let mut devices = Vec::new();
        for (index, logs) in device_logs.into_iter().enumerate() {
            let mut history = synced.clone();
            for mut log in logs {
                outcome.own_operation_count += 2;
                (0..2).for_each(|_| log.append_changes(400, &mut history));
            }
            let connection_time =
                Duration::from_millis(rng.random_range(0..=spread_ms)) * u32::from(index > 0);
            let mut device = Device::new(
                secrets[index].get_peer_key(),
                history,
                wants.clone(),
                connection_time,
            );
            device.path = Path {
                round_trip: self.round_trip,
                capacity: Some([self.download_rate, self.download_rate / 4].map(u64::from)),
                min_rate: None,
            };
            for (other, secret) in secrets
                .iter()
                .enumerate()
                .filter(|(other, _)| *other != index)
            {
                let id = device.site.add_remote(
                    secret.get_peer_key(),
                    repositories.clone(),
                    RemoteKind::Neighbor,
                    Path::default(),
                );
                device.neighbors.insert(other, id);
            }
            devices.push(device);
        }
        let create_direction = |rate| Direction::new(rate, self.round_trip / 2, self.device_count);
        World {
            pause_time: self.round_trip.mul_f64(rng.random_range(0.1..1.2)),
            responders: devices
                .iter()
                .map(|device| Responder::new(device.key, Access::Members))
                .collect(),
            upload: create_direction(self.download_rate / 4),
            download: create_direction(self.download_rate),
            rng,
            fault,
            repositories,
            relay,
            devices,
            outcome,
        }
    }
}

impl World {
    /// Returns whether each correct device is idle and has the same operations as the relay.
    fn is_finished(&self) -> bool {
        let matches_relay = |device: &Device| {
            self.repositories.iter().all(|id| {
                let [actual, expected] = [&device.history, &self.relay].map(|history| {
                    history
                        .get_state_or_empty(id)
                        .unwrap()
                        .compute_history_digest()
                });
                actual == expected
            })
        };
        let mut correct_devices = self.devices.iter().skip(self.fault.is_some().into());
        correct_devices
            .all(|device| device.is_finished(&self.repositories) && matches_relay(device))
    }

    fn is_running(&self, index: usize) -> bool {
        index > 0
            || match self.fault {
                None | Some(Fault::AllClaimsLost | Fault::Corrupt) => true,
                Some(Fault::Pause) => self.outcome.end_time < self.pause_time,
                Some(_) => false,
            }
    }

    fn run_tick(&mut self) {
        self.outcome.end_time += TICK;
        let now = self.outcome.end_time;
        self.devices
            .iter_mut()
            .for_each(|device| device.site.set_time(now));
        for source in 0..self.devices.len() {
            for target in 0..self.devices.len() {
                if source != target && self.is_running(target) {
                    self.run_local_connection(source, target);
                }
            }
        }
        self.run_relay();
        while let Some((index, payload)) = self.download.receive_packet(now) {
            if self.is_running(index) {
                self.devices[index].handle_packet(payload);
            }
        }
        for index in 0..self.devices.len() {
            if !self.is_running(index) {
                self.upload.clear_queue(index);
                self.download.clear_queue(index);
            } else if now >= self.devices[index].connection_time {
                for payload in self.devices[index].poll_payloads(&self.repositories, now) {
                    self.upload.send_payload(index, payload);
                }
            }
        }
    }

    fn run_relay(&mut self) {
        while let Some((index, payload)) = self.upload.receive_packet(self.outcome.end_time) {
            match payload {
                Some(Payload::Frame(frame)) => self.responders[index]
                    .handle_frame(&self.relay, frame)
                    .unwrap(),
                Some(Payload::Request(item, length)) => self
                    .download
                    .send_payload(index, Payload::Root(item, length)),
                Some(Payload::Root(..)) | None => {}
            }
        }
        for index in 0..self.responders.len() {
            for repository in store_received(&mut self.responders[index], &mut self.relay) {
                self.responders
                    .iter_mut()
                    .for_each(|responder| responder.notify_changed(repository));
            }
            while self.download.has_capacity(index)
                && let Some(frame) = self.responders[index].poll_frame(&self.relay)
            {
                self.download.send_payload(index, Payload::Frame(frame));
            }
        }
    }

    /// Gives the device `target_index` the site messages, operations and roots of `source_index`.
    fn run_local_connection(&mut self, source_index: usize, target_index: usize) {
        let (is_serving, fault) = (
            self.is_running(source_index),
            self.fault.filter(|_| source_index == 0),
        );
        if fault == Some(Fault::Pause) && !is_serving {
            return;
        }
        let mut messages = self.generate_false_messages(fault);
        let [source, target] = self
            .devices
            .get_disjoint_mut([source_index, target_index])
            .unwrap();
        let (target_id, neighbor) = (
            source.neighbors[&target_index],
            target.neighbors[&source_index],
        );
        messages.extend(std::iter::from_fn(|| {
            source.site.poll_message(target_id).ok()
        }));
        for message in messages
            .iter()
            .filter(|_| self.fault != Some(Fault::AllClaimsLost))
        {
            target
                .site
                .handle_message(source.key, 1, Message::decode(message.encode()).unwrap());
        }
        let is_corrupt = fault == Some(Fault::Corrupt);
        for &repository in &self.repositories {
            let has_news =
                is_serving && !contains_history(&target.history, &source.history, &repository);
            if has_news
                && !is_corrupt
                && pull_repository(target.key, &mut target.history, &source.history, repository)
            {
                target.site.record_local_operations(1);
                target.request_exchange(repository, Cause::ForeignOperations);
            }
            // A responder sends one `Changed` until the next exchange.
            if has_news && is_corrupt && !target.site.is_pending(neighbor, &repository) {
                target
                    .site
                    .request_exchanges(neighbor, [repository], Cause::Announcement);
            }
        }
        for (repository, _) in target.site.poll_plan(neighbor).starts {
            let result = match is_corrupt
                && !contains_history(&target.history, &source.history, &repository)
            {
                true => ExchangeResult::Failed,
                false => ExchangeResult::Complete,
            };
            target.site.finish_exchange(neighbor, &repository, result);
        }
        let held_roots = target
            .wants
            .keys()
            .filter(|item| !source.wants.contains_key(item));
        for item in Vec::from_iter(held_roots.copied()) {
            if !is_corrupt {
                target.site.record_local_blocks();
                target.complete_root(item);
            }
        }
    }

    fn generate_false_messages(&mut self, fault: Option<Fault>) -> Vec<Message> {
        const ALL_FLAGS: u64 = MOVES_OPERATIONS | MOVES_CONTENT;
        let states: &[_] = match fault {
            Some(Fault::FalseCompletions)
                if self.outcome.end_time.as_millis().is_multiple_of(2000) =>
            {
                &[0]
            }
            Some(Fault::FalseClaims | Fault::FalseCompletions) => &[ALL_FLAGS],
            Some(Fault::RandomClaims) => &[
                MOVES_OPERATIONS,
                ALL_FLAGS,
                ALL_FLAGS,
                ALL_FLAGS,
                MOVES_CONTENT,
                0,
            ],
            _ => return Vec::new(),
        };
        let prefixes = self.repositories.iter().map(RepositoryId::get_prefix);
        vec![
            Message::Repositories {
                join_number: 1,
                remotes: vec![RELAY_KEY],
                repositories: prefixes.clone().map(|prefix| (prefix, 1)).collect(),
            },
            Message::Activity(Activity {
                upload: UploadState {
                    has_unanswered_work: true,
                    is_sending_work: true,
                },
                repositories: prefixes
                    .map(|prefix| (prefix, states[self.rng.random_range(0..states.len())]))
                    .collect(),
            }),
        ]
    }
}
