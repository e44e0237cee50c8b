//! Bounds the bytes that all sources together have been asked for.
//!
//! Requested bytes arrive whether or not the disk and the cores keep up, and then wait in memory.

use std::collections::HashMap;

use super::meter::MIN_WINDOW_BYTES;
use crate::blocks::LinkId;

/// Scales the windows of the sources so that their sum fits a limit. Each still gets [`MIN_WINDOW_BYTES`], or one block.
#[derive(Default)]
pub(in crate::blocks) struct RequestBudget {
    pub limit_bytes: Option<u64>,
    /// The unscaled window and the requested bytes of each source that has requests, and their sums.
    sources: HashMap<LinkId, [u64; 2]>,
    totals: [u64; 2],
}

impl RequestBudget {
    /// Returns the part of `window_bytes` that a source may use.
    pub(super) fn scale_window(&self, window_bytes: u64) -> u64 {
        let [total_window_bytes, total_requested_bytes] = self.totals;
        match self.limit_bytes {
            // Earlier sources have used their windows before those were scaled.
            Some(limit_bytes) if total_requested_bytes >= limit_bytes => MIN_WINDOW_BYTES,
            Some(limit_bytes) if total_window_bytes > limit_bytes => {
                let scale = limit_bytes as f64 / total_window_bytes as f64;
                MIN_WINDOW_BYTES.max((window_bytes as f64 * scale) as u64)
            }
            _ => window_bytes,
        }
    }

    /// Records that `link`, whose unscaled window is `window_bytes`, owes `requested_bytes`.
    pub(super) fn record_source(&mut self, link: LinkId, window_bytes: u64, requested_bytes: u64) {
        let current = [window_bytes, requested_bytes];
        let previous = match self.limit_bytes.is_some() && requested_bytes > 0 {
            true => {
                self.totals = [0, 1].map(|index| self.totals[index] + current[index]);
                self.sources.insert(link, current)
            }
            false => self.sources.remove(&link),
        };
        self.totals = [0, 1].map(|index| self.totals[index] - previous.unwrap_or_default()[index]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_sources_stay_within_the_limit_plus_their_minimum_and_release_it() {
        let (limit_bytes, window_bytes) = (64 << 20, 2 << 20);
        let mut budget = RequestBudget {
            limit_bytes: Some(limit_bytes),
            ..RequestBudget::default()
        };
        let links = Vec::from_iter((0..1000).map(LinkId));
        for link in &links {
            budget.record_source(*link, window_bytes, budget.scale_window(window_bytes));
        }
        assert!(budget.totals[1] <= limit_bytes + 1000 * MIN_WINDOW_BYTES);
        for link in &links {
            budget.record_source(*link, window_bytes, u64::from(link.0 < 64));
        }
        assert_eq!(budget.scale_window(window_bytes), window_bytes / 2);
    }
}
