//! The JSON form of the paths that a status lists.

use std::fmt::{self, Display};

use serde::{Serialize, Serializer};

use crate::{BlockedFile, ChangeKind, SkippedPath, UncommittedChange};

impl Serialize for UncommittedChange {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_fields(serializer, &[("path", &self.path), ("change", &self.kind)])
    }
}

impl Serialize for SkippedPath {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_fields(
            serializer,
            &[("path", &self.path), ("reason", &self.reason)],
        )
    }
}

impl Serialize for BlockedFile {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_fields(
            serializer,
            &[("path", &self.path), ("reason", &self.reason)],
        )
    }
}

impl Display for ChangeKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Added => "added",
            Self::Modified => "modified",
            Self::Deleted => "deleted",
        })
    }
}

fn serialize_fields<S: Serializer>(
    serializer: S,
    fields: &[(&str, &dyn Display)],
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(fields.iter().map(|(name, value)| (name, value.to_string())))
}
