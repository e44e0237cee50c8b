//! The history log: a sequence of groups, each of them frames that one fsync made durable.

use std::{fs::File, io, ops::Range, path::Path};

use bytes::Bytes;
use gannet_core::{
    MAX_ENCODED_SEGMENT_BYTES, PeerKey, RepositoryId, Segment, SegmentEncoder,
    codec::{DecodeError, Reader, Writer},
};
use gannet_platform::{FileExt, is_media_error};

use super::HISTORY_FORMAT_VERSION;
use crate::{
    StoreError,
    error::IoContext,
    filesystem::{self, PAGE_BYTES},
    frame,
};

/// An upper bound on a frame's body.
pub const MAX_BODY_BYTES: usize = MAX_ENCODED_SEGMENT_BYTES + 128;

const FORMAT_TAG: u8 = 0;
const SEGMENT_TAG: u8 = 1;
const COMMIT_TAG: u8 = 2;
/// Appended frames are written to the file, and their writeback starts, once they reach this length.
const WRITE_BUFFER_BYTES: usize = 1 << 20;
/// The zeros that a preallocating writer appends. The fsync of a group that overwrites them writes no metadata.
const PREALLOCATION_BYTES: u64 = 256 << 10;
/// After a larger group, too few fsyncs would gain from the zeros.
const MAX_PREALLOCATING_GROUP_BYTES: u64 = PREALLOCATION_BYTES / 4;
/// The longest single read.
const MAX_READ_BYTES: u64 = 1 << 20;

/// A decoded frame.
pub struct Frame {
    /// The offset of the first frame of this frame's group.
    pub group_offset: u64,
    pub content: FrameContent,
}

pub enum FrameContent {
    /// The first frame of the log. Its encoding is the same in every version.
    Format {
        version: u32,
    },
    Segment(Box<SegmentRecord>),
    /// The last frame of a group.
    Commit,
}

/// A stored segment, with all that admission needs to index it again.
pub struct SegmentRecord {
    pub repository: RepositoryId,
    pub author: PeerKey,
    pub segment: Segment,
}

/// Appends groups to the log. The caller holds the log's lock. Dropping it truncates the unfinished group.
pub struct LogWriter<'a> {
    pub file: &'a File,
    pub path: &'a Path,
    /// The end of the last durable group.
    group_offset: u64,
    /// The offset at which `buffer` belongs.
    written_length: u64,
    buffer: Vec<u8>,
    has_unsynced_write: bool,
    /// If present, the writer preallocates, and the file has zeros from the last frame up to this offset.
    pub preallocated_length: Option<u64>,
}

impl Frame {
    /// Decodes the body of the frame at `offset`.
    pub fn decode(offset: u64, body: impl Into<Bytes>) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(body);
        let tag = reader.read_bounded("frame tag", COMMIT_TAG.into())? as u8;
        let group_offset = offset - reader.read_bounded("distance to the group", offset)?;
        let content = match tag {
            FORMAT_TAG => FrameContent::Format {
                version: reader.read_bounded("format version", u32::MAX.into())? as u32,
            },
            SEGMENT_TAG => FrameContent::Segment(Box::new(SegmentRecord {
                repository: RepositoryId(reader.read_array()?),
                author: PeerKey(reader.read_array()?),
                segment: Segment::decode(reader.into_remainder())?,
            })),
            _ => FrameContent::Commit,
        };
        Ok(Self {
            group_offset,
            content,
        })
    }
}

/// Raises the version in a log of version 1, so that its readers refuse the log even without its index.
pub fn upgrade_format_frame(file: &File, path: &Path) -> Result<(), StoreError> {
    let encode_frame = |version: u32| {
        let mut frame = Vec::new();
        frame::write_frame(&mut frame, 0, |body| {
            body.write_raw(&[FORMAT_TAG, 0]);
            body.write_varint(version.into());
        });
        frame
    };
    let old_frame = encode_frame(1);
    let mut actual = vec![0; old_frame.len()];
    // Recovery and verification report a log that cannot be read.
    if file.read_exact_at(&mut actual, 0).is_err() || actual != old_frame {
        return Ok(());
    }
    // The new frame has the same length and lies in one sector, so the write cannot tear.
    (file.write_all_at(&encode_frame(HISTORY_FORMAT_VERSION), 0))
        .and_then(|()| file.sync_data())
        .with_path("write", path)
}

impl<'a> LogWriter<'a> {
    /// Starts appending at `length`, up to which the file is durable.
    pub fn new(file: &'a File, path: &'a Path, length: u64) -> Self {
        Self {
            file,
            path,
            group_offset: length,
            written_length: length,
            buffer: Vec::new(),
            has_unsynced_write: false,
            preallocated_length: None,
        }
    }

    /// Returns the end of the last frame.
    pub fn get_length(&self) -> u64 {
        self.written_length + self.buffer.len() as u64
    }

    /// Returns the length of the unfinished group.
    pub fn get_group_bytes(&self) -> u64 {
        self.get_length() - self.group_offset
    }

    /// Appends a segment and returns the range of its frame.
    pub fn append_segment(
        &mut self,
        repository: &RepositoryId,
        author: &PeerKey,
        segment: &Segment,
    ) -> Result<Range<u64>, StoreError> {
        if self.get_length() == 0 {
            filesystem::sync_parent(self.path).with_path("sync the directory of", self.path)?;
            self.append_frame(FORMAT_TAG, |body| {
                body.write_varint(HISTORY_FORMAT_VERSION.into())
            });
        }
        let range = self.append_frame(SEGMENT_TAG, |body| {
            body.write_raw(&repository.0);
            body.write_raw(&author.0);
            SegmentEncoder::default().encode(segment, body);
        });
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            let start = self.written_length;
            self.write_buffer()?;
            gannet_platform::start_writeback(
                self.file,
                start..self.written_length - self.written_length % PAGE_BYTES,
            );
        }
        Ok(range)
    }

    /// Ends the group, if it has a frame, and makes it durable.
    pub fn commit_group(&mut self) -> Result<(), StoreError> {
        match self.get_group_bytes() {
            0 => Ok(()),
            _ => self.write_commit(),
        }
    }

    /// Appends an empty group, after which no replay takes anything before it for a torn write.
    pub fn protect_contents(&mut self) -> Result<(), StoreError> {
        self.file.sync_data().with_path("sync", self.path)?;
        match self.get_length() {
            0 => Ok(()),
            _ => self.write_commit(),
        }
    }

    /// Reads a segment, which may be one of the unfinished group.
    pub fn read_record(
        &self,
        repository: &RepositoryId,
        range: &Range<u64>,
    ) -> Result<SegmentRecord, StoreError> {
        let bytes = match range.start.checked_sub(self.written_length) {
            Some(start) => {
                let bytes = self
                    .buffer
                    .get(start as usize..range.end.saturating_sub(self.written_length) as usize);
                Bytes::copy_from_slice(bytes.unwrap_or_default())
            }
            None => read_range(self.file, self.path, range)?,
        };
        decode_record(self.path, repository, range.start, bytes)
    }

    fn write_commit(&mut self) -> Result<(), StoreError> {
        self.append_frame(COMMIT_TAG, |_| {});
        self.write_buffer()?;
        self.preallocate_space()?;
        gannet_platform::sync_data(self.file).with_path("sync", self.path)?;
        self.group_offset = self.written_length;
        self.has_unsynced_write = false;
        Ok(())
    }

    fn preallocate_space(&mut self) -> Result<(), StoreError> {
        let end = self.written_length;
        if self.preallocated_length.is_none_or(|length| length >= end)
            || self.get_group_bytes() > MAX_PREALLOCATING_GROUP_BYTES
        {
            return Ok(());
        }
        // One write would be cached as one large folio, all of which each later group would count as dirty.
        let mut offsets = (end..end + PREALLOCATION_BYTES).step_by(PAGE_BYTES as usize);
        if offsets
            .any(|offset| (self.file.write_all_at(&[0; PAGE_BYTES as usize], offset)).is_err())
        {
            // The group may fit on a disk that has no space for the zeros.
            return self.file.set_len(end).with_path("truncate", self.path);
        }
        self.preallocated_length = Some(end + PREALLOCATION_BYTES);
        Ok(())
    }

    fn append_frame(&mut self, tag: u8, write_content: impl FnOnce(&mut Vec<u8>)) -> Range<u64> {
        let (offset, distance) = (self.get_length(), self.get_group_bytes());
        frame::write_frame(&mut self.buffer, offset, |body| {
            body.write_u8(tag);
            body.write_varint(distance);
            write_content(body);
        });
        offset..self.get_length()
    }

    fn write_buffer(&mut self) -> Result<(), StoreError> {
        self.has_unsynced_write = true;
        self.file
            .write_all_at(&self.buffer, self.written_length)
            .with_path("write", self.path)?;
        self.written_length = self.get_length();
        self.buffer.clear();
        Ok(())
    }
}

impl Drop for LogWriter<'_> {
    fn drop(&mut self) {
        // If this fails too, the next writer's replay truncates the group or writes it again.
        if self.has_unsynced_write
            && let Err(error) = self.file.set_len(self.group_offset)
        {
            tracing::warn!(%error, path = %self.path.display(), "cannot truncate a failed commit");
        }
    }
}

/// Reads the segments at `ranges`. Adjacent frames share a read, and all reads reach the device at once.
pub fn read_records(
    file: &File,
    path: &Path,
    repository: &RepositoryId,
    ranges: &[Range<u64>],
) -> Result<Vec<SegmentRecord>, StoreError> {
    let runs = group_ranges(ranges);
    if runs.len() > 1 {
        prefetch_records(file, ranges);
    }
    decode_runs(path, repository, ranges, runs, |run| {
        read_range(file, path, run)
    })
}

/// As [`read_records`], but returns `None` instead of waiting for the device or failing.
pub fn read_cached_records(
    file: &File,
    path: &Path,
    repository: &RepositoryId,
    ranges: &[Range<u64>],
) -> Option<Vec<SegmentRecord>> {
    let read_run = |run: &Range<u64>| {
        let mut bytes = allocate_buffer(path, run)?;
        gannet_platform::read_cached(file, &mut bytes, run.start).with_path("read", path)?;
        Ok(bytes.into())
    };
    decode_runs(path, repository, ranges, group_ranges(ranges), read_run).ok()
}

/// Starts reading the segments at `ranges` into the page cache.
pub fn prefetch_records(file: &File, ranges: &[Range<u64>]) {
    for (run, _) in group_ranges(ranges) {
        gannet_platform::start_prefetch(file, run);
    }
}

/// Joins adjacent ranges into runs, each with the number of ranges in it.
fn group_ranges(ranges: &[Range<u64>]) -> Vec<(Range<u64>, usize)> {
    let mut runs: Vec<(Range<u64>, usize)> = Vec::new();
    for range in ranges {
        match runs.last_mut() {
            Some((run, count))
                if (run.end..run.end + 256).contains(&range.start)
                    && range.end - run.start <= MAX_READ_BYTES =>
            {
                run.end = range.end;
                *count += 1;
            }
            _ => runs.push((range.clone(), 1)),
        }
    }
    runs
}

fn decode_runs(
    path: &Path,
    repository: &RepositoryId,
    ranges: &[Range<u64>],
    runs: Vec<(Range<u64>, usize)>,
    read_run: impl Fn(&Range<u64>) -> Result<Bytes, StoreError>,
) -> Result<Vec<SegmentRecord>, StoreError> {
    let mut records = Vec::with_capacity(ranges.len());
    for (run, count) in runs {
        let bytes = read_run(&run)?;
        for range in &ranges[records.len()..][..count] {
            let part = (range.start - run.start) as usize..(range.end - run.start) as usize;
            // A cached segment must not keep the buffer of its neighbors.
            let frame = match count {
                1 => bytes.slice(part),
                _ => Bytes::copy_from_slice(&bytes[part]),
            };
            records.push(decode_record(path, repository, range.start, frame)?);
        }
    }
    Ok(records)
}

fn allocate_buffer(path: &Path, range: &Range<u64>) -> Result<Vec<u8>, StoreError> {
    let length = range
        .end
        .checked_sub(range.start)
        .filter(|length| *length <= MAX_READ_BYTES);
    let length = length.ok_or_else(|| report_damage(path, range.start))?;
    Ok(vec![0; length as usize])
}

fn read_range(file: &File, path: &Path, range: &Range<u64>) -> Result<Bytes, StoreError> {
    let mut bytes = allocate_buffer(path, range)?;
    let mut read = || file.read_exact_at(&mut bytes, range.start);
    // Only an unreadable sector fails the second read too.
    match read().or_else(|error| {
        if is_media_error(&error) {
            read()
        } else {
            Err(error)
        }
    }) {
        Err(error) if is_media_error(&error) || error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(report_damage(path, range.start))
        }
        result => result.with_path("read", path).map(|()| bytes.into()),
    }
}

fn decode_record(
    path: &Path,
    repository: &RepositoryId,
    offset: u64,
    bytes: Bytes,
) -> Result<SegmentRecord, StoreError> {
    let body = frame::check_frame(&bytes, offset).map(|body| bytes.slice_ref(body));
    match body
        .and_then(|body| Frame::decode(offset, body).ok())
        .map(|frame| frame.content)
    {
        Some(FrameContent::Segment(record)) if record.repository == *repository => Ok(*record),
        _ => Err(report_damage(path, offset)),
    }
}

fn report_damage(path: &Path, offset: u64) -> StoreError {
    StoreError::from_damage(format!(
        "{} has no intact segment at offset {offset}",
        path.display()
    ))
}
