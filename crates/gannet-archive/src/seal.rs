//! Writing the segments that no pack has yet, and merging small packs on the way.
//!
//! A merge reads the local history again, so it downloads nothing and costs no request of its own.

use std::collections::{BTreeMap, HashSet};

use gannet_core::{
    Cursor, Encoded, History, RepositoryId, StorageError, list_entry_page, scan_entries,
};
use gannet_pack::{PackBuilder, PackError, PackInfo, PackKind};
use parking_lot::Mutex;

use crate::{
    Archive, ArchiveError,
    chunk::{CHUNK_BYTES, Chunk, ChunkSpan, RECORD_OVERHEAD_BYTES, list_chunks, write_record},
    index::{Group, map_on_threads},
};

/// A new pack absorbs the previous one unless that is over this many times as long. A group then has a
/// logarithmic number of short packs.
const MERGE_FACTOR: u64 = 2;
const ENTRY_PAGE_COUNT: u64 = 128;

/// The changes that the catalog has not confirmed.
#[derive(Default)]
pub(crate) struct PendingCommit {
    added: Vec<(Group, PackInfo)>,
    chunks: Vec<(RepositoryId, Chunk)>,
    dropped: Vec<PackInfo>,
}

/// One round of sealing.
struct Round<'a> {
    archive: &'a Archive,
    history: &'a (dyn History + Sync),
    pending: &'a mut PendingCommit,
    should_continue: &'a (dyn Fn() -> bool + Sync),
}

/// By repository, the position after which segments are to be written, and the last such position.
type Spans = BTreeMap<RepositoryId, (u64, u64)>;

impl Archive {
    /// Seals each repository of `tips` up to its cursor, which is that of `history`.
    ///
    /// Each of them that is sealed must have been [restored](Self::restore) or [verified](Self::verify).
    /// `can_merge` states that this holds for all sealed repositories, and that `tips` has them all.
    /// `should_continue` is called between chunks, and may sleep.
    pub fn seal(
        &self,
        history: &(dyn History + Sync),
        tips: &[(RepositoryId, Cursor)],
        can_merge: bool,
        should_continue: &(dyn Fn() -> bool + Sync),
    ) -> Result<(), ArchiveError> {
        let mut round = Round {
            archive: self,
            history,
            pending: &mut self.pending.lock(),
            should_continue,
        };
        round.commit()?;
        self.load_group(Group::Recent)?;
        if !can_merge {
            for (repository, _) in tips {
                self.load_group(Group::Shard(repository.0[0]))?;
            }
            return round.append_readable(tips);
        }
        self.load_all()?;
        match round.seal_and_merge(tips) {
            // One damaged repository must not keep the others out of the packs.
            Err(error @ ArchiveError::History(_)) => {
                round.commit()?;
                round.append_readable(tips).and(Err(error))
            }
            result => result,
        }
    }
}

impl Round<'_> {
    fn seal_and_merge(&mut self, tips: &[(RepositoryId, Cursor)]) -> Result<(), ArchiveError> {
        (self.pending.dropped).extend(self.archive.index.read().list_expired_packs());
        self.commit()?;
        let recent_packs = self.list_packs(Group::Recent);
        let recent_bytes: u64 = recent_packs.iter().map(|pack| pack.length).sum();
        let room = self.archive.pack_bytes.saturating_sub(recent_bytes);
        let new_bytes = self.estimate_bytes(&self.find_spans(tips, &[]), room)?;
        if new_bytes <= room {
            self.write_group(Group::Recent, tips, new_bytes, Vec::new())?;
        } else {
            self.write_shards(tips, &recent_packs)?;
            self.pending.dropped.extend(recent_packs);
        }
        (self.pending.dropped).append(&mut self.archive.index.write().lost_packs);
        self.commit()
    }

    /// Writes what is unsealed or in `recent_packs` into the shards, and commits after the length of one pack per thread.
    fn write_shards(
        &mut self,
        tips: &[(RepositoryId, Cursor)],
        recent_packs: &[PackInfo],
    ) -> Result<(), ArchiveError> {
        let mut tips = tips.to_vec();
        tips.sort_by_key(|(repository, _)| *repository);
        let shards = Vec::from_iter(tips.chunk_by(|left, right| left.0.0[0] == right.0.0[0]));
        let (archive, history, should_continue) =
            (self.archive, self.history, self.should_continue);
        let shared_round = Mutex::new(self);
        let write_shard = |tips: &&[(RepositoryId, Cursor)]| {
            let mut round = Round {
                archive,
                history,
                pending: &mut PendingCommit::default(),
                should_continue,
            };
            let spans = round.find_spans(tips, recent_packs);
            let new_bytes = round.estimate_bytes(&spans, archive.pack_bytes)?;
            let group = Group::Shard(tips[0].0.0[0]);
            let result = round.write_group(group, tips, new_bytes, recent_packs.to_vec());
            let mut shared_round = shared_round.lock();
            let pending = &mut *shared_round.pending;
            pending.added.append(&mut round.pending.added);
            pending.chunks.append(&mut round.pending.chunks);
            pending.dropped.append(&mut round.pending.dropped);
            let added_bytes: u64 = pending.added.iter().map(|(_, pack)| pack.length).sum();
            match result {
                Ok(()) if added_bytes >= archive.pack_bytes * archive.shard_thread_count as u64 => {
                    shared_round.commit()
                }
                result => result,
            }
        };
        map_on_threads(&shards, archive.shard_thread_count, write_shard).map(drop)
    }

    /// Writes recent packs without a merge, and then reports the first repository that cannot be read.
    fn append_readable(&mut self, tips: &[(RepositoryId, Cursor)]) -> Result<(), ArchiveError> {
        let mut first_error = None;
        let spans = self.find_spans(tips, &[]);
        self.write_packs(Group::Recent, spans, |error| {
            first_error.get_or_insert(error);
            Ok(())
        })?;
        self.commit()?;
        first_error.map_or(Ok(()), |error| Err(error.into()))
    }

    /// Writes what is unsealed or in `replaced`, about `new_bytes`, together with the short packs of `group`.
    fn write_group(
        &mut self,
        group: Group,
        tips: &[(RepositoryId, Cursor)],
        new_bytes: u64,
        mut replaced: Vec<PackInfo>,
    ) -> Result<(), ArchiveError> {
        let (mut length, first_absorbed) = (new_bytes, replaced.len());
        for pack in self.list_packs(group).into_iter().rev() {
            if pack.length > MERGE_FACTOR * length || pack.length + length > self.archive.pack_bytes
            {
                break;
            }
            length += pack.length;
            replaced.push(pack);
        }
        self.write_packs(group, self.find_spans(tips, &replaced), Err)?;
        self.pending.dropped.extend(&replaced[first_absorbed..]);
        Ok(())
    }

    fn list_packs(&self, group: Group) -> Vec<PackInfo> {
        let packs = self.archive.index.read().packs.get(&group).cloned();
        packs.unwrap_or_default()
    }

    /// Returns the segments from each repository's first chunk in `replaced` on, or else those after its chain.
    fn find_spans(&self, tips: &[(RepositoryId, Cursor)], replaced: &[PackInfo]) -> Spans {
        let index = self.archive.index.read();
        let is_replaced =
            |chunk: &&Chunk| (replaced.iter()).any(|pack| pack.number == chunk.pack.number);
        let find_span = |(repository, tip): &(RepositoryId, Cursor)| {
            let after = index.chains.get(repository).map_or(0, |chain| {
                let first = chain.chunks.iter().find(is_replaced);
                first.map_or(chain.get_end().position, |chunk| chunk.after)
            });
            let after = after.max(index.get_start(repository));
            (after < tip.position).then_some((*repository, (after, tip.position)))
        };
        tips.iter().filter_map(find_span).collect()
    }

    /// Returns about the length of `spans` in a pack, or any number above `limit`.
    fn estimate_bytes(&self, spans: &Spans, limit: u64) -> Result<u64, StorageError> {
        let mut byte_count = 0;
        for (repository, (after, until)) in spans {
            for entry in scan_entries(self.history, *repository, *after, *until) {
                byte_count += u64::from(entry?.body_length) + RECORD_OVERHEAD_BYTES;
                if byte_count > limit {
                    return Ok(byte_count);
                }
            }
        }
        Ok(byte_count)
    }

    /// Uploads `spans`, and adds the packs to the pending commit. After an error, that drops them.
    /// `handle_read_error` may accept that the rest of one repository is left out.
    fn write_packs(
        &mut self,
        group: Group,
        spans: Spans,
        mut handle_read_error: impl FnMut(StorageError) -> Result<(), StorageError>,
    ) -> Result<(), ArchiveError> {
        let mut writer = PackWriter::new(self.archive, group);
        let write_spans = || {
            for (repository, (mut after, until)) in spans {
                while after < until {
                    if !(self.should_continue)() {
                        return Err(ArchiveError::Interrupted);
                    }
                    match encode_chunk(self.history, repository, after, until) {
                        Ok((span, content)) => {
                            after = span.end.position;
                            writer.add_chunk(span, content)?;
                        }
                        Err(error) => {
                            handle_read_error(error)?;
                            break;
                        }
                    }
                }
            }
            Ok(writer.upload()?)
        };
        let result = { write_spans }();
        if result.is_ok() {
            (self.pending.added).extend(writer.packs.iter().map(|pack| (group, *pack)));
            self.pending.chunks.append(&mut writer.chunks);
        } else {
            self.pending.dropped.append(&mut writer.packs);
        }
        result
    }

    fn commit(&mut self) -> Result<(), ArchiveError> {
        let PendingCommit { added, dropped, .. } = &*self.pending;
        if added.is_empty() && dropped.is_empty() {
            return Ok(());
        }
        let catalog = &self.archive.catalog;
        catalog.commit(
            &Vec::from_iter(added.iter().map(|(_, pack)| *pack)),
            dropped,
        )?;
        let committed = std::mem::take(self.pending);
        let mut index = self.archive.index.write();
        for (group, pack) in committed.added {
            index.packs.entry(group).or_default().push(pack);
        }
        for packs in index.packs.values_mut() {
            packs.retain(|pack| !committed.dropped.contains(pack));
        }
        for (repository, _) in &committed.chunks {
            index.chains.entry(*repository).or_default().is_verified = true;
        }
        index.apply_chunks(committed.chunks);
        if index.starts.is_some() {
            let numbers = HashSet::<_>::from_iter(committed.dropped.iter().map(|pack| pack.number));
            for chain in index.chains.values_mut() {
                (chain.chunks).retain(|chunk| !numbers.contains(&chunk.pack.number));
            }
        }
        drop(index);
        // The next commit deletes them, and the segments are sealed either way.
        if let Err(error) = catalog.delete_dropped() {
            tracing::debug!(%error, "cannot delete merged packs yet");
        }
        Ok(())
    }
}

/// Divides chunks among packs.
struct PackWriter<'a> {
    archive: &'a Archive,
    group: Group,
    builder: PackBuilder,
    metadata: Vec<u8>,
    /// What is uploaded.
    packs: Vec<PackInfo>,
    chunks: Vec<(RepositoryId, Chunk)>,
}

impl<'a> PackWriter<'a> {
    fn new(archive: &'a Archive, group: Group) -> Self {
        Self {
            archive,
            group,
            builder: PackBuilder::new(group.get_owner(), PackKind::History),
            metadata: Vec::new(),
            packs: Vec::new(),
            chunks: Vec::new(),
        }
    }

    fn add_chunk(&mut self, span: ChunkSpan, content: Vec<u8>) -> Result<(), PackError> {
        span.write(&mut self.metadata);
        (self.builder).add_entry(blake3::hash(&content).into(), content.into());
        match self.builder.get_data_length() >= self.archive.pack_bytes {
            true => self.upload(),
            false => Ok(()),
        }
    }

    fn upload(&mut self) -> Result<(), PackError> {
        if self.metadata.is_empty() {
            return Ok(());
        }
        self.builder
            .set_metadata(std::mem::take(&mut self.metadata));
        let pack = self.archive.catalog.upload(&self.builder)?;
        self.packs.push(pack);
        (self.chunks).extend(list_chunks(pack, self.builder.get_trailer())?);
        self.builder = PackBuilder::new(self.group.get_owner(), PackKind::History);
        Ok(())
    }
}

/// Returns one chunk with the first segments above `after` and up to `until`.
fn encode_chunk(
    history: &dyn History,
    repository: RepositoryId,
    after: u64,
    until: u64,
) -> Result<(ChunkSpan, Vec<u8>), StorageError> {
    let (mut content, mut end) = (Vec::new(), Cursor::default());
    end.position = after;
    while end.position < until && content.len() < CHUNK_BYTES {
        let mut entries =
            list_entry_page(history, &repository, end.position, until, ENTRY_PAGE_COUNT)?;
        let mut length = content.len() as u64;
        entries.retain(|entry| {
            let has_room = length < CHUNK_BYTES as u64;
            length += u64::from(entry.body_length) + RECORD_OVERHEAD_BYTES;
            has_room
        });
        for (entry, segment) in entries
            .iter()
            .zip(history.read_segments(&repository, &entries)?)
        {
            write_record(&mut content, entry, &segment);
            end = entry.get_cursor();
        }
    }
    content.shrink_to_fit();
    let span = ChunkSpan {
        repository,
        after,
        end,
    };
    Ok((span, content))
}
