//! A device with no disk.

use std::collections::BTreeMap;

use gannet::{
    Author, Content, Cutoff, DeviceSecret, Edit, FileData, GenesisOptions, Member, RemovalOptions,
    RemovalPlan, Result, Transaction, Tree, TreePath, derive_changes,
};
use gannet_core::{
    DeviceKey, History, Locator, MemoryHistory, RepositoryId, RepositoryState, Role,
    VerifiedSegment, scan_segments,
};
use gannet_model::list_members;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// A clone is a cloned disk.
#[derive(Clone)]
pub struct Node {
    pub secret: DeviceSecret,
    pub author: Author,
    pub history: MemoryHistory,
    pub rng: ChaCha8Rng,
}

/// The number of the node that has each repository's recovery key.
pub const RECOVERY_NODE: u8 = 255;

impl Node {
    /// Creates a repository whose recovery key is that of [`RECOVERY_NODE`].
    pub fn create_repository(number: u8) -> Self {
        let options = GenesisOptions {
            name: "survey".into(),
            device_name: "creator".into(),
            recovery_key: Some(create_secret(RECOVERY_NODE).get_public_key()),
        };
        let mut node = Self::new(number, RepositoryId::ZERO);
        let (author, segments) =
            Author::create_repository(node.secret.clone(), &options, &mut node.rng).unwrap();
        node.author = author;
        node.append_segments(segments);
        node
    }

    pub fn new(number: u8, repository: RepositoryId) -> Self {
        let secret = create_secret(number);
        Self {
            author: Author::new(secret.clone(), repository),
            secret,
            history: MemoryHistory::default(),
            rng: ChaCha8Rng::seed_from_u64(number.into()),
        }
    }

    pub fn get_repository(&self) -> RepositoryId {
        self.author.get_repository()
    }

    pub fn get_key(&self) -> DeviceKey {
        self.secret.get_public_key()
    }

    pub fn get_state(&self) -> std::sync::Arc<RepositoryState> {
        self.history
            .get_state_or_empty(&self.get_repository())
            .unwrap()
    }

    /// Grants `role` to a new node, which starts with this node's history.
    pub fn add_node(&mut self, number: u8, role: Role) -> Self {
        let mut node = Self::new(number, self.get_repository());
        let name = format!("node {number}");
        self.run_transaction(|transaction| transaction.add_member(&node.get_key(), role, &name))
            .unwrap();
        node.pull_from(self);
        node
    }

    pub fn remove_member(
        &mut self,
        key: &DeviceKey,
        cutoff: Cutoff,
        widen: bool,
    ) -> Result<RemovalPlan> {
        let transaction = self.author.begin(&self.history, &mut self.rng)?;
        let (plan, segments) = transaction.remove_member(key, &RemovalOptions { cutoff, widen })?;
        self.append_segments(segments);
        Ok(plan)
    }

    pub fn run_transaction<T>(
        &mut self,
        build: impl FnOnce(&mut Transaction) -> Result<T, gannet::ModelError>,
    ) -> Result<T> {
        let mut transaction = self.author.begin(&self.history, &mut self.rng)?;
        let value = build(&mut transaction)?;
        let segments = transaction.finish()?;
        self.append_segments(segments);
        Ok(value)
    }

    /// Replaces, or with `None` deletes, the file that is visible at `path`.
    pub fn edit_file(&mut self, path: &str, text: Option<&str>) -> Result<Locator> {
        let path = TreePath::new(path)?;
        let base = self.build_tree().get_file(&path)?.map(|entry| entry.base);
        let file = text.map(|text| FileData::new_inline(text.to_owned(), 0));
        let changes = derive_changes([Edit { path, file, base }])?;
        let operations =
            self.run_transaction(|transaction| transaction.commit_changes(changes, "", 0))?;
        Ok(operations[0].locator)
    }

    pub fn write_file(&mut self, path: &str, text: &str) -> Locator {
        self.edit_file(path, Some(text)).unwrap()
    }

    pub fn build_tree(&mut self) -> Tree {
        let (mut tree, repository) = (Tree::default(), self.get_repository());
        tree.update(&self.history, &repository, self.author.get_keyring())
            .unwrap();
        tree
    }

    /// Asserts that exactly the `expected` paths are visible, with those texts. A conflict name has `*` for its id.
    #[track_caller]
    pub fn assert_files(&mut self, expected: &[(&str, &str)]) {
        let actual: BTreeMap<_, _> = (self.build_tree().list_files(None).unwrap().into_iter())
            .map(|entry| {
                (
                    entry.path.replace(&format!("{:.12}", entry.version), "*"),
                    entry.content,
                )
            })
            .collect();
        let expected: BTreeMap<_, _> = (expected.iter())
            .map(|(path, text)| {
                (
                    path.to_string(),
                    Content::Inline(text.to_string().into()).to_ref(),
                )
            })
            .collect();
        assert_eq!(actual, expected);
    }

    pub fn list_members(&mut self) -> Vec<Member> {
        list_members(&self.history, &self.get_state(), self.author.get_keyring()).unwrap()
    }

    pub fn is_member(&self, other: &Node) -> bool {
        self.get_state()
            .get_membership()
            .is_member(&other.get_key().signing)
    }

    pub fn pull_from(&mut self, other: &Node) {
        self.append_segments(list_segments(
            &other.history,
            self.get_repository(),
            &self.get_state(),
        ));
    }

    pub fn append_segments(&mut self, segments: Vec<VerifiedSegment>) {
        let outcome = self
            .history
            .append(self.get_repository(), segments)
            .unwrap();
        assert_eq!(outcome.rejection, None);
    }
}

pub fn create_secret(number: u8) -> DeviceSecret {
    DeviceSecret::from_seed([number; 32])
}

/// Gives every node the operations of all of them.
pub fn sync_all(nodes: &mut [&mut Node]) {
    let mut union = nodes[0].clone();
    nodes.iter().for_each(|node| union.pull_from(node));
    nodes.iter_mut().for_each(|node| node.pull_from(&union));
}

/// Returns the segments of `history`, except some that `receiver` is known to hold.
pub fn list_segments(
    history: &dyn History,
    repository: RepositoryId,
    receiver: &RepositoryState,
) -> Vec<VerifiedSegment> {
    let state = history.get_state_or_empty(&repository).unwrap();
    let is_held = |last: Locator| {
        let sender_branch_count = state.iter_log_branches(&last.log).count();
        receiver.iter_log_branches(&last.log).any(|(_, branch)| {
            sender_branch_count == 1
                && last.sequence <= branch.tip.sequence
                && state.locate(history, &branch.tip).unwrap().is_some()
        })
    };
    let segments = scan_segments(history, repository, 0, state.get_position())
        .map(Result::unwrap)
        .filter(|(_, segment)| !is_held(segment.get_last_locator()))
        .map(|(entry, segment)| (segment, state.get_branch_author(entry.branch).unwrap()));
    let (segments, error) = gannet_core::verify_batch(segments.collect());
    assert_eq!(error, None);
    segments
}
