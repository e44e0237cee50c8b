//! A relay's settings.

use std::{fmt, io, net::SocketAddr, path::PathBuf, time::Duration};

use gannet_node::driver::DEFAULT_IDLE_TIMEOUT;
use gannet_s3::BucketUrl;
use gannet_sealer::{DEFAULT_CACHE_BYTES, DEFAULT_MAX_SPOOL_AGE};
use gannet_transport::url::RemoteUrl;

/// The default of [`RelayConfig::scrub_bytes_per_second`], which covers 80 TB in 47 days.
pub const DEFAULT_SCRUB_BYTES_PER_SECOND: u64 = 20_000_000;
/// The default of [`RelayConfig::release_grace_period`].
pub const DEFAULT_RELEASE_GRACE_PERIOD: Duration = Duration::from_secs(7 * 24 * 3600);

/// Everything that `gannet relay` takes as arguments.
#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// The directory of the store, created if absent.
    pub data_directory: PathBuf,
    /// The address to listen on. Port 0 picks a free port.
    pub listen_address: SocketAddr,
    /// A further TCP address, for HTTPS directly or behind a reverse proxy.
    pub https_address: Option<SocketAddr>,
    /// The identity file. The default is `data_directory` with `.identity` appended.
    pub identity_path: Option<PathBuf>,
    /// The directories that hold blocks. The default is one inside `data_directory`.
    pub volumes: Vec<PathBuf>,
    /// The bucket for sealed packs.
    pub object_store: Option<BucketUrl>,
    /// The `AWS_` variables with its endpoint and credentials.
    pub object_store_variables: Variables,
    /// The most bytes of blocks in total.
    pub block_quota_bytes: Option<u64>,
    /// The most bytes of blocks in one repository.
    pub repository_quota_bytes: Option<u64>,
    /// The relays to follow, each with its token.
    pub mirrors: Vec<RemoteUrl>,
    /// The address of the HTTP server for metrics and the health check.
    pub metrics_address: Option<SocketAddr>,
    /// The most connections served at once. Further ones are told to retry. The default follows the memory budget.
    pub max_connection_count: Option<usize>,
    /// The memory for caches, connections and transfers. The default is half of the machine's.
    pub memory_budget_bytes: Option<u64>,
    /// The rate at which stored blocks are reread and verified. 0 disables the scrub.
    pub scrub_bytes_per_second: u64,
    /// The longest time for which a block stays in the spool before it is sealed.
    pub max_spool_age: Duration,
    /// The most bytes of the bucket's content that the data directory caches.
    pub cache_bytes: u64,
    /// The running time after which a release without an approval is applied.
    pub release_grace_period: Duration,
    /// The longest time for which a connection may be silent.
    pub idle_timeout: Duration,
    /// Whether all stored data is checked, and the indexes rebuilt where needed, before serving.
    pub should_repair: bool,
}

/// Names and values of environment variables. `Debug` omits the values, which may be secret.
#[derive(Clone, Default)]
pub struct Variables(pub Vec<(String, String)>);

impl fmt::Debug for Variables {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self.0.iter().map(|(name, _)| name);
        formatter.debug_list().entries(names).finish()
    }
}

impl RelayConfig {
    /// Returns the default settings for the two required ones.
    pub fn new(data_directory: impl Into<PathBuf>, listen_address: SocketAddr) -> Self {
        Self {
            data_directory: data_directory.into(),
            listen_address,
            https_address: None,
            identity_path: None,
            volumes: Vec::new(),
            object_store: None,
            object_store_variables: Variables::default(),
            block_quota_bytes: None,
            repository_quota_bytes: None,
            mirrors: Vec::new(),
            metrics_address: None,
            max_connection_count: None,
            memory_budget_bytes: None,
            scrub_bytes_per_second: DEFAULT_SCRUB_BYTES_PER_SECOND,
            idle_timeout: DEFAULT_IDLE_TIMEOUT,
            should_repair: false,
            max_spool_age: DEFAULT_MAX_SPOOL_AGE,
            cache_bytes: DEFAULT_CACHE_BYTES,
            release_grace_period: DEFAULT_RELEASE_GRACE_PERIOD,
        }
    }

    /// Returns `identity_path`, or its default, which is beside `data_directory` and never inside it.
    pub fn resolve_identity_path(&self) -> io::Result<PathBuf> {
        if let Some(path) = &self.identity_path {
            return Ok(path.clone());
        }
        let mut directory = std::path::absolute(&self.data_directory)?;
        if directory.file_name().is_none() {
            directory = gannet_platform::canonicalize(directory)?;
        }
        let mut name = directory.file_name().unwrap_or_default().to_owned();
        name.push(".identity");
        Ok(directory.with_file_name(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_identity_path_is_beside_the_data_directory() {
        for directory in ["/srv/relay.1", "/srv/relay.1/", "/srv/relay.1/."] {
            let config = RelayConfig::new(directory, ([127, 0, 0, 1], 0).into());
            let expected = PathBuf::from("/srv/relay.1.identity");
            assert_eq!(config.resolve_identity_path().unwrap(), expected);
        }
    }
}
