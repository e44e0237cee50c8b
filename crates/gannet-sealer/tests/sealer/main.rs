//! The sealer on real directories, and on a bucket in memory.

mod bucket;
mod copies;
mod fixture;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
mod power_loss;
mod sealing;
mod volumes;
