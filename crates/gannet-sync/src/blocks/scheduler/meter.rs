//! Measures one source, and sizes its pipeline from the result. See `journal/block-scheduling.md`.

use std::time::Duration;

use crate::blocks::limits::{
    INITIAL_WINDOW_BYTES, MAX_PIECE_BYTES, MAX_WINDOW_BYTES, MIN_PIECE_BYTES,
};

/// How long the window is at least [`INITIAL_WINDOW_BYTES`].
const INITIAL_PERIOD: Duration = Duration::from_secs(5);
pub(super) const MIN_WINDOW_BYTES: u64 = 128 << 10;
/// What the window covers beyond three round trips, for the holder's reads.
const WINDOW_SLACK: Duration = Duration::from_millis(200);
const MIN_SAMPLE_PERIOD: Duration = Duration::from_millis(20);
/// The rate, in bytes per second, and the round-trip time of a source that has sent nothing yet.
const ASSUMED_RATE: u64 = 1 << 20;
const ASSUMED_ROUND_TRIP: Duration = Duration::from_millis(750);
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The stall timeout doubles, this many times at most, whenever a stalled source resumes.
const MAX_STALL_DOUBLINGS: u32 = 2;

/// The rate and round-trip time of a source.
#[derive(Default)]
pub(super) struct Meter {
    rate: Option<u64>,
    round_trip: Option<Duration>,
    first_data_at: Option<Duration>,
    /// When a question was sent with no other unanswered.
    asked_at: Option<Duration>,
    /// The latest answer, or the start of the wait for one.
    active_at: Duration,
    /// The start and the bytes of the current rate sample.
    sample: Option<(Duration, u64)>,
    is_stalled: bool,
    resume_count: u32,
    /// Decaying sums of the expected and the actual lengths of its recent blocks.
    length_sums: (u64, u64),
}

impl Meter {
    /// Notes a question that is sent when no answer is due.
    pub fn start_waiting(&mut self, now: Duration) {
        (self.asked_at, self.active_at, self.sample) = (Some(now), now, None);
    }

    /// Notes that the round-trip time is at most `limit`.
    pub fn limit_round_trip(&mut self, limit: Duration) {
        self.round_trip = Some(self.round_trip.unwrap_or(limit).min(limit));
    }

    /// Notes an answer with `data_bytes` of a block.
    pub fn note_answer(&mut self, now: Duration, data_bytes: u64) {
        if let Some(asked_at) = self.asked_at.take() {
            self.limit_round_trip(now - asked_at);
        }
        let was_stalled = std::mem::take(&mut self.is_stalled);
        self.resume_count += u32::from(was_stalled);
        self.active_at = now;
        if data_bytes > 0 {
            self.first_data_at.get_or_insert(now);
            self.sample = Some(
                self.sample
                    .map_or((now, 0), |(start, bytes)| (start, bytes + data_bytes)),
            );
        }
        if let Some((start, bytes)) = self.sample
            && now - start >= self.get_round_trip().max(MIN_SAMPLE_PERIOD)
        {
            // Follow a rise at once, since the window must stay ahead of the transport's slow start.
            let sample = divide_by_duration(bytes, now - start);
            self.rate = Some(
                self.rate
                    .map_or(sample, |rate| sample.max((3 * rate + sample) / 4)),
            );
            self.sample = Some((now, 0));
        }
    }

    /// Notes that a block for which `expected_bytes` were assumed has `actual_bytes`.
    pub fn note_block_length(&mut self, expected_bytes: u64, actual_bytes: u64) {
        let (expected_sum, actual_sum) = self.length_sums;
        self.length_sums = (
            expected_sum / 2 + expected_bytes,
            actual_sum / 2 + actual_bytes,
        );
    }

    /// Lowers `expected_bytes` if recent blocks were under half of what was expected. A root's size is that
    /// of its whole file, so without this a window would hold only a few small deltas.
    pub fn correct_length(&self, expected_bytes: u64) -> u64 {
        let (expected_sum, actual_sum) = self.length_sums;
        (2 * expected_bytes * actual_sum)
            .checked_div(expected_sum)
            .map_or(expected_bytes, |bytes| bytes.min(expected_bytes))
    }

    /// Excludes the time up to `now`, in which the source was not read, from its measurements.
    pub fn exclude_paused_time(&mut self, now: Duration) {
        (self.asked_at, self.active_at, self.sample) = (None, now, None);
    }

    /// Marks the source as stalled if it has been silent for too long. Returns whether that is new.
    pub fn detect_stall(&mut self, now: Duration) -> bool {
        let piece_time = self.rate.map_or(Duration::ZERO, |rate| {
            estimate_duration(self.get_piece_bytes() as u64, rate)
        });
        let timeout = (4 * self.get_round_trip().max(piece_time.min(MIN_STALL_TIMEOUT)))
            .max(MIN_STALL_TIMEOUT);
        let is_new = !self.is_stalled
            && now - self.active_at > timeout * (1 << self.resume_count.min(MAX_STALL_DOUBLINGS));
        self.is_stalled |= is_new;
        is_new
    }

    /// Returns the time of the latest answer, or the start of the wait for one.
    pub fn get_last_activity(&self) -> Duration {
        self.active_at
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Returns the measured rate in bytes per second.
    pub fn get_rate(&self) -> Option<u64> {
        self.rate
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(ASSUMED_ROUND_TRIP)
    }

    /// Returns the rate to expect from new requests.
    pub fn predict_rate(&self) -> u64 {
        self.rate.unwrap_or(ASSUMED_RATE)
    }

    /// Returns the rate of a source that has requests, lowered if the current sample is slower.
    pub fn estimate_rate(&self, now: Duration) -> u64 {
        let (start, bytes) = self.sample.unwrap_or((self.active_at, 0));
        let overdue =
            (now - start).saturating_sub(2 * self.get_round_trip().max(MIN_SAMPLE_PERIOD));
        if overdue.is_zero() {
            return self.predict_rate();
        }
        self.predict_rate().min(divide_by_duration(
            bytes + self.get_piece_bytes() as u64,
            overdue,
        ))
    }

    /// Returns how many bytes may be requested and not received.
    pub fn get_window_bytes(&self, now: Duration) -> u64 {
        match (self.first_data_at).is_none_or(|start_time| now < start_time + INITIAL_PERIOD) {
            true => self.get_measured_window_bytes().max(INITIAL_WINDOW_BYTES),
            false => self.get_measured_window_bytes(),
        }
    }

    /// Returns the window that the measured rate needs.
    pub fn get_measured_window_bytes(&self) -> u64 {
        let covered = 3 * self.get_round_trip() + WINDOW_SLACK;
        let bytes = (self.rate.unwrap_or(0) as f64 * covered.as_secs_f64()) as u64;
        bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    /// Returns the piece length to request: what arrives in a sixteenth of a second.
    pub fn get_piece_bytes(&self) -> usize {
        (self.rate.unwrap_or(0) as usize / 16).clamp(2 * MIN_PIECE_BYTES, MAX_PIECE_BYTES)
    }
}

/// Returns the time that `bytes` take at `rate` bytes per second.
pub(super) fn estimate_duration(bytes: u64, rate: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64)
}

fn divide_by_duration(bytes: u64, duration: Duration) -> u64 {
    (bytes as f64 / duration.as_secs_f64().max(1e-6)) as u64
}
