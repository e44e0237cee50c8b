//! Reads the members of ZIP, gzip, bzip2, xz and Zstandard files with bounded work, so that a commit can search them.

use std::{
    io::{self, BufReader, Cursor, Read, Seek, SeekFrom},
    sync::{Mutex, MutexGuard, PoisonError},
};

use bzip2::read::MultiBzDecoder;
use flate2::read::MultiGzDecoder;
use gannet_model::secret_text::{SECRET_STARTS, is_utf16};
use lzma_rust2::{LzmaReader, XzReader};
use quick_xml::{Reader, events::Event};
use rawzip::{CompressionMethod, ErrorKind, RECOMMENDED_BUFFER_SIZE, ZipArchive};

use crate::origin::{GZIP_MAGIC, ZIP_MAGIC, create_inflater};

/// The most archives around a visited member. A document in a ZIP file in a gzip file has 3.
const MAX_ARCHIVE_DEPTH: usize = 4;
/// What a smaller member counts as, since each one costs a seek and a new decoder.
const MIN_MEMBER_BYTES: u64 = 256;
/// The same for a method other than deflate, whose decoder is costly to start.
const MIN_DECODER_BYTES: u64 = 16 << 10;
/// The start of a member that is held in memory, as a nested ZIP file requires.
const MAX_BUFFERED_BYTES: u64 = 16 << 20;
/// The largest LZMA dictionary. That of `xz -9` has 64 MiB.
const MAX_DICTIONARY_BYTES: u32 = 256 << 20;
/// What is decompressed of a stream without [`DICTIONARY_LOCK`]. The used part of a dictionary grows with the output.
const MAX_UNLOCKED_BYTES: u64 = 4 << 20;
/// The new content in each window.
const WINDOW_BYTES: u64 = 1 << 20;
/// The longest text that is certain to be whole in some window.
pub const WINDOW_OVERLAP_BYTES: usize = 64 << 10;
const INPUT_BUFFER_BYTES: usize = 64 << 10;
const XZ_MAGIC: &[u8] = b"\xfd7zXZ\0";
const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";

/// Held from when an LZMA or Zstandard stream reaches [`MAX_UNLOCKED_BYTES`] until its archive is read,
/// so that the memory for dictionaries does not grow with the number of threads.
static DICTIONARY_LOCK: Mutex<()> = Mutex::new(());

/// Calls `visit` with overlapping windows that cover `source`. Each starts with its byte order mark of UTF-16, if it has one.
///
/// # Errors
/// Those of `source`, after what precedes the error is visited.
pub fn visit_windows(mut source: impl Read, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
    let mut window = Vec::new();
    loop {
        let result = source.by_ref().take(WINDOW_BYTES).read_to_end(&mut window);
        visit(&window);
        if (result? as u64) < WINDOW_BYTES {
            return Ok(());
        }
        let mark_length = if is_utf16(&window) { 2 } else { 0 };
        window.drain(mark_length..window.len() - WINDOW_OVERLAP_BYTES);
    }
}

/// Calls `visit` with the content of each member of `source`, if that is a ZIP or compressed file, and of the archives
/// in it. An XML member is visited again without its markup, if its text may have a secret. One above [`MAX_BUFFERED_BYTES`] is visited in windows.
///
/// It decompresses at most `max_bytes`, and the smallest members first. A damaged member is visited as far as it
/// can be decompressed. `visit` may run under a global lock, so it must not read an archive or wait for another thread.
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
        dictionary_guard: None,
    };
    reader.read_archive(source, 1)
}

struct ArchiveReader<'a> {
    remaining_bytes: u64,
    visit: &'a mut dyn FnMut(&[u8]),
    dictionary_guard: Option<MutexGuard<'static, ()>>,
}

impl ArchiveReader<'_> {
    fn read_archive(&mut self, mut source: impl Read + Seek, depth: usize) -> io::Result<()> {
        let mut magic = Vec::new();
        source.rewind()?;
        (source.by_ref().take(XZ_MAGIC.len() as u64)).read_to_end(&mut magic)?;
        if let Some(method) = detect_compression(&magic) {
            source.rewind()?;
            self.read_compressed(method, &mut source, depth)
        } else if magic.starts_with(ZIP_MAGIC) {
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
            match archive.get_entry(member) {
                Ok(entry) => {
                    // Empty blocks produce no output, and many entries can name the same ones.
                    let mut input = entry.reader().take(self.remaining_bytes);
                    let method = Method::Zip(method, member.uncompressed_size_hint());
                    self.read_compressed(method, &mut input, depth)?;
                    self.remaining_bytes = self.remaining_bytes.min(input.limit());
                }
                Err(error) => ignore_zip_damage(error)?,
            }
        }
        Ok(())
    }

    fn read_compressed(
        &mut self,
        method: Method,
        input: &mut dyn Read,
        depth: usize,
    ) -> io::Result<()> {
        let min_bytes = match method {
            Method::Gzip
            | Method::Zip(CompressionMethod::STORE | CompressionMethod::DEFLATE, _) => {
                MIN_MEMBER_BYTES
            }
            Method::Zip(..) => MIN_DECODER_BYTES,
        };
        let mut member = match create_decoder(method, input) {
            Ok(decoder) => decoder.take(self.remaining_bytes),
            Err(error) => return ignore_damage(error),
        };
        let expected_bytes = match method {
            Method::Zip(_, size) if size < MAX_BUFFERED_BYTES => size + 1,
            _ => 0,
        };
        let mut content = Vec::with_capacity(expected_bytes as usize);
        let mut result = (member.by_ref().take(MAX_UNLOCKED_BYTES)).read_to_end(&mut content);
        if result.is_ok() && content.len() as u64 == MAX_UNLOCKED_BYTES {
            self.lock_dictionary(method);
            let rest_bytes = MAX_BUFFERED_BYTES - MAX_UNLOCKED_BYTES;
            result = (member.by_ref().take(rest_bytes)).read_to_end(&mut content);
        }
        let is_whole = result.is_err() || (content.len() as u64) < MAX_BUFFERED_BYTES;
        result.map_or_else(ignore_damage, |_| Ok(()))?;
        self.consume_bytes(min_bytes.max(content.len() as u64));
        let is_xml = content.starts_with(b"<") || content.starts_with("\u{feff}<".as_bytes());
        let visit = &mut *self.visit;
        let mut visit_text = |text: &[u8]| {
            // A later window starts within a tag or a text, which the window before has too.
            let xml = &text[memchr::memchr(b'<', text)
                .filter(|_| is_xml)
                .unwrap_or(text.len())..];
            if may_have_secret_text(xml) {
                visit(&remove_markup(xml));
            }
            visit(text);
        };
        if is_whole {
            visit_text(&content);
            return match depth < MAX_ARCHIVE_DEPTH {
                true => self.read_archive(Cursor::new(&content[..]), depth + 1),
                false => Ok(()),
            };
        }
        let (initial_limit, mut whole) = (member.limit(), content.as_slice().chain(&mut member));
        match detect_compression(&content).filter(|_| depth < MAX_ARCHIVE_DEPTH) {
            Some(method) => self.read_compressed(method, &mut whole, depth + 1)?,
            None => visit_windows(whole, &mut visit_text).or_else(ignore_damage)?,
        }
        self.consume_bytes(initial_limit - member.limit());
        Ok(())
    }

    /// Takes [`DICTIONARY_LOCK`] if `method` can have a large dictionary.
    fn lock_dictionary(&mut self, method: Method) {
        if let Method::Zip(
            CompressionMethod::XZ | CompressionMethod::LZMA | CompressionMethod::ZSTD,
            _,
        ) = method
        {
            (self.dictionary_guard).get_or_insert_with(|| {
                DICTIONARY_LOCK
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner)
            });
        }
    }

    fn consume_bytes(&mut self, byte_count: u64) {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
    }
}

/// How a stream is compressed.
#[derive(Clone, Copy)]
enum Method {
    Gzip,
    /// With the size of the content, which only LZMA needs. A bzip2, xz or Zstandard file has the format of such a member.
    Zip(CompressionMethod, u64),
}

/// Returns the method of the compressed file that starts with `head`.
fn detect_compression(head: &[u8]) -> Option<Method> {
    let method = match head {
        _ if head.starts_with(GZIP_MAGIC) => return Some(Method::Gzip),
        _ if head.starts_with(XZ_MAGIC) => CompressionMethod::XZ,
        _ if head.starts_with(ZSTD_MAGIC) => CompressionMethod::ZSTD,
        // A skippable frame, as `pzstd` writes before each data frame.
        [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => CompressionMethod::ZSTD,
        [b'B', b'Z', b'h', b'1'..=b'9', ..] => CompressionMethod::BZIP2,
        _ => return None,
    };
    Some(Method::Zip(method, u64::MAX))
}

fn create_decoder<'a>(method: Method, input: &'a mut dyn Read) -> io::Result<Box<dyn Read + 'a>> {
    let Method::Zip(method, size) = method else {
        return Ok(Box::new(MultiGzDecoder::new(input)));
    };
    Ok(match method {
        CompressionMethod::STORE => Box::new(input),
        CompressionMethod::DEFLATE => Box::new(create_inflater(BufReader::with_capacity(
            INPUT_BUFFER_BYTES,
            input,
        ))),
        CompressionMethod::BZIP2 => Box::new(MultiBzDecoder::new(input)),
        CompressionMethod::ZSTD => Box::new(zstd::Decoder::new(input)?),
        CompressionMethod::XZ => {
            // The decoder needs some memory beside its dictionary.
            let limit_kib = (MAX_DICTIONARY_BYTES >> 10) + 1024;
            Box::new(XzReader::new_mem_limit(
                BufReader::new(input),
                true,
                limit_kib,
            ))
        }
        CompressionMethod::LZMA => {
            // A version and a length, of 2 bytes each, precede the properties.
            let mut header = [0; 9];
            input.read_exact(&mut header)?;
            let [_, _, _, _, properties, dictionary @ ..] = header;
            let dictionary_bytes = u32::from_le_bytes(dictionary).min(MAX_DICTIONARY_BYTES);
            let input = BufReader::new(input);
            Box::new(LzmaReader::new_with_props(
                input,
                size,
                properties,
                dictionary_bytes,
                None,
            )?)
        }
        _ => return Err(io::ErrorKind::Unsupported.into()),
    })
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

/// Returns false only if [`remove_markup`] of `xml` has none of [`SECRET_STARTS`]. It is many times faster than that.
fn may_have_secret_text(xml: &[u8]) -> bool {
    // Tags that overlap could otherwise take quadratic time.
    let mut remaining_count = xml.len();
    let mut may_start_with = |text: &[u8], start: &[u8]| {
        let mut bytes = text.iter().copied().map_while(|byte| {
            remaining_count = remaining_count.checked_sub(1)?;
            Some(byte)
        });
        for expected in start {
            let mut byte = bytes.next();
            while byte == Some(b'<') {
                let mut quote = None;
                let is_end = |byte: &u8| {
                    match (quote, byte) {
                        (None, b'"' | b'\'') => quote = Some(*byte),
                        (Some(open), _) if open == *byte => quote = None,
                        _ => {}
                    }
                    quote.is_none() && *byte == b'>'
                };
                // Only the end of a start tag or an end tag is that easy to find.
                match bytes.next() {
                    Some(first) if first.is_ascii_alphabetic() || first == b'/' => {
                        _ = bytes.find(is_end)
                    }
                    _ => return true,
                }
                byte = bytes.next();
            }
            if byte.is_some_and(|byte| byte != *expected) {
                return false;
            }
        }
        true
    };
    let [lowercase, uppercase] = SECRET_STARTS;
    memchr::memchr(0, xml).is_some()
        || memchr::memchr2_iter(lowercase[0], uppercase[0], xml).any(|index| {
            may_start_with(
                &xml[index..],
                if xml[index] == lowercase[0] {
                    lowercase
                } else {
                    uppercase
                },
            )
        })
}

/// Returns the text of `xml` up to its first syntax error. Office programs split a word into several elements.
fn remove_markup(xml: &[u8]) -> Vec<u8> {
    let valid = xml.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let (mut reader, mut text) = (Reader::from_str(valid), Vec::new());
    let config = reader.config_mut();
    // A window has the ends of elements that start before it.
    (
        config.expand_empty_elements,
        config.check_end_names,
        config.allow_unmatched_ends,
    ) = (true, false, true);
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

    #[test]
    fn markup_is_removed_wherever_the_text_has_the_start_of_a_secret() {
        let markup = [
            "",
            "<b/>",
            "</t></r><r><t a='>' b=\"'>\">",
            "<!-- > -->",
            "<?a > ?>",
            "<![CDATA[x>]]>",
            "<é/>",
        ];
        for (start, part) in SECRET_STARTS
            .iter()
            .flat_map(|start| markup.map(|part| (start, part)))
        {
            for index in 0..start.len() {
                let xml = [
                    b"<r><t>egg</t><t>",
                    &start[..index],
                    part.as_bytes(),
                    &start[index..],
                    b"</t></r>",
                ]
                .concat();
                assert!(remove_markup(&xml).ends_with(start));
                assert!(may_have_secret_text(&xml), "{part} at {index}");
            }
        }
        assert!(!may_have_secret_text(
            b"<row range='G1'><t>3 kg</t><t>gander</t></row>"
        ));
    }

    fn compress_gzip(content: &[u8]) -> Vec<u8> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(content).unwrap();
        encoder.finish().unwrap()
    }

    /// Returns `content` as a bzip2, an xz and a Zstandard file.
    fn compress_without_deflate(content: &[u8]) -> [Vec<u8>; 3] {
        let mut bzip2 = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
        bzip2.write_all(content).unwrap();
        let options = lzma_rust2::XzOptions::with_preset(0);
        let mut xz = lzma_rust2::XzWriter::new(Vec::new(), options).unwrap();
        xz.write_all(content).unwrap();
        let zstd = zstd::encode_all(content, 1).unwrap();
        [bzip2.finish().unwrap(), xz.finish().unwrap(), zstd]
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
    fn each_compression_format_is_read_up_to_max_bytes() {
        for archive in compress_without_deflate(&[7; 100_000]) {
            assert_eq!(list_members(&archive, 1 << 20), [[7; 100_000]]);
            assert_eq!(list_members(&archive, 1000), [[7; 1000]]);
        }
    }

    #[test]
    fn only_stream_of_max_unlocked_bytes_takes_dictionary_lock() {
        let limit = MAX_UNLOCKED_BYTES;
        for size in [limit - 1, limit, limit + 1] {
            let archive = zstd::encode_all(io::repeat(7).take(size), 1).unwrap();
            let mut visited_bytes = 0;
            let mut reader = ArchiveReader {
                remaining_bytes: u64::MAX,
                visit: &mut |content| visited_bytes += content.len() as u64,
                dictionary_guard: None,
            };
            reader.read_archive(Cursor::new(archive), 1).unwrap();
            assert_eq!(reader.dictionary_guard.is_some(), size >= limit);
            drop(reader);
            assert_eq!(visited_bytes, size);
        }
    }

    #[test]
    fn text_across_window_boundary_is_whole_in_a_window_with_byte_order_mark() {
        let mut content = vec![b' '; 3 * WINDOW_BYTES as usize];
        content[..2].copy_from_slice(&[0xff, 0xfe]);
        content[2 * WINDOW_BYTES as usize - 3..][..6].copy_from_slice(b"needle");
        let mut match_count = 0;
        let mut visit = |window: &[u8]| {
            assert!(is_utf16(window));
            match_count += window.windows(6).filter(|text| text == b"needle").count();
        };
        visit_windows(&content[..], &mut visit).unwrap();
        assert_eq!(match_count, 1);
    }

    #[test]
    fn member_above_max_buffered_bytes_is_read_to_its_end_or_max_bytes() {
        let content = [&vec![b' '; MAX_BUFFERED_BYTES as usize + 100][..], b"end"].concat();
        let mut stored_gzip = GzEncoder::new(Vec::new(), Compression::none());
        stored_gzip.write_all(&content).unwrap();
        for member in [content, stored_gzip.finish().unwrap()] {
            let archive = compress_gzip(&member);
            let has_end = |max_bytes| list_members(&archive, max_bytes).concat().ends_with(b"end");
            assert!(has_end(4 * MAX_BUFFERED_BYTES));
            assert!(!has_end(MAX_BUFFERED_BYTES + 50));
        }
    }

    #[test]
    fn damaged_archives_are_no_error() {
        let text = b"a line of text\n".repeat(20);
        let gzip = compress_gzip(&text);
        assert_eq!(list_members(&gzip[..gzip.len() - 4], 1000), [&text[..]]);
        let archives = [store_zip(&[&gzip, b"<a>b</a>"]), gzip];
        for archive in archives.into_iter().chain(compress_without_deflate(&text)) {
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
        let archives = [store_zip(&[b"text"]), compress_gzip(b"text")];
        for archive in archives
            .into_iter()
            .chain(compress_without_deflate(b"text"))
        {
            let source = FailingSource(Cursor::new(archive));
            let error = visit_archive_members(source, 1000, &mut |_| {}).unwrap_err();
            assert_eq!(error.raw_os_error(), Some(5));
        }
    }
}
