//! The compressed form of the payloads of consecutive operations.
//!
//! The first operation carries them all, and the others have an empty ciphertext. They then share
//! one authentication tag, and their paths and times compress against each other.

use std::cell::RefCell;

use bytes::Bytes;
use gannet_core::{
    BlockId, Body,
    codec::{DecodeError, Reader, Writer, get_padded_length},
};

use super::{
    Context, FORMAT_BATCH, MAX_PAYLOAD_BYTES, Payload, PayloadError, Streams, TAG_BYTES,
    UnknownKind,
};
use crate::{
    VersionRef,
    keys::{SecretBytes, share_secret_bytes},
};

/// The most operations in one batch.
pub const MAX_BATCH_OPERATIONS: usize = 64;

const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::new(
        zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is a valid level"),
    );
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// A decompressed batch, whose payloads are decoded on demand.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The fields and the data of each payload.
    payloads: Vec<(Bytes, Bytes)>,
}

impl Batch {
    /// Returns the plaintext of 1 to [`MAX_BATCH_OPERATIONS`] `payloads`. One supersedes a version
    /// that an earlier one writes with [`VersionRef::for_unwritten`].
    pub fn encode(payloads: &[Payload]) -> Vec<u8> {
        let mut lengths = Vec::new();
        let mut streams = Streams {
            fields: Vec::new(),
            data: Some(Vec::with_capacity(
                payloads.iter().map(Payload::count_bytes).sum(),
            )),
        };
        lengths.write_list(payloads, |lengths, payload| {
            let (field_start, data_start) = (streams.fields.len(), streams.get_data().len());
            Context::new(&payload.list_roots(), payload.time_s)
                .write_payload(&mut streams, payload);
            lengths.write_varint((streams.fields.len() - field_start) as u64);
            lengths.write_varint((streams.get_data().len() - data_start) as u64);
        });
        lengths.append(&mut streams.fields);
        let frames = [lengths, streams.data.unwrap_or_default()]
            .map(SecretBytes)
            .map(|stream| {
                let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&stream.0));
                SecretBytes(frame.expect("the output has room for any frame"))
            });
        // The format and two lengths precede the frames. Growing would leave a copy of them.
        let max_length = 11 + frames[0].0.len() + frames[1].0.len();
        let mut plaintext = Vec::with_capacity(get_padded_length(max_length) + TAG_BYTES);
        plaintext.push(FORMAT_BATCH);
        frames
            .iter()
            .for_each(|frame| plaintext.write_bytes(&frame.0));
        // An exact compressed size would let a relay confirm a guess at the content.
        plaintext.resize(get_padded_length(plaintext.len()), 0);
        plaintext
    }

    /// Decompresses `plaintext`.
    pub fn decode(plaintext: Bytes) -> Result<Self, PayloadError> {
        let invalid = |field, value| DecodeError::InvalidValue { field, value }.into();
        let (length, mut reader) = (plaintext.len(), Reader::new(plaintext));
        match reader.read_u8()? {
            FORMAT_BATCH => {}
            0..FORMAT_BATCH => return Err(PayloadError::NotInBatch),
            format => {
                return Err(PayloadError::Unsupported(UnknownKind::Format(format)));
            }
        }
        let mut fields = Reader::new(decompress_frame(
            &reader.read_bytes("frame length", length)?,
        )?);
        let mut data = Reader::new(decompress_frame(
            &reader.read_bytes("frame length", length)?,
        )?);
        if get_padded_length(length - reader.len()) != length {
            return Err(invalid("padding length", reader.len() as u64));
        }
        let lengths = fields.read_list("payload count", MAX_BATCH_OPERATIONS, |fields| {
            let mut read_length =
                || fields.read_bounded("payload length", MAX_PAYLOAD_BYTES as u64);
            Ok((read_length()? as usize, read_length()? as usize))
        })?;
        let mut payloads = Vec::with_capacity(lengths.len());
        for (field_length, data_length) in lengths {
            payloads.push((fields.read_raw(field_length)?, data.read_raw(data_length)?));
        }
        fields.finish()?;
        data.finish()?;
        Ok(Self { payloads })
    }

    /// Decodes the payload at `index`, whose operation lists `roots`. `get_version` returns the
    /// version that the operation at a lower index writes.
    pub fn read_payload(
        &self,
        index: usize,
        roots: &[BlockId],
        get_version: impl Fn(usize) -> VersionRef,
    ) -> Result<Payload, PayloadError> {
        let (fields, data) = self.payloads.get(index).ok_or(PayloadError::NotInBatch)?;
        let streams = Streams {
            fields: Reader::new(fields.clone()),
            data: Some(Reader::new(data.clone())),
        };
        let get_version = |other: u64| (other < index as u64).then(|| get_version(other as usize));
        Payload::read(streams, roots, &get_version)
    }
}

/// Returns whether an earlier operation carries the payload of `body`.
pub fn is_continuation(body: &Body) -> bool {
    matches!(body, Body::Changes(changes) if changes.ciphertext.is_empty())
}

/// Returns the index of the body that starts the batch of the last of `bodies`, if it is among them.
pub fn find_batch_start(bodies: &[Body]) -> Option<usize> {
    let mut candidates = bodies.iter().enumerate().rev().take(MAX_BATCH_OPERATIONS);
    candidates.find_map(|(index, body)| (!is_continuation(body)).then_some(index))
}

pub(super) fn decompress_frame(frame: &[u8]) -> Result<Bytes, PayloadError> {
    let stated_length = zstd::zstd_safe::get_frame_content_size(frame)
        .ok()
        .flatten();
    let capacity = stated_length.map_or(MAX_PAYLOAD_BYTES, |length| {
        length.min(MAX_PAYLOAD_BYTES as u64) as usize
    });
    let output =
        DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(frame, capacity));
    (output
        .ok()
        .map(share_secret_bytes)
        .filter(|output| output.len() <= MAX_PAYLOAD_BYTES))
    .ok_or(PayloadError::Decompression)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, FileData, TreePath};

    /// Every later build must read it.
    const FROZEN_BATCH: &[u8] = b"\
        \x02\x45\x28\xb5\x2f\xfd\x20\x52\xe5\x01\x00\x44\x03\x02\x27\x16\x26\x07\x80\xc8\xce\xb4\
        \x0d\x05\x43\x6f\x75\x6e\x74\x01\x00\x0f\x64\x61\x74\x61\x2f\x63\x6f\x75\x6e\x74\x73\x2e\
        \x63\x73\x76\x01\xd8\x04\x01\xff\xc7\xce\xb4\x0d\x05\x01\x01\xff\xc7\xce\xb4\x0d\x05\x01\
        \x00\x54\xa2\x2a\x03\x1e\x28\xb5\x2f\xfd\x20\x1d\xad\x00\x00\x78\x2c\x2c\x05\x66\x69\x72\
        \x73\x74\x06\x73\x65\x63\x6f\x6e\x64\x01\x00\x32\xc0\x02\x00\x00";

    #[test]
    fn frozen_batch_decodes() {
        let [stored, batched] = [300, 301].map(|depth| VersionRef {
            depth,
            id_prefix: [depth as u8; 16],
        });
        let create_payload = |content: &'static str, superseded| Payload {
            time_s: 1_800_000_000,
            message: "Count".into(),
            changes: vec![Change {
                path: TreePath::new("data/counts.csv").unwrap(),
                file: Some(FileData::new_inline(content, 5)),
                supersedes: vec![superseded],
            }],
            ..Payload::default()
        };
        let batch = Batch::decode(FROZEN_BATCH.into()).unwrap();
        let actual = [0, 1].map(|index| batch.read_payload(index, &[], |_| batched).unwrap());
        assert_eq!(
            actual,
            [
                create_payload("first", stored),
                create_payload("second", batched)
            ]
        );
    }
}
