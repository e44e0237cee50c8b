//! Gannet's load generator: runs workload files against real `gannet` processes.
//!
//! `docs/benchmarks.md` describes the workload format and the method.

pub mod plan;
pub mod random;
pub mod report;
pub mod system;
pub mod workload;
