//! Functions that this crate's unit tests share.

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

/// Returns `length` incompressible bytes that follow from `seed`.
pub fn generate_bytes(seed: u8, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new()
        .update(&[seed])
        .finalize_xof()
        .fill(&mut bytes);
    bytes
}
