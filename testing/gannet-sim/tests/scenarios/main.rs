//! Runs the scenarios in this directory's text files. `README.md` describes their language.

mod interpreter;

use gannet_memfs::Profile;
use libtest_mimic::{Arguments, Trial};

const FILES: [&str; 3] = [
    include_str!("crashes.txt"),
    include_str!("file_sets.txt"),
    include_str!("saves.txt"),
];

const OPEN_BUGS: &str = include_str!("open_bugs.txt");

/// Returns the steps of each variant of `lines`, with the words that name the variant.
fn expand_variants(lines: &[&str]) -> Vec<(String, Vec<String>)> {
    let mut variants = vec![(String::new(), Vec::new())];
    for line in lines.iter().rev() {
        let Some((name, words)) = line
            .strip_prefix("for ")
            .and_then(|rest| rest.split_once(" in "))
        else {
            (variants.iter_mut()).for_each(|(_, steps)| steps.insert(0, line.to_string()));
            continue;
        };
        let substitute = |word: &str, (label, steps): &(String, Vec<String>)| {
            let steps = steps.iter().map(|step| step.replace(name, word));
            (format!(" {word}{label}"), steps.collect())
        };
        variants = (words.split(' '))
            .flat_map(|word| {
                variants
                    .iter()
                    .map(move |variant| substitute(word, variant))
            })
            .collect();
    }
    variants
}

fn list_trials(scenario: &str, is_open: bool) -> Vec<Trial> {
    let lines = Vec::from_iter(
        scenario
            .lines()
            .filter(|line| !line.is_empty() && !line.starts_with('#')),
    );
    let names = Vec::from_iter(
        lines[1]
            .strip_prefix("on ")
            .expect("the profiles follow the title")
            .split(' '),
    );
    let profiles = Vec::from_iter(
        Profile::ALL
            .into_iter()
            .filter(|profile| names == ["all"] || names.contains(&profile.name)),
    );
    assert!(
        names == ["all"] || names.len() == profiles.len(),
        "unknown profile in {names:?}"
    );
    let mut trials = Vec::new();
    for (label, steps) in expand_variants(&lines[2..]) {
        for profile in profiles.iter().copied() {
            let (name, steps) = (
                format!("{} [{}{label}]", lines[0], profile.name),
                steps.clone(),
            );
            trials.push(Trial::test(name, move || {
                let last_step = format!("step {:?}", steps[steps.len() - 1]);
                match interpreter::run_scenario(profile, &steps) {
                    Ok(()) if is_open => {
                        Err("the scenario passes; move it out of open_bugs.txt".into())
                    }
                    Err(error) if is_open && error.contains(&last_step) => Ok(()),
                    result => Ok(result?),
                }
            }));
        }
    }
    trials
}

fn main() {
    let files = FILES
        .map(|text| (text, false))
        .into_iter()
        .chain([(OPEN_BUGS, true)]);
    let trials = files.flat_map(|(text, is_open)| {
        (text.split("\n== ").skip(1)).flat_map(move |scenario| list_trials(scenario, is_open))
    });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit()
}
