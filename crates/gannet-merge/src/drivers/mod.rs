//! The implementations of [`crate::driver::MergeDriver`].

mod csv;
mod sequence;
mod sqlite;
mod syntax;
mod text;

pub(crate) use self::{
    csv::CsvDriver,
    sqlite::{SqliteDriver, is_named_after_keys},
    text::TextDriver,
};
