//! Process counters, page cache eviction and summary statistics. Linux only.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use rand::{RngExt, distr::weighted::WeightedIndex, rngs::SmallRng};
use rustix::fs::{Advice, fadvise};

use crate::common::list_files;

pub const REPOSITORY_COUNT: usize = 4000;

/// Returns the storm's repository weights: Zipf with exponent 0.6.
pub fn create_repository_weights() -> WeightedIndex<f64> {
    WeightedIndex::new((1..=REPOSITORY_COUNT).map(|rank| (rank as f64).powf(-0.6))).unwrap()
}

/// Draws a log-uniform integer, as the workload format does.
pub fn draw_range(rng: &mut SmallRng, min: usize, max: usize) -> usize {
    rng.random_range((min as f64 + 1.0).ln()..(max as f64 + 2.0).ln())
        .exp() as usize
        - 1
}

/// Draws the payload lengths of one batch of the storm's history.
pub fn draw_payload_lengths(rng: &mut SmallRng) -> Vec<usize> {
    (0..draw_range(rng, 1, 64))
        .map(|_| draw_range(rng, 64, 768))
        .collect()
}

/// Removes the files below `directory` from the page cache, and returns their allocated bytes.
pub fn evict_files(directory: &Path) -> u64 {
    let evict_file = |path| {
        let file = fs::File::open(path).unwrap();
        file.sync_all().unwrap();
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        std::os::unix::fs::MetadataExt::blocks(&file.metadata().unwrap()) * 512
    };
    list_files(directory, "").into_iter().map(evict_file).sum()
}

/// Runs `task` and prints its wall time, CPU time and disk traffic, the peak RSS, and the text that it returns.
pub fn measure(name: &str, task: impl FnOnce() -> String) {
    let get_counters = || {
        [
            get_cpu_seconds(),
            read_counter("io", "read_bytes") / 1e6,
            read_counter("io", "write_bytes") / 1e6,
        ]
    };
    let (before, start) = (get_counters(), Instant::now());
    let details = task();
    let (elapsed, after) = (start.elapsed(), get_counters());
    let [cpu, read, written] = std::array::from_fn(|index| after[index] - before[index]);
    let rss = read_counter("status", "VmHWM") / 1e3;
    println!(
        "{name}: {elapsed:.3?}, cpu {cpu:.2} s, read {read:.1} MB, written {written:.1} MB, peak RSS {rss:.0} MB; {details}"
    );
}

/// Runs `task` `count` times over `thread_count` threads, and describes its latency and the bytes that it returns.
pub fn run_timed(
    thread_count: usize,
    count: usize,
    task: impl Fn(&mut SmallRng) -> usize + Sync,
) -> String {
    let run_share = || {
        let mut rng = rand::make_rng();
        let time_task = |_| {
            let start = Instant::now();
            let byte_count = task(&mut rng);
            (start.elapsed(), byte_count)
        };
        (0..count / thread_count).map(time_task).collect::<Vec<_>>()
    };
    let mut samples: Vec<(Duration, usize)> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_share)).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    samples.sort();
    let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100].0);
    let megabytes = samples.iter().map(|sample| sample.1).sum::<usize>() as f64 / 1e6;
    format!("{count} calls, p50 {p50:.2?}, p99 {p99:.2?}, payload {megabytes:.1} MB")
}

fn read_counter(file: &str, name: &str) -> f64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find(|line| line.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

fn get_cpu_seconds() -> f64 {
    let text = fs::read_to_string("/proc/self/stat").unwrap();
    let fields = text.rsplit(')').next().unwrap().split_whitespace();
    fields
        .skip(11)
        .take(2)
        .map(|ticks| ticks.parse::<f64>().unwrap() / 100.0)
        .sum()
}
