//! The body that names a state of the history, or deletes that name.

use bytes::Bytes;
use gannet_core::{
    Locator, OperationId,
    codec::{DecodeError, Reader, Writer},
};

use crate::MAX_LABEL_NAME_BYTES;

/// The most heads that fit in one body.
pub const MAX_TAG_HEAD_COUNT: usize = 700;

/// The plaintext of a body of the kind [`TAG`](crate::kinds::TAG).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TagBody {
    Creation {
        name: String,
        /// The Unix time that its author states.
        time_s: i64,
        /// Covers the paths, contents and flags of the state's files.
        digest: [u8; 32],
        heads: Vec<Locator>,
    },
    /// Deletes the tag that this operation created.
    Deletion(OperationId),
}

impl TagBody {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        output.write_u8(matches!(self, Self::Deletion(_)).into());
        match self {
            Self::Creation {
                name,
                time_s,
                digest,
                heads,
            } => {
                output.write_bytes(name.as_bytes());
                output.write_signed(*time_s);
                output.extend(digest);
                output.write_list(heads, |output, head| output.write_locator(head));
            }
            Self::Deletion(id) => output.extend(id.0),
        }
        output
    }

    /// Ignores any bytes after the known fields, which a later release may add.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        if reader.read_bool("tag deletion flag")? {
            return Ok(Self::Deletion(OperationId(reader.read_array()?)));
        }
        let name = reader.read_bytes("tag name", MAX_LABEL_NAME_BYTES)?;
        Ok(Self::Creation {
            name: String::from_utf8_lossy(&name).into_owned(),
            time_s: reader.read_signed()?,
            digest: reader.read_array()?,
            heads: reader.read_list("tag head count", MAX_TAG_HEAD_COUNT, Reader::read_locator)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use gannet_core::{LogId, MAX_BODY_BYTES};

    use super::*;

    #[test]
    fn largest_tag_fits_a_body_and_no_prefix_of_it_decodes() {
        let head = Locator {
            log: LogId(std::array::from_fn(|_| 1)),
            sequence: 1 << 40,
            id: OperationId([2; 32]),
        };
        let body = TagBody::Creation {
            name: "n".repeat(MAX_LABEL_NAME_BYTES),
            time_s: i64::MIN,
            digest: [3; 32],
            heads: vec![head; MAX_TAG_HEAD_COUNT],
        };
        let bytes = Bytes::from(body.encode());
        assert!(gannet_core::codec::get_padded_length(bytes.len()) + 256 < MAX_BODY_BYTES);
        assert_eq!(TagBody::decode(bytes.clone()).unwrap(), body);
        for length in (0..400).chain([bytes.len() - 1]) {
            assert!(TagBody::decode(bytes.slice(..length)).is_err(), "{length}");
        }
    }
}
