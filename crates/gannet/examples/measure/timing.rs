//! Timings of library calls.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use gannet::{
    ApplyItem, Base, Device, DeviceSecret, Edit, FileData, FileSource, LogOptions, RemovalOptions,
    Repository, TreePath,
};
use gannet_core::Role;

const RUN_COUNT: usize = 5;

/// Prints the median time of each call on a newly opened device, including opening and closing it.
pub fn time_calls(home: &Path) -> Result<()> {
    let (entry, operation) = {
        let repository = open_repository(home)?;
        let entry = repository
            .get_tree()?
            .iter_files(None)?
            .next()
            .context("no file")??;
        (
            entry,
            repository.list_log(&LogOptions {
                path: None,
                limit: Some(1),
            })?[0]
                .locator,
        )
    };
    let (path, directory) = (&entry.path, entry.path.get_parent());
    let log = |path, limit| LogOptions { path, limit };
    let bundle_path = home.join("measure.bundle");
    let generate_key = || DeviceSecret::generate(&mut rand::rng()).get_public_key();
    type Call<'a> = &'a dyn Fn(&Repository) -> gannet::Result<()>;
    let calls: [(&str, Call); _] = [
        ("get_status", &|repository| {
            repository.get_status().map(drop)
        }),
        ("list_members", &|repository| {
            repository.list_members().map(drop)
        }),
        ("get_file and read_content", &|repository| {
            let entry = repository.get_tree()?.get_file(path)?;
            Ok(entry
                .map(|entry| repository.manage_files().read_content(&entry))
                .transpose()
                .map(drop)?)
        }),
        ("list_files, one directory", &|repository| {
            Ok(repository
                .get_tree()?
                .list_files(directory.as_ref())
                .map(drop)?)
        }),
        ("list_files, all", &|repository| {
            repository.get_tree()?.for_each_file(None, |_| Ok(()))
        }),
        ("list_log, newest 20", &|repository| {
            repository.list_log(&log(None, Some(20))).map(drop)
        }),
        ("list_log, one path", &|repository| {
            repository
                .list_log(&log(Some(path.clone()), None))
                .map(drop)
        }),
        ("list_log, all", &|repository| {
            repository.for_each_log_entry(&log(None, None), |_| Ok(()))
        }),
        ("find_operation, prefix", &|repository| {
            repository
                .find_operation(&format!("{:.12}", operation.id))
                .map(drop)
        }),
        ("get_tree_at, one path", &|repository| {
            repository.get_tree_at(&operation, Some(path)).map(drop)
        }),
        ("diff", &|repository| {
            repository.diff(&operation, None).map(drop)
        }),
        ("export_history", &|repository| {
            repository.export_history(&mut io::sink()).map(drop)
        }),
        ("verify", &|repository| {
            repository.get_device().verify().map(drop)
        }),
        ("create_bundle", &|repository| {
            repository.create_bundle(&bundle_path, &|_| {}).map(drop)
        }),
        ("apply_bundle, nothing new", &|repository| {
            repository.apply_bundle(&bundle_path, &|_| {}).map(drop)
        }),
        ("commit, one change", &|repository| {
            commit_change(repository, None).map(drop)
        }),
        ("apply, one item", &|repository| {
            let source = FileSource::Bytes("12 gannets".into());
            repository
                .apply(
                    vec![ApplyItem {
                        path: path.clone(),
                        source,
                    }],
                    "",
                )
                .map(drop)
        }),
        ("add_member and remove_member", &|repository| {
            let key = generate_key();
            repository.add_member(&key, Role::Writer, "name")?;
            repository
                .remove_member(&key, &RemovalOptions::default())
                .map(drop)
        }),
    ];
    for (name, call) in calls {
        let mut durations = Vec::new();
        for _ in 0..RUN_COUNT {
            durations.push(measure(|| Ok(call(&open_repository(home)?)?))?);
        }
        println!("{name:32}{:10.2} ms", get_percentile_ms(&mut durations, 50));
    }
    Ok(fs::remove_file(bundle_path)?)
}

/// Prints the latency of a commit beside that of an fsync.
pub fn time_commits(home: &Path, count: usize) -> Result<()> {
    let repository = open_repository(home)?;
    let control_path = home.join("measure.fsync");
    let mut control = File::create(&control_path)?;
    let mut durations = [const { Vec::new() }; 3];
    let mut base = None;
    for _ in 0..count {
        durations[0].push(measure(|| {
            Ok(control
                .write_all(&[1; 4096])
                .and_then(|()| control.sync_data())?)
        })?);
        durations[1].push(measure(|| {
            commit_change(&repository, base.take())
                .map(|next| base = next)
                .map_err(Into::into)
        })?);
        durations[2].push(measure(|| Ok(repository.get_tree().map(drop)?))?);
    }
    for (name, durations) in ["fsync", "commit", "get_tree after it"]
        .iter()
        .zip(&mut durations)
    {
        let [median, tail] = [50, 99].map(|percentile| get_percentile_ms(durations, percentile));
        println!("{name:20}p50 {median:.3} ms, p99 {tail:.3} ms");
    }
    Ok(fs::remove_file(control_path)?)
}

/// Prints the time to rebuild every tree index of `home`.
pub fn time_rebuild(home: &Path) -> Result<()> {
    fs::remove_dir_all(home.join("repositories"))?;
    let duration = measure(|| {
        let repositories = Device::open(home)?.list_repositories()?;
        Ok(repositories
            .iter()
            .try_for_each(|repository| repository.get_tree().map(drop))?)
    })?;
    println!("rebuilt in {:.3} s", duration.as_secs_f64());
    Ok(())
}

fn open_repository(home: &Path) -> Result<Repository> {
    let repositories = Device::open(home)?.list_repositories()?;
    repositories
        .into_iter()
        .next()
        .context("the home has no repository")
}

fn commit_change(repository: &Repository, base: Option<Base>) -> gannet::Result<Option<Base>> {
    let path = TreePath::new("notes/today.txt")?;
    let file = Some(FileData::new_inline(vec![b'x'; 280], 0));
    let commit = repository
        .lock()?
        .commit(vec![Edit { path, file, base }], "")?;
    Ok(commit.bases.into_values().next())
}

fn measure(call: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let start = Instant::now();
    call().map(|()| start.elapsed())
}

fn get_percentile_ms(durations: &mut [Duration], percentile: usize) -> f64 {
    durations.sort_unstable();
    durations[(durations.len() * percentile).div_ceil(100) - 1].as_secs_f64() * 1000.0
}
