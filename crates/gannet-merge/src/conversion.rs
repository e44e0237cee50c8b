//! Detects that a version converted a column to another unit or notation.

use foldhash::HashSet;

use crate::driver::Value;

const MAX_SAMPLE_COUNT: usize = 64;
/// The fewest distinct values that show a constant factor.
const MIN_SCALED_COUNT: usize = 3;
/// The smallest factor that is taken for a change of unit, even if adding a constant explains the values too.
const MIN_FACTOR: f64 = 1.5;
/// The relative difference between factors that rounding explains.
const FACTOR_TOLERANCE: f64 = 0.05;
/// The relative difference that floating-point arithmetic explains.
const EXACT_TOLERANCE: f64 = 1e-6;
/// The most decimal places to which a converted number is taken to be rounded.
const MAX_DECIMAL_PLACES: i32 = 6;
const SCALING: &str = "multiplied its values by one factor";

/// The filled cells of one column that a version gave other values.
#[derive(Clone, Default)]
pub(crate) struct ColumnChanges {
    changed_count: u64,
    /// The old and the new text of the first cells.
    samples: Vec<[String; 2]>,
}

impl ColumnChanges {
    pub fn add_change(&mut self, old: &Value, new: &Value) {
        if old == new || matches!(old, Value::Blob(_)) || *old.normalize() == Value::Null {
            return;
        }
        if self.samples.len() < MAX_SAMPLE_COUNT
            && let Some((old, new)) = old.describe().zip(new.describe())
        {
            // Every factor leaves a zero as it is, however that is written.
            if parse_number(&old).is_some_and(|number| Some(number) == parse_number(&new)) {
                return;
            }
            self.samples.push([old, new]);
        }
        self.changed_count += 1;
    }

    /// Returns whether the changes cover most of the `filled_count` old cells that are neither empty nor zero.
    pub fn covers_column(&self, filled_count: u64) -> bool {
        self.changed_count * 2 > filled_count
    }

    /// Describes the conversion that explains the changes, if there is one.
    pub fn find_conversion(&self) -> Option<&'static str> {
        self.find_explanation(true)
    }

    /// Like [`Self::find_conversion`], if the old and the new value of a change may be in unrelated rows.
    pub fn find_unpaired_conversion(&self) -> Option<&'static str> {
        self.find_explanation(false)
    }

    fn find_explanation(&self, is_paired: bool) -> Option<&'static str> {
        let numbers =
            (self.samples.iter()).map(|[old, new]| parse_number(old).zip(parse_number(new)));
        let numbers = Vec::from_iter(numbers);
        let has_same_factor = |first: &Option<(f64, f64)>, other: &Option<(f64, f64)>| {
            first
                .zip(*other)
                .is_some_and(|((first_old, first_new), (old, new))| {
                    let factor = first_new / first_old;
                    let [error, offset_error] = [old * factor, old + (first_new - first_old)]
                        .map(|expected| (new - expected).abs());
                    // Adding a constant to similar values also gives them similar factors.
                    factor.is_normal()
                        && error <= FACTOR_TOLERANCE * (old * factor).abs()
                        && (is_paired && is_unit_factor(factor)
                            || old == first_old
                            || error * 10.0 <= offset_error)
                })
        };
        if self.has_majority(&numbers, has_same_factor, MIN_SCALED_COUNT) {
            return Some(SCALING);
        }
        let notations = self.samples.iter().zip(&numbers).map(|(texts, numbers)| {
            let notations = texts.each_ref().map(|text| to_notation(text));
            let is_reordered = || {
                let [old, new] = texts.each_ref().map(|text| {
                    let mut parts =
                        Vec::from_iter(text.split(|character: char| !character.is_alphanumeric()));
                    parts.sort_unstable();
                    parts
                });
                old == new
            };
            (numbers.is_none()
                && (notations.iter()).all(|notation| notation.contains(['9', 'Y']))
                && (notations.iter()).any(|notation| notation.matches(['9', 'Y']).count() > 1)
                && (notations[0] != notations[1] || is_reordered()))
            .then_some(notations)
        });
        self.has_majority(
            &Vec::from_iter(notations),
            |first, other| first.is_some() && first == other,
            2,
        )
        .then_some("changed the notation of its values")
    }

    /// Returns whether most `items`, of which each sample has one, agree with one of them, and their samples
    /// have `min_distinct_count` old values. The others may be corrections.
    fn has_majority<T>(
        &self,
        items: &[T],
        agrees: impl Fn(&T, &T) -> bool,
        min_distinct_count: usize,
    ) -> bool {
        items.iter().any(|first| {
            let agreeing =
                (self.samples.iter().zip(items)).filter(|(_, other)| agrees(first, other));
            let old_texts = Vec::from_iter(agreeing.map(|([old, _], _)| old));
            is_majority(old_texts.len(), items.len())
                && HashSet::from_iter(old_texts).len() >= min_distinct_count
        })
    }
}

fn is_majority(count: usize, total_count: usize) -> bool {
    count * 4 >= total_count * 3
}

fn is_unit_factor(factor: f64) -> bool {
    factor.is_normal() && !(1.0 / MIN_FACTOR..=MIN_FACTOR).contains(&factor)
}

pub(crate) fn parse_number(text: &str) -> Option<f64> {
    text.trim().replace(',', ".").parse().ok()
}

/// Describes the conversion, if `new` has most of the numbers `old` times one factor, exact or rounded, in any order.
pub(crate) fn find_scaling(mut numbers: [Vec<f64>; 2]) -> Option<&'static str> {
    for numbers in &mut numbers {
        numbers.retain(|number| number.is_normal());
        numbers.iter_mut().for_each(|number| *number = number.abs());
        numbers.sort_unstable_by(f64::total_cmp);
    }
    let [old, new] = &numbers;
    let list_matches = |factor: f64, offset: f64, rounding_step: f64| {
        let mut candidates = new.iter().peekable();
        Vec::from_iter(old.iter().filter(|number| {
            let expected = *number * factor + offset;
            let tolerance =
                (rounding_step.min(expected * FACTOR_TOLERANCE)).max(expected * EXACT_TOLERANCE);
            let (min, max) = (expected - tolerance, expected + tolerance);
            while candidates.next_if(|other| **other < min).is_some() {}
            candidates.next_if(|other| **other <= max).is_some()
        }))
    };
    let list_middle = |numbers: &[f64], count: usize| {
        let start = numbers.len().saturating_sub(count) / 2;
        Vec::from_iter(numbers[start..].iter().copied().take(count))
    };
    // Inserted and corrected rows shift the median.
    let (mut factors, mut offsets) = (Vec::new(), Vec::new());
    for number in list_middle(old, 3) {
        for other in list_middle(new, MAX_SAMPLE_COUNT) {
            factors.push(other / number);
            offsets.push(other - number);
        }
    }
    // The rounding errors of all numbers cancel in their mean.
    let [old_mean, new_mean] =
        [old, new].map(|numbers| numbers.iter().sum::<f64>() / numbers.len() as f64);
    factors.push(new_mean / old_mean);
    factors.retain(|factor| is_unit_factor(*factor));
    factors.dedup();
    let is_scaled = |factor, rounding_step| {
        let mut scaled = list_matches(factor, 0.0, rounding_step);
        let count = scaled.len();
        scaled.dedup();
        is_majority(count, old.len())
            && scaled.len() >= MIN_SCALED_COUNT
            // A range of serial numbers has multiples of small numbers, but has their sums with a constant too.
            && (offsets.iter()).all(|offset| list_matches(1.0, *offset, rounding_step).len() < count)
    };
    // Among many more new numbers, some are near every product.
    let rounding_step = find_rounding_step(new).filter(|_| new.len() < old.len() * 2);
    let mut steps = std::iter::once(0.0).chain(rounding_step);
    (list_matches(1.0, 0.0, 0.0).len() * 2 < old.len()
        && steps.any(|step| factors.iter().any(|factor| is_scaled(*factor, step))))
    .then_some(SCALING)
}

/// Returns the largest power of ten, up to 1, of which most `numbers` are multiples.
fn find_rounding_step(numbers: &[f64]) -> Option<f64> {
    let mut steps = (0..=MAX_DECIMAL_PLACES).map(|places| 10_f64.powi(-places));
    steps.find(|step| {
        let quotients = numbers.iter().map(|number| number / step);
        let multiples =
            quotients.filter(|quotient| (quotient - quotient.round()).abs() < EXACT_TOLERANCE);
        is_majority(multiples.count(), numbers.len())
    })
}

/// Replaces each sequence of words in `text` with `a`, each run of four digits with `Y`, and each other number with `9`.
fn to_notation(text: &str) -> String {
    let classify_byte = |byte: &u8| match byte {
        b'0'..=b'9' => b'9',
        _ if byte.is_ascii_alphabetic() || !byte.is_ascii() => b'a',
        _ => *byte,
    };
    let classes = Vec::from_iter(text.as_bytes().iter().map(classify_byte));
    let runs = classes.chunk_by(|left, right| left == right);
    let mut notation = String::new();
    for run in runs {
        match run {
            b"9999" => notation.push('Y'),
            [b'a', ..] if notation.ends_with("a ") => _ = notation.pop(),
            _ => notation.push(char::from(run[0])),
        }
    }
    notation
}
