//! Fuzzing entry points for the stored state of a working directory.

use gannet_core::codec::Reader;

use super::{commit_recovery::decode_journal, install::recovery::decode_entry, record::Record};

/// Decodes `input` as a record and as each journal. A record must survive re-encoding.
pub fn fuzz_state(input: &[u8]) {
    if let Ok(record) = Record::decode(&mut Reader::new(input.to_vec())) {
        let mut encoded = Vec::new();
        record.encode(&mut encoded);
        assert_eq!(Record::decode(&mut Reader::new(encoded)), Ok(record));
    }
    let _ = decode_journal(&mut Reader::new(input.to_vec()));
    let _ = Reader::new(input.to_vec()).read_list("step count", input.len(), decode_entry);
}
