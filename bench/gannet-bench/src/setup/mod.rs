//! The setup phase: turns a plan into a relay's data directory, device homes and simulated devices.

mod files;
mod history;
mod layout;
mod offline;
mod release;

use std::{collections::BTreeMap, path::PathBuf, time::Instant};

use anyhow::Result;
use gannet_core::{PeerKey, Ticket};
use gannet_relay::RelayIdentity;
use rayon::prelude::*;

pub use files::{GeneratedFile, create_content_reader};
pub use layout::{Layout, create_relay_identity, open_relay_blocks, open_relay_history};
pub use offline::{DeviceImage, OfflineCommits, draw_offline_commits};
pub use release::add_block_repository;

use crate::{
    history::{GeneratedRepository, HistoryShape, Holdings, Identities, RepositoryLedger},
    plan::Plan,
    system::files::{copy_directory, remove_directory},
};

/// The part of a workload that runs on this host.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Share {
    /// This host runs the sites that [`Plan::assign_sites`] gives to this index; `None` runs no site.
    pub host_index: Option<usize>,
    /// The number of hosts that run sites.
    pub host_count: usize,
    /// This host stores the repositories of this relay; `None` stores no relay data.
    pub relay_index: Option<usize>,
    /// The number of relays over which the repositories are spread.
    pub relay_count: usize,
    /// Whether each relay has a mirror, which holds the same repositories.
    pub has_mirrors: bool,
}

/// What setup reads.
pub struct SetupInput<'a> {
    /// The plan.
    pub plan: &'a Plan,
    /// The part of it to set up.
    pub share: &'a Share,
    /// Where to write.
    pub layout: &'a Layout,
    /// What the history's operations do.
    pub shape: HistoryShape,
    /// The directory of cached setups, if any.
    pub cache_directory: Option<PathBuf>,
}

/// The state at time 0.
pub struct Fleet {
    /// The ledger of each repository that this host needs.
    pub ledgers: Vec<Option<RepositoryLedger>>,
    /// What its relay holds of each repository.
    pub relay_holdings: Vec<Holdings>,
    /// The devices of each site that runs on this host, by site index.
    pub sites: BTreeMap<usize, Vec<DeviceImage>>,
    /// The files of the repositories that this host needs.
    pub files: Vec<GeneratedFile>,
    /// Whether the directories were copied from the cache.
    pub is_cached: bool,
}

/// What the stages of setup share.
struct Context<'a> {
    plan: &'a Plan,
    share: &'a Share,
    layout: &'a Layout,
    identities: Identities,
    /// The indexes of the sites that run on this host.
    site_indexes: Vec<usize>,
    /// For each relay, its identity and then its mirror's.
    relay_identities: Vec<Vec<RelayIdentity>>,
    /// False if the directories already hold the result.
    is_writing: bool,
}

/// A store that holds a relay's data: at time 0, or in the snapshot of a rollback.
struct RelayTarget<'a> {
    directory: PathBuf,
    /// The history operations of each repository that it holds; `None` for all, and the files.
    snapshot_counts: Option<&'a [u64]>,
}

impl Share {
    /// Returns the share of a run on one machine: everything.
    pub fn for_one_host() -> Self {
        Self {
            host_index: Some(0),
            host_count: 1,
            relay_index: Some(0),
            relay_count: 1,
            has_mirrors: false,
        }
    }

    /// Returns the index of the relay that holds the repository `repository_index`.
    ///
    /// Repositories are in descending order of weight, and relays take them in alternating directions.
    pub fn select_relay(&self, repository_index: usize) -> usize {
        let offset = repository_index % (2 * self.relay_count);
        offset.min(2 * self.relay_count - 1 - offset)
    }

    /// Returns the indexes of the sites that run on this host.
    pub fn list_sites(&self, plan: &Plan) -> Vec<usize> {
        self.host_index.map_or_else(Vec::new, |index| {
            plan.assign_sites(self.host_count).swap_remove(index)
        })
    }
}

/// Generates the history, files and offline operations, and writes the stores of relay and full devices.
pub fn create_fleet(input: &SetupInput) -> Result<Fleet> {
    let SetupInput {
        plan,
        share,
        layout,
        ..
    } = *input;
    let start = Instant::now();
    let cache_entry = input
        .cache_directory
        .as_ref()
        .map(|directory| compute_cache_key(input).map(|key| directory.join(key)))
        .transpose()?;
    let cached_entry = cache_entry.as_ref().filter(|entry| entry.is_dir());
    if let Some(entry) = cached_entry {
        copy_directory(entry, &layout.get_data_directory())?;
    }
    let create_identities = |relay_index| {
        let kinds = [false, true]
            .into_iter()
            .take(1 + usize::from(share.has_mirrors));
        kinds
            .map(|is_mirror| {
                create_relay_identity(plan.workload.seed, layout, relay_index, is_mirror)
            })
            .collect()
    };
    let context = Context {
        plan,
        share,
        layout,
        identities: Identities::new(plan),
        site_indexes: share.list_sites(plan),
        relay_identities: (0..share.relay_count)
            .map(create_identities)
            .collect::<Result<_>>()?,
        is_writing: cached_entry.is_none() && !layout.is_resumed(),
    };

    let repositories = history::generate_history(&context, input.shape)?;
    eprintln!(
        "setup: history ready after {:.1} s",
        start.elapsed().as_secs_f64()
    );
    let create_ledger =
        |repository: &GeneratedRepository| RepositoryLedger::new(repository.archive.clone());
    let ledgers: Vec<_> = repositories
        .iter()
        .map(|repository| repository.as_ref().map(create_ledger))
        .collect();
    let files = files::generate_files(&context, &repositories, &ledgers)?;
    let relay_holdings = files::list_relay_holdings(plan, &ledgers);
    let create_site = |&site_index: &usize| {
        Ok((
            site_index,
            offline::create_site(&context, site_index, &repositories, &ledgers, &files)?,
        ))
    };
    let sites = context
        .site_indexes
        .par_iter()
        .with_max_len(1)
        .map(create_site)
        .collect::<Result<_>>()?;
    eprintln!(
        "setup: devices ready after {:.1} s",
        start.elapsed().as_secs_f64()
    );

    if let Some(entry) = cache_entry.as_ref().filter(|_| context.is_writing) {
        let temporary = entry.with_extension("partial");
        remove_directory(&temporary)?;
        copy_directory(&layout.get_data_directory(), &temporary)?;
        std::fs::rename(temporary, entry)?;
    }
    Ok(Fleet {
        ledgers,
        relay_holdings,
        sites,
        files,
        is_cached: !context.is_writing,
    })
}

impl Context<'_> {
    /// Returns the indexes of the full devices that run on this host.
    fn list_full_devices(&self) -> impl Iterator<Item = usize> {
        let devices = self
            .site_indexes
            .iter()
            .flat_map(|&index| self.plan.sites[index].devices.clone());
        devices.filter(|&index| self.plan.devices[index].is_full)
    }

    /// Returns whether this host stores the relay data of the repository `repository_index`.
    fn is_on_relay(&self, repository_index: usize) -> bool {
        self.share.relay_index == Some(self.share.select_relay(repository_index))
    }

    /// Returns the relay stores to write.
    fn list_relay_targets(&self) -> Vec<RelayTarget<'_>> {
        if self.share.relay_index.is_none() || !self.is_writing {
            return Vec::new();
        }
        let faults = self.plan.faults.iter().enumerate();
        let rollbacks = faults
            .filter(|(_, planned)| planned.fault.kind == crate::workload::FaultKind::RelayRollback);
        let snapshots = rollbacks.map(|(fault_index, planned)| RelayTarget {
            directory: self.layout.get_snapshot_directory(fault_index),
            snapshot_counts: (planned.fault.fraction > 0.0).then_some(&planned.snapshot_counts[..]),
        });
        snapshots
            .chain([RelayTarget {
                directory: self.layout.get_relay_directory(),
                snapshot_counts: None,
            }])
            .collect()
    }

    /// Returns the key and the ticket of each relay that holds `repository`.
    fn list_relay_tickets(
        &self,
        repository_index: usize,
        repository: &GeneratedRepository,
    ) -> Vec<(PeerKey, Ticket)> {
        let identities = self.relay_identities[self.share.select_relay(repository_index)].iter();
        let id = repository.archive.get_repository();
        identities
            .map(|identity| {
                (
                    identity.get_transport().get_peer_key(),
                    identity.compute_ticket(&id),
                )
            })
            .collect()
    }
}

/// Returns a name that changes with the workload, the share and this program's build.
fn compute_cache_key(input: &SetupInput) -> Result<String> {
    let mut hasher = blake3::Hasher::new();
    serde_json::to_writer(
        &mut hasher,
        &(
            &input.plan.workload,
            input.share,
            format!("{:?}", input.shape),
        ),
    )?;
    hasher.update_reader(std::fs::File::open(std::env::current_exe()?)?)?;
    Ok(hasher.finalize().to_hex()[..32].to_owned())
}
