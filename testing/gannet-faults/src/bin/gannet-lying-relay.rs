//! The production relay, which withholds one repository and corrupts what it serves at random times.
//!
//! It stores everything that it acknowledges. `gannet-check --lying-relay` runs it in place of `gannet relay`.

use std::{net::SocketAddr, path::PathBuf, thread, time::Duration};

use anyhow::Result;
use clap::Parser;
use gannet_core::RepositoryId;
use gannet_faults::Faults;
use gannet_relay::RelayConfig;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CORRUPTION_PROBABILITIES: [f64; 4] = [0.0, 0.0, 0.1, 1.0];

#[derive(Parser)]
struct Arguments {
    /// The relay's directory
    #[arg(long)]
    data: PathBuf,
    /// The address to serve
    #[arg(long)]
    listen: SocketAddr,
    /// The id of the repository to withhold
    #[arg(long)]
    repository: RepositoryId,
    /// The seed of the faults and their durations
    #[arg(long)]
    seed: u64,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (faults, mut rng) = (
        Faults::new(arguments.seed),
        ChaCha8Rng::seed_from_u64(arguments.seed),
    );
    let relay = faults.start_relay(RelayConfig::new(arguments.data, arguments.listen))?;
    println!("{}", relay.get_url());
    loop {
        faults.withhold(rng.random_bool(0.5).then_some(arguments.repository))?;
        let index = rng.random_range(0..CORRUPTION_PROBABILITIES.len());
        faults.set_corruption(CORRUPTION_PROBABILITIES[index]);
        thread::sleep(Duration::from_millis(rng.random_range(100..2000)));
    }
}
