//! Writes a large file past the page cache. `journal/working-directory.md` has the measurements.

use std::{
    fs::File,
    io::{self, Write},
    sync::mpsc::{Receiver, Sender, channel},
    thread,
};

use super::filesystem::set_direct_io;
use crate::content::ContentError;

/// The smallest file that bypasses the page cache. A smaller one is likely to be read soon.
pub(super) const MIN_DIRECT_FILE_BYTES: u64 = 32 << 20;
const BUFFER_BYTES: usize = 8 << 20;
/// One buffer is filled while another is written, and the third absorbs variation.
const BUFFER_COUNT: usize = 3;
/// The alignment of memory, offsets and lengths that direct I/O needs on common disks.
const ALIGNMENT_BYTES: usize = 4096;

/// Collects bytes into aligned buffers and hands each full one to the thread that writes.
pub(super) struct DirectOutput {
    current: Buffer,
    full_buffers: Sender<Buffer>,
    empty_buffers: Receiver<Buffer>,
}

/// `bytes[start..]` is the content. It is aligned, since `bytes` never outgrows its capacity.
struct Buffer {
    bytes: Vec<u8>,
    start: usize,
}

/// Writes to the empty `file` whatever `produce` writes to its argument.
pub(super) fn write_directly(
    file: &File,
    produce: impl FnOnce(&mut DirectOutput) -> Result<(), ContentError>,
) -> Result<(), ContentError> {
    let (full_sender, full_receiver) = channel::<Buffer>();
    let (empty_sender, empty_receiver) = channel();
    for _ in 1..BUFFER_COUNT {
        empty_sender
            .send(Buffer::new())
            .expect("the receiver is in scope");
    }
    thread::scope(|scope| {
        let writer = scope.spawn(move || {
            let mut is_direct = set_direct_io(file, true).is_ok();
            for mut buffer in full_receiver {
                write_buffer(file, &buffer.bytes[buffer.start..], &mut is_direct)?;
                buffer.bytes.truncate(buffer.start);
                // The producer may have finished.
                let _ = empty_sender.send(buffer);
            }
            Ok(())
        });
        let mut output = DirectOutput {
            current: Buffer::new(),
            full_buffers: full_sender,
            empty_buffers: empty_receiver,
        };
        let produced = produce(&mut output);
        // If the writer has failed, its error is the one to report.
        let _ = output.full_buffers.send(output.current);
        drop(output.full_buffers);
        let written = writer
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        written.map_err(ContentError::Output).and(produced)
    })
}

impl Write for DirectOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.current.count_free_bytes() == 0 {
            let empty = self.empty_buffers.recv().map_err(io::Error::other)?;
            let full = std::mem::replace(&mut self.current, empty);
            self.full_buffers
                .send(full)
                .map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        let length = bytes.len().min(self.current.count_free_bytes());
        self.current.bytes.extend_from_slice(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Buffer {
    fn new() -> Self {
        let mut bytes = Vec::<u8>::with_capacity(BUFFER_BYTES + ALIGNMENT_BYTES);
        let start = bytes.as_ptr().addr().wrapping_neg() % ALIGNMENT_BYTES;
        bytes.resize(start, 0);
        Self { bytes, start }
    }

    fn count_free_bytes(&self) -> usize {
        self.start + BUFFER_BYTES - self.bytes.len()
    }
}

/// Writes all of `bytes`. It falls back on the page cache when the file system refuses a direct
/// write, which is how a file's unaligned tail is written.
fn write_buffer(mut file: &File, mut bytes: &[u8], is_direct: &mut bool) -> io::Result<()> {
    while *is_direct && !bytes.is_empty() {
        match file.write(bytes) {
            Ok(0) => break,
            Ok(length) => bytes = &bytes[length..],
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                set_direct_io(file, false)?;
                *is_direct = false;
            }
            Err(error) => return Err(error),
        }
    }
    file.write_all(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengths_around_the_buffer_size_and_the_alignment_are_written_exactly() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        for length in [1, ALIGNMENT_BYTES, BUFFER_BYTES, 4 * BUFFER_BYTES]
            .into_iter()
            .flat_map(|length| length - 1..=length + 1)
        {
            let expected: Vec<_> = (0..length).map(|index| (index % 251) as u8).collect();
            let produce = |output: &mut DirectOutput| {
                expected
                    .chunks(300_001)
                    .try_for_each(|chunk| output.write_all(chunk))
                    .map_err(ContentError::Output)
            };
            write_directly(&File::create(&path).unwrap(), produce).unwrap();
            assert!(std::fs::read(&path).unwrap() == expected, "length {length}");
        }
    }

    #[test]
    fn failed_write_is_reported_with_its_own_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_only = File::open(file.path()).unwrap();
        let result = write_directly(&read_only, |output| {
            io::copy(&mut io::repeat(0), output)
                .map(drop)
                .map_err(ContentError::Output)
        });
        assert!(
            matches!(result, Err(ContentError::Output(error)) if error.raw_os_error().is_some())
        );
    }
}
