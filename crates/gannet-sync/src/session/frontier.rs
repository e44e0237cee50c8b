//! Stating tips, and concluding from the other side's tips what it holds.

use bytes::Bytes;
use gannet_core::{
    BranchIndex, Coverage, History, Locator, Point, RepositoryState, SegmentDecoder,
    SegmentEncoder, StorageError, codec::Reader,
};

use super::{Channel, MAX_TIP_COUNT, Message, SessionError, outbox::Outbox};

/// The most locators in one `Tips` or `Ack` message.
pub(super) const TIP_PAGE_COUNT: usize = 512;
/// Each sample lies this many times as far behind the tip as the one before.
const SAMPLE_DISTANCE_FACTOR: u64 = 4;

/// What a list of the remote's locators says about this replica's operations.
#[derive(Debug, Default)]
pub(super) struct Comparison {
    /// The locators that this replica holds, with their points. The remote holds their ancestors.
    pub(super) proven: Vec<(Locator, Point)>,
    /// Local tips of unforked logs in which the remote is ahead. It holds them unless the log is forked.
    pub(super) presumed: Vec<Point>,
    /// Whether a locator cannot be a descendant of what this replica holds of its log.
    pub(super) has_fork: bool,
}

impl Comparison {
    pub(super) fn new(
        history: &dyn History,
        state: &RepositoryState,
        locators: &[Locator],
    ) -> Result<Self, StorageError> {
        let mut comparison = Self::default();
        for locator in locators {
            if let Some((point, _)) = state.locate(history, locator)? {
                comparison.proven.push((*locator, point));
                continue;
            }
            let mut branches = state.iter_log_branches(&locator.log);
            match (branches.next(), branches.next()) {
                (None, _) => {}
                (Some((index, branch)), None) if branch.tip.sequence < locator.sequence => {
                    comparison.presumed.push(Point {
                        branch: index,
                        sequence: branch.tip.sequence,
                    });
                }
                _ => comparison.has_fork = true,
            }
        }
        Ok(comparison)
    }

    /// Adds what is proven to `coverage`, and what is presumed unless `is_proof_required`.
    pub(super) fn extend_coverage(
        &self,
        state: &RepositoryState,
        is_proof_required: bool,
        coverage: &mut Coverage,
    ) {
        let presumed = if is_proof_required {
            &[]
        } else {
            self.presumed.as_slice()
        };
        for point in self.proven.iter().map(|(_, point)| point).chain(presumed) {
            coverage.insert(state, *point);
        }
    }
}

/// Returns ancestors of the tip of `branch` at exponentially growing distances. After a fork, the
/// nearest one that the remote holds bounds what must be sent again.
pub(super) fn list_samples(
    history: &dyn History,
    state: &RepositoryState,
    branch: BranchIndex,
) -> Result<Vec<Locator>, StorageError> {
    let tip = state.get_branch(branch).tip;
    let lineage: Vec<_> = state
        .iter_lineage(Point {
            branch,
            sequence: tip.sequence,
        })
        .collect();
    let mut samples = Vec::new();
    let mut distance = 1;
    while let Some(sequence) = tip.sequence.checked_sub(distance) {
        let branch = lineage
            .iter()
            .rfind(|point| point.sequence >= sequence)
            .map_or(branch, |point| point.branch);
        let (id, _) = state.read_operation(history, Point { branch, sequence })?;
        samples.push(Locator {
            log: tip.log,
            sequence,
            id,
        });
        distance *= SAMPLE_DISTANCE_FACTOR;
    }
    Ok(samples)
}

/// Queues `locators` as at least one page of `Tips`.
pub(super) fn send_tips(
    locators: &[Locator],
    encoder: &mut SegmentEncoder,
    channel: Channel,
    outbox: &mut Outbox,
) {
    let page_count = locators.len().div_ceil(TIP_PAGE_COUNT).max(1);
    let mut pages = locators.chunks(TIP_PAGE_COUNT);
    for page_number in 1..=page_count {
        let locators = encode_locators(pages.next().unwrap_or_default(), encoder);
        outbox.push(
            channel,
            &Message::Tips {
                locators,
                is_last: page_number == page_count,
            },
        );
    }
}

pub(super) fn encode_locators(locators: &[Locator], encoder: &mut SegmentEncoder) -> Bytes {
    let mut buffer = Vec::new();
    for locator in locators {
        encoder.write_locator(locator, &mut buffer);
    }
    buffer.into()
}

/// Appends one page to `locators`. A page that is not the last must be full.
pub(super) fn decode_locators(
    page: Bytes,
    is_last: bool,
    decoder: &mut SegmentDecoder,
    locators: &mut Vec<Locator>,
) -> Result<(), SessionError> {
    let mut reader = Reader::new(page);
    let mut count = 0;
    while !reader.is_empty() {
        count += 1;
        SessionError::check_limit("tip count of a page", count, TIP_PAGE_COUNT)?;
        locators.push(decoder.read_locator(&mut reader)?);
    }
    if !is_last && count < TIP_PAGE_COUNT {
        return Err(SessionError::UnexpectedMessage("short Tips"));
    }
    SessionError::check_limit("tip count", locators.len(), MAX_TIP_COUNT)
}
