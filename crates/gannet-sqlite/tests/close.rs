//! What closing a database does with its write-ahead log.

use gannet_sqlite::{Database, DatabaseError, Schema};

const SCHEMA: Schema = Schema {
    first_version: 1,
    statements: &["CREATE TABLE blobs (value BLOB)"],
    migrations: &[],
    is_durable: true,
};

#[test]
fn log_of_1_mib_is_checkpointed_only_to_save_space() {
    for (blob_bytes, saves_space, is_checkpointed) in [
        (1 << 20, false, false),
        (1 << 20, true, true),
        (3 << 20, false, true),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("index.sqlite");
        let insert_blob = |connection: &rusqlite::Connection| -> Result<_, DatabaseError> {
            Ok(connection.execute("INSERT INTO blobs VALUES (zeroblob(?1))", [blob_bytes])?)
        };
        let database = Database::open(&path, SCHEMA).unwrap();
        database.write(insert_blob).unwrap();
        if saves_space {
            database.save_space_at_close();
        }
        drop(database);
        let file_bytes = path.metadata().unwrap().len();
        assert_eq!(file_bytes > blob_bytes, is_checkpointed, "{blob_bytes}");
        let read_length = |connection: &rusqlite::Connection| -> Result<u64, DatabaseError> {
            Ok(connection.query_row("SELECT length(value) FROM blobs", [], |row| row.get(0))?)
        };
        let length = Database::open(&path, SCHEMA).unwrap().read(read_length);
        assert_eq!(length.unwrap(), blob_bytes);
    }
}
