//! The transfer state on disk.

use std::{fs, path::Path, time::Duration};

use gannet_core::{
    BlockId, PeerKey, RepositoryId, TransferClass,
    block::VerifiedBlock,
    transfer::WantedRoot,
    transfer::{
        Ban, BlockStorage, MAX_PARTIAL_BLOCKS, PartialBlock, Root, RootCursor, RootState,
        StoreRevision, TransferBatch, TransferUpdate, compute_loss_tag, get_root_prefix,
    },
};
use gannet_memory::build_plain_tree;
use gannet_store::{BlockStore, BlockStoreOptions, WantUpdate};

const REPOSITORY: RepositoryId = RepositoryId([1; 32]);
const REMOTE: PeerKey = PeerKey([2; 32]);

fn open_store(directory: &Path) -> BlockStore {
    BlockStore::open(directory, BlockStoreOptions::default()).unwrap()
}

/// Stores a complete tree of 5 data blocks and 3 manifests.
fn add_file(store: &BlockStore, seed: u8) -> (Root, Vec<VerifiedBlock>) {
    let blocks = build_plain_tree((0..5).map(|index| vec![seed; 100 + index]), 3);
    store.put_blocks(&REPOSITORY, &blocks).unwrap();
    let root = store
        .measure_root(&REPOSITORY, blocks[7].get_id())
        .unwrap()
        .unwrap();
    store.add_roots(&REPOSITORY, &[root]).unwrap();
    (root, blocks)
}

fn apply_updates(store: &BlockStore, updates: impl IntoIterator<Item = TransferUpdate>) {
    let updates = updates.into_iter().collect();
    store
        .write_batch(&TransferBatch {
            updates,
            ..TransferBatch::default()
        })
        .unwrap();
}

fn acknowledge(store: &BlockStore, root: Root, is_held: bool) {
    apply_updates(
        store,
        [TransferUpdate::Acknowledge {
            remote: REMOTE,
            repository: REPOSITORY,
            roots: vec![root.id],
            is_held,
        }],
    );
}

fn list_offers(store: &BlockStore) -> Vec<Root> {
    store
        .list_unacknowledged(&REMOTE, &REPOSITORY, 0, 100)
        .unwrap()
        .0
}

fn list_want_ids(store: &BlockStore, after: Option<(u64, BlockId)>) -> Vec<BlockId> {
    store
        .list_wants(
            &REPOSITORY,
            after.map(|(bytes, id)| WantedRoot::new(id, bytes).get_key()),
            100,
        )
        .unwrap()
        .iter()
        .map(|want| want.root.id)
        .collect()
}

#[test]
fn acknowledgements_end_offers_until_they_expire() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let roots = [1, 2, 3].map(|seed| add_file(&store, seed).0);
    let count_not_held = || {
        store
            .count_not_held(&REPOSITORY, &[PeerKey::ZERO, REMOTE])
            .unwrap()
    };
    acknowledge(&store, roots[1], true);
    assert_eq!(
        (list_offers(&store), count_not_held()),
        (vec![roots[0], roots[2]], 16)
    );
    acknowledge(&store, roots[0], true);
    acknowledge(&store, roots[2], false);
    assert_eq!((list_offers(&store), count_not_held()), (vec![], 8));
    assert_eq!(
        store.list_holders(&REPOSITORY, &roots[0].id).unwrap(),
        [REMOTE]
    );
    assert_eq!(store.list_holders(&REPOSITORY, &roots[2].id).unwrap(), []);
    let later = add_file(&store, 4).0;
    for (tag, expected) in [([0; 4], 1), (compute_loss_tag(&REPOSITORY), 4)] {
        apply_updates(
            &store,
            [TransferUpdate::Invalidate {
                remote: REMOTE,
                tags: Some(vec![tag]),
                loss_cursor: None,
            }],
        );
        assert_eq!(
            (list_offers(&store).len(), list_offers(&store).last()),
            (expected, Some(&later))
        );
    }
}

#[test]
fn revision_from_a_concurrent_connection_to_another_incarnation_invalidates_everything() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let root = add_file(&store, 1).0;
    let revisions = [1, 2, 3].map(|incarnation| StoreRevision {
        incarnation,
        cursor: RootCursor {
            sequence: 5,
            digest: 0,
        },
    });
    let store_revision = |revision, checked| {
        let batch = TransferBatch {
            updates: vec![TransferUpdate::StoreRevision {
                remote: REMOTE,
                revision,
                checked,
            }],
            ..TransferBatch::default()
        };
        store.write_batch(&batch).unwrap()
    };
    store_revision(revisions[0], None);
    acknowledge(&store, root, true);
    assert_eq!(store_revision(revisions[1], Some(revisions[0])), []);
    assert_eq!(list_offers(&store), []);
    assert_eq!(store_revision(revisions[2], Some(revisions[0])), [REMOTE]);
    assert_eq!(list_offers(&store), [root]);
}

#[test]
fn revision_survives_a_restart_but_not_a_rollback() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    add_file(&store, 1);
    let earlier = store.issue_revision().unwrap();
    let paths = ["blocks.sqlite", "blocks.sqlite-wal"].map(|name| directory.path().join(name));
    let backup = paths.clone().map(|path| fs::read(path).unwrap());
    add_file(&store, 2);
    let later = store.issue_revision().unwrap();
    drop(store);
    assert_eq!(
        open_store(directory.path()).contains_cursor(&later.cursor),
        Ok(true)
    );
    paths
        .iter()
        .zip(backup)
        .for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    let store = open_store(directory.path());
    (3..6).for_each(|seed| drop(add_file(&store, seed)));
    assert!(store.issue_revision().unwrap().cursor.sequence > later.cursor.sequence);
    assert_eq!(
        [earlier, later].map(|revision| store.contains_cursor(&revision.cursor).unwrap()),
        [true, false]
    );
}

#[test]
fn copies_that_diverge_reject_the_revisions_of_each_other() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let original = open_store(directories[0].path());
    let root = add_file(&original, 1).0;
    let common = original.issue_revision().unwrap().cursor;
    for name in ["blocks.sqlite", "blocks.sqlite-wal"] {
        let [source, destination] = directories
            .each_ref()
            .map(|directory| directory.path().join(name));
        fs::copy(source, destination).unwrap();
    }
    let copy = open_store(directories[1].path());
    add_file(&original, 2);
    copy.forget_roots(&REPOSITORY, &[root.id]).unwrap();
    let [first, second] = [&original, &copy].map(|store| store.issue_revision().unwrap().cursor);
    assert_eq!(first.sequence, second.sequence);
    let check_cursors = |store: &BlockStore| {
        [common, first, second].map(|cursor| store.contains_cursor(&cursor).unwrap())
    };
    assert_eq!(check_cursors(&original), [true, true, false]);
    assert_eq!(check_cursors(&copy), [true, false, true]);
}

#[test]
fn lost_block_makes_its_root_wanted_and_is_reported_until_it_is_regained() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let ((root, blocks), (intact, _)) = (add_file(&store, 1), add_file(&store, 2));
    store
        .delete_blocks(&REPOSITORY, &[blocks[2].get_id()])
        .unwrap();
    let get_states = || {
        store
            .get_root_states(&REPOSITORY, &[root.id, intact.id])
            .unwrap()
    };
    let prefixes = [root.id, intact.id, BlockId::ZERO].map(|id| get_root_prefix(&id));
    let find_roots = || store.find_complete_roots(&REPOSITORY, &prefixes).unwrap();
    assert_eq!(get_states(), [RootState::Wanted; 2]);
    assert_eq!(find_roots(), [None; 3]);
    assert_eq!(store.list_losses(0).unwrap().0, [REPOSITORY]);
    assert_eq!(
        [(); 2].map(|()| store.reconcile_damage().unwrap()),
        [Some(REPOSITORY), None]
    );
    store.set_wants(&REPOSITORY, &[]).unwrap();
    assert_eq!(get_states(), [RootState::Wanted, RootState::Complete]);
    assert_eq!(find_roots(), [None, Some(intact.id), None]);
    let (repositories, loss_cursor) = store.list_losses(0).unwrap();
    assert_eq!(
        (repositories, store.list_losses(loss_cursor).unwrap().0),
        (vec![REPOSITORY], vec![])
    );
    let batch = TransferBatch {
        blocks: vec![(REPOSITORY, blocks[2].clone())],
        roots: vec![(REPOSITORY, root)],
        updates: Vec::new(),
    };
    store.write_batch(&batch).unwrap();
    assert_eq!(
        (get_states(), store.list_losses(0).unwrap().0),
        (vec![RootState::Complete; 2], vec![])
    );
    assert_eq!(list_want_ids(&store, None), []);
}

#[test]
fn wants_are_listed_smallest_first_and_exclude_complete_roots() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let (complete, ids) = (
        add_file(&store, 1).0.id,
        [1, 2, 3].map(|byte| BlockId([byte; 32])),
    );
    store
        .set_wants(
            &REPOSITORY,
            &[(ids[0], 30), (ids[1], 10), (complete, 5), (ids[2], 10)],
        )
        .unwrap();
    assert_eq!(list_want_ids(&store, None), [ids[1], ids[2], ids[0]]);
    assert_eq!(list_want_ids(&store, Some((10, ids[1]))), [ids[2], ids[0]]);
    store
        .set_wants(&REPOSITORY, &[(ids[0], 30), (ids[0], 30)])
        .unwrap();
    assert_eq!(
        (list_want_ids(&store, None), store.sum_wants(&REPOSITORY)),
        (vec![ids[0]], Ok(30))
    );
}

#[test]
fn partial_blocks_survive_a_restart_and_are_bounded() {
    let directory = tempfile::tempdir().unwrap();
    let ids: Vec<_> = (0..=MAX_PARTIAL_BLOCKS as u8)
        .map(|byte| BlockId([byte; 32]))
        .collect();
    let partial = PartialBlock {
        prefix: vec![7; 100],
        source: Some(REMOTE),
    };
    let updates = ids.iter().map(|id| TransferUpdate::Partial {
        repository: REPOSITORY,
        id: *id,
        partial: Some(partial.clone()),
    });
    apply_updates(&open_store(directory.path()), updates);
    let partials = open_store(directory.path())
        .read_partial_blocks(&REPOSITORY, &ids[..2])
        .unwrap();
    assert_eq!(partials, [(ids[1], partial)]);
}

#[test]
fn ban_is_listed_until_it_expires_or_is_removed() {
    let directory = tempfile::tempdir().unwrap();
    let ban = Ban {
        strike_count: 2,
        banned_at: Duration::from_secs(1000),
    };
    apply_updates(
        &open_store(directory.path()),
        [TransferUpdate::Ban {
            remote: REMOTE,
            ban,
        }],
    );
    let store = open_store(directory.path());
    assert_eq!(store.list_bans(ban.banned_at).unwrap(), [(REMOTE, ban)]);
    assert_eq!(
        store
            .list_bans(ban.banned_at + 4 * Ban::FIRST_DURATION)
            .unwrap(),
        []
    );
    assert_eq!(
        [(); 2].map(|()| store.remove_ban(&REMOTE).unwrap()),
        [true, false]
    );
    assert_eq!(store.load_remote(&REMOTE).unwrap().ban, None);
}

#[test]
fn wants_are_listed_by_class_and_a_complete_version_ends_those_of_older_ones() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let [oldest, older, newest, report] = [1, 2, 3, 4].map(|byte| BlockId([byte; 32]));
    let create_photograph = |id, successor| WantedRoot {
        id,
        bytes: 10,
        class: TransferClass::Media,
        successor,
    };
    let mut wants = [
        create_photograph(oldest, Some(older)),
        create_photograph(older, Some(newest)),
        create_photograph(newest, None),
        WantedRoot::new(report, 99),
    ];
    replace_wants(&store, &wants);
    assert_eq!(list_want_ids(&store, None), [report, oldest, older, newest]);
    wants[2].class = TransferClass::First;
    replace_wants(&store, &wants);
    assert_eq!(list_want_ids(&store, None), [newest, report, oldest, older]);

    let root = gannet_core::transfer::Root {
        id: older,
        tree_bytes: 10,
        block_count: 1,
    };
    store.add_roots(&REPOSITORY, &[root]).unwrap();
    assert_eq!(list_want_ids(&store, None), [newest, report]);
}

fn replace_wants(store: &BlockStore, wants: &[WantedRoot]) {
    let update = WantUpdate {
        roots: &Vec::from_iter(wants.iter().map(|want| (0, *want))),
        ..WantUpdate::default()
    };
    assert!(store.update_wants(&REPOSITORY, &update).unwrap());
}

#[test]
fn wants_from_an_outdated_state_drop_no_other_want() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let [first, second] = [1, 2].map(|byte| WantedRoot::new(BlockId([byte; 32]), byte.into()));
    let update_wants = |want, previous_state, state| {
        let update = WantUpdate {
            roots: &[(0, want)],
            previous_state,
            state,
            ..WantUpdate::default()
        };
        store.update_wants(&REPOSITORY, &update).unwrap()
    };
    assert!(update_wants(first, None, Some(b"first")));
    assert!(!update_wants(second, None, Some(b"second")));
    assert_eq!(list_want_ids(&store, None), [first.id]);
    assert!(update_wants(second, Some(b"first"), Some(b"second")));
    assert_eq!(list_want_ids(&store, None), [second.id]);
}

#[test]
fn want_stays_until_its_last_source_drops_it_and_has_the_soonest_class() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let [shared, other] =
        [1, 2].map(|byte| WantedRoot::new(BlockId([byte; 32]), 3 - u64::from(byte)));
    let urgent = WantedRoot {
        class: TransferClass::First,
        ..shared
    };
    let update_wants = |sources: Option<&[i64]>, roots: &[(i64, WantedRoot)]| {
        let state = Some(&b"state"[..]);
        let update = WantUpdate {
            sources,
            roots,
            previous_state: sources.and(state),
            state,
            is_state_due: false,
        };
        assert!(store.update_wants(&REPOSITORY, &update).unwrap());
        list_want_ids(&store, None)
    };
    assert_eq!(
        update_wants(None, &[(1, shared), (3, other)]),
        [other.id, shared.id]
    );
    assert_eq!(
        update_wants(Some(&[2]), &[(2, urgent)]),
        [shared.id, other.id]
    );
    assert_eq!(
        update_wants(Some(&[2]), &[(2, shared)]),
        [other.id, shared.id]
    );
    assert_eq!(update_wants(Some(&[1]), &[]), [other.id, shared.id]);
    assert_eq!(update_wants(Some(&[2]), &[]), [other.id]);
}

#[test]
fn listing_omits_the_wants_that_every_remote_lacks_until_it_reports_them() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let ids = [1, 2, 3, 4, 5].map(|seed| BlockId([seed; 32]));
    let mut wants = ids.map(|id| WantedRoot {
        class: TransferClass::Media,
        ..WantedRoot::new(id, 1000)
    });
    wants[0].class = TransferClass::Document;
    wants[4].successor = Some(ids[3]);
    let update = WantUpdate {
        roots: &wants.map(|want| (0, want)),
        ..WantUpdate::default()
    };
    assert!(store.update_wants(&REPOSITORY, &update).unwrap());
    let (cursor, other_remote) = (store.issue_revision().unwrap().cursor, PeerKey([3; 32]));
    let watch_roots = |remote, roots: &[BlockId]| TransferUpdate::Watch {
        remote,
        repository: REPOSITORY,
        roots: roots.to_vec(),
        cursor,
    };
    let list_seeds = |remotes: &[PeerKey], after, limit| {
        let (wants, omits_work) =
            (store.list_obtainable_wants(&REPOSITORY, remotes, after, limit)).unwrap();
        (
            Vec::from_iter(wants.iter().map(|want| want.root.id.0[0])),
            omits_work,
        )
    };

    apply_updates(&store, [watch_roots(REMOTE, &ids[..4])]);
    assert_eq!(list_seeds(&[REMOTE], None, 9), (vec![4, 5], true));
    for remotes in [&[][..], &[REMOTE, other_remote]] {
        assert_eq!(list_seeds(remotes, None, 9), (vec![1, 2, 3, 4, 5], false));
    }

    apply_updates(&store, [watch_roots(other_remote, &ids[..2])]);
    let remotes = [REMOTE, other_remote];
    assert_eq!(list_seeds(&remotes, None, 2), (vec![3, 4], true));
    assert_eq!(list_seeds(&remotes, Some(wants[3].get_key()), 2).0, [5]);

    let advance = TransferUpdate::AdvanceWatch {
        remote: REMOTE,
        repository: REPOSITORY,
        cursor,
        completions: Some((vec![get_root_prefix(&ids[0])], cursor)),
    };
    apply_updates(&store, [advance]);
    assert_eq!(list_seeds(&remotes, None, 9), (vec![1, 3, 4, 5], false));
}
