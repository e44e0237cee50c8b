//! Checks and prepares the location of a file that a checkout writes or removes.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io,
};

use gannet_model::{MAX_PATH_DEPTH, STATE_DIRECTORY_NAME, TreePath};
use gannet_platform::FlushRequest;

use super::{
    Workdir,
    database::{Database, ReplacedDatabase},
    durability::issue_stat,
    error::CheckoutError,
    file_use::LockFilter,
    filesystem::{
        Directory, DirectoryCache, FileStat, Node, is_absent, list_ancestors, split_path,
    },
    record::{Fingerprint, Record},
    scanner::{Scanner, has_separate_ctime},
    spellings::Spellings,
    state::{DirectoryState, StateUpdate},
};

/// A tracked file that was found unmodified, and that may therefore be replaced or removed.
#[derive(Clone, Copy, Debug)]
pub(super) struct CleanFile {
    pub fingerprint: Fingerprint,
    pub stat: FileStat,
}

/// A file that passed inspection, with more about it if it is a database.
pub(super) type OldFile = (CleanFile, Option<ReplacedDatabase>);

/// Opens and creates the directories of one checkout batch, and remembers those that it changed.
pub(super) struct Destinations<'a> {
    workdir: &'a Workdir,
    /// The last directory opened.
    current: Option<(String, Directory)>,
    /// On a file system that folds names, the exact names in each directory that was entered.
    listings: Option<HashMap<String, HashSet<String>>>,
    /// Loaded when a name first may have another spelling.
    spellings: Option<Spellings>,
    /// The directories that lost a file, or were created for one that may not arrive.
    prunable_directories: BTreeSet<String>,
    /// The directories above an entry that did arrive. If one is empty, the user has emptied it since.
    retained_directories: HashSet<String>,
    /// The directories that an error kept from being pruned.
    unremoved_directories: Vec<TreePath>,
    pub changed_directories: BTreeSet<String>,
    lock_filter: LockFilter,
}

/// Decides which files a checkout may replace or remove.
pub(super) struct Inspector<'a> {
    workdir: &'a Workdir,
    directories: DirectoryCache<'a>,
    clock_ns: i64,
    has_modes: bool,
    mount_paths: HashSet<String>,
    detached_directories: Vec<TreePath>,
    /// The inode and size of every record. It is loaded when a file first has another inode than its own record.
    recorded_files: Option<HashSet<(u64, u64)>>,
}

fn list_recorded_files(workdir: &Workdir) -> crate::Result<HashSet<(u64, u64)>> {
    let mut files = HashSet::new();
    (workdir.state).for_each_stat("", |_, stat| _ = files.insert((stat.inode, stat.size)))?;
    Ok(files)
}

impl<'a> Inspector<'a> {
    pub fn new(workdir: &'a Workdir, clock_ns: i64) -> crate::Result<Self> {
        Ok(Self {
            workdir,
            directories: DirectoryCache::new(&workdir.root),
            clock_ns,
            has_modes: workdir.has_modes(),
            mount_paths: (workdir.state.list_mount_points()?.keys())
                .map(TreePath::to_string)
                .collect(),
            detached_directories: Scanner::new(workdir).list_detached_directories()?,
            recorded_files: None,
        })
    }

    /// Returns the unmodified file at `path`, or `None` if no file is there.
    pub fn inspect_destination(
        &mut self,
        path: &TreePath,
        record: Option<&Record>,
    ) -> Result<Option<OldFile>, CheckoutError> {
        let mut detached = self.detached_directories.iter();
        if let Some(directory) = detached.find(|directory| path.is_within(directory)) {
            return Err(CheckoutError::Unmounted(directory.clone()));
        }
        let (directory, name) = match self.directories.open_parent(path) {
            Err(error) if is_absent(&error) => return Ok(None),
            result => result?,
        };
        let (stat, record) = match (directory.get_node(name)?, record) {
            (None | Some(Node::Directory), _) => return Ok(None),
            (Some(Node::Symlink | Node::Special), _) => return Err(CheckoutError::NotRegularFile),
            (Some(Node::File(_)), None) => return Err(CheckoutError::UntrackedFile),
            (Some(Node::File(stat)), Some(record)) => (stat, record),
        };
        // A tracked file that was moved over an equal one is uncommitted, and its former name is about to be deleted.
        if stat.inode != record.stat.inode {
            let files = match &mut self.recorded_files {
                Some(files) => files,
                files => files.insert(list_recorded_files(self.workdir).map_err(io::Error::other)?),
            };
            if files.contains(&(stat.inode, record.stat.size)) {
                return Err(CheckoutError::UncommittedEdit);
            }
        }
        let mut fingerprint = record.get_fingerprint();
        if !self.has_modes {
            fingerprint.executable = stat.executable;
        }
        if let Some(database) = Database::open(self.workdir, directory, path, stat.size)? {
            let mut record = record.clone();
            record.stat.executable = fingerprint.executable;
            let (file, database) = database.inspect(&record, self.clock_ns)?;
            return Ok(Some((file, Some(database))));
        }
        // FAT and exFAT have no ctime, so an edit that restores the mtime leaves the metadata as it was.
        let is_on_root_drive = || !list_ancestors(path).any(|path| self.mount_paths.contains(path));
        if stat == record.stat
            && (has_separate_ctime(&stat) || self.has_modes && is_on_root_drive())
        {
            return Ok(Some((CleanFile { fingerprint, stat }, None)));
        }
        if stat.size != record.stat.size {
            return Err(CheckoutError::UncommittedEdit);
        }
        let (file, _) = directory.open_file(name)?;
        let issued_stat = issue_stat(&file, stat, self.clock_ns)?;
        if Fingerprint::compute(&file, &stat)? != fingerprint {
            if stat == record.stat {
                // The next commit must read the file.
                let (mut update, stat) = (StateUpdate::default(), stat.to_untrusted());
                update.records.push((
                    path.clone(),
                    Some(Record {
                        stat,
                        ..record.clone()
                    }),
                ));
                self.workdir
                    .state
                    .apply(&update)
                    .map_err(io::Error::other)?;
            }
            return Err(CheckoutError::UncommittedEdit);
        }
        let stat = issued_stat;
        Ok(Some((CleanFile { fingerprint, stat }, None)))
    }
}

impl<'a> Destinations<'a> {
    pub fn new(workdir: &'a Workdir) -> Self {
        Self {
            workdir,
            current: None,
            listings: workdir.is_name_folding().then(HashMap::new),
            spellings: None,
            prunable_directories: BTreeSet::new(),
            retained_directories: HashSet::new(),
            unremoved_directories: Vec::new(),
            changed_directories: BTreeSet::new(),
            lock_filter: LockFilter::default(),
        }
    }

    /// Returns the directory that is to contain `path`, creating it if necessary, and the file's name.
    pub fn prepare_parent<'p>(
        &mut self,
        path: &'p str,
    ) -> Result<(&Directory, &'p str), CheckoutError> {
        (self.prepare_parent_and_filter(path)).map(|(directory, name, _)| (directory, name))
    }

    /// Like [`Self::prepare_parent`], with what the batch knows about lock files.
    pub fn prepare_parent_and_filter<'p>(
        &mut self,
        path: &'p str,
    ) -> Result<(&Directory, &'p str, &mut LockFilter), CheckoutError> {
        // FAT and NTFS drop these characters from the end of a name.
        if self.listings.is_some() && path.split('/').any(|name| name.ends_with(['.', ' '])) {
            return Err(CheckoutError::InvalidName);
        }
        let (parent, name) = split_path(path);
        let current = match self.current.take() {
            Some(current) if current.0 == parent => current,
            _ => {
                let directory = self.create_directories(parent)?;
                self.changed_directories.insert(parent.to_owned());
                (parent.to_owned(), directory)
            }
        };
        Ok((&self.current.insert(current).1, name, &mut self.lock_filter))
    }

    /// Has [`Self::finish`] remove the directories above `path` that are then empty and have no marker.
    pub fn prune_parents(&mut self, path: &str) {
        self.prune_directory(split_path(path).0);
    }

    /// Like [`Self::prune_parents`], from `directory` itself.
    pub fn prune_directory(&mut self, directory: &str) {
        self.prunable_directories.insert(directory.to_owned());
    }

    /// Exempts the directories above `path`, which is now checked out, from pruning.
    pub fn retain_parents(&mut self, path: &str) {
        for ancestor in list_ancestors(path).skip(1) {
            if self.retained_directories.contains(ancestor) {
                break;
            }
            self.retained_directories.insert(ancestor.to_owned());
        }
    }

    /// Creates the marked directory `path`, and returns whether it is checked out. That includes
    /// a directory that the user removed between its creation and the checks that follow it.
    pub fn create_marked_directory(&mut self, path: &str) -> bool {
        let is_checked_out = self.create_directories(path).is_ok()
            // A directory that awaits its creation is prunable only once it has been created.
            || self.prunable_directories.contains(path)
                && (self.workdir.root.open_descendant(path)).is_err_and(|error| is_absent(&error));
        if is_checked_out {
            self.retain_parents(path);
        }
        is_checked_out
    }

    /// Removes `directory` and those above it, while they are empty, have no marker and are not retained.
    fn remove_empty_directories(&mut self, directory: &str) -> crate::Result<()> {
        let workdir = self.workdir;
        // Windows does not remove a directory that is open.
        self.current = None;
        let mut directories = DirectoryCache::new(&workdir.root);
        for ancestor in list_ancestors(directory) {
            if self.retained_directories.contains(ancestor)
                || workdir.running_checkout.is_awaited(ancestor)
                || !matches!(
                    workdir.state.get_directory(ancestor)?,
                    None | Some(DirectoryState::PendingRemoval)
                )
            {
                break;
            }
            let removed = match directories.open_parent(ancestor) {
                Ok((parent, name)) => parent.remove_child(name),
                Err(error)
                    if is_absent(&error) || error.kind() == io::ErrorKind::PermissionDenied =>
                {
                    Err(error)
                }
                // The directory would stay, and be committed as the user's.
                Err(error) => {
                    return Err(workdir.describe_io("remove an empty directory in")(error));
                }
            };
            if let Err(error) = removed
                && error.kind() != io::ErrorKind::NotFound
            {
                if !is_absent(&error)
                    && !matches!(
                        error.kind(),
                        io::ErrorKind::DirectoryNotEmpty | io::ErrorKind::AlreadyExists
                    )
                {
                    self.unremoved_directories
                        .push(TreePath::new_unchecked(ancestor));
                }
                break;
            }
            self.changed_directories
                .insert(split_path(ancestor).0.to_owned());
        }
        Ok(())
    }

    /// Removes the prunable directories that are empty, and makes all changes durable. It adds a row to `update`
    /// for each one that it cannot remove, which a commit would otherwise record as the user's.
    /// The entries of `staging` become durable too.
    pub fn finish(
        mut self,
        update: &mut StateUpdate,
        staging: Option<&Directory>,
    ) -> crate::Result<()> {
        for directory in std::mem::take(&mut self.prunable_directories).iter().rev() {
            self.remove_empty_directories(directory)?;
        }
        let rows = (self.unremoved_directories.drain(..))
            .map(|path| (path, Some(DirectoryState::PendingRemoval)));
        update.directories.extend(rows);
        let (changed, root) = (&self.changed_directories, &self.workdir.root);
        let flush = FlushRequest::new(
            root.as_handle(),
            changed.len() + usize::from(staging.is_some()),
        )
        .wait();
        let sync_directory =
            |path: &Option<&String>| match path.map(|path| root.open_descendant(path)) {
                Some(Err(error)) if is_absent(&error) => Ok(()),
                Some(directory) => flush.sync_directory(directory?.as_handle()),
                None => staging.map_or(Ok(()), |staging| flush.sync_directory(staging.as_handle())),
            };
        let paths = Vec::from_iter(changed.iter().map(Some).chain([None]));
        let results = flush.sync_chunks(&paths, |paths| paths.iter().try_for_each(sync_directory));
        let synced = io::Result::<()>::from_iter(results).and_then(|()| flush.finish());
        synced.map_err(self.workdir.describe_io("sync the directories of"))
    }

    fn load_spellings(&mut self) -> io::Result<()> {
        if self.spellings.is_none() {
            self.spellings = Spellings::load(self.workdir).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Returns whether scans will see the directory `path`, which is listed in this spelling, in it too.
    fn claim_listed_spelling(&mut self, path: &str) -> io::Result<bool> {
        if self.workdir.is_case_preserving() && path.is_ascii() {
            return Ok(true);
        }
        self.load_spellings()?;
        Ok((self.spellings.as_mut()).is_none_or(|spellings| spellings.claim(path)))
    }

    /// Returns whether scans will see the directory `path` in this spelling, although it is listed in another.
    fn claim_spelling(&mut self, path: &str) -> io::Result<bool> {
        self.load_spellings()?;
        let (parent, name) = split_path(path);
        let names = self
            .listings
            .as_ref()
            .and_then(|listings| listings.get(parent));
        Ok(
            (self.spellings.as_mut().zip(names)).is_some_and(|(spellings, names)| {
                spellings.may_be_listed(name, names) && spellings.claim(path)
            }),
        )
    }

    /// Opens the directory at `path`, and creates it and those above it if necessary.
    pub fn create_directories(&mut self, path: &str) -> Result<Directory, CheckoutError> {
        if self.workdir.home_path.as_deref() == Some("") {
            return Err(CheckoutError::ForeignDirectory(".".into()));
        }
        let mut directory = self.workdir.root.open_descendant("")?;
        let ancestors: Vec<_> = list_ancestors(path).collect();
        for &ancestor in ancestors.iter().rev() {
            let (parent, name) = split_path(ancestor);
            let child = match directory.open_child(name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    directory.create_child(name)?;
                    self.prune_directory(ancestor);
                    self.changed_directories.insert(parent.to_owned());
                    directory.open_child(name)?
                }
                Err(error) if is_absent(&error) => {
                    return Err(CheckoutError::ParentIsNotDirectory(ancestor.into()));
                }
                result => result?,
            };
            if let Some(listings) = &mut self.listings {
                let names = listings.entry(parent.to_owned()).or_default();
                if !names.contains(name) {
                    *names = directory.list_names()?.into_iter().collect();
                }
                // A file placed under another spelling would be scanned as a deletion and a new file.
                let is_claimed = match names.contains(name) {
                    true => self.claim_listed_spelling(ancestor)?,
                    false => self.claim_spelling(ancestor)?,
                };
                if !is_claimed {
                    return Err(CheckoutError::ParentNameCollision(ancestor.into()));
                }
            }
            if self.workdir.home_path.as_deref() == Some(ancestor)
                || child.get_node(STATE_DIRECTORY_NAME)?.is_some()
            {
                return Err(CheckoutError::ForeignDirectory(ancestor.into()));
            }
            directory = child;
        }
        Ok(directory)
    }
}

/// Removes the directory `name` if it contains nothing but empty directories.
pub(super) fn remove_empty_tree(parent: &Directory, name: &str, depth: usize) -> io::Result<()> {
    if depth < MAX_PATH_DEPTH {
        let directory = parent.open_child(name)?;
        for child in directory.list_names()? {
            remove_empty_tree(&directory, &child, depth + 1)?;
        }
    }
    parent.remove_child(name)
}
