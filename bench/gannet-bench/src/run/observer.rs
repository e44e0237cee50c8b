//! What the relay holds, read from its store while it runs.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use gannet_core::{
    BlockId, Cursor, RepositoryId,
    transfer::{BlockStorage, RootState},
};
use gannet_store::{BlockStore, Follower};
use parking_lot::{Mutex, RwLock};

use super::Run;
use crate::{
    history::{Holdings, OperationSet},
    setup::open_relay_blocks,
};

/// What the relay must have to hold a saved file.
pub struct SavedContent {
    /// Its top block, unless its content is in its operation.
    pub root: Option<BlockId>,
    /// The operations that commit it.
    pub operations: OperationSet,
}

/// The generator's view of the relay's history.
pub struct RelayObserver {
    /// The relay's store. Absent while the relay is down, and for a relay on another host.
    store: RwLock<Option<Follower>>,
    blocks: RwLock<Option<BlockStore>>,
    is_remote: bool,
    repositories: Vec<Mutex<RepositoryRecord>>,
    disturbances: Mutex<Disturbances>,
}

#[derive(Default)]
struct RepositoryRecord {
    /// What the relay held at the last observation.
    holdings: Arc<Holdings>,
    /// The relay's cursor at that observation.
    cursor: Option<Cursor>,
    /// What the relay has acknowledged, and no fault has removed since.
    acknowledged: Holdings,
    /// Whether a member has connected. Until then the store is not read, so its pages stay out of the cache.
    is_touched: bool,
}

/// The faults under which the relay may rightly lack or withhold operations.
#[derive(Default)]
struct Disturbances {
    started_count: u64,
    active_count: usize,
}

impl RelayObserver {
    /// Creates the view of a relay that holds `holdings` of each repository.
    pub fn new(holdings: Vec<Holdings>, is_remote: bool) -> Self {
        let create_record = |holdings: Holdings| RepositoryRecord {
            acknowledged: holdings.clone(),
            holdings: Arc::new(holdings),
            ..RepositoryRecord::default()
        };
        Self {
            store: RwLock::default(),
            blocks: RwLock::default(),
            is_remote,
            repositories: holdings
                .into_iter()
                .map(create_record)
                .map(Mutex::new)
                .collect(),
            disturbances: Mutex::default(),
        }
    }

    /// Returns whether the relay is on another host, so that only acknowledgements tell what it holds.
    pub fn is_remote(&self) -> bool {
        self.is_remote
    }

    /// Opens the store in `data_directory`.
    pub fn attach_store(&self, data_directory: &Path) -> Result<()> {
        *self.store.write() = Some(Follower::open(data_directory)?);
        *self.blocks.write() = Some(open_relay_blocks(data_directory)?);
        Ok(())
    }

    /// Closes the store, so that a relay that is killed must recover it alone.
    pub fn detach_store(&self, run: &Run) -> Result<()> {
        for repository_index in 0..self.repositories.len() {
            self.refresh_record(
                run,
                repository_index,
                &mut self.repositories[repository_index].lock(),
            )?;
        }
        *self.store.write() = None;
        *self.blocks.write() = None;
        Ok(())
    }

    /// Takes the data in `data_directory`, which replaced the relay's, as all that it has acknowledged.
    pub fn reset_holdings(&self, run: &Run, data_directory: Option<&Path>) -> Result<()> {
        let store = data_directory.map(Follower::open).transpose()?;
        for (repository_index, record) in self.repositories.iter().enumerate() {
            let mut record = record.lock();
            *record = RepositoryRecord {
                is_touched: true,
                ..RepositoryRecord::default()
            };
            if let Some(store) = &store {
                read_holdings(run, store, repository_index, &mut record)?;
            }
            record.acknowledged = Holdings::clone(&record.holdings);
        }
        Ok(())
    }

    /// Returns what the relay holds of a repository that a member is about to sync.
    pub fn observe_before_sync(&self, run: &Run, repository_index: usize) -> Result<Arc<Holdings>> {
        let mut record = self.repositories[repository_index].lock();
        self.refresh_record(run, repository_index, &mut record)?;
        record.is_touched = true;
        Ok(record.holdings.clone())
    }

    /// Returns whether the relay holds `set`, and if so records it as acknowledged.
    ///
    /// While the store cannot be read, `is_vouched` decides: it says that a device reported the set as held.
    pub fn confirm_acknowledgement(
        &self,
        run: &Run,
        repository_index: usize,
        set: &OperationSet,
        is_vouched: bool,
    ) -> Result<bool> {
        let mut record = self.repositories[repository_index].lock();
        if !self.refresh_record(run, repository_index, &mut record)?
            && (is_vouched || self.is_remote)
        {
            Arc::make_mut(&mut record.holdings).insert_set(set);
            record.cursor = None;
        }
        let is_held = record.holdings.contains(set);
        if is_held {
            record.acknowledged.insert_set(set);
        }
        Ok(is_held)
    }

    /// Returns whether the relay, which is on this host and running, has every block of `root`.
    pub fn holds_root(&self, repository: &RepositoryId, root: BlockId) -> Result<bool> {
        Ok(match &*self.blocks.read() {
            Some(blocks) => blocks.get_root_states(repository, &[root])? == [RootState::Complete],
            None => false,
        })
    }

    /// Reports each repository of which the relay lacks an acknowledged operation.
    pub fn check_acknowledged(&self, run: &Run) -> Result<()> {
        for (repository_index, record) in self.repositories.iter().enumerate() {
            let mut record = record.lock();
            self.refresh_record(run, repository_index, &mut record)?;
            let lost = record.acknowledged.subtract(&record.holdings);
            if !lost.is_empty() {
                run.add_violation(None, format!(
                    "the relay lacks {lost} of repository {repository_index} that it acknowledged"
                ));
            }
        }
        Ok(())
    }

    /// Marks the start (`true`) or end of a fault under which the relay loses or withholds operations.
    pub fn set_disturbed(&self, is_starting: bool) {
        let mut disturbances = self.disturbances.lock();
        if is_starting {
            disturbances.started_count += 1;
            disturbances.active_count += 1;
        } else {
            disturbances.active_count -= 1;
        }
    }

    /// Returns a marker for [`RelayObserver::is_undisturbed_since`].
    pub fn get_marker(&self) -> Option<u64> {
        let disturbances = self.disturbances.lock();
        (disturbances.active_count == 0).then_some(disturbances.started_count)
    }

    /// Returns whether no such fault has been active since `marker` was taken.
    pub fn is_undisturbed_since(&self, marker: Option<u64>) -> bool {
        marker.is_some() && marker == self.get_marker()
    }

    /// Brings `record` up to date and returns whether that was possible.
    fn refresh_record(
        &self,
        run: &Run,
        repository_index: usize,
        record: &mut RepositoryRecord,
    ) -> Result<bool> {
        let store = self.store.read();
        if let Some(store) = store.as_ref().filter(|_| record.is_touched) {
            read_holdings(run, store, repository_index, record)?;
        }
        Ok(store.is_some())
    }
}

fn read_holdings(
    run: &Run,
    store: &Follower,
    repository_index: usize,
    record: &mut RepositoryRecord,
) -> Result<()> {
    let ledger = run.get_ledger(repository_index);
    let state = store.get_state(&ledger.get_archive().get_repository())?;
    if record.cursor != Some(state.get_totals().cursor) {
        record.cursor = Some(state.get_totals().cursor);
        match ledger.observe_state(&state) {
            Ok(holdings) => record.holdings = Arc::new(holdings),
            Err(error) => run.add_violation(
                None,
                format!("the relay in repository {repository_index} {error}"),
            ),
        }
    }
    Ok(())
}
