//! Finds the base of an upload among the versions that its client is known to have had.
//!
//! Unlike a working directory, the gateway knows each version that a client can have read. So one received
//! record in the upload proves its base, and the lack of any proof makes it a file of its own.

use std::collections::HashSet;

use super::{
    Origin, SaveEvidence, compare_rows,
    comparison::Comparison,
    decompress_content, find_origin,
    records::{Format, Records},
};
use crate::{keys::read_sequences, sqlite};

/// Some of the bases of `evidence`, in the order of `indexes`.
struct Subset<'a, E> {
    evidence: &'a E,
    indexes: Vec<usize>,
}

/// Returns the index of the base that the upload in `evidence` was edited from, or `None` if that is in doubt.
///
/// The first `active_count` bases are the client's downloads since its last upload, newest first, and that
/// upload. The others preceded it, so only a second copy on the client can still have one.
pub fn find_upload_origin(evidence: &impl SaveEvidence, active_count: usize) -> Option<usize> {
    let base_count = evidence.list_base_sizes().len();
    if base_count == 1 {
        return Some(0);
    }
    let newest = parse_versions(evidence, [1, 0])
        .map(|[saved, older, newer]| Comparison::new(&saved, &older, &newer));
    if newest.as_ref().is_some_and(Comparison::keeps_every_change) {
        return Some(0);
    }
    let select = |indexes| Subset { evidence, indexes };
    let index = match find_origin(&select(Vec::from_iter(0..active_count))) {
        Origin::Current => 0,
        Origin::Stale(save) if has_deletion_and_correction(evidence, save.base_index) => {
            return None;
        }
        Origin::Stale(save) => save.base_index,
        Origin::Ambiguous { .. } => (newest?.kept_additions > 0).then_some(0)?,
    };
    let has_lower_sequence = |index| {
        let read_both = || Some([evidence.read_saved()?, evidence.read_base(index)?]);
        read_both().is_some_and(|[saved, base]| has_fewer_ids(&saved, &base))
    };
    let older = (index + 1 == active_count)
        .then(|| find_origin(&select(Vec::from_iter(index..base_count))).into_stale_save())
        .flatten()
        .map(|save| index + save.base_index)
        .filter(|older| has_lower_sequence(index) || !is_deletion(evidence, *older, index));
    // Only assigned ids tell an edit of an older copy from one that replaced all new rows of the last upload.
    let has_assigned_ids = |older| {
        (read_contents(evidence, older, index))
            .is_some_and(|[_, older, newer]| has_fewer_ids(&older, &newer))
    };
    if older.is_some_and(|older| !has_assigned_ids(older)) {
        return None;
    }
    // A copy that was made between two uploads has rows of the later one, and no known base.
    Some(older.unwrap_or(index)).filter(|index| !has_lower_sequence(*index))
}

/// Returns the records of the upload, and of the bases at `indexes`.
fn parse_versions(evidence: &impl SaveEvidence, indexes: [usize; 2]) -> Option<[Records; 3]> {
    let content = decompress_content(evidence.read_saved()?);
    let format = Format::detect(&content);
    let saved = Records::parse(format, &content)?;
    drop(content);
    let parse_base =
        |index| Records::parse(format, &decompress_content(evidence.read_base(index)?));
    Some([saved, parse_base(indexes[0])?, parse_base(indexes[1])?])
}

/// Returns whether the upload, which lacks what the base at `newer_index` added, is an edit that deleted it.
fn is_deletion(evidence: &impl SaveEvidence, older_index: usize, newer_index: usize) -> bool {
    let has_no_new_record = |[saved, older, newer]: [Records; 3]| {
        (saved.as_slice().iter()).all(|record| older.contains(record) || newer.contains(record))
    };
    parse_versions(evidence, [older_index, newer_index]).is_none_or(has_no_new_record)
        || read_contents(evidence, older_index, newer_index)
            .is_some_and(|contents| skips_added_key(&contents))
}

/// Returns whether an upload that resembles the base at `older_index` may as well have deleted some rows of
/// the newest one and corrected the others. A merge would keep each corrected row twice.
fn has_deletion_and_correction(evidence: &impl SaveEvidence, older_index: usize) -> bool {
    (read_contents(evidence, older_index, 0).filter(skips_added_key))
        .and_then(|contents| compare_rows(Format::Sqlite, &contents))
        .is_some_and(|rows| rows.uncorrected.count < rows.dropped.count)
}

fn read_contents(
    evidence: &impl SaveEvidence,
    older_index: usize,
    newer_index: usize,
) -> Option<[Vec<u8>; 3]> {
    let saved = (evidence.read_saved()).filter(|content| content.starts_with(sqlite::MAGIC))?;
    Some([
        saved,
        evidence.read_base(older_index)?,
        evidence.read_base(newer_index)?,
    ])
}

/// Returns whether the database `saved` has assigned an id that `newer` added, and has no row with it. It has
/// then deleted that row, whereas an edit of `older` would have its own new row there.
fn skips_added_key([saved, older, newer]: &[Vec<u8>; 3]) -> bool {
    let lacks_key =
        || Some(!(&list_keys(newer)? - &list_keys(older)?).is_subset(&list_keys(saved)?));
    has_fewer_ids(older, newer) && !has_fewer_ids(saved, newer) && lacks_key() == Some(true)
}

/// Returns the table and the id of each row of the database `content`, as a hash.
fn list_keys(content: &[u8]) -> Option<HashSet<u64>> {
    let mut keys = HashSet::new();
    Format::Sqlite.visit_records(content, &mut |_, _, row| {
        keys.extend(row.and_then(|row| row.key))
    })?;
    Some(keys)
}

/// Like [`is_sequence_lower`], for contents of any format.
fn has_fewer_ids(content: &[u8], base: &[u8]) -> bool {
    let [read_content, read_base] = [content, base].map(|bytes| {
        move |offset, buffer: &mut [u8]| sqlite::read_slice_range(bytes, offset, buffer)
    });
    content.starts_with(sqlite::MAGIC)
        && base.starts_with(sqlite::MAGIC)
        && is_sequence_lower(&read_content, &read_base)
}

/// Returns whether a table of the database `content` has assigned fewer ids than in `base`, which no edit of that does.
pub(super) fn is_sequence_lower(content: sqlite::RangeReader, base: sqlite::RangeReader) -> bool {
    let read_tables = |read_range| {
        let mut pages = sqlite::Pages::open(read_range)?;
        let tables = pages.list_tables()?;
        Some((read_sequences(&mut pages, &tables)?, tables))
    };
    (read_tables(content).zip(read_tables(base))).is_some_and(
        |((sequences, tables), (base_sequences, _))| {
            (base_sequences.iter()).any(|(table, last_id)| {
                tables.contains_key(table) && sequences.get(table) < Some(last_id)
            })
        },
    )
}

impl<E: SaveEvidence> SaveEvidence for Subset<'_, E> {
    fn list_base_sizes(&self) -> Vec<u64> {
        let sizes = self.evidence.list_base_sizes();
        self.indexes.iter().map(|index| sizes[*index]).collect()
    }

    fn starts_with_base(&self, index: usize) -> bool {
        self.evidence.starts_with_base(self.indexes[index])
    }

    fn read_saved(&self) -> Option<Vec<u8>> {
        self.evidence.read_saved()
    }

    fn read_base(&self, index: usize) -> Option<Vec<u8>> {
        self.evidence.read_base(self.indexes[index])
    }

    fn is_update_unread(&self) -> bool {
        false
    }

    /// A download does not prove that the client dropped what it had.
    fn was_base_open(&self, _index: usize) -> bool {
        true
    }
}
