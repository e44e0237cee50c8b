//! Starts a client's due exchanges, and handles their events and results.

use std::{collections::BTreeSet, mem::take};

use gannet_core::{MemberState, RepositoryId, StorageError};
use gannet_sync::{
    blocks::{StreamBudget, limits::MAX_STREAM_BYTES},
    session::{
        ExchangeCounts, ExchangeError, ExchangeOptions, InitiatorEvent, Refusal, RetryReason,
    },
    site::{Cause, ExchangeResult},
};
use tokio::time::Instant;

use super::Client;
use crate::driver::{
    Measurement, PartyKind, RepositoryError, RetryPolicy, remote::SLOW_RETRY_DELAY,
};

impl Client<'_> {
    /// Pairs each of `repositories` with why the remote may not have it. A relay may have all.
    async fn check_membership(
        &mut self,
        repositories: Vec<RepositoryId>,
    ) -> Result<Vec<(RepositoryId, Option<RepositoryError>)>, StorageError> {
        if self.kind != Some(PartyKind::Device) || repositories.is_empty() {
            return Ok(repositories.into_iter().map(|id| (id, None)).collect());
        }
        self.read_store(move |context| {
            let check = |repository| {
                let key = &context.plan.url.pin;
                let state = match context.node.replica.get_state_or_empty(&repository) {
                    Ok(state) => state,
                    Err(error) => return (repository, Some(ExchangeError::from(error).into())),
                };
                let membership_error = match state.get_membership().get_member_state(key) {
                    MemberState::Member { .. } => None,
                    MemberState::Unknown if state.is_courier(key) => None,
                    MemberState::Revoked => Some(RepositoryError::RemoteRevoked),
                    MemberState::Unknown => Some(RepositoryError::RemoteNotMember),
                };
                (repository, membership_error)
            };
            Ok(repositories.into_iter().map(check).collect())
        })
        .await
    }

    pub(super) fn is_device_at_relay(&self) -> bool {
        self.context.node.kind == PartyKind::Device && self.kind == Some(PartyKind::Relay)
    }

    /// Returns the due repositories that may start now, and makes the others wait.
    fn take_turns(&mut self) -> Vec<RepositoryId> {
        let is_exempt =
            self.context.node.kind == PartyKind::Relay || self.kind == Some(PartyKind::Device);
        let may_start = |repository: &RepositoryId| {
            let is_deferred =
                !self.turns.has_answer() && self.context.plan.deferred.contains(repository);
            is_exempt || (!is_deferred && self.turns.try_take(*repository))
        };
        self.due.append(&mut self.waiting);
        let (ready, waiting): (BTreeSet<_>, _) =
            take(&mut self.due).into_iter().partition(may_start);
        self.waiting = waiting;
        // A relay that is catching up refuses only after seconds, by when the next attempt is due. It would keep its turn.
        let refused = ready.iter().filter(|repository| {
            matches!(
                self.context.status.borrow().results.get(*repository),
                Some(Err(RepositoryError::Exchange(ExchangeError::Refused(
                    Refusal::CatchingUp
                ))))
            )
        });
        refused.for_each(|id| self.turns.release(id));
        let is_waiting = self.turns.has_answer() && !self.waiting.is_empty();
        if self.context.status.borrow().is_waiting != is_waiting {
            self.context
                .update_status(|status| status.is_waiting = is_waiting);
        }
        ready.into_iter().collect()
    }

    pub(super) async fn start_due(&mut self) -> Result<(), StorageError> {
        self.update_site();
        let due = self.take_turns();
        for (repository, membership_error) in self.check_membership(due).await? {
            match membership_error {
                None => {
                    let planned = self
                        .site
                        .as_mut()
                        .and_then(|site| site.planned.remove(&repository));
                    self.start_exchange(repository, planned.unwrap_or_default(), false);
                }
                // The remote may hold its own grant, which this replica has not seen yet.
                Some(RepositoryError::RemoteNotMember) if !self.context.plan.is_member_only => {
                    self.pulling.insert(repository);
                    self.start_exchange(
                        repository,
                        ExchangeOptions {
                            is_pull_only: true,
                            ..ExchangeOptions::default()
                        },
                        false,
                    );
                }
                Some(error) => self.finish(repository, Err(error)),
            }
        }
        Ok(())
    }

    /// Queues the exchange of `repository`, and adds the stream budgets to `options`.
    pub(super) fn start_exchange(
        &mut self,
        repository: RepositoryId,
        mut options: ExchangeOptions,
        is_restart: bool,
    ) {
        let (node, plan) = (self.context.node.clone(), &self.context.plan);
        let has_content = node.blocks.is_some()
            && !self.context.status.borrow().is_over_budget
            && !plan.operations_only.contains(&repository);
        // A device may decline a root, so blocks that it has not requested go only over the local network.
        let is_relay = self.kind == Some(PartyKind::Relay);
        let sends_streams = has_content
            && (is_relay || self.site.is_some())
            && !self.granted_after_refusal.contains(&repository);
        if let Some(link) = self.link.as_ref().filter(|_| sends_streams) {
            options.push_stream_budget = StreamBudget {
                byte_count: MAX_STREAM_BYTES,
                includes_superseded: is_relay,
            };
            link.set_offers_paused(repository, true);
        }
        if plan.is_push_only && !options.is_pull_only {
            options.pull_limit_bytes = Some(0);
        }
        let remote = plan.url.pin;
        options.wants_updates = self.is_device_at_relay()
            && self.context.is_only_source(&repository)
            && !options.is_follower
            && options.pull_limit_bytes.is_none()
            && (self.site.as_ref())
                .is_none_or(|site| site.update(|site, id| site.try_subscribe(id, repository)));
        options.ignores_ticket = self.kind == Some(PartyKind::Device);
        options.defers_push |= self.is_device_at_relay()
            && (self.pending.get(&repository))
                .is_some_and(|time| node.turns.is_pushed_elsewhere(&repository, &remote, *time));
        self.runner.push_command(move |session, replica| {
            if has_content && (node.accepts_streams)(&repository) {
                options.pull_stream_budget = StreamBudget {
                    byte_count: MAX_STREAM_BYTES
                        .min(options.pull_limit_bytes.unwrap_or(usize::MAX)),
                    includes_superseded: node.kind == PartyKind::Relay,
                };
            }
            if is_restart {
                session.restart_exchange(repository, options);
                return Ok(());
            }
            session.start_with(
                repository,
                replica.get_checkpoint(&remote, &repository)?,
                options,
            );
            Ok(())
        });
    }

    pub(super) async fn handle_events(
        &mut self,
        events: Vec<InitiatorEvent>,
    ) -> Result<(), StorageError> {
        let (plan, mut synced) = (&self.context.plan, Vec::new());
        for event in events {
            match event {
                InitiatorEvent::Pushed(repository) => {
                    if !self.has_unsent_operations(&repository) {
                        (self.context).update_status(|status| status.record_push(repository));
                    }
                }
                InitiatorEvent::Retried(repository, reason) => {
                    tracing::debug!(%repository, remote = %plan.url, ?reason, "exchange starts again");
                    // New work must not wait for a refill if another relay can take it.
                    if reason == RetryReason::CursorReset {
                        (self.context).update_status(|status| _ = status.reset.insert(repository));
                        self.turns.release(&repository);
                    }
                }
                InitiatorEvent::Changed(repository) => {
                    if plan.is_full_mirror || plan.repositories.contains(&repository) {
                        self.request([repository], Cause::Announcement).await?;
                    }
                }
                InitiatorEvent::Updated(repository) => self.context.update_status(|status| {
                    if status.has_synced(&repository) && !status.pending.contains(&repository) {
                        status.record_sync(repository);
                    }
                }),
                InitiatorEvent::Finished(repository, Ok(counts)) => {
                    // A new connection compares every repository, which is no lag.
                    if let Some(time) = self.pending.get(&repository)
                        && counts != ExchangeCounts::default()
                    {
                        (self.context.node.monitor)(Measurement::Replicated(time.elapsed()));
                    }
                    synced.push(repository)
                }
                InitiatorEvent::Finished(repository, Err(error)) => {
                    let is_unknown =
                        matches!(error, ExchangeError::Refused(Refusal::UnknownRepository));
                    let has_wrong_token = self.kind == Some(PartyKind::Relay)
                        && plan.url.token.is_some()
                        && !self.is_token_accepted;
                    let next_index = self.token_index + 1;
                    if is_unknown && has_wrong_token && plan.get_token(next_index).is_some() {
                        // The repository stays pending until the next connection.
                        self.context.token_index.send_replace(next_index);
                        continue;
                    }
                    let error = match is_unknown && has_wrong_token {
                        true => RepositoryError::WrongToken,
                        false => error.into(),
                    };
                    self.pulling.remove(&repository);
                    self.finish(repository, Err(error));
                }
            }
        }
        if plan.is_full_mirror && self.kind == Some(PartyKind::Relay) {
            self.finish_mirrored(&synced);
            return Ok(());
        }
        for (repository, membership_error) in self.check_membership(synced).await? {
            if self.pulling.remove(&repository) && membership_error.is_none() {
                self.request([repository], Cause::Restart).await?;
            } else {
                self.finish(repository, membership_error.map_or(Ok(()), Err));
            }
        }
        Ok(())
    }

    /// Reports every result before it starts the block transfers, since devices wait for the results.
    fn finish_mirrored(&mut self, repositories: &[RepositoryId]) {
        let link = self.link.take();
        (repositories.iter()).for_each(|repository| self.finish(*repository, Ok(())));
        self.link = link.inspect(|link| link.grant_all(repositories, true));
    }

    fn finish(&mut self, repository: RepositoryId, result: Result<(), RepositoryError>) {
        let (context, now) = (self.context, Instant::now());
        let (outcome, result) = match result {
            Ok(()) => (ExchangeResult::Complete, Ok(())),
            Err(RepositoryError::Exchange(ExchangeError::Truncated))
                if context.plan.is_push_only =>
            {
                (ExchangeResult::Complete, Ok(()))
            }
            Err(RepositoryError::Exchange(ExchangeError::Truncated)) if self.site.is_some() => {
                (ExchangeResult::Truncated, Ok(()))
            }
            Err(error) => (ExchangeResult::Failed, Err(error)),
        };
        if result.is_ok() && self.is_device_at_relay() {
            tracing::debug!(%repository, ?outcome, traffic = ?context.plan.options.counters, "exchange has ended");
            context
                .node
                .turns
                .record_push(repository, context.plan.url.pin);
            let is_operations_only = context.plan.operations_only.contains(&repository);
            let link = self.link.as_ref().filter(|_| is_operations_only);
            if let Some(link) = link.or(self.check_link.as_ref()) {
                link.probe_roots(repository);
            }
        }
        if result.is_ok() {
            self.granted_after_refusal.remove(&repository);
        }
        if let Some(link) = &self.link {
            // An offer would duplicate the stream of the next push, which may go to another relay.
            link.set_offers_paused(repository, self.has_unsent_operations(&repository));
            match &result {
                Ok(()) if !context.plan.operations_only.contains(&repository) => {
                    link.grant(repository)
                }
                // A relay that stores no more operations still serves its content.
                Err(RepositoryError::Exchange(ExchangeError::Refused(
                    Refusal::QuotaExceeded | Refusal::Unavailable,
                ))) if self.kind == Some(PartyKind::Relay)
                    && !context.plan.operations_only.contains(&repository) =>
                {
                    // Each grant uploads the refused content again.
                    if self.granted_after_refusal.insert(repository) {
                        link.grant(repository)
                    }
                }
                // A relay still takes the content of the operations within a removed device's cutoff.
                Err(RepositoryError::Exchange(ExchangeError::Refused(
                    gannet_sync::session::Refusal::Revoked,
                ))) if self.is_device_at_relay()
                    && !context.plan.operations_only.contains(&repository) =>
                {
                    link.revoke(repository);
                    link.grant(repository);
                }
                Ok(()) | Err(RepositoryError::Exchange(_)) => {}
                Err(_) => link.revoke(repository),
            }
        }
        self.pending.remove(&repository);
        let is_planned = self.site.as_ref().is_some_and(|site| {
            site.update(|site, id| {
                site.finish_exchange(id, &repository, outcome);
                site.is_pending(id, &repository)
            })
        });
        let is_due = self.due.contains(&repository)
            || self.waiting.contains(&repository)
            || self.runner.get_session().is_active(&repository);
        if is_due || is_planned {
            self.pending.insert(repository, now);
        }
        if !is_due {
            self.turns.release(&repository);
        }
        if outcome == ExchangeResult::Truncated {
            return;
        }
        match &result {
            Ok(()) => {
                self.failed.remove(&repository);
                if self.failed.is_empty() {
                    self.backoff = context.create_backoff();
                    self.refusal_delay = SLOW_RETRY_DELAY;
                }
            }
            Err(error) => self.schedule_retry(repository, error),
        }
        let is_synced = result.is_ok() && !self.has_unsent_operations(&repository);
        let is_pending = self.pending.contains_key(&repository)
            || (context.policy == RetryPolicy::UntilStopped && self.failed.contains(&repository));
        context.update_status(|status| {
            if is_synced {
                status.record_sync(repository);
            }
            if !is_pending {
                status.pending.remove(&repository);
            }
            status.results.insert(repository, result);
        });
        self.record_background(&[repository]);
    }

    fn schedule_retry(&mut self, repository: RepositoryId, error: &RepositoryError) {
        let context = self.context;
        if context.policy == RetryPolicy::Live
            && !matches!(
                context.status.borrow().results.get(&repository),
                Some(Err(_))
            )
        {
            tracing::warn!(%repository, remote = %context.plan.url, %error, "repository is not synced");
        }
        let delay = match (context.policy, error.is_retryable()) {
            (RetryPolicy::AfterCut(_), _) | (RetryPolicy::UntilStopped, false) => return,
            (RetryPolicy::Live, false) => self.refusal_delay,
            (RetryPolicy::Live, true) if error.is_over_quota() => self.refusal_delay,
            (_, true) => self.backoff.draw_delay(),
        };
        let time = Instant::now() + delay;
        self.retry_time = Some(self.retry_time.map_or(time, |earlier| earlier.min(time)));
        self.failed.insert(repository);
    }
}
