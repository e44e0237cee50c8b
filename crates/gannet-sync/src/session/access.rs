//! Who may sync a repository with a responder.

use std::{
    collections::HashSet,
    sync::{Arc, atomic::AtomicI64},
};

use bytes::Bytes;
use gannet_core::{
    Body, CourierConsent, GrantId, History, MemberState, PeerKey, Point, RepositoryId,
    RepositoryState, Segment, StorageError, Ticket, Totals, list_entry_page,
};

use super::{MAX_FRAME_BYTES, Open, Refusal, message::MAX_GRANT_CHAIN_LENGTH};

/// A revoked key may push its own logs until this many of its operations are behind its cutoff.
pub const MAX_REVOKED_OPERATION_COUNT: u64 = 100_000;
/// The most segment bytes that a revoked key may push in one exchange.
pub(super) const MAX_REVOKED_PUSH_BYTES: usize = 32 * 1024 * 1024;
/// The key of a used invitation may push further redemptions, for admins to see, until there are this many.
const MAX_REDEMPTION_COUNT: u64 = 10;
/// A proof of membership is cut to this size, so that `Open` fits in a frame.
const MAX_GRANT_CHAIN_BYTES: usize = MAX_FRAME_BYTES * 3 / 4;

/// What a responder's owner allows the initiator of one connection, apart from membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// The repository is treated as absent.
    Closed,
    /// Current members may sync the repository if it exists.
    Members,
    /// As `Members`, and the initiator may create it.
    Create,
    /// The initiator is a keyless replica that may create and sync it without being a member.
    Replicate,
}

/// The bytes of segments that a responder still accepts. The segment that exhausts it is accepted whole.
pub type PushBudget = Arc<AtomicI64>;

/// The access rules of one connection.
pub trait Policy: Send {
    /// Returns what the initiator may do with `repository`, given the ticket that it presented.
    fn get_access(&self, repository: &RepositoryId, ticket: Option<&Ticket>) -> Access;

    /// Returns the ticket to give to a member of `repository`.
    fn issue_ticket(&self, _repository: &RepositoryId) -> Option<Ticket> {
        None
    }

    /// Returns whether `ticket` shows that this replica once served `repository` to the initiator's own key.
    fn is_own_ticket(&self, _repository: &RepositoryId, _ticket: &Ticket) -> bool {
        false
    }

    /// Returns the bound on a push to the repository of `state`, if there is one. `has_revocation`
    /// is whether the initiator states a revocation that `state` lacks.
    fn get_push_budget(
        &self,
        _state: &RepositoryState,
        _has_revocation: bool,
    ) -> Result<Option<PushBudget>, StorageError> {
        Ok(None)
    }

    /// Returns whether a write of pushed segments is expected to fail, which would end the connection.
    fn is_storage_full(&self) -> bool {
        false
    }

    /// Lists served repositories in which `key` has an active grant. One that is left out needs an exchange.
    fn list_memberships(
        &self,
        _history: &dyn History,
        _key: &PeerKey,
    ) -> Vec<(RepositoryId, Totals)> {
        Vec::new()
    }

    /// Lists the repositories that the `Summary` of `key` is compared with, and so authorizes.
    fn list_summarized(&self, history: &dyn History, key: &PeerKey) -> Vec<(RepositoryId, Totals)> {
        self.list_memberships(history, key)
    }

    /// Returns whether a reachable mirror may still supply operations of `repository` that this replica lost.
    fn is_catching_up(&self, _repository: &RepositoryId) -> bool {
        false
    }

    /// Returns whether a repository with `prefix` may be in an archive that this replica has not read yet,
    /// and has it read soon. [`Self::is_catching_up`] then holds for every id with that prefix.
    fn request_restore(&self, _prefix: &gannet_core::RepositoryPrefix) -> bool {
        false
    }

    /// Returns the Unix time, by which invitations expire.
    fn get_unix_time_s(&self) -> u64 {
        0
    }

    /// Returns whether the initiator may learn the id of every repository.
    fn can_watch_all(&self) -> bool {
        false
    }
}

/// The same access to every repository, and no tickets.
impl Policy for Access {
    fn get_access(&self, _repository: &RepositoryId, _ticket: Option<&Ticket>) -> Access {
        *self
    }

    fn can_watch_all(&self) -> bool {
        *self == Self::Replicate
    }
}

/// Decides whether `peer` may run the exchange `open` on `state`.
pub(super) fn authorize(
    state: &RepositoryState,
    peer: &PeerKey,
    access: Access,
    open: &Open,
    policy: &(impl Policy + ?Sized),
) -> Result<(), Refusal> {
    let now_s = policy.get_unix_time_s();
    if access == Access::Closed || state.get_position() == 0 {
        let can_create = matches!(access, Access::Create | Access::Replicate)
            && open.has_tips
            && !open.is_pull_only;
        return if can_create {
            Ok(())
        } else {
            Err(Refusal::UnknownRepository)
        };
    }
    match state.get_membership().get_member_state_at(peer, now_s) {
        MemberState::Member { .. } => Ok(()),
        _ if access == Access::Replicate && !state.is_proven_device(peer) => Ok(()),
        MemberState::Unknown if state.is_courier(peer) => Ok(()),
        // A restored relay has lost a redemption that it accepted before the invitation expired.
        MemberState::Unknown
            if (open.ticket)
                .is_some_and(|ticket| policy.is_own_ticket(&state.get_repository(), &ticket))
                && is_grant_chain_valid(state, peer, &open.grant_chain, 0) =>
        {
            Ok(())
        }
        _ if is_grant_chain_valid(state, peer, &open.grant_chain, now_s) => Ok(()),
        MemberState::Revoked if open.is_own_logs_only && has_revoked_quota(state, peer) => Ok(()),
        MemberState::Revoked => Err(Refusal::Revoked),
        MemberState::Unknown => Err(Refusal::NotMember),
    }
}

/// Returns whether `peer` is revoked in `state`. A peer that `is_mirror` has access by its token, whatever grants name its key.
pub(super) fn is_peer_revoked(state: &RepositoryState, peer: &PeerKey, is_mirror: bool) -> bool {
    state.get_membership().get_member_state(peer) == MemberState::Revoked
        && (!is_mirror || state.is_proven_device(peer))
}

/// Returns whether a grant of `key` descends from an invitation.
pub(super) fn has_used_invitation(state: &RepositoryState, key: &PeerKey) -> bool {
    (state
        .iter_key_grants(key)
        .flat_map(|grant| state.iter_issuers(grant)))
    .any(|issuer| issuer.invitation.is_some())
}

/// Returns the segments that issued the active grant of `key`, or its consent as a courier, and those of its issuers, oldest first.
pub(super) fn build_grant_chain(
    history: &dyn History,
    state: &RepositoryState,
    key: &PeerKey,
) -> Result<Vec<(PeerKey, Bytes)>, StorageError> {
    let (repository, records) = (state.get_repository(), state.get_membership_records());
    let find_issuing_record = |grant: &GrantId| {
        let grant = state.get_grant(grant)?;
        Some((records[grant.record_index].position, grant.issuer?))
    };
    let mut link = match state.get_membership().get_member_state(key) {
        MemberState::Member { grant, .. } => find_issuing_record(&grant),
        _ if state.is_courier(key) => (records.iter())
            .filter(|record| {
                CourierConsent::from_body(&record.body).is_some_and(|consent| consent.key == *key)
                    && state.is_effective(record.point)
            })
            .max_by_key(|record| (record.depth, record.locator.id))
            .map(|record| (record.position, record.grant)),
        _ => None,
    };
    let mut chain = Vec::new();
    let mut byte_count = 0;
    while let Some((position, issuer)) = link
        && let Some(issuer) = state.get_grant(&issuer)
    {
        let entries = list_entry_page(history, &repository, position - 1, position, 1)?;
        let segment = history
            .read_hashed(&repository, &entries[0])?
            .get_segment()
            .encode();
        byte_count += segment.len();
        if byte_count > MAX_GRANT_CHAIN_BYTES || chain.len() == MAX_GRANT_CHAIN_LENGTH {
            break;
        }
        chain.push((issuer.key.signing, segment.into()));
        link = find_issuing_record(&issuer.id);
    }
    chain.reverse();
    Ok(chain)
}

/// Returns whether signed grants, or grants and a courier's consent, lead from a current member to `peer`. Only grants that `state` lacks
/// count: its membership already decides the others, and a revoked key still has its old one.
fn is_grant_chain_valid(
    state: &RepositoryState,
    peer: &PeerKey,
    chain: &[(PeerKey, Bytes)],
    now_s: u64,
) -> bool {
    let mut grantees = HashSet::new();
    for (signer, payload) in chain {
        let member_state = state.get_membership().get_member_state_at(signer, now_s);
        if !matches!(member_state, MemberState::Member { .. }) && !grantees.contains(signer) {
            continue;
        }
        let hashed = Segment::decode(payload.clone())
            .ok()
            .and_then(|segment| segment.hash(state.get_repository()).ok());
        let Some(segment) = hashed.and_then(|hashed| hashed.verify(*signer).ok()) else {
            return false;
        };
        for (id, body) in segment.get_ids().iter().zip(&segment.get_segment().bodies) {
            if let Body::Grant(grant) = body
                && state.get_grant(&GrantId(id.0)).is_none()
                && grant.key.signing.is_valid()
            {
                grantees.insert(grant.key.signing);
            }
            let consent = CourierConsent {
                key: *peer,
                is_given: true,
            };
            if CourierConsent::from_body(body) == Some(consent)
                && !state.has_lost_access(peer)
                && (state.get_membership_records().iter()).all(|record| record.locator.id != *id)
            {
                return true;
            }
        }
    }
    grantees.contains(peer)
}

/// Keys that were granted behind a cutoff share one quota, since a revoked key can make any number of them.
fn has_revoked_quota(state: &RepositoryState, peer: &PeerKey) -> bool {
    let is_issued = |grant: &GrantId| {
        state
            .get_membership()
            .get_status(grant)
            .is_some_and(|status| status.is_issued)
    };
    let is_own = |grant: &GrantId| {
        state
            .get_grant(grant)
            .is_some_and(|grant| grant.key.signing == *peer)
    };
    let has_own_quota = state
        .get_membership()
        .get_ranking()
        .iter()
        .any(|grant| is_own(grant) && is_issued(grant));
    let mut excluded_count = 0;
    for (index, branch) in state.iter_branches() {
        if is_own(&branch.grant) || !(has_own_quota || is_issued(&branch.grant)) {
            let sequences = (branch.get_first_sequence()..=branch.tip.sequence).rev();
            let excluded = sequences.take_while(|&sequence| {
                !state.is_effective(Point {
                    branch: index,
                    sequence,
                })
            });
            excluded_count += excluded.take(MAX_REVOKED_OPERATION_COUNT as usize).count() as u64;
        }
        if is_own(&branch.grant)
            && state
                .get_grant(&branch.grant)
                .is_some_and(|grant| grant.invitation.is_some())
        {
            excluded_count += MAX_REVOKED_OPERATION_COUNT / MAX_REDEMPTION_COUNT;
        }
        if excluded_count >= MAX_REVOKED_OPERATION_COUNT {
            return false;
        }
    }
    true
}
