//! The migration list of a schema.

use gannet_sqlite::{Database, DatabaseError, Migration, Schema};

const OLD_SCHEMA: Schema = Schema {
    first_version: 2,
    statements: &["CREATE TABLE counts (value INTEGER); INSERT INTO counts VALUES (1)"],
    migrations: &[],
    is_durable: true,
};
const DOUBLE_VALUE: Migration = Migration::Sql("UPDATE counts SET value = 2 * value");

fn read_value(
    path: &std::path::Path,
    migrations: &'static [Migration],
) -> Result<u32, DatabaseError> {
    Database::open(
        path,
        Schema {
            migrations,
            ..OLD_SCHEMA
        },
    )?
    .read(|connection| Ok(connection.query_row("SELECT value FROM counts", [], |row| row.get(0))?))
}

#[test]
fn each_migration_runs_once_and_an_older_schema_refuses_the_result() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.sqlite");
    assert_eq!(read_value(&path, &[]).unwrap(), 1);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| assert_eq!(read_value(&path, &[DOUBLE_VALUE; 2]).unwrap(), 4));
        }
    });
    assert!(matches!(
        read_value(&path, &[DOUBLE_VALUE]),
        Err(DatabaseError::UnknownFormat {
            actual: 4,
            expected: 3,
            ..
        })
    ));
}

#[test]
fn failed_migration_leaves_the_old_version() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.sqlite");
    read_value(&path, &[]).unwrap();
    assert!(read_value(&path, &[DOUBLE_VALUE, Migration::Sql("DROP TABLE absent")]).is_err());
    assert_eq!(read_value(&path, &[]).unwrap(), 1);
}
