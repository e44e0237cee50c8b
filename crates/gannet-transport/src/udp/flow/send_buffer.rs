//! The outgoing stream: bytes that are unsent, in flight, or due for retransmission.

use std::{collections::VecDeque, ops::Range};

use super::{INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES, paged_bytes::PagedBytes};

/// A part of the stream that one packet carries.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Span {
    pub range: Range<u64>,
    /// The stream ends after `range`.
    pub is_final: bool,
}

#[derive(Default)]
pub(super) struct SendBuffer {
    /// The bytes from `acknowledged_offset` on.
    bytes: PagedBytes,
    acknowledged_offset: u64,
    sent_offset: u64,
    /// Bytes before this offset are sent even if they do not fill a packet.
    flushed_offset: u64,
    /// The highest offset that the receiver has permitted.
    permitted_offset: u64,
    lost_spans: VecDeque<Span>,
    is_finished: bool,
    is_end_sent: bool,
}

impl SendBuffer {
    /// Appends as much of `bytes` as keeps the unsent part within `unsent_limit`, and returns how much.
    pub fn write(&mut self, bytes: &[u8], unsent_limit: usize) -> usize {
        let length = bytes
            .len()
            .min(unsent_limit.saturating_sub(self.count_unsent_bytes()));
        self.bytes.push_bytes(&bytes[..length]);
        length
    }

    pub fn flush(&mut self) {
        self.flushed_offset = self.get_written_offset();
    }

    pub fn finish(&mut self) {
        self.flush();
        self.is_finished = true;
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn is_end_sent(&self) -> bool {
        self.is_end_sent
    }

    /// Returns whether the receiver has every byte written.
    pub fn is_delivered(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn count_unsent_bytes(&self) -> usize {
        (self.get_written_offset() - self.sent_offset) as usize
    }

    pub fn get_written_offset(&self) -> u64 {
        self.acknowledged_offset + self.bytes.len() as u64
    }

    pub fn get_acknowledged_offset(&self) -> u64 {
        self.acknowledged_offset
    }

    pub fn get_sent_offset(&self) -> u64 {
        self.sent_offset
    }

    /// Returns the next span of at most `max_bytes` to send: a lost one, or else a new one.
    pub fn peek_span(&self, max_bytes: usize) -> Option<Span> {
        if let Some(lost) = self.lost_spans.front() {
            let start = lost.range.start.max(self.acknowledged_offset);
            let end = lost.range.end.min(start + max_bytes as u64).max(start);
            return Some(Span {
                range: start..end,
                is_final: lost.is_final && end == lost.range.end,
            });
        }
        let limit = (self.permitted_offset.max(INITIAL_WINDOW_BYTES))
            .min(self.acknowledged_offset + MAX_WINDOW_BYTES);
        let written_offset = self.get_written_offset();
        let full_end = self.sent_offset + max_bytes as u64;
        let end = full_end.min(written_offset).min(limit);
        let is_final = self.is_finished && !self.is_end_sent && end == written_offset;
        let is_due = full_end <= written_offset || self.sent_offset < self.flushed_offset;
        (is_final || (is_due && end > self.sent_offset)).then_some(Span {
            range: self.sent_offset..end,
            is_final,
        })
    }

    /// Records that `span`, from [`SendBuffer::peek_span`], is sent.
    pub fn mark_sent(&mut self, span: &Span) {
        if let Some(lost) = self.lost_spans.front_mut() {
            lost.range.start = span.range.end;
            if lost.range.is_empty() {
                self.lost_spans.pop_front();
                self.discard_delivered_spans();
            }
        } else {
            self.sent_offset = span.range.end;
            self.is_end_sent = span.is_final;
        }
    }

    pub fn has_lost_span(&self) -> bool {
        !self.lost_spans.is_empty()
    }

    pub fn mark_lost(&mut self, span: Span) {
        self.lost_spans.push_back(span);
        self.discard_delivered_spans();
    }

    /// Releases the bytes before `contiguous_offset`, which must have been sent.
    pub fn handle_ack(&mut self, contiguous_offset: u64, window_bytes: u64) {
        self.permitted_offset = self.permitted_offset.max(contiguous_offset + window_bytes);
        let released_bytes = contiguous_offset.saturating_sub(self.acknowledged_offset);
        self.bytes.remove_prefix(released_bytes as usize);
        self.acknowledged_offset += released_bytes;
        self.discard_delivered_spans();
    }

    /// Appends `range`, which must not be acknowledged yet, to `output`.
    pub fn copy_bytes(&self, range: &Range<u64>, output: &mut Vec<u8>) {
        let start = (range.start - self.acknowledged_offset) as usize;
        (self.bytes).copy_bytes(start, (range.end - range.start) as usize, output);
    }

    fn discard_delivered_spans(&mut self) {
        let offset = self.acknowledged_offset;
        let is_delivered = |span: &mut Span| span.range.end <= offset && !span.is_final;
        while self.lost_spans.pop_front_if(is_delivered).is_some() {}
    }
}
