//! The sizes of the patches between document versions. Compression is slow, so a record keeps them.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
};

use anyhow::Result;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{documents::measure_patch, plan::Plan};

/// A document's index, an old version and a new one.
pub type PatchKey = (usize, usize, usize);

/// The patches that were measured, sorted by key.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct PatchSizes(Vec<(PatchKey, u64)>);

impl PatchSizes {
    /// Measures those of `keys` that are not known yet.
    pub fn measure_patches(
        &mut self,
        plan: &Plan,
        keys: impl Iterator<Item = PatchKey>,
    ) -> Result<()> {
        let mut keys_by_document = BTreeMap::<usize, BTreeSet<PatchKey>>::new();
        for key in keys.filter(|&key| self.find_size(key).is_none()) {
            keys_by_document.entry(key.0).or_default().insert(key);
        }
        let sizes: Vec<Vec<(PatchKey, u64)>> = keys_by_document
            .par_iter()
            .map(|(&document_index, keys)| measure_document(plan, document_index, keys))
            .collect::<Result<_>>()?;
        self.add_sizes(Self(sizes.concat()));
        Ok(())
    }

    /// Adds the patches of `other`.
    pub fn add_sizes(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort();
        self.0.dedup();
    }

    /// Returns the size of a patch that was measured.
    pub fn get_size(&self, key: PatchKey) -> u64 {
        self.find_size(key).expect("the patch was measured")
    }

    fn find_size(&self, key: PatchKey) -> Option<u64> {
        Some(self.0[self.0.binary_search_by_key(&key, |entry| entry.0).ok()?].1)
    }
}

/// Regenerates the versions of one document from the seed, and returns the size of each patch of `keys`.
fn measure_document(
    plan: &Plan,
    document_index: usize,
    keys: &BTreeSet<PatchKey>,
) -> Result<Vec<(PatchKey, u64)>> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("document");
    let needed: BTreeSet<usize> = keys.iter().flat_map(|&(_, old, new)| [old, new]).collect();
    let mut contents = HashMap::new();
    for version in 0..=needed.last().copied().unwrap_or(0) {
        plan.write_version(document_index, version, &path)?;
        if needed.contains(&version) {
            contents.insert(version, fs::read(&path)?);
        }
    }
    keys.par_iter()
        .map(|&key @ (_, old, new)| Ok((key, measure_patch(&contents[&old], &contents[&new])?)))
        .collect()
}
