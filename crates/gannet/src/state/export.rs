//! Writes the files of a state into a new directory, which appears whole or not at all.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use aws_lc_rs::digest::{Context, Digest, SHA256};
use data_encoding::HEXLOWER;
use gannet_platform::{Directory, FlushRequest};
use rayon::prelude::*;

use super::StateError;
use crate::{
    Error, FileEntry, Repository, Result, Tree,
    network::EventCallback,
    workdir::{Workdir, resolve_directory},
};

const MANIFEST_NAME: &str = "SHA256SUMS";
/// The most files that one thread writes with one open directory.
const MAX_GROUP_LENGTH: usize = 16;

/// How an export or a tag fetches the content that this device lacks.
#[derive(Clone, Copy)]
pub struct ExportOptions<'a> {
    /// The longest time on the network.
    pub timeout: Option<Duration>,
    /// Receives the progress of the transfer.
    pub on_event: EventCallback<'a>,
}

impl Default for ExportOptions<'_> {
    fn default() -> Self {
        Self {
            timeout: None,
            on_event: &|_| {},
        }
    }
}

/// The result of [`Repository::export_state`].
#[derive(Clone, Debug, Default)]
pub struct ExportReport {
    /// The number of files, without the manifest.
    pub file_count: usize,
    /// Their total size in bytes.
    pub byte_count: u64,
    /// The number of those that are conflict copies.
    pub conflict_count: usize,
    /// `SHA256SUMS`, with a numeric extension if the state has a file of that name.
    pub manifest_name: String,
}

/// The directory beside the target in which an export is written. A later export reuses that of a killed one.
struct Staging {
    path: PathBuf,
    lock: Option<File>,
}

/// Hashes what it writes.
struct HashingWriter<'a>(&'a File, Context);

impl Repository {
    /// Writes the files of the [state](Self::find_state) `name` and their SHA-256 digests into `target`, which must be
    /// absent or empty. It fetches what it lacks, and changes no working directory.
    pub fn export_state(
        &self,
        name: &str,
        target: &Path,
        options: &ExportOptions,
    ) -> Result<ExportReport> {
        let target = resolve_directory(
            &std::path::absolute(target).map_err(Error::from_io("resolve", target))?,
        );
        self.check_target(&target)?;
        let mut staging = Staging::create(&target)?;
        let tree = self.load_with_content(|| self.find_state(name, None), |_| true, options)?;
        if tree.count_pending_operations() > 0 && self.find_tag(name)?.is_none() {
            return Err(StateError::Unreadable.into());
        }
        let root_path = staging.path.join("files");
        let report = self.write_tree(tree, &root_path)?;
        // Windows does not rename over an empty directory.
        let _ = fs::remove_dir(&target);
        fs::rename(&root_path, &target).map_err(Error::from_io("create", &target))?;
        staging.remove();
        let parent = target.parent().unwrap_or(&target);
        (Directory::open(parent).and_then(|parent| parent.sync()))
            .map_err(Error::from_io("flush", parent))?;
        Ok(report)
    }

    fn check_target(&self, target: &Path) -> Result<()> {
        let configs = self.get_device().get_registry().load()?;
        let mut roots = (configs.values()).filter_map(|config| config.working_directory.as_ref());
        // The marker also shows the working directories of other homes.
        let has_marker = |root| matches!(Workdir::read_marker(root), Ok(Some(_)));
        let is_mount_point = || Directory::open(target)?.is_mount_point();
        let reason = match fs::read_dir(target).map(|mut entries| entries.next()) {
            _ if roots.any(|root| target.starts_with(root))
                || target.ancestors().any(has_marker) =>
            {
                "it is in a working directory, whose next commit would add the export"
            }
            Ok(Some(_)) => "it is not empty",
            Ok(None) if is_mount_point().unwrap_or(false) => {
                "it is a mount point, which no rename can replace; name a new directory inside it"
            }
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => "it is no directory",
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(Error::from_io("list", target)(error));
            }
            _ => return Ok(()),
        };
        let path = target.to_owned();
        Err(StateError::InvalidTarget { path, reason }.into())
    }

    /// Creates `root_path` with the files of `tree` and their manifest, and flushes it.
    fn write_tree(&self, tree: Tree, root_path: &Path) -> Result<ExportReport> {
        let (entries, marked) = (tree.list_files(None)?, tree.list_marked_directories(None)?);
        drop(tree);
        let root = (fs::create_dir(root_path).and_then(|()| Directory::open(root_path)))
            .map_err(Error::from_io("create", root_path))?;
        let groups = (entries
            .chunk_by(|left, right| left.path.get_parent() == right.path.get_parent()))
        .flat_map(|group| group.chunks(MAX_GROUP_LENGTH));
        let groups = Vec::from_iter(groups);
        let digests = (groups.par_iter())
            .map(|group| self.write_group(&root, group))
            .collect::<Result<Vec<_>>>()?;
        for path in &marked {
            create_directories(&root, path)
                .map_err(Error::from_io("export", Path::new(path.as_str())))?;
        }
        let lines = entries.iter().zip(digests.iter().flatten());
        let manifest_name = write_manifest(&root, lines)
            .and_then(|name| flush_tree(&root, root_path, entries.len()).map(|()| name))
            .map_err(Error::from_io("write", root_path))?;
        Ok(ExportReport {
            file_count: entries.len(),
            byte_count: entries.iter().map(|entry| entry.size).sum(),
            conflict_count: entries.iter().filter(|entry| entry.is_conflict()).count(),
            manifest_name,
        })
    }

    /// Writes `entries`, which are in one directory, and returns their digests.
    fn write_group(&self, root: &Directory, entries: &[FileEntry]) -> Result<Vec<Digest>> {
        let describe_error = |entry: &FileEntry| {
            let path = PathBuf::from(entry.path.as_str());
            move |error| Error::from_io("export", &path)(error)
        };
        let parent = (entries[0].path.get_parent())
            .map_or(Ok(None), |path| create_directories(root, &path))
            .map_err(describe_error(&entries[0]))?;
        let mut digests = Vec::new();
        for entry in entries {
            let file = (parent.as_ref().unwrap_or(root))
                .create_file(entry.path.get_name(), entry.executable)
                .map_err(describe_error(entry))?;
            let mut writer = HashingWriter(&file, Context::new(&SHA256));
            self.write_content(entry, &mut writer)?;
            let age = Duration::from_nanos(entry.mtime_ns.max(0).unsigned_abs());
            (file.set_modified(SystemTime::UNIX_EPOCH + age)).map_err(describe_error(entry))?;
            digests.push(writer.1.finish());
        }
        Ok(digests)
    }
}

impl Staging {
    fn create(target: &Path) -> Result<Self> {
        let name = target.file_name().unwrap_or_default().as_encoded_bytes();
        let path = target.with_file_name(format!(
            ".gannet-export-{:.12}",
            blake3::hash(name).to_hex().as_str()
        ));
        let lock = (fs::create_dir_all(&path).and_then(|()| File::create(path.join("lock"))))
            .map_err(Error::from_io("create", &path))?;
        // A file system without locks cannot exclude a second export.
        if let Err(fs::TryLockError::WouldBlock) = lock.try_lock() {
            let (path, reason) = (target.to_owned(), "another export is writing it");
            return Err(StateError::InvalidTarget { path, reason }.into());
        }
        // `write_tree` fails if it remains.
        let _ = fs::remove_dir_all(path.join("files"));
        Ok(Self {
            path,
            lock: Some(lock),
        })
    }

    fn remove(&mut self) {
        if let Some(lock) = self.lock.take() {
            let _ = fs::remove_dir_all(self.path.join("files"));
            drop(lock);
            let _ =
                fs::remove_file(self.path.join("lock")).and_then(|()| fs::remove_dir(&self.path));
        }
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        self.remove();
    }
}

impl Write for HashingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.0.write(bytes)?;
        self.1.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Creates each missing directory of `path` below `root`, and returns the last.
fn create_directories(root: &Directory, path: &str) -> io::Result<Option<Directory>> {
    path.split('/')
        .try_fold(None, |parent: Option<Directory>, name| {
            let parent = parent.as_ref().unwrap_or(root);
            parent.create_child(name)?;
            parent.open_child(name).map(Some)
        })
}

/// Writes the file that `sha256sum --check` reads, and returns its name.
fn write_manifest<'a>(
    root: &Directory,
    lines: impl Iterator<Item = (&'a FileEntry, &'a Digest)>,
) -> io::Result<String> {
    let mut name = MANIFEST_NAME.to_owned();
    for number in 1.. {
        if root.get_node(&name)?.is_none() {
            break;
        }
        name = format!("{MANIFEST_NAME}.{number}");
    }
    let mut output = BufWriter::new(root.create_file(&name, false)?);
    for (entry, digest) in lines {
        let path = (entry.path.replace('\\', r"\\").replace('\n', r"\n")).replace('\r', r"\r");
        let marker = if path.len() > entry.path.len() {
            "\\"
        } else {
            ""
        };
        // `sha256sum` takes the name `-` for its input.
        let prefix = if path == "-" { "./" } else { "" };
        writeln!(
            output,
            "{marker}{}  {prefix}{path}",
            HEXLOWER.encode(digest.as_ref())
        )?;
    }
    output.flush().map(|()| name)
}

/// Makes everything below `root_path` durable. `root` was opened before any of it was written.
fn flush_tree(root: &Directory, root_path: &Path, file_count: usize) -> io::Result<()> {
    let flush = FlushRequest::new(root, file_count + 2).wait();
    let mut pending = Vec::from_iter((!flush.cover_directory(root)).then(|| root_path.to_owned()));
    while let Some(path) = pending.pop() {
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            match entry.file_type()?.is_dir() {
                true => pending.push(entry.path()),
                false => flush.sync_read_only_file(&File::open(entry.path())?)?,
            }
        }
        flush.sync_directory(&Directory::open(&path)?)?;
    }
    flush.finish()
}
