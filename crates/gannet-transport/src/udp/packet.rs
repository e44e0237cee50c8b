//! Datagram headers and encryption.
//!
//! A datagram is a version and a kind, the connection id, a handshake message if the kind has one, the packet
//! number and the ciphertext. Until the peer has answered, a sender repeats its handshake message in
//! its first packets and in its pings, so any one of them can start or complete the handshake.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use gannet_core::{PeerKey, codec::Writer};

use super::{
    AddressToken, AnswerPermit,
    flow::{MAX_NUMBER, Packet},
};
use crate::{
    TRANSPORT_VERSION, TransportError, noise,
    noise::{Accepted, Initiator, SessionKeys, TrafficKey},
};

pub(super) const PROLOGUE: &[u8] = b"GANNET/2 UDP";

/// The whole datagram that asks whether a server is reachable, and the start of the answer, in every version.
/// An address token follows that.
pub(crate) const PROBE: [u8; 1] = [1];
pub(crate) const PROBE_ANSWER: [u8; 1] = [2];

/// The first byte has the kind in its low half, and the version minus 1 in its high half.
const VERSION_SHIFT: u8 = 4;
const KIND_MASK: u8 = 0x0f;
const KIND_REQUEST: u8 = 4;
const KIND_RESPONSE: u8 = 5;
const KIND_DATA: u8 = 6;
const KIND_RESET: u8 = 7;
const KIND_WRONG_KEY: u8 = 8;
const KIND_EARLY_DATA: u8 = 9;
const KIND_PERMITTING_REQUEST: u8 = 10;
const PERMITTING_REQUEST_BYTES: usize = noise::REQUEST_BYTES + size_of::<AddressToken>() + 1;
const PREFIX_BYTES: usize = 1 + size_of::<ConnectionId>();
const MAX_NUMBER_BYTES: usize = 7;

/// Chosen at random by the client, so that only a party on the path can forge a reset.
pub(super) type ConnectionId = [u8; 8];

/// A datagram's cleartext kind.
pub(super) enum Header {
    Request(noise::Request),
    /// A request, then the token and the packet count of an [`AnswerPermit`].
    PermittingRequest([u8; PERMITTING_REQUEST_BYTES]),
    Response(noise::Response),
    Data,
    /// Data under the early key, without the request.
    EarlyData,
    /// The server does not know the connection.
    Reset,
    /// The server has this key, and cannot decrypt the request.
    WrongKey(PeerKey),
}

/// Encrypts and decrypts one connection's packets as its handshake proceeds.
pub(super) struct PacketCipher {
    connection_id: ConnectionId,
    state: State,
    /// What a client adds to its request.
    pub permit: Option<AnswerPermit>,
}

enum State {
    /// A client before the first authentic response.
    Requesting {
        pin: PeerKey,
        initiator: Initiator,
        request: noise::Request,
        early_key: TrafficKey,
    },
    /// A client afterwards, or a server. A server keeps its response and the early key until the
    /// client has used the session key.
    Keyed {
        keys: SessionKeys,
        unconfirmed: Option<(noise::Response, TrafficKey)>,
    },
}

/// Returns the transport version of `datagram`. Every version keeps the first byte's layout, the
/// connection id, and the kinds of a request and of [`Header::WrongKey`].
pub(super) fn read_version(datagram: &[u8]) -> Option<u8> {
    Some((datagram.first()? >> VERSION_SHIFT) + 1)
}

/// Returns the answer of the server with `key`, if `datagram` is a request of another version.
pub(super) fn build_version_refusal(datagram: &[u8], key: PeerKey) -> Option<Vec<u8>> {
    let (first_byte, remainder) = datagram.split_first()?;
    let mut refusal = Header::WrongKey(key).encode(remainder.first_chunk()?);
    if read_version(datagram) == Some(1) {
        // Version 1 ignores other first bytes. This ends its UDP attempt, and TCP then names the version.
        refusal[0] = KIND_WRONG_KEY;
    }
    (matches!(
        first_byte & KIND_MASK,
        KIND_REQUEST | KIND_PERMITTING_REQUEST
    ) && datagram.len() >= refusal.len())
    .then_some(refusal)
}

/// Returns whether `first` and `second` are data packets of the same connection.
pub(super) fn is_same_data_flow(first: &[u8], second: &[u8]) -> bool {
    let prefix = first.first_chunk::<PREFIX_BYTES>();
    prefix.is_some_and(|prefix| prefix[0] & KIND_MASK == KIND_DATA && second.starts_with(prefix))
}

/// Returns the minimal varint at the start of `bytes`, and its length. A `Reader` would need a copy of them.
fn read_packet_number(bytes: &[u8]) -> Option<(u64, usize)> {
    let length = 1 + (bytes.iter().take(MAX_NUMBER_BYTES)).position(|byte| *byte < 0x80)?;
    let digits = bytes[..length].iter().rev();
    let number = digits.fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f));
    (number < MAX_NUMBER && (length == 1 || bytes[length - 1] > 0)).then_some((number, length))
}

/// Returns the size of the handshake message in the header of `datagram`.
pub(super) fn count_handshake_bytes(datagram: &[u8]) -> usize {
    match datagram.first().map(|byte| byte & KIND_MASK) {
        Some(KIND_REQUEST) => noise::REQUEST_BYTES,
        Some(KIND_PERMITTING_REQUEST) => PERMITTING_REQUEST_BYTES,
        Some(KIND_RESPONSE) => noise::RESPONSE_BYTES,
        _ => 0,
    }
}

impl Header {
    /// Returns the connection id and the header of `datagram`, if it has one of Gannet's kinds.
    pub fn decode(datagram: &[u8]) -> Option<(ConnectionId, Self)> {
        let (first_byte, remainder) = datagram.split_first()?;
        let (connection_id, remainder) = remainder.split_first_chunk()?;
        let header = match first_byte & KIND_MASK {
            KIND_REQUEST => Self::Request(*remainder.first_chunk()?),
            KIND_PERMITTING_REQUEST => Self::PermittingRequest(*remainder.first_chunk()?),
            KIND_RESPONSE => Self::Response(*remainder.first_chunk()?),
            KIND_DATA if remainder.len() > noise::TAG_BYTES => Self::Data,
            KIND_EARLY_DATA => Self::EarlyData,
            KIND_RESET => Self::Reset,
            KIND_WRONG_KEY => Self::WrongKey(PeerKey(*remainder.first_chunk()?)),
            _ => return None,
        };
        Some((*connection_id, header))
    }

    pub fn encode(&self, connection_id: &ConnectionId) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write_bytes(connection_id, &mut bytes);
        bytes
    }

    fn write_bytes(&self, connection_id: &ConnectionId, output: &mut Vec<u8>) {
        let (kind, message) = self.get_parts();
        output.push((TRANSPORT_VERSION - 1) << VERSION_SHIFT | kind);
        output.extend_from_slice(connection_id);
        output.extend_from_slice(message);
    }

    fn get_parts(&self) -> (u8, &[u8]) {
        match self {
            Self::Request(request) => (KIND_REQUEST, request),
            Self::PermittingRequest(bytes) => (KIND_PERMITTING_REQUEST, bytes),
            Self::Response(response) => (KIND_RESPONSE, response),
            Self::Data => (KIND_DATA, &[]),
            Self::EarlyData => (KIND_EARLY_DATA, &[]),
            Self::Reset => (KIND_RESET, &[]),
            Self::WrongKey(key) => (KIND_WRONG_KEY, key.as_bytes()),
        }
    }
}

impl PacketCipher {
    pub fn for_client(
        connection_id: ConnectionId,
        pin: PeerKey,
        initiator: Initiator,
        request: noise::Request,
        early_key: TrafficKey,
    ) -> Self {
        let state = State::Requesting {
            pin,
            initiator,
            request,
            early_key,
        };
        Self {
            connection_id,
            state,
            permit: None,
        }
    }

    pub fn for_server(connection_id: ConnectionId, accepted: Accepted) -> Self {
        let state = State::Keyed {
            keys: accepted.keys,
            unconfirmed: Some((accepted.response, accepted.early_key)),
        };
        Self {
            connection_id,
            state,
            permit: None,
        }
    }

    /// Returns whether the peer has shown that it holds the session keys.
    pub fn is_confirmed(&self) -> bool {
        matches!(
            self.state,
            State::Keyed {
                unconfirmed: None,
                ..
            }
        )
    }

    /// Appends the cleartext header of packet `number` to `output`.
    pub fn write_header(&self, number: u64, is_continuation: bool, output: &mut Vec<u8>) {
        let header = match &self.state {
            State::Requesting { .. } if is_continuation => Header::EarlyData,
            State::Requesting { request, .. } => match self.permit {
                None => Header::Request(*request),
                Some(permit) => {
                    let bytes = [&request[..], &permit.token, &[permit.packet_count]].concat();
                    Header::PermittingRequest(std::array::from_fn(|index| bytes[index]))
                }
            },
            State::Keyed { unconfirmed, .. } => unconfirmed
                .as_ref()
                .filter(|_| !is_continuation)
                .map_or(Header::Data, |(response, _)| Header::Response(*response)),
        };
        header.write_bytes(&self.connection_id, output);
        output.write_varint(number);
    }

    /// Appends the datagram of packet `number`, whose header is `header`, to `output`.
    pub fn seal(&mut self, number: u64, header: &[u8], plaintext: &[u8], output: &mut Vec<u8>) {
        let key = match &mut self.state {
            State::Requesting { early_key, .. } => early_key,
            State::Keyed { keys, .. } => &mut keys.sending,
        };
        output.extend_from_slice(header);
        key.seal(number, header, plaintext, output);
    }

    /// Decrypts `datagram`. Returns `None` if it is not authentic, and an error if it ends the connection.
    pub fn open(
        &mut self,
        datagram: BytesMut,
        arrival_time: Duration,
    ) -> Result<Option<Packet>, TransportError> {
        let Some((_, header)) =
            Header::decode(&datagram).filter(|(id, _)| *id == self.connection_id)
        else {
            return Ok(None);
        };
        let foreign_version =
            read_version(&datagram).filter(|&version| version != TRANSPORT_VERSION);
        if let Some(actual) = foreign_version {
            return match (header, &self.state) {
                (Header::WrongKey(_), State::Requesting { .. }) => {
                    Err(TransportError::UnsupportedVersion { actual })
                }
                _ => Ok(None),
            };
        }
        match (&header, &mut self.state) {
            (Header::Reset, _) => {
                return Err(std::io::Error::from(std::io::ErrorKind::ConnectionReset).into());
            }
            (Header::WrongKey(actual), State::Requesting { pin, .. }) => {
                return Err(TransportError::create_key_error(*pin, *actual));
            }
            (Header::Response(response), State::Requesting { initiator, .. }) => {
                if let Some(keys) = initiator.finish(response) {
                    self.state = State::Keyed {
                        keys,
                        unconfirmed: None,
                    };
                }
            }
            _ => {}
        }
        Ok(self.decrypt(&header, datagram, arrival_time))
    }

    fn decrypt(
        &mut self,
        header: &Header,
        mut datagram: BytesMut,
        arrival_time: Duration,
    ) -> Option<Packet> {
        let State::Keyed { keys, unconfirmed } = &mut self.state else {
            return None;
        };
        let size = datagram.len();
        let number_start = PREFIX_BYTES + header.get_parts().1.len();
        let (number, number_length) = read_packet_number(&datagram[number_start..])?;
        let header_length = number_start + number_length;
        let (cleartext, sealed) = datagram.split_at_mut(header_length);
        match header {
            Header::Request(_) | Header::PermittingRequest(_) | Header::EarlyData => {
                unconfirmed
                    .as_mut()?
                    .1
                    .open_in_place(number, cleartext, sealed)?;
            }
            _ => {
                keys.receiving.open_in_place(number, cleartext, sealed)?;
                *unconfirmed = None;
            }
        }
        datagram.truncate(size - noise::TAG_BYTES);
        datagram.advance(header_length);
        Some(Packet {
            number,
            plaintext: datagram.freeze(),
            size,
            arrival_time,
        })
    }
}
