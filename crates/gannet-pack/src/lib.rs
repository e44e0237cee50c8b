//! Sealed packs: immutable objects with an authenticated index, and the catalog that lists them.
//!
//! Every call blocks. `docs/specification/bucket.md` specifies the formats.

mod authentication;
mod catalog;
mod error;
#[cfg(fuzzing)]
pub mod fuzzing;
mod local;
mod memory;
mod pack;
mod storage;

pub use authentication::AuthenticationKey;
pub use catalog::Catalog;
pub use error::PackError;
pub use local::LocalStorage;
pub use memory::MemoryStorage;
pub use pack::{MAX_PACK_BYTES, PackBuilder, PackEntry, PackInfo, PackKind, Trailer};
pub use storage::{ByteStream, ObjectInfo, PackStorage, Version};
