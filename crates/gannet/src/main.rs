//! Repository sync for devices that are rarely online and never meet.

fn main() {}
