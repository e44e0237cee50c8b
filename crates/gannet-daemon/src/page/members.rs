//! Members and invitations.

use std::collections::BTreeSet;

use gannet::{
    Cutoff, Member, RemovalOptions, RemovalRequest, Repository,
    invitation::{DEFAULT_LIFETIME, InvitationOptions, InvitationState},
    status::to_sort_key,
};
use qrcode::{Color, EcLevel, QrCode};
use serde_json::{Value, json};

use super::api::{ApiResult, Call};
use super::setup::read_recovery_secret;

pub(super) fn list_members(call: &Call) -> ApiResult {
    let (repository, own_key) = (call.get_repository()?, call.device.get_key()?);
    let mut members = repository.list_members()?;
    let (devices, unshared) = (
        repository.list_device_details()?,
        repository.manage_members().list_unshared_revocations()?,
    );
    members.sort_by_cached_key(|member| (member.is_revoked, to_sort_key(&member.name)));
    let members = members.iter().map(|member| {
        let details = devices
            .get(&member.key.signing)
            .cloned()
            .unwrap_or_default();
        json!({
            "device_name": details.name,
            "joined_at": details.joined_at,
            "active_at": details.active_at,
            "is_removal_unshared": member.is_revoked && unshared.contains(&member.key.signing),
            "is_recovery_key": member.is_recovery_key,
            "key": member.key.to_string(),
            "name": get_member_name(member),
            "role": member.role.to_string(),
            "is_removed": member.is_revoked,
            "is_protected": member.is_creator || member.is_recovery_key,
            "is_this_device": member.key.signing == own_key.signing,
        })
    });
    let invitations = (repository.list_invitations()?.into_iter())
        .filter(|invitation| invitation.state == InvitationState::Open || (invitation.state == InvitationState::Revoked && unshared.contains(&invitation.key.signing)))
        .map(|invitation| json!({"key": invitation.key.to_string(), "name": invitation.name, "role": invitation.role.to_string(), "is_revoked": invitation.state == InvitationState::Revoked, "expires_at": invitation.terms.expiry_s}));
    Ok(json!({"members": Vec::from_iter(members), "invitations": Vec::from_iter(invitations)}))
}

/// Invites a person to `repository`, or with `is_link`, another device of this user to all repositories.
pub(super) fn create_invitation(call: &Call) -> ApiResult {
    let (repositories, role) = match call.has_flag("is_link") {
        true => (call.device.list_memberships()?, None),
        false => (vec![call.get_repository()?], Some(call.parse("role")?)),
    };
    let options = InvitationOptions {
        name: call.get_text("name").trim().to_owned(),
        role,
        lifetime: DEFAULT_LIFETIME,
    };
    let link = call
        .device
        .create_invitation(&repositories, &options)?
        .to_string();
    // Capital letters take the denser alphanumeric mode. A link that fits no code still works as text.
    let modules = QrCode::with_error_correction_level(link.to_uppercase(), EcLevel::L)
        .map(QrCode::into_colors)
        .unwrap_or_default();
    let modules = Vec::from_iter(
        modules
            .into_iter()
            .map(|color| u8::from(color == Color::Dark)),
    );
    Ok(json!({"link": link, "modules": modules, "lifetime_seconds": DEFAULT_LIFETIME.as_secs()}))
}

/// Ends the invitation `key` in every repository that has it.
pub(super) fn revoke_invitation(call: &Call) -> ApiResult {
    let (key, mut result) = (call.parse("key")?, Ok(()));
    for repository in call.device.list_memberships()? {
        if (repository.list_invitations()?.iter()).any(|invitation| invitation.key == key) {
            result = result.and(repository.revoke_invitation(&key, false));
        }
    }
    Ok(result.map(|()| Value::Null)?)
}

/// Removes the device `key`, or with `widen`, keeps the work that its earlier removal excludes. With `everywhere`, it
/// removes it and its linked devices from all repositories. The key in `recovery_directory` signs where it is a member.
pub(super) fn remove_member(call: &Call) -> ApiResult {
    let request = RemovalRequest {
        selectors: vec![call.get_text("key").to_owned()],
        includes_linked: call.has_flag("everywhere"),
        options: RemovalOptions {
            cutoff: Cutoff::Current,
            widen: call.has_flag("widen"),
        },
        is_dry_run: call.has_flag("dry_run"),
    };
    let secret = (!call.get_text("recovery_directory").is_empty())
        .then(|| read_recovery_secret(call))
        .transpose()?;
    let select_signer = |repository: Repository| match &secret {
        Some(secret)
            if repository
                .manage_members()
                .is_member(&secret.get_peer_key())
                .unwrap_or(false) =>
        {
            repository.with_recovery_key(secret.clone())
        }
        _ => repository,
    };
    let results = if request.includes_linked {
        let repositories = call
            .device
            .list_repositories()?
            .into_iter()
            .map(select_signer);
        call.device
            .remove_members(repositories.collect(), &request)?
    } else {
        let repository = select_signer(call.get_repository()?);
        let removal = repository.remove_members(&request)?;
        vec![(repository, Ok(removal))]
    };
    let [
        mut repositories,
        mut skipped,
        mut removed,
        mut remaining,
        mut relays,
    ] = <[BTreeSet<String>; 5]>::default();
    for (repository, result) in results {
        let name = repository.get_config()?.name;
        match result {
            Ok(removal) => {
                repositories.extend((!removal.plan.revocations.is_empty()).then_some(name));
                removed.extend(
                    removal
                        .removed
                        .iter()
                        .map(|member| member.key.signing.to_string()),
                );
                remaining.extend(removal.remaining.iter().map(get_member_name));
                relays.extend(removal.announced_relays);
            }
            Err(error) => drop(skipped.insert(format!("{name} ({error})"))),
        }
    }
    Ok(
        json!({"repositories": repositories, "skipped": skipped, "device_count": removed.len(), "remaining": remaining, "relays": relays}),
    )
}

pub(super) fn set_role(call: &Call) -> ApiResult {
    call.get_repository()?
        .set_role(&call.parse("key")?, call.parse("role")?)?;
    Ok(Value::Null)
}

pub(super) fn acknowledge_members(call: &Call) -> ApiResult {
    call.get_repository()?
        .manage_members()
        .acknowledge_members(true)?;
    Ok(Value::Null)
}

fn get_member_name(member: &Member) -> String {
    match (member.is_recovery_key, member.name.is_empty()) {
        (true, _) => "Recovery key".to_owned(),
        (false, true) => format!("{:.12}", member.key),
        (false, false) => member.name.clone(),
    }
}
