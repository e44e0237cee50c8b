//! The keyless relay server.
//!
//! A relay is a replica that stores and serves signed, encrypted operations and blocks. No crate that
//! this one depends on can sign an operation or decrypt a body.

mod access;
mod administration;
mod archiver;
mod bucket;
mod catch_up;
mod clustered;
mod collector;
mod config;
mod control;
mod error;
mod history;
mod http;
mod identity;
mod members;
mod memory;
mod metrics;
mod mirror;
mod quota;
mod resets;
mod scrub;
mod server;
mod spool;

pub use administration::{
    AccessRules, ByteUsage, OperatorReport, OperatorRequest, RepositoryUsage,
};
pub use config::{
    DEFAULT_RELEASE_GRACE_PERIOD, DEFAULT_SCRUB_BYTES_PER_SECOND, RelayConfig, Variables,
};
pub use control::send_operator_request;
pub use error::RelayError;
pub use gannet_s3::BucketUrl;
pub use gannet_sealer::{DEFAULT_CACHE_BYTES, DEFAULT_MAX_SPOOL_AGE};
pub use identity::RelayIdentity;
pub use server::{Relay, Storage};
pub use spool::SpoolReport;
