//! Entry points that let a fuzzer reach the private decoders, past their hashes.

use gannet_core::Encoded;

use crate::chunk::{ChunkSpan, decode_records};

/// Decodes `input` as a chunk and as its description.
pub fn fuzz_chunk(input: &[u8]) {
    let _ = ChunkSpan::from_bytes(input.to_vec());
    for record in decode_records(input.to_vec().into()).unwrap_or_default() {
        let _ = record.decode_segment();
    }
}
