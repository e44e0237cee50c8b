//! The bases that an editor may still have in a buffer.

use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_model::{Base, TreePath, VersionRef};

/// The most earlier bases of one file.
const MAX_BASE_COUNT: usize = 16;

/// The bases that updates have replaced since a file was last saved on this device, oldest first.
/// The oldest, which is that save if there was one, is never dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EarlierBases {
    bases: Vec<EarlierBase>,
    unknown_base: Option<UnknownBase>,
    /// Whether the file has returned with the content that was deleted, and no update has arrived since.
    is_deletion_allowed: bool,
}

/// A version that an editor may have, and of which neither the path nor the content is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UnknownBase {
    /// It may be any file that was removed under this id or a higher one.
    pub first_removal_id: u64,
}

impl UnknownBase {
    /// One that is known to be no removed file.
    pub const OF_NO_REMOVED_FILE: Self = Self {
        first_removal_id: i64::MAX as u64,
    };
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct EarlierBase {
    versions: Vec<VersionRef>,
    /// The path of `versions`, if the file was renamed since.
    former_path: Option<TreePath>,
    /// Whether a program kept the file open while an update replaced it.
    was_open: bool,
}

impl EarlierBases {
    /// Returns these bases once an update has replaced `base`. `is_unread` is proof that no program read it.
    pub fn with_replaced(mut self, base: &[VersionRef], is_unread: bool) -> Self {
        self.is_deletion_allowed = false;
        if !is_unread {
            self.push_base(EarlierBase {
                versions: base.to_vec(),
                former_path: None,
                was_open: false,
            });
        }
        self
    }

    /// Returns these bases, followed by `renamed`, which are those of a file that was renamed from `former_path`.
    pub fn with_renamed(mut self, renamed: Self, former_path: &TreePath) -> Self {
        self = renamed
            .unknown_base
            .into_iter()
            .fold(self, Self::with_unknown_base);
        for mut base in renamed.bases {
            base.former_path.get_or_insert_with(|| former_path.clone());
            if !self.bases.contains(&base) {
                self.push_base(base);
            }
        }
        self
    }

    /// Returns these bases with `unknown_base`.
    pub fn with_unknown_base(mut self, unknown_base: UnknownBase) -> Self {
        self.unknown_base = self.unknown_base.into_iter().chain([unknown_base]).min();
        self
    }

    /// Returns these bases of a file at `path`, preceded by `base` if there is room for it.
    pub fn with_oldest(mut self, base: Base, path: &TreePath) -> Self {
        let base = EarlierBase {
            versions: base.versions,
            former_path: Some(base.source_path).filter(|former_path| former_path != path),
            was_open: false,
        };
        if self.bases.len() + 1 < MAX_BASE_COUNT && !self.bases.contains(&base) {
            self.bases.insert(0, base);
        }
        self
    }

    /// Records that the file returns after a deletion, so that the next one supersedes it, read or not.
    pub fn allow_deletion(&mut self) {
        self.is_deletion_allowed = true;
    }

    /// Returns whether a deletion must leave the file's update alone, if provably nobody read that.
    ///
    /// Most files with only an unknown base are new ones, so their deletion stands unless the commit `has_new_file`,
    /// which may be the same file, renamed and overwritten.
    pub fn protects_from_deletion(&self, has_new_file: bool) -> bool {
        (self.has_known_base() || has_new_file && self.unknown_base.is_some())
            && !self.is_deletion_allowed
    }

    fn push_base(&mut self, base: EarlierBase) {
        if self.bases.len() == MAX_BASE_COUNT {
            self.bases.remove(1);
        }
        self.bases.push(base);
    }

    /// Removes the newest base if it has `versions`, and returns whether it did.
    pub fn remove_newest(&mut self, versions: &[VersionRef]) -> bool {
        self.bases
            .pop_if(|base| base.versions == versions)
            .is_some()
    }

    /// Records that a program kept the newest base open while an update replaced it.
    pub fn mark_newest_open(&mut self) {
        if let Some(base) = self.bases.last_mut() {
            base.was_open = true;
        }
    }

    /// Returns a bit for each base in the order of [`Self::iter`], which [`Self::mark_newest_open`] has set.
    pub fn get_open_mask(&self) -> u64 {
        (self.bases.iter()).fold(0, |mask, base| mask << 1 | u64::from(base.was_open))
    }

    /// Restores the result of [`Self::get_open_mask`], which [`Self::encode`] omits.
    pub fn set_open_mask(&mut self, mask: u64) {
        for (index, base) in self.bases.iter_mut().rev().enumerate() {
            base.was_open = mask >> index & 1 != 0;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bases.is_empty() && self.unknown_base.is_none()
    }

    /// Returns whether [`Self::iter`] has a base.
    pub fn has_known_base(&self) -> bool {
        !self.bases.is_empty()
    }

    pub fn get_unknown_base(&self) -> Option<UnknownBase> {
        self.unknown_base
    }

    /// Iterates over the known bases, newest first.
    pub fn iter(&self) -> impl Iterator<Item = &[VersionRef]> {
        self.bases.iter().rev().map(|base| base.versions.as_slice())
    }

    /// Like [`Self::iter`], with the path of each base, for a file whose current path is `path`.
    pub fn iter_with_paths(&self, path: &TreePath) -> impl Iterator<Item = Base> {
        self.bases.iter().rev().map(|base| Base {
            source_path: base.former_path.as_ref().unwrap_or(path).clone(),
            versions: base.versions.clone(),
        })
    }

    /// Returns what a save supersedes that resembles the base at `index` of [`Self::iter`] most.
    ///
    /// Next to the dropped bases it may come from one of those. It then gets the oldest, because a
    /// merge against a base that is too new would take the records in between as deleted.
    /// A change supersedes only versions of its own path, so a base under a former path gives none.
    pub fn get_superseded(&self, index: usize) -> &[VersionRef] {
        let base = match self.bases.len() - 1 - index {
            1 if self.bases.len() == MAX_BASE_COUNT => &self.bases[0],
            index => &self.bases[index],
        };
        match base.former_path {
            Some(_) => &[],
            None => &base.versions,
        }
    }

    pub fn has_former_paths(&self) -> bool {
        self.bases.iter().any(|base| base.former_path.is_some())
    }

    /// Appends the encoding, which ends with the former paths if [`Self::has_former_paths`].
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_list(&self.bases, |output, base| {
            output.write_list(&base.versions, |output, version| version.encode(output));
        });
        for base in self.bases.iter().filter(|_| self.has_former_paths()) {
            output.write_option(base.former_path.as_ref(), |output, path| {
                output.write_bytes(path.as_bytes())
            });
        }
    }

    pub fn decode(reader: &mut Reader, has_former_paths: bool) -> Result<Self, DecodeError> {
        let mut bases = reader.read_list("base count", MAX_BASE_COUNT, |reader| {
            Ok(EarlierBase {
                versions: reader.read_list("version count", reader.len(), VersionRef::decode)?,
                former_path: None,
                was_open: false,
            })
        })?;
        for base in bases.iter_mut().filter(|_| has_former_paths) {
            base.former_path = reader.read_option("former path flag", TreePath::decode)?;
        }
        // Earlier releases encoded an unknown base as one without versions.
        let has_unknown_base = bases.iter().any(|base| base.versions.is_empty());
        bases.retain(|base| !base.versions.is_empty());
        Ok(Self {
            bases,
            unknown_base: has_unknown_base.then_some(UnknownBase::OF_NO_REMOVED_FILE),
            is_deletion_allowed: false,
        })
    }

    /// Returns whether [`Self::encode_extension`] has anything to add to [`Self::encode`].
    pub fn has_extension(&self) -> bool {
        self.unknown_base.is_some() || self.is_deletion_allowed
    }

    pub fn encode_extension(&self, output: &mut Vec<u8>) {
        output.write_option(self.unknown_base.as_ref(), |output, base| {
            output.write_varint(base.first_removal_id)
        });
        output.write_u8(self.is_deletion_allowed.into());
    }

    pub fn decode_extension(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        let first_removal_id = reader.read_option("unknown base flag", Reader::read_varint)?;
        self.unknown_base =
            first_removal_id.map(|first_removal_id| UnknownBase { first_removal_id });
        self.is_deletion_allowed = reader.read_bool("deletion flag")?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::tests::list_versions;

    #[test]
    fn oldest_base_survives_any_number_of_updates() {
        let bases = (1..100).fold(EarlierBases::default(), |bases, depth| {
            bases.with_replaced(&list_versions(&[depth]), depth == 98)
        });
        let depths = Vec::from_iter(bases.iter().map(|base| base[0].depth));
        assert_eq!((&depths[..2], &depths[14..]), (&[99, 97][..], &[84, 1][..]));
        let superseded = [13, 14, 15].map(|index| bases.get_superseded(index)[0].depth);
        assert_eq!(superseded, [85, 1, 1]);
    }

    #[test]
    fn bases_keep_their_paths_through_renames_and_encoding() {
        let [first, second, third] = ["a", "b", "c"].map(TreePath::new_unchecked);
        let mut bases = EarlierBases::default();
        for (depth, path) in [(1, &first), (2, &second)] {
            let renamed = bases.with_replaced(&list_versions(&[depth]), false);
            bases = EarlierBases::default().with_renamed(renamed, path);
        }
        let bases = bases.with_replaced(&list_versions(&[3]), false);
        let paths = Vec::from_iter(bases.iter_with_paths(&third).map(|base| base.source_path));
        assert_eq!(paths, [third, second, first]);
        assert_eq!(
            [0, 1, 2].map(|index| bases.get_superseded(index).len()),
            [1, 0, 0]
        );
        let mut bytes = Vec::new();
        bases.encode(&mut bytes);
        assert_eq!(
            EarlierBases::decode(&mut Reader::new(bytes), true).unwrap(),
            bases
        );
    }
}
