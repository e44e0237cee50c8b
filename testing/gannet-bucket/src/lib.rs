//! A real S3 server on loopback, behind a proxy that injects faults. Its functions panic on any I/O error.
//!
//! The server is SeaweedFS: `$GANNET_SEAWEEDFS`, the one that `.ci/run` installs, or `weed` on `PATH`.

mod proxy;
mod server;

use std::path::Path;

use gannet_s3::S3Storage;
pub use proxy::{Fault, FaultyProxy, ProxyCounts, RequestInfo, RequestKind};
pub use server::{S3Server, list_variables};

/// The bucket that every [`S3Server`] has.
pub const BUCKET_NAME: &str = "gannet";

/// A server and its proxy.
pub struct TestBucket {
    pub proxy: FaultyProxy,
    pub server: S3Server,
}

impl TestBucket {
    /// Starts both, with the objects in a new directory below `parent_directory`.
    ///
    /// Without SeaweedFS it returns `None`, or panics if `GANNET_TEST_NO_SKIP` is set, as in CI.
    pub fn start(parent_directory: &Path) -> Option<Self> {
        let server = S3Server::start(parent_directory)?;
        let proxy = FaultyProxy::start(server.get_address());
        Some(Self { proxy, server })
    }

    /// Returns the environment variables with which a relay reaches the server through the proxy.
    pub fn list_variables(&self) -> Vec<(&'static str, String)> {
        list_variables(self.proxy.get_address())
    }

    /// Returns a client for `prefix` that goes through the proxy, with `AWS_TIMEOUT` set to `timeout`.
    pub fn open_storage(&self, prefix: &str, timeout: &str) -> S3Storage {
        let mut variables = self.list_variables();
        variables.push(("AWS_TIMEOUT", timeout.into()));
        server::open_storage(prefix, variables)
    }
}

/// Returns the value of `--object-store` for `prefix`.
pub fn format_url(prefix: &str) -> String {
    format!("s3://{BUCKET_NAME}/{prefix}")
}
