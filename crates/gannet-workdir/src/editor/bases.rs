//! The versions of one path that a client may have.

use gannet_content::Digest;
use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_local::FileEntry;
use gannet_model::{Base, TreePath};

/// The most versions of one path. The oldest is never dropped.
const MAX_BASE_COUNT: usize = 16;

/// A file that a client has downloaded or uploaded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ClientBase {
    /// Where an edit of it is committed. It is another path than the client's after an upload in doubt.
    pub target: TreePath,
    /// It has no version while the commit of an upload may or may not have happened.
    pub base: Base,
    pub digest: Digest,
    pub is_upload: bool,
}

/// The files that a client has had at one path, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ClientBases(pub Vec<ClientBase>);

impl ClientBase {
    pub fn from_entry(entry: &FileEntry, is_upload: bool) -> Self {
        Self {
            target: entry.path.clone(),
            base: entry.base.clone(),
            digest: *entry.content.get_digest(),
            is_upload,
        }
    }

    /// Returns the base of an upload that is about to be committed at `target`.
    pub fn new_pending(target: &TreePath, digest: Digest) -> Self {
        Self {
            target: target.clone(),
            base: Base {
                source_path: target.clone(),
                versions: Vec::new(),
            },
            digest,
            is_upload: true,
        }
    }

    pub fn is_pending(&self) -> bool {
        self.base.versions.is_empty()
    }
}

impl ClientBases {
    /// Returns the number of downloads since the last upload, plus that upload.
    pub fn count_active(&self) -> usize {
        (self.0.iter().position(|base| base.is_upload)).map_or(self.0.len(), |index| index + 1)
    }

    pub fn get_active(&self) -> &[ClientBase] {
        &self.0[..self.count_active()]
    }

    pub fn find_digest(&self, digest: &Digest) -> Option<usize> {
        self.0.iter().position(|base| base.digest == *digest)
    }

    /// Makes `base` the newest.
    pub fn add_base(&mut self, mut base: ClientBase) {
        // A download of the last upload must not make the files before that active again.
        if let Some(index) = self
            .find_digest(&base.digest)
            .filter(|_| !base.is_pending())
        {
            let replaced = self.0.remove(index);
            match self.0.get_mut(index) {
                _ if index == 0 => base.is_upload |= replaced.is_upload,
                Some(older) if replaced.is_upload && !base.is_upload => older.is_upload = true,
                _ => {}
            }
        }
        self.0.insert(0, base);
        if self.0.len() > MAX_BASE_COUNT {
            let dropped = self.0.remove(MAX_BASE_COUNT - 1);
            self.0[MAX_BASE_COUNT - 1].is_upload |= dropped.is_upload;
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        output.write_list(&self.0, |output, base| {
            output.write_bytes(base.target.as_bytes());
            base.base.encode(output);
            output.write_raw(&base.digest);
            output.write_raw(&[u8::from(base.is_upload)]);
        });
        output
    }

    pub fn decode(bytes: Vec<u8>) -> Result<Self, DecodeError> {
        let decode_base = |reader: &mut Reader| {
            Ok(ClientBase {
                target: TreePath::decode(reader)?,
                base: Base::decode(reader)?,
                digest: reader.read_array()?,
                is_upload: reader.read_array()? == [1],
            })
        };
        (Reader::new(bytes).read_list("base count", MAX_BASE_COUNT, decode_base)).map(Self)
    }
}
