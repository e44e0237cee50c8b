//! A storage in a local directory.

use std::{
    collections::BTreeSet,
    fmt,
    fs::{self, File},
    io::{self, BufWriter, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use gannet_platform::{
    FileExt,
    filesystem::{self, LockedFile},
};

use crate::{ByteStream, ObjectInfo, PackError, PackStorage, Version, storage::compute_version};

const LOCK_FILE_NAME: &str = "lock";
const TEMPORARY_EXTENSION: &str = "tmp";
const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// One file per object. Writes survive power loss. Two unconditional puts of one key must not overlap.
pub struct LocalStorage {
    root: PathBuf,
}

impl LocalStorage {
    /// Opens the storage in `directory`, and creates that if it is absent.
    pub fn open(directory: &Path) -> Result<Self, PackError> {
        filesystem::create_directory(directory)
            .and_then(|()| filesystem::sync_ancestors(directory))
            .map_err(describe_failure("create", directory))?;
        Ok(Self {
            root: directory.to_owned(),
        })
    }

    fn write_object(&self, key: &str, parts: &[Bytes]) -> io::Result<()> {
        let path = self.root.join(key);
        // The root is not created again, since it may be an unmounted volume.
        let directories = (path.ancestors().skip(1)).take_while(|path| *path != self.root);
        for directory in Vec::from_iter(directories).into_iter().rev() {
            match fs::create_dir(directory) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                // Whoever created it may not have synced its name.
                _ => filesystem::sync_parent(directory)?,
            }
        }
        let temporary_path = path.with_added_extension(TEMPORARY_EXTENSION);
        let result = File::create(&temporary_path).and_then(|file| {
            let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
            parts.iter().try_for_each(|part| writer.write_all(part))?;
            gannet_platform::sync_file(&writer.into_inner()?)?;
            fs::rename(&temporary_path, &path)
        });
        if result.is_err() {
            let _ = fs::remove_file(&temporary_path);
        }
        result.and_then(|()| filesystem::sync_parent(&path))
    }

    fn collect_objects(&self, directory: &str, objects: &mut Vec<ObjectInfo>) -> io::Result<()> {
        let entries = skip_absent(fs::read_dir(self.root.join(directory)))?;
        for entry in entries.into_iter().flatten() {
            let entry = entry?;
            let key = format!("{directory}/{}", entry.file_name().to_string_lossy());
            match skip_absent(entry.metadata())? {
                Some(metadata) if metadata.is_dir() => self.collect_objects(&key, objects)?,
                Some(metadata)
                    if entry.path().extension() != Some(TEMPORARY_EXTENSION.as_ref()) =>
                {
                    let length = metadata.len();
                    objects.push(ObjectInfo { key, length });
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn describe_read_failure(&self, key: &str, error: io::Error) -> PackError {
        match error.kind() {
            io::ErrorKind::NotFound => PackError::NotFound { key: key.into() },
            io::ErrorKind::UnexpectedEof => PackError::describe_damage(key, "it is truncated"),
            _ => describe_failure("read", &self.root.join(key))(error),
        }
    }
}

impl PackStorage for LocalStorage {
    fn put(&self, key: &str, parts: Vec<Bytes>) -> Result<(), PackError> {
        (self.write_object(key, &parts)).map_err(describe_failure("write", &self.root.join(key)))
    }

    fn put_if(
        &self,
        key: &str,
        content: Bytes,
        expected: Option<&Version>,
    ) -> Result<Version, PackError> {
        let lock_path = self.root.join(LOCK_FILE_NAME);
        let _lock =
            LockedFile::acquire(&lock_path).map_err(describe_failure("lock", &lock_path))?;
        let actual = match self.get(key) {
            Err(PackError::NotFound { .. }) => None,
            result => Some(result?.1),
        };
        if actual.as_ref() != expected {
            return Err(PackError::Conflict { key: key.into() });
        }
        let version = compute_version(&content);
        self.put(key, vec![content]).map(|()| version)
    }

    fn get(&self, key: &str) -> Result<(Bytes, Version), PackError> {
        let content = fs::read(self.root.join(key))
            .map_err(|error| self.describe_read_failure(key, error))?;
        let version = compute_version(&content);
        Ok((content.into(), version))
    }

    fn open_range(&self, key: &str, range: Range<u64>) -> Result<ByteStream, PackError> {
        let mut content = vec![0; (range.end - range.start) as usize];
        File::open(self.root.join(key))
            .and_then(|file| file.read_exact_at(&mut content, range.start))
            .map_err(|error| self.describe_read_failure(key, error))?;
        Ok(Box::new(std::iter::once(Ok(content.into()))))
    }

    fn list(&self, directory: &str) -> Result<Vec<ObjectInfo>, PackError> {
        let mut objects = Vec::new();
        self.collect_objects(directory, &mut objects)
            .map_err(describe_failure("list", &self.root.join(directory)))?;
        Ok(objects)
    }

    fn delete(&self, keys: &[String]) -> Result<(), PackError> {
        let mut directories = BTreeSet::new();
        for path in keys.iter().map(|key| self.root.join(key)) {
            for path in [&path.with_added_extension(TEMPORARY_EXTENSION), &path] {
                skip_absent(fs::remove_file(path)).map_err(describe_failure("delete", path))?;
            }
            // An earlier call may have removed the name without syncing its directory.
            directories.extend(path.parent().map(Path::to_owned));
        }
        directories.iter().try_for_each(|directory| {
            skip_absent(gannet_platform::sync_directory(directory))
                .map(drop)
                .map_err(describe_failure("sync", directory))
        })
    }
}

impl fmt::Display for LocalStorage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(formatter)
    }
}

fn skip_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn describe_failure(
    action: &'static str,
    path: &Path,
) -> impl FnOnce(io::Error) -> PackError {
    move |error| PackError::Unavailable(format!("cannot {action} {}: {error}", path.display()))
}
