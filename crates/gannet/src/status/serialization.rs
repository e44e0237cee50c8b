//! The serialization of the ids, paths and list items in a status.

use std::{fmt::Display, path::PathBuf};

use serde::{Serialize, Serializer};

use crate::{Conflict, LostVersion};

pub fn serialize_text<S: Serializer>(
    value: &impl Display,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

pub fn serialize_optional_text<S: Serializer>(
    value: &Option<impl Display>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    value
        .as_ref()
        .map(ToString::to_string)
        .serialize(serializer)
}

pub fn serialize_texts<S: Serializer>(
    values: &[impl Display],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(values.iter().map(ToString::to_string))
}

pub fn serialize_optional_path<S: Serializer>(
    path: &Option<PathBuf>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serialize_optional_text(&path.as_ref().map(|path| path.display()), serializer)
}

pub fn serialize_digest<S: Serializer>(
    digest: &[u8; 32],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&blake3::Hash::from_bytes(*digest))
}

pub fn serialize_conflicts<S: Serializer>(
    conflicts: &[Conflict],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(conflicts.iter().map(|conflict| conflict.path.as_str()))
}

impl Serialize for LostVersion {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map([
            ("repository_id", self.repository.to_string()),
            ("path", self.path.to_string()),
            ("operation_id", self.operation.to_string()),
        ])
    }
}

pub(super) fn serialize_notices<S: Serializer>(
    notices: &[super::Notice],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(notices.iter().map(|notice| {
        let mut value = serde_json::json!(notice);
        value["message"] = notice.to_string().into();
        value
    }))
}
