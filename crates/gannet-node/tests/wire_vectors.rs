//! Known-answer vectors of every control, session and block message. They are written from the
//! specification, so a change of any kind number, field order or encoding fails here.

use std::time::Duration;

use bytes::Bytes;
use gannet_core::{
    BlockId, Cursor, PeerKey, RepositoryId, TransferClass,
    transfer::{RootCursor, StoreRevision},
};
use gannet_node::driver::{
    Capabilities, CloseReason, ControlMessage, FrameEncoder, Hello, Lane, PartyKind, VersionRange,
};
use gannet_sync::{
    blocks::{
        OfferResult, StreamBudget,
        message::{Holding, Message as BlockMessage, StreamHeader},
    },
    session::{
        BucketDigests, Differences, Message, Open, Refusal, RepositoryName, SessionError, Update,
    },
};

const REPOSITORY: RepositoryId = RepositoryId([0x11; 32]);
const BLOCK: BlockId = BlockId([0x22; 32]);
const CURSOR: Cursor = Cursor {
    position: 300,
    digest: [0x33; 8],
};
const REVISION: StoreRevision = StoreRevision {
    incarnation: 7,
    cursor: RootCursor {
        sequence: 300,
        digest: 5,
    },
};
const REVISION_HEX: &str = "07 00*7 ac 02 05 00*7";

/// Parses hexadecimal bytes that spaces separate. `ab*3` is that byte three times.
fn parse_hex(text: &str) -> Bytes {
    let parse_run = |run: &str| {
        let (byte, count) = run.split_once('*').unwrap_or((run, "1"));
        vec![u8::from_str_radix(byte, 16).unwrap(); count.parse().unwrap()]
    };
    text.split_whitespace().flat_map(parse_run).collect()
}

fn decode_session(text: &str) -> Result<Vec<(u64, Message)>, SessionError> {
    Message::decode_frame(parse_hex(text)).collect()
}

#[test]
fn frames_match_their_vectors() {
    for (lane, expected) in [
        (Lane::Control, "00 00 03 02 ab cd"),
        (Lane::Session, "01 00 03 02 ab cd"),
        (Lane::Blocks, "02 00 03 02 ab cd"),
    ] {
        let (mut encoder, mut actual) = (FrameEncoder::new(lane), Vec::new());
        encoder.push_message(parse_hex("ab cd"));
        encoder.encode(&mut actual, usize::MAX);
        assert_eq!(actual, parse_hex(expected));
    }
}

#[test]
fn control_messages_match_their_vectors() {
    use ControlMessage::{Close, ForeignHello, Keepalive};
    let retry_delay = Duration::from_millis(300);
    let supported = VersionRange { min: 3, max: 4 };
    let hello = Hello {
        capabilities: Capabilities(5),
        kind: PartyKind::Relay,
        keepalive_interval: retry_delay,
        token: Some("abc".parse().unwrap()),
        is_token_accepted: false,
        unix_hour: None,
    };
    for (message, expected) in [
        (
            ControlMessage::Hello(hello),
            "00 02 02 05 01 ac 02 01 03 61 62 63 00",
        ),
        (ForeignHello(supported), "00 03 04"),
        (Keepalive, "41"),
        (
            ControlMessage::RelayTime(gannet_node::driver::RelayTime {
                queue: Duration::from_micros(100),
                computing: Duration::ZERO,
                disk: Duration::from_millis(30),
            }),
            "47 01 00 ac 02",
        ),
        (
            Close(CloseReason::UnsupportedVersion { supported }),
            "02 03 04",
        ),
        (Close(CloseReason::Overloaded { retry_delay }), "03 ac 02"),
        (Close(CloseReason::ShuttingDown), "04"),
        (
            Close(CloseReason::Failed {
                detail: "é".into()
            }),
            "05 02 c3 a9",
        ),
    ] {
        assert_eq!(message.encode(), parse_hex(expected), "{message:?}");
        for input in [expected, &format!("{expected} ff ff")] {
            assert_eq!(
                ControlMessage::decode(parse_hex(input)).as_ref(),
                Ok(&message)
            );
        }
    }
}

#[test]
fn hello_of_a_later_build_with_a_common_version_is_accepted() {
    let message = ControlMessage::decode(parse_hex("00 01 09 ff 7f 00 00 00 00 ab cd"));
    assert!(
        matches!(message, Ok(ControlMessage::Hello(_))),
        "{message:?}"
    );
}

#[test]
fn session_messages_match_their_vectors() {
    let payload = || parse_hex("ab cd");
    let build_open = |change: fn(&mut Open)| {
        let mut open = Open {
            name: RepositoryName::Prefix([0x11; 8], CURSOR),
            has_tips: false,
            is_proof_required: false,
            is_pull_only: false,
            is_own_logs_only: false,
            revocations: Vec::new(),
            ticket: None,
            grant_chain: Vec::new(),
            stream_budget: Default::default(),
            pull_limit_bytes: None,
        };
        change(&mut open);
        Message::Open(open.into())
    };
    let digest = [0x44; 12];
    #[rustfmt::skip]
    let vectors = [
        (build_open(|open| open.name = RepositoryName::Id(REPOSITORY)), "00 21 01 11*32"),
        (build_open(|open| open.has_tips = true), "00 13 02 11*8 ac 02 33*8"),
        (build_open(|open| open.is_proof_required = true), "00 13 04 11*8 ac 02 33*8"),
        (build_open(|open| open.is_pull_only = true), "00 13 08 11*8 ac 02 33*8"),
        (build_open(|open| open.is_own_logs_only = true), "00 13 10 11*8 ac 02 33*8"),
        (build_open(|open| open.ticket = Some([0x55; 32])), "00 33 20 11*8 ac 02 33*8 55*32"),
        (build_open(|open| open.grant_chain = vec![(PeerKey([0x66; 32]), parse_hex("ab"))]),
            "00 36 40 11*8 ac 02 33*8 01 66*32 01 ab"),
        (build_open(|open| open.stream_budget = StreamBudget { byte_count: 3072, includes_superseded: true }), "00 14 00 11*8 ac 02 33*8 07"),
        (Message::Subscribe, "43 00"),
        (Message::Update(Update { prefix: [0x11; 8], cursor: Default::default(), digest: [0x44; 12], segments: vec![payload()] }),
            "42 19 11*8 00 44*12 01 02 ab cd"),
        (build_open(|open| open.pull_limit_bytes = Some(0)), "00 15 80 02 11*8 ac 02 33*8 00"),
        (Message::Tips { locators: payload(), is_last: false }, "01 02 ab cd"),
        (Message::Tips { locators: payload(), is_last: true }, "02 02 ab cd"),
        (Message::Segment(payload()), "03 02 ab cd"),
        (Message::End, "04 00"),
        (Message::Cancel, "05 00"),
        (Message::Ack { locators: payload() }, "06 02 ab cd"),
        (Message::Pushed, "07 00"),
        (Message::Done { cursor: Some(CURSOR), digest, ticket: None }, "08 17 01 ac 02 33*8 44*12"),
        (Message::Done { cursor: None, digest, ticket: Some([0x55; 32]) }, "08 2d 02 44*12 55*32"),
        (Message::Reset, "09 00"),
        (Message::Fork, "0a 00"),
        (Message::Refused(Refusal::UnknownRepository), "0b 01 00"),
        (Message::Refused(Refusal::NotMember), "0b 01 01"),
        (Message::Refused(Refusal::Revoked), "0b 01 02"),
        (Message::Refused(Refusal::InvalidSegment), "0b 01 03"),
        (Message::Refused(Refusal::Unavailable), "0b 01 04"),
(Message::Refused(Refusal::QuotaExceeded), "0b 01 05"),
        (Message::Refused(Refusal::CatchingUp), "0b 01 06"),
        (Message::Stage(payload()), "0c 02 ab cd"),
        (Message::Release { index: 300 }, "0d 02 ac 02"),
        (Message::Changed(REPOSITORY), "0e 20 11*32"),
        (Message::Poll, "0f 00"),
        (Message::Watch { is_all: true }, "10 01 01"),
        (Message::Truncated, "11 00"),
        (Message::Pending { byte_count: 100 }, "57 01 64"),
        (Message::Truncate, "58 00"),
        (Message::Remaining(vec![[7; 8]]), "59 09 01 07*8"),
        (Message::Summary(BucketDigests { salt: 1, digests: vec![2, 3] }), "12 0d 01 00*7 02 02 00 03 00"),
        (Message::Differences(Differences { bucket_mask: 1, equal_digest: 2, fingerprints: vec![[3; 6]] }),
            "13 27 01 00*15 02 00*15 01 03*6"),
        (Message::Blocks(payload()), "41 02 ab cd"),
    ];
    for (message, expected) in vectors {
        let (mut actual, expected) = (Vec::new(), format!("81 01 {expected}"));
        message.encode(129, &mut actual);
        assert_eq!(actual, parse_hex(&expected), "{message:?}");
        assert_eq!(decode_session(&expected), Ok(vec![(129, message)]));
    }
}

#[test]
fn session_skips_what_a_later_build_may_add_and_stops_at_a_critical_kind() {
    // An optional kind, a field after `Release`'s index, and an unknown refusal.
    let messages = decode_session("01 7f 02 ab cd  01 0d 02 05 ff  01 0b 01 63");
    let expected = vec![
        (1, Message::Release { index: 5 }),
        (1, Message::Refused(Refusal::Other)),
    ];
    assert_eq!(messages, Ok(expected));
    let error = decode_session("01 3f 02 ab cd").unwrap_err();
    assert!(
        error
            .to_string()
            .contains("kind 63, which needs a newer Gannet"),
        "{error}"
    );
}

#[test]
fn block_messages_match_their_vectors() {
    use BlockMessage::*;
    let (repository, revision) = (REPOSITORY, Some(REVISION));
    let build_receipt = |offer_result| Receipt {
        repository,
        offer_result,
        revision: None,
        roots: vec![BLOCK],
    };
    let holdings = vec![Holding::Absent, Holding::Present, Holding::Complete];
    #[rustfmt::skip]
    let vectors = [
        (Check { cursor: REVISION.cursor, loss_cursor: 9 }, "00 ac 02 05 00*7 09"),
        (Checked { tags: None, update: None }, "01 00 00"),
        (Checked { tags: Some(vec![[0x77; 4]]), update: Some((REVISION, 9)) }, "01 01 01 77*4 01 REVISION 09"),
        (Invalidate { repository }, "02 11*32"),
        (Subscribe, "03"),
        (Query { repository, ids: vec![BLOCK] }, "04 11*32 01 22*32"),
        (Holdings { query_number: 4, revision, holdings, absence_cursor: None }, "05 04 01 REVISION 03 00 01 02"),
        (Watch { repository, cursor: RootCursor { sequence: 5, digest: 7 } }, "4a 11*32 05 07 00*7"),
        (Completions { repository, completions: None }, "4b 11*32 00"),
        (Completions { repository, completions: Some((vec![[0x22; 4]], RootCursor { sequence: 5, digest: 7 })) }, "4b 11*32 01 01 22*4 05 07 00*7"),
        (Changed { repository }, "06 11*32"),
        (Offer { repository, roots: vec![(BLOCK, 300)], class: Some(TransferClass::Media) }, "07 11*32 01 22*32 ac 02 04"),
        (Reclassify { repository, roots: vec![BLOCK], class: Some(TransferClass::Superseded) }, "49 11*32 01 22*32 01 06"),
        (Reclassify { repository, roots: vec![BLOCK], class: None }, "49 11*32 01 22*32 00"),
        (Receipt { repository, offer_result: OfferResult::Held, revision, roots: vec![BLOCK] }, "08 11*32 00 01 REVISION 01 22*32"),
        (build_receipt(OfferResult::Declined), "08 11*32 01 00 01 22*32"),
        (build_receipt(OfferResult::NotGranted), "08 11*32 02 00 01 22*32"),
        (build_receipt(OfferResult::Deferred), "08 11*32 03 00 01 22*32"),
        (build_receipt(OfferResult::Banned), "08 11*32 04 00 01 22*32"),
        (build_receipt(OfferResult::QuotaExceeded), "08 11*32 05 00 01 22*32"),
        (build_receipt(OfferResult::StorageFailed), "08 11*32 06 00 01 22*32"),
        (build_receipt(OfferResult::Needed), "08 11*32 07 00 01 22*32"),
        (Request { repository, piece_bytes: 4096, blocks: vec![(BLOCK, 5)] }, "09 11*32 80 20 01 22*32 05"),
        (Cancel { request_numbers: vec![0, 300] }, "0a 02 00 ac 02"),
        (Data { block_bytes: 300, piece: Bytes::new() }, "0b ac 02"),
        (Absent, "0c"),
        (Pause { is_paused: true }, "42 01"),
        (Arrival { arrived_bytes: 300, skipped_bytes: 5 }, "43 ac 02 05"),
        (Barrier([0x11; 8]), "48 11*8"),
        (ShortOffer { number: 2, repository, prefixes: vec![[0x22; 4]] }, "18 11*32 02 01 22*4"),
        (ShortReceipt { number: 2, revision: revision.unwrap(), digest: [0x33; 32], is_held: vec![true, false] }, "19 02 REVISION 33*32 02 01 00"),
        (Announce([0x11; 8]), "0f 11*8"),
        (Stream(StreamHeader { repository, announcement_count: 2, is_offer: true, payload_bytes: 300, revision, listed: vec![(BLOCK, 5)], classes: vec![TransferClass::Document] }),
            "10 11*32 02 01 ac 02 01 REVISION 01 22*32 05 02"),
        (StreamData { piece: parse_hex("ab") }, "11 ab"),
        (StreamReceipt { version_count: 300, revision }, "12 ac 02 01 REVISION"),
        (ChainQuery { repository, root: BLOCK }, "40 11*32 22*32"),
        (Chain { repository, root: BlockId([0x33; 32]), bases: vec![(BLOCK, 5)] }, "41 11*32 33*32 01 22*32 05"),
    ];
    for (message, expected) in vectors {
        let expected = parse_hex(&expected.replace("REVISION", REVISION_HEX));
        assert_eq!(message.encode(), expected, "{message:?}");
        // The classes are optional.
        let optional_bytes = usize::from(matches!(message, Offer { .. } | Stream(_)));
        for length in 0..expected.len() - optional_bytes {
            assert!(BlockMessage::decode(expected.slice(..length)).is_err());
        }
        assert_eq!(BlockMessage::decode(expected), Ok(message));
    }
    let data = Data {
        block_bytes: 2,
        piece: parse_hex("ab cd"),
    };
    assert_eq!(BlockMessage::decode(parse_hex("0b 02 ab cd")), Ok(data));
    // Release 0.4.0 states no class.
    let stream = BlockMessage::decode(parse_hex("10 11*32 02 01 ac 02 00 01 22*32 05"));
    assert!(
        matches!(stream, Ok(Stream(header)) if header.listed.len() == 1 && header.classes.is_empty())
    );
    let offer = BlockMessage::decode(parse_hex("07 11*32 01 22*32 05"));
    assert_eq!(
        offer,
        Ok(Offer {
            repository,
            roots: vec![(BLOCK, 5)],
            class: None
        })
    );
    // An unknown offer result, and a field after the roots.
    let receipt = BlockMessage::decode(parse_hex("08 11*32 63 00 01 22*32 ff"));
    assert_eq!(receipt, Ok(build_receipt(OfferResult::Deferred)));
}
