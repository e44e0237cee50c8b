//! The `gannet` command line: argument parsing, output, progress and hints.
#![allow(dead_code, unused_imports)]

mod arguments;
mod commands;
mod ui;

use clap::Parser;

use crate::arguments::{Arguments, Command};

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let ui = &mut ui::Ui::new(&arguments.global);
    match arguments.command {
        Command::Demo(arguments) => commands::demo::run_demo(ui, &arguments),
        Command::Completions { shell } => commands::reference::print_completions(ui, shell),
        Command::GenerateManual { output_directory } => {
            commands::reference::write_manual(&output_directory)
        }
        Command::GenerateReference => commands::reference::print_reference(ui),
        _ => todo!(),
    }
}
