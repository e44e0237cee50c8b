//! Why a merge did not happen.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

use crate::VersionId;

/// The most conflicts that the text of a [`Refusal`] lists.
const MAX_DISPLAYED_CONFLICTS: usize = 10;
pub(crate) const TIMEOUT_MESSAGE: &str =
    "the database takes longer to read than the limit for its size";
pub(crate) const DAMAGE_MESSAGE: &str = "is damaged or could not be read";

/// A failed merge or comparison. Nothing was changed.
#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    /// The versions have no result that is certainly right.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The store lacks the content of these versions.
    #[error("the content of {} versions is not on this device", .0.len())]
    MissingContent(Vec<VersionId>),
    /// A temporary file or the store failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why the versions have no result that is certainly right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// Edits contradict each other. Choosing an alternative of each lets the merge proceed.
    #[error("{}", ConflictList(.0))]
    Conflicts(Vec<RowConflict>),
    /// The ancestry does not tell what each version changed.
    #[error("{0}")]
    UnknownBase(String),
    /// A version changed the columns, the tables or the dialect, other than by a compatible addition.
    #[error("{0}")]
    Schema(String),
    /// The merged rows would violate a key, a reference, a constraint or the file's syntax.
    #[error("{0}")]
    Constraint(String),
    /// A version is damaged, or has a form that no driver reads.
    #[error("{0}")]
    Unreadable(String),
    /// A version is above a limit on size, memory or time.
    #[error("{0}")]
    Limit(String),
}

/// Concurrent edits of one row that contradict each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowConflict {
    /// Names the conflict in a choice. It changes when the heads change.
    pub id: String,
    pub kind: ConflictKind,
    /// Empty for a CSV or text file.
    pub table: String,
    /// The row's key or position.
    pub row: String,
    /// `None` if the conflict concerns the whole row.
    pub column: Option<String>,
    pub alternatives: Vec<Alternative>,
}

/// The way in which edits contradict each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    /// Versions have different values in a cell.
    Cell,
    /// One version changed a row that another deleted.
    DeletedRow,
    /// Several versions removed a row without a key, and one may have replaced it.
    ReplacedRow,
    /// Versions added equal rows, which may be copies of one row.
    EqualRows,
    /// A value equals a key that names another row in the merge, and no foreign key says whether it
    /// refers to that row. The choice holds for the whole column, and for all later merges.
    PossibleReference,
    /// The versions may mean different things by a row or a column. [`RowConflict::row`] has the cause.
    Ambiguous,
}

/// One way to end a [`RowConflict`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alternative {
    /// Whose edit it keeps. Empty if it is nobody's in particular.
    pub author: String,
    /// The value or the action, for people.
    pub description: String,
}

impl Refusal {
    /// Returns whether it depends on the speed of this device, so that another attempt may succeed.
    pub fn is_timeout(&self) -> bool {
        matches!(self, Self::Limit(text) if text.ends_with(TIMEOUT_MESSAGE))
    }

    /// Returns whether another attempt may succeed: after a timeout, or after damage that SQLite reported,
    /// since it reports a read that fails with `EIO` in the same way.
    pub fn is_retryable(&self) -> bool {
        self.is_timeout()
            || matches!(self, Self::Unreadable(text) | Self::Schema(text) if text.contains(DAMAGE_MESSAGE))
    }

    /// Returns the conflicts that a choice can end.
    pub fn get_conflicts(&self) -> &[RowConflict] {
        match self {
            Self::Conflicts(conflicts) => conflicts,
            _ => &[],
        }
    }
}

impl fmt::Display for RowConflict {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if !self.table.is_empty() {
            write!(formatter, "table {:?}, ", self.table)?;
        }
        formatter.write_str(&self.row)?;
        if let Some(column) = &self.column {
            write!(formatter, ", column {column:?}")?;
        }
        formatter.write_str(match self.kind {
            ConflictKind::Cell
                if self
                    .alternatives
                    .iter()
                    .any(|alternative| alternative.author.is_empty()) =>
            {
                " is in a row that was changed differently:"
            }
            ConflictKind::Cell => " was changed differently:",
            ConflictKind::DeletedRow => " was both changed and deleted:",
            ConflictKind::ReplacedRow => " was removed or replaced in several versions:",
            ConflictKind::EqualRows => " was added in several versions:",
            ConflictKind::PossibleReference => " may refer to a row whose key changes:",
            ConflictKind::Ambiguous => ":",
        })?;
        for (index, alternative) in self.alternatives.iter().enumerate() {
            write!(formatter, " ({}) {}", index + 1, alternative.description)?;
            if !alternative.author.is_empty() {
                write!(formatter, " by {}", alternative.author)?;
            }
        }
        write!(formatter, " [{}]", self.id)
    }
}

struct ConflictList<'a>(&'a [RowConflict]);

impl fmt::Display for ConflictList<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (index, conflict) in self.0.iter().take(MAX_DISPLAYED_CONFLICTS).enumerate() {
            write!(formatter, "{}{conflict}", if index > 0 { "; " } else { "" })?;
        }
        match self.0.len().saturating_sub(MAX_DISPLAYED_CONFLICTS) {
            0 => Ok(()),
            count => write!(formatter, "; and {count} more"),
        }
    }
}

/// Returns from the function with the [`Refusal`] variant `$kind` and a formatted message.
macro_rules! refuse {
    ($kind:ident, $($message:tt)+) => {
        return Err($crate::Refusal::$kind(format!($($message)+)).into())
    };
}
pub(crate) use refuse;
