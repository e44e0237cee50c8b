//! Derives work times, media times and floors from the timelines.
//!
//! What a device had to download is what the relay held when its window opened. Only the timeline of
//! each item's author tells that, so on many hosts the result is complete only after `merge`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;

use super::{
    DocumentChange, Item, MediaSample, Record, Sample, Timeline, floor::compute_floor_ms,
    patches::PatchKey,
};
use crate::plan::Plan;

/// An unfinished media sample is not judged if the run left it less online time than this many floors.
const MIN_MEDIA_FLOOR_COUNT: f64 = 1.5;

/// The timelines of a run, by device.
struct Timelines<'a> {
    plan: &'a Plan,
    timelines: BTreeMap<usize, &'a Timeline>,
}

/// A site's index and that of one of its windows.
type SiteWindow = (usize, usize);

/// A media file that a device must move, with the time at which it had.
struct MediaTransfer {
    media_index: usize,
    is_upload: bool,
    end_s: Option<f64>,
}

impl Record {
    /// Sets what follows from the timelines: the derived fields of the samples, and the media samples.
    pub fn evaluate_samples(&mut self, plan: &Plan) -> Result<()> {
        // A record of release 0.4.0 has the results and no timelines.
        if self.timelines.is_empty() {
            return Ok(());
        }
        let timelines = self
            .timelines
            .iter()
            .map(|timeline| (timeline.device_index, timeline));
        let timelines = Timelines {
            plan,
            timelines: timelines.collect(),
        };
        self.samples
            .sort_by_key(|sample| (sample.device_index, sample.window_index));
        for samples in self
            .samples
            .chunk_by_mut(|left, right| left.device_index == right.device_index)
        {
            let mut busy_until_s = f64::NEG_INFINITY;
            for sample in samples {
                let open_s = timelines.complete_sample(sample);
                if let Some(load) = self.host_loads.get(&sample.host_index) {
                    let close_s = sample.start_s + sample.window_length_s;
                    sample.host_load =
                        load.compute_mean(open_s..sample.end_s.unwrap_or(close_s).min(close_s));
                }
                sample.is_overlapping = open_s < busy_until_s;
                if !sample.is_overlapping {
                    busy_until_s = sample.end_s.unwrap_or(f64::INFINITY);
                }
                sample.is_truncated = sample.end_s.is_none()
                    && sample.start_s + sample.window_length_s >= self.conditions.measured_seconds;
            }
        }
        let changes = self
            .samples
            .iter()
            .flat_map(|sample| &sample.document_changes);
        self.patch_sizes
            .measure_patches(plan, changes.map(DocumentChange::get_patch_key))?;

        let get_window = |sample: &Sample| {
            (
                plan.devices[sample.device_index].site_index,
                sample.window_index,
            )
        };
        self.samples
            .sort_by_key(|sample| (get_window(sample), sample.device_index));
        let mut work_bytes = HashMap::new();
        for samples in self
            .samples
            .chunk_by_mut(|left, right| get_window(left) == get_window(right))
        {
            let byte_counts =
                timelines.assign_floors(samples, |key| self.patch_sizes.get_size(key));
            work_bytes.insert(get_window(&samples[0]), byte_counts);
        }
        let list_samples =
            |timeline: &&Timeline| timelines.list_media_samples(timeline, &work_bytes);
        self.media_samples = timelines
            .timelines
            .values()
            .flat_map(list_samples)
            .collect();
        Ok(())
    }
}

impl Timelines<'_> {
    /// Sets the document changes and the work time of `sample`, and returns when its window opened.
    fn complete_sample(&self, sample: &mut Sample) -> f64 {
        let (timeline, window_index) = (self.timelines[&sample.device_index], sample.window_index);
        let period = timeline.periods[window_index];
        let documents = self.plan.list_documents(sample.device_index);
        let changes: Vec<_> = documents
            .filter(|index| sample.is_full && !timeline.absent_documents.contains(index))
            .filter_map(|index| self.find_change(timeline, window_index, index))
            .collect();
        sample.end_s = changes
            .iter()
            .fold(sample.operations_end_s, |latest_s, (_, end_s)| {
                Some(latest_s?.max((*end_s)?))
            });
        sample.document_changes = changes.into_iter().map(|(change, _)| change).collect();
        sample.work_ms = sample
            .end_s
            .map(|end_s| timeline.compute_online_ms(window_index, end_s));
        sample.stages = timeline.list_stages(window_index, sample.end_s.unwrap_or(f64::INFINITY));
        sample.time_ms =
            timeline.divide_online_time(window_index, sample.end_s.unwrap_or(f64::MAX));
        sample.first_packet_ms = (period
            .start_s
            .filter(|_| self.plan.is_daemon(sample.device_index)))
        .map(|start_s| (start_s - period.open_s) * 1000.0);
        period.open_s
    }

    /// Returns what a device had to move of one document when a window opened, and when it had.
    fn find_change(
        &self,
        timeline: &Timeline,
        window_index: usize,
        document_index: usize,
    ) -> Option<(DocumentChange, Option<f64>)> {
        let open_s = timeline.periods[window_index].open_s;
        let editor = self
            .timelines
            .get(&self.plan.documents[document_index].editor_index)?;
        let find_newest = |items: &mut dyn Iterator<Item = Item>| {
            let versions = items.filter_map(|item| match item {
                Item::Version(index, version) if index == document_index => Some(version),
                _ => None,
            });
            versions.max().unwrap_or(0)
        };
        let held = editor
            .saves
            .iter()
            .filter(|save| is_before(save.held_s, open_s));
        let held_version = find_newest(&mut held.map(|save| save.item));
        let is_upload = editor.device_index == timeline.device_index;
        let (old_version, new_version) = if is_upload {
            let saved = editor
                .saves
                .iter()
                .filter(|save| save.window_index <= window_index);
            (held_version, find_newest(&mut saved.map(|save| save.item)))
        } else {
            let arrived = timeline
                .arrivals
                .iter()
                .filter(|arrival| arrival.1 <= open_s);
            (
                find_newest(&mut arrived.map(|arrival| arrival.0)),
                held_version,
            )
        };
        let item = Item::Version(document_index, new_version);
        let end_s = match is_upload {
            true => timeline.find_held_time(item),
            false => timeline.find_arrival_time(item),
        };
        let elapsed_ms = end_s.map(|end_s| timeline.compute_online_ms(window_index, end_s));
        let change = DocumentChange {
            document_index,
            is_upload,
            old_version,
            new_version,
            elapsed_ms,
        };
        (old_version < new_version).then_some((change, end_s))
    }

    /// Sets the bytes and floors of the `samples` of one window of one site, and returns its work floor's bytes.
    /// With a site LAN, each document counts once per direction.
    fn assign_floors(
        &self,
        samples: &mut [Sample],
        get_size: impl Fn(PatchKey) -> u64,
    ) -> [u64; 2] {
        let (device_index, window_index) = (samples[0].device_index, samples[0].window_index);
        let has_lan = self.plan.workload.groups[samples[0].group_index].site_lan;
        let mut counted = BTreeSet::new();
        let (mut operation_bytes, mut work_bytes) = ([0; 2], [0; 2]);
        for sample in samples.iter_mut() {
            let mut patch_bytes = [0; 2];
            for change in &sample.document_changes {
                if counted.insert((change.document_index, change.is_upload)) || !has_lan {
                    patch_bytes[usize::from(!change.is_upload)] += get_size(change.get_patch_key());
                }
            }
            [sample.upload_patch_bytes, sample.download_patch_bytes] = patch_bytes;
            for (index, byte_count) in [sample.upload_bytes, sample.download_bytes]
                .into_iter()
                .enumerate()
            {
                operation_bytes[index] += byte_count;
                work_bytes[index] += byte_count + patch_bytes[index];
            }
        }
        let [floor_ms, work_floor_ms] = [operation_bytes, work_bytes].map(|byte_counts| {
            compute_floor_ms(
                self.plan,
                self.timelines[&device_index],
                window_index,
                byte_counts,
            )
        });
        let media_bytes =
            self.sum_media_bytes((self.plan.devices[device_index].site_index, window_index));
        for sample in samples {
            [sample.site_upload_bytes, sample.site_download_bytes] = work_bytes;
            (sample.floor_ms, sample.work_floor_ms) = (floor_ms, work_floor_ms);
            sample.site_media_bytes = media_bytes[0] + media_bytes[1];
        }
        work_bytes
    }

    fn list_media_samples(
        &self,
        timeline: &Timeline,
        work_bytes: &HashMap<SiteWindow, [u64; 2]>,
    ) -> Vec<MediaSample> {
        let device = &self.plan.devices[timeline.device_index];
        let mut samples = Vec::<MediaSample>::new();
        for (window_index, period) in timeline.periods.iter().enumerate() {
            let transfers = self.list_media_transfers(timeline, window_index);
            let is_busy = samples
                .last()
                .is_some_and(|sample| !is_before(sample.end_s, period.open_s));
            if transfers.is_empty() || is_busy {
                continue;
            }
            let window = (device.site_index, window_index);
            let (media_bytes, work_bytes) = (
                self.sum_media_bytes(window),
                work_bytes.get(&window).unwrap_or(&[0; 2]),
            );
            let byte_counts = [0, 1].map(|index| media_bytes[index] + work_bytes[index]);
            let floor_ms = compute_floor_ms(self.plan, timeline, window_index, byte_counts);
            let end_s = transfers.iter().try_fold(0.0, |latest_s, transfer| {
                Some(transfer.end_s?.max(latest_s))
            });
            let online_ms = timeline.compute_online_ms(window_index, end_s.unwrap_or(f64::MAX));
            samples.push(MediaSample {
                device_index: timeline.device_index,
                start_s: period.open_s,
                end_s,
                window_count: timeline.periods[window_index..]
                    .partition_point(|period| !is_before(end_s, period.open_s)),
                byte_count: transfers
                    .iter()
                    .map(|transfer| self.plan.media[transfer.media_index].byte_count)
                    .sum(),
                media_ms: end_s.map(|_| online_ms),
                floor_ms,
                is_truncated: end_s.is_none() && online_ms < MIN_MEDIA_FLOOR_COUNT * floor_ms,
                time_ms: timeline.divide_online_time(window_index, end_s.unwrap_or(f64::MAX)),
            });
        }
        samples
    }

    /// Lists a device's media that the relay lacked when a window opened, and the selected media that the device lacked.
    fn list_media_transfers(&self, timeline: &Timeline, window_index: usize) -> Vec<MediaTransfer> {
        let open_s = timeline.periods[window_index].open_s;
        let uploads = timeline.saves.iter().filter_map(|save| match save.item {
            Item::Media(media_index) if save.window_index <= window_index => Some(MediaTransfer {
                media_index,
                is_upload: true,
                end_s: save.held_s,
            }),
            _ => None,
        });
        let is_held = |&index: &usize| {
            let author = self.timelines.get(&self.plan.media[index].author_index);
            is_before(
                author.and_then(|author| author.find_held_time(Item::Media(index))),
                open_s,
            )
        };
        let downloads = (self
            .plan
            .list_selected_media(timeline.device_index)
            .filter(is_held))
        .map(|media_index| {
            let end_s = timeline.find_arrival_time(Item::Media(media_index));
            MediaTransfer {
                media_index,
                is_upload: false,
                end_s,
            }
        });
        uploads
            .chain(downloads)
            .filter(|transfer| !is_before(transfer.end_s, open_s))
            .collect()
    }

    /// Returns the `[upload, download]` bytes of media that had to cross a site's link when a window opened.
    /// With a LAN, a file is downloaded once, and not at all if a device of the site has it.
    fn sum_media_bytes(&self, (site_index, window_index): SiteWindow) -> [u64; 2] {
        let site = &self.plan.sites[site_index];
        let has_lan = self.plan.workload.groups[site.group_index].site_lan;
        let timelines = || {
            self.timelines
                .range(site.devices.clone())
                .map(|(_, timeline)| timeline)
        };
        let is_at_site = |index: usize| {
            site.devices.contains(&self.plan.media[index].author_index)
                || timelines().any(|timeline| {
                    is_before(
                        timeline.find_arrival_time(Item::Media(index)),
                        timeline.periods[window_index].open_s,
                    )
                })
        };
        let (mut byte_counts, mut counted) = ([0; 2], BTreeSet::new());
        for transfer in
            timelines().flat_map(|timeline| self.list_media_transfers(timeline, window_index))
        {
            let index = transfer.media_index;
            if transfer.is_upload || !has_lan || (counted.insert(index) && !is_at_site(index)) {
                byte_counts[usize::from(!transfer.is_upload)] += self.plan.media[index].byte_count;
            }
        }
        byte_counts
    }
}

fn is_before(time_s: Option<f64>, limit_s: f64) -> bool {
    time_s.is_some_and(|time_s| time_s <= limit_s)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        report::{OnlinePeriod, Save},
        workload::Workload,
    };

    /// Returns the record of two devices with windows from 0 to 10 s and from 20 to 30 s. Device 0 saves a
    /// document and a photograph, which the relay holds at `held_s` and device 1 shows at 22 and 25 s.
    fn evaluate_run(held_s: Option<f64>) -> Record {
        let text = "[[group]]\ndevice_count = 2\ndocument_count = 1\ndocument_bytes = [2000, 2000]\n\
            media_count = 1\nmedia_bytes = [625000, 625000]";
        let plan = Plan::new(Workload::parse(text, &["device_skew=0".to_owned()]).unwrap());
        let items = [Item::Version(0, 1), Item::Media(0)];
        let periods = [0.0, 20.0].map(|open_s| OnlinePeriod {
            open_s,
            start_s: Some(open_s),
            end_s: Some(open_s + 10.0),
        });
        let mut record = Record::default();
        record.conditions.measured_seconds = 40.0;
        for device_index in 0..2 {
            record.timelines.push(Timeline {
                device_index,
                periods: periods.into(),
                ..Timeline::default()
            });
            record.samples.extend((0..2).map(|window_index| Sample {
                device_index,
                window_index,
                is_full: true,
                operations_end_s: Some(periods[window_index].open_s + 1.0),
                ..Sample::default()
            }));
        }
        record.timelines[0].saves = items
            .map(|item| Save {
                item,
                window_index: 0,
                held_s,
            })
            .into();
        record.timelines[1].arrivals = vec![(items[0], 22.0), (items[1], 25.0)];
        record.evaluate_samples(&plan).unwrap();
        record
    }

    fn list_times(record: &Record) -> (Vec<Option<f64>>, Vec<Option<f64>>) {
        let samples = record
            .samples
            .iter()
            .filter(|sample| !sample.is_overlapping);
        let media_times = record.media_samples.iter().map(|sample| sample.media_ms);
        (
            samples.map(|sample| sample.work_ms).collect(),
            media_times.collect(),
        )
    }

    #[test]
    fn a_download_counts_from_the_first_window_after_the_relay_held_it() {
        let record = evaluate_run(Some(4.0));
        let expected = (
            [4000.0, 1000.0, 1000.0, 2000.0].map(Some).into(),
            [4000.0, 5000.0].map(Some).into(),
        );
        assert_eq!(list_times(&record), expected);
        // 625 kB take 1 s up and 0.25 s down.
        let floors = record
            .media_samples
            .iter()
            .map(|sample| (sample.floor_ms / 10.0).round());
        assert_eq!(Vec::from_iter(floors), [110.0, 35.0]);
    }

    #[test]
    fn an_upload_sums_its_windows_and_is_infinite_if_it_never_ends() {
        let expected = (
            [11_000.0, 1000.0, 1000.0].map(Some).into(),
            vec![Some(11_000.0)],
        );
        assert_eq!(list_times(&evaluate_run(Some(21.0))), expected);
        let record = evaluate_run(None);
        assert_eq!(
            list_times(&record),
            (vec![None, Some(1000.0), Some(1000.0)], vec![None])
        );
        assert!(!record.samples[0].is_truncated && !record.media_samples[0].is_truncated);
    }
}
