//! The plaintext of a packet: a flags byte, an optional acknowledgement, and one body.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use gannet_core::codec::{DecodeError, Reader, Writer};

use super::{
    PacketContent,
    erasure_code::{MAX_SOURCE_SYMBOLS, MAX_SYMBOL_INDEX},
};
use crate::ByteKind;

/// The most ranges of packet numbers in one acknowledgement.
pub(super) const MAX_ACK_RANGES: usize = 32;
/// The longest encoding of the flags and the fields before a repair symbol.
pub(super) const MAX_REPAIR_HEADER_BYTES: usize = 1 + 7 + 3 + 1;
/// The bound on every number in a packet, which keeps arithmetic on them far from overflow.
pub(crate) const MAX_NUMBER: u64 = (1 << 49) - 1;

const FLAG_ACK: u8 = 0x01;
const FLAG_BACK_TO_BACK: u8 = 0x02;
const FLAG_URGENT: u8 = 0x04;
const FLAG_BACKLOG: u8 = 0x08;
const FLAG_THROTTLED: u8 = 0x80;
const KIND_SHIFT: u8 = 4;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Frame {
    pub ack: Option<Ack>,
    /// The packet left right after the previous one, so their spacing on arrival measures the link.
    pub is_back_to_back: bool,
    /// The receiver should not delay its acknowledgement.
    pub is_urgent: bool,
    /// The sender has more stream data waiting.
    pub has_backlog: bool,
    /// The sender has unsent data, and its rate is far below the capacity that its first packets showed.
    /// With an empty body it means instead that packets still arrive as close together as those did.
    pub is_throttled: bool,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Body {
    /// Nothing. The packet elicits no acknowledgement.
    Empty,
    /// Only elicits an acknowledgement.
    Ping { padding_bytes: usize },
    /// Bytes of the stream. With `is_final`, the stream ends after them.
    Stream {
        offset: u64,
        bytes: Bytes,
        is_final: bool,
    },
    /// Repair symbol `index` of the stream's bytes in `range`.
    Repair {
        range: Range<u64>,
        index: u8,
        symbol: Bytes,
    },
    /// The sender has forgotten the connection after writing `final_offset` bytes.
    Close { final_offset: u64 },
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Ack {
    /// Received packet numbers, highest first. There is at least one range.
    pub ranges: Vec<Range<u64>>,
    pub arrival: Arrival,
    /// The time between that arrival and this acknowledgement.
    pub delay: Duration,
    /// Every byte of the stream before this offset has been received or repaired.
    pub contiguous_offset: u64,
    /// How far beyond `contiguous_offset` the sender may send.
    pub window_bytes: u64,
    /// The bytes per second at which back-to-back packets arrived, or 0 if none did.
    pub capacity: u64,
    /// The server's count of the connections from the client's address that are uploading.
    pub sharer_count: u64,
    /// How long the sender expects that a queue on the path may be, in whole seconds.
    pub queue_allowance: Duration,
}

/// The arrival of the highest-numbered packet that elicits an acknowledgement.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Arrival {
    pub number: u64,
    /// The time on the receiver's clock.
    pub time: Duration,
    /// The total size of all packets received until then.
    pub total_bytes: u64,
}

impl Frame {
    /// Returns a frame with no flag set, except that a ping is urgent.
    pub fn new(ack: Option<Ack>, body: Body) -> Self {
        Self {
            ack,
            is_back_to_back: false,
            is_urgent: matches!(body, Body::Ping { .. }),
            has_backlog: false,
            is_throttled: false,
            body,
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        let kind = match self.body {
            Body::Empty => 0,
            Body::Ping { .. } => 1,
            Body::Stream { is_final, .. } => 2 + u8::from(is_final),
            Body::Repair { .. } => 4,
            Body::Close { .. } => 5,
        };
        output.write_u8(
            (kind << KIND_SHIFT)
                | (FLAG_ACK * u8::from(self.ack.is_some()))
                | (FLAG_BACK_TO_BACK * u8::from(self.is_back_to_back))
                | (FLAG_URGENT * u8::from(self.is_urgent))
                | (FLAG_BACKLOG * u8::from(self.has_backlog))
                | (FLAG_THROTTLED * u8::from(self.is_throttled)),
        );
        if let Some(ack) = &self.ack {
            ack.encode(output);
        }
        match &self.body {
            Body::Empty => {}
            Body::Ping { padding_bytes } => output.resize(output.len() + padding_bytes, 0),
            Body::Stream { offset, bytes, .. } => {
                output.write_varint(*offset);
                output.write_raw(bytes);
            }
            Body::Repair {
                range,
                index,
                symbol,
            } => {
                output.write_varint(range.start);
                output.write_varint(range.end - range.start);
                output.write_u8(*index);
                output.write_raw(symbol);
            }
            Body::Close { final_offset } => output.write_varint(*final_offset),
        }
    }

    pub fn decode(plaintext: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(plaintext);
        let flags = reader.read_u8()?;
        let ack = (flags & FLAG_ACK != 0).then(|| Ack::decode(&mut reader));
        let ack = ack.transpose()?;
        let body = match (flags & !FLAG_THROTTLED) >> KIND_SHIFT {
            0 => reader.finish().map(|()| Body::Empty)?,
            1 => Body::Ping {
                padding_bytes: reader.len(),
            },
            kind @ (2 | 3) => Body::Stream {
                offset: reader.read_bounded("stream offset", MAX_NUMBER)?,
                bytes: reader.into_remainder(),
                is_final: kind == 3,
            },
            4 => decode_repair(reader)?,
            5 => {
                let final_offset = reader.read_bounded("final offset", MAX_NUMBER)?;
                reader.finish().map(|()| Body::Close { final_offset })?
            }
            kind => {
                return Err(DecodeError::InvalidValue {
                    field: "packet body kind",
                    value: kind.into(),
                });
            }
        };
        Ok(Self {
            ack,
            is_back_to_back: flags & FLAG_BACK_TO_BACK != 0,
            has_backlog: flags & FLAG_BACKLOG != 0,
            is_throttled: flags & FLAG_THROTTLED != 0,
            is_urgent: flags & FLAG_URGENT != 0,
            body,
        })
    }
}

impl Body {
    /// Classifies the body. Stream bytes before `new_offset` are a retransmission.
    pub fn describe(&self, new_offset: u64) -> PacketContent {
        let (kind, stream_bytes) = match self {
            Self::Empty | Self::Close { .. } => (ByteKind::Acknowledgement, None),
            Self::Ping { padding_bytes: 0 } => (ByteKind::Ping, None),
            Self::Ping { .. } => (ByteKind::Handshake, None),
            Self::Repair { .. } => (ByteKind::Repair, None),
            Self::Stream { offset, bytes, .. } if *offset < new_offset => {
                (ByteKind::Retransmission, Some(bytes.len()))
            }
            Self::Stream { bytes, .. } => (ByteKind::Stream, Some(bytes.len())),
        };
        PacketContent { kind, stream_bytes }
    }

    pub fn elicits_ack(&self) -> bool {
        !matches!(self, Self::Empty | Self::Close { .. })
    }
}

impl Ack {
    pub fn contains(&self, number: u64) -> bool {
        self.ranges.iter().any(|range| range.contains(&number))
    }

    pub fn encode(&self, output: &mut impl Writer) {
        let end = self.ranges[0].end;
        output.write_varint(end);
        output.write_varint(self.ranges.len() as u64 - 1);
        output.write_varint(end - self.ranges[0].start);
        for pair in self.ranges.windows(2) {
            output.write_varint(pair[0].start - pair[1].end);
            output.write_varint(pair[1].end - pair[1].start);
        }
        for value in [
            end - self.arrival.number,
            self.arrival.time.as_micros() as u64,
            self.arrival.total_bytes,
            self.delay.as_micros() as u64,
            self.contiguous_offset,
            self.window_bytes,
            self.capacity,
            self.sharer_count,
            self.queue_allowance.as_secs(),
        ] {
            output.write_varint(value);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let end = reader.read_bounded("packet number", MAX_NUMBER)?;
        let extra_range_count = reader.read_bounded("range count", MAX_ACK_RANGES as u64 - 1)?;
        let mut ranges = Vec::new();
        let mut position = end;
        for index in 0..=extra_range_count {
            if index > 0 {
                position -= reader.read_bounded("range gap", position)?;
            }
            let start = position - reader.read_bounded("range length", position)?;
            ranges.push(start..position);
            position = start;
        }
        let number = end - reader.read_bounded("arrival distance", end)?;
        let mut read_number = |field| reader.read_bounded(field, MAX_NUMBER);
        Ok(Self {
            ranges,
            arrival: Arrival {
                number,
                time: Duration::from_micros(read_number("arrival time")?),
                total_bytes: read_number("received bytes")?,
            },
            delay: Duration::from_micros(read_number("acknowledgement delay")?),
            contiguous_offset: read_number("contiguous offset")?,
            window_bytes: read_number("window")?,
            capacity: read_number("capacity")?,
            sharer_count: read_number("sharer count")?,
            queue_allowance: Duration::from_secs(read_number("queue allowance")?),
        })
    }
}

fn decode_repair(mut reader: Reader) -> Result<Body, DecodeError> {
    let start = reader.read_bounded("repair offset", MAX_NUMBER)?;
    let length = reader.read_varint()?;
    let index = reader.read_bounded("repair index", MAX_SYMBOL_INDEX.into())? as u8;
    let symbol = reader.into_remainder();
    if !(1..=(symbol.len() * MAX_SOURCE_SYMBOLS) as u64).contains(&length) {
        return Err(DecodeError::InvalidValue {
            field: "repair length",
            value: length,
        });
    }
    Ok(Body::Repair {
        range: start..start + length,
        index,
        symbol,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_match_their_known_encodings() {
        let ack = Ack {
            ranges: vec![7..9, 1..4],
            arrival: Arrival {
                number: 8,
                time: Duration::from_micros(10),
                total_bytes: 11,
            },
            delay: Duration::from_micros(12),
            contiguous_offset: 13,
            window_bytes: 14,
            capacity: 300,
            sharer_count: 15,
            queue_allowance: Duration::from_secs(16),
        };
        let create_stream = |is_final| {
            Frame::new(
                None,
                Body::Stream {
                    offset: 5,
                    bytes: "a".into(),
                    is_final,
                },
            )
        };
        for (frame, expected) in [
            (
                Frame::new(Some(ack), Body::Empty),
                &[
                    0x01, 9, 1, 2, 3, 3, 1, 10, 11, 12, 13, 14, 0xac, 0x02, 15, 16,
                ][..],
            ),
            (
                Frame::new(None, Body::Ping { padding_bytes: 2 }),
                &[0x14, 0, 0],
            ),
            (
                Frame {
                    is_back_to_back: true,
                    ..create_stream(false)
                },
                &[0x22, 5, b'a'],
            ),
            (
                Frame {
                    has_backlog: true,
                    ..create_stream(false)
                },
                &[0x28, 5, b'a'],
            ),
            (
                Frame {
                    is_throttled: true,
                    ..create_stream(true)
                },
                &[0xb0, 5, b'a'],
            ),
            (
                Frame::new(
                    None,
                    Body::Repair {
                        range: 5..7,
                        index: 1,
                        symbol: "a".into(),
                    },
                ),
                &[0x40, 5, 2, 1, b'a'],
            ),
            (
                Frame::new(None, Body::Close { final_offset: 6 }),
                &[0x50, 6],
            ),
        ] {
            let mut actual = Vec::new();
            frame.encode(&mut actual);
            assert_eq!(actual, expected);
            assert_eq!(Frame::decode(actual.into()), Ok(frame));
        }
    }
}
