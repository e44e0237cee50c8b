//! Content as a sequence of byte ranges of other content.

use std::ops::Range;

use super::MAX_PIECES;

/// The address space of a piece's offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The content of the base.
    Base,
    /// [`super::layout::Sources::literals`].
    Literal,
    /// The concatenation of [`super::layout::Sources::chunks`].
    Chunks,
}

/// `length` bytes of `origin`, from `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    pub origin: Origin,
    pub offset: u64,
    pub length: u64,
}

/// Pieces in content order. None is empty, and none continues the one before it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct PieceTable {
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    /// The offset in the table's content at which the piece ends.
    end: u64,
    /// The piece's offset above two bits of origin.
    address: u64,
}

impl Piece {
    /// Returns the piece's offsets in its origin.
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }
}

impl PieceTable {
    /// Returns the table whose only piece is `range` of `origin`.
    pub fn from_range(origin: Origin, range: Range<u64>) -> Self {
        let mut table = Self::default();
        table.push(origin, range);
        table
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns the length of the content in bytes.
    pub fn get_size(&self) -> u64 {
        self.get_start(self.len())
    }

    /// Returns the bytes of content that come from `origin`.
    pub fn count_bytes(&self, origin: Origin) -> u64 {
        let pieces = self.iter().filter(|piece| piece.origin == origin);
        pieces.map(|piece| piece.length).sum()
    }

    /// Appends `range` of `origin` to the content.
    pub fn push(&mut self, origin: Origin, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let end = self.get_size() + (range.end - range.start);
        if let Some(index) = self.len().checked_sub(1)
            && let last = self.get_piece(index)
            && (last.origin, last.get_range().end) == (origin, range.start)
        {
            self.entries[index].end = end;
        } else {
            let address = range.start << 2 | origin as u64;
            self.entries.push(Entry { end, address });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Piece> {
        (0..self.len()).map(|index| self.get_piece(index))
    }

    /// Returns the pieces of `range` of the content, cut to that range.
    pub fn iter_range(&self, range: Range<u64>) -> impl Iterator<Item = Piece> {
        let first_index = (self.entries).partition_point(|entry| entry.end <= range.start);
        (first_index..self.len()).map_while(move |index| {
            let (piece, piece_start) = (self.get_piece(index), self.get_start(index));
            let start = piece_start.max(range.start);
            let end = self.entries[index].end.min(range.end);
            (start < end).then(|| Piece {
                offset: piece.offset + (start - piece_start),
                length: end - start,
                ..piece
            })
        })
    }

    /// Returns the table of the same content that refers to what `base` refers to, in place of
    /// `base`'s content. Returns `None` if that takes more than [`MAX_PIECES`].
    pub fn compose(&self, base: &Self) -> Option<Self> {
        let mut composed = Self::default();
        for piece in self.iter() {
            composed.push_composed(piece, base);
            if composed.len() > MAX_PIECES {
                return None;
            }
        }
        Some(composed)
    }

    /// Like [`Self::compose`] for `range` of the content, whose length bounds the result.
    pub fn compose_range(&self, range: Range<u64>, base: &Self) -> Self {
        let mut composed = Self::default();
        for piece in self.iter_range(range) {
            composed.push_composed(piece, base);
        }
        composed
    }

    fn push_composed(&mut self, piece: Piece, base: &Self) {
        match piece.origin {
            Origin::Base => self.extend(base.iter_range(piece.get_range())),
            origin => self.push(origin, piece.get_range()),
        }
    }

    fn get_start(&self, index: usize) -> u64 {
        (index.checked_sub(1)).map_or(0, |previous| self.entries[previous].end)
    }

    fn get_piece(&self, index: usize) -> Piece {
        let Entry { end, address } = self.entries[index];
        Piece {
            origin: [Origin::Base, Origin::Literal, Origin::Chunks][address as usize & 3],
            offset: address >> 2,
            length: end - self.get_start(index),
        }
    }
}

impl Extend<Piece> for PieceTable {
    fn extend<T: IntoIterator<Item = Piece>>(&mut self, pieces: T) {
        for piece in pieces {
            self.push(piece.origin, piece.get_range());
        }
    }
}

/// Composes `newest` with the `older` deltas of its chain, newest first, into a table without
/// [`Origin::Base`]. The last delta's base is the first `base_size` bytes of [`Origin::Chunks`].
pub(super) fn resolve_chain<'a>(
    newest: &PieceTable,
    mut older: impl Iterator<Item = &'a PieceTable>,
    base_size: u64,
) -> Option<PieceTable> {
    let composed = older.try_fold(newest.clone(), |table, base| table.compose(base))?;
    composed.compose(&PieceTable::from_range(Origin::Chunks, 0..base_size))
}
