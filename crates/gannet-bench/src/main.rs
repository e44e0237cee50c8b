//! Workload generator and link emulator (development only).

fn main() {}
