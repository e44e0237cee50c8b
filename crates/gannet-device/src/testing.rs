//! Functions that this crate's unit tests share.

pub use gannet_testing::generate_bytes;
use proptest::test_runner::{Config, RngSeed};

/// Returns a configuration that runs the same `case_count` cases every time.
pub fn get_proptest_config(case_count: u32) -> Config {
    Config {
        cases: case_count,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}
