//! The device library for Python, Kotlin and Swift, through UniFFI. `docs/bindings.md` describes it.
//!
//! Each call converts its arguments and calls the crate `gannet`, which has all the logic.

mod conflicts;
mod device;
mod error;
mod fork;
mod repository;
mod sync;

pub use conflicts::{Alternative, Conflict, RowConflict};
pub use device::{Device, generate_secret};
pub use error::GannetError;
pub use repository::{FileContent, FileEvent, FileInfo, FileWrite, Repository, Subscription};
pub use sync::{Cancellation, SyncResult};

uniffi::setup_scaffolding!("gannet");
