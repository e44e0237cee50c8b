//! Comparing the catalog with a listing of the storage.

use std::collections::HashMap;

use super::Catalog;
use crate::{
    PackError, PackInfo,
    pack::{PACK_DIRECTORY, parse_pack_key},
};

impl Catalog {
    /// Returns the listed packs whose objects are absent or have another length. It downloads no pack.
    ///
    /// It also deletes the objects that this catalog has dropped and that exist again: a put can arrive
    /// after its timeout, or from a fenced writer.
    pub fn audit(&self) -> Result<Vec<PackInfo>, PackError> {
        // Every other number in this range is listed, a shard or dropped, and only a listed one can be in use.
        let (numbers, head) = {
            let head = &self.lock_state()?.head;
            (head.first_number..head.next_number, head.clone())
        };
        let is_settled = |number: &u64| numbers.contains(number) && !head.reserved.contains(number);
        self.verify_ownership()?;
        let mut lengths = HashMap::new();
        for index in 0..=u8::MAX {
            let objects = (self.storage).list(&format!("{PACK_DIRECTORY}/{index:02x}"))?;
            let objects = objects.into_iter();
            lengths.extend(
                objects.filter_map(|object| Some((parse_pack_key(&object.key)?, object.length))),
            );
        }
        self.verify_ownership()?;
        let mut damaged_packs = Vec::new();
        for index in 0..=u8::MAX {
            for pack in self.list_shard(index)? {
                match lengths.remove(&pack.number) {
                    _ if !is_settled(&pack.number) => {}
                    Some(length) if length == pack.length => {}
                    Some(_) => damaged_packs.push(pack),
                    // A listing may omit an object.
                    None => match self.read_range(&pack, 0..1) {
                        Err(PackError::Lost { .. }) => damaged_packs.push(pack),
                        Err(PackError::Dropped { .. }) | Ok(_) => {}
                        Err(error) => return Err(error),
                    },
                }
            }
        }
        for number in head.shards.values() {
            lengths.remove(number);
        }
        lengths.retain(|number, _| is_settled(number));
        if !lengths.is_empty() {
            self.lock_state()?.head.dropped.extend(lengths.into_keys());
            self.commit(&[], &[])?;
        }
        self.delete_dropped()?;
        Ok(damaged_packs)
    }
}
