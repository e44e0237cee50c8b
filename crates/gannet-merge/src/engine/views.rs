//! Computes the lineage of a version that was made on a view and records none.

use std::{collections::BTreeMap, hash::Hash, mem::discriminant};

use tempfile::TempDir;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::{Engine, MergeOptions, Rules, Step, region::select_parents};
use crate::{Lineage, MergeError, PagedFile, Result, VersionId, driver::MergeDriver};

/// By version, its lineage under each of [`Rules::ALL`].
pub(super) type DerivedLineages = BTreeMap<VersionId, [Lineage; 2]>;

impl<D: MergeDriver> Engine<'_, D> {
    /// Returns the lineages that a merge of `heads` needs, and derives each after those that it needs itself.
    pub(super) fn derive_lineages(
        &self,
        heads: &[VersionId],
        is_automatic: bool,
    ) -> Result<DerivedLineages> {
        let options = MergeOptions {
            is_automatic,
            ..MergeOptions::AUTOMATIC
        };
        let mut derived = DerivedLineages::new();
        let mut stack = self.list_edited_views(heads, options)?;
        while let Some(id) = stack.pop() {
            if derived.contains_key(&id) {
                continue;
            }
            let keys = self.compute_view_keys(id, is_automatic);
            if let [Some(released), Some(current)] =
                keys.map(|key| self.store.get_cached_lineage(key))
            {
                derived.insert(id, [released, current]);
                continue;
            }
            let parents = select_parents(self.history, id, is_automatic);
            let mut pending = (self.list_edited_views(&parents, options))
                .map_err(|error| self.convert_view_error(error, id))?;
            pending.retain(|other| !derived.contains_key(other));
            if pending.is_empty() {
                let lineages = self.compare_with_view(id, &parents, options, &derived)?;
                (keys.iter().zip(&lineages))
                    .for_each(|(key, lineage)| self.store.cache_lineage(*key, lineage));
                derived.insert(id, lineages);
            } else {
                stack.push(id);
                stack.extend(pending);
            }
        }
        Ok(derived)
    }

    /// Returns the versions that a merge of `heads` compares with a view.
    fn list_edited_views(
        &self,
        heads: &[VersionId],
        options: MergeOptions,
    ) -> Result<Vec<VersionId>> {
        let (graph, steps) = self.plan_steps(heads, options)?;
        let nodes = graph.nodes.iter().zip(steps);
        Ok((nodes
            .filter_map(|(node, step)| matches!(step, Step::CompareWithView).then_some(node.id)))
        .collect())
    }

    /// Returns the cache key of the lineage of `id` under each of [`Rules::ALL`].
    fn compute_view_keys(&self, id: VersionId, is_automatic: bool) -> [u128; 2] {
        // All files of one operation have the same version id, so ids alone do not identify a history.
        let mut hasher = Xxh3::new();
        for ancestor in self.history.collect_ancestors([id], None) {
            let Some(version) = self.history.0.get(&ancestor) else {
                continue;
            };
            let provenance = discriminant(&version.provenance);
            (ancestor, version.digest, &version.parents, provenance).hash(&mut hasher);
        }
        let history_hash = hasher.digest128().to_le_bytes();
        Rules::ALL.map(|rules| {
            let name = (
                id,
                is_automatic,
                rules,
                self.driver_name,
                env!("CARGO_PKG_VERSION"),
            );
            xxh3_128(&[format!("{name:?}").as_bytes(), &history_hash].concat())
        })
    }

    fn compare_with_view(
        &self,
        id: VersionId,
        parents: &[VersionId],
        options: MergeOptions,
        derived: &DerivedLineages,
    ) -> Result<[Lineage; 2]> {
        let missing = self.store.list_missing(&[parents, &[id]].concat())?;
        if !missing.is_empty() {
            return Err(MergeError::MissingContent(missing));
        }
        let directory = TempDir::new_in(self.store.get_temporary_directory())?;
        let view_path = directory.path().join("view");
        // The view was shown before, whatever other files hold by now and whatever a later release refuses.
        let merge_parents = |rules| {
            self.with_rules(rules)
                .merge_heads(parents, options, &view_path, derived, None)
        };
        let view = match merge_parents(Rules::Released) {
            Err(MergeError::Refused(_)) => {
                // A refusal can leave a partial result.
                let _ = PagedFile::remove(&view_path);
                merge_parents(Rules::Current)
            }
            result => result,
        };
        let view = view
            .map_err(|error| self.convert_view_error(error, id))?
            .lineage;
        let compare_files = |rules| -> Result<_> {
            let engine = self.with_rules(rules);
            let edit = (engine.driver).compare(
                Some(&engine.driver.open(&view_path)?),
                &engine.open_version(id)?,
            )?;
            Ok(view.append_edit(&edit))
        };
        let current = compare_files(Rules::Current).map_err(|error| self.name_author(error, id))?;
        let released = match self
            .driver
            .get_released_driver()
            .map(|_| compare_files(Rules::Released))
        {
            None | Some(Err(MergeError::Refused(_))) => current.clone(),
            Some(result) => result?,
        };
        Ok([released, current])
    }

    fn convert_view_error(&self, error: MergeError, id: VersionId) -> MergeError {
        match error {
            MergeError::Refused(refusal) if !refusal.is_retryable() => self.refuse_resolved(id),
            error => error,
        }
    }
}
