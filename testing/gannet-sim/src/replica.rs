//! A device's history, author and tree, in memory, for the simulations that have working files.

use std::{cell::RefCell, collections::BTreeSet, ops::ControlFlow, sync::Arc};

use gannet::{
    Author, Base, BaseSource, BlockContent, Content, DeviceSecret, Edit, FileData, FileEntry,
    GenesisOptions, HeldFile, Keyring, ModelError, Transaction, Tree, TreePath, VersionRef,
    derive_changes, member::MemberNames,
};
use gannet_core::{
    BlockId, Body, DeviceKey, History, MemoryHistory, OperationId, RepositoryId, RepositoryState,
    Role, VerifiedSegment,
};
use gannet_model::{
    history::{Direction, Effectiveness, create_log_entry, visit_canonical},
    release::{FileVersion, VersionCollector},
};
use gannet_workdir_rules::VersionGraph;
use rand::SeedableRng;

use crate::{Rng, Violation};

/// Segments in an order in which they can be admitted.
#[derive(Clone, Default)]
pub(crate) struct Segments(pub Vec<VerifiedSegment>);

pub(crate) struct Replica {
    pub key: DeviceKey,
    pub segments: Segments,
    pub history: MemoryHistory,
    pub tree: Tree,
    rng: Rng,
    author: Author,
    own_operations: BTreeSet<OperationId>,
}

struct Bases<'a, F> {
    history: &'a MemoryHistory,
    state: Arc<RepositoryState>,
    keyring: RefCell<&'a mut Keyring>,
    own_operations: &'a BTreeSet<OperationId>,
    get_held_file: F,
}

impl Segments {
    /// Appends and returns the segments that only `other` has.
    pub fn merge(&mut self, other: &Self) -> Vec<VerifiedSegment> {
        let get_id = |segment: &VerifiedSegment| segment.get_last_locator().id;
        let known: BTreeSet<_> = self.0.iter().map(get_id).collect();
        let added = other
            .0
            .iter()
            .filter(|segment| !known.contains(&get_id(segment)));
        let added = Vec::from_iter(added.cloned());
        self.0.extend(added.iter().cloned());
        added
    }
}

impl Replica {
    fn new(secret: DeviceSecret, repository: RepositoryId, rng: &mut Rng) -> Self {
        Self {
            key: secret.get_public_key(),
            segments: Segments::default(),
            history: MemoryHistory::default(),
            tree: Tree::default(),
            rng: Rng::from_rng(rng),
            author: Author::new(secret, repository),
            own_operations: BTreeSet::new(),
        }
    }

    /// Returns `count` writers of a new repository. The first is its admin.
    pub fn create_team(count: usize, rng: &mut Rng) -> Result<Vec<Self>, Violation> {
        Self::create_members(
            &vec![Role::Writer; count - 1],
            &GenesisOptions::default(),
            rng,
        )
    }

    /// Returns the creator of a new repository and members with `roles`, and its recovery key.
    pub fn create_recoverable_team(
        roles: &[Role],
        rng: &mut Rng,
    ) -> Result<(Vec<Self>, Self), Violation> {
        let secret = DeviceSecret::generate(rng);
        let options = GenesisOptions {
            recovery_key: Some(secret.get_public_key()),
            ..GenesisOptions::default()
        };
        let replicas = Self::create_members(roles, &options, rng)?;
        let recovery = Self::new(secret, replicas[0].author.get_repository(), rng);
        Ok((replicas, recovery))
    }

    fn create_members(
        roles: &[Role],
        options: &GenesisOptions,
        rng: &mut Rng,
    ) -> Result<Vec<Self>, Violation> {
        let secrets = Vec::from_iter((0..=roles.len()).map(|_| DeviceSecret::generate(rng)));
        let (author, genesis) = Author::create_repository(secrets[0].clone(), options, rng)?;
        let mut replicas = Vec::from_iter(
            (secrets.iter()).map(|secret| Self::new(secret.clone(), author.get_repository(), rng)),
        );
        replicas[0].receive_segments(&Segments(genesis))?;
        replicas[0].run_transaction(|mut transaction| {
            for (secret, role) in secrets[1..].iter().zip(roles) {
                transaction.add_member(&secret.get_public_key(), *role, "")?;
            }
            transaction.finish()
        })?;
        let segments = replicas[0].segments.clone();
        (replicas.iter_mut()).try_for_each(|replica| replica.receive_segments(&segments))?;
        Ok(replicas)
    }

    /// Grants `role` to a new replica, which has no history yet.
    pub fn add_member(&mut self, role: Role, rng: &mut Rng) -> Result<Self, Violation> {
        let member = Self::new(
            DeviceSecret::generate(rng),
            self.author.get_repository(),
            rng,
        );
        self.run_transaction(|mut transaction| {
            transaction.add_member(&member.key, role, "")?;
            transaction.finish()
        })?;
        Ok(member)
    }

    /// Writes one operation for each of `bodies`, and returns their ids unless the device was removed.
    pub fn push_bodies(
        &mut self,
        bodies: impl Iterator<Item = Body>,
    ) -> Result<Vec<OperationId>, Violation> {
        let mut ids = Vec::new();
        self.run_transaction(|mut transaction| {
            for body in bodies {
                ids.push(transaction.push_body(body)?.id);
            }
            transaction.finish()
        })?;
        Ok(ids)
    }

    /// Returns all versions that it can decrypt, newest first.
    pub fn list_versions(&mut self) -> Result<Vec<FileVersion>, Violation> {
        let (state, history, keyring) =
            (self.get_state(), &self.history, self.author.get_keyring());
        let (effectiveness, names) = (
            Effectiveness::new(&state),
            MemberNames::new(history, &state, keyring)?,
        );
        let mut collector = VersionCollector::default();
        visit_canonical(history, &state, Direction::Descending, &mut |operation| {
            let payload = operation.decrypt(history, &state, keyring)?;
            collector.add_entry(create_log_entry(
                &operation,
                payload,
                &state,
                &effectiveness,
                &names,
            ));
            Ok::<_, Violation>(ControlFlow::Continue(()))
        })?;
        let conflicts = self.tree.list_conflicts()?.into_iter();
        let versions = collector.finish(conflicts.map(|conflict| conflict.path).collect());
        for version in &versions {
            let reference = VersionRef::new(version.depth, &version.operation.id);
            let entries = self.tree.list_live_entries(&version.path)?;
            let is_live = (entries.iter()).any(|entry| entry.base.versions.contains(&reference));
            if version.is_current() != is_live {
                return Err(Violation::Error(format!(
                    "releases and the tree disagree on whether {:?} at {} is live",
                    version.path, version.operation.id
                )));
            }
        }
        Ok(versions)
    }

    pub fn get_state(&self) -> Arc<RepositoryState> {
        (self
            .history
            .get_state_or_empty(&self.author.get_repository()))
        .expect("reading memory succeeds")
    }

    pub fn receive_segments(&mut self, segments: &Segments) -> Result<(), Violation> {
        let (repository, added) = (self.author.get_repository(), self.segments.merge(segments));
        if added.is_empty() {
            return Ok(());
        }
        if let Some(rejection) = self.history.append(repository, added)?.rejection {
            return Err(Violation::Error(rejection.to_string()));
        }
        Ok((self.tree).update(&self.history, &repository, self.author.get_keyring())?)
    }

    /// Returns false if the device knows that it was removed.
    pub fn run_transaction(
        &mut self,
        build: impl FnOnce(Transaction<'_>) -> Result<Vec<VerifiedSegment>, ModelError>,
    ) -> Result<bool, Violation> {
        match self
            .author
            .begin(&self.history, &mut self.rng)
            .and_then(build)
        {
            Err(ModelError::Revoked { .. }) => Ok(false),
            segments => self.receive_segments(&Segments(segments?)).map(|()| true),
        }
    }

    /// Records `edits` as one operation, and returns its version unless the device was removed.
    pub fn commit_edits(&mut self, edits: Vec<Edit>) -> Result<Option<VersionRef>, Violation> {
        let (changes, mut operations) = (derive_changes(edits)?, Vec::new());
        let is_committed = self.run_transaction(|mut transaction| {
            operations = transaction.commit_changes(changes, "", 0)?;
            transaction.finish()
        })?;
        (self.own_operations).extend(operations.iter().map(|operation| operation.locator.id));
        Ok(operations
            .pop()
            .filter(|_| is_committed)
            .map(|operation| operation.version))
    }

    /// Returns the visible files, under the names that follow from the working files.
    pub fn list_files(
        &mut self,
        get_held_file: impl Fn(&TreePath) -> Option<HeldFile>,
    ) -> Result<Vec<FileEntry>, Violation> {
        let state = self.get_state();
        self.tree.assign_names(Some(&Bases {
            history: &self.history,
            state,
            keyring: RefCell::new(self.author.get_keyring()),
            own_operations: &self.own_operations,
            get_held_file,
        }))?;
        Ok(self.tree.list_files(None)?)
    }
}

impl<F: Fn(&TreePath) -> Option<HeldFile>> BaseSource for Bases<'_, F> {
    fn get_held_file(&self, path: &TreePath) -> Result<Option<HeldFile>, gannet::LocalError> {
        Ok((self.get_held_file)(path))
    }

    fn is_own_version(&self, entry: &FileEntry) -> Result<bool, gannet::LocalError> {
        Ok(self.own_operations.contains(&entry.version))
    }

    fn load_version_graph(
        &self,
        tree: &Tree,
        base: &Base,
    ) -> Result<VersionGraph, gannet::LocalError> {
        tree.load_version_graph(
            self.history,
            &self.state,
            &mut self.keyring.borrow_mut(),
            base,
        )
    }
}

/// Returns a file of `size` bytes with `root` and `digest`.
pub(crate) fn describe_file(root: BlockId, digest: [u8; 32], size: u64) -> FileData {
    let key = [0; 32];
    FileData {
        content: Content::Blocks(BlockContent {
            root,
            key: key.into(),
            digest,
        }),
        size,
        ..FileData::new_inline("", 0)
    }
}

/// Returns the working file that has the content of `file` and `base`.
pub(crate) fn describe_held_file(file: &FileData, base: &Base) -> HeldFile {
    HeldFile {
        base: base.clone(),
        content: file.content.to_ref(),
        size: file.size,
        executable: false,
    }
}
