//! A seeded simulation of a stolen admin device, whose removal the relay withholds until the end. It runs the
//! production rules of release, approval and custody, with concurrent edits, restores, purges and retention.

mod checks;
mod releases;

use std::collections::{BTreeMap, BTreeSet};

use gannet::custody::Trust;
use gannet_core::{BlockId, MemoryHistory, OperationId, Role, RootReference};
use gannet_memory::MemoryStorage;
use rand::{RngExt, SeedableRng};

use super::{
    content::Catalog,
    device::Device,
    transfer::{Conditions, Party, transfer_blocks},
};
use crate::{
    Counters, Rng, Violation,
    replica::{Replica, Segments},
};

/// The indexes of two devices. Device 1 is a further admin, and devices 2 and 3 are writers.
const OWNER: usize = 0;
const STOLEN: usize = 4;
const STEP_COUNT: usize = 110;

struct World {
    rng: Rng,
    devices: Vec<Device>,
    recovery: Replica,
    /// An admin that the stolen device has added.
    accomplice: Replica,
    relay: Relay,
    catalog: Catalog,
    /// The roots that an honest device has had.
    honest_roots: BTreeSet<BlockId>,
    /// The roots of which a user gave up a required copy, without knowing of a release.
    abandoned_roots: BTreeSet<BlockId>,
    /// The roots whose erasure an honest user has approved.
    approved_roots: BTreeSet<BlockId>,
    /// The references that those approvals name.
    approved_references: BTreeSet<RootReference>,
    /// The roots of which an honest device has at some time known only approved references.
    erasable_roots: BTreeSet<BlockId>,
    /// The references that an honest device has known while it had all their blocks.
    delivered_references: BTreeSet<RootReference>,
    /// The references of each purge and release by the stolen device.
    stolen_releases: BTreeMap<OperationId, Vec<RootReference>>,
    trust_probability: f64,
    counters: Counters,
    is_traced: bool,
}

struct Relay {
    segments: Segments,
    history: MemoryHistory,
    storage: MemoryStorage,
    /// The releases whose grace period has ended.
    expired_ids: BTreeSet<OperationId>,
    /// The roots that admins have named in those releases.
    expired_roots: BTreeSet<BlockId>,
    /// Whether it drops the operations of each device that knows of the removal.
    is_withholding: bool,
    is_old_release: bool,
}

/// Runs the theft simulation of `seed`, and returns how often it exercised each case.
/// With `is_traced`, it prints every step to stderr.
pub fn run_theft_seed(seed: u64, is_traced: bool) -> Result<Counters, Violation> {
    let mut world = World::new(seed, is_traced)?;
    let removal_step = world.rng.random_range(0..STEP_COUNT);
    for step in 0..STEP_COUNT {
        if step == removal_step {
            world.remove_stolen_device()?;
        }
        let index = world.rng.random_range(0..world.devices.len());
        world.run_step(index)?;
        world.finish_step()?;
    }
    world.relay.is_withholding = false;
    world.sync_honest_devices()?;
    world.send_owner_copies()?;
    world.check_live_versions()?;
    world.check_purges()?;
    Ok(world.counters)
}

impl World {
    fn new(seed: u64, is_traced: bool) -> Result<Self, Violation> {
        let mut rng = Rng::seed_from_u64(seed);
        let roles = [Role::Admin, Role::Writer, Role::Writer, Role::Admin];
        let (mut replicas, recovery) = Replica::create_recoverable_team(&roles, &mut rng)?;
        let accomplice = replicas[STOLEN].add_member(Role::Admin, &mut rng)?;
        Ok(Self {
            catalog: Catalog::new(recovery.get_state().get_repository()),
            devices: (replicas.into_iter())
                .map(|replica| Device::new(replica, &mut rng))
                .collect(),
            relay: Relay {
                segments: Segments::default(),
                history: MemoryHistory::default(),
                storage: MemoryStorage::new(rng.random()),
                expired_ids: BTreeSet::new(),
                expired_roots: BTreeSet::new(),
                is_withholding: true,
                is_old_release: rng.random_ratio(1, 5),
            },
            honest_roots: BTreeSet::new(),
            abandoned_roots: BTreeSet::new(),
            approved_roots: BTreeSet::new(),
            approved_references: BTreeSet::new(),
            erasable_roots: BTreeSet::new(),
            delivered_references: BTreeSet::new(),
            stolen_releases: BTreeMap::new(),
            trust_probability: if rng.random_bool(0.4) { 0.5 } else { 0.0 },
            counters: Counters::default(),
            recovery,
            accomplice,
            rng,
            is_traced,
        })
    }

    fn run_step(&mut self, index: usize) -> Result<(), Violation> {
        let other = (index + self.rng.random_range(1..self.devices.len())) % self.devices.len();
        let (is_cut, relay) = (
            self.rng.random_bool(0.2),
            self.rng.random_bool(self.trust_probability),
        );
        let trust = Trust {
            relay,
            device: false,
        };
        match self.rng.random_range(0..120u8) {
            0..20 | 108.. => self.devices[index].edit_random_file(&mut self.catalog),
            20..26 => self.devices[index].restore_random_version(&self.catalog),
            26..60 => {
                let has_neighbor = index.max(other) != STOLEN && self.rng.random_ratio(1, 4);
                let conditions = Conditions {
                    is_cut,
                    keeps_holds: self.rng.random(),
                    checks_work: false,
                };
                self.sync_with_relay(index, has_neighbor.then_some(other), conditions)
            }
            60..65 => self.sync_directly(index, other, is_cut),
            65..70 => self.devices[index].evict_random_file(&self.catalog, trust),
            70..76 => self.devices[index].compact(&self.catalog, trust),
            76..81 => self.apply_retention(index % 2),
            81..85 => self.approve_releases(index % STOLEN, false),
            85..93 => self.write_stolen_release(),
            93..96 => self.countersign_as_accomplice(),
            96..100 => self.end_grace_periods(),
            100..106 => self.purge_random_path(index % 2),
            106..108 => self.forge_copies(),
        }
    }

    fn sync_honest_devices(&mut self) -> Result<(), Violation> {
        for index in (0..STOLEN).cycle().take(3 * STOLEN) {
            self.devices[index].select_everything();
            self.sync_with_relay(index, None, Conditions::default())?;
            self.finish_step()?;
        }
        Ok(())
    }

    /// Syncs the owner once more if its last sync has committed copies, as `gannet sync` does before it exits.
    fn send_owner_copies(&mut self) -> Result<(), Violation> {
        let segments = &self.devices[OWNER].replica.segments;
        if self.relay.segments.clone().merge(segments).is_empty() {
            return Ok(());
        }
        self.record("sync: the owner's last copies", OWNER);
        self.sync_with_relay(OWNER, None, Conditions::default())?;
        self.finish_step()
    }

    fn finish_step(&mut self) -> Result<(), Violation> {
        for index in 0..self.devices.len() {
            for case in std::mem::take(&mut self.devices[index].cases) {
                self.record(case, index);
            }
        }
        self.check_last_copies()
    }

    fn sync_with_relay(
        &mut self,
        index: usize,
        neighbor_index: Option<usize>,
        conditions: Conditions,
    ) -> Result<(), Violation> {
        if let Some(other) = neighbor_index {
            let [device, neighbor] =
                (self.devices.get_disjoint_mut([index, other])).expect("the indexes differ");
            device.exchange_segments(neighbor)?;
            self.apply_device_releases(other)?;
        }
        if self.relay.is_withholding && self.knows_removal(index) {
            self.record("sync: removal withheld", index);
        } else {
            let added = self
                .relay
                .segments
                .merge(&self.devices[index].replica.segments);
            if let Some(rejection) = self
                .relay
                .history
                .append(self.catalog.repository, added)?
                .rejection
            {
                return Err(Violation::Error(rejection.to_string()));
            }
        }
        self.apply_relay_releases()?;
        self.devices[index].receive_segments(&self.relay.segments)?;
        self.apply_device_releases(index)?;
        let mut parties = vec![
            self.devices[index].prepare_transfer(&self.catalog),
            Party {
                is_old_release: self.relay.is_old_release,
                ..Party::for_relay(&self.relay.storage)
            },
        ];
        parties.extend(
            neighbor_index.map(|other| self.devices[other].prepare_transfer(&self.catalog)),
        );
        let report = transfer_blocks(parties, &self.catalog, conditions, &mut self.rng)?;
        self.devices[index].cases.extend(report.cases);
        if report.is_settled && index != STOLEN {
            self.check_held_claims(index)?;
        }
        self.record("sync: relay", index);
        self.devices[index].check_out(&self.catalog)?;
        self.apply_device_releases(index)
    }

    fn sync_directly(&mut self, index: usize, other: usize, is_cut: bool) -> Result<(), Violation> {
        if index.max(other) == STOLEN && self.knows_removal(index.min(other)) {
            return Ok(());
        }
        let devices = (self.devices.get_disjoint_mut([index, other])).expect("the indexes differ");
        Device::sync_directly(devices, &self.catalog, is_cut, &mut self.rng)?;
        self.apply_device_releases(index)?;
        self.apply_device_releases(other)
    }

    fn remove_stolen_device(&mut self) -> Result<(), Violation> {
        let key = self.devices[STOLEN].replica.key;
        self.record("removal", STOLEN);
        self.devices[OWNER].remove_member(&key, &mut self.rng)
    }

    fn knows_removal(&self, index: usize) -> bool {
        self.devices[index].knows_removal(&self.devices[STOLEN].replica.key)
    }

    fn record(&mut self, case: &str, index: usize) {
        if self.is_traced {
            eprintln!("device {index}: {case}");
        }
        self.counters.increment(case);
    }
}
