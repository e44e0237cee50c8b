//! A discrete-event model of replicas, their storage jobs and the links between them.

mod events;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use gannet_core::{
    BlockId, BranchIndex, PeerKey, RepositoryId, TransferClass,
    transfer::{Ban, BlockStorage, WantedRoot},
};
use gannet_memory::MemoryStorage;
use gannet_sync::blocks::{
    Engine, Job, LinkId, LinkKind, LinkReport, Outcome, PartyKind, Progress, SentRoot,
    StreamBudget, message::Message,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::{File, check_storage, generate_payload};

pub const REPOSITORY: RepositoryId = RepositoryId([1; 32]);
pub const OTHER_REPOSITORY: RepositoryId = RepositoryId([2; 32]);
pub const SECOND: Duration = Duration::from_secs(1);
const START_TIME: Duration = Duration::from_secs(1_800_000_000);

/// How a node departs from the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Honest,
    /// Flips a bit in every `period`th piece that ends a block, after `delay` such pieces.
    Corrupt {
        delay: u64,
        period: u64,
    },
    /// Answers every offer with `Held` and a false revision, and fetches nothing.
    AcknowledgesFalsely,
    /// Acknowledges its roots, and answers every request with `Absent`.
    Withholds,
}

/// A link's rate in bytes per second and its round-trip time.
#[derive(Clone, Copy)]
pub struct Shape {
    pub rate: u64,
    pub round_trip: Duration,
}

impl Shape {
    pub const fn new(kilobits_per_second: u64, round_trip_ms: u64) -> Self {
        Self {
            rate: kilobits_per_second * 125,
            round_trip: Duration::from_millis(round_trip_ms),
        }
    }
}

pub struct Node {
    pub key: PeerKey,
    pub mode: PartyKind,
    pub storage: MemoryStorage,
    pub engine: Engine,
    pub behavior: Behavior,
    pub has_corrupted: bool,
    sent_block_count: u64,
    /// Counts restarts, so that the jobs of a killed process are discarded.
    generation: u64,
    timer: Option<Duration>,
}

/// One end of a connection, and the direction in which it sends.
pub struct End {
    pub node: usize,
    pub link: Option<LinkId>,
    pub granted: BTreeSet<RepositoryId>,
    pub sent_bytes: u64,
    pub requested_count: u64,
    is_sending: bool,
    /// Messages that have crossed the link and that the other end has not read.
    arrived: VecDeque<Delivery>,
    /// The repository and offset of each request that this end has to answer.
    owed: VecDeque<(RepositoryId, usize)>,
}

pub struct Connection {
    pub ends: [End; 2],
    /// The extra time that `Check` takes to arrive.
    pub check_delay: Duration,
    shape: Shape,
    is_silent: bool,
}

/// What crosses a link.
enum Delivery {
    Message(Bytes),
    /// An announcement, and operations that name these roots.
    Operations(RepositoryId, Vec<BlockId>),
}

enum Event {
    Sent(usize, usize),
    Arrived(usize, usize, Delivery),
    RunJob(usize, u64, Job),
    FinishJob(usize, u64, Outcome),
    Timer(usize),
}

pub struct World {
    /// The extra time that `Subscribe` takes to arrive.
    pub subscription_delay: Duration,
    pub rng: ChaCha8Rng,
    pub nodes: Vec<Node>,
    pub connections: Vec<Connection>,
    pub files: Vec<File>,
    /// The branch of the operation that names each root, unless that is 0.
    pub branches: BTreeMap<BlockId, BranchIndex>,
    /// A job starts, and later reports, after a random delay of up to this.
    pub max_job_delay: Duration,
    /// Whether a device that dials a relay has an idle neighbor, and so sends `ShortOffer`.
    pub has_sites: bool,
    /// Whether the next connection that detaches a block closes before that is hashed.
    pub closes_during_hashing: bool,
    now: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    ends: BTreeMap<(usize, LinkId), (usize, usize)>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self {
            subscription_delay: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            nodes: Vec::new(),
            connections: Vec::new(),
            files: Vec::new(),
            branches: BTreeMap::new(),
            max_job_delay: Duration::from_millis(1),
            has_sites: false,
            closes_during_hashing: false,
            now: START_TIME,
            events: BTreeMap::new(),
            event_count: 0,
            ends: BTreeMap::new(),
        }
    }

    pub fn add_node(&mut self, mode: PartyKind) -> usize {
        let index = self.nodes.len();
        self.nodes.push(Node {
            key: PeerKey([index as u8 + 1; 32]),
            mode,
            storage: MemoryStorage::new(self.rng.random()),
            engine: Engine::new(mode, self.rng.random()),
            behavior: Behavior::Honest,
            has_corrupted: false,
            sent_block_count: 0,
            generation: 0,
            timer: None,
        });
        index
    }

    pub fn add_devices<const N: usize>(&mut self) -> [usize; N] {
        std::array::from_fn(|_| self.add_node(PartyKind::Device))
    }

    /// Creates a file in [`REPOSITORY`] that `holders` hold.
    pub fn add_file(&mut self, block_count: usize, block_bytes: usize, holders: &[usize]) -> File {
        let payloads = (0..block_count)
            .map(|_| generate_payload(&mut self.rng, block_bytes))
            .collect();
        self.insert_file(File::from_payloads(REPOSITORY, payloads, 256), holders)
    }

    pub fn insert_file(&mut self, file: File, holders: &[usize]) -> File {
        for holder in holders {
            let storage = &self.nodes[*holder].storage;
            file.blocks
                .iter()
                .for_each(|block| storage.add_block(file.repository, block));
            assert!(storage.add_root(file.repository, file.root));
            self.update(*holder, |engine| engine.refresh(file.repository));
        }
        self.files.push(file.clone());
        file
    }

    pub fn add_want(&mut self, node: usize, file: &File) {
        self.nodes[node]
            .storage
            .add_want(file.repository, file.root, file.bytes);
        self.update(node, |engine| engine.refresh(file.repository));
    }

    /// Wants `file` in `class`, as a fallback if it has a `successor`.
    pub fn replace_want(
        &mut self,
        node: usize,
        file: &File,
        class: TransferClass,
        successor: Option<&File>,
    ) {
        let root = WantedRoot {
            id: file.root,
            bytes: file.bytes,
            class,
            successor: successor.map(|file| file.root),
        };
        self.nodes[node].storage.replace_want(file.repository, root);
        self.update(node, |engine| engine.refresh(file.repository));
    }

    /// Sets the class in which `node` sends `file`. `None` puts it on hold.
    pub fn set_class(&mut self, node: usize, file: &File, class: Option<TransferClass>) {
        (self.nodes[node].storage).set_class(file.repository, file.root, class);
        self.update(node, |engine| engine.refresh(file.repository));
    }

    /// Does what the initiator does when only the reserve of its budget is left.
    pub fn restrict_to_reserve(&mut self, connection: usize) {
        self.update_end(connection, 0, Engine::restrict_to_reserve);
    }

    pub fn has_transferred_work(&self, connection: usize) -> bool {
        let end = &self.connections[connection].ends[0];
        (self.nodes[end.node].engine).has_transferred_work(end.link.unwrap())
    }

    pub fn lose_block(&mut self, node: usize, repository: RepositoryId, id: BlockId) {
        self.nodes[node].storage.lose_block(repository, id);
        self.update(node, Engine::check_damage);
    }

    /// Connects two nodes, with no repository granted.
    pub fn dial(&mut self, initiator: usize, responder: usize, shape: Shape) -> usize {
        let index = self.connections.len();
        let kind = if self.nodes[responder].mode == PartyKind::Relay {
            LinkKind::Relay
        } else {
            LinkKind::Device
        };
        let inbound = LinkKind::Inbound {
            has_token: self.nodes[initiator].mode == PartyKind::Relay,
        };
        let ends = [
            (initiator, responder, kind),
            (responder, initiator, inbound),
        ]
        .map(|(node, other, kind)| {
            let key = self.nodes[other].key;
            self.nodes[node].engine.set_time(self.now);
            End {
                node,
                link: Some(self.nodes[node].engine.attach(key, kind)),
                granted: BTreeSet::new(),
                sent_bytes: 0,
                requested_count: 0,
                is_sending: false,
                arrived: VecDeque::new(),
                owed: VecDeque::new(),
            }
        });
        for (side, end) in ends.iter().enumerate() {
            self.ends
                .insert((end.node, end.link.unwrap()), (index, side));
        }
        self.connections.push(Connection {
            ends,
            check_delay: Duration::ZERO,
            shape,
            is_silent: false,
        });
        if self.has_sites && kind == LinkKind::Relay {
            self.update_end(index, 0, |engine, link| {
                let neighbor = engine.attach(PeerKey([u8::MAX; 32]), LinkKind::Device);
                engine.mark_neighbor(neighbor);
                engine.enable_short_offers(link);
            });
        }
        self.update(initiator, |_| {});
        self.update(responder, |_| {});
        index
    }

    /// Connects two nodes that grant each other [`REPOSITORY`].
    pub fn connect(&mut self, initiator: usize, responder: usize, shape: Shape) -> usize {
        let connection = self.dial(initiator, responder, shape);
        self.grant(connection, 1, REPOSITORY);
        self.grant(connection, 0, REPOSITORY);
        connection
    }

    pub fn grant(&mut self, connection: usize, side: usize, repository: RepositoryId) {
        self.connections[connection].ends[side]
            .granted
            .insert(repository);
        self.update_end(connection, side, |engine, link| {
            engine.grant(link, repository)
        });
    }

    /// Does what the drivers do after an exchange without content.
    pub fn probe_roots(&mut self, connection: usize) {
        self.grant(connection, 1, REPOSITORY);
        self.update_end(connection, 0, |engine, link| {
            engine.probe_roots(link, REPOSITORY)
        });
    }

    pub fn revoke(&mut self, connection: usize, side: usize, repository: RepositoryId) {
        self.connections[connection].ends[side]
            .granted
            .remove(&repository);
        self.update_end(connection, side, |engine, link| {
            engine.revoke(link, repository)
        });
    }

    /// Does what the drivers do when the session of `side` sends operations that name `files`.
    pub fn stream_files(
        &mut self,
        connection: usize,
        side: usize,
        files: &[File],
        byte_count: usize,
    ) {
        let (repository, ids) = (
            files[0].repository,
            Vec::from_iter(files.iter().map(|file| file.root)),
        );
        let ends = &mut self.connections[connection].ends;
        let budget = StreamBudget {
            byte_count,
            includes_superseded: self.nodes[ends[1 - side].node].mode == PartyKind::Relay,
        };
        if side == 0 {
            ends[0].granted.insert(repository);
        }
        let roots = Vec::from_iter(ids.iter().map(|&id| SentRoot {
            id,
            branch: self.branches.get(&id).copied().unwrap_or_default(),
        }));
        self.send_operations(connection, side, repository, ids);
        self.update_end(connection, side, |engine, link| {
            engine.stream_roots(link, repository, roots, budget, Box::new(|roots| roots))
        });
    }

    /// Delivers `message` as if `side` had sent it.
    pub fn inject_message(&mut self, connection: usize, side: usize, message: Message) {
        self.connections[connection].ends[side]
            .arrived
            .push_back(Delivery::Message(message.encode()));
        self.deliver(connection, side);
    }

    pub fn set_upload_paused(&mut self, connection: usize, is_paused: bool) {
        self.update_end(connection, 1, |engine, link| {
            engine.set_upload_paused(link, is_paused)
        });
    }

    pub fn set_upload_yielded(&mut self, connection: usize, is_yielded: bool) {
        self.update_end(connection, 0, |engine, link| {
            engine.set_upload_yielded(link, is_yielded)
        });
    }

    pub fn get_upload_state(&self, connection: usize) -> gannet_sync::blocks::UploadState {
        let end = &self.connections[connection].ends[0];
        (self.nodes[end.node].engine).get_upload_state(end.link.unwrap())
    }

    /// Holds back, or releases, every message of a connection, without telling either end.
    pub fn set_silent(&mut self, connection: usize, is_silent: bool) {
        self.connections[connection].is_silent = is_silent;
        for side in 0..2 {
            self.update_end(connection, side, |_, _| {});
            self.send(connection, side);
            self.deliver(connection, side);
        }
    }

    /// Detaches one end. The other learns nothing.
    pub fn close_end(&mut self, connection: usize, side: usize) {
        let end = &mut self.connections[connection].ends[side];
        if let (node, Some(link)) = (end.node, end.link.take()) {
            self.ends.remove(&(node, link));
            self.update(node, |engine| engine.detach(link));
        }
    }

    pub fn close(&mut self, connection: usize) {
        (0..2).for_each(|side| self.close_end(connection, side));
    }

    /// Kills a node and restarts it on `storage`, or on its own.
    pub fn restart(&mut self, index: usize, storage: Option<&MemoryStorage>) {
        for end in self
            .connections
            .iter_mut()
            .flat_map(|connection| &mut connection.ends)
        {
            end.link.take_if(|_| end.node == index);
        }
        self.ends.retain(|(node, _), _| *node != index);
        let node = &mut self.nodes[index];
        node.storage = storage.unwrap_or(&node.storage).fork(self.rng.random());
        node.engine = Engine::new(node.mode, self.rng.random());
        node.generation += 1;
        self.update(index, Engine::check_damage);
    }

    /// Rolls a node back to `snapshot` together with its memory, so that it keeps its incarnation.
    pub fn restore_snapshot(&mut self, index: usize, snapshot: &MemoryStorage) {
        let revision = self.nodes[index].storage.issue_revision().unwrap();
        self.restart(index, None);
        self.nodes[index].storage = snapshot.fork(revision.incarnation);
    }

    /// Connects, waits until the initiator has settled, and closes.
    pub fn sync(&mut self, initiator: usize, responder: usize, shape: Shape) -> LinkReport {
        let connection = self.connect(initiator, responder, shape);
        self.settle(&[connection]);
        let report = self.get_report(connection);
        self.close(connection);
        report
    }

    /// Runs until the initiator of each of `connections` has settled, and returns how long that took.
    pub fn settle(&mut self, connections: &[usize]) -> Duration {
        let is_settled = |world: &Self, connection: &usize| {
            let end = &world.connections[*connection].ends[0];
            end.link
                .is_none_or(|link| world.nodes[end.node].engine.is_settled(link))
        };
        self.wait_until(|world| {
            connections
                .iter()
                .all(|connection| is_settled(world, connection))
        })
    }

    pub fn wait_for_file(&mut self, node: usize, file: &File) -> Duration {
        self.wait_until(|world| world.is_complete(node, file))
    }

    /// Runs until `condition` holds, checks every invariant, and returns how long it ran.
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(
                self.step(start + 3000 * SECOND),
                "the condition is still false after {:?}",
                self.now - start
            );
        }
        self.check_invariants();
        self.now - start
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.step(end) {}
        self.now = end;
    }

    pub fn is_complete(&self, node: usize, file: &File) -> bool {
        file.is_complete_in(&self.nodes[node].storage)
    }

    pub fn is_acknowledged(&self, node: usize, remote: usize, file: &File) -> bool {
        self.nodes[node]
            .storage
            .is_acknowledged(self.nodes[remote].key, file.repository, file.root)
    }

    pub fn get_ban(&self, node: usize, remote: usize) -> Option<Ban> {
        self.nodes[node]
            .storage
            .load_remote(&self.nodes[remote].key)
            .unwrap()
            .ban
    }

    pub fn get_report(&self, connection: usize) -> LinkReport {
        let end = &self.connections[connection].ends[0];
        self.nodes[end.node]
            .engine
            .get_report(end.link.unwrap())
            .unwrap()
    }

    pub fn get_progress(&self, node: usize) -> Progress {
        self.nodes[node].engine.get_progress()
    }

    pub fn check_invariants(&self) {
        for (index, node) in self.nodes.iter().enumerate() {
            check_storage(&node.storage, &self.files);
            for other in (0..self.nodes.len()).filter(|other| !self.nodes[*other].has_corrupted) {
                assert_eq!(
                    self.get_ban(index, other),
                    None,
                    "node {index} banned honest node {other}"
                );
            }
        }
    }
}
