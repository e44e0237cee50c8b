//! Messages of the control lane. A message is a kind and its fields, and the lane supplies its length.
//! A decoder ignores what follows the fields.

use std::{num::NonZeroU64, time::Duration};

use bytes::Bytes;
use gannet_core::codec::{DecodeError, Reader, Writer};
pub use gannet_sync::blocks::PartyKind;

use gannet_sync::kind::OPTIONAL;
use gannet_transport::url::Token;

use super::RelayTime;

/// The versions that this build implements of everything that is sent inside the transport.
pub const PROTOCOL_VERSIONS: VersionRange = VersionRange { min: 2, max: 2 };

/// The longest explanation in a [`CloseReason`].
const MAX_DETAIL_BYTES: usize = 512;
const MAX_TOKEN_FIELD_BYTES: usize = 512;
const MAX_DELAY_MS: u64 = 3_600_000;
const KEEPALIVE_KIND: u64 = OPTIONAL | 1;
const LIMITS_KIND: u64 = OPTIONAL | 6;
const RELAY_TIME_KIND: u64 = OPTIONAL | 7;

/// The protocol versions that a party implements. A connection uses the highest that both do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionRange {
    /// The lowest version, in which the party writes until it has the other's hello.
    pub min: u64,
    /// The highest version.
    pub max: u64,
}

/// The optional services of a party, as a bit set. A receiver ignores the bits that it does not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capabilities(pub u64);

/// The first message of each party. Neither waits for the other's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The optional services of the sender.
    pub capabilities: Capabilities,
    /// What the sender is.
    pub kind: PartyKind,
    /// The longest time for which the receiver may send nothing.
    pub keepalive_interval: Duration,
    /// The token in the initiator's URL.
    pub token: Option<Token>,
    /// Whether the responder accepted the initiator's token.
    pub is_token_accepted: bool,
    /// The responder's clock, in whole hours of Unix time. It can only delay retention.
    pub unix_hour: Option<u64>,
}

/// Limits on what one party sends. A receiver states them, because by reading slowly it would only
/// fill the buffers between them, and delay the answers to its own pushes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SendLimits {
    /// The most bytes per second.
    pub rate: Option<NonZeroU64>,
    /// The bytes of the connection, in both directions, after which the blocks lane stops.
    pub budget_bytes: Option<NonZeroU64>,
}

/// Why a party closes a connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CloseReason {
    /// The sender speaks another protocol version.
    #[error(
        "it supports protocol {supported} only, and this Gannet {PROTOCOL_VERSIONS}, so the older one needs an upgrade"
    )]
    UnsupportedVersion {
        /// The sender's versions.
        supported: VersionRange,
    },
    /// The sender is at its connection limit.
    #[error("it is overloaded and asks for a retry after {retry_delay:.1?}")]
    Overloaded {
        /// The least time until the next attempt.
        retry_delay: Duration,
    },
    /// The sender is stopping.
    #[error("it is shutting down")]
    ShuttingDown,
    /// The sender failed, or rejected what it received.
    #[error("it reported the error {detail:?}")]
    Failed {
        /// The sender's explanation, which is untrusted text.
        detail: String,
    },
}

/// A message of the control lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ControlMessage {
    /// A hello of a party that has a protocol version in common with this build.
    Hello(Hello),
    /// A hello of a party that has only these other versions. Its remaining fields are unknown.
    ForeignHello(VersionRange),
    /// Shows that the sender is alive.
    Keepalive,
    /// Limits what the receiver sends on this connection. A further one replaces only `budget_bytes`,
    /// and release 0.3.0 ignores it.
    Limits(SendLimits),
    /// Tells where the relay's time for this connection went. Release 0.4.0 skips it.
    RelayTime(RelayTime),
    /// The sender's last message.
    Close(CloseReason),
    /// A message of this kind, which this build does not implement.
    Unknown(u64),
}

impl Capabilities {
    /// The responder takes the block streams that follow a push. Only release 0.4.0 reads this bit.
    pub const STREAMS: Self = Self(1);
    /// The responder answers `ShortOffer`.
    pub const SHORT_OFFERS: Self = Self(8);
    /// The responder orders offers by their class, and takes `Reclassify` and `Watch`.
    pub const CLASSES: Self = Self(16);
    /// What a responder that transfers blocks states.
    pub const BLOCKS: Self = Self(Self::STREAMS.0 | Self::SHORT_OFFERS.0 | Self::CLASSES.0);

    /// Returns whether every bit of `other` is set.
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl VersionRange {
    fn overlaps(self, other: Self) -> bool {
        self.min.max(other.min) <= self.max.min(other.max)
    }

    fn write(self, output: &mut Vec<u8>) {
        output.write_varint(self.min);
        output.write_varint(self.max);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            min: reader.read_varint()?,
            max: reader.read_varint()?,
        })
    }
}

impl std::fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "version {}", self.min),
            false => write!(formatter, "versions {} to {}", self.min, self.max),
        }
    }
}

impl ControlMessage {
    /// Returns the message's encoding.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        match self {
            Self::Hello(hello) => {
                output.write_u8(0);
                PROTOCOL_VERSIONS.write(&mut output);
                output.write_varint(hello.capabilities.0);
                output.write_u8((hello.kind == PartyKind::Relay).into());
                write_delay(&mut output, hello.keepalive_interval);
                output.write_option(hello.token.as_ref(), |output, token| {
                    output.write_bytes(token.as_str().as_bytes());
                });
                output.write_u8(hello.is_token_accepted.into());
                hello
                    .unix_hour
                    .iter()
                    .for_each(|hour| output.write_varint(*hour));
            }
            Self::ForeignHello(versions) => {
                output.write_u8(0);
                versions.write(&mut output);
            }
            Self::Keepalive => output.write_varint(KEEPALIVE_KIND),
            Self::Limits(limits) => {
                output.write_varint(LIMITS_KIND);
                for limit in [limits.rate, limits.budget_bytes] {
                    output.write_varint(limit.map_or(0, u64::from));
                }
            }
            Self::RelayTime(time) => {
                output.write_varint(RELAY_TIME_KIND);
                time.write(&mut output);
            }
            Self::Unknown(kind) => output.write_varint(*kind),
            Self::Close(CloseReason::UnsupportedVersion { supported }) => {
                output.write_u8(2);
                supported.write(&mut output);
            }
            Self::Close(CloseReason::Overloaded { retry_delay }) => {
                output.write_u8(3);
                write_delay(&mut output, *retry_delay);
            }
            Self::Close(CloseReason::ShuttingDown) => output.write_u8(4),
            Self::Close(CloseReason::Failed { detail }) => {
                output.write_u8(5);
                let length = detail.floor_char_boundary(MAX_DETAIL_BYTES);
                output.write_bytes(&detail.as_bytes()[..length]);
            }
        }
        output.into()
    }

    /// Parses one message.
    pub fn decode(input: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(input);
        Ok(match reader.read_varint()? {
            0 => match VersionRange::read(&mut reader)? {
                versions if versions.overlaps(PROTOCOL_VERSIONS) => {
                    Self::Hello(read_hello(&mut reader)?)
                }
                versions => Self::ForeignHello(versions),
            },
            KEEPALIVE_KIND => Self::Keepalive,
            LIMITS_KIND => Self::Limits(SendLimits {
                rate: NonZeroU64::new(reader.read_varint()?),
                budget_bytes: NonZeroU64::new(reader.read_varint()?),
            }),
            RELAY_TIME_KIND => Self::RelayTime(RelayTime::read(&mut reader)?),
            2 => Self::Close(CloseReason::UnsupportedVersion {
                supported: VersionRange::read(&mut reader)?,
            }),
            3 => Self::Close(CloseReason::Overloaded {
                retry_delay: read_delay(&mut reader)?,
            }),
            4 => Self::Close(CloseReason::ShuttingDown),
            5 => {
                let detail = reader.read_bytes("detail length", MAX_DETAIL_BYTES)?;
                let detail = String::from_utf8_lossy(&detail).into_owned();
                Self::Close(CloseReason::Failed { detail })
            }
            kind => Self::Unknown(kind),
        })
    }
}

fn read_hello(reader: &mut Reader) -> Result<Hello, DecodeError> {
    Ok(Hello {
        capabilities: Capabilities(reader.read_varint()?),
        kind: match reader.read_bool("party kind")? {
            true => PartyKind::Relay,
            false => PartyKind::Device,
        },
        keepalive_interval: read_delay(reader)?,
        token: reader.read_option("token flag", |reader| {
            let text = reader.read_bytes("token length", MAX_TOKEN_FIELD_BYTES)?;
            let invalid = DecodeError::InvalidValue {
                field: "token of length",
                value: text.len() as u64,
            };
            String::from_utf8_lossy(&text).parse().map_err(|_| invalid)
        })?,
        is_token_accepted: reader.read_bool("token acceptance")?,
        // Release 0.4.0 ends here, and ignores whatever follows.
        unix_hour: reader.read_varint().ok(),
    })
}

fn write_delay(output: &mut Vec<u8>, delay: Duration) {
    output.write_varint(delay.as_millis().min(MAX_DELAY_MS.into()) as u64);
}

fn read_delay(reader: &mut Reader) -> Result<Duration, DecodeError> {
    let delay_ms = reader.read_bounded("delay in milliseconds", MAX_DELAY_MS)?;
    Ok(Duration::from_millis(delay_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_detail_is_truncated_at_a_character_boundary() {
        let encode = |count| {
            let detail = "€".repeat(count);
            ControlMessage::Close(CloseReason::Failed { detail }).encode()
        };
        assert_eq!(encode(1000), encode(MAX_DETAIL_BYTES / 3));
    }
}
