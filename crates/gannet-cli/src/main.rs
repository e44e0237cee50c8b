//! The `gannet` command line: argument parsing, output, progress and hints.

mod apply_input;
mod arguments;
mod commands;
mod context;
mod error;
mod ui;

use std::process::ExitCode;

use tracing::level_filters::LevelFilter;

use crate::{
    arguments::{Arguments, Command, DeviceCommand},
    ui::Ui,
};

fn main() -> ExitCode {
    let arguments =
        Arguments::parse_with_grouped_help().unwrap_or_else(|error| error::exit_with_usage(&error));
    let global = &arguments.global;
    if global.verbose {
        ui::start_logging(LevelFilter::DEBUG, global.json);
    } else if arguments.command.is_server() {
        let level = if global.quiet {
            LevelFilter::WARN
        } else {
            LevelFilter::INFO
        };
        ui::start_logging(level, global.json);
    }
    // macOS starts with 256, of which each watched or syncing repository needs several. The lower limit may suffice.
    let _ = gannet_platform::raise_open_file_limit();
    let mut ui = Ui::new(global, arguments.command.is_server());
    ui.has_raw_stdout = matches!(
        arguments.command,
        Command::Device(DeviceCommand::Cat(_) | DeviceCommand::ExportHistory)
    );
    match commands::run_command(&mut ui, arguments).and_then(|()| Ok(ui.finish(None)?)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => error::report_error(&mut ui, error),
    }
}
