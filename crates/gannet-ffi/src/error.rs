//! The exception of every call.

use std::error::Error;

use gannet::format_causes;

pub(crate) type Result<T> = std::result::Result<T, GannetError>;

/// A failed call. Nothing that was saved is lost by it.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum GannetError {
    /// The call did not finish, and the same call may succeed later.
    #[error("{0}")]
    Incomplete(String),
    /// The call fails until its cause is removed.
    #[error("{0}")]
    Failed(String),
}

impl GannetError {
    pub(crate) fn new(message: String, is_retryable: bool) -> Self {
        match is_retryable {
            true => Self::Incomplete(message),
            false => Self::Failed(message),
        }
    }

    /// Returns a function that wraps the error of parsing the argument `name`.
    pub(crate) fn from_argument<E: Error>(name: &str) -> impl FnOnce(E) -> Self {
        move |error| Self::Failed(format!("invalid {name}: {}", format_causes(&error)))
    }
}

impl<E: Into<gannet::Error>> From<E> for GannetError {
    fn from(error: E) -> Self {
        let error = error.into();
        Self::new(format_causes(&error), error.is_retryable())
    }
}
