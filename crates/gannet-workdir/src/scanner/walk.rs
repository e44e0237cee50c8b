//! Lists the regular files of a working directory, in parallel and in path order.

use std::io;

use gannet_local::home::{HOME_LOCK_FILE_NAME, KEY_FILE_NAME, read_key_file};
use gannet_model::{STATE_DIRECTORY_NAME, TreePath};
use gannet_platform::LinkStat;
use gannet_store::StoreError;
use rayon::prelude::*;

use super::mounts::read_mount_id;
use crate::{
    SkipReason, SkippedPath, Workdir,
    filesystem::{Directory, FileStat, Node, is_absent},
    ignore::{
        IGNORE_FILE_NAME, IgnoreRules, LOCAL_IGNORE_FILE_NAME, Verdict, is_local_ignore_name,
        is_version_control_path,
    },
    scope::Scope,
    spellings::Spellings,
    unread_links::LinkState,
};

/// The fewest entries of one directory that are worth a task of their own.
const MIN_ENTRIES_PER_TASK: usize = 256;

/// A regular file that a walk found.
pub(crate) struct FoundFile {
    pub path: TreePath,
    pub stat: FileStat,
    /// An ignored file is committed only if it is already tracked.
    pub verdict: Verdict,
    pub link_state: LinkState,
}

/// The result of a walk.
#[derive(Default)]
pub(super) struct Listing {
    /// Runs of files, whose concatenation is in path order.
    pub files: Vec<Vec<FoundFile>>,
    /// Each with whether it is ignored, and therefore not worth reporting.
    pub skipped: Vec<(SkippedPath, bool)>,
    pub mount_points: Vec<MountPoint>,
    pub directories: Vec<FoundDirectory>,
    /// The directories whose local ignore file has received rules.
    pub retaining_directories: Vec<String>,
}

/// A directory below the root that a walk listed.
pub(super) struct FoundDirectory {
    pub path: TreePath,
    /// Whether it has no entry.
    pub is_empty: bool,
    pub verdict: Verdict,
}

/// A directory below the root at which a file system is mounted.
pub(super) struct MountPoint {
    pub path: TreePath,
    /// The id of the mount that was listed.
    pub id: Vec<u8>,
    /// Whether that file system is known to store the executable flag.
    pub has_modes: bool,
}

/// Lists the files of `scope`.
pub(super) fn walk(workdir: &Workdir, scope: &Scope) -> Result<Listing, StoreError> {
    let (is_name_folding, spellings) = (workdir.is_name_folding(), Spellings::load(workdir)?);
    let visit = Visit {
        workdir,
        scope,
        is_name_folding,
        spellings: spellings.as_ref(),
        path: "",
        rules: &IgnoreRules::new(is_name_folding),
        verdict: Verdict::Included,
        is_in_scope: scope.is_all(),
    };
    visit.list_directory(&workdir.root)
}

/// One directory of a walk.
#[derive(Clone, Copy)]
struct Visit<'a> {
    workdir: &'a Workdir,
    scope: &'a Scope,
    /// Whether a name may exist in another letter case than it is looked up in.
    is_name_folding: bool,
    spellings: Option<&'a Spellings>,
    path: &'a str,
    rules: &'a IgnoreRules,
    verdict: Verdict,
    /// Whether the whole directory is in the scope.
    is_in_scope: bool,
}

/// A directory entry with a valid name.
struct Entry {
    path: TreePath,
    node: io::Result<Option<Node>>,
    links: LinkStat,
}

impl Visit<'_> {
    fn list_directory(&self, directory: &Directory) -> Result<Listing, StoreError> {
        let prefix = match self.path {
            "" => String::new(),
            path => format!("{path}/"),
        };
        let mut listing = Listing::default();
        let mut entries = Vec::new();
        let (mut has_ignore_file, mut has_state_directory) = (false, false);
        let mut has_key_file = false;
        let listed = self.for_each_name(directory, &prefix, |name, is_directory| {
            has_key_file |= name == KEY_FILE_NAME.as_bytes();
            has_ignore_file |= name == IGNORE_FILE_NAME.as_bytes();
            if is_local_ignore_name(name) {
                has_ignore_file = true;
                return;
            }
            if name == STATE_DIRECTORY_NAME.as_bytes() {
                has_state_directory = true;
                return;
            }
            match TreePath::from_bytes([prefix.as_bytes(), name].concat())
                .map(|path| self.respell(path))
            {
                Ok(path) if !self.is_in_scope && !self.scope.intersects(&path) => {}
                Ok(path) if path.is_directory_marker() => {
                    listing.skip(
                        path.to_string(),
                        SkipReason::ReservedName,
                        self.verdict.is_ignored(),
                    );
                }
                Ok(path) if is_version_control_path(path.get_name()) => {
                    let is_ignored = self.classify_path(&path, true).is_ignored();
                    listing.skip(path.to_string(), SkipReason::VersionControl, is_ignored);
                }
                Ok(path) => entries.push(Entry {
                    path,
                    node: Ok(is_directory.then_some(Node::Directory)),
                    links: LinkStat::default(),
                }),
                Err(error) => {
                    let path = format!("{prefix}{}", String::from_utf8_lossy(name));
                    listing.skip(
                        path,
                        SkipReason::InvalidName(error.reason),
                        self.verdict.is_ignored(),
                    );
                }
            }
        });
        if let Err(error) = listed {
            return Ok(self.skip_directory(SkipReason::Unreadable(error.to_string())));
        }
        if self.workdir.home_path.as_deref() == Some(self.path)
            || has_key_file && is_device_home(directory)
        {
            return Ok(self.skip_directory(SkipReason::DeviceHome));
        }
        if has_state_directory && !self.path.is_empty() {
            return Ok(self.skip_directory(SkipReason::NestedWorkdir));
        }
        let rules = has_ignore_file.then(|| self.rules.enter_directory(directory, self.path));
        let rules = match rules.transpose() {
            Ok(rules) => rules,
            Err(error) => {
                let cause = format!("{prefix}{error}");
                return Ok(self.skip_directory(SkipReason::Unreadable(cause)));
            }
        };
        if (rules.as_ref()).is_some_and(|rules| rules.has_local_rules(self.path)) {
            listing.retaining_directories.push(self.path.to_owned());
        }
        entries
            .par_iter_mut()
            .with_min_len(MIN_ENTRIES_PER_TASK)
            .for_each(|entry| {
                if !entry.is_directory() {
                    let found = directory.get_node_and_links(&entry.path[prefix.len()..]);
                    entry.node = found.map(|found| {
                        found.map(|(node, links)| {
                            entry.links = links;
                            node
                        })
                    });
                }
            });
        // An entry that vanished since its listing counts as deleted, so it must not count as content.
        entries.retain(|entry| !matches!(entry.node, Ok(None)));
        if !self.path.is_empty() {
            listing.directories.push(FoundDirectory {
                path: TreePath::new_unchecked(self.path),
                is_empty: entries.is_empty() && matches!(directory.is_empty(), Ok(true)),
                verdict: self.verdict,
            });
        }
        entries.par_sort_unstable_by(|left, right| left.compare_order(right, prefix.len()));
        let visit = Visit {
            rules: rules.as_ref().unwrap_or(self.rules),
            ..*self
        };
        visit.add_entries(directory, entries, &mut listing)?;
        Ok(listing)
    }

    /// Calls `visit` with each name that matters to the scope, and with whether it is known to be a directory.
    /// Above the scope it looks names up, so that its cost is independent of the size of `directory`.
    fn for_each_name(
        &self,
        directory: &Directory,
        prefix: &str,
        mut visit: impl FnMut(&[u8], bool),
    ) -> io::Result<()> {
        if self.is_in_scope || self.is_name_folding {
            return directory.for_each_name(&mut visit);
        }
        let mut names = self.scope.list_child_names(prefix);
        names.extend([
            IGNORE_FILE_NAME,
            LOCAL_IGNORE_FILE_NAME,
            KEY_FILE_NAME,
            STATE_DIRECTORY_NAME,
        ]);
        for name in names {
            if !matches!(directory.get_node(name), Ok(None)) {
                visit(name.as_bytes(), false);
            }
        }
        Ok(())
    }

    /// Returns the tracked path that the file system lists as `path`.
    fn respell(&self, path: TreePath) -> TreePath {
        let tracked = self.spellings.and_then(|spellings| spellings.get(&path));
        tracked.map_or(path, TreePath::new_unchecked)
    }

    fn add_entries(
        &self,
        directory: &Directory,
        entries: Vec<Entry>,
        listing: &mut Listing,
    ) -> Result<(), StoreError> {
        let subdirectories: Vec<_> = entries
            .iter()
            .filter(|entry| entry.is_directory())
            .collect();
        let mut sublistings = subdirectories
            .par_iter()
            .map(|entry| self.list_subdirectory(directory, &entry.path))
            .collect::<Result<Vec<_>, _>>()?
            .into_iter();
        let mut files = Vec::with_capacity(entries.len() - sublistings.len());
        for Entry { path, node, links } in entries {
            let reason = match node {
                Ok(Some(Node::File(_))) if let Some(reason) = check_key_file(directory, &path) => {
                    reason
                }
                Ok(Some(Node::File(stat))) => {
                    if self.is_in_scope || self.scope.contains(&path) {
                        let verdict = self.classify_path(&path, false);
                        files.push(FoundFile {
                            path,
                            stat,
                            verdict,
                            link_state: LinkState::new(&stat, links),
                        });
                    }
                    continue;
                }
                Ok(Some(Node::Directory)) => {
                    let sublisting = sublistings.next().unwrap_or_default();
                    if !files.is_empty() {
                        listing.files.push(std::mem::take(&mut files));
                    }
                    listing.append(sublisting);
                    continue;
                }
                Ok(None) => continue,
                Ok(Some(Node::Symlink)) => SkipReason::Symlink,
                Ok(Some(Node::Special)) => SkipReason::SpecialFile,
                Err(error) => SkipReason::Unreadable(error.to_string()),
            };
            listing.skip(
                path.to_string(),
                reason,
                self.classify_path(&path, false).is_ignored(),
            );
        }
        listing.files.push(files);
        Ok(())
    }

    fn list_subdirectory(
        &self,
        parent: &Directory,
        path: &TreePath,
    ) -> Result<Listing, StoreError> {
        let visit = Visit {
            path,
            verdict: self.classify_path(path, true),
            is_in_scope: self.is_in_scope || self.scope.contains(path),
            ..*self
        };
        if visit.verdict == Verdict::Ignored && !self.workdir.state.has_records_below(path)? {
            return Ok(Listing::default());
        }
        let opened = parent.open_child(path.get_name());
        match opened.and_then(|directory| Ok((directory.is_mount_point()?, directory))) {
            Ok((false, directory)) => visit.list_directory(&directory),
            Ok((true, directory)) => {
                let has_modes = directory.has_native_modes();
                let is_name_folding = self.is_name_folding || !has_modes;
                let mut listing = Visit {
                    is_name_folding,
                    ..visit
                }
                .list_directory(&directory)?;
                let path = path.clone();
                listing.mount_points.push(MountPoint {
                    path,
                    id: read_mount_id(&directory),
                    has_modes,
                });
                Ok(listing)
            }
            Err(error) if is_absent(&error) => Ok(visit.skip_directory(SkipReason::BeingWritten)),
            Err(error) => Ok(visit.skip_directory(SkipReason::Unreadable(error.to_string()))),
        }
    }

    fn classify_path(&self, path: &str, is_directory: bool) -> Verdict {
        match self.verdict {
            Verdict::Ignored => Verdict::Ignored,
            verdict => verdict.max(self.rules.classify_path(path, is_directory)),
        }
    }

    fn skip_directory(&self, reason: SkipReason) -> Listing {
        let mut listing = Listing::default();
        listing.skip(self.path.to_owned(), reason, false);
        listing
    }
}

impl Listing {
    fn append(&mut self, other: Self) {
        self.files.extend(other.files);
        self.skipped.extend(other.skipped);
        self.mount_points.extend(other.mount_points);
        self.directories.extend(other.directories);
        (self.retaining_directories).extend(other.retaining_directories);
    }

    fn skip(&mut self, path: String, reason: SkipReason, is_ignored: bool) {
        self.skipped
            .push((SkippedPath { path, reason }, is_ignored));
    }
}

impl Entry {
    fn is_directory(&self) -> bool {
        matches!(self.node, Ok(Some(Node::Directory)))
    }

    /// Orders siblings as the paths below them sort: a directory's name is followed by `/`.
    fn compare_order(&self, other: &Self, prefix_length: usize) -> std::cmp::Ordering {
        let [left, right] = [self, other].map(|entry| &entry.path.as_bytes()[prefix_length..]);
        let length = left.len().min(right.len());
        let get_next_byte = |entry: &Self, name: &[u8]| {
            name.get(length)
                .copied()
                .or(entry.is_directory().then_some(b'/'))
        };
        left[..length]
            .cmp(&right[..length])
            .then_with(|| get_next_byte(self, left).cmp(&get_next_byte(other, right)))
    }
}

/// Returns why the file `path` in `directory` is skipped, if it is or may be a home's key file.
fn check_key_file(directory: &Directory, path: &TreePath) -> Option<SkipReason> {
    if !path.ends_with(".key") {
        return None;
    }
    match (directory.open_file(path.get_name())).and_then(|(file, _)| read_key_file(file)) {
        Ok(secret) => secret.map(|_| SkipReason::SecretKey),
        Err(error) => Some(SkipReason::Unreadable(error.to_string())),
    }
}

fn is_device_home(directory: &Directory) -> bool {
    check_key_file(directory, &TreePath::new_unchecked(KEY_FILE_NAME)).is_some()
        && !matches!(directory.get_node(HOME_LOCK_FILE_NAME), Ok(None))
}
