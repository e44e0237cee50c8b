//! Estimates which share of their lines two files have in common. A binary file is cut at the same byte.

use std::io;

use xxhash_rust::xxh3::xxh3_64;

const HASH_COUNT: usize = 64;
/// Only this much of a line is hashed.
const MAX_LINE_BYTES: usize = 1024;

/// The least hashes of the lines that were written to it.
#[derive(Clone, Debug, Default)]
pub struct LineSketch {
    /// Ascending.
    hashes: Vec<u64>,
    line: Vec<u8>,
}

impl LineSketch {
    /// Ends the last line.
    pub fn finish(mut self) -> Self {
        self.end_line();
        self.line = Vec::new();
        self
    }

    /// Returns the estimated share of the lines of both that each has, from 0 to 1,024.
    pub fn estimate_similarity(&self, other: &Self) -> usize {
        let (mut left, mut right) = (&self.hashes[..], &other.hashes[..]);
        let (mut shared_count, mut total_count) = (0, 0);
        while total_count < HASH_COUNT
            && let Some(least) = left.first().into_iter().chain(right.first()).min()
        {
            let (is_left, is_right) = (left.first() == Some(least), right.first() == Some(least));
            (left, right) = (&left[is_left.into()..], &right[is_right.into()..]);
            shared_count += usize::from(is_left && is_right);
            total_count += 1;
        }
        shared_count * 1024 / total_count.max(1)
    }

    fn end_line(&mut self) {
        let hash = xxh3_64(self.line.trim_ascii_end());
        if self
            .hashes
            .get(HASH_COUNT - 1)
            .is_none_or(|last| hash < *last)
            && let Err(index) = self.hashes.binary_search(&hash)
        {
            self.hashes.truncate(HASH_COUNT - 1);
            self.hashes.insert(index, hash);
        }
        self.line.clear();
    }

    fn extend_line(&mut self, bytes: &[u8]) {
        let length = bytes.len().min(MAX_LINE_BYTES - self.line.len());
        self.line.extend(&bytes[..length]);
    }
}

impl io::Write for LineSketch {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', bytes) {
            self.extend_line(&bytes[start..end]);
            self.end_line();
            start = end + 1;
        }
        self.extend_line(&bytes[start..]);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, ops::Range};

    use super::*;

    fn create_sketch(rows: Range<usize>, ending: &str, write_length: usize) -> LineSketch {
        let text = String::from_iter(rows.map(|row| format!("row {row}{ending}")));
        let mut sketch = LineSketch::default();
        (text.as_bytes().chunks(write_length)).for_each(|bytes| sketch.write_all(bytes).unwrap());
        sketch.finish()
    }

    #[test]
    fn similarity_follows_the_shared_lines_whatever_their_endings_and_writes() {
        let base = create_sketch(0..5000, "\n", 1 << 16);
        let estimate = |rows| base.estimate_similarity(&create_sketch(rows, "\r\n", 7));
        assert_eq!(estimate(0..5000), 1024);
        assert!((200..500).contains(&estimate(2500..7500)));
        assert!(estimate(5000..10_000) < 50);
    }
}
