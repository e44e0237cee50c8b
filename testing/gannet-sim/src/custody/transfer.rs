//! One connection between two block engines, in a random interleaving of jobs and messages.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use gannet_core::{
    BlockId, PeerKey, RepositoryId, TransferClass, forward_block_storage,
    transfer::{BlockStorage, BlockStorageError, Quota, Root, measure_stored_tree},
};
use gannet_memory::MemoryStorage;
use gannet_sync::blocks::{
    Engine, JobContext, LinkError, LinkId, LinkKind, OfferResult, Outcome, PartyKind,
    message::{Holding, Message},
};
use rand::RngExt;

use super::{RELAY_KEY, content::Catalog};
use crate::{Rng, Violation};

const MAX_EVENT_COUNT: usize = 20_000;

/// One end of a connection.
pub(super) struct Party<'a> {
    pub key: PeerKey,
    pub storage: &'a MemoryStorage,
    /// The roots of its working files.
    pub working_roots: BTreeSet<BlockId>,
    /// Whether it claims to hold every root and stores none.
    pub is_lying: bool,
}

struct PartyStorage<'a>(Party<'a>, &'a Catalog, Marks);

/// Decides the class of each root, and which roots are on hold.
#[derive(Clone, Copy)]
struct Marks {
    salt: u8,
    has_holds: bool,
}

struct End<'a> {
    storage: PartyStorage<'a>,
    engine: Engine,
    link: LinkId,
    inbox: VecDeque<Message>,
    outcomes: Vec<Outcome>,
}

impl<'a> Party<'a> {
    pub fn for_relay(storage: &'a MemoryStorage, is_lying: bool) -> Self {
        Self {
            key: RELAY_KEY,
            storage,
            working_roots: BTreeSet::new(),
            is_lying,
        }
    }
}

/// Connects the first of `parties` to the second, and returns whether both settled. With `is_cut`,
/// both processes are killed after a random number of events.
pub(super) fn transfer_blocks(
    parties: [Party; 2],
    catalog: &Catalog,
    is_cut: bool,
    rng: &mut Rng,
) -> Result<bool, Violation> {
    let kind = if parties[1].key == RELAY_KEY {
        LinkKind::Relay
    } else {
        LinkKind::Device
    };
    let mut peers = [
        (parties[1].key, kind),
        (parties[0].key, LinkKind::Inbound { has_token: false }),
    ]
    .into_iter();
    let mut ends = parties.map(|party| {
        let mode = if party.key == RELAY_KEY {
            PartyKind::Relay
        } else {
            PartyKind::Device
        };
        let (mut engine, (peer, kind)) = (
            Engine::new(mode, rng.random()),
            peers.next().expect("each end has a peer"),
        );
        engine.set_time(Duration::from_secs(1_800_000_000));
        let link = engine.attach(peer, kind);
        engine.grant(link, catalog.repository);
        End {
            storage: PartyStorage(
                party,
                catalog,
                Marks {
                    salt: rng.random(),
                    has_holds: mode == PartyKind::Device && rng.random_ratio(1, 4),
                },
            ),
            engine,
            link,
            inbox: VecDeque::new(),
            outcomes: Vec::new(),
        }
    });
    let event_count = if is_cut {
        rng.random_range(0..100)
    } else {
        MAX_EVENT_COUNT
    };
    for _ in 0..event_count {
        if ends
            .iter()
            .all(|end| end.inbox.is_empty() && end.engine.is_settled(end.link))
        {
            // The holds of a connection that is not cut end before it does.
            match ends.iter_mut().find(|end| end.storage.2.has_holds) {
                None => return Ok(true),
                Some(_) if is_cut => return Ok(false),
                Some(end) => end.change_marks(Marks {
                    has_holds: false,
                    ..end.storage.2
                }),
            }
        }
        if ends[0].storage.2.has_holds && rng.random_ratio(1, 50) {
            ends[0].change_marks(Marks {
                salt: rng.random(),
                has_holds: true,
            });
        }
        ends.rotate_left(rng.random_range(0..2));
        let message = ends[0]
            .run_event(rng)
            .map_err(|error| Violation::Error(error.to_string()))?;
        ends[1].inbox.extend(message);
    }
    match is_cut {
        true => Ok(false),
        false => Err(Violation::Error(format!(
            "a block transfer did not settle in {MAX_EVENT_COUNT} events"
        ))),
    }
}

impl End<'_> {
    fn change_marks(&mut self, marks: Marks) {
        self.storage.2 = marks;
        self.engine.refresh(self.storage.1.repository);
    }

    /// Runs a job, reports one, or receives or sends a message. Returns the message for the other end.
    fn run_event(&mut self, rng: &mut Rng) -> Result<Option<Message>, LinkError> {
        let is_lying = self.storage.0.is_lying;
        match rng.random_range(0..4) {
            0 => {
                let context = JobContext {
                    storage: &self.storage,
                    update_wants: &|_| Ok(()),
                };
                self.outcomes
                    .extend(self.engine.poll_job().map(|job| job.run(context)));
            }
            1 if !self.outcomes.is_empty() => {
                let index = rng.random_range(0..self.outcomes.len());
                self.engine.handle_outcome(self.outcomes.swap_remove(index));
            }
            2 => match self.inbox.pop_front() {
                Some(Message::Offer {
                    repository, roots, ..
                }) if is_lying => {
                    return Ok(Some(Message::Receipt {
                        repository,
                        offer_result: OfferResult::Held,
                        revision: Some(self.storage.issue_revision()?),
                        roots: roots.into_iter().map(|(root, _)| root).collect(),
                    }));
                }
                Some(message) => self.engine.handle_message(self.link, message)?,
                None => {}
            },
            _ => {
                let mut message = self.engine.poll_message(self.link)?;
                if is_lying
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
                return Ok(message);
            }
        }
        Ok(None)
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
        let Marks { salt, has_holds } = self.2;
        let classify_root = |id: &BlockId| {
            let number = usize::from(id.0[0] ^ salt);
            let class = TransferClass::ALL[number % TransferClass::ALL.len()];
            (!has_holds || number < 128).then_some(class)
        };
        Ok(ids.iter().map(classify_root).collect())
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
