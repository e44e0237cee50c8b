//! Indexes repositories by member, so that a summary is answered from memory.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use gannet_core::{GrantId, History, PeerKey, RepositoryId, RepositoryState, Totals};
use gannet_store::{Store, Subscription};
use parking_lot::RwLock;
use tokio::task::block_in_place;

/// The threads that load the states. They mostly wait for the disk.
const LOAD_THREAD_COUNT: usize = 8;

/// The current members and totals of every repository. It is built at its first use, so a relay whose
/// devices have few repositories each never pays for it.
pub struct MemberIndex {
    store: Store,
    entries: Arc<RwLock<Entries>>,
    subscription: OnceLock<Subscription>,
}

#[derive(Default)]
struct Entries {
    repositories: Vec<Repository>,
    indexes: HashMap<RepositoryId, usize>,
    by_member: HashMap<PeerKey, BTreeSet<usize>>,
}

#[derive(Default)]
struct Repository {
    id: RepositoryId,
    totals: Totals,
    /// The number of membership operations that `members` reflects.
    record_count: usize,
    members: HashSet<PeerKey>,
}

impl MemberIndex {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            entries: Arc::default(),
            subscription: OnceLock::new(),
        }
    }

    /// Lists the repositories in which `key` has an active grant.
    pub fn list_memberships(&self, key: &PeerKey) -> Vec<(RepositoryId, Totals)> {
        if self.subscription.get().is_none() {
            block_in_place(|| self.subscription.get_or_init(|| self.load_entries()));
        }
        let entries = self.entries.read();
        let indexes = entries.by_member.get(key).into_iter().flatten();
        indexes
            .map(|index| &entries.repositories[*index])
            .map(|entry| (entry.id, entry.totals))
            .collect()
    }

    /// Lists every repository, as a mirror has them. After an error it lists none, so each gets an exchange.
    pub fn list_all(&self) -> Vec<(RepositoryId, Totals)> {
        block_in_place(|| self.store.list_totals()).unwrap_or_default()
    }

    /// A repository that cannot be read is left out. It then gets an exchange, which reports the error.
    fn load_entries(&self) -> Subscription {
        let entries = self.entries.clone();
        let subscription = self
            .store
            .subscribe(move |state| entries.write().record_state(state));
        let ids = self.store.list_repositories().unwrap_or_default();
        std::thread::scope(|scope| {
            for ids in ids.chunks(ids.len().div_ceil(LOAD_THREAD_COUNT).max(1)) {
                scope.spawn(move || {
                    for state in ids.iter().filter_map(|id| self.store.get_state(id).ok()?) {
                        // The state caches it, so that it is not computed under the lock.
                        state.get_membership();
                        self.entries.write().record_state(&state);
                    }
                });
            }
        });
        subscription
    }
}

impl Entries {
    /// Records `state`, unless a later one of its repository is recorded.
    fn record_state(&mut self, state: &RepositoryState) {
        let id = state.get_repository();
        let index = *self.indexes.entry(id).or_insert_with(|| {
            self.repositories.push(Repository {
                id,
                ..Repository::default()
            });
            self.repositories.len() - 1
        });
        let entry = &mut self.repositories[index];
        if state.get_position() < entry.totals.cursor.position {
            return;
        }
        entry.totals = *state.get_totals();
        let records = state.get_membership_records();
        let known_count = std::mem::replace(&mut entry.record_count, records.len());
        if known_count == records.len() {
            return;
        }
        let membership = state.get_membership();
        let find_key = |grant: &GrantId| Some(state.get_grant(grant)?.key.signing);
        let changed_keys = match records.get(known_count..) {
            Some(new_records) if known_count >= membership.get_decided_count() => {
                let grants = (new_records.iter()).map(|record| GrantId(record.locator.id.0));
                Vec::from_iter(grants.filter_map(|grant| find_key(&grant)))
            }
            _ => (membership.get_ranking().iter().filter_map(find_key))
                .chain(entry.members.iter().copied())
                .collect(),
        };
        for key in changed_keys {
            // An invitation expires without a change of the state.
            if membership.is_member(&key) && !membership.is_invitation(&key) {
                if entry.members.insert(key) {
                    self.by_member.entry(key).or_default().insert(index);
                }
            } else if entry.members.remove(&key) {
                self.by_member.entry(key).or_default().remove(&index);
            }
        }
    }
}
