//! Asks for a choice at each conflict, and collects those that get none.

use xxhash_rust::xxh3::xxh3_64;

use super::{Graph, MergeOptions};
use crate::{Alternative, ConflictKind, Refusal, Result, RowConflict};

/// The most conflicts that a refusal lists. Later ones appear once these have choices.
const MAX_LISTED_CONFLICTS: usize = 1000;

pub(super) struct ConflictLog<'a> {
    options: MergeOptions<'a>,
    /// Names the heads, so that a choice cannot apply to other versions than the user saw.
    salt: String,
    unresolved: Vec<RowConflict>,
}

impl<'a> ConflictLog<'a> {
    pub fn new(graph: &Graph, options: MergeOptions<'a>) -> Self {
        let ids = graph
            .heads
            .iter()
            .map(|head| graph.nodes[*head].id.id_prefix);
        Self {
            options,
            salt: format!("{:?}", Vec::from_iter(ids)),
            unresolved: Vec::new(),
        }
    }

    /// Returns the index of the chosen alternative. Without a choice it returns 0, so that the merge
    /// goes on to find the other conflicts, and [`Self::check`] fails.
    pub fn choose(
        &mut self,
        kind: ConflictKind,
        (table, row, column): (&str, (usize, String), Option<&str>),
        alternatives: Vec<Alternative>,
    ) -> Result<usize> {
        let name = format!("{}{:?}", self.salt, (kind, table, &row, column));
        let conflict = RowConflict {
            id: format!("{:08x}", xxh3_64(name.as_bytes()) as u32),
            kind,
            table: table.to_owned(),
            row: row.1,
            column: column.filter(|name| !name.is_empty()).map(str::to_owned),
            alternatives,
        };
        let choice = (self.options.choose)(&conflict);
        if let Some(index) = choice.filter(|index| *index < conflict.alternatives.len()) {
            return Ok(index);
        }
        // Two checks can ask whether to keep one row.
        if self.unresolved.iter().all(|other| other.id != conflict.id)
            || kind != ConflictKind::EqualRows
        {
            self.unresolved.push(conflict);
        }
        if self.unresolved.len() == MAX_LISTED_CONFLICTS {
            self.check()?;
        }
        Ok(0)
    }

    /// Fails if a conflict had no choice.
    pub fn check(&mut self) -> Result<()> {
        match self.unresolved.is_empty() {
            true => Ok(()),
            false => Err(Refusal::Conflicts(std::mem::take(&mut self.unresolved)).into()),
        }
    }
}

impl Alternative {
    pub(super) fn new(author: &str, description: impl Into<String>) -> Self {
        Self {
            author: author.to_owned(),
            description: description.into(),
        }
    }
}
