//! One connecting device as the generator sees it: its samples, and the checks of what it reports.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, mpsc},
    time::Instant,
};

use anyhow::Result;

use super::{
    Run, checkouts, documents::get_document_path, media::save_media, observer::SavedContent,
    site_floor::CountedOperations, tracker::Tracker,
};
use crate::{
    device::{FleetDevice, SyncEvent, SyncRequest},
    history::{Holdings, OperationSet},
    plan::Window,
    report::{Item, ProgressEntry, Sample, Work},
    setup::draw_offline_commits,
};

/// A device with the generator's record of it.
pub struct Member {
    /// Index of the device in the plan.
    pub index: usize,
    /// The device.
    pub device: Box<dyn FleetDevice>,
    /// What it held of each of its repositories when last observed. Empty before that, and after a restore.
    holdings: Vec<Holdings>,
    sample: Option<OpenSample>,
    sync_number: u64,
    is_syncing: bool,
    /// How many kills await their restart.
    down_count: usize,
    corruption_count: usize,
    /// How many sets of offline operations it has committed; the first is part of setup.
    commit_round: usize,
    /// Its documents, media and timeline.
    pub tracker: Tracker,
}

/// A sample whose operations have not all moved, or are not checked out.
struct OpenSample {
    record: Sample,
    /// One set for each of the device's repositories.
    upload_sets: Vec<OperationSet>,
    download_sets: Vec<OperationSet>,
    /// The relay's disturbance marker at the start; `None` if a fault may explain an incomplete sync.
    marker: Option<u64>,
    /// Whether the device's reports are of a sync that began after the start. A daemon whose connection
    /// outlasts a gap may first report one that began before.
    has_new_sync: bool,
    /// The ends of the device's own logs at the start.
    own_operations: Vec<Work>,
    /// What the device held at the start.
    initial_holdings: Vec<Holdings>,
    /// After the sync, the files of its operations that have not been seen in their working directories.
    absent_paths: Vec<PathBuf>,
    /// When the sync ended, or the last of the other files appeared.
    end_s: f64,
    /// When the last of `absent_paths` was last found absent.
    absent_s: f64,
}

impl Member {
    /// Wraps a device in its state at time 0.
    pub fn new(run: &Run, index: usize, device: Box<dyn FleetDevice>) -> Self {
        Self {
            index,
            device,
            holdings: Vec::new(),
            sample: None,
            sync_number: 0,
            is_syncing: false,
            down_count: 0,
            corruption_count: 0,
            commit_round: 1,
            tracker: Tracker::new(run, index),
        }
    }

    /// Returns whether a sync is running.
    pub fn is_syncing(&self) -> bool {
        self.is_syncing
    }

    /// Returns what the device held when last observed.
    pub fn get_holdings(&self) -> &[Holdings] {
        &self.holdings
    }

    /// Reads what the device holds, and checks that it is valid and includes what it held before.
    pub fn observe_holdings(&mut self, run: &Run) -> Result<&[Holdings]> {
        let memberships = &run.plan.get_site(self.index).memberships;
        let states = self.device.read_states(run)?;
        self.holdings.resize(states.len(), Holdings::default());
        for ((membership, state), previous) in
            memberships.iter().zip(states).zip(&mut self.holdings)
        {
            let repository_index = membership.repository_index;
            let subject = format_args!("device {} in repository {repository_index}", self.index);
            match run.get_ledger(repository_index).observe_state(&state) {
                Ok(holdings) => {
                    let lost = previous.subtract(&holdings);
                    if !lost.is_empty() {
                        run.add_violation(self.index, format!("{subject} lost {lost}"));
                    }
                    *previous = holdings;
                }
                Err(error) => run.add_violation(self.index, format!("{subject} {error}")),
            }
        }
        Ok(&self.holdings)
    }

    /// Determines the sets of a new sample, unless one is unfinished. They are added to `counted`.
    pub fn prepare_sample(
        &mut self,
        run: &Run,
        window_index: usize,
        window: Window,
        relay_holdings: &[Arc<Holdings>],
        counted: &mut [CountedOperations],
    ) -> Result<()> {
        if self.sample.is_some() {
            return Ok(());
        }
        self.observe_holdings(run)?;
        let device = &run.plan.devices[self.index];
        let mut sample = OpenSample {
            record: Sample {
                device_index: self.index,
                group_index: device.group_index,
                is_full: device.is_full,
                window_index,
                start_s: window.start_s,
                window_length_s: window.end_s - window.start_s,
                ..Sample::default()
            },
            upload_sets: Vec::new(),
            download_sets: Vec::new(),
            marker: run.relay.get_marker(),
            has_new_sync: !run.plan.is_daemon(self.index),
            own_operations: self.list_own_operations(run),
            initial_holdings: self.holdings.clone(),
            absent_paths: Vec::new(),
            end_s: 0.0,
            absent_s: 0.0,
        };
        for (offset, membership) in run.plan.get_site(self.index).memberships.iter().enumerate() {
            let ledger = run.get_ledger(membership.repository_index);
            let (own, relay) = (&self.holdings[offset], &relay_holdings[offset]);
            let (uploads, downloads) = counted[offset].add_device(own);
            sample.record.upload_bytes += ledger.sum_floor_bytes(&uploads);
            sample.record.download_bytes += ledger.sum_floor_bytes(&downloads);
            sample.upload_sets.push(own.subtract(relay));
            sample.download_sets.push(relay.subtract(own));
        }
        self.sample = Some(sample);
        Ok(())
    }

    /// Returns the ends of the logs to which the generator has committed for this device, if a file records them.
    fn list_own_operations(&self, run: &Run) -> Vec<Work> {
        let memberships = run.plan.get_site(self.index).memberships.iter();
        let indexes = memberships.map(|membership| membership.repository_index);
        let list_work = |index| {
            let tips = run.get_ledger(index).list_log_tips(self.index).into_iter();
            tips.map(move |tip| Work::Operations(index, tip))
        };
        (indexes
            .filter(|_| run.has_other_hosts())
            .flat_map(list_work))
        .collect()
    }

    /// Returns whether a sample is unfinished.
    pub fn has_open_sample(&self) -> bool {
        self.sample.is_some()
    }

    /// Returns the unfinished sample at the end of the run.
    pub fn abandon_sample(&mut self) -> Option<Sample> {
        Some(self.sample.take()?.record)
    }

    /// Starts a sync, unless the device is down. `on_event` also receives the sync's number.
    pub fn start_sync(
        &mut self,
        request: SyncRequest,
        on_event: impl Fn(u64, SyncEvent) + Send + Sync + 'static,
    ) -> Result<()> {
        self.stop_sync();
        if self.down_count > 0 {
            return Ok(());
        }
        let sync_number = self.sync_number;
        self.is_syncing = true;
        self.device
            .start_sync(request, Arc::new(move |event| on_event(sync_number, event)))
    }

    /// Ends the running sync without notice to the relay.
    pub fn stop_sync(&mut self) {
        self.device.stop_sync();
        self.sync_number += 1;
        self.is_syncing = false;
    }

    /// Runs one sync until the operations are complete, and returns the device's error, if any.
    pub fn complete_sync(&mut self, request: SyncRequest) -> Result<Option<String>> {
        let (sender, receiver) = mpsc::channel();
        self.start_sync(request, move |_, event| {
            let error = match event {
                SyncEvent::Pushed | SyncEvent::Stage(_) | SyncEvent::Account(_) => return,
                SyncEvent::Synced => None,
                SyncEvent::Ended(error) => error,
            };
            // The receiver is gone once it has a result.
            let _ = sender.send(error);
        })?;
        let result = receiver.recv_timeout(request.timeout * 2);
        self.stop_sync();
        Ok(result.unwrap_or_else(|_| {
            Some(format!(
                "no result within twice the timeout of {:?}",
                request.timeout
            ))
        }))
    }

    /// Checks what the device reports, and returns the sample if that finishes it.
    pub fn handle_event(
        &mut self,
        run: &Run,
        sync_number: u64,
        event: SyncEvent,
        time: Instant,
        counted: &mut [CountedOperations],
    ) -> Result<Option<Sample>> {
        if sync_number != self.sync_number {
            return Ok(None);
        }
        let time_s = run.clock.convert_to_seconds(time);
        match event {
            SyncEvent::Account(account) => self.tracker.record_account(run, account, time),
            SyncEvent::Stage(name) => {
                if let Some(sample) = &mut self.sample {
                    sample.has_new_sync |= name == "first_answer";
                }
                self.tracker.timeline.stages.push((name, time_s));
            }
            SyncEvent::Pushed => self.check_push(run, time_s, false)?,
            SyncEvent::Synced => {
                self.check_push(run, time_s, true)?;
                // The check of the sync takes a while, which must not add to the time of an acknowledgement.
                self.tracker.poll_items(run, &*self.device)?;
                self.check_sync(run, time_s, counted)?;
                return Ok(self.take_finished_sample());
            }
            SyncEvent::Ended(Some(error)) => {
                self.is_syncing = false;
                run.record_sync_error(&error);
            }
            SyncEvent::Ended(None) => {
                self.is_syncing = false;
                run.files.record_complete_sync(run, self.index, time_s);
                self.check_completion(run)?;
            }
        }
        Ok(None)
    }

    /// Returns whether a sample may be waiting for a file.
    pub fn needs_polling(&self, run: &Run) -> bool {
        self.tracker.needs_polling(run)
            || self
                .sample
                .iter()
                .any(|sample| !sample.absent_paths.is_empty())
    }

    /// Observes the working directories and the uploads, and returns the sample if that finishes it.
    pub fn poll_files(&mut self, run: &Run) -> Result<Option<Sample>> {
        self.tracker.poll_items(run, &*self.device)?;
        let Some(sample) = self
            .sample
            .as_mut()
            .filter(|sample| !sample.absent_paths.is_empty())
        else {
            return Ok(None);
        };
        let poll_s = run.clock.read_seconds();
        while let Some(time_s) = (sample.absent_paths.last())
            .and_then(|path| run.clock.find_change_time(path, sample.absent_s))
        {
            sample.end_s = sample.end_s.max(time_s);
            sample.absent_paths.pop();
        }
        sample.absent_s = poll_s;
        if sample.absent_paths.is_empty() {
            sample.record.checkout_ms = Some(
                self.tracker
                    .timeline
                    .compute_online_ms(sample.record.window_index, sample.end_s),
            );
        }
        Ok(self.take_finished_sample())
    }

    /// Saves and commits the next version of each of `document_indexes`, in order.
    pub fn save_documents(&mut self, run: &Run, document_indexes: &[usize]) -> Result<()> {
        let mut newest = BTreeMap::new();
        for &index in document_indexes {
            if self.tracker.timeline.absent_documents.contains(&index) {
                continue;
            }
            let repository_index = run.plan.documents[index].repository_index;
            let version = run.documents.count_versions(index);
            let path = get_document_path(run, self.index, index);
            let contents = self.commit_files(
                run,
                repository_index,
                &[Item::Version(index, version)],
                || run.documents.write_next_version(run.plan, index, &path),
            )?;
            newest.insert(index, (version, repository_index, contents));
        }
        for (index, (version, repository_index, mut contents)) in newest {
            if version > 0 {
                self.tracker.record_save(
                    Item::Version(index, version),
                    repository_index,
                    contents.remove(0),
                );
            }
        }
        Ok(())
    }

    /// Makes the document edits of `round`, and then saves its media in one commit.
    pub fn save_round(&mut self, run: &Run, round: usize) -> Result<()> {
        let plan = run.plan;
        self.save_documents(run, &plan.draw_saves(self.index, round))?;
        let is_due = |&index: &usize| {
            plan.media[index].author_index == self.index && plan.media[index].round == round
        };
        let indexes = Vec::from_iter(plan.list_media(self.index).filter(is_due));
        let Some(repository_index) = indexes
            .first()
            .map(|&index| plan.media[index].repository_index)
        else {
            return Ok(());
        };
        let items = Vec::from_iter(indexes.iter().copied().map(Item::Media));
        let write_files = || indexes.iter().try_for_each(|&index| save_media(run, index));
        let contents = self.commit_files(run, repository_index, &items, write_files)?;
        for (item, content) in items.into_iter().zip(contents) {
            self.tracker.record_save(item, repository_index, content);
        }
        Ok(())
    }

    /// Commits the files of `items`, which `write_files` writes.
    fn commit_files(
        &mut self,
        run: &Run,
        repository_index: usize,
        items: &[Item],
        write_files: impl FnOnce() -> Result<()>,
    ) -> Result<Vec<SavedContent>> {
        let memberships = &run.plan.get_site(self.index).memberships;
        let offset = memberships.partition_point(|entry| entry.repository_index < repository_index);
        run.relay.observe_before_sync(run, repository_index)?;
        let before = self.observe_holdings(run)?[offset].clone();
        let names = Vec::from_iter(items.iter().map(|item| match *item {
            Item::Version(index, _) => run.plan.get_document_name(index),
            Item::Media(index) => run.plan.get_media_name(index),
        }));
        run.progress.begin_saves(items)?;
        write_files()?;
        let roots = self.device.commit_files(run, repository_index, &names)?;
        for item in items {
            (run.progress).append_entry(&ProgressEntry::Saved(Work::Item(*item)))?;
        }
        let operations = self.observe_holdings(run)?[offset].subtract(&before);
        Ok(Vec::from_iter(roots.into_iter().map(|root| SavedContent {
            root,
            operations: operations.clone(),
        })))
    }

    /// Commits the next set of offline operations, document edits and media, unless the device is down.
    pub fn commit_offline_operations(&mut self, run: &Run) -> Result<()> {
        if self.down_count > 0 {
            return Ok(());
        }
        self.tracker.check_arrivals(run)?;
        self.save_round(run, self.commit_round)?;
        self.commit_round += 1;
        self.device.commit_operations(
            run,
            &draw_offline_commits(run.plan, self.index, self.commit_round - 1),
        )?;
        (self.list_own_operations(run).into_iter())
            .try_for_each(|work| run.progress.append_entry(&ProgressEntry::Saved(work)))
    }

    /// Kills the device's processes.
    pub fn kill(&mut self, run: &Run) -> Result<()> {
        self.stop_sync();
        self.down_count += 1;
        self.device.set_running(false)?;
        self.observe_holdings(run).map(drop)
    }

    /// Restarts the device. After a restore it commits new offline operations.
    pub fn restart(&mut self, run: &Run, is_restoring: bool) -> Result<()> {
        if is_restoring {
            self.device.restore_backup()?;
            self.holdings.clear();
            for membership in &run.plan.get_site(self.index).memberships {
                run.get_ledger(membership.repository_index)
                    .discard_operations(self.index);
            }
            if let Some(sample) = &mut self.sample {
                // The device no longer has its upload set.
                sample.upload_sets.fill(OperationSet::default());
            }
        }
        self.down_count -= 1;
        self.device.set_running(self.down_count == 0)?;
        if is_restoring {
            self.commit_offline_operations(run)?;
        }
        Ok(())
    }

    /// Starts or ends one `peer_corrupt` fault.
    pub fn set_corrupting(&mut self, is_starting: bool) -> Result<()> {
        self.corruption_count = if is_starting {
            self.corruption_count + 1
        } else {
            self.corruption_count - 1
        };
        self.device.set_corrupting(self.corruption_count > 0)
    }

    /// Ends the push time if the relay holds the upload set. Until `is_synced`, a device vouches only
    /// for its own operations, so the absence of others is no violation.
    fn check_push(&mut self, run: &Run, time_s: f64, is_synced: bool) -> Result<()> {
        let Some(sample) = self
            .sample
            .as_mut()
            .filter(|sample| sample.record.push_ms.is_none())
        else {
            return Ok(());
        };
        let memberships = &run.plan.get_site(self.index).memberships;
        for (membership, set) in memberships
            .iter()
            .zip(&sample.upload_sets)
            .filter(|(_, set)| !set.is_empty())
        {
            let repository_index = membership.repository_index;
            let is_vouched =
                is_synced && sample.has_new_sync && run.relay.is_undisturbed_since(sample.marker);
            if !run
                .relay
                .confirm_acknowledgement(run, repository_index, set, is_vouched)?
            {
                if is_vouched && run.relay.is_undisturbed_since(sample.marker) {
                    let index = self.index;
                    run.add_violation(self.index, format!("device {index} reported a push to repository {repository_index} as held, but the relay lacks part of {set}"));
                }
                return Ok(());
            }
        }
        for work in sample.own_operations.drain(..) {
            run.progress.append_entry(&ProgressEntry::Held(work))?;
        }
        sample.record.push_ms = Some(
            self.tracker
                .timeline
                .compute_online_ms(sample.record.window_index, time_s),
        );
        Ok(())
    }

    /// Ends the sync time if both sets have moved.
    fn check_sync(
        &mut self,
        run: &Run,
        time_s: f64,
        counted: &mut [CountedOperations],
    ) -> Result<()> {
        self.observe_holdings(run)?;
        let Some(sample) = self
            .sample
            .as_mut()
            .filter(|sample| sample.record.sync_ms.is_none())
        else {
            return Ok(());
        };
        let mut sets = self.holdings.iter().zip(&sample.download_sets);
        if let Some((_, set)) = sets.find(|(holdings, set)| !holdings.contains(set)) {
            if sample.has_new_sync && run.relay.is_undisturbed_since(sample.marker) {
                run.add_stale_sync(
                    self.index,
                    format!(
                        "device {} reported a complete sync, but lacks part of {set}",
                        self.index
                    ),
                );
            }
            return Ok(());
        }
        let Some(push_ms) = sample.record.push_ms else {
            return Ok(());
        };
        let memberships = &run.plan.get_site(self.index).memberships;
        if run.relay.is_remote() {
            // What a remote relay held is known only from what arrived.
            for ((entry, own), counted) in memberships.iter().zip(&self.holdings).zip(counted) {
                let (index, arrivals) = (entry.repository_index, counted.add_arrivals(own));
                sample.record.download_bytes += run.get_ledger(index).sum_floor_bytes(&arrivals);
                run.relay
                    .confirm_acknowledgement(run, index, &arrivals, true)?;
            }
        }
        for (offset, entry) in memberships.iter().enumerate() {
            if entry.is_checked_out && sample.record.is_full {
                let set = match run.relay.is_remote() {
                    true => &self.holdings[offset].subtract(&sample.initial_holdings[offset]),
                    false => &sample.download_sets[offset],
                };
                sample.absent_paths.extend(checkouts::list_paths(
                    run,
                    self.index,
                    entry.repository_index,
                    set,
                )?);
            }
        }
        sample.end_s = time_s;
        sample.record.checkout_file_count = sample.absent_paths.len();
        let (timeline, window_index) = (&self.tracker.timeline, sample.record.window_index);
        sample.record.sync_ms = Some(
            timeline
                .compute_online_ms(window_index, time_s)
                .max(push_ms),
        );
        sample.record.is_in_first_window = timeline.periods[window_index].end_s.is_none();
        Ok(())
    }

    /// Checks a daemon's `complete` on a connection that has outlasted the gap. The relay answered each push
    /// after the start, so in those repositories both sets must have moved.
    fn check_completion(&mut self, run: &Run) -> Result<()> {
        // At a site, a neighbor may have pushed the operations.
        let is_alone = run.plan.get_site(self.index).devices.len() == 1;
        let is_unchecked = |sample: &&OpenSample| {
            is_alone
                && !sample.has_new_sync
                && sample.record.sync_ms.is_none()
                && run.relay.is_undisturbed_since(sample.marker)
        };
        if self.sample.as_ref().filter(is_unchecked).is_none() {
            return Ok(());
        }
        self.observe_holdings(run)?;
        let sample = self.sample.as_ref().expect("it was just tested");
        for (offset, membership) in run.plan.get_site(self.index).memberships.iter().enumerate() {
            let (uploads, downloads) = (&sample.upload_sets[offset], &sample.download_sets[offset]);
            let repository_index = membership.repository_index;
            if uploads.is_empty() {
                continue;
            }
            if !self.holdings[offset].contains(downloads)
                || !(run.relay).confirm_acknowledgement(run, repository_index, uploads, true)?
            {
                run.add_stale_sync(self.index, format!(
                    "device {} reported `complete` for repository {repository_index} before {uploads} had gone up and {downloads} down",
                    self.index
                ));
            }
        }
        Ok(())
    }

    fn take_finished_sample(&mut self) -> Option<Sample> {
        let sample = self
            .sample
            .take_if(|sample| sample.record.sync_ms.is_some() && sample.absent_paths.is_empty())?;
        Some(Sample {
            operations_end_s: Some(sample.end_s),
            ..sample.record
        })
    }
}
