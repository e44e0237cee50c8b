//! Durable segments, checkpoints and blocks. `docs/specification/storage.md` has the formats and the write ordering.

pub mod blocks;
mod error;
mod frame;
#[cfg(fuzzing)]
pub mod fuzzing;
pub mod history;
mod spare;
mod transfer;

pub use blocks::{BlockStore, BlockStoreOptions, BlockWriter};
pub use error::{StoreError, format_causes};
pub use gannet_platform::filesystem;
pub use history::{BatchResult, Follower, Store, Subscription};
pub use spare::SpareFile;
pub use transfer::consumers::{Consumer, ConsumerSnapshot};
pub use transfer::reachable::ReachableBlocks;
pub use transfer::want_updates::WantUpdate;
pub use transfer::withdrawn::{ReleasePlan, StepCallback};
