//! Writes and applies releases by the production rules of replacement and erasure.

use std::collections::HashSet;

use gannet::FileEntry;
use gannet_core::{
    BlockId, DeltaChain, ExtensionKind, OperationId, REPLACEMENT, ReleaseCoverage, RootReference,
};
use gannet_model::release::{
    ContentSource, ErasurePlan, FileVersion, commit_copies, create_releases,
};

use super::{Catalog, Device, FILE_SIZE, RELAY_KEY};
use crate::{Violation, replica::describe_file};

struct LocalContent<'a>(&'a Device, &'a Catalog);

impl ContentSource for LocalContent<'_> {
    type Error = Violation;

    fn read_chain(&self, root: &BlockId) -> Result<DeltaChain, Violation> {
        Ok(self.0.storage.read_chain(self.1.repository, root)?)
    }

    fn is_readable(&self, version: &FileVersion) -> Result<bool, Violation> {
        let Self(device, catalog) = self;
        Ok(version.get_root().is_some_and(|root| {
            catalog.has_blocks(&device.storage, root, false)
                && catalog.contents[&root].digest == *version.content.get_digest()
        }))
    }

    fn is_copy_needed(&self, version: &FileVersion, is_erasable: bool) -> Result<bool, Violation> {
        let device = self.0;
        Ok(version.get_root().is_some_and(|root| {
            let is_version = |entry: &FileEntry| {
                entry.base.source_path == version.path && entry.content.get_root() == Some(root)
            };
            !device
                .storage
                .list_holders(device.repository, root)
                .contains(&RELAY_KEY)
                && match is_erasable {
                    true => device.entries.iter().any(is_version),
                    false => device
                        .iter_selected_files()
                        .any(|(entry, _)| is_version(entry)),
                }
        }))
    }

    fn list_erasable_references(&self) -> Result<HashSet<RootReference>, Violation> {
        let Device {
            replica,
            approved_ids,
            ..
        } = self.0;
        Ok((replica.get_state())
            .list_erasable_references(&replica.history, |id| approved_ids.contains(id))?)
    }
}

impl Device {
    /// Replaces deltas of purged content, withdraws the released roots, and erases the approved ones that it does not protect.
    pub fn apply_releases(&mut self, catalog: &mut Catalog) -> Result<(), Violation> {
        self.review_and_erase(catalog, true)
    }

    /// As `ReleaseManager::review_and_erase`, it erases only by a review that follows its copies.
    fn review_and_erase(
        &mut self,
        catalog: &mut Catalog,
        may_write: bool,
    ) -> Result<(), Violation> {
        let state = self.replica.get_state();
        if !state.has_releases() {
            return Ok(());
        }
        let mut releases = state.list_releases(&self.replica.history)?;
        for release in &mut releases {
            release.is_approved |= self.approved_ids.contains(&release.id);
        }
        let mut coverage = ReleaseCoverage::read(&self.replica.history, &state, &releases)?;
        let (versions, own_key) = (self.replica.list_versions()?, self.replica.key.signing);
        let content = LocalContent(self, catalog);
        let mut plan = ErasurePlan::new(
            &versions,
            &mut coverage,
            state.get_membership(),
            &own_key,
            |_| true,
            &content,
        )?;
        if may_write && !plan.copies.is_empty() {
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
            self.replace_versions(catalog, &copies)?;
            return self.review_and_erase(catalog, false);
        }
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
        Ok(())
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
