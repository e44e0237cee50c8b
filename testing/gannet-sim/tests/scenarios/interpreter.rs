//! Executes the steps of one scenario.

use std::{
    error::Error,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use gannet::{CONFLICT_MARKER, workdir::CommitOptions};
use gannet_memfs::{CallKind, Fault, Profile};
use gannet_platform::vfs;
use gannet_sim::{
    directories::{Device, UserDirectory, open_database},
    run_reproducibly,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Result<T = (), E = Box<dyn Error>> = std::result::Result<T, E>;

const DEVICE_NAMES: [&str; 3] = ["a", "b", "c"];
/// The fewest runs of a scenario that has power loss.
const POWER_LOSS_RUN_COUNT: usize = 8;
const MAX_SYNC_ROUNDS: usize = 8;
const CONFLICT_ID_LENGTH: usize = 12;

struct Run {
    devices: Vec<Device>,
    rng: ChaCha8Rng,
    lock_files: Vec<vfs::File>,
    /// The call of the disturbed command that gets the fault.
    call_index: usize,
    /// Whether that command has made this call.
    has_faulted: Arc<AtomicBool>,
}

/// Runs `steps` once for each call of their disturbed command, and once beyond the last.
pub fn run_scenario(profile: Profile, steps: &[String]) -> Result<(), String> {
    let has_step = |text: &str| steps.iter().any(|step| step.contains(text));
    let min_run_count = if has_step("lose-power") || has_step("| power") {
        POWER_LOSS_RUN_COUNT
    } else {
        1
    };
    let device_count = 2 + usize::from(steps.iter().any(|step| step.starts_with("c ")));
    for call_index in 0.. {
        let has_faulted = run_reproducibly(call_index as u64, || {
            let mut run = Run {
                devices: Device::create_team(
                    &[profile, Profile::LINUX, Profile::LINUX][..device_count],
                )
                .map_err(|error| error.to_string())?,
                rng: ChaCha8Rng::seed_from_u64(call_index as u64),
                lock_files: Vec::new(),
                call_index,
                has_faulted: Arc::default(),
            };
            for step in steps {
                run.run_step(step).map_err(|error| {
                    let files = describe_files(&run.devices[0].get_directory());
                    format!("run {call_index}, step {step:?}: {error}\nthe files of a end with {files:#?}")
                })?;
            }
            Ok::<_, String>(run.has_faulted.load(Relaxed))
        })?;
        assert!(
            has_faulted || call_index > 0 || !has_step(" | "),
            "the disturbed command made no call"
        );
        if !has_faulted && call_index + 1 >= min_run_count {
            break;
        }
    }
    Ok(())
}

impl Run {
    fn run_step(&mut self, step: &str) -> Result {
        if step == "sync" {
            return self.sync_devices();
        }
        if let Some((command, fault)) = step.split_once(" | ") {
            return self.run_disturbed(command, fault);
        }
        let (name, action) = step.split_once(' ').ok_or("no action")?;
        let (node, (verb, argument)) = (
            find_device(name)?,
            action.split_once(' ').unwrap_or((action, "")),
        );
        let (device, options) = (&mut self.devices[node], CommitOptions::default());
        let directory = device.get_directory();
        match verb {
            "commit" => device.run(|workdir| workdir.commit(&options)).map(drop)?,
            "checkout" => device.run(|workdir| workdir.checkout(None)).map(drop)?,
            "pull" => self.pull(node, find_device(argument)?)?,
            "wait" => (device.machine).advance_clock(Duration::from_secs(argument.parse()?)),
            "seed" => self.rng.set_stream(argument.parse()?),
            "lock" => (self.lock_files).push(vfs::File::create(
                directory.get_path(&format!(".~lock.{argument}#")),
            )?),
            "write-back" => device.machine.write_back(),
            "lose-power" => {
                device.machine.expose_user_changes();
                device.lose_power(&mut self.rng);
            }
            "commits" => assert_equal(
                device
                    .run(|workdir| workdir.commit(&options))?
                    .operation_ids
                    .len(),
                0,
            )?,
            "lists" => assert_equal(list_masked_paths(&directory).join(" "), argument.to_owned())?,
            "pairs" => {
                let (paths, (first, second)) = (
                    directory.list_files(),
                    argument.split_once(' ').ok_or("no extension")?,
                );
                let list_stems = |extension| {
                    Vec::from_iter(paths.iter().filter_map(|path| path.strip_suffix(extension)))
                };
                assert_equal(list_stems(first), list_stems(second))?
            }
            "checks" => {
                let connection = open_database(&directory.get_path(argument))?;
                let result =
                    connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))?;
                assert_equal(result, "ok".to_owned())?
            }
            "matches" => {
                let entries = device.list_entries()?.into_iter();
                assert_equal(
                    directory.list_files(),
                    entries.map(|entry| entry.path.to_string()).collect(),
                )?
            }
            "opens" => {
                let parts =
                    Vec::from_iter(argument.split(' ').map(|path| directory.inspect_file(path)));
                if parts[0].is_some() {
                    assert_equal(&parts[1..], &parts[..parts.len() - 1])?
                }
            }
            "has" => {
                let (path, content) = argument.split_once(' ').ok_or("no content")?;
                let describe = |bytes: Vec<u8>| {
                    (
                        bytes.len(),
                        bytes[bytes.len().saturating_sub(60)..]
                            .escape_ascii()
                            .to_string(),
                        hash_value(&bytes),
                    )
                };
                assert_equal(
                    directory.inspect_file(path).map(describe),
                    Some(describe(parse_content(content))),
                )?
            }
            "keeps" => {
                let content = parse_content(argument);
                let mut files = (directory.list_files().into_iter())
                    .filter_map(|path| directory.inspect_file(&path));
                if !files.any(|bytes| bytes.windows(content.len()).any(|window| window == content))
                {
                    return Err(
                        format!("none of {:?} has it", list_masked_paths(&directory)).into(),
                    );
                }
            }
            _ => run_user_action(&directory, action)?,
        }
        Ok(())
    }

    fn run_disturbed(&mut self, command: &str, fault: &str) -> Result {
        let node = find_device(command.split(' ').next().unwrap_or_default())?;
        let (machine, directory) = (
            self.devices[node].machine.clone(),
            self.devices[node].get_directory(),
        );
        let (mut calls, has_faulted, kind) = (
            0..=self.call_index,
            self.has_faulted.clone(),
            fault.to_owned(),
        );
        // A fault before a read that only stops the product or its writes equals one before the next change.
        let counts_reads = !matches!(fault, "kill" | "power" | "full");
        let mut last_sqlite_kind = None;
        machine.set_hook(Some(Box::new(move |call| {
            // SQLite makes most calls, and treats consecutive reads or writes alike.
            let kind_of_sqlite = call.is_sqlite.then_some(call.kind);
            let is_repeated = std::mem::replace(&mut last_sqlite_kind, kind_of_sqlite)
                == Some(call.kind)
                && call.is_sqlite;
            if is_repeated
                || call.kind == CallKind::Read && !counts_reads
                || call.has_lease && kind.contains(' ')
                || calls.next().is_none()
                || !calls.is_empty()
            {
                return None;
            }
            has_faulted.store(true, Relaxed);
            match kind.split_once(' ') {
                Some((_, action)) => {
                    run_user_action(&directory, action).expect("the action succeeds")
                }
                None if kind == "full" => directory.0.set_free_bytes(Some(0)),
                None if kind == "error" => return Some(Fault::Error(io::ErrorKind::Other)),
                None => return Some(Fault::Stop),
            }
            None
        })));
        let result = self.run_step(command);
        machine.set_hook(None);
        machine.set_free_bytes(None);
        let (device, has_faulted) = (&mut self.devices[node], self.has_faulted.load(Relaxed));
        match fault {
            "kill" => device.kill_process(),
            "power" => device.lose_power(&mut self.rng),
            "error" | "full" => {}
            // A race is no reason to fail.
            _ if has_faulted => return result,
            _ => self.run_step(fault)?,
        }
        if has_faulted { Ok(()) } else { result }
    }

    fn pull(&self, node: usize, source: usize) -> Result {
        self.devices[node].pull_operations(&self.devices[source])?;
        self.devices[node].pull_content(&self.devices[source], || true)?;
        Ok(())
    }

    fn sync_devices(&mut self) -> Result {
        for _ in 0..MAX_SYNC_ROUNDS {
            let (mut change_count, nodes) = (0, 0..self.devices.len());
            for device in &mut self.devices {
                device.machine.advance_clock(Duration::from_secs(3));
                let report = device.run(|workdir| workdir.commit(&CommitOptions::default()))?;
                report.check()?;
                change_count += report.operation_ids.len();
            }
            nodes
                .clone()
                .skip(1)
                .try_for_each(|source| self.pull(0, source))?;
            nodes.skip(1).try_for_each(|node| self.pull(node, 0))?;
            for device in &mut self.devices {
                let report = device.run(|workdir| workdir.checkout(None))?;
                change_count += report.blocked.len() + report.waiting_count as usize;
            }
            if change_count == 0 {
                return Ok(());
            }
        }
        Err("the devices do not converge".into())
    }
}

fn run_user_action(directory: &UserDirectory, action: &str) -> Result {
    let mut words = action.splitn(3, ' ');
    let [verb, path, argument] = [(); 3].map(|()| words.next().unwrap_or_default());
    let find_conflict_id =
        |path: String| Some(path.split_once(CONFLICT_MARKER)?.1[..CONFLICT_ID_LENGTH].to_owned());
    let path = &match path.contains("ID") {
        true => {
            let id = directory
                .list_files()
                .into_iter()
                .find_map(find_conflict_id);
            path.replace("ID", &id.ok_or("no conflict copy")?)
        }
        false => path.to_owned(),
    };
    match verb {
        "write" | "replace" => {
            directory.save_file(path, &parse_content(argument), verb == "write")?
        }
        "write-both" => {
            for (path, content) in [path.as_str(), argument]
                .iter()
                .filter_map(|file| file.split_once('='))
            {
                directory.save_file(path, &parse_content(content), false)?
            }
        }
        "read" => vfs::read(directory.get_path(path)).map(drop)?,
        "rewrite" => {
            let metadata = vfs::symlink_metadata(directory.get_path(path))?;
            directory.save_file(path, &parse_content(argument), true)?;
            (vfs::File::open(directory.get_path(path))?)
                .set_times(metadata.accessed()?, Some(metadata.modified()?))?
        }
        "sql" => {
            let path = directory.get_path(path);
            if !vfs::exists(&path) {
                vfs::write(&path, [])?;
            }
            open_database(&path)?.execute_batch(argument)?
        }
        "remove" => vfs::remove_file(directory.get_path(path))?,
        "rename" => vfs::rename(directory.get_path(path), directory.get_path(argument))?,
        _ => return Err(format!("unknown action {verb:?}").into()),
    }
    Ok(())
}

fn find_device(name: &str) -> Result<usize> {
    Ok((DEVICE_NAMES.iter().position(|other| *other == name)).ok_or("unknown device")?)
}

/// Returns each path with the end of its content.
fn describe_files(directory: &UserDirectory) -> Vec<String> {
    let describe = |path: String| {
        let bytes = directory.inspect_file(&path).unwrap_or_default();
        format!(
            "{path}: {}",
            bytes[bytes.len().saturating_sub(40)..].escape_ascii()
        )
    };
    directory.list_files().into_iter().map(describe).collect()
}

fn list_masked_paths(directory: &UserDirectory) -> Vec<String> {
    let mask = |path: String| match path.split_once(CONFLICT_MARKER) {
        Some((stem, rest)) => format!("{stem}{CONFLICT_MARKER}ID{}", &rest[CONFLICT_ID_LENGTH..]),
        None => path,
    };
    let mut paths = Vec::from_iter(directory.list_files().into_iter().map(mask));
    paths.sort();
    paths
}

fn parse_content(text: &str) -> Vec<u8> {
    let expand = |(index, part): (usize, &str)| match part {
        _ if index % 2 == 0 => part.replace("\\n", "\n").into_bytes(),
        "table" => {
            let rows = (0..50).map(|row| format!("{row},{:016x}\n", hash_value(&row)));
            format!("id,site\n{}", String::from_iter(rows)).into_bytes()
        }
        name => {
            let mut bytes = vec![0; 6000];
            ChaCha8Rng::seed_from_u64(hash_value(&name)).fill_bytes(&mut bytes);
            bytes
        }
    };
    text.split(['<', '>'])
        .enumerate()
        .flat_map(expand)
        .collect()
}

fn hash_value(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn assert_equal<T: PartialEq + std::fmt::Debug>(actual: T, expected: T) -> Result {
    match actual == expected {
        true => Ok(()),
        false => Err(format!("expected {expected:?}, got {actual:?}").into()),
    }
}
