//! Generates device homes and times the library on them. `journal/figures-of-0.1.0.md` has the commands.

mod generate;
mod timing;

use std::path::PathBuf;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Create DIRECTORY/source, which holds the repositories, and DIRECTORY/client, a member that holds
    /// nothing, and print the repositories' ids
    Generate(generate::Shape),
    /// Time each library call on the first repository of a generated home, which it changes
    Calls { home: PathBuf },
    /// Time commits of one small change, alternating with appends and fsyncs of a plain file
    Commits {
        home: PathBuf,
        #[arg(long, default_value_t = 3000)]
        count: usize,
    },
    /// Delete the tree indexes of a home, and time their rebuild
    Rebuild { home: PathBuf },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Generate(shape) => generate::generate_homes(&shape),
        Command::Calls { home } => timing::time_calls(&home),
        Command::Commits { home, count } => timing::time_commits(&home, count),
        Command::Rebuild { home } => timing::time_rebuild(&home),
    }
}
