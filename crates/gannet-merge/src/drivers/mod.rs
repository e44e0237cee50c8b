//! The implementations of [`crate::driver::MergeDriver`].

mod alignment;
mod csv;
mod sequence;
mod sqlite;
mod syntax;
mod text;

pub(crate) use self::{
    csv::{CsvDriver, for_each_key as for_each_csv_key},
    sqlite::{SqliteDriver, is_named_after_keys},
    text::TextDriver,
};
