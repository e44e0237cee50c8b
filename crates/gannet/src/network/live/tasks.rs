//! The tasks of a live network: they follow its syncs, its members, its results and local commits.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use gannet_core::{RepositoryId, transfer::BlockStorage};
use gannet_node::driver::{ConnectionState, Remote, run_blocking};
use tokio::time::sleep;

use super::Shared;
use crate::{
    Repository,
    network::{
        ContactResult,
        contacts::{ContactResults, list_contact_results, record_contact_results},
        engine::Engine,
    },
};

/// The time from a change of the remotes' results until they are recorded, which keeps that out of a short sync.
const CONTACT_DELAY: Duration = Duration::from_millis(200);
/// The least time between two records of the time of the last sync.
const CONTACT_INTERVAL: Duration = Duration::from_secs(60);

impl Shared {
    pub(super) async fn run(self: Arc<Self>) {
        tokio::select! {
            biased;
            never = self.engine.follow_arrivals() => never,
            () = self.engine.remotes.wait_until_finished(&*self.engine) => {}
            never = self.engine.retry_outstanding_work() => never,
            never = self.engine.report_finished_work() => never,
            never = self.engine.report_running_syncs() => never,
            never = self.follow_commits() => never,
            never = self.clone().follow_members() => never,
            never = self.follow_results() => never,
        }
    }

    /// A change of the members may add or remove a discovered peer.
    async fn follow_members(self: Arc<Self>) {
        loop {
            self.engine.members_changed.notified().await;
            let shared = self.clone();
            let is_peer =
                (self.engine.remotes).map_remotes(|remote| remote.get_plan().is_member_only);
            if (is_peer.contains(&true) || !self.peers.lock().is_empty())
                && let Err(error) = run_blocking(move || shared.update_remotes()).await
            {
                tracing::warn!(%error, "cannot update the list of peers");
            }
        }
    }

    /// Records only new results, so that an old one never replaces that of a later `sync`.
    async fn follow_results(&self) {
        let (mut recorded, mut contact_time) = (BTreeMap::new(), Instant::now());
        let list_results = |remote: &Remote| {
            let status = remote.get_status();
            let mut results = list_contact_results(
                remote.get_plan(),
                &status,
                status.state == ConnectionState::Connected,
            );
            results.retain(|(_, id, _)| status.error.is_some() || !status.pending.contains(id));
            results
        };
        loop {
            self.engine.results_changed.notified().await;
            sleep(CONTACT_DELAY).await;
            if self.list_removed_peers(false).next().is_some() {
                self.engine.members_changed.notify_one();
            }
            if contact_time.elapsed() >= CONTACT_INTERVAL {
                contact_time = Instant::now();
                recorded.retain(|_, result| !matches!(result, ContactResult::Synced { .. }));
            }
            let results = self
                .engine
                .remotes
                .map_remotes(list_results)
                .into_iter()
                .flatten();
            let results = ContactResults::from_iter(results.filter(|(remote, id, result)| {
                recorded.insert((*remote, *id), result.clone()).as_ref() != Some(result)
            }));
            if !results.is_empty() {
                let device = self.device.clone();
                run_blocking(move || record_contact_results(&device, results)).await;
            }
            let ids = std::mem::take(&mut *self.engine.provisional_ids.lock());
            if !ids.is_empty() {
                let engine = self.engine.clone();
                run_blocking(move || settle_provisional_cutoffs(&engine, ids)).await;
            }
        }
    }

    /// Announces what this or another process commits, so that a removed member loses an open connection too.
    /// It also picks up the content that another process stores.
    async fn follow_commits(&self) {
        let (mut known_counter, mut known_cursor) = (None, None);
        loop {
            self.home_changed.notified().await;
            let store = self.device.get_store().ok();
            let counter = store.and_then(|store| store.get_change_counter().ok());
            let engine = self.engine.clone();
            if std::mem::replace(&mut known_counter, counter) != counter
                && let Err(error) = run_blocking(move || engine.announce_commits()).await
            {
                tracing::warn!(%error, "cannot read the repositories");
            }
            // A running download changes the cursor too, and its end is followed by another check.
            if !self.engine.workers.list_waiting_repositories().is_empty()
                && self.engine.get_block_progress().sources.is_empty()
            {
                let device = self.device.clone();
                let read_cursor =
                    move || Some(device.get_block_store().ok()?.issue_revision().ok()?.cursor);
                let cursor = run_blocking(read_cursor).await;
                if std::mem::replace(&mut known_cursor, cursor) != cursor {
                    self.engine.resume_waiting_repositories();
                }
            }
        }
    }
}

/// Settles each repository of `ids`, and notes again those whose cutoffs stay provisional. A single sync does that with its notices.
fn settle_provisional_cutoffs(engine: &Engine, ids: Vec<RepositoryId>) {
    for id in BTreeSet::from_iter(ids) {
        let repository = Repository::new(engine.device.clone(), id);
        let settlement = repository.reconcile_membership();
        for description in settlement.unwrap_or_else(|error| vec![error.to_string()]) {
            tracing::warn!(repository = %id, "{description}");
        }
        match repository.has_provisional_cutoffs() {
            true => engine.provisional_ids.lock().push(id),
            // A history that cannot be read fails the next update.
            false => drop(engine.announce_commit(&repository)),
        }
    }
}
