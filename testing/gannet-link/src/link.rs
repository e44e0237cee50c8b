//! The model of one link. It does no I/O and reads no clock, so simulations can use it too.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    impairment::{Impairment, ImpairmentState},
    profile::{LinkProfile, Middlebox, ProfiledQueue},
};

/// The largest IP packet, in bytes.
pub const MTU: usize = 1500;
/// The smallest queue, in packets of [`MTU`] bytes.
const MIN_QUEUE_PACKETS: usize = 32;
/// A relay's link has no delay of its own, so its queue is sized for this typical round trip.
const RELAY_QUEUE_DELAY: Duration = Duration::from_millis(50);

/// The properties of a link between a site and the core network.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkParameters {
    /// The round-trip time, half in each direction.
    pub rtt: Duration,
    /// The capacity toward the site, counting IP headers.
    pub download_kbit_s: u64,
    /// The capacity from the site, counting IP headers.
    pub upload_kbit_s: u64,
    /// The independent drop probability per packet. A lost packet has used capacity.
    pub loss_fraction: f64,
    /// Each queue holds this much transmission time, and at least 32 full packets.
    pub queue_delay: Duration,
}

/// A direction of a link, seen from its site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the core network to the site.
    Download,
    /// From the site to the core network.
    Upload,
}

/// What a link has carried and dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCounters {
    /// Traffic toward the site.
    pub download: DirectionCounters,
    /// Traffic from the site.
    pub upload: DirectionCounters,
}

/// What one direction of a link has carried and dropped. Sizes include IP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DirectionCounters {
    /// Bytes that used the link's capacity, including packets lost at random.
    pub wire_bytes: u64,
    /// Packets that used the link's capacity.
    pub packet_count: u64,
    /// Packets lost at random.
    pub lost_packet_count: u64,
    /// Bytes dropped because the queue was full.
    pub overflow_bytes: u64,
    /// Bytes dropped because the link was offline.
    pub offline_bytes: u64,
    /// Bytes that the profile's policer or MTU dropped.
    pub filtered_bytes: u64,
    /// Bytes that the profile's competing flow delivered. It pauses while the link has no other traffic.
    pub competitor_bytes: u64,
}

/// A link's state: two queues, their loss generators and their counters.
#[derive(Debug)]
pub struct Link {
    parameters: LinkParameters,
    download: Queue,
    upload: Queue,
    /// Whether the link carries packets.
    pub is_online: bool,
    /// Whether a firewall before the link drops UDP.
    pub(crate) is_udp_blocked: bool,
    /// When the site sent its first packet since the link went online.
    pub(crate) first_upload_time: Option<Duration>,
    pub(crate) middlebox: Option<Middlebox>,
}

#[derive(Debug)]
struct Queue {
    nanoseconds_per_byte: f64,
    /// When the last queued packet has been transmitted.
    busy_until: Duration,
    random: ChaCha8Rng,
    impairment: Option<ImpairmentState>,
    /// Replaces the fields above, unless the profile is `steady` or the byte proxy is in use.
    profiled: Option<Box<ProfiledQueue>>,
    counters: DirectionCounters,
}

impl LinkParameters {
    /// Returns a site's link with `[download, upload]` capacity and queues of one bandwidth-delay product.
    pub fn for_site(rtt: Duration, bandwidth_kbit_s: [u64; 2], loss_fraction: f64) -> Self {
        Self {
            rtt,
            download_kbit_s: bandwidth_kbit_s[0],
            upload_kbit_s: bandwidth_kbit_s[1],
            loss_fraction,
            queue_delay: rtt,
        }
    }

    /// Returns the capacity in `direction`.
    pub fn get_kbit_s(&self, direction: Direction) -> u64 {
        match direction {
            Direction::Download => self.download_kbit_s,
            Direction::Upload => self.upload_kbit_s,
        }
    }

    /// Returns a relay's link: no delay, no loss, and a queue of 50 ms in each direction.
    pub fn for_relay(bandwidth_kbit_s: u64) -> Self {
        Self {
            queue_delay: RELAY_QUEUE_DELAY,
            ..Self::for_site(Duration::ZERO, [bandwidth_kbit_s; 2], 0.0)
        }
    }
}

impl LinkCounters {
    /// Returns the bytes that used the link's capacity in both directions.
    pub fn sum_wire_bytes(&self) -> u64 {
        self.download.wire_bytes + self.upload.wire_bytes
    }
}

impl Link {
    /// Returns an idle link that is online. `seed` determines which of its packets are lost.
    pub fn new(parameters: LinkParameters, seed: u64) -> Self {
        Self::with_profile(parameters, LinkProfile::default(), seed)
    }

    /// Like [`Link::new`], with `profile` scaled to the rates and the round trip of `parameters`.
    /// Each profile but `steady` has its own `queue_delay`. `seed` also determines how the link changes.
    pub fn with_profile(parameters: LinkParameters, profile: LinkProfile, seed: u64) -> Self {
        let create_queue = |direction| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            random.set_stream(direction as u64);
            Queue {
                nanoseconds_per_byte: 8e6 / parameters.get_kbit_s(direction).max(1) as f64,
                busy_until: Duration::ZERO,
                random,
                impairment: None,
                profiled: (profile != LinkProfile::default())
                    .then(|| Box::new(ProfiledQueue::new(parameters, profile, seed, direction))),
                counters: DirectionCounters::default(),
            }
        };
        Self {
            parameters,
            download: create_queue(Direction::Download),
            upload: create_queue(Direction::Upload),
            is_online: true,
            is_udp_blocked: false,
            first_upload_time: None,
            middlebox: Middlebox::create(profile),
        }
    }

    /// Applies `impairment` in both directions, instead of any earlier one. The profile must be `steady`.
    pub fn set_impairment(&mut self, impairment: Impairment) {
        let phase = self.download.random.random();
        for queue in [&mut self.download, &mut self.upload] {
            queue.impairment = Some(ImpairmentState::new(impairment, phase));
        }
    }

    /// Offers a packet of `byte_count` bytes at time `now`.
    /// Returns when it reaches the other end, or `None` if it is dropped.
    pub fn transmit(
        &mut self,
        direction: Direction,
        byte_count: usize,
        now: Duration,
    ) -> Option<Duration> {
        self.transmit_packet(direction, byte_count, false, now)
    }

    /// Like [`Link::transmit`]. With `is_udp`, a rate limit for UDP applies too.
    pub fn transmit_packet(
        &mut self,
        direction: Direction,
        byte_count: usize,
        is_udp: bool,
        now: Duration,
    ) -> Option<Duration> {
        let (parameters, is_online) = (self.parameters, self.is_online);
        if is_online && direction == Direction::Upload {
            self.first_upload_time.get_or_insert(now);
        }
        let queue = self.get_queue(direction);
        if !is_online {
            queue.counters.offline_bytes += byte_count as u64;
            return None;
        }
        if let Some(profiled) = &mut queue.profiled {
            return profiled.transmit_packet(byte_count, is_udp, now, &mut queue.counters);
        }
        let min_queue_delay = queue.compute_transmission_time(MIN_QUEUE_PACKETS * MTU);
        let backlog = queue.busy_until.saturating_sub(now);
        let transmission_time = queue.compute_transmission_time(byte_count);
        if backlog + transmission_time > parameters.queue_delay.max(min_queue_delay) {
            queue.counters.overflow_bytes += byte_count as u64;
            return None;
        }
        let mut departure = queue.enqueue(byte_count, now);
        if parameters.loss_fraction > 0.0 && queue.random.random::<f64>() < parameters.loss_fraction
        {
            queue.counters.lost_packet_count += 1;
            return None;
        }
        if let Some(impairment) = &mut queue.impairment {
            departure = impairment.pass_packet(byte_count, is_udp, departure, &mut queue.random)?;
        }
        Some(departure + parameters.rtt / 2)
    }

    /// Returns the time in which the idle link carries `byte_count` bytes from `start`, without propagation.
    ///
    /// It counts the profile's rates, stalls, loss, policer and grants, and gives a competing flow half
    /// of the rate. It does not count the loss of the link's parameters, or time offline.
    pub fn compute_transfer_time(
        &mut self,
        direction: Direction,
        start: Duration,
        byte_count: u64,
    ) -> Duration {
        let (queue, start) = (self.get_queue(direction), start.as_secs_f64());
        match &mut queue.profiled {
            Some(profiled) => {
                Duration::from_secs_f64(profiled.compute_finish_time(start, byte_count) - start)
            }
            None => queue.compute_transmission_time(byte_count as usize),
        }
    }

    /// Returns the time from `start` until a request has been answered, with empty queues and no random loss.
    /// It counts the profile's delays and slots, and waits for the end of a stall or an outage.
    pub fn compute_round_trip_time(&mut self, start: Duration) -> Duration {
        let (Some(upload), Some(download)) =
            (&mut self.upload.profiled, &mut self.download.profiled)
        else {
            return self.parameters.rtt;
        };
        let start = start.as_secs_f64();
        Duration::from_secs_f64(
            download.compute_arrival_time(upload.compute_arrival_time(start)) - start,
        )
    }

    /// Returns the link's parameters.
    pub fn get_parameters(&self) -> LinkParameters {
        self.parameters
    }

    /// Returns the link's counters.
    pub fn get_counters(&self) -> LinkCounters {
        LinkCounters {
            download: self.download.counters,
            upload: self.upload.counters,
        }
    }

    /// Like [`Link::transmit`], but never drops, for bytes of a reliable stream.
    pub(crate) fn transmit_reliably(
        &mut self,
        direction: Direction,
        byte_count: usize,
        now: Duration,
    ) -> Duration {
        self.get_queue(direction).enqueue(byte_count, now) + self.parameters.rtt / 2
    }

    fn get_queue(&mut self, direction: Direction) -> &mut Queue {
        match direction {
            Direction::Download => &mut self.download,
            Direction::Upload => &mut self.upload,
        }
    }
}

impl Queue {
    fn enqueue(&mut self, byte_count: usize, now: Duration) -> Duration {
        let start_time = self.busy_until.max(now);
        let mut duration = self.compute_transmission_time(byte_count);
        if let Some(impairment) = &self.impairment {
            duration = duration.div_f64(impairment.get_capacity_fraction(start_time));
        }
        self.busy_until = start_time + duration;
        self.counters.wire_bytes += byte_count as u64;
        self.counters.packet_count += 1;
        self.busy_until
    }

    fn compute_transmission_time(&self, byte_count: usize) -> Duration {
        Duration::from_nanos((byte_count as f64 * self.nanoseconds_per_byte).round() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_link(rtt_ms: u64, loss_fraction: f64, seed: u64) -> Link {
        let rtt = Duration::from_millis(rtt_ms);
        Link::new(
            LinkParameters::for_site(rtt, [12_000, 1200], loss_fraction),
            seed,
        )
    }

    #[test]
    fn arrival_time_is_queueing_plus_transmission_plus_half_the_rtt() {
        let mut link = create_link(100, 0.0, 0);
        let mut transmit = |direction| link.transmit(direction, MTU, Duration::ZERO).unwrap();
        assert_eq!(transmit(Direction::Download).as_millis(), 51);
        assert_eq!(transmit(Direction::Download).as_millis(), 52);
        assert_eq!(transmit(Direction::Upload).as_millis(), 60);
    }

    #[test]
    fn queue_holds_one_bandwidth_delay_product_and_at_least_32_packets() {
        let mut link = create_link(100, 0.0, 0);
        for (direction, expected) in [(Direction::Download, 100), (Direction::Upload, 32)] {
            let accepted = (0..500).filter_map(|_| link.transmit(direction, MTU, Duration::ZERO));
            assert_eq!(accepted.count(), expected);
        }
        assert_eq!(link.get_counters().sum_wire_bytes(), 132 * 1500);
        assert_eq!(link.get_counters().download.overflow_bytes, 400 * 1500);
    }

    #[test]
    fn loss_follows_the_fraction_and_the_seed() {
        let list_losses = |seed| {
            let mut link = create_link(10, 0.01, seed);
            (0..100_000)
                .map(Duration::from_secs)
                .filter(|&now| link.transmit(Direction::Upload, MTU, now).is_none())
                .collect::<Vec<_>>()
        };
        assert!((900..1100).contains(&list_losses(1).len()));
        assert_eq!(list_losses(1), list_losses(1));
        assert_ne!(list_losses(1), list_losses(2));
    }
}
