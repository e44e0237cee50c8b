//! A byte queue in pages, so that its memory follows its length and growth copies nothing.

use std::{collections::VecDeque, ops::RangeInclusive};

use bytes::BufMut;

/// Within this range, a new page is as large as the queue with its new bytes.
const PAGE_BYTES: RangeInclusive<usize> = 512..=32 * 1024;

#[derive(Default)]
pub(super) struct PagedBytes {
    /// Each with the index of its first byte, which counts `removed_bytes` too. All but the last are full.
    pages: VecDeque<(u64, Vec<u8>)>,
    removed_bytes: u64,
    length: usize,
}

impl PagedBytes {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn push_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if (self.pages.back()).is_none_or(|(_, page)| page.len() == page.capacity()) {
                let capacity =
                    (self.length + bytes.len()).clamp(*PAGE_BYTES.start(), *PAGE_BYTES.end());
                let start = self.removed_bytes + self.length as u64;
                self.pages.push_back((start, Vec::with_capacity(capacity)));
            }
            let (_, page) = self.pages.back_mut().expect("a page has room");
            let (first, remainder) = bytes.split_at(bytes.len().min(page.capacity() - page.len()));
            page.extend_from_slice(first);
            self.length += first.len();
            bytes = remainder;
        }
    }

    /// Removes the first `byte_count` bytes, which must be present.
    pub fn remove_prefix(&mut self, byte_count: usize) {
        self.length -= byte_count;
        if self.length == 0 {
            *self = Self::default();
            return;
        }
        self.removed_bytes += byte_count as u64;
        let is_removed =
            |(start, page): &mut (u64, Vec<u8>)| *start + page.len() as u64 <= self.removed_bytes;
        while self.pages.pop_front_if(is_removed).is_some() {}
    }

    /// Appends the `byte_count` bytes from index `start` on, which must be present, to `output`.
    pub fn copy_bytes(&self, start: usize, mut byte_count: usize, output: &mut impl BufMut) {
        let mut index = self.removed_bytes + start as u64;
        let mut page_index = self.pages.partition_point(|(start, _)| *start <= index);
        while byte_count > 0 {
            let (start, page) = &self.pages[page_index - 1];
            let part = &page[(index - start) as usize..];
            let part = &part[..byte_count.min(part.len())];
            output.put_slice(part);
            (index, byte_count, page_index) = (
                index + part.len() as u64,
                byte_count - part.len(),
                page_index + 1,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn contents_match_a_vector_and_at_most_two_pages_are_partial(
            steps in vec(prop::array::uniform3(prop_oneof![Just(*PAGE_BYTES.end()), 0..1000usize, 0..3 * PAGE_BYTES.end()]), 0..20),
        ) {
            let (mut actual, mut expected) = (PagedBytes::default(), Vec::new());
            let mut source = (0..=250u8).cycle();
            for [pushed_bytes, removed_bytes, start] in steps {
                let bytes: Vec<_> = source.by_ref().take(pushed_bytes).collect();
                actual.push_bytes(&bytes);
                expected.extend(bytes);
                actual.remove_prefix(expected.drain(..removed_bytes.min(expected.len())).len());
                let start = start.min(expected.len());
                let mut copy = Vec::new();
                actual.copy_bytes(start, actual.len() - start, &mut copy);
                prop_assert_eq!(copy, &expected[start..]);
                let capacity: usize = actual.pages.iter().map(|(_, page)| page.capacity()).sum();
                prop_assert!(capacity <= expected.len() + 2 * PAGE_BYTES.end());
            }
        }
    }
}
