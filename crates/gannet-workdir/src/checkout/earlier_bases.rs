//! Which versions an editor may still have of a file that a checkout writes. It does no I/O.

use gannet_local::FileEntry;
use gannet_workdir_rules::EarlierBases;

use crate::{displaced_files::Displacement, record::Record};

/// What was at a path before its file is written. `is_unread` is proof that no program has read that file.
pub(super) enum Predecessor<'a> {
    None,
    Replaced {
        record: &'a Record,
        is_unread: bool,
    },
    /// The file that was last removed from the path, or the one that is renamed to it.
    Removed {
        record: Box<Record>,
        is_unread: bool,
    },
}

/// What a written file inherits from its [`Predecessor`].
pub(super) struct Inheritance {
    pub earlier_bases: EarlierBases,
    /// Whether a program may already have loaded the content, under the file's former path or before its removal.
    pub is_loaded: bool,
}

pub(super) fn derive_inheritance(
    entry: &FileEntry,
    predecessor: Predecessor,
    displacement: Option<Displacement>,
) -> Inheritance {
    let is_replacement = matches!(predecessor, Predecessor::Replaced { .. });
    let unknown_base = displacement
        .filter(|displacement| {
            (displacement.has_removal || !is_replacement) && !entry.is_conflict()
        })
        .map(|displacement| displacement.unknown_base);
    let add_unknown_base =
        |bases| (unknown_base.into_iter()).fold(bases, EarlierBases::with_unknown_base);
    let has_content = |record: &Record| record.content.get_digest() == entry.content.get_digest();
    let (earlier_bases, is_loaded) = match predecessor {
        Predecessor::None => (add_unknown_base(EarlierBases::default()), false),
        Predecessor::Replaced { record, is_unread } => {
            let bases =
                (record.earlier_bases.clone()).with_replaced(&record.base.versions, is_unread);
            (add_unknown_base(bases), false)
        }
        // The same version returns, as after `pin`, or the same content of a file that had no update. It is no earlier base of itself.
        Predecessor::Removed { record, is_unread }
            if (record.base.overlaps(&entry.base) || record.earlier_bases.is_empty())
                && has_content(&record) =>
        {
            (record.earlier_bases, !is_unread)
        }
        // An editor may still have the file that was removed from this path.
        Predecessor::Removed { record, is_unread }
            if record.base.source_path == entry.base.source_path =>
        {
            let is_restored = !is_unread && has_content(&record);
            let mut bases = (record.earlier_bases).with_replaced(&record.base.versions, is_unread);
            if is_restored {
                bases.allow_deletion();
            }
            (add_unknown_base(bases), false)
        }
        // See `store_displaced_bases`.
        Predecessor::Removed { mut record, .. } => {
            let is_loaded =
                has_content(&record) && record.earlier_bases.remove_newest(&record.base.versions);
            (record.earlier_bases, is_loaded)
        }
    };
    Inheritance {
        earlier_bases,
        is_loaded,
    }
}
