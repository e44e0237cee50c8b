//! The block service between stores on disk, over in-process lanes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gannet_core::{BlockId, PeerKey, RepositoryId};
use gannet_memory::build_plain_tree;
use gannet_node::{
    blocks::{BlockService, LinkError, LinkHandle, LinkKind, PartyKind, TransferError},
    driver::{BlockLane, LaneSender, Peer, create_lane_queue},
};
use gannet_store::{BlockStore, BlockStoreOptions};
use tempfile::TempDir;

const REPOSITORY: RepositoryId = RepositoryId([1; 32]);
const RELAY_KEY: PeerKey = PeerKey([9; 32]);
const TIMEOUT: Duration = Duration::from_secs(50);

struct Node {
    store: BlockStore,
    service: BlockService,
    _directory: TempDir,
}

impl Node {
    fn new(mode: PartyKind) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = BlockStore::open(directory.path(), BlockStoreOptions::default()).unwrap();
        Self {
            service: BlockService::new(Arc::new(store.clone()), mode),
            store,
            _directory: directory,
        }
    }

    fn add_file(&self, block_count: u32, block_bytes: usize) -> (BlockId, u64) {
        let blocks = build_plain_tree(
            (0..block_count).map(|index| index.to_le_bytes().repeat(block_bytes / 4)),
            16,
        );
        self.store.put_blocks(&REPOSITORY, &blocks).unwrap();
        let root = self
            .store
            .measure_root(&REPOSITORY, blocks.last().unwrap().get_id())
            .unwrap()
            .unwrap();
        self.store.add_roots(&REPOSITORY, &[root]).unwrap();
        (root.id, root.tree_bytes)
    }

    fn attach(&self, lane: BlockLane, kind: LinkKind) -> LinkHandle {
        let link = self.service.attach(lane, kind);
        link.grant(REPOSITORY);
        link
    }

    async fn sync(&self, relay: &Node) {
        let (near, far) = create_lanes();
        let _far = relay.attach(far, LinkKind::Inbound { has_token: false });
        self.attach(near, LinkKind::Relay)
            .wait_until_settled(TIMEOUT)
            .await
            .unwrap();
    }
}

fn create_lanes() -> (BlockLane, BlockLane) {
    let ((near_sender, far_receiver), (far_sender, near_receiver)) =
        (create_lane_queue(1 << 19), create_lane_queue(1 << 19));
    let create_lane = |key, sender: LaneSender, receiver| BlockLane {
        peer: Peer {
            key,
            has_token: false,
        },
        content_sender: sender.clone(),
        sender,
        receiver,
    };
    (
        create_lane(RELAY_KEY, near_sender, near_receiver),
        create_lane(PeerKey::ZERO, far_sender, far_receiver),
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn content_passes_through_a_relay_and_refills_a_wiped_one() {
    let (author, relay, reader) = (
        Node::new(PartyKind::Device),
        Node::new(PartyKind::Relay),
        Node::new(PartyKind::Device),
    );
    let files = [
        author.add_file(1, 5000),
        author.add_file(300, 10_000),
        author.add_file(80, 1 << 20),
    ];
    let count_not_held = |node: &Node| {
        node.store
            .count_not_held(&REPOSITORY, &[RELAY_KEY])
            .unwrap()
    };
    assert!(count_not_held(&author) > 380);
    author.sync(&relay).await;
    reader.store.set_wants(&REPOSITORY, &files).unwrap();
    reader.sync(&relay).await;
    assert_eq!([&author, &reader].map(count_not_held), [0, 0]);
    let progress = reader.service.get_progress();
    assert_eq!(
        (progress.received_bytes, progress.sent_bytes),
        (files.iter().map(|file| file.1).sum(), 0)
    );
    let wiped = Node::new(PartyKind::Relay);
    reader.sync(&wiped).await;
    assert_eq!(
        wiped
            .store
            .are_complete(&REPOSITORY, &files.map(|file| file.0))
            .unwrap(),
        [true; 3]
    );
}

#[tokio::test]
async fn download_completes_while_the_content_queue_is_full() {
    let (device, relay) = (Node::new(PartyKind::Device), Node::new(PartyKind::Relay));
    device.add_file(1, 5000);
    let file = relay.add_file(20, 10_000);
    device.store.set_wants(&REPOSITORY, &[file]).unwrap();
    let ((near, far), (content_sender, unread)) = (create_lanes(), create_lane_queue(1));
    unread.set_low_water_mark(0);
    content_sender.send(Bytes::new()).await.unwrap();
    let mut completions = device.service.subscribe();
    let _far = relay.attach(far, LinkKind::Inbound { has_token: false });
    let _near = device.attach(
        BlockLane {
            content_sender,
            ..near
        },
        LinkKind::Relay,
    );
    let completion = tokio::time::timeout(TIMEOUT, completions.recv()).await;
    assert_eq!(completion.unwrap(), Ok(REPOSITORY));
}

#[tokio::test]
async fn silent_closed_and_malformed_lanes_fail_and_ban_nobody() {
    let device = Node::new(PartyKind::Device);
    device.add_file(1, 5000);
    let (near, far) = create_lanes();
    let link = device.attach(near, LinkKind::Relay);
    let timeout = Duration::from_millis(50);
    assert_eq!(
        link.wait_until_settled(timeout).await,
        Err(TransferError::Inactive { timeout })
    );
    drop(far);
    assert_eq!(
        link.wait_until_settled(TIMEOUT).await,
        Err(TransferError::Closed)
    );

    let (near, far) = create_lanes();
    let link = device.attach(near, LinkKind::Relay);
    // A truncated `Query`.
    far.sender
        .send(Bytes::from_static(b"\x04HTTP/1.1"))
        .await
        .unwrap();
    assert!(matches!(
        link.wait_until_ended().await,
        TransferError::Link(LinkError::Decode(_))
    ));
    assert_eq!(device.store.list_bans(Duration::ZERO).unwrap(), []);
    assert_eq!(
        device
            .store
            .count_not_held(&REPOSITORY, &[RELAY_KEY])
            .unwrap(),
        1
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn panic_in_a_job_fails_its_link_and_frees_its_worker() {
    let (author, mut reader) = (Node::new(PartyKind::Device), Node::new(PartyKind::Device));
    let storage = Arc::new(reader.store.clone());
    reader.service =
        BlockService::with_want_hook(storage, PartyKind::Device, |_| panic!("injected"));
    let file = author.add_file(1, 5000);
    // More panics than a device has workers.
    for _ in 0..8 {
        let (near, far) = create_lanes();
        let inbound = reader.attach(far, LinkKind::Inbound { has_token: false });
        let _outbound = author.attach(near, LinkKind::Device);
        let error = tokio::time::timeout(TIMEOUT, inbound.wait_until_ended()).await;
        assert!(
            matches!(error, Ok(TransferError::Link(LinkError::Storage(_)))),
            "{error:?}"
        );
    }
    reader.store.set_wants(&REPOSITORY, &[file]).unwrap();
    reader.sync(&author).await;
    assert!(reader.store.is_complete(&REPOSITORY, &file.0).unwrap());
}
