//! The object storage of a fleet's relays, behind a proxy that injects faults.

use std::{
    collections::BTreeMap,
    fs,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use anyhow::Result;
use gannet_bucket::{Fault, FaultyProxy, S3Server, format_url, list_variables};
use gannet_pack::{PackError, PackStorage};
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const FAULT_PROBABILITY: f64 = 0.1;
/// Faults that affect every request for a while. None proves that an object is lost.
const OUTAGES: [Fault; 5] = [
    Fault::Disconnection,
    Fault::Throttling,
    Fault::ExpiredCredentials,
    Fault::MissingBucket,
    Fault::CorruptBody,
];

/// A prefix for each relay of one fleet.
pub struct Bucket<'a> {
    server: &'a S3Server,
    proxy: FaultyProxy,
    fleet_name: String,
    has_faults: AtomicBool,
    /// By node, how often it has moved to an empty prefix.
    wipe_counts: Mutex<BTreeMap<String, usize>>,
}

impl<'a> Bucket<'a> {
    /// Starts the proxy of the fleet `fleet_name`, with no fault.
    pub fn start(server: &'a S3Server, fleet_name: String) -> Self {
        Self {
            server,
            proxy: FaultyProxy::start(server.get_address()),
            fleet_name,
            has_faults: AtomicBool::new(false),
            wipe_counts: Mutex::default(),
        }
    }

    fn get_prefix(&self, node: &str) -> String {
        let wipe_count = self.wipe_counts.lock().get(node).copied().unwrap_or(0);
        format!("{}/{node}-{wipe_count}", self.fleet_name)
    }

    /// Makes the relay of `command` use the prefix of `node`.
    pub fn configure_relay(&self, command: &mut Command, node: &str) {
        command.args(["--object-store", &format_url(&self.get_prefix(node))]);
        command.envs(list_variables(self.proxy.get_address()));
        // A first start needs an answer in time, even on a busy machine.
        command.envs(
            self.has_faults
                .load(SeqCst)
                .then_some(("AWS_TIMEOUT", "2s")),
        );
    }

    /// Deletes the objects of the stopped `node`, and gives it another prefix, which no late request reaches.
    pub fn wipe_prefix(&self, node: &str) -> Result<()> {
        let storage = self.server.open_storage(&self.get_prefix(node));
        let keys = Vec::from_iter(storage.list("")?.into_iter().map(|object| object.key));
        *self.wipe_counts.lock().entry(node.to_owned()).or_default() += 1;
        Ok(storage.delete(&keys)?)
    }

    /// Copies the objects of `node` into a temporary directory.
    pub fn download_objects(&self, node: &str) -> Result<TempDir> {
        let (storage, directory) = (
            self.server.open_storage(&self.get_prefix(node)),
            tempfile::tempdir()?,
        );
        for object in storage.list("")? {
            match storage.get(&object.key) {
                Ok((bytes, _)) => {
                    fs::write(directory.path().join(object.key.replace('/', "_")), bytes)?
                }
                Err(PackError::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(directory)
    }

    /// Lets some requests meet a transient fault from now on.
    pub fn start_faults(&self, seed: u64) {
        self.has_faults.store(true, SeqCst);
        (self.proxy).set_random_faults(seed, FAULT_PROBABILITY, &Fault::TRANSIENT);
    }

    /// Lets every request fail for up to 1.5 s, and then only some.
    pub fn run_outage(&self, rng: &mut ChaCha8Rng) {
        (self.proxy).set_fault(Some(OUTAGES[rng.random_range(0..OUTAGES.len())]));
        thread::sleep(Duration::from_millis(rng.random_range(100..1500)));
        self.start_faults(rng.random());
    }

    /// Ends all faults, and returns the number of requests that have met one since the start.
    pub fn end_faults(&self) -> u64 {
        self.has_faults.store(false, SeqCst);
        self.proxy.set_fault(None);
        self.proxy.get_counts().fault_count
    }
}
