//! Checks what the sessions of a connection report against what the nodes hold.

use gannet_core::{History, RepositoryId};
use gannet_sync::session::{
    ExchangeError, InitiatorEvent, Refusal, ResponderEvent, RetryReason, Session,
};

use crate::{
    Violation,
    connection::{Connection, ConnectionId, INITIATOR, Mode, RESPONDER},
    oracle::require_operations,
    world::World,
};

impl World {
    /// Checks the events of both sides. Returns whether there were any.
    pub(crate) fn handle_events(&mut self, id: ConnectionId) -> Result<bool, Violation> {
        let Some(mut connection) = self.connections.remove(&id) else {
            return Ok(false);
        };
        let mut has_events = false;
        while let Some(event) = connection.initiator.poll_event() {
            has_events = true;
            self.trace(format_args!("connection {id}: {event:?}"));
            self.handle_initiator_event(&mut connection, event)?;
        }
        while let Some(event) = connection.responder.poll_event() {
            has_events = true;
            // A revoked key has access only through a new grant: one that the responder has gained, or a proof.
            if let ResponderEvent::Authorized(repository) = event
                && connection.byzantine_peer.is_none()
                && !self.has_any_active_grant(&connection, &repository)?
            {
                return Err(Violation::Disclosure {
                    node: connection.nodes[INITIATOR],
                });
            }
        }
        self.connections.insert(id, connection);
        Ok(has_events)
    }

    /// Returns whether the responder may have had grounds to serve the initiator.
    fn has_any_active_grant(
        &self,
        connection: &Connection,
        repository: &RepositoryId,
    ) -> Result<bool, Violation> {
        let [local, remote] = connection.nodes.map(|index| &self.nodes[index]);
        let remote_state = remote.disk.history.get_state_or_empty(repository)?;
        let key = local.get_key();
        if local.is_relay
            || remote_state.get_position() == 0
            || remote_state.get_membership().is_member(&key)
        {
            return Ok(true);
        }
        let local_state = local.disk.history.get_state_or_empty(repository)?;
        let is_new_grant = |id| {
            local_state
                .get_grant(id)
                .is_some_and(|grant| grant.key.signing == key)
                && remote_state.get_grant(id).is_none()
        };
        Ok(connection.proved.contains(repository)
            && local_state
                .get_membership()
                .get_ranking()
                .iter()
                .any(is_new_grant))
    }

    fn handle_initiator_event(
        &mut self,
        connection: &mut Connection,
        event: InitiatorEvent,
    ) -> Result<(), Violation> {
        let [local, remote] = connection.nodes;
        let remote_key = self.nodes[remote].get_key();
        let is_honest = connection.byzantine_peer.is_none();
        let require_initial = |world: &Self, repository, side: usize, phase| {
            let holder = connection.nodes[1 - side];
            require_operations(
                holder,
                &world.nodes[holder],
                repository,
                &connection.initial_operations[repository][side],
                phase,
            )
        };
        match event {
            InitiatorEvent::Updated(_) => {}
            InitiatorEvent::Changed(repository) => connection.start_exchange(
                repository,
                self.nodes[local]
                    .disk
                    .history
                    .get_checkpoint(&remote_key, &repository),
            ),
            _ if !is_honest => {}
            InitiatorEvent::Pushed(repository)
                if !self
                    .deceived
                    .contains(&(self.nodes[local].get_key(), remote_key)) =>
            {
                require_initial(self, &repository, INITIATOR, "an acknowledged push")?
            }
            InitiatorEvent::Pushed(_) => {}
            InitiatorEvent::Retried(repository, reason) => {
                self.record(&format!("retry: {reason:?}"), local);
                let has_cause = match reason {
                    RetryReason::QuotaExceeded => false,
                    RetryReason::DigestMismatch => self
                        .deceived
                        .contains(&(self.nodes[local].get_key(), remote_key)),
                    RetryReason::CursorReset | RetryReason::Fork => self.is_disturbed,
                    RetryReason::UnknownGrant | RetryReason::Revoked => true,
                };
                if !has_cause {
                    return Err(
                        connection.report(format!("restarted for {reason:?} without a cause"))
                    );
                }
                if reason == RetryReason::UnknownGrant {
                    connection.proved.insert(repository);
                }
            }
            InitiatorEvent::Finished(repository, result) => {
                match &result {
                    Ok(_) if connection.mode == Mode::PullOnly => {}
                    Ok(_) => {
                        self.record("sync: completed", local);
                        require_initial(self, &repository, INITIATOR, "a completed sync")?;
                        require_initial(self, &repository, RESPONDER, "a completed sync")?;
                    }
                    Err(ExchangeError::Refused(
                        refusal @ (Refusal::UnknownRepository
                        | Refusal::NotMember
                        | Refusal::Revoked),
                    )) => self.record(&format!("sync: {refusal:?}"), local),
                    Err(error) => return Err(connection.report(error)),
                }
                connection.results.insert(repository, result);
            }
        }
        Ok(())
    }
}
