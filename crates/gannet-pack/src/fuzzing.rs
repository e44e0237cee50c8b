//! Entry points that let a fuzzer reach the private decoders, past their authentication.

use gannet_core::{Encoded, codec::Reader};

use crate::{
    Trailer,
    catalog::head::{Head, read_rows},
};

/// Decodes `input` as a trailer, a head and a shard. What decodes must survive its encoding.
pub fn fuzz_objects(input: &[u8]) {
    if let Ok(trailer) = Trailer::from_bytes(input.to_vec()) {
        assert_eq!(trailer.to_bytes(), input);
    }
    if let Ok(head) = Head::from_bytes(input.to_vec()) {
        assert_eq!(Head::from_bytes(head.to_bytes()), Ok(head));
    }
    let _ = read_rows(&mut Reader::new(input.to_vec()));
}
