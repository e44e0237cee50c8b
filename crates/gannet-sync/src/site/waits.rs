//! Tells time accounting what waits for the site.

use super::{
    RemoteId, Scheduler,
    entry::{Role, State},
};

impl Scheduler {
    /// Returns whether an exchange with the remote `id` is not allowed to start or follows a leader, or its offers wait.
    pub fn has_waiting_exchange(&self, id: RemoteId) -> bool {
        self.remotes.get(&id).is_some_and(|remote| {
            let is_waiting = |repository| {
                let entry = &remote.entries[repository];
                matches!(entry.state, State::Due(_))
                    || matches!(entry.get_role(), Some(Role::Follower(_)))
            };
            remote.upload.is_deferred() || remote.active.iter().any(is_waiting)
        })
    }
}
