//! Random file operations by users, and a check of the outcome. The tests with real processes use it too.
//!
//! Every write has unique content, so the check needs no model of the merge rules: content is in the
//! final directory unless some user overwrote or deleted a file that showed it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// Few paths, some of which are directories of others, so that most edits collide.
const PATHS: [&str; 7] = ["a.txt", "b", "b/c", "d/e", "d/e/f", "d/g.bin", "h"];
/// Sets the first seed and the number of seeds of a longer run, as `FIRST,COUNT`.
const SEEDS_VARIABLE: &str = "GANNET_FILE_SEEDS";

/// What the users did, by the index of each write.
#[derive(Default)]
pub struct EditLog {
    written: BTreeMap<Vec<u8>, usize>,
    discarded: BTreeSet<usize>,
    /// The writes that may outlive their deletion. A rename is a new version, which a concurrent
    /// deletion of the old one does not reach.
    may_reappear: BTreeSet<usize>,
    /// The files that the next commit writes again, because a user removed or edited a conflict copy of them.
    rewritten_paths: BTreeSet<PathBuf>,
}

/// Returns the seeds that the environment asks for, or the first `default_count`.
pub fn list_seeds(default_count: usize) -> impl Iterator<Item = u64> {
    let seeds = std::env::var(SEEDS_VARIABLE).unwrap_or(format!("0,{default_count}"));
    let (first, count) = seeds.split_once(',').unwrap();
    (first.parse().unwrap()..).take(count.parse().unwrap())
}

impl EditLog {
    /// Creates, overwrites, deletes or renames one file below `root`.
    pub fn edit_randomly(&mut self, root: &Path, rng: &mut ChaCha8Rng) {
        let files: Vec<_> = self.identify_files(root).into_iter().collect();
        eprintln!("{} has {files:?}", root.display());
        match (rng.random_range(0..6), files.choose(rng)) {
            (0, Some((path, index))) => {
                self.discarded.insert(*index);
                self.note_changed_file(root, path);
                self.write_file(root, path, rng);
            }
            (1, Some((path, index))) => {
                eprintln!("  delete {path:?}");
                self.discarded.insert(*index);
                self.note_changed_file(root, path);
                fs::remove_file(root.join(path)).unwrap();
            }
            (2 | 3, Some((path, index))) => {
                let (target, temporary_path) = (
                    Path::new(PATHS.choose(rng).unwrap()),
                    root.with_extension("moving"),
                );
                eprintln!("  rename {path:?} to {target:?}");
                self.note_changed_file(root, path);
                fs::rename(root.join(path), &temporary_path).unwrap();
                self.clear_path(root, target, Some(*index));
                fs::rename(temporary_path, root.join(target)).unwrap();
                self.may_reappear.insert(*index);
            }
            _ => drop(self.write_random_path(root, rng)),
        }
    }

    /// Writes new content to some path below `root`, and returns that content.
    pub fn write_random_path(&mut self, root: &Path, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let path = Path::new(PATHS.choose(rng).unwrap());
        self.clear_path(root, path, None);
        self.write_file(root, path, rng)
    }

    /// Notes that an update of `root` crashed. Its recovery cannot tell a user's deletion from half
    /// of a rename that power loss left, and keeps the content.
    pub fn note_crashed_update(&mut self, root: &Path) {
        let shown = self.identify_files(root).into_values();
        self.may_reappear.extend(shown);
    }

    /// Notes a commit of `root`. What it writes again is a new version, which a concurrent deletion does not reach.
    pub fn note_commit(&mut self, root: &Path, is_complete: bool) {
        for path in self
            .rewritten_paths
            .iter()
            .filter(|path| path.starts_with(root))
        {
            self.may_reappear
                .extend(fs::read(path).map(|content| self.written[&content]));
        }
        self.rewritten_paths
            .retain(|path| !(is_complete && path.starts_with(root)));
    }

    fn note_changed_file(&mut self, root: &Path, path: &Path) {
        if let Some((stem, rest)) = path.to_str().unwrap().rsplit_once(".conflict-") {
            let extension = &rest[rest.find('.').unwrap_or(rest.len())..];
            self.rewritten_paths
                .insert(root.join([stem, extension].concat()));
            self.note_commit(root, false);
        }
    }

    /// Fails if `root`, after all devices have converged, lacks content or has content that was discarded.
    pub fn check_final_directory(&self, root: &Path) {
        let files = self.identify_files(root);
        assert_eq!(
            self.find_violations(files.values().copied().collect()),
            (vec![], vec![]),
            "lost and resurrected writes in {files:?}"
        );
    }

    fn write_file(&mut self, root: &Path, path: &Path, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let index = self.written.len();
        eprintln!("  write {index} to {path:?} in {}", root.display());
        let mut content = vec![0; [20, 20, 20, 5000, 5000, 300_000].choose(rng).unwrap() + index];
        rng.fill(&mut content[..]);
        fs::write(root.join(path), &content).unwrap();
        self.written.insert(content.clone(), index);
        content
    }

    /// Returns the write that each file below `root` shows, and fails if one shows none.
    fn identify_files(&self, root: &Path) -> BTreeMap<PathBuf, usize> {
        let mut files = BTreeMap::new();
        let mut directories = vec![root.to_owned()];
        while let Some(directory) = directories.pop() {
            for path in fs::read_dir(directory)
                .unwrap()
                .map(|entry| entry.unwrap().path())
            {
                if path.is_file() {
                    let index = self.written.get(&fs::read(&path).unwrap());
                    files.insert(
                        path.strip_prefix(root).unwrap().to_owned(),
                        *index.unwrap_or_else(|| panic!("{path:?} is partial")),
                    );
                } else if !path.ends_with(".gannet") {
                    directories.push(path);
                }
            }
        }
        files
    }

    /// Makes room for a file at `path` that is to show the write `kept_index`, or a new one.
    fn clear_path(&mut self, root: &Path, path: &Path, kept_index: Option<usize>) {
        for (other, index) in self.identify_files(root) {
            if other.starts_with(path) || path.starts_with(&other) {
                self.discarded
                    .extend(Some(index).filter(|_| Some(index) != kept_index));
                if other != path {
                    fs::remove_file(root.join(other)).unwrap();
                }
            }
        }
        let path = root.join(path);
        if path.is_dir() {
            fs::remove_dir_all(&path).unwrap();
        }
        fs::create_dir_all(path.parent().unwrap()).unwrap();
    }

    /// Returns the writes that `shown` wrongly lacks, and those that it wrongly has.
    fn find_violations(&self, shown: BTreeSet<usize>) -> (Vec<usize>, Vec<usize>) {
        let lost = (0..self.written.len())
            .filter(|index| !shown.contains(index) && !self.discarded.contains(index));
        let resurrected = shown
            .intersection(&self.discarded)
            .filter(|index| !self.may_reappear.contains(index));
        (lost.collect(), resurrected.copied().collect())
    }
}

#[test]
fn edit_log_reports_lost_and_resurrected_content() {
    let edit_log = EditLog {
        written: (0..3).map(|index| (vec![index as u8], index)).collect(),
        discarded: [1].into(),
        ..EditLog::default()
    };
    assert_eq!(edit_log.find_violations([1, 2].into()), (vec![0], vec![1]));
}
