//! Reads all that a `PROPFIND` answers before its response starts. `dav-server` would report a failure as an empty
//! directory, which a client takes for deletions.

use std::collections::{BTreeMap, HashMap};

use gannet::{TreePath, editor::Node};
use hyper::{HeaderMap, StatusCode, header::HeaderValue};

use crate::{
    failure::Failure,
    filesystem::Exchange,
    location::{Access, Location},
};

/// The most entries of a listing with `Depth: infinity`. One directory may have any number.
const MAX_RECURSIVE_ENTRY_COUNT: usize = 200_000;
/// What a file's time is off by in the first listing after its upload has failed. No later version has that time.
const FAILED_UPLOAD_OFFSET_NS: i64 = -86_400_000_000_000;

/// Each key is a decoded path below the root, without leading and trailing separators.
#[derive(Default)]
pub(crate) struct Listing {
    pub directories: HashMap<Vec<u8>, BTreeMap<String, Node>>,
    pub properties: HashMap<Vec<u8>, Vec<u8>>,
    entry_count: usize,
}

impl Listing {
    /// Reads what the request with `headers` asks for, and gives it an explicit depth.
    pub fn read(headers: &mut HeaderMap, exchange: &Exchange) -> Result<Self, Failure> {
        let depth = (headers.entry("depth")).or_insert(HeaderValue::from_static("1"));
        let is_recursive = depth.as_bytes().eq_ignore_ascii_case(b"infinity");
        if !is_recursive && depth != "0" && depth != "1" {
            return Err(Failure::new(
                StatusCode::BAD_REQUEST,
                "The Depth header must be 0, 1 or infinity.",
            ));
        }
        let has_entries = matches!(exchange.node, Some(Node::Directory)) && depth != "0";
        let mut listing = Self::default();
        match &exchange.location {
            Location::Within(access, path) => {
                listing.add_properties(access, path.as_ref())?;
                if has_entries {
                    listing.add_directory(exchange, access, path.clone(), is_recursive)?;
                }
            }
            Location::Root if has_entries => listing.add_repositories(exchange, is_recursive)?,
            Location::Root => {}
        }
        Ok(listing)
    }

    fn add_repositories(&mut self, exchange: &Exchange, is_recursive: bool) -> Result<(), Failure> {
        let mut entries = BTreeMap::new();
        for shared in &exchange.client.repositories {
            match (exchange.handler).resolve_path(&exchange.client, shared.name.as_bytes()) {
                Ok(Location::Within(access, _)) if is_recursive => {
                    self.add_properties(&access, None)?;
                    self.add_directory(exchange, &access, None, true)?;
                }
                Ok(_) => {}
                Err(failure) if failure.status.is_client_error() => continue,
                Err(failure) => return Err(failure),
            }
            entries.insert(shared.name.clone(), Node::Directory);
        }
        self.directories.insert(Vec::new(), entries);
        Ok(())
    }

    fn add_properties(
        &mut self,
        access: &Access,
        prefix: Option<&TreePath>,
    ) -> Result<(), Failure> {
        let rows = access.editor.list_properties(prefix)?.into_iter();
        (self.properties)
            .extend(rows.map(|(path, bytes)| (format_key(access, Some(&path)), bytes)));
        Ok(())
    }

    fn add_directory(
        &mut self,
        exchange: &Exchange,
        access: &Access,
        path: Option<TreePath>,
        is_recursive: bool,
    ) -> Result<(), Failure> {
        let mut unread = vec![path];
        while let Some(path) = unread.pop() {
            let mut entries = access.editor.list_directory(path.as_ref())?;
            self.entry_count += entries.len();
            if is_recursive && self.entry_count > MAX_RECURSIVE_ENTRY_COUNT {
                let message = format!(
                    "There are more than {MAX_RECURSIVE_ENTRY_COUNT} entries below this directory, so Depth must be 0 or 1."
                );
                return Err(Failure::new(StatusCode::FORBIDDEN, message));
            }
            // QField gives each file that it tried to upload the time in the next listing, also after a failure,
            // and then takes it for uploaded. With another time in that one listing, it uploads the file again.
            let key = (access.client_id, access.repository.get_id());
            for name in (exchange.handler.cache).take_failed_names(key, path.as_ref()) {
                if let Some(Node::File(file)) = entries.get_mut(&name) {
                    file.mtime_ns = file.mtime_ns.saturating_add(FAILED_UPLOAD_OFFSET_NS);
                }
            }
            for (name, _) in
                (entries.iter()).filter(|(_, node)| is_recursive && matches!(node, Node::Directory))
            {
                let child = path
                    .as_ref()
                    .map_or_else(|| name.clone(), |path| format!("{path}/{name}"));
                unread.push(Some(TreePath::new(child)?));
            }
            (self.directories).insert(format_key(access, path.as_ref()), entries);
        }
        Ok(())
    }
}

fn format_key(access: &Access, path: Option<&TreePath>) -> Vec<u8> {
    (path.map_or_else(
        || access.name.clone(),
        |path| format!("{}/{path}", access.name),
    ))
    .into()
}
