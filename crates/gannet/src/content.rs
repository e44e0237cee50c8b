//! File content as encrypted blocks, for [`RepositoryWriter::commit`](crate::RepositoryWriter::commit).

pub use gannet_content::{BlockDefect, ContentError, Digest, compute_digest};
pub use gannet_local::Importer;
