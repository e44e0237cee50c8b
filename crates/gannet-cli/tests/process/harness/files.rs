//! Test data and directory snapshots.

use std::{collections::BTreeMap, fs, path::Path};

use gannet_testing::list_files;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Returns `length` incompressible bytes determined by `seed`.
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    ChaCha8Rng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes
}

/// Returns the content of every regular file below `directory` and outside its `.gannet/`.
pub fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in list_files(directory) {
        let relative_path = path.strip_prefix(directory).unwrap();
        if !relative_path.starts_with(".gannet") {
            files.insert(
                gannet_platform::format_relative_path(relative_path).unwrap(),
                fs::read(&path).unwrap(),
            );
        }
    }
    files
}

/// Returns a JPEG of noise on a gradient, `width` pixels wide, which takes about 0.6 bytes per pixel of its square.
pub fn generate_photograph(seed: u64, width: u16) -> Vec<u8> {
    let (height, mut bytes) = (width / 4 * 3, Vec::new());
    let mut samples = generate_bytes(seed, 3 * usize::from(width) * usize::from(height));
    for (index, sample) in samples.iter_mut().enumerate() {
        *sample = *sample / 2
            + ((index / usize::from(width) + index % 3 * seed as usize * 37) / 23 % 128) as u8;
    }
    let encoder = jpeg_encoder::Encoder::new(&mut bytes, 90);
    (encoder.encode(&samples, width, height, jpeg_encoder::ColorType::Rgb)).unwrap();
    bytes
}
