//! What a host does after it has lost power, before its daemons start.

use std::fs;

use anyhow::Result;

use super::{Run, documents::get_document_path, media::save_media};
use crate::{
    documents::DocumentKind,
    report::{Item, Progress},
};

/// Writes the files again whose saves were interrupted, as their users would. Otherwise a daemon would commit
/// a torn file, which is no version that was saved. A transaction and an append of a few rows are atomic.
pub fn repeat_interrupted_saves(run: &Run, progress: &Progress) -> Result<()> {
    for item in &progress.interrupted_items {
        eprintln!("resuming: the save of {item:?} was interrupted");
        match *item {
            Item::Media(index) => save_media(run, index)?,
            Item::Version(index, last_version) => {
                let document = &run.plan.documents[index];
                if let DocumentKind::Csv | DocumentKind::Markdown = document.kind {
                    let file = tempfile::NamedTempFile::new()?;
                    (0..=last_version).try_for_each(|version| {
                        run.plan.write_version(index, version, file.path())
                    })?;
                    let path = get_document_path(run, document.editor_index, index);
                    fs::write(path, fs::read(file.path())?)?;
                }
            }
        }
    }
    Ok(())
}
