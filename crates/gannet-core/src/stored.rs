//! The encodings of the rows that a store keeps beside the segments.

use bytes::Bytes;

use crate::{
    Body, Branch, BranchIndex, Checkpoint, Checksum, Cursor, GrantId, MAX_CUTOFF_COUNT,
    MembershipRecord, OperationId, Point, SegmentEntry, Totals,
    codec::{DecodeError, Reader, Writer},
};

/// The bits of the optional last byte of a [`Checkpoint`].
const OVER_QUOTA_FLAG: u8 = 1;
const CURRENT_TICKET_FLAG: u8 = 2;

/// A value with a binary encoding.
pub trait Encoded: Sized {
    /// Appends the encoding.
    fn write<W: Writer>(&self, writer: &mut W);

    /// Reads one value.
    fn read(reader: &mut Reader) -> Result<Self, DecodeError>;

    /// Returns the encoding.
    fn to_bytes(&self) -> Vec<u8> {
        let mut buffer = Vec::new();
        self.write(&mut buffer);
        buffer
    }

    /// Reads a value that fills `input`.
    fn from_bytes(input: impl Into<Bytes>) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(input);
        let value = Self::read(&mut reader)?;
        reader.finish()?;
        Ok(value)
    }
}

impl Encoded for Cursor {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_varint(self.position);
        if self.position != 0 {
            writer.write_raw(&self.digest);
        }
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_sequence()? {
            0 => Self::default(),
            position => Self {
                position,
                digest: reader.read_array()?,
            },
        })
    }
}

impl Encoded for Point {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_varint(self.branch.into());
        writer.write_varint(self.sequence);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            branch: reader.read_bounded("branch index", BranchIndex::MAX.into())? as BranchIndex,
            sequence: reader.read_sequence()?,
        })
    }
}

impl Encoded for Totals {
    fn write<W: Writer>(&self, writer: &mut W) {
        self.cursor.write(writer);
        writer.write_varint(self.operation_count);
        writer.write_raw(&self.checksum.0);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            cursor: Cursor::read(reader)?,
            operation_count: reader.read_sequence()?,
            checksum: Checksum(reader.read_array()?),
        })
    }
}

impl Encoded for SegmentEntry {
    fn write<W: Writer>(&self, writer: &mut W) {
        self.get_cursor().write(writer);
        Point {
            branch: self.branch,
            sequence: self.first_sequence,
        }
        .write(writer);
        writer.write_varint(self.last_sequence - self.first_sequence);
        writer.write_varint(self.first_depth);
        writer.write_raw(&self.last_id.0);
        writer.write_varint(self.body_length.into());
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (cursor, first) = (Cursor::read(reader)?, Point::read(reader)?);
        Ok(Self {
            position: cursor.position,
            cursor_digest: cursor.digest,
            branch: first.branch,
            first_sequence: first.sequence,
            last_sequence: first.sequence + reader.read_sequence()?,
            first_depth: reader.read_sequence()?,
            last_id: OperationId(reader.read_array()?),
            body_length: reader.read_bounded("body length", u32::MAX.into())? as u32,
        })
    }
}

impl Encoded for Branch {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_raw(&self.grant.0);
        writer.write_option(self.parent.as_ref(), |writer, parent| parent.write(writer));
        writer.write_locator(&self.tip);
        writer.write_varint(self.tip_depth);
        writer.write_varint(self.last_position);
        writer.write_u8(self.is_head.into());
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            grant: GrantId(reader.read_array()?),
            parent: reader.read_option("parent flag", Point::read)?,
            tip: reader.read_locator()?,
            tip_depth: reader.read_sequence()?,
            last_position: reader.read_sequence()?,
            is_head: reader.read_bool("head flag")?,
        })
    }
}

impl Encoded for MembershipRecord {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_locator(&self.locator);
        self.point.write(writer);
        writer.write_varint(self.position);
        writer.write_varint(self.depth);
        writer.write_raw(&self.grant.0);
        writer.write_list(&self.cutoff, |writer, point| point.write(writer));
        self.body.encode(writer);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            locator: reader.read_locator()?,
            point: Point::read(reader)?,
            position: reader.read_sequence()?,
            depth: reader.read_sequence()?,
            grant: GrantId(reader.read_array()?),
            cutoff: reader.read_list("cutoff count", MAX_CUTOFF_COUNT, Point::read)?,
            body: Body::decode(reader)?.without_seals(),
        })
    }
}

impl Encoded for Checkpoint {
    fn write<W: Writer>(&self, writer: &mut W) {
        self.remote_cursor.write(writer);
        self.local_cursor.write(writer);
        writer.write_list(&self.acknowledged, Writer::write_locator);
        writer.write_option(self.ticket.as_ref(), |writer, ticket| {
            writer.write_raw(ticket)
        });
        let has_current_ticket = self.ticket.is_some() && !self.has_legacy_ticket;
        let flags = (u8::from(self.is_over_quota) * OVER_QUOTA_FLAG)
            | (u8::from(has_current_ticket) * CURRENT_TICKET_FLAG);
        if flags != 0 {
            writer.write_u8(flags);
        }
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut checkpoint = Self {
            remote_cursor: Cursor::read(reader)?,
            local_cursor: Cursor::read(reader)?,
            acknowledged: reader.read_list(
                "acknowledged count",
                reader.len(),
                Reader::read_locator,
            )?,
            ticket: reader.read_option("ticket flag", Reader::read_array)?,
            ..Self::default()
        };
        let flags = match reader.is_empty() {
            true => 0,
            false => reader.read_bounded(
                "checkpoint flags",
                (OVER_QUOTA_FLAG | CURRENT_TICKET_FLAG).into(),
            )? as u8,
        };
        checkpoint.is_over_quota = flags & OVER_QUOTA_FLAG != 0;
        checkpoint.has_legacy_ticket =
            checkpoint.ticket.is_some() && flags & CURRENT_TICKET_FLAG == 0;
        Ok(checkpoint)
    }
}
