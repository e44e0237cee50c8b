//! What the token and tickets permit on a relay.

use std::sync::Arc;

use gannet_core::{
    History, PeerKey, RepositoryId, RepositoryPrefix, RepositoryState, StorageError, Ticket, Totals,
};
use gannet_node::driver::{Authorizer, Hello, PartyKind};
use gannet_sync::session::{Access, Policy, PushBudget, ResponderEvent};
use tokio::task::block_in_place;

use crate::identity::TICKET_PREFIX_BYTES;
use crate::{
    RelayIdentity, administration::Administration, catch_up::CatchUp, members::MemberIndex,
    metrics::Metrics,
};

/// Checks each initiator's token against a relay's.
#[derive(Clone)]
pub struct TokenAuthorizer {
    pub identity: Arc<RelayIdentity>,
    pub members: Arc<MemberIndex>,
    pub catch_up: Arc<CatchUp>,
    pub administration: Arc<Administration>,
    pub metrics: Arc<Metrics>,
}

/// The rules for one initiator. Membership is checked by the session.
pub struct RelayPolicy {
    relay: TokenAuthorizer,
    key: PeerKey,
    /// The access without a ticket.
    access: Access,
}

impl Authorizer for TokenAuthorizer {
    type Policy = RelayPolicy;

    fn authorize(&self, key: &PeerKey, hello: &Hello) -> (RelayPolicy, bool) {
        let expected = self.identity.get_token().as_str().as_bytes();
        let token = hello.token.as_ref();
        let has_token =
            token.is_some_and(|token| are_secrets_equal(token.as_str().as_bytes(), expected));
        let access = match (has_token, hello.kind) {
            (false, _) => Access::Members,
            (true, PartyKind::Device) => Access::Create,
            (true, PartyKind::Relay) => Access::Replicate,
        };
        if access == Access::Replicate {
            block_in_place(|| self.catch_up.record_follower());
        }
        (
            RelayPolicy {
                relay: self.clone(),
                key: *key,
                access,
            },
            has_token,
        )
    }

    /// An idle daemon sends no request that could be refused, so it must connect again to learn of a new rule.
    fn wait_for_settings_change(&self, key: PeerKey) -> impl Future<Output = ()> + Send {
        self.administration.wait_for_rule_change(key)
    }

    fn handle_mirror_events(&self, events: &[ResponderEvent]) {
        self.catch_up.handle_mirror_events(events);
    }

    async fn wait_for_catch_up(&self, repositories: &[RepositoryId]) {
        self.catch_up.wait_for_any(repositories).await;
    }
}

impl RelayPolicy {
    fn remove_refused(&self, mut list: Vec<(RepositoryId, Totals)>) -> Vec<(RepositoryId, Totals)> {
        list.retain(|(repository, _)| !self.relay.administration.is_refused(&self.key, repository));
        list
    }
}

impl Policy for RelayPolicy {
    fn get_access(&self, repository: &RepositoryId, ticket: Option<&Ticket>) -> Access {
        let is_valid = |ticket: &Ticket| {
            let expected = self.relay.identity.compute_ticket(repository);
            are_secrets_equal(
                &ticket[..TICKET_PREFIX_BYTES],
                &expected[..TICKET_PREFIX_BYTES],
            )
        };
        match self.access {
            _ if self.relay.administration.is_refused(&self.key, repository) => Access::Closed,
            Access::Members if ticket.is_some_and(is_valid) => Access::Create,
            access => access,
        }
    }

    fn issue_ticket(&self, repository: &RepositoryId) -> Option<Ticket> {
        Some(
            self.relay
                .identity
                .compute_bound_ticket(repository, &self.key),
        )
    }

    fn is_own_ticket(&self, repository: &RepositoryId, ticket: &Ticket) -> bool {
        are_secrets_equal(
            ticket,
            &self
                .relay
                .identity
                .compute_bound_ticket(repository, &self.key),
        )
    }

    fn get_push_budget(
        &self,
        state: &RepositoryState,
        has_revocation: bool,
    ) -> Result<Option<PushBudget>, StorageError> {
        let accounting = &self.relay.administration.accounting;
        // The members of a relay at its quota must still get the announcement of a move from its mirror.
        (accounting.get_quota_bytes())
            .filter(|_| self.access != Access::Replicate)
            .map(|_| block_in_place(|| accounting.get_push_budget(state, self.key, has_revocation)))
            .transpose()
    }

    fn is_storage_full(&self) -> bool {
        self.relay.metrics.has_last_write_failed()
            && block_in_place(|| self.relay.administration.is_disk_full())
    }

    fn list_memberships(
        &self,
        _history: &dyn History,
        key: &PeerKey,
    ) -> Vec<(RepositoryId, Totals)> {
        self.remove_refused(self.relay.members.list_memberships(key))
    }

    fn list_summarized(&self, history: &dyn History, key: &PeerKey) -> Vec<(RepositoryId, Totals)> {
        match self.access {
            Access::Replicate => self.remove_refused(self.relay.members.list_all()),
            _ => self.list_memberships(history, key),
        }
    }

    fn is_catching_up(&self, repository: &RepositoryId) -> bool {
        match self.access {
            Access::Replicate => {
                (self.relay.catch_up.rebuild).is_withheld(&repository.get_prefix())
            }
            _ => self.relay.catch_up.is_catching_up(repository),
        }
    }

    fn request_restore(&self, prefix: &RepositoryPrefix) -> bool {
        let rebuild = &self.relay.catch_up.rebuild;
        match self.access {
            // A mirror asks for every repository.
            Access::Replicate => rebuild.is_withheld(prefix),
            _ => rebuild.request_restore(prefix),
        }
    }

    fn get_unix_time_s(&self) -> u64 {
        std::time::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_secs()
    }

    fn can_watch_all(&self) -> bool {
        self.access == Access::Replicate
    }
}

/// Takes the same time wherever the two differ, since hashes compare in constant time.
pub fn are_secrets_equal(actual: &[u8], expected: &[u8]) -> bool {
    blake3::hash(actual) == blake3::hash(expected)
}
