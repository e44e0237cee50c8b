//! Compares delimited tables in the columns that they share, since a new or removed column changes every line.

use std::collections::HashMap;

use super::{
    comparison::Comparison,
    records::{Format, Records},
};

/// Returns the comparison of the saved, the older and the newer table in `contents`, unless they share no
/// column name or the save has the header of one of the others.
pub(super) fn compare_shared_columns(contents: [&[u8]; 3]) -> Option<Comparison> {
    let mut readers = contents.map(create_reader);
    let [saved, older, newer] = readers
        .each_mut()
        .map(|reader| reader.byte_headers().ok().cloned());
    let headers = [saved?, older?, newer?];
    let indexes = headers
        .each_ref()
        .map(|header| HashMap::<_, usize>::from_iter(header.iter().zip(0..)));
    let names = Vec::from_iter(
        indexes[0]
            .keys()
            .filter(|name| indexes.iter().all(|indexes| indexes.contains_key(*name))),
    );
    if names.is_empty() || headers[1..].contains(&headers[0]) {
        return None;
    }
    let [saved, older, newer] = std::array::from_fn(|side| {
        let (columns, mut text) = (
            Vec::from_iter(names.iter().map(|name| indexes[side][*name])),
            Vec::new(),
        );
        // A record with another number of fields than the header is an error, and is left out.
        for record in readers[side].byte_records().flatten() {
            text.extend(Vec::from_iter(columns.iter().map(|index| &record[*index])).join(&b','));
            text.push(b'\n');
        }
        Records::parse(Format::Lines, &text)
    });
    Some(Comparison::new(&saved?, &older?, &newer?))
}

fn create_reader(content: &[u8]) -> csv::Reader<&[u8]> {
    let header = content.iter().take_while(|byte| **byte != b'\n');
    let delimiter = (b"\t;,".iter())
        .max_by_key(|delimiter| header.clone().filter(|byte| byte == delimiter).count());
    csv::ReaderBuilder::new()
        .delimiter(*delimiter.unwrap_or(&b','))
        .from_reader(content)
}
