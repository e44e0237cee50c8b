//! Runs flows over the link emulator's model in virtual time, and checks every delivered byte.

use std::{collections::BTreeMap, sync::LazyLock, time::Duration};

use gannet_link::{Direction, Impairment, Link, LinkParameters, LinkProfile};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Flow, FlowError, LinkExpectation, MAX_DATAGRAM_BYTES, Packet, Role, Throttling};
use crate::{
    dial::schedule::compute_pending_interval,
    noise::{REQUEST_BYTES, RESPONSE_BYTES},
    timing::Allowance,
    udp::{PROBE, endpoint::VALIDATION_TIMEOUT},
};

/// The size of the request that starts an exchange and of the message that ends it.
pub(super) const MESSAGE_BYTES: usize = 400;
/// The size of the save in [`Outcome::recovery_times`].
const SAVE_BYTES: usize = 10_000;
const IP_AND_UDP_HEADER_BYTES: usize = 28;
const PACKET_OVERHEAD_BYTES: usize = 27;
/// The idle timeout of the driver, which ends a connection once the flow's allowance has passed too.
const DRIVER_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The size and the interval of a device's requests during its [`Scenario::upload_delays`].
const SMALL_REQUEST_BYTES: usize = 150;
const SMALL_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// The period of every stream. It is a large prime, so a misplaced range shows.
const PATTERN_BYTES: usize = 1_000_003;
/// Timers fire at multiples of this, as tokio's do.
const TIMER_TICK_US: u64 = 1000;

/// Devices behind one link. Each uploads its bytes and downloads `download_bytes` at the same time.
#[derive(Clone, Debug)]
pub(super) struct Scenario {
    pub link: LinkParameters,
    pub profile: LinkProfile,
    pub impairment: Option<Impairment>,
    pub seed: u64,
    pub upload_bytes: Vec<usize>,
    pub download_bytes: usize,
    /// The probability of each of: a packet is delayed by up to a round trip; it is duplicated.
    pub disorder_fraction: f64,
    pub outage: std::ops::Range<Duration>,
    /// The bytes per second at which each side reads.
    pub read_rate: f64,
    /// Each side runs for up to this long and then gets no CPU time for up to this long, in turn.
    pub max_time_slice: Duration,
    /// Larger IP packets are dropped without notice.
    pub mtu: usize,
    /// A bound on each queue, for queues below the link model's minimum.
    pub max_queue_bytes: usize,
    /// Whether the server cannot tell that the devices share a link.
    pub has_separate_addresses: bool,
    /// A further link of each device, which makes `link` that of the relay.
    pub device_link: Option<LinkParameters>,
    /// When each device starts. Those beyond the list start at time 0.
    pub start_times: Vec<Duration>,
    /// How long each device sends only small requests before its upload. It is 0 for those beyond the list.
    pub upload_delays: Vec<Duration>,
    /// How long each device stays connected after it has finished.
    pub idle_time: Duration,
    /// If the devices have probed the link: the remembered capacity over the real one, or 0 for none.
    pub memory_factor: Option<f64>,
    /// The bytes per second up and down that such devices remember instead.
    pub remembered_capacities: Option<[u64; 2]>,
    /// The loss that such devices remember.
    pub remembered_loss_percent: u8,
    pub remembers_mtu_black_hole: bool,
    /// The run fails with [`FlowError::IdleTimeout`] at this time.
    pub time_limit: Duration,
}

/// The time from a measurement of throttling to the change to TCP: a tick, and a handshake at a round trip of 100 ms.
const PROTOCOL_CHANGE_DELAY: Duration = Duration::from_millis(800);

#[derive(Debug)]
pub(super) struct Outcome {
    /// How long after its start each device had received everything.
    pub completion_times: Vec<Duration>,
    /// Each device's first throttled period.
    pub throttlings: Vec<Option<Throttling>>,
    /// The bytes sent in both directions, dropped ones included, until the first device measured throttling.
    pub bytes_before_throttling: Option<usize>,
    /// The same until [`PROTOCOL_CHANGE_DELAY`] later.
    pub bytes_before_protocol_change: usize,
    /// The same without the dropped uploads, which the server's side of the link does not see.
    pub server_bytes_before_protocol_change: usize,
    pub link: Link,
    /// What the first device has measured.
    pub allowance: Allowance,
    /// The arrivals before which the driver or the address validation would have timed out.
    pub timeout_count: usize,
    /// The longest time for which a device's flow refused writes.
    pub max_write_delay: Duration,
    /// The longest time that a packet waited in a queue during the second half of the run.
    pub max_late_queue_delay: Duration,
    /// The median of that time over the large packets of the whole run.
    pub median_queue_delay: Duration,
    /// For the first device's upload and download: the time from the end of the outage until a save that is written then has been read.
    pub recovery_times: [Option<Duration>; 2],
}

struct Party {
    flow: Flow,
    /// The flow's time 0. A server starts with its first packet.
    start_time: Option<Duration>,
    /// When an unanswered client next probes the path, in its own time.
    probe_time: Duration,
    timeout_count: usize,
    upload_delay: Duration,
    /// When the flow was last writable, or no write was due.
    write_time: Duration,
    max_write_delay: Duration,
    is_confirmed: bool,
    /// The current or next time without a CPU.
    preemption: std::ops::Range<Duration>,
    written_bytes: usize,
    read_bytes: usize,
    completion_time: Option<Duration>,
    throttling: Option<Throttling>,
}

#[derive(Clone)]
enum Datagram {
    Packet {
        packet: Packet,
        is_sender_confirmed: bool,
    },
    /// A probe or its answer, with the client's time when it left.
    Probe(Duration),
}

struct Network {
    link: Link,
    device_links: Vec<Link>,
    random: ChaCha8Rng,
    /// The receiver's index and the datagram, by arrival time and order.
    in_flight: BTreeMap<(Duration, usize), (usize, Datagram)>,
    /// When the queue of each direction is empty.
    drain_times: [Duration; 2],
    queue_delays: Vec<(Duration, Duration)>,
    large_packet_delays: Vec<Duration>,
    packet_count: usize,
    sent_bytes: usize,
    /// The bytes of all downloads, and of the uploads that were not dropped.
    server_bytes: usize,
}

impl Scenario {
    pub fn new(
        link: LinkParameters,
        seed: u64,
        upload_bytes: &[usize],
        download_bytes: usize,
    ) -> Self {
        Self {
            link,
            profile: LinkProfile::default(),
            impairment: None,
            seed,
            upload_bytes: upload_bytes.to_vec(),
            download_bytes,
            disorder_fraction: 0.0,
            outage: Duration::ZERO..Duration::ZERO,
            read_rate: f64::MAX,
            max_time_slice: Duration::ZERO,
            mtu: gannet_link::MTU,
            max_queue_bytes: usize::MAX,
            has_separate_addresses: false,
            device_link: None,
            start_times: Vec::new(),
            upload_delays: Vec::new(),
            idle_time: Duration::ZERO,
            memory_factor: None,
            remembered_capacities: None,
            remembered_loss_percent: 0,
            remembers_mtu_black_hole: false,
            time_limit: Duration::MAX,
        }
    }

    /// Returns two round trips plus the transfer time of the busier direction.
    pub fn compute_floor(&self) -> Duration {
        let upload_bytes: usize = self.upload_bytes.iter().sum();
        let download_bytes = self.download_bytes * self.upload_bytes.len();
        let transfer_s = f64::max(
            upload_bytes as f64 / self.link.upload_kbit_s as f64,
            download_bytes as f64 / self.link.download_kbit_s as f64,
        ) * 8e-3;
        2 * self.link.rtt + Duration::from_secs_f64(transfer_s / (1.0 - self.link.loss_fraction))
    }

    pub fn run(&self) -> Result<Outcome, FlowError> {
        // A client's index is even, and its server follows it.
        let mut parties: Vec<Party> = (0..self.upload_bytes.len())
            .map(|index| self.start_times.get(index).copied().unwrap_or_default())
            .flat_map(|time| {
                [
                    Party::new(Role::Client, Some(time)),
                    Party::new(Role::Server, None),
                ]
            })
            .collect();
        for (client, delay) in parties.iter_mut().step_by(2).zip(&self.upload_delays) {
            client.upload_delay = *delay;
        }
        if let Some(factor) = self.memory_factor {
            // A receiver measures a link without the IP headers.
            let remember = |kbit_s| (kbit_s as f64 * 122.0 * factor) as u64;
            let [upload_capacity, download_capacity] = (self.remembered_capacities)
                .unwrap_or([self.link.upload_kbit_s, self.link.download_kbit_s].map(remember));
            let link = LinkExpectation {
                download_capacity,
                upload_capacity,
                round_trip: Some(self.link.rtt),
                is_path_confirmed: true,
                loss_percent: self.remembered_loss_percent,
                has_mtu_black_hole: self.remembers_mtu_black_hole,
                neighbor_count: self.upload_bytes.len() as u64 - 1,
                ..LinkExpectation::default()
            };
            for pair in parties.chunks_mut(2) {
                pair[0].flow.expect_link(link, true);
                pair[1].flow.permit_answer(link.count_answer_packets());
            }
        }
        let mut network = Network {
            link: Link::with_profile(self.link, self.profile, self.seed),
            device_links: (self
                .device_link
                .iter()
                .cycle()
                .zip(0..self.upload_bytes.len() as u64))
            .map(|(link, index)| Link::new(*link, self.seed + index))
            .collect(),
            random: ChaCha8Rng::seed_from_u64(self.seed),
            in_flight: BTreeMap::new(),
            drain_times: [Duration::ZERO; 2],
            queue_delays: Vec::new(),
            large_packet_delays: Vec::new(),
            packet_count: 0,
            sent_bytes: 0,
            server_bytes: 0,
        };
        let mut bytes_before_throttling = None;
        let (mut throttling_time, mut bytes_before_protocol_change) = (None, 0);
        let mut server_bytes_before_protocol_change = 0;
        if let Some(impairment) = self.impairment {
            network.link.set_impairment(impairment);
        }
        let (mut save_offsets, mut recovery_times) = (None, [None; 2]);
        let mut now = Duration::ZERO;
        loop {
            if now > self.time_limit {
                return Err(FlowError::IdleTimeout);
            }
            network.link.is_online = !self.outage.contains(&now);
            if now >= self.outage.end {
                save_offsets.get_or_insert([0, 1].map(|index| parties[index].written_bytes));
            }
            while let Some(entry) = network
                .in_flight
                .first_entry()
                .filter(|entry| entry.key().0 <= now)
            {
                match entry.remove() {
                    (
                        index,
                        Datagram::Packet {
                            packet,
                            is_sender_confirmed,
                        },
                    ) => parties[index].receive(packet, is_sender_confirmed, now)?,
                    (index, Datagram::Probe(time)) if index % 2 == 0 => {
                        parties[index].flow.declare_first_flight_lost(time)
                    }
                    (index, probe) => network.send(self, index ^ 1, probe, now),
                }
            }
            let is_finished: Vec<_> = parties
                .iter()
                .step_by(2)
                .map(|party| {
                    party
                        .start_time
                        .zip(party.completion_time)
                        .is_some_and(|(start, time)| now >= start + time + self.idle_time)
                })
                .collect();
            let servers = parties.iter().skip(1).step_by(2);
            let activities: Vec<_> = servers
                .zip(&is_finished)
                .filter(|(_, is_finished)| !**is_finished)
                .filter_map(|(party, _)| Some(party.flow.get_activity(now - party.start_time?)))
                .collect();
            let sharer_counts = [0, 1].map(|direction| {
                activities
                    .iter()
                    .map(|activity| u64::from(activity[direction]))
                    .sum()
            });
            let servers = parties.iter().skip(1).step_by(2);
            let queue_allowance = servers
                .map(|party| party.flow.get_queue_allowance())
                .max()
                .unwrap_or_default();
            let mut next_time = Duration::MAX;
            for (index, party) in parties.iter_mut().enumerate() {
                // A device that has finished closes its connection.
                let Some(start_time) = party.start_time.filter(|_| !is_finished[index / 2]) else {
                    continue;
                };
                let Some(local_time) = now.checked_sub(start_time) else {
                    next_time = next_time.min(start_time);
                    continue;
                };
                while !self.max_time_slice.is_zero() && party.preemption.end <= now {
                    let mut draw_slice = || self.max_time_slice.mul_f64(network.random.random());
                    let start = party.preemption.end + draw_slice();
                    party.preemption = start..start + draw_slice();
                }
                if party.preemption.contains(&now) {
                    next_time = next_time.min(party.preemption.end);
                    continue;
                }
                if party.flow.role == Role::Server {
                    party.flow.set_sharer_counts(
                        if self.has_separate_addresses {
                            [1; 2]
                        } else {
                            sharer_counts
                        },
                        local_time,
                    );
                    party.flow.raise_queue_allowance(queue_allowance);
                }
                party.run_application(self, self.upload_bytes[index / 2], local_time);
                while let Some(packet) = party.poll_packet(local_time)? {
                    network.send(
                        self,
                        index ^ 1,
                        Datagram::Packet {
                            packet,
                            is_sender_confirmed: party.is_confirmed,
                        },
                        now,
                    );
                    party.run_application(self, self.upload_bytes[index / 2], local_time);
                }
                if party.flow.role == Role::Client && !party.is_confirmed {
                    if local_time >= party.probe_time {
                        network.send(self, index ^ 1, Datagram::Probe(local_time), now);
                        party.probe_time = local_time + compute_pending_interval(local_time);
                    }
                    next_time = next_time.min(start_time + party.probe_time);
                }
                if local_time < party.upload_delay {
                    let request_time =
                        (count_small_requests(local_time) + 1) * SMALL_REQUEST_INTERVAL;
                    next_time = next_time.min(start_time + request_time.min(party.upload_delay));
                }
                let deadline = start_time + party.flow.get_deadline();
                assert!(
                    deadline > now,
                    "deadline {deadline:?} has passed with nothing to send"
                );
                let is_reading = party.flow.count_readable_bytes() > 0;
                let time_us = if is_reading {
                    now.as_micros() + 1
                } else {
                    deadline.as_nanos().div_ceil(1000)
                };
                next_time = next_time.min(Duration::from_micros(
                    (time_us as u64).next_multiple_of(TIMER_TICK_US),
                ));
            }
            for (index, offset) in save_offsets.into_iter().flatten().enumerate() {
                if parties[index ^ 1].read_bytes >= offset + SAVE_BYTES {
                    recovery_times[index].get_or_insert(now - self.outage.end);
                }
            }
            let clients = parties.iter().step_by(2);
            if clients.clone().any(|party| party.throttling.is_some()) {
                bytes_before_throttling.get_or_insert(network.sent_bytes);
                throttling_time.get_or_insert(now);
            }
            if throttling_time.is_none_or(|time| now <= time + PROTOCOL_CHANGE_DELAY) {
                bytes_before_protocol_change = network.sent_bytes;
                server_bytes_before_protocol_change = network.server_bytes;
            }
            if let Some(completion_times) =
                clients.clone().map(|party| party.completion_time).collect()
                && (self.idle_time.is_zero() || is_finished.iter().all(|is_finished| *is_finished))
            {
                let late_delays = network
                    .queue_delays
                    .iter()
                    .filter(|(time, _)| *time > now / 2);
                let delays = &mut network.large_packet_delays;
                delays.sort_unstable();
                return Ok(Outcome {
                    median_queue_delay: delays.get(delays.len() / 2).copied().unwrap_or_default(),
                    completion_times,
                    max_write_delay: clients
                        .clone()
                        .map(|party| party.max_write_delay)
                        .max()
                        .unwrap_or_default(),
                    recovery_times,
                    throttlings: clients.map(|party| party.throttling).collect(),
                    bytes_before_throttling,
                    bytes_before_protocol_change,
                    server_bytes_before_protocol_change,
                    max_late_queue_delay: late_delays
                        .map(|(_, delay)| *delay)
                        .max()
                        .unwrap_or_default(),
                    timeout_count: parties.iter().map(|party| party.timeout_count).sum(),
                    allowance: parties[0].flow.get_allowance(),
                    link: network.link,
                });
            }
            now = next_time.min(
                network
                    .in_flight
                    .first_key_value()
                    .map_or(Duration::MAX, |(key, _)| key.0),
            );
        }
    }
}

impl Party {
    fn new(role: Role, start_time: Option<Duration>) -> Self {
        Self {
            flow: Flow::new(role),
            start_time,
            probe_time: compute_pending_interval(Duration::ZERO),
            timeout_count: 0,
            upload_delay: Duration::ZERO,
            write_time: Duration::ZERO,
            max_write_delay: Duration::ZERO,
            is_confirmed: false,
            preemption: Duration::ZERO..Duration::ZERO,
            written_bytes: 0,
            read_bytes: 0,
            completion_time: None,
            throttling: None,
        }
    }

    fn receive(
        &mut self,
        mut packet: Packet,
        is_sender_confirmed: bool,
        now: Duration,
    ) -> Result<(), FlowError> {
        let has_handshake = packet.size - packet.plaintext.len() > PACKET_OVERHEAD_BYTES;
        let has_keys = match self.flow.role {
            Role::Client => self.is_confirmed || is_sender_confirmed,
            Role::Server => self.start_time.is_some(),
        };
        if !has_keys && !has_handshake {
            return Ok(());
        }
        packet.arrival_time = now - *self.start_time.get_or_insert(now);
        let silence_timeout = DRIVER_IDLE_TIMEOUT + self.flow.get_allowance().silence;
        let timeout = match self.flow.role {
            _ if self.is_confirmed => Some(silence_timeout),
            Role::Server => Some(silence_timeout.min(VALIDATION_TIMEOUT)),
            Role::Client => None,
        };
        self.timeout_count +=
            usize::from(timeout.is_some_and(|timeout| {
                packet.arrival_time > self.flow.get_silence_deadline(timeout)
            }));
        if self.flow.role == Role::Client || is_sender_confirmed {
            self.is_confirmed = true;
            self.flow.validate_address();
        } else if self.is_confirmed {
            // The server has dropped the early key.
            return Ok(());
        }
        self.flow.handle_packet(packet)
    }

    fn run_application(&mut self, scenario: &Scenario, upload_bytes: usize, now: Duration) {
        self.throttling = self.throttling.or(self.flow.get_throttling());
        let allowed_bytes = (scenario.read_rate * now.as_secs_f64()) as usize - self.read_bytes;
        let mut bytes = vec![0; self.flow.count_readable_bytes().min(allowed_bytes)];
        self.flow.read(&mut bytes[..]);
        for chunk in bytes.chunks(PATTERN_BYTES) {
            let expected = get_stream_bytes(self.read_bytes, chunk.len());
            assert!(chunk == expected, "offset {}", self.read_bytes);
            self.read_bytes += chunk.len();
        }
        let (client_bytes, server_bytes) = (
            MESSAGE_BYTES + upload_bytes,
            scenario.download_bytes + MESSAGE_BYTES,
        );
        let due_bytes = match self.flow.role {
            Role::Client if now < self.upload_delay => client_bytes
                .min(MESSAGE_BYTES + SMALL_REQUEST_BYTES * count_small_requests(now) as usize),
            Role::Client => client_bytes,
            Role::Server if self.read_bytes < MESSAGE_BYTES => 0,
            Role::Server if self.read_bytes < client_bytes => scenario.download_bytes,
            Role::Server => server_bytes,
        };
        if self.written_bytes == due_bytes || self.flow.is_writable() {
            self.write_time = now;
        }
        self.max_write_delay = self.max_write_delay.max(now - self.write_time);
        while self.written_bytes < due_bytes && self.flow.is_writable() {
            let end = due_bytes.min(self.written_bytes + 4096);
            let bytes = get_stream_bytes(self.written_bytes, end - self.written_bytes);
            self.written_bytes += self.flow.write(bytes);
        }
        if self.written_bytes == due_bytes {
            self.flow.flush();
        }
        if self.flow.role == Role::Client && self.read_bytes == server_bytes {
            self.completion_time.get_or_insert(now);
        }
    }

    fn poll_packet(&mut self, now: Duration) -> Result<Option<Packet>, FlowError> {
        let overhead_bytes = match self.flow.role {
            _ if self.is_confirmed || self.flow.is_continuation_due(now) => PACKET_OVERHEAD_BYTES,
            Role::Client => PACKET_OVERHEAD_BYTES + REQUEST_BYTES,
            Role::Server => PACKET_OVERHEAD_BYTES + RESPONSE_BYTES,
        };
        let (number, mut plaintext) = (self.flow.get_next_packet_number(), Vec::new());
        let has_packet = self.flow.poll_packet(now, overhead_bytes, &mut plaintext)?;
        assert!(plaintext.len() + overhead_bytes <= MAX_DATAGRAM_BYTES);
        Ok(has_packet.then(|| Packet {
            number,
            size: plaintext.len() + overhead_bytes,
            plaintext: plaintext.into(),
            arrival_time: now,
        }))
    }
}

impl Network {
    fn send(&mut self, scenario: &Scenario, receiver: usize, datagram: Datagram, now: Duration) {
        let size = IP_AND_UDP_HEADER_BYTES
            + match &datagram {
                Datagram::Packet { packet, .. } => packet.size,
                Datagram::Probe(_) => PROBE.len(),
            };
        self.sent_bytes += size;
        let link = &scenario.link;
        let (direction, kbit_s) = [
            (Direction::Download, link.download_kbit_s),
            (Direction::Upload, link.upload_kbit_s),
        ][receiver % 2];
        let is_upload = matches!(direction, Direction::Upload);
        self.server_bytes += if is_upload { 0 } else { size };
        let drain_time = &mut self.drain_times[receiver % 2];
        let queued_bytes = drain_time.saturating_sub(now).as_secs_f64() * kbit_s as f64 * 125.0;
        if size > scenario.mtu || queued_bytes as usize + size > scenario.max_queue_bytes {
            return;
        }
        let Some(due_time) = self.link.transmit_packet(direction, size, true, now) else {
            return;
        };
        self.server_bytes += if is_upload { size } else { 0 };
        *drain_time = due_time.saturating_sub(link.rtt / 2).max(now);
        if size > MAX_DATAGRAM_BYTES / 2 {
            self.large_packet_delays.push(*drain_time - now);
        }
        self.queue_delays.push((now, *drain_time - now));
        let Some(due_time) = (self.device_links.get_mut(receiver / 2))
            .map_or(Some(due_time), |link| {
                link.transmit(direction, size, due_time)
            })
        else {
            return;
        };
        let copy_count = 1 + usize::from(self.random.random_bool(scenario.disorder_fraction));
        for _ in 0..copy_count {
            let mut arrival_time = due_time;
            if self.random.random_bool(scenario.disorder_fraction) {
                arrival_time += link.rtt.mul_f64(self.random.random());
            }
            self.packet_count += 1;
            self.in_flight.insert(
                (arrival_time, self.packet_count),
                (receiver, datagram.clone()),
            );
        }
    }
}

/// Returns how many times [`SMALL_REQUEST_INTERVAL`] has passed at a device's `time`.
fn count_small_requests(time: Duration) -> u32 {
    time.div_duration_f64(SMALL_REQUEST_INTERVAL) as u32
}

/// Returns up to [`PATTERN_BYTES`] of every stream, from `offset`.
fn get_stream_bytes(offset: usize, length: usize) -> &'static [u8] {
    static PATTERN: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let mut pattern = vec![0; PATTERN_BYTES];
        ChaCha8Rng::seed_from_u64(0).fill(&mut pattern[..]);
        pattern.repeat(2)
    });
    &PATTERN[offset % PATTERN_BYTES..][..length]
}
