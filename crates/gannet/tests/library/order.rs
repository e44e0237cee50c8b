//! Any delivery order of one set of operations gives the same history, membership and tree.

use std::collections::BTreeMap;

use gannet::{
    Change, Cutoff, Device, FileData, FileEntry, Keyring, LogEvent, LogOptions, Repository,
    RepositoryConfig, Tree, TreeCursor, TreePath, VersionRef,
};
use gannet_core::{Body, Changes, RepositoryState, Role, VerifiedSegment};
use gannet_model::export_history;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    home::append_segments,
    node::{Node, RECOVERY_NODE, create_secret, list_segments},
    reference::Reference,
};

const PATHS: [&str; 6] = ["a", "a/b", "a/b/c.txt", "a.txt", "d.txt", "e/f"];
const TEXTS: [&str; 4] = ["", "x", "y", "z"];
const ROLES: [Role; 4] = [Role::Reader, Role::Writer, Role::Admin, Role::Admin];
const REPLICA_COUNT: u8 = 6;

/// The operations of devices that edit, sync, fork, grant and revoke at random.
struct Scenario {
    rng: ChaCha8Rng,
    nodes: Vec<Node>,
    /// Every version written so far, on any node.
    versions: Vec<(TreePath, VersionRef)>,
}

/// How often the scenarios reached the cases that the tests are about.
#[derive(Debug, Default)]
struct CaseCounts {
    conflicts: usize,
    revoked_operations: usize,
    forks: usize,
    late_keys: usize,
}

#[test]
fn any_delivery_order_matches_the_reference_in_memory() {
    let mut counts = CaseCounts::default();
    for seed in 0..get_seed_count(150) {
        let (mut rng, union) = Scenario::run(seed, 70, 4);
        let (repository, state) = (union.get_repository(), union.get_state());
        let segments = list_segments(
            &union.history,
            repository,
            &RepositoryState::new(repository),
        );
        let reference = Reference::new(repository, &segments);
        counts.revoked_operations += reference.count_revoked();
        counts.forks += state
            .get_branches()
            .iter()
            .filter(|branch| branch.parent.is_some())
            .count();
        for number in [RECOVERY_NODE, 0, 1, 2, 3] {
            let (mut node, mut tree) = (Node::new(number, repository), Tree::default());
            for segment in shuffle_causally(&segments, &mut rng) {
                node.append_segments(vec![segment]);
                if rng.random_bool(0.4) {
                    let pending_count = tree.count_pending_operations();
                    tree.update(&node.history, &repository, node.author.get_keyring())
                        .unwrap();
                    counts.late_keys +=
                        usize::from(tree.count_pending_operations() < pending_count);
                }
            }
            tree.update(&node.history, &repository, node.author.get_keyring())
                .unwrap();
            counts.conflicts += tree.list_conflicts().unwrap().len();
            assert_tree(&union.history, &tree, &reference, &state, number, seed);
            let operation = segments.choose(&mut rng).unwrap().get_locator(0);
            let own_state = node.get_state();
            let past = tree.rewind(
                &node.history,
                &own_state,
                node.author.get_keyring(),
                &operation,
                None,
            );
            assert_tree(
                &union.history,
                &past.unwrap(),
                &reference.rewind(operation.id),
                &state,
                number,
                seed,
            );

            let mut history = Vec::new();
            export_history(&node.history, &node.get_state(), &mut history).unwrap();
            assert!(
                history == reference.export_history(),
                "history differs, seed {seed}"
            );
            assert_eq!(
                node.get_state().compute_history_digest(),
                state.compute_history_digest()
            );
            let members = node
                .list_members()
                .into_iter()
                .filter(|member| !member.is_revoked);
            let members: BTreeMap<_, _> = members
                .map(|member| (member.key.signing, member.role))
                .collect();
            assert_eq!(members, reference.members, "seed {seed}");
        }
    }
    let CaseCounts {
        conflicts,
        revoked_operations,
        forks,
        late_keys,
    } = counts;
    assert!(
        conflicts.min(revoked_operations).min(forks).min(late_keys) >= 50,
        "{counts:?}"
    );
}

#[test]
fn any_delivery_order_matches_the_reference_in_the_index() {
    for seed in 0..get_seed_count(12) {
        let (mut rng, union) = Scenario::run(seed, 70, 250);
        let (id, state) = (union.get_repository(), union.get_state());
        let segments = list_segments(&union.history, id, &RepositoryState::new(id));
        let number = rng.random_range(0..3);
        let home = tempfile::tempdir().unwrap();
        let open_device = || Device::open_with_secret(&home, create_secret(number)).unwrap();
        let mut repository = open_device()
            .join_repository(id, RepositoryConfig::default())
            .unwrap();
        let (mut cursor, mut files) = (TreeCursor::default(), BTreeMap::new());
        let shuffled = shuffle_causally(&segments, &mut rng);
        for batch in shuffled.chunk_by(|_, _| rng.random_bool(0.5)) {
            append_segments(&repository, batch.to_vec());
            if batch.len() % 2 == 0 {
                repository.as_local().prefetch_tree().unwrap();
                continue;
            }
            if batch.len() > 3 {
                repository = open_device().get_repository(&id).unwrap().unwrap();
            }
            let tree = repository.get_tree().unwrap();
            let old_files = std::mem::replace(&mut files, list_files(&tree));
            if let Some(changed_paths) = tree.list_changed_paths(&cursor).unwrap() {
                for path in old_files.keys().chain(files.keys()) {
                    let is_listed = changed_paths.binary_search(path).is_ok();
                    assert!(
                        is_listed || old_files.get(path) == files.get(path),
                        "{path:?} is not listed, seed {seed}"
                    );
                }
            }
            cursor = tree.get_cursor().unwrap();
        }
        let reference = Reference::new(id, &segments);
        let mut tree = repository.get_tree().unwrap();
        tree.assign_names(None).unwrap();
        assert_tree(&union.history, &tree, &reference, &state, number, seed);
        assert_past(&repository, &reference, number, seed, &mut rng);
        for entry in files.values() {
            assert_eq!(
                repository
                    .manage_files()
                    .read_content(entry)
                    .unwrap()
                    .to_ref(),
                entry.content
            );
        }
        assert!(home.path().join(format!("repositories/{id}.tree")).exists());
    }
}

impl Scenario {
    /// Returns the generator and a node with every operation. A burst writes up to `burst_limit` operations.
    fn run(seed: u64, step_count: usize, burst_limit: usize) -> (ChaCha8Rng, Node) {
        let mut creator = Node::create_repository(0);
        let mut nodes: Vec<_> = (1..REPLICA_COUNT)
            .map(|number| Node::new(number, creator.get_repository()))
            .collect();
        nodes[0] = creator.add_node(1, Role::Admin);
        nodes.extend([Node::new(RECOVERY_NODE, creator.get_repository()), creator]);
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut scenario = Self {
            rng,
            nodes,
            versions: Vec::new(),
        };
        for _ in 0..step_count {
            // A node that is not a member, or lacks the role, is refused, which is part of the scenario.
            let _ = scenario.run_step(burst_limit);
        }
        let mut union = scenario.nodes[0].clone();
        scenario.nodes.iter().for_each(|node| union.pull_from(node));
        (scenario.rng, union)
    }

    fn run_step(&mut self, burst_limit: usize) -> gannet::Result<()> {
        let rng = &mut self.rng;
        let writers: Vec<_> = (0..self.nodes.len())
            .filter(|&i| self.nodes[i].is_member(&self.nodes[i]))
            .collect();
        let index = *writers.choose(rng).unwrap_or(&0);
        let other_index = rng.random_range(0..self.nodes.len());
        let other_key = self.nodes[other_index].get_key();
        let node = &mut self.nodes[index];
        match rng.random_range(0..100) {
            0..30 => {
                let files = node.build_tree().list_files(None)?;
                let copies: Vec<_> = files
                    .iter()
                    .filter(|entry| entry.path.contains("conflict") && entry.path.len() < 60)
                    .collect();
                let path = match copies.choose(rng) {
                    Some(copy) if rng.random_bool(0.3) => copy.path.as_str(),
                    _ => PATHS.choose(rng).unwrap(),
                };
                let text = TEXTS.choose(rng).copied().filter(|_| rng.random_bool(0.8));
                let operation = node.edit_file(path, text)?;
                let (_, depth) = node.get_state().locate(&node.history, &operation)?.unwrap();
                self.versions
                    .push((TreePath::new(path)?, VersionRef::new(depth, &operation.id)));
            }
            30..45 => self.write_burst(index, burst_limit)?,
            45..72 => {
                let source = node.clone();
                self.nodes[other_index].pull_from(&source);
            }
            72..82 => {
                let role = *ROLES.choose(rng).unwrap();
                node.run_transaction(|transaction| {
                    transaction.add_member(&other_key, role, "name")
                })?;
                let source = node.clone();
                self.nodes[other_index].pull_from(&source);
            }
            82..94 => {
                let tip = node
                    .get_state()
                    .get_branches()
                    .choose(rng)
                    .map(|branch| branch.tip);
                let cutoffs = [
                    Cutoff::Current,
                    Cutoff::Nothing,
                    tip.map_or(Cutoff::Current, Cutoff::Until),
                ];
                node.remove_member(
                    &other_key,
                    *cutoffs.choose(rng).unwrap(),
                    rng.random_bool(0.4),
                )?;
            }
            94..97 => {
                let mut copy = node.clone();
                copy.rng = ChaCha8Rng::seed_from_u64(rng.random());
                self.nodes.push(copy);
            }
            _ => node.run_transaction(|transaction| {
                transaction.require_role(Role::Writer)?;
                let epoch = transaction.get_epoch_key()?.get_id();
                let ciphertext = "not a ciphertext".into();
                transaction
                    .push_body(Body::Changes(Changes {
                        epoch,
                        roots: Vec::new(),
                        ciphertext,
                    }))
                    .map(drop)
            })?,
        }
        Ok(())
    }

    /// Writes changes that supersede arbitrary versions, also ones that the node does not hold.
    fn write_burst(&mut self, index: usize, burst_limit: usize) -> gannet::Result<()> {
        let Self {
            rng,
            nodes,
            versions,
        } = self;
        nodes[index].run_transaction(|transaction| {
            for _ in 0..rng.random_range(1..=burst_limit) {
                let path = match rng.random_range(0..3) {
                    0 => TreePath::new(format!(
                        "e/{}/{}",
                        rng.random_range(0..20),
                        rng.random_range(0..50)
                    ))?,
                    _ => TreePath::new(*PATHS.choose(rng).unwrap())?,
                };
                let candidates = versions
                    .iter()
                    .rev()
                    .filter(|(other, _)| *other == path)
                    .take(60);
                let supersedes = candidates
                    .filter(|_| rng.random_bool(0.2))
                    .map(|(_, version)| *version)
                    .collect();
                let file = rng
                    .random_bool(0.8)
                    .then(|| FileData::new_inline(rng.random::<u8>().to_string(), rng.random()));
                let change = Change {
                    path: path.clone(),
                    file,
                    supersedes,
                };
                versions.push((
                    path,
                    transaction.commit_changes(vec![change], "", 0)?[0].version,
                ));
            }
            Ok(())
        })
    }
}

/// Returns `default`, or the value of `GANNET_TEST_SEEDS` for a longer run.
fn get_seed_count(default: u64) -> u64 {
    std::env::var("GANNET_TEST_SEEDS").map_or(default, |text| text.parse().unwrap())
}

/// Returns `segments` in a random order in which each is admitted.
fn shuffle_causally(segments: &[VerifiedSegment], rng: &mut ChaCha8Rng) -> Vec<VerifiedSegment> {
    let repository = segments[0].get_repository();
    let mut history = gannet_core::MemoryHistory::default();
    let (mut remaining, mut ordered) = (segments.to_vec(), Vec::new());
    while !remaining.is_empty() {
        remaining.shuffle(rng);
        let is_admitted = |segment: &VerifiedSegment| {
            history
                .append(repository, vec![segment.clone()])
                .unwrap()
                .rejection
                .is_none()
        };
        let index = remaining.iter().position(is_admitted).unwrap();
        ordered.push(remaining.swap_remove(index));
    }
    ordered
}

fn list_files(tree: &Tree) -> BTreeMap<TreePath, FileEntry> {
    let files = tree.list_files(None).unwrap();
    assert!(files.is_sorted_by(|left, right| left.path < right.path));
    files
        .into_iter()
        .map(|entry| (entry.path.clone(), entry))
        .collect()
}

/// Checks the log, by path too, and the trees at some operations.
fn assert_past(
    repository: &Repository,
    reference: &Reference,
    number: u8,
    seed: u64,
    rng: &mut ChaCha8Rng,
) {
    let log = repository.list_log(&LogOptions::default()).unwrap();
    assert!(
        log.iter()
            .map(|entry| entry.locator.id)
            .eq(reference.list_operations()),
        "seed {seed}"
    );
    for path in PATHS
        .into_iter()
        .chain(["e"])
        .map(|path| TreePath::new(path).unwrap())
    {
        let mut expected = log.clone();
        expected.retain(|entry| matches!(&entry.event, LogEvent::Changed(payload) if payload.changes.iter().any(|change| change.path.is_within(&path))));
        let options = LogOptions {
            path: Some(path.clone()),
            limit: None,
        };
        assert!(
            repository.list_log(&options).unwrap() == expected,
            "log of {path:?} differs, seed {seed}"
        );

        let operation = log.choose(rng).unwrap().locator;
        let past = repository.get_tree_at(&operation, None).unwrap();
        for expected in past.list_files(None).unwrap() {
            let partial = repository.get_tree_at(&operation, Some(&expected.path));
            let actual = partial.unwrap().get_file(&expected.path).unwrap().unwrap();
            assert_eq!(
                (actual.version, actual.content),
                (expected.version, expected.content)
            );
        }
        assert_tree(
            repository.get_device().as_local().get_store().unwrap(),
            &past,
            &reference.rewind(operation.id),
            &repository.as_local().get_state().unwrap(),
            number,
            seed,
        );
        let partial = repository.get_tree_at(&operation, Some(&path)).unwrap();
        assert_eq!(
            partial.list_files(Some(&path)).unwrap(),
            past.list_files(Some(&path)).unwrap()
        );
    }
}

#[track_caller]
fn assert_tree(
    history: &dyn gannet_core::History,
    tree: &Tree,
    reference: &Reference,
    state: &RepositoryState,
    number: u8,
    seed: u64,
) {
    let mut keyring = Keyring::new(create_secret(number));
    let expected: Vec<_> = (reference
        .build_tree(|epoch| keyring.get_key(history, state, epoch).unwrap())
        .into_iter())
    .map(|(path, (source_path, versions, data))| {
        (
            path,
            source_path,
            versions,
            data.content.to_ref(),
            data.mtime_ns,
        )
    })
    .collect();
    let files = list_files(tree);
    let actual: Vec<_> = (files.values().cloned())
        .map(|entry| {
            (
                entry.path.to_string(),
                entry.base.source_path.to_string(),
                entry.base.versions,
                entry.content,
                entry.mtime_ns,
            )
        })
        .collect();
    assert_eq!(actual, expected, "seed {seed}, node {number}");
    for (path, entry) in &files {
        assert_eq!(tree.get_file(path).unwrap().as_ref(), Some(entry));
    }
    for prefix in PATHS
        .into_iter()
        .chain(["e", "e/1"])
        .map(|path| TreePath::new(path).unwrap())
    {
        let expected: Vec<_> = files
            .values()
            .filter(|entry| entry.path.is_within(&prefix))
            .cloned()
            .collect();
        assert_eq!(tree.list_files(Some(&prefix)).unwrap(), expected);
    }
}
