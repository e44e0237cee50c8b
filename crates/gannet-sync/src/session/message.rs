//! The messages of a session and their encoding. A frame is a sequence of whole messages, each a
//! channel, a kind and a body with its length. A decoder ignores what follows the fields of a body.

use bytes::Bytes;
use gannet_core::{
    Cursor, Encoded, Locator, MAX_ENCODED_SEGMENT_BYTES, PeerKey, RepositoryId, RepositoryPrefix,
    Ticket,
    codec::{DecodeError, Reader, Writer},
};

use super::{
    BucketDigests, Differences, Follow, MAX_FRAME_BYTES, RemoteState, SessionError, Update,
};
use crate::{
    blocks::{StreamBudget, limits::MAX_STREAM_BYTES},
    kind::{OPTIONAL, require_optional},
};

const BLOCKS_KIND: u64 = OPTIONAL | 1;
const SUBSCRIBE_KIND: u64 = OPTIONAL | 3;
const UPDATE_KIND: u64 = OPTIONAL | 2;
/// The unit in which `Open` states a stream budget.
const BUDGET_UNIT_BYTES: usize = 1024;
const FOLLOW_KIND: u64 = OPTIONAL | 16;
const MISSING_KIND: u64 = OPTIONAL | 17;
const STATE_KIND: u64 = OPTIONAL | 18;
const PENDING_KIND: u64 = OPTIONAL | 23;
const TRUNCATE_KIND: u64 = OPTIONAL | 24;
const REMAINING_KIND: u64 = OPTIONAL | 25;
/// The most repositories in `Remaining`, which then still fits a frame that has other messages.
pub(super) const MAX_REMAINING_COUNT: usize = 24_000;
pub(super) const MAX_NOTICES_PER_MESSAGE: usize = 256;

/// The most segments in a proof of membership.
pub(super) const MAX_GRANT_CHAIN_LENGTH: usize = 32;

/// The most revocations that an `Open` states.
pub(super) const MAX_STATED_REVOCATIONS: usize = 256;

/// Identifies an exchange. The initiator numbers them upward from 1; 0 is the connection itself.
pub type Channel = u64;

/// One message. Payloads that depend on an exchange's dictionary stay encoded here, so that a message
/// for a closed channel can be skipped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// Initiator: starts an exchange.
    Open(Box<Open>),
    /// Either side: one page of its tips.
    Tips { locators: Bytes, is_last: bool },
    /// Either side: one segment.
    Segment(Bytes),
    /// Initiator: one segment whose predecessors the responder may lack. It is stored once they are.
    Stage(Bytes),
    /// Initiator: the staged segments up to `index` follow here in the push.
    Release { index: u64 },
    /// Initiator: the push is complete.
    End,
    /// Initiator: asks for an `Ack`, to learn what others have pushed of the logs that it stated.
    Poll,
    /// Initiator: abandons the exchange.
    Cancel,
    /// Responder: a batch is durable. Lists its tips that changed, among the logs that the initiator stated.
    Ack { locators: Bytes },
    /// Responder: it durably holds every tip that the initiator stated.
    Pushed,
    /// Responder: completes the exchange. `cursor` is absent if it equals that of `Open`.
    Done {
        cursor: Option<Cursor>,
        digest: [u8; 12],
        ticket: Option<Ticket>,
    },
    /// Responder: it does not have the cursor. Ends the exchange.
    Reset,
    /// Responder: a log is forked or a predecessor is missing. Ends the exchange.
    Fork,
    /// Responder: declines. Ends the exchange.
    Refused(Refusal),
    /// Initiator: asks for `Changed` notices for the repositories of this connection, or for all.
    Watch { is_all: bool },
    /// Responder: the repository has operations after the last `Done`.
    Changed(RepositoryId),
    /// Responder: replaces `Done` if it has more than the pull limit of `Open` to send, or declines `Follow`.
    Truncated,
    /// Either side: a message of a block stream, on channel 0.
    Blocks(Bytes),
    /// Initiator: asks for `Update` messages after the `Done` of this exchange.
    Subscribe,
    /// Responder: replaces `Changed` for a small change, after `Subscribe`.
    Update(Update),
    /// Initiator: asks which of the summarized repositories need an exchange.
    Summary(BucketDigests),
    /// Responder: answers `Summary`.
    Differences(Differences),
    /// Initiator: asks, once, which repositories grant its key.
    ListGrants,
    /// Responder: answers `ListGrants`, in as many messages as that takes.
    Grants {
        notices: Vec<GrantNotice>,
        is_last: bool,
    },
    /// Initiator: starts an exchange whose operations another device moves.
    Follow(Box<Follow>),
    /// Responder: it has gained operations that `Follow` stated, and lacks `count` more.
    Missing { count: u64 },
    /// Responder: it durably holds what `Follow` stated. Ends the exchange.
    State(Box<RemoteState>),
    /// Responder: segments with bodies of about `byte_count` bytes follow. It serves only time estimates.
    Pending { byte_count: u64 },
    /// Initiator: sets the pull limit to 0, so that its next exchange can start.
    Truncate,
    /// Initiator, a full mirror: it has compared all its repositories but these.
    Remaining(Vec<RepositoryPrefix>),
    /// A message of this kind, which this build does not implement.
    Unknown(u64),
}

/// A responder's claim that a repository grants the initiator's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GrantNotice {
    /// The repository.
    pub repository: RepositoryId,
    /// The device that added or invited the initiator.
    pub sponsor: PeerKey,
}

/// The parameters of an exchange.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Open {
    /// The repository.
    pub name: RepositoryName,
    /// Whether `Tips` and `End` follow. Without them the initiator has nothing to push.
    pub has_tips: bool,
    /// Whether both sides skip only what is proven held.
    pub is_proof_required: bool,
    /// Whether the initiator pushes nothing, whatever the responder lacks.
    pub is_pull_only: bool,
    /// Whether a revoked initiator pushes its own logs and is served nothing.
    pub is_own_logs_only: bool,
    /// Permits re-creating the repository.
    pub ticket: Option<Ticket>,
    /// Encoded segments with their signers, which lead from a known member's grant to the initiator's.
    pub grant_chain: Vec<(PeerKey, Bytes)>,
    /// The blocks that the responder may send without a request. The wire has it in whole KiB.
    pub stream_budget: StreamBudget,
    /// The most bytes of operation bodies that the responder may send.
    pub pull_limit_bytes: Option<usize>,
    /// Revocations in the push. If the responder lacks one, its quota does not apply.
    pub revocations: Vec<Locator>,
}

/// How `Open` names a repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepositoryName {
    /// In full, with the zero cursor.
    Id(RepositoryId),
    /// By a prefix, which the cursor confirms.
    Prefix(RepositoryPrefix, Cursor),
}

impl RepositoryName {
    /// Returns the leading bytes of the id.
    pub fn get_prefix(&self) -> RepositoryPrefix {
        match self {
            Self::Id(repository) => repository.get_prefix(),
            Self::Prefix(prefix, _) => *prefix,
        }
    }
}

/// Why a responder declines an exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It lacks the repository, and the initiator cannot create it.
    #[error("the remote does not have this repository")]
    UnknownRepository = 0,
    /// No grant that it knows names the initiator.
    #[error("the remote does not know this device as a member")]
    NotMember = 1,
    /// The initiator's grants are revoked.
    #[error("the remote reports that this device was removed from the repository")]
    Revoked = 2,
    /// A pushed segment was not admitted.
    #[error("the remote rejected a pushed segment as invalid")]
    InvalidSegment = 3,
    /// Its storage failed or is full.
    #[error("the remote's storage failed or is full")]
    Unavailable = 4,
    /// It stores no more operations of the repository. It has sent those that it holds.
    #[error("the remote's quota for this repository is reached")]
    QuotaExceeded = 5,
    /// A mirror is refilling it. What it acknowledged and sent is valid, but may not be everything.
    #[error("the relay is catching up from its mirror, and may still lack operations")]
    CatchingUp = 6,
    /// It gave a reason that this build does not know.
    #[error("the remote refused for a reason that only a newer Gannet can explain")]
    Other = 127,
}

impl Message {
    /// Appends the message for `channel` to a frame.
    pub fn encode(&self, channel: Channel, frame: &mut Vec<u8>) {
        let mut fields = Vec::new();
        let (kind, payload) = self.encode_body(&mut fields);
        frame.write_varint(channel);
        frame.write_varint(kind);
        frame.write_bytes(payload.map_or(&fields[..], |payload| &payload[..]));
    }

    /// Returns the message's kind, and its body if that is already encoded. Otherwise appends the body to `fields`.
    fn encode_body(&self, fields: &mut Vec<u8>) -> (u64, Option<&Bytes>) {
        let kind = match self {
            Self::Open(open) => {
                open.encode(fields);
                0
            }
            Self::Tips { locators, is_last } => return (1 + u64::from(*is_last), Some(locators)),
            Self::Segment(segment) => return (3, Some(segment)),
            Self::End => 4,
            Self::Cancel => 5,
            Self::Ack { locators } => return (6, Some(locators)),
            Self::Pushed => 7,
            Self::Done {
                cursor,
                digest,
                ticket,
            } => {
                fields.write_varint(pack_flags([cursor.is_some(), ticket.is_some()]));
                cursor.inspect(|cursor| cursor.write(fields));
                fields.write_raw(digest);
                ticket.inspect(|ticket| fields.write_raw(ticket));
                8
            }
            Self::Reset => 9,
            Self::Fork => 10,
            Self::Refused(refusal) => {
                fields.write_varint(*refusal as u64);
                11
            }
            Self::Stage(segment) => return (12, Some(segment)),
            Self::Release { index } => {
                fields.write_varint(*index);
                13
            }
            Self::Changed(repository) => {
                fields.write_raw(&repository.0);
                14
            }
            Self::Poll => 15,
            Self::Watch { is_all } => {
                fields.write_u8((*is_all).into());
                16
            }
            Self::Truncated => 17,
            Self::Summary(digests) => {
                digests.write(fields);
                18
            }
            Self::Differences(differences) => {
                differences.write(fields);
                19
            }
            Self::ListGrants => 24,
            Self::Grants { notices, is_last } => {
                fields.write_u8((*is_last).into());
                fields.write_list(notices, |fields, notice| {
                    fields.write_raw([notice.repository.0, notice.sponsor.0].as_flattened())
                });
                25
            }
            Self::Blocks(message) => return (BLOCKS_KIND, Some(message)),
            Self::Subscribe => SUBSCRIBE_KIND,
            Self::Truncate => TRUNCATE_KIND,
            Self::Update(update) => {
                update.write(fields);
                UPDATE_KIND
            }
            Self::Follow(follow) => {
                follow.write(fields);
                FOLLOW_KIND
            }
            Self::Missing { count } => {
                fields.write_varint(*count);
                MISSING_KIND
            }
            Self::State(state) => {
                state.write(fields);
                STATE_KIND
            }
            Self::Pending { byte_count } => {
                fields.write_varint(*byte_count);
                PENDING_KIND
            }
            Self::Remaining(prefixes) => {
                fields.write_list(prefixes, |fields, prefix| fields.write_raw(prefix));
                REMAINING_KIND
            }
            Self::Unknown(kind) => *kind,
        };
        (kind, None)
    }

    /// Decodes the messages of a frame one by one, without those of an unknown optional kind. Stop at
    /// the first error.
    pub fn decode_frame(
        frame: Bytes,
    ) -> impl Iterator<Item = Result<(Channel, Self), SessionError>> {
        let mut reader = Reader::new(frame);
        std::iter::from_fn(move || {
            (!reader.is_empty()).then(|| {
                SessionError::check_limit("frame size", reader.len(), MAX_FRAME_BYTES)?;
                let (channel, message) = Self::decode(&mut reader)?;
                if let Self::Unknown(kind) = message {
                    require_optional("session", kind)?;
                }
                Ok((channel, message))
            })
        })
        .filter(|decoded| !matches!(decoded, Ok((_, Self::Unknown(_)))))
    }

    /// Returns the error for receiving this message where it is not allowed.
    pub(super) fn reject(&self) -> SessionError {
        SessionError::UnexpectedMessage(match self {
            Self::Open(_) => "Open",
            Self::Tips { .. } => "Tips",
            Self::Segment(_) => "Segment",
            Self::Stage(_) => "Stage",
            Self::Release { .. } => "Release",
            Self::End => "End",
            Self::Poll => "Poll",
            Self::Cancel => "Cancel",
            Self::Ack { .. } => "Ack",
            Self::Pushed => "Pushed",
            Self::Done { .. } => "Done",
            Self::Reset => "Reset",
            Self::Fork => "Fork",
            Self::Refused(_) => "Refused",
            Self::Watch { .. } => "Watch",
            Self::Changed(_) => "Changed",
            Self::Truncated => "Truncated",
            Self::Summary(_) => "Summary",
            Self::Differences(_) => "Differences",
            Self::ListGrants => "ListGrants",
            Self::Grants { .. } => "Grants",
            Self::Blocks(_) => "Blocks",
            Self::Subscribe => "Subscribe",
            Self::Update(_) => "Update",
            Self::Follow(_) => "Follow",
            Self::Missing { .. } => "Missing",
            Self::State(_) => "State",
            Self::Pending { .. } => "Pending",
            Self::Truncate => "Truncate",
            Self::Remaining(_) => "Remaining",
            Self::Unknown(_) => "unknown",
        })
    }

    fn decode(frame: &mut Reader) -> Result<(Channel, Self), DecodeError> {
        let (channel, kind) = (frame.read_varint()?, frame.read_varint()?);
        let body = match kind {
            3 | 12 => read_segment(frame)?,
            _ => frame.read_bytes("message size", MAX_FRAME_BYTES)?,
        };
        let reader = &mut Reader::new(body.clone());
        let message = match kind {
            0 => Self::Open(Box::new(Open::decode(reader)?)),
            1 | 2 => Self::Tips {
                locators: body,
                is_last: kind == 2,
            },
            3 => Self::Segment(body),
            4 => Self::End,
            5 => Self::Cancel,
            6 => Self::Ack { locators: body },
            7 => Self::Pushed,
            8 => {
                let [has_cursor, has_ticket] = read_flags(reader)?;
                Self::Done {
                    cursor: has_cursor.then(|| Cursor::read(reader)).transpose()?,
                    digest: reader.read_array()?,
                    ticket: has_ticket.then(|| reader.read_array()).transpose()?,
                }
            }
            9 => Self::Reset,
            10 => Self::Fork,
            11 => Self::Refused(Refusal::from_code(reader.read_varint()?)),
            12 => Self::Stage(body),
            13 => Self::Release {
                index: reader.read_varint()?,
            },
            14 => Self::Changed(RepositoryId(reader.read_array()?)),
            15 => Self::Poll,
            16 => Self::Watch {
                is_all: reader.read_bool("watch scope")?,
            },
            17 => Self::Truncated,
            18 => Self::Summary(BucketDigests::read(reader)?),
            19 => Self::Differences(Differences::read(reader)?),
            24 => Self::ListGrants,
            25 => Self::Grants {
                is_last: reader.read_bool("last flag")?,
                notices: reader.read_list("grant count", MAX_NOTICES_PER_MESSAGE, |reader| {
                    Ok(GrantNotice {
                        repository: RepositoryId(reader.read_array()?),
                        sponsor: PeerKey(reader.read_array()?),
                    })
                })?,
            },
            BLOCKS_KIND => Self::Blocks(body),
            SUBSCRIBE_KIND => Self::Subscribe,
            UPDATE_KIND => Self::Update(Update::read(reader)?),
            FOLLOW_KIND => Self::Follow(Follow::read(reader)?.into()),
            MISSING_KIND => Self::Missing {
                count: reader.read_varint()?,
            },
            STATE_KIND => Self::State(RemoteState::read(reader)?.into()),
            TRUNCATE_KIND => Self::Truncate,
            PENDING_KIND => Self::Pending {
                byte_count: reader.read_varint()?,
            },
            REMAINING_KIND => Self::Remaining(reader.read_list(
                "remaining repository count",
                MAX_REMAINING_COUNT,
                Reader::read_array,
            )?),
            _ => Self::Unknown(kind),
        };
        Ok((channel, message))
    }
}

impl Refusal {
    fn from_code(code: u64) -> Self {
        [
            Self::UnknownRepository,
            Self::NotMember,
            Self::Revoked,
            Self::InvalidSegment,
            Self::Unavailable,
            Self::CatchingUp,
            Self::QuotaExceeded,
        ]
        .into_iter()
        .find(|refusal| *refusal as u64 == code)
        .unwrap_or(Self::Other)
    }
}

impl Open {
    pub(super) fn encode(&self, frame: &mut Vec<u8>) {
        frame.write_varint(pack_flags([
            matches!(self.name, RepositoryName::Id(_)),
            self.has_tips,
            self.is_proof_required,
            self.is_pull_only,
            self.is_own_logs_only,
            self.ticket.is_some(),
            !self.grant_chain.is_empty(),
            false,
            self.pull_limit_bytes.is_some(),
            !self.revocations.is_empty(),
        ]));
        match &self.name {
            RepositoryName::Id(id) => frame.write_raw(&id.0),
            RepositoryName::Prefix(prefix, cursor) => {
                frame.write_raw(prefix);
                cursor.write(frame);
            }
        }
        self.ticket.inspect(|ticket| frame.write_raw(ticket));
        if !self.grant_chain.is_empty() {
            frame.write_list(&self.grant_chain, |frame, (signer, segment)| {
                frame.write_raw(&signer.0);
                frame.write_bytes(segment);
            });
        }
        if let Some(bytes) = self.pull_limit_bytes {
            frame.write_varint(bytes as u64);
        }
        if !self.revocations.is_empty() {
            frame.write_list(&self.revocations, Writer::write_locator);
        }
        let unit_count = (self.stream_budget.byte_count / BUDGET_UNIT_BYTES) as u64;
        if unit_count > 0 {
            frame.write_varint(2 * unit_count + u64::from(self.stream_budget.includes_superseded));
        }
    }

    pub(super) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let [
            has_id,
            has_tips,
            is_proof_required,
            is_pull_only,
            is_own_logs_only,
            has_ticket,
            has_chain,
            has_budget,
            has_pull_limit,
            has_revocations,
        ] = read_flags(reader)?;
        let name = match has_id {
            true => RepositoryName::Id(RepositoryId(reader.read_array()?)),
            false => RepositoryName::Prefix(reader.read_array()?, Cursor::read(reader)?),
        };
        let ticket = has_ticket.then(|| reader.read_array()).transpose()?;
        let read_link =
            |reader: &mut Reader| Ok((PeerKey(reader.read_array()?), read_segment(reader)?));
        let grant_chain = match has_chain {
            true => reader.read_list("grant chain length", MAX_GRANT_CHAIN_LENGTH, read_link)?,
            false => Vec::new(),
        };
        let mut read_limit = || {
            reader
                .read_varint()
                .map(|bytes| usize::try_from(bytes).unwrap_or(usize::MAX))
        };
        // Release 0.2.0 states a budget for a mechanism that this build lacks.
        has_budget.then(&mut read_limit).transpose()?;
        Ok(Self {
            name,
            has_tips,
            is_proof_required,
            is_pull_only,
            is_own_logs_only,
            ticket,
            grant_chain,
            pull_limit_bytes: has_pull_limit.then(read_limit).transpose()?,
            revocations: match has_revocations {
                true => reader.read_list(
                    "revocation count",
                    MAX_STATED_REVOCATIONS,
                    Reader::read_locator,
                )?,
                false => Vec::new(),
            },
            stream_budget: read_stream_budget(reader)?,
        })
    }
}

fn read_stream_budget(reader: &mut Reader) -> Result<StreamBudget, DecodeError> {
    let value = match reader.is_empty() {
        true => 0,
        false => reader.read_varint()?,
    };
    let unit_count = usize::try_from(value / 2).unwrap_or(usize::MAX);
    Ok(StreamBudget {
        byte_count: unit_count.min(MAX_STREAM_BYTES / BUDGET_UNIT_BYTES) * BUDGET_UNIT_BYTES,
        includes_superseded: unit_count > 0 && value % 2 == 1,
    })
}

pub(super) fn read_segment(reader: &mut Reader) -> Result<Bytes, DecodeError> {
    reader.read_bytes("segment size", MAX_ENCODED_SEGMENT_BYTES)
}

fn pack_flags<const N: usize>(flags: [bool; N]) -> u64 {
    flags
        .iter()
        .rev()
        .fold(0, |bits, flag| bits << 1 | u64::from(*flag))
}

fn read_flags<const N: usize>(reader: &mut Reader) -> Result<[bool; N], DecodeError> {
    let bits = reader.read_bounded("flags", (1 << N) - 1)?;
    Ok(std::array::from_fn(|index| bits >> index & 1 == 1))
}
