//! Finds the versions of any repository by their digest. It is only a hint, which a device can compute again.

use gannet_core::RepositoryId;
use rusqlite::OptionalExtension;

use crate::{BlockStore, StoreError, blocks::index::get_repository_number};

/// `file_digests` has the first 8 bytes of a digest, and the position of a segment that writes such a file.
/// `digest_positions` has the history position up to which a repository's files are in it.
pub(crate) const DIGEST_UPGRADE: &str = "
    CREATE TABLE file_digests (
        prefix BLOB NOT NULL, repository INTEGER NOT NULL, position INTEGER NOT NULL,
        PRIMARY KEY (prefix, repository, position)) WITHOUT ROWID;
    CREATE TABLE digest_positions (repository INTEGER PRIMARY KEY, position INTEGER NOT NULL);
";

/// The most segments that are returned for one digest.
const MAX_MATCH_COUNT: usize = 8;

impl BlockStore {
    /// Returns the last `end_position` of [`Self::add_file_digests`], or 0.
    pub fn get_digest_position(&self, repository: &RepositoryId) -> Result<u64, StoreError> {
        self.read_repository(repository, |connection, number| {
            let mut select = connection
                .prepare_cached("SELECT position FROM digest_positions WHERE repository = ?1")?;
            Ok(select
                .query_row([number], |row| row.get(0))
                .optional()?
                .unwrap_or(0))
        })
    }

    /// Records the digest and the position of each of `files`, which are those of `repository` up to `end_position`.
    pub fn add_file_digests(
        &self,
        repository: &RepositoryId,
        files: &[([u8; 32], u64)],
        end_position: u64,
    ) -> Result<(), StoreError> {
        self.get_index().write_recomputable(|connection| {
            let number = get_repository_number(connection, repository)?;
            let mut insert = connection
                .prepare_cached("INSERT OR IGNORE INTO file_digests VALUES (?1, ?2, ?3)")?;
            for (digest, position) in files {
                insert.execute((&digest[..8], number, position))?;
            }
            connection
                .prepare_cached("REPLACE INTO digest_positions VALUES (?1, ?2)")?
                .execute((number, end_position))?;
            Ok(())
        })
    }

    /// Returns, for each of `digests`, the repository and position of some segments that may write such a file.
    pub fn find_file_digests(
        &self,
        digests: &[[u8; 32]],
    ) -> Result<Vec<Vec<(RepositoryId, u64)>>, StoreError> {
        self.get_index().read(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT id, position FROM file_digests CROSS JOIN block_repositories ON number = repository WHERE prefix = ?1",
            )?;
            let find_digest = |digest: &[u8; 32]| {
                let rows = select.query_map([&digest[..8]], |row| Ok((RepositoryId(row.get(0)?), row.get(1)?)))?;
                Ok(rows.take(MAX_MATCH_COUNT).collect::<Result<_, _>>()?)
            };
            digests.iter().map(find_digest).collect()
        })
    }
}
