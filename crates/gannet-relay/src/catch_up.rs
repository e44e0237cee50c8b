//! Tracks the repositories in which a reachable mirror may still hold operations that this relay lacks.
//!
//! A relay cannot tell a restored backup from a plain restart, so every start is treated alike.

use std::{
    collections::HashSet,
    path::PathBuf,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use gannet_core::{RepositoryId, RepositoryPrefix};
use gannet_node::driver::{ChangeFeed, ConnectionState, Remote};
use gannet_store::filesystem::replace_file;
use gannet_sync::session::ResponderEvent;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout_at};

use crate::bucket::RebuildQueue;

/// The time after a start in which a followed relay that has not failed counts as reachable, and the
/// longest pause of a refill by a following relay.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(2);

pub struct CatchUp {
    /// The repositories that the bucket has yet to supply.
    pub rebuild: Arc<RebuildQueue>,
    /// The relays that this one follows.
    followed: Weak<Vec<Remote>>,
    start_time: Instant,
    refill: Mutex<Refill>,
    /// The files that record that a relay follows this one. It is emptied once they are written.
    marker_paths: Mutex<Vec<PathBuf>>,
    /// Notified whenever a mirror has made progress.
    progress: Arc<Notify>,
    /// The repositories that connections wait for, and the feed that announces when one has caught up.
    awaited: Mutex<HashSet<RepositoryId>>,
    caught_up: ChangeFeed,
}

/// What the relays that follow this one have done since its start.
#[derive(Default)]
struct Refill {
    completed: HashSet<RepositoryId>,
    /// If one of them has compared its repositories by a summary, those that still needed an exchange.
    remaining: Option<HashSet<RepositoryPrefix>>,
    /// The repositories in which one of them had a cursor that this relay has lost.
    reset: HashSet<RepositoryPrefix>,
    /// Absent until the first lost cursor, unless a relay followed this one before its start.
    progress_time: Option<Instant>,
}

impl CatchUp {
    /// If any of `marker_paths` exists, a following relay has [`MIRROR_TIMEOUT`] to reconnect.
    /// Each of `followed` notifies `progress`.
    pub fn new(
        followed: &Arc<Vec<Remote>>,
        progress: Arc<Notify>,
        marker_paths: Vec<PathBuf>,
    ) -> Self {
        let has_follower = marker_paths.iter().any(|path| path.exists());
        Self {
            rebuild: Arc::default(),
            followed: Arc::downgrade(followed),
            start_time: Instant::now(),
            refill: Mutex::new(Refill {
                progress_time: has_follower.then(Instant::now),
                ..Refill::default()
            }),
            marker_paths: Mutex::new(marker_paths),
            progress,
            awaited: Mutex::default(),
            caught_up: ChangeFeed::default(),
        }
    }

    /// Records that a following relay has connected, so that the next start waits for it. It may block.
    pub fn record_follower(&self) {
        for path in std::mem::take(&mut *self.marker_paths.lock()) {
            if !path.exists()
                && let Err(error) = replace_file(&path, b"", 0o666)
            {
                tracing::warn!(%error, path = %path.display(), "cannot record that a mirror follows this relay");
            }
        }
        let mut refill = self.refill.lock();
        if self.start_time.elapsed() < MIRROR_TIMEOUT && refill.progress_time.is_some() {
            refill.progress_time = Some(Instant::now());
        }
    }

    pub fn is_catching_up(&self, repository: &RepositoryId) -> bool {
        let refill = self.refill.lock();
        let is_refilling = refill
            .progress_time
            .is_some_and(|time| time.elapsed() < MIRROR_TIMEOUT)
            && !refill.completed.contains(repository)
            && (refill.remaining.as_ref())
                .is_none_or(|prefixes| prefixes.contains(&repository.get_prefix()));
        drop(refill);
        let is_starting = self.start_time.elapsed() < MIRROR_TIMEOUT;
        let is_awaited = |mirror: &Remote| awaits_first_exchange(mirror, repository, is_starting);
        is_refilling
            || self.rebuild.is_withheld(&repository.get_prefix())
            || self
                .followed
                .upgrade()
                .is_some_and(|mirrors| mirrors.iter().any(is_awaited))
    }

    /// A deferred request is listed by its prefix, padded with zeros. No mirror completes that id, and the
    /// request's push needs only the rebuild.
    fn must_wait(&self, repository: &RepositoryId) -> bool {
        let prefix = repository.get_prefix();
        match repository.0[prefix.len()..].iter().all(|byte| *byte == 0) {
            true => self.rebuild.is_withheld(&prefix),
            false => self.is_catching_up(repository),
        }
    }

    /// Waits until one of `repositories` is not catching up. It needs [`Self::wake_waiters`].
    pub async fn wait_for_any(&self, repositories: &[RepositoryId]) {
        let mut subscription = self.caught_up.subscribe();
        (repositories.iter()).for_each(|repository| subscription.add_topic(Some(*repository)));
        let was_empty = {
            let mut awaited = self.awaited.lock();
            let was_empty = awaited.is_empty();
            awaited.extend(repositories);
            was_empty
        };
        if was_empty {
            self.progress.notify_one();
        }
        if repositories.iter().all(|id| self.must_wait(id)) {
            subscription.wait_for_change().await;
        }
    }

    /// Announces each awaited repository that has caught up, after a mirror's progress or at a timeout.
    pub async fn wake_waiters(self: Arc<Self>) {
        loop {
            let now = Instant::now();
            let start_times = [Some(self.start_time), self.refill.lock().progress_time];
            let deadlines = start_times
                .into_iter()
                .flatten()
                .map(|time| time + MIRROR_TIMEOUT);
            let deadline = deadlines.filter(|deadline| *deadline > now).min();
            let caught_up =
                Vec::from_iter(self.awaited.lock().extract_if(|id| !self.must_wait(id)));
            (caught_up.into_iter()).for_each(|repository| self.caught_up.publish(repository));
            match deadline {
                Some(deadline) => drop(timeout_at(deadline.into(), self.progress.notified()).await),
                None => self.progress.notified().await,
            }
        }
    }

    /// Takes the events of one step of a following relay's session.
    pub fn handle_mirror_events(&self, events: &[ResponderEvent]) {
        let refill = &mut *self.refill.lock();
        let completed_count = refill.completed.len();
        for event in events {
            match event {
                ResponderEvent::CursorLost(prefix) => {
                    refill.reset.insert(*prefix);
                    (refill.remaining.iter_mut()).for_each(|prefixes| _ = prefixes.insert(*prefix));
                }
                ResponderEvent::Remaining(prefixes) => {
                    refill.remaining.get_or_insert_default().extend(prefixes);
                }
                ResponderEvent::Completed(repository) => {
                    refill.reset.remove(&repository.get_prefix());
                    refill.completed.insert(*repository);
                }
                // A refill that fails, as on a full disk, must not keep the relay from answering.
                ResponderEvent::Failed(_) => refill.reset.clear(),
                _ => {}
            }
        }
        let is_running = refill
            .progress_time
            .is_some_and(|time| time.elapsed() < MIRROR_TIMEOUT);
        if !refill.reset.is_empty() || (is_running && refill.completed.len() > completed_count) {
            refill.progress_time = Some(Instant::now());
        }
        self.progress.notify_one();
    }
}

fn awaits_first_exchange(mirror: &Remote, repository: &RepositoryId, is_starting: bool) -> bool {
    let (plan, status) = (mirror.get_plan(), mirror.get_status());
    // Later exchanges of repositories that were compared already say nothing about this one.
    // Exchanges start in ascending order, so a search from the end is short.
    let is_syncing = || {
        status.state == ConnectionState::Connected
            && (status.pending.iter().rev()).any(|pending| !status.results.contains_key(pending))
    };
    (plan.is_full_mirror || plan.repositories.contains(repository))
        && !status.results.contains_key(repository)
        && ((is_starting && status.error.is_none()) || is_syncing())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_cursor_of_a_following_relay_marks_every_repository_that_it_has_not_completed() {
        let catch_up = CatchUp::new(&Arc::default(), Arc::default(), Vec::new());
        let ids = [1, 2, 3].map(|byte| RepositoryId([byte; 32]));
        let list_states = || ids.map(|id| catch_up.is_catching_up(&id));
        catch_up.handle_mirror_events(&[ResponderEvent::Completed(ids[0])]);
        assert_eq!(list_states(), [false; 3]);
        catch_up.handle_mirror_events(&[ResponderEvent::CursorLost(ids[1].get_prefix())]);
        assert_eq!(list_states(), [false, true, true]);
        catch_up.handle_mirror_events(&[ResponderEvent::Completed(ids[1])]);
        assert_eq!(list_states(), [false, false, true]);
        catch_up.refill.lock().progress_time = Instant::now().checked_sub(MIRROR_TIMEOUT);
        assert_eq!(list_states(), [false; 3]);
    }

    #[test]
    fn deferred_request_waits_for_the_rebuild_and_not_for_a_mirror() {
        let mut catch_up = CatchUp::new(&Arc::default(), Arc::default(), Vec::new());
        catch_up.refill.lock().progress_time = Some(Instant::now() + Duration::from_secs(3600));
        let (repository, mut padded_prefix) = (RepositoryId([1; 32]), RepositoryId::ZERO);
        padded_prefix.0[..8].copy_from_slice(&repository.get_prefix());
        assert!(catch_up.must_wait(&repository) && !catch_up.must_wait(&padded_prefix));
        catch_up.rebuild = Arc::new(RebuildQueue::new(true));
        assert!(catch_up.must_wait(&padded_prefix));
    }

    #[tokio::test]
    async fn summary_of_a_following_relay_wakes_the_waiters_of_all_but_the_remaining_repositories()
    {
        let catch_up = Arc::new(CatchUp::new(&Arc::default(), Arc::default(), Vec::new()));
        catch_up.refill.lock().progress_time = Some(Instant::now() + Duration::from_secs(3600));
        tokio::spawn(catch_up.clone().wake_waiters());
        let ids = [1, 2].map(|byte| RepositoryId([byte; 32]));
        let [equal, different] = ids.map(|id| {
            let catch_up = catch_up.clone();
            tokio::spawn(async move { catch_up.wait_for_any(&[id]).await })
        });
        tokio::task::yield_now().await;
        assert!(!equal.is_finished());
        catch_up.handle_mirror_events(&[ResponderEvent::Remaining(vec![ids[1].get_prefix()])]);
        equal.await.unwrap();
        assert!(!different.is_finished() && catch_up.is_catching_up(&ids[1]));
        catch_up.handle_mirror_events(&[ResponderEvent::Completed(ids[1])]);
        different.await.unwrap();
    }
}
