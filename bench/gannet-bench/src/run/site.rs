//! One site in the measured phase: its windows, its link, and its devices' samples.

use std::{
    sync::{
        Arc,
        atomic::Ordering,
        mpsc::{Receiver, RecvTimeoutError, Sender},
    },
    time::{Duration, Instant},
};

use anyhow::Result;

use super::{Run, member::Member, site_floor::CountedOperations, site_network::SiteNetwork};
use crate::{
    device::{SyncEvent, SyncRequest},
    history::Holdings,
    plan::Window,
    report::{DeviceTraffic, Item, Sample, Timeline},
};

/// Daemons and documents are observed this often per round trip of the site's link...
const POLLS_PER_RTT: f64 = 20.0;
/// ...but not more often than this...
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// ...or than it takes to measure the online time to this fraction.
const POLL_PRECISION: f64 = 0.01;

/// What a site's thread is told.
pub enum SiteMessage {
    /// Progress of a device's sync.
    Sync {
        /// The device.
        device_index: usize,
        /// Which of the device's syncs this is; events of an earlier one are ignored.
        sync_number: u64,
        /// What happened.
        event: SyncEvent,
        /// When it happened.
        time: Instant,
    },
    /// A link cut starts (`true`) or ends.
    Cut(bool),
    /// A device receives SIGKILL.
    Kill(usize),
    /// A device restarts, on its backup if the flag is set.
    Restart(usize, bool),
    /// A device starts (`true`) or stops corrupting the blocks that it serves.
    Corrupt(usize, bool),
    /// The measured phase is over: syncs stop and no window opens. Only the ends of faults follow.
    Freeze,
    /// All faults have ended.
    Stop,
}

/// A site with its devices.
pub struct Site {
    /// Index of the site in the plan.
    pub index: usize,
    /// The site's network.
    pub network: SiteNetwork,
    /// The site's devices, in index order.
    pub members: Vec<Member>,
    sender: Sender<SiteMessage>,
    /// The number of windows that have opened.
    opened_count: usize,
    /// Whether the last of them is still open.
    is_open: bool,
    cut_count: usize,
    is_busy: bool,
    is_frozen: bool,
    /// The floor of the last window that opened, for each repository.
    counted: Vec<CountedOperations>,
    /// What its synced devices held when the last window closed, for each repository.
    synced_holdings: Vec<Holdings>,
    samples: Vec<Sample>,
    last_poll_s: f64,
}

impl Site {
    /// Creates a site that is offline. `sender` leads to the receiver given to [`Site::run_windows`].
    pub fn new(
        index: usize,
        network: SiteNetwork,
        members: Vec<Member>,
        sender: Sender<SiteMessage>,
    ) -> Self {
        Self {
            index,
            network,
            members,
            sender,
            opened_count: 0,
            is_open: false,
            cut_count: 0,
            is_busy: true,
            is_frozen: false,
            counted: Vec::new(),
            synced_holdings: Vec::new(),
            samples: Vec::new(),
            last_poll_s: 0.0,
        }
    }

    /// Returns a sender of messages to this site.
    pub fn get_sender(&self) -> Sender<SiteMessage> {
        self.sender.clone()
    }

    /// Follows the window schedule and handles `messages` until [`SiteMessage::Stop`].
    pub fn run_windows(&mut self, run: &Run, messages: &Receiver<SiteMessage>) -> Result<()> {
        let windows = &run.plan.sites[self.index].windows;
        loop {
            self.update_busy_flag(run, windows);
            let edge_s = match self.is_open {
                true => Some(windows[self.opened_count - 1].end_s),
                false => windows.get(self.opened_count).map(|window| window.start_s),
            };
            let edge_s = edge_s
                .filter(|&edge_s| !self.is_frozen && edge_s < run.plan.workload.run_duration_s);
            let poll_s = (self.find_poll_time(run))
                .filter(|&poll_s| edge_s.is_none_or(|edge_s| poll_s < edge_s));
            let timeout = poll_s
                .or(edge_s)
                .map_or(Duration::MAX, |time_s| run.clock.compute_time_until(time_s));
            match messages.recv_timeout(timeout) {
                Ok(SiteMessage::Stop) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Ok(message) => self.handle_message(run, message)?,
                Err(RecvTimeoutError::Timeout) if poll_s.is_some() => self.poll_members(run)?,
                Err(RecvTimeoutError::Timeout) if self.is_open => self.close_window(run)?,
                Err(RecvTimeoutError::Timeout) => {
                    self.open_window(run, windows[self.opened_count])?
                }
            }
        }
    }

    /// Returns the samples, and each device's share of the link's traffic and its timeline.
    pub fn collect_results(
        &mut self,
        run: &Run,
    ) -> (Vec<Sample>, Vec<DeviceTraffic>, Vec<Timeline>) {
        let counters = run.network.emulator.get_counters(self.network.uplink);
        let mut samples = std::mem::take(&mut self.samples);
        let mut timelines = Vec::new();
        for member in &mut self.members {
            samples.extend(member.abandon_sample());
            let own_samples = samples
                .iter()
                .filter(|sample| sample.device_index == member.index);
            let timeline = &mut member.tracker.timeline;
            timeline.compact(own_samples.filter_map(|sample| sample.operations_end_s));
            timeline.link_origin_s = (run.network.emulator.get_profile_origin())
                .map(|origin| -run.clock.convert_to_signed_seconds(origin));
            timelines.push(timeline.clone());
        }

        // The link counts per site, so its bytes are divided in proportion to the floor bytes.
        let get_weight = |member: &Member| {
            let own_samples = samples
                .iter()
                .filter(|sample| sample.device_index == member.index);
            own_samples
                .map(|sample| (sample.upload_bytes + sample.download_bytes) as f64)
                .sum::<f64>()
                + 1.0
        };
        let total_weight: f64 = self.members.iter().map(get_weight).sum();
        let compute_share =
            |member, bytes: u64| (bytes as f64 * get_weight(member) / total_weight).round() as u64;
        let traffic = self.members.iter().map(|member| DeviceTraffic {
            device_index: member.index,
            wire_bytes: compute_share(member, counters.sum_wire_bytes()),
            upload_wire_bytes: compute_share(member, counters.upload.wire_bytes),
            file_bytes: run.files.sum_completed_bytes(run.plan, member.index)
                + sum_media_bytes(run, &member.tracker.timeline),
        });
        let traffic = traffic.collect();
        (samples, traffic, timelines)
    }

    fn handle_message(&mut self, run: &Run, message: SiteMessage) -> Result<()> {
        let first_index = run.plan.sites[self.index].devices.start;
        match message {
            SiteMessage::Sync {
                device_index,
                sync_number,
                event,
                time,
            } => {
                self.record_first_packet(run);
                let member = &mut self.members[device_index - first_index];
                self.samples.extend(member.handle_event(
                    run,
                    sync_number,
                    event,
                    time,
                    &mut self.counted,
                )?);
            }
            SiteMessage::Cut(is_starting) => {
                self.cut_count = if is_starting {
                    self.cut_count + 1
                } else {
                    self.cut_count - 1
                };
                self.update_link(run);
            }
            SiteMessage::Kill(device_index) => {
                self.members[device_index - first_index].kill(run)?
            }
            SiteMessage::Restart(device_index, is_restoring) => {
                self.members[device_index - first_index].restart(run, is_restoring)?;
                self.start_sync(run, device_index - first_index)?;
            }
            SiteMessage::Corrupt(device_index, is_starting) => {
                self.members[device_index - first_index].set_corrupting(is_starting)?;
            }
            SiteMessage::Freeze | SiteMessage::Stop => {
                self.is_frozen = true;
                self.end_periods(run)?;
                self.members.iter_mut().for_each(Member::stop_sync);
            }
        }
        Ok(())
    }

    /// Returns the time of the next observation, if a sample needs it.
    fn find_poll_time(&self, run: &Run) -> Option<f64> {
        let is_needed = self.is_open
            && !self.is_frozen
            && self.members.iter().any(|member| member.needs_polling(run));
        let period = self.members[0]
            .tracker
            .timeline
            .periods
            .last()
            .filter(|_| is_needed)?;
        let rtt_s =
            run.plan.workload.groups[run.plan.sites[self.index].group_index].rtt_ms / 1000.0;
        let online_s = self.last_poll_s - period.start_s.unwrap_or(period.open_s);
        let interval_s = (rtt_s / POLLS_PER_RTT).max(online_s * POLL_PRECISION);
        Some(self.last_poll_s + interval_s.max(MIN_POLL_INTERVAL.as_secs_f64()))
    }

    fn poll_members(&mut self, run: &Run) -> Result<()> {
        self.record_first_packet(run);
        for member in &mut self.members {
            self.samples.extend(member.poll_files(run)?);
        }
        self.last_poll_s = run.clock.read_seconds();
        Ok(())
    }

    /// Starts the daemons' online time at the site's first packet, unless it has started.
    fn record_first_packet(&mut self, run: &Run) {
        let time = run
            .network
            .emulator
            .get_first_upload_time(self.network.uplink);
        if let Some(time) = time.filter(|_| self.is_open) {
            for member in self
                .members
                .iter_mut()
                .filter(|member| run.plan.is_daemon(member.index))
            {
                member
                    .tracker
                    .start_online_time(run.clock.convert_to_seconds(time));
            }
        }
    }

    /// Ends the online time, with a last observation.
    fn end_periods(&mut self, run: &Run) -> Result<()> {
        self.record_first_packet(run);
        let time_s = run.clock.read_seconds();
        self.members
            .iter_mut()
            .for_each(|member| member.tracker.close_period(time_s));
        self.poll_members(run)
    }

    fn open_window(&mut self, run: &Run, window: Window) -> Result<()> {
        self.poll_members(run)?;
        let memberships = &run.plan.sites[self.index].memberships;
        let relay_holdings: Vec<Arc<Holdings>> = memberships
            .iter()
            .map(|membership| {
                run.relay
                    .observe_before_sync(run, membership.repository_index)
            })
            .collect::<Result<_>>()?;
        let has_lan = run.plan.workload.groups[run.plan.sites[self.index].group_index].site_lan;
        self.counted = relay_holdings
            .iter()
            .map(|holdings| CountedOperations::new(holdings, has_lan))
            .collect();
        for (counted, holdings) in self.counted.iter_mut().zip(&self.synced_holdings) {
            counted.exclude_holdings(holdings);
        }
        for member in &mut self.members {
            member.stop_sync();
            member.prepare_sample(
                run,
                self.opened_count,
                window,
                &relay_holdings,
                &mut self.counted,
            )?;
        }
        self.members
            .iter_mut()
            .for_each(|member| member.tracker.open_period(run));
        run.clock.record_lateness(window.start_s);
        self.opened_count += 1;
        self.is_open = true;
        self.update_link(run);
        for offset in 0..self.members.len() {
            // A device's clock starts when it is told to sync, not when its neighbours are.
            if !run.plan.is_daemon(self.members[offset].index) {
                self.members[offset]
                    .tracker
                    .start_online_time(run.clock.read_seconds());
            }
            self.start_sync(run, offset)?;
        }
        Ok(())
    }

    fn close_window(&mut self, run: &Run) -> Result<()> {
        self.record_first_packet(run);
        self.is_open = false;
        self.update_link(run);
        self.end_periods(run)?;
        if run.relay.is_remote() {
            self.record_synced_holdings(run)?;
        }
        self.members
            .iter_mut()
            .try_for_each(|member| member.commit_offline_operations(run))
    }

    /// A daemon keeps receiving after its sync. Nothing else tells that a relay on another host has those operations.
    fn record_synced_holdings(&mut self, run: &Run) -> Result<()> {
        let repository_count = run.plan.sites[self.index].memberships.len();
        (self.synced_holdings).resize(repository_count, Holdings::default());
        for member in self
            .members
            .iter_mut()
            .filter(|member| !member.has_open_sample())
        {
            for (synced, own) in self
                .synced_holdings
                .iter_mut()
                .zip(member.observe_holdings(run)?)
            {
                synced.insert_holdings(own);
            }
        }
        Ok(())
    }

    /// Tells a device to sync until the end of the window, if one is open. A daemon is only listened to.
    fn start_sync(&mut self, run: &Run, offset: usize) -> Result<()> {
        if !self.is_open || self.is_frozen {
            return Ok(());
        }
        let end_s = run.plan.sites[self.index].windows[self.opened_count - 1].end_s;
        let request = SyncRequest {
            timeout: run.clock.compute_time_until(end_s),
            is_operations_only: false,
        };
        let member = &mut self.members[offset];
        let (sender, device_index) = (self.sender.clone(), member.index);
        member.start_sync(request, move |sync_number, event| {
            // The receiver is gone only after the measured phase.
            let _ = sender.send(SiteMessage::Sync {
                device_index,
                sync_number,
                event,
                time: Instant::now(),
            });
        })
    }

    fn update_link(&self, run: &Run) {
        let group = &run.plan.workload.groups[run.plan.sites[self.index].group_index];
        self.network.set_online(
            run,
            self.is_open && self.cut_count == 0,
            self.is_open || group.has_permanent_lan,
        );
    }

    /// Counts the site as busy while a window is ahead, or a sync runs in the open one.
    fn update_busy_flag(&mut self, run: &Run, windows: &[Window]) {
        let has_work = self.is_open && self.members.iter().any(Member::is_syncing);
        let is_busy =
            self.opened_count < windows.len() || has_work || self.find_poll_time(run).is_some();
        match (std::mem::replace(&mut self.is_busy, is_busy), is_busy) {
            (true, false) => run.busy_site_count.fetch_sub(1, Ordering::SeqCst),
            (false, true) => run.busy_site_count.fetch_add(1, Ordering::SeqCst),
            _ => 0,
        };
    }
}

/// Returns the size of the media that a device has uploaded or fetched.
fn sum_media_bytes(run: &Run, timeline: &Timeline) -> u64 {
    let held = timeline
        .saves
        .iter()
        .filter_map(|save| save.held_s.map(|_| save.item));
    let sizes = held
        .chain(timeline.arrivals.iter().map(|arrival| arrival.0))
        .map(|item| match item {
            Item::Media(index) => run.plan.media[index].byte_count,
            Item::Version(..) => 0,
        });
    sizes.sum()
}
