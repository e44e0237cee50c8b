//! The requests that change a repository: checked before `dav-server` sees them, and applied once it has accepted them.

use std::time::UNIX_EPOCH;

use data_encoding::HEXLOWER;
use dav_server::body::Body;
use gannet::{
    TreePath,
    content::Digest,
    editor::{DigestPrefix, Node, SaveOutcome, Transfer, Upload, check_name},
};
use headers::{ContentLength, HeaderMapExt};
use hyper::{
    HeaderMap, Response, StatusCode, Uri,
    header::{self, HeaderValue},
    http::request::Parts,
};
use tokio::task::block_in_place;

use crate::{
    failure::{Failure, build_text_response},
    filesystem::{Exchange, Spool, format_tag},
    handler::Handler,
    location::{Access, Location},
};

/// The response header that says what became of an upload.
const OUTCOME_HEADER: &str = "gannet-outcome";

/// A change of the path of a request.
pub(crate) enum Change {
    Upload {
        base_digest: Option<DigestPrefix>,
    },
    Deletion,
    NewDirectory,
    Transfer(TreePath, Transfer),
    /// A lock on a name that does not exist.
    Reservation,
    /// A request that needs the right to write, and changes no file.
    Nothing,
}

impl Handler {
    pub fn check_upload_limit(&self, size: u64) -> Result<(), Failure> {
        let limit = self.max_upload_bytes;
        if size > limit {
            let message = format!("The upload is above the gateway's limit of {limit} bytes.");
            return Err(Failure::new(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        Ok(())
    }
}

impl Change {
    /// Returns the change that `head` asks for, unless it is refused whatever its body.
    pub fn prepare(head: &Parts, exchange: &Exchange) -> Result<Self, Failure> {
        let method = head.method.as_str();
        if ![
            "PUT",
            "DELETE",
            "MKCOL",
            "MOVE",
            "COPY",
            "LOCK",
            "PROPPATCH",
        ]
        .contains(&method)
        {
            return Err(Failure::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "The gateway does not have this method.",
            ));
        }
        let (access, path) = exchange.location.require_writable(&exchange.client)?;
        path.filter(|_| exchange.node.is_none())
            .map_or(Ok(()), check_name)?;
        let cache = &exchange.handler.cache;
        Ok(match (method, path, &exchange.node) {
            ("LOCK", _, None) => Self::Reservation,
            ("LOCK" | "PROPPATCH", ..) | ("MKCOL", None, _) => Self::Nothing,
            ("PUT", _, Some(Node::Directory)) => {
                return Err(Failure::new(
                    StatusCode::METHOD_NOT_ALLOWED,
                    "A directory has that name.",
                ));
            }
            (_, None, _) => return Err(refuse_root()),
            ("PUT", Some(path), _) => {
                cache.add_unsettled_upload(access.to_client_path(path), true);
                prepare_upload(&head.headers, access, exchange)?
            }
            ("DELETE", ..)
                if head.headers.get("depth").is_some_and(|depth| depth == "0")
                    && matches!(exchange.node, Some(Node::Directory)) =>
            {
                return Err(Failure::new(
                    StatusCode::BAD_REQUEST,
                    "The Depth header must be infinity.",
                ));
            }
            ("DELETE", ..) => Self::Deletion,
            ("MKCOL", ..) => Self::NewDirectory,
            (_, Some(source), _) => {
                let transfer = match head.headers.get("depth") {
                    _ if method == "MOVE" => Transfer::Move,
                    Some(depth) if depth == "0" => Transfer::ShallowCopy,
                    _ => Transfer::Copy,
                };
                Self::Transfer(
                    resolve_destination(&head.headers, (access, source), exchange)?,
                    transfer,
                )
            }
        })
    }

    /// Makes the change, and returns `response` with its outcome.
    pub async fn apply(
        self,
        exchange: &Exchange,
        mut response: Response<Body>,
    ) -> Result<Response<Body>, Failure> {
        let Location::Within(access, Some(path)) = &exchange.location else {
            return Ok(response);
        };
        let (handler, editor) = (&exchange.handler, &access.editor);
        match self {
            Self::Nothing => return Ok(response),
            Self::Reservation => block_in_place(|| editor.reserve_name(path))?,
            // rclone deletes the file after an upload that failed, or after which the file has another size.
            Self::Deletion
                if matches!(&exchange.node, Some(Node::File(file)) if !file.is_private())
                    && (handler.cache).has_unsettled_upload(&access.to_client_path(path)) =>
            {
                let message = format!(
                    "{path:?} is not what this client last uploaded; download it before you delete it."
                );
                return Err(Failure::new(StatusCode::CONFLICT, message));
            }
            Self::Deletion => block_in_place(|| editor.delete_path(path))?,
            Self::NewDirectory => block_in_place(|| editor.create_directory(path))?,
            Self::Transfer(target, transfer) => {
                let fetch_failure = match transfer {
                    Transfer::ShallowCopy if matches!(exchange.node, Some(Node::Directory)) => None,
                    _ => handler.fetch_files(access, path).await?,
                };
                fetch_failure.map_or(Ok(()), Err)?;
                let outcome = block_in_place(|| editor.transfer_path(path, &target, transfer))?;
                response = describe_outcome(access, &outcome, response);
            }
            Self::Upload { base_digest } => {
                let (outcome, digest) =
                    block_in_place(|| save_upload(exchange, (access, path), base_digest))?;
                response = describe_outcome(access, &outcome, response);
                // The tag of a merged file would tell the client that it has the merge.
                let tag = HeaderValue::try_from(format!("\"{}\"", format_tag(&digest)));
                (response.headers_mut()).insert(header::ETAG, tag.expect("it is ASCII"));
                response.headers_mut().remove(header::LAST_MODIFIED);
            }
        }
        (handler.sync_service).notify_changed(access.repository.get_id());
        Ok(response)
    }
}

fn prepare_upload(
    headers: &HeaderMap,
    access: &Access,
    exchange: &Exchange,
) -> Result<Change, Failure> {
    if headers.contains_key(header::CONTENT_RANGE) {
        return Err(Failure::new(
            StatusCode::BAD_REQUEST,
            "A PUT must have the whole file, and no Content-Range.",
        ));
    }
    if let Some(ContentLength(size)) = headers.typed_get() {
        exchange.handler.check_upload_limit(size)?;
        // The spool and the blocks are on the disk at once.
        access.editor.check_space(size.saturating_mul(2))?;
    }
    *exchange.spool.lock() = Some(Spool {
        file: access.editor.create_spool_file()?,
        size: 0,
        modified: None,
    });
    let tag = (headers.get(header::IF_MATCH)).map(|value| value.as_bytes().trim_ascii());
    let digits = tag.and_then(|tag| tag.strip_prefix(b"\"")?.strip_suffix(b"\""));
    let base_digest = digits.and_then(|digits| HEXLOWER.decode(digits).ok()?.try_into().ok());
    Ok(Change::Upload { base_digest })
}

fn save_upload(
    exchange: &Exchange,
    (access, path): (&Access, &TreePath),
    base_digest: Option<DigestPrefix>,
) -> Result<(SaveOutcome, Digest), Failure> {
    let spool = (exchange.spool.lock().take()).expect("`prepare_upload` has created it");
    access.editor.check_space(spool.size)?;
    let mut upload = Upload::new(spool.file)?;
    let modified = (spool.modified).and_then(|time| {
        time.duration_since(UNIX_EPOCH)
            .ok()?
            .as_nanos()
            .try_into()
            .ok()
    });
    (upload.mtime_ns, upload.base_digest) = (modified.unwrap_or(upload.mtime_ns), base_digest);
    let digest = upload.get_digest();
    let outcome = access.editor.save_file(path, upload, exchange.start_time)?;
    let (cache, key) = (&exchange.handler.cache, access.to_client_path(path));
    match access.editor.find_node(path) {
        Ok(Some(Node::File(file))) if file.digest == digest => cache.remove_unsettled_upload(&key),
        _ => cache.add_unsettled_upload(key, false),
    }
    Ok((outcome, digest))
}

fn resolve_destination(
    headers: &HeaderMap,
    (access, source): (&Access, &TreePath),
    exchange: &Exchange,
) -> Result<TreePath, Failure> {
    let uri = (headers.get("destination")).and_then(|value| Uri::try_from(value.as_bytes()).ok());
    let uri = uri.ok_or_else(|| {
        Failure::new(
            StatusCode::BAD_REQUEST,
            "The Destination header must be a URL.",
        )
    })?;
    let location = match (exchange.handler).resolve_url(&exchange.client, uri.path()) {
        Err(failure) if failure.status == StatusCode::NOT_FOUND => {
            Err(Failure::new(StatusCode::FORBIDDEN, failure.message))
        }
        location => location,
    }?;
    match location.require_writable(&exchange.client)? {
        (_, None) => Err(refuse_root()),
        // This status has a client download and upload the files instead.
        (other, _) if other.name != access.name => Err(Failure::new(
            StatusCode::BAD_GATEWAY,
            "The destination is in another repository.",
        )),
        (_, Some(target)) if target.is_within(source) || source.is_within(target) => {
            Err(Failure::new(
                StatusCode::FORBIDDEN,
                "The source and the destination overlap.",
            ))
        }
        (_, Some(target)) => Ok(target.clone()),
    }
}

fn refuse_root() -> Failure {
    Failure::new(
        StatusCode::FORBIDDEN,
        "A repository itself cannot be deleted, moved, copied or replaced.",
    )
}

fn describe_outcome(
    access: &Access,
    outcome: &SaveOutcome,
    accepted: Response<Body>,
) -> Response<Body> {
    let (name, mut response) = match outcome {
        SaveOutcome::Committed => ("committed", accepted),
        SaveOutcome::Unchanged => ("unchanged", accepted),
        SaveOutcome::Private => ("private", accepted),
        SaveOutcome::Incomplete => ("incomplete", accepted),
        SaveOutcome::Discarded => {
            let text = "Not saved: a database's side file is never synced. Close the database, and upload that.";
            ("discarded", build_text_response(StatusCode::ACCEPTED, text))
        }
        SaveOutcome::Renamed(target) => {
            let text = format!(
                "Saved as {target:?}, since the version that it was edited from is in doubt."
            );
            let mut response = build_text_response(StatusCode::CREATED, &text);
            let url = HeaderValue::try_from(access.format_url(target));
            (response.headers_mut()).insert(header::LOCATION, url.expect("it is percent-encoded"));
            ("renamed", response)
        }
    };
    (response.headers_mut()).insert(OUTCOME_HEADER, HeaderValue::from_static(name));
    response
}
