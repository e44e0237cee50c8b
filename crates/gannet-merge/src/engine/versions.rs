//! The versions that a merge has open.

use std::panic::resume_unwind;

use super::Engine;
use crate::{
    Lineage, Result, VersionId,
    driver::{MergeDriver, VersionSource},
};

/// Smaller versions are not worth a thread each.
const MIN_PARALLEL_BYTES: u64 = 16 << 20;

/// The heads, and the other versions that were compared last.
pub(super) struct OpenVersions<'a, D: MergeDriver> {
    engine: &'a Engine<'a, D>,
    pub heads: Vec<(VersionId, D::Dataset)>,
    /// Each may take the space of a whole file, so there are at most two.
    others: Vec<(VersionId, D::Dataset)>,
}

impl<D: MergeDriver> Engine<'_, D> {
    pub(super) fn open_version(&self, id: VersionId) -> Result<D::Dataset> {
        let (store, digest) = (self.store, &self.history.0[&id].digest);
        self.driver
            .open_version(&VersionSource { store, id, digest })
    }
}

impl<'a, D: MergeDriver> OpenVersions<'a, D> {
    /// Also opens `base`, the version that is compared first.
    pub fn open_heads(
        engine: &'a Engine<'a, D>,
        heads: &[VersionId],
        base: Option<VersionId>,
    ) -> Result<Self> {
        let ids = (heads[1..].iter().copied()).chain(base.filter(|id| !heads.contains(id)));
        let open_version = |id| -> Result<_> {
            Ok((
                id,
                engine
                    .open_version(id)
                    .map_err(|error| engine.name_author(error, id))?,
            ))
        };
        let mut opened = vec![open_version(heads[0])?];
        opened.extend(
            match engine.driver.get_size(&opened[0].1) < MIN_PARALLEL_BYTES {
                true => ids.map(open_version).collect::<Result<Vec<_>>>()?,
                false => std::thread::scope(|scope| {
                    let threads =
                        Vec::from_iter(ids.map(|id| scope.spawn(move || open_version(id))));
                    let results = threads
                        .into_iter()
                        .map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
                    results.collect::<Result<_>>()
                })?,
            },
        );
        Ok(Self {
            engine,
            others: opened.split_off(heads.len()),
            heads: opened,
        })
    }

    fn find(&self, id: VersionId) -> Option<&D::Dataset> {
        let mut versions = self.heads.iter().chain(&self.others);
        versions
            .find(|(other, _)| *other == id)
            .map(|(_, dataset)| dataset)
    }

    /// Opens `ids`, and closes the other versions that are no heads.
    fn open_only(&mut self, ids: &[VersionId]) -> Result<()> {
        self.others.retain(|(id, _)| ids.contains(id));
        for id in ids {
            if self.find(*id).is_none() {
                self.others.push((*id, self.engine.open_version(*id)?));
            }
        }
        Ok(())
    }

    pub fn compare(&mut self, old: Option<VersionId>, new: VersionId) -> Result<Lineage> {
        self.open_only(&Vec::from_iter(old.into_iter().chain([new])))?;
        let dataset = self.find(new).expect("it was opened");
        let lineage = (self.engine.driver).compare(old.and_then(|old| self.find(old)), dataset)?;
        if let Some(old) = old {
            (self.engine.store).cache_lineage(self.engine.get_cache_key(old, new), &lineage);
        }
        Ok(lineage)
    }

    /// The result depends on the history, so it is not cached.
    pub fn compare_restored(&mut self, old: VersionId, new: VersionId) -> Result<Lineage> {
        self.open_only(&[old, new])?;
        let [old, new] = [old, new].map(|id| self.find(id).expect("it was opened"));
        self.engine.driver.compare_restored(old, new)
    }

    pub fn into_heads(mut self, order: impl Iterator<Item = VersionId>) -> Vec<D::Dataset> {
        let order = Vec::from_iter(order);
        (self.heads).sort_by_key(|(id, _)| order.iter().position(|other| other == id));
        self.heads.into_iter().map(|(_, dataset)| dataset).collect()
    }
}
