//! The program and the storage of each node of a fleet.

use std::path::PathBuf;

use gannet_bucket::S3Server;

/// The program under test, optionally an earlier release for some nodes, and where the nodes store their data.
pub struct Deployment {
    /// The program of every node that `old_nodes` does not name.
    pub current: PathBuf,
    /// The program of `old_nodes`.
    pub old: Option<PathBuf>,
    /// The names of the nodes that start with `old`.
    pub old_nodes: Vec<String>,
    /// Whether one of those nodes changes to `current` between two periods of load.
    pub upgrades_nodes: bool,
    /// The further options of each relay that runs `current`.
    pub relay_options: Vec<String>,
    /// The program that replaces the relay during each period of load.
    pub lying_relay: Option<PathBuf>,
    /// The server on which each relay that runs `current` keeps its sealed packs.
    pub s3_server: Option<S3Server>,
    /// Whether each node has a simulated disk of its own, which fails and loses power.
    pub has_simulated_disks: bool,
}
