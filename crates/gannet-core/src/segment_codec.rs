//! The encoding of segments, on disk and on the wire.
//!
//! An encoder and its decoder keep equal dictionaries of the ids that they have seen, so a predecessor
//! that is earlier in the same stream costs one or two bytes. A stored segment is a stream of one.

use std::{collections::HashMap, hash::Hash};

use bytes::Bytes;

use crate::{
    Body, Changes, EpochId, GrantId, Locator, LogId, MAX_DEPENDENCY_COUNT, MAX_OPERATION_BYTES,
    MAX_SEGMENT_OPERATION_COUNT, OperationId, Origin, Segment,
    codec::{DecodeError, Reader, Writer},
    operation::CHANGES_TAG,
};

/// An upper bound on the encoding of one well-formed segment.
pub const MAX_ENCODED_SEGMENT_BYTES: usize = MAX_OPERATION_BYTES + 8 * 1024;

/// A dictionary restarts empty when it reaches this size.
const DICTIONARY_CAPACITY: usize = 4096;
/// Tags a `Changes` body with no root, in the epoch of the previous `Changes` body of the stream.
const SHORT_CHANGES_TAG: u8 = 5;

impl Segment {
    /// Returns the self-contained encoding that stores use.
    pub fn encode(&self) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(256 + self.get_body_length());
        SegmentEncoder::default().encode(self, &mut buffer);
        buffer
    }

    /// Reads the result of [`Segment::encode`].
    pub fn decode(input: impl Into<Bytes>) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(input);
        let segment = SegmentDecoder::default().decode(&mut reader)?;
        reader.finish()?;
        Ok(segment)
    }
}

/// Encodes a stream of segments.
#[derive(Debug, Default)]
pub struct SegmentEncoder {
    names: EncoderDictionary<[u8; 32]>,
    locators: EncoderDictionary<Locator>,
    epoch: Option<EpochId>,
}

impl SegmentEncoder {
    /// Appends `segment`.
    pub fn encode<W: Writer>(&mut self, segment: &Segment, writer: &mut W) {
        match &segment.origin {
            Origin::Genesis => writer.write_u8(0),
            Origin::NewLog(grant) => {
                writer.write_u8(1);
                writer.write_raw(&grant.0);
            }
            Origin::After(previous) => {
                writer.write_u8(2);
                self.write_locator(previous, writer);
            }
        }
        writer.write_list(&segment.dependencies, |writer, dependency| {
            self.write_locator(dependency, writer)
        });
        writer.write_list(&segment.bodies, |writer, body| {
            self.write_body(body, writer)
        });
        writer.write_raw(&segment.signature);
    }

    /// Adds `locator` to the dictionary. The decoder must do the same at the same point of the stream.
    pub fn remember(&mut self, locator: Locator) {
        self.names.insert(locator.log.0);
        self.locators.insert(locator);
    }

    fn write_body(&mut self, body: &Body, writer: &mut impl Writer) {
        match body {
            Body::Changes(changes)
                if changes.roots.is_empty() && self.epoch == Some(changes.epoch) =>
            {
                writer.write_u8(SHORT_CHANGES_TAG);
                writer.write_bytes(&changes.ciphertext);
            }
            Body::Changes(changes) => {
                self.epoch = Some(changes.epoch);
                writer.write_u8(CHANGES_TAG);
                self.write_name(changes.epoch.0, writer);
                changes.encode_after_epoch(writer);
            }
            _ => body.encode(writer),
        }
    }

    /// Appends `locator`, as a reference if the dictionary has it.
    pub fn write_locator(&mut self, locator: &Locator, writer: &mut impl Writer) {
        if !self.locators.write_reference(*locator, writer) {
            self.write_name(locator.log.0, writer);
            writer.write_varint(locator.sequence);
            writer.write_raw(&locator.id.0);
        }
    }

    fn write_name(&mut self, name: [u8; 32], writer: &mut impl Writer) {
        if !self.names.write_reference(name, writer) {
            writer.write_raw(&name);
        }
    }
}

/// Decodes what a [`SegmentEncoder`] wrote.
#[derive(Debug, Default)]
pub struct SegmentDecoder {
    names: DecoderDictionary<[u8; 32]>,
    locators: DecoderDictionary<Locator>,
    epoch: Option<EpochId>,
}

impl SegmentDecoder {
    /// Reads one segment.
    pub fn decode(&mut self, reader: &mut Reader) -> Result<Segment, DecodeError> {
        let origin = match reader.read_bounded("origin tag", 2)? {
            0 => Origin::Genesis,
            1 => Origin::NewLog(GrantId(reader.read_array()?)),
            _ => Origin::After(self.read_locator(reader)?),
        };
        Ok(Segment {
            origin,
            dependencies: reader.read_list("dependency count", MAX_DEPENDENCY_COUNT, |reader| {
                self.read_locator(reader)
            })?,
            bodies: reader.read_list("operation count", MAX_SEGMENT_OPERATION_COUNT, |reader| {
                self.read_body(reader)
            })?,
            signature: reader.read_array()?,
        })
    }

    /// Mirrors [`SegmentEncoder::remember`].
    pub fn remember(&mut self, locator: Locator) {
        self.names.insert(locator.log.0);
        self.locators.insert(locator);
    }

    fn read_body(&mut self, reader: &mut Reader) -> Result<Body, DecodeError> {
        match (reader.read_u8()?, self.epoch) {
            (SHORT_CHANGES_TAG, Some(epoch)) => {
                let ciphertext = reader.read_bytes("ciphertext length", MAX_OPERATION_BYTES)?;
                Ok(Body::Changes(Changes {
                    epoch,
                    roots: Vec::new(),
                    ciphertext,
                }))
            }
            (CHANGES_TAG, _) => {
                let epoch = EpochId(self.names.read(reader, Reader::read_array)?);
                self.epoch = Some(epoch);
                Changes::decode_after_epoch(epoch, reader).map(Body::Changes)
            }
            (tag, _) => Body::decode_after_tag(tag, reader),
        }
    }

    /// Reads what [`SegmentEncoder::write_locator`] wrote.
    pub fn read_locator(&mut self, reader: &mut Reader) -> Result<Locator, DecodeError> {
        self.locators.read(reader, |reader| {
            Ok(Locator {
                log: LogId(self.names.read(reader, Reader::read_array)?),
                sequence: reader.read_sequence()?,
                id: OperationId(reader.read_array()?),
            })
        })
    }
}

#[derive(Debug)]
struct EncoderDictionary<T> {
    indexes: HashMap<T, usize, foldhash::fast::RandomState>,
    length: usize,
}

impl<T> Default for EncoderDictionary<T> {
    fn default() -> Self {
        Self {
            indexes: HashMap::default(),
            length: 0,
        }
    }
}

impl<T: Eq + Hash> EncoderDictionary<T> {
    /// Writes the distance back to `value` and returns true, or writes 0 to announce a literal.
    fn write_reference(&mut self, value: T, writer: &mut impl Writer) -> bool {
        let distance = self
            .indexes
            .get(&value)
            .map_or(0, |index| self.length - index);
        writer.write_varint(distance as u64);
        if distance == 0 {
            self.insert(value);
        }
        distance != 0
    }

    fn insert(&mut self, value: T) {
        if self.length == DICTIONARY_CAPACITY {
            *self = Self::default();
        }
        self.indexes.insert(value, self.length);
        self.length += 1;
    }
}

#[derive(Debug)]
struct DecoderDictionary<T>(Vec<T>);

impl<T> Default for DecoderDictionary<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Copy> DecoderDictionary<T> {
    fn read(
        &mut self,
        reader: &mut Reader,
        read_literal: impl FnOnce(&mut Reader) -> Result<T, DecodeError>,
    ) -> Result<T, DecodeError> {
        match reader.read_bounded("dictionary distance", self.0.len() as u64)? {
            0 => read_literal(reader).inspect(|value| self.insert(*value)),
            distance => Ok(self.0[self.0.len() - distance as usize]),
        }
    }

    fn insert(&mut self, value: T) {
        if self.0.len() == DICTIONARY_CAPACITY {
            self.0.clear();
        }
        self.0.push(value);
    }
}
