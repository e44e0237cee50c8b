//! The decisions of a working directory, as functions without I/O. The real commit and checkout
//! call them, and so does the seeded simulation.
//!
//! Each working file has a *base*: the set of versions that it holds. An edit supersedes exactly that
//! set, and an update contains each member or a descendant of it, so a file only moves forward.
//!
//! | Question | Function |
//! |---|---|
//! | Which concurrent version has the plain name? | [`select_named`] |
//! | What is shown while the newest content is absent? | [`VersionGraph::list_intermediate_versions`] |
//! | May an open database be updated? | [`VersionGraph::is_linear_update`] and [`may_reuse_keys`] |
//! | Which base did a save come from? | [`find_origin`], among the [`EarlierBases`] |
//! | Which base did a gateway's upload come from? | [`find_upload_origin`] |
//! | Must the earlier bases be read for that? | [`RecordedSave::is_edit_of_current`], from the [`UpdateChanges`] |
//! | Does a deletion supersede an unread update? | [`EarlierBases::protects_from_deletion`] |
//! | Which missing file does a new one continue? | [`pair_paths`] |
//! | Which removed file does a save resemble? | [`LineSketch`] |
//! | Which unchanged files does a commit write again? | [`list_rewritten_paths`] |

mod archive;
mod earlier_bases;
mod graph;
mod keys;
mod naming;
mod origin;
mod renames;
mod rewrites;
mod sketch;
mod sqlite;

pub use self::{
    archive::{WINDOW_OVERLAP_BYTES, visit_archive_members, visit_windows},
    earlier_bases::{EarlierBases, UnknownBase},
    graph::VersionGraph,
    keys::may_reuse_keys,
    naming::{LiveVersion, Named, select_named},
    origin::{
        Difference, MAX_COMPARED_BYTES, MAX_UNREDUCED_BYTES, MissingRecords, Origin, RecordedSave,
        SaveEvidence, StaleSave, UpdateChanges, find_large_upload_origin, find_origin,
        find_upload_origin, is_mostly_shared, reduce_texts,
    },
    renames::{PathMatch, pair_paths},
    rewrites::list_rewritten_paths,
    sketch::LineSketch,
    sqlite::{RangeReader, read_slice_range, visit_page_joints},
};

/// The BLAKE3 hash of a file's content.
pub type Digest = [u8; 32];
