//! The messages of the blocks lane. Both ends may send each of them. A message is a kind and its fields,
//! and the lane supplies its length. A decoder ignores what follows the fields.

use bytes::Bytes;
use gannet_core::{
    BlockId, RepositoryId, RepositoryPrefix, TransferClass,
    block::{MAX_BLOCK_BYTES, MAX_TREE_BYTES},
    codec::{DecodeError, Reader, Writer},
    transfer::{Completions, LossTag, RootCursor, RootPrefix, StoreRevision},
};

use super::limits::{MAX_COMPLETIONS, MAX_MESSAGE_ENTRIES, MAX_PIECE_BYTES, MAX_STREAM_BYTES};
use crate::kind::OPTIONAL;

/// The kinds that travel in the session lane.
const STREAM_KINDS: std::ops::RangeInclusive<u8> = 15..=17;
const CHAIN_QUERY_KIND: u64 = OPTIONAL;
const CHAIN_KIND: u64 = OPTIONAL | 1;
const PAUSE_KIND: u64 = OPTIONAL | 2;
const ARRIVAL_KIND: u64 = OPTIONAL | 3;
const BARRIER_KIND: u64 = OPTIONAL | 8;
const RECLASSIFY_KIND: u64 = OPTIONAL | 9;
const WATCH_KIND: u64 = OPTIONAL | 10;
const COMPLETIONS_KIND: u64 = OPTIONAL | 11;
const SHORT_OFFER_KIND: u64 = 24;
const SHORT_RECEIPT_KIND: u64 = 25;

/// A message of the blocks lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// Asks whether the acknowledgements that the sender has stored still stand.
    Check {
        cursor: RootCursor,
        loss_cursor: u64,
    },
    /// Answers `Check` with the repositories whose acknowledgements expire (`None`: all) and, if the
    /// stored values must change, their replacements.
    Checked {
        tags: Option<Vec<LossTag>>,
        update: Option<(StoreRevision, u64)>,
    },
    /// The sender has just lost a root of `repository`.
    Invalidate { repository: RepositoryId },
    /// The sender is a mirror and wants offers.
    Subscribe,
    /// Asks which of these roots or blocks the receiver holds. Queries are numbered from 0.
    Query {
        repository: RepositoryId,
        ids: Vec<BlockId>,
    },
    /// Answers a query. `revision` is present if a root is complete, which acknowledges it.
    Holdings {
        query_number: u64,
        revision: Option<StoreRevision>,
        holdings: Vec<Holding>,
        /// A cursor from before the ids were looked up, if enough are absent for a watch.
        absence_cursor: Option<RootCursor>,
    },
    /// Asks for `Completions`. As after a `Query`, the next change is reported.
    Watch {
        repository: RepositoryId,
        cursor: RootCursor,
    },
    /// Answers `Watch` with the roots that became complete after its cursor, unless the sender cannot tell.
    Completions {
        repository: RepositoryId,
        completions: Option<Completions>,
    },
    /// An earlier answer about `repository` may be out of date.
    Changed { repository: RepositoryId },
    /// The sender holds these roots, with their sizes, completely.
    Offer {
        repository: RepositoryId,
        roots: Vec<(BlockId, u64)>,
        /// Absent from a relay and from release 0.4.0.
        class: Option<TransferClass>,
    },
    /// Moves offered roots to `class`. Without one it withdraws their offers, which are still answered.
    Reclassify {
        repository: RepositoryId,
        roots: Vec<BlockId>,
        class: Option<TransferClass>,
    },
    /// Answers offers. `revision` is present if `offer_result` is [`OfferResult::Held`].
    Receipt {
        repository: RepositoryId,
        offer_result: OfferResult,
        revision: Option<StoreRevision>,
        roots: Vec<BlockId>,
    },
    /// Names roots that the sender holds and expects the receiver to hold. It transfers nothing.
    ShortOffer {
        number: u64,
        repository: RepositoryId,
        prefixes: Vec<RootPrefix>,
    },
    /// Answers the `ShortOffer` with `number`. `digest` identifies the complete roots that have the marked prefixes.
    ShortReceipt {
        number: u64,
        revision: StoreRevision,
        digest: [u8; 32],
        is_held: Vec<bool>,
    },
    /// Asks for blocks, each from an offset. Entries are numbered from 0 and answered in order.
    Request {
        repository: RepositoryId,
        piece_bytes: usize,
        blocks: Vec<(BlockId, usize)>,
    },
    /// Of the roots offered to the sender, these further bytes have arrived, or need not be sent. Only estimates use it.
    Arrival {
        arrived_bytes: u64,
        skipped_bytes: u64,
    },
    /// Withdraws request entries. Each is still answered, usually with `Absent`.
    Cancel { request_numbers: Vec<u64> },
    /// The next bytes of the oldest unanswered request entry, which ends at `block_bytes`.
    Data { block_bytes: usize, piece: Bytes },
    /// Ends the oldest unanswered request entry without its remaining bytes.
    Absent,
    /// Precedes operations of the repository with this prefix, and promises a `Stream` after them.
    Announce(RepositoryPrefix),
    /// As `Announce`, in the blocks lane: the next `Holdings` may report roots that a stream up to the promised one brings.
    Barrier(RepositoryPrefix),
    /// Starts a stream.
    Stream(StreamHeader),
    /// The next bytes of the stream's payload.
    StreamData { piece: Bytes },
    /// Answers the next `version_count` offered versions. They are held if there is a `revision`.
    StreamReceipt {
        version_count: usize,
        revision: Option<StoreRevision>,
    },
    /// Asks for `Chain`.
    ChainQuery {
        repository: RepositoryId,
        root: BlockId,
    },
    /// Lists delta bases below `root` with their block lengths, nearest first.
    Chain {
        repository: RepositoryId,
        root: BlockId,
        bases: Vec<(BlockId, u64)>,
    },
    /// Asks the receiver to hold back its answers to requests, or to continue.
    Pause { is_paused: bool },
    /// A message of this kind, which this build does not implement.
    Unknown(u64),
}

/// Describes the small blocks that follow operations. The sender holds all their roots completely.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamHeader {
    /// The repository.
    pub repository: RepositoryId,
    /// The `Announce` and `Barrier` messages that it answers. It is 0 for roots that became complete later.
    pub announcement_count: u64,
    /// Whether each version gets a `StreamReceipt`, and each root of `listed` a `Receipt`.
    pub is_offer: bool,
    /// The bytes of the `StreamData` messages that follow.
    pub payload_bytes: usize,
    /// Acknowledges the roots of the versions.
    pub revision: Option<StoreRevision>,
    /// The current roots that need requests, each with the bytes that the receiver probably lacks.
    pub listed: Vec<(BlockId, u64)>,
    /// The class of each of `listed`. It is empty from a relay and from release 0.4.0.
    pub classes: Vec<TransferClass>,
}

/// What a replica holds under one id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// Nothing, or the asker has no access.
    Absent,
    /// The block, but perhaps not its descendants.
    Present,
    /// A complete root, durably.
    Complete,
}

/// The answer to an offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OfferResult {
    /// Every block of the root is durable.
    Held,
    /// The device does not want the root.
    Declined,
    /// The session has not granted the repository. `Changed` follows if it does.
    NotGranted,
    /// The receiver is busy, or the sender did not deliver a block.
    Deferred,
    /// The sender is banned as a source.
    Banned,
    /// A block quota is reached.
    QuotaExceeded,
    /// The receiver's storage failed or is full.
    StorageFailed,
    /// The receiver lacks and wants a root that was offered with [`RELEASED_TREE_BYTES`].
    ///
    /// [`RELEASED_TREE_BYTES`]: gannet_core::transfer::RELEASED_TREE_BYTES
    Needed,
    /// The receiver has the preview of a root that was offered in class 3, and has fetched no more of it.
    Previewed,
}

impl std::fmt::Display for OfferResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Held => "the remote holds the content",
            Self::Declined => "the remote does not want the content",
            Self::NotGranted => "the remote does not accept content from this device",
            Self::Deferred => "the remote is busy or did not receive every block",
            Self::Banned => "the remote has banned this device for a corrupt block",
            Self::QuotaExceeded => "the remote's block quota is reached",
            Self::StorageFailed => "the remote's block storage is full or has failed",
            Self::Needed => "the remote needs content whose blocks this device has dropped",
            Self::Previewed => "the remote has only the preview",
        })
    }
}

const HOLDINGS: [Holding; 3] = [Holding::Absent, Holding::Present, Holding::Complete];
const VERDICTS: [OfferResult; 9] = [
    OfferResult::Held,
    OfferResult::Declined,
    OfferResult::NotGranted,
    OfferResult::Deferred,
    OfferResult::Banned,
    OfferResult::QuotaExceeded,
    OfferResult::StorageFailed,
    OfferResult::Needed,
    OfferResult::Previewed,
];

impl Message {
    /// Returns whether the encoded `message` travels in the session lane.
    pub fn is_part_of_stream(message: &[u8]) -> bool {
        (message.first()).is_some_and(|kind| STREAM_KINDS.contains(kind))
    }

    /// Returns whether the message has block bytes, or must stay in order with those that do.
    pub fn is_content(&self) -> bool {
        matches!(
            self,
            Self::Offer { .. }
                | Self::Reclassify { .. }
                | Self::Data { .. }
                | Self::Absent
                | Self::Stream(_)
                | Self::StreamData { .. }
        )
    }

    /// Returns the message's encoding.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        let write_id = |output: &mut Vec<u8>, id: &BlockId| output.write_raw(&id.0);
        match self {
            Self::Check {
                cursor,
                loss_cursor,
            } => {
                output.write_u8(0);
                write_cursor(&mut output, cursor);
                output.write_varint(*loss_cursor);
            }
            Self::Checked { tags, update } => {
                output.write_u8(1);
                output.write_option(tags.as_ref(), |output, tags| {
                    output.write_list(tags, |output, tag| output.write_raw(tag));
                });
                output.write_option(update.as_ref(), |output, (revision, loss_cursor)| {
                    write_revision(output, revision);
                    output.write_varint(*loss_cursor);
                });
            }
            Self::Invalidate { repository } => write_head(&mut output, 2, repository),
            Self::Subscribe => output.write_u8(3),
            Self::Query { repository, ids } => {
                write_head(&mut output, 4, repository);
                output.write_list(ids, write_id);
            }
            Self::Holdings {
                query_number,
                revision,
                holdings,
                absence_cursor,
            } => {
                output.write_u8(5);
                output.write_varint(*query_number);
                output.write_option(revision.as_ref(), write_revision);
                output.write_list(holdings, |output, holding| output.write_u8(*holding as u8));
                absence_cursor.inspect(|cursor| write_cursor(&mut output, cursor));
            }
            Self::Watch { repository, cursor } => {
                write_head(&mut output, WATCH_KIND, repository);
                write_cursor(&mut output, cursor);
            }
            Self::Completions {
                repository,
                completions,
            } => {
                write_head(&mut output, COMPLETIONS_KIND, repository);
                output.write_option(completions.as_ref(), |output, (prefixes, cursor)| {
                    output.write_list(prefixes, |output, prefix| output.write_raw(prefix));
                    write_cursor(output, cursor);
                });
            }
            Self::Changed { repository } => write_head(&mut output, 6, repository),
            Self::Offer {
                repository,
                roots,
                class,
            } => {
                write_head(&mut output, 7, repository);
                output.write_list(roots, write_sized_id);
                output.extend(class.map(encode_class));
            }
            Self::Reclassify {
                repository,
                roots,
                class,
            } => {
                write_head(&mut output, RECLASSIFY_KIND, repository);
                output.write_list(roots, write_id);
                output.write_option(class.as_ref(), |output, class| {
                    output.write_u8(encode_class(*class))
                });
            }
            Self::Receipt {
                repository,
                offer_result,
                revision,
                roots,
            } => {
                write_head(&mut output, 8, repository);
                output.write_u8(*offer_result as u8);
                output.write_option(revision.as_ref(), write_revision);
                output.write_list(roots, write_id);
            }
            Self::ShortOffer {
                number,
                repository,
                prefixes,
            } => {
                write_head(&mut output, SHORT_OFFER_KIND, repository);
                output.write_varint(*number);
                output.write_list(prefixes, |output, prefix| output.write_raw(prefix));
            }
            Self::ShortReceipt {
                number,
                revision,
                digest,
                is_held,
            } => {
                output.write_varint(SHORT_RECEIPT_KIND);
                output.write_varint(*number);
                write_revision(&mut output, revision);
                output.write_raw(digest);
                output.write_list(is_held, |output, flag| output.write_u8((*flag).into()));
            }
            Self::Request {
                repository,
                piece_bytes,
                blocks,
            } => {
                write_head(&mut output, 9, repository);
                output.write_varint(*piece_bytes as u64);
                output.write_list(blocks, |output, (id, offset)| {
                    write_id(output, id);
                    output.write_varint(*offset as u64);
                });
            }
            Self::Arrival {
                arrived_bytes,
                skipped_bytes,
            } => {
                output.write_varint(ARRIVAL_KIND);
                output.write_varint(*arrived_bytes);
                output.write_varint(*skipped_bytes);
            }
            Self::Cancel { request_numbers } => {
                output.write_u8(10);
                output.write_list(request_numbers, |output, number| {
                    output.write_varint(*number)
                });
            }
            Self::Data { block_bytes, piece } => {
                output.reserve_exact(4 + piece.len());
                output.write_u8(11);
                output.write_varint(*block_bytes as u64);
                output.write_raw(piece);
            }
            Self::Absent => output.write_u8(12),
            Self::Announce(prefix) => {
                output.write_u8(15);
                output.write_raw(prefix);
            }
            Self::Barrier(prefix) => {
                output.write_varint(BARRIER_KIND);
                output.write_raw(prefix);
            }
            Self::Stream(header) => {
                write_head(&mut output, 16, &header.repository);
                output.write_varint(header.announcement_count);
                output.write_u8(header.is_offer.into());
                output.write_varint(header.payload_bytes as u64);
                output.write_option(header.revision.as_ref(), write_revision);
                output.write_list(&header.listed, write_sized_id);
                output.extend(header.classes.iter().copied().map(encode_class));
            }
            Self::StreamData { piece } => {
                output.write_u8(17);
                output.write_raw(piece);
            }
            Self::StreamReceipt {
                version_count,
                revision,
            } => {
                output.write_u8(18);
                output.write_varint(*version_count as u64);
                output.write_option(revision.as_ref(), write_revision);
            }
            Self::ChainQuery { repository, root } => {
                write_head(&mut output, CHAIN_QUERY_KIND, repository);
                write_id(&mut output, root);
            }
            Self::Chain {
                repository,
                root,
                bases,
            } => {
                write_head(&mut output, CHAIN_KIND, repository);
                write_id(&mut output, root);
                output.write_list(bases, write_sized_id);
            }
            Self::Pause { is_paused } => {
                output.write_varint(PAUSE_KIND);
                output.write_u8((*is_paused).into());
            }
            Self::Unknown(kind) => output.write_varint(*kind),
        }
        output.into()
    }

    /// Decodes one whole message.
    pub fn decode(input: Bytes) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(input);
        Ok(match reader.read_varint()? {
            0 => Self::Check {
                cursor: read_cursor(reader)?,
                loss_cursor: reader.read_sequence()?,
            },
            1 => Self::Checked {
                tags: reader.read_option("loss tags", |reader| {
                    reader.read_list("loss tag count", MAX_MESSAGE_ENTRIES, Reader::read_array)
                })?,
                update: reader.read_option("revision update", |reader| {
                    Ok((read_revision(reader)?, reader.read_sequence()?))
                })?,
            },
            2 => Self::Invalidate {
                repository: read_repository(reader)?,
            },
            3 => Self::Subscribe,
            4 => Self::Query {
                repository: read_repository(reader)?,
                ids: read_entries(reader, read_id)?,
            },
            5 => Self::Holdings {
                query_number: reader.read_varint()?,
                revision: reader.read_option("revision", read_revision)?,
                holdings: read_entries(reader, |reader| {
                    read_variant(reader, "holding", &HOLDINGS)
                })?,
                absence_cursor: read_cursor(reader).ok(),
            },
            WATCH_KIND => Self::Watch {
                repository: read_repository(reader)?,
                cursor: read_cursor(reader)?,
            },
            COMPLETIONS_KIND => Self::Completions {
                repository: read_repository(reader)?,
                completions: reader.read_option("completions", |reader| {
                    Ok((
                        reader.read_list("prefix count", MAX_COMPLETIONS, Reader::read_array)?,
                        read_cursor(reader)?,
                    ))
                })?,
            },
            6 => Self::Changed {
                repository: read_repository(reader)?,
            },
            7 => Self::Offer {
                repository: read_repository(reader)?,
                roots: read_entries(reader, read_sized_id)?,
                class: read_trailing_classes(reader, 1)?.pop(),
            },
            RECLASSIFY_KIND => Self::Reclassify {
                repository: read_repository(reader)?,
                roots: read_entries(reader, read_id)?,
                class: reader.read_option("class", read_class)?,
            },
            8 => Self::Receipt {
                repository: read_repository(reader)?,
                offer_result: read_offer_result(reader)?,
                revision: reader.read_option("revision", read_revision)?,
                roots: read_entries(reader, read_id)?,
            },
            SHORT_OFFER_KIND => Self::ShortOffer {
                repository: read_repository(reader)?,
                number: reader.read_varint()?,
                prefixes: read_entries(reader, Reader::read_array)?,
            },
            SHORT_RECEIPT_KIND => Self::ShortReceipt {
                number: reader.read_varint()?,
                revision: read_revision(reader)?,
                digest: reader.read_array()?,
                is_held: read_entries(reader, |reader| reader.read_bool("held flag"))?,
            },
            9 => Self::Request {
                repository: read_repository(reader)?,
                piece_bytes: read_length(reader, "piece length", MAX_PIECE_BYTES)?,
                blocks: read_entries(reader, |reader| {
                    Ok((
                        read_id(reader)?,
                        read_length(reader, "offset", MAX_BLOCK_BYTES)?,
                    ))
                })?,
            },
            ARRIVAL_KIND => Self::Arrival {
                arrived_bytes: reader.read_varint()?,
                skipped_bytes: reader.read_varint()?,
            },
            10 => Self::Cancel {
                request_numbers: read_entries(reader, Reader::read_varint)?,
            },
            11 => Self::Data {
                block_bytes: read_length(reader, "block length", MAX_BLOCK_BYTES)?,
                piece: reader.read_raw(reader.len())?,
            },
            12 => Self::Absent,
            15 => Self::Announce(reader.read_array()?),
            BARRIER_KIND => Self::Barrier(reader.read_array()?),
            16 => Self::Stream(read_stream_header(reader)?),
            17 => Self::StreamData {
                piece: reader.read_raw(reader.len().max(1))?,
            },
            18 => Self::StreamReceipt {
                version_count: read_length(reader, "version count", u32::MAX as usize)?,
                revision: reader.read_option("revision", read_revision)?,
            },
            CHAIN_QUERY_KIND => Self::ChainQuery {
                repository: read_repository(reader)?,
                root: read_id(reader)?,
            },
            CHAIN_KIND => Self::Chain {
                repository: read_repository(reader)?,
                root: read_id(reader)?,
                bases: reader.read_list("chain length", u8::MAX.into(), read_sized_id)?,
            },
            PAUSE_KIND => Self::Pause {
                is_paused: reader.read_bool("pause flag")?,
            },
            kind => Self::Unknown(kind),
        })
    }
}

/// Returns the digest of a [`Message::ShortReceipt`] that acknowledges `ids`.
pub fn compute_root_digest(ids: &[BlockId]) -> [u8; 32] {
    let input = Vec::from_iter(ids.iter().flat_map(|id| id.0));
    blake3::derive_key("gannet 2 short receipt", &input)
}

fn write_head(output: &mut Vec<u8>, kind: u64, repository: &RepositoryId) {
    output.write_varint(kind);
    output.write_raw(&repository.0);
}

fn read_stream_header(reader: &mut Reader) -> Result<StreamHeader, DecodeError> {
    let mut header = StreamHeader {
        repository: read_repository(reader)?,
        announcement_count: reader.read_varint()?,
        is_offer: reader.read_bool("offer flag")?,
        payload_bytes: read_length(reader, "stream length", MAX_STREAM_BYTES)?,
        revision: reader.read_option("revision", read_revision)?,
        listed: reader.read_list("entry count", MAX_MESSAGE_ENTRIES, read_sized_id)?,
        classes: Vec::new(),
    };
    header.classes = read_trailing_classes(reader, header.listed.len())?;
    Ok(header)
}

/// Returns the number of `class`, or 6 for a superseded version.
fn encode_class(class: TransferClass) -> u8 {
    class.get_number() + u8::from(class == TransferClass::Superseded)
}

/// Reads a class. An unknown one is the default.
fn read_class(reader: &mut Reader) -> Result<TransferClass, DecodeError> {
    let [code] = reader.read_array()?;
    let known = (TransferClass::ALL.into_iter()).find(|class| encode_class(*class) == code);
    Ok(known.unwrap_or_default())
}

/// Reads `count` classes, or none if the message ends before the last.
fn read_trailing_classes(
    reader: &mut Reader,
    count: usize,
) -> Result<Vec<TransferClass>, DecodeError> {
    let count = if reader.len() < count { 0 } else { count };
    (0..count).map(|_| read_class(reader)).collect()
}

fn write_sized_id(output: &mut Vec<u8>, (id, bytes): &(BlockId, u64)) {
    output.write_raw(&id.0);
    output.write_varint(*bytes);
}

fn read_sized_id(reader: &mut Reader) -> Result<(BlockId, u64), DecodeError> {
    Ok((
        read_id(reader)?,
        reader.read_bounded("root size", MAX_TREE_BYTES)?,
    ))
}

fn write_revision(output: &mut Vec<u8>, revision: &StoreRevision) {
    output.write_raw(&revision.incarnation.to_le_bytes());
    write_cursor(output, &revision.cursor);
}

fn read_revision(reader: &mut Reader) -> Result<StoreRevision, DecodeError> {
    Ok(StoreRevision {
        incarnation: u64::from_le_bytes(reader.read_array()?),
        cursor: read_cursor(reader)?,
    })
}

fn write_cursor(output: &mut Vec<u8>, cursor: &RootCursor) {
    output.write_varint(cursor.sequence);
    output.write_raw(&cursor.digest.to_le_bytes());
}

fn read_cursor(reader: &mut Reader) -> Result<RootCursor, DecodeError> {
    Ok(RootCursor {
        sequence: reader.read_sequence()?,
        digest: u64::from_le_bytes(reader.read_array()?),
    })
}

fn read_repository(reader: &mut Reader) -> Result<RepositoryId, DecodeError> {
    reader.read_array().map(RepositoryId)
}

fn read_id(reader: &mut Reader) -> Result<BlockId, DecodeError> {
    reader.read_array().map(BlockId)
}

fn read_length(
    reader: &mut Reader,
    field: &'static str,
    limit: usize,
) -> Result<usize, DecodeError> {
    Ok(reader.read_bounded(field, limit as u64)? as usize)
}

fn read_variant<T: Copy>(
    reader: &mut Reader,
    field: &'static str,
    variants: &[T],
) -> Result<T, DecodeError> {
    Ok(variants[read_length(reader, field, variants.len() - 1)?])
}

/// Reads an offer result. An unknown one is a refusal, after which the root is offered again.
fn read_offer_result(reader: &mut Reader) -> Result<OfferResult, DecodeError> {
    let code = reader.read_varint()?;
    let known = VERDICTS
        .into_iter()
        .find(|offer_result| *offer_result as u64 == code);
    Ok(known.unwrap_or(OfferResult::Deferred))
}

/// Reads a list that must not be empty, so that counting entries also bounds the messages.
fn read_entries<T>(
    reader: &mut Reader,
    read_entry: impl FnMut(&mut Reader) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    let field = "entry count";
    match reader.read_list(field, MAX_MESSAGE_ENTRIES, read_entry)? {
        entries if entries.is_empty() => Err(DecodeError::InvalidValue { field, value: 0 }),
        entries => Ok(entries),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_and_oversized_lists_are_rejected() {
        for count in [0, MAX_MESSAGE_ENTRIES + 1] {
            let message = Message::Cancel {
                request_numbers: vec![0; count],
            };
            assert!(Message::decode(message.encode()).is_err());
        }
    }
}
