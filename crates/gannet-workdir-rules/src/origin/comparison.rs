//! Counts which of the changes between two bases a save has.

use super::records::Records;

/// How a save treats the records in which a newer base differs from an older one.
#[derive(Debug, Default)]
pub(super) struct Comparison {
    /// Added records that the save has, and that the older base has no equal of.
    pub kept_additions: usize,
    /// Added records that the save lacks.
    pub dropped_additions: usize,
    /// Removed records that the save lacks too.
    kept_removals: usize,
    /// Removed records that the save has, and that the newer base has no equal of.
    pub restored_removals: usize,
    /// Whether the save has at least half of the older base's records, or restores one and consists
    /// of them at least by half.
    pub resembles_older: bool,
    /// Whether most records of the save are the older base's.
    pub is_part_of_older: bool,
}

impl Comparison {
    pub fn new(saved: &Records, older: &Records, newer: &Records) -> Self {
        let (mut comparison, mut shared_count) = (Self::default(), 0);
        let mut sides = [saved, older, newer].map(Records::as_slice);
        while let Some(record) = sides.iter().filter_map(|side| side.first()).min() {
            let [saved_count, older_count, newer_count] = sides.each_mut().map(|side| {
                let count = side.iter().take_while(|other| *other == record).count();
                *side = &side[count..];
                count
            });
            shared_count += saved_count.min(older_count);
            comparison.add_record([saved_count, older_count, newer_count]);
        }
        comparison.resembles_older = 2 * shared_count >= older.as_slice().len()
            || comparison.restored_removals > 0 && 2 * shared_count >= saved.as_slice().len();
        comparison.is_part_of_older = 2 * shared_count > saved.as_slice().len();
        comparison
    }

    /// Adds a record that the three versions have that often.
    pub fn add_record(&mut self, [saved_count, older_count, newer_count]: [usize; 3]) {
        let change_count = older_count.abs_diff(newer_count);
        let surplus = saved_count.saturating_sub(older_count.min(newer_count));
        let present_count = surplus.min(change_count);
        if newer_count < older_count {
            self.kept_removals += change_count - present_count;
            self.restored_removals += if newer_count == 0 { present_count } else { 0 };
        } else {
            self.dropped_additions += change_count - present_count;
            self.kept_additions += if older_count == 0 { present_count } else { 0 };
        }
    }

    /// Returns whether the save has new content of the newer base, and undoes none of its changes.
    pub fn keeps_every_change(&self) -> bool {
        self.kept_additions > 0 && self.count_undone() == 0
    }

    /// Returns whether lines or rows show that the save was edited from the older base.
    ///
    /// A user easily deletes a record, but rarely types one that a version has. So a kept addition
    /// outweighs any number of dropped ones, and only restored records count against it.
    pub fn has_older_records(&self) -> bool {
        self.resembles_older
            && self.count_undone() > self.count_kept()
            && (self.kept_additions == 0 || self.restored_removals > self.kept_additions)
    }

    /// Returns whether the save's delta from the older base is clearly the smaller one.
    ///
    /// Any edit of a compressed format drops the previous edit's chunks, so that alone shows nothing.
    pub fn has_older_chunks(&self, only_extends_older: impl FnOnce() -> bool) -> bool {
        self.restored_removals > self.kept_additions && self.count_undone() > 2 * self.count_kept()
            || self.kept_additions == 0 && only_extends_older()
    }

    /// Returns whether the newer base has new content, and the save has none of it.
    pub fn has_no_addition(&self) -> bool {
        self.kept_additions == 0 && self.dropped_additions > 0
    }

    fn count_undone(&self) -> usize {
        self.dropped_additions + self.restored_removals
    }

    fn count_kept(&self) -> usize {
        self.kept_additions + self.kept_removals
    }
}
