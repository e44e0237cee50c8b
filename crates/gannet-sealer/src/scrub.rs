//! Finds sealed packs that are missing or damaged, while a holder can still refill them.

use gannet_pack::PackKind;
use gannet_store::blocks::sealed::{BUCKET_VOLUME, SealedPack};

use crate::{SealError, Sealer, parallel::map_in_parallel};

impl Sealer {
    /// Compares the index with the names and lengths of the sealed packs on the volumes, and restores what the
    /// spool has lost from its copies.
    pub fn audit_volumes(&self) -> Result<(), SealError> {
        *self.0.reconciled_generation.lock() = None;
        self.0.reconcile_volumes().and(self.0.restore_spool())
    }

    /// Compares the index with the catalog and a listing of the bucket. It downloads only damaged packs.
    pub fn audit_bucket(&self) -> Result<(), SealError> {
        let Self(shared) = self;
        let Some(catalog) = (shared.options.catalog.as_ref()).filter(|_| !shared.is_rebuilding())
        else {
            return Ok(());
        };
        let mut result = Ok(());
        for index in 0..=u8::MAX {
            shared.check_running()?;
            let packs = catalog.list_shard(index)?;
            for packs in packs.chunk_by(|left, right| left.repository == right.repository) {
                result = result.and(self.load_repository(&packs[0].repository, packs, &|| ()));
            }
        }
        let mut damaged = shared.store.list_damaged_packs()?;
        for info in catalog.audit()? {
            if info.kind == PackKind::SpoolCopy {
                shared.forget_copy(&info)?;
            }
            let packs = shared
                .store
                .list_sealed_packs(&info.repository)?
                .into_iter();
            damaged.extend(packs.filter(|pack| pack.object == info.number && pack.lost_count == 0));
        }
        for pack in damaged.iter().filter(|pack| pack.volume == BUCKET_VOLUME) {
            shared.check_running()?;
            result = result.and(shared.read_pack(pack).map(drop));
        }
        result
    }

    /// Rereads about `byte_budget` bytes of the volumes' sealed packs, from where the last call of any process
    /// stopped. Returns their bytes, and whether it has reached the last pack.
    pub fn scrub_packs(&self, byte_budget: u64) -> Result<(u64, bool), SealError> {
        let mut byte_count = 0;
        while byte_count < byte_budget {
            let Some(pack) = self.0.store.take_next_scrubbed_pack()? else {
                return Ok((byte_count, true));
            };
            byte_count += pack.length;
            self.scrub_pack(&pack);
        }
        Ok((byte_count, false))
    }

    /// Rereads all sealed packs on the volumes, which it reads in parallel.
    pub fn verify_packs(&self) -> Result<(), SealError> {
        let (store, mut packs) = (&self.0.store, Vec::new());
        for repository in store.list_repositories()? {
            packs.extend(store.list_sealed_packs(&repository)?);
        }
        let volumes = store.list_online_volumes()?;
        map_in_parallel(&volumes, volumes.len(), |volume| {
            let packs = packs
                .iter()
                .filter(|pack| pack.volume == volume.number && pack.row_count > 0);
            packs.for_each(|pack| self.scrub_pack(pack));
        });
        Ok(())
    }

    /// One unreadable pack must not keep the later ones from being checked.
    fn scrub_pack(&self, pack: &SealedPack) {
        if let Err(error) = self.0.read_pack(pack) {
            tracing::warn!(%error, "the scrub skips a sealed pack");
        }
    }
}
