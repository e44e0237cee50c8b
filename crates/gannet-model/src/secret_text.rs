//! Finds invitation links and secret keys in the content of a file.

use std::collections::HashSet;

use data_encoding::BASE32_NOPAD;
use gannet_core::PeerKey;
use memchr::memmem;
use zeroize::Zeroizing;

use crate::{DeviceSecret, keys::SECRET_PREFIX};

/// The start of an invitation link. The rest is the base32 of a format byte, a seed, further fields and a checksum.
pub const LINK_PREFIX: &str = "gannet://join/";
/// The base32 digits of the shortest whole number of bytes that includes the seed.
const SEED_DIGIT_COUNT: usize = 56;
/// The most distinct links that a search keeps with a valid checksum, and the most without. Each costs a key derivation.
const MAX_LINK_COUNT: usize = 250_000;
/// The length of a secret key: its prefix, and the hexadecimal digits of a 32-byte seed and a 4-byte checksum.
const KEY_TEXT_BYTES: usize = SECRET_PREFIX.len() + 2 * (32 + 4);
/// Every link and key starts with one of these.
pub const SECRET_STARTS: [&[u8]; 2] = [b"gannet", b"GANNET"];
/// What links and keys start with, in UTF-16 and UTF-32 of either byte order.
const WIDE_PREFIXES: [&[u8]; 4] = [
    b"g\0a\0n\0n\0e\0t",
    b"G\0A\0N\0N\0E\0T",
    b"g\0\0\0a\0\0\0n\0\0\0n\0\0\0e\0\0\0t",
    b"G\0\0\0A\0\0\0N\0\0\0N\0\0\0E\0\0\0T",
];

/// A secret in a text.
#[derive(Debug)]
pub enum EmbeddedSecret {
    /// The secret key of a device, a recovery key or a succession key.
    Key,
    /// The key of an invitation link. Its seed gives access also if the rest of the link is wrapped or truncated.
    Link {
        key: PeerKey,
        has_valid_checksum: bool,
    },
}

/// Returns the checksum that ends a link whose other bytes are `input`.
pub fn compute_link_checksum(input: &[u8]) -> [u8; 6] {
    let hash = blake3::derive_key("gannet 2 invitation checksum", input);
    std::array::from_fn(|index| hash[index])
}

/// Returns whether `content` starts with the byte order mark of UTF-16, as that of UTF-32LE does.
pub fn is_utf16(content: &[u8]) -> bool {
    matches!(content, [0xff, 0xfe, ..] | [0xfe, 0xff, ..])
}

/// The distinct secrets in the parts of one file.
#[derive(Default)]
pub struct SecretCollector {
    has_key: bool,
    valid_seeds: HashSet<[u8; 32]>,
    /// Those of the links without a valid checksum.
    partial_seeds: HashSet<[u8; 32]>,
}

impl SecretCollector {
    /// Adds the secrets in `content`, whose text has an encoding that extends ASCII, UTF-16 or UTF-32.
    pub fn search(&mut self, content: &[u8]) {
        self.search_ascii(content);
        if memchr::memchr(0, content).is_some()
            && (WIDE_PREFIXES.iter()).any(|prefix| memmem::find(content, prefix).is_some())
        {
            self.search_ascii(&Vec::from_iter(
                content.iter().copied().filter(|byte| *byte != 0),
            ));
        }
    }

    /// Returns the secrets. It derives the key of a link only when the iterator reaches it.
    pub fn into_secrets(self) -> impl Iterator<Item = EmbeddedSecret> {
        let valid = self.valid_seeds.into_iter().map(|seed| (seed, true));
        let partial = self.partial_seeds.into_iter().map(|seed| (seed, false));
        let links = (valid.chain(partial)).map(|(seed, has_valid_checksum)| EmbeddedSecret::Link {
            key: DeviceSecret::from_seed(seed).get_peer_key(),
            has_valid_checksum,
        });
        (self.has_key.then_some(EmbeddedSecret::Key).into_iter()).chain(links)
    }

    fn search_ascii(&mut self, text: &[u8]) {
        if SECRET_STARTS
            .iter()
            .all(|start| memmem::find(text, start).is_none())
        {
            return;
        }
        // Some JSON encoders escape each slash.
        let escaped_prefix = LINK_PREFIX.replace('/', "\\/");
        for prefix in [
            LINK_PREFIX.to_owned(),
            LINK_PREFIX.to_ascii_uppercase(),
            escaped_prefix,
        ] {
            let links = memmem::find_iter(text, &prefix)
                .filter_map(|index| parse_link(&text[index + prefix.len()..]));
            for (seed, has_valid_checksum) in links {
                let seeds = match has_valid_checksum {
                    true => &mut self.valid_seeds,
                    false => &mut self.partial_seeds,
                };
                if seeds.len() < MAX_LINK_COUNT {
                    seeds.insert(seed);
                }
            }
        }
        self.has_key = self.has_key
            || memmem::find_iter(text, SECRET_PREFIX).any(|index| {
                // SQLite stores the next column with no separator. The checksum excludes other text.
                (text[index..].get(..KEY_TEXT_BYTES))
                    .is_some_and(|key| String::from_utf8_lossy(key).parse::<DeviceSecret>().is_ok())
            });
    }
}

/// Returns the seed of the link whose digits start `text`, and whether its checksum is valid.
fn parse_link(text: &[u8]) -> Option<([u8; 32], bool)> {
    let digits = text.iter().filter(|byte| !byte.is_ascii_whitespace());
    let start = decode_digits(digits.take(SEED_DIGIT_COUNT));
    let seed = start.get(1..)?.first_chunk()?;
    let token = get_token(text);
    // A shorter token has no room for a checksum after the seed.
    let has_valid_checksum = token.len() > SEED_DIGIT_COUNT
        && (decode_digits(token.iter()).split_last_chunk())
            .is_some_and(|(input, checksum)| *checksum == compute_link_checksum(input));
    Some((*seed, has_valid_checksum))
}

/// Returns the bytes of the base32 `digits`, or none if they are invalid.
fn decode_digits<'a>(digits: impl Iterator<Item = &'a u8>) -> Zeroizing<Vec<u8>> {
    let mut uppercase = Zeroizing::new(Vec::with_capacity(SEED_DIGIT_COUNT));
    uppercase.extend(digits.map(u8::to_ascii_uppercase));
    Zeroizing::new(BASE32_NOPAD.decode(&uppercase).unwrap_or_default())
}

/// Returns the letters and digits that start `text`.
fn get_token(text: &[u8]) -> &[u8] {
    (text.split(|byte| !byte.is_ascii_alphanumeric()).next()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_secrets(content: &[u8]) -> usize {
        let mut collector = SecretCollector::default();
        collector.search(content);
        collector.into_secrets().count()
    }

    #[test]
    fn key_is_found_before_any_byte_only_if_whole_and_valid() {
        let key = DeviceSecret::from_seed([7; 32]).export_secret();
        let key = key.as_bytes();
        assert_eq!(count_secrets(key), 1);
        for byte in 0..=u8::MAX {
            assert_eq!(count_secrets(&[b"a", key, &[byte]].concat()), 1);
        }
        assert_eq!(count_secrets(&key[..key.len() - 1]), 0);
        let placeholder = format!("{SECRET_PREFIX}{}", "0".repeat(100));
        assert_eq!(count_secrets(placeholder.as_bytes()), 0);
    }

    #[test]
    fn secrets_are_found_in_utf32_of_either_byte_order() {
        let key = DeviceSecret::from_seed([7; 32]).export_line();
        let link = format!("{LINK_PREFIX}{}", "a".repeat(SEED_DIGIT_COUNT));
        for text in [key.as_str(), &link, &link.to_ascii_uppercase()] {
            for encode in [u32::to_le_bytes, u32::to_be_bytes] {
                let content = Vec::from_iter(text.chars().map(u32::from).flat_map(encode));
                assert_eq!(count_secrets(&content), 1);
            }
        }
    }
}
