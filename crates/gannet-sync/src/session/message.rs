//! The messages of a session and their encoding. A frame is a sequence of whole messages.

use bytes::Bytes;
use gannet_core::{
    Cursor, Encoded, MAX_ENCODED_SEGMENT_BYTES, PeerKey, RepositoryId, RepositoryPrefix, Ticket,
    codec::{DecodeError, Reader, Writer},
};

use super::{MAX_FRAME_BYTES, SessionError};

/// The most segments in a proof of membership.
pub(super) const MAX_GRANT_CHAIN_LENGTH: usize = 32;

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
}

/// How `Open` names a repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepositoryName {
    /// In full, with the zero cursor.
    Id(RepositoryId),
    /// By a prefix, which the cursor confirms.
    Prefix(RepositoryPrefix, Cursor),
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
    /// Its storage failed.
    #[error("the remote cannot read its copy of the repository")]
    Unavailable = 4,
}

const TAG_BITS: u32 = 4;

impl Message {
    /// Appends the message for `channel` to a frame.
    pub fn encode(&self, channel: Channel, frame: &mut Vec<u8>) {
        let mut write_tag = |tag: u64| frame.write_varint(channel << TAG_BITS | tag);
        match self {
            Self::Open(open) => {
                write_tag(0);
                open.encode(frame);
            }
            Self::Tips { locators, is_last } => {
                write_tag(1 + u64::from(*is_last));
                frame.write_bytes(locators);
            }
            Self::Segment(segment) => {
                write_tag(3);
                frame.write_bytes(segment);
            }
            Self::Stage(segment) => {
                write_tag(12);
                frame.write_bytes(segment);
            }
            Self::Release { index } => {
                write_tag(13);
                frame.write_varint(*index);
            }
            Self::End => write_tag(4),
            Self::Poll => write_tag(15),
            Self::Cancel => write_tag(5),
            Self::Ack { locators } => {
                write_tag(6);
                frame.write_bytes(locators);
            }
            Self::Pushed => write_tag(7),
            Self::Done {
                cursor,
                digest,
                ticket,
            } => {
                write_tag(8);
                frame.write_u8(pack_flags([cursor.is_some(), ticket.is_some()]));
                cursor.inspect(|cursor| cursor.write(frame));
                frame.write_raw(digest);
                ticket.inspect(|ticket| frame.write_raw(ticket));
            }
            Self::Reset => write_tag(9),
            Self::Fork => write_tag(10),
            Self::Refused(refusal) => {
                write_tag(11);
                frame.write_u8(*refusal as u8);
            }
            Self::Watch { is_all } => write_tag(12 + u64::from(*is_all)),
            Self::Changed(repository) => {
                write_tag(14);
                frame.write_raw(&repository.0);
            }
        }
    }

    /// Decodes the messages of a frame one by one. Stop at the first error.
    pub fn decode_frame(
        frame: Bytes,
    ) -> impl Iterator<Item = Result<(Channel, Self), SessionError>> {
        let mut reader = Reader::new(frame);
        std::iter::from_fn(move || {
            (!reader.is_empty()).then(|| {
                SessionError::check_limit("frame size", reader.len(), MAX_FRAME_BYTES)?;
                Ok(Self::decode(&mut reader)?)
            })
        })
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
        })
    }

    fn decode(reader: &mut Reader) -> Result<(Channel, Self), DecodeError> {
        let header = reader.read_varint()?;
        let channel = header >> TAG_BITS;
        let message = match header & ((1 << TAG_BITS) - 1) {
            0 => Self::Open(Box::new(Open::decode(reader)?)),
            tag @ (1 | 2) => Self::Tips {
                locators: reader.read_bytes("tip page size", MAX_FRAME_BYTES)?,
                is_last: tag == 2,
            },
            3 => Self::Segment(read_segment(reader)?),
            4 => Self::End,
            15 => Self::Poll,
            5 => Self::Cancel,
            6 => Self::Ack {
                locators: reader.read_bytes("tip page size", MAX_FRAME_BYTES)?,
            },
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
            11 => Self::Refused(
                [
                    Refusal::UnknownRepository,
                    Refusal::NotMember,
                    Refusal::Revoked,
                    Refusal::InvalidSegment,
                    Refusal::Unavailable,
                ][reader.read_bounded("refusal", 4)? as usize],
            ),
            tag @ (12 | 13) if channel == 0 => Self::Watch { is_all: tag == 13 },
            12 => Self::Stage(read_segment(reader)?),
            13 => Self::Release {
                index: reader.read_varint()?,
            },
            14 => Self::Changed(RepositoryId(reader.read_array()?)),
            value => {
                return Err(DecodeError::InvalidValue {
                    field: "message tag",
                    value,
                });
            }
        };
        Ok((channel, message))
    }
}

impl Open {
    fn encode(&self, frame: &mut Vec<u8>) {
        frame.write_u8(pack_flags([
            matches!(self.name, RepositoryName::Id(_)),
            self.has_tips,
            self.is_proof_required,
            self.is_pull_only,
            self.is_own_logs_only,
            self.ticket.is_some(),
            !self.grant_chain.is_empty(),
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
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let [
            has_id,
            has_tips,
            is_proof_required,
            is_pull_only,
            is_own_logs_only,
            has_ticket,
            has_chain,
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
        Ok(Self {
            name,
            has_tips,
            is_proof_required,
            is_pull_only,
            is_own_logs_only,
            ticket,
            grant_chain,
        })
    }
}

fn read_segment(reader: &mut Reader) -> Result<Bytes, DecodeError> {
    reader.read_bytes("segment size", MAX_ENCODED_SEGMENT_BYTES)
}

fn pack_flags<const N: usize>(flags: [bool; N]) -> u8 {
    flags
        .iter()
        .rev()
        .fold(0, |bits, flag| bits << 1 | u8::from(*flag))
}

fn read_flags<const N: usize>(reader: &mut Reader) -> Result<[bool; N], DecodeError> {
    let bits = reader.read_bounded("flags", (1 << N) - 1)?;
    Ok(std::array::from_fn(|index| bits >> index & 1 == 1))
}
