//! The serving side of one connection: answers requests in order, reading ahead of the socket.

use std::collections::VecDeque;

use bytes::Bytes;
use gannet_core::{BlockId, RepositoryId};

use super::{
    BlockKey, LinkError,
    limits::{MAX_OUTSTANDING_REQUESTS, MAX_READ_AHEAD_BYTES, MIN_PIECE_BYTES},
    message::Message,
};

/// The most requests that one read job covers.
const MAX_READ_COUNT: usize = 256;
/// The read-ahead in pieces. The requester sizes pieces by its rate, so a slow link holds little memory.
const READ_AHEAD_PIECES: usize = 16;

struct Request {
    repository: RepositoryId,
    id: BlockId,
    offset: usize,
    piece_bytes: usize,
    is_cancelled: bool,
}

/// The unanswered requests of one peer.
#[derive(Default)]
pub(super) struct Server {
    requests: VecDeque<Request>,
    first_number: u64,
    /// The blocks of the leading requests.
    blocks: VecDeque<Option<Bytes>>,
    buffered_bytes: usize,
    /// For each entry of the running read job, whether it names a block.
    reading: Option<Vec<bool>>,
    pub sent_bytes: u64,
    /// Whether the requester has asked for no answers for now.
    pub is_paused: bool,
    /// Whether a neighbor's work needs the uplink.
    pub is_yielded: bool,
}

impl Server {
    pub fn add_requests(
        &mut self,
        repository: RepositoryId,
        piece_bytes: usize,
        blocks: Vec<(BlockId, usize)>,
        is_granted: bool,
    ) -> Result<(), LinkError> {
        if self.requests.len() + blocks.len() > MAX_OUTSTANDING_REQUESTS {
            return Err(LinkError::TooManyOutstanding {
                entries: "block requests",
                limit: MAX_OUTSTANDING_REQUESTS,
            });
        }
        self.requests
            .extend(blocks.into_iter().map(|(id, offset)| Request {
                repository,
                id,
                offset,
                piece_bytes: piece_bytes.max(MIN_PIECE_BYTES),
                is_cancelled: !is_granted,
            }));
        Ok(())
    }

    pub fn cancel_request(&mut self, number: u64) {
        let index = number
            .checked_sub(self.first_number)
            .and_then(|index| usize::try_from(index).ok());
        if let Some(request) = index.and_then(|index| self.requests.get_mut(index)) {
            request.is_cancelled = true;
        }
    }

    pub fn cancel_repository(&mut self, repository: &RepositoryId) {
        for request in &mut self.requests {
            request.is_cancelled |= request.repository == *repository;
        }
    }

    /// Answers every request but the oldest with `Absent`.
    pub fn cancel_waiting_requests(&mut self) {
        (self.requests.iter_mut().skip(1)).for_each(|request| request.is_cancelled = true);
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    /// Returns the blocks to read next and a byte budget, if the buffer is below its target.
    pub fn poll_read(&mut self) -> Option<(Vec<Option<BlockKey>>, usize)> {
        let next = self.requests.get(self.blocks.len())?;
        let byte_budget = (next.piece_bytes * READ_AHEAD_PIECES).min(MAX_READ_AHEAD_BYTES) / 2;
        if self.reading.is_some() || self.buffered_bytes >= byte_budget {
            return None;
        }
        let keys: Vec<_> = (self
            .requests
            .range(self.blocks.len()..)
            .take(MAX_READ_COUNT))
        .map(|request| (!request.is_cancelled).then_some((request.repository, request.id)))
        .collect();
        self.reading = Some(keys.iter().map(Option::is_some).collect());
        Some((keys, byte_budget))
    }

    /// Takes the result of a read job, and returns whether a requested block was absent.
    pub fn handle_read(&mut self, blocks: Vec<Option<Bytes>>) -> bool {
        let was_read = self.reading.take().unwrap_or_default();
        let has_miss = blocks
            .iter()
            .zip(was_read)
            .any(|(block, was_read)| was_read && block.is_none());
        self.buffered_bytes += blocks.iter().flatten().map(Bytes::len).sum::<usize>();
        self.blocks.extend(blocks);
        has_miss
    }

    pub fn poll_message(&mut self) -> Option<Message> {
        if self.is_paused {
            return None;
        }
        let (request, block) = (self.requests.front_mut()?, self.blocks.front()?);
        let Some(block) = block.as_ref().filter(|_| !request.is_cancelled) else {
            self.finish_request();
            return Some(Message::Absent);
        };
        let block_bytes = block.len();
        let start = request.offset.min(block_bytes);
        request.offset = (start + request.piece_bytes).min(block_bytes);
        let piece = block.slice(start..request.offset);
        self.sent_bytes += piece.len() as u64;
        if request.offset == block_bytes {
            self.finish_request();
        }
        Some(Message::Data { block_bytes, piece })
    }

    fn finish_request(&mut self) {
        self.requests.pop_front();
        self.first_number += 1;
        self.buffered_bytes -= self
            .blocks
            .pop_front()
            .flatten()
            .map_or(0, |block| block.len());
    }
}
