//! Every device computes a merge itself, so this build must compute what release 0.4.0 does, byte for byte.
//!
//! `GANNET_TEST_SEED` and `GANNET_TEST_ROUND_COUNT` set the seed and the length of a longer run.

mod edits;

use std::{collections::BTreeMap, env};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

type Generator = fn(&mut ChaCha8Rng, usize) -> Vec<u8>;
type Editor = fn(&mut ChaCha8Rng, &[u8]) -> Vec<u8>;

/// Four editors, two of each release, edit a file of each of `row_counts` and sync at random. After each round
/// two readers, one of each release, must have the same merged files and the same refusals.
fn compare_releases(extension: &str, row_counts: &[usize], generate: Generator, edit: Editor) {
    let released: &'static str = env::var("GANNET_0_4_0").unwrap_or_default().leak();
    if check_prerequisite(&[released, "--version"]).is_none() {
        return;
    }
    let read_setting = |name, default| env::var(name).map_or(default, |text| text.parse().unwrap());
    let rng = &mut ChaCha8Rng::seed_from_u64(read_setting("GANNET_TEST_SEED", 1));
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let mut devices = ["a", "b", "c", "d", "e", "f"].map(|name| environment.create_device(name));
    (devices.iter_mut().step_by(2)).for_each(|device| device.executable = released);
    share_repository(&relay, &devices);
    let (editors, readers) = devices.split_at(4);
    let paths =
        Vec::from_iter((0..row_counts.len()).map(|index| format!("{index}/table.{extension}")));
    for (path, row_count) in paths.iter().zip(row_counts) {
        editors[0].write_file(path, generate(rng, *row_count));
    }
    devices
        .iter()
        .for_each(|device| _ = device.run_ok(&["sync"]));
    let mut merge_count = 0;
    for round in 0..read_setting("GANNET_TEST_ROUND_COUNT", 4) {
        let mut saved = BTreeMap::<_, Vec<_>>::new();
        for editor in editors {
            for _ in 0..rng.random_range(1..3) {
                for path in &paths {
                    if rng.random_bool(0.6) {
                        editor.write_file(path, edit(rng, &editor.read_file(path).unwrap()));
                    }
                    saved
                        .entry(path)
                        .or_default()
                        .extend(editor.read_file(path));
                }
                editor.run(&["commit"]);
            }
        }
        for _ in editors {
            editors[rng.random_range(0..editors.len())].run(&["sync"]);
        }
        let [expected, actual] = [0, 1].map(|index| {
            // The second sync fetches what a merge has asked for.
            (0..2).for_each(|_| _ = readers[index].run(&["sync"]));
            let mut files = readers[index].read_files();
            // In a conflict, the order in which contents arrived decides what has the plain name.
            let conflicts = readers[index].run(&["conflicts"]).get_text().to_owned();
            let lines = conflicts.lines().filter(|line| !line.contains("  by "));
            let lines = Vec::from_iter(lines.map(String::from));
            files.retain(|path, _| paths.contains(path) && !lines.contains(path));
            (files, lines)
        });
        assert_eq!(actual.1, expected.1, "round {round}");
        for path in expected.0.keys().chain(actual.0.keys()) {
            assert!(
                actual.0.get(path) == expected.0.get(path),
                "round {round}: {path} differs"
            );
        }
        merge_count += (actual.0.iter())
            .filter(|(path, content)| !saved[path].contains(content))
            .count();
    }
    assert!(merge_count > 0, "no file had content that no editor had");
}

#[test]
fn csv_files_merge_as_in_release_0_4_0() {
    let row_counts = [0, 3, 40, 40, 3000, 3000, 3000, 20_000].repeat(2);
    compare_releases("csv", &row_counts, edits::generate_csv, edits::edit_csv);
}

#[test]
fn databases_merge_as_in_release_0_4_0() {
    let row_counts = [40, 40, 400, 3000].repeat(2);
    compare_releases(
        "gpkg",
        &row_counts,
        edits::generate_database,
        edits::edit_database,
    );
}

/// Parts of such a CSV file are kept on disk, and the view of such a database is a patch.
#[test]
fn large_files_merge_as_in_release_0_4_0() {
    compare_releases("csv", &[500_000], edits::generate_csv, edits::edit_csv);
    compare_releases(
        "gpkg",
        &[130_000],
        edits::generate_database,
        edits::edit_database,
    );
}
