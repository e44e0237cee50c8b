//! `gateway`: pairs the clients of the daemon's WebDAV gateway.

use anyhow::Result;
use gannet_gateway::{Client, ClientOptions, Clients, Endpoint, GatewayError, GatewayOptions};
use serde_json::{Value, json};

use crate::{
    arguments::{GatewayArguments, GatewayCommand},
    context::Context,
    error::CommandError,
    ui::{Ui, WARNING, format_time},
};

const NOT_RUNNING_NOTE: &str =
    "The gateway is not running. Start it with `gannet daemon --gateway ADDRESS`, or on the page.";

pub fn run_gateway_command(context: &mut Context, command: GatewayCommand) -> Result<()> {
    match command {
        GatewayCommand::Add {
            name,
            repositories,
            read_only,
            replace,
        } => {
            let mut repositories = (repositories.iter())
                .map(|name| context.device.find_repository(name))
                .collect::<Result<Vec<_>, _>>()?;
            if repositories.is_empty() {
                repositories.push(context.get_target()?.repository);
            }
            let options = ClientOptions {
                name: &name,
                repositories: &repositories,
                is_read_only: read_only,
                replaces_client: replace,
            };
            add_client(context, &options)
        }
        GatewayCommand::List => list_clients(context),
        GatewayCommand::Remove { name, dry_run } => {
            let clients = Clients::new(&context.device);
            let (verb, client) = match dry_run {
                true => ("Would remove", clients.find_client(&name)),
                false => ("Removed", clients.remove_client(&name)),
            };
            let client = client.map_err(add_hint)?;
            Ok(context.ui.print_result(build_json(&client, &[]), |ui| {
                ui.print_line(format_args!(
                    "{verb} {}. The files that it has downloaded stay on it.",
                    client.name
                ))
            })?)
        }
    }
}

/// Returns the options of `daemon --gateway`.
pub fn build_options(arguments: &GatewayArguments) -> Result<Option<GatewayOptions>> {
    let certificate_path = (arguments.gateway_certificate.as_ref())
        .map(std::path::absolute)
        .transpose()?;
    Ok(arguments.gateway.map(|address| GatewayOptions {
        address,
        is_plain_http: arguments.gateway_plain_http,
        certificate_path,
        max_upload_bytes: (arguments.gateway_max_upload)
            .unwrap_or(gannet_gateway::DEFAULT_MAX_UPLOAD_BYTES),
    }))
}

/// Returns the addresses of the running gateway.
pub fn list_endpoints(context: &Context) -> Result<Vec<Endpoint>> {
    Ok(match gannet_daemon::is_running(&context.device)? {
        true => gannet_gateway::list_endpoints(&context.device)?,
        false => Vec::new(),
    })
}

fn add_client(context: &mut Context, options: &ClientOptions) -> Result<()> {
    let endpoints = list_endpoints(context)?;
    let pairing = (Clients::new(&context.device).add_client(options)).map_err(add_hint)?;
    let (client, password) = (&pairing.client, &pairing.password);
    let link =
        (endpoints.first()).map(|endpoint| endpoint.format_pairing_link(&client.name, password));
    let mut json = build_json(client, &endpoints);
    (json["password"], json["link"], json["endpoints"]) =
        (json!(password), json!(link), json!(endpoints));
    context.ui.print_result(json, |ui| {
        ui.print_line(format_args!("User:      {}", client.name))?;
        ui.print_line(format_args!("Password:  {password}"))?;
        for endpoint in &endpoints {
            for repository in &client.repositories {
                ui.print_line(format_args!(
                    "WebDAV:    {}",
                    repository.format_url(&endpoint.url)
                ))?;
            }
            print_fingerprint(ui, endpoint)?;
        }
        (link.iter()).try_for_each(|link| ui.print_line(format_args!("Browser:   {link}")))
    })?;
    context.ui.print_note(match endpoints.is_empty() {
        true => NOT_RUNNING_NOTE,
        false => "The password is shown only now. Give each tablet a client of its own.",
    });
    Ok(())
}

fn list_clients(context: &mut Context) -> Result<()> {
    let (endpoints, clients) = (list_endpoints(context)?, Clients::new(&context.device));
    let (list, mut values, mut notices) = (clients.list_clients()?, Vec::new(), Vec::new());
    for client in &list {
        let (mut value, own) = (
            build_json(client, &endpoints),
            clients.list_notices(client)?,
        );
        value["notices"] = Value::from_iter(own.iter().map(|(repository, notice)| {
            json!({"repository": repository.name, "time": notice.time, "path": notice.path, "text": notice.text})
        }));
        values.push(value);
        notices.push(own);
    }
    context
        .ui
        .print_result(json!({"endpoints": endpoints, "clients": values}), |ui| {
            for endpoint in &endpoints {
                ui.print_line(format_args!("Serving {}", endpoint.url))?;
                print_fingerprint(ui, endpoint)?;
            }
            for (client, notices) in list.iter().zip(&notices) {
                let names = Vec::from_iter(
                    client
                        .repositories
                        .iter()
                        .map(|repository| &*repository.name),
                );
                let role = if client.is_read_only {
                    "read-only "
                } else {
                    "read-write"
                };
                let time = format_time(client.time as i64);
                ui.print_line(format_args!(
                    "{}  {role}  paired {time}  {}",
                    client.name,
                    names.join(", ")
                ))?;
                for (repository, notice) in notices {
                    let time = format_time(notice.time);
                    ui.print_styled(
                        WARNING,
                        format_args!("  {time}  {}: {}", repository.name, notice.text),
                    )?;
                }
            }
            Ok(())
        })?;
    if endpoints.is_empty() {
        context.ui.print_note(NOT_RUNNING_NOTE);
    }
    Ok(())
}

fn print_fingerprint(ui: &mut Ui, endpoint: &Endpoint) -> std::io::Result<()> {
    (endpoint.fingerprint.iter()).try_for_each(|fingerprint| {
        ui.print_line(format_args!(
            "  Its certificate has the SHA-256 fingerprint {fingerprint}"
        ))
    })
}

fn build_json(client: &Client, endpoints: &[Endpoint]) -> Value {
    let repositories = client.repositories.iter().map(|repository| {
        let url = (endpoints.first()).map(|endpoint| repository.format_url(&endpoint.url));
        json!({"id": repository.id, "name": repository.name, "url": url})
    });
    json!({
        "name": client.name,
        "user": client.name,
        "read_only": client.is_read_only,
        "time": client.time,
        "repositories": Vec::from_iter(repositories),
    })
}

fn add_hint(error: GatewayError) -> anyhow::Error {
    let hint = match error {
        GatewayError::Device(error) => return error.into(),
        GatewayError::DuplicateClient { .. } => {
            "choose another name, or give that client a new password with --replace"
        }
        GatewayError::UnknownClient { .. } => "`gannet gateway list` lists the clients",
        _ => "a name such as tablet-1 is valid",
    };
    CommandError::new(error.to_string(), hint).into()
}
