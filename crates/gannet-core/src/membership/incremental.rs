//! Extends a decided membership by the operations that change no earlier decision, such as a new member's grant.

use super::{
    CUTOFF_SCOPE, GrantRecord, GrantStatus, MemberState, Membership, MembershipLog, ROLE_CHANGE,
    Rank,
};
use crate::{ADOPTION, Body, COURIER_CONSENT, SUCCESSION};

impl Membership {
    /// Applies the last record of `log`, and returns whether that gives what a new decision would.
    pub(super) fn try_extend(&mut self, log: &MembershipLog) -> bool {
        let index = log.records.len() - 1;
        let record = &log.records[index];
        if self.is_void(&record.grant) {
            return false;
        }
        match &record.body {
            Body::Grant(_) => {
                (log.get_issued_grant(index)).is_some_and(|grant| self.try_add_member(log, grant))
            }
            // An epoch shows that the removals before it are complete.
            Body::Keys(keys) => !keys.starts_epoch || log.iter_removed_keys().next().is_none(),
            Body::Extension(body) => ![
                ADOPTION,
                COURIER_CONSENT,
                CUTOFF_SCOPE,
                ROLE_CHANGE,
                SUCCESSION,
            ]
            .contains(&body.kind),
            _ => false,
        }
    }

    /// Adds `grant` if no other operation names it or its key, and it is by the grant that makes its issuer an uncontested member.
    fn try_add_member(&mut self, log: &MembershipLog, grant: &GrantRecord) -> bool {
        let key = grant.key.signing;
        let Some(issuer) = grant.issuer.and_then(|id| log.grants.get(&id)) else {
            return false;
        };
        let issuer_key = issuer.key.signing;
        let is_simple = log.iter_grants(&key).count() == 1
            && log.list_revocations(&grant.id).is_empty()
            && !self.courier_keys.contains(&key)
            && matches!(self.get_member_state(&issuer_key), MemberState::Member { grant, .. } if grant == issuer.id)
            && !self.is_contested(&issuer_key)
            && (issuer.invitation.is_none() || log.iter_grants(&issuer_key).count() == 1);
        if !is_simple {
            return false;
        }
        let rank = Rank::new(None, grant);
        let index = (self.ranking).partition_point(|id| self.statuses[id].rank < rank);
        self.ranking.insert(index, grant.id);
        let status = GrantStatus {
            is_issued: true,
            ..GrantStatus::new(rank)
        };
        self.statuses.insert(grant.id, status);
        self.insert_member(grant);
        if issuer.invitation.is_some() {
            self.member_states.insert(issuer_key, MemberState::Revoked);
            self.expiry_times_s.remove(&issuer_key);
        }
        true
    }

    /// Returns the number of membership operations at the last whole decision. Each later one has changed the state of
    /// no keys but those of a grant and its issuer.
    pub fn get_decided_count(&self) -> usize {
        self.decided_count
    }
}
