//! What happened on one device and when. Times are seconds since time 0, which all hosts share.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Milliseconds by cause, as the product's time accounting names them.
pub type TimeTotals = BTreeMap<String, f64>;

/// Something that one device saves and others show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, Serialize)]
pub enum Item {
    /// A document's index and a version.
    Version(usize, usize),
    /// A media file's index.
    Media(usize),
}

/// The observations of one device.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Timeline {
    /// Index of the device.
    pub device_index: usize,
    /// Time 0 on the clock of its link's profile; `None` if profiles were not applied.
    pub link_origin_s: Option<f64>,
    /// One period for each window that opened.
    pub periods: Vec<OnlinePeriod>,
    /// Its media, and the last version of each document in each round of saves.
    pub saves: Vec<Save>,
    /// When each item of another device was first seen in its working directory.
    pub arrivals: Vec<(Item, f64)>,
    /// The documents that it lacked at time 0, because their host was lost. They are in no sample.
    pub absent_documents: Vec<usize>,
    /// Its stage events, in order.
    pub stages: Vec<(String, f64)>,
    /// The sum of its time accounts at certain times, in order.
    pub accounts: Vec<(f64, TimeTotals)>,
}

/// A device's part of one window.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct OnlinePeriod {
    /// When the window opened.
    pub open_s: f64,
    /// When the device was told to sync, or for a daemon when its site sent the first packet.
    pub start_s: Option<f64>,
    /// When the window closed or the run ended.
    pub end_s: Option<f64>,
}

/// An item on its way to the relay.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Save {
    /// What was saved.
    pub item: Item,
    /// Index of the first window after it.
    pub window_index: usize,
    /// When the relay's acknowledgement had arrived.
    pub held_s: Option<f64>,
}

impl Item {
    /// Returns whether `self` is `other`, or a later version of it.
    pub fn includes(self, other: Self) -> bool {
        match (self, other) {
            (Self::Version(index, version), Self::Version(other_index, other_version)) => {
                index == other_index && version >= other_version
            }
            _ => self == other,
        }
    }
}

impl Timeline {
    /// Returns the online time from the window `window_index` until `time_s`.
    pub fn compute_online_ms(&self, window_index: usize, time_s: f64) -> f64 {
        let spans = self.iter_online_spans(window_index, time_s);
        spans.fold(0.0, |sum, (start_s, end_s)| {
            sum + (end_s - start_s) * 1000.0
        })
    }

    /// Returns when the relay first held `item` of this device.
    pub fn find_held_time(&self, item: Item) -> Option<f64> {
        let saves = self.saves.iter().filter(|save| save.item.includes(item));
        saves.filter_map(|save| save.held_s).reduce(f64::min)
    }

    /// Returns when this device first showed `item`.
    pub fn find_arrival_time(&self, item: Item) -> Option<f64> {
        let mut arrivals = self.arrivals.iter();
        Some(arrivals.find(|(arrived, _)| arrived.includes(item))?.1)
    }

    /// Returns the online time of each stage from the window `window_index` until `time_s`.
    pub fn list_stages(&self, window_index: usize, time_s: f64) -> BTreeMap<String, f64> {
        let period = self.periods[window_index].open_s..=time_s;
        let mut stages = BTreeMap::new();
        for (name, time_s) in self.stages.iter().filter(|stage| period.contains(&stage.1)) {
            if !is_starting_stage(name) || !stages.contains_key(name) {
                stages.insert(name.clone(), self.compute_online_ms(window_index, *time_s));
            }
        }
        stages
    }

    /// Divides the online time from the window `window_index` until `time_s` among causes.
    /// It is empty if the device reported no account.
    pub fn divide_online_time(&self, window_index: usize, time_s: f64) -> TimeTotals {
        let mut totals = TimeTotals::new();
        if self.accounts.is_empty() {
            return totals;
        }
        for (start_s, end_s) in self.iter_online_spans(window_index, time_s) {
            add_totals(&mut totals, &self.interpolate_accounts(end_s), 1.0);
            add_totals(&mut totals, &self.interpolate_accounts(start_s), -1.0);
        }
        // An outage counts as `loss` only when it ends, which also moves time from before these spans.
        let moved_ms: f64 = totals.values().map(|time_ms| time_ms.min(0.0)).sum();
        *totals.entry("loss".to_owned()).or_default() += moved_ms;
        totals.retain(|_, time_ms| *time_ms > 0.0);
        let rest_ms = self.compute_online_ms(window_index, time_s) - totals.values().sum::<f64>();
        totals.insert("outside_sync".to_owned(), rest_ms.max(0.0));
        totals
    }

    /// Keeps of the stages and accounts only what samples can need: those at `end_times`, and at each
    /// time of a period, save or arrival.
    pub fn compact(&mut self, end_times: impl Iterator<Item = f64>) {
        let bounds = self
            .periods
            .iter()
            .flat_map(|period| [period.start_s, period.end_s]);
        let mut times: Vec<f64> = (bounds.chain(self.saves.iter().map(|save| save.held_s)))
            .flatten()
            .chain(self.arrivals.iter().map(|arrival| arrival.1))
            .chain(end_times)
            .collect();
        times.sort_by(f64::total_cmp);
        times.dedup();
        if !self.accounts.is_empty() {
            let interpolate = |&time_s: &f64| {
                let mut totals = self.interpolate_accounts(time_s);
                totals
                    .values_mut()
                    .for_each(|time_ms| *time_ms = (*time_ms * 100.0).round() / 100.0);
                totals.retain(|_, time_ms| *time_ms > 0.0);
                (time_s, totals)
            };
            self.accounts = times.iter().map(interpolate).collect();
        }
        let mut stages = BTreeMap::new();
        for (name, time_s) in self.stages.drain(..) {
            let interval_index = times.partition_point(|&bound_s| bound_s < time_s);
            let is_start = is_starting_stage(&name);
            let kept_s = stages.entry((interval_index, name)).or_insert(time_s);
            if !is_start {
                *kept_s = time_s;
            }
        }
        self.stages
            .extend(stages.into_iter().map(|((_, name), time_s)| (name, time_s)));
    }

    fn iter_online_spans(
        &self,
        window_index: usize,
        time_s: f64,
    ) -> impl Iterator<Item = (f64, f64)> {
        let spans = self.periods[window_index..]
            .iter()
            .filter_map(move |period| {
                Some((period.start_s?, period.end_s.unwrap_or(time_s).min(time_s)))
            });
        spans.filter(|(start_s, end_s)| start_s < end_s)
    }

    fn interpolate_accounts(&self, time_s: f64) -> TimeTotals {
        let index = self.accounts.partition_point(|account| account.0 <= time_s);
        let Some((earlier_s, earlier)) = self.accounts[..index].last() else {
            return TimeTotals::new();
        };
        let mut totals = earlier.clone();
        if let Some((later_s, later)) = self.accounts.get(index) {
            let fraction = (time_s - earlier_s) / (later_s - earlier_s);
            add_totals(&mut totals, later, fraction);
            add_totals(&mut totals, earlier, -fraction);
        }
        totals
    }
}

/// Adds `factor` times `other` to `totals`.
pub fn add_totals(totals: &mut TimeTotals, other: &TimeTotals, factor: f64) {
    for (cause, time_ms) in other {
        *totals.entry(cause.clone()).or_default() += factor * time_ms;
    }
}

/// These stages start a sync. Any other ends when its last repository passes it.
fn is_starting_stage(name: &str) -> bool {
    matches!(name, "link_detected" | "first_answer")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_before_the_window_is_no_share_of_it() {
        let create_totals = |times_ms: [f64; 3]| {
            let causes = ["unattributed", "loss", "disk"].map(str::to_owned);
            causes.into_iter().zip(times_ms).collect()
        };
        let timeline = Timeline {
            periods: vec![OnlinePeriod {
                open_s: 90.0,
                start_s: Some(90.0),
                end_s: None,
            }],
            accounts: vec![
                (90.0, create_totals([90_000.0, 0.0, 0.0])),
                (91.0, create_totals([0.0, 90_250.0, 750.0])),
            ],
            ..Timeline::default()
        };
        let totals = timeline.divide_online_time(0, 91.0);
        assert_eq!([totals["loss"], totals["disk"]], [250.0, 750.0]);
        assert_eq!(totals.values().sum::<f64>(), 1000.0);
    }

    #[test]
    fn only_online_time_is_divided_and_compaction_keeps_it() {
        let create_period = |open_s: f64| OnlinePeriod {
            open_s,
            start_s: Some(open_s + 1.0),
            end_s: Some(open_s + 5.0),
        };
        let create_totals =
            |disk_ms, timer_ms| [("disk".into(), disk_ms), ("timer".into(), timer_ms)].into();
        let mut timeline = Timeline {
            periods: vec![create_period(0.0), create_period(10.0)],
            stages: [
                ("first_answer", 2.0),
                ("done", 3.0),
                ("done", 4.0),
                ("first_answer", 11.5),
                ("done", 13.0),
            ]
            .map(|(name, time_s)| (name.to_owned(), time_s))
            .into(),
            accounts: vec![
                (2.0, create_totals(0.0, 0.0)),
                (4.0, create_totals(2000.0, 0.0)),
                (14.0, create_totals(2000.0, 10_000.0)),
            ],
            ..Timeline::default()
        };
        for _ in 0..2 {
            assert_eq!(timeline.compute_online_ms(0, 12.0), 5000.0);
            let totals = timeline.divide_online_time(0, 12.0);
            let rounded = ["disk", "timer", "outside_sync"].map(|cause| totals[cause].round());
            assert_eq!(rounded, [2000.0, 2000.0, 1000.0]);
            let stages = timeline.list_stages(0, 12.0);
            assert_eq!([stages["first_answer"], stages["done"]], [1000.0, 3000.0]);
            timeline.compact([12.0].into_iter());
        }
    }
}
