//! What `dav-server` sees of the repositories during one request. Its changes of files succeed and have no effect.

use std::{
    fmt,
    future::ready,
    io::{SeekFrom, Write},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use bytes::{Buf, Bytes};
use data_encoding::HEXLOWER;
use dav_server::{
    davpath::DavPath,
    fs::{
        DavDirEntry, DavFile, DavFileSystem, DavMetaData, DavProp, FsError, FsFuture, FsResult,
        FsStream, OpenOptions, ReadDirMeta,
    },
};
use gannet::content::Digest;
use gannet::editor::{DigestPrefix, EditorFile, FileReader, Node};
use gannet_platform::vfs::File;
use hyper::StatusCode;
use parking_lot::Mutex;
use tokio::task::block_in_place;

use crate::{
    Client,
    failure::Failure,
    handler::Handler,
    listing::Listing,
    location::Location,
    properties::{decode_properties, is_same_property, patch_properties},
};

/// The state of one request.
pub(crate) struct Exchange {
    pub handler: Arc<Handler>,
    pub start_time: Instant,
    pub client: Client,
    pub location: Location,
    /// What is at `location`. It is read once, so that the conditions, the headers and the body agree.
    pub node: Option<Node>,
    /// The decoded path of `location` below the root, without a trailing separator.
    pub path: Vec<u8>,
    /// The content of a `GET`.
    pub reader: Option<Arc<FileReader>>,
    /// What a `PROPFIND` has yet to answer.
    pub listing: Mutex<Listing>,
    /// The body of a `PUT`.
    pub spool: Mutex<Option<Spool>>,
    /// Why a call failed, which `FsError` cannot say.
    pub failure: Mutex<Option<Failure>>,
    /// Whether the body's last read records the download, so that one which is cut earlier gives the client no base.
    pub has_unrecorded_download: AtomicBool,
}

pub(crate) struct Spool {
    pub file: File,
    pub size: u64,
    /// The modification time that the client has asked for.
    pub modified: Option<SystemTime>,
}

#[derive(Clone)]
pub(crate) struct RequestFileSystem(pub Arc<Exchange>);

#[derive(Clone, Debug)]
struct Metadata {
    file: Option<Box<EditorFile>>,
    start_time: SystemTime,
}

struct DirectoryEntry(String, Metadata);

struct OpenFile {
    exchange: Arc<Exchange>,
    offset: u64,
}

impl Exchange {
    /// Records that the client has the file of this request, if that is a `GET`.
    pub fn record_download(&self) -> Result<(), Failure> {
        if let (Location::Within(access, Some(path)), Some(Node::File(file))) =
            (&self.location, &self.node)
            && self.reader.is_some()
            && !self.client.is_read_only
        {
            block_in_place(|| access.editor.record_download(file))?;
            (self.handler.cache).remove_unsettled_upload(&access.to_client_path(path));
        }
        Ok(())
    }

    fn to_metadata(&self, node: Node) -> Metadata {
        let file = match node {
            Node::Directory => None,
            Node::File(file) => Some(file),
        };
        let start_time = self.handler.start_time;
        Metadata { file, start_time }
    }

    fn find_metadata(&self, path: &[u8]) -> FsResult<Box<dyn DavMetaData>> {
        let node = match trim_separators(path) == self.path {
            true => self.node.clone(),
            false => {
                match block_in_place(|| self.handler.resolve_path(&self.client, path)?.find_node())
                {
                    Err(failure) if failure.status.is_client_error() => None,
                    result => self.check_result(result)?,
                }
            }
        };
        Ok(Box::new(self.to_metadata(node.ok_or(FsError::NotFound)?)))
    }

    fn list_properties(&self, path: &DavPath) -> Vec<DavProp> {
        let listing = self.listing.lock();
        (listing.properties.get(trim_separators(path.as_bytes())))
            .map_or_else(Vec::new, |bytes| decode_properties(bytes))
    }

    fn append_bytes(&self, bytes: &[u8]) -> Result<(), Failure> {
        let mut spool = self.spool.lock();
        let spool = (spool.as_mut())
            .ok_or_else(|| Failure::new(StatusCode::BAD_REQUEST, "Only PUT has content."))?;
        spool.size += bytes.len() as u64;
        self.handler.check_upload_limit(spool.size)?;
        Ok(block_in_place(|| (&spool.file).write_all(bytes))?)
    }

    fn check_result<T>(&self, result: Result<T, Failure>) -> FsResult<T> {
        result.map_err(|failure| {
            *self.failure.lock() = Some(failure);
            FsError::GeneralFailure
        })
    }

    /// Fails unless the directory of `path` exists.
    fn check_parent(&self, path: &DavPath) -> FsResult<()> {
        let is_directory = self.find_metadata(path.parent().as_bytes())?.is_dir();
        is_directory.then_some(()).ok_or(FsError::NotFound)
    }
}

impl Location {
    pub fn find_node(&self) -> Result<Option<Node>, Failure> {
        match self {
            Self::Within(access, Some(path)) => Ok(access.editor.find_node(path)?),
            _ => Ok(Some(Node::Directory)),
        }
    }
}

impl DavFileSystem for RequestFileSystem {
    fn open<'a>(
        &'a self,
        path: &'a DavPath,
        options: OpenOptions,
    ) -> FsFuture<'a, Box<dyn DavFile>> {
        let result = match (options.write, &self.0.node) {
            (true, Some(_)) if options.create_new => Err(FsError::Exists),
            (true, None) if options.create => self.0.check_parent(path),
            (_, None) => Err(FsError::NotFound),
            (_, Some(_)) => Ok(()),
        };
        let exchange = self.0.clone();
        finish(result.map(|()| {
            Box::new(OpenFile {
                exchange,
                offset: 0,
            }) as _
        }))
    }

    fn read_dir<'a>(
        &'a self,
        path: &'a DavPath,
        _: ReadDirMeta,
    ) -> FsFuture<'a, FsStream<Box<dyn DavDirEntry>>> {
        let entries = (self.0.listing.lock().directories).remove(trim_separators(path.as_bytes()));
        let (exchange, entries) = (self.0.clone(), entries.unwrap_or_default());
        let entries = (entries.into_iter()).map(move |(name, node)| {
            Ok(Box::new(DirectoryEntry(name, exchange.to_metadata(node))) as Box<dyn DavDirEntry>)
        });
        finish(Ok(Box::pin(futures_util::stream::iter(entries)) as _))
    }

    fn metadata<'a>(&'a self, path: &'a DavPath) -> FsFuture<'a, Box<dyn DavMetaData>> {
        finish(self.0.find_metadata(path.as_bytes()))
    }

    fn symlink_metadata<'a>(&'a self, path: &'a DavPath) -> FsFuture<'a, Box<dyn DavMetaData>> {
        self.metadata(path)
    }

    fn create_dir<'a>(&'a self, path: &'a DavPath) -> FsFuture<'a, ()> {
        finish(
            match self.0.node.is_some() && trim_separators(path.as_bytes()) == self.0.path {
                true => Err(FsError::Exists),
                false => self.0.check_parent(path),
            },
        )
    }

    fn remove_dir<'a>(&'a self, _: &'a DavPath) -> FsFuture<'a, ()> {
        finish(Ok(()))
    }

    fn remove_file<'a>(&'a self, _: &'a DavPath) -> FsFuture<'a, ()> {
        finish(Ok(()))
    }

    fn rename<'a>(&'a self, _: &'a DavPath, _: &'a DavPath) -> FsFuture<'a, ()> {
        finish(Ok(()))
    }

    fn copy<'a>(&'a self, _: &'a DavPath, _: &'a DavPath) -> FsFuture<'a, ()> {
        finish(Ok(()))
    }

    fn have_props<'a>(&'a self, _: &'a DavPath) -> Pin<Box<dyn Future<Output = bool> + Send + 'a>> {
        Box::pin(ready(matches!(self.0.location, Location::Within(..))))
    }

    fn patch_props<'a>(
        &'a self,
        _: &'a DavPath,
        patch: Vec<(bool, DavProp)>,
    ) -> FsFuture<'a, Vec<(StatusCode, DavProp)>> {
        let Location::Within(access, Some(path)) = &self.0.location else {
            return finish(Err(FsError::Forbidden));
        };
        let result = self
            .0
            .check_result(block_in_place(|| patch_properties(access, path, &patch)));
        let statuses = (patch.into_iter()).map(|(_, property)| {
            (
                StatusCode::OK,
                DavProp {
                    xml: None,
                    ..property
                },
            )
        });
        finish(result.map(|()| statuses.collect()))
    }

    fn get_props<'a>(&'a self, path: &'a DavPath, _: bool) -> FsFuture<'a, Vec<DavProp>> {
        finish(Ok(self.0.list_properties(path)))
    }

    fn get_prop<'a>(&'a self, path: &'a DavPath, expected: DavProp) -> FsFuture<'a, Vec<u8>> {
        let mut properties = self.0.list_properties(path).into_iter();
        let found = properties.find(|property| is_same_property(property, &expected));
        finish((found.and_then(|property| property.xml)).ok_or(FsError::NotFound))
    }

    fn set_modified<'a>(&'a self, _: &'a DavPath, time: SystemTime) -> FsFuture<'a, ()> {
        let mut spool = self.0.spool.lock();
        finish(
            (spool.as_mut().map(|spool| spool.modified = Some(time)))
                .ok_or(FsError::NotImplemented),
        )
    }
}

impl DavFile for OpenFile {
    fn metadata(&mut self) -> FsFuture<'_, Box<dyn DavMetaData>> {
        finish(self.exchange.find_metadata(&self.exchange.path))
    }

    fn write_buf(&mut self, mut buffer: Box<dyn Buf + Send>) -> FsFuture<'_, ()> {
        self.write_bytes(buffer.copy_to_bytes(buffer.remaining()))
    }

    fn write_bytes(&mut self, bytes: Bytes) -> FsFuture<'_, ()> {
        finish(
            self.exchange
                .check_result(self.exchange.append_bytes(&bytes)),
        )
    }

    fn read_bytes(&mut self, count: usize) -> FsFuture<'_, Bytes> {
        let range = self.offset..self.offset + count as u64;
        self.offset = range.end;
        let Some(reader) = &self.exchange.reader else {
            return finish(Err(FsError::GeneralFailure));
        };
        let exchange = &self.exchange;
        let is_last = matches!(&exchange.node, Some(Node::File(file)) if range.end >= file.size);
        let mut result = block_in_place(|| reader.read_range(range)).map_err(Failure::from);
        if is_last && exchange.has_unrecorded_download.swap(false, Relaxed) {
            result = result.and_then(|bytes| exchange.record_download().map(|()| bytes));
        }
        finish(exchange.check_result(result).map(Bytes::from))
    }

    fn seek(&mut self, position: SeekFrom) -> FsFuture<'_, u64> {
        let SeekFrom::Start(offset) = position else {
            return finish(Err(FsError::NotImplemented));
        };
        self.offset = offset;
        finish(Ok(offset))
    }

    fn flush(&mut self) -> FsFuture<'_, ()> {
        finish(Ok(()))
    }
}

impl fmt::Debug for OpenFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("OpenFile")
            .field("offset", &self.offset)
            .finish()
    }
}

impl DavMetaData for Metadata {
    fn len(&self) -> u64 {
        self.file.as_ref().map_or(0, |file| file.size)
    }

    /// A directory has no time of its own, and an HTTP date cannot precede 1970.
    fn modified(&self) -> FsResult<SystemTime> {
        Ok((self.file.as_ref()).map_or(self.start_time, |file| {
            UNIX_EPOCH + Duration::from_secs(file.mtime_ns.max(0) as u64 / 1_000_000_000)
        }))
    }

    fn is_dir(&self) -> bool {
        self.file.is_none()
    }

    fn is_symlink(&self) -> bool {
        false
    }

    fn etag(&self) -> Option<String> {
        Some(format_tag(&self.file.as_ref()?.digest))
    }
}

impl DavDirEntry for DirectoryEntry {
    fn name(&self) -> Vec<u8> {
        self.0.clone().into_bytes()
    }

    fn metadata(&self) -> FsFuture<'_, Box<dyn DavMetaData>> {
        finish(Ok(Box::new(self.1.clone()) as _))
    }
}

/// Returns the entity tag of content, without quotes. Clients have fixed buffers for headers with two of them.
pub(crate) fn format_tag(digest: &Digest) -> String {
    HEXLOWER.encode(&digest[..size_of::<DigestPrefix>()])
}

pub(crate) fn trim_separators(path: &[u8]) -> &[u8] {
    let path = path.strip_prefix(b"/").unwrap_or(path);
    path.strip_suffix(b"/").unwrap_or(path)
}

fn finish<'a, T: Send + 'a>(result: FsResult<T>) -> FsFuture<'a, T> {
    Box::pin(ready(result))
}
