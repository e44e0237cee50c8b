//! The steps that write, approve and apply releases.

use gannet::Edit;
use gannet_core::{
    History, OperationId, PURGE, RELEASE, RELEASE_KINDS, REPLACEMENT, ReleaseCoverage, ReplicaKind,
    RootReference, create_countersignatures,
};
use gannet_model::release::{FileVersion, select_expired};
use rand::{RngExt, seq::IndexedRandom};

use super::{OWNER, STOLEN, World};
use crate::{Violation, replica::Replica};

impl World {
    /// Has the honest admin `index` release what its retention policy selects.
    pub(super) fn apply_retention(&mut self, index: usize) -> Result<(), Violation> {
        let versions = self.devices[index].replica.list_versions()?;
        let expired = select_expired(&versions, self.rng.random_range(0..2), |_| false);
        if !self.devices[index]
            .write_releases(RELEASE, &expired)?
            .is_empty()
        {
            self.record("release: retention", index);
        }
        Ok(())
    }

    /// Has the honest admin `index` purge a path.
    pub(super) fn purge_random_path(&mut self, index: usize) -> Result<(), Violation> {
        let mut versions = self.delete_random_path(index)?;
        versions.retain(|version| !version.is_current());
        self.devices[index].write_releases(PURGE, &Vec::from_iter(&versions))?;
        self.record("release: purge", index);
        self.approve_releases(index, false)
    }

    /// Has the stolen device replace versions by other content, for which it states their digests.
    pub(super) fn forge_copies(&mut self) -> Result<(), Violation> {
        let mut versions = self.devices[STOLEN].replica.list_versions()?;
        versions.retain(|version| {
            (version.get_root()).is_some_and(|root| self.honest_roots.contains(&root))
                && self.rng.random_bool(0.5)
        });
        let copies = Vec::from_iter((versions.iter().rev()).map(|version| {
            (
                version,
                self.catalog.generate_content(None, false, &mut self.rng),
            )
        }));
        self.record("replacement: forged", STOLEN);
        self.devices[STOLEN].replace_versions(&self.catalog, &copies)
    }

    /// Has device `index` delete a file, and returns all versions of its path.
    fn delete_random_path(&mut self, index: usize) -> Result<Vec<FileVersion>, Violation> {
        let device = &mut self.devices[index];
        let Some(entry) = device.entries.choose(&mut self.rng).cloned() else {
            return Ok(Vec::new());
        };
        device.replica.commit_edits(vec![Edit {
            path: entry.path,
            file: None,
            base: Some(entry.base.clone()),
        }])?;
        device.update_entries()?;
        let mut versions = device.replica.list_versions()?;
        versions.retain(|version| version.path == entry.base.source_path);
        Ok(versions)
    }

    /// Has the stolen device purge a path, or release any versions, even current ones, as any kind.
    pub(super) fn write_stolen_release(&mut self) -> Result<(), Violation> {
        let (kind, versions) = if self.rng.random_bool(0.6) {
            (PURGE, self.delete_random_path(STOLEN)?)
        } else {
            let mut versions = self.devices[STOLEN].replica.list_versions()?;
            versions.retain(|_| self.rng.random_bool(0.7));
            (
                RELEASE_KINDS[self.rng.random_range(0..RELEASE_KINDS.len())],
                versions,
            )
        };
        let ids = self.devices[STOLEN].write_releases(kind, &Vec::from_iter(&versions))?;
        if let Some(id) = ids.last().filter(|_| kind != REPLACEMENT) {
            let references = versions.iter().filter_map(FileVersion::get_reference);
            self.stolen_releases.insert(*id, references.collect());
            self.record("release: stolen device", STOLEN);
        }
        Ok(())
    }

    /// Has the stolen device, and the admin that it added, countersign every release.
    pub(super) fn countersign_as_accomplice(&mut self) -> Result<(), Violation> {
        let stolen = &mut self.devices[STOLEN].replica;
        let releases = stolen.get_state().list_releases(&stolen.history)?;
        let ids = Vec::from_iter(releases.iter().map(|release| release.id));
        self.accomplice.receive_segments(&stolen.segments)?;
        countersign(&mut self.accomplice, &ids)?;
        stolen.receive_segments(&self.accomplice.segments)?;
        countersign(stolen, &ids)?;
        self.record("approval: accomplice", STOLEN);
        Ok(())
    }

    /// Has the user of device `index` approve each release by an honest admin, unless the stolen device
    /// superseded one of its versions. With `approves_all`, it approves those too.
    /// The owner approves with the recovery key.
    pub(super) fn approve_releases(
        &mut self,
        index: usize,
        approves_all: bool,
    ) -> Result<(), Violation> {
        let honest_keys = Vec::from_iter(
            self.devices[..STOLEN]
                .iter()
                .map(|device| device.replica.key.signing),
        );
        let replica = &mut self.devices[index].replica;
        let (state, versions, mut ids) =
            (replica.get_state(), replica.list_versions()?, Vec::new());
        for release in state.list_releases(&replica.history)? {
            let references = release.read_references(&replica.history, &state)?;
            let is_named = |version: &&FileVersion| {
                version
                    .get_reference()
                    .is_some_and(|reference| references.contains(&reference))
            };
            let mut is_honest = honest_keys.contains(&release.author);
            let named = Vec::from_iter(versions.iter().filter(is_named));
            // A copy stands for its original.
            let is_original = |version: &&FileVersion| {
                named.iter().any(|copy| {
                    copy.depth > version.depth
                        && copy.get_root() != version.get_root()
                        && copy.content.get_digest() == version.content.get_digest()
                })
            };
            for version in (versions.iter().filter(is_original)).chain(named.iter().copied()) {
                let located = version
                    .superseded
                    .map(|(locator, _)| state.locate(&replica.history, &locator));
                let author = (located.transpose()?.flatten())
                    .and_then(|(point, _)| state.get_branch_author(point.branch));
                is_honest &= author.is_some_and(|author| honest_keys.contains(&author));
            }
            if release.kind != REPLACEMENT && (is_honest || approves_all) {
                ids.push(release.id);
                self.approved_references.extend(&references);
                (self.approved_roots).extend(named.into_iter().filter_map(FileVersion::get_root));
            }
        }
        if index == OWNER {
            self.recovery.receive_segments(&replica.segments)?;
            countersign(&mut self.recovery, &ids)?;
            self.devices[OWNER].receive_segments(&self.recovery.segments)?;
        }
        self.devices[index].approved_ids.extend(ids);
        self.record("approval: honest user", index);
        self.apply_device_releases(index)
    }

    pub(super) fn end_grace_periods(&mut self) -> Result<(), Violation> {
        let state = self
            .relay
            .history
            .get_state_or_empty(&self.catalog.repository)?;
        let releases = state.list_releases(&self.relay.history)?;
        self.relay
            .expired_ids
            .extend(releases.iter().map(|release| release.id));
        let mut references = Vec::new();
        for release in releases
            .iter()
            .filter(|release| release.kind != REPLACEMENT)
        {
            references.extend(release.read_references(&self.relay.history, &state)?);
        }
        state.for_each_reference(&self.relay.history, 0, |_, operation, root| {
            if references.contains(&RootReference::new(operation, root)) {
                self.relay.expired_roots.insert(*root);
            }
        })?;
        self.apply_relay_releases()
    }

    pub(super) fn apply_relay_releases(&mut self) -> Result<(), Violation> {
        let (relay, repository) = (&self.relay, self.catalog.repository);
        let state = relay.history.get_state_or_empty(&repository)?;
        let mut releases = state.list_releases(&relay.history)?;
        for release in &mut releases {
            release.is_approved |= relay.expired_ids.contains(&release.id);
        }
        let read_chain = |root: &_| Ok::<_, Violation>(relay.storage.read_chain(repository, root)?);
        let roots = ReleaseCoverage::read(&relay.history, &state, &releases)?
            .find_released_roots(ReplicaKind::Relay, read_chain)?;
        let held_roots = self.list_complete_roots(&relay.storage);
        if relay.storage.apply_releases(repository, &roots, &[]) > 0 {
            self.record("erasure: relay", 0);
        }
        self.check_relay_erasure(held_roots)
    }

    pub(super) fn apply_device_releases(&mut self, index: usize) -> Result<(), Violation> {
        if index == STOLEN {
            return Ok(());
        }
        let versions = self.devices[index].replica.list_versions()?;
        let (approved, unapproved): (Vec<_>, Vec<_>) = versions.iter().partition(|version| {
            (version.get_reference())
                .is_some_and(|reference| self.approved_references.contains(&reference))
        });
        let roots = approved.iter().filter_map(|version| version.get_root());
        self.erasable_roots.extend(roots.filter(|root| {
            unapproved
                .iter()
                .all(|version| version.get_root() != Some(*root))
        }));
        let held_roots = self.list_complete_roots(&self.devices[index].storage);
        let is_held = |root| held_roots.contains(&root);
        let held_versions =
            (versions.iter()).filter(|version| version.get_root().is_some_and(is_held));
        (self.delivered_references).extend(held_versions.filter_map(FileVersion::get_reference));
        self.devices[index].apply_releases(&mut self.catalog)?;
        self.check_device_erasure(index, held_roots)
    }
}

fn countersign(replica: &mut Replica, ids: &[OperationId]) -> Result<(), Violation> {
    replica.push_bodies(create_countersignatures(ids)).map(drop)
}
