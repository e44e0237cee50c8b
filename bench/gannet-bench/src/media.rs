//! Generated photographs and recordings. They are valid files, distinct and nearly incompressible.

use std::io::{self, Read, Write};

/// The smallest media file.
pub const MIN_MEDIA_BYTES: u64 = 2000;
/// The largest photograph, which keeps its dimensions within those of the JPEG format.
pub const MAX_PHOTOGRAPH_BYTES: u64 = 1 << 31;
/// The largest recording that a WAV header can describe.
pub const MAX_RECORDING_BYTES: u64 = u32::MAX as u64;

/// The encoded size of a block of 8 by 8 pixels: one byte for each coefficient.
const BLOCK_BYTES: usize = 64;
/// The code of a DC difference of 0. Every smaller byte is a valid AC coefficient.
const ZERO_CODE: u8 = 0xfe;
/// The blocks across and down a thumbnail of 160 by 120 pixels, and of that of a small photograph.
const THUMBNAIL_BLOCKS: [(usize, usize); 2] = [(20, 15), (4, 3)];
const MAX_SMALL_PHOTOGRAPH_BYTES: u64 = 100_000;
/// The size of a JPEG segment's marker and length.
const SEGMENT_HEADER_BYTES: usize = 4;
const MAX_COMMENT_BYTES: usize = 60_000;
const WAV_HEADER_BYTES: u32 = 44;

/// A media file's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MediaKind {
    /// A baseline JPEG of grey noise, with an EXIF thumbnail.
    Photograph,
    /// A WAV file of noise.
    Recording,
}

impl MediaKind {
    /// Writes a file of exactly `byte_count` bytes, whose content follows from `seed`.
    pub fn write_file(
        self,
        seed: &[u8; 32],
        byte_count: u64,
        output: &mut impl Write,
    ) -> io::Result<()> {
        let noise = &mut blake3::Hasher::new_keyed(seed).finalize_xof();
        match self {
            Self::Photograph => write_photograph(noise, byte_count, output),
            Self::Recording => write_recording(noise, byte_count as u32, output),
        }
    }
}

fn write_photograph(
    noise: &mut impl Read,
    byte_count: u64,
    output: &mut impl Write,
) -> io::Result<()> {
    let mut thumbnail = vec![0xff, 0xd8];
    let is_small = byte_count <= MAX_SMALL_PHOTOGRAPH_BYTES;
    write_image(
        noise,
        THUMBNAIL_BLOCKS[usize::from(is_small)],
        &mut thumbnail,
    )?;
    let mut header = vec![0xff, 0xd8];
    append_segment(&mut header, 0xe1, &encode_exif(&thumbnail));

    let fixed_bytes = header.len() + encode_tables((0, 0)).len() + 2 + SEGMENT_HEADER_BYTES;
    let free_bytes = byte_count as usize - fixed_bytes;
    let column_count = (free_bytes / BLOCK_BYTES * 4 / 3).isqrt();
    let row_count = free_bytes / BLOCK_BYTES / column_count;
    // Comments take what does not fill a row of blocks.
    let mut padding_bytes = free_bytes - column_count * row_count * BLOCK_BYTES;
    while padding_bytes > MAX_COMMENT_BYTES + SEGMENT_HEADER_BYTES {
        append_comment(&mut header, noise, MAX_COMMENT_BYTES)?;
        padding_bytes -= MAX_COMMENT_BYTES + SEGMENT_HEADER_BYTES;
    }
    append_comment(&mut header, noise, padding_bytes)?;
    output.write_all(&header)?;
    write_image(noise, (column_count, row_count), output)
}

/// Writes the tables, the scan and the end marker of an image with that many columns and rows of blocks.
fn write_image(
    noise: &mut impl Read,
    blocks: (usize, usize),
    output: &mut impl Write,
) -> io::Result<()> {
    output.write_all(&encode_tables(blocks))?;
    let mut row = vec![0; blocks.0 * BLOCK_BYTES];
    for _ in 0..blocks.1 {
        noise.read_exact(&mut row)?;
        row.iter_mut()
            .for_each(|byte| *byte = (*byte).min(ZERO_CODE - 1));
        row.iter_mut()
            .step_by(BLOCK_BYTES)
            .for_each(|byte| *byte = ZERO_CODE);
        output.write_all(&row)?;
    }
    output.write_all(&[0xff, 0xd9])
}

/// Returns the segments before the scan. A value of `n` bits has a Huffman code of `8 - n` bits,
/// so each byte of the scan is one coefficient.
fn encode_tables((column_count, row_count): (usize, usize)) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_segment(&mut bytes, 0xdb, &[&[0][..], &[1; 64]].concat());
    let [height, width] = [row_count, column_count].map(|count| (count as u16 * 8).to_be_bytes());
    append_segment(
        &mut bytes,
        0xc0,
        &[&[8][..], &height, &width, &[1, 1, 0x11, 0]].concat(),
    );
    for table in [0x00, 0x10] {
        let (code_counts, bit_counts) = ([[1; 8], [0; 8]].concat(), [7, 6, 5, 4, 3, 2, 1, 0]);
        append_segment(
            &mut bytes,
            0xc4,
            &[&[table][..], &code_counts, &bit_counts].concat(),
        );
    }
    append_segment(&mut bytes, 0xda, &[1, 1, 0, 0, 63, 0]);
    bytes
}

/// Returns an EXIF segment's data: a directory with the orientation, and one that locates `thumbnail`.
fn encode_exif(thumbnail: &[u8]) -> Vec<u8> {
    const SHORT: u16 = 3;
    const LONG: u16 = 4;
    let mut bytes = b"Exif\0\0II*\0\x08\0\0\0".to_vec();
    let mut append_directory = |entries: &[(u16, u16, u32)], next_offset: u32| {
        bytes.extend((entries.len() as u16).to_le_bytes());
        for (tag, kind, value) in entries {
            bytes.extend([tag.to_le_bytes(), kind.to_le_bytes()].concat());
            bytes.extend([1u32.to_le_bytes(), value.to_le_bytes()].concat());
        }
        bytes.extend(next_offset.to_le_bytes());
    };
    // Offsets count from the byte order mark. A directory has 6 bytes, and 12 for each entry.
    let (second_offset, thumbnail_offset) = (8 + 18, 8 + 18 + 42);
    append_directory(&[(0x112, SHORT, 1)], second_offset);
    let entries = [
        (0x103, SHORT, 6),
        (0x201, LONG, thumbnail_offset),
        (0x202, LONG, thumbnail.len() as u32),
    ];
    append_directory(&entries, 0);
    [&bytes, thumbnail].concat()
}

fn append_comment(bytes: &mut Vec<u8>, noise: &mut impl Read, length: usize) -> io::Result<()> {
    let mut comment = vec![0; length];
    noise.read_exact(&mut comment)?;
    append_segment(bytes, 0xfe, &comment);
    Ok(())
}

fn append_segment(bytes: &mut Vec<u8>, marker: u8, data: &[u8]) {
    bytes.extend([[0xff, marker], (data.len() as u16 + 2).to_be_bytes()].concat());
    bytes.extend(data);
}

/// Writes one channel of 8-bit samples at 48 kHz.
fn write_recording(
    noise: &mut impl Read,
    byte_count: u32,
    output: &mut impl Write,
) -> io::Result<()> {
    let (sample_rate, sample_count) = (48_000u32.to_le_bytes(), byte_count - WAV_HEADER_BYTES);
    let header = [
        &b"RIFF"[..],
        &(byte_count - 8).to_le_bytes(),
        b"WAVEfmt \x10\0\0\0\x01\0\x01\0",
        &sample_rate,
        &sample_rate,
        b"\x01\0\x08\0data",
        &sample_count.to_le_bytes(),
    ];
    output.write_all(&header.concat())?;
    io::copy(&mut noise.take(sample_count.into()), output).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_file(kind: MediaKind, seed: u8, byte_count: u64) -> Vec<u8> {
        let mut bytes = Vec::new();
        kind.write_file(&[seed; 32], byte_count, &mut bytes)
            .unwrap();
        bytes
    }

    #[test]
    fn files_have_the_exact_size_and_follow_the_seed() {
        for kind in [MediaKind::Photograph, MediaKind::Recording] {
            for byte_count in [MIN_MEDIA_BYTES, 100_000, 100_001, 2_700_003] {
                let bytes = generate_file(kind, 1, byte_count);
                assert_eq!(bytes.len() as u64, byte_count);
                assert!(bytes == generate_file(kind, 1, byte_count));
                assert!(bytes != generate_file(kind, 2, byte_count));
                // Only the tables and the DC codes compress.
                assert!(
                    zstd::bulk::compress(&bytes, 3).unwrap().len() + 300 > bytes.len() * 97 / 100
                );
            }
        }
    }

    #[test]
    fn exif_offsets_locate_a_whole_thumbnail() {
        let bytes = generate_file(MediaKind::Photograph, 1, 400_000);
        let exif = &bytes[12..];
        let read_value =
            |offset: usize| u32::from_le_bytes(*exif[offset..].first_chunk().unwrap()) as usize;
        let directory_offset = read_value(22);
        let thumbnail =
            &exif[read_value(directory_offset + 22)..][..read_value(directory_offset + 34)];
        assert!(thumbnail.starts_with(&[0xff, 0xd8]) && thumbnail.ends_with(&[0xff, 0xd9]));
        assert!(thumbnail.len() > 300 * BLOCK_BYTES);
    }
}
