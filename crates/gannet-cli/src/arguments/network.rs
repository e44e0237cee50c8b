//! Arguments of the commands that exchange data or listen for connections.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    time::Duration,
};

use bytesize::ByteSize;
use clap::{
    Args, Subcommand,
    builder::{PathBufValueParser, TypedValueParser},
    value_parser,
};
use gannet_relay::BucketUrl;
use gannet_relay::DEFAULT_SCRUB_BYTES_PER_SECOND;

/// The largest `--timeout`, one week, which keeps deadline arithmetic from overflowing.
const MAX_TIMEOUT_SECONDS: f64 = 604_800.0;

#[derive(Debug, Args)]
pub struct CloneArguments {
    /// The repository URL, as printed by `gannet init` and `gannet remote list`
    pub url: String,
    /// The working directory [default: the repository's name]
    #[arg(value_name = "DIR", conflicts_with = "bare")]
    pub directory: Option<PathBuf>,
    /// Create no working directory
    #[arg(long)]
    pub bare: bool,
    #[command(flatten)]
    pub transfer: TransferArguments,
}

#[derive(Debug, Args)]
pub struct SyncArguments {
    /// Sync with this URL or remote name only [default: every remote]
    pub url: Option<String>,
    /// Sync every repository of this device, on one connection per remote
    #[arg(long)]
    pub all: bool,
    /// Confirm that deleting most of the files is intended
    #[arg(long)]
    pub allow_mass_deletion: bool,
    #[command(flatten)]
    pub transfer: TransferArguments,
}

#[derive(Debug, Args)]
pub struct GetArguments {
    /// Gitignore patterns, such as `photos/IMG_0412.JPG` or `*.gpkg`, relative to the repository root unless they start with `./`
    #[arg(required = true, value_name = "PATTERN")]
    pub patterns: Vec<String>,
    /// Fetch only the previews of the matching photographs, for `gannet preview`
    #[arg(long)]
    pub previews: bool,
    /// Only the files modified since this local date or time, such as `2027-03-14` or `2027-03-14T08:30`
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    pub since: Option<i64>,
    /// Stop after this long, keeping what has arrived, and exit with status 3
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout)]
    pub timeout: Option<Duration>,
}

#[derive(Debug, Args)]
pub struct PriorityArguments {
    /// A gitignore pattern, such as `videos/` or `*.pdf`, relative to the repository root unless it starts with `./`
    #[arg(requires = "priority")]
    pub pattern: Option<String>,
    /// When the matching files are transferred
    pub priority: Option<Priority>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Priority {
    /// Before documents and media, and from the reserve of a daily budget too
    First,
    /// By their type and size
    Normal,
    /// After all other files
    Last,
    /// Their content is not sent until this is changed; their names and files up to 4 KiB still are
    Hold,
}

#[derive(Debug, Args)]
pub struct TransferArguments {
    /// Transfer operations only; files above 4 KiB stay pending
    #[arg(long)]
    pub no_content: bool,
    /// Stop after this long, keeping what has arrived, and exit with status 3
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout)]
    pub timeout: Option<Duration>,
    /// Keep trying an unreachable remote until the timeout
    #[arg(long, requires = "timeout")]
    pub wait: bool,
    /// Print {"event": "pushed"} and {"event": "synced"} on stderr as the operations complete
    #[arg(long)]
    pub events: bool,
}

#[derive(Debug, Subcommand)]
pub enum RemoteCommand {
    /// Add a relay or a peer
    Add {
        /// The URL printed by `gannet relay`, `gannet serve` or `gannet daemon --listen`
        url: String,
        /// The remote's name [default: derived from its address]
        #[arg(long)]
        name: Option<String>,
        #[command(flatten)]
        metering: MeteringArguments,
    },
    /// Change a remote's address or limits
    Set {
        /// The remote's name
        name: String,
        /// The remote's new URL
        #[arg(long)]
        url: Option<String>,
        /// Change it in every repository that has it
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        metering: MeteringArguments,
    },
    /// Add a relay and, as an admin, have every member add it beside its other remotes
    Announce {
        /// The URL printed by `gannet relay`; its token is not passed on
        url: String,
        /// Announce it in every repository where this device is an admin
        #[arg(long)]
        all: bool,
    },
    /// Remove a remote; nothing is deleted on it
    Remove {
        /// The remote's name or URL
        name: String,
        /// Remove it from every repository that has it
        #[arg(long)]
        all: bool,
    },
    /// List remotes with the repository URLs that members clone from
    List,
}

#[derive(Debug, Args)]
pub struct MeteringArguments {
    /// Never transfer content blocks with this remote
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub operations_only: Option<bool>,
    /// Bytes per second to this remote, such as `50kB`; 0 removes the limit
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count)]
    pub upload_limit: Option<u64>,
    /// Bytes per second from this remote, such as `1MB`; 0 removes the limit
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count)]
    pub download_limit: Option<u64>,
    /// Bytes per day (UTC), such as `20MB`, after which only operations are synced; 0 removes the budget
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count)]
    pub daily_budget: Option<u64>,
}

#[derive(Debug, Subcommand)]
pub enum BanCommand {
    /// List banned peers and when each ban expires
    List,
    /// Fetch content from a banned peer again
    Remove {
        /// The peer's key or a prefix of it, from `gannet ban list`
        key: String,
    },
}

#[derive(Debug, Subcommand)]
pub enum CourierCommand {
    /// Consent to a courier; this works offline and needs the writer role
    Add {
        /// The key that `gannet id` prints on the courier's device
        key: String,
    },
    /// Withdraw the consent; the courier keeps the ciphertext that it has
    Remove {
        /// The courier's key or a prefix of it, from `gannet courier list`
        key: String,
    },
    /// List the couriers
    List,
}

#[derive(Debug, Subcommand)]
pub enum BundleCommand {
    /// Commit, then write the repository's operations and encrypted content to a file
    Create {
        /// The bundle to write; further parts go to FILE.2, FILE.3 and so on
        file: PathBuf,
        /// Leave out what the creator of this earlier bundle held; may be repeated
        #[arg(long, value_name = "BUNDLE")]
        since: Vec<PathBuf>,
        /// The largest file to write, such as `700MB` [default: the limit of FAT32]
        #[arg(long, value_name = "BYTES", value_parser = parse_byte_count)]
        part_size: Option<u64>,
    },
    /// Verify a bundle, take what is new from it and update the working directory
    Apply {
        /// The bundle to read, with the later parts that are beside it; they are never modified
        file: PathBuf,
    },
}

#[derive(Debug, Args)]
pub struct DaemonArguments {
    /// Serve peers at HOST:PORT; port 0 picks a free port
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub listen: Option<SocketAddr>,
    /// Do not use mDNS, which otherwise finds members on the networks that --listen covers
    #[arg(long)]
    pub no_discovery: bool,
    /// Print {"event": "pushed"}, "synced", "work_complete" and "complete" on stderr for each sync with a relay
    #[arg(long)]
    pub events: bool,
    /// The loopback port of the status page [default: the same as last time]
    #[arg(long, value_name = "PORT")]
    pub status_port: Option<u16>,
    /// Serve no status page
    #[arg(long, conflicts_with = "status_port")]
    pub no_status_page: bool,
    #[command(flatten)]
    pub gateway: super::GatewayArguments,
}

#[derive(Debug, Subcommand)]
pub enum AutostartCommand {
    /// Register this executable and this home with the operating system
    Enable {
        /// Have the daemon serve and discover peers at HOST:PORT
        #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
        listen: Option<SocketAddr>,
    },
    /// Remove the registration, and leave a running daemon as it is
    Disable,
    /// Start the daemon in the background unless it is running
    #[command(hide = true)]
    Run { daemon_options: Vec<String> },
}

#[derive(Debug, Args)]
pub struct ServeArguments {
    /// HOST:PORT to listen on; port 0 picks a free port
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub listen: SocketAddr,
}

#[derive(Debug, Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct RelayArguments {
    #[command(subcommand)]
    pub command: Option<RelayCommand>,
    /// The directory of the relay's store, created if absent
    #[arg(long, value_name = "DIR", required = true, value_parser = PathBufValueParser::new().try_map(refuse_url))]
    pub data: Option<PathBuf>,
    /// HOST:PORT to listen on, for TCP and UDP; port 0 picks a free port
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address, required = true)]
    pub listen: Option<SocketAddr>,
    /// The file of the transport key, token and ticket key, created if absent [default: DIR.identity]
    #[arg(long, value_name = "FILE")]
    pub identity: Option<PathBuf>,
    /// A directory for content blocks; may be repeated [default: inside --data]
    #[arg(long = "volume", value_name = "DIR", value_parser = PathBufValueParser::new().try_map(refuse_url))]
    pub volumes: Vec<PathBuf>,
    /// Keep sealed packs at s3://BUCKET/PREFIX. It reads AWS_ENDPOINT, AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and the like
    #[arg(long, value_name = "URL")]
    pub object_store: Option<BucketUrl>,
    /// The most content of the object store that --data caches [default: 256GiB]
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count)]
    pub cache_size: Option<u64>,
    /// The longest time for which content stays in the spool before it is sealed; a bucket has a copy within 5m [default: 4d]
    #[arg(long, value_name = "DURATION", value_parser = super::parse_lifetime)]
    pub spool_age: Option<Duration>,
    /// The total size of blocks to accept, such as `80TB` [default: unlimited]
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count)]
    pub block_quota: Option<u64>,
    /// The size of operations and blocks to accept per repository [default: unlimited]
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count)]
    pub repository_quota: Option<u64>,
    /// The most connections served at once; further ones are told to retry [default: one per 128 KiB of the memory budget]
    #[arg(long, value_name = "COUNT")]
    pub max_connections: Option<usize>,
    /// Memory for caches, connections and transfers [default: half of the machine's]
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count, env = "GANNET_MEMORY_BUDGET")]
    pub memory_budget: Option<u64>,
    /// Bytes per second at which stored blocks are reread and verified; 0 turns that off
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count, default_value_t = DEFAULT_SCRUB_BYTES_PER_SECOND)]
    pub scrub_rate: u64,
    /// The running time after which purged content is erased without an approval [default: 7d]
    #[arg(long, value_name = "DURATION", value_parser = super::parse_lifetime)]
    pub release_grace: Option<Duration>,
    /// Follow another relay, or one repository on it, given its URL with token; may be repeated
    #[arg(
        long = "mirror",
        value_name = "URL",
        env = "GANNET_MIRRORS",
        value_delimiter = ',',
        hide_env_values = true
    )]
    pub mirrors: Vec<String>,
    /// Also serve WebSocket at HOST:PORT, with TLS or behind a reverse proxy. Devices try port 443
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub https: Option<SocketAddr>,
    /// Serve Prometheus metrics and a health check over HTTP at HOST:PORT
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub metrics: Option<SocketAddr>,
    /// Before serving, reread everything, drop what is damaged and rebuild the indexes
    #[arg(long)]
    pub repair: bool,
}

#[derive(Debug, Subcommand)]
pub enum RelayCommand {
    /// Show what a running relay stores, per repository and per key
    Usage {
        /// The id of one repository [default: all]
        id: Option<String>,
        #[command(flatten)]
        relay: RunningRelay,
    },
    /// Make a running relay seal its spool and upload it to its object store, and wait
    Flush {
        #[command(flatten)]
        relay: RunningRelay,
    },
    /// Make a running relay refuse a device, from its next exchange on
    Block {
        /// The device's key, from `gannet relay usage` or `gannet id`
        key: String,
        /// Serve the device again
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        relay: RunningRelay,
    },
    /// Make a running relay refuse a repository, and delete its blocks
    ///
    /// Its operations stay on the disk. Content that a member evicted with --trust-relay may have no other copy.
    Drop {
        /// The id of the repository
        id: String,
        /// Show what would be deleted and change nothing
        #[arg(long)]
        dry_run: bool,
        /// Serve the repository again; its members refill it
        #[arg(long, conflicts_with = "dry_run")]
        undo: bool,
        #[command(flatten)]
        relay: RunningRelay,
    },
}

#[derive(Debug, Args)]
pub struct RunningRelay {
    /// The relay's data directory
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
}

#[derive(Debug, Args)]
pub struct DemoArguments {
    /// The number of devices
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(2..=100))]
    pub devices: u16,
    /// The number of relays; with several, the first is stopped halfway
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..=8))]
    pub relays: u16,
}

/// A URL would otherwise become a local directory named after its scheme.
fn refuse_url(path: PathBuf) -> Result<PathBuf, &'static str> {
    match path.to_string_lossy().contains("://") {
        true => {
            Err("expected a local directory; give a bucket with --object-store s3://BUCKET/PREFIX")
        }
        false => Ok(path),
    }
}

/// Returns the Unix time of a date or time, which is local unless it has an offset.
fn parse_date(text: &str) -> Result<i64, String> {
    let parse_local = || {
        text.parse::<jiff::civil::DateTime>()?
            .to_zoned_datetime(jiff::tz::TimeZone::system())
    };
    let time =
        (text.parse::<jiff::Timestamp>()).or_else(|_| parse_local().map(|time| time.timestamp()));
    (time.map(|time| time.as_second())).map_err(|_| {
        "expected a date such as 2027-03-14, or a time such as 2027-03-14T08:30".into()
    })
}

pub(super) fn parse_timeout(text: &str) -> Result<Duration, String> {
    match text.parse::<f64>() {
        Ok(seconds) if seconds > 0.0 && seconds <= MAX_TIMEOUT_SECONDS => {
            Ok(Duration::from_secs_f64(seconds))
        }
        _ => Err(format!(
            "expected a number of seconds above 0 and at most {MAX_TIMEOUT_SECONDS}"
        )),
    }
}

pub(super) fn parse_byte_count(text: &str) -> Result<u64, String> {
    text.parse::<ByteSize>()
        .map(|size| size.as_u64())
        .map_err(|_| "expected a byte count such as 500000, 500kB or 2GiB".to_owned())
}

pub(super) fn parse_address(text: &str) -> Result<SocketAddr, String> {
    text.to_socket_addrs()
        .map_err(|error| format!("{error}; expected HOST:PORT, such as 0.0.0.0:7447"))?
        .next()
        .ok_or_else(|| "the host name has no address".to_owned())
}
