//! Converts what release 0.2.0 stored about updates. [`Workdir::upgrade_unread_files`] runs once for each working directory.

use std::time::Duration;

use gannet_core::codec::{DecodeError, Reader};
use gannet_platform::vfs::File;
use gannet_workdir_rules::{EarlierBases, UnknownBase};

use super::{
    Workdir,
    access_times::convert_unread_mark,
    filesystem::{Directory, DirectoryCache},
    record::Record,
    state::StateUpdate,
    unread_links::LINK_DIRECTORY_NAME,
};
use crate::Result;

/// How far that release set the access time of an unread file below its modification time.
const UNREAD_OFFSET: Duration = Duration::from_secs(1);

impl Workdir {
    /// Gives each updated file the versions before its update as its earlier base, and converts its unread mark and
    /// its link, which is named by inode. It changes ctimes.
    pub(super) fn upgrade_unread_files(&self) -> Result<()> {
        let links = &self.state.unread_links;
        let link_path =
            (self.root_path.join(gannet_model::STATE_DIRECTORY_NAME)).join(LINK_DIRECTORY_NAME);
        let link_directory = Directory::open(&link_path).ok();
        let mut directories = DirectoryCache::new(&self.root);
        let (tree, mut update) = (self.repository.get_tree()?, StateUpdate::default());
        self.state
            .try_for_each_record(|path, record| -> Result<()> {
                if record.earlier_bases.get_unknown_base().is_none() {
                    return Ok(());
                }
                let (inode, link_name) = (record.stat.inode, record.stat.inode.to_string());
                let convert_mark = |file: &File| {
                    !record.is_database()
                        && file.read_stat().is_ok_and(|stat| stat.inode == inode)
                        && convert_unread_mark(file, &record.stat, UNREAD_OFFSET).unwrap_or(false)
                };
                // Either step suffices unless the file was replaced, so the second also covers a failure of the first.
                if (link_directory.as_ref())
                    .and_then(|directory| directory.open_file(&link_name).ok())
                    .is_some_and(|(file, _)| convert_mark(&file))
                {
                    let _ = links.insert(&path, &link_path.join(link_name));
                }
                if (directories.open_parent(&path))
                    .and_then(|(directory, _)| self.open_guarded(directory, &path))
                    .is_ok_and(|file| convert_mark(&file))
                {
                    self.link_unread_file(&path, inode, &record.earlier_bases);
                }
                if !record.earlier_bases.has_known_base() {
                    let graph = self.repository.load_version_graph(&tree, &record.base)?;
                    let parents = (record.base.versions.iter())
                        .flat_map(|version| graph.get_parents(version));
                    let parents = Vec::from_iter(parents.copied());
                    if !parents.is_empty() {
                        let earlier_bases = EarlierBases::default().with_replaced(&parents, false);
                        (update.records).push((
                            path,
                            Some(Record {
                                earlier_bases,
                                ..record
                            }),
                        ));
                    }
                }
                Ok(())
            })?;
        Ok(self.state.apply(&update)?)
    }
}

/// Reads the line samples that follow a record of release 0.2.0, also in the journal of an interrupted checkout.
pub(super) fn skip_line_samples(reader: &mut Reader) -> Result<EarlierBases, DecodeError> {
    reader.read_array::<2>()?;
    reader.read_list("sample count", reader.len(), |reader| {
        reader.read_array::<32>()?;
        reader.read_list("line count", reader.len(), |reader| {
            Ok((
                reader.read_array::<8>()?,
                reader.read_varint()?,
                reader.read_varint()?,
            ))
        })
    })?;
    Ok(EarlierBases::default().with_unknown_base(UnknownBase::OF_NO_REMOVED_FILE))
}
