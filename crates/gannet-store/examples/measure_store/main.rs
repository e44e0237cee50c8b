//! Measures the stores with a cold page cache. `journal/figures-of-0.1.0.md` has the commands and the results.
//!
//! Usage: `measure history|blocks PHASE DIRECTORY [COUNT]`

mod blocks;
#[path = "../../tests/common/mod.rs"]
mod common;
mod history;
mod probe;

use std::path::Path;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [subject, phase, directory, rest @ ..] = arguments.as_slice() else {
        eprintln!("usage: measure history|blocks PHASE DIRECTORY [COUNT]");
        std::process::exit(2);
    };
    let directory = Path::new(directory);
    let count = rest
        .first()
        .map(|count| count.parse().expect("COUNT is a number"));
    std::fs::create_dir_all(directory).expect("DIRECTORY can be created");
    println!(
        "{subject}: {:.2} GB on disk",
        probe::evict_files(directory) as f64 / 1e9
    );
    match subject.as_str() {
        "history" => history::run(phase, directory, count),
        "blocks" => blocks::run(phase, directory, count),
        _ => panic!("unknown subject {subject}"),
    }
}
