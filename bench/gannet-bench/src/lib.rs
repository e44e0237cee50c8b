//! Gannet's load generator: runs workload files against real `gannet` processes.
//!
//! A [`workload`] and its seed give a [`plan`]. [`setup`] turns that into a [`history`] and into
//! [`device`]s, [`run`] drives and checks them, and [`report`] summarizes the samples.
//! `docs/benchmarks.md` describes the workload format and the method.

pub mod device;
pub mod documents;
pub mod history;
pub mod media;
pub mod plan;
pub mod random;
pub mod report;
pub mod run;
pub mod saturation;
pub mod setup;
pub mod shapes;
pub mod system;
pub mod workload;
