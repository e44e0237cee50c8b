//! One module per group of commands.

mod autostart;
mod bans;
mod bundles;
mod changes;
mod conflicts;
mod couriers;
mod demo;
mod diff;
mod fetch;
mod files;
mod gateway;
mod invitations;
mod log;
mod members;
mod notices;
mod open;
mod organization;
mod reference;
mod releases;
mod remotes;
mod report;
mod repositories;
mod selection;
mod servers;
mod states;
mod status;
mod sync;
mod time_shares;
mod transfers;
mod whereis;

use anyhow::Result;
use gannet::{Error as DeviceError, workdir::WorkdirError};
use gannet_daemon as daemon;

use crate::{
    arguments::{Arguments, BanCommand, BundleCommand, Command, DeviceCommand, LinkCommand},
    context::Context,
    ui::Ui,
};

/// Runs the command that `arguments` selects.
pub fn run_command(ui: &mut Ui, arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Relay(arguments) => servers::run_relay(ui, *arguments),
        Command::Demo(arguments) => demo::run_demo(ui, &arguments),
        Command::Completions { shell } => reference::print_completions(ui, shell),
        Command::GenerateManual { output_directory } => reference::write_manual(&output_directory),
        Command::GenerateReference => reference::print_reference(ui),
        Command::Device(command) => {
            run_device_command(&mut Context::new(ui, arguments.global)?, command)
        }
    }
}

fn run_device_command(context: &mut Context, command: DeviceCommand) -> Result<()> {
    use DeviceCommand::*;
    if matches!(command, Evict(_) | Compact(_) | Leave { .. }) {
        context.device.release_spare_space();
    }
    match command {
        Id => repositories::print_device_key(context),
        Init(arguments) => repositories::init_repository(context, arguments),
        Clone(arguments) => sync::clone_repository(context, &arguments),
        Leave { force, eviction } => selection::leave_repository(context, &eviction, force),
        Repositories => repositories::list_repositories(context),
        Member(arguments) => members::run_member_command(context, arguments),
        Invite(command) => invitations::run_invite_command(context, command),
        Discover(arguments) => invitations::discover_repositories(context, arguments),
        Join(arguments) => invitations::join_repositories(context, arguments),
        Device(LinkCommand::Link(arguments)) => invitations::link_device(context, &arguments),
        Device(LinkCommand::Name { name }) => members::name_device(context, name.as_deref()),
        Report(arguments) => report::print_report(context, &arguments),
        Organization(arguments) => organization::run_organization_command(context, arguments),
        Remote(command) => remotes::run_remote_command(context, command),
        Commit(arguments) => changes::commit_changes(context, &arguments),
        Apply => changes::apply_input(context),
        Sync(arguments) => sync::sync_repositories(context, &arguments),
        Whereis { path, max_copies } => {
            whereis::list_locations(context, path.as_deref(), max_copies)
        }
        Status => status::print_status(context),
        Log(arguments) => log::print_log(context, &arguments),
        Ls(arguments) => files::list_files(context, &arguments),
        Cat(arguments) => files::print_file(context, &arguments)
            .inspect_err(|error| request_absent_content(context, error)),
        Diff(arguments) => diff::print_diff(context, &arguments),
        Restore(arguments) => changes::restore_files(context, &arguments)
            .inspect_err(|error| request_absent_content(context, error)),
        Tag(arguments) => states::run_tag_command(context, &arguments),
        Export(arguments) => states::export_state(context, &arguments),
        Conflicts => conflicts::list_conflicts(context),
        Resolve(arguments) => conflicts::resolve_conflict(context, &arguments),
        ExportHistory => log::export_history(context),
        Verify(arguments) => repositories::verify_device(context, &arguments),
        Pin(arguments) => selection::pin_files(context, &arguments.pattern),
        Unpin(arguments) => selection::unpin_files(context, &arguments.pattern),
        Get(arguments) => transfers::fetch_files(context, &arguments),
        Priority(arguments) => transfers::run_priority_command(context, &arguments),
        Preview { path } => transfers::print_preview(context, &path),
        Evict(arguments) => selection::evict_files(context, &arguments),
        Compact(arguments) => selection::compact_store(context, &arguments),
        Purge(arguments) => releases::purge_path(context, &arguments),
        Retention(command) => releases::run_retention_command(context, command),
        Release(command) => releases::run_release_command(context, command),
        Courier(command) => couriers::run_courier_command(context, command),
        Ban(BanCommand::List) => bans::list_bans(context),
        Ban(BanCommand::Remove { key }) => bans::remove_ban(context, &key),
        Bundle(BundleCommand::Create {
            file,
            since,
            part_size,
        }) => bundles::create_bundle(context, &file, since, part_size),
        Bundle(BundleCommand::Apply { file }) => bundles::apply_bundle(context, &file),
        Daemon(arguments) => servers::run_daemon(context, &arguments),
        Gateway(command) => gateway::run_gateway_command(context, command),
        Autostart(command) => autostart::run_autostart_command(context, command),
        Open { listen } => open::open_page(context, listen),
        StatusPage => servers::print_status_page_url(context),
        Serve(arguments) => servers::serve_peers(context, &arguments),
    }
}

/// Has a running daemon fetch the earlier version that a command asked for and did not find.
fn request_absent_content(context: &mut Context, error: &anyhow::Error) {
    let error = match error.downcast_ref() {
        Some(DeviceError::Workdir(error)) => Some(error),
        _ => error.downcast_ref(),
    };
    if let Some(WorkdirError::ContentPending { .. }) = error
        && let Err(error) = daemon::request_sync(&context.device)
    {
        context
            .ui
            .print_warning(format_args!("the daemon was not notified: {error}"));
    }
}
