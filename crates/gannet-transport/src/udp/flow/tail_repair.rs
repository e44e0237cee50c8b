//! Chooses the repair symbols to send when the sender runs out of data.
//!
//! A packet lost in the last round trip of a transfer would cost one more round trip. Symbols sent
//! in the idle time after the last packet let the receiver rebuild it instead.

use std::{collections::VecDeque, ops::Range};

use super::{
    erasure_code::{MAX_SOURCE_SYMBOLS, MAX_SYMBOL_INDEX, compute_symbol},
    frame::Body,
    send_buffer::SendBuffer,
};

/// The accepted probability that a block loses more packets than it has symbols.
const TARGET_FAILURE_PROBABILITY: f64 = 0.002;
/// The most blocks that one tail has. Earlier packets are left to retransmission.
const MAX_BLOCK_COUNT: usize = 4;
/// A short tail is split into packets of at most this many stream bytes.
pub(super) const SPLIT_PACKET_BYTES: usize = 600;
/// At 1% loss, one symbol meets the target for this many packets.
const MAX_SPLIT_PACKET_COUNT: usize = 4;

/// Returns the stream bytes per packet for a tail of `tail_bytes`, or `None` if it is not split.
///
/// A symbol is as long as the longest packet that it repairs, so a tail of one full packet would cost twice its size.
/// Smaller packets of equal size save more in the symbol than their headers add.
pub(super) fn compute_split_bytes(tail_bytes: usize) -> Option<usize> {
    let packet_count = tail_bytes.div_ceil(SPLIT_PACKET_BYTES);
    (2..=MAX_SPLIT_PACKET_COUNT)
        .contains(&packet_count)
        .then(|| tail_bytes.div_ceil(packet_count))
}

/// Returns repair symbols of at most `symbol_bytes` for the packets in flight that carry `ranges`.
pub(super) fn build_repair_symbols(
    buffer: &SendBuffer,
    ranges: impl Iterator<Item = Range<u64>>,
    symbol_bytes: usize,
    loss_fraction: f64,
) -> VecDeque<Body> {
    let acknowledged_offset = buffer.get_acknowledged_offset();
    let mut ranges: Vec<_> = ranges
        .map(|range| range.start.max(acknowledged_offset)..range.end)
        .filter(|range| !range.is_empty())
        .collect();
    ranges.sort_unstable_by_key(|range| range.end);
    let mut symbols = VecDeque::new();
    for _ in 0..MAX_BLOCK_COUNT {
        let Some(mut block) = ranges.pop() else { break };
        let min_start = block
            .end
            .saturating_sub((MAX_SOURCE_SYMBOLS * symbol_bytes) as u64);
        let (mut packet_count, mut max_packet_bytes) = (1, block.end - block.start);
        while let Some(range) = ranges.pop_if(|range| range.start >= min_start) {
            block.start = block.start.min(range.start);
            packet_count += 1;
            max_packet_bytes = max_packet_bytes.max(range.end - range.start);
        }
        let mut bytes = Vec::with_capacity((block.end - block.start) as usize);
        buffer.copy_bytes(&block, &mut bytes);
        // A few very small packets share one row, so that one symbol repairs all of them.
        let row_bytes = (max_packet_bytes as usize)
            .max(bytes.len().div_ceil(MAX_SOURCE_SYMBOLS))
            .clamp(symbol_bytes / 4, symbol_bytes)
            .min(bytes.len());
        for index in 0..count_symbols(packet_count, loss_fraction) {
            symbols.push_back(Body::Repair {
                range: block.clone(),
                index,
                symbol: compute_symbol(&bytes, row_bytes, index).into(),
            });
        }
    }
    symbols
}

/// Returns the fewest symbols, at least one, that meet the target if losses follow a Poisson distribution.
fn count_symbols(packet_count: usize, loss_fraction: f64) -> u8 {
    let mean = (packet_count + 1) as f64 * loss_fraction;
    let mut term = (-mean).exp();
    let mut success_probability = term;
    let is_enough = |&symbol_count: &u8| {
        term *= mean / f64::from(symbol_count);
        success_probability += term;
        success_probability >= 1.0 - TARGET_FAILURE_PROBABILITY
    };
    (1..=MAX_SYMBOL_INDEX)
        .find(is_enough)
        .unwrap_or(MAX_SYMBOL_INDEX + 1)
}
