//! The renames of [`crate::Directory`] on Unix, with their fallbacks for file systems that lack
//! `RENAME_NOREPLACE`, `RENAME_EXCHANGE` or hard links.

use std::{
    io::{self, Seek},
    time::{Duration, Instant},
};

use super::{DirectoryHandle, File};
use crate::{Node, format_displaced_name};

/// What a rename does to a file that has the target's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RenameMode {
    Replace,
    /// The rename fails with `AlreadyExists`.
    NoReplace,
    /// That file gets the source's name.
    Exchange,
}

/// The system calls from which this module builds its renames.
pub trait PosixDirectory: DirectoryHandle {
    /// Renames `name` to `target_name` in `target`, or returns false if the file system does not support `mode`.
    fn rename(
        &self,
        name: &str,
        target: &Self,
        target_name: &str,
        mode: RenameMode,
    ) -> io::Result<bool>;
    /// Gives the file `name` the further name `target_name` in `target`.
    fn link(&self, name: &str, target: &Self, target_name: &str) -> io::Result<()>;
    /// Waits for the renames that hold or await this directory's lock in the kernel. `name` is one of its files.
    fn wait_for_renames(&self, name: &str);
}

/// Implements [`DirectoryHandle::rename_new`].
pub fn rename_new<D: PosixDirectory>(
    source: &D,
    name: &str,
    target: &D,
    target_name: &str,
) -> io::Result<()> {
    if source.rename(name, target, target_name, RenameMode::NoReplace)? {
        return Ok(());
    }
    match source.link(name, target, target_name) {
        Ok(()) => {
            // The target exists, so a failure here must not be reported as if nothing had moved.
            let _ = source.remove_file(name);
            Ok(())
        }
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Err(error),
        Err(_) => rename_if_absent(source, name, target, target_name),
    }
}

/// Implements [`DirectoryHandle::rename_to_private`].
pub fn rename_to_private<D: PosixDirectory>(
    source: &D,
    name: &str,
    target: &D,
    target_name: &str,
) -> io::Result<()> {
    match source.rename(name, target, target_name, RenameMode::NoReplace)? {
        true => Ok(()),
        false => rename_if_absent(source, name, target, target_name),
    }
}

/// Implements [`DirectoryHandle::exchange`].
pub fn exchange<D: PosixDirectory>(
    source: &D,
    name: &str,
    target: &D,
    target_name: &str,
    is_modified: impl FnOnce(&File) -> bool,
) -> io::Result<()> {
    if source.rename(name, target, target_name, RenameMode::Exchange)? {
        return Ok(());
    }
    let probe_name = format!("{name}.probe");
    if source.link(name, source, &probe_name).is_err() {
        return replace_and_copy(source, name, target, target_name, is_modified);
    }
    source.remove_file(&probe_name)?;
    let displaced_name = format_displaced_name(name);
    rename_to_private(target, target_name, source, &displaced_name)?;
    let result = rename_new(source, name, target, target_name);
    // The result tells whether the target was replaced, so a failure here must not change it.
    let _ = match result {
        // `name` is still a link of the new file if its `unlink` has failed.
        Ok(()) => (source.rename(&displaced_name, source, name, RenameMode::Replace)).map(drop),
        Err(_) => rename_new(source, &displaced_name, target, target_name),
    };
    result
}

/// Implements [`exchange`] where every rename replaces its target. Moving the target away first
/// would lose more saves (`journal/platforms.md`). Fails with `AlreadyExists` if it detects one.
fn replace_and_copy<D: PosixDirectory>(
    source: &D,
    name: &str,
    target: &D,
    target_name: &str,
    is_modified: impl FnOnce(&File) -> bool,
) -> io::Result<()> {
    const MAX_UNMODIFIED_COPY_BYTES: u64 = 64 << 20;
    const WRITER_TIMEOUT: Duration = Duration::from_secs(5);
    let (replaced, stat) = target.open_file(target_name)?;
    // A save that starts during the last check is lost. These lookups fill the kernel's caches, so
    // that neither the check nor the rename's path resolution waits for a FUSE server.
    source.get_node(name)?;
    target.get_node(target_name)?;
    target.wait_for_renames(target_name);
    if !matches!(target.get_node(target_name)?, Some(Node::File(found)) if found.inode == stat.inode)
    {
        return Err(io::ErrorKind::AlreadyExists.into());
    }
    source.rename(name, target, target_name, RenameMode::Replace)?;
    // A program may have opened the file during the rename. The copy would miss its later writes.
    let deadline = Instant::now() + WRITER_TIMEOUT;
    while replaced.has_writer() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
    if stat.size <= MAX_UNMODIFIED_COPY_BYTES || is_modified(&replaced) {
        let copy_name = format!("{name}.replaced");
        // The target is replaced, so a failure here must not be reported as if nothing had moved.
        let _ = match write_copy(&replaced, source, &copy_name) {
            Ok(()) => rename_to_private(source, &copy_name, source, name),
            Err(_) => source.remove_file(&copy_name),
        };
    }
    Ok(())
}

/// Checks that `target_name` is absent, and renames `name` in a separate system call.
fn rename_if_absent<D: PosixDirectory>(
    source: &D,
    name: &str,
    target: &D,
    target_name: &str,
) -> io::Result<()> {
    match target.get_node(target_name)? {
        Some(_) => Err(io::ErrorKind::AlreadyExists.into()),
        None => (source.rename(name, target, target_name, RenameMode::Replace)).map(drop),
    }
}

/// Creates `name` in `directory` durably, with the content and the times of `file`.
fn write_copy(mut file: &File, directory: &impl DirectoryHandle, name: &str) -> io::Result<()> {
    let metadata = file.metadata()?;
    file.rewind()?;
    let copy = directory.create_file(name, false)?;
    file.copy_to(&copy, u64::MAX)?;
    // libfuse 2 ignores a request that has only one of the two.
    copy.set_times(metadata.accessed()?, Some(metadata.modified()?))?;
    copy.sync_all()
}
