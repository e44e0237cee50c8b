//! The chunks of each repository, as the trailers describe them.
//!
//! Packs apply in ascending order of their numbers. A chunk replaces all earlier ones from its start on, and
//! one that would leave a gap is ignored. The remaining chunks are the repository's *chain*. In a partial copy, the
//! chain starts anew at such a chunk.

use std::collections::{BTreeMap, HashMap, HashSet};

use gannet_core::{Cursor, RepositoryId};
use gannet_pack::{PackError, PackInfo, PackKind};
use parking_lot::Mutex;

use crate::{
    Archive,
    chunk::{Chunk, list_chunks},
};

/// The requests that one call makes at once.
pub(crate) const PARALLEL_REQUEST_COUNT: usize = 16;

/// The packs that are merged with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Group {
    /// Of the repositories whose ids start with this byte.
    Shard(u8),
    Recent,
}

#[derive(Default)]
pub(crate) struct Index {
    /// The packs of each group that is loaded, ascending.
    pub packs: HashMap<Group, Vec<PackInfo>>,
    /// The chains of the loaded shards.
    pub chains: BTreeMap<RepositoryId, Chain>,
    /// The chunks in recent packs of each shard that is not loaded.
    waiting_chunks: HashMap<u8, Vec<(RepositoryId, Chunk)>>,
    /// The packs that are lost, which the next round drops.
    pub lost_packs: Vec<PackInfo>,
    /// In a partial copy, the position of each repository up to which segments are left out.
    pub starts: Option<HashMap<RepositoryId, u64>>,
}

#[derive(Default)]
pub(crate) struct Chain {
    pub chunks: Vec<Chunk>,
    /// Whether the chunks are known to be a prefix of the local history.
    pub is_verified: bool,
}

impl Group {
    /// Returns the id under which the catalog lists the group's packs. No operation has such a hash.
    pub fn get_owner(self) -> RepositoryId {
        let mut id = RepositoryId::ZERO;
        match self {
            Self::Shard(index) => id.0[0] = index,
            Self::Recent => id.0[31] = 1,
        }
        id
    }
}

impl Chain {
    pub fn get_end(&self) -> Cursor {
        (self.chunks.last()).map_or_else(Cursor::default, |chunk| chunk.end)
    }
}

impl Index {
    pub fn apply_chunks(&mut self, chunks: impl IntoIterator<Item = (RepositoryId, Chunk)>) {
        for (repository, chunk) in chunks {
            let chunks = &mut self.chains.entry(repository).or_default().chunks;
            let count = chunks.partition_point(|earlier| earlier.end.position <= chunk.after);
            let end = chunks[..count].last().map_or(0, |last| last.end.position);
            if end == chunk.after {
                chunks.truncate(count);
                chunks.push(chunk);
            } else if self.starts.is_some() {
                *chunks = vec![chunk];
            }
        }
    }

    pub fn get_start(&self, repository: &RepositoryId) -> u64 {
        let start = (self.starts.as_ref()).and_then(|starts| starts.get(repository));
        start.copied().unwrap_or(0)
    }

    /// Returns the packs of a partial copy that have only segments which it leaves out.
    pub fn list_expired_packs(&self) -> Vec<PackInfo> {
        if self.starts.is_none() {
            return Vec::new();
        }
        let mut needed = HashSet::new();
        for (repository, chain) in &self.chains {
            let (start, chunks) = (self.get_start(repository), chain.chunks.iter());
            let chunks = chunks.filter(|chunk| chunk.end.position > start);
            needed.extend(chunks.map(|chunk| chunk.pack.number));
        }
        let packs = self.packs.values().flatten().copied();
        packs
            .filter(|pack| !needed.contains(&pack.number))
            .collect()
    }
}

impl Archive {
    /// Returns the sealed repositories whose ids start with `shard`. The first call reads that shard's trailers.
    pub fn list_repositories(&self, shard: u8) -> Result<Vec<RepositoryId>, PackError> {
        self.load_group(Group::Shard(shard))?;
        let index = self.index.read();
        let ids = (index.chains.range(Group::Shard(shard).get_owner()..)).map(|(id, _)| *id);
        Ok(ids.take_while(|id| id.0[0] == shard).collect())
    }

    /// Reads the trailers of all packs, unless that is done.
    pub fn load_all(&self) -> Result<(), PackError> {
        self.load_group(Group::Recent)?;
        let shards = Vec::from_iter((0..=u8::MAX).map(Group::Shard));
        if self.index.read().packs.len() <= shards.len() {
            map_in_parallel(&shards, |group| self.load_group(*group))?;
        }
        Ok(())
    }

    /// Reads every trailer, and makes the next round replace the packs that are lost or damaged. It returns
    /// their number. All repositories must be verified.
    pub fn check_packs(&self) -> Result<usize, PackError> {
        let _round = self.pending.lock();
        let packs = Vec::from_iter(self.index.read().packs.values().flatten().copied());
        let damaged = map_in_parallel(&packs, |pack| match self.catalog.read_trailer(pack) {
            Err(PackError::Lost { .. } | PackError::Corrupt { .. }) => Ok(Some(*pack)),
            Ok(_) | Err(PackError::Dropped { .. }) => Ok(None),
            Err(error) => Err(error),
        })?;
        let packs = Vec::from_iter(damaged.into_iter().flatten());
        let index = &mut *self.index.write();
        let is_forgotten = |pack: &PackInfo| packs.contains(pack);
        for chain in index.chains.values_mut() {
            let count = (chain.chunks.iter()).position(|chunk| is_forgotten(&chunk.pack));
            chain.chunks.truncate(count.unwrap_or(usize::MAX));
        }
        for packs in index.packs.values_mut() {
            (index.lost_packs).extend(packs.extract_if(.., |pack| is_forgotten(pack)));
        }
        Ok(packs.len())
    }

    pub(crate) fn load_group(&self, group: Group) -> Result<(), PackError> {
        let lock_index = match group {
            Group::Shard(shard) => self.load_group(Group::Recent).map(|()| shard.into())?,
            Group::Recent => self.load_locks.len() - 1,
        };
        let _lock = self.load_locks[lock_index].lock();
        if self.index.read().packs.contains_key(&group) {
            return Ok(());
        }
        let mut packs = self.catalog.list_packs(&group.get_owner())?;
        packs.retain(|pack| pack.kind == PackKind::History);
        let lists = map_in_parallel(&packs, |pack| match self.catalog.read_trailer(pack) {
            Err(error @ PackError::Lost { .. }) => {
                tracing::error!(%error, "a pack of operations is lost");
                Ok(None)
            }
            result => list_chunks(*pack, &result?).map(Some),
        })?;
        let index = &mut *self.index.write();
        let mut are_lost = lists.iter().map(Option::is_none);
        (index.lost_packs).extend(packs.extract_if(.., |_| are_lost.next() == Some(true)));
        let chunks = lists.into_iter().flatten().flatten();
        match group {
            Group::Recent => chunks.for_each(|(repository, chunk)| {
                let waiting = index.waiting_chunks.entry(repository.0[0]).or_default();
                waiting.push((repository, chunk));
            }),
            Group::Shard(shard) => {
                let mut all_chunks = index.waiting_chunks.remove(&shard).unwrap_or_default();
                all_chunks.extend(chunks);
                all_chunks.sort_by_key(|(_, chunk)| chunk.pack.number);
                index.apply_chunks(all_chunks);
            }
        }
        index.packs.insert(group, packs);
        Ok(())
    }
}

/// Maps `items` on threads of their own, since the calls wait for requests. It starts no call after an error.
pub(crate) fn map_in_parallel<T: Sync, U: Send>(
    items: &[T],
    map: impl Fn(&T) -> Result<U, PackError> + Sync,
) -> Result<Vec<U>, PackError> {
    map_on_threads(items, PARALLEL_REQUEST_COUNT, map)
}

/// As [`map_in_parallel`], on at most `thread_count` threads.
pub(crate) fn map_on_threads<T: Sync, U: Send, E: Send>(
    items: &[T],
    thread_count: usize,
    map: impl Fn(&T) -> Result<U, E> + Sync,
) -> Result<Vec<U>, E> {
    let (remaining, results) = (Mutex::new(0..items.len()), Mutex::new(BTreeMap::new()));
    let take_index = || remaining.lock().next();
    let run_worker = || {
        while let Some(index) = take_index() {
            let result = map(&items[index]);
            if result.is_err() {
                *remaining.lock() = 0..0;
            }
            results.lock().insert(index, result);
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..items.len().min(thread_count) {
            scope.spawn(run_worker);
        }
        run_worker();
    });
    results.into_inner().into_values().collect()
}
