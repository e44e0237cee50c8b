//! Measures the transports, and QUIC as an alternative, on emulated links and on loopback.
//!
//! ```text
//! cargo run --release -p gannet-net --example compare_transports -- links auto
//! ```

mod candidate;
mod exchange;
mod links;
mod loopback;
mod quic;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Times sync-shaped exchanges on the link classes of the morning storm.
    Links(links::Arguments),
    /// Measures start-up time, handshake CPU time and bulk rate against a server process.
    Loopback(loopback::Arguments),
    /// Runs the server of `loopback`.
    #[command(hide = true)]
    Serve { candidate: candidate::Candidate },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Links(arguments) => links::run(&arguments),
        Command::Loopback(arguments) => loopback::run(&arguments),
        Command::Serve { candidate } => loopback::serve(candidate),
    }
}

fn build_runtime(thread_count: usize) -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()
}
