//! A storage in memory, for tests.

use std::{collections::BTreeMap, fmt, ops::Range};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::{ByteStream, ObjectInfo, PackError, PackStorage, Version, storage::compute_version};

/// Objects in memory. It counts requests, and fails them on demand.
#[derive(Default)]
pub struct MemoryStorage(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    objects: BTreeMap<String, Bytes>,
    read_count: u64,
    write_count: u64,
    /// The requests that succeed before an outage. `None` is unlimited.
    remaining_request_count: Option<u64>,
    applies_failed_write: bool,
}

impl MemoryStorage {
    /// Starts or ends an outage, in which every request fails.
    pub fn set_available(&self, is_available: bool) {
        let mut contents = self.0.lock();
        contents.remaining_request_count = (!is_available).then_some(0);
        contents.applies_failed_write = false;
    }

    /// Starts an outage after `request_count` requests. With `applies_failed_write`, the first write that fails takes effect.
    pub fn fail_after(&self, request_count: u64, applies_failed_write: bool) {
        let mut contents = self.0.lock();
        contents.remaining_request_count = Some(request_count);
        contents.applies_failed_write = applies_failed_write;
    }

    /// Returns the number of gets and listings.
    pub fn get_read_count(&self) -> u64 {
        self.0.lock().read_count
    }

    /// Returns the number of puts and deletions.
    pub fn get_write_count(&self) -> u64 {
        self.0.lock().write_count
    }

    /// Returns all objects, without a request.
    pub fn get_objects(&self) -> BTreeMap<String, Bytes> {
        self.0.lock().objects.clone()
    }

    /// Replaces all objects, without a request.
    pub fn set_objects(&self, objects: BTreeMap<String, Bytes>) {
        self.0.lock().objects = objects;
    }

    fn start_read(&self) -> Result<MutexGuard<'_, Contents>, PackError> {
        let mut contents = self.0.lock();
        contents.read_count += 1;
        contents.admit_request()?;
        Ok(contents)
    }

    fn run_write<T>(
        &self,
        write: impl FnOnce(&mut BTreeMap<String, Bytes>) -> Result<T, PackError>,
    ) -> Result<T, PackError> {
        let mut contents = self.0.lock();
        contents.write_count += 1;
        let admission = contents.admit_request();
        if admission.is_err() && std::mem::take(&mut contents.applies_failed_write) {
            let _ = write(&mut contents.objects);
            return Err(describe_outage());
        }
        admission.and_then(|()| write(&mut contents.objects))
    }
}

impl Contents {
    fn admit_request(&mut self) -> Result<(), PackError> {
        if let Some(count) = &mut self.remaining_request_count {
            *count = count.checked_sub(1).ok_or_else(describe_outage)?;
        }
        Ok(())
    }

    fn get_object(&self, key: &str) -> Result<Bytes, PackError> {
        (self.objects.get(key).cloned()).ok_or_else(|| PackError::NotFound { key: key.into() })
    }
}

fn describe_outage() -> PackError {
    PackError::Unavailable("the storage has a simulated outage".into())
}

impl PackStorage for MemoryStorage {
    fn put(&self, key: &str, parts: Vec<Bytes>) -> Result<(), PackError> {
        self.run_write(|objects| {
            objects.insert(key.into(), parts.concat().into());
            Ok(())
        })
    }

    fn put_if(
        &self,
        key: &str,
        content: Bytes,
        expected: Option<&Version>,
    ) -> Result<Version, PackError> {
        self.run_write(|objects| {
            let actual = objects.get(key).map(|content| compute_version(content));
            if actual.as_ref() != expected {
                return Err(PackError::Conflict { key: key.into() });
            }
            let version = compute_version(&content);
            objects.insert(key.into(), content);
            Ok(version)
        })
    }

    fn get(&self, key: &str) -> Result<(Bytes, Version), PackError> {
        let content = self.start_read()?.get_object(key)?;
        let version = compute_version(&content);
        Ok((content, version))
    }

    fn open_range(&self, key: &str, range: Range<u64>) -> Result<ByteStream, PackError> {
        let content = self.start_read()?.get_object(key)?;
        if range.end > content.len() as u64 {
            return Err(PackError::describe_damage(key, "it is truncated"));
        }
        let part = content.slice(range.start as usize..range.end as usize);
        Ok(Box::new(std::iter::once(Ok(part))))
    }

    fn list(&self, directory: &str) -> Result<Vec<ObjectInfo>, PackError> {
        let prefix = format!("{directory}/");
        Ok((self.start_read()?.objects.iter())
            .filter(|(key, _)| key.starts_with(&prefix))
            .map(|(key, content)| ObjectInfo {
                key: key.clone(),
                length: content.len() as u64,
            })
            .collect())
    }

    fn delete(&self, keys: &[String]) -> Result<(), PackError> {
        self.run_write(|objects| {
            keys.iter().for_each(|key| drop(objects.remove(key)));
            Ok(())
        })
    }
}

impl fmt::Display for MemoryStorage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the storage in memory")
    }
}
