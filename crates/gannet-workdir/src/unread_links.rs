//! Hard links in `.gannet/unread/` to updates that no program has read yet.
//!
//! A save by rename frees the replaced inode, and with it the access time that
//! [`Workdir::was_never_read`] needs. A link keeps that inode until the save is committed.
//! A missing link is only a lack of proof. A link that cannot be read stays, and defers the commit of its file.
//! An empty marker replaces the link of an unread update that has no other name left, which frees its space
//! before the deletion or the save is committed. Nothing can read that update any more.

use std::{
    collections::HashSet,
    ffi::OsString,
    io,
    path::{Path, PathBuf},
};

use gannet_model::{FileSet, TreePath};
use gannet_platform::{
    LinkStat,
    vfs::{self as fs, Metadata},
};
use gannet_workdir_rules::{EarlierBases, UnknownBase};

use super::{
    Locked, Workdir,
    access_times::{has_unread_mark, is_unread_at},
    database::{convert_absence, has_database_header, is_database_size},
    filesystem::{Directory, DirectoryCache, FileStat, Node},
    plan::Task,
    record::Record,
    scanner::{Scan, Scanner},
    scope::Scope,
};
use crate::Result;

pub(super) const LINK_DIRECTORY_NAME: &str = "unread";
const MARKER_EXTENSION: &str = "deleted";
/// That of a link directory which another user created, and which only that user can empty.
const FOREIGN_EXTENSION: &str = "foreign";
/// Listing this many names costs about as much as the lookups and removals for one path.
const LISTED_NAMES_PER_PATH: usize = 16;
/// A listing reads hundreds of names at a time.
const MIN_LISTING_PATH_COUNT: usize = 64;

/// What the metadata of a working file shows about its link.
#[derive(Clone, Copy)]
pub(super) enum LinkState {
    /// It has no other name.
    Unlinked,
    Unread,
    Read,
}

impl LinkState {
    pub fn new(stat: &FileStat, links: LinkStat) -> Self {
        match links.link_count {
            0 | 1 => Self::Unlinked,
            _ if is_unread_at(stat, links.atime_ns) => Self::Unread,
            _ => Self::Read,
        }
    }
}

/// The link directory. It has at most one link for each tracked path, named by the hash of that path.
pub(super) struct UnreadLinks {
    directory: PathBuf,
}

impl UnreadLinks {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Makes `staged_link` the link of `path`, replacing that of an earlier update.
    pub fn insert(&self, path: &str, staged_link: &Path) -> io::Result<()> {
        let rename = || fs::rename(staged_link, self.get_link_path(path));
        rename().or_else(|_| self.create_directory().and_then(|()| rename()))
    }

    /// Returns the metadata of the link of `path`, if it refers to `inode`. It opens no descriptor of
    /// the file, since closing one would release this process's POSIX locks on it.
    pub fn read_metadata(&self, path: &str, inode: u64) -> io::Result<Option<Metadata>> {
        let Some(metadata) = read_entry_metadata(&self.get_link_path(path))? else {
            return Ok(None);
        };
        let node = convert_absence(
            Directory::open(&self.directory)
                .and_then(|directory| directory.get_node(&format_link_name(path))),
        )?;
        Ok(matches!(node, Some(Some(Node::File(stat))) if stat.inode == inode).then_some(metadata))
    }

    /// Returns whether `path` is known to have no link to `inode`.
    pub fn is_absent(&self, path: &str, inode: u64) -> bool {
        matches!(self.read_metadata(path, inode), Ok(None))
    }

    /// Returns whether the update that the record of `path` describes was deleted or replaced before anything read it.
    pub fn has_deletion_marker(&self, path: &str) -> io::Result<bool> {
        Ok(read_entry_metadata(&self.get_marker_path(path))?.is_some())
    }

    /// Returns whether the link or the marker of `path` proves that nothing read the file with the metadata `checked_out`.
    pub fn is_unread(&self, path: &str, checked_out: &FileStat) -> io::Result<bool> {
        match self.read_metadata(path, checked_out.inode)? {
            Some(metadata) => Ok(has_unread_mark(&metadata, checked_out)),
            None => self.has_deletion_marker(path),
        }
    }

    /// Returns the earlier bases of a file at `path` whose record was lost. A link to its `inode` shows that it had some.
    pub fn recover_earlier_bases(&self, path: &str, inode: u64) -> EarlierBases {
        match self.is_absent(path, inode) {
            true => EarlierBases::default(),
            false => EarlierBases::default().with_unknown_base(UnknownBase::OF_NO_REMOVED_FILE),
        }
    }

    /// Returns whether there may be a link or a marker.
    pub fn has_directory(&self) -> bool {
        fs::exists(&self.directory)
    }

    /// Creates the marker of `path`, and returns whether it did. The link of a missing file goes first if the
    /// disk is too full for the marker.
    fn create_marker(&self, path: &str, is_missing: bool) -> bool {
        let create_file = || fs::File::create(self.get_marker_path(path));
        match create_file() {
            Err(error) if is_missing && is_disk_full(&error) => {
                self.remove(path);
                create_file().is_ok()
            }
            result => result.is_ok(),
        }
    }

    /// Removes the links of `marked_paths` once their markers are durable, or keeps them if that fails.
    fn remove_marked_links(&self, marked_paths: &[TreePath]) {
        let sync_markers = || Directory::open(&self.directory)?.sync();
        if !marked_paths.is_empty() && sync_markers().is_ok() {
            marked_paths.iter().for_each(|path| self.remove(path));
        }
    }

    /// Gives the link of `old_path` to `new_path`, and returns whether there was one.
    pub fn rename(&self, old_path: &str, new_path: &str) -> bool {
        fs::rename(self.get_link_path(old_path), self.get_link_path(new_path)).is_ok()
    }

    pub fn remove(&self, path: &str) {
        let _ = fs::remove_file(self.get_link_path(path));
    }

    /// Removes the link of each path in `records`, unless its new record still describes the linked update.
    /// That of a database stays while the inode does: see [`Workdir::remove_database_link`].
    /// A marker stays while the new record has the metadata of the one that `get_old_record` returns.
    pub fn remove_superseded(
        &self,
        records: &[(TreePath, Option<Record>)],
        get_old_record: impl Fn(&str) -> Option<Record>,
    ) {
        if records.is_empty() || !self.has_directory() {
            return;
        }
        let names = self.list_names_for(records.len());
        let may_exist = |path: PathBuf| {
            (names.as_ref().zip(path.file_name())).is_none_or(|(names, name)| names.contains(name))
        };
        for (path, record) in records {
            let is_marker_current = |new: &Record| {
                self.has_deletion_marker(path).unwrap_or(true)
                    && get_old_record(path).is_some_and(|old| {
                        old.content.get_digest() == new.content.get_digest()
                            && [old.stat, old.stat.to_untrusted()].contains(&new.stat)
                    })
            };
            if may_exist(self.get_marker_path(path))
                && !record.as_ref().is_some_and(is_marker_current)
            {
                let _ = fs::remove_file(self.get_marker_path(path));
            }
            let is_current = |record: &Record| {
                (!record.earlier_bases.is_empty() || record.is_database())
                    && !self.is_absent(path, record.stat.inode)
            };
            if may_exist(self.get_link_path(path)) && !record.as_ref().is_some_and(is_current) {
                self.remove(path);
            }
        }
    }

    /// Returns the names of all links and markers, unless looking up those of `path_count` paths is cheaper.
    fn list_names_for(&self, path_count: usize) -> Option<HashSet<OsString>> {
        let max_count = path_count * LISTED_NAMES_PER_PATH;
        let entries =
            (path_count >= MIN_LISTING_PATH_COUNT).then(|| fs::read_dir(&self.directory))?;
        let names = (entries.ok()?.take(max_count)).map(|entry| Some(entry.ok()?.file_name()));
        (names.collect::<Option<HashSet<_>>>()).filter(|names| names.len() < max_count)
    }

    /// Creates the directory for the owner of `.gannet/`, also if root runs the command.
    fn create_directory(&self) -> io::Result<()> {
        if fs::is_dir(&self.directory) {
            return Ok(());
        }
        fs::create_private_directory(&self.directory)?;
        // Some file systems have no owners.
        let _ = fs::inherit_directory_owner(&self.directory);
        Ok(())
    }

    /// Lists the directory. One that an earlier release created for another user is renamed, so that later updates get links.
    fn read_directory(&self) -> io::Result<fs::ReadDir> {
        let foreign_path = self.directory.with_extension(FOREIGN_EXTENSION);
        let entries = fs::read_dir(&self.directory);
        if matches!(&entries, Err(error) if error.kind() == io::ErrorKind::PermissionDenied) {
            let _ = fs::rename(&self.directory, &foreign_path);
        }
        let _ = fs::remove_dir_all(foreign_path);
        entries
    }

    fn get_link_path(&self, path: &str) -> PathBuf {
        self.directory.join(format_link_name(path))
    }

    fn get_marker_path(&self, path: &str) -> PathBuf {
        self.get_link_path(path).with_extension(MARKER_EXTENSION)
    }
}

impl Workdir {
    /// Like [`UnreadLinks::is_unread`], and whether no other name, as after a rename, still has the bytes of that file.
    pub(super) fn is_last_unread_copy(
        &self,
        path: &str,
        checked_out: &FileStat,
    ) -> io::Result<bool> {
        let links = &self.state.unread_links;
        let Some(metadata) = links.read_metadata(path, checked_out.inode)? else {
            return links.has_deletion_marker(path);
        };
        // The mark keeps its distance to the modification time until a write.
        let has_other_copy = metadata.link_count > 1 && super::access_times::is_unread(&metadata);
        Ok(has_unread_mark(&metadata, checked_out) && !has_other_copy)
    }

    /// Links the staged file `slot` within the staging directory if its `record` needs a link, and
    /// returns whether it does. Only a full disk is an error, since some file systems have no hard links.
    pub(super) fn stage_unread_link(&self, slot: &str, record: &Record) -> io::Result<bool> {
        if !self.should_link(&record.earlier_bases) {
            return Ok(false);
        }
        let result = fs::hard_link(
            self.get_staging_path().join(slot),
            self.get_staged_link_path(slot),
        )
        .and_then(|()| self.state.unread_links.create_directory());
        match result {
            Err(error) if is_disk_full(&error) => Err(error),
            _ => Ok(true),
        }
    }

    /// Makes the staged link of `slot`, or else a new one, the link of `path`, whose file now has `record`.
    pub(super) fn install_unread_link(&self, path: &str, slot: &str, record: &Record) {
        let links = &self.state.unread_links;
        if links
            .insert(path, &self.get_staged_link_path(slot))
            .is_err()
        {
            self.link_unread_file(path, record.stat.inode, &record.earlier_bases);
        }
    }

    /// Like [`Self::install_unread_link`] after an interruption, if `slot` still has a staged link.
    pub(super) fn recover_unread_link(&self, path: &str, slot: &str, record: &Record) {
        if !matches!(fs::try_exists(self.get_staged_link_path(slot)), Ok(false)) {
            self.install_unread_link(path, slot, record);
        }
    }

    fn get_staged_link_path(&self, slot: &str) -> PathBuf {
        (self.get_staging_path().join(slot)).with_extension(LINK_DIRECTORY_NAME)
    }

    /// Links the working file `path`, which has `inode`, if an editor may have one of its `earlier_bases`.
    pub(super) fn link_unread_file(&self, path: &str, inode: u64, earlier_bases: &EarlierBases) {
        let links = &self.state.unread_links;
        if self.should_link(earlier_bases) && links.is_absent(path, inode) {
            links.remove(path);
            let _ = (links.create_directory())
                .and_then(|_| fs::hard_link(self.root_path.join(path), links.get_link_path(path)));
        }
    }

    /// Like [`Self::link_unread_file`] for a file that was renamed to `path`, if it is still unread.
    pub(super) fn link_renamed_file(&self, path: &str, inode: u64, earlier_bases: &EarlierBases) {
        let metadata = fs::symlink_metadata(self.root_path.join(path));
        if metadata.is_ok_and(|metadata| super::access_times::is_unread(&metadata)) {
            self.link_unread_file(path, inode, earlier_bases);
        }
    }

    /// Returns the files that `tasks` remove, and that provably nothing has read.
    /// It must precede their inspection, since SQLite's reads update the access time.
    pub(super) fn list_unread_removals(&self, tasks: &[Task]) -> HashSet<TreePath> {
        let links = &self.state.unread_links;
        let is_unread = |task: &&Task| {
            task.record
                .as_ref()
                .is_some_and(|record| match record.earlier_bases.is_empty() {
                    true => {
                        (fs::symlink_metadata(self.root_path.join(&*task.path)))
                            .is_ok_and(|metadata| has_unread_mark(&metadata, &record.stat))
                            && self.has_access_times().unwrap_or(false)
                            && !self.get_semantics().may_hide_reads
                    }
                    false => {
                        record.is_database()
                            && links.is_unread(&task.path, &record.stat).unwrap_or(true)
                    }
                })
        };
        (tasks.iter().filter(|task| task.entry.is_none()))
            .filter(is_unread)
            .map(|task| task.path.clone())
            .collect()
    }

    fn should_link(&self, earlier_bases: &EarlierBases) -> bool {
        self.get_semantics().reads_keep_access_times
            && !earlier_bases.is_empty()
            && self.has_access_times().unwrap_or(true)
    }

    /// Returns whether the link of `path` refers to the database that is there, and then removes the link unless
    /// that is open or has a side file. Unlinking changes its ctime, after which a side file could look foreign.
    fn remove_database_link(&self, directories: &mut DirectoryCache, path: &str) -> bool {
        let links = &self.state.unread_links;
        let Ok(file) = (directories.open_parent(path))
            .and_then(|(directory, _)| self.open_guarded(directory, path))
        else {
            return false;
        };
        let is_linked_database = has_database_header(&file)
            && file
                .read_stat()
                .is_ok_and(|stat| !links.is_absent(path, stat.inode));
        let mut remove_link = || {
            let is_absent =
                |suffix| matches!(directories.get_node(&[path, suffix].concat()), Ok(None));
            if gannet_platform::SQLITE_SIDE_FILE_SUFFIXES
                .into_iter()
                .all(is_absent)
            {
                links.remove(path);
            }
        };
        if is_linked_database
            && file
                .run_exclusively(&mut remove_link)
                .is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock)
        {
            remove_link();
        }
        is_linked_database
    }
}

impl Locked<'_> {
    /// Removes the links of the files that the complete `scan` found read, changed or missing, unless they still prove
    /// something. Its cost is independent of the number of unread files.
    pub(super) fn remove_unneeded_links(&self, scan: &mut Scan) -> Result<()> {
        let (workdir, links) = (self.workdir, &self.workdir.state.unread_links);
        let Ok(entries) = links.read_directory() else {
            return Ok(());
        };
        let changed = (scan.candidates.iter())
            .filter_map(|file| Some((&file.path, file.record.as_ref()?.stat)));
        let files = (scan
            .read_linked_files
            .iter()
            .map(|(path, stat)| (path, *stat)))
        .chain(changed)
        .chain(
            scan.missing
                .iter()
                .map(|(path, record)| (path, record.stat)),
        )
        .chain(scan.omitted.iter().map(|file| (&file.path, file.stat)));
        let (mut directories, mut unlinked_paths) =
            (DirectoryCache::new(&workdir.root), HashSet::new());
        let mut marked_paths = Vec::new();
        for (path, stat) in files {
            if workdir.remove_unneeded_link(&mut directories, (path, &stat), &mut marked_paths) {
                unlinked_paths.insert(path.clone());
            }
        }
        links.remove_marked_links(&marked_paths);
        // A link may be gone from a renamed part too, and a set is deferred if the ctime of a part changes after the scan.
        let missing_parts = (scan.missing.iter()).filter(|(path, record)| {
            !record.earlier_bases.is_empty() && FileSet::find(path).is_some()
        });
        let inodes = HashSet::<_>::from_iter(missing_parts.map(|(_, record)| record.stat.inode));
        let renamed = (scan.candidates.iter()).filter(|file| inodes.contains(&file.stat.inode));
        unlinked_paths.extend(renamed.map(|file| file.path.clone()));
        if !scan.has_unread_links {
            // Only an error or a lost state leaves a link without a record.
            let mut names: HashSet<_> = entries.flatten().map(|entry| entry.file_name()).collect();
            if !names.is_empty() {
                workdir.state.for_each_stat("", |path, _| {
                    let name = PathBuf::from(format_link_name(path));
                    names.remove(name.with_extension(MARKER_EXTENSION).as_os_str());
                    names.remove(name.as_os_str());
                })?;
            }
            for name in names {
                let _ = fs::remove_file(links.directory.join(name));
            }
            // This fails while a link remains. Without the directory, commits skip all of the above.
            let _ = fs::remove_dir(&links.directory);
        }
        if !unlinked_paths.is_empty() {
            // Unlinking changes a file's ctime, which the commit then records.
            let scope = Scope::from_paths(unlinked_paths.iter().map(TreePath::as_str));
            let mut changed = Scanner::new(workdir).scan(&scope)?.candidates;
            changed.retain(|file| unlinked_paths.contains(&file.path));
            changed.append(&mut scan.candidates);
            changed.sort_by(|left, right| left.path.cmp(&right.path));
            changed.dedup_by(|left, right| left.path == right.path);
            scan.candidates = changed;
        }
        Ok(())
    }
}

impl Workdir {
    /// Removes the link of `path`, whose record has `stat`, if its file was read. If that is unread and has no
    /// other name, `path` gets a marker and is added to `marked_paths`.
    /// Returns whether that may have changed the ctime of the file at `path`.
    fn remove_unneeded_link(
        &self,
        directories: &mut DirectoryCache,
        (path, stat): (&TreePath, &FileStat),
        marked_paths: &mut Vec<TreePath>,
    ) -> bool {
        let links = &self.state.unread_links;
        let metadata = match links.read_metadata(path, stat.inode) {
            Ok(Some(metadata)) => metadata,
            // A link to another inode, as in a copy of the working directory, proves nothing.
            Ok(None) => return fs::remove_file(links.get_link_path(path)).is_ok(),
            Err(_) => return false,
        };
        let node = directories.get_node(path);
        let is_in_place = matches!(node, Ok(Some(Node::File(found))) if found.inode == stat.inode);
        let has_other_name = metadata.link_count > 1;
        if has_unread_mark(&metadata, stat) {
            // A file that was moved keeps its link, since it may be read or return before its deletion is committed.
            if !has_other_name
                && node.is_ok()
                && !is_in_place
                && links.create_marker(path, matches!(node, Ok(None)))
            {
                marked_paths.push(path.clone());
            }
            return false;
        }
        // The link of a renamed database goes with its record, once the commit has paired its side files.
        let is_renamed = has_other_name && !is_in_place;
        if !(is_database_size(metadata.len())
            && (is_renamed || self.remove_database_link(directories, path)))
        {
            links.remove(path);
        }
        is_in_place
    }
}

/// Returns the metadata of the link or marker at `path`, if there is one.
fn read_entry_metadata(path: &Path) -> io::Result<Option<Metadata>> {
    match fs::symlink_metadata(path) {
        // Another user, such as root, created the directory, so no later attempt could succeed.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(None),
        result => convert_absence(result),
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

fn format_link_name(path: &str) -> String {
    blake3::hash(path.as_bytes()).to_hex().to_string()
}
