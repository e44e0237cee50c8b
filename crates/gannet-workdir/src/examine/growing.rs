//! Commits a prefix of a file that a process keeps appending to, such as an instrument's log.

use std::{
    io::{self, Read, Seek, SeekFrom},
    time::{Duration, Instant},
};

use gannet_content::MAX_UNCHUNKED_BYTES;
use gannet_model::FileSet;
use gannet_platform::vfs::{self as fs, File};

use super::{Alternatives, ExaminationResult, Examiner, Failure, Source, compute_prefix_digest};
use crate::{
    WorkdirError, database::Header, filesystem::FileStat, scanner::Candidate, state::GrowingFile,
    text::is_text_file,
};

/// The extensions of formats with a trailer or a length in the header, of which a prefix cannot be opened.
const WHOLE_FILE_EXTENSIONS: [&str; 66] = [
    "7z", "aif", "aiff", "avi", "bmp", "bz2", "doc", "docm", "docx", "flac", "geojson", "gif",
    "gml", "gpkg", "gpx", "gz", "h5", "hdf", "hdf5", "heic", "html", "ipynb", "jp2", "jpeg", "jpg",
    "json", "kml", "kmz", "las", "laz", "m4a", "mat", "mov", "mp4", "nc", "nc4", "npy", "npz",
    "odg", "odp", "ods", "odt", "parquet", "pdf", "png", "ppt", "pptm", "pptx", "qgz", "rar",
    "rds", "svg", "tar", "tgz", "tif", "tiff", "wav", "webp", "xls", "xlsb", "xlsm", "xlsx", "xml",
    "xz", "zip", "zst",
];
/// How far from the end of a text the last line break is looked for.
const MAX_LINE_BYTES: u64 = 1 << 20;
/// How long a file that does not extend its last version must have only grown.
const MIN_OBSERVATION_NS: u64 = 5_000_000_000;
/// A file that grows faster is taken for a copy in progress, until [`MAX_COPY_NS`] has passed.
const MAX_LOG_BYTES_PER_SECOND: u64 = 1 << 20;
const MAX_COPY_NS: u64 = 600_000_000_000;
/// How long a commit waits for a writer that may be about to close the file.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Examiner<'_> {
    /// Reads `file`, which is being written, up to its current size or its last complete line.
    /// Fails with [`Failure::Unstable`] unless the writer only appends.
    pub(super) fn read_prefix(
        &self,
        file: &File,
        candidate: &Candidate,
        alternatives: &Alternatives,
    ) -> Result<ExaminationResult, Failure> {
        let extension = candidate.path.rsplit_once('.').unwrap_or_default().1;
        let mut is_set_part = false;
        for path in FileSet::find(&candidate.path)
            .iter()
            .flat_map(FileSet::list_main_paths)
        {
            is_set_part |= fs::try_exists(self.workdir.root_path.join(&*path))?;
        }
        // A database whose size is no multiple of its page size is being copied.
        if is_set_part
            || Header::read(file)?.is_some()
            || WHOLE_FILE_EXTENSIONS.contains(&extension.to_lowercase().as_str())
        {
            return Err(Failure::Unstable);
        }
        let stat = match candidate.record.is_some() && find_line_breaks(file)?.is_some() {
            true => file.read_stat()?,
            false => read_stat_when_closed(file)?,
        };
        // Decided after `stat`, because a binary file counts as text while it is empty.
        let line_end = match find_line_breaks(file)? {
            Some(line_breaks) => find_last_line_end(file, stat.size, line_breaks)?,
            None => None,
        };
        let size = line_end.unwrap_or(stat.size);
        let source = Source {
            file,
            stat: FileStat {
                size,
                ..stat.to_untrusted()
            },
            required_stat: None,
            must_be_append: false,
        };
        // A large log is read once: its import checks that it starts with the recorded version.
        if (candidate.record.as_ref()).is_some_and(|record| {
            record.stat.inode == stat.inode
                && (MAX_UNCHUNKED_BYTES as u64..size).contains(&record.stat.size)
        }) {
            match self.read_source(
                Source {
                    must_be_append: true,
                    ..source
                },
                candidate,
                alternatives,
            ) {
                Err(Failure::Unstable) => {}
                result => return result.map(|(result, _)| result),
            }
        }
        let is_appended = match candidate
            .record
            .as_ref()
            .filter(|record| record.stat.size > 0)
        {
            Some(record) if record.is_prefix_of(file)? => size > record.stat.size,
            None if line_end.is_some() => true,
            // A log that started again looks like a save in progress at first.
            _ => self.has_only_grown(file, &stat)?,
        };
        if !is_appended {
            return Err(Failure::Unstable);
        }
        let (result, digest) = self.read_source(source, candidate, alternatives)?;
        match compute_prefix_digest(file, size)? == digest {
            true => Ok(result),
            false => Err(Failure::Unstable),
        }
    }

    /// Returns whether `file` has grown like a log since an earlier commit observed it. If it has
    /// changed otherwise, or was never observed, this starts an observation.
    fn has_only_grown(&self, file: &File, stat: &FileStat) -> Result<bool, Failure> {
        let state = &self.workdir.state;
        if let Some(earlier) = state
            .find_growing_file(stat.inode)
            .map_err(WorkdirError::from)?
            && (1..=stat.size).contains(&earlier.size)
        {
            let elapsed_ns = self.clock_ns.abs_diff(earlier.clock_ns);
            let max_growth_bytes = match elapsed_ns {
                ..MIN_OBSERVATION_NS => 0,
                MAX_COPY_NS.. => u64::MAX,
                _ => elapsed_ns / 1_000_000_000 * MAX_LOG_BYTES_PER_SECOND,
            };
            if !(1..=max_growth_bytes).contains(&(stat.size - earlier.size)) {
                return Ok(false);
            }
            if compute_prefix_digest(file, earlier.size)? == earlier.digest {
                return Ok(true);
            }
        }
        let observation = GrowingFile {
            inode: stat.inode,
            clock_ns: self.clock_ns,
            size: stat.size,
            digest: compute_prefix_digest(file, stat.size)?,
        };
        state
            .write_growing_file(&observation)
            .map_err(WorkdirError::from)?;
        Ok(false)
    }
}

/// Returns the metadata of `file` at a moment without a writer, which is a record boundary if the
/// writer opens it for each record. After [`CLOSE_TIMEOUT`] it returns the current metadata.
fn read_stat_when_closed(file: &File) -> io::Result<FileStat> {
    let start = Instant::now();
    loop {
        let stat = file.read_stat()?;
        if !file.has_writer() && file.read_stat()? == stat || start.elapsed() >= CLOSE_TIMEOUT {
            return Ok(stat);
        }
        std::thread::sleep(CLOSE_POLL_INTERVAL);
    }
}

/// Returns the encodings of a line feed and of a carriage return in `file`, if it is text.
fn find_line_breaks(mut file: &File) -> io::Result<Option<[&'static [u8]; 2]>> {
    let mut byte_order_mark = Vec::new();
    file.rewind()?;
    file.take(2).read_to_end(&mut byte_order_mark)?;
    Ok(match byte_order_mark[..] {
        [0xff, 0xfe] => Some([b"\n\0", b"\r\0"]),
        [0xfe, 0xff] => Some([b"\0\n", b"\0\r"]),
        _ => is_text_file(file)?.then_some([b"\n", b"\r"]),
    })
}

/// Returns the offset after the last line break in the first `size` bytes of `file`.
fn find_last_line_end(
    mut file: &File,
    size: u64,
    [line_feed, carriage_return]: [&[u8]; 2],
) -> io::Result<Option<u64>> {
    let unit_bytes = line_feed.len();
    let start = (size.saturating_sub(MAX_LINE_BYTES)).next_multiple_of(unit_bytes as u64);
    file.seek(SeekFrom::Start(start))?;
    let mut tail = Vec::new();
    file.take(size - start).read_to_end(&mut tail)?;
    let find_last = |expected| (tail.chunks_exact(unit_bytes)).rposition(|unit| unit == expected);
    let index = find_last(line_feed).or_else(|| find_last(carriage_return));
    Ok(index.map(|index| start + ((index + 1) * unit_bytes) as u64))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn prefix_of_utf16_text_ends_at_its_last_complete_line() {
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            let encode = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(encode_unit));
            let complete_lines = encode("\u{feff}first\r\nsecond\r\n");
            // It has the bytes of a line feed at an odd offset, and ends within a code unit.
            let last_line = [encode("\u{a05}\u{100}\u{a05}"), vec![b'\n']].concat();
            let mut file = File::new(tempfile::tempfile().unwrap());
            file.write_all(&[&complete_lines[..], &last_line].concat())
                .unwrap();
            let line_breaks = find_line_breaks(&file).unwrap().unwrap();
            let end = find_last_line_end(&file, file.metadata().unwrap().len(), line_breaks);
            assert_eq!(end.unwrap(), Some(complete_lines.len() as u64));
        }
    }
}
