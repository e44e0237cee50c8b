//! The encoding of one page of the tree index: entries in ascending order of path, then a checksum.
//!
//! An entry is self-contained, so an update copies the entries that it does not change as bytes.

use std::ops::Range;

use bytes::{Buf, Bytes};
use gannet_core::codec::Reader;
use gannet_model::keys::share_secret_bytes;
use gannet_model::{ContentRef, TreePath, is_directory_marker};
use gannet_store::StoreError;
use xxhash_rust::xxh3::xxh3_64;

use super::state::PathState;
use crate::{CONFLICT_MARKER, Result};

/// The path has a conflict, or occupies a name that a conflict copy could get.
pub(super) const FLAG_CONFLICT: u8 = 1;
/// The path has a live version in blocks.
pub(super) const FLAG_BLOCKS: u8 = 2;
/// The path is a live directory marker.
pub(super) const FLAG_MARKER: u8 = 4;

/// The path's length (2 bytes), the state's length (4), the changed position (7) and the flags (1).
const HEADER_BYTES: usize = 14;
const CHECKSUM_BYTES: usize = 8;
/// A state of this length has room for one version, and for nothing that is worth moving out of its page.
const MAX_SHORT_STATE_BYTES: usize = 192;

/// Consecutive entries in one buffer.
#[derive(Default)]
pub(super) struct Entries {
    data: Bytes,
    ranges: Vec<Range<usize>>,
}

/// The bytes of one entry, at least [`HEADER_BYTES`] and as many as its header states.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a>(pub &'a [u8]);

impl Entries {
    /// Finds the entries in `data`, which has no checksum.
    pub fn decode(data: Bytes) -> Result<Self> {
        let (mut ranges, mut start) = (Vec::with_capacity(data.len() / 128), 0);
        while start < data.len() {
            let end = (data.get(start..start + HEADER_BYTES))
                .map(|header| start + Entry(header).get_length())
                .filter(|end| *end <= data.len())
                .ok_or_else(|| report_damage("an entry is truncated"))?;
            ranges.push(start..end);
            start = end;
        }
        Ok(Self { data, ranges })
    }

    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    pub fn get(&self, index: usize) -> Entry<'_> {
        Entry(&self.data[self.ranges[index].clone()])
    }

    /// Searches the first `count` entries for `path`, as [`slice::binary_search`] does.
    pub fn search(&self, count: usize, path: &str) -> Result<usize, usize> {
        self.ranges[..count].binary_search_by(|range| {
            Entry(&self.data[range.clone()])
                .get_path()
                .cmp(path.as_bytes())
        })
    }

    pub fn decode_state(&self, index: usize) -> Result<PathState> {
        decode_entry_state(self.data.slice(self.ranges[index].clone()))
    }
}

impl<'a> Entry<'a> {
    /// Appends the entry for `path` to `output`.
    pub fn encode(path: &str, state: &PathState, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend_from_slice(&(path.len() as u16).to_le_bytes());
        output.extend_from_slice(&[0; 4]);
        output.extend_from_slice(&state.changed_position.to_le_bytes()[..7]);
        output.push(compute_flags(path, state));
        output.extend_from_slice(path.as_bytes());
        let state_start = output.len();
        state.encode(output);
        let state_length = (output.len() - state_start) as u32;
        output[start + 2..start + 6].copy_from_slice(&state_length.to_le_bytes());
    }

    pub fn get_path(&self) -> &'a [u8] {
        &self.0[HEADER_BYTES..][..self.read_field(0..2) as usize]
    }

    pub fn decode_path(&self) -> Result<TreePath> {
        let path = str::from_utf8(self.get_path()).map_err(report_damage)?;
        Ok(TreePath::new_unchecked(path))
    }

    pub fn get_changed_position(&self) -> u64 {
        self.read_field(6..13)
    }

    pub fn get_flags(&self) -> u8 {
        self.0[13]
    }

    /// Returns whether the state has a live version and at most [`MAX_SHORT_STATE_BYTES`].
    pub fn is_short_live_state(&self) -> bool {
        let state = &self.0[HEADER_BYTES + self.get_path().len()..];
        state.len() <= MAX_SHORT_STATE_BYTES && PathState::has_encoded_live_version(state)
    }

    pub fn get_length(&self) -> usize {
        HEADER_BYTES + self.read_field(0..2) as usize + self.read_field(2..6) as usize
    }

    #[inline]
    fn read_field(&self, range: Range<usize>) -> u64 {
        let mut bytes = [0; 8];
        bytes[..range.len()].copy_from_slice(&self.0[range]);
        u64::from_le_bytes(bytes)
    }
}

/// Returns the state in `data`, which is one whole entry.
pub(super) fn decode_entry_state(mut data: Bytes) -> Result<PathState> {
    let changed_position = Entry(&data).get_changed_position();
    data.advance(HEADER_BYTES + Entry(&data).get_path().len());
    Ok(PathState::decode(Reader::new(data), changed_position).map_err(report_damage)?)
}

pub(super) fn compute_flags(path: &str, state: &PathState) -> u8 {
    let affects_conflicts = state.has_conflict()
        || state.get_contested_deletion().is_some()
        || (state.is_occupied() && path.contains(CONFLICT_MARKER));
    let has_blocks =
        (state.live.iter()).any(|version| matches!(version.content, ContentRef::Blocks(_)));
    let is_marker = !state.live.is_empty() && is_directory_marker(path);
    (FLAG_MARKER * u8::from(is_marker))
        | (FLAG_CONFLICT * u8::from(affects_conflicts))
        | (FLAG_BLOCKS * u8::from(has_blocks))
}

/// SQLite does not detect bit rot in a value, and a wrong state could delete a user's file.
pub(super) fn append_checksum(mut data: Vec<u8>) -> Vec<u8> {
    let checksum = xxh3_64(&data);
    data.extend_from_slice(&checksum.to_le_bytes());
    data
}

/// Returns what was given to [`append_checksum`].
pub(super) fn remove_checksum(mut data: Vec<u8>) -> Result<Bytes> {
    match data.split_last_chunk::<CHECKSUM_BYTES>() {
        Some((content, checksum)) if xxh3_64(content).to_le_bytes() == *checksum => {
            data.truncate(content.len());
            Ok(share_secret_bytes(data))
        }
        _ => Err(report_damage("a checksum does not match").into()),
    }
}

pub(super) fn report_damage(cause: impl std::fmt::Display) -> StoreError {
    StoreError::Damaged {
        description: format!("tree index: {cause}"),
    }
}
