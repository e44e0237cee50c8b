//! A seeded simulation of custody. It runs the production custody rule, block engine, authoring and
//! tree, on devices that edit, evict, compact, are removed and exchange bundles, with a relay that is
//! wiped, rolled back, damaged or dishonest. Conflict copies have their production names.
//! Transfers have classes, holds and previews, and some run at a site or with a model of release 0.4.0.

mod checks;
mod content;
mod device;
mod theft;
mod transfer;

use std::collections::BTreeSet;

use gannet::custody::Trust;
use gannet_core::{BlockId, PeerKey, transfer::BlockStorage};
use gannet_memory::MemoryStorage;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};

pub use self::theft::run_theft_seed;
use self::{
    content::Catalog,
    device::Device,
    transfer::{Conditions, Party, transfer_blocks},
};
use crate::{
    Counters, Rng, Violation,
    replica::{Replica, Segments},
};

const RELAY_KEY: PeerKey = PeerKey([1; 32]);
const ADMIN: usize = 0;
const STEP_COUNT: usize = 90;

struct World {
    rng: Rng,
    devices: Vec<Device>,
    relay: Relay,
    catalog: Catalog,
    /// The roots of which a user destroyed a required copy, by an edit, a trust option or a lost device.
    exempt_roots: BTreeSet<BlockId>,
    /// The probability that a command has each trust option.
    trust_probability: f64,
    can_lie: bool,
    counters: Counters,
    is_traced: bool,
}

#[derive(Default)]
struct Relay {
    segments: Segments,
    storage: MemoryStorage,
    backup: (Segments, MemoryStorage),
    /// The number of wipes, rollbacks and damaged blocks.
    loss_count: u64,
    has_lied: bool,
    is_old_release: bool,
    /// The roots that a new member has fetched since the last loss.
    served_roots: BTreeSet<BlockId>,
}

/// Runs the custody simulation of `seed`, and returns how often it exercised each case.
/// With `is_traced`, it prints every step to stderr.
pub fn run_custody_seed(seed: u64, is_traced: bool) -> Result<Counters, Violation> {
    let mut world = World::new(seed, is_traced)?;
    for _ in 0..STEP_COUNT {
        let index = world.rng.random_range(0..world.devices.len());
        world.run_step(index)?;
        for index in 0..world.devices.len() {
            world
                .exempt_roots
                .append(&mut world.devices[index].abandoned_roots);
            for case in std::mem::take(&mut world.devices[index].cases) {
                world.record(case, index);
            }
        }
        world.check_last_copies()?;
        world.check_held_claims()?;
    }
    Ok(world.counters)
}

impl World {
    fn new(seed: u64, is_traced: bool) -> Result<Self, Violation> {
        let mut rng = Rng::seed_from_u64(seed);
        let replicas = Replica::create_team(rng.random_range(2..5), &mut rng)?;
        let repository = replicas[ADMIN].get_state().get_repository();
        let devices = (replicas.into_iter()).map(|replica| Device::new(replica, &mut rng));
        let devices = devices.collect();
        Ok(Self {
            relay: Relay {
                storage: MemoryStorage::new(rng.random()),
                is_old_release: rng.random_ratio(1, 5),
                ..Relay::default()
            },
            catalog: Catalog::new(repository),
            exempt_roots: BTreeSet::new(),
            trust_probability: if rng.random_bool(0.3) { 0.4 } else { 0.0 },
            can_lie: rng.random_bool(0.3),
            counters: Counters::default(),
            devices,
            rng,
            is_traced,
        })
    }

    fn run_step(&mut self, index: usize) -> Result<(), Violation> {
        let other = (index + self.rng.random_range(1..self.devices.len())) % self.devices.len();
        let [relay, device] = [(); 2].map(|()| self.rng.random_bool(self.trust_probability));
        match self.rng.random_range(0..100) {
            0..22 => self.devices[index].edit_random_file(&mut self.catalog),
            22..46 => self.sync_with_relay(index, None),
            46..54 => self.sync_with_relay(index, Some(other)),
            54..64 => self.sync_directly(index, other),
            64..68 => self.carry_bundle(index, other),
            68..76 => self.devices[index].evict_random_file(&self.catalog, Trust { relay, device }),
            76..88 => self.devices[index].compact(&self.catalog, Trust { relay, device }),
            88..90 => {
                self.devices[index].select_everything();
                Ok(())
            }
            90..93 => self.remove_device(index.max(other)),
            _ => self.inject_relay_fault(),
        }
    }

    /// Syncs device `index` with the relay, and at the same time with its neighbor at a site, if it has one.
    fn sync_with_relay(
        &mut self,
        index: usize,
        neighbor_index: Option<usize>,
    ) -> Result<(), Violation> {
        if let Some(other) = neighbor_index {
            let [device, neighbor] =
                (self.devices.get_disjoint_mut([index, other])).expect("the indexes differ");
            device.exchange_segments(neighbor)?;
        }
        let relay = &mut self.relay;
        relay.segments.merge(&self.devices[index].replica.segments);
        self.devices[index].receive_segments(&relay.segments)?;
        let is_lying = self.can_lie && self.rng.random_bool(0.4);
        relay.has_lied |= is_lying;
        let mut parties = vec![
            self.devices[index].prepare_transfer(&self.catalog),
            Party {
                is_lying,
                is_old_release: relay.is_old_release,
                ..Party::for_relay(&relay.storage)
            },
        ];
        parties.extend(
            neighbor_index.map(|other| self.devices[other].prepare_transfer(&self.catalog)),
        );
        let conditions = Conditions {
            is_cut: self.rng.random_bool(0.2),
            keeps_holds: self.rng.random(),
            checks_work: !relay.has_lied,
        };
        let report = transfer_blocks(parties, &self.catalog, conditions, &mut self.rng)?;
        let device = &mut self.devices[index];
        if report.is_settled {
            device.relay_loss_count = Some(relay.loss_count);
        }
        device.cases.extend(report.cases);
        device.cases.push(if is_lying {
            "sync: dishonest relay"
        } else {
            "sync: relay"
        });
        ([index].into_iter().chain(neighbor_index))
            .try_for_each(|index| self.devices[index].check_out(&self.catalog))
    }

    fn sync_directly(&mut self, index: usize, other: usize) -> Result<(), Violation> {
        let devices = (self.devices.get_disjoint_mut([index, other])).expect("the indexes differ");
        let is_cut = self.rng.random_bool(0.2);
        Device::sync_directly(devices, &self.catalog, is_cut, &mut self.rng)
    }

    /// Copies the operations of `source`, and its complete content or none, without acknowledgements.
    fn carry_bundle(&mut self, source: usize, target: usize) -> Result<(), Violation> {
        let [source, target] = self
            .devices
            .get_disjoint_mut([source, target])
            .expect("the indexes differ");
        target.receive_segments(&source.replica.segments)?;
        if self.rng.random_bool(0.7) {
            for root in source
                .entries
                .iter()
                .filter_map(|entry| entry.content.get_root())
            {
                if self.catalog.is_complete(&source.storage, root) {
                    self.catalog.store_content(&target.storage, root);
                }
            }
        }
        target.cases.push("bundle");
        target.check_out(&self.catalog)
    }

    /// Revokes a device, or destroys it once every other device knows that it is revoked.
    fn remove_device(&mut self, index: usize) -> Result<(), Violation> {
        let key = self.devices[index].replica.key;
        let knows_removal = |device: &Device| device.knows_removal(&key);
        if !knows_removal(&self.devices[ADMIN]) {
            self.devices[ADMIN].remove_member(&key, &mut self.rng)?;
            self.record("removal", index);
        } else if self.devices.len() > 2
            && self
                .devices
                .iter()
                .all(|device| device.replica.key == key || knows_removal(device))
        {
            let destroyed = self.devices.remove(index);
            let is_last_copy = |root: &BlockId| {
                destroyed.has_copy(&self.catalog, *root)
                    && !self
                        .devices
                        .iter()
                        .any(|device| device.has_copy(&self.catalog, *root))
            };
            self.exempt_roots
                .extend(self.catalog.iter_roots().filter(is_last_copy));
            self.record("removed device destroyed", index);
        }
        Ok(())
    }

    fn inject_relay_fault(&mut self) -> Result<(), Violation> {
        let (relay, incarnation) = (&mut self.relay, self.rng.random());
        let case = match self.rng.random_range(0..5) {
            0 => {
                (relay.segments, relay.storage) =
                    (Segments::default(), MemoryStorage::new(incarnation));
                "fault: relay wipe"
            }
            1 => {
                (relay.segments, relay.storage) =
                    (relay.backup.0.clone(), relay.backup.1.fork(incarnation));
                "fault: relay rollback"
            }
            2 => {
                if let Some(block) = self.catalog.blocks.keys().choose(&mut self.rng) {
                    relay.storage.lose_block(self.catalog.repository, *block);
                }
                if self.rng.random() {
                    relay.storage.reconcile_damage()?;
                }
                "fault: relay damage"
            }
            _ => {
                relay.backup = (relay.segments.clone(), relay.storage.fork(0));
                return Ok(());
            }
        };
        relay.loss_count += 1;
        relay.served_roots.clear();
        self.record(case, 0);
        Ok(())
    }

    fn record(&mut self, case: &str, index: usize) {
        if self.is_traced {
            eprintln!("device {index}: {case}");
        }
        self.counters.increment(case);
    }
}

impl From<gannet_core::transfer::BlockStorageError> for Violation {
    fn from(error: gannet_core::transfer::BlockStorageError) -> Self {
        Self::Error(error.to_string())
    }
}
