//! The fixed subset of seeds that CI runs.

/// The cases that both simulations of content must exercise.
const TRANSFER_CASES: [&str; 4] = [
    "sync: a preview preceded its file",
    "sync: at a site",
    "sync: ended with a hold",
    "sync: with release 0.4.0",
];

#[test]
fn seeds_keep_every_promise_and_exercise_every_case() {
    let counters = gannet_sim::run_seeds(0..600, gannet_sim::run_seed)
        .unwrap_or_else(|(seed, violation)| panic!("seed {seed}: {violation}"));
    let cases: Vec<_> = counters.iter().map(|(name, _)| name).collect();
    for expected in [
        "convergence: direct",
        "fault: device clone",
        "fault: device restore",
        "fault: relay rollback",
        "fault: relay wipe",
        "lie ended the connection",
        "membership: remove",
        "message: Release",
        "message: Stage",
        "retry: CursorReset",
        "retry: DigestMismatch",
        "retry: Fork",
        "retry: Revoked",
        "retry: UnknownGrant",
        "summary: different",
        "summary: equal",
        "tree: equal",
    ] {
        assert!(cases.contains(&expected), "no seed exercises {expected:?}");
    }
}

#[test]
fn custody_seeds_lose_no_version_and_report_nothing_falsely_as_held() {
    let counters = gannet_sim::run_seeds(0..300, gannet_sim::run_custody_seed)
        .unwrap_or_else(|(seed, violation)| panic!("seed {seed}: {violation}"));
    for expected in [
        "bundle",
        "check: a new member fetched held files",
        "checkout: last copy stored",
        "compact: blocks dropped",
        "evict: done",
        "evict: refused",
        "fault: relay rollback",
        "fault: relay wipe",
        "removed device destroyed",
        "sync: dishonest relay",
        "check: the relay has the reported work",
    ]
    .into_iter()
    .chain(TRANSFER_CASES)
    {
        assert!(
            counters.iter().any(|(name, _)| name == expected),
            "no seed exercises {expected:?}"
        );
    }
}

#[test]
fn theft_seeds_lose_no_version() {
    let counters = gannet_sim::run_seeds(0..100, gannet_sim::run_theft_seed)
        .unwrap_or_else(|(seed, violation)| panic!("seed {seed}: {violation}"));
    for expected in [
        "approval: accomplice",
        "check: a new member fetched a live version",
        "check: a purged root is erased",
        "edit: restore",
        "erasure: device",
        "erasure: device, a delta of which it has a copy",
        "erasure: relay",
        "erasure: relay, a delta with its base",
        "release: retention",
        "release: stolen device",
        "replacement: excluded version",
        "replacement: forged",
        "replacement: other writer's version",
        "replacement: own version",
        "sync: removal withheld",
        "check: a new member fetched held files",
    ]
    .into_iter()
    .chain(TRANSFER_CASES)
    {
        assert!(
            counters.iter().any(|(name, _)| name == expected),
            "no seed exercises {expected:?}"
        );
    }
}

#[test]
fn directory_seeds_lose_no_record_and_make_no_needless_conflict() {
    let counters = gannet_sim::run_seeds(0..100, gannet_sim::run_directory_seed)
        .unwrap_or_else(|(seed, violation)| panic!("seed {seed}: {violation}"));
    for expected in [
        "check: an open database keeps its keys",
        "checkout: Error inside",
        "checkout: FullDisk inside",
        "checkout: Kill inside",
        "checkout: PowerLoss inside",
        "checkout: Race inside",
        "checkout: blocked: a process has the database open",
        "checkout: blocked: it has an uncommitted edit",
        "checkout: open database updated",
        "commit: Error inside",
        "commit: PowerLoss inside",
        "commit: Race inside",
        "commit: ambiguous save",
        "commit: deletion of an unread update",
        "commit: stale save",
        "turn: no conflict",
        "user: deletion of an unread update",
        "user: rename",
        "user: row corrected by its key",
        "user: stale save over unseen records",
    ] {
        assert!(
            counters.iter().any(|(name, _)| name == expected),
            "no seed exercises {expected:?}"
        );
    }
}

#[test]
fn late_content_seeds_lose_no_record_behind_an_intermediate_version() {
    let counters = gannet_sim::run_seeds(0..20, gannet_sim::run_late_content_seed)
        .unwrap_or_else(|(seed, violation)| panic!("seed {seed}: {violation}"));
    assert!((counters.iter()).any(|(name, _)| name == "checkout: intermediate version"));
}

/// An expected failure; see `docs/known-issues.md`. A change of the simulation or of the product's calls can also end it.
#[test]
#[cfg(target_os = "linux")]
fn open_file_set_seeds_still_mix_versions() {
    let seed = 920_000_036;
    let result = gannet_sim::run_file_set_seed(seed, false);
    assert!(
        matches!(result, Err(gannet_sim::Violation::MixedFileSet { .. })),
        "seed {seed} no longer mixes a set; remove it here and from docs/known-issues.md"
    );
}

#[test]
fn file_set_seeds_mix_no_versions() {
    let counters = gannet_sim::run_seeds(0..30, gannet_sim::run_file_set_seed)
        .unwrap_or_else(|(seed, violation)| panic!("seed {seed}: {violation}"));
    assert!((counters.iter()).any(|(name, _)| name == "checkout: PowerLoss inside"));
}

/// The seed fails if a summary omits the responder's cursor.
#[test]
fn sync_of_equal_histories_moves_no_operation_after_a_relay_restore() {
    gannet_sim::run_seed(15_340, false).unwrap();
}

#[test]
fn a_seed_reproduces_its_run() {
    for simulate in [
        gannet_sim::run_seed,
        gannet_sim::run_custody_seed,
        #[cfg(target_os = "linux")]
        gannet_sim::run_directory_seed,
        gannet_sim::run_theft_seed,
    ] {
        for seed in 0..10 {
            assert_eq!(
                simulate(seed, false).unwrap(),
                simulate(seed, false).unwrap()
            );
        }
    }
}

#[test]
fn purge_completes_after_retention_has_erased_the_copy_of_a_delta() {
    gannet_sim::run_theft_seed(131_006_289, false).unwrap();
}

#[test]
fn revived_version_reaches_a_new_member_through_its_copy() {
    gannet_sim::run_theft_seed(2_272_008_058, false).unwrap();
}

#[test]
fn device_may_erase_a_delta_after_compacting_its_own_copy() {
    gannet_sim::run_theft_seed(770_005_045, false).unwrap();
}

/// In the first three, a current delta of an unapproved purge's content has a removed author.
#[test]
fn theft_seeds_with_excluded_edits_keep_live_versions_and_erase_purged_roots() {
    for seed in [
        880_000_972,
        880_002_351,
        880_029_534,
        880_042_455,
        880_045_131,
        880_047_020,
        880_052_708,
    ] {
        gannet_sim::run_theft_seed(seed, false).unwrap();
    }
}

/// The owner commits a copy in its last sync of the final rounds.
#[test]
fn copy_from_the_last_sync_reaches_a_new_member() {
    for seed in [2_276_000_255, 2_276_019_821] {
        gannet_sim::run_theft_seed(seed, false).unwrap();
    }
}

/// In the first seed, the stolen device renames a replaced delta, and names that version and the delta's copy in forged
/// replacements. One seed in 250 needs such a copy, and a change of the block engine makes it another.
#[test]
fn revived_version_is_restored_from_its_copy() {
    let has_case = (2_311_001_157..).take(2000).any(|seed| {
        let counters = gannet_sim::run_theft_seed(seed, false)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        (counters.iter()).any(|(name, _)| name == "replacement: revived version")
    });
    assert!(has_case, "no seed restores a revived version");
}
