//! Relates the new files of a commit to its missing ones. A file with the content of a missing one gets its earlier
//! bases. One that was also edited is stored as a delta of its source, and is compared with its source's earlier bases.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    path::Path,
    sync::OnceLock,
};

use gannet_content::{BlockSource, Digest, read_blocks};
use gannet_local::CONFLICT_MARKER;
use gannet_model::{ContentRef, FileSet, TreePath, VersionRef};
use gannet_platform::vfs::{self as fs, File};
use gannet_workdir_rules::{EarlierBases, MissingRecords, PathMatch, pair_paths};
use parking_lot::Mutex;

use super::{
    filesystem::{is_absent, split_path},
    record::Record,
    scanner::{Candidate, PortableStatExt, is_created_before},
};

/// The missing files on each side of a new file's size that are considered.
const NEIGHBOUR_COUNT: usize = 32;
/// The truncated files on each side of a file's path that are considered.
const ROTATED_NEIGHBOUR_COUNT: usize = 2;
/// The bytes at the start of a file that are compared.
const HEAD_BYTES: u64 = 32 << 10;

/// The files that one commit finds missing.
#[derive(Default)]
pub(super) struct RenameSources {
    /// Those in blocks, in ascending order of size.
    by_size: Vec<Source>,
    /// The files in blocks that have lost over half of their bytes, as a rotated log has, in order of path.
    truncated: Vec<Source>,
    /// By content, and then by name, the earlier bases of those that have some.
    earlier_bases: HashMap<Digest, BTreeMap<String, EarlierBases>>,
    /// By new path, the file that an edited one continues, as far as inodes and paths show.
    pairs: HashMap<TreePath, Pair>,
    /// By old path.
    stale_saves: Mutex<HashMap<TreePath, RenamedSave>>,
}

pub(super) struct Pair {
    pub path: TreePath,
    pub record: Record,
    /// `None` if the two files have one inode.
    path_match: Option<PathMatch>,
}

/// A new file that is a stale save of a missing one.
pub(super) struct RenamedSave {
    /// The versions that it was edited from.
    pub versions: Vec<VersionRef>,
    pub missing: MissingRecords,
    /// Whether the file or its directory is known to have been renamed.
    pub is_rename_proven: bool,
}

struct Source {
    size: u64,
    path: TreePath,
    content: ContentRef,
    window_hashes: OnceLock<HashSet<u32>>,
}

impl RenameSources {
    pub fn new(root_path: &Path, missing: &[(TreePath, Record)], candidates: &[Candidate]) -> Self {
        let mut truncated = Vec::from_iter(candidates.iter().filter_map(|candidate| {
            let record = candidate.record.as_ref()?;
            (candidate.stat.size < record.stat.size / 2)
                .then(|| Source::new(&candidate.path, record))?
        }));
        truncated.sort_by(|left, right| left.path.cmp(&right.path));
        if missing.is_empty() || candidates.is_empty() {
            return Self {
                truncated,
                ..Self::default()
            };
        }
        let mut earlier_bases = HashMap::<_, BTreeMap<_, _>>::new();
        for (path, record) in
            (missing.iter()).filter(|(_, record)| !record.earlier_bases.is_empty())
        {
            let bases = EarlierBases::default()
                .with_renamed(record.earlier_bases.clone(), &record.base.source_path);
            (earlier_bases
                .entry(*record.content.get_digest())
                .or_default())
            .insert(path.get_name().to_owned(), bases);
        }
        let mut by_size: Vec<_> = (missing.iter())
            .filter_map(|(path, record)| Source::new(path, record))
            .collect();
        by_size.sort_by_key(|source| source.size);
        Self {
            by_size,
            truncated,
            earlier_bases,
            pairs: pair_edited_files(root_path, missing, candidates),
            stale_saves: Mutex::default(),
        }
    }

    /// Returns the earlier bases of the new version of `candidate`, which has `digest`, and whether some are those of a missing
    /// file. A rename is no save, so a file with the content of a missing one has the bases of that, unless that is its conflict copy.
    pub fn inherit_earlier_bases(
        &self,
        candidate: &Candidate,
        digest: &Digest,
    ) -> (EarlierBases, bool) {
        let path = &candidate.path;
        let bases = (candidate.record.as_ref()).map_or_else(EarlierBases::default, |old| {
            old.inherit_earlier_bases(digest)
        });
        let source = self.earlier_bases.get(digest).and_then(|sources| {
            (sources.get_key_value(path.get_name())).or_else(|| sources.first_key_value())
        });
        match source {
            Some((name, renamed))
                if candidate.record.is_none() || !name.contains(CONFLICT_MARKER) =>
            {
                (bases.with_renamed(renamed.clone(), path), true)
            }
            _ => (bases, false),
        }
    }

    /// Returns the missing file that the new file `path` continues, if an editor may have an earlier version of that.
    pub fn find_updated_source(&self, path: &TreePath) -> Option<&Pair> {
        self.pairs.get(path).filter(|pair| {
            pair.record.earlier_bases.has_known_base()
                && FileSet::find(&pair.path).is_none_or(|set| set.holds_data(&pair.path))
        })
    }

    /// Records that `candidate` is a stale save of the `versions` of its `pair`.
    pub fn add_stale_save(
        &self,
        root_path: &Path,
        (pair, candidate): (&Pair, &Candidate),
        versions: Vec<VersionRef>,
        missing: MissingRecords,
    ) {
        let [old_parent, new_parent] =
            [&pair.path, &candidate.path].map(|path| root_path.join(split_path(path).0));
        // A directory that replaces a deleted one is younger than the records of that.
        let is_directory_renamed = || {
            fs::symlink_metadata(&old_parent).is_err_and(|error| is_absent(&error))
                && !split_path(&candidate.path).0.is_empty()
                && is_created_before(&new_parent, &candidate.stat, &pair.record.stat)
        };
        let is_rename_proven = match pair.path_match {
            None => true,
            Some(PathMatch::Suffix) => is_directory_renamed(),
            Some(PathMatch::Sibling) => false,
        };
        let save = RenamedSave {
            versions,
            missing,
            is_rename_proven,
        };
        self.stale_saves.lock().insert(pair.path.clone(), save);
    }

    pub fn take_stale_saves(&self) -> HashMap<TreePath, RenamedSave> {
        std::mem::take(&mut self.stale_saves.lock())
    }

    /// Returns the content and size of a truncated file with a similar path whose start `file`, which has `size` bytes, now has.
    pub fn find_rotated_source(
        &self,
        blocks: &dyn BlockSource,
        (path, file): (&TreePath, &File),
        size: u64,
    ) -> Option<(&ContentRef, u64)> {
        let index = self.truncated.partition_point(|source| source.path < *path);
        let mut neighbours = (self.truncated[index.saturating_sub(ROTATED_NEIGHBOUR_COUNT)..]
            .iter())
        .take(2 * ROTATED_NEIGHBOUR_COUNT)
        .filter(|source| source.path != *path && source.size <= size)
        .peekable();
        neighbours.peek()?;
        let hashes = sample_head(file, size)?;
        let source = neighbours.find(|source| {
            let source_hashes = source.get_window_hashes(blocks);
            source_hashes.intersection(&hashes).count() * 4 > source_hashes.len() * 3
        })?;
        Some((&source.content, source.size))
    }

    /// Returns the content and size of the delta base for `file`, which has `size` bytes: the missing file with its inode or
    /// its name, or else the one whose start is most like its own. A wrong result costs only a comparison.
    pub fn find_source(
        &self,
        blocks: &dyn BlockSource,
        (path, file): (&TreePath, &File),
        size: u64,
    ) -> Option<(&ContentRef, u64)> {
        if let Some(Pair {
            record,
            path_match: None | Some(PathMatch::Suffix),
            ..
        }) = self.pairs.get(path)
            && record.content.get_root().is_some()
            && record.stat.size.abs_diff(size) <= size / 2
        {
            return Some((&record.content, record.stat.size));
        }
        let index = self.by_size.partition_point(|source| source.size < size);
        let mut neighbours = (self.by_size[index.saturating_sub(NEIGHBOUR_COUNT)..].iter())
            .take(2 * NEIGHBOUR_COUNT)
            .filter(|source| source.size.abs_diff(size) <= size / 2)
            .peekable();
        neighbours.peek()?;
        let hashes = sample_head(file, size)?;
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

/// Returns the window hashes of the start of `file`, which has `size` bytes.
fn sample_head(file: &File, size: u64) -> Option<HashSet<u32>> {
    let mut head = vec![0; size.min(HEAD_BYTES) as usize];
    file.read_exact_at(&mut head, 0).ok()?;
    Some(sample_window_hashes(&head))
}

/// Returns, by path, the one of the `missing` files that each untracked one of `candidates` continues.
/// It leaves out those with unchanged metadata, which were only renamed.
fn pair_edited_files(
    root_path: &Path,
    missing: &[(TreePath, Record)],
    candidates: &[Candidate],
) -> HashMap<TreePath, Pair> {
    let by_inode: HashMap<_, _> = (missing.iter().enumerate())
        .map(|(index, (_, record))| (record.stat.inode, index))
        .collect();
    let (mut indexes, mut paired_indexes, mut new_paths) = (Vec::new(), HashSet::new(), Vec::new());
    for Candidate {
        path, stat, record, ..
    } in candidates
    {
        match by_inode
            .get(&stat.inode)
            .map(|index| (*index, &missing[*index].1.stat))
        {
            Some((index, old)) if old.to_portable() == stat.to_portable() => {
                _ = paired_indexes.insert(index)
            }
            _ if record.is_some() => {}
            Some((index, old)) if is_created_before(&root_path.join(&**path), stat, old) => {
                paired_indexes.insert(index);
                indexes.push((index, path, None));
            }
            _ => new_paths.push(path),
        }
    }
    let old_indexes =
        Vec::from_iter((0..missing.len()).filter(|index| !paired_indexes.contains(index)));
    let path_pairs = pair_paths(
        &Vec::from_iter(old_indexes.iter().map(|index| missing[*index].0.as_str())),
        &Vec::from_iter(new_paths.iter().map(|path| path.as_str())),
    );
    indexes.extend(
        (path_pairs.into_iter())
            .map(|(old, new, path_match)| (old_indexes[old], new_paths[new], Some(path_match))),
    );
    let pairs = indexes.into_iter().map(|(index, new_path, path_match)| {
        let (path, record) = missing[index].clone();
        (
            new_path.clone(),
            Pair {
                path,
                record,
                path_match,
            },
        )
    });
    pairs.collect()
}

impl Source {
    /// Returns `None` if the content of `record` is inline.
    fn new(path: &TreePath, record: &Record) -> Option<Self> {
        record.content.get_root().map(|_| Self {
            size: record.stat.size,
            path: path.clone(),
            content: record.content.clone(),
            window_hashes: OnceLock::new(),
        })
    }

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
