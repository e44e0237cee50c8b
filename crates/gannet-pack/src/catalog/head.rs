//! The format of the catalog: one mutable head, and up to 256 immutable shards.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{
    Encoded, RepositoryId,
    codec::{DecodeError, Reader, Writer},
};

use crate::{MAX_PACK_BYTES, PackInfo, PackKind};

/// Rows by repository and number.
pub(crate) type Rows = BTreeMap<(RepositoryId, u64), PackInfo>;

/// The only object that changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Head {
    /// Random, and constant for the catalog's life.
    pub id: [u8; 16],
    /// Random, and constant for the writer's state file.
    pub owner: [u8; 16],
    /// Random, and constant for the writer's process.
    pub session: [u8; 16],
    /// The number of writes of the head.
    pub generation: u64,
    /// The lowest object number that was reserved. An earlier catalog may have left objects below it.
    pub first_number: u64,
    /// The lowest object number that was never reserved.
    pub next_number: u64,
    /// The numbers under which the writer may upload. The next writer drops them.
    pub reserved: BTreeSet<u64>,
    /// The numbers of the objects that are to be deleted.
    pub dropped: BTreeSet<u64>,
    /// The object number of each shard, by the first byte of its repositories.
    pub shards: BTreeMap<u8, u64>,
    /// The rows that the shards lack.
    pub added: Rows,
    /// The rows that the shards may still have.
    pub removed: Rows,
}

impl Head {
    /// Returns the number of changes that no shard has.
    pub fn count_changes(&self) -> usize {
        self.added.len() + self.removed.len()
    }

    /// Returns the index of the shard with the most changes.
    pub fn find_most_changed_shard(&self) -> u8 {
        let mut counts = [0_usize; 256];
        for (repository, _) in self.added.keys().chain(self.removed.keys()) {
            counts[usize::from(repository.0[0])] += 1;
        }
        (0..=u8::MAX)
            .max_by_key(|index| counts[usize::from(*index)])
            .unwrap_or_default()
    }

    /// Returns the changes to the shard `index`.
    pub fn copy_changes(&self, index: u8) -> Changes {
        let select = |rows: &Rows| -> Rows {
            let rows = rows.iter().filter(|(key, _)| key.0.0[0] == index);
            rows.map(|(key, pack)| (*key, *pack)).collect()
        };
        Changes {
            added: select(&self.added),
            removed: select(&self.removed),
        }
    }
}

/// The difference between a shard's object and its current rows.
pub(crate) struct Changes {
    pub added: Rows,
    pub removed: Rows,
}

impl Changes {
    pub fn apply(&self, mut rows: Rows) -> Rows {
        rows.extend(&self.added);
        rows.retain(|key, _| !self.removed.contains_key(key));
        rows
    }
}

impl Encoded for Head {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_raw([self.id, self.owner, self.session].as_flattened());
        writer.write_varint(self.generation);
        writer.write_varint(self.first_number);
        writer.write_varint(self.next_number);
        for numbers in [&self.reserved, &self.dropped] {
            writer.write_varint(numbers.len() as u64);
            let mut previous = 0;
            for number in numbers {
                write_ascending(writer, &mut previous, *number);
            }
        }
        writer.write_varint(self.shards.len() as u64);
        for (index, number) in &self.shards {
            writer.write_u8(*index);
            writer.write_varint(*number);
        }
        write_rows(writer, &self.added);
        write_rows(writer, &self.removed);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let read_numbers = |reader: &mut Reader| {
            let mut previous = 0;
            let read_number = |reader: &mut Reader| read_ascending(reader, &mut previous);
            (reader.read_list("number count", reader.len(), read_number)).map(BTreeSet::from_iter)
        };
        Ok(Self {
            id: reader.read_array()?,
            owner: reader.read_array()?,
            session: reader.read_array()?,
            generation: reader.read_sequence()?,
            first_number: read_ascending(reader, &mut 0)?,
            next_number: read_ascending(reader, &mut 0)?,
            reserved: read_numbers(reader)?,
            dropped: read_numbers(reader)?,
            shards: BTreeMap::from_iter(reader.read_list("shard count", 256, |reader| {
                Ok((reader.read_u8()?, reader.read_varint()?))
            })?),
            added: read_rows(reader)?,
            removed: read_rows(reader)?,
        })
    }
}

/// Writes each repository once, followed by its rows.
pub(crate) fn write_rows(writer: &mut impl Writer, rows: &Rows) {
    let packs = Vec::from_iter(rows.values());
    let groups = Vec::from_iter(packs.chunk_by(|left, right| left.repository == right.repository));
    writer.write_list(&groups, |writer, group| {
        writer.write_raw(&group[0].repository.0);
        let mut previous = 0;
        writer.write_list(group, |writer, pack| {
            write_ascending(writer, &mut previous, pack.number);
            pack.kind.write(writer);
            writer.write_varint(pack.length);
            writer.write_varint(pack.trailer_length);
        });
    });
}

pub(crate) fn read_rows(reader: &mut Reader) -> Result<Rows, DecodeError> {
    let groups = reader.read_list("repository count", reader.len(), |reader| {
        let (repository, mut previous) = (RepositoryId(reader.read_array()?), 0);
        reader.read_list("pack count", reader.len(), |reader| {
            Ok(PackInfo {
                repository,
                number: read_ascending(reader, &mut previous)?,
                kind: PackKind::read(reader)?,
                length: reader.read_bounded("pack length", MAX_PACK_BYTES)?,
                trailer_length: reader.read_bounded("trailer length", MAX_PACK_BYTES)?,
            })
        })
    })?;
    let packs = groups.into_iter().flatten();
    Ok(packs.map(|pack| (get_row_key(&pack), pack)).collect())
}

pub(crate) fn get_row_key(pack: &PackInfo) -> (RepositoryId, u64) {
    (pack.repository, pack.number)
}

fn write_ascending(writer: &mut impl Writer, previous: &mut u64, number: u64) {
    writer.write_varint(number - std::mem::replace(previous, number));
}

fn read_ascending(reader: &mut Reader, previous: &mut u64) -> Result<u64, DecodeError> {
    *previous += reader.read_bounded("object number", i64::MAX as u64 - *previous)?;
    Ok(*previous)
}
