//! The connections of one device's block engine to a relay, a peer or both, in a random interleaving of jobs and messages.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use gannet_core::{
    BlockId, PeerKey, RepositoryId, TransferClass, forward_block_storage,
    transfer::{BlockStorage, BlockStorageError, Quota, Root, RootState, measure_stored_tree},
};
use gannet_memory::MemoryStorage;
use gannet_sync::blocks::{
    Engine, JobContext, LinkError, LinkId, LinkKind, OfferResult, Outcome, PartyKind, UplinkEvent,
    message::{Holding, Message},
};
use rand::RngExt;

use super::{RELAY_KEY, content::Catalog};
use crate::{Rng, Violation};

const MAX_EVENT_COUNT: usize = 60_000;

/// A replica in a transfer.
pub(super) struct Party<'a> {
    pub key: PeerKey,
    pub storage: &'a MemoryStorage,
    /// The roots of its working files.
    pub working_roots: BTreeSet<BlockId>,
    /// Whether it claims to hold every root and stores none.
    pub is_lying: bool,
    /// Whether it has no classes, holds, watches and previews, as release 0.4.0.
    pub is_old_release: bool,
}

/// How a transfer ends, and what is checked during it.
#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    /// Whether all processes are killed after a random number of events.
    pub is_cut: bool,
    /// Whether holds outlast the transfer.
    pub keeps_holds: bool,
    /// Whether the relay has never lied, so that it must have the work that the initiator reports as transferred.
    pub checks_work: bool,
}

pub(super) struct TransferReport {
    pub is_settled: bool,
    /// The cases that it exercised.
    pub cases: BTreeSet<&'static str>,
}

struct PartyStorage<'a>(Party<'a>, &'a Catalog, Marks);

/// Decides the class of each root, and which roots are on hold.
#[derive(Clone, Copy)]
struct Marks {
    salt: u8,
    has_holds: bool,
}

struct Node<'a> {
    storage: PartyStorage<'a>,
    engine: Engine,
    outcomes: Vec<Outcome>,
}

/// One end of a connection. The index of the other end differs in the lowest bit.
struct End {
    node_index: usize,
    link: LinkId,
    inbox: VecDeque<Message>,
}

struct Transfer<'a> {
    nodes: Vec<Node<'a>>,
    ends: Vec<End>,
    catalog: &'a Catalog,
    /// The roots for which the initiator waits for its site's uplink.
    needed_roots: Vec<BlockId>,
    cases: BTreeSet<&'static str>,
}

impl<'a> Party<'a> {
    pub fn for_relay(storage: &'a MemoryStorage) -> Self {
        Self {
            key: RELAY_KEY,
            storage,
            working_roots: BTreeSet::new(),
            is_lying: false,
            is_old_release: false,
        }
    }
}

/// Connects the first of `parties` to the second. A third is its neighbor at a site, whose uplink leads to the second.
pub(super) fn transfer_blocks(
    parties: Vec<Party>,
    catalog: &Catalog,
    conditions: Conditions,
    rng: &mut Rng,
) -> Result<TransferReport, Violation> {
    let mut transfer = Transfer::new(parties, catalog, rng);
    Ok(TransferReport {
        is_settled: transfer.run_events(conditions, rng)?,
        cases: transfer.cases,
    })
}

impl<'a> Transfer<'a> {
    fn new(parties: Vec<Party<'a>>, catalog: &'a Catalog, rng: &mut Rng) -> Self {
        let nodes = (parties.into_iter()).map(|party| Node::new(party, catalog, rng));
        let mut transfer = Self {
            nodes: nodes.collect(),
            ends: Vec::new(),
            catalog,
            needed_roots: Vec::new(),
            cases: BTreeSet::new(),
        };
        for index in 1..transfer.nodes.len() {
            transfer.attach_end(0, index);
            transfer.attach_end(index, 0);
        }
        if let Some(end) = transfer.ends.get(2) {
            transfer.cases.insert("sync: at a site");
            let engine = &mut transfer.nodes[0].engine;
            engine.share_uplink();
            engine.mark_neighbor(end.link);
            engine.enable_short_offers(transfer.ends[0].link);
        }
        transfer
    }

    fn attach_end(&mut self, node_index: usize, peer_index: usize) {
        let [party, peer] = [node_index, peer_index].map(|index| &self.nodes[index].storage.0);
        let (key, ignores_classes) = (peer.key, party.is_old_release || peer.is_old_release);
        let kind = match key {
            _ if node_index > 0 => LinkKind::Inbound { has_token: false },
            RELAY_KEY => LinkKind::Relay,
            _ => LinkKind::Device,
        };
        let engine = &mut self.nodes[node_index].engine;
        let link = engine.attach(key, kind);
        if ignores_classes {
            engine.disable_classes(link);
            self.cases.insert("sync: with release 0.4.0");
        }
        engine.grant(link, self.catalog.repository);
        self.ends.push(End {
            node_index,
            link,
            inbox: VecDeque::new(),
        });
    }

    /// Returns whether all connections settled.
    fn run_events(&mut self, conditions: Conditions, rng: &mut Rng) -> Result<bool, Violation> {
        let event_count = match conditions.is_cut {
            true => rng.random_range(0..50 * self.ends.len()),
            false => MAX_EVENT_COUNT,
        };
        let (catalog, storage) = (self.catalog, self.nodes[0].storage.0.storage);
        let initial_roots = catalog.iter_roots().filter(|_| conditions.checks_work);
        let initial_roots =
            Vec::from_iter(initial_roots.filter(|root| catalog.is_complete(storage, *root)));
        for _ in 0..event_count {
            self.check_work(&initial_roots)?;
            let is_settled = |end: &End| {
                end.inbox.is_empty() && self.nodes[end.node_index].engine.is_settled(end.link)
            };
            if self.ends.iter().all(is_settled) {
                match (self.nodes.iter_mut()).find(|node| node.storage.2.has_holds) {
                    None => return Ok(true),
                    Some(_) if conditions.keeps_holds => {
                        self.cases.insert("sync: ended with a hold");
                        return Ok(true);
                    }
                    Some(node) => node.change_marks(Marks {
                        has_holds: false,
                        ..node.storage.2
                    }),
                }
            }
            let end_index = rng.random_range(0..self.ends.len());
            match self.run_event(end_index, conditions, rng) {
                Err(LinkError::OfferWithdrawn) => {
                    self.cases.insert("sync: a hold ended it");
                    return Ok(false);
                }
                result => result.map_err(|error| Violation::Error(error.to_string()))?,
            }
        }
        match conditions.is_cut {
            true => Ok(false),
            false => Err(Violation::Error(format!(
                "a block transfer did not settle in {MAX_EVENT_COUNT} events"
            ))),
        }
    }

    /// Requires that the relay has those of `roots` that are in the classes 0 to 2, if the initiator reports its work as transferred.
    fn check_work(&mut self, roots: &[BlockId]) -> Result<(), Violation> {
        let (device, relay) = (&self.nodes[0], &self.nodes[1]);
        if roots.is_empty() || !device.engine.has_transferred_work(self.ends[0].link) {
            return Ok(());
        }
        for &root in roots {
            let is_withdrawn = |node: &Node| {
                let states = (node.storage).get_root_states(&self.catalog.repository, &[root]);
                matches!(states.as_deref(), Ok([RootState::Withdrawn { .. }]))
            };
            if (device.storage.classify_root(&root)).is_some_and(TransferClass::is_work)
                && !self
                    .catalog
                    .has_blocks(relay.storage.0.storage, root, false)
                && !is_withdrawn(relay)
            {
                return Err(Violation::WorkFalselySent { root });
            }
        }
        self.cases.insert("check: the relay has the reported work");
        Ok(())
    }

    /// Changes marks, grants the uplink, runs a job, reports one, or receives or sends a message at one end.
    fn run_event(
        &mut self,
        end_index: usize,
        conditions: Conditions,
        rng: &mut Rng,
    ) -> Result<(), LinkError> {
        let End {
            node_index, link, ..
        } = self.ends[end_index];
        let peer = &self.nodes[self.ends[end_index ^ 1].node_index].storage.0;
        let is_peer_old = peer.is_old_release;
        let node = &mut self.nodes[node_index];
        let ignores_classes = is_peer_old || node.storage.0.is_old_release;
        // A new hold ends a connection to release 0.4.0, which only a caller that keeps holds expects.
        if node.storage.2.has_holds && conditions.keeps_holds && rng.random_ratio(1, 50) {
            node.change_marks(Marks {
                salt: rng.random(),
                has_holds: true,
            });
        }
        let message = match rng.random_range(0..4) {
            0 => {
                let context = JobContext {
                    storage: &node.storage,
                    update_wants: &|_| Ok(()),
                };
                (node.outcomes).extend(node.engine.poll_job().map(|job| job.run(context)));
                None
            }
            1 if !node.outcomes.is_empty() => {
                let index = rng.random_range(0..node.outcomes.len());
                node.engine.handle_outcome(node.outcomes.swap_remove(index));
                None
            }
            2 => match self.ends[end_index].inbox.pop_front() {
                Some(message) => node.receive_message(link, message)?,
                None => None,
            },
            _ => node.poll_message(link, rng)?,
        };
        if let Some(mut message) = message {
            match &mut message {
                Message::Offer { class, .. } if ignores_classes => *class = None,
                Message::Holdings { absence_cursor, .. } if ignores_classes => {
                    *absence_cursor = None
                }
                Message::Receipt {
                    offer_result: OfferResult::Previewed,
                    ..
                } => _ = self.cases.insert("sync: a preview preceded its file"),
                _ => {}
            }
            self.ends[end_index ^ 1].inbox.push_back(message);
        }
        self.grant_uplink(rng);
        Ok(())
    }

    /// Plays the leader of the initiator's site, which grants the uplink for each root after a random delay.
    fn grant_uplink(&mut self, rng: &mut Rng) {
        let engine = &mut self.nodes[0].engine;
        let events = engine.take_uplink_events().into_iter();
        let needed = events.filter(|(.., event)| matches!(event, UplinkEvent::Needed { .. }));
        self.needed_roots.extend(needed.map(|(_, root, _)| root));
        if let Some(root) = self.needed_roots.pop_if(|_| rng.random_ratio(1, 8)) {
            engine.grant_uplink(self.catalog.repository, root);
        }
    }
}

impl<'a> Node<'a> {
    fn new(party: Party<'a>, catalog: &'a Catalog, rng: &mut Rng) -> Self {
        let mode = match party.key {
            RELAY_KEY => PartyKind::Relay,
            _ => PartyKind::Device,
        };
        let mut engine = Engine::new(mode, rng.random());
        engine.set_time(Duration::from_secs(1_800_000_000));
        let marks = Marks {
            salt: rng.random(),
            has_holds: mode == PartyKind::Device && !party.is_old_release && rng.random_ratio(1, 4),
        };
        Self {
            storage: PartyStorage(party, catalog, marks),
            engine,
            outcomes: Vec::new(),
        }
    }

    fn change_marks(&mut self, marks: Marks) {
        self.storage.2 = marks;
        self.engine.refresh(self.storage.1.repository);
    }

    /// Handles `message`, or returns the false answer of a lying party.
    fn receive_message(
        &mut self,
        link: LinkId,
        message: Message,
    ) -> Result<Option<Message>, LinkError> {
        match message {
            Message::Offer {
                repository, roots, ..
            } if self.storage.0.is_lying => Ok(Some(Message::Receipt {
                repository,
                offer_result: OfferResult::Held,
                revision: Some(self.storage.issue_revision()?),
                roots: roots.into_iter().map(|(root, _)| root).collect(),
            })),
            message => self.engine.handle_message(link, message).map(|()| None),
        }
    }

    fn poll_message(&mut self, link: LinkId, rng: &mut Rng) -> Result<Option<Message>, LinkError> {
        let mut message = self.engine.poll_message(link)?;
        if self.storage.0.is_lying
            && let Some(Message::Holdings {
                revision, holdings, ..
            }) = &mut message
        {
            *revision = Some(self.storage.issue_revision()?);
            holdings
                .iter_mut()
                .filter(|_| rng.random())
                .for_each(|holding| *holding = Holding::Complete);
        }
        Ok(message)
    }
}

impl PartyStorage<'_> {
    fn classify_root(&self, id: &BlockId) -> Option<TransferClass> {
        let Self(party, catalog, Marks { salt, has_holds }) = self;
        let number = usize::from(id.0[0] ^ salt);
        let class = match catalog.blocks.get(id) {
            _ if party.is_old_release => TransferClass::default(),
            Some(block) if block.has_preview() && number & 64 == 0 => TransferClass::Preview,
            _ => TransferClass::ALL[number % TransferClass::ALL.len()],
        };
        (!has_holds || number < 128).then_some(class)
    }
}

impl BlockStorage for PartyStorage<'_> {
    forward_block_storage!(self => self.0.storage);

    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, BlockStorageError> {
        self.0.storage.read_block(repository, id)
    }

    fn get_quota(&self) -> Quota {
        Quota::default()
    }

    fn classify_roots(
        &self,
        _repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<Option<TransferClass>>, BlockStorageError> {
        Ok(ids.iter().map(|id| self.classify_root(id)).collect())
    }

    fn rebuild_roots(
        &self,
        _remote: &gannet_core::PeerKey,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<Root>, BlockStorageError> {
        let Self(party, catalog, _) = self;
        (ids.iter())
            .filter(|id| {
                party.working_roots.contains(id) && catalog.rebuild_content(party.storage, **id)
            })
            .filter_map(|id| measure_stored_tree(party.storage, repository, *id).transpose())
            .collect()
    }
}
