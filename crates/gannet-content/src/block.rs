//! Compression and deterministic encryption of a single block.
//!
//! A block's key is a keyed hash of everything that is encrypted or authenticated under it. No key
//! ever seals two different messages, so AES-256-GCM is safe with a constant nonce.

use std::cell::RefCell;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use gannet_core::{
    BlockId,
    block::{
        BlockParts, Child, MAX_BLOCK_BYTES, MAX_TREE_BYTES, VerifiedBlock, compute_block_id,
        write_delta_header, write_header,
    },
    codec::{DecodeError, get_padded_length},
};
use gannet_model::keys::Zeroizing;
use zstd::bulk::{Compressor, Decompressor};

use super::{
    BlockContent, BlockDefect, BlockSource, ContentError, Digest, MAX_CHUNK_BYTES, compute_digest,
};

/// A compacted device rebuilds a block by compressing its chunk again, so the encoder is part of the stored format.
/// `Cargo.toml` pins its release, and a known-answer vector its output.
const ZSTD_LEVEL: i32 = 1;
const _: () = assert!(
    option_env!("ZSTD_SYS_USE_PKG_CONFIG").is_none(),
    "unset ZSTD_SYS_USE_PKG_CONFIG: another zstd cannot rebuild compacted blocks"
);
/// A chunk is stored compressed only if that saves at least this fraction (1/N) of it.
const MIN_SAVING_DIVISOR: usize = 32;
pub(super) const RAW_ENCODING: u8 = 0;
const ZSTD_ENCODING: u8 = 1;
pub(super) const TOKEN_DELTA_ENCODING: u8 = 2;
pub(super) const TEXT_DELTA_ENCODING: u8 = 3;
/// Set in the encoding byte if zeros and their count, in two bytes, follow the body.
const PADDED_FLAG: u8 = 0x80;
const TAG_BYTES: usize = 16;
/// A data block is at most this much longer than twice its content.
const MAX_OVERHEAD_BYTES: u64 = 4096;
pub(super) const DATA_HEADER: [u8; 1] = [0];

thread_local! {
    static COMPRESSOR: RefCell<(Compressor<'static>, Vec<u8>)> = RefCell::new((
        Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is a valid level"),
        Vec::new(),
    ));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A parent's full reference to a block: the cleartext link and the encrypted part.
#[derive(Clone)]
pub(super) struct BlockReference {
    pub link: Child,
    pub key: Zeroizing<[u8; 32]>,
    /// Identifies the block's plaintext independently of the key epoch.
    pub digest: Digest,
    /// The bytes of file content in and below the block.
    pub size: u64,
}

/// A block and the key that opens it.
pub(super) struct SealedBlock {
    pub block: VerifiedBlock,
    pub key: Zeroizing<[u8; 32]>,
}

/// Whether a block's length is rounded up, so that a relay cannot confirm a guess by it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Padding {
    Exact,
    Padded,
}

/// A decrypted chunk: `buffer[start..]`.
#[derive(Default)]
pub(super) struct Chunk {
    buffer: Vec<u8>,
    start: usize,
}

impl Padding {
    /// Only a file's last chunk is padded: the others end at secret offsets.
    pub fn for_chunk(is_last: bool) -> Self {
        if is_last { Self::Padded } else { Self::Exact }
    }

    fn get_flag(self) -> u8 {
        match self {
            Self::Exact => 0,
            Self::Padded => PADDED_FLAG,
        }
    }
}

impl BlockReference {
    /// The digest of a delta, and of a delta's base. No chunk has it.
    pub const UNKNOWN_DIGEST: Digest = [0; 32];

    /// Returns the reference to the root of `content`. Its tree length is 0 until the block is read.
    pub fn for_root(content: &BlockContent, size: u64) -> Self {
        Self {
            link: Child {
                id: content.root,
                tree_bytes: 0,
            },
            key: (*content.key).into(),
            digest: content.digest,
            size,
        }
    }

    /// Returns whether this data block is readable and has the content `bytes`. The digest is only
    /// what some writer states, and no reader checks it.
    pub fn has_content(&self, source: &(impl BlockSource + ?Sized), bytes: &[u8]) -> bool {
        let mut chunk = Chunk::default();
        chunk.decrypt(source, self).is_ok() && chunk.as_bytes() == bytes
    }

    /// Returns the length that the parent states for this data block, within the possible range.
    pub fn get_stored_bytes(&self) -> u64 {
        self.link.tree_bytes.min(MAX_BLOCK_BYTES as u64)
    }
}

impl SealedBlock {
    /// Returns the reference to this block, whose children are `links`.
    pub fn to_reference(&self, digest: Digest, size: u64, links: &[Child]) -> BlockReference {
        BlockReference {
            link: Child {
                id: self.block.get_id(),
                tree_bytes: sum_tree_bytes(self.block.as_bytes().len(), links),
            },
            key: self.key.clone(),
            digest,
            size,
        }
    }
}

impl Chunk {
    /// Replaces this chunk with the plaintext of the data block `block`.
    pub fn decrypt(
        &mut self,
        source: &(impl BlockSource + ?Sized),
        block: &BlockReference,
    ) -> Result<(), ContentError> {
        load_block(source, &block.link.id, &mut self.buffer)?;
        self.start = open_chunk(&mut self.buffer, &block.key, block.size)
            .map_err(|defect| diagnose_defect(source, &block.link.id, defect))?;
        Ok(())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}

/// Returns the tree length of a block of `block_length` bytes whose children are `links`.
pub(super) fn sum_tree_bytes(block_length: usize, links: &[Child]) -> u64 {
    let child_bytes: u64 = links.iter().map(|link| link.tree_bytes).sum();
    (block_length as u64 + child_bytes).min(MAX_TREE_BYTES)
}

/// Returns the secret from which the block keys of an epoch with `content_secret` derive.
pub(super) fn derive_block_secret(content_secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("gannet 1 block key", content_secret)
}

/// Builds the data block of `chunk`, whose hash is `digest`.
pub(super) fn seal_chunk(
    secret: &[u8; 32],
    chunk: &[u8],
    digest: &Digest,
    padding: Padding,
) -> SealedBlock {
    compress_chunk(chunk, |body, encoding| {
        // The key must cover the compressed bytes: another zstd release may emit others.
        let digest = match encoding {
            RAW_ENCODING => *digest,
            _ => compute_digest(body),
        };
        seal(
            secret,
            &DATA_HEADER,
            body,
            &digest,
            encoding | padding.get_flag(),
        )
    })
}

/// Builds the data block of `chunk` whose key is `key`, if one of `secrets` gives that key.
pub(super) fn reseal_chunk(
    secrets: &[[u8; 32]],
    chunk: &[u8],
    key: &[u8; 32],
) -> Option<SealedBlock> {
    compress_chunk(chunk, |body, encoding| {
        let digest = compute_digest(body);
        let (secret, encoding) = (secrets.iter())
            .flat_map(|secret| [(secret, encoding), (secret, encoding | PADDED_FLAG)])
            .find(|(secret, encoding)| {
                derive_key(secret, &DATA_HEADER, &digest, *encoding)[..] == *key
            })?;
        Some(seal(secret, &DATA_HEADER, body, &digest, encoding))
    })
}

/// Returns the length of the body of a data block for `chunk`.
pub fn measure_compressed(chunk: &[u8]) -> u64 {
    compress_chunk(chunk, |body, _| body.len() as u64)
}

/// Builds a delta block that links to `children` and encrypts `body`, and returns its level too.
pub(super) fn seal_delta(
    secret: &[u8; 32],
    base_level: u8,
    children: &[Child],
    body: &[u8],
    encoding: u8,
) -> (u8, SealedBlock) {
    let mut header = Vec::new();
    let level = write_delta_header(&mut header, base_level, children);
    let encoding = encoding | PADDED_FLAG;
    (
        level,
        seal(secret, &header, body, &compute_digest(body), encoding),
    )
}

/// Builds a manifest block that links to `children` and encrypts `body`.
pub(super) fn seal_manifest(
    secret: &[u8; 32],
    level: u8,
    children: &[Child],
    body: &[u8],
) -> SealedBlock {
    let mut header = Vec::new();
    write_header(&mut header, level, children);
    seal(secret, &header, body, &compute_digest(body), RAW_ENCODING)
}

/// Replaces `buffer` with the stored bytes of block `id`, without checking their hash.
pub(super) fn load_block(
    source: &(impl BlockSource + ?Sized),
    id: &BlockId,
    buffer: &mut Vec<u8>,
) -> Result<(), ContentError> {
    if source.read_unverified(id, buffer)? {
        Ok(())
    } else {
        Err(ContentError::MissingBlock { id: *id })
    }
}

/// Classifies a failure to open block `id`: damage on this device, or a defect that its author made.
pub(super) fn diagnose_defect(
    source: &(impl BlockSource + ?Sized),
    id: &BlockId,
    defect: BlockDefect,
) -> ContentError {
    let mut bytes = Vec::new();
    match load_block(source, id, &mut bytes) {
        Ok(()) if compute_block_id(&bytes) == *id => ContentError::InvalidBlock { id: *id, defect },
        Ok(()) => source
            .discard_damaged(id)
            .err()
            .unwrap_or(ContentError::MissingBlock { id: *id }),
        Err(error) => error,
    }
}

/// Decrypts the data block in `buffer` and returns the index at which its `size` bytes now start.
pub(super) fn open_chunk(
    buffer: &mut Vec<u8>,
    key: &[u8; 32],
    size: u64,
) -> Result<usize, BlockDefect> {
    match buffer.first() {
        Some(&actual) if actual != 0 => {
            return Err(BlockDefect::WrongLevel {
                expected: 0,
                actual,
            });
        }
        _ => {}
    }
    if buffer.len() as u64 > size.saturating_mul(2).saturating_add(MAX_OVERHEAD_BYTES) {
        let length = buffer.len();
        return Err(BlockDefect::Overlong { length, size });
    }
    let start = match open(buffer, DATA_HEADER.len(), key)? {
        RAW_ENCODING => DATA_HEADER.len(),
        ZSTD_ENCODING => {
            *buffer = decompress_frame(
                &buffer[DATA_HEADER.len()..],
                size.min(MAX_CHUNK_BYTES as u64),
            )?;
            0
        }
        encoding => return Err(reject_encoding(encoding)),
    };
    match (buffer.len() - start) as u64 {
        actual if actual == size => Ok(start),
        actual => Err(BlockDefect::WrongSize {
            expected: size,
            actual,
        }),
    }
}

/// Decompresses a zstd frame of at most `size` bytes of content.
pub(super) fn decompress_frame(frame: &[u8], size: u64) -> Result<Vec<u8>, BlockDefect> {
    DECOMPRESSOR
        .with_borrow_mut(|zstd| zstd.decompress(frame, size as usize))
        .map_err(|_| BlockDefect::Decompression { size })
}

/// Decodes the manifest or delta `bytes`, and returns its parts with the payload decrypted.
pub(super) fn open_parent(
    bytes: Vec<u8>,
    key: &[u8; 32],
    expected_level: Option<u8>,
) -> Result<BlockParts, BlockDefect> {
    match open_any_parent(bytes, key, expected_level)? {
        (parts, RAW_ENCODING) => Ok(parts),
        (_, encoding) => Err(reject_encoding(encoding)),
    }
}

/// Like [`open_parent`], but accepts any encoding and returns it.
pub(super) fn open_any_parent(
    mut bytes: Vec<u8>,
    key: &[u8; 32],
    expected_level: Option<u8>,
) -> Result<(BlockParts, u8), BlockDefect> {
    let parts = BlockParts::decode(Bytes::copy_from_slice(&bytes))?;
    if let Some(expected) = expected_level.filter(|&level| level != parts.level) {
        return Err(BlockDefect::WrongLevel {
            expected,
            actual: parts.level,
        });
    }
    let header_length = bytes.len() - parts.payload.len();
    let encoding = open(&mut bytes, header_length, key)?;
    let payload = gannet_model::keys::share_secret_bytes(bytes).slice(header_length..);
    Ok((BlockParts { payload, ..parts }, encoding))
}

pub(super) fn seal(
    secret: &[u8; 32],
    header: &[u8],
    body: &[u8],
    body_digest: &Digest,
    encoding: u8,
) -> SealedBlock {
    let key = derive_key(secret, header, body_digest, encoding);
    let block = encrypt(&key, header, body, encoding);
    SealedBlock { block, key }
}

/// Returns the uncompressed data block of `chunk` under `key` that has `length` bytes, if any can.
pub(super) fn seal_raw_chunk(chunk: &[u8], key: &[u8; 32], length: u64) -> Option<VerifiedBlock> {
    let padding = match length == compute_exact_length(chunk) {
        true => Padding::Exact,
        false => Padding::Padded,
    };
    (chunk.len() <= MAX_CHUNK_BYTES)
        .then(|| encrypt(key, &DATA_HEADER, chunk, RAW_ENCODING | padding.get_flag()))
}

/// Returns the content of the data block `block`, if [`seal_raw_chunk`] gives that block again.
pub(super) fn open_raw_chunk(block: &VerifiedBlock, key: &[u8; 32]) -> Option<Vec<u8>> {
    let (mut chunk, length) = (block.as_bytes().to_vec(), block.as_bytes().len() as u64);
    if !chunk.starts_with(&DATA_HEADER)
        || open(&mut chunk, DATA_HEADER.len(), key) != Ok(RAW_ENCODING)
    {
        return None;
    }
    chunk.drain(..DATA_HEADER.len());
    // Another writer may pad differently.
    let is_reproduced = length == compute_exact_length(&chunk)
        || seal_raw_chunk(&chunk, key, length)?.get_id() == block.get_id();
    is_reproduced.then_some(chunk)
}

/// Returns the length of the data block of `chunk` without compression and padding.
fn compute_exact_length(chunk: &[u8]) -> u64 {
    (DATA_HEADER.len() + chunk.len() + 1 + TAG_BYTES) as u64
}

fn encrypt(key: &[u8; 32], header: &[u8], body: &[u8], encoding: u8) -> VerifiedBlock {
    let padded_body;
    let body = if encoding & PADDED_FLAG == 0 {
        body
    } else {
        let zeros = vec![0; get_padded_length(body.len()) - body.len()];
        padded_body = [body, &zeros, &(zeros.len() as u16).to_le_bytes()].concat();
        &padded_body
    };
    let mut bytes = Vec::with_capacity(header.len() + body.len() + 1 + TAG_BYTES);
    bytes.extend_from_slice(header);
    create_cipher(key)
        .seal_out_of_place_append(
            get_nonce(),
            Aad::from(header),
            body,
            &[encoding],
            &mut bytes,
        )
        .expect("a block is far below the AES-GCM message limit");
    VerifiedBlock::new(bytes).expect("chunks and manifests fit in MAX_BLOCK_BYTES")
}

/// Calls `action` with the body of a data block for `chunk`, and with the body's encoding.
fn compress_chunk<T>(chunk: &[u8], action: impl FnOnce(&[u8], u8) -> T) -> T {
    COMPRESSOR.with_borrow_mut(|(compressor, compressed)| {
        compressed.clear();
        compressed.reserve(zstd::zstd_safe::compress_bound(chunk.len()));
        match compressor.compress_to_buffer(chunk, compressed) {
            Ok(length) if length < chunk.len() - chunk.len() / MIN_SAVING_DIVISOR => {
                action(compressed, ZSTD_ENCODING)
            }
            _ => action(chunk, RAW_ENCODING),
        }
    })
}

fn derive_key(
    secret: &[u8; 32],
    header: &[u8],
    body_digest: &Digest,
    encoding: u8,
) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(
        blake3::Hasher::new_keyed(secret)
            .update(body_digest)
            .update(&[encoding])
            .update(header)
            .finalize()
            .into(),
    )
}

/// Decrypts in place, truncates `buffer` to the header and the body, and returns the encoding.
fn open(buffer: &mut Vec<u8>, header_length: usize, key: &[u8; 32]) -> Result<u8, BlockDefect> {
    let (header, payload) = buffer
        .split_at_mut_checked(header_length)
        .ok_or(BlockDefect::Authentication)?;
    let plaintext = create_cipher(key)
        .open_in_place(get_nonce(), Aad::from(header), payload)
        .map_err(|_| BlockDefect::Authentication)?;
    let (&encoding, body) = plaintext.split_last().ok_or(DecodeError::Truncated {
        expected: 1,
        actual: 0,
    })?;
    let padding_length = match body.last_chunk() {
        _ if encoding & PADDED_FLAG == 0 => 0,
        count => 2 + count.map_or(0, |count| usize::from(u16::from_le_bytes(*count))),
    };
    let body_length = (body.len().checked_sub(padding_length)).ok_or(DecodeError::Truncated {
        expected: padding_length,
        actual: body.len(),
    })?;
    buffer.truncate(header_length + body_length);
    Ok(encoding & !PADDED_FLAG)
}

fn create_cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("AES-256 takes a 32-byte key"))
}

fn get_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

fn reject_encoding(encoding: u8) -> BlockDefect {
    BlockDefect::Malformed(DecodeError::InvalidValue {
        field: "block encoding",
        value: encoding.into(),
    })
}
