//! A black-box check of the promises in `docs/promises.md`.
//!
//! It drives a `gannet` binary, appends each request, answer and fault to a [`record`], and replays that
//! record through the [`checker`]. Of the product's code it uses only the S3 client, to search a bucket.

mod bucket;
pub mod checker;
mod content;
pub mod deployment;
mod device;
mod edits;
mod faults;
mod field;
mod fleet;
mod gateway;
mod load;
mod maintenance;
mod photograph;
mod process;
mod purge;
pub mod record;
pub mod scenario;
mod storage;
mod table;
mod transfers;
