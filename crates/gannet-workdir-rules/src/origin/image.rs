//! Compares PNG and JPEG images by their pixels, since any edit changes all later compressed bytes.

use std::io::Cursor;

use zune_jpeg::JpegDecoder;

/// The largest decoded image, which is 67 megapixels with an alpha channel. The fuzzer has a lower allocation limit.
const MAX_DECODED_BYTES: usize = if cfg!(fuzzing) { 1 << 20 } else { 256 << 20 };
/// The width and height of a tile, in pixels. JPEG keeps the mean of such a block best.
const TILE_SIDE: usize = 8;
/// The largest difference in a tile's mean, out of 255, that encoding it again explains.
const MAX_ENCODING_ERROR: u8 = 8;

/// The mean red, green, blue and alpha of a square of pixels.
type Tile = [u8; 4];

pub(super) struct Image {
    /// The width and height, in pixels.
    dimensions: (usize, usize),
    tiles: Vec<Tile>,
}

impl Image {
    /// Returns `None` unless `content` is a valid image of up to [`MAX_DECODED_BYTES`].
    pub fn decode(content: &[u8]) -> Option<Self> {
        // A received version is untrusted, and a decoder's panic would stop every commit of the file.
        std::panic::catch_unwind(|| match content {
            [0x89, b'P', b'N', b'G', ..] => Self::decode_png(content),
            [0xff, 0xd8, 0xff, ..] => Self::decode_jpeg(content),
            _ => None,
        })
        .ok()?
    }

    /// Returns whether this image was edited from `older` and not from `newer`, if the tiles in which
    /// those differ show it. Images of different dimensions differ in all tiles.
    pub fn is_edit_of_older(&self, older: &Self, newer: &Self) -> Option<bool> {
        let (mut changed_count, mut restored_count, mut kept_count) = (0, 0, 0);
        for (index, tile) in self.tiles.iter().enumerate() {
            let [old, new] = [older, newer]
                .map(|base| (base.dimensions == self.dimensions).then(|| &base.tiles[index]));
            if !are_similar(old, new, 2 * MAX_ENCODING_ERROR) {
                changed_count += 1;
                restored_count += usize::from(are_similar(Some(tile), old, MAX_ENCODING_ERROR));
                kept_count += usize::from(are_similar(Some(tile), new, MAX_ENCODING_ERROR));
            }
        }
        (2 * (restored_count + kept_count) > changed_count)
            .then_some(restored_count > 2 * kept_count)
    }

    fn decode_png(content: &[u8]) -> Option<Self> {
        let mut decoder = png::Decoder::new(Cursor::new(content));
        decoder.set_transformations(png::Transformations::normalize_to_color8());
        let mut reader = decoder.read_info().ok()?;
        let mut samples = allocate_samples(reader.output_buffer_size()?)?;
        let frame = reader.next_frame(&mut samples).ok()?;
        let dimensions = (frame.width as usize, frame.height as usize);
        Self::from_samples(dimensions, &samples[..frame.buffer_size()])
    }

    fn decode_jpeg(content: &[u8]) -> Option<Self> {
        let mut decoder = JpegDecoder::new(Cursor::new(content));
        decoder.decode_headers().ok()?;
        let mut samples = allocate_samples(decoder.output_buffer_size()?)?;
        decoder.decode_into(&mut samples).ok()?;
        Self::from_samples(decoder.dimensions()?, &samples)
    }

    /// `samples` has one byte for each channel of each pixel, row by row.
    fn from_samples(dimensions @ (width, height): (usize, usize), samples: &[u8]) -> Option<Self> {
        let channel_count =
            (samples.len().checked_div(width * height)).filter(|count| *count > 0)?;
        let mut tiles = Vec::new();
        for rows in samples.chunks(TILE_SIDE * width * channel_count) {
            let mut sums = vec![([0_u32; 4], 0); width.div_ceil(TILE_SIDE)];
            for row in rows.chunks(width * channel_count) {
                for (column, pixel) in row.chunks(channel_count).enumerate() {
                    let channels = match *pixel {
                        [gray] => [gray, gray, gray, u8::MAX],
                        [gray, alpha] => [gray, gray, gray, alpha],
                        [red, green, blue] => [red, green, blue, u8::MAX],
                        _ => *pixel.first_chunk()?,
                    };
                    let (sum, pixel_count) = &mut sums[column / TILE_SIDE];
                    *sum = std::array::from_fn(|index| sum[index] + u32::from(channels[index]));
                    *pixel_count += 1;
                }
            }
            tiles.extend(
                sums.iter()
                    .map(|(sum, pixel_count)| sum.map(|sum| (sum / pixel_count) as u8)),
            );
        }
        Some(Self { dimensions, tiles })
    }
}

fn allocate_samples(byte_count: usize) -> Option<Vec<u8>> {
    (byte_count <= MAX_DECODED_BYTES).then(|| vec![0; byte_count])
}

fn are_similar(left: Option<&Tile>, right: Option<&Tile>, max_error: u8) -> bool {
    left.zip(right).is_some_and(|(left, right)| {
        (left.iter().zip(right)).all(|(left, right)| left.abs_diff(*right) <= max_error)
    })
}
