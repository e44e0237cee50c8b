//! Linux facilities: processes, cores, memory and the page cache.

pub mod cores;
pub mod files;
pub mod gateway;
pub mod load;
pub mod process;
pub mod server;
pub mod slow_disk;
