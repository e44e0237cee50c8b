//! The incoming stream: reassembly, flow control, and repair of gaps from repair symbols.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::{BufMut, Bytes};

use super::{
    FlowError, MAX_DATAGRAM_BYTES, MAX_WINDOW_BYTES,
    erasure_code::{MAX_SOURCE_SYMBOLS, repair_block},
    paged_bytes::PagedBytes,
};

/// The bytes kept behind the first gap, even once read, because a repair needs its whole block.
const RETAINED_BYTES: u64 = (MAX_SOURCE_SYMBOLS * MAX_DATAGRAM_BYTES) as u64;
/// The most blocks whose repair symbols are kept.
const MAX_REPAIR_BLOCKS: usize = 8;
/// The window's bytes per out-of-order fragment, which bounds the cost of tiny fragments.
const WINDOW_BYTES_PER_FRAGMENT: u64 = 1024;

pub(super) struct ReceiveBuffer {
    /// Contiguous bytes from `retained_offset` on.
    bytes: PagedBytes,
    retained_offset: u64,
    read_offset: u64,
    /// Fragments after the first gap, by offset. They may overlap.
    fragments: BTreeMap<u64, Bytes>,
    repair_blocks: VecDeque<RepairBlock>,
    final_offset: Option<u64>,
    initial_window_bytes: u64,
}

struct RepairBlock {
    range: Range<u64>,
    symbols: Vec<(u8, Bytes)>,
}

impl ReceiveBuffer {
    pub fn new(initial_window_bytes: u64) -> Self {
        Self {
            bytes: PagedBytes::default(),
            retained_offset: 0,
            read_offset: 0,
            fragments: BTreeMap::new(),
            repair_blocks: VecDeque::new(),
            final_offset: None,
            initial_window_bytes,
        }
    }

    pub fn get_contiguous_offset(&self) -> u64 {
        self.retained_offset + self.bytes.len() as u64
    }

    /// Returns the window. It grows by the bytes read, so a peer whose bytes nobody wants gets little memory.
    pub fn get_window_bytes(&self) -> u64 {
        MAX_WINDOW_BYTES.min(self.initial_window_bytes + self.read_offset)
    }

    pub fn get_permitted_offset(&self) -> u64 {
        self.read_offset + self.get_window_bytes()
    }

    pub fn count_readable_bytes(&self) -> usize {
        (self.get_contiguous_offset() - self.read_offset) as usize
    }

    /// Returns whether the whole stream, including its end, has arrived.
    pub fn is_complete(&self) -> bool {
        self.final_offset == Some(self.get_contiguous_offset())
    }

    /// Moves readable bytes into `output`, and returns how many.
    pub fn read(&mut self, mut output: impl BufMut) -> usize {
        let length = output.remaining_mut().min(self.count_readable_bytes());
        let start = (self.read_offset - self.retained_offset) as usize;
        self.bytes.copy_bytes(start, length, &mut output);
        self.read_offset += length as u64;
        self.release_bytes(RETAINED_BYTES);
        length
    }

    /// Frees the memory of bytes that were read. A later gap next to them needs a retransmission.
    pub fn release_memory(&mut self) {
        self.release_bytes(0);
    }

    /// Stores `bytes` at `offset`. Returns `false` if there are too many fragments to keep another.
    pub fn insert(&mut self, offset: u64, bytes: &[u8]) -> Result<bool, FlowError> {
        let end = offset + bytes.len() as u64;
        self.check_offset(end)?;
        let max_fragment_count = self.get_window_bytes() / WINDOW_BYTES_PER_FRAGMENT;
        if offset > self.get_contiguous_offset()
            && self.fragments.len() as u64 >= max_fragment_count
        {
            return Ok(false);
        }
        self.insert_fragment(offset, bytes);
        self.repair_gaps(&(offset..end));
        Ok(true)
    }

    pub fn insert_repair_symbol(
        &mut self,
        range: Range<u64>,
        index: u8,
        symbol: &[u8],
    ) -> Result<(), FlowError> {
        self.check_offset(range.end)?;
        let symbol = Bytes::copy_from_slice(symbol);
        let same_block = self
            .repair_blocks
            .iter_mut()
            .find(|block| block.range == range && block.symbols[0].1.len() == symbol.len());
        match same_block {
            Some(block) if block.symbols.iter().any(|(held, _)| *held == index) => return Ok(()),
            Some(block) => block.symbols.push((index, symbol)),
            None => {
                if self.repair_blocks.len() == MAX_REPAIR_BLOCKS {
                    self.repair_blocks.pop_front();
                }
                self.repair_blocks.push_back(RepairBlock {
                    range: range.clone(),
                    symbols: vec![(index, symbol)],
                });
            }
        }
        self.repair_gaps(&range);
        Ok(())
    }

    pub fn set_final_offset(&mut self, offset: u64) -> Result<(), FlowError> {
        let last_fragment_end = self
            .fragments
            .iter()
            .map(|(start, bytes)| start + bytes.len() as u64)
            .max();
        let received_end = last_fragment_end.unwrap_or(self.get_contiguous_offset());
        if offset < received_end || *self.final_offset.get_or_insert(offset) != offset {
            return Err(FlowError::InconsistentEnd { offset });
        }
        Ok(())
    }

    fn check_offset(&self, offset: u64) -> Result<(), FlowError> {
        let limit = self
            .get_permitted_offset()
            .min(self.final_offset.unwrap_or(u64::MAX));
        if offset > limit {
            return Err(FlowError::WindowExceeded { offset, limit });
        }
        Ok(())
    }

    fn insert_fragment(&mut self, offset: u64, bytes: &[u8]) {
        if offset > self.get_contiguous_offset() {
            let held = self.fragments.entry(offset).or_default();
            if bytes.len() > held.len() {
                *held = Bytes::copy_from_slice(bytes);
            }
            return;
        }
        self.append_new_part(offset, bytes);
        loop {
            let contiguous_offset = self.get_contiguous_offset();
            match self.fragments.first_entry() {
                Some(entry) if *entry.key() <= contiguous_offset => {
                    let (offset, bytes) = entry.remove_entry();
                    self.append_new_part(offset, &bytes);
                }
                _ => return,
            }
        }
    }

    fn append_new_part(&mut self, offset: u64, bytes: &[u8]) {
        let held_length = (self.get_contiguous_offset() - offset) as usize;
        self.bytes
            .push_bytes(bytes.get(held_length..).unwrap_or_default());
    }

    fn release_bytes(&mut self, retained_bytes: u64) {
        let offset = self.get_contiguous_offset().saturating_sub(retained_bytes);
        let offset = offset.clamp(self.retained_offset, self.read_offset);
        self.bytes
            .remove_prefix((offset - self.retained_offset) as usize);
        self.retained_offset = offset;
    }

    /// Tries to repair each block that overlaps `changed_range`, and forgets blocks with no gap left.
    fn repair_gaps(&mut self, changed_range: &Range<u64>) {
        if self.repair_blocks.is_empty() {
            return;
        }
        let mut blocks = std::mem::take(&mut self.repair_blocks);
        blocks.retain(|block| {
            let range = &block.range;
            if range.end <= self.get_contiguous_offset() || range.start < self.retained_offset {
                return false;
            }
            let is_changed = range.start < changed_range.end && changed_range.start < range.end;
            !is_changed || self.repair_from_block(block).is_none()
        });
        self.repair_blocks = blocks;
    }

    fn repair_from_block(&mut self, block: &RepairBlock) -> Option<()> {
        let Range { start, end } = block.range;
        let to_index = |offset: u64| (offset.clamp(start, end) - start) as usize;
        let symbol_bytes = block.symbols[0].1.len();
        let overlapping_fragments =
            (self.fragments).range(start.saturating_sub(MAX_DATAGRAM_BYTES as u64)..end);
        let contiguous_length = to_index(self.get_contiguous_offset());
        let (mut gaps, mut position) = (Vec::new(), contiguous_length);
        for (&offset, bytes) in overlapping_fragments.clone().chain([(&end, &Bytes::new())]) {
            if to_index(offset) > position {
                gaps.push(position..to_index(offset));
            }
            position = position.max(to_index(offset + bytes.len() as u64));
        }
        let missing_bytes: usize = gaps.iter().map(Range::len).sum();
        if gaps.len() > 2 * block.symbols.len()
            || missing_bytes > symbol_bytes * block.symbols.len()
        {
            return None;
        }
        if gaps.is_empty() {
            return Some(());
        }

        let mut contents = vec![0; to_index(end)];
        if contiguous_length > 0 {
            let index = (start - self.retained_offset) as usize;
            (self.bytes).copy_bytes(index, contiguous_length, &mut &mut contents[..]);
        }
        for (&offset, bytes) in overlapping_fragments {
            let destination =
                &mut contents[to_index(offset)..to_index(offset + bytes.len() as u64)];
            let skipped_length = (start.saturating_sub(offset) as usize).min(bytes.len());
            destination.copy_from_slice(&bytes[skipped_length..][..destination.len()]);
        }
        repair_block(&mut contents, &gaps, &block.symbols)?;
        for gap in gaps {
            for (index, bytes) in gap
                .clone()
                .step_by(symbol_bytes)
                .zip(contents[gap].chunks(symbol_bytes))
            {
                self.insert_fragment(start + index as u64, bytes);
            }
        }
        Some(())
    }
}
