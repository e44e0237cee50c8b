//! Reads the small image of a photograph, which arrives before the file.

use gannet_content::{ContentError, create_preview, read_preview};
use gannet_core::{PREVIEWED_BYTES, is_media_path, may_have_preview};

use crate::{ContentRef, FileEntry, Repository, Result};

/// The result of [`Repository::read_preview`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Preview {
    /// A JPEG of at most 16 KiB. Its author made it, and only its blocks are verified: it may differ from the file.
    Image(Vec<u8>),
    /// The file may have one, which has not arrived.
    Pending,
    /// The file has none.
    Absent,
}

impl Repository {
    /// Returns the preview of `entry`. One is made from the file if that is here and has none, as a small JPEG,
    /// or one that release 0.4.0 wrote.
    pub fn read_preview(&self, entry: &FileEntry) -> Result<Preview> {
        let mut is_pending = false;
        if let ContentRef::Blocks(content) = &entry.content {
            match read_preview(&self.local.get_blocks()?, content, entry.size) {
                Ok(Some(bytes)) => return Ok(Preview::Image(bytes)),
                Ok(None)
                | Err(ContentError::InvalidBlock { .. } | ContentError::DigestMismatch { .. }) => {}
                Err(ContentError::MissingBlock { .. }) => {
                    is_pending = may_have_preview(&entry.path, entry.size)
                }
                Err(error) => return Err(error.into()),
            }
        }
        let files = self.manage_files();
        if is_media_path(&entry.path)
            && entry.size <= *PREVIEWED_BYTES.end()
            && files.check_readable_files(&[entry])? == [true]
        {
            let mut bytes = Vec::new();
            files.write_content(entry, &mut bytes)?;
            return Ok(create_preview(&bytes).map_or(Preview::Absent, Preview::Image));
        }
        Ok(if is_pending {
            Preview::Pending
        } else {
            Preview::Absent
        })
    }
}
