//! Decides whether a new version would give the members a secret of Gannet.

use std::{
    collections::BTreeSet,
    io::{self, Cursor, Read, Seek, Write},
    ops::Range,
    path::PathBuf,
};

use gannet_content::{Digest, MAX_UNCHUNKED_BYTES, compute_digest};
use gannet_core::{MemberState, PeerKey};
use gannet_local::{LocalRepository, get_unix_time_s};
use gannet_model::{
    STATE_DIRECTORY_NAME,
    secret_text::{EmbeddedSecret, SecretCollector, is_utf16},
};
use gannet_platform::vfs::{self as fs, File, TemporaryFile};
use gannet_workdir_rules::{
    WINDOW_OVERLAP_BYTES, read_slice_range, visit_archive_members, visit_page_joints, visit_windows,
};

use super::compute_prefix_digest;
use crate::{
    ChangeKind, Result, Scope, SkipReason, SkippedPath, UncommittedChange, UncommittedChanges,
    Workdir,
    database::{Database, Snapshot},
    filesystem::DirectoryCache,
};

/// What is decompressed of an archive of any size. It bounds the work for a decompression bomb.
const MIN_DECOMPRESSED_BYTES: u64 = 256 << 20;
/// What is decompressed of a larger archive, as a multiple of its size.
const MAX_COMPRESSION_RATIO: u64 = 100;
/// The offset and the signature of each binary format that stores text unchanged: tar, SQLite and PDF.
const TEXT_CONTAINERS: [(usize, &[u8]); 3] =
    [(257, b"ustar"), (0, b"SQLite format 3\0"), (0, b"%PDF-")];
/// The start of a file that has those signatures. Without a zero byte in it, the file is searched as text.
const HEAD_BYTES: u64 = 8192;
/// The directory, in the state directory, with the [`Refusal`] of each refused path. It is a cache.
const REFUSALS_DIRECTORY_NAME: &str = "refusals";

/// The live secret that a search found in the content with `digest`.
#[derive(serde::Serialize, serde::Deserialize)]
struct Refusal {
    digest: Digest,
    /// The public key of the link and whether its checksum is valid, or `None` for a secret key.
    link: Option<([u8; 32], bool)>,
}

impl Workdir {
    /// Moves each file of `uncommitted` that a commit skipped for a secret, and would skip again, to its skipped paths.
    pub fn separate_secret_files(&self, uncommitted: &mut UncommittedChanges) -> Result<()> {
        let paths = self.state.list_secret_paths()?;
        let refused = uncommitted.changes.extract_if(.., |change| {
            change.kind != ChangeKind::Deleted
                && paths.contains(change.path.as_str())
                // After an error it stays an uncommitted change, and the next commit reports the cause.
                && matches!(self.search_change(change), Ok(Ok(true)))
        });
        uncommitted
            .skipped
            .extend(refused.map(|change| SkippedPath {
                path: change.path.to_string(),
                reason: SkipReason::EmbeddedSecret,
            }));
        (uncommitted.skipped).sort_by(|left, right| left.path.cmp(&right.path));
        Ok(())
    }

    /// Remembers which of `skipped`, the result of a commit of `scope`, have a secret.
    pub(crate) fn store_secret_paths(
        &self,
        scope: Option<&Scope>,
        skipped: &[SkippedPath],
    ) -> Result<()> {
        let stored = self.state.list_secret_paths()?;
        let unexamined =
            (stored.iter()).filter(|path| scope.is_some_and(|scope| !scope.contains(path)));
        let refused = (skipped.iter())
            .filter(|skipped| skipped.reason == SkipReason::EmbeddedSecret)
            .map(|skipped| &skipped.path);
        let paths = BTreeSet::from_iter(unexamined.chain(refused).cloned());
        for path in stored.difference(&paths) {
            // One that remains applies only to its digest.
            let _ = fs::remove_file(self.get_refusal_path(path));
        }
        if paths != stored {
            self.state.write_secret_paths(&paths)?;
        }
        Ok(())
    }

    fn search_change(&self, change: &UncommittedChange) -> io::Result<Result<bool>> {
        let search = |mut file: &File, size: u64| {
            if size > MAX_UNCHUNKED_BYTES as u64 {
                let digest = compute_prefix_digest(file, size)?;
                return self.search_file(&change.path, file, 0..size, &digest);
            }
            let mut content = Vec::new();
            file.rewind()?;
            file.take(size).read_to_end(&mut content)?;
            self.search_content(&change.path, &content, &compute_digest(&content))
        };
        let mut directories = DirectoryCache::new(&self.root);
        let (directory, _) = directories.open_parent(&change.path)?;
        match Database::open(self, directory, &change.path, change.size)? {
            Some(database) => database
                .read_snapshot(i64::MAX, |Snapshot { file, stat }| search(file, stat.size))?,
            None => search(&*self.open_guarded(directory, &change.path)?, change.size),
        }
    }

    /// Returns whether `content`, which is that of `path` and has `digest`, or a member if it is an archive, has a live secret.
    /// The outer error is that of reading it.
    pub(super) fn search_content(
        &self,
        path: &str,
        content: &[u8],
        digest: &Digest,
    ) -> io::Result<Result<bool>> {
        let collect = |collector: &mut SecretCollector| {
            search_bytes(collector, content);
            search_members(collector, Cursor::new(content), content.len() as u64)
        };
        self.search_with_cache(path, digest, collect, || true)
    }

    /// Like [`Self::search_content`] for `file`, which has `size` bytes, of which the first `prefix_bytes` are a version in the
    /// history. Binary content is searched only in [`TEXT_CONTAINERS`].
    pub(super) fn search_file(
        &self,
        path: &str,
        file: &File,
        Range {
            start: prefix_bytes,
            end: size,
        }: Range<u64>,
        digest: &Digest,
    ) -> io::Result<Result<bool>> {
        let collect =
            |collector: &mut SecretCollector| search_range(collector, file, prefix_bytes, size);
        let has_digest = || compute_prefix_digest(file, size).is_ok_and(|actual| actual == *digest);
        self.search_with_cache(path, digest, collect, has_digest)
    }

    /// Calls `collect` unless the refusal of `path` is for `digest` and its secret is still live.
    /// `has_digest` returns whether the content is unchanged after the search.
    fn search_with_cache(
        &self,
        path: &str,
        digest: &Digest,
        collect: impl FnOnce(&mut SecretCollector) -> io::Result<()>,
        has_digest: impl FnOnce() -> bool,
    ) -> io::Result<Result<bool>> {
        match find_live_secret(&self.repository, self.read_refusal(path, digest)) {
            Ok(None) => {}
            result => return Ok(result.map(|_| true)),
        }
        let mut collector = SecretCollector::default();
        collect(&mut collector)?;
        let result = find_live_secret(&self.repository, collector.into_secrets());
        if let Ok(Some(secret)) = &result
            && has_digest()
        {
            // Without it, the content is searched again.
            let _ = self.write_refusal(path, digest, secret);
        }
        Ok(result.map(|secret| secret.is_some()))
    }

    /// Returns the secret for which `path` was refused with `digest`. An unreadable refusal counts as none.
    fn read_refusal(&self, path: &str, digest: &Digest) -> Option<EmbeddedSecret> {
        let bytes = fs::read(self.get_refusal_path(path)).ok()?;
        let refusal: Refusal = serde_json::from_slice(&bytes).ok()?;
        (refusal.digest == *digest).then_some(match refusal.link {
            Some((key, has_valid_checksum)) => EmbeddedSecret::Link {
                key: PeerKey(key),
                has_valid_checksum,
            },
            None => EmbeddedSecret::Key,
        })
    }

    fn write_refusal(
        &self,
        path: &str,
        digest: &Digest,
        secret: &EmbeddedSecret,
    ) -> io::Result<()> {
        let link = match secret {
            EmbeddedSecret::Link {
                key,
                has_valid_checksum,
            } => Some((key.0, *has_valid_checksum)),
            EmbeddedSecret::Key => None,
        };
        // Unlike `create_dir_all`, it cannot recreate the state directory of an unmounted volume.
        let _ = fs::create_dir(self.get_refusals_directory());
        // The rename keeps a concurrent status from mixing two refusals.
        let file = TemporaryFile::new_in(self.get_refusals_directory())?;
        file.as_file().write_all(&serde_json::to_vec(&Refusal {
            digest: *digest,
            link,
        })?)?;
        file.persist(self.get_refusal_path(path))?;
        Ok(())
    }

    fn get_refusals_directory(&self) -> PathBuf {
        (self.root_path.join(STATE_DIRECTORY_NAME)).join(REFUSALS_DIRECTORY_NAME)
    }

    fn get_refusal_path(&self, path: &str) -> PathBuf {
        (self.get_refusals_directory()).join(&blake3::hash(path.as_bytes()).to_hex()[..32])
    }
}

/// Returns whether a commit would skip `file`, which has `size` bytes, for a secret. The outer error is that of reading it.
pub(crate) fn has_live_secret(
    repository: &LocalRepository,
    mut file: &File,
    size: u64,
) -> io::Result<Result<bool>> {
    let mut collector = SecretCollector::default();
    if size > MAX_UNCHUNKED_BYTES as u64 {
        search_range(&mut collector, file, 0, size)?;
    } else {
        let mut content = Vec::new();
        file.rewind()?;
        file.read_to_end(&mut content)?;
        search_bytes(&mut collector, &content);
        search_members(&mut collector, Cursor::new(content), size)?;
    }
    Ok(find_live_secret(repository, collector.into_secrets()).map(|secret| secret.is_some()))
}

/// Searches `file`, which has `size` bytes, from about `prefix_bytes` on.
fn search_range(
    collector: &mut SecretCollector,
    file: &File,
    prefix_bytes: u64,
    size: u64,
) -> io::Result<()> {
    let (mut file, mut head) = (file, Vec::new());
    file.rewind()?;
    file.take(HEAD_BYTES).read_to_end(&mut head)?;
    let is_container = TEXT_CONTAINERS.iter().any(|(offset, signature)| {
        head.get(*offset..)
            .is_some_and(|rest| rest.starts_with(signature))
    });
    if !head.contains(&0) || is_container || is_utf16(&head) {
        // Only its first bytes show that a text is UTF-16.
        let is_database = head.starts_with(gannet_merge::SQLITE_MAGIC);
        let start = if is_utf16(&head) || is_database {
            0
        } else {
            prefix_bytes.saturating_sub(WINDOW_OVERLAP_BYTES as u64)
        };
        file.seek(io::SeekFrom::Start(start))?;
        let (source, mut offset, mut seek_result) = (file, 0, Ok(0));
        let read_range = |offset, buffer: &mut [u8]| source.read_exact_at(buffer, offset);
        visit_windows(source.take(size - start), &mut |text| {
            collector.search(text);
            if is_database {
                visit_page_joints(&read_range, text, offset, &mut |joint| {
                    collector.search(joint)
                });
                // On Windows, a read at an offset moves the file's own.
                if seek_result.is_ok() {
                    seek_result = file.seek(io::SeekFrom::Start(offset + text.len() as u64));
                }
                offset += text.len().saturating_sub(WINDOW_OVERLAP_BYTES) as u64;
            }
        })?;
        seek_result?;
    }
    search_members(collector, file, size)
}

fn search_members(
    collector: &mut SecretCollector,
    source: impl Read + Seek,
    size: u64,
) -> io::Result<()> {
    let max_bytes = MIN_DECOMPRESSED_BYTES.max(size.saturating_mul(MAX_COMPRESSION_RATIO));
    visit_archive_members(source, max_bytes, &mut |text| search_bytes(collector, text))
}

/// Searches `content`, and if it is a database, also the rows that span its pages.
fn search_bytes(collector: &mut SecretCollector, content: &[u8]) {
    collector.search(content);
    let read_range = |offset, buffer: &mut [u8]| read_slice_range(content, offset, buffer);
    visit_page_joints(&read_range, content, 0, &mut |joint| {
        collector.search(joint)
    });
}

/// Returns the first of `secrets` that is a secret key, or a link that the device of `repository` does not know to have ended.
fn find_live_secret(
    repository: &LocalRepository,
    secrets: impl IntoIterator<Item = EmbeddedSecret>,
) -> Result<Option<EmbeddedSecret>> {
    let mut secrets = secrets.into_iter().peekable();
    if secrets.peek().is_none() {
        return Ok(None);
    }
    let (history, mut states) = (repository.get_history()?, Vec::new());
    for id in repository.get_device().get_registry().load()?.keys() {
        // A repository that cannot be read does not show that a link has ended.
        states.extend(history.get_state_or_empty(id).ok());
    }
    let now_s = get_unix_time_s().max(0) as u64;
    Ok(secrets.find(|secret| {
        let EmbeddedSecret::Link {
            key,
            has_valid_checksum,
        } = secret
        else {
            return true;
        };
        let mut has_ended = false;
        for state in &states {
            match (state.get_membership()).get_member_state_at(key, now_s) {
                MemberState::Member { .. } => return true,
                MemberState::Revoked => has_ended = true,
                MemberState::Unknown => {}
            }
        }
        *has_valid_checksum && !has_ended
    }))
}
