//! The responder's side of `Follow`: an exchange that moves no operation.

use std::collections::HashSet;

use gannet_core::{Cursor, History, RepositoryId, Ticket};

use super::{Responder, exchange::Stop};
use crate::session::access::is_peer_revoked;
use crate::session::{
    Channel, Follow, Message, Refusal, RemoteState, ShortTip,
    follow::{
        MAX_SHORT_TIP_COUNT, Resolution, compute_tip_digest, list_changed_tips, resolve_tips,
    },
};

/// A request that waits until other connections have supplied its tips.
pub(super) struct Follower {
    pub(super) repository: RepositoryId,
    cursor: Cursor,
    ticket: Option<Ticket>,
    pub(super) tips: Vec<ShortTip>,
    tip_digest: [u8; 12],
    /// How many operations were missing at the last check, if there was one.
    missing_count: Option<u64>,
}

impl Responder {
    pub(super) fn open_follower(
        &mut self,
        history: &dyn History,
        channel: Channel,
        follow: Follow,
    ) -> Result<(), Stop> {
        if follow.open.is_own_logs_only {
            return Err(Stop::Truncated);
        }
        let (state, cursor, ticket) = self.authorize_open(history, &follow.open)?;
        self.tip_count += follow.tips.len();
        let follower = Follower {
            repository: state.get_repository(),
            cursor,
            ticket,
            tips: follow.tips,
            tip_digest: follow.tip_digest,
            missing_count: None,
        };
        self.followers.insert(channel, follower);
        Ok(())
    }

    /// Answers the followers that are new, or whose repositories have changed. Returns those that end.
    pub(super) fn answer_followers(&mut self, history: &dyn History) -> Vec<(Channel, Stop)> {
        let due = self.followers.iter().filter(|(_, follower)| {
            follower.missing_count.is_none() || self.updated.contains(&follower.repository)
        });
        let due = Vec::from_iter(due.map(|(channel, _)| *channel));
        let answer = |channel| Some((channel, self.answer_follower(history, channel).err()?));
        due.into_iter().filter_map(answer).collect()
    }

    /// Returns `Stop::Done` once the tips are held, and `Stop::Truncated` if only an ordinary exchange can tell.
    fn answer_follower(&mut self, history: &dyn History, channel: Channel) -> Result<(), Stop> {
        let Some(follower) = self.followers.get_mut(&channel) else {
            return Ok(());
        };
        let repository = follower.repository;
        if self.policy.is_catching_up(&repository) {
            return Err(Stop::Truncated);
        }
        let state = history.get_state_or_empty(&repository)?;
        if is_peer_revoked(&state, &self.peer, self.policy.can_watch_all()) {
            return Err(Refusal::Revoked.into());
        }
        match resolve_tips(history, &state, &follower.tips)? {
            Resolution::Held(tips) if compute_tip_digest(&tips) == follower.tip_digest => {}
            Resolution::Held(_) | Resolution::Ambiguous => return Err(Stop::Truncated),
            Resolution::Missing(count) => {
                if (follower.missing_count.replace(count)).is_some_and(|known| count < known) {
                    self.statistics.progress_count += 1;
                    self.outbox.push(channel, &Message::Missing { count });
                }
                return Ok(());
            }
        }
        let stated_tips: HashSet<_> = follower.tips.iter().collect();
        let changed = list_changed_tips(&state, follower.cursor.position);
        let mut tips = Vec::from_iter(changed.iter().map(ShortTip::from));
        tips.retain(|tip| !stated_tips.contains(tip));
        if tips.len() > MAX_SHORT_TIP_COUNT {
            return Err(Stop::Truncated);
        }
        let totals = state.get_totals();
        let answer = RemoteState {
            cursor: totals.cursor,
            digest: totals.checksum.compute_digest(),
            ticket: follower.ticket,
            tips,
        };
        Err(Stop::Done {
            repository,
            cursor: totals.cursor,
            message: Message::State(answer.into()).into(),
        })
    }
}
