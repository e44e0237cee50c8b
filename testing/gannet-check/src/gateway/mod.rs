//! Tablets that work through the gateways of the daemons, and an office that edits the same tables.

mod client;
mod http;

use std::{
    collections::BTreeMap,
    fs,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use self::{client::Client, http::Cut};
use crate::{
    content::{DELTA_EXTENSION, MARKER, list_files},
    device::Device,
    field::wait_until,
    fleet::Fleet,
    load::{Load, SHARED_DIRECTORY, run_load, write_large_file},
    photograph::PHOTOGRAPH_EXTENSION,
    record::{Event, Payload},
    table::{TABLE_EXTENSIONS, add_row, create_table, read_rows},
    transfers::end_holds,
};

/// For each client, the index of its host among the devices that have a gateway.
const HOST_INDEXES: [usize; 3] = [0, 0, 1];
const TABLE_DIRECTORY: &str = "tables";
/// Has the files that only clients write.
const CLIENT_DIRECTORY: &str = "tablets";
/// A client's steps for each step of a device.
const CLIENT_STEP_FACTOR: usize = 8;
const INITIAL_ROW_COUNT: usize = 60;
const INITIAL_FILE_BYTES: usize = 100;

/// The clients of a fleet, and the files of the current period.
pub struct Clients {
    /// Each client, after the index of its host.
    clients: Vec<(usize, Mutex<Client>)>,
    table_paths: Vec<String>,
    period_count: usize,
}

impl Clients {
    /// Pairs two clients with one device, and one with another.
    pub fn pair(fleet: &Fleet, rng: &mut ChaCha8Rng) -> Result<Self> {
        let mut hosts = Vec::from_iter(0..fleet.devices.len());
        hosts.retain(|index| !fleet.devices[*index].is_old);
        let mut clients = Vec::new();
        for host_index in HOST_INDEXES {
            let index = *(hosts.get(host_index).or(hosts.first()))
                .context("--old-nodes leaves no device with a gateway")?;
            let client = Client::pair(
                &fleet.devices[index],
                fleet.format_gateway_address(index),
                format!("tablet{}", clients.len()),
                ChaCha8Rng::from_rng(rng),
            )?;
            clients.push((index, Mutex::new(client)));
        }
        Ok(Self {
            clients,
            table_paths: Vec::new(),
            period_count: 0,
        })
    }

    /// Commits new tables, so that no conflict outlasts a period, and a file in each directory that the clients write.
    pub fn write_files(&mut self, fleet: &Fleet) -> Result<()> {
        let author = &fleet.devices[0];
        self.period_count += 1;
        let stem = format!("{MARKER}-period{}", self.period_count);
        self.table_paths = (TABLE_EXTENSIONS.iter())
            .map(|extension| format!("{TABLE_DIRECTORY}/{stem}.{extension}"))
            .collect();
        fs::create_dir_all(author.directory.join(TABLE_DIRECTORY))?;
        for path in &self.table_paths {
            create_table(&author.directory.join(path))?;
            for index in 0..INITIAL_ROW_COUNT {
                write_row(author, path, format!("{MARKER}-initial-{index}"))?;
            }
        }
        for directory in [SHARED_DIRECTORY, CLIENT_DIRECTORY] {
            let path = format!("{directory}/{stem}.bin");
            write_large_file(fleet, author, &path, INITIAL_FILE_BYTES)?;
        }
        author.storage.sync_all()?;
        author.run_setup(&["commit"]).map(drop)
    }

    /// Runs `load` while the clients and the office work.
    pub fn run_load(&self, fleet: &Fleet, load: Load) -> Result<()> {
        let mut paths = [&self.table_paths[..]; 3].concat();
        paths.extend([
            format!("{SHARED_DIRECTORY}/{MARKER}-0.bin"),
            format!("{SHARED_DIRECTORY}/{MARKER}-1.{DELTA_EXTENSION}"),
            format!("{CLIENT_DIRECTORY}/{MARKER}.bin"),
            format!("{CLIENT_DIRECTORY}/{MARKER}.{DELTA_EXTENSION}"),
            format!("{CLIENT_DIRECTORY}/{MARKER}.{PHOTOGRAPH_EXTENSION}"),
        ]);
        let purged_path = load.purged_path.context("the load purges no file")?;
        let is_finished = AtomicBool::new(false);
        let repeat_step =
            |index: usize, run_step: &mut dyn FnMut(&mut ChaCha8Rng) -> Result<()>| {
                let mut rng = ChaCha8Rng::seed_from_u64(load.seed);
                rng.set_stream(1 + index as u64);
                for _ in 0..load.step_count * CLIENT_STEP_FACTOR {
                    if is_finished.load(SeqCst) {
                        break;
                    }
                    thread::sleep(Duration::from_millis(rng.random_range(0..150)));
                    run_step(&mut rng)?;
                }
                anyhow::Ok(())
            };
        thread::scope(|scope| {
            let (repeat_step, paths) = (&repeat_step, &paths);
            let mut threads = Vec::new();
            for (index, (host_index, client)) in self.clients.iter().enumerate() {
                let host = &fleet.devices[*host_index];
                threads.push(scope.spawn(move || {
                    repeat_step(index, &mut |_| {
                        client.lock().run_step(host, paths, purged_path)
                    })
                }));
            }
            // A simulated disk does not see the flushes of this process.
            if let Some(office) =
                (fleet.devices.last()).filter(|device| !device.storage.is_simulated())
            {
                threads.push(scope.spawn(move || {
                    repeat_step(self.clients.len(), &mut |rng| {
                        let name = format!("{MARKER}-office-{:08x}", rng.random::<u32>());
                        match self
                            .table_paths
                            .choose(rng)
                            .filter(|_| rng.random_bool(0.2))
                        {
                            Some(path) => write_row(office, path, name),
                            None => Ok(()),
                        }
                    })
                }));
            }
            let result = run_load(fleet, load);
            is_finished.store(true, SeqCst);
            for thread in threads {
                (thread.join()).map_err(|_| anyhow!("a client thread panicked"))??;
            }
            result
        })
    }

    /// With no fault, each client uploads all its copies, downloads the tables, and adds a row to each.
    /// All then upload again, so those rows are concurrent.
    pub fn finish_period(&self, fleet: &Fleet) -> Result<()> {
        end_holds(fleet)?;
        let visit_clients = |action: &dyn Fn(&mut Client, &Device) -> Result<()>| {
            (self.clients.iter())
                .try_for_each(|(index, client)| action(&mut client.lock(), &fleet.devices[*index]))
        };
        visit_clients(&|client, host| client.upload_files(host))?;
        visit_clients(&|client, host| {
            for path in &self.table_paths {
                wait_until(|| client.download_file(host, path, Cut::Never))?;
                client.edit_file(host, path)?;
            }
            Ok(())
        })?;
        visit_clients(&|client, host| client.upload_files(host))?;
        fleet.recorder.append_event(Event::ClientsFinished)
    }
}

/// Adds the row `name` to the working file `path`, if it is checked out.
fn write_row(device: &Device, path: &str, name: String) -> Result<()> {
    let payload = Payload::Table(Some(vec![name.clone()]));
    device.recorder.append_event(Event::ClientChange {
        node: device.name.clone(),
        payload: Some(payload),
        replaced: Vec::new(),
    })?;
    if add_row(&device.directory.join(path), &name)? {
        device.recorder.append_event(Event::RowAdded {
            path: path.to_owned(),
            name,
        })?;
    }
    Ok(())
}

/// Records the rows of every table and of its copies, on each device of a converged and stopped fleet.
pub fn audit_tables(fleet: &Fleet) -> Result<()> {
    for device in &fleet.devices {
        let mut tables = BTreeMap::new();
        for path in list_files(&device.directory.join(TABLE_DIRECTORY))? {
            let name = path.strip_prefix(&device.directory)?.display().to_string();
            tables.insert(name, read_rows(&path));
        }
        let node = device.name.clone();
        (fleet.recorder).append_event(Event::TablesAudited { node, tables })?;
    }
    Ok(())
}
