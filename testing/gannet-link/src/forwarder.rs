//! Reads IP packets from a TUN queue, passes them through their links, and writes them back.
//!
//! Route `n` has two addresses. A client sends to `10.64.0.0 + n`; the server sees the packet
//! come from `10.128.0.0 + n` and replies there. So all devices of a site share one source
//! address, as they do behind a real NAT. A LAN host has routes of its own.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{Read, Write},
    net::Ipv4Addr,
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use rustix::event::{PollFd, PollFlags, Timespec};

use crate::{
    Direction, Host, Link, MTU,
    namespace::{ETHERNET_HEADER, HOST_ADDRESS},
    topology::{Path, Topology, build_path},
};

/// The number of route addresses.
pub(crate) const MAX_ROUTE_COUNT: u32 = 1 << 22;
const SERVER_NETWORK: u32 = Ipv4Addr::new(10, 64, 0, 0).to_bits();
const CLIENT_NETWORK: u32 = Ipv4Addr::new(10, 128, 0, 0).to_bits();
/// The packets read or written before the other kind of work gets a turn.
const BATCH_PACKETS: usize = 64;
/// The longest wait, which bounds the time to stop.
const MAX_WAIT: Duration = Duration::from_millis(20);
/// A delivery later than this counts as late.
const LATENESS_THRESHOLD: Duration = Duration::from_millis(2);
/// The offset of the protocol number in an IPv4 header.
const PROTOCOL_OFFSET: usize = 9;
const PROTOCOL_ICMP: u8 = 1;
const PROTOCOL_TCP: u8 = 6;
const PROTOCOL_UDP: u8 = 17;
const ICMP_DESTINATION_UNREACHABLE: u8 = 3;

/// State that all workers share with the emulator.
#[derive(Default)]
pub(crate) struct WorkerStatus {
    pub is_stopping: AtomicBool,
    pub delivered_packet_count: AtomicU64,
    pub late_packet_count: AtomicU64,
    pub max_lateness_us: AtomicU64,
}

pub(crate) struct Worker {
    queue: Arc<File>,
    /// The hosts of the LAN whose packets it reads. Without any, it reads `queue`.
    hosts: Vec<Arc<Host>>,
    topology: Arc<Topology>,
    status: Arc<WorkerStatus>,
    /// Due time, arrival order and index in `packets`, earliest first.
    schedule: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    packets: Vec<Packet>,
    free_indexes: Vec<usize>,
    arrival_count: u64,
}

struct Packet {
    bytes: Vec<u8>,
    path: Path,
    crossed_link_count: usize,
    /// The receiver, unless that is in the emulator's namespace.
    host: Option<Arc<Host>>,
}

/// Returns the address that clients of route `route_index` dial.
pub(crate) fn get_route_address(route_index: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(SERVER_NETWORK + route_index)
}

impl Worker {
    pub fn new(
        queue: Arc<File>,
        hosts: Vec<Arc<Host>>,
        topology: Arc<Topology>,
        status: Arc<WorkerStatus>,
    ) -> Self {
        Self {
            queue,
            hosts,
            topology,
            status,
            schedule: BinaryHeap::new(),
            packets: Vec::new(),
            free_indexes: Vec::new(),
            arrival_count: 0,
        }
    }

    pub fn run(mut self) {
        // Both settings only improve timing, and the second needs a privilege.
        let _ = rustix::thread::set_current_timer_slack(NonZero::new(5_000));
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -15);
        while !self.status.is_stopping.load(Ordering::Relaxed) {
            let read_count = self.read_packets();
            if self.advance_due_packets() == 0 && read_count < BATCH_PACKETS {
                self.wait_for_work();
            }
        }
    }

    /// Admits one batch from each input, and returns the number of packets.
    fn read_packets(&mut self) -> usize {
        let (mut buffer, mut read_count) = ([0; MTU + ETHERNET_HEADER.len()], 0);
        for index in 0..self.hosts.len().max(1) {
            let sender = self.hosts.get(index).cloned();
            for _ in 0..BATCH_PACKETS {
                let (mut input, offset) = match &sender {
                    Some(host) => (&host.interface, ETHERNET_HEADER.len()),
                    None => (&*self.queue, 0),
                };
                let Ok(length) = input.read(&mut buffer) else {
                    break;
                };
                self.route_packet(&mut buffer[offset..length], sender.as_deref());
                read_count += 1;
            }
        }
        read_count
    }

    /// Returns `None` if the packet has no route, or a firewall drops it.
    fn route_packet(&mut self, bytes: &mut [u8], sender: Option<&Host>) -> Option<()> {
        get_header_length(bytes)?;
        let destination = read_address(bytes, 16);
        let route_index = destination % MAX_ROUTE_COUNT;
        let network = destination - route_index;
        if network != SERVER_NETWORK && network != CLIENT_NETWORK {
            self.switch_packet(bytes, sender?, destination.into());
            return Some(());
        }
        let route = self.topology.find_route(route_index)?;
        let direction = match network {
            SERVER_NETWORK => Direction::Upload,
            _ => Direction::Download,
        };
        let is_shaped = self
            .topology
            .is_shaped(&build_path(route.client, route.server));
        self.topology.with_link(route.client, |link| {
            self.filter_packet(link, direction, is_shaped, bytes)
        })?;
        let client_address = route
            .host
            .as_ref()
            .map_or(HOST_ADDRESS, |host| host.address);
        if network == SERVER_NETWORK {
            translate_packet(
                bytes,
                client_address,
                CLIENT_NETWORK + route_index,
                HOST_ADDRESS,
            )?;
            self.admit_packet(bytes, build_path(route.client, route.server), None);
        } else {
            translate_packet(
                bytes,
                HOST_ADDRESS,
                SERVER_NETWORK + route_index,
                client_address,
            )?;
            self.admit_packet(bytes, build_path(route.server, route.client), route.host);
        }
        Some(())
    }

    /// Passes a packet through the firewall and the middlebox of its client's `link`.
    fn filter_packet(
        &self,
        link: &mut Link,
        direction: Direction,
        is_shaped: bool,
        bytes: &mut [u8],
    ) -> Option<()> {
        let protocol = bytes[PROTOCOL_OFFSET];
        match &mut link.middlebox {
            _ if protocol == PROTOCOL_UDP && link.is_udp_blocked => None,
            Some(middlebox) if is_shaped && [PROTOCOL_TCP, PROTOCOL_UDP].contains(&protocol) => {
                let (header_length, now) = (get_header_length(bytes)?, self.topology.read_clock());
                middlebox.pass_segment(
                    direction,
                    protocol == PROTOCOL_UDP,
                    &mut bytes[header_length..],
                    now,
                )
            }
            _ => Some(()),
        }
    }

    /// Passes a packet to the other hosts of the LAN that `destination` addresses.
    fn switch_packet(&mut self, bytes: &[u8], sender: &Host, destination: Ipv4Addr) {
        for index in 0..self.hosts.len() {
            let host = &self.hosts[index];
            if host.link != sender.link
                && (host.address == destination || destination.is_multicast())
            {
                self.admit_packet(
                    bytes,
                    build_path(sender.link, host.link),
                    Some(host.clone()),
                );
            }
        }
    }

    fn admit_packet(&mut self, bytes: &[u8], path: Path, host: Option<Arc<Host>>) {
        let packet = Packet {
            bytes: bytes.to_vec(),
            path,
            crossed_link_count: 0,
            host,
        };
        let index = self.free_indexes.pop().unwrap_or(self.packets.len());
        match self.packets.get_mut(index) {
            Some(slot) => *slot = packet,
            None => self.packets.push(packet),
        }
        self.arrival_count += 1;
        self.cross_next_link(self.topology.read_clock(), self.arrival_count, index);
    }

    /// Moves each due packet to its next link or to its destination. Returns the number delivered.
    fn advance_due_packets(&mut self) -> usize {
        let now = self.topology.read_clock();
        let (mut delivered_count, mut late_count, mut max_lateness) = (0, 0, Duration::ZERO);
        while delivered_count < BATCH_PACKETS
            && let Some(&Reverse((due_time, order, index))) = self.schedule.peek()
            && due_time <= now
        {
            self.schedule.pop();
            let packet = &self.packets[index];
            if packet.crossed_link_count < packet.path.len() {
                self.cross_next_link(due_time, order, index);
                continue;
            }
            if self.topology.is_online(&packet.path) {
                // A packet that the kernel refuses is lost, as on any link.
                let _ = match &packet.host {
                    Some(host) => {
                        (&host.interface).write(&[&ETHERNET_HEADER[..], &packet.bytes].concat())
                    }
                    None => (&*self.queue).write(&packet.bytes),
                };
            }
            self.free_indexes.push(index);
            delivered_count += 1;
            late_count += u64::from(now - due_time > LATENESS_THRESHOLD);
            max_lateness = max_lateness.max(now - due_time);
        }
        if delivered_count > 0 {
            let (status, relaxed) = (&self.status, Ordering::Relaxed);
            let lateness_us = max_lateness.as_micros() as u64;
            status
                .delivered_packet_count
                .fetch_add(delivered_count as u64, relaxed);
            status.late_packet_count.fetch_add(late_count, relaxed);
            status.max_lateness_us.fetch_max(lateness_us, relaxed);
        }
        delivered_count
    }

    fn cross_next_link(&mut self, now: Duration, order: u64, index: usize) {
        let packet = &mut self.packets[index];
        let (link, direction) = packet.path[packet.crossed_link_count];
        packet.crossed_link_count += 1;
        let arrival_time = if self.topology.is_shaped(&packet.path) {
            self.topology.with_link(link, |link| {
                let is_udp = packet.bytes[PROTOCOL_OFFSET] == PROTOCOL_UDP;
                link.transmit_packet(direction, packet.bytes.len(), is_udp, now)
            })
        } else {
            Some(now)
        };
        match arrival_time {
            Some(time) => self.schedule.push(Reverse((time, order, index))),
            None => self.free_indexes.push(index),
        }
    }

    fn wait_for_work(&self) {
        let wait = match self.schedule.peek() {
            Some(Reverse((due_time, ..))) => due_time.saturating_sub(self.topology.read_clock()),
            None => MAX_WAIT,
        };
        let timeout = Timespec {
            tv_sec: 0,
            tv_nsec: wait.min(MAX_WAIT).subsec_nanos().into(),
        };
        if !wait.is_zero() {
            // An interrupted wait only repeats the loop.
            let inputs = self
                .hosts
                .iter()
                .map(|host| &host.interface)
                .chain(self.hosts.is_empty().then_some(&*self.queue));
            let mut descriptors: Vec<_> = inputs
                .map(|input| PollFd::new(input, PollFlags::IN))
                .collect();
            let _ = rustix::event::poll(&mut descriptors, Some(&timeout));
        }
    }
}

/// Rewrites an IPv4 packet as its receiver must see it. Returns `None` unless it comes from `expected_source`.
fn translate_packet(
    packet: &mut [u8],
    expected_source: Ipv4Addr,
    source: u32,
    destination: Ipv4Addr,
) -> Option<()> {
    if read_address(packet, 12) != expected_source.to_bits() {
        return None;
    }
    let (header, payload) = packet.split_at_mut(get_header_length(packet)?);
    let is_first_fragment = u16::from_be_bytes([header[6], header[7]]) & 0x1fff == 0;
    for (offset, quoted_offset, new_address) in [(12, 24, source), (16, 20, destination.to_bits())]
    {
        let old_address = replace_address(header, offset, new_address, 10);
        match header[PROTOCOL_OFFSET] {
            _ if !is_first_fragment => {}
            PROTOCOL_TCP => update_checksum(payload.get_mut(16..18)?, old_address, new_address),
            PROTOCOL_UDP if payload.get(6..8)? != [0, 0] => {
                update_checksum(&mut payload[6..8], old_address, new_address)
            }
            // The header that an error quotes must match the socket of the error's receiver.
            PROTOCOL_ICMP if payload.len() >= 28 && payload[0] == ICMP_DESTINATION_UNREACHABLE => {
                replace_address(payload, quoted_offset, new_address, 2);
            }
            _ => {}
        }
    }
    Some(())
}

/// Writes `address` at `offset`, updates the checksum at `checksum_offset`, and returns the previous address.
fn replace_address(bytes: &mut [u8], offset: usize, address: u32, checksum_offset: usize) -> u32 {
    let old_address = read_address(bytes, offset);
    bytes[offset..][..4].copy_from_slice(&address.to_be_bytes());
    update_checksum(&mut bytes[checksum_offset..][..2], old_address, address);
    old_address
}

fn get_header_length(packet: &[u8]) -> Option<usize> {
    let first_byte = *packet.first()?;
    let length = usize::from(first_byte & 0xf) * 4;
    (first_byte >> 4 == 4 && (20..=packet.len()).contains(&length)).then_some(length)
}

fn read_address(packet: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| packet[offset + index]))
}

/// Updates a 2-byte Internet checksum after `old_address` became `new_address` (RFC 1624).
pub(crate) fn update_checksum(checksum: &mut [u8], old_address: u32, new_address: u32) {
    let previous = !u16::from_be_bytes([checksum[0], checksum[1]]);
    let sum = u64::from(previous) + u64::from(!old_address) + u64::from(new_address);
    // The result is never zero, which UDP reserves for "no checksum".
    checksum.copy_from_slice(&(!((sum % 0xffff) as u16)).to_be_bytes());
}
