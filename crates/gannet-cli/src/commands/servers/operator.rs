//! `relay usage`, `relay flush`, `relay block` and `relay drop`.

use std::io;

use anyhow::Result;
use gannet::DeviceKey;
use gannet_relay::{ByteUsage, OperatorRequest, RelayError, SpoolReport, send_operator_request};

use crate::{
    arguments::RelayCommand,
    error::CommandError,
    ui::{Ui, format_size},
};

pub fn run_operator_command(ui: &mut Ui, command: RelayCommand) -> Result<()> {
    let (relay, request) = match command {
        RelayCommand::Usage { id, relay } => (relay, OperatorRequest::Usage { repository: id }),
        RelayCommand::Drop {
            id,
            dry_run: true,
            relay,
            ..
        } => (
            relay,
            OperatorRequest::Usage {
                repository: Some(id),
            },
        ),
        RelayCommand::Drop {
            id, undo, relay, ..
        } => (
            relay,
            OperatorRequest::DropRepository {
                repository: id,
                is_dropped: !undo,
            },
        ),
        RelayCommand::Flush { relay } => (relay, OperatorRequest::Flush),
        RelayCommand::Block { key, undo, relay } => {
            let key = key
                .parse::<DeviceKey>()
                .map_or(key, |key| key.signing.to_string());
            (
                relay,
                OperatorRequest::BlockKey {
                    key,
                    is_blocked: !undo,
                },
            )
        }
    };
    let is_flush = matches!(request, OperatorRequest::Flush);
    let shows_spool = is_flush || matches!(request, OperatorRequest::Usage { repository: None });
    let report = match send_operator_request(&relay.data, &request) {
        Err(RelayError::RequestFailed(message)) if is_flush => {
            let hint =
                "the data stays in the spool, and the relay keeps trying; run this command again";
            return Err(CommandError::new(message, hint).with_retryable(true).into());
        }
        result => result?,
    };
    (report.spool.error.iter()).for_each(|error| ui.print_warning(format_args!("{error}")));
    Ok(ui.print_result(&report, |ui| {
        for repository in &report.repositories {
            ui.print_line(format_args!(
                "Repository {}  {}",
                repository.repository_id,
                format_usage(&repository.total)
            ))?;
            for (key, usage) in &repository.keys {
                ui.print_line(format_args!("       key {key}  {}", format_usage(usage)))?;
            }
        }
        if shows_spool {
            print_spool(ui, &report.spool)?;
        }
        (report.rules.blocked_keys.iter())
            .try_for_each(|key| ui.print_line(format_args!("Blocked key: {key}")))?;
        (report.rules.dropped_repositories.iter())
            .try_for_each(|id| ui.print_line(format_args!("Dropped repository: {id}")))
    })?)
}

fn print_spool(ui: &mut Ui, spool: &SpoolReport) -> io::Result<()> {
    ui.print_line(format_args!(
        "Spool: {} of blocks",
        format_size(spool.spool_bytes)
    ))?;
    let Some(location) = &spool.object_store else {
        return Ok(());
    };
    let unuploaded = format_usage(&ByteUsage {
        operation_bytes: spool.unuploaded_operation_bytes,
        block_bytes: spool.unuploaded_block_bytes,
    });
    ui.print_line(format_args!("Not uploaded to {location}: {unuploaded}"))?;
    if spool.is_rebuilding {
        ui.print_line("Repositories are still being restored from the object store.")?;
    }
    Ok(())
}

fn format_usage(usage: &ByteUsage) -> String {
    format!(
        "{} of operations, {} of blocks",
        format_size(usage.operation_bytes),
        format_size(usage.block_bytes)
    )
}
