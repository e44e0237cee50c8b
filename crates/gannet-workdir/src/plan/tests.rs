//! Tests of the planner alone.

use gannet_core::OperationId;
use gannet_local::FileEntry;
use gannet_model::{Base, ContentRef, FileSet, TreePath, VersionRef};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{Plan, planner::*};
use crate::{
    filesystem::FileStat,
    record::Record,
    state::{AbsentFile, AbsentTotals},
};

/// The numbers of a version's operation and of its content.
type TestVersion = Option<(u8, u8)>;

fn create_entry(path: &TreePath, (operation, content): (u8, u8)) -> FileEntry {
    let version = OperationId([operation; 32]);
    FileEntry {
        path: path.clone(),
        base: Base {
            source_path: path.clone(),
            versions: vec![VersionRef::new(operation.into(), &version)],
        },
        version,
        size: content.into(),
        mtime_ns: operation.into(),
        executable: false,
        content: ContentRef::Inline {
            hash: [content; 32],
        },
        position: operation.into(),
    }
}

fn create_observation(
    path: &str,
    record: TestVersion,
    entry: TestVersion,
    facts: Facts,
) -> Observation {
    let path = TreePath::new(path).unwrap();
    let stat = FileStat {
        size: 0,
        mtime_ns: 0,
        ctime_ns: 0,
        inode: 1,
        executable: false,
    };
    Observation {
        record: record.map(|version| Record::new(&create_entry(&path, version), stat)),
        entry: entry.map(|version| create_entry(&path, version)),
        rows: StoredRows::default(),
        facts: Facts {
            is_set_part: FileSet::find(&path).is_some(),
            ..facts
        },
        path,
    }
}

fn create_plan(observations: &[Observation]) -> Plan {
    let mut planner = Planner::default();
    observations
        .iter()
        .for_each(|observation| planner.add_path(observation.clone()));
    planner.finish()
}

/// Returns the effects of `plan` on `path`, separated by spaces.
fn describe_effects(plan: &Plan, path: &str) -> String {
    let update = &plan.update;
    let tasks = (plan.tasks.iter()).map(|task| {
        (
            &task.path,
            task.size.map_or("remove", |_| "write").to_owned(),
        )
    });
    let records = (update.records.iter())
        .map(|(path, new)| (path, new.as_ref().map_or("forget", |_| "rebase").to_owned()));
    let absent = (update.absent_files.iter()).map(|(path, file)| {
        (
            path,
            file.map_or("present".to_owned(), |file| format!("{:?}", file.reason)),
        )
    });
    let pending = update
        .pending
        .iter()
        .map(|(path, _)| (path, "pending".to_owned()));
    let settled = update
        .settled
        .iter()
        .map(|path| (path, "settled".to_owned()));
    let unsearched = plan
        .unsearched
        .iter()
        .map(|path| (path, "search".to_owned()));
    let effects = tasks
        .chain(records)
        .chain(absent)
        .chain(pending)
        .chain(settled)
        .chain(unsearched);
    Vec::from_iter(
        effects
            .filter(|(other, _)| other.as_str() == path)
            .map(|(_, effect)| effect),
    )
    .join(" ")
}

#[test]
fn single_path_gets_the_action_of_its_row() {
    let (old, equal, new) = (Some((1, 1)), Some((2, 1)), Some((2, 2)));
    let ready = Facts::default();
    let incomplete = Facts {
        readiness: Readiness::Incomplete,
        ..ready
    };
    let with_visibility = |visibility| Facts {
        visibility,
        ..ready
    };
    for (record, entry, facts, expected) in [
        (None, None, ready, ""),
        (old, old, ready, ""),
        (old, equal, ready, "rebase"),
        (old, new, ready, "write"),
        (None, new, ready, "write"),
        (old, None, ready, "remove"),
        (None, new, incomplete, "WaitingCreation"),
        (old, new, incomplete, "WaitingUpdate"),
        (
            old,
            new,
            Facts {
                recheck: Recheck::UntilSearched,
                ..incomplete
            },
            "WaitingUpdate pending search",
        ),
        (
            old,
            new,
            Facts {
                recheck: Recheck::Always,
                ..incomplete
            },
            "WaitingUpdate pending",
        ),
        (
            old,
            new,
            Facts {
                has_lost_base: true,
                ..incomplete
            },
            "WaitingUpdate pending",
        ),
        (
            old,
            new,
            Facts {
                readiness: Readiness::Postponed,
                ..ready
            },
            "WaitingUpdate pending",
        ),
        (
            None,
            new,
            with_visibility(Visibility::Unselected),
            "Unselected",
        ),
        (old, new, with_visibility(Visibility::Unsynced), ""),
        (old, old, with_visibility(Visibility::SideFile), "forget"),
        (None, new, with_visibility(Visibility::SideFile), ""),
    ] {
        let plan = create_plan(&[create_observation("a", record, entry, facts)]);
        assert_eq!(
            describe_effects(&plan, "a"),
            expected,
            "{record:?} {entry:?} {facts:?}"
        );
    }
}

#[test]
fn parts_of_a_set_change_together() {
    let (old, equal, new) = (Some((1, 1)), Some((2, 1)), Some((2, 2)));
    for (main_entry, readiness, expected) in [
        (
            new,
            Readiness::Ready,
            ["write", "write", "remove", "pending", "write"],
        ),
        (
            new,
            Readiness::Incomplete,
            [
                "WaitingUpdate",
                "WaitingUpdate",
                "pending",
                "pending",
                "write",
            ],
        ),
    ] {
        let observations = [
            create_observation(
                "a.shp",
                old,
                main_entry,
                Facts {
                    readiness,
                    ..Facts::default()
                },
            ),
            create_observation("a.dbf", old, new, Facts::default()),
            create_observation("a.qix", old, None, Facts::default()),
            create_observation("a.prj", old, equal, Facts::default()),
            create_observation("b.dbf", old, new, Facts::default()),
        ];
        let plan = create_plan(&observations);
        assert_eq!(
            observations.map(|part| describe_effects(&plan, &part.path)),
            expected
        );
        assert!(plan.has_withheld_records);
    }
}

fn generate_observations(rng: &mut ChaCha8Rng) -> Vec<Observation> {
    let paths = ["a.shp", "a.dbf", "a.prj", "b.shp", "b.shx", "c", "d/c", "e"];
    Vec::from_iter(paths.map(|path| {
        let [record, entry] = [(); 2].map(|()| {
            rng.random_bool(0.7)
                .then(|| (rng.random_range(1..3), rng.random_range(1..3)))
        });
        let mut observation = create_observation(path, record, entry, Facts::default());
        if observation.get_difference() == Difference::Content && entry.is_some() {
            let readiness = [
                Readiness::Ready,
                Readiness::Ready,
                Readiness::Incomplete,
                Readiness::Postponed,
            ];
            observation.facts.readiness = *readiness.choose(rng).unwrap();
            if record.is_none() && rng.random_bool(0.2) {
                observation.facts.visibility = Visibility::Unselected;
            }
        }
        observation.rows.pending = [None, Some(None), Some(Some("blocked".to_owned()))]
            .choose(rng)
            .unwrap()
            .clone();
        observation.rows.absent = rng
            .random_bool(0.3)
            .then(|| AbsentFile::new_waiting(rng.random(), rng.random_range(1..3)));
        observation
    }))
}

/// Returns what `observation` becomes once all of `plan` has succeeded.
fn apply_plan(plan: &Plan, mut observation: Observation) -> Observation {
    let (path, update) = (observation.path.clone(), &plan.update);
    if plan.tasks.iter().any(|task| task.path == path) {
        let stat = FileStat {
            size: 0,
            mtime_ns: 0,
            ctime_ns: 0,
            inode: 2,
            executable: false,
        };
        observation.record = observation
            .entry
            .as_ref()
            .map(|entry| Record::new(entry, stat));
        observation.rows.pending = None;
    }
    for (_, record) in update.records.iter().filter(|(other, _)| *other == path) {
        observation.record = record.clone();
    }
    for (_, file) in update
        .absent_files
        .iter()
        .filter(|(other, _)| *other == path)
    {
        observation.rows.absent = *file;
    }
    observation
        .rows
        .pending
        .take_if(|_| update.settled.contains(&path));
    for (_, reason) in update.pending.iter().filter(|(other, _)| *other == path) {
        observation.rows.pending = Some(reason.clone());
    }
    observation
}

fn sum_absent_files(observations: &[Observation]) -> AbsentTotals {
    let mut totals = AbsentTotals::default();
    observations
        .iter()
        .for_each(|observation| totals.replace_row(None, observation.rows.absent));
    totals
}

#[test]
fn random_plans_forget_no_path_ignore_the_order_and_converge() {
    for seed in 0..2000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut observations = generate_observations(&mut rng);
        let plan = create_plan(&observations);
        observations.shuffle(&mut rng);
        let shuffled_plan = create_plan(&observations);
        let next = Vec::from_iter(
            observations
                .iter()
                .map(|observation| apply_plan(&plan, observation.clone())),
        );
        assert_eq!(
            sum_absent_files(&observations).add_difference(plan.absent_difference),
            sum_absent_files(&next)
        );
        for Observation { path, rows, .. } in next
            .iter()
            .filter(|next| next.get_difference() != Difference::None)
        {
            assert!(
                rows.pending.is_some() || rows.absent.is_some(),
                "seed {seed}: {path} is forgotten"
            );
            let has_changed_part = plan
                .tasks
                .iter()
                .any(|task| FileSet::is_shared(&task.path, path));
            assert!(
                !(plan.waiting.contains(path) && has_changed_part),
                "seed {seed}: the set of {path} is torn"
            );
        }
        // The second plan updates the withheld records.
        let second_plan = create_plan(&next);
        assert_eq!(second_plan.tasks, [], "seed {seed}");
        let last = Vec::from_iter(
            next.into_iter()
                .map(|observation| apply_plan(&second_plan, observation)),
        );
        let last_plan = create_plan(&last);
        for Observation { path, .. } in &observations {
            assert_eq!(
                describe_effects(&plan, path),
                describe_effects(&shuffled_plan, path),
                "seed {seed}"
            );
            assert_eq!(
                describe_effects(&last_plan, path),
                "",
                "seed {seed}: {path}"
            );
        }
    }
}

/// Returns the moves of a checkout that removes and creates files, each given as its path and the number of its content.
fn find_moves(removed: &[(&str, u8)], created: &[(&str, u8)]) -> Vec<String> {
    let removals = removed.iter().map(|(path, content)| {
        let mut observation = create_observation(path, Some((1, *content)), None, Facts::default());
        observation
            .record
            .iter_mut()
            .for_each(|record| record.stat.mtime_ns = 2);
        observation
    });
    let creations = (created.iter()).map(|(path, content)| {
        create_observation(path, None, Some((2, *content)), Facts::default())
    });
    let moves =
        super::find_directory_moves(&create_plan(&Vec::from_iter(removals.chain(creations))).tasks);
    Vec::from_iter(
        moves
            .iter()
            .map(|found| format!("{} {} {}", found.source, found.target, found.pairs.len())),
    )
}

#[test]
fn outermost_directory_whose_files_all_reappear_is_a_move() {
    type Files<'a> = &'a [(&'a str, u8)];
    let old: Files = &[("a/1", 1), ("a/b/1", 2), ("a/b/2", 3), ("a.txt", 4)];
    let cases: [(Files, Files, &[&str]); 7] = [
        (
            old,
            &[("x/y/1", 1), ("x/y/b/1", 2), ("x/y/b/2", 3), ("x/y/new", 5)],
            &["a x/y 3"],
        ),
        (
            old,
            &[("x/1", 9), ("x/b/1", 2), ("x/b/2", 3)],
            &["a/b x/b 2"],
        ),
        (old, &[("x/1", 1), ("x/b/1", 2), ("x/b/renamed", 3)], &[]),
        (old, &[("1", 1), ("b/1", 2), ("b/2", 3)], &["a/b b 2"]),
        // Equal directories cannot share a target.
        (&[("a/1", 1), ("b/1", 1)], &[("c/1", 1)], &["a c 1"]),
        // The rename of `a` would carry the second target away.
        (
            &[("a/1", 1), ("c/1", 2)],
            &[("b/1", 1), ("a/d/1", 2)],
            &["a b 1"],
        ),
        (&[("a/1", 1)], &[("a/b/1", 1)], &[]),
    ];
    for (removed, created, expected) in cases {
        assert_eq!(find_moves(removed, created), expected, "{created:?}");
    }
}
