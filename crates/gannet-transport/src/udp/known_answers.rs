//! Known answers for datagrams, and the refusal of other versions.

use std::time::Duration;

use gannet_core::PeerKey;

use super::packet::*;
use crate::{
    TransportError,
    noise::known_answers::{check_vector, run_fixed_handshake},
};

const CONNECTION_ID: ConnectionId = *b"ABCDEFGH";
const KEY: PeerKey = PeerKey([9; 32]);

fn create_ciphers() -> [PacketCipher; 2] {
    let ((initiator, request, early_key), accepted) = run_fixed_handshake(PROLOGUE);
    [
        PacketCipher::for_client(CONNECTION_ID, KEY, initiator, request, early_key),
        PacketCipher::for_server(CONNECTION_ID, accepted),
    ]
}

#[test]
fn datagrams_match_the_vectors() {
    let mut ciphers = create_ciphers();
    for (name, number) in [
        ("request_packet", 0),
        ("response_packet", 0),
        ("data_packet", 300),
    ] {
        let (mut header, mut datagram) = (Vec::new(), Vec::new());
        ciphers[0].write_header(number, false, &mut header);
        ciphers[0].seal(number, &header, b"frame", &mut datagram);
        check_vector(name, &datagram);
        let packet = ciphers[1]
            .open(datagram[..].into(), Duration::ZERO)
            .unwrap()
            .unwrap();
        assert_eq!(
            (packet.number, &packet.plaintext[..]),
            (number, &b"frame"[..])
        );
        ciphers.swap(0, 1);
    }
    let ([mut client, mut server], mut header, mut datagram) =
        (create_ciphers(), Vec::new(), Vec::new());
    client.write_header(5, true, &mut header);
    client.seal(5, &header, b"frame", &mut datagram);
    check_vector("early_data_packet", &datagram);
    assert!(
        server
            .open(datagram[..].into(), Duration::ZERO)
            .unwrap()
            .is_some()
            && !server.is_confirmed()
    );
    client.permit = Some(super::AnswerPermit {
        token: *b"12345678",
        packet_count: 30,
    });
    let (mut header, mut datagram) = (Vec::new(), Vec::new());
    client.write_header(6, false, &mut header);
    client.seal(6, &header, b"frame", &mut datagram);
    check_vector("permitting_request_packet", &datagram);
    check_vector("reset_packet", &Header::Reset.encode(&CONNECTION_ID));
    check_vector(
        "wrong_key_packet",
        &Header::WrongKey(KEY).encode(&CONNECTION_ID),
    );
    check_vector("probe_and_answer", &[PROBE, PROBE_ANSWER].concat());
}

#[test]
fn request_of_another_version_is_refused_without_amplification() {
    for (first_byte, length, expected) in [
        (0x04, 200, Some(0x08)),
        (0x24, 41, Some(0x18)),
        (0x24, 40, None),
        (0x28, 200, None),
    ] {
        let mut datagram = [&[first_byte][..], &CONNECTION_ID].concat();
        datagram.resize(length, 0);
        let expected = expected.map(|byte| [&[byte][..], &CONNECTION_ID, KEY.as_bytes()].concat());
        assert_eq!(build_version_refusal(&datagram, KEY), expected);
    }
}

#[test]
fn refusal_by_a_later_version_names_that_version() {
    let [mut client, _] = create_ciphers();
    let refusal = [&[0x28][..], &CONNECTION_ID, KEY.as_bytes()].concat();
    let error = client.open(refusal[..].into(), Duration::ZERO).err();
    assert!(
        matches!(
            error,
            Some(TransportError::UnsupportedVersion { actual: 3 })
        ),
        "{error:?}"
    );
}
