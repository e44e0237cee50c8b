//! Detects that a version converted a column to another unit or notation.

use foldhash::HashSet;

use crate::driver::Value;

const MAX_SAMPLE_COUNT: usize = 64;
/// The fewest distinct values that show a constant factor.
const MIN_SCALED_COUNT: usize = 3;
/// The smallest factor that is taken for a change of unit.
const MIN_FACTOR: f64 = 1.5;
/// The relative difference between factors that rounding explains.
const FACTOR_TOLERANCE: f64 = 0.05;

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
        self.changed_count += 1;
        if self.samples.len() < MAX_SAMPLE_COUNT
            && let Some((old, new)) = old.describe().zip(new.describe())
        {
            self.samples.push([old, new]);
        }
    }

    /// Describes the conversion, if one explains the changes and they cover most of `row_count` rows.
    pub fn find_conversion(&self, row_count: u64) -> Option<&'static str> {
        let distinct_count = HashSet::from_iter(self.samples.iter().map(|[old, _]| old)).len();
        if self.changed_count * 2 <= row_count || distinct_count < 2 {
            return None;
        }
        let parse_number = |text: &str| text.trim().replace(',', ".").parse::<f64>().ok();
        let factors = (self.samples.iter())
            .map(|[old, new]| Some(parse_number(new)? / parse_number(old)?))
            .collect::<Option<Vec<_>>>();
        if let Some(factors) = factors {
            let first = factors[0];
            let is_constant = |factor: &f64| (factor / first - 1.0).abs() <= FACTOR_TOLERANCE;
            return (distinct_count >= MIN_SCALED_COUNT
                && !(1.0 / MIN_FACTOR..=MIN_FACTOR).contains(&first)
                && factors.iter().all(is_constant))
            .then_some("multiplied its values by one factor");
        }
        let mut notations =
            (self.samples.iter()).map(|texts| texts.each_ref().map(|text| to_notation(text)));
        let first = notations.next()?;
        (first[0] != first[1]
            && (first.iter()).any(|notation| notation.matches(['9', 'Y']).count() > 1)
            && notations.all(|other| other == first))
        .then_some("changed the notation of its values")
    }
}

/// Replaces each word of `text` with `a`, each run of four digits with `Y`, and each other number with `9`.
fn to_notation(text: &str) -> String {
    let classify_byte = |byte: &u8| match byte {
        b'0'..=b'9' => b'9',
        _ if byte.is_ascii_alphabetic() || !byte.is_ascii() => b'a',
        _ => *byte,
    };
    let classes = Vec::from_iter(text.as_bytes().iter().map(classify_byte));
    let runs = classes.chunk_by(|left, right| left == right);
    runs.map(|run| {
        if run == b"9999" {
            'Y'
        } else {
            char::from(run[0])
        }
    })
    .collect()
}
