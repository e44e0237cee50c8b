//! Devices and relays in one process, on real sockets and disks.

mod application;
mod byzantine_peers;
mod catching_up;
mod flight_gate;
mod harness;
mod interruptions;
#[cfg(target_os = "linux")]
mod late_loss;
#[cfg(target_os = "linux")]
mod middlebox;
mod mirrors;
mod peers;
mod relay;
mod relay_storage;
mod round_trips;
mod summaries;
mod trees;
#[cfg(target_os = "linux")]
mod udp_faults;
