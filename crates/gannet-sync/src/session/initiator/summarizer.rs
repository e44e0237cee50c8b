//! Replaces the exchanges of many locally unchanged repositories by one summary.

use std::collections::HashSet;

use gannet_core::{Checksum, History, RepositoryId};

use super::{ExchangeCounts, Initiator, InitiatorEvent, job::Job};
use crate::session::{
    BucketDigests, Differences, Message, SessionError, message::MAX_REMAINING_COUNT,
    summary::SummarizedRepository,
};

/// Below this many unchanged repositories, their exchanges take under 2 kB. They are then opened at
/// once, which saves a round trip when the remote has changes.
pub const MIN_SUMMARIZED_COUNT: usize = 48;

pub(super) struct Summarizer {
    next_salt: u64,
    min_count: usize,
    /// The repositories for which the remote sent `Changed`. A summary would only delay them.
    pub(super) notified: HashSet<RepositoryId>,
    unanswered: Option<UnansweredSummary>,
}

struct UnansweredSummary {
    digests: BucketDigests,
    jobs: Vec<Job>,
    repositories: Vec<SummarizedRepository>,
}

impl Initiator {
    /// Compares by digests whenever at least `min_count` started repositories have nothing to push.
    /// `salt` is random. Use it for a responder that indexes repositories by member.
    pub fn enable_summaries(&mut self, salt: u64, min_count: usize) {
        self.summarizer.get_or_insert_with(|| Summarizer {
            next_salt: salt,
            min_count,
            notified: HashSet::new(),
            unanswered: None,
        });
    }

    /// Moves the newly queued jobs that have nothing to push into a summary, if there are enough.
    pub(super) fn summarize_queued(&mut self, history: &dyn History) {
        let Some(summarizer) = &mut self.summarizer else {
            return;
        };
        let new_count = self
            .queued
            .iter()
            .rev()
            .take_while(|job| job.is_new)
            .count();
        let can_summarize = new_count >= summarizer.min_count && summarizer.unanswered.is_none();
        let (mut jobs, mut repositories) = (Vec::new(), Vec::new());
        for mut job in self.queued.split_off(self.queued.len() - new_count) {
            job.is_new = false;
            let is_candidate = !summarizer.notified.remove(&job.repository) && can_summarize;
            match is_candidate
                .then(|| get_unchanged_checksum(history, &job))
                .flatten()
            {
                Some(checksum) => {
                    repositories.push((job.repository, checksum, job.checkpoint.remote_cursor));
                    jobs.push(job);
                }
                None => self.queued.push_back(job),
            }
        }
        if jobs.len() < summarizer.min_count.max(1) {
            return self.queued.extend(jobs);
        }
        summarizer.next_salt = summarizer.next_salt.wrapping_add(1);
        let digests = BucketDigests::new(summarizer.next_salt, &repositories);
        self.outbox.push(0, &Message::Summary(digests.clone()));
        summarizer.unanswered = Some(UnansweredSummary {
            digests,
            jobs,
            repositories,
        });
    }

    /// Finishes the summarized jobs whose repositories are equal, and queues the others.
    pub(super) fn handle_differences(
        &mut self,
        differences: &Differences,
    ) -> Result<(), SessionError> {
        let summary = self
            .summarizer
            .as_mut()
            .and_then(|summarizer| summarizer.unanswered.take());
        let summary = summary.ok_or(SessionError::UnexpectedMessage("Differences"))?;
        let results = summary
            .digests
            .find_equal(&summary.repositories, differences);
        self.statistics.progress_count += 1;
        for (job, is_equal) in summary.jobs.into_iter().zip(results) {
            if is_equal {
                self.events
                    .push_back(InitiatorEvent::Pushed(job.repository));
                self.finish_job(job, Ok(ExchangeCounts::default()));
            } else {
                self.queued.push_front(job);
            }
        }
        // A responder that has just started withholds each match until its mirror has compared that repository.
        if self.is_full_mirror && self.active.len() <= MAX_REMAINING_COUNT {
            let mut prefixes = Vec::from_iter(self.active.keys().map(RepositoryId::get_prefix));
            prefixes.sort_unstable();
            self.outbox.push(0, &Message::Remaining(prefixes));
        }
        Ok(())
    }
}

/// Returns the checksum of the job's repository if the last completed exchange covered all of it.
/// The job's exchange reports a storage error.
fn get_unchanged_checksum(history: &dyn History, job: &Job) -> Option<Checksum> {
    let totals = history.get_totals(&job.repository).ok()?;
    let is_unchanged = totals.cursor.position > 0 && totals.cursor == job.checkpoint.local_cursor;
    (is_unchanged && !job.options.is_pull_only).then_some(totals.checksum)
}
