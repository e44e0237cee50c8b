//! Writes and applies releases by the production rules of replacement and erasure.

use gannet_core::{BlockId, DeltaChain, ExtensionKind, OperationId, REPLACEMENT, ReleaseCoverage};
use gannet_memory::MemoryStorage;
use gannet_model::release::{
    ContentSource, ErasurePlan, FileVersion, commit_copies, create_releases,
};

use super::{Catalog, Device, FILE_SIZE};
use crate::{Violation, replica::describe_file};

struct LocalContent<'a>(&'a MemoryStorage, &'a Catalog);

impl ContentSource for LocalContent<'_> {
    type Error = Violation;

    fn read_chain(&self, root: &BlockId) -> Result<DeltaChain, Violation> {
        Ok(self.0.read_chain(self.1.repository, root)?)
    }

    fn is_readable(&self, version: &FileVersion) -> Result<bool, Violation> {
        let Self(storage, catalog) = self;
        Ok(version.get_root().is_some_and(|root| {
            catalog.has_blocks(storage, root, false)
                && catalog.contents[&root].digest == *version.content.get_digest()
        }))
    }
}

impl Device {
    /// Replaces deltas of purged content, withdraws the released roots, and erases the approved ones that it does not protect.
    pub fn apply_releases(&mut self, catalog: &mut Catalog) -> Result<(), Violation> {
        let state = self.replica.get_state();
        if !state.has_releases() {
            return Ok(());
        }
        let mut releases = state.list_releases(&self.replica.history)?;
        for release in &mut releases {
            release.is_approved |= self.approved_ids.contains(&release.id);
        }
        let coverage = ReleaseCoverage::read(&self.replica.history, &state, &releases)?;
        let (versions, own_key) = (self.replica.list_versions()?, self.replica.key.signing);
        let content = LocalContent(&self.storage, catalog);
        let mut plan = ErasurePlan::new(
            &versions,
            &coverage,
            state.get_membership(),
            &own_key,
            |_| true,
            &content,
        )?;
        let visible_roots = (self.entries.iter()).filter_map(|entry| entry.content.get_root());
        let working_roots = self.working_files.values().map(|(root, _)| *root).collect();
        let (protected_roots, _) =
            plan.protect_roots(&versions, visible_roots.collect(), working_roots);
        self.blocking_roots = (plan
            .blockers
            .iter()
            .filter_map(|version| version.get_root()))
        .collect();
        if (self.storage).apply_releases(self.repository, &plan.roots, &protected_roots) > 0 {
            self.cases.push("erasure: device");
        }
        for root in plan.absent_copies.iter().filter_map(|copy| copy.get_root()) {
            self.storage.add_want(self.repository, root, FILE_SIZE);
        }
        let mut copies = Vec::new();
        for copy in plan.copies {
            let source = copy.source.get_root().expect("each version has blocks");
            copies.push((copy.original, catalog.generate_copy(source, &mut self.rng)));
            self.cases.push(match copy.original {
                version if version.get_root() != Some(source) => "replacement: revived version",
                version if version.is_excluded => "replacement: excluded version",
                version if version.author == own_key => "replacement: own version",
                _ => "replacement: other writer's version",
            });
        }
        self.replace_versions(catalog, &copies)
    }

    /// Commits each version of `copies` again with the given root and its own digest, and names it in a replacement.
    pub fn replace_versions(
        &mut self,
        catalog: &Catalog,
        copies: &[(&FileVersion, BlockId)],
    ) -> Result<(), Violation> {
        if copies.is_empty() {
            return Ok(());
        }
        let mut files = Vec::new();
        for &(version, root) in copies {
            catalog.store_content(&self.storage, root);
            self.own_roots.insert(root);
            (self.copy_sources).extend(version.get_root().map(|source| (root, source)));
            files.push((
                version,
                describe_file(root, *version.content.get_digest(), FILE_SIZE),
            ));
        }
        self.replica.run_transaction(|mut transaction| {
            commit_copies(&mut transaction, files, 0)?;
            transaction.finish()
        })?;
        let mut replaced = self.replica.list_versions()?;
        replaced.retain(|version| {
            (copies.iter()).any(|(original, _)| original.get_reference() == version.get_reference())
        });
        self.write_releases(REPLACEMENT, &Vec::from_iter(&replaced))
            .map(drop)
    }

    pub fn write_releases(
        &mut self,
        kind: ExtensionKind,
        versions: &[&FileVersion],
    ) -> Result<Vec<OperationId>, Violation> {
        if kind == REPLACEMENT {
            (self.replaced_roots).extend(versions.iter().filter_map(|version| version.get_root()));
        }
        let replica = &mut self.replica;
        let releases = create_releases(
            &replica.history,
            &replica.get_state(),
            kind,
            &replica.key.signing,
            versions,
        )?;
        let ids = replica.push_bodies(releases.iter().flat_map(|release| release.to_bodies()))?;
        self.update_entries()?;
        Ok(ids)
    }
}
