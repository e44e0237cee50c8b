//! The local record of the catalog that a writer has used, which exposes a wrong or rolled-back storage.

use std::{fs, io, path::Path};

use gannet_core::{
    Encoded,
    codec::{DecodeError, Reader, Writer},
    generate_random,
};
use gannet_platform::filesystem;

use crate::{PackError, authentication::AuthenticationKey, local::describe_failure};

const CODE_KEY: &str = "state";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LocalState {
    pub catalog_id: [u8; 16],
    pub owner: [u8; 16],
    /// The latest generation that this owner is known to have written, or 0 before its first.
    pub generation: u64,
    /// Whether the catalog may list packs that the owner has not indexed.
    pub is_rebuilding: bool,
    /// The generation that the owner's index of content is known to have recorded.
    pub indexed_generation: u64,
}

impl LocalState {
    /// Reads the file at `path`, or returns the state of a new owner if it is absent.
    pub fn load(path: &Path, secret: &AuthenticationKey) -> Result<Self, PackError> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self {
                catalog_id: generate_random(),
                owner: generate_random(),
                generation: 0,
                is_rebuilding: true,
                indexed_generation: 0,
            }),
            result => {
                let content = result.map_err(describe_failure("read", path))?;
                let content = secret.verify_code(CODE_KEY, content.into()).ok();
                (content.and_then(|content| Self::from_bytes(content).ok())).ok_or_else(|| {
                    PackError::Rejected(format!(
                        "{} is damaged, or was written with another identity file. Restore the identity file, or delete this one",
                        path.display()
                    ))
                })
            }
        }
    }

    pub fn save(&self, path: &Path, secret: &AuthenticationKey) -> Result<(), PackError> {
        let content = secret.append_code(CODE_KEY, self.to_bytes());
        filesystem::replace_file(path, &content, 0o644).map_err(describe_failure("write", path))
    }
}

impl Encoded for LocalState {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_raw([self.catalog_id, self.owner].as_flattened());
        writer.write_varint(self.generation);
        writer.write_u8(self.is_rebuilding.into());
        writer.write_varint(self.indexed_generation);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            catalog_id: reader.read_array()?,
            owner: reader.read_array()?,
            generation: reader.read_varint()?,
            is_rebuilding: reader.read_bool("rebuild flag")?,
            indexed_generation: reader.read_varint()?,
        })
    }
}
