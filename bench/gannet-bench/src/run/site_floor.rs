//! Counts the operations that a site must move in one window, as its link floor defines them.

use crate::history::{Holdings, OperationSet};

/// What the devices of a site have put into the floor of one window, for one repository.
pub struct CountedOperations {
    /// Whether the site has a LAN, so that a download counts once for all its devices.
    has_lan: bool,
    /// What the relay or one of the devices holds.
    known: Holdings,
    /// What the relay holds and no device has counted as a download.
    uncounted_downloads: Holdings,
}

impl CountedOperations {
    /// Starts a window in which the relay is known to hold `relay`.
    pub fn new(relay: &Holdings, has_lan: bool) -> Self {
        Self {
            has_lan,
            known: relay.clone(),
            uncounted_downloads: relay.clone(),
        }
    }

    /// Counts none of `holdings` as an upload or an arrival.
    pub fn exclude_holdings(&mut self, holdings: &Holdings) {
        self.known.insert_holdings(holdings);
    }

    /// Returns the uploads and the downloads that a device which holds `own` adds to the floor.
    pub fn add_device(&mut self, own: &Holdings) -> (OperationSet, OperationSet) {
        let uploads = own.subtract(&self.known);
        let downloads = self.uncounted_downloads.subtract(own);
        self.known.insert_set(&uploads);
        if self.has_lan {
            self.uncounted_downloads.retain_common(own);
        }
        (uploads, downloads)
    }

    /// Returns the further downloads of a device that holds `own` after its sync with a relay on another
    /// host. They are what neither the site nor the relay was known to hold when the window opened.
    pub fn add_arrivals(&mut self, own: &Holdings) -> OperationSet {
        let arrivals = own.subtract(&self.known);
        if self.has_lan {
            self.known.insert_set(&arrivals);
        }
        arrivals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the counts of uploads, downloads and arrivals of a site of two devices.
    fn count_operations(has_lan: bool) -> [usize; 3] {
        let create = |indexes: &[u32]| Holdings::from_live_indexes(indexes);
        let mut counted = CountedOperations::new(&create(&[0, 1]), has_lan);
        let mut counts = [0; 3];
        for own in [create(&[0, 2]), create(&[0, 2, 3])] {
            let (uploads, downloads) = counted.add_device(&own);
            counts[0] += uploads.count_live_operations();
            counts[1] += downloads.count_live_operations();
        }
        for _ in 0..2 {
            let arrivals = counted.add_arrivals(&create(&[0, 1, 2, 3, 4, 5, 6]));
            counts[2] += arrivals.count_live_operations();
        }
        counts
    }

    #[test]
    fn operations_of_an_earlier_window_are_no_upload() {
        let mut counted = CountedOperations::new(&Holdings::from_live_indexes(&[0]), false);
        counted.exclude_holdings(&Holdings::from_live_indexes(&[0, 1, 2]));
        let (uploads, _) = counted.add_device(&Holdings::from_live_indexes(&[0, 1, 2, 3]));
        assert_eq!(uploads.count_live_operations(), 1);
    }

    #[test]
    fn site_with_a_lan_counts_each_download_once() {
        assert_eq!(count_operations(true), [2, 1, 3]);
        assert_eq!(count_operations(false), [2, 2, 6]);
    }
}
