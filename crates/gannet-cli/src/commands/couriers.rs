//! `courier add`, `courier remove` and `courier list`.

use anyhow::{Result, bail};
use gannet::DeviceKey;
use serde_json::json;

use crate::{arguments::CourierCommand, context::Context, error::CommandError};

/// The fewest digits that select a courier.
const MIN_PREFIX_DIGITS: usize = 8;

pub fn run_courier_command(context: &mut Context, command: CourierCommand) -> Result<()> {
    let repository = context.get_target()?.repository;
    match command {
        CourierCommand::Add { key } => {
            repository
                .manage_members()
                .set_courier(key.parse::<DeviceKey>()?.signing, true)?;
            context.ui.print_note("The courier now runs `gannet clone --bare` with this device's URL from `gannet serve`, and `gannet remote add` with the relay's.");
        }
        CourierCommand::Remove { key } => {
            let prefix = key.parse::<DeviceKey>().map_or_else(
                |_| key.trim().to_ascii_lowercase(),
                |key| key.signing.to_string(),
            );
            let mut matches = repository.manage_members().list_couriers()?;
            matches.retain(|courier| {
                prefix.len() >= MIN_PREFIX_DIGITS && courier.to_string().starts_with(&prefix)
            });
            let [courier] = matches[..] else {
                bail!(CommandError::new(
                    format!("{key:?} matches {} couriers, expected 1", matches.len()),
                    format!(
                        "give at least {MIN_PREFIX_DIGITS} digits of a key from `gannet courier list`"
                    )
                ));
            };
            repository.manage_members().set_courier(courier, false)?;
        }
        CourierCommand::List => {}
    }
    let keys = Vec::from_iter(
        repository
            .manage_members()
            .list_couriers()?
            .iter()
            .map(ToString::to_string),
    );
    Ok(context.ui.print_result(json!({"couriers": keys}), |ui| {
        keys.iter().try_for_each(|key| ui.print_line(key))
    })?)
}
