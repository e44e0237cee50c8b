//! Rebuilds wanted versions from equal files on this device, in any repository and under any key epoch.
//!
//! A digest alone proves nothing, since a writer could state that of another repository's secret. A version becomes
//! complete only if encrypting the local file gives the root that its operation names.

use std::collections::{BTreeMap, HashMap, HashSet};

use gannet_content::{Digest, read_blocks};
use gannet_core::{BlockId, RepositoryId};
use gannet_local::{LocalRepository, MAX_UNSTORED_VISIT_COUNT, Tree};
use gannet_model::{BlockContent, ContentRef, TreePath};
use gannet_platform::vfs::File;

use super::{Workdir, filesystem::DirectoryCache, rebuild::WorkingFile, space::SelectedFile};
use crate::{FileManager, Result};

/// A smaller file is fetched, since it usually arrives in a stream before it is wanted.
const MIN_REBUILT_BYTES: u64 = 16 * 1024;

/// A version that may be on this device.
struct Source {
    repository: RepositoryId,
    path: TreePath,
    content: BlockContent,
}

/// The repositories that sources are read from, each with its working directory.
#[derive(Default)]
struct SourceReader(HashMap<RepositoryId, Option<Workdir>>);

impl FileManager<'_> {
    /// Completes those of `files` that are not among the `wanted` roots yet and whose content this device has under
    /// another root, and removes them. It then records the digests of the files that are new in `tree`.
    pub(super) fn rebuild_equal_files(
        &self,
        tree: &Tree,
        files: &mut Vec<SelectedFile>,
        wanted: &HashSet<BlockId>,
    ) {
        let is_new = |file: &&SelectedFile| {
            file.size >= MIN_REBUILT_BYTES && !wanted.contains(&file.content.root)
        };
        let rebuilt = self.rebuild_from_sources(&Vec::from_iter(files.iter().filter(is_new)));
        // After a failure, as for lack of space, the files are fetched.
        let rebuilt = rebuilt.unwrap_or_default();
        files.retain(|file| !rebuilt.contains(&file.content.root));
        drop(self.index_digests(tree));
    }

    fn index_digests(&self, tree: &Tree) -> Result<()> {
        let (id, store) = (
            self.repository.get_id(),
            self.repository.get_device().get_block_store()?,
        );
        let end = tree.get_position();
        // The history is shorter after a restore.
        let start = Some(store.get_digest_position(&id)?)
            .filter(|start| *start <= end)
            .unwrap_or(0);
        let (mut files, mut visit_count) = (Vec::new(), tree.count_pages_after(start)?);
        for entry in tree.iter_block_files_after(start)? {
            let entry = entry?;
            visit_count += 1;
            if entry.size >= MIN_REBUILT_BYTES && entry.position > start {
                files.push((*entry.content.get_digest(), entry.position));
            }
        }
        if !files.is_empty() || (start < end && visit_count > MAX_UNSTORED_VISIT_COUNT) {
            store.add_file_digests(&id, &files, end)?;
        }
        Ok(())
    }

    fn rebuild_from_sources(&self, files: &[&SelectedFile]) -> Result<HashSet<BlockId>> {
        let (mut rebuilt, mut reader) = (HashSet::new(), SourceReader::default());
        if files.is_empty() {
            return Ok(rebuilt);
        }
        let (repository, mut sources) = (self.repository, self.find_sources(files)?);
        // A concurrent equal version hides this device's own, which may never have been indexed.
        if let Some(workdir) = reader.open_workdir(repository) {
            let records = workdir
                .state
                .get_records(files.iter().map(|file| file.path.as_str()))?;
            for (file, record) in files.iter().zip(records) {
                if let Some(ContentRef::Blocks(content)) = record.map(|record| record.content)
                    && content.digest == file.content.digest
                {
                    let source = Source {
                        repository: repository.get_id(),
                        path: file.path.clone(),
                        content,
                    };
                    sources.entry(file.content.digest).or_default().push(source);
                }
            }
        }
        let mut session = None;
        for file in files {
            let mut candidates = sources.get(&file.content.digest).into_iter().flatten();
            let Some(input) =
                candidates.find_map(|source| reader.open_source(repository, source, file))
            else {
                continue;
            };
            let (_writer, rebuilder) = match &mut session {
                Some(session) => session,
                None => session.insert((repository.lock()?, repository.create_rebuilder()?)),
            };
            if rebuilder.rebuild_new_content(&file.content, file.size, &input)? {
                rebuilt.insert(file.content.root);
            } else {
                // Otherwise a writer could have one large file encrypted again for each of many false roots.
                sources.remove(&file.content.digest);
            }
        }
        if let Some((_writer, rebuilder)) = session {
            rebuilder.flush()?;
        }
        Ok(rebuilt)
    }

    /// Returns by digest the indexed versions that have the digest of one of `files`.
    fn find_sources(&self, files: &[&SelectedFile]) -> Result<HashMap<Digest, Vec<Source>>> {
        let device = self.repository.get_device();
        let digests = Vec::from_iter(files.iter().map(|file| file.content.digest));
        let mut positions = BTreeMap::<_, Vec<_>>::new();
        for (id, position) in device
            .get_block_store()?
            .find_file_digests(&digests)?
            .into_iter()
            .flatten()
        {
            positions.entry(id).or_default().push(position);
        }
        let mut sources =
            HashMap::<_, Vec<_>>::from_iter(digests.into_iter().map(|digest| (digest, Vec::new())));
        for (repository, positions) in positions {
            // A repository that this device has left, or cannot read, has no source.
            drop(
                LocalRepository::new(device.clone(), repository).for_each_content_at(
                    positions,
                    |path, content, _| {
                        if let Some(sources) = sources.get_mut(&content.digest) {
                            sources.push(Source {
                                repository,
                                path: path.clone(),
                                content: content.clone(),
                            });
                        }
                    },
                ),
            );
        }
        Ok(sources)
    }
}

impl SourceReader {
    fn open_workdir(&mut self, repository: &LocalRepository) -> Option<&Workdir> {
        let open = || Workdir::open_configured(repository).ok().flatten();
        self.0
            .entry(repository.get_id())
            .or_insert_with(open)
            .as_ref()
    }

    /// Returns the plaintext of `source`, which `target` wants as `file`: a temporary file from its blocks, or else its working file.
    fn open_source(
        &mut self,
        target: &LocalRepository,
        source: &Source,
        file: &SelectedFile,
    ) -> Option<File> {
        let device = target.get_device();
        let repository = LocalRepository::new(device.clone(), source.repository);
        if repository
            .is_content_complete(&ContentRef::Blocks(source.content.clone()))
            .ok()?
        {
            let mut output = File::new(tempfile::tempfile_in(device.get_home()).ok()?);
            let blocks = repository.get_blocks().ok()?;
            read_blocks(&blocks, &source.content, file.size, &mut output).ok()?;
            return Some(output);
        }
        let workdir = self.open_workdir(&repository)?;
        let record = workdir.state.get_record(&source.path).ok()??;
        let working_file = WorkingFile::new(&source.path, &record)
            .filter(|found| found.content.digest == file.content.digest)?;
        working_file.open(&mut DirectoryCache::new(&workdir.root))
    }
}
