//! Names the organization's admins in its repositories, since other members cannot read the directory.

use std::collections::BTreeSet;

use gannet_core::{Body, Extension, PeerKey, RepositoryState, Role};
use gannet_model::kinds::ORGANIZATION_ADMINS;

use crate::member::find_active_grant;

/// Returns the body with which `author` names `admins`, unless it has named them all in `state` or is the only one.
pub(super) fn build_admin_list(
    state: &RepositoryState,
    author: &PeerKey,
    admins: &BTreeSet<PeerKey>,
) -> Option<Body> {
    let mut keys = admins.clone();
    keys.remove(author);
    for (_, named) in iter_namings(state).filter(|(other, _)| other == author) {
        keys.remove(&named);
    }
    (!keys.is_empty() && is_admin(state, author)).then(|| {
        Body::Extension(Extension {
            kind: ORGANIZATION_ADMINS,
            data: keys.iter().flat_map(|key| key.0).collect(),
        })
    })
}

/// Returns the current admins of `state` that `inviters` named as admins of the organization, directly or through others.
pub(crate) fn list_named_admins(
    state: &RepositoryState,
    inviters: &BTreeSet<PeerKey>,
) -> BTreeSet<PeerKey> {
    let (namings, mut keys) = (Vec::from_iter(iter_namings(state)), BTreeSet::new());
    while let Some((_, named)) = (namings.iter()).find(|(author, named)| {
        (inviters.contains(author) || keys.contains(author)) && !keys.contains(named)
    }) {
        keys.insert(*named);
    }
    keys.retain(|key| is_admin(state, key));
    keys
}

fn is_admin(state: &RepositoryState, key: &PeerKey) -> bool {
    find_active_grant(state, key).is_some_and(|grant| grant.role == Role::Admin)
}

/// Iterates over the author and each named key of the effective lists.
fn iter_namings(state: &RepositoryState) -> impl Iterator<Item = (PeerKey, PeerKey)> {
    let lists = (state.get_membership_records().iter()).filter_map(|record| match &record.body {
        Body::Extension(body)
            if body.kind == ORGANIZATION_ADMINS && state.is_effective(record.point) =>
        {
            Some((
                state.get_grant(&record.grant)?.key.signing,
                body.data.as_chunks().0,
            ))
        }
        _ => None,
    });
    lists.flat_map(|(author, keys)| keys.iter().map(move |key| (author, PeerKey(*key))))
}
