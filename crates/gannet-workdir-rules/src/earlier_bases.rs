//! The bases that an editor may still have in a buffer.

use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_model::VersionRef;

/// The most earlier bases of one file.
const MAX_BASE_COUNT: usize = 16;

/// The bases that updates have replaced since a file was last saved on this device, oldest first.
/// The oldest, which is that save if there was one, is never dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EarlierBases(Vec<Vec<VersionRef>>);

impl EarlierBases {
    /// Returns these bases once an update has replaced `base`. `is_unread` is proof that no program read it.
    pub fn with_replaced(mut self, base: &[VersionRef], is_unread: bool) -> Self {
        if !is_unread {
            if self.0.len() == MAX_BASE_COUNT {
                self.0.remove(1);
            }
            self.0.push(base.to_vec());
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the bases, newest first.
    pub fn iter(&self) -> impl Iterator<Item = &[VersionRef]> {
        self.0.iter().rev().map(Vec::as_slice)
    }

    /// Returns what a save supersedes that resembles the base at `index` of [`Self::iter`] most.
    ///
    /// Next to the dropped bases it may come from one of those. It then gets the oldest, because a
    /// merge against a base that is too new would take the records in between as deleted.
    pub fn get_superseded(&self, index: usize) -> &[VersionRef] {
        match self.0.len() - 1 - index {
            1 if self.0.len() == MAX_BASE_COUNT => &self.0[0],
            index => &self.0[index],
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_list(&self.0, |output, base| {
            output.write_list(base, |output, version| version.encode(output));
        });
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let decode_base = |reader: &mut Reader| {
            reader.read_list("version count", reader.len(), VersionRef::decode)
        };
        (reader.read_list("base count", MAX_BASE_COUNT, decode_base)).map(Self)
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
}
