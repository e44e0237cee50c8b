//! Finds the missing file that a new file resembles most, so that a file which was renamed and edited
//! is stored as a delta. A wrong result costs only a comparison.

use std::{cmp::Reverse, collections::HashSet, fs::File, sync::OnceLock};

use gannet_content::{BlockSource, read_blocks};
use gannet_model::{ContentRef, TreePath};
use gannet_platform::FileExt;

use super::record::Record;

/// The missing files on each side of a new file's size that are considered.
const NEIGHBOUR_COUNT: usize = 32;
/// The bytes at the start of a file that are compared.
const HEAD_BYTES: u64 = 32 << 10;

/// The files in blocks that one commit finds missing, in ascending order of size.
pub(super) struct RenameSources(Vec<Source>);

struct Source {
    size: u64,
    path: TreePath,
    content: ContentRef,
    window_hashes: OnceLock<HashSet<u32>>,
}

impl RenameSources {
    pub fn new(missing: &[(TreePath, Record)]) -> Self {
        let mut sources: Vec<_> = (missing.iter())
            .filter(|(_, record)| record.content.get_root().is_some())
            .map(|(path, record)| Source {
                size: record.stat.size,
                path: path.clone(),
                content: record.content.clone(),
                window_hashes: OnceLock::new(),
            })
            .collect();
        sources.sort_by_key(|source| source.size);
        Self(sources)
    }

    /// Returns the content and size of the missing file whose start is most like that of `file`, which
    /// has `size` bytes. Among equals it prefers the name of `path`, and then the nearest size.
    pub fn find_source(
        &self,
        blocks: &dyn BlockSource,
        (path, file): (&TreePath, &File),
        size: u64,
    ) -> Option<(&ContentRef, u64)> {
        let index = self.0.partition_point(|source| source.size < size);
        let mut neighbours = (self.0[index.saturating_sub(NEIGHBOUR_COUNT)..].iter())
            .take(2 * NEIGHBOUR_COUNT)
            .filter(|source| source.size.abs_diff(size) <= size / 2)
            .peekable();
        neighbours.peek()?;
        let mut head = vec![0; size.min(HEAD_BYTES) as usize];
        file.read_exact_at(&mut head, 0).ok()?;
        let hashes = sample_window_hashes(&head);
        let source = neighbours.max_by_key(|source| {
            (
                (source.get_window_hashes(blocks).intersection(&hashes)).count(),
                source.path.get_name() == path.get_name(),
                Reverse(source.size.abs_diff(size)),
            )
        })?;
        Some((&source.content, source.size))
    }
}

impl Source {
    fn get_window_hashes(&self, blocks: &dyn BlockSource) -> &HashSet<u32> {
        if let Some(hashes) = self.window_hashes.get() {
            return hashes;
        }
        // Reading may run other tasks of the thread pool, which would deadlock inside `get_or_init`.
        let mut head = vec![0; self.size.min(HEAD_BYTES) as usize];
        if let ContentRef::Blocks(content) = &self.content {
            // It fails once `head` is full. Content that is not held leaves zeros.
            let _ = read_blocks(blocks, content, self.size, &mut head.as_mut_slice());
        }
        (self.window_hashes).get_or_init(|| sample_window_hashes(&head))
    }
}

/// Returns the hashes of one in 128 of the 16-byte windows of `bytes`, chosen by their content.
fn sample_window_hashes(bytes: &[u8]) -> HashSet<u32> {
    const MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
    let windows = bytes.windows(16).filter_map(|window| window.first_chunk());
    windows
        .map(|window| (u128::from_le_bytes(*window).wrapping_mul(MULTIPLIER) >> 96) as u32)
        .filter(|hash| hash.leading_zeros() >= 7)
        .collect()
}
