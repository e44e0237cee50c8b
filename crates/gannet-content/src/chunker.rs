//! Keyed content-defined chunking.

use std::{collections::HashMap, ops::Range};

use fastcdc::v2020::{Normalization, cut_gear, select_masks};

use super::{Digest, MAX_CHUNK_BYTES, compute_digest};

/// The smallest chunk, except for a file's last.
pub(super) const MIN_CHUNK_BYTES: usize = 64 << 10;
const AVERAGE_CHUNK_BYTES: usize = 256 << 10;

/// The secret from which a file's chunk boundaries follow.
pub(super) type ChunkerSeed = gannet_model::SecretKey;

/// FastCDC with a gear table that is drawn from a secret, so that a relay cannot predict the block
/// sizes of a known file.
pub(super) struct Chunker {
    gear: [u64; 256],
    shifted_gear: [u64; 256],
    /// By the length of a chunk, the length and digest of the chunk that probably follows it.
    successors: HashMap<usize, (usize, Digest)>,
}

/// A chunk's indexes in a window, and its digest if that is known already.
pub(super) type Cut = (Range<usize>, Option<Digest>);

impl Chunker {
    pub fn new(seed: &ChunkerSeed) -> Self {
        let mut stream = blake3::Hasher::new_keyed(seed).finalize_xof();
        let mut bytes = [[0; 8]; 256];
        stream.fill(bytes.as_flattened_mut());
        let gear = bytes.map(u64::from_le_bytes);
        Self {
            gear,
            shifted_gear: gear.map(|value| value << 1),
            successors: HashMap::new(),
        }
    }

    /// Expects `chunks`, the lengths and digests of an earlier version's chunks in order. Confirming
    /// a chunk by its digest, which is needed anyway, spares the search for its boundary.
    pub fn expect_chunks(&mut self, chunks: &[(usize, Digest)]) {
        // The last chunk ends with the file, and not at a boundary.
        let pairs = chunks[..chunks.len().saturating_sub(1)].array_windows();
        let pairs = pairs.filter(|[_, (length, _)]| *length >= MIN_CHUNK_BYTES);
        self.successors
            .extend(pairs.map(|[(length, _), next]| (*length, *next)));
    }

    /// Cuts `window` from its start. Unless `is_last`, it leaves the tail whose boundary could
    /// depend on later input.
    pub fn cut_window(&self, window: &[u8], is_last: bool) -> Vec<Cut> {
        let (strict_mask, loose_mask) = select_masks(AVERAGE_CHUNK_BYTES, Normalization::Level1);
        let min_remaining = if is_last { 1 } else { MAX_CHUNK_BYTES };
        let mut chunks = Vec::<Cut>::new();
        let mut start = 0;
        while window.len() - start >= min_remaining {
            if let Some((last, _)) = chunks.last()
                && let Some(&(length, digest)) = self.successors.get(&last.len())
                && window[start..].get(..length).map(compute_digest) == Some(digest)
            {
                chunks.push((start..start + length, Some(digest)));
                start += length;
                continue;
            }
            let (_, length) = cut_gear(
                &window[start..],
                MIN_CHUNK_BYTES,
                AVERAGE_CHUNK_BYTES,
                MAX_CHUNK_BYTES,
                strict_mask,
                loose_mask,
                strict_mask << 1,
                loose_mask << 1,
                &self.gear,
                &self.shifted_gear,
            );
            chunks.push((start..start + length, None));
            start += length;
        }
        chunks
    }
}
