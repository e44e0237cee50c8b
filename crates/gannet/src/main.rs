//! The `gannet` command line: argument parsing, output, progress and hints.

mod apply_input;
mod arguments;
mod commands;
mod context;
mod error;
mod ui;

use std::process::ExitCode;

use clap::Parser;
use tracing::level_filters::LevelFilter;

use crate::{arguments::Arguments, ui::Ui};

/// Each worker thread keeps its own buffers and allocator arena. With 32, a large commit takes 260 MB of RSS,
/// and with 8 it takes 160 MB in the same time.
const MAX_WORKER_THREAD_COUNT: usize = 8;

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    limit_worker_threads();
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
    let mut ui = Ui::new(global);
    match commands::run_command(&mut ui, arguments).and_then(|()| Ok(ui.flush()?)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => error::report_error(&mut ui, &error),
    }
}

/// With fewer cores the pool keeps its default size, and starts only when a command needs it.
fn limit_worker_threads() {
    if std::thread::available_parallelism().is_ok_and(|count| count.get() > MAX_WORKER_THREAD_COUNT)
    {
        // This fails only if threads cannot start, which the first use of the pool reports.
        let _ = rayon::ThreadPoolBuilder::new()
            .num_threads(MAX_WORKER_THREAD_COUNT)
            .build_global();
    }
}
