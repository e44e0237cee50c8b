//! The sealed packs of a volume. The relay's lock excludes other writers, so they need no catalog:
//! a pack counts while its file has its final name, `sealed/REPOSITORY/NUMBER-TRAILER_LENGTH`.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufWriter, Write},
    ops::Range,
    path::{Path, PathBuf},
    time::SystemTime,
};

use bytes::Bytes;
use gannet_core::{RepositoryId, generate_random};
use gannet_pack::{AuthenticationKey, PackBuilder, PackError, PackInfo, PackKind, Trailer};
use gannet_platform::{FileExt, filesystem, is_media_error, sync_directory};

use crate::location::{PackLocation, PackUpload};

const ROOT_NAME: &str = "sealed";
const UPLOAD_DIRECTORY_NAME: &str = "uncommitted";
/// A trailer's code is only a checksum here, so that a volume stays readable without the identity file.
const CHECKSUM_KEY: AuthenticationKey = AuthenticationKey([0; 32]);
const WRITE_BUFFER_BYTES: usize = 64 << 10;

pub struct PackDirectory {
    root: PathBuf,
}

/// Streams a pack to its file in the upload directory.
struct FileUpload<'a> {
    directory: &'a PackDirectory,
    number: u64,
    path: PathBuf,
    /// Created by the first write.
    writer: Option<BufWriter<File>>,
    /// Whether the file exists and is not durable yet. Dropping the upload then deletes it.
    is_incomplete: bool,
}

impl PackDirectory {
    pub fn new(volume_path: &Path) -> Self {
        Self {
            root: volume_path.join(ROOT_NAME),
        }
    }

    /// Returns the repositories that have had a pack here.
    pub fn list_repositories(&self) -> Result<Vec<RepositoryId>, PackError> {
        let names = list_names(&self.root)?;
        Ok(Vec::from_iter(names.iter().flat_map(|name| name.parse())))
    }

    pub fn list_packs(&self, repository: &RepositoryId) -> Result<Vec<PackInfo>, PackError> {
        let (directory, mut packs) = (self.root.join(repository.to_string()), Vec::new());
        for name in list_names(&directory)? {
            let Some((number, trailer_length)) = parse_name(&name) else {
                continue;
            };
            let path = directory.join(name);
            let metadata = skip_absent(fs::metadata(&path));
            let metadata = metadata.map_err(describe_failure("measure", &path))?;
            packs.extend(metadata.map(|metadata| PackInfo {
                number,
                repository: *repository,
                kind: PackKind::Content,
                length: metadata.len(),
                trailer_length,
            }));
        }
        Ok(packs)
    }

    /// Deletes what an earlier process uploaded and did not commit. No upload may be running.
    pub fn delete_uploads(&self) -> Result<(), PackError> {
        let directory = self.root.join(UPLOAD_DIRECTORY_NAME);
        let names = list_names(&directory)?;
        delete_files(names.iter().map(|name| directory.join(name)))
    }

    /// Durably replaces `ranges` of `pack` by holes.
    pub fn erase_ranges(&self, pack: &PackInfo, ranges: &[Range<u64>]) -> Result<(), PackError> {
        let path = self.get_path(pack);
        let erase = |file: File| {
            for range in ranges {
                gannet_platform::punch_hole(&file, range.clone())?;
            }
            file.sync_all()
        };
        (File::options().write(true).open(&path).and_then(erase))
            .map_err(describe_failure("deallocate space in", &path))
    }

    fn get_path(&self, pack: &PackInfo) -> PathBuf {
        (self.root.join(pack.repository.to_string())).join(format_name(pack))
    }

    /// The name lacks the trailer's length, which is unknown when the file is created.
    fn get_upload_path(&self, number: u64) -> PathBuf {
        (self.root.join(UPLOAD_DIRECTORY_NAME)).join(format!("{number:016x}"))
    }

    /// Durably creates the directory of `path`, but not the volume's, which may be unmounted.
    fn create_parent(&self, path: &Path) -> io::Result<()> {
        for directory in [&*self.root, path.parent().unwrap_or(path)] {
            match fs::create_dir(directory) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                // Whoever created it may not have synced its name.
                _ => filesystem::sync_parent(directory)?,
            }
        }
        Ok(())
    }
}

impl FileUpload<'_> {
    fn write_parts(
        &mut self,
        parts: impl IntoIterator<Item = Bytes>,
    ) -> io::Result<&mut BufWriter<File>> {
        let writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                self.directory.create_parent(&self.path)?;
                let file = File::create_new(&self.path)?;
                self.is_incomplete = true;
                BufWriter::with_capacity(WRITE_BUFFER_BYTES, file)
            }
        };
        let writer = self.writer.insert(writer);
        (parts.into_iter()).try_for_each(|part| writer.write_all(&part))?;
        Ok(writer)
    }
}

impl PackUpload for FileUpload<'_> {
    fn write_entries(&mut self, builder: &mut PackBuilder) -> Result<(), PackError> {
        (self.write_parts(builder.drain_parts()).map(drop))
            .map_err(|error| describe_failure("write", &self.path)(error))
    }

    fn finish_upload(mut self: Box<Self>, builder: &PackBuilder) -> Result<PackInfo, PackError> {
        let (pack, parts) = builder.seal(self.number, &CHECKSUM_KEY);
        let result = self.write_parts(parts).and_then(|writer| {
            writer.flush()?;
            gannet_platform::sync_file(writer.get_ref())
        });
        result.map_err(describe_failure("write", &self.path))?;
        self.is_incomplete = false;
        Ok(pack)
    }
}

impl Drop for FileUpload<'_> {
    fn drop(&mut self) {
        // Closes the file without flushing the buffer.
        drop(self.writer.take().map(BufWriter::into_parts));
        if self.is_incomplete {
            // If this fails, the next round deletes the file.
            drop(fs::remove_file(&self.path));
        }
    }
}

impl PackLocation for PackDirectory {
    fn start_upload(&self) -> Box<dyn PackUpload + '_> {
        // The numbers ascend, and an older copy of the volume has none of the later ones.
        let seconds = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_secs();
        let number = (seconds << 30 | generate_random::<u64>() >> 34) & i64::MAX as u64;
        Box::new(FileUpload {
            directory: self,
            number,
            path: self.get_upload_path(number),
            writer: None,
            is_incomplete: false,
        })
    }

    fn commit(&self, packs: &[PackInfo]) -> Result<(), PackError> {
        let mut directories = BTreeSet::new();
        for pack in packs {
            let path = self.get_path(pack);
            let mut rename = || {
                if directories.insert(self.root.join(pack.repository.to_string())) {
                    self.create_parent(&path)?;
                }
                match fs::rename(self.get_upload_path(pack.number), &path) {
                    Err(_) if path.exists() => Ok(()),
                    result => result,
                }
            };
            rename().map_err(describe_failure("create", &path))?;
        }
        (directories.iter())
            .try_for_each(|path| sync_directory(path).map_err(describe_failure("sync", path)))
    }

    fn delete(&self, packs: &[PackInfo]) -> Result<(), PackError> {
        let list_paths = |pack: &PackInfo| [self.get_upload_path(pack.number), self.get_path(pack)];
        delete_files(packs.iter().flat_map(list_paths))
    }

    fn read_trailer(&self, pack: &PackInfo) -> Result<Trailer, PackError> {
        let bytes = self.read_range(pack, pack.get_trailer_range())?;
        Trailer::open(pack, bytes, &CHECKSUM_KEY)
    }

    fn read_range(&self, pack: &PackInfo, range: Range<u64>) -> Result<Bytes, PackError> {
        let path = self.get_path(pack);
        let mut content = vec![0; (range.end - range.start) as usize];
        match File::open(&path).and_then(|file| file.read_exact_at(&mut content, range.start)) {
            Ok(()) => Ok(content.into()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(PackError::Lost {
                number: pack.number,
            }),
            Err(error)
                if is_media_error(&error) || error.kind() == io::ErrorKind::UnexpectedEof =>
            {
                Err(PackError::Corrupt {
                    key: path.display().to_string(),
                    reason: error.to_string(),
                })
            }
            Err(error) => Err(describe_failure("read", &path)(error)),
        }
    }

    /// The block store checks the volume's marker.
    fn verify_location(&self) -> Result<(), PackError> {
        Ok(())
    }

    fn confirm_read_error(&self, _pack: &PackInfo) -> Result<(), PackError> {
        Ok(())
    }
}

fn format_name(pack: &PackInfo) -> String {
    format!("{:016x}-{}", pack.number, pack.trailer_length)
}

fn parse_name(name: &str) -> Option<(u64, u64)> {
    let (number, trailer_length) = name.split_once('-')?;
    let number = i64::from_str_radix(number, 16).ok()?;
    Some((number as u64, trailer_length.parse::<u32>().ok()?.into()))
}

fn list_names(directory: &Path) -> Result<Vec<String>, PackError> {
    let get_name =
        |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    skip_absent(fs::read_dir(directory))
        .and_then(|entries| entries.into_iter().flatten().map(get_name).collect())
        .map_err(describe_failure("list", directory))
}

fn delete_files(paths: impl Iterator<Item = PathBuf>) -> Result<(), PackError> {
    let mut directories = BTreeSet::new();
    for path in paths {
        skip_absent(fs::remove_file(&path)).map_err(describe_failure("delete", &path))?;
        // An earlier call may have removed the name without syncing its directory.
        directories.extend(path.parent().map(Path::to_owned));
    }
    for path in &directories {
        skip_absent(sync_directory(path)).map_err(describe_failure("sync", path))?;
    }
    Ok(())
}

fn skip_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn describe_failure(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> PackError {
    move |error| PackError::Unavailable(format!("cannot {action} {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropping_an_unfinished_upload_deletes_its_file() {
        let volume = tempfile::tempdir().unwrap();
        let directory = PackDirectory::new(volume.path());
        let list_uploads = || list_names(&directory.root.join(UPLOAD_DIRECTORY_NAME)).unwrap();
        let mut builder = PackBuilder::new(RepositoryId([1; 32]), PackKind::Content);
        builder.add_entry([2; 32], Bytes::from_static(b"content"));
        let mut upload = directory.start_upload();
        upload.write_entries(&mut builder).unwrap();
        assert_eq!(list_uploads().len(), 1);
        drop(upload);
        assert_eq!(list_uploads(), Vec::<String>::new());
    }
}
