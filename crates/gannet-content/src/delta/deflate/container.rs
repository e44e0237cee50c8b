//! Finds the deflate streams of ZIP and gzip files. Only writers use it, so it is no part of the format.

use rawzip::{CompressionMethod, ZipArchive};

const ZIP_MAGIC: &[u8] = b"PK\x03\x04";
/// The magic number, and the method deflate.
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b, 8];
/// A shorter stream saves less than its offset costs.
const MIN_STREAM_BYTES: u64 = 64;

/// Returns whether a file that starts with `head` may have deflate streams.
pub(crate) fn is_container(head: &[u8]) -> bool {
    head.starts_with(ZIP_MAGIC) || head.starts_with(GZIP_MAGIC)
}

/// Returns the offsets at which streams start, in ascending order.
pub(crate) fn list_stream_starts(bytes: &[u8]) -> Vec<usize> {
    if bytes.starts_with(GZIP_MAGIC) {
        return Vec::from_iter(skip_gzip_header(bytes).map(|rest| bytes.len() - rest.len()));
    }
    let Ok(archive) = ZipArchive::from_slice(bytes) else {
        return Vec::new();
    };
    let entries = archive.entries().map_while(Result::ok);
    let mut starts: Vec<_> = entries
        .filter(|entry| entry.compression_method() == CompressionMethod::DEFLATE)
        .filter_map(|entry| {
            Some(
                archive
                    .get_entry(entry.wayfinder())
                    .ok()?
                    .compressed_data_range(),
            )
        })
        .filter(|(start, end)| end - start >= MIN_STREAM_BYTES)
        .map(|(start, _)| start as usize)
        .collect();
    starts.sort_unstable();
    starts.dedup();
    starts
}

/// Returns what follows the header of RFC 1952.
fn skip_gzip_header(bytes: &[u8]) -> Option<&[u8]> {
    let (header, mut rest) = bytes.split_at_checked(10)?;
    let [has_checksum, has_extra, has_name, has_comment] =
        [2, 4, 8, 16].map(|flag| header[3] & flag != 0);
    if has_extra {
        rest = rest.get(2 + usize::from(u16::from_le_bytes(*rest.first_chunk()?))..)?;
    }
    for _ in 0..usize::from(has_name) + usize::from(has_comment) {
        rest = &rest[rest.iter().position(|byte| *byte == 0)? + 1..];
    }
    rest.get(2 * usize::from(has_checksum)..)
}
