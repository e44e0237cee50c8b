//! Finds the base of an uploaded database that is too large to hold in memory, by reading its pages.

use super::{records::visit_database_pages, rows::RowComparison, upload::is_sequence_lower};
use crate::RangeReader;

/// Like [`super::find_upload_origin`] for the database `saved` and `active_count` bases. `open_base` returns a
/// reader of the base at an index, unless that is absent. At most two are open at once.
pub fn find_large_upload_origin<R: Fn(u64, &mut [u8]) -> std::io::Result<()>>(
    saved: RangeReader,
    active_count: usize,
    open_base: impl Fn(usize) -> Option<R>,
) -> Option<usize> {
    let (mut best_index, mut best) = (0, open_base(0)?);
    for index in 1..active_count {
        let older = open_base(index)?;
        let readers: [RangeReader; 3] = [saved, &older, &best];
        let rows = RowComparison::new(&|side, visit| visit_database_pages(readers[side], visit))?;
        let has_correction = rows.uncorrected.count < rows.dropped.count;
        let comparison = rows.comparison;
        if comparison.kept_additions > 0 && !comparison.has_older_records() {
            break;
        } else if comparison.has_older_records() && !has_correction {
            (best_index, best) = (index, older);
        } else if comparison.dropped_additions + comparison.restored_removals > 0 {
            return None;
        }
    }
    (!is_sequence_lower(saved, &best)).then_some(best_index)
}
