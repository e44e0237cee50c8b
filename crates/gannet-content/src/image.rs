//! Makes a small JPEG of a large one. The input is untrusted, so its size, its pixels and its scans are bounded.

use std::{io::Cursor, panic::catch_unwind};

use exif::{In, Tag};
use jpeg_encoder::{ColorType, Encoder, SamplingFactor};
use zune_jpeg::{
    JpegDecoder,
    zune_core::{colorspace::ColorSpace, options::DecoderOptions},
};

/// The longer side of a preview, in pixels.
const PREVIEW_SIDE: usize = 160;
/// The qualities that are tried, until the preview is short enough.
const QUALITIES: [u8; 3] = [70, 45, 20];
/// A preview has at most the file's size divided by this, which leaves room for its blocks within 2%.
const SIZE_DIVISOR: usize = 64;
/// The most bytes of a preview. Its block is shorter than [`gannet_core::block::MAX_PREVIEW_BLOCK_BYTES`].
const MAX_PREVIEW_BYTES: usize = 12 * 1024;
const MIN_ALLOWED_BYTES: usize = 4096;
/// The most pixels that are decoded, which take about 200 MB. A larger image needs an embedded thumbnail.
const MAX_PIXEL_COUNT: usize = 64_000_000;
/// A progressive image also keeps its coefficients, and each scan visits them all.
const MAX_PROGRESSIVE_PIXEL_COUNT: usize = 25_000_000;
const MAX_SCAN_COUNT: usize = 24;
/// The most pixels of an embedded thumbnail.
const MAX_THUMBNAIL_PIXEL_COUNT: usize = 1 << 20;

/// Rows of red, green and blue bytes.
struct Image {
    width: usize,
    height: usize,
    samples: Vec<u8>,
}

/// Returns whether `bytes` start as a JPEG file does.
pub fn is_jpeg(bytes: &[u8]) -> bool {
    bytes.starts_with(&[0xff, 0xd8, 0xff])
}

/// Returns an upright preview of the JPEG `file`, or `None` if it cannot be decoded within the bounds.
pub fn create_preview(file: &[u8]) -> Option<Vec<u8>> {
    // A decoder's panic must not fail the commit.
    is_jpeg(file).then(|| catch_unwind(|| encode_preview(file)).ok()?)?
}

fn encode_preview(file: &[u8]) -> Option<Vec<u8>> {
    let metadata = exif::Reader::new()
        .read_from_container(&mut Cursor::new(file))
        .ok();
    let read_number = |tag, directory| {
        metadata
            .as_ref()?
            .get_field(tag, directory)?
            .value
            .get_uint(0)
    };
    // Decoding the camera's thumbnail takes a hundredth of the time.
    let decode_thumbnail = || {
        let offset = read_number(Tag::JPEGInterchangeFormat, In::THUMBNAIL)? as usize;
        let length = read_number(Tag::JPEGInterchangeFormatLength, In::THUMBNAIL)? as usize;
        let bytes = metadata.as_ref()?.buf().get(offset..)?.get(..length)?;
        decode_image(bytes, MAX_THUMBNAIL_PIXEL_COUNT)
    };
    let image = decode_thumbnail().or_else(|| decode_image(file, MAX_PIXEL_COUNT))?;
    let image = image
        .shrink()
        .orient(read_number(Tag::Orientation, In::PRIMARY).unwrap_or(1));
    let max_bytes = (file.len() / SIZE_DIVISOR).clamp(MIN_ALLOWED_BYTES, MAX_PREVIEW_BYTES);
    QUALITIES.into_iter().find_map(|quality| {
        let mut bytes = Vec::new();
        let mut encoder = Encoder::new(&mut bytes, quality);
        encoder.set_sampling_factor(SamplingFactor::R_4_2_0);
        let [width, height] = [image.width, image.height].map(|side| side as u16);
        encoder
            .encode(&image.samples, width, height, ColorType::Rgb)
            .ok()?;
        (bytes.len() <= max_bytes).then_some(bytes)
    })
}

fn decode_image(bytes: &[u8], max_pixel_count: usize) -> Option<Image> {
    let options = (DecoderOptions::default().jpeg_set_out_colorspace(ColorSpace::RGB))
        .set_max_width(u16::MAX.into())
        .set_max_height(u16::MAX.into())
        .jpeg_set_max_scans(MAX_SCAN_COUNT);
    let mut decoder = JpegDecoder::new_with_options(Cursor::new(bytes), options);
    decoder.decode_headers().ok()?;
    let info = decoder.info()?;
    let (width, height) = (usize::from(info.width), usize::from(info.height));
    let max_pixel_count = match info.sof.is_progressive() {
        true => max_pixel_count.min(MAX_PROGRESSIVE_PIXEL_COUNT),
        false => max_pixel_count,
    };
    (1..=max_pixel_count)
        .contains(&(width * height))
        .then_some(())?;
    let samples = decoder.decode().ok()?;
    (samples.len() == 3 * width * height).then_some(Image {
        width,
        height,
        samples,
    })
}

impl Image {
    /// Averages the pixels so that the longer side has at most [`PREVIEW_SIDE`].
    fn shrink(&self) -> Self {
        let side = self.width.max(self.height).max(PREVIEW_SIDE);
        let [width, height] =
            [self.width, self.height].map(|length| (length * PREVIEW_SIDE / side).max(1));
        let mut samples = Vec::with_capacity(3 * width * height);
        for y in 0..height {
            let rows = y * self.height / height..(y + 1) * self.height / height;
            let mut sums = vec![0u32; 3 * self.width];
            for row in self
                .samples
                .chunks_exact(3 * self.width)
                .take(rows.end)
                .skip(rows.start)
            {
                (sums.iter_mut().zip(row)).for_each(|(sum, sample)| *sum += u32::from(*sample));
            }
            for x in 0..width {
                let pixels =
                    &sums.as_chunks::<3>().0[x * self.width / width..(x + 1) * self.width / width];
                samples.extend((0..3).map(|channel| {
                    let sum: u64 = pixels.iter().map(|pixel| u64::from(pixel[channel])).sum();
                    (sum / (pixels.len() * rows.len()) as u64) as u8
                }));
            }
        }
        Self {
            width,
            height,
            samples,
        }
    }

    /// Applies the Exif `orientation`, which is from 1 to 8.
    fn orient(&self, orientation: u32) -> Self {
        let is_transposed = (5..=8).contains(&orientation);
        let (width, height) = if is_transposed {
            (self.height, self.width)
        } else {
            (self.width, self.height)
        };
        let mut samples = Vec::with_capacity(self.samples.len());
        for index in 0..width * height {
            let (x, y) = (index % width, index / width);
            let (x, y) = if is_transposed { (y, x) } else { (x, y) };
            let x = if matches!(orientation, 2 | 3 | 7 | 8) {
                self.width - 1 - x
            } else {
                x
            };
            let y = if matches!(orientation, 3 | 4 | 6 | 7) {
                self.height - 1 - y
            } else {
                y
            };
            samples.extend(self.samples.as_chunks::<3>().0[y * self.width + x]);
        }
        Self {
            width,
            height,
            samples,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Encodes an image whose top left quarter is `color`, and whose rest is black.
    fn encode_image(
        [width, height]: [usize; 2],
        color: [u8; 3],
        metadata: Option<Vec<u8>>,
    ) -> Vec<u8> {
        let get_pixel = |index| {
            if index % width < width / 2 && index / width < height / 2 {
                color
            } else {
                [0; 3]
            }
        };
        let (samples, mut bytes) = (
            Vec::from_iter((0..width * height).flat_map(get_pixel)),
            Vec::new(),
        );
        let mut encoder = Encoder::new(&mut bytes, 90);
        if let Some(metadata) = metadata {
            encoder
                .add_app_segment(1, [b"Exif\0\0", &metadata[..]].concat())
                .unwrap();
        }
        encoder
            .encode(&samples, width as u16, height as u16, ColorType::Rgb)
            .unwrap();
        bytes
    }

    #[test]
    fn preview_is_the_upright_thumbnail_or_else_the_upright_image() {
        let thumbnail = encode_image([160, 120], [0, 255, 0], None);
        // The corners are numbered in reading order.
        for (orientation, corner, has_thumbnail) in [
            (1, 0, false),
            (3, 3, false),
            (6, 1, true),
            (8, 2, true),
            (6, 1, false),
        ] {
            let field = exif::Field {
                tag: Tag::Orientation,
                ifd_num: In::PRIMARY,
                value: exif::Value::Short(vec![orientation]),
            };
            let (mut writer, mut metadata) =
                (exif::experimental::Writer::new(), Cursor::new(Vec::new()));
            writer.push_field(&field);
            if has_thumbnail {
                writer.set_jpeg(&thumbnail, In::THUMBNAIL);
            }
            writer.write(&mut metadata, false).unwrap();
            let file = encode_image([800, 600], [255, 0, 0], Some(metadata.into_inner()));
            let image = decode_image(&create_preview(&file).unwrap(), usize::MAX).unwrap();
            assert_eq!(
                (image.width, image.height),
                if orientation > 4 {
                    (120, 160)
                } else {
                    (160, 120)
                }
            );
            let (x, y) = (
                (1 + corner % 2 * 2) * image.width / 4,
                (1 + corner / 2 * 2) * image.height / 4,
            );
            assert!(
                image.samples[3 * (y * image.width + x) + usize::from(has_thumbnail)] > 200,
                "{orientation}"
            );
        }
    }

    #[test]
    fn header_that_states_too_many_pixels_or_a_cut_one_gives_no_preview() {
        let mut file = encode_image([64, 64], [255; 3], None);
        assert!(create_preview(&file).is_some() && create_preview(&file[..100]).is_none());
        let frame = file
            .windows(2)
            .position(|marker| marker == [0xff, 0xc0])
            .unwrap();
        file[frame + 5..frame + 9].fill(0xfe);
        assert!(create_preview(&file).is_none());
    }
}
