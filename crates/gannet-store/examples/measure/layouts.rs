//! Three layouts of the same opaque segments, each with a per-segment index row and a per-repository row.

use std::{
    fs::{File, OpenOptions},
    num::NonZeroU64,
    os::unix::fs::FileExt,
    path::Path,
};

use gannet_store::sqlite::{Database, Schema};
use rand::{Rng, RngExt, SeedableRng, rngs::SmallRng};
use rusqlite::OptionalExtension;

use crate::probe::*;

/// Repository, position, branch and bytes.
type Record = (u32, u32, u32, Vec<u8>);

trait Layout: Sync {
    fn append(&self, records: &[Record]);
    fn get_position(&self, repository: u32) -> u32;
    /// Reads `count` segments above `after`, and returns their total length.
    fn read(&self, repository: u32, after: u32, count: u32) -> usize;
}

/// SQLite alone, or an append file with a SQLite index.
struct Sqlite {
    database: Database,
    log: Option<File>,
    is_prefetched: bool,
}

impl Layout for Sqlite {
    fn append(&self, records: &[Record]) {
        let mut offset = 0;
        if let Some(log) = &self.log {
            offset = log.metadata().unwrap().len();
            let bytes = records
                .iter()
                .map(|record| record.3.as_slice())
                .collect::<Vec<_>>()
                .concat();
            log.write_all_at(&bytes, offset).unwrap();
            log.sync_data().unwrap();
        }
        self.database
            .write(|connection| {
                for (repository, position, branch, bytes) in records {
                    let value = if self.log.is_some() {
                        &bytes[..56]
                    } else {
                        bytes
                    };
                    let key = i64::from(*repository) << 32 | i64::from(*position);
                    connection
                        .prepare_cached("INSERT INTO segments VALUES (?1, ?2, ?3, ?4)")?
                        .execute((key, offset, bytes.len(), value))?;
                    connection
                        .prepare_cached("INSERT INTO sequences VALUES (?1, ?2, ?3)")?
                        .execute((repository, branch, position))?;
                    connection
                        .prepare_cached("REPLACE INTO repositories VALUES (?1, ?2)")?
                        .execute((repository, position))?;
                    offset += bytes.len() as u64;
                }
                Ok::<_, gannet_store::StoreError>(())
            })
            .unwrap();
    }

    fn get_position(&self, repository: u32) -> u32 {
        self.database
            .read(|connection| {
                let position = connection
                    .prepare_cached("SELECT position FROM repositories WHERE id = ?1")?
                    .query_row([repository], |row| row.get(0));
                Ok::<_, gannet_store::StoreError>(position.optional()?.unwrap_or(0))
            })
            .unwrap()
    }

    fn read(&self, repository: u32, after: u32, count: u32) -> usize {
        let key = i64::from(repository) << 32 | i64::from(after);
        let rows: Vec<(u64, u64, Vec<u8>)> = self
            .database
            .read(|connection| {
                let mut statement = connection.prepare_cached(
                    "SELECT offset, length, value FROM segments WHERE key > ?1 AND key <= ?2",
                )?;
                let rows =
                    statement.query_map([key, key + i64::from(count)], |row| row.try_into())?;
                Ok::<_, gannet_store::StoreError>(rows.collect::<Result<_, _>>()?)
            })
            .unwrap();
        if let Some(log) = &self.log {
            for (offset, length, _) in rows.iter().filter(|_| self.is_prefetched) {
                rustix::fs::fadvise(
                    log,
                    *offset,
                    NonZeroU64::new(*length),
                    rustix::fs::Advice::WillNeed,
                )
                .unwrap();
            }
            rows.iter().for_each(|(offset, length, _)| {
                log.read_exact_at(&mut vec![0; *length as usize], *offset)
                    .unwrap()
            });
        }
        assert_eq!(rows.len(), count as usize);
        rows.iter().map(|row| row.1 as usize).sum()
    }
}

struct Fjall {
    database: fjall::Database,
    segments: fjall::Keyspace,
    index: fjall::Keyspace,
}

fn encode_key(parts: &[u32]) -> Vec<u8> {
    parts.iter().flat_map(|part| part.to_be_bytes()).collect()
}

impl Layout for Fjall {
    fn append(&self, records: &[Record]) {
        let mut batch = self
            .database
            .batch()
            .durability(Some(fjall::PersistMode::SyncData));
        let mut positions = std::collections::HashMap::new();
        for (repository, position, branch, bytes) in records {
            batch.insert(
                &self.segments,
                encode_key(&[*repository, *position]),
                bytes.as_slice(),
            );
            batch.insert(
                &self.index,
                encode_key(&[*repository, *branch, *position]),
                [],
            );
            positions.insert(*repository, *position);
        }
        for (repository, position) in positions {
            batch.insert(
                &self.index,
                encode_key(&[repository]),
                position.to_be_bytes(),
            );
        }
        batch.commit().unwrap();
    }

    fn get_position(&self, repository: u32) -> u32 {
        self.index
            .get(encode_key(&[repository]))
            .unwrap()
            .map_or(0, |value| u32::from_be_bytes((*value).try_into().unwrap()))
    }

    fn read(&self, repository: u32, after: u32, count: u32) -> usize {
        let range = encode_key(&[repository, after + 1])..=encode_key(&[repository, after + count]);
        let lengths: Vec<_> = self
            .segments
            .range(range)
            .map(|item| item.value().unwrap().len())
            .collect();
        assert_eq!(lengths.len(), count as usize);
        lengths.iter().sum()
    }
}

fn open_layout(name: &str, directory: &Path) -> Box<dyn Layout> {
    if name == "fjall" {
        let database = fjall::Database::builder(directory)
            .cache_size(256 << 20)
            .open()
            .unwrap();
        let open_keyspace = |name| {
            database
                .keyspace(name, fjall::KeyspaceCreateOptions::default)
                .unwrap()
        };
        return Box::new(Fjall {
            segments: open_keyspace("segments"),
            index: open_keyspace("index"),
            database,
        });
    }
    let statements = &["CREATE TABLE segments (key INTEGER PRIMARY KEY, offset, length, value);
        CREATE TABLE sequences (repository, branch, position, PRIMARY KEY (repository, branch, position)) WITHOUT ROWID;
        CREATE TABLE repositories (id INTEGER PRIMARY KEY, position)"];
    let database = Database::open(
        &directory.join("index"),
        Schema {
            version: 1,
            statements,
            is_durable: name == "sqlite",
        },
    )
    .unwrap();
    let log = (name != "sqlite").then(|| {
        let log = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(directory.join("log"))
            .unwrap();
        rustix::fs::fadvise(&log, 0, None, rustix::fs::Advice::Random).unwrap();
        log
    });
    Box::new(Sqlite {
        database,
        log,
        is_prefetched: name == "log",
    })
}

/// Runs `phase` on the layout `name`: `sqlite`, `fjall`, `log` or `log-serial`.
pub fn run(name: &str, phase: &str, directory: &Path) {
    let weights = create_repository_weights();
    let mut layout = None;
    measure("open", || {
        layout
            .insert(open_layout(name, directory))
            .get_position(0)
            .to_string()
    });
    let layout = layout.unwrap();
    let append_group = |rng: &mut SmallRng, count| {
        let mut positions = std::collections::HashMap::new();
        let create_record = |_| {
            let repository = rng.sample(&weights) as u32;
            let position = positions
                .entry(repository)
                .or_insert_with(|| layout.get_position(repository));
            *position += 1;
            let mut bytes = vec![
                0;
                250 + draw_payload_lengths(rng)
                    .iter()
                    .map(|length| length + 60)
                    .sum::<usize>()
            ];
            rng.fill_bytes(&mut bytes);
            (repository, *position, rng.random_range(0..20), bytes)
        };
        let records: Vec<_> = (0..count).map(create_record).collect();
        layout.append(&records);
        records.iter().map(|record| record.3.len()).sum()
    };
    let read_latest = |repository, count: u32| {
        let end = layout.get_position(repository);
        (end.saturating_sub(count)..end)
            .step_by(64)
            .map(|after| layout.read(repository, after, 64.min(end - after)))
            .sum()
    };
    measure(phase, || match phase {
        "load" => {
            let mut rng = SmallRng::seed_from_u64(1);
            format!(
                "{} bytes",
                (0..350)
                    .map(|_| append_group(&mut rng, 10_000))
                    .sum::<usize>()
            )
        }
        "storm" => run_timed(8, 30_000, |rng| {
            read_latest(rng.sample(&weights) as u32, draw_range(rng, 1, 60) as u32)
        }),
        "catch-up" => run_timed(1, 50, |rng| read_latest(rng.sample(&weights) as u32, 350)),
        "clone" => run_timed(1, 1, |_| read_latest(3, 17_500)),
        "append-1" => run_timed(1, 1000, |rng| append_group(rng, 1)),
        "append-64" => run_timed(1, 300, |rng| append_group(rng, 64)),
        _ => panic!("unknown phase {phase}"),
    });
    // Leaves the files as a SIGKILL would.
    std::process::exit(0);
}
