//! A tablet that keeps copies of files, and sends whole files with no `If-Match` or lock, as QField does.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
};

use anyhow::{Context, Result};
use data_encoding::BASE64;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::http::{Cut, Response, send_request};
use crate::{
    content::{DELTA_EXTENSION, MARKER, generate_content, identify_content},
    device::Device,
    load::{choose_size, reserve_version},
    record::{Content, Event, Payload, Request, Version},
    table::{add_row, is_table, read_rows},
};

/// The client's copy of one file.
#[derive(Clone, Default)]
struct LocalFile {
    bytes: Vec<u8>,
    /// The earlier versions that an upload of it may supersede.
    ancestors: Vec<Version>,
    /// Whether it is an edit that the gateway has not acknowledged.
    is_edited: bool,
    /// Whether the gateway has served or acknowledged some version of it.
    has_base: bool,
}

impl LocalFile {
    fn replace_bytes(&mut self, bytes: Vec<u8>, is_edited: bool) {
        if let Content::Valid(version) = identify_content(&self.bytes) {
            self.ancestors.push(version);
        }
        (self.bytes, self.is_edited) = (bytes, is_edited);
    }
}

/// A paired client of the gateway of one device.
pub struct Client {
    name: String,
    address: String,
    authorization: String,
    files: BTreeMap<String, LocalFile>,
    /// The paths of which a new version could pass for an edit of an unanswered download.
    /// The client writes none until it has the file.
    uncertain_paths: BTreeSet<String>,
    directory: TempDir,
    row_count: usize,
    rng: ChaCha8Rng,
}

impl Client {
    /// Pairs the client `name` with `host`, whose gateway will listen on `address`.
    pub fn pair(host: &Device, address: String, name: String, rng: ChaCha8Rng) -> Result<Self> {
        let output = host.run_setup(&["gateway", "add", &name])?;
        let [user, password] = ["user", "password"].map(|key| output[key].as_str());
        let (user, password) = (user.zip(password)).context("gateway add printed no password")?;
        Ok(Self {
            name,
            address,
            authorization: BASE64.encode(format!("{user}:{password}").as_bytes()),
            files: BTreeMap::new(),
            uncertain_paths: BTreeSet::new(),
            directory: tempfile::tempdir()?,
            row_count: 0,
            rng,
        })
    }

    /// Downloads, edits, uploads or deletes one of `paths`, or uploads any earlier copy again. A request may be cut.
    /// Nothing edits or deletes `purged_path`.
    pub fn run_step(&mut self, host: &Device, paths: &[String], purged_path: &str) -> Result<()> {
        let path = paths.choose(&mut self.rng).context("`paths` is empty")?;
        match self.rng.random_range(0..100) {
            0..25 if self.files.get(path).is_some_and(|file| file.is_edited) => {
                self.upload_with_cut(host, path)
            }
            0..25 => self.download_file(host, path, Cut::Never).map(drop),
            // The gateway may have sent the whole file, although the client keeps its earlier copy.
            // Without a base, the gateway takes that copy for a replacement of the download: gateway15-1.
            25..30
                if !has_similar_versions(path)
                    && self.files.get(path).is_some_and(|file| file.has_base) =>
            {
                let length = self.rng.random_range(0..4000);
                let file = self.files[path].clone();
                self.download_file(host, path, Cut::InResponse(length))?;
                self.files.insert(path.clone(), file);
                Ok(())
            }
            30..35 => self.download_file(host, purged_path, Cut::Never).map(drop),
            35..38 if !is_table(path) => self.delete_file(host, path),
            35..80 => {
                self.edit_file(host, path)?;
                self.upload_with_cut(host, path)
            }
            _ => match self.files.keys().choose(&mut self.rng).cloned() {
                Some(path) => self.upload_with_cut(host, &path),
                None => Ok(()),
            },
        }
    }

    /// Uploads every copy, edited or not, with no cut.
    pub fn upload_files(&mut self, host: &Device) -> Result<()> {
        let paths = Vec::from_iter(self.files.keys().cloned());
        (paths.iter()).try_for_each(|path| self.upload_file(host, path, Cut::Never))
    }

    /// Replaces the copy of `path` with the gateway's file, and returns whether that succeeded.
    pub fn download_file(&mut self, host: &Device, path: &str, cut: Cut) -> Result<bool> {
        let response = self.send_request("GET", path, &[], cut)?;
        let bytes = (response.as_ref())
            .filter(|response| response.status == 200)
            .map(|response| response.body.clone());
        let payload = bytes
            .as_ref()
            .map(|bytes| self.identify_payload(path, bytes));
        let payload = payload.transpose()?;
        if response.is_none() && (has_similar_versions(path) || !self.files.contains_key(path)) {
            self.uncertain_paths.insert(path.to_owned());
        }
        self.record_response(host, path, Request::Download(payload), response)?;
        let Some(bytes) = bytes else { return Ok(false) };
        let file = self.files.entry(path.to_owned()).or_default();
        file.replace_bytes(bytes, false);
        file.has_base = true;
        if !has_similar_versions(path) {
            file.ancestors.clear();
        }
        self.uncertain_paths.remove(path);
        Ok(true)
    }

    /// Adds a row to the copy of a table, if there is one, or replaces any other file with a new version.
    pub fn edit_file(&mut self, host: &Device, path: &str) -> Result<()> {
        if self.uncertain_paths.contains(path) {
            return Ok(());
        }
        let bytes = if is_table(path) {
            let Some(file) = self.files.get(path) else {
                return Ok(());
            };
            let local_path = self.write_table(path, &file.bytes)?;
            self.row_count += 1;
            add_row(
                &local_path,
                &format!("{MARKER}-{}-{}", self.name, self.row_count),
            )?;
            fs::read(local_path)?
        } else {
            let size = choose_size(path, &mut self.rng);
            generate_content(&reserve_version(
                host.recorder,
                Version(path.to_owned(), size),
            ))
        };
        let file = self.files.entry(path.to_owned()).or_default();
        file.replace_bytes(bytes, true);
        Ok(())
    }

    fn upload_with_cut(&mut self, host: &Device, path: &str) -> Result<()> {
        let length = self.files.get(path).map_or(1, |file| file.bytes.len());
        let cut = match self.rng.random_range(0..20) {
            0..2 => Cut::InRequest(self.rng.random_range(0..length)),
            2 => Cut::InRequest(length - 1),
            3..5 => Cut::BeforeResponse,
            5 => Cut::InResponse(1),
            _ => Cut::Never,
        };
        self.upload_file(host, path, cut)
    }

    fn upload_file(&mut self, host: &Device, path: &str, cut: Cut) -> Result<()> {
        let Some(file) = self.files.get(path) else {
            return Ok(());
        };
        let payload = self.identify_payload(path, &file.bytes)?;
        if file.is_edited && !matches!(cut, Cut::InRequest(_)) {
            self.record_change(host, Some(payload.clone()), file.ancestors.clone())?;
        }
        let response = self.send_request("PUT", path, &file.bytes, cut)?;
        let is_acknowledged = (response.as_ref()).is_some_and(|response| response.status < 300);
        let request = Request::Upload {
            payload,
            is_edited: file.is_edited,
        };
        self.record_response(host, path, request, response)?;
        if let Some(file) = self.files.get_mut(path).filter(|_| is_acknowledged) {
            (file.is_edited, file.has_base) = (false, true);
        }
        Ok(())
    }

    /// Downloads a file and deletes it, so that the gateway knows which version the client means.
    fn delete_file(&mut self, host: &Device, path: &str) -> Result<()> {
        if self.files.get(path).is_some_and(|file| file.is_edited)
            || !self.download_file(host, path, Cut::Never)?
        {
            return Ok(());
        }
        let file = self.files.remove(path).unwrap_or_default();
        if let Content::Valid(version) = identify_content(&file.bytes) {
            self.record_change(host, None, vec![version])?;
        }
        let response = self.send_request("DELETE", path, &[], Cut::Never)?;
        self.record_response(host, path, Request::Deletion, response)
    }

    fn write_table(&self, path: &str, bytes: &[u8]) -> Result<PathBuf> {
        let local_path = self.directory.path().join(path.replace('/', "_"));
        fs::write(&local_path, bytes)?;
        Ok(local_path)
    }

    fn identify_payload(&self, path: &str, bytes: &[u8]) -> Result<Payload> {
        Ok(match is_table(path) {
            true => Payload::Table(read_rows(&self.write_table(path, bytes)?)),
            false => Payload::File(identify_content(bytes)),
        })
    }

    fn send_request(
        &self,
        method: &str,
        path: &str,
        body: &[u8],
        cut: Cut,
    ) -> Result<Option<Response>> {
        let head = format!(
            "{method} /dav/{MARKER}/{path} HTTP/1.1\r\nAuthorization: Basic {}\r\n",
            self.authorization
        );
        send_request(&self.address, &head, body, cut)
    }

    fn record_change(
        &self,
        host: &Device,
        payload: Option<Payload>,
        replaced: Vec<Version>,
    ) -> Result<()> {
        host.recorder.append_event(Event::ClientChange {
            node: host.name.clone(),
            payload,
            replaced,
        })
    }

    fn record_response(
        &self,
        host: &Device,
        path: &str,
        request: Request,
        response: Option<Response>,
    ) -> Result<()> {
        let error = (response.as_ref())
            .filter(|response| response.status >= 400)
            .map(|response| String::from_utf8_lossy(&response.body).into());
        let _guard = host.snapshot_lock.lock();
        host.recorder.append_event(Event::ClientResponse {
            client: self.name.clone(),
            node: host.name.clone(),
            path: path.to_owned(),
            request,
            status: response.as_ref().map(|response| response.status),
            outcome: response.and_then(|response| response.outcome),
            error,
        })
    }
}

/// Returns whether unrelated versions of `path` share bytes, so that they mislead a gateway about an upload's base.
fn has_similar_versions(path: &str) -> bool {
    path.ends_with(DELTA_EXTENSION)
}
