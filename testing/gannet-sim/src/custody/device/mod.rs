//! A device whose working directory is a map. It takes each decision from the production custody rule.

mod releases;

use std::collections::{BTreeMap, BTreeSet};

use gannet::{
    Base, Cutoff, Edit, FileEntry, RemovalOptions, TreePath,
    custody::{Authorship, Custody, Removal, Trust, classify_unheld},
};
use gannet_core::{BlockId, DeviceKey, MemberState, OperationId, RepositoryId};
use gannet_memory::MemoryStorage;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};

use super::{
    RELAY_KEY,
    content::Catalog,
    transfer::{Conditions, Party, transfer_blocks},
};
use crate::{
    Rng, Violation,
    replica::{Replica, Segments, describe_file, describe_held_file},
};

/// Few paths, so that edits conflict.
const PATHS: [&str; 4] = ["a.csv", "b.jpg", "c/d.csv", "e.gpkg"];
const FILE_SIZE: u64 = 10_000;

pub(super) struct Device {
    pub replica: Replica,
    pub storage: MemoryStorage,
    /// The files of its tree.
    pub entries: Vec<FileEntry>,
    /// The roots that its own operations name.
    pub own_roots: BTreeSet<BlockId>,
    /// The roots that its own replacements name.
    pub replaced_roots: BTreeSet<BlockId>,
    /// For each copy that it has written, the root that the copy replaces.
    pub copy_sources: BTreeMap<BlockId, BlockId>,
    /// The roots of the versions that it reports as keeping a purge incomplete.
    pub blocking_roots: Vec<BlockId>,
    /// The relay's loss count at the last complete sync with it.
    pub relay_loss_count: Option<u64>,
    /// The roots whose copy the user gave up in the current step.
    pub abandoned_roots: BTreeSet<BlockId>,
    /// Those of `abandoned_roots` that it gave up by a trust option.
    pub trusted_roots: BTreeSet<BlockId>,
    /// The releases that its user has approved.
    pub approved_ids: BTreeSet<OperationId>,
    /// The cases that the current step exercised.
    pub cases: Vec<&'static str>,
    is_old_release: bool,
    rng: Rng,
    repository: RepositoryId,
    authorship: Authorship,
    working_files: BTreeMap<TreePath, (BlockId, Base)>,
    /// The digest of each root that has been a working file.
    digests: BTreeMap<BlockId, [u8; 32]>,
    unpinned_paths: BTreeSet<TreePath>,
    /// The trust of the last compaction, while the device is compacted.
    compaction: Option<Trust>,
}

impl Device {
    pub fn new(replica: Replica, rng: &mut Rng) -> Self {
        Self {
            repository: replica.get_state().get_repository(),
            replica,
            storage: MemoryStorage::new(rng.random()),
            entries: Vec::new(),
            own_roots: BTreeSet::new(),
            replaced_roots: BTreeSet::new(),
            copy_sources: BTreeMap::new(),
            blocking_roots: Vec::new(),
            relay_loss_count: None,
            abandoned_roots: BTreeSet::new(),
            trusted_roots: BTreeSet::new(),
            approved_ids: BTreeSet::new(),
            cases: Vec::new(),
            is_old_release: rng.random_ratio(1, 5),
            rng: Rng::from_rng(rng),
            authorship: Authorship::default(),
            working_files: BTreeMap::new(),
            digests: BTreeMap::new(),
            unpinned_paths: BTreeSet::new(),
            compaction: None,
        }
    }

    pub fn receive_segments(&mut self, segments: &Segments) -> Result<(), Violation> {
        self.replica.receive_segments(segments)?;
        self.update_entries()
    }

    /// Follows a change of the history or of the working files.
    pub fn update_entries(&mut self) -> Result<(), Violation> {
        self.entries = self.replica.list_files(|path| {
            let (root, base) = self.working_files.get(path)?;
            Some(describe_held_file(
                &describe_file(*root, self.digests[root], FILE_SIZE),
                base,
            ))
        })?;
        Ok((self.authorship).update(&self.replica.history, &self.replica.get_state())?)
    }

    /// Writes, renames or deletes a working file, and commits that.
    pub fn edit_random_file(&mut self, catalog: &mut Catalog) -> Result<(), Violation> {
        let target: TreePath = PATHS[self.rng.random_range(0..PATHS.len())]
            .parse()
            .expect("the path is valid");
        let source = self
            .working_files
            .iter()
            .filter(|(path, _)| **path != target)
            .choose(&mut self.rng);
        let writes = match (
            source.map(|(path, (root, _))| (path.clone(), *root)),
            self.rng.random_range(0..8),
        ) {
            (Some((path, _)), 0) => vec![(path, None)],
            (Some((path, root)), 1 | 2) if catalog.rebuild_content(&self.storage, root) => {
                self.cases.push("edit: rename");
                vec![(path, None), (target, Some(root))]
            }
            _ => {
                let previous = self.working_files.get(&target).map(|(root, _)| *root);
                let previous = previous.filter(|root| catalog.is_complete(&self.storage, *root));
                let root = match target.ends_with(".jpg")
                    && !self.is_old_release
                    && self.rng.random()
                {
                    true => catalog.generate_photograph(&mut self.rng),
                    false => {
                        catalog.generate_content(previous, target.ends_with(".gpkg"), &mut self.rng)
                    }
                };
                catalog.store_content(&self.storage, root);
                self.cases.push("edit: write");
                vec![(target, Some(root))]
            }
        };
        self.commit_writes(catalog, writes)
    }

    /// Writes an earlier version whose blocks it has back to its path, and commits that.
    pub fn restore_random_version(&mut self, catalog: &Catalog) -> Result<(), Violation> {
        let versions = self.replica.list_versions()?.into_iter();
        let write = (versions.filter(|version| !version.is_current()))
            .filter_map(|version| Some((version.get_root()?, version.path)))
            .filter(|(root, _)| catalog.is_complete(&self.storage, *root))
            .choose(&mut self.rng);
        write.map_or(Ok(()), |(root, path)| {
            self.cases.push("edit: restore");
            self.commit_writes(catalog, vec![(path, Some(root))])
        })
    }

    /// Gives each path of `writes` its root, or deletes it.
    fn commit_writes(
        &mut self,
        catalog: &Catalog,
        writes: Vec<(TreePath, Option<BlockId>)>,
    ) -> Result<(), Violation> {
        let edits = writes.iter().map(|(path, root)| Edit {
            path: path.clone(),
            file: root.map(|root| describe_file(root, catalog.contents[&root].digest, FILE_SIZE)),
            base: self.working_files.get(path).map(|(_, base)| base.clone()),
        });
        let versions = Vec::from_iter(self.replica.commit_edits(edits.collect())?);
        for (path, root) in writes.into_iter().filter(|_| !versions.is_empty()) {
            let base = Base {
                source_path: path.clone(),
                versions: versions.clone(),
            };
            let replaced = self.replace_working_file(catalog, path, root.map(|root| (root, base)));
            self.abandoned_roots
                .extend(replaced.filter(|root| !catalog.is_complete(&self.storage, *root)));
            self.own_roots.extend(root);
        }
        self.update_entries()
    }

    /// Writes or deletes the working file `path`, and returns its previous root.
    fn replace_working_file(
        &mut self,
        catalog: &Catalog,
        path: TreePath,
        file: Option<(BlockId, Base)>,
    ) -> Option<BlockId> {
        let previous = self.working_files.remove(&path);
        if let Some((root, base)) = file {
            self.digests.insert(root, catalog.contents[&root].digest);
            self.working_files.insert(path, (root, base));
        }
        previous.map(|(root, _)| root)
    }

    /// Revokes `key`, and sometimes excludes all its operations.
    pub fn remove_member(&mut self, key: &DeviceKey, rng: &mut Rng) -> Result<(), Violation> {
        let cutoff = if rng.random_bool(0.8) {
            Cutoff::Current
        } else {
            Cutoff::Nothing
        };
        let options = RemovalOptions {
            cutoff,
            ..RemovalOptions::default()
        };
        (self.replica)
            .run_transaction(|transaction| Ok(transaction.remove_member(key, &options)?.1))?;
        self.update_entries()
    }

    pub fn knows_removal(&self, key: &DeviceKey) -> bool {
        let state = self.replica.get_state();
        state.get_membership().get_member_state(&key.signing) == MemberState::Revoked
    }

    pub fn exchange_segments(&mut self, other: &mut Self) -> Result<(), Violation> {
        other.receive_segments(&self.replica.segments)?;
        self.receive_segments(&other.replica.segments)
    }

    /// Lists the roots of the current files that it wrote or has, and that its status does not list as not held.
    pub fn list_claimed_roots(&self, catalog: &Catalog) -> Vec<BlockId> {
        let roots = (self.entries.iter()).filter_map(|entry| entry.content.get_root());
        Vec::from_iter(roots.filter(|root| {
            (self.own_roots.contains(root) || self.has_copy(catalog, *root))
                && !self.reports_unheld(catalog, *root)
        }))
    }

    /// Exchanges operations and blocks, and checks both devices out.
    pub fn sync_directly(
        [initiator, responder]: [&mut Self; 2],
        catalog: &Catalog,
        is_cut: bool,
        rng: &mut Rng,
    ) -> Result<(), Violation> {
        initiator.exchange_segments(responder)?;
        let parties = [&*initiator, &*responder].map(|device| device.prepare_transfer(catalog));
        let conditions = Conditions {
            is_cut,
            keeps_holds: true,
            checks_work: false,
        };
        let report = transfer_blocks(parties.into(), catalog, conditions, rng)?;
        initiator.cases.extend(report.cases);
        initiator.cases.push("sync: direct");
        initiator.check_out(catalog)?;
        responder.check_out(catalog)
    }

    /// Sets the wants, and returns the device as one end of a connection.
    pub fn prepare_transfer(&self, catalog: &Catalog) -> Party<'_> {
        for (entry, root) in self.iter_selected_files() {
            if self.compaction.is_none() || !self.has_file_at(&entry.path, root) {
                self.storage.add_want(catalog.repository, root, FILE_SIZE);
            }
        }
        Party {
            key: self.replica.key.signing,
            storage: &self.storage,
            working_roots: self.working_files.values().map(|(root, _)| *root).collect(),
            is_lying: false,
            is_old_release: self.is_old_release,
        }
    }

    pub fn check_out(&mut self, catalog: &Catalog) -> Result<(), Violation> {
        let mut targets: BTreeMap<_, _> = self
            .working_files
            .keys()
            .map(|path| (path.clone(), None))
            .collect();
        targets.extend(
            self.iter_selected_files()
                .map(|(entry, root)| (entry.path.clone(), Some((root, entry.base.clone())))),
        );
        for (path, target) in targets {
            let (old_root, new_root) = (
                self.working_files.get(&path).map(|file| file.0),
                target.as_ref().map(|file| file.0),
            );
            if old_root == new_root
                || (new_root.is_none_or(|root| catalog.is_complete(&self.storage, root))
                    && old_root.is_none_or(|root| self.preserve_last_copy(catalog, root)))
            {
                self.replace_working_file(catalog, path, target);
            }
        }
        Ok(())
    }

    pub fn evict_random_file(&mut self, catalog: &Catalog, trust: Trust) -> Result<(), Violation> {
        let Some(entry) = self.entries.iter().choose(&mut self.rng).cloned() else {
            return Ok(());
        };
        let working_root = self.working_files.get(&entry.path).map(|(root, _)| *root);
        let complete_root = entry
            .content
            .get_root()
            .filter(|root| catalog.is_complete(&self.storage, *root));
        let mut roots: BTreeSet<_> = working_root.into_iter().chain(complete_root).collect();
        if roots.iter().any(|root| {
            self.get_custody(*root)
                .check_removal(Removal::Everything, trust)
                .is_err()
        }) {
            self.cases.push("evict: refused");
            return Ok(());
        }
        self.cases.push("evict: done");
        self.working_files.remove(&entry.path);
        self.unpinned_paths.insert(entry.path);
        roots.retain(|root| !self.has_file(*root));
        self.evict_roots(catalog, roots, trust);
        Ok(())
    }

    pub fn compact(&mut self, catalog: &Catalog, trust: Trust) -> Result<(), Violation> {
        self.compaction = Some(trust);
        let is_released = |root: &BlockId| {
            let removal = match self.has_file(*root) {
                true => Removal::Blocks {
                    is_rebuildable: !catalog.contents[root].is_database,
                },
                false => Removal::Everything,
            };
            catalog.is_complete(&self.storage, *root)
                && (self.has_file(*root) || !self.is_live(*root))
                && self
                    .get_custody(*root)
                    .check_removal(removal, trust)
                    .is_ok()
        };
        let roots: BTreeSet<_> = catalog.iter_roots().filter(is_released).collect();
        self.cases
            .extend((!roots.is_empty()).then_some("compact: blocks dropped"));
        self.evict_roots(catalog, roots, trust);
        Ok(())
    }

    pub fn select_everything(&mut self) {
        (self.unpinned_paths, self.compaction) = Default::default();
    }

    /// Returns whether its blocks and working files give every block of `root`.
    pub fn has_copy(&self, catalog: &Catalog, root: BlockId) -> bool {
        self.has_content(catalog, root)
            && catalog.has_blocks(&self.storage, root, self.has_file(root))
    }

    /// Returns whether its status lists the current file with `root` as not held.
    fn reports_unheld(&self, catalog: &Catalog, root: BlockId) -> bool {
        !self.get_custody(root).is_held_by_relay
            && classify_unheld(
                self.own_roots.contains(&root),
                self.has_content(catalog, root),
            )
            .is_some()
    }

    /// Returns whether it records `root` as complete or checked out.
    fn has_content(&self, catalog: &Catalog, root: BlockId) -> bool {
        self.has_file(root) || catalog.is_complete(&self.storage, root)
    }

    /// Stores the blocks of a working file if the rule requires it, and returns whether the file may go.
    fn preserve_last_copy(&mut self, catalog: &Catalog, root: BlockId) -> bool {
        let (is_live, trust) = (self.is_live(root), self.compaction.unwrap_or_default());
        if catalog.is_complete(&self.storage, root) {
            return true;
        }
        if self
            .get_custody(root)
            .check_removal(Removal::WorkingFile { is_live }, trust)
            .is_ok()
        {
            self.record_trust(root, !is_live && trust != Trust::default());
            return true;
        }
        self.cases.push("checkout: last copy stored");
        catalog.rebuild_content(&self.storage, root)
    }

    /// Deletes the blocks of `roots` that no other content needs.
    fn evict_roots(&mut self, catalog: &Catalog, roots: BTreeSet<BlockId>, trust: Trust) {
        let mut unused: BTreeSet<_> = roots
            .iter()
            .flat_map(|root| &catalog.contents[root].blocks)
            .copied()
            .collect();
        for (root, tree) in &catalog.contents {
            if !roots.contains(root) && self.has_content(catalog, *root) {
                unused = &unused - &tree.blocks;
            } else if self.has_file(*root) {
                unused = &unused - &(&tree.blocks - &tree.chunks);
            }
        }
        let unused = Vec::from_iter(unused);
        for root in roots {
            self.storage.release_root(catalog.repository, root, &unused);
            self.record_trust(root, !self.has_file(root) && trust != Trust::default());
        }
    }

    fn record_trust(&mut self, root: BlockId, is_abandoned: bool) {
        if is_abandoned {
            self.abandoned_roots.insert(root);
            self.trusted_roots.insert(root);
        }
    }

    fn get_custody(&self, root: BlockId) -> Custody {
        let holders = self.storage.list_holders(self.repository, root);
        self.authorship.get_custody(
            &self.replica.get_state(),
            &self.replica.key.signing,
            &root,
            &holders,
            &[RELAY_KEY],
        )
    }

    fn iter_selected_files(&self) -> impl Iterator<Item = (&FileEntry, BlockId)> {
        (self.entries.iter())
            .filter(|entry| {
                !self.unpinned_paths.contains(&entry.path)
                    || self.working_files.contains_key(&entry.path)
            })
            .filter_map(|entry| Some((entry, entry.content.get_root()?)))
    }

    pub fn is_live(&self, root: BlockId) -> bool {
        self.entries
            .iter()
            .any(|entry| entry.content.get_root() == Some(root))
    }

    pub fn has_file(&self, root: BlockId) -> bool {
        self.working_files.values().any(|(other, _)| *other == root)
    }

    fn has_file_at(&self, path: &TreePath, root: BlockId) -> bool {
        self.working_files
            .get(path)
            .is_some_and(|(other, _)| *other == root)
    }
}
