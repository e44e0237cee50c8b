//! Relates an invitation that an import replaced to its successor, so that a concurrent use of it still admits the device.

use gannet_core::{Body, Extension, GrantRecord, PeerKey, RepositoryState, Role};
use gannet_model::kinds::INVITATION_SUCCESSOR;

use crate::member::{find_active_grant, list_revocations};

/// Returns the body that says that the invitation `successor` replaces the invitation `key`.
pub(crate) fn create_successor_body(key: &PeerKey, successor: &PeerKey) -> Body {
    Body::Extension(Extension {
        kind: INVITATION_SUCCESSOR,
        data: [key.0, successor.0].concat().into(),
    })
}

/// Returns the open invitation that replaces `invitation`, directly or through others.
/// It is `None` if a device revoked `invitation` without naming a successor, as for a leaked link.
pub(crate) fn find_open_successor<'a>(
    state: &'a RepositoryState,
    invitation: &GrantRecord,
) -> Option<&'a GrantRecord> {
    let records = state.get_membership_records();
    let replacements = Vec::from_iter(records.iter().filter_map(|record| {
        let Body::Extension(Extension {
            kind: INVITATION_SUCCESSOR,
            data,
        }) = &record.body
        else {
            return None;
        };
        let (&[key, successor], []) = data.as_chunks() else {
            return None;
        };
        let author = state.get_grant(&record.grant)?;
        (author.role == Role::Admin
            && author.invitation.is_none()
            && state.is_effective(record.point))
        .then_some((author.id, PeerKey(key), PeerKey(successor)))
    }));
    let mut keys = vec![invitation.key.signing];
    let is_replacement = |index: &usize| {
        (replacements.iter())
            .any(|(author, key, _)| *author == records[*index].grant && *key == keys[0])
    };
    if !(list_revocations(state, &invitation.id).iter()).all(is_replacement) {
        return None;
    }
    // An invitation is replaced only after it has replaced another, so one pass finds the chain.
    for (_, key, successor) in replacements {
        keys.extend(keys.contains(&key).then_some(successor));
    }
    (keys[1..].iter())
        .filter_map(|key| find_active_grant(state, key).filter(|grant| grant.invitation.is_some()))
        .min_by_key(|grant| grant.id)
}
