//! A seeded simulation of block transfer: the production engine over modelled links and storage.
//!
//! `GANNET_BLOCK_SEEDS=FIRST..END` selects the seeds of the random test.

mod access;
mod bans;
mod checker;
mod classes;
mod custody;
mod fetching;
mod mirrors;
mod random;
mod short_offers;
mod streams;
mod uploads;
mod watches;
mod world;
