//! `relay`, `serve`, `daemon` and `status-page`: commands that run until SIGINT or SIGTERM.

mod operator;

use std::{
    io::{self, IsTerminal, Write},
    sync::mpsc,
    thread,
    time::SystemTime,
};

use anyhow::{Context as _, Result};
use gannet::RemoteUrl;
use gannet::network::{LiveEvent, LiveNetwork, LiveOptions};
use gannet_daemon as daemon;
use gannet_daemon::{Daemon, DaemonOptions};
use gannet_platform::StopSignals;
use gannet_relay::{Relay, RelayConfig, Variables};
use serde_json::json;

use crate::{
    arguments::{DaemonArguments, RelayArguments, ServeArguments},
    context::Context,
    error::CommandError,
    ui::Ui,
};

/// The most repository URLs that `serve` prints.
const MAX_LISTED_REPOSITORIES: usize = 20;

pub fn run_relay(ui: &mut Ui, arguments: RelayArguments) -> Result<()> {
    if let Some(command) = arguments.command {
        return operator::run_operator_command(ui, command);
    }
    let (data, listen) = arguments
        .data
        .zip(arguments.listen)
        .expect("both are required without a subcommand");
    let variables = std::env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let config = RelayConfig {
        identity_path: arguments.identity,
        volumes: arguments.volumes,
        object_store: arguments.object_store,
        object_store_variables: Variables(variables.collect()),
        cache_bytes: (arguments.cache_size).unwrap_or(gannet_relay::DEFAULT_CACHE_BYTES),
        max_spool_age: (arguments.spool_age).unwrap_or(gannet_relay::DEFAULT_MAX_SPOOL_AGE),
        block_quota_bytes: arguments.block_quota,
        repository_quota_bytes: arguments.repository_quota,
        mirrors: arguments
            .mirrors
            .iter()
            .map(|url| url.parse())
            .collect::<Result<_, _>>()
            .context("invalid --mirror")?,
        https_address: arguments.https,
        metrics_address: arguments.metrics,
        max_connection_count: arguments.max_connections,
        memory_budget_bytes: arguments.memory_budget,
        scrub_bytes_per_second: arguments.scrub_rate,
        release_grace_period: arguments
            .release_grace
            .unwrap_or(gannet_relay::DEFAULT_RELEASE_GRACE_PERIOD),
        should_repair: arguments.repair,
        ..RelayConfig::new(data, listen)
    };
    let stop_signals = StopSignals::register()?;
    let relay = Relay::start(config)?;
    let url = relay.get_url().to_string_with_token();
    let metrics_address = relay.get_metrics_address();
    let print_outcome = ui.print_result(
        json!({"url": url, "https_address": relay.get_https_address(), "metrics_address": metrics_address}),
        |ui| ui.print_line(&url),
    );
    // Stdout may be a file on a full disk, and devices that know the URL can still sync.
    if let Err(error) = print_outcome {
        ui.print_warning(format_args!("cannot write the URL to stdout: {error}"));
    }
    explain_unspecified_host(ui, relay.get_url());
    let (sender, outcome) = mpsc::channel();
    let (failure_sender, failures) = (sender.clone(), relay.take_failure_receiver());
    thread::spawn(move || {
        (failures.into_iter().flatten()).try_for_each(|error| failure_sender.send(Err(error)))
    });
    thread::spawn(move || {
        stop_signals.wait();
        sender.send(Ok(()))
    });
    Ok(outcome.recv()??)
}

pub fn serve_peers(context: &mut Context, arguments: &ServeArguments) -> Result<()> {
    let stop_signals = StopSignals::register()?;
    let options = LiveOptions {
        listen_address: Some(arguments.listen),
        follow_remotes: false,
    };
    let network = LiveNetwork::start(&context.device, options, |_| {})?;
    print_url(context.ui, network.get_url())?;
    network
        .get_url()
        .inspect(|url| explain_cloning(context, url));
    stop_signals.wait();
    Ok(())
}

pub fn run_daemon(context: &mut Context, arguments: &DaemonArguments) -> Result<()> {
    let stop_signals = StopSignals::register()?;
    let options = DaemonOptions {
        listen_address: arguments.listen,
        uses_discovery: !arguments.no_discovery,
        status_page_port: (!arguments.no_status_page).then(|| arguments.status_port.unwrap_or(0)),
        gateway: super::gateway::build_options(&arguments.gateway)?,
    };
    let daemon = Daemon::start_with_events(
        &context.device,
        &options,
        arguments.events.then_some(print_daemon_event),
    )?;
    print_url(context.ui, daemon.get_url())?;
    // The URL holds the page's token, so it stays out of logs.
    if let Some(url) =
        daemon::read_page_url(&context.device)?.filter(|_| io::stderr().is_terminal())
    {
        context.ui.print_note(format_args!("Status page: {url}"));
    }
    for endpoint in super::gateway::list_endpoints(context)? {
        (context.ui).print_note(format_args!("Gateway: {}", endpoint.url));
    }
    tracing::info!("daemon started");
    stop_signals.wait();
    Ok(())
}

pub fn print_status_page_url(context: &mut Context) -> Result<()> {
    let message = format!(
        "no daemon serves a status page for {}",
        context.device.get_home().display()
    );
    let url = daemon::read_page_url(&context.device)?
        .ok_or_else(|| CommandError::new(message, "start one with `gannet daemon`"))?;
    Ok(context
        .ui
        .print_result(json!({"url": url}), |ui| ui.print_line(&url))?)
}

fn print_daemon_event(event: LiveEvent) {
    let (stage, repository) = match event {
        LiveEvent::Pushed => return super::sync::print_event("pushed"),
        LiveEvent::Synced => return super::sync::print_event("synced"),
        LiveEvent::WorkComplete => return super::sync::print_event("work_complete"),
        LiveEvent::Complete => return super::sync::print_event("complete"),
        LiveEvent::Stalled(id, kind) => {
            let line = json!({"event": "stalled", "repository": id.to_string(), "problem": kind});
            // A closed stderr must not stop the daemon.
            return drop(io::stderr().write_all(format!("{line}\n").as_bytes()));
        }
        LiveEvent::TimeMeasured(_) => ("time_shares", None),
        LiveEvent::LinkDetected => ("link_detected", None),
        LiveEvent::FirstAnswer => ("first_answer", None),
        LiveEvent::Committed(id) => ("committed", Some(id)),
        LiveEvent::OperationsStored(id) => ("operations_stored", Some(id)),
        LiveEvent::TreeUpdated(id) => ("tree_updated", Some(id)),
        LiveEvent::ContentArrived(id) => ("content_arrived", Some(id)),
        LiveEvent::CheckedOut(id) => ("checkout_done", Some(id)),
    };
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut line = match &event {
        LiveEvent::TimeMeasured(shares) => super::time_shares::build_stage_line(shares),
        _ => json!({}),
    };
    line["stage"] = stage.into();
    line["unix_time_us"] = (time.as_micros() as u64).into();
    repository.inspect(|id| line["repository"] = id.to_string().into());
    // A closed stderr must not stop the daemon.
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

fn print_url(ui: &mut Ui, url: Option<&RemoteUrl>) -> io::Result<()> {
    let json = json!({"url": url.map(ToString::to_string)});
    ui.print_result(json, |ui| url.iter().try_for_each(|url| ui.print_line(url)))?;
    url.inspect(|url| explain_unspecified_host(ui, url));
    Ok(())
}

/// Prints the repository URLs at a peer's `url`, which has no path. The notes are optional, so errors are ignored.
fn explain_cloning(context: &mut Context, url: &RemoteUrl) {
    if context.ui.is_json() {
        return;
    }
    let repositories = context.device.list_repositories().unwrap_or_default();
    for repository in repositories.iter().take(MAX_LISTED_REPOSITORIES) {
        let name = repository.get_config().unwrap_or_default().name;
        let url = RemoteUrl {
            repository: Some(repository.get_id()),
            ..url.clone()
        };
        context
            .ui
            .print_note(format_args!("Members clone {name:?} from {url}"));
    }
}

fn explain_unspecified_host(ui: &mut Ui, url: &RemoteUrl) {
    if !ui.is_json() && url.has_unspecified_host() {
        ui.print_note(format_args!(
            "On other machines, replace {} in the URL with this machine's name or address.",
            url.host
        ));
    }
}
