//! Finds the byte ranges that a target shares with a reference, both in memory.

use std::cell::OnceCell;

/// A match of this length ends the search for a longer one.
const SUFFICIENT_MATCH_BYTES: usize = 256;
const NO_ENTRY: u32 = u32::MAX;

/// `target[target_start..][..length]` equals `reference[reference_start..][..length]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Match {
    pub target_start: usize,
    pub reference_start: usize,
    pub length: usize,
}

/// A greedy matcher. Its index has the `KEY_BYTES` bytes at every `STRIDE`th offset of the
/// reference, and is built when a target first differs from the reference.
pub(super) struct Matcher<'a, const KEY_BYTES: usize, const STRIDE: usize> {
    reference: &'a [u8],
    /// The most offsets with equal keys that one search compares.
    candidate_count: usize,
    index: OnceCell<Index>,
}

/// Hash chains over entries. Entry `n` is the offset `n * STRIDE`.
struct Index {
    heads: Vec<u32>,
    successors: Vec<u32>,
}

impl Match {
    pub fn get_target_end(&self) -> usize {
        self.target_start + self.length
    }

    pub fn get_reference_end(&self) -> usize {
        self.reference_start + self.length
    }
}

impl<'a, const KEY_BYTES: usize, const STRIDE: usize> Matcher<'a, KEY_BYTES, STRIDE> {
    pub fn new(reference: &'a [u8], candidate_count: usize) -> Self {
        Self {
            reference,
            candidate_count,
            index: OnceCell::new(),
        }
    }

    /// Returns disjoint matches in target order. `target` is expected at `expected_start` of the
    /// reference. A match has at least `min_length` bytes, or half of that if it keeps the
    /// alignment of the match before it, which makes it cheaper to encode.
    pub fn find_matches(
        &self,
        target: &[u8],
        expected_start: usize,
        min_length: usize,
    ) -> Vec<Match> {
        let mut matches = Vec::<Match>::new();
        let mut position = 0;
        while position < target.len() {
            let (matched_end, reference_end) = matches.last().map_or((0, expected_start), |last| {
                (last.get_target_end(), last.get_reference_end())
            });
            let aligned_start = reference_end + (position - matched_end);
            let extend = |start| self.extend_match(target, position, start, matched_end);
            let mut best = Some(extend(aligned_start)).filter(|aligned| {
                aligned.length >= min_length / 2 && aligned.get_target_end() > position
            });
            let mut required_length = best.map_or(min_length, |best| best.length + min_length / 2);
            if required_length < SUFFICIENT_MATCH_BYTES {
                for candidate in self.iter_candidates(&target[position..]).map(extend) {
                    if candidate.length >= required_length && candidate.get_target_end() > position
                    {
                        (best, required_length) = (Some(candidate), candidate.length + 1);
                    }
                    if required_length > SUFFICIENT_MATCH_BYTES {
                        break;
                    }
                }
            }
            let Some(found) = best else {
                position += 1;
                continue;
            };
            position = found.get_target_end();
            self.push_match(target, &mut matches, found);
        }
        matches
    }

    /// Appends `found`, in place of the last of `matches` that it covers when extended backwards.
    /// Those are coincidences, such as a field that many rows share.
    fn push_match(&self, target: &[u8], matches: &mut Vec<Match>, mut found: Match) {
        while let Some(last) = matches.last() {
            let earlier = &matches[..matches.len() - 1];
            let min_start = earlier.last().map_or(0, Match::get_target_end);
            let length = count_common_suffix(
                &target[min_start..found.target_start],
                &self.reference[..found.reference_start],
            );
            if found.target_start - length > last.target_start {
                break;
            }
            found.target_start -= length;
            found.reference_start -= length;
            found.length += length;
            matches.pop();
        }
        matches.push(found);
    }

    /// Returns the longest match that aligns `position` with `reference_offset` and starts at or
    /// after `min_start` of `target`.
    fn extend_match(
        &self,
        target: &[u8],
        position: usize,
        reference_offset: usize,
        min_start: usize,
    ) -> Match {
        let (before, after) =
            (self.reference.split_at_checked(reference_offset)).unwrap_or_default();
        let forward_length = count_common_prefix(&target[position..], after);
        let backward_length = match forward_length {
            0 => 0,
            _ => count_common_suffix(&target[min_start..position], before),
        };
        Match {
            target_start: position - backward_length,
            reference_start: reference_offset - backward_length,
            length: backward_length + forward_length,
        }
    }

    /// Returns offsets of the reference that probably have the first `KEY_BYTES` of `bytes`.
    fn iter_candidates(&self, bytes: &[u8]) -> impl Iterator<Item = usize> {
        let index = self.index.get_or_init(|| self.build_index());
        let to_entry = |entry: u32| (entry != NO_ENTRY).then_some(entry as usize);
        let key = bytes.first_chunk::<KEY_BYTES>();
        let first = key.and_then(|key| to_entry(index.heads[index.get_bucket(key)]));
        std::iter::successors(first, move |entry| to_entry(index.successors[*entry]))
            .take(self.candidate_count)
            .map(|entry| entry * STRIDE)
    }

    fn build_index(&self) -> Index {
        let keys = self.reference.array_windows::<KEY_BYTES>().step_by(STRIDE);
        let mut index = Index {
            heads: vec![NO_ENTRY; (2 * keys.len()).next_power_of_two()],
            successors: vec![NO_ENTRY; keys.len()],
        };
        // Chains ascend, because in a run of equal bytes the first offset gives the longest match.
        for (entry, key) in keys.enumerate().rev() {
            let bucket = index.get_bucket(key);
            index.successors[entry] = std::mem::replace(&mut index.heads[bucket], entry as u32);
        }
        index
    }
}

impl Index {
    fn get_bucket<const KEY_BYTES: usize>(&self, key: &[u8; KEY_BYTES]) -> usize {
        xxhash_rust::xxh3::xxh3_64(key) as usize & (self.heads.len() - 1)
    }
}

/// Returns the length of the longest common prefix of `left` and `right`.
pub(super) fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    const STEP: usize = 32;
    let steps = (left.as_chunks::<STEP>().0.iter()).zip(right.as_chunks::<STEP>().0);
    let start = STEP * steps.take_while(|(left, right)| left == right).count();
    let bytes = left[start..].iter().zip(&right[start..]);
    start + bytes.take_while(|(left, right)| left == right).count()
}

fn count_common_suffix(left: &[u8], right: &[u8]) -> usize {
    let bytes = left.iter().rev().zip(right.iter().rev());
    bytes.take_while(|(left, right)| left == right).count()
}
