//! The working directory never loses work.

mod adoption;
#[cfg(target_os = "linux")]
mod attributes;
mod bases;
mod damaged_state;
mod deletions;
mod directories;
mod edits;
#[cfg(target_os = "linux")]
mod faults;
#[cfg(target_os = "linux")]
mod file_systems;
#[cfg(target_os = "linux")]
mod flushes;
mod forward_only;
mod ignore_rules;
mod lost_content;
mod merging;
#[cfg(target_os = "linux")]
mod mounts;
mod open_files;
#[cfg(target_os = "linux")]
mod random_operations;
mod released_merges;
mod saves;
mod selection;
mod side_files;
#[cfg(target_os = "linux")]
mod space;
#[cfg(target_os = "linux")]
mod stored_once;
mod transfer;
mod units;

use crate::harness::Device;

fn count_operations(device: &Device) -> u64 {
    device.get_status()["operation_count"].as_u64().unwrap()
}

fn list_paths(device: &Device) -> Vec<String> {
    let listing = device.run_json(&["ls"]);
    let files = listing["files"].as_array().unwrap().iter();
    files
        .map(|file| file["path"].as_str().unwrap().to_owned())
        .collect()
}
