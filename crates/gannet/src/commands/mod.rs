//! One module per group of commands.

pub mod demo;
pub mod reference;
