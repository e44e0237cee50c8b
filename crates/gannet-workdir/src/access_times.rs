//! Proof that no program has read a file since it was checked out.
//!
//! A checkout sets the access time just below the modification time, so that even `relatime` updates
//! it at the first read. A file system without access times gives no proof.
//! [`super::unread_links`] preserves the access time across a save by rename.

use std::{
    io::{self, Read, Seek, Write},
    time::{Duration, SystemTime},
};

use gannet_platform::vfs::{File, Metadata, TemporaryFile};

use super::{
    Workdir,
    filesystem::{FileStat, split_path},
};

/// With whole seconds or clock ticks, a read and a later save could differ by exactly this.
const UNREAD_OFFSET: Duration = Duration::new(1, 700);

/// Marks `file`, which has its final modification time, as not read yet.
pub(super) fn mark_unread(file: &File) -> io::Result<()> {
    let access_time = file.metadata()?.modified()?.checked_sub(UNREAD_OFFSET);
    file.set_times(access_time.ok_or(io::ErrorKind::InvalidInput)?, None)
}

/// Like [`super::filesystem::set_mtime`] and then [`mark_unread`], unless the file system rounds the time.
pub(super) fn set_unread_mtime(file: &File, mtime_ns: i64) -> io::Result<()> {
    let mtime = super::filesystem::convert_to_time(mtime_ns);
    file.set_times(
        mtime.checked_sub(UNREAD_OFFSET).unwrap_or(mtime),
        Some(mtime),
    )
}

/// Returns whether the file has not been read or written since [`mark_unread`].
pub(super) fn is_unread(metadata: &Metadata) -> bool {
    let times = metadata.accessed().ok().zip(metadata.modified().ok());
    times.is_some_and(|(accessed, modified)| accessed.checked_add(UNREAD_OFFSET) == Some(modified))
}

/// Like [`is_unread`], for a file with `stat` and the access time `atime_ns`.
pub(super) fn is_unread_at(stat: &FileStat, atime_ns: i64) -> bool {
    atime_ns.checked_add(UNREAD_OFFSET.as_nanos() as i64) == Some(stat.mtime_ns)
}

/// Returns whether the access time shows no read after the last write. Even `relatime` records the first one.
pub(super) fn is_unread_since_write(metadata: &Metadata) -> bool {
    let times = metadata.accessed().ok().zip(metadata.modified().ok());
    times.is_some_and(|(accessed, modified)| accessed <= modified)
}

/// Returns whether `metadata` still has the access time that [`mark_unread`] set for the mtime of `checked_out`.
pub(super) fn has_unread_mark(metadata: &Metadata, checked_out: &FileStat) -> bool {
    has_mark(metadata, checked_out, UNREAD_OFFSET)
}

/// Replaces a mark of `file` at `offset` below the mtime of `checked_out`, and returns whether it is marked.
/// An interrupted call may have replaced the mark already.
pub(super) fn convert_unread_mark(
    file: &File,
    checked_out: &FileStat,
    offset: Duration,
) -> io::Result<bool> {
    let metadata = file.metadata()?;
    if !has_mark(&metadata, checked_out, offset) {
        return Ok(has_unread_mark(&metadata, checked_out));
    }
    let access_time = metadata.accessed()? + offset - UNREAD_OFFSET;
    file.set_times(access_time, None).map(|()| true)
}

fn has_mark(metadata: &Metadata, checked_out: &FileStat, offset: Duration) -> bool {
    let mtime = (metadata.accessed().ok()).and_then(|time| time.checked_add(offset));
    (mtime.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()))
        .is_some_and(|mtime| mtime.as_nanos() == checked_out.mtime_ns as u128)
}

impl Workdir {
    /// Returns whether it is certain that nothing has read the file that was checked out at `path` with
    /// the metadata `checked_out`. `file` is now at `path`: that file, perhaps written, or its replacement.
    pub(super) fn was_never_read(
        &self,
        path: &str,
        file: &File,
        checked_out: &FileStat,
    ) -> io::Result<bool> {
        let links = &self.state.unread_links;
        let is_unread = match file.read_stat()?.inode == checked_out.inode {
            // A new file may have the inode number of the deleted one.
            true => {
                has_unread_mark(&file.metadata()?, checked_out)
                    || links.has_deletion_marker(path)?
            }
            false => links.is_unread(path, checked_out)?,
        };
        Ok(is_unread && self.has_access_times()?)
    }

    /// Removes the mark from the file `path`, which a program has saved with its former times and may still have in a buffer.
    pub(super) fn mark_read(&self, path: &str) -> io::Result<()> {
        let directory = self.root.open_descendant(split_path(path).0)?;
        let file = self.open_guarded(&directory, path)?;
        let metadata = file.metadata()?;
        // On `noatime` an open database keeps its mark, and a new ctime could make its log look foreign.
        match is_unread(&metadata) && self.has_access_times()? {
            true => file.set_times(metadata.modified()?, None),
            false => Ok(()),
        }
    }

    /// A failed probe, as on a full disk, is repeated by the next call.
    pub(super) fn has_access_times(&self) -> io::Result<bool> {
        if let Some(result) = self.has_access_times.get() {
            return Ok(*result);
        }
        let result = self.probe_access_times()?;
        Ok(*self.has_access_times.get_or_init(|| result))
    }

    /// Returns whether reading updates access times, which a mount option such as `noatime` prevents.
    fn probe_access_times(&self) -> io::Result<bool> {
        let temporary = TemporaryFile::new_in(self.get_staging_path())?;
        let mut probe = temporary.as_file();
        probe.write_all(&[0])?;
        match mark_unread(probe) {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::Unsupported
                        | io::ErrorKind::PermissionDenied
                        | io::ErrorKind::InvalidInput
                ) =>
            {
                return Ok(false);
            }
            result => result?,
        }
        // A file system with coarse times, such as exFAT, cannot hold the mark.
        let is_marked = is_unread(&probe.metadata()?);
        probe.rewind()?;
        probe.read_exact(&mut [0])?;
        Ok(is_marked && !is_unread(&probe.metadata()?))
    }
}
