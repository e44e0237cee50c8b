//! Reads the keys that a CSV file has of another file. It accepts files that cannot be merged.

use std::{fs, path::Path};

use encoding_rs::Encoding;

use super::{
    dialect::{SAMPLE_RECORD_COUNT, detect_delimiter},
    records::{LeadingMark, for_each_record},
    to_value,
};
use crate::{MAX_TEXT_BYTES, Result, driver::decode_text, engine::Rules, error::refuse, keys::Key};

/// Calls `visit` with each key below a cell that `select_column` accepts as a column name. Any of the
/// first records may be the header.
pub(crate) fn for_each_key<T>(
    path: &Path,
    select_column: impl Fn(&str) -> Option<T>,
    mut visit: impl FnMut(&T, Key),
) -> Result<()> {
    if fs::metadata(path)?.len() > MAX_TEXT_BYTES {
        refuse!(Limit, "the file has more than {MAX_TEXT_BYTES} bytes");
    }
    let mut bytes = fs::read(path)?;
    if let Some((encoding, _)) = Encoding::for_bom(&bytes) {
        bytes = encoding.decode(&bytes).0.into_owned().into_bytes();
    }
    let (mut columns, mut record_count) = (Vec::<(usize, T)>::new(), 0);
    for_each_record(
        &bytes,
        detect_delimiter(&bytes, Rules::Current).0,
        LeadingMark::Skipped,
        |_, record| {
            for (index, column) in &columns {
                let value = to_value(record.get(*index).unwrap_or_default().to_vec());
                (value.list_copied_keys().into_iter()).for_each(|key| visit(column, key));
            }
            record_count += 1;
            for (index, cell) in record
                .iter()
                .enumerate()
                .take_while(|_| record_count <= SAMPLE_RECORD_COUNT)
            {
                // Below the first record, a cell with a digit is a value such as `nest 3`.
                let is_name = record_count == 1 || !cell.iter().any(u8::is_ascii_digit);
                if is_name && columns.iter().all(|(other, _)| *other != index) {
                    columns.extend(select_column(&decode_text(cell)).map(|column| (index, column)));
                }
            }
            record_count < SAMPLE_RECORD_COUNT || !columns.is_empty()
        },
    );
    Ok(())
}
