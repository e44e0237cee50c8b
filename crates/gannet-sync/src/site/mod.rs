//! Decides when a node exchanges each repository with each remote, and in which role, with no I/O.
//!
//! A [`Scheduler`] keeps one state per repository and remote.
//!
//! Devices on one local network form a *site*. Of those that have a repository, one is its *leader*, also while
//! the uplink is down. It exchanges the repository with every neighbor and with the relay. The other devices are *followers*:
//! they ask the relay only what it holds. A neighbor's statement can delay a transfer, for a bounded
//! time, and has no other effect. `docs/specification/sites.md` has the protocol.
//!
//! Time is passed in as the duration since any fixed instant.

mod content;
mod entry;
mod local;
pub mod message;
mod neighbors;
mod scheduler;
mod timing;
mod uplink;
mod uploads;
mod waits;

pub use content::RootPlan;
pub use entry::{Cause, ExchangeResult};
pub use scheduler::{Plan, RemoteId, RemoteKind, Scheduler, Wakeups};
pub use timing::{HEARTBEAT_INTERVAL, Path};
