//! Finds the new form of each changed record.

use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_128;

use crate::{drivers::sequence::Alignment, engine::Rules};

/// How many later records of a gap are tried as the new form of a record.
const PAIRING_WINDOW: usize = 64;

/// Returns the cells of the record at an index.
type ReadRecord<'a> = &'a dyn Fn(usize) -> Vec<Vec<u8>>;

/// Pairs the records that `alignment` has not paired as equal.
pub fn pair_records(
    alignment: &mut Alignment,
    read_old: ReadRecord,
    read_new: ReadRecord,
    rules: Rules,
) {
    let changed = Vec::from_iter(alignment.iter_unpaired_old());
    pair_similar_records(alignment, read_old, read_new);
    if rules == Rules::Current {
        select_closest_records(alignment, &changed, read_old, read_new);
        pair_by_first_cell(alignment, read_old, read_new);
    }
}

/// Pairs each of the old records `changed` with a nearby inserted record that is closer than its partner,
/// and with none if two are equally close.
fn select_closest_records(
    alignment: &mut Alignment,
    changed: &[usize],
    read_old: ReadRecord,
    read_new: ReadRecord,
) {
    let mut inserted = std::collections::BTreeSet::from_iter(alignment.iter_unpaired_new());
    for &old in changed {
        let Some(partner) = alignment
            .get_new_index(old)
            .filter(|_| !inserted.is_empty())
        else {
            continue;
        };
        let cells = read_old(old);
        let count_equal = |new| {
            let pairs = read_new(new).into_iter().zip(&cells);
            pairs
                .filter(|(new, old)| new == *old && !new.is_empty())
                .count()
        };
        let nearest = (inserted.range(..partner).rev().take(PAIRING_WINDOW / 2))
            .chain(inserted.range(partner..).take(PAIRING_WINDOW / 2));
        let mut candidates = Vec::from_iter(
            nearest
                .chain([&partner])
                .map(|new| (count_equal(*new), *new)),
        );
        candidates.sort_unstable();
        alignment.unpair(old, partner);
        inserted.insert(partner);
        if let [.., (second_count, _), (count, new)] = candidates[..]
            && second_count < count
        {
            alignment.pair(old, new);
            inserted.remove(&new);
        }
    }
}

/// Pairs the remaining records by their first cell, if that is distinct in every record of each version.
///
/// It pairs all old records or none: one that stayed deleted could have moved to another's first cell.
fn pair_by_first_cell(alignment: &mut Alignment, read_old: ReadRecord, read_new: ReadRecord) {
    let hash_first_cell = |read_record: ReadRecord, index| xxh3_128(&read_record(index)[0]);
    if alignment.iter_unpaired_old().next().is_none() {
        return;
    }
    let new_indexes = HashMap::from_iter(
        alignment
            .iter_unpaired_new()
            .map(|new| (hash_first_cell(read_new, new), new)),
    );
    let pairs = (alignment.iter_unpaired_old())
        .map(|old| Some((old, *new_indexes.get(&hash_first_cell(read_old, old))?)));
    // Only then is it worth reading every record.
    if let Some(pairs) = pairs.collect::<Option<Vec<_>>>()
        && has_distinct_first_cells(alignment.lengths[0], read_old)
        && has_distinct_first_cells(alignment.lengths[1], read_new)
    {
        pairs
            .into_iter()
            .for_each(|(old, new)| alignment.pair(old, new));
    }
}

fn has_distinct_first_cells(count: usize, read_record: ReadRecord) -> bool {
    let mut hashes = HashSet::default();
    (0..count).all(|index| {
        let cell = read_record(index).swap_remove(0);
        !cell.is_empty() && hashes.insert(xxh3_128(&cell))
    })
}

/// Pairs the remaining records of which at least half the cells are unchanged.
fn pair_similar_records(alignment: &mut Alignment, read_old: ReadRecord, read_new: ReadRecord) {
    let is_similar = |old: &[Vec<u8>], new: &[Vec<u8>]| {
        let filled = Vec::from_iter(old.iter().zip(new).filter(|(old, _)| !old.is_empty()));
        filled.iter().filter(|(old, new)| old == new).count() * 2 >= filled.len().max(1)
    };
    let changed = Vec::from_iter(alignment.iter_unpaired_old());
    // The first column often names the record, which finds it after a sort.
    alignment.pair_by_hash(
        [&|old| xxh3_128(&read_old(old)[0]), &|new| {
            xxh3_128(&read_new(new)[0])
        }],
        |old, new| is_similar(&read_old(old), &read_new(new)),
    );
    for (old_range, new_range) in alignment.gaps.clone() {
        let unpaired = new_range.filter(|new| alignment.get_old_index(*new).is_none());
        let mut unread = Vec::from_iter(unpaired)
            .into_iter()
            .map(|new| (new, read_new(new)));
        let mut window = std::collections::VecDeque::new();
        for old in old_range {
            if alignment.get_new_index(old).is_none() {
                window.extend(unread.by_ref().take(PAIRING_WINDOW - window.len()));
                let cells = read_old(old);
                if let Some(position) = window.iter().position(|(_, new)| is_similar(&cells, new)) {
                    alignment.pair(old, window[position].0);
                    window.drain(..=position);
                }
            }
        }
    }
    // A record that is as like a deleted one as like its partner may be the new form of either.
    let deleted = Vec::from_iter(alignment.iter_unpaired_old());
    for old in changed {
        let Some(new) = alignment.get_new_index(old).filter(|_| !deleted.is_empty()) else {
            continue;
        };
        let cells = read_new(new);
        let count_equal = |old| {
            read_old(old)
                .iter()
                .zip(&cells)
                .filter(|(old, new)| old == new)
                .count()
        };
        let start = deleted
            .partition_point(|index| *index < old)
            .saturating_sub(PAIRING_WINDOW / 2);
        let (mut nearest, equal_count) = (
            deleted[start..].iter().take(PAIRING_WINDOW),
            count_equal(old),
        );
        if nearest.any(|other| count_equal(*other) >= equal_count) {
            alignment.unpair(old, new);
        }
    }
}
