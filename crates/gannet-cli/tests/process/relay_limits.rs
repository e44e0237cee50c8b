//! A relay process with 512 MB refuses input past each limit of a connection and keeps serving members.

mod quotas;

use std::time::{Duration, Instant};

use bytes::Bytes;
use gannet_core::{MAX_ENCODED_SEGMENT_BYTES, RepositoryId, codec::Writer};
use gannet_node::driver::{
    CloseReason, ControlMessage, FrameDecoder, FrameEncoder, Hello, Lane, MAX_CONNECTIONS_PER_KEY,
    MAX_LANE_MESSAGE_BYTES, PartyKind,
};
use gannet_sync::session::{MAX_OPEN_EXCHANGE_COUNT, Message, Open, RepositoryName};
use gannet_transport::{Connection, Identity, connect, url::RemoteUrl};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::Runtime,
};

use crate::harness::{Device, Environment, Relay, TIMEOUT};

const MEMORY_CAP_BYTES: u64 = 512_000_000;

struct Fixture {
    relay: Relay,
    url: RemoteUrl,
    members: [Device; 2],
    runtime: Runtime,
    _environment: Environment,
}

impl Fixture {
    fn new() -> Self {
        let environment = Environment::new();
        let mut relay = environment.start_relay("relay");
        let limit = Rlimit {
            current: Some(MEMORY_CAP_BYTES),
            maximum: Some(MEMORY_CAP_BYTES),
        };
        prlimit(
            Pid::from_raw(relay.get_process().get_id() as i32),
            Resource::Data,
            limit,
        )
        .unwrap();
        Self {
            members: environment.create_team(&relay, ["alice", "bob"]),
            url: relay.url.parse().unwrap(),
            relay,
            runtime: Runtime::new().unwrap(),
            _environment: environment,
        }
    }

    /// Connects with the key numbered `key_index` and sends `input`.
    async fn send(&self, key_index: usize, input: &[u8]) -> Connection {
        let identity = Identity::from_seed(blake3::hash(&key_index.to_le_bytes()).as_bytes());
        let mut connection = connect(&self.url, &identity, TIMEOUT).await.unwrap();
        // The relay may close the connection before it has read everything.
        drop(connection.write_all(input).await);
        drop(connection.flush().await);
        connection
    }

    fn assert_members_are_served(&mut self, text: &str) {
        assert!(self.relay.get_process().is_running());
        self.members[0].write_file("note", text);
        for member in &self.members {
            member.run_ok(&["sync"]);
        }
        assert_eq!(self.members[1].read_text("note").unwrap(), text);
    }

    fn encode_hello(&self, has_token: bool) -> Vec<u8> {
        let hello = Hello {
            capabilities: Default::default(),
            kind: PartyKind::Device,
            keepalive_interval: TIMEOUT,
            token: self.url.token.clone().filter(|_| has_token),
            is_token_accepted: false,
            unix_hour: None,
        };
        encode_message(Lane::Control, ControlMessage::Hello(hello).encode())
    }
}

#[test]
fn input_past_each_limit_is_refused_with_its_cause() {
    let mut fixture = Fixture::new();
    let hello = fixture.encode_hello(true);
    let after_hello = |input: Vec<u8>| [hello.clone(), input].concat();
    let announce =
        |lane: Lane, length: usize| encode_message(lane, vec![0; length])[..100].to_vec();
    let segment = Message::Segment(vec![0; MAX_ENCODED_SEGMENT_BYTES + 1].into());
    let opens =
        (1..=MAX_OPEN_EXCHANGE_COUNT as u64 + 1).map(|channel| (channel, create_open(channel)));
    let mut huge_length = vec![Lane::Session as u8, 0, 10];
    huge_length.write_varint(u64::MAX);
    for (input, expected) in [
        (vec![9, 0, 1], "lane has the invalid value 9"),
        (vec![1, 0xff, 0xff], "frame length"),
        (announce(Lane::Control, 2000), "message length is 2000"),
        (encode_message(Lane::Session, vec![0]), "hello"),
        (
            encode_message(
                Lane::Control,
                ControlMessage::ForeignHello(gannet_node::driver::VersionRange { min: 3, max: 4 })
                    .encode(),
            ),
            "protocol version 2 only",
        ),
        (after_hello(hello.clone()), "hello"),
        (
            after_hello(encode_message(Lane::Control, vec![63])),
            "control message of kind 63, which needs a newer Gannet",
        ),
        (
            after_hello(encode_session([(1, Message::Unknown(63))])),
            "session message of kind 63",
        ),
        (
            after_hello(
                [
                    encode_message(Lane::Control, vec![127, 1]),
                    encode_session([(1, Message::Unknown(127))]),
                    encode_message(Lane::Blocks, vec![127, 1]),
                    encode_message(Lane::Blocks, vec![63]),
                ]
                .concat(),
            ),
            "block message of kind 63",
        ),
        (
            after_hello(announce(Lane::Session, MAX_LANE_MESSAGE_BYTES + 1)),
            "above the limit",
        ),
        (
            after_hello(announce(Lane::Blocks, MAX_LANE_MESSAGE_BYTES + 1)),
            "above the limit",
        ),
        (after_hello(huge_length), "above the limit"),
        (
            after_hello(encode_session([(1, create_open(1)), (1, segment)])),
            "above the limit",
        ),
        (after_hello(encode_session(opens)), "open exchange count"),
        (
            after_hello(encode_message(Lane::Blocks, vec![0xff; 100])),
            "invalid block message",
        ),
    ] {
        let start_time = Instant::now();
        let reason = fixture
            .runtime
            .block_on(async { read_close_reason(fixture.send(0, &input).await).await });
        println!("refused in {:.1?}: {reason}", start_time.elapsed());
        assert!(reason.to_string().contains(expected), "{reason}");
        fixture.assert_members_are_served(&reason.to_string().repeat(2));
    }
}

#[test]
fn one_key_gets_a_bounded_number_of_connections() {
    let mut fixture = Fixture::new();
    let hello = fixture.encode_hello(true);
    let _connections = fixture.runtime.block_on(async {
        let mut connections = Vec::new();
        for _ in 0..MAX_CONNECTIONS_PER_KEY {
            let mut connection = fixture.send(0, &hello).await;
            connection.read_u8().await.unwrap();
            // A write after the handshake confirms the connection at once.
            let keepalive = encode_message(Lane::Control, ControlMessage::Keepalive.encode());
            connection.write_all(&keepalive).await.unwrap();
            connections.push(connection);
        }
        let reason = read_close_reason(fixture.send(0, &hello).await).await;
        assert!(matches!(reason, CloseReason::Overloaded { .. }), "{reason}");
        connections
    });
    fixture.assert_members_are_served("text");
}

#[test]
fn incomplete_messages_of_many_non_members_stay_within_the_memory_cap() {
    let mut fixture = Fixture::new();
    let mut input = fixture.encode_hello(false);
    for lane in [Lane::Session, Lane::Blocks] {
        // The last frame of each message is left out.
        let frames = encode_message(lane, vec![0; MAX_LANE_MESSAGE_BYTES - 100]);
        input.extend(&frames[..15 * (3 + 16 * 1024)]);
    }
    let limit = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit,
            maximum: limit,
        },
    )
    .unwrap();
    let _connections = fixture.runtime.block_on(async {
        let mut connections = Vec::new();
        for key_index in 0..=MEMORY_CAP_BYTES as usize / input.len() {
            connections.push(fixture.send(key_index, &input).await);
        }
        connections
    });
    fixture.assert_members_are_served("text");
}

fn create_open(number: u64) -> Message {
    Message::Open(Box::new(Open {
        name: RepositoryName::Id(RepositoryId(blake3::hash(&number.to_le_bytes()).into())),
        has_tips: true,
        is_proof_required: false,
        is_pull_only: false,
        is_own_logs_only: false,
        revocations: Vec::new(),
        ticket: None,
        grant_chain: Vec::new(),
        stream_budget: Default::default(),
        pull_limit_bytes: None,
    }))
}

fn encode_session(messages: impl IntoIterator<Item = (u64, Message)>) -> Vec<u8> {
    let mut frame = Vec::new();
    for (channel, message) in messages {
        message.encode(channel, &mut frame);
    }
    encode_message(Lane::Session, frame)
}

fn encode_message(lane: Lane, message: impl Into<Bytes>) -> Vec<u8> {
    let (mut encoder, mut output) = (FrameEncoder::new(lane), Vec::new());
    encoder.push_message(message.into());
    encoder.encode(&mut output, usize::MAX);
    output
}

async fn read_close_reason(mut connection: Connection) -> CloseReason {
    let (mut decoder, mut buffer) = (FrameDecoder::default(), [0; 4096]);
    loop {
        // Shorter than the relay's own timeouts, which must not be what ends the connection.
        let read = tokio::time::timeout(Duration::from_secs(15), connection.read(&mut buffer));
        let (byte_count, mut messages) = (read.await.unwrap().unwrap(), Vec::new());
        assert!(byte_count > 0, "the connection closed without a reason");
        decoder
            .decode(&buffer[..byte_count], &mut messages)
            .unwrap();
        for (_, message) in messages
            .into_iter()
            .filter(|(lane, _)| *lane == Lane::Control)
        {
            if let Ok(ControlMessage::Close(reason)) = ControlMessage::decode(message) {
                return reason;
            }
        }
    }
}
