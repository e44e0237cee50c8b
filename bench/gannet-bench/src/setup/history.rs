//! Generates the history and streams it into the stores of the relay and the full devices.

use std::sync::mpsc;

use anyhow::{Context as _, Result};
use gannet::Device;
use gannet_core::{VerifiedSegment, Write};
use gannet_store::Store;
use rayon::prelude::*;

use super::{Context, RelayTarget, open_relay_history};
use crate::history::{GeneratedRepository, HistoryShape, RepositoryGenerator};

/// The history is generated in slices of its global order. All repositories take part in each, so
/// their segments are interleaved in the relay's store as if they had been pushed over time.
const SLICE_OPERATION_COUNT: u64 = 100_000;
/// The slices that may wait for a relay store.
const QUEUED_SLICE_COUNT: usize = 4;
/// A device's segments are written once this many operations have accumulated.
const DEVICE_BATCH_OPERATION_COUNT: usize = 20_000;

/// The new segments of each repository, each with the number of history operations up to its end.
type Slice = Vec<Vec<(VerifiedSegment, u64)>>;

/// A full device's store with its unwritten segments.
struct DeviceTarget {
    device_index: usize,
    store: Store,
    writes: Vec<Write>,
    operation_count: usize,
}

/// Returns each repository that this host's relay or sites hold.
pub(super) fn generate_history(
    context: &Context,
    shape: HistoryShape,
) -> Result<Vec<Option<GeneratedRepository>>> {
    let plan = context.plan;
    let mut is_needed: Vec<bool> = (0..plan.repositories.len())
        .map(|index| context.is_on_relay(index))
        .collect();
    for membership in context
        .site_indexes
        .iter()
        .flat_map(|&index| &plan.sites[index].memberships)
    {
        is_needed[membership.repository_index] = true;
    }
    let create_generator = |(index, is_needed): (usize, &bool)| {
        is_needed
            .then(|| RepositoryGenerator::new(plan, &context.identities, index, shape))
            .transpose()
    };
    let mut generators: Vec<_> = is_needed
        .par_iter()
        .enumerate()
        .with_max_len(1)
        .map(create_generator)
        .collect::<Result<_>>()?;
    let device_indexes: Vec<usize> = context
        .list_full_devices()
        .filter(|_| context.is_writing)
        .collect();
    let create_target = |&device_index: &usize| {
        let device = Device::open_with_secret(
            context.layout.get_home(device_index),
            context.identities.get_secret(device_index).clone(),
        )?;
        Ok(DeviceTarget {
            device_index,
            store: device.as_local().get_store()?.clone(),
            writes: Vec::new(),
            operation_count: 0,
        })
    };
    let mut devices: Vec<_> = device_indexes
        .par_iter()
        .map(create_target)
        .collect::<Result<_>>()?;

    std::thread::scope(|scope| {
        let start_writer = |target: RelayTarget<'_>| {
            let (sender, receiver) = mpsc::sync_channel::<Vec<Write>>(QUEUED_SLICE_COUNT);
            let directory = target.directory;
            let writer = scope.spawn(move || -> Result<u64> {
                Ok(open_relay_history(&directory)?.load(receiver.into_iter().flatten())?)
            });
            (sender, writer)
        };
        let (senders, writers): (Vec<_>, Vec<_>) = context
            .list_relay_targets()
            .into_iter()
            .map(start_writer)
            .unzip();
        let result = stream_slices(context, &mut generators, &mut devices, senders);
        for writer in writers {
            writer
                .join()
                .expect("the writer does not panic")
                .context("cannot write the relay's history")?;
        }
        result
    })?;
    Ok(generators
        .into_iter()
        .map(|generator| generator.map(RepositoryGenerator::finish))
        .collect())
}

fn stream_slices(
    context: &Context,
    generators: &mut [Option<RepositoryGenerator>],
    devices: &mut [DeviceTarget],
    senders: Vec<mpsc::SyncSender<Vec<Write>>>,
) -> Result<()> {
    let workload = &context.plan.workload;
    let slice_count = workload
        .scale_count(workload.history_operation_count)
        .div_ceil(SLICE_OPERATION_COUNT)
        .max(1);
    let targets = context.list_relay_targets();
    for slice_number in 1..=slice_count {
        let generate = |generator: &mut Option<RepositoryGenerator>| match generator {
            Some(generator) => generator.generate_until(slice_number * SLICE_OPERATION_COUNT),
            None => Ok(Vec::new()),
        };
        let slice: Slice = generators
            .par_iter_mut()
            .with_max_len(4)
            .map(generate)
            .collect::<Result<_>>()?;
        for (target, sender) in targets.iter().zip(&senders) {
            let indexes = (0..slice.len())
                .into_par_iter()
                .filter(|&index| context.is_on_relay(index));
            let writes = indexes.filter_map(|index| {
                select_prefix(
                    &slice[index],
                    target
                        .snapshot_counts
                        .map_or(u64::MAX, |counts| counts[index]),
                )
            });
            sender
                .send(writes.collect())
                .ok()
                .context("the writer of the relay's history has stopped")?;
        }
        let is_last = slice_number == slice_count;
        devices
            .par_iter_mut()
            .with_max_len(1)
            .try_for_each(|device| device.add_slice(context, &slice, is_last))?;
        slice.into_par_iter().for_each(drop);
    }
    Ok(())
}

impl DeviceTarget {
    fn add_slice(&mut self, context: &Context, slice: &Slice, is_last: bool) -> Result<()> {
        for membership in &context.plan.get_site(self.device_index).memberships {
            let segments = &slice[membership.repository_index];
            self.operation_count += segments
                .iter()
                .map(|(segment, _)| segment.get_ids().len())
                .sum::<usize>();
            self.writes
                .extend(select_prefix(segments, membership.held_operation_count));
        }
        if is_last || self.operation_count >= DEVICE_BATCH_OPERATION_COUNT {
            self.operation_count = 0;
            self.store.load(self.writes.drain(..))?;
        }
        Ok(())
    }
}

/// Returns the write of those `segments` that lie within the first `held_count` history operations.
fn select_prefix(segments: &[(VerifiedSegment, u64)], held_count: u64) -> Option<Write> {
    let held = segments
        .iter()
        .take_while(|(_, end_count)| *end_count <= held_count);
    let segments: Vec<VerifiedSegment> = held.map(|(segment, _)| segment.clone()).collect();
    Some(Write::Append {
        repository: segments.first()?.get_repository(),
        segments,
    })
}
