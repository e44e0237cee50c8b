//! Measurements and their summaries.

mod plot;
mod samples;
pub mod statistics;

pub use plot::render_plot;
pub use samples::{DeviceTraffic, GroupReport, Sample, Summary, summarize_groups};
