//! Finds the base of an upload among the versions that its client is known to have had.
//!
//! Unlike a working directory, the gateway knows each version that a client can have read. So one received
//! record in the upload proves its base, and the lack of any proof makes it a file of its own.

use super::{
    Origin, SaveEvidence,
    comparison::Comparison,
    decompress_content, find_origin,
    records::{Format, Records},
};

/// Some of the bases of `evidence`, in the order of `indexes`.
struct Subset<'a, E> {
    evidence: &'a E,
    indexes: Vec<usize>,
}

/// How an upload treats the changes between two bases.
struct Changes {
    comparison: Comparison,
    /// Whether the upload has a record that neither base has.
    has_new_record: bool,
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
    let newest = compare_bases(evidence, 1, 0);
    if (newest.as_ref()).is_some_and(|changes| changes.comparison.keeps_every_change()) {
        return Some(0);
    }
    let select = |indexes| Subset { evidence, indexes };
    let index = match find_origin(&select(Vec::from_iter(0..active_count))) {
        Origin::Current => 0,
        Origin::Stale(save) => save.base_index,
        Origin::Ambiguous { .. } => (newest?.comparison.kept_additions > 0).then_some(0)?,
    };
    if index + 1 < active_count {
        return Some(index);
    }
    // Without a new record, it is the last upload with its additions deleted.
    let older = (find_origin(&select(Vec::from_iter(index..base_count))).into_stale_save())
        .map(|save| index + save.base_index)
        .filter(|older| {
            compare_bases(evidence, *older, index).is_some_and(|changes| changes.has_new_record)
        });
    Some(older.unwrap_or(index))
}

fn compare_bases(
    evidence: &impl SaveEvidence,
    older_index: usize,
    newer_index: usize,
) -> Option<Changes> {
    let content = decompress_content(evidence.read_saved()?);
    let format = Format::detect(&content);
    let saved = Records::parse(format, &content)?;
    drop(content);
    let parse_base =
        |index| Records::parse(format, &decompress_content(evidence.read_base(index)?));
    let (older, newer) = (parse_base(older_index)?, parse_base(newer_index)?);
    Some(Changes {
        comparison: Comparison::new(&saved, &older, &newer),
        has_new_record: (saved.as_slice().iter())
            .any(|record| !older.contains(record) && !newer.contains(record)),
    })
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
