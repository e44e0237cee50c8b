//! One repository's sync, across the exchanges that it takes.

use std::sync::Arc;

use gannet_core::{
    Checkpoint, Cursor, History, Locator, PeerKey, RepositoryId, RepositoryState, StorageError,
    Ticket,
};

use super::{ExchangeCounts, ExchangeOptions, RetryReason};
use crate::session::{
    ExchangeError, Open, Refusal, RepositoryName,
    access::{build_grant_chain, has_used_invitation},
    message::MAX_STATED_REVOCATIONS,
};

/// How an exchange ends.
pub(super) enum Stop {
    Done,
    Reset,
    /// Holds the local error, if this side found the missing predecessor.
    Fork(Option<ExchangeError>),
    DigestMismatch,
    Failed(ExchangeError),
}

impl From<StorageError> for Stop {
    fn from(error: StorageError) -> Self {
        Self::Failed(error.into())
    }
}

/// The settings of the next exchange. Each retry makes one of them stricter, so retries are bounded.
#[derive(Clone, Debug)]
pub(super) struct Job {
    pub(super) repository: RepositoryId,
    pub(super) checkpoint: Checkpoint,
    saved_checkpoint: Checkpoint,
    pub(super) options: ExchangeOptions,
    /// The local position up to which the remote held everything before it lost its cursor.
    pub(super) refill_position: u64,
    pub(super) is_proof_required: bool,
    pub(super) is_own_logs_only: bool,
    pub(super) has_grant_chain: bool,
    /// The last revocation of each log, among those that the remote is not known to hold.
    pub(super) revocations: Vec<Locator>,
    pub(super) states_revocations: bool,
    pub(super) summary: ExchangeCounts,
    /// Whether it has not been considered for a summary yet.
    pub(super) is_new: bool,
}

impl Job {
    pub(super) fn new(
        repository: RepositoryId,
        checkpoint: Checkpoint,
        options: ExchangeOptions,
    ) -> Self {
        Self {
            repository,
            saved_checkpoint: checkpoint.clone(),
            checkpoint,
            options,
            refill_position: 0,
            is_proof_required: false,
            is_own_logs_only: false,
            has_grant_chain: false,
            revocations: Vec::new(),
            states_revocations: false,
            summary: ExchangeCounts::default(),
            is_new: true,
        }
    }

    /// Returns the checkpoint if it changed since the last call.
    pub(super) fn take_changed_checkpoint(&mut self) -> Option<(RepositoryId, Checkpoint)> {
        (self.checkpoint != self.saved_checkpoint).then(|| {
            self.saved_checkpoint = self.checkpoint.clone();
            (self.repository, self.checkpoint.clone())
        })
    }

    /// Withdraws everything that the remote was known to hold. Returns whether there was a cursor.
    pub(super) fn reset_checkpoint(&mut self) -> bool {
        let had_cursor = self.checkpoint.remote_cursor.position > 0;
        self.checkpoint = Checkpoint {
            ticket: self.checkpoint.ticket,
            ..Checkpoint::default()
        };
        had_cursor
    }

    /// Returns the state that the next exchange states, and resets a checkpoint that does not belong to it.
    pub(super) fn take_snapshot(
        &mut self,
        history: &dyn History,
    ) -> Result<Arc<RepositoryState>, StorageError> {
        let state = history.get_state_or_empty(&self.repository)?;
        if !state.has_cursor(history, &self.checkpoint.local_cursor)? {
            self.reset_checkpoint();
        }
        self.find_revocations(&state);
        Ok(state)
    }

    /// Returns the parameters of the next exchange.
    pub(super) fn build_open(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        local_key: PeerKey,
        has_tips: bool,
    ) -> Result<Open, StorageError> {
        let cursor = self.checkpoint.remote_cursor;
        let has_cursor = cursor.position > 0 && !self.is_own_logs_only;
        Ok(Open {
            name: match has_cursor {
                true => RepositoryName::Prefix(self.repository.get_prefix(), cursor),
                false => RepositoryName::Id(self.repository),
            },
            has_tips,
            stream_budget: self.options.pull_stream_budget,
            pull_limit_bytes: self.options.pull_limit_bytes,
            is_proof_required: self.is_proof_required,
            is_pull_only: self.options.is_pull_only,
            is_own_logs_only: self.is_own_logs_only,
            revocations: match self.states_revocations {
                true => self.revocations.clone(),
                false => Vec::new(),
            },
            ticket: self.checkpoint.ticket.filter(|_| !has_cursor),
            // A relay answers a grant chain with a ticket for this key, which outlasts the expiry of an invitation in it.
            grant_chain: match self.has_grant_chain
                || (self.checkpoint.has_legacy_ticket && has_used_invitation(state, &local_key))
            {
                true => build_grant_chain(history, state, &local_key)?,
                false => Vec::new(),
            },
        })
    }

    /// Records that the two sides match. Without `remote_cursor`, the remote's is unchanged.
    pub(super) fn complete_checkpoint(
        &mut self,
        remote_cursor: Option<Cursor>,
        local_cursor: Cursor,
        ticket: Option<Ticket>,
    ) {
        let old = &self.checkpoint;
        self.checkpoint = Checkpoint {
            remote_cursor: remote_cursor.unwrap_or(old.remote_cursor),
            local_cursor,
            acknowledged: Vec::new(),
            is_over_quota: false,
            has_legacy_ticket: false,
            ticket: ticket
                .filter(|_| !self.options.ignores_ticket)
                .or(old.ticket),
        };
    }

    /// Sets `revocations` from `state`.
    fn find_revocations(&mut self, state: &RepositoryState) {
        self.revocations.clear();
        let records = state.get_membership_records().iter().rev();
        for record in
            records.take_while(|record| record.position > self.checkpoint.local_cursor.position)
        {
            if record.body.may_exceed_quota()
                && self.revocations.len() < MAX_STATED_REVOCATIONS
                && self
                    .revocations
                    .iter()
                    .all(|other| other.log != record.locator.log)
            {
                self.revocations.push(record.locator);
            }
        }
    }

    /// Decides what follows `stop`: another exchange for the returned reason, success, or failure.
    pub(super) fn escalate(&mut self, stop: Stop) -> Result<Option<RetryReason>, ExchangeError> {
        use Refusal::{NotMember, QuotaExceeded, Revoked, UnknownRepository};
        self.checkpoint.is_over_quota |=
            matches!(stop, Stop::Failed(ExchangeError::Refused(QuotaExceeded)));
        let (can_retry, reason, error) = match stop {
            Stop::Done => return Ok(None),
            Stop::Failed(ExchangeError::Refused(NotMember | Revoked)) if !self.has_grant_chain => {
                self.has_grant_chain = true;
                return Ok(Some(RetryReason::UnknownGrant));
            }
            Stop::Failed(ExchangeError::Refused(Revoked))
                if !self.is_own_logs_only && !self.options.is_pull_only =>
            {
                self.is_own_logs_only = true;
                self.is_proof_required = true;
                return Ok(Some(RetryReason::Revoked));
            }
            Stop::Failed(ExchangeError::Refused(QuotaExceeded))
                if !self.states_revocations && !self.revocations.is_empty() =>
            {
                self.states_revocations = true;
                return Ok(Some(RetryReason::QuotaExceeded));
            }
            Stop::Failed(error) => {
                if matches!(error, ExchangeError::Refused(UnknownRepository)) {
                    self.reset_checkpoint();
                }
                return Err(error);
            }
            _ if self.is_own_logs_only => return Err(ExchangeError::Refused(Revoked)),
            Stop::Reset => {
                self.refill_position = self.checkpoint.local_cursor.position;
                (self.reset_checkpoint(), RetryReason::CursorReset, None)
            }
            Stop::Fork(error) => (
                self.require_proof() || self.reset_checkpoint(),
                RetryReason::Fork,
                error,
            ),
            Stop::DigestMismatch => (
                self.require_proof() | self.reset_checkpoint(),
                RetryReason::DigestMismatch,
                None,
            ),
        };
        if can_retry {
            Ok(Some(reason))
        } else {
            Err(error.unwrap_or(ExchangeError::HistoryMismatch))
        }
    }

    /// Returns whether proof was not required before.
    fn require_proof(&mut self) -> bool {
        !std::mem::replace(&mut self.is_proof_required, true)
    }
}
