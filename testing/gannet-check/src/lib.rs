//! A black-box check of the promises in `docs/promises.md`.
//!
//! It drives a `gannet` binary, appends each request, answer and fault to a [`record`], and replays that
//! record through the [`checker`]. It shares no code with the product.

pub mod checker;
mod content;
mod device;
mod edits;
mod faults;
mod field;
mod fleet;
mod load;
mod process;
pub mod programs;
pub mod record;
pub mod scenario;
