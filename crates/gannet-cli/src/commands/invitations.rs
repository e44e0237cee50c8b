//! `invite`, `device link` and `join`.

use std::{
    collections::BTreeMap,
    env,
    io::{self, IsTerminal, Read},
    path::{self, Path},
};

use anyhow::{Result, bail};
use gannet::{DeviceKey, Role};
use gannet::{
    RemoteConfig, Repository,
    invitation::{
        self, DEFAULT_LIFETIME, Invitation, InvitationOptions, InvitationState, InvitationSummary,
        JoinOptions, JoinReport,
    },
    member::has_key_prefix,
    network::SyncOptions,
    workdir::Workdir,
};
use qrcode::{
    EcLevel, QrCode,
    render::{svg, unicode::Dense1x2},
};
use serde_json::{Value, json};

use super::{members::format_device, sync};
use crate::{
    arguments::{
        DestinationArguments, DiscoverArguments, InviteCommand, JoinArguments, LinkArguments,
        TransferArguments,
    },
    context::Context,
    error::CommandError,
    ui::{Ui, format_time},
};

/// Exceeds the longest link.
const MAX_STDIN_BYTES: u64 = 16 << 10;

/// One invitation, across the repositories that have it.
struct Listing {
    /// That of the repository in which it most needs attention.
    summary: InvitationSummary,
    repositories: Vec<Repository>,
    /// The name of each device that used it, and whether a revocation excludes that use.
    devices: BTreeMap<DeviceKey, (String, bool)>,
    /// Whether it is revoked here, and a relay may not know that.
    is_revocation_unshared: bool,
}

pub fn run_invite_command(context: &mut Context, command: InviteCommand) -> Result<()> {
    match command {
        InviteCommand::Create {
            repositories,
            name,
            role,
            link,
        } => {
            let repositories = select_repositories(context, &repositories)?;
            create_invitation(
                context,
                &repositories,
                name.unwrap_or_default(),
                Some(role.into()),
                &link,
            )
        }
        InviteCommand::List => list_invitations(context),
        InviteCommand::Revoke {
            invitation,
            dry_run,
        } => revoke_invitation(context, &read_argument(invitation)?, dry_run),
    }
}

/// Returns the repositories that `names` select, or without any, the current one.
pub fn select_repositories(context: &mut Context, names: &[String]) -> Result<Vec<Repository>> {
    match names.is_empty() {
        true => Ok(vec![context.get_target()?.repository]),
        false => names
            .iter()
            .map(|name| Ok(context.device.find_repository(name)?))
            .collect(),
    }
}

pub fn link_device(context: &mut Context, arguments: &LinkArguments) -> Result<()> {
    let repositories = context.device.list_memberships()?;
    create_invitation(context, &repositories, String::new(), None, arguments)
}

pub fn join_repositories(context: &mut Context, arguments: JoinArguments) -> Result<()> {
    let invitation = parse_invitation(&read_argument(arguments.invitation)?)?;
    let options = JoinOptions {
        device_name: (arguments.member_name.clone())
            .or_else(|| env::var("USER").ok())
            .unwrap_or_default(),
        accepts_other_invitee: arguments.force,
        ..build_options(
            context,
            &arguments.destination,
            arguments.remote,
            &arguments.transfer,
        )?
    };
    let progress = context.ui.start_progress("Joining");
    let on_event = |event| sync::show_event(&progress, arguments.transfer.events, event);
    let report = invitation::join(&context.device, &invitation, &options, &on_event)?;
    drop(progress);
    if let (Some(typed_name), Some(repository)) =
        (arguments.member_name, report.repositories.first())
    {
        let names = repository.manage_members().load_member_names()?;
        let name = names.get_name(&context.device.get_key()?.signing);
        if name != typed_name {
            context.ui.print_note(format_args!(
                "Members see you as {name}, not as {typed_name}"
            ));
        }
    }
    print_joined(context.ui, &report, sync::build_json(&report.sync))
}

pub fn discover_repositories(context: &mut Context, arguments: DiscoverArguments) -> Result<()> {
    let mut options = build_options(
        context,
        &arguments.destination,
        arguments.url,
        &arguments.transfer,
    )?;
    if arguments.destination.into.is_none() && !arguments.destination.bare {
        options.parent_directory = context
            .device
            .find_join_directory()?
            .or(options.parent_directory);
    }
    let progress = context.ui.start_progress("Looking for repositories");
    let on_event = |event| sync::show_event(&progress, arguments.transfer.events, event);
    let report = invitation::discover(
        &context.device,
        |id| arguments.accept.contains(id),
        &options,
        &on_event,
    )?;
    drop(progress);
    let mut json = sync::build_json(&report.joined.sync);
    json["offered"] = report
        .offered
        .iter()
        .map(|(id, key)| json!({"repository_id": id.to_string(), "added_by": key.to_string()}))
        .collect();
    for (id, key) in &report.offered {
        context.ui.print_note(format_args!("A relay says that device {key:.12} added this one to a repository; to join it, add --accept {id}"));
    }
    print_joined(context.ui, &report.joined, json)
}

fn build_options(
    context: &Context,
    destination: &DestinationArguments,
    url: Option<String>,
    transfer: &TransferArguments,
) -> Result<JoinOptions> {
    let url = url.map(|url| url.parse()).transpose()?;
    Ok(JoinOptions {
        adopts_files: destination.adopt,
        parent_directory: (!destination.bare)
            .then(|| context.resolve_directory(destination.into.as_deref()))
            .transpose()?,
        sync: SyncOptions {
            only_remote: url.as_ref().map(RemoteConfig::new),
            ..sync::build_options(transfer)
        },
        ..JoinOptions::default()
    })
}

/// Prints `json` with the joined repositories, and fails unless the transfers are complete.
fn print_joined(ui: &mut Ui, report: &JoinReport, mut json: Value) -> Result<()> {
    let (mut repositories, mut lines) = (Vec::new(), Vec::new());
    for repository in &report.repositories {
        let (id, config) = (repository.get_id(), repository.get_config()?);
        let directory = config
            .working_directory
            .map(|path| path.display().to_string());
        lines.push(format!(
            "Joined {} ({id:.12}): {}",
            config.name,
            directory.as_deref().unwrap_or("no working directory")
        ));
        repositories.push(json!({"repository_id": id.to_string(), "name": config.name, "working_directory": directory}));
    }
    json["repositories"] = repositories.into();
    ui.print_result(json, |ui| {
        lines.iter().try_for_each(|line| ui.print_line(line))
    })?;
    sync::check_report(ui, &report.sync)
}

/// Fails unless a new file with a secret can be created at `path`, where no commit would publish it.
pub fn check_secret_path(path: &Path) -> Result<()> {
    if path.exists() {
        bail!(CommandError::new(
            format!("{} exists", path.display()),
            "choose another file name"
        ));
    }
    check_outside_workdir(path)
}

/// Fails if the shell has redirected standard output, which will have a secret, into a working directory.
pub fn check_secret_stdout() -> Result<()> {
    gannet_platform::find_stdout_path().map_or(Ok(()), |path| check_outside_workdir(&path))
}

fn check_outside_workdir(path: &Path) -> Result<()> {
    if let Some(parent) = path::absolute(path)?.parent()
        && let Some((root, _)) = Workdir::find_root(parent)?
    {
        bail!(CommandError::new(
            format!(
                "{} would hold a secret, and every member receives the files in {}",
                path.display(),
                root.display()
            ),
            "choose a path outside the working directory"
        ));
    }
    Ok(())
}

fn create_invitation(
    context: &mut Context,
    repositories: &[Repository],
    name: String,
    role: Option<Role>,
    arguments: &LinkArguments,
) -> Result<()> {
    check_secret_stdout()?;
    arguments
        .qr_code
        .as_deref()
        .map(check_secret_path)
        .transpose()?;
    let options = InvitationOptions {
        name,
        role,
        lifetime: arguments.expires.unwrap_or(DEFAULT_LIFETIME),
    };
    let invitation = context.device.create_invitation(repositories, &options)?;
    let (link, ui) = (invitation.to_string(), &mut *context.ui);
    let json = json!({
        "invitation": link,
        "id": invitation.get_secret().get_peer_key().to_string(),
        "repository_ids": list_ids(repositories),
    });
    ui.print_result(json, |ui| ui.print_line(&link))?;
    // Capital letters take the denser alphanumeric mode.
    let code = QrCode::with_error_correction_level(link.to_uppercase(), EcLevel::L)?;
    if let Some(path) = &arguments.qr_code {
        gannet::write_private_file(path, code.render::<svg::Color>().build().as_bytes())?;
    } else if !ui.is_json() {
        let image = code
            .render::<Dense1x2>()
            .dark_color(Dense1x2::Light)
            .light_color(Dense1x2::Dark)
            .build();
        image.lines().for_each(|line| ui.print_note(line));
    }
    let option = if repositories.len() > 1 { " --all" } else { "" };
    ui.print_note(format_args!("Run `gannet sync{option}` here, then `gannet join LINK` on the other device. Keep the link secret: it admits one device."));
    Ok(())
}

fn list_invitations(context: &mut Context) -> Result<()> {
    let repositories = match context.find_target()? {
        Some(target) => vec![target.repository],
        None => context.device.list_repositories()?,
    };
    let mut list = context.ui.start_list("invitations");
    for listing in collect_listings(repositories)? {
        list.print_item(|| listing.build_json(), |ui| listing.print_lines(ui))?;
    }
    Ok(list.finish()?)
}

fn revoke_invitation(context: &mut Context, selector: &str, is_dry_run: bool) -> Result<()> {
    let selector = match selector.contains("://") {
        true => parse_invitation(selector)?
            .get_secret()
            .get_peer_key()
            .to_string(),
        false => selector.trim().to_owned(),
    };
    let (mut matches, others): (Vec<_>, Vec<_>) =
        (collect_listings(context.device.list_repositories()?)?.into_iter())
            .partition(|listing| has_key_prefix(&listing.summary.key, &selector));
    if matches.is_empty() && !selector.is_empty() {
        matches.extend(
            others
                .into_iter()
                .filter(|listing| listing.summary.name == selector),
        );
    }
    if matches.len() > 1 {
        matches.retain(|listing| listing.summary.state == InvitationState::Open);
    }
    let [listing] = &matches[..] else {
        bail!(CommandError::new(
            format!(
                "{selector:?} matches {} invitations, expected 1",
                matches.len()
            ),
            "give an id from `gannet invite list`"
        ));
    };
    let (summary, mut revoked, mut failure) = (&listing.summary, Vec::new(), None);
    for repository in &listing.repositories {
        match repository.revoke_invitation(&summary.key, is_dry_run) {
            Ok(()) => revoked.push(repository.clone()),
            Err(error) => failure = Some(error),
        }
    }
    if !revoked.is_empty() {
        let verb = if is_dry_run {
            "Would revoke"
        } else {
            "Revoked"
        };
        let json =
            json!({"id": summary.key.signing.to_string(), "repository_ids": list_ids(&revoked)});
        context.ui.print_result(json, |ui| {
            ui.print_line(format_args!(
                "{verb} the invitation {}",
                format_device(&summary.name, &summary.key)
            ))
        })?;
        for (key, (name, _)) in &listing.devices {
            context.ui.print_warning(format_args!(
                "{}, which used it, is a member unless you run `gannet member remove`",
                format_device(name, key)
            ));
        }
        context.ui.print_note(
            "This takes effect after `gannet sync --all`. Until then the link still works.",
        );
    }
    failure.map_or(Ok(()), |error| Err(error.into()))
}

fn collect_listings(repositories: Vec<Repository>) -> Result<Vec<Listing>> {
    let mut listings = BTreeMap::<DeviceKey, Listing>::new();
    for repository in repositories {
        let names = repository.manage_members().load_member_names()?;
        let unshared = repository.manage_members().list_unshared_revocations()?;
        for summary in repository.list_invitations()? {
            let listing = listings.entry(summary.key).or_insert_with(|| Listing {
                summary: summary.clone(),
                repositories: Vec::new(),
                devices: BTreeMap::new(),
                is_revocation_unshared: false,
            });
            listing.is_revocation_unshared |= summary.state == InvitationState::Revoked
                && unshared.contains(&summary.key.signing);
            if summary.state < listing.summary.state {
                (listing.summary.state, listing.summary.role) = (summary.state, summary.role);
            }
            if listing.repositories.last().map(Repository::get_id) != Some(repository.get_id()) {
                listing.repositories.push(repository.clone());
            }
            for (key, is_excluded) in summary.redemptions {
                listing
                    .devices
                    .entry(key)
                    .or_insert_with(|| (names.get_name(&key.signing).to_owned(), false))
                    .1 |= is_excluded;
            }
        }
    }
    let mut listings = Vec::from_iter(listings.into_values());
    listings.sort_by_key(|listing| (listing.summary.state, listing.summary.terms.expiry_s));
    Ok(listings)
}

impl Listing {
    fn get_state_name(&self) -> &'static str {
        match self.summary.state {
            InvitationState::Contested => "contested",
            InvitationState::Open => "open",
            InvitationState::Used => "used",
            InvitationState::Expired => "expired",
            InvitationState::Revoked => "revoked",
        }
    }

    fn build_json(&self) -> Value {
        let summary = &self.summary;
        let devices = (self.devices.iter()).map(|(key, (name, is_excluded))| json!({"key": key.to_string(), "name": name, "is_excluded": is_excluded}));
        json!({
            "id": summary.key.signing.to_string(),
            "name": summary.name,
            "role": summary.role.to_string(),
            "state": self.get_state_name(),
            "is_revocation_unshared": self.is_revocation_unshared,
            "expires": summary.terms.expiry_s,
            "is_link": summary.terms.is_link,
            "repository_ids": list_ids(&self.repositories),
            "devices": Vec::from_iter(devices),
        })
    }

    fn print_lines(&self, ui: &mut Ui) -> io::Result<()> {
        let InvitationSummary {
            key,
            name,
            role,
            terms,
            ..
        } = &self.summary;
        let name = if terms.is_link { "[device link]" } else { name };
        ui.print_line(format_args!(
            "{key:.16}  {:9}  {role:6}  until {}  {name}",
            self.get_state_name(),
            format_time(terms.expiry_s as i64)
        ))?;
        if self.is_revocation_unshared {
            ui.print_line("  its link works until this device has synced")?;
        }
        self.devices
            .iter()
            .try_for_each(|(device, (name, is_excluded))| {
                let remark = is_excluded.then(|| {
                    format!(", too late; repeating `gannet invite revoke {key:.16}` admits it")
                });
                ui.print_line(format_args!(
                    "  used by {}{}",
                    format_device(name, device),
                    remark.unwrap_or_default()
                ))
            })
    }
}

fn list_ids(repositories: &[Repository]) -> Vec<String> {
    repositories
        .iter()
        .map(|repository| repository.get_id().to_string())
        .collect()
}

fn parse_invitation(text: &str) -> gannet::Result<Invitation> {
    Ok(text.parse()?)
}

/// Returns `argument`, or for `-`, the text on stdin, which other users cannot see in the process list.
fn read_argument(argument: String) -> Result<String> {
    if argument != "-" {
        return Ok(argument);
    }
    let (stdin, mut text) = (io::stdin(), String::new());
    match stdin.is_terminal() {
        true => stdin.read_line(&mut text),
        false => encoding_rs_io::DecodeReaderBytes::new(stdin.take(MAX_STDIN_BYTES))
            .read_to_string(&mut text),
    }?;
    Ok(text)
}
