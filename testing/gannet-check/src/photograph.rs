//! JPEG files of random tiles with a left margin of one colour, which their previews must have too.

use jpeg_encoder::{ColorType, Encoder};
use zune_jpeg::{JpegDecoder, zune_core::bytestream::ZCursor};

use crate::{content::PREFIX_BYTES, record::Version};

/// The versions of a path with this extension are images.
pub const PHOTOGRAPH_EXTENSION: &str = "jpg";
/// Above the least size that gets a preview.
pub const PHOTOGRAPH_BASE_SIZE: usize = 300_000;
const WIDTH: u16 = 320;
const HEIGHT: u16 = 240;
const TILE_SIDE: usize = 8;
const MARGIN_TILE_COUNT: usize = 4;
/// What two JPEG compressions can add to one component of a colour.
const COLOUR_TOLERANCE: u8 = 8;

fn get_colour(Version(path, size): &Version) -> [u8; 3] {
    let [red, green, blue, ..] = *blake3::hash(format!("{path} {size}").as_bytes()).as_bytes();
    [red, green, blue]
}

/// Returns whether `colour` is that of the image of `version`.
pub fn has_colour(version: &Version, colour: [u8; 3]) -> bool {
    (get_colour(version).into_iter().zip(colour))
        .all(|(expected, actual)| expected.abs_diff(actual) <= COLOUR_TOLERANCE)
}

/// Overwrites the start of `bytes` with the image of `version`. The line with its path stays, as a comment segment.
pub fn write_image(version: &Version, bytes: &mut [u8]) {
    // Images of one colour would share encoded bytes, so a gateway would take one for an edit of another.
    let colour = get_colour(version);
    let mut stream = blake3::Hasher::new().update(&colour).finalize_xof();
    let mut pixels = Vec::new();
    for _ in 0..usize::from(HEIGHT) / TILE_SIDE {
        let mut tiles = [colour; WIDTH as usize / TILE_SIDE];
        stream.fill(tiles[MARGIN_TILE_COUNT..].as_flattened_mut());
        let row = tiles.map(|tile| tile.repeat(TILE_SIDE)).concat();
        pixels.extend(row.repeat(TILE_SIDE));
    }
    let mut image = Vec::new();
    (Encoder::new(&mut image, 90).encode(&pixels, WIDTH, HEIGHT, ColorType::Rgb))
        .expect("the pixels match the dimensions");
    let line = format!("{}\n", version.0);
    let [high, low] = (line.len() as u16 + 2).to_be_bytes();
    let prefix: [u8; PREFIX_BYTES] = [0xff, 0xd8, 0xff, 0xfe, high, low];
    let head = [&prefix, line.as_bytes(), &image[2..]].concat();
    let length = head.len().min(bytes.len());
    bytes[..length].copy_from_slice(&head[..length]);
}

/// Returns the colour of the middle of the left edge, if `bytes` is a JPEG.
pub fn read_colour(bytes: &[u8]) -> Option<[u8; 3]> {
    let mut decoder = JpegDecoder::new(ZCursor::new(bytes));
    let (pixels, (width, height)) = (decoder.decode().ok()?, decoder.dimensions()?);
    pixels.as_chunks().0.get(height / 2 * width).copied()
}
