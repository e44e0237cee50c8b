//! [`gannet_pack::PackStorage`] in an S3-compatible bucket. Only a relay links this crate and its HTTP client.

mod error;
mod probe;
mod storage;
mod url;

pub use probe::BucketProperties;
pub use storage::{RequestCounts, S3Storage};
pub use url::BucketUrl;
