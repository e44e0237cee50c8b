//! Brings each device of a site to its state at time 0: checkpoints, offline operations, peer syncs and files.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result};
use gannet::{Author, DeviceSecret};
use gannet_core::{Checkpoint, VerifiedSegment, Write};
use rand::RngExt;

use super::{Context, GeneratedFile};
use crate::{
    device::write_image,
    history::{GeneratedRepository, HistoryView, RepositoryLedger, RepositoryView},
    plan::Plan,
    random::derive_stream,
    system::files::copy_directory,
    workload::{FaultKind, FilePlacement},
};

/// The payload numbers of offline operations start here, far above those of the history.
const FIRST_OFFLINE_NUMBER: u64 = 1 << 62;

/// Offline commits: for each index into a device's memberships, the numbers of the payloads.
pub type OfflineCommits = BTreeMap<usize, Vec<u64>>;

/// A device's history and writing state in memory. A full device has the same on disk.
#[derive(Clone)]
pub struct DeviceImage {
    /// Index of the device.
    pub device_index: usize,
    /// Its secret.
    pub secret: DeviceSecret,
    /// Its operations and checkpoints.
    pub history: HistoryView,
    /// Its writing state in each of its repositories.
    pub authors: Vec<Author>,
    /// Its state before its first offline operation, if a fault restores it.
    pub backup: Option<Box<DeviceImage>>,
}

/// A device during setup, with the writes that followed its history prefix.
struct Builder {
    image: DeviceImage,
    writes: Vec<Write>,
}

/// Draws the set of offline operations that a device commits in `round`; round 0 is part of setup.
pub fn draw_offline_commits(plan: &Plan, device_index: usize, round: usize) -> OfflineCommits {
    group_commits(&draw_commit_sequence(plan, device_index, round))
}

/// Returns the devices of a site at time 0, and writes those that are full devices to their homes.
pub(super) fn create_site(
    context: &Context,
    site_index: usize,
    repositories: &[Option<GeneratedRepository>],
    ledgers: &[Option<RepositoryLedger>],
    files: &[GeneratedFile],
) -> Result<Vec<DeviceImage>> {
    let plan = context.plan;
    let site = &plan.sites[site_index];
    let mut builders: Vec<Builder> = site
        .devices
        .clone()
        .map(|index| Builder::new(context, index, repositories))
        .collect::<Result<_>>()?;
    for builder in &mut builders {
        builder.take_backup(context)?;
    }

    let part_count = plan.workload.groups[site.group_index].peer_sync_count as usize + 1;
    let sequences: Vec<_> = site
        .devices
        .clone()
        .map(|index| draw_commit_sequence(plan, index, 0))
        .collect();
    let mut stream = derive_stream(plan.workload.seed, "peer syncs", &[site_index]);
    for part in 0..part_count {
        for (builder, sequence) in builders.iter_mut().zip(&sequences) {
            let commits = &sequence
                [part * sequence.len() / part_count..(part + 1) * sequence.len() / part_count];
            builder.commit_operations(plan, ledgers, &group_commits(commits))?;
        }
        if part + 1 < part_count && builders.len() > 1 {
            for offset in 0..builders.len() {
                let other_offset =
                    (offset + stream.random_range(1..builders.len())) % builders.len();
                let [first, second] = builders.get_disjoint_mut([offset, other_offset])?;
                first.copy_operations(second)?;
                second.copy_operations(first)?;
            }
        }
    }
    for builder in &mut builders {
        builder.add_file_operations(plan, files)?;
        builder.flush_writes(context)?;
    }
    Ok(builders.into_iter().map(|builder| builder.image).collect())
}

impl Builder {
    /// Returns the device in the state that a completed relay sync at its history prefix left.
    fn new(
        context: &Context,
        device_index: usize,
        repositories: &[Option<GeneratedRepository>],
    ) -> Result<Self> {
        let secret = context.identities.get_secret(device_index).clone();
        let image = DeviceImage {
            device_index,
            secret,
            history: HistoryView::default(),
            authors: Vec::new(),
            backup: None,
        };
        let mut builder = Self {
            image,
            writes: Vec::new(),
        };
        for membership in &context.plan.get_site(device_index).memberships {
            let repository = repositories[membership.repository_index]
                .as_ref()
                .context("a member's repository was not generated")?;
            let state = &repository.states[&membership.held_operation_count];
            builder.image.history.insert_repository(RepositoryView::new(
                repository.archive.clone(),
                state.clone(),
            ));
            let mut author = Author::new(builder.image.secret.clone(), state.get_repository());
            author.set_last_written(repository.last_written.get(&device_index).copied());
            builder.image.authors.push(author);
            // The device and the relay admitted the history in the same order, so their cursors are equal.
            let cursor = state.get_totals().cursor;
            for (remote, ticket) in
                context.list_relay_tickets(membership.repository_index, repository)
            {
                let checkpoint = Checkpoint {
                    remote_cursor: cursor,
                    local_cursor: cursor,
                    acknowledged: Vec::new(),
                    is_over_quota: false,
                    has_legacy_ticket: false,
                    ticket: Some(ticket),
                };
                builder.apply_write(Write::Checkpoint {
                    remote,
                    repository: state.get_repository(),
                    checkpoint,
                })?;
            }
        }
        Ok(builder)
    }

    fn take_backup(&mut self, context: &Context) -> Result<()> {
        let device_index = self.image.device_index;
        let mut restores = context
            .plan
            .faults
            .iter()
            .filter(|planned| planned.fault.kind == FaultKind::DeviceRestore);
        if restores.any(|planned| planned.targets.contains(&device_index)) {
            self.image.backup = Some(Box::new(self.image.clone()));
            if self.flush_writes(context)? {
                copy_directory(
                    &context.layout.get_home(device_index),
                    &context.layout.get_backup_directory(device_index),
                )?;
            }
        }
        Ok(())
    }

    fn commit_operations(
        &mut self,
        plan: &Plan,
        ledgers: &[Option<RepositoryLedger>],
        commits: &OfflineCommits,
    ) -> Result<()> {
        let DeviceImage { device_index, .. } = self.image;
        for (&offset, numbers) in commits {
            let repository_index = plan.get_site(device_index).memberships[offset].repository_index;
            let ledger = ledgers[repository_index]
                .as_ref()
                .context("a member's repository has no ledger")?;
            let segments = ledger.commit_payloads(
                device_index,
                &mut self.image.authors[offset],
                &self.image.history,
                numbers,
            )?;
            self.append_segments(segments)?;
        }
        Ok(())
    }

    /// Takes what `source` has beyond the site's common prefix, as a direct sync would.
    fn copy_operations(&mut self, source: &Self) -> Result<()> {
        for write in &source.writes {
            if let Write::Append { segments, .. } = write {
                self.append_segments(segments.clone())?;
            }
        }
        Ok(())
    }

    fn add_file_operations(&mut self, plan: &Plan, files: &[GeneratedFile]) -> Result<()> {
        let device_index = self.image.device_index;
        for file in files {
            let planned = &plan.files[file.index];
            let is_author = planned.author_index == device_index;
            let is_in_group = plan.devices[planned.author_index].group_index
                == plan.devices[device_index].group_index;
            if is_author || (is_in_group && planned.placement != FilePlacement::Author) {
                self.append_segments(vec![file.segment.clone()])?;
            }
            let mut authors = self.image.authors.iter_mut();
            if let Some(author) = authors.find(|author| {
                is_author && author.get_repository() == file.segment.get_repository()
            }) {
                author.set_last_written(Some(file.segment.get_last_locator()));
            }
        }
        Ok(())
    }

    fn append_segments(&mut self, segments: Vec<VerifiedSegment>) -> Result<()> {
        match segments.first() {
            Some(first) => self.apply_write(Write::Append {
                repository: first.get_repository(),
                segments,
            }),
            None => Ok(()),
        }
    }

    /// Applies `write` to the image, and keeps it unless it adds nothing.
    fn apply_write(&mut self, write: Write) -> Result<()> {
        let outcome = self.image.history.write(write.clone())?;
        outcome.rejection.map_or(Ok(()), Err)?;
        if outcome.operation_count > 0 || matches!(write, Write::Checkpoint { .. }) {
            self.writes.push(write);
        }
        Ok(())
    }

    /// Writes the pending writes to the home, and returns whether the device has one to write.
    fn flush_writes(&mut self, context: &Context) -> Result<bool> {
        let device_index = self.image.device_index;
        let has_home = context.is_writing && context.plan.devices[device_index].is_full;
        let writes = std::mem::take(&mut self.writes);
        if has_home {
            write_image(&context.layout.get_home(device_index), &self.image, writes)?;
        }
        Ok(has_home)
    }
}

/// Returns, in commit order, the index into the device's memberships and the payload number of each commit.
fn draw_commit_sequence(plan: &Plan, device_index: usize, round: usize) -> Vec<(usize, u64)> {
    let memberships = plan.get_site(device_index).memberships.iter();
    let repository_count = memberships
        .filter(|entry| {
            let repository = &plan.repositories[entry.repository_index];
            repository.file_group_index.is_none() && !repository.is_for_documents
        })
        .count();
    let mut stream = derive_stream(
        plan.workload.seed,
        "offline operations",
        &[device_index, round],
    );
    let first_number = FIRST_OFFLINE_NUMBER + stream.random_range(0..FIRST_OFFLINE_NUMBER);
    let numbers = (first_number..).take(plan.devices[device_index].offline_operation_count);
    numbers
        .map(|number| (stream.random_range(0..repository_count), number))
        .collect()
}

fn group_commits(sequence: &[(usize, u64)]) -> OfflineCommits {
    let mut commits = OfflineCommits::new();
    for &(offset, number) in sequence {
        commits.entry(offset).or_default().push(number);
    }
    commits
}
