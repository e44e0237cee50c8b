//! The order in which a connection writes the messages of its lanes.

use std::time::Duration;

use bytes::Bytes;
use gannet_node::driver::{
    Capabilities, ConnectionOptions, FrameDecoder, Hello, Lane, PartyKind, Wire,
};
use gannet_sync::blocks::message::Message;
use gannet_transport::{Identity, Listener, connect};
use tokio::io::AsyncReadExt;

const PIECE_COUNT: usize = 12;

/// Queues `session_batch`, then `content` and a stream, then `answers`. Returns the lanes of the messages as they arrive.
async fn list_arriving_lanes(
    session_batch: Vec<Bytes>,
    content: &[Message],
    answers: &[Message],
) -> Vec<Lane> {
    let messages = list_arriving_messages(session_batch, &[], content, answers).await;
    Vec::from_iter(messages.iter().map(|(lane, _)| *lane))
}

/// Also queues each of `later_batches` as soon as the connection takes it, and returns the messages too.
async fn list_arriving_messages(
    session_batch: Vec<Bytes>,
    later_batches: &[Bytes],
    content: &[Message],
    answers: &[Message],
) -> Vec<(Lane, Bytes)> {
    let message_count =
        1 + session_batch.len() + later_batches.len() + content.len() + PIECE_COUNT + answers.len();
    let [server, client] = [1, 2].map(|seed| Identity::from_seed(&[seed; 32]));
    let address = "127.0.0.1:0".parse().unwrap();
    let mut listener = Listener::bind(address, &server).await.unwrap();
    let (wire, endpoints, _close) = Wire::new(ConnectionOptions::default());
    let hello = Hello {
        capabilities: Capabilities(0),
        kind: PartyKind::Device,
        keepalive_interval: Duration::from_secs(5),
        token: None,
        is_token_accepted: false,
        unix_hour: None,
    };
    endpoints.local_hello.send(hello).unwrap();
    endpoints.session_sender.send(session_batch).await.unwrap();
    let piece = vec![0; 4096].into();
    let pieces = std::iter::repeat_n(Message::StreamData { piece }, PIECE_COUNT);
    for message in content.iter().cloned().chain(pieces) {
        endpoints
            .content_sender
            .send(message.encode())
            .await
            .unwrap();
    }
    for message in answers {
        endpoints.block_sender.send(message.encode()).await.unwrap();
    }
    let (session_sender, later_batches) =
        (endpoints.session_sender.clone(), later_batches.to_vec());
    tokio::spawn(async move {
        for message in later_batches {
            session_sender.send(vec![message]).await.unwrap();
        }
    });
    let url = listener.get_url();
    tokio::spawn(wire.run(async move { connect(&url, &client, Duration::from_secs(30)).await }));

    let (mut reader, _writer) = listener.accept().await.into_split();
    let (mut decoder, mut messages) = (FrameDecoder::default(), Vec::new());
    while messages.len() < message_count {
        let byte = reader.read_u8().await.unwrap();
        decoder.decode(&[byte], &mut messages).unwrap();
    }
    messages
}

#[tokio::test]
async fn stream_takes_turns_with_later_operations() {
    let operations = Bytes::from(vec![0; 30_000]);
    let later_batches = vec![operations.clone(); 8];
    let messages = list_arriving_messages(vec![operations.clone()], &later_batches, &[], &[]).await;
    let last_piece_index = (messages.iter()).rposition(|(_, message)| *message != operations);
    let preceding_batch_count = last_piece_index.unwrap() - PIECE_COUNT;
    // The stream has 49 kB.
    assert!(
        (1..=3).contains(&preceding_batch_count),
        "{preceding_batch_count}"
    );
}

#[tokio::test]
async fn answer_overtakes_a_queued_stream_and_a_long_session_message() {
    for session_batch in [Vec::new(), vec![vec![0; 200_000].into()]] {
        let lanes = list_arriving_lanes(
            session_batch,
            &[],
            &[Message::Checked {
                tags: None,
                update: None,
            }],
        )
        .await;
        assert_eq!(lanes[..3], [Lane::Control, Lane::Blocks, Lane::Session]);
    }
}

#[tokio::test]
async fn block_message_is_written_before_the_stream_that_follows_it() {
    let lanes = list_arriving_lanes(Vec::new(), &[Message::Absent], &[]).await;
    assert_eq!(lanes[..3], [Lane::Control, Lane::Blocks, Lane::Session]);
}
