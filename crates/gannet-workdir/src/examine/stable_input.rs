//! Reads a version for its import, and checks on the way what would otherwise need further passes over the file.

use std::io::{self, Read, Seek, SeekFrom};

use gannet_content::Digest;

use super::Source;
use crate::{ProgressCounter, record::Record};

/// Yields exactly the bytes of a [`Source`], and fails as soon as they are known to have changed.
pub(super) struct StableInput<'a> {
    source: Source<'a>,
    progress: &'a ProgressCounter<'a>,
    offset: u64,
    append: Option<AppendCheck>,
}

/// Hashes the start of a file, which may be its recorded version, and then the rest.
struct AppendCheck {
    prefix_bytes: u64,
    prefix_digest: Digest,
    hasher: blake3::Hasher,
}

impl<'a> StableInput<'a> {
    /// With `record`, which must be smaller, it checks whether `source` starts with that version.
    pub fn new(
        source: Source<'a>,
        record: Option<&Record>,
        progress: &'a ProgressCounter<'a>,
    ) -> Self {
        let append = record.map(|record| AppendCheck {
            prefix_bytes: record.stat.size,
            prefix_digest: *record.content.get_digest(),
            hasher: blake3::Hasher::new(),
        });
        Self {
            source,
            progress,
            offset: 0,
            append,
        }
    }

    /// Once all is read, returns the size of the recorded version if the source starts with it.
    /// It fails with `WouldBlock` if the bytes that follow have changed since they were read.
    pub fn confirm_append(self) -> io::Result<Option<u64>> {
        let (Some(append), mut file) = (self.append, self.source.file) else {
            return Ok(None);
        };
        if self.source.required_stat.is_none() {
            file.seek(SeekFrom::Start(append.prefix_bytes))?;
            let tail = file.take(self.source.stat.size - append.prefix_bytes);
            if blake3::Hasher::new().update_reader(tail)?.finalize() != append.hasher.finalize() {
                return Err(io::ErrorKind::WouldBlock.into());
            }
        }
        Ok(Some(append.prefix_bytes))
    }

    fn hash_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(append) = &mut self.append else {
            return Ok(());
        };
        let missing_bytes = append.prefix_bytes.saturating_sub(self.offset);
        let (prefix, rest) = bytes.split_at(missing_bytes.min(bytes.len() as u64) as usize);
        append.hasher.update(prefix);
        if missing_bytes > 0 && missing_bytes == prefix.len() as u64 {
            if *append.hasher.finalize().as_bytes() != append.prefix_digest {
                self.append = None;
                return match self.source.must_be_append {
                    true => Err(io::ErrorKind::WouldBlock.into()),
                    false => Ok(()),
                };
            }
            append.hasher.reset();
        }
        append.hasher.update(rest);
        Ok(())
    }
}

impl Read for StableInput<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Source {
            file,
            stat,
            required_stat,
            ..
        } = self.source;
        let length = file.take(stat.size - self.offset).read(buffer)?;
        let is_short = length == 0 && self.offset < stat.size && !buffer.is_empty();
        if is_short || required_stat.is_some() && Some(file.read_stat()?) != required_stat {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.hash_bytes(&buffer[..length])?;
        self.offset += length as u64;
        self.progress.add_bytes(length as u64);
        Ok(length)
    }
}
