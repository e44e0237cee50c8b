//! Makes the index agree with the packs that a catalog or a volume lists: after a rebuild, a restore or a loss.

use std::collections::{BTreeSet, HashMap};

use gannet_core::{BlockId, RepositoryId};
use gannet_pack::{PackError, PackInfo, PackKind};
use gannet_store::blocks::sealed::{
    BUCKET_VOLUME, OnlineVolume, PackOrigin, SealedEntry, SealedPack,
};

use crate::{
    SealError, Shared,
    directory::PackDirectory,
    location::{PackLocation, describe_pack},
    parallel::map_in_parallel,
    verification::read_entries,
};

/// The packs of one repository that are read at once. The index takes about 800 a second, and two requests take 0.2 s.
const LOADING_THREAD_COUNT: usize = 160;
/// The trailers whose entries are sorted together: about 2 million entries, in 200 MB of memory.
const MAX_SORTED_TRAILER_BYTES: u64 = 70 << 20;

impl Shared {
    /// Loads the packs of `repository` on `volume` that the index lacks, and rereads those that differ from
    /// their rows. `listed` may be outdated, but then a pack that it lacks costs a request.
    pub(crate) fn reconcile_packs(
        &self,
        volume: i64,
        repository: &RepositoryId,
        listed: &[PackInfo],
        wait_for_turn: &(dyn Fn() + Sync),
    ) -> Result<(), SealError> {
        let listed = listed.iter().copied();
        let listed = listed.filter(|pack| pack.kind == PackKind::Content);
        let mut listed = HashMap::<_, _>::from_iter(listed.map(|pack| (pack.number, pack)));
        // In an index from a backup, a pack without rows may have been committed since.
        let is_rebuilding = volume == BUCKET_VOLUME && self.is_rebuilding();
        for pack in self.store.list_sealed_packs(repository)? {
            if pack.volume != volume {
                continue;
            }
            let is_loading = pack.entry_count == 0 || (is_rebuilding && pack.row_count == 0);
            let length = listed.get(&pack.object).map(|listed| listed.length);
            let is_readable = length == Some(pack.length);
            if !(is_loading && is_readable) {
                listed.remove(&pack.object);
            }
            let is_lost = pack.lost_count == pack.row_count;
            if pack.row_count > 0 && is_readable == is_lost {
                self.read_pack(&pack)?;
            }
        }
        let mut unknown = Vec::from_iter(listed.into_values());
        let mut result = Ok(());
        while !unknown.is_empty() {
            let mut trailer_bytes = 0;
            let end = unknown.iter().position(|pack| {
                trailer_bytes += pack.trailer_length;
                trailer_bytes > MAX_SORTED_TRAILER_BYTES
            });
            let page = Vec::from_iter(unknown.drain(..end.map_or(unknown.len(), |end| end + 1)));
            result = result.and(self.load_packs(volume, repository, &page, wait_for_turn));
        }
        result
    }

    /// Indexes the readable ones among `packs`, and returns the first error of the others.
    fn load_packs(
        &self,
        volume: i64,
        repository: &RepositoryId,
        packs: &[PackInfo],
        wait_for_turn: &(dyn Fn() + Sync),
    ) -> Result<(), SealError> {
        let location = self.get_location(volume)?;
        let read_index = |pack: &_| {
            wait_for_turn();
            read_pack_index(&*location, volume, pack)
        };
        let (mut loaded, mut result) = (Vec::new(), Ok(()));
        for index in map_in_parallel(packs, LOADING_THREAD_COUNT, read_index) {
            match index {
                Ok(index) => loaded.push(index),
                Err(PackError::Dropped { .. }) => {}
                // Waiting for it would keep the repository's other content from being served.
                Err(error @ (PackError::Lost { .. } | PackError::Corrupt { .. })) => {
                    tracing::error!(%error, %repository, "cannot index a sealed pack")
                }
                Err(error) => result = result.and(Err(error.into())),
            }
        }
        if !loaded.is_empty() {
            (self.store).begin_sealed_packs(loaded.iter_mut().map(|(pack, _)| pack))?;
            (self.store).commit_sealed_packs(
                repository,
                &loaded,
                PackOrigin::Loaded,
                wait_for_turn,
            )?;
        }
        result
    }

    /// Applies [`Self::reconcile_packs`] to each repository of `volume`.
    pub(crate) fn reconcile_volume(&self, volume: &OnlineVolume) -> Result<(), SealError> {
        let directory = PackDirectory::new(&volume.path);
        let mut repositories = BTreeSet::from_iter(directory.list_repositories()?);
        let usage = self.store.list_sealed_usage()?.into_iter();
        repositories
            .extend(usage.filter_map(|(id, number, _)| (number == volume.number).then_some(id)));
        let mut result = Ok(());
        for repository in &repositories {
            let reconcile =
                |packs: Vec<_>| self.reconcile_packs(volume.number, repository, &packs, &|| ());
            result = result.and(
                directory
                    .list_packs(repository)
                    .map_err(Into::into)
                    .and_then(reconcile),
            );
            self.check_running()?;
        }
        result
    }
}

/// Reads the trailer, the manifests and the deltas of `pack`, with two requests.
fn read_pack_index(
    location: &dyn PackLocation,
    volume: i64,
    pack: &PackInfo,
) -> Result<(SealedPack, Vec<SealedEntry>), PackError> {
    let trailer = read_confirmed_trailer(location, pack)?;
    let tail_offset = (trailer.metadata.first_chunk().copied()).map_or(0, u64::from_le_bytes);
    let entries = &trailer.entries;
    let (data, tail) =
        entries.split_at(entries.partition_point(|entry| entry.offset < tail_offset));
    let mut entries =
        Vec::from_iter((data.iter()).map(|entry| {
            SealedEntry::for_data_block(BlockId(entry.id), entry.offset, entry.length)
        }));
    for (entry, block) in tail.iter().zip(read_entries(location, pack, tail)?) {
        entries.push(match block {
            Some(block) => SealedEntry::from_block(&block, entry.offset),
            None => SealedEntry::for_lost_block(BlockId(entry.id), entry.offset, entry.length),
        });
    }
    Ok((describe_pack(pack, volume, tail_offset), entries))
}

/// Returns [`PackError::Corrupt`] only if the trailer is damaged where it is stored.
pub fn read_confirmed_trailer(
    location: &dyn PackLocation,
    pack: &PackInfo,
) -> Result<gannet_pack::Trailer, PackError> {
    match location.read_trailer(pack) {
        Err(PackError::Corrupt { .. }) => {}
        result => return result,
    }
    let describe_fault = |error: PackError| PackError::Unavailable(error.to_string());
    // No block has this id, so it succeeds only if all reads agree.
    crate::verification::reread_block(location, pack, &BlockId::ZERO, pack.get_trailer_range())
        .map_err(describe_fault)?;
    location
        .read_trailer(pack)
        .or_else(|_| location.read_trailer(pack))
}
