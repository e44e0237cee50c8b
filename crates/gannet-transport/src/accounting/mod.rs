//! Time accounting: assigns each instant of a sync to one cause. `docs/time-shares.md` defines them.
//!
//! Every part of a sync records intervals on one [`Timeline`], often after they have ended.
//! Where intervals overlap, the first cause in [`TimeCause::ALL`] gets the time.

mod job;
mod link;
mod shares;
mod timeline;

pub use job::{JobTime, Stopwatch};
pub(crate) use link::{PacketTrain, StreamActivity};
pub use shares::{CauseTimes, TimeCause};
pub use timeline::{JobGuard, SpanGuard, Timeline};
