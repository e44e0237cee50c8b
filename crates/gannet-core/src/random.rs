//! Random values that stay distinct across `fork`, which copies the state of `rand`'s thread-local generator.

use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, StandardUniform},
    rngs::{StdRng, SysRng},
};

/// Returns a generator that the operating system has just seeded.
pub fn create_rng() -> StdRng {
    StdRng::try_from_rng(&mut SysRng).expect("the operating system provides random bytes")
}

/// Returns a uniformly distributed value from [`create_rng`].
pub fn generate_random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    create_rng().random()
}
