//! Keeps a member from using up an invitation that was made for somebody else.

use gannet_core::GrantRecord;

use super::{Invitation, InvitationError};
use crate::{
    Keyring, Repository, Result,
    member::{MemberNames, decrypt_grant_name, find_active_grant, find_sponsor},
};

/// Fails if this device is a member of a repository of `invitation` under another name than the invitee's. If either
/// has no name, it fails if the invitation adds no repository and no role. `grant` is the invitation's, in `first`.
pub(super) fn check_invitee(
    first: &Repository,
    invitation: &Invitation,
    grant: &GrantRecord,
) -> Result<()> {
    let (device, state) = (first.get_device(), first.get_state()?);
    let own_key = device.get_key()?.signing;
    let others = invitation.decrypt_targets(&state);
    let (mut own_names, mut adds_access) = (Vec::new(), false);
    for target in others.iter().chain([&invitation.first]) {
        let repository = Repository::new(device.clone(), target.repository);
        let state = repository.get_state()?;
        let own_grant = find_active_grant(&state, &own_key);
        adds_access |= own_grant.is_none_or(|own_grant| own_grant.role < grant.role);
        if own_grant.is_some() {
            let names = repository.local.load_member_names()?;
            own_names.push(names.get_name(&own_key).to_owned());
        }
    }
    own_names.retain(|name| !name.is_empty());
    if own_names.is_empty() && adds_access {
        return Ok(());
    }
    // Only the invitation's key can read the names in a repository that this device has not joined.
    let (history, keyring) = (
        first.get_history()?,
        &mut Keyring::new(invitation.get_secret()),
    );
    let is_link = grant.invitation.is_some_and(|terms| terms.is_link);
    let name = match find_sponsor(&state, grant).filter(|_| is_link) {
        Some(linker) => MemberNames::new(history, &state, keyring)?
            .get_name(&linker.key.signing)
            .to_owned(),
        None => decrypt_grant_name(history, &state, keyring, grant)?,
    };
    let is_invitee = match name.is_empty() || own_names.is_empty() {
        true => adds_access || is_link,
        false => (own_names.iter()).any(|own_name| own_name.to_lowercase() == name.to_lowercase()),
    };
    match is_invitee {
        true => Ok(()),
        false => Err(InvitationError::OtherInvitee {
            name,
            role: grant.role,
        }
        .into()),
    }
}
