//! Listing and ending conflicts.

use std::collections::HashMap;

use gannet::workdir::{self, MergeChoices, Workdir};

use crate::{Repository, error::Result, repository::parse_path};

/// A file whose concurrent versions were not merged.
#[derive(uniffi::Record)]
pub struct Conflict {
    /// The path that has one of the versions.
    pub path: String,
    /// The paths of the other versions.
    pub copy_paths: Vec<String>,
    /// Why they were not merged automatically.
    pub reason: String,
    /// The rows and cells that need a choice.
    pub rows: Vec<RowConflict>,
}

/// Concurrent edits of one row that contradict each other.
#[derive(uniffi::Record)]
pub struct RowConflict {
    /// Its name in the choices of `merge_conflict`. It changes when another version arrives.
    pub id: String,
    /// Empty for a CSV or text file.
    pub table: String,
    /// The row's key or position.
    pub row: String,
    /// Absent if it concerns the whole row.
    pub column: Option<String>,
    /// The ways to end it.
    pub alternatives: Vec<Alternative>,
}

/// One way to end a `RowConflict`.
#[derive(uniffi::Record)]
pub struct Alternative {
    /// Whose edit it keeps. Empty if it is nobody's in particular.
    pub author: String,
    /// The value or the action, for people.
    pub description: String,
}

#[uniffi::export]
impl Repository {
    /// Returns the files that are in conflict after the automatic merges.
    pub fn list_conflicts(&self) -> Result<Vec<Conflict>> {
        self.0.get()?.manage_files().update_views()?;
        let tree = self.0.get()?.get_tree()?;
        let describe_conflict = |conflict: gannet::Conflict| {
            let details = self
                .0
                .get()?
                .manage_files()
                .describe_conflict(&tree, &conflict.path)?;
            Ok(Conflict {
                path: conflict.path.as_str().into(),
                copy_paths: (conflict.copies.iter().map(|copy| copy.path.as_str().into()))
                    .collect(),
                reason: details.reason,
                rows: convert_rows(details.rows),
            })
        };
        (self.0.get()?.manage_files().list_conflicts(&tree)?)
            .into_iter()
            .map(describe_conflict)
            .collect()
    }

    /// Merges the versions of `path`. `choices` has the index of an alternative for each `RowConflict.id`.
    /// If some lack one, it changes nothing and returns those.
    pub fn merge_conflict(
        &self,
        path: String,
        choices: HashMap<String, u32>,
    ) -> Result<Vec<RowConflict>> {
        let choices = MergeChoices {
            indexes: (choices.into_iter().map(|(id, index)| (id, index as usize))).collect(),
            preferred_author: None,
        };
        let workdir = Workdir::open_configured(self.0.get()?)?;
        match self.0.get()?.manage_files().merge_conflict_with_choices(
            workdir.as_ref(),
            &parse_path(path)?,
            &choices,
        ) {
            Ok(_) => Ok(Vec::new()),
            Err(workdir::WorkdirError::NotMerged {
                reason: workdir::MergeError::Conflicts(rows),
                ..
            }) => Ok(convert_rows(rows)),
            Err(error) => Err(error.into()),
        }
    }

    /// Ends the conflict at `path` with the version at `kept_path`. The others stay in the history.
    pub fn resolve_conflict(&self, path: String, kept_path: String) -> Result<()> {
        let (path, kept_path) = (parse_path(path)?, parse_path(kept_path)?);
        let workdir = Workdir::open_configured(self.0.get()?)?;
        self.0
            .get()?
            .manage_files()
            .resolve_conflict(workdir.as_ref(), &path, Some(&kept_path))?;
        Ok(())
    }
}

fn convert_rows(rows: Vec<workdir::RowConflict>) -> Vec<RowConflict> {
    let convert_alternative = |workdir::Alternative {
                                   author,
                                   description,
                               }| Alternative {
        author,
        description,
    };
    let convert_row = |row: workdir::RowConflict| RowConflict {
        id: row.id,
        table: row.table,
        row: row.row,
        column: row.column,
        alternatives: row
            .alternatives
            .into_iter()
            .map(convert_alternative)
            .collect(),
    };
    rows.into_iter().map(convert_row).collect()
}
