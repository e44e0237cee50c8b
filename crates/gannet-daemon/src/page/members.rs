//! Members and invitations.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gannet::{
    Cutoff, DeviceSecret, Error, Member, ModelError, PeerKey, RemovalOptions, RemovalRequest,
    Repository, RepositoryId,
    invitation::{DEFAULT_LIFETIME, InvitationOptions, InvitationState, InvitationSummary},
    member::DeviceDetails,
    status::to_sort_key,
};
use qrcode::{Color, EcLevel, QrCode};
use serde_json::{Value, json};

use super::api::{ApiError, ApiResult, Call};
use super::errors::NOT_MEMBER_MESSAGE;
use super::recovery_key::read_recovery_secret;

pub(super) fn list_members(call: &Call) -> ApiResult {
    let (repository, own_key) = (call.get_repository()?, call.device.get_key()?);
    let mut members = repository.list_members()?;
    let (mut devices, unshared) = (
        repository.list_device_details()?,
        repository.manage_members().list_unshared_revocations()?,
    );
    // Release 0.3.0 gave a linked device its later repositories without its name.
    for (key, details) in &mut devices {
        if details.was_given && details.name.is_empty() {
            details.name = find_device_name(call, key)?.unwrap_or_default();
        }
    }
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
            "was_given": details.was_given,
            "is_removal_unshared": member.is_revoked && unshared.contains(&member.key.signing),
            "is_recovery_key": member.is_recovery_key,
            "key": member.key.to_string(),
            "name": get_member_name(member),
            "role": member.role.to_string(),
            "is_removed": member.is_revoked,
            "is_protected": member.is_creator || member.is_recovery_key,
            "is_removable": repository.manage_members().can_remove(&member.key.signing).unwrap_or(false),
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
    let (mut repositories, role) = match call.has_flag("is_link") {
        true => (call.device.list_memberships()?, None),
        false => (vec![call.get_repository()?], Some(call.parse("role")?)),
    };
    // A relay that has removed this device accepts no invitation from it.
    let (configs, count) = (call.device.get_registry().load()?, repositories.len());
    repositories.retain(|repository| {
        let remotes = configs
            .get(&repository.get_id())
            .map(|config| &config.remotes);
        remotes.is_none_or(|remotes| {
            remotes.is_empty() || remotes.iter().any(|remote| !remote.has_reported_removal)
        })
    });
    if repositories.is_empty() && count > 0 {
        return Err(ApiError::Refused(NOT_MEMBER_MESSAGE.to_owned()));
    }
    let options = InvitationOptions {
        name: call.get_text("name").trim().to_owned(),
        role,
        lifetime: DEFAULT_LIFETIME,
    };
    let link = call
        .device
        .create_invitation(&repositories, &options)?
        .to_string();
    // Capital letters take the denser alphanumeric mode.
    let modules = encode_qr_code(&link.to_uppercase());
    Ok(json!({"link": link, "modules": modules, "lifetime_seconds": DEFAULT_LIFETIME.as_secs()}))
}

/// Returns the modules of the QR code of `link`, with 1 for dark. A link that fits no code has none, and still works as text.
pub(super) fn encode_qr_code(link: &str) -> Vec<u8> {
    let colors = QrCode::with_error_correction_level(link, EcLevel::L).map(QrCode::into_colors);
    let colors = colors.unwrap_or_default().into_iter();
    colors.map(|color| u8::from(color == Color::Dark)).collect()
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

/// Removes the device `key`. With `everywhere`, it removes it and its linked devices from all repositories.
/// The key in `recovery_directory` signs where it is a member.
pub(super) fn remove_member(call: &Call) -> ApiResult {
    let request = RemovalRequest {
        selectors: vec![call.get_text("key").to_owned()],
        includes_linked: call.has_flag("everywhere"),
        options: RemovalOptions {
            cutoff: Cutoff::Current,
            widen: false,
        },
        is_dry_run: call.has_flag("dry_run"),
    };
    let secret = read_optional_secret(call)?;
    let (scope, results) = if request.includes_linked {
        let scope = call.device.list_repositories()?;
        let signers = (scope.iter()).map(|repository| select_signer(repository.clone(), &secret));
        let results = call.device.remove_members(signers.collect(), &request)?;
        (scope, results)
    } else {
        let repository = select_signer(call.get_repository()?, &secret);
        let removal = repository.remove_members(&request)?;
        (Vec::new(), vec![(repository, Ok(removal))])
    };
    let [mut repositories, mut skipped, mut invitations, mut relays] =
        <[BTreeSet<String>; 4]>::default();
    let [mut removed, mut remaining] = <[DeviceLocations; 2]>::default();
    let mut skipped_ids = BTreeSet::new();
    for (repository, result) in results {
        let name = repository.get_config()?.name;
        match result {
            Ok(removal) => {
                removed.add_members(&repository, &removal.removed)?;
                remaining.add_members(&repository, &removal.remaining)?;
                invitations.extend(removal.revoked_invitations.iter().map(get_invitation_name));
                relays.extend(removal.announced_relays);
                repositories.insert(name);
            }
            Err(error) => {
                skipped_ids.insert(repository.get_id());
                skipped.insert(format!("{name} ({error})"));
            }
        }
    }
    // A linked device that has written nothing stays in the repositories that it joined on its own.
    for repository in &scope {
        let id = repository.get_id();
        let mut members = repository.list_members().unwrap_or_default();
        members.retain(|member| {
            let location = removed.0.get(&member.key.signing);
            !member.is_revoked
                && !skipped_ids.contains(&id)
                && location.is_some_and(|(_, names)| !names.contains_key(&id))
        });
        remaining.add_members(repository, &members)?;
    }
    let key: gannet::DeviceKey = call.parse("key")?;
    if let Some((_, names)) = removed.0.remove(&key.signing) {
        repositories = names.into_values().collect();
    }
    Ok(json!({
        "repositories": repositories,
        "skipped": skipped,
        "linked_devices": removed.list_devices(),
        "remaining": remaining.list_devices(),
        "invitations": invitations,
        "relays": relays,
    }))
}

/// Keeps the work that the cutoffs of the comma-separated `keys` exclude, and returns the members whom that work
/// removes or lowers. It returns null if this needs the recovery key, and there is no `recovery_directory`.
pub(super) fn keep_excluded_work(call: &Call) -> ApiResult {
    let secret = read_optional_secret(call)?;
    let repository = select_signer(call.get_repository()?, &secret);
    let mut affected = BTreeSet::new();
    for key in call.get_text("keys").split(',') {
        let result = repository.remove_members(&RemovalRequest {
            selectors: vec![key.to_owned()],
            includes_linked: false,
            options: RemovalOptions {
                cutoff: Cutoff::Current,
                widen: true,
            },
            is_dry_run: call.has_flag("dry_run"),
        });
        if let Err(Error::Model(ModelError::CannotRemove { .. } | ModelError::CannotWiden { .. })) =
            result
            && secret.is_none()
            && (repository.list_members()?.iter())
                .any(|member| member.is_recovery_key && !member.is_revoked)
        {
            return Ok(Value::Null);
        }
        let devices = repository.list_device_details()?;
        for (member, role) in result?.affected {
            let name = format_device_name(&member, &devices);
            affected.insert(match role {
                Some(role) => format!("{name} becomes a {role}"),
                None => format!("{name} is removed"),
            });
        }
    }
    Ok(json!(affected))
}

/// Changes the role of `key`, and returns what that does, or leaves undone, beyond it.
pub(super) fn set_role(call: &Call) -> ApiResult {
    let (repository, key, role) = (
        call.get_repository()?,
        call.parse("key")?,
        call.parse("role")?,
    );
    let (change, devices) = (
        repository.plan_role_change(&key, role)?,
        repository.list_device_details()?,
    );
    if !call.has_flag("dry_run") {
        repository.set_role(&key, role)?;
    }
    let list_names = |members: &[Member]| {
        Vec::from_iter((members.iter()).map(|member| format_device_name(member, &devices)))
    };
    Ok(json!({
        "lowered_devices": list_names(&change.linked_devices),
        "unraised_devices": list_names(&change.unraised_devices),
        "invitations": Vec::from_iter(change.revoked_invitations.iter().map(get_invitation_name)),
    }))
}

pub(super) fn acknowledge_members(call: &Call) -> ApiResult {
    call.get_repository()?
        .manage_members()
        .acknowledge_members(true)?;
    Ok(Value::Null)
}

pub(super) fn dismiss_excluded_work(call: &Call) -> ApiResult {
    call.get_repository()?
        .manage_members()
        .dismiss_excluded_work()?;
    Ok(Value::Null)
}

fn get_member_name(member: &Member) -> String {
    match (member.is_recovery_key, member.name.is_empty()) {
        (true, _) => "Recovery key".to_owned(),
        (false, true) => format!("{:.12}", member.key),
        (false, false) => member.name.clone(),
    }
}

/// Returns the name of `member` with that of its device, as its row has it.
fn format_device_name(member: &Member, devices: &HashMap<PeerKey, DeviceDetails>) -> String {
    let name = get_member_name(member);
    match devices.get(&member.key.signing) {
        Some(details) if !details.name.is_empty() => format!("{name} ({})", details.name),
        _ if member.is_recovery_key || member.name.is_empty() => name,
        _ => format!("{name} ({:.12})", member.key),
    }
}

fn get_invitation_name(invitation: &InvitationSummary) -> String {
    match invitation.name.is_empty() {
        true => format!("unnamed ({:.12})", invitation.key),
        false => invitation.name.clone(),
    }
}

/// Returns the name that the device `key` has in any repository that can be read.
fn find_device_name(call: &Call, key: &PeerKey) -> ApiResult<Option<String>> {
    let repositories = call.device.list_repositories()?;
    let details = (repositories.iter())
        .filter_map(|repository| repository.list_device_details().ok()?.remove(key));
    Ok(details
        .map(|details| details.name)
        .find(|name| !name.is_empty()))
}

fn read_optional_secret(call: &Call) -> ApiResult<Option<DeviceSecret>> {
    (!call.get_text("recovery_directory").is_empty())
        .then(|| read_recovery_secret(call))
        .transpose()
}

/// Returns `repository` with `secret` as its signer, if that key is a member.
fn select_signer(repository: Repository, secret: &Option<DeviceSecret>) -> Repository {
    let is_member = |secret: &&DeviceSecret| {
        (repository
            .manage_members()
            .is_member(&secret.get_peer_key()))
        .unwrap_or(false)
    };
    match secret.as_ref().filter(is_member) {
        Some(secret) => repository.with_recovery_key(secret.clone()),
        None => repository,
    }
}

/// The name of each of some devices, and the names of some of its repositories.
#[derive(Default)]
struct DeviceLocations(BTreeMap<PeerKey, (String, BTreeMap<RepositoryId, String>)>);

impl DeviceLocations {
    fn add_members(&mut self, repository: &Repository, members: &[Member]) -> ApiResult<()> {
        if members.is_empty() {
            return Ok(());
        }
        let (devices, config) = (repository.list_device_details()?, repository.get_config()?);
        for member in members {
            let (name, repositories) = self.0.entry(member.key.signing).or_default();
            let details = devices.get(&member.key.signing);
            if name.is_empty() || details.is_some_and(|details| !details.name.is_empty()) {
                *name = format_device_name(member, &devices);
            }
            repositories.insert(repository.get_id(), config.name.clone());
        }
        Ok(())
    }

    fn list_devices(&self) -> Vec<Value> {
        let devices = self.0.values().map(|(name, repositories)| {
            json!({"name": name, "repositories": BTreeSet::from_iter(repositories.values())})
        });
        devices.collect()
    }
}
