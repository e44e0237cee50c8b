//! Where sealed packs are: in a bucket, which has a catalog, or on a volume.

use std::ops::Range;

use bytes::Bytes;
use gannet_pack::{Catalog, PackBuilder, PackError, PackInfo, PackKind, Trailer};
use gannet_store::blocks::sealed::SealedPack;

/// The upload of one pack. Dropping it unfinished stores nothing.
pub trait PackUpload {
    /// Writes the entries of `builder` and frees their content, if the location supports streaming.
    fn write_entries(&mut self, builder: &mut PackBuilder) -> Result<(), PackError>;

    /// Stores the pack durably. It is deleted after the next start, unless it is committed.
    fn finish_upload(self: Box<Self>, builder: &PackBuilder) -> Result<PackInfo, PackError>;
}

/// The methods of [`Catalog`] that a volume has too.
pub trait PackLocation: Send + Sync {
    /// Starts an upload, without any I/O.
    fn start_upload(&self) -> Box<dyn PackUpload + '_>;

    /// Makes uploaded packs count. After an error it can be repeated.
    fn commit(&self, packs: &[PackInfo]) -> Result<(), PackError>;

    /// Deletes packs, committed or not. After an error it can be repeated.
    fn delete(&self, packs: &[PackInfo]) -> Result<(), PackError>;

    fn read_trailer(&self, pack: &PackInfo) -> Result<Trailer, PackError>;

    fn read_range(&self, pack: &PackInfo, range: Range<u64>) -> Result<Bytes, PackError>;

    /// Fails unless the location is the right one, and its answers arrive intact.
    fn verify_location(&self) -> Result<(), PackError>;

    /// Fails unless a read of `pack` that has returned [`PackError::Corrupt`] shows damage to the stored object.
    fn confirm_read_error(&self, pack: &PackInfo) -> Result<(), PackError>;
}

impl PackUpload for &Catalog {
    /// An object is one request, which may be repeated, so `builder` keeps the content.
    fn write_entries(&mut self, _builder: &mut PackBuilder) -> Result<(), PackError> {
        Ok(())
    }

    fn finish_upload(self: Box<Self>, builder: &PackBuilder) -> Result<PackInfo, PackError> {
        self.upload(builder)
    }
}

impl PackLocation for Catalog {
    fn start_upload(&self) -> Box<dyn PackUpload + '_> {
        Box::new(self)
    }

    fn commit(&self, packs: &[PackInfo]) -> Result<(), PackError> {
        self.commit(packs, &[])
    }

    fn delete(&self, packs: &[PackInfo]) -> Result<(), PackError> {
        self.commit(&[], packs)?;
        self.delete_dropped()
    }

    fn read_trailer(&self, pack: &PackInfo) -> Result<Trailer, PackError> {
        self.read_trailer(pack)
    }

    fn read_range(&self, pack: &PackInfo, range: Range<u64>) -> Result<Bytes, PackError> {
        self.read_range(pack, range)
    }

    fn verify_location(&self) -> Result<(), PackError> {
        self.verify_ownership()
    }

    /// A response can be cut short in transit, so only a missing last byte counts.
    fn confirm_read_error(&self, pack: &PackInfo) -> Result<(), PackError> {
        match self.read_range(pack, pack.length.saturating_sub(1)..pack.length) {
            Ok(_) => Err(PackError::Unavailable(format!(
                "a response for the object {} was incomplete",
                pack.format_key()
            ))),
            Err(PackError::Corrupt { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// Returns the catalog's row for `pack`.
pub fn get_info(pack: &SealedPack) -> PackInfo {
    PackInfo {
        number: pack.object,
        repository: pack.repository,
        kind: PackKind::Content,
        length: pack.length,
        trailer_length: pack.trailer_length,
    }
}

/// Returns the index's row for the pack `info` on `volume`, without its number and its entries.
pub fn describe_pack(info: &PackInfo, volume: i64, tail_offset: u64) -> SealedPack {
    SealedPack {
        repository: info.repository,
        volume,
        object: info.number,
        length: info.length,
        trailer_length: info.trailer_length,
        tail_offset,
        ..SealedPack::default()
    }
}
