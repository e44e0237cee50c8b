//! The parts of a profile that read or rewrite the TCP and UDP headers of a site's clients.

use std::{collections::HashMap, time::Duration};

use super::LinkProfile;
use crate::{Direction, forwarder::update_checksum};

const TCP_SYN_FLAG: u8 = 2;
/// The kind and length of the MSS option, which Linux writes first.
const MSS_OPTION: [u8; 2] = [2, 4];

#[derive(Debug)]
pub(crate) struct Middlebox {
    clamped_mss: Option<u16>,
    udp_packet_limit: Option<u32>,
    rebinding_period: Option<f64>,
    /// How often the bindings have been lost.
    epoch: u16,
    /// The packets in each direction, by whether the flow is UDP and by its public port.
    bindings: HashMap<(bool, u16), [u32; 2]>,
}

impl Middlebox {
    /// Returns `None` if `profile` has no middlebox.
    pub fn create(profile: LinkProfile) -> Option<Self> {
        let conditions = profile.build_conditions();
        let is_needed = conditions.clamped_mss.is_some()
            || conditions.udp_packet_limit.is_some()
            || conditions.rebinding_period.is_some();
        is_needed.then(|| Self {
            clamped_mss: conditions.clamped_mss,
            udp_packet_limit: conditions.udp_packet_limit,
            rebinding_period: conditions.rebinding_period,
            epoch: 0,
            bindings: HashMap::new(),
        })
    }

    /// Rewrites `segment`, which starts with a TCP or UDP header. Returns `None` if it is dropped.
    pub fn pass_segment(
        &mut self,
        direction: Direction,
        is_udp: bool,
        segment: &mut [u8],
        now: Duration,
    ) -> Option<()> {
        let epoch = (self.rebinding_period).map_or(0, |period| (now.as_secs_f64() / period) as u16);
        if epoch > self.epoch {
            self.epoch = epoch;
            self.bindings.clear();
        }
        let checksum_offset = if is_udp { 6 } else { 16 };
        segment.get(checksum_offset + 1)?;
        let port_offset = match direction {
            Direction::Upload => 0,
            Direction::Download => 2,
        };
        let old_port = read_word(segment, port_offset);
        let new_port = old_port ^ (self.epoch.wrapping_mul(37) & 0x3fff);
        let packet_counts = match direction {
            Direction::Upload => self.bindings.entry((is_udp, new_port)).or_default(),
            Direction::Download => self.bindings.get_mut(&(is_udp, old_port))?,
        };
        let packet_count = &mut packet_counts[direction as usize];
        *packet_count = packet_count.saturating_add(1);
        if is_udp && (self.udp_packet_limit).is_some_and(|limit| *packet_count > limit) {
            return None;
        }
        replace_word(segment, port_offset, new_port, checksum_offset);
        if let Some(mss) = self.clamped_mss
            && !is_udp
            && segment.len() >= 24
            && segment[13] & TCP_SYN_FLAG != 0
            && segment[20..22] == MSS_OPTION
        {
            let mss = mss.min(read_word(segment, 22));
            replace_word(segment, 22, mss, checksum_offset);
        }
        Some(())
    }
}

fn read_word(bytes: &[u8], offset: usize) -> u16 {
    u16::from_be_bytes([bytes[offset], bytes[offset + 1]])
}

fn replace_word(bytes: &mut [u8], offset: usize, word: u16, checksum_offset: usize) {
    let old_word = read_word(bytes, offset);
    bytes[offset..][..2].copy_from_slice(&word.to_be_bytes());
    let checksum = &mut bytes[checksum_offset..][..2];
    update_checksum(checksum, old_word.into(), word.into());
}
