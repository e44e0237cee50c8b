//! Takes segments from the wire through hashing and verification to the store.

use std::collections::VecDeque;

use bytes::Bytes;
use gannet_core::{
    AttributedSegments, Body, HashedSegment, History, OperationId, PeerKey, RepositoryId,
    SegmentDecoder, StreamVerifier, VerifiedPrefix, Write, WriteOutcome, codec::Reader,
    verify_streams,
};

use super::{Channel, ExchangeError};

/// A segment that is decoded and hashed, but not verified.
#[derive(Debug)]
pub(super) struct Incoming {
    pub(super) segment: HashedSegment,
    pub(super) payload_bytes: usize,
}

/// The inbound half of one exchange. After an invalid segment it still stores the valid ones before it.
#[derive(Debug)]
pub(super) struct Receiver {
    repository: RepositoryId,
    pub(super) decoder: SegmentDecoder,
    verifier: StreamVerifier,
    /// If set, segments of any other author are dropped.
    only_author: Option<PeerKey>,
    queued: Vec<HashedSegment>,
    queued_bytes: usize,
    /// The operation count of each append in flight.
    in_flight: VecDeque<u64>,
    delivered_count: u64,
    error: Option<ExchangeError>,
}

impl Receiver {
    pub(super) fn new(repository: RepositoryId, only_author: Option<PeerKey>) -> Self {
        Self {
            repository,
            decoder: SegmentDecoder::default(),
            verifier: StreamVerifier::default(),
            only_author,
            queued: Vec::new(),
            queued_bytes: 0,
            in_flight: VecDeque::new(),
            delivered_count: 0,
            error: None,
        }
    }

    /// Decodes the payload of a `Segment` or `Stage` message, unless it or an earlier one is invalid.
    pub(super) fn receive(&mut self, payload: Bytes) -> Option<Incoming> {
        if self.has_failed() {
            return None;
        }
        let payload_bytes = payload.len();
        let segment = self
            .decode(payload)
            .map_err(|error| self.error = Some(error))
            .ok()?;
        self.decoder.remember(segment.get_last_locator());
        Some(Incoming {
            segment,
            payload_bytes,
        })
    }

    /// Queues `incoming` for the next [`Batch::from_receivers`], unless an earlier segment is invalid.
    pub(super) fn enqueue(&mut self, incoming: Incoming) {
        if self.has_failed() {
            return;
        }
        let segment = incoming.segment;
        // Tiny operations and dictionary references take far more memory than wire bytes.
        self.queued_bytes += incoming.payload_bytes
            + segment.get_ids().len() * size_of::<(Body, OperationId)>()
            + size_of_val(segment.get_segment().dependencies.as_slice());
        self.queued.push(segment);
    }

    /// Takes the queued segments for verification, if there are any.
    fn take_queued(&mut self, history: &dyn History) -> Option<(AttributedSegments, usize)> {
        if self.queued.is_empty() {
            return None;
        }
        let (queued, byte_count) = (
            std::mem::take(&mut self.queued),
            std::mem::take(&mut self.queued_bytes),
        );
        let state = history
            .get_state_or_empty(&self.repository)
            .map_err(|error| self.error = Some(error.into()))
            .ok()?;
        Some((self.verifier.find_authors(&state, queued), byte_count))
    }

    /// Returns the append of the verified segments, and records it as in flight.
    fn start_append(&mut self, (mut segments, error): VerifiedPrefix) -> Write {
        if let Some(error) = error {
            self.error = Some(error.into());
        }
        segments.retain(|segment| {
            self.only_author
                .is_none_or(|author| author == segment.get_author())
        });
        self.in_flight.push_back(
            segments
                .iter()
                .map(|segment| segment.get_ids().len() as u64)
                .sum(),
        );
        Write::Append {
            repository: self.repository,
            segments,
        }
    }

    /// Takes the outcome of the oldest append in flight.
    pub(super) fn handle_outcome(&mut self, history: &dyn History, outcome: &WriteOutcome) {
        self.delivered_count += self.in_flight.pop_front().unwrap_or(0);
        let result = match &outcome.rejection {
            Some(rejection) => Err(rejection.clone().into()),
            None => self.check_repetition(history),
        };
        if let Err(error) = result {
            self.error.get_or_insert(error);
            self.queued.clear();
            self.queued_bytes = 0;
        }
    }

    /// Returns whether segments are being skipped, so that `decoder` no longer matches the remote's encoder.
    pub(super) fn has_failed(&self) -> bool {
        self.error.is_some()
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns whether everything received is durable, or the error once nothing more can be stored.
    pub(super) fn is_settled(&self) -> Result<bool, ExchangeError> {
        match &self.error {
            _ if !self.queued.is_empty() || !self.in_flight.is_empty() => Ok(false),
            Some(error) => Err(error.clone()),
            None => Ok(true),
        }
    }

    fn decode(&mut self, payload: Bytes) -> Result<HashedSegment, ExchangeError> {
        let mut reader = Reader::new(payload);
        let segment = self.decoder.decode(&mut reader)?;
        reader.finish()?;
        Ok(segment.hash(self.repository)?)
    }

    /// An exchange sends no operation twice, so a remote that replays valid ones cannot go on for ever.
    fn check_repetition(&self, history: &dyn History) -> Result<(), ExchangeError> {
        let held_count = history
            .get_state_or_empty(&self.repository)?
            .get_totals()
            .operation_count;
        if self.delivered_count > held_count {
            return Err(ExchangeError::RepeatedOperations {
                delivered_count: self.delivered_count,
                held_count,
            });
        }
        Ok(())
    }
}

/// The writes that one call of `poll_writes` returns.
#[derive(Debug, Default)]
pub(super) struct Batch {
    writes: Vec<Write>,
    channels: Vec<Channel>,
    byte_count: usize,
}

impl Batch {
    /// Verifies the queued segments of all `receivers` together, and returns the appends of the valid ones.
    pub(super) fn from_receivers<'a>(
        history: &dyn History,
        receivers: impl Iterator<Item = (Channel, &'a mut Receiver)>,
    ) -> Self {
        let (sources, streams): (Vec<_>, _) = receivers
            .filter_map(|(channel, receiver)| {
                let (stream, byte_count) = receiver.take_queued(history)?;
                Some(((channel, receiver, byte_count), stream))
            })
            .unzip();
        let mut batch = Self::default();
        for ((channel, receiver, byte_count), prefix) in
            sources.into_iter().zip(verify_streams(streams))
        {
            batch.push(channel, receiver.start_append(prefix), byte_count);
        }
        batch
    }

    /// Adds a write whose outcome goes to `channel`.
    pub(super) fn push(&mut self, channel: Channel, write: Write, byte_count: usize) {
        self.writes.push(write);
        self.channels.push(channel);
        self.byte_count += byte_count;
    }
}

/// The batches that the store has not answered, oldest first.
#[derive(Debug, Default)]
pub(super) struct BatchQueue(VecDeque<Batch>);

impl BatchQueue {
    /// Records `batch` as in flight and returns its writes.
    pub(super) fn submit(&mut self, mut batch: Batch) -> Vec<Write> {
        let writes = std::mem::take(&mut batch.writes);
        if !writes.is_empty() {
            self.0.push_back(batch);
        }
        writes
    }

    /// Pairs the outcomes of the oldest batch with their channels.
    pub(super) fn complete(
        &mut self,
        outcomes: Vec<WriteOutcome>,
    ) -> impl Iterator<Item = (Channel, WriteOutcome)> + use<> {
        let batch = self.0.pop_front().unwrap_or_default();
        assert_eq!(
            batch.channels.len(),
            outcomes.len(),
            "outcomes must answer the oldest batch in flight"
        );
        batch.channels.into_iter().zip(outcomes)
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.0.iter().map(|batch| batch.byte_count).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
