//! Tests that a bucket has the features that the catalog relies on.

use bytes::Bytes;
use gannet_core::generate_random;
use gannet_pack::{PackError, PackStorage};

use crate::S3Storage;

const PROBE_DIRECTORY: &str = "probe";

/// What [`S3Storage::probe`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BucketProperties {
    /// Whether a deleted object stays in the bucket as a noncurrent version.
    pub keeps_versions: bool,
}

impl S3Storage {
    /// Makes each kind of request for a temporary object, and fails if one is refused or its condition is ignored.
    pub fn probe(&self) -> Result<BucketProperties, PackError> {
        let key = format!("{PROBE_DIRECTORY}/{:032x}", generate_random::<u128>());
        let contents = ["first", "second", "third"].map(Bytes::from);
        let result = self.probe_requests(&key, contents);
        if let Err(PackError::Unsupported { .. }) = result {
            let _ = self.delete(&[key]);
        }
        result
    }

    fn probe_requests(
        &self,
        key: &str,
        [first, second, third]: [Bytes; 3],
    ) -> Result<BucketProperties, PackError> {
        let describe = |reason: &str| PackError::Unsupported {
            storage: self.to_string(),
            reason: reason.into(),
        };
        let (first_version, version_id) = match self.put_versioned(key, first, None) {
            Err(PackError::NotFound { .. }) => return Err(describe("the bucket does not exist")),
            result => result?,
        };
        self.put_if(key, second.clone(), Some(&first_version))?;
        for (header, expected) in [("If-None-Match", None), ("If-Match", Some(&first_version))] {
            match self.put_if(key, third.clone(), expected) {
                Err(PackError::Conflict { .. }) => {}
                Err(error) => return Err(error),
                Ok(_) => {
                    return Err(describe(&format!(
                        "it ignores {header} in a put. Without conditional puts, a relay that was replaced could overwrite its successor's catalog"
                    )));
                }
            }
        }
        if self.get_range(key, 1..3)? != second[1..3] {
            let (key, reason) = (key.into(), "a range returned other bytes".into());
            return Err(PackError::Corrupt { key, reason });
        }
        // An interrupted probe has left its object.
        let keys = self
            .list(PROBE_DIRECTORY)?
            .into_iter()
            .map(|object| object.key);
        self.delete(&Vec::from_iter(keys))?;
        Ok(BucketProperties {
            // A bucket whose versioning is suspended answers "null".
            keeps_versions: version_id.is_some_and(|id| !id.is_empty() && id != "null"),
        })
    }
}
