//! Past states of a repository: tags, dates and operations, and exports of their files.
//!
//! A state is a set of heads. Its files are those of the heads and their ancestors, merged as in a working directory.

mod content;
mod dates;
mod export;
mod tags;

use std::path::PathBuf;

use gannet_core::OperationId;
use gannet_local::tree::PastState;

pub use self::{
    export::{ExportOptions, ExportReport},
    tags::Tag,
};
use crate::{Error, MIN_ID_PREFIX_DIGITS, Repository, Result, Tree, TreePath};

/// The most paths that an error names.
const MAX_NAMED_PATHS: usize = 10;

/// Why a state cannot be named, found or exported.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StateError {
    /// A text cannot be the name of a tag.
    #[error("{name:?} cannot name a tag: {reason}")]
    InvalidName { name: String, reason: &'static str },
    /// A tag of this name has other files.
    #[error("the tag {name:?} exists; choose another name, or delete that tag first")]
    TagExists { name: String },
    /// A text is no tag, date or operation id.
    #[error(
        "{name:?} is no tag on this device, no date such as 2027-03-14 or 2027-03-14T08:30, and no operation id"
    )]
    Unknown { name: String },
    /// Members gave one name to different states.
    #[error("{} different tags have the name {name:?}; use one of their ids: {}", ids.len(), format_list(ids.iter().map(|id| format!("{id:.12}"))))]
    Ambiguous { name: String, ids: Vec<OperationId> },
    /// Only its author or an admin deletes a tag.
    #[error("the tag {name:?} is another device's, so only an admin can delete it")]
    NotOwnTag { name: String },
    /// The history has more heads than a tag can hold.
    #[error(
        "the history has {count} heads, and a tag holds at most {}; each further commit reduces them",
        gannet_model::tag::MAX_TAG_HEAD_COUNT
    )]
    TooManyHeads { count: usize },
    /// This device lacks a key or an operation of the state.
    #[error("this device cannot read some changes of that state yet; sync, and repeat the command")]
    Unreadable,
    /// The files are no longer those that were tagged.
    #[error("the files of the tag {name:?} are no longer those that were tagged, because a removal's cutoff or erased content has changed them{}", if paths.is_empty() { String::new() } else { format!("; these can differ: {}", format_paths(paths)) })]
    Changed { name: String, paths: Vec<TreePath> },
    /// A purge or a retention policy has erased content of the state.
    #[error("a purge or a retention policy has erased the content of {}", format_paths(.paths))]
    Erased { paths: Vec<TreePath> },
    /// No remote has sent content of the state.
    #[error("the content of {} is not on this device, and no remote has sent it", format_paths(.paths))]
    Absent {
        paths: Vec<TreePath>,
        /// What went wrong with a remote, if anything did.
        source: Option<Box<crate::network::SyncProblem>>,
    },
    /// An export cannot use a directory.
    #[error("cannot export into {}: {reason}", path.display())]
    InvalidTarget { path: PathBuf, reason: &'static str },
}

impl StateError {
    pub(crate) fn is_retryable(&self) -> bool {
        matches!(self, Self::Unreadable | Self::Absent { .. })
    }
}

impl Repository {
    /// Returns the files of the state `name`, which is a tag, a date, or what
    /// [`find_tree_at`](crate::workdir::FileManager::find_tree_at) accepts. With `prefix`, only the files at or below it are meaningful.
    ///
    /// A merged file whose inputs are absent is listed, and reading it fails.
    pub fn find_state(&self, name: &str, prefix: Option<&TreePath>) -> Result<Tree> {
        if let Some(tag) = self.find_tag(name)? {
            return self.get_tagged_tree(&tag);
        }
        match dates::parse_date(name) {
            Some(time_s) => {
                let heads = self.list_heads_at(time_s)?;
                Ok((self.manage_files()).get_past_tree(PastState::Heads(&heads), prefix)?)
            }
            None if is_id_prefix(name.trim_end_matches('^')) => {
                Ok(self.manage_files().find_tree_at(name, prefix)?)
            }
            None => Err(Error::from(StateError::Unknown { name: name.into() })),
        }
    }
}

fn is_id_prefix(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Fails unless `name` is short, printable, and cannot be taken for a date or an operation.
pub fn check_tag_name(name: &str) -> Result<(), StateError> {
    let reason = match name {
        "" => "it is empty",
        _ if crate::check_name(name).is_err() => "it is longer than 255 bytes",
        _ if name.contains(char::is_control) || name.trim() != name => {
            "it has a control character, or starts or ends with a space"
        }
        _ if name.ends_with('^') || (is_id_prefix(name) && name.len() >= MIN_ID_PREFIX_DIGITS) => {
            "it could be an operation id; add a word, as in \"season-2027\""
        }
        _ if dates::parse_date(name).is_some() => {
            "it is a date; add a word, as in \"paper-2027-03-14\""
        }
        _ => return Ok(()),
    };
    Err(StateError::InvalidName {
        name: name.chars().take(300).collect(),
        reason,
    })
}

fn format_paths(paths: &[TreePath]) -> String {
    format_list(paths.iter().map(|path| format!("{:?}", path.as_str())))
}

fn format_list(items: impl ExactSizeIterator<Item = String>) -> String {
    let other_count = items.len().saturating_sub(MAX_NAMED_PATHS);
    let text = Vec::from_iter(items.take(MAX_NAMED_PATHS)).join(", ");
    match other_count {
        0 => text,
        count => format!("{text} and {count} more"),
    }
}
