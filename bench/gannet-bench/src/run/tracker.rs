//! Follows one device's documents and media, and records its timeline.

use std::{path::PathBuf, time::Instant};

use anyhow::Result;

use super::{
    Run,
    documents::{VisibleDocuments, check_document, get_document_path},
    media::{check_media_content, get_media_path, is_media_visible},
    observer::SavedContent,
};
use crate::{
    device::{FleetDevice, TimeAccount},
    report::{Item, OnlinePeriod, ProgressEntry, Save, TimeTotals, Timeline, Work, add_totals},
};

/// The recorder of a [`Timeline`].
pub struct Tracker {
    /// What was observed so far.
    pub timeline: Timeline,
    documents: VisibleDocuments,
    /// The saves that the relay does not hold yet: an index into the timeline's, the repository and the content.
    unheld_saves: Vec<(usize, usize, SavedContent)>,
    /// The selected media that is not visible yet.
    absent_media: Vec<usize>,
    /// The items that the relay held and the device lacked when the window opened, as far as this host knows.
    awaited_items: Vec<Item>,
    /// When the last poll began.
    last_poll_s: f64,
    /// The number of arrivals whose content was compared.
    checked_count: usize,
    /// The start of the sync of the last time account, and the sum of the accounts of earlier syncs.
    last_sync: Option<(u64, TimeTotals)>,
}

impl Tracker {
    /// Creates the tracker of the device `device_index`.
    pub fn new(run: &Run, device_index: usize) -> Self {
        Self {
            timeline: Timeline {
                device_index,
                ..Timeline::default()
            },
            documents: VisibleDocuments::default(),
            unheld_saves: Vec::new(),
            absent_media: run.plan.list_selected_media(device_index).collect(),
            awaited_items: Vec::new(),
            last_poll_s: 0.0,
            checked_count: 0,
            last_sync: None,
        }
    }

    /// Records that `item` was committed to the repository `repository_index`.
    pub fn record_save(&mut self, item: Item, repository_index: usize, content: SavedContent) {
        let window_index = self.timeline.periods.len();
        self.unheld_saves
            .push((self.timeline.saves.len(), repository_index, content));
        self.timeline.saves.push(Save {
            item,
            window_index,
            held_s: None,
        });
    }

    /// Starts a period. The device was just polled.
    pub fn open_period(&mut self, run: &Run) {
        let device_index = self.timeline.device_index;
        let versions = self
            .list_foreign_documents(run)
            .map(|index| Item::Version(index, 0));
        let items = versions.chain(run.plan.list_selected_media(device_index).map(Item::Media));
        let held_items = run.held_items.lock();
        self.awaited_items = items
            .filter_map(|first| {
                held_items
                    .range(first..)
                    .take_while(|item| item.includes(first))
                    .last()
                    .copied()
            })
            .filter(|&item| self.timeline.find_arrival_time(item).is_none())
            .collect();
        self.timeline.periods.push(OnlinePeriod {
            open_s: run.clock.read_seconds(),
            ..OnlinePeriod::default()
        });
    }

    /// Starts the online time of the open period, unless it has started.
    pub fn start_online_time(&mut self, time_s: f64) {
        if let Some(period) = self.timeline.periods.last_mut() {
            period.start_s.get_or_insert(time_s);
        }
    }

    /// Ends the last period, unless it has ended.
    pub fn close_period(&mut self, time_s: f64) {
        if let Some(period) = self.timeline.periods.last_mut() {
            period.end_s.get_or_insert(time_s);
        }
    }

    /// Returns whether a sample may be waiting for an item. Another host's items can be held without notice.
    pub fn needs_polling(&self, run: &Run) -> bool {
        let has_sources =
            || !self.absent_media.is_empty() || self.list_foreign_documents(run).next().is_some();
        !self.unheld_saves.is_empty()
            || !self.awaited_items.is_empty()
            || (run.has_other_hosts() && has_sources())
    }

    /// Records what has become held or visible.
    pub fn poll_items(&mut self, run: &Run, device: &dyn FleetDevice) -> Result<()> {
        let device_index = self.timeline.device_index;
        for (save_index, repository_index, content) in std::mem::take(&mut self.unheld_saves) {
            let Some(delay_s) =
                find_acknowledgement(run, device_index, device, repository_index, &content)?
            else {
                self.unheld_saves
                    .push((save_index, repository_index, content));
                continue;
            };
            let save = &mut self.timeline.saves[save_index];
            save.held_s = Some(run.clock.read_seconds() + delay_s);
            run.held_items.lock().insert(save.item);
            (run.progress).append_entry(&ProgressEntry::Held(Work::Item(save.item)))?;
        }
        // Once a later version is held, an earlier one need not be.
        self.unheld_saves.retain(|(index, ..)| {
            self.timeline
                .find_held_time(self.timeline.saves[*index].item)
                .is_none()
        });

        let absent_s = std::mem::replace(&mut self.last_poll_s, run.clock.read_seconds());
        let find_time = |path: PathBuf| {
            (run.clock.find_change_time(&path, absent_s))
                .unwrap_or_else(|| run.clock.read_seconds())
        };
        for index in Vec::from_iter(self.list_foreign_documents(run)) {
            let version = self.documents.read_version(run, device_index, index);
            let item = Item::Version(index, version);
            if version > 0 && self.timeline.find_arrival_time(item).is_none() {
                self.timeline
                    .arrivals
                    .push((item, find_time(get_document_path(run, device_index, index))));
            }
        }
        for index in self
            .absent_media
            .extract_if(.., |index| is_media_visible(run, device_index, *index))
        {
            self.timeline.arrivals.push((
                Item::Media(index),
                find_time(get_media_path(run, device_index, index)),
            ));
        }
        self.awaited_items
            .retain(|&item| self.timeline.find_arrival_time(item).is_none());
        Ok(())
    }

    /// Compares the content of the arrivals since the last call. Inside a window, that would delay the device.
    pub fn check_arrivals(&mut self, run: &Run) -> Result<()> {
        let device_index = self.timeline.device_index;
        for (item, _) in &self.timeline.arrivals[self.checked_count..] {
            match *item {
                Item::Version(index, version) => check_document(run, device_index, index, version),
                Item::Media(index) => check_media_content(run, device_index, index)?,
            }
        }
        self.checked_count = self.timeline.arrivals.len();
        Ok(())
    }

    /// Adds an account, which the device reported at `time`.
    pub fn record_account(&mut self, run: &Run, account: TimeAccount, time: Instant) {
        let end_s = run.clock.convert_to_seconds(time) - account.age.as_secs_f64();
        let accounts = &mut self.timeline.accounts;
        let (last_s, last_totals) = accounts
            .last()
            .cloned()
            .unwrap_or((f64::MIN, TimeTotals::new()));
        let (_, earlier_totals) = match &mut self.last_sync {
            Some(sync) if sync.0 == account.sync_id => sync,
            last_sync => {
                let start_s = end_s - account.time_ms.values().sum::<f64>() / 1000.0;
                accounts.push((start_s.max(last_s), last_totals.clone()));
                last_sync.insert((account.sync_id, last_totals))
            }
        };
        let mut totals = account.time_ms;
        add_totals(&mut totals, earlier_totals, 1.0);
        accounts.push((end_s.max(last_s), totals));
    }

    fn list_foreign_documents(&self, run: &Run) -> impl Iterator<Item = usize> {
        let Timeline {
            device_index,
            absent_documents,
            ..
        } = &self.timeline;
        run.plan.list_documents(*device_index).filter(move |index| {
            run.plan.devices[*device_index].is_full
                && run.plan.documents[*index].editor_index != *device_index
                && !absent_documents.contains(index)
        })
    }
}

/// If the relay holds `content`, returns the seconds until the device can know that. A relay on this host is
/// observed directly, half a round trip before its acknowledgement arrives. Of another, the device's store tells.
fn find_acknowledgement(
    run: &Run,
    device_index: usize,
    device: &dyn FleetDevice,
    repository_index: usize,
    content: &SavedContent,
) -> Result<Option<f64>> {
    if !run
        .relay
        .observe_before_sync(run, repository_index)?
        .contains(&content.operations)
    {
        return Ok(None);
    }
    let repository = run
        .get_ledger(repository_index)
        .get_archive()
        .get_repository();
    if run.relay.is_remote() {
        let is_held = content
            .root
            .map_or(Ok(true), |root| device.is_acknowledged(&repository, &root))?;
        return Ok(is_held.then_some(0.0));
    }
    let is_held = content
        .root
        .map_or(Ok(true), |root| run.relay.holds_root(&repository, root))?;
    Ok(is_held.then(|| {
        run.plan.workload.groups[run.plan.devices[device_index].group_index].rtt_ms / 2000.0
    }))
}
