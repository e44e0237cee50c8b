//! Small per-repository values in the device's home, one JSON file each.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    LocalError, LocalRepository, Result,
    home::{acquire_lock, read_json_file, replace_private_file},
};

impl LocalRepository {
    /// Returns the value in this repository's file with `extension`, or the default if there is none.
    pub fn read_json<T: DeserializeOwned + Default>(&self, extension: &str) -> Result<T> {
        let path = self
            .get_device()
            .get_layout()
            .get_repository_path(&self.get_id(), extension);
        read_json_file(&path).map_err(LocalError::classify_json_error)
    }

    /// Applies `change` to that value, and stores it durably if `change` succeeds.
    pub fn update_json<T: DeserializeOwned + Serialize + Default, R>(
        &self,
        extension: &str,
        change: impl FnOnce(&mut T) -> Result<R>,
    ) -> Result<R> {
        self.try_update_json(extension, change)
    }

    /// Like [`Self::update_json`], for a `change` with an error type of its own.
    pub fn try_update_json<T: DeserializeOwned + Serialize + Default, R, E: From<LocalError>>(
        &self,
        extension: &str,
        change: impl FnOnce(&mut T) -> Result<R, E>,
    ) -> Result<R, E> {
        let get_path = |extension| {
            self.get_device()
                .get_layout()
                .get_repository_path(&self.get_id(), extension)
        };
        let _lock = acquire_lock(&get_path("selection-lock"))?;
        let mut value = self.read_json(extension)?;
        let result = change(&mut value)?;
        let bytes =
            serde_json::to_vec(&value).expect("strings, numbers and flags always serialize");
        replace_private_file(&get_path(extension), &bytes)?;
        Ok(result)
    }
}
