//! Requests for earlier versions, and reading content that may not have arrived.

use std::{
    collections::HashSet,
    io::{self, Seek, Write},
};

use gannet_content::{ContentError, read_blocks};
use gannet_core::BlockId;
use gannet_local::FileEntry;
use gannet_model::Content;
use serde::{Deserialize, Serialize};

use super::{
    Workdir, WorkdirError, filesystem::DirectoryCache, omitted::OmittedStatExt,
    rebuild::WorkingFile, record::Fingerprint,
};
use crate::{FileManager, Result};

pub(super) const REQUESTS_EXTENSION: &str = "requests";
/// The most earlier versions that wait to be fetched. The oldest request is dropped first.
const MAX_REQUESTS: usize = 100_000;

/// The roots and sizes of earlier versions that a command needed and did not find.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Requests(Vec<([u8; 32], u64)>);

impl FileManager<'_> {
    /// Has the next sync fetch `roots`, each given with its size, whether or not they are current.
    pub fn request_roots(&self, roots: &[(BlockId, u64)]) -> Result<()> {
        if roots.is_empty() {
            return Ok(());
        }
        Ok(self
            .repository
            .update_json(REQUESTS_EXTENSION, |Requests(requests)| {
                let mut known: HashSet<_> = requests.iter().map(|(root, _)| *root).collect();
                requests.extend(
                    roots
                        .iter()
                        .map(|(root, size)| (root.0, *size))
                        .filter(|(root, _)| known.insert(*root)),
                );
                requests.drain(..requests.len().saturating_sub(MAX_REQUESTS));
                Ok(())
            })?)
    }

    /// Writes the content of `entry` to `output`. It starts only once all of it is here and verified.
    /// Content without blocks comes from the working file, and a change to that during the copy is an error.
    ///
    /// If an earlier version is absent, the next sync fetches it.
    pub fn write_content(&self, entry: &FileEntry, output: &mut impl Write) -> Result<()> {
        if entry.is_view() {
            io::copy(&mut self.read_view(entry)?, output).map_err(ContentError::Output)?;
            return Ok(());
        }
        let content = match self.read_content(entry)? {
            Content::Inline(bytes) => {
                return Ok(output.write_all(&bytes).map_err(ContentError::Output)?);
            }
            Content::Blocks(content) => content,
        };
        let blocks = self.repository.get_blocks()?;
        if !self.repository.is_content_complete(&entry.content)?
            && self.copy_working_file(entry, output)?
        {
            return Ok(());
        }
        self.require_contents([entry])?;
        match read_blocks(&blocks, &content, entry.size, &mut io::sink()) {
            Err(ContentError::MissingBlock { .. }) => {
                blocks.recheck_roots()?;
                Err(WorkdirError::ContentPending {
                    path: entry.path.clone(),
                })
            }
            verified => {
                Ok(verified.and_then(|()| read_blocks(&blocks, &content, entry.size, output))?)
            }
        }
    }

    /// Returns for each of `entries` whether its blocks are here, or a working file that a compaction relies on.
    pub fn check_readable_files(&self, entries: &[&FileEntry]) -> Result<Vec<bool>> {
        let contents = entries.iter().map(|entry| &entry.content);
        let mut flags = self.repository.check_contents(contents)?;
        if flags.contains(&false)
            && let Ok(Some(workdir)) = Workdir::open_configured(self.repository)
        {
            let mut directories = DirectoryCache::new(&workdir.root);
            for (entry, flag) in entries.iter().zip(&mut flags).filter(|(_, flag)| !**flag) {
                // Closing a database would release this process's locks on it, so it needs its blocks.
                *flag = workdir
                    .state
                    .get_record(&entry.path)?
                    .is_some_and(|record| {
                        record.has_content_of(entry)
                            && WorkingFile::new(&entry.path, &record)
                                .and_then(|file| file.open(&mut directories))
                                .and_then(|file| file.read_stat().ok())
                                .is_some_and(|stat| stat.size == entry.size)
                    });
            }
        }
        Ok(flags)
    }

    /// Fails unless the content of all `entries` is here, and then has the next sync fetch the earlier
    /// versions among them.
    pub(super) fn require_contents<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a FileEntry>,
    ) -> Result<()> {
        let entries: Vec<_> = entries.into_iter().collect();
        let is_complete = self
            .repository
            .check_contents(entries.iter().map(|entry| &entry.content))?;
        let absent: Vec<_> = entries
            .into_iter()
            .zip(is_complete)
            .filter(|(_, is_complete)| !is_complete)
            .map(|(entry, _)| entry)
            .collect();
        let Some(first) = absent.first() else {
            return Ok(());
        };
        let (tree, path) = (self.repository.get_tree()?, first.path.clone());
        let is_current = tree
            .get_file(&path)?
            .is_some_and(|current| current.content == first.content);
        if is_current && !self.is_selected_by_rules(&self.get_selection()?, first)? {
            return Err(WorkdirError::ContentNotSelected { path });
        }
        let store = self.repository.get_device().get_block_store()?;
        for entry in &absent {
            let withdrawals = store.get_withdrawals(
                &self.repository.get_id(),
                entry.content.get_root().as_slice(),
            )?;
            if withdrawals.iter().any(Option::is_some) {
                return Err(WorkdirError::VersionReleased {
                    path: entry.path.clone(),
                });
            }
        }
        let roots = absent
            .iter()
            .filter_map(|entry| Some((entry.content.get_root()?, entry.size)));
        self.request_roots(&Vec::from_iter(roots))?;
        Err(WorkdirError::ContentPending { path })
    }

    /// Returns the requests whose content is still absent, and forgets the others.
    pub(super) fn list_open_requests(&self) -> Result<Vec<(BlockId, u64)>> {
        if self
            .repository
            .read_json::<Requests>(REQUESTS_EXTENSION)?
            .0
            .is_empty()
        {
            return Ok(Vec::new());
        }
        Ok(self
            .repository
            .update_json(REQUESTS_EXTENSION, |Requests(requests)| {
                let roots: Vec<_> = requests.iter().map(|(root, _)| BlockId(*root)).collect();
                let mut is_complete = self
                    .repository
                    .get_device()
                    .get_block_store()?
                    .are_complete(&self.repository.get_id(), &roots)?
                    .into_iter();
                let store = self.repository.get_device().get_block_store()?;
                let mut withdrawals = store
                    .get_withdrawals(&self.repository.get_id(), &roots)?
                    .into_iter();
                requests.retain(|_| {
                    (is_complete.next(), withdrawals.next()) == (Some(false), Some(None))
                });
                Ok(requests
                    .iter()
                    .map(|&(root, size)| (BlockId(root), size))
                    .collect())
            })?)
    }

    /// Copies the working file of `entry` to `output` if it has the entry's content, and returns whether it did.
    fn copy_working_file(&self, entry: &FileEntry, output: &mut impl Write) -> Result<bool> {
        let Ok(Some(workdir)) = Workdir::open_configured(self.repository) else {
            return Ok(false);
        };
        // A rename or a conflict may have moved the version.
        let mut path = entry.path.clone();
        if !workdir.has_file(entry)?
            && let Some(file) = workdir
                .list_working_files(|root| Some(*root) == entry.content.get_root())?
                .pop()
        {
            path = file.path;
        }
        let opened = DirectoryCache::new(&workdir.root)
            .open_parent(&path)
            .and_then(|(directory, name)| directory.open_file(name));
        let Ok((mut file, stat)) = opened else {
            return Ok(false);
        };
        if stat.size != entry.size
            || !Fingerprint::compute(&file, &stat)
                .is_ok_and(|found| found.digest == *entry.content.get_digest())
        {
            return Ok(false);
        }
        file.rewind().map_err(ContentError::Input)?;
        io::copy(&mut file, output).map_err(ContentError::Output)?;
        match file.read_stat().map_err(ContentError::Input)? == stat {
            true => Ok(true),
            false => Err(WorkdirError::from(ContentError::Input(io::Error::other(
                "it changed while it was printed",
            )))),
        }
    }

    /// Sets [`gannet_local::RepositoryConfig::defers_content`].
    pub fn set_content_deferred(&self, defers_content: bool) -> Result<()> {
        let was_deferred = self.repository.update_config(|config| -> Result<_> {
            Ok(std::mem::replace(
                &mut config.defers_content,
                defers_content,
            ))
        })?;
        // The commit before a sync rebuilds the wanted content that working files already have.
        if was_deferred {
            self.update_wants()
        } else {
            Ok(())
        }
    }
}

impl Workdir {
    /// Returns whether the file of `entry` was last seen with the entry's content.
    pub fn has_file(&self, entry: &FileEntry) -> Result<bool> {
        Ok(self.has_files(std::slice::from_ref(entry))?[0])
    }

    /// Returns [`Self::has_file`] for each of `entries`.
    pub fn has_files(&self, entries: &[FileEntry]) -> Result<Vec<bool>> {
        let records = self
            .state
            .get_records(entries.iter().map(|entry| entry.path.as_str()))?;
        Ok(Vec::from_iter(entries.iter().zip(records).map(
            |(entry, record)| {
                record
                    .is_some_and(|record| record.has_content_of(entry) && !record.stat.is_omitted())
            },
        )))
    }
}
