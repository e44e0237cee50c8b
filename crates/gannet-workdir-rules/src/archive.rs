//! Reads the members of ZIP and gzip files with bounded work, so that a commit can search them.

use std::io::{self, Cursor, Read, Seek, SeekFrom};

use flate2::read::{DeflateDecoder, MultiGzDecoder};
use quick_xml::{Reader, events::Event};
use rawzip::{CompressionMethod, ErrorKind, RECOMMENDED_BUFFER_SIZE, ZipArchive};

use crate::origin::{GZIP_MAGIC, ZIP_MAGIC};

/// The most archives around a visited member. A document in a ZIP file in a gzip file has 3.
const MAX_ARCHIVE_DEPTH: usize = 4;
/// What a smaller member counts as, since each one costs a seek and a new decoder.
const MIN_MEMBER_BYTES: u64 = 256;

/// Calls `visit` with the content of each member of `source`, if that is a ZIP or gzip file, and of the archives
/// in it. An XML member is visited again without its markup.
///
/// It decompresses at most `max_bytes`, and the smallest members first. A damaged member is visited as far as it
/// can be decompressed.
///
/// # Errors
/// Only the errors of the operating system, when `source` is read.
pub fn visit_archive_members(
    source: impl Read + Seek,
    max_bytes: u64,
    visit: &mut dyn FnMut(&[u8]),
) -> io::Result<()> {
    let mut reader = ArchiveReader {
        remaining_bytes: max_bytes,
        visit,
    };
    reader.read_archive(source, 1)
}

struct ArchiveReader<'a> {
    remaining_bytes: u64,
    visit: &'a mut dyn FnMut(&[u8]),
}

impl ArchiveReader<'_> {
    fn read_archive(&mut self, mut source: impl Read + Seek, depth: usize) -> io::Result<()> {
        let mut magic = Vec::new();
        source.rewind()?;
        (source.by_ref().take(ZIP_MAGIC.len() as u64)).read_to_end(&mut magic)?;
        if magic.starts_with(GZIP_MAGIC) {
            source.rewind()?;
            self.read_member(MultiGzDecoder::new(source), depth)
        } else if magic == ZIP_MAGIC {
            let length = source.seek(SeekFrom::End(0))?;
            source.rewind()?;
            (self.read_zip(BoundedSource { source, length }, depth)).or_else(ignore_zip_damage)
        } else {
            Ok(())
        }
    }

    fn read_zip(&mut self, source: impl Read + Seek, depth: usize) -> Result<(), rawzip::Error> {
        let (mut buffer, mut members) = (vec![0; RECOMMENDED_BUFFER_SIZE], Vec::new());
        let archive = ZipArchive::from_seekable(source, &mut buffer)?;
        let mut entries = archive.entries(&mut buffer);
        while let Some(entry) =
            (entries.next_entry()).or_else(|error| ignore_zip_damage(error).map(|()| None))?
        {
            members.push((entry.wayfinder(), entry.compression_method()));
        }
        members.retain(|(member, _)| member.compressed_size_hint() > 0);
        members.sort_by_key(|(member, _)| member.uncompressed_size_hint());
        for (member, method) in members {
            if self.remaining_bytes == 0 {
                break;
            }
            match (archive.get_entry(member), method) {
                (Ok(entry), CompressionMethod::STORE) => self.read_member(entry.reader(), depth)?,
                (Ok(entry), CompressionMethod::DEFLATE) => {
                    // Empty deflate blocks produce no output, and many entries can name the same ones.
                    let mut input = entry.reader().take(self.remaining_bytes);
                    self.read_member(DeflateDecoder::new(&mut input), depth)?;
                    self.remaining_bytes = self.remaining_bytes.min(input.limit());
                }
                (Ok(_), _) => {}
                (Err(error), _) => ignore_zip_damage(error)?,
            }
        }
        Ok(())
    }

    fn read_member(&mut self, member: impl Read, depth: usize) -> io::Result<()> {
        let mut content = Vec::new();
        (member.take(self.remaining_bytes).read_to_end(&mut content))
            .map_or_else(ignore_damage, |_| Ok(()))?;
        let byte_count = MIN_MEMBER_BYTES.max(content.len() as u64);
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        (self.visit)(&content);
        if content.starts_with(b"<") || content.starts_with("\u{feff}<".as_bytes()) {
            (self.visit)(&remove_markup(&content));
        }
        match depth < MAX_ARCHIVE_DEPTH {
            true => self.read_archive(Cursor::new(&content[..]), depth + 1),
            false => Ok(()),
        }
    }
}

/// A source that refuses a seek beyond its `length` itself, since the operating system fails on a very large offset.
struct BoundedSource<R> {
    source: R,
    length: u64,
}

impl<R: Read> Read for BoundedSource<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.source.read(buffer)
    }
}

impl<R: Seek> Seek for BoundedSource<R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        match position {
            SeekFrom::Start(offset) if offset > self.length => {
                Err(io::ErrorKind::UnexpectedEof.into())
            }
            _ => self.source.seek(position),
        }
    }
}

/// Returns `error` only if the operating system caused it.
fn ignore_damage(error: io::Error) -> io::Result<()> {
    error.raw_os_error().map_or(Ok(()), |_| Err(error))
}

fn ignore_zip_damage(error: rawzip::Error) -> io::Result<()> {
    match error.into_kind() {
        ErrorKind::IO(error) => ignore_damage(error),
        _ => Ok(()),
    }
}

/// Returns the text of `xml` up to its first syntax error. Office programs split a word into several elements.
fn remove_markup(xml: &[u8]) -> Vec<u8> {
    let valid = xml.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let (mut reader, mut text) = (Reader::from_str(valid), Vec::new());
    reader.config_mut().expand_empty_elements = true;
    loop {
        match reader.read_event() {
            Ok(Event::Text(part)) => text.extend_from_slice(part.as_bytes()),
            Ok(Event::GeneralRef(_)) => text.push(b' '),
            Ok(Event::End(element)) => {
                let is_separator = matches!(
                    element.local_name().as_ref(),
                    "p" | "h" | "si" | "c" | "br" | "line-break" | "tab" | "s"
                );
                text.extend(is_separator.then_some(b'\n'));
            }
            Ok(Event::Eof) | Err(_) => return text,
            Ok(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::{Compression, write::GzEncoder};
    use rawzip::ZipArchiveWriter;

    use super::*;

    fn compress_gzip(content: &[u8]) -> Vec<u8> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(content).unwrap();
        encoder.finish().unwrap()
    }

    fn store_zip(members: &[&[u8]]) -> Vec<u8> {
        let mut archive = ZipArchiveWriter::new(Vec::new());
        for (index, content) in members.iter().enumerate() {
            let (mut entry, config) = archive.new_file(index.to_string()).start().unwrap();
            let mut writer = config.wrap(&mut entry);
            writer.write_all(content).unwrap();
            let (_, descriptor) = writer.finish().unwrap();
            entry.finish(descriptor).unwrap();
        }
        archive.finish().unwrap()
    }

    fn list_members(archive: &[u8], max_bytes: u64) -> Vec<Vec<u8>> {
        let mut members = Vec::new();
        let mut visit = |content: &[u8]| members.push(content.to_vec());
        visit_archive_members(Cursor::new(archive), max_bytes, &mut visit).unwrap();
        members
    }

    #[test]
    fn smallest_members_are_read_first_up_to_max_bytes() {
        let archive = store_zip(&[&[1; 5000], &[2; 4000], &[3; 300]]);
        assert_eq!(list_members(&archive, 1000), [vec![3; 300], vec![2; 700]]);
    }

    #[test]
    fn nested_archives_share_max_bytes_and_have_bounded_depth() {
        let inner = compress_gzip(&[0; 1 << 20]);
        let members = list_members(&store_zip(&[&inner[..]; 20]), 100_000);
        assert_eq!(members.concat().len(), 100_000);
        let nested = (0..10).fold(b"text".to_vec(), |content, _| compress_gzip(&content));
        assert_eq!(list_members(&nested, 100_000).len(), MAX_ARCHIVE_DEPTH);
    }

    #[test]
    fn damaged_archives_are_no_error() {
        let text = b"a line of text\n".repeat(20);
        let gzip = compress_gzip(&text);
        assert_eq!(list_members(&gzip[..gzip.len() - 4], 1000), [&text[..]]);
        for archive in [store_zip(&[&gzip, b"<a>b</a>"]), gzip] {
            for index in 0..archive.len() {
                let mut damaged = archive.clone();
                damaged[index] ^= 0xff;
                list_members(&damaged, 10_000);
                list_members(&archive[..index], 10_000);
            }
        }
    }

    #[test]
    fn read_error_of_source_is_returned() {
        struct FailingSource(Cursor<Vec<u8>>);
        impl Read for FailingSource {
            fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
                match buffer.len() > 32 {
                    true => Err(io::Error::from_raw_os_error(5)),
                    false => self.0.read(buffer),
                }
            }
        }
        impl Seek for FailingSource {
            fn seek(&mut self, position: io::SeekFrom) -> io::Result<u64> {
                self.0.seek(position)
            }
        }
        for archive in [store_zip(&[b"text"]), compress_gzip(b"text")] {
            let source = FailingSource(Cursor::new(archive));
            let error = visit_archive_members(source, 1000, &mut |_| {}).unwrap_err();
            assert_eq!(error.raw_os_error(), Some(5));
        }
    }
}
