//! Generates the files of a workload: their blocks, their operations, and their holders' copies.

use std::{collections::BTreeMap, io::Read};

use anyhow::{Context as _, Result};
use gannet::{Author, Change, Content, Device, FileData, MAX_INLINE_BYTES, TreePath};
use gannet_content::{BlockSink, ContentError, ContentWriter, PreviousVersion};
use gannet_core::{BlockId, RepositoryId, VerifiedSegment, block::VerifiedBlock, transfer::Root};
use gannet_store::{BlockStore, BlockWriter};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{Context, open_relay_blocks, open_relay_history};
use crate::{
    history::{
        GeneratedRepository, HistoryView, Holdings, MTIME_NS, RepositoryLedger, RepositoryView,
    },
    plan::{FilePlan, Plan},
    random::derive_bytes,
    workload::FilePlacement,
};

/// A file with its operation.
pub struct GeneratedFile {
    /// Index of the file in the plan.
    pub index: usize,
    /// The hash of its content.
    pub digest: [u8; 32],
    /// Its top block, unless it is small enough to be inline.
    pub root: Option<BlockId>,
    /// Its blocks, if a simulated device holds them. All such devices share them.
    pub blocks: Vec<VerifiedBlock>,
    /// The operation that adds it.
    pub segment: VerifiedSegment,
}

/// A file's content before it is committed.
struct FileContent {
    index: usize,
    content: Content,
    blocks: Vec<VerifiedBlock>,
}

/// Sends each block to the stores of all its holders.
struct HolderSink {
    writers: Vec<BlockWriter>,
    memory: Option<Mutex<Vec<VerifiedBlock>>>,
    /// The number and total size of the blocks.
    totals: Mutex<(u64, u64)>,
}

impl GeneratedFile {
    /// Returns its path in the repository.
    pub fn get_name(&self) -> String {
        format_name(self.index)
    }

    /// Returns whether `store` has every block of it.
    pub fn is_stored_in(&self, store: &BlockStore) -> Result<bool> {
        let measured = self
            .root
            .map(|root| store.measure_root(&self.segment.get_repository(), root));
        Ok(measured.transpose()?.is_none_or(|root| root.is_some()))
    }
}

/// Returns the endless pseudorandom content of the file `file_index`.
pub fn create_content_reader(seed: u64, file_index: usize) -> impl Read {
    blake3::Hasher::new_keyed(&derive_bytes(seed, "file content", &[file_index])).finalize_xof()
}

/// Returns the files of the generated repositories, and writes their blocks and the relay's operations.
pub(super) fn generate_files(
    context: &Context,
    repositories: &[Option<GeneratedRepository>],
    ledgers: &[Option<RepositoryLedger>],
) -> Result<Vec<GeneratedFile>> {
    let plan = context.plan;
    let has_files = |index: &usize| {
        plan.get_site(*index).memberships.iter().any(|entry| {
            plan.repositories[entry.repository_index]
                .file_group_index
                .is_some()
        })
    };
    let open_blocks = |index| {
        Ok((
            index,
            Device::open(context.layout.get_home(index))?
                .as_local()
                .get_block_store()?
                .clone(),
        ))
    };
    let device_stores: BTreeMap<_, _> = context
        .list_full_devices()
        .filter(|_| context.is_writing)
        .filter(has_files)
        .map(open_blocks)
        .collect::<Result<_>>()?;
    let mut relay_targets = context.list_relay_targets();
    relay_targets.retain(|target| target.snapshot_counts.is_none() && !plan.files.is_empty());
    let relay_stores: Vec<_> = relay_targets
        .iter()
        .map(|target| open_relay_blocks(&target.directory))
        .collect::<Result<_>>()?;

    let generate = |(index, file): (usize, &FilePlan)| {
        let repository = repositories[file.repository_index]
            .as_ref()?
            .archive
            .get_repository();
        let device_stores = device_stores
            .iter()
            .filter(|(index, _)| plan.is_file_holder(file, **index))
            .map(|(_, store)| store);
        let is_on_relay =
            file.placement == FilePlacement::Relay && context.is_on_relay(file.repository_index);
        let stores = device_stores
            .chain(relay_stores.iter().filter(|_| is_on_relay))
            .collect();
        Some(generate_content(plan, index, repository, stores))
    };
    let contents: Vec<FileContent> = plan
        .files
        .par_iter()
        .enumerate()
        .filter_map(generate)
        .collect::<Result<_>>()?;

    let mut by_author = BTreeMap::<usize, Vec<FileContent>>::new();
    for content in contents {
        by_author
            .entry(plan.files[content.index].author_index)
            .or_default()
            .push(content);
    }
    let commit = |(author_index, contents)| {
        commit_files(context, repositories, ledgers, author_index, contents)
    };
    let files: Vec<Vec<GeneratedFile>> = by_author
        .into_par_iter()
        .map(commit)
        .collect::<Result<_>>()?;
    let files: Vec<GeneratedFile> = files.into_iter().flatten().collect();

    for target in relay_targets {
        let on_relay = files.iter().filter(|file| {
            let planned = &plan.files[file.index];
            planned.placement != FilePlacement::Author
                && context.is_on_relay(planned.repository_index)
        });
        let writes = on_relay.map(|file| gannet_core::Write::Append {
            repository: file.segment.get_repository(),
            segments: vec![file.segment.clone()],
        });
        open_relay_history(&target.directory)?.load(writes)?;
    }
    Ok(files)
}

/// Returns what the relays hold at time 0. No offline operation may be recorded yet.
pub(super) fn list_relay_holdings(
    plan: &Plan,
    ledgers: &[Option<RepositoryLedger>],
) -> Vec<Holdings> {
    let list_holdings =
        |(ledger, repository): (&Option<RepositoryLedger>, &crate::plan::RepositoryPlan)| {
            let placement = repository
                .file_group_index
                .map(|index| plan.workload.groups[index].file_placement);
            ledger.as_ref().map_or_else(Holdings::default, |ledger| {
                let mut holdings = ledger.list_history();
                holdings.insert_holdings(
                    &ledger.list_committed(|_| placement != Some(FilePlacement::Author)),
                );
                holdings
            })
        };
    ledgers
        .iter()
        .zip(&plan.repositories)
        .map(list_holdings)
        .collect()
}

fn generate_content(
    plan: &Plan,
    index: usize,
    repository: RepositoryId,
    stores: Vec<&BlockStore>,
) -> Result<FileContent> {
    let (file, seed) = (&plan.files[index], plan.workload.seed);
    let mut reader = create_content_reader(seed, index).take(file.byte_count);
    if file.byte_count <= MAX_INLINE_BYTES as u64 {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        return Ok(FileContent {
            index,
            content: Content::Inline(bytes.into()),
            blocks: Vec::new(),
        });
    }
    let mut group = plan.group_devices[plan.devices[file.author_index].group_index].clone();
    let is_in_memory = group.any(|index| {
        !plan.devices[index].is_full
            && plan.is_connecting(index)
            && plan.is_file_holder(file, index)
    });
    let sink = HolderSink {
        writers: stores
            .iter()
            .map(|store| store.create_writer(&repository))
            .collect(),
        memory: is_in_memory.then(Mutex::default),
        totals: Mutex::default(),
    };
    let secret = derive_bytes(seed, "content secret", &[file.repository_index]);
    let (content, _) = ContentWriter::new(&sink, &secret)
        .write_blocks(&mut reader, &PreviousVersion::default())?;
    let (block_count, tree_bytes) = *sink.totals.lock();
    for writer in &sink.writers {
        writer.flush_roots(&[Root {
            id: content.root,
            tree_bytes,
            block_count,
        }])?;
    }
    Ok(FileContent {
        index,
        content: Content::Blocks(content),
        blocks: sink.memory.map(Mutex::into_inner).unwrap_or_default(),
    })
}

/// Commits each of an author's files separately.
fn commit_files(
    context: &Context,
    repositories: &[Option<GeneratedRepository>],
    ledgers: &[Option<RepositoryLedger>],
    author_index: usize,
    contents: Vec<FileContent>,
) -> Result<Vec<GeneratedFile>> {
    let repository_index = context.plan.files[contents[0].index].repository_index;
    let (repository, ledger) = repositories[repository_index]
        .as_ref()
        .zip(ledgers[repository_index].as_ref())
        .context("a file's repository was not generated")?;
    let mut history = HistoryView::default();
    history.insert_repository(RepositoryView::new(
        repository.archive.clone(),
        repository.states[&0].clone(),
    ));
    let mut author = Author::new(
        context.identities.get_secret(author_index).clone(),
        repository.archive.get_repository(),
    );
    let create_commit = |file: &FileContent| {
        let size = context.plan.files[file.index].byte_count;
        let data = FileData {
            content: file.content.clone(),
            size,
            mtime_ns: MTIME_NS,
            executable: false,
        };
        Ok(vec![Change {
            path: TreePath::new(format_name(file.index))?,
            file: Some(data),
            supersedes: Vec::new(),
        }])
    };
    let commits = contents.iter().map(create_commit).collect::<Result<_>>()?;
    let segments =
        repository
            .archive
            .get_payloads()
            .sign_commits(&mut author, &history, commits)?;
    let create_file = |(file, segment): (FileContent, VerifiedSegment)| {
        ledger.record_segment(Some(author_index), &segment);
        let root = match &file.content {
            Content::Blocks(content) => Some(content.root),
            Content::Inline(_) => None,
        };
        GeneratedFile {
            index: file.index,
            digest: *file.content.to_ref().get_digest(),
            root,
            blocks: file.blocks,
            segment,
        }
    };
    Ok(contents
        .into_iter()
        .zip(segments)
        .map(create_file)
        .collect())
}

fn format_name(file_index: usize) -> String {
    format!("file{file_index:07}.bin")
}

impl BlockSink for HolderSink {
    fn put_block(&self, block: &VerifiedBlock) -> Result<(), ContentError> {
        for writer in &self.writers {
            writer.put(block).map_err(ContentError::Storage)?;
        }
        if let Some(memory) = &self.memory {
            memory.lock().push(block.clone());
        }
        let (block_count, tree_bytes) = &mut *self.totals.lock();
        *block_count += 1;
        *tree_bytes += block.as_bytes().len() as u64;
        Ok(())
    }

    /// The content is pseudorandom, so no block repeats.
    fn has_block(&self, _: &BlockId) -> Result<bool, ContentError> {
        Ok(false)
    }
}
