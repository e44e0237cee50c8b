//! A relay with its own key that passes each connection on to an honest relay and rewrites the answers.

use std::sync::Arc;

use bytes::Bytes;
use gannet_core::Cursor;
use gannet_node::driver::{ConnectionOptions, Hello, LaneReceiver, LaneSender, PartyKind, Wire};
use gannet_sync::session::{Channel, Message};
use gannet_testing::allocate_loopback_address;
use gannet_transport::{Connection, Identity, Listener, TransportError, connect, url::RemoteUrl};
use parking_lot::Mutex;
use tokio::{runtime::Runtime, sync::mpsc::Sender};

/// How a [`LyingRelay`] rewrites the honest relay's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Omits every segment.
    DropSegments,
    /// Sends the segments of each frame in reverse order.
    Reorder,
    /// Sends each segment three times.
    Replay,
    /// Flips a bit in the middle of each segment.
    FlipBit,
    /// Replaces the last 32 bytes of each segment, as a forger without the key must.
    Forge,
    /// Sends each segment in the exchange of a neighboring repository.
    MixRepositories,
    /// States no tips.
    HideTips,
    /// Completes with a cursor that it never had.
    FalseCursor,
    /// Completes with a wrong digest.
    FalseDigest,
    /// Sends nothing but keepalives.
    Stall,
    /// Repeats the first segment without end.
    EndlessSegments,
    /// Sends empty acknowledgements without end.
    EndlessAcknowledgements,
}

/// A relay on a loopback port that starts out honest. Dropping it stops it.
pub struct LyingRelay {
    url: RemoteUrl,
    lie: Arc<Mutex<Option<Lie>>>,
    _runtime: Runtime,
}

impl LyingRelay {
    /// Listens, and passes connections on to `upstream`, whose URL must have its token.
    pub fn start(upstream: RemoteUrl) -> Result<Self, TransportError> {
        let (runtime, identity) = (crate::create_runtime(), Identity::from_seed(&[0x11; 32]));
        let mut listener =
            runtime.block_on(Listener::bind(allocate_loopback_address(), &identity))?;
        let (url, lie) = (listener.get_url(), Arc::new(Mutex::new(None)));
        let current_lie = lie.clone();
        runtime.spawn(async move {
            loop {
                let connection = listener.accept().await;
                let lie = *current_lie.lock();
                tokio::spawn(forward_connection(
                    connection,
                    upstream.clone(),
                    identity.clone(),
                    lie,
                ));
            }
        });
        Ok(Self {
            url,
            lie,
            _runtime: runtime,
        })
    }

    /// Returns the Byzantine peer's URL.
    pub fn get_url(&self) -> &RemoteUrl {
        &self.url
    }

    /// Sets the behavior of later connections. `None` is honest.
    pub fn set_lie(&self, lie: Option<Lie>) {
        *self.lie.lock() = lie;
    }
}

async fn forward_connection(
    connection: Connection,
    upstream: RemoteUrl,
    identity: Identity,
    lie: Option<Lie>,
) {
    let options = ConnectionOptions::default();
    let (target_wire, target, _close_target) = Wire::new(options.clone());
    let (honest_wire, honest, _close_honest) = Wire::new(options.clone());
    let hello = Hello {
        capabilities: Default::default(),
        kind: PartyKind::Relay,
        keepalive_interval: target.status.get_keepalive_request(),
        token: None,
        is_token_accepted: false,
        unix_hour: None,
    };
    drop(target.local_hello.send(hello.clone()));
    drop(honest.local_hello.send(Hello {
        token: upstream.token.clone(),
        ..hello
    }));
    tokio::select! {
        _ = target_wire.run(async { Ok(connection) }) => {}
        _ = honest_wire.run(connect(&upstream, &identity, options.idle_timeout)) => {}
        _ = forward_session(target.session_receiver, honest.session_sender, None) => {}
        _ = forward_session(honest.session_receiver, target.session_sender, lie) => {}
        _ = forward_blocks(target.block_receiver, honest.block_sender) => {}
        _ = forward_blocks(honest.block_receiver, target.block_sender) => {}
    }
}

async fn forward_blocks(mut receiver: LaneReceiver, sender: LaneSender) -> Option<()> {
    loop {
        sender.send(receiver.recv().await?).await.ok()?;
    }
}

async fn forward_session(
    mut receiver: LaneReceiver,
    sender: Sender<Vec<Bytes>>,
    lie: Option<Lie>,
) -> Option<()> {
    sender.send(Vec::new()).await.ok()?;
    loop {
        let decoded: Result<Vec<_>, _> = Message::decode_frame(receiver.recv().await?).collect();
        let mut messages = decoded.ok()?;
        let first_segment = messages
            .iter()
            .find(|(_, message)| is_segment(message))
            .cloned();
        let endless = match (lie, first_segment) {
            (Some(Lie::EndlessSegments), segment) => segment,
            (Some(Lie::EndlessAcknowledgements), Some((channel, _))) => Some((
                channel,
                Message::Ack {
                    locators: Bytes::new(),
                },
            )),
            _ => None,
        };
        if let Some(message) = endless {
            let frame = encode_frame(vec![message; 50]);
            loop {
                sender.send(vec![frame.clone(); 100]).await.ok()?;
            }
        }
        if let Some(lie) = lie {
            messages = rewrite_messages(messages, lie);
        }
        if !messages.is_empty() {
            sender.send(vec![encode_frame(messages)]).await.ok()?;
        }
    }
}

fn rewrite_messages(messages: Vec<(Channel, Message)>, lie: Lie) -> Vec<(Channel, Message)> {
    let mut segments: Vec<_> = messages
        .iter()
        .filter(|(_, message)| is_segment(message))
        .cloned()
        .collect();
    let edit = |bytes: Bytes, change: fn(&mut [u8])| {
        let mut bytes = bytes.to_vec();
        change(&mut bytes);
        Message::Segment(bytes.into())
    };
    let rewrite = |(channel, mut message): (Channel, Message)| {
        match (lie, &mut message) {
            (Lie::Stall, _) | (Lie::DropSegments, Message::Segment(_)) => return Vec::new(),
            (Lie::Reorder, Message::Segment(_)) => return segments.pop().into_iter().collect(),
            (Lie::Replay, Message::Segment(_)) => return vec![(channel, message); 3],
            (Lie::MixRepositories, Message::Segment(_)) => {
                return vec![(((channel - 1) ^ 1) + 1, message)];
            }
            (Lie::FlipBit, Message::Segment(bytes)) => {
                message = edit(bytes.clone(), |bytes| bytes[bytes.len() / 2] ^= 1);
            }
            (Lie::Forge, Message::Segment(bytes)) => {
                message = edit(bytes.clone(), |bytes| {
                    bytes.iter_mut().rev().take(32).for_each(|byte| *byte = 1)
                });
            }
            (Lie::HideTips, Message::Tips { locators, .. }) => *locators = Bytes::new(),
            (Lie::FalseCursor, Message::Done { cursor, .. }) => {
                *cursor = Some(Cursor {
                    position: 1_000_000,
                    digest: [1; 8],
                });
            }
            (Lie::FalseDigest, Message::Done { digest, .. }) => digest[0] ^= 1,
            _ => {}
        }
        vec![(channel, message)]
    };
    messages.into_iter().flat_map(rewrite).collect()
}

fn is_segment(message: &Message) -> bool {
    matches!(message, Message::Segment(_))
}

fn encode_frame(messages: Vec<(Channel, Message)>) -> Bytes {
    let mut frame = Vec::new();
    for (channel, message) in messages {
        message.encode(channel, &mut frame);
    }
    frame.into()
}
