//! A device's side of the block store's plain files, in which received media is stored once.

use std::{io, path::Path, sync::Weak};

use gannet_content::{
    ContentError, list_plain_children, open_plain_chunk, read_missing_chunks, seal_plain_chunk,
};
use gannet_core::{PeerKey, RepositoryId, block::VerifiedBlock};
use gannet_model::BlockContent;
use gannet_platform::{clone_file, vfs::File};
use gannet_store::blocks::{PlainFileHooks, PlainPart};

use crate::{LocalDevice, LocalRepository, Result, device::DeviceParts};

/// The block store belongs to the device, so the reference is weak.
#[derive(Debug)]
pub(crate) struct DeviceHooks(pub Weak<DeviceParts>);

impl PlainFileHooks for DeviceHooks {
    fn list_children(&self, block: &VerifiedBlock, part: &PlainPart) -> Vec<PlainPart> {
        list_plain_children(block, part)
    }

    fn open_chunk(&self, block: &VerifiedBlock, part: &PlainPart) -> Option<Vec<u8>> {
        open_plain_chunk(block, part)
    }

    fn seal_chunk(&self, chunk: &[u8], part: &PlainPart, length: u64) -> Option<VerifiedBlock> {
        seal_plain_chunk(chunk, part, length)
    }

    /// Only a relay issues tickets.
    fn is_relay(&self, repository: &RepositoryId, remote: &PeerKey) -> bool {
        let device = self.0.upgrade().map(LocalDevice);
        (device.and_then(|device| {
            device
                .get_store()
                .ok()?
                .get_checkpoint(remote, repository)
                .ok()
        }))
        .is_some_and(|checkpoint| checkpoint.ticket.is_some())
    }
}

impl LocalRepository {
    /// Completes the plain file of `content`, which has `size` bytes, verifies it, and creates `path` as its clone.
    /// Returns `false` if there is no such file, or if the file system does not clone it.
    pub fn clone_plain_file(&self, content: &BlockContent, size: u64, path: &Path) -> Result<bool> {
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let parts = store.list_plain_parts(&id, &content.root)?;
        let opened = (!parts.is_empty()).then(|| store.create_plain_file(&id, &content.root));
        let Some(Ok(file)) = opened.map(|opened| opened.map(File::new)) else {
            return Ok(false);
        };
        let write_chunk = |offset, chunk: &[u8]| {
            let mut stored = vec![0; chunk.len()];
            if file.read_exact_at(&mut stored, offset).is_ok() && stored == chunk {
                return Ok(());
            }
            file.write_all_at(chunk, offset)
        };
        let present = parts.into_iter().map(|(part, _)| part);
        match read_missing_chunks(&self.get_blocks()?, (content, size), present, write_chunk) {
            Ok(true) => {}
            Err(error @ ContentError::Storage(_)) => return Err(error.into()),
            // Reading the content in the ordinary way reports the cause.
            Ok(false) | Err(_) => return Ok(false),
        }
        if !has_content(&file, content, size).unwrap_or(false) {
            store.check_plain_file(&id, &content.root)?;
            return Ok(false);
        }
        // This frees the space that XFS has preallocated beyond the end.
        let _ = file.set_len(size);
        Ok(clone_file(&store.get_plain_path(&id, &content.root), path).is_ok())
    }
}

fn has_content(file: &File, content: &BlockContent, size: u64) -> io::Result<bool> {
    let mut hasher = blake3::Hasher::new();
    Ok(hasher.update_reader(file)?.count() == size && hasher.finalize() == content.digest)
}
