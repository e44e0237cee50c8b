//! Turns the WebDAV gateway on and off, and pairs its clients.

use std::sync::Arc;

use gannet_gateway::{ClientOptions, Clients, GatewayError, GatewayOptions, list_endpoints};
use serde_json::{Value, json};

use super::{
    api::{ApiError, ApiResult, Call},
    members::encode_qr_code,
};
use crate::Services;

/// Returns the gateway's addresses, and the clients of `repository`.
pub(super) fn describe_gateway(call: &Call) -> ApiResult {
    let (id, clients) = (
        call.get_repository()?.get_id().to_string(),
        Clients::new(call.device),
    );
    let mut listed = Vec::new();
    for client in clients.list_clients()? {
        if client.repositories.iter().any(|shared| shared.id == id) {
            let notices = clients.list_notices(&client)?.into_iter();
            let notices =
                notices.filter_map(|(shared, notice)| (shared.id == id).then_some(notice));
            listed.push(json!({
                "name": client.name,
                "read_only": client.is_read_only,
                "time": client.time,
                "repositories": Vec::from_iter(client.repositories.iter().map(|shared| &shared.name)),
                "notices": Vec::from_iter(notices),
            }));
        }
    }
    Ok(json!({"endpoints": list_endpoints(call.device)?, "clients": listed}))
}

/// Serves at `address`, or without one stops serving, now and after each start of the daemon.
pub(super) fn set_gateway(call: &Call, services: &Arc<Services>) -> ApiResult {
    let options = call
        .parse_optional("address")?
        .map(|address| GatewayOptions {
            is_plain_http: call.has_parameter("is_plain_http"),
            ..GatewayOptions::new(address)
        });
    services.replace_gateway(options.as_ref())?;
    GatewayOptions::store(call.device, options.as_ref())?;
    Ok(Value::Null)
}

/// Pairs the client `name` with `repository`, and returns its credentials with a link for each address.
pub(super) fn pair_client(call: &Call) -> ApiResult {
    let pairing = Clients::new(call.device).add_client(&ClientOptions {
        name: call.get_text("name"),
        repositories: &[call.get_repository()?],
        is_read_only: call.has_parameter("is_read_only"),
        replaces_client: false,
    })?;
    let (client, mut endpoints) = (&pairing.client, list_endpoints(call.device)?);
    if endpoints.iter().any(|endpoint| !endpoint.is_loopback) {
        endpoints.retain(|endpoint| !endpoint.is_loopback);
    }
    let addresses = endpoints.iter().map(|endpoint| {
        let link = endpoint.format_pairing_link(&client.name, &pairing.password);
        json!({
            "url": client.repositories[0].format_url(&endpoint.url),
            "fingerprint": endpoint.fingerprint,
            "modules": encode_qr_code(&link),
            "link": link,
        })
    });
    Ok(
        json!({"user": client.name, "password": pairing.password, "addresses": Vec::from_iter(addresses)}),
    )
}

pub(super) fn remove_client(call: &Call) -> ApiResult {
    Clients::new(call.device).remove_client(call.get_text("name"))?;
    Ok(Value::Null)
}

impl From<GatewayError> for ApiError {
    fn from(error: GatewayError) -> Self {
        match error {
            GatewayError::Device(error) => error.into(),
            error => Self::Refused(error.to_string()),
        }
    }
}
