//! The interface to a directory or a bucket of objects.

use std::{fmt, ops::Range};

use bytes::{Bytes, BytesMut};

use crate::PackError;

/// The bytes of a range, in order of arrival. It ends after its first error.
pub type ByteStream = Box<dyn Iterator<Item = Result<Bytes, PackError>> + Send>;

/// Identifies the content of an object in a conditional put.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(pub String);

/// An object in a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObjectInfo {
    pub key: String,
    pub length: u64,
}

/// Objects by key. A key is a relative path with `/` as the separator.
///
/// A write is atomic, and durable once it returns. After an error it may still take effect.
/// `Display` names the storage without its credentials.
pub trait PackStorage: fmt::Display + Send + Sync {
    /// Creates or replaces an object with the concatenation of `parts`.
    fn put(&self, key: &str, parts: Vec<Bytes>) -> Result<(), PackError>;

    /// Writes an object if it has the version `expected`, or is absent for `None`.
    /// Otherwise it fails with [`PackError::Conflict`].
    fn put_if(
        &self,
        key: &str,
        content: Bytes,
        expected: Option<&Version>,
    ) -> Result<Version, PackError>;

    /// Reads a whole object.
    fn get(&self, key: &str) -> Result<(Bytes, Version), PackError>;

    /// Starts one request for `range`, which is not empty. A shorter object is an error.
    fn open_range(&self, key: &str, range: Range<u64>) -> Result<ByteStream, PackError>;

    /// Lists all objects below `directory`, in any order.
    fn list(&self, directory: &str) -> Result<Vec<ObjectInfo>, PackError>;

    /// Deletes those of `keys` that exist.
    fn delete(&self, keys: &[String]) -> Result<(), PackError>;

    /// Reads exactly `range`, with one request.
    fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let expected = (range.end - range.start) as usize;
        let mut content = BytesMut::new();
        for part in self.open_range(key, range)? {
            let part = part?;
            if content.is_empty() && part.len() == expected {
                return Ok(part);
            }
            content.reserve(expected.saturating_sub(content.len()));
            content.extend_from_slice(&part);
        }
        match content.len() {
            actual if actual == expected => Ok(content.freeze()),
            actual => Err(PackError::describe_damage(
                key,
                format!("a range of {expected} bytes returned {actual}"),
            )),
        }
    }
}

pub(crate) fn compute_version(content: &[u8]) -> Version {
    Version(blake3::hash(content).to_string())
}
