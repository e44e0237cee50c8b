//! Media samples and their summary.

use serde::{Deserialize, Serialize};

use super::{
    TimeTotals,
    statistics::{Distribution, compute_fraction},
    time_shares::compute_shares,
};

/// The time from a window's opening until a device's media was held, and the media that it selects was visible.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct MediaSample {
    /// Index of the device.
    pub device_index: usize,
    /// When the window opened.
    pub start_s: f64,
    /// When the sample finished.
    pub end_s: Option<f64>,
    /// The windows that it used.
    pub window_count: usize,
    /// The size of the files that the device had to upload and download.
    pub byte_count: u64,
    /// Its online time, if it finished.
    pub media_ms: Option<f64>,
    /// The site's work floor with the site's media.
    pub floor_ms: f64,
    /// Whether it is unfinished, and the run left it too little online time to tell.
    pub is_truncated: bool,
    /// Its online time by cause.
    pub time_ms: TimeTotals,
}

/// Statistics of media samples. `docs/benchmarks.md` defines each field.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct MediaSummary {
    pub media_sample_count: usize,
    pub media_truncated_count: usize,
    pub media_unfinished_count: usize,
    pub media_first_window_fraction: Option<f64>,
    pub media_p50_ms: Option<f64>,
    pub media_p90_ms: Option<f64>,
    pub media_p99_ms: Option<f64>,
    pub media_floor_p50_ms: Option<f64>,
    pub media_floor_ratio_p50: Option<f64>,
    pub media_floor_ratio_p90: Option<f64>,
    pub media_floor_ratio_p99: Option<f64>,
    pub media_time_shares: TimeTotals,
}

pub(super) fn summarize_media(all_samples: &[&MediaSample]) -> MediaSummary {
    let samples = || all_samples.iter().filter(|sample| !sample.is_truncated);
    let get_media_ms = |sample: &MediaSample| sample.media_ms.unwrap_or(f64::INFINITY);
    let times: Distribution = samples().map(|sample| get_media_ms(sample)).collect();
    let ratios: Distribution = samples()
        .map(|sample| get_media_ms(sample) / sample.floor_ms)
        .collect();
    MediaSummary {
        media_sample_count: samples().count(),
        media_truncated_count: all_samples.len() - samples().count(),
        media_unfinished_count: samples().filter(|sample| sample.media_ms.is_none()).count(),
        media_first_window_fraction: compute_fraction(
            samples().map(|sample| sample.media_ms.is_some() && sample.window_count == 1),
        ),
        media_p50_ms: times.get_p50(),
        media_p90_ms: times.get_percentile(90),
        media_p99_ms: times.get_p99(),
        media_floor_p50_ms: Distribution::from_iter(samples().map(|sample| sample.floor_ms))
            .get_p50(),
        media_floor_ratio_p50: ratios.get_p50(),
        media_floor_ratio_p90: ratios.get_percentile(90),
        media_floor_ratio_p99: ratios.get_p99(),
        media_time_shares: compute_shares(samples().map(|sample| &sample.time_ms)),
    }
}
