//! Merges concurrent versions of a file by row and cell, or refuses with the cause.
//!
//! A driver presents a file as tables of rows under integer keys: SQLite's row ids, or the indexes of
//! CSV records and text lines. Each version has a [`Lineage`]: how its keys relate to its parents' keys,
//! and which cells it wrote. The engine traces each written row through the lineages, and takes each cell
//! from a head that descends from its last writer. It merges all heads at once, so the result does not
//! depend on the order in which they arrived. `journal/merge-views.md` states the rules.

mod conversion;
mod difference;
mod driver;
mod drivers;
mod engine;
mod error;
mod format;
mod history;
mod key_changes;
mod keys;
mod lineage;
mod paged_file;
mod renumbering;

pub use self::{
    difference::{CellChange, Difference, RowChange, RowChangeKind},
    driver::MAX_TEXT_BYTES,
    engine::{MAX_CHANGED_ROWS, MAX_HEADS, MergeOptions},
    error::{Alternative, ConflictKind, MergeError, Refusal, RowConflict},
    format::{Format, SQLITE_MAGIC, Syntax},
    history::{History, Provenance, Version, VersionId, VersionStore},
    key_changes::{KeyChanges, PATHS_TABLE, list_named_keys},
    lineage::Lineage,
    paged_file::{PagedFile, PagedReader},
};

type Result<T, E = MergeError> = std::result::Result<T, E>;
