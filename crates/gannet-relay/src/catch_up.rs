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
use gannet_node::driver::{ConnectionState, Remote};
use gannet_store::filesystem::replace_file;
use gannet_sync::session::ResponderEvent;
use parking_lot::Mutex;

/// The time after a start in which a followed relay that has not failed counts as reachable, and the
/// longest pause of a refill by a following relay.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(2);

pub struct CatchUp {
    /// The relays that this one follows.
    followed: Weak<Vec<Remote>>,
    start_time: Instant,
    refill: Mutex<Refill>,
    /// The files that record that a relay follows this one. It is emptied once they are written.
    marker_paths: Mutex<Vec<PathBuf>>,
}

/// What the relays that follow this one have done since its start.
#[derive(Default)]
struct Refill {
    completed: HashSet<RepositoryId>,
    /// The repositories in which one of them had a cursor that this relay has lost.
    reset: HashSet<RepositoryPrefix>,
    /// Absent until the first lost cursor, unless a relay followed this one before its start.
    progress_time: Option<Instant>,
}

impl CatchUp {
    /// If any of `marker_paths` exists, a following relay has [`MIRROR_TIMEOUT`] to reconnect.
    pub fn new(followed: &Arc<Vec<Remote>>, marker_paths: Vec<PathBuf>) -> Self {
        let has_follower = marker_paths.iter().any(|path| path.exists());
        Self {
            followed: Arc::downgrade(followed),
            start_time: Instant::now(),
            refill: Mutex::new(Refill {
                progress_time: has_follower.then(Instant::now),
                ..Refill::default()
            }),
            marker_paths: Mutex::new(marker_paths),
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
            && !refill.completed.contains(repository);
        drop(refill);
        let is_starting = self.start_time.elapsed() < MIRROR_TIMEOUT;
        let is_awaited = |mirror: &Remote| awaits_first_exchange(mirror, repository, is_starting);
        is_refilling
            || self
                .followed
                .upgrade()
                .is_some_and(|mirrors| mirrors.iter().any(is_awaited))
    }

    /// Takes the events of one step of a following relay's session.
    pub fn handle_mirror_events(&self, events: &[ResponderEvent]) {
        let refill = &mut *self.refill.lock();
        let completed_count = refill.completed.len();
        for event in events {
            match event {
                ResponderEvent::CursorLost(prefix) => _ = refill.reset.insert(*prefix),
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
    }
}

fn awaits_first_exchange(mirror: &Remote, repository: &RepositoryId, is_starting: bool) -> bool {
    let (plan, status) = (mirror.get_plan(), mirror.get_status());
    // Later exchanges of repositories that were compared already say nothing about this one.
    let is_syncing = status.state == ConnectionState::Connected
        && (status.pending.iter()).any(|pending| !status.results.contains_key(pending));
    (is_syncing || (is_starting && status.error.is_none()))
        && (plan.is_full_mirror || plan.repositories.contains(repository))
        && !status.results.contains_key(repository)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_cursor_of_a_following_relay_marks_every_repository_that_it_has_not_completed() {
        let catch_up = CatchUp::new(&Arc::default(), Vec::new());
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
}
