//! Tells text from other content.

use std::io::{self, Read, Seek};

use gannet_platform::vfs::File;

const SAMPLE_BYTES: u64 = 8192;

/// Returns whether the start of `file` has no control characters but white space and escape.
pub(super) fn is_text_file(mut file: &File) -> io::Result<bool> {
    let mut sample = Vec::with_capacity(SAMPLE_BYTES as usize);
    file.rewind()?;
    file.take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    Ok((sample.iter()).all(|byte| matches!(byte, b'\t'..=b'\r' | 0x1b | b' '..)))
}
