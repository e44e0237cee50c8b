//! Targets for the public decoders. What decodes must also survive a round trip.

use std::fmt::Debug;

use bytes::Bytes;
use gannet::{DeviceSecret, Payload, TreePath};
use gannet_core::{block::VerifiedBlock, codec::Reader, *};
use gannet_node::driver::{ControlMessage, FrameDecoder};
use gannet_transport::url::RemoteUrl;

pub fn fuzz_segment(input: &[u8]) {
    let mut reader = Reader::new(input.to_vec());
    let mut decoder = SegmentDecoder::default();
    while let Ok(segment) = decoder.decode(&mut reader) {
        assert_eq!(Segment::decode(segment.encode()).as_ref(), Ok(&segment));
        if let Ok(hashed) = segment.hash(RepositoryId([1; 32])) {
            assert!(hashed.get_segment().encode().len() <= MAX_ENCODED_SEGMENT_BYTES);
            decoder.remember(hashed.get_last_locator());
        }
    }
}

pub fn fuzz_release(input: &[u8]) {
    let (kind, data) = (RELEASE, Bytes::copy_from_slice(input));
    if let Some(release) = Release::from_body(&Body::Extension(Extension { kind, data })) {
        let decode = |body| Release::from_body(&body).unwrap().references;
        let references = Vec::from_iter(release.to_bodies().flat_map(decode));
        assert_eq!(references, release.references);
    }
}

pub fn fuzz_stored_rows(input: &[u8]) {
    fn check<T: Encoded + PartialEq + Debug>(input: &[u8]) {
        if let Ok(value) = T::from_bytes(input.to_vec()) {
            assert_eq!(T::from_bytes(value.to_bytes()), Ok(value));
        }
    }
    check::<Branch>(input);
    check::<Checkpoint>(input);
    check::<MembershipRecord>(input);
    check::<SegmentEntry>(input);
    check::<Totals>(input);
}

/// Sends `input` to a block engine as the payload of a stream, in pieces.
pub fn fuzz_stream(input: &[u8]) {
    use gannet_sync::blocks::{
        Engine, LinkKind, PartyKind,
        message::{Message, StreamHeader},
    };
    let mut engine = Engine::new(PartyKind::Device, 0);
    let link = engine.attach(PeerKey::ZERO, LinkKind::Relay);
    engine.accept_streams(link, RepositoryId::ZERO, vec![gannet_core::BlockId::ZERO]);
    let header = Message::Stream(StreamHeader {
        repository: RepositoryId::ZERO,
        announcement_count: 0,
        is_offer: true,
        payload_bytes: input.len(),
        revision: None,
        listed: Vec::new(),
        classes: Vec::new(),
    });
    let pieces = (input.chunks(input.len() % 13 + 1)).map(|piece| Message::StreamData {
        piece: Bytes::copy_from_slice(piece),
    });
    let _ = (std::iter::once(header).chain(pieces))
        .try_for_each(|message| engine.handle_message(link, message));
    assert!(
        engine.is_flushed(),
        "a block that no operation names was stored"
    );
}

pub fn fuzz_block(input: &[u8]) {
    if let Ok(block) = VerifiedBlock::new(input.to_vec()) {
        assert!(block.parse().is_ok() || block.list_links(None).is_empty());
    }
    if let Ok(message) =
        gannet_sync::blocks::message::Message::decode(Bytes::copy_from_slice(input))
    {
        assert!(gannet_sync::blocks::message::Message::decode(message.encode()).is_ok());
    }
}

pub fn fuzz_connection(input: &[u8]) {
    let (mut decoder, mut messages) = (FrameDecoder::default(), Vec::new());
    let _ = input
        .chunks(input.len() % 13 + 1)
        .try_for_each(|chunk| decoder.decode(chunk, &mut messages));
    assert!(
        messages
            .iter()
            .map(|(_, message)| message.len())
            .sum::<usize>()
            <= input.len()
    );
    if let Ok(message) = ControlMessage::decode(Bytes::copy_from_slice(input)) {
        assert!(ControlMessage::decode(message.encode()).is_ok());
    }
}

pub fn fuzz_site(input: &[u8]) {
    use gannet_sync::site::{Path, RemoteKind, Scheduler, message::Message};
    let Ok(message) = Message::decode(Bytes::copy_from_slice(input)) else {
        return;
    };
    assert_eq!(Message::decode(message.encode()).as_ref(), Ok(&message));
    let mut site = Scheduler::new(PeerKey([1; 32]));
    let ids = [(2, RemoteKind::Neighbor), (0, RemoteKind::Relay)].map(|(byte, kind)| {
        site.add_remote(
            PeerKey([byte; 32]),
            [RepositoryId::ZERO],
            kind,
            Path::default(),
        )
    });
    site.handle_message(PeerKey([2; 32]), 1, message);
    for id in ids {
        site.poll_plan(id);
    }
}

pub fn fuzz_payload(input: &[u8]) {
    let roots = [BlockId([1; 32]), BlockId([2; 32])];
    if let Ok(body) = gannet_model::tag::TagBody::decode(Bytes::copy_from_slice(input)) {
        std::hint::black_box(body.encode());
    }
    if let Ok(batch) = gannet_model::payload::Batch::decode(Bytes::copy_from_slice(input)) {
        for index in 0..4 {
            let _ = batch.read_payload(index, &roots, gannet::VersionRef::for_unwritten);
        }
    }
    for root_count in 0..=roots.len() {
        if let Ok(payload) = Payload::decode(Bytes::copy_from_slice(input), &roots[..root_count]) {
            let (encoding, roots) = payload.encode();
            assert_eq!(Payload::decode(encoding.into(), &roots).ok(), Some(payload));
        }
    }
}

pub fn fuzz_text(input: &[u8]) {
    let Ok(text) = std::str::from_utf8(input) else {
        return;
    };
    for candidate in [
        text.to_owned(),
        format!("gannet://{text}?pin={}", PeerKey([0x58; 32])),
    ] {
        if let Ok(url) = candidate.parse::<RemoteUrl>() {
            assert!(
                url.to_string_with_token()
                    .parse::<RemoteUrl>()
                    .is_ok_and(|parsed| parsed == url)
            );
        }
    }
    if let Ok(path) = text.parse::<TreePath>() {
        assert!(
            !path
                .split('/')
                .any(|component| matches!(component, "" | "." | ".." | ".gannet"))
        );
    }
    let _ = (text.parse::<DeviceKey>(), text.parse::<DeviceSecret>());
}
