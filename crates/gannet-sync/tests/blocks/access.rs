//! Grants, and peers that break the protocol.

use bytes::Bytes;
use gannet_core::{BlockId, PeerKey, block::compute_block_id};
use gannet_memory::MemoryStorage;
use gannet_sync::blocks::{
    Engine, JobContext, LinkError, LinkKind, OfferResult, PartyKind,
    limits::{MAX_MESSAGE_ENTRIES, MAX_OUTSTANDING_OFFERS},
    message::{Holding, Message},
};

use crate::{
    checker::File,
    world::{OTHER_REPOSITORY, REPOSITORY, SECOND, Shape, World},
};

const SHAPE: Shape = Shape::new(1000, 20);

#[test]
fn blocks_move_only_after_a_grant_and_stop_at_a_revocation() {
    let mut world = World::new(1);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let (download, upload) = (
        world.add_file(100, 10_000, &[relay]),
        world.add_file(1, 5000, &[device]),
    );
    world.add_want(device, &download);
    let connection = world.dial(device, relay, SHAPE);
    world.grant(connection, 0, REPOSITORY);
    world.settle(&[connection]);
    let report = world.get_report(connection);
    assert_eq!(
        (report.received_bytes, report.refusal),
        (0, Some(OfferResult::NotGranted))
    );
    world.grant(connection, 1, REPOSITORY);
    world.run_for(2 * SECOND);
    assert!(world.is_complete(relay, &upload) && world.get_report(connection).received_bytes > 0);
    world.revoke(connection, 1, REPOSITORY);
    world.settle(&[connection]);
    assert!(!world.is_complete(device, &download));
}

#[test]
fn block_of_another_repository_is_not_served_under_a_granted_one() {
    let mut world = World::new(2);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.insert_file(
        File::from_payloads(OTHER_REPOSITORY, vec![vec![1; 5000]], 2),
        &[relay],
    );
    world.add_want(
        device,
        &File {
            repository: REPOSITORY,
            ..file
        },
    );
    assert_eq!(world.sync(device, relay, SHAPE).received_bytes, 0);
}

#[test]
fn undelivered_offers_take_a_bounded_share_of_a_relay() {
    let (storage, mut engine) = (MemoryStorage::default(), Engine::new(PartyKind::Relay, 0));
    let link = engine.attach(PeerKey::ZERO, LinkKind::Inbound { has_token: false });
    engine.grant(link, REPOSITORY);
    for page in 0..20 {
        let roots = (0..MAX_MESSAGE_ENTRIES)
            .map(|index| (compute_block_id(format!("{page} {index}").as_bytes()), 1));
        let mut inputs = vec![Message::Offer {
            repository: REPOSITORY,
            roots: roots.collect(),
            class: None,
        }];
        while let Some(input) = inputs.pop() {
            engine.handle_message(link, input).unwrap();
            while let Some(job) = engine.poll_job() {
                engine.handle_outcome(job.run(JobContext {
                    storage: &storage,
                    update_wants: &|_| Ok(()),
                }));
            }
            while let Some(output) = engine.poll_message(link).unwrap() {
                if let Message::Request { blocks, .. } = output {
                    inputs.extend(vec![Message::Absent; blocks.len()]);
                }
            }
        }
    }
    assert_eq!(
        engine.get_progress().remaining_download_bytes,
        MAX_OUTSTANDING_OFFERS as u64
    );
}

#[test]
fn unsolicited_answers_are_errors() {
    let (repository, roots) = (REPOSITORY, vec![BlockId::ZERO]);
    for message in [
        Message::Absent,
        Message::Data {
            block_bytes: 1,
            piece: Bytes::from_static(b"x"),
        },
        Message::Checked {
            tags: None,
            update: None,
        },
        Message::Holdings {
            absence_cursor: None,
            query_number: 0,
            revision: None,
            holdings: vec![Holding::Complete],
        },
        Message::Receipt {
            repository,
            offer_result: OfferResult::Declined,
            revision: None,
            roots,
        },
    ] {
        let mut engine = Engine::new(PartyKind::Relay, 0);
        let link = engine.attach(PeerKey::ZERO, LinkKind::Inbound { has_token: false });
        assert!(matches!(
            engine.handle_message(link, message),
            Err(LinkError::UnexpectedMessage { .. })
        ));
    }
}

#[test]
fn questions_from_a_peer_that_reads_no_answers_are_bounded() {
    let (repository, id) = (REPOSITORY, BlockId::ZERO);
    for message in [
        Message::Query {
            repository,
            ids: vec![id; MAX_MESSAGE_ENTRIES],
        },
        Message::Offer {
            repository,
            roots: vec![(id, 1); MAX_MESSAGE_ENTRIES],
            class: None,
        },
        Message::Request {
            repository,
            piece_bytes: 0,
            blocks: vec![(id, 0); MAX_MESSAGE_ENTRIES],
        },
    ] {
        let mut engine = Engine::new(PartyKind::Relay, 0);
        let link = engine.attach(PeerKey::ZERO, LinkKind::Inbound { has_token: false });
        let result = (0..9).try_for_each(|_| engine.handle_message(link, message.clone()));
        assert!(matches!(result, Err(LinkError::TooManyOutstanding { .. })));
    }
}
