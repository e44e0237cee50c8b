//! Finds invitation links and secret keys in the content of a file.

use data_encoding::BASE32_NOPAD;
use memchr::memmem;
use zeroize::Zeroizing;

use crate::{DeviceSecret, keys::SECRET_PREFIX};

/// The start of an invitation link. The rest is the base32 of a format byte, a seed, further fields and a checksum.
pub const LINK_PREFIX: &str = "gannet://join/";
/// The base32 digits of the shortest whole number of bytes that includes the seed.
const SEED_DIGIT_COUNT: usize = 56;

/// A secret in a text.
#[derive(Debug)]
pub enum EmbeddedSecret {
    /// The secret key of a device, a recovery key or a succession key.
    Key,
    /// The seed of an invitation link. It gives access also if the rest of the link is wrapped or truncated.
    Link {
        secret: DeviceSecret,
        has_valid_checksum: bool,
    },
}

/// Returns the checksum that ends a link whose other bytes are `input`.
pub fn compute_link_checksum(input: &[u8]) -> [u8; 6] {
    let hash = blake3::derive_key("gannet 2 invitation checksum", input);
    std::array::from_fn(|index| hash[index])
}

/// Returns whether `content` starts with the byte order mark of UTF-16.
pub fn is_utf16(content: &[u8]) -> bool {
    matches!(content, [0xff, 0xfe, ..] | [0xfe, 0xff, ..])
}

/// Returns the secrets in `content`, which has an encoding that extends ASCII, or UTF-16 with a byte order mark.
pub fn list_embedded_secrets(content: &[u8]) -> Vec<EmbeddedSecret> {
    let narrowed = is_utf16(content)
        .then(|| Vec::from_iter(content.iter().copied().filter(|byte| *byte != 0)));
    let text = narrowed.as_deref().unwrap_or(content);
    let mut secrets = Vec::new();
    // Some JSON encoders escape each slash.
    let escaped_prefix = LINK_PREFIX.replace('/', "\\/");
    for prefix in [
        LINK_PREFIX.to_owned(),
        LINK_PREFIX.to_ascii_uppercase(),
        escaped_prefix,
    ] {
        let indexes = memmem::find_iter(text, &prefix);
        secrets.extend(indexes.filter_map(|index| parse_link(&text[index + prefix.len()..])));
    }
    for index in memmem::find_iter(text, SECRET_PREFIX) {
        let length = SECRET_PREFIX.len() + get_token(&text[index + SECRET_PREFIX.len()..]).len();
        let key = String::from_utf8_lossy(&text[index..][..length]).parse::<DeviceSecret>();
        secrets.extend(key.ok().map(|_| EmbeddedSecret::Key));
    }
    secrets
}

/// Parses the link whose digits start `text`.
fn parse_link(text: &[u8]) -> Option<EmbeddedSecret> {
    let digits = text.iter().filter(|byte| !byte.is_ascii_whitespace());
    let start = decode_digits(digits.take(SEED_DIGIT_COUNT));
    let seed = start.get(1..)?.first_chunk()?;
    let bytes = decode_digits(get_token(text).iter());
    Some(EmbeddedSecret::Link {
        secret: DeviceSecret::from_seed(*seed),
        has_valid_checksum: (bytes.split_last_chunk())
            .is_some_and(|(input, checksum)| *checksum == compute_link_checksum(input)),
    })
}

/// Returns the bytes of the base32 `digits`, or none if they are invalid.
fn decode_digits<'a>(digits: impl Iterator<Item = &'a u8>) -> Zeroizing<Vec<u8>> {
    let digits = Zeroizing::new(Vec::from_iter(digits.map(u8::to_ascii_uppercase)));
    Zeroizing::new(BASE32_NOPAD.decode(&digits).unwrap_or_default())
}

/// Returns the letters and digits that start `text`.
fn get_token(text: &[u8]) -> &[u8] {
    (text.split(|byte| !byte.is_ascii_alphanumeric()).next()).unwrap_or_default()
}
