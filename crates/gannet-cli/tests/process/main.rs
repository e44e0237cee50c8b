//! Tests that run the `gannet` binary as real processes, with real sockets and disks.
//!
//! All modules share this one test binary, which keeps link time low, and the [`harness`].

pub mod harness;

#[cfg(target_os = "linux")]
mod applications;
#[cfg(target_os = "linux")]
mod autostart;
mod bad_input;
mod bans;
mod bucket;
mod convergence;
mod copied_files;
mod couriers;
mod custody;
mod daemon;
#[cfg(target_os = "linux")]
mod disk_faults;
#[cfg(target_os = "linux")]
mod edit_cost;
mod field_use;
mod files;
mod history;
mod invitations;
#[cfg(target_os = "linux")]
mod links;
#[cfg(target_os = "linux")]
mod live_databases;
#[cfg(target_os = "linux")]
mod measurements;
mod mirrors;
mod newer_formats;
mod organization;
mod previews;
mod priorities;
mod purge;
mod reference;
mod refusals;
#[cfg(target_os = "linux")]
mod relay_limits;
mod released_formats;
mod removal;
mod states;
mod status;
mod status_page;
mod transfer_cost;
