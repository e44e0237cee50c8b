//! Authenticates a request, prepares what it reads, and passes it to `dav-server`.

use std::{
    io,
    panic::AssertUnwindSafe,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

use dav_server::{DavHandler, DavMethodSet, body::Body, davpath::DavPath};
use futures_util::FutureExt;
use gannet::{Device, editor::Node};
use headers::{Authorization, HeaderMapExt, authorization::Basic};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    HeaderMap, Method, Request, Response, StatusCode, body::Incoming, header::HeaderValue,
    http::request::Parts,
};
use parking_lot::Mutex;
use tokio::{task::block_in_place, time::timeout};

use crate::{
    Client, Clients, GatewayOptions, SyncService, browser,
    cache::Cache,
    changes::Change,
    failure::Failure,
    filesystem::{Exchange, RequestFileSystem, trim_separators},
    listing::Listing,
    location::{Location, ROOT_PATH},
    locks::Locks,
};

/// The bytes of a file that one connection has in memory at a time.
const READ_BYTES: usize = 2 << 20;
/// The longest pause within the body of a request.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// Gives a file that a browser opens an origin of its own, and runs none of its scripts.
const FILE_SECURITY_POLICY: &str = "sandbox allow-downloads; default-src 'none'; img-src 'self'; media-src 'self'; style-src 'unsafe-inline'";

pub(crate) struct Handler {
    pub device: Device,
    pub sync_service: Arc<dyn SyncService>,
    pub cache: Arc<Cache>,
    pub start_time: SystemTime,
    pub max_upload_bytes: u64,
    locks: Locks,
}

impl Handler {
    pub fn new(
        device: &Device,
        options: &GatewayOptions,
        sync_service: Arc<dyn SyncService>,
    ) -> Self {
        Self {
            device: device.clone(),
            sync_service,
            cache: Arc::default(),
            start_time: SystemTime::now(),
            max_upload_bytes: options.max_upload_bytes,
            locks: Locks::new(),
        }
    }

    pub async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        uses_tls: bool,
    ) -> Response<Body> {
        let (head, body) = request.into_parts();
        let (method, uri) = (head.method.clone(), head.uri.clone());
        let result = match browser::find_asset(&head) {
            Some(response) => Ok(response),
            None => self.handle_client_request(head, body, uses_tls).await,
        };
        let mut response = result.unwrap_or_else(Failure::into_response);
        tracing::debug!(%method, path = uri.path(), status = response.status().as_u16(), "gateway request");
        for (name, value) in [
            ("content-security-policy", FILE_SECURITY_POLICY),
            ("x-content-type-options", "nosniff"),
            ("cross-origin-resource-policy", "same-origin"),
            ("referrer-policy", "no-referrer"),
            // Each download must reach the gateway, which records it.
            ("cache-control", "private, no-cache"),
        ] {
            (response.headers_mut().entry(name)).or_insert(HeaderValue::from_static(value));
        }
        response
    }

    /// Returns the client whose credentials `headers` have.
    pub fn authenticate(&self, headers: &HeaderMap) -> Result<Client, Failure> {
        let clients = Clients::new(&self.device);
        let client = match headers.typed_get::<Authorization<Basic>>() {
            Some(basic) => clients.authenticate(basic.username(), basic.password())?,
            None => (browser::read_cookie(headers)).map_or(Ok(None), |(user, password)| {
                clients.authenticate(&user, &password)
            })?,
        };
        client.ok_or_else(|| {
            Failure::new(
                StatusCode::UNAUTHORIZED,
                "The user name or the password is wrong.",
            )
        })
    }

    async fn handle_client_request(
        self: Arc<Self>,
        mut head: Parts,
        body: Incoming,
        uses_tls: bool,
    ) -> Result<Response<Body>, Failure> {
        let start_time = Instant::now();
        let client = block_in_place(|| self.authenticate(&head.headers));
        if head.method == Method::POST && head.uri.path() == "/session" {
            return browser::start_session(&head, client.is_ok(), uses_tls);
        }
        let client = client?;
        // Windows asks the server's root whether it speaks WebDAV.
        if head.method == Method::OPTIONS && matches!(head.uri.path(), "/" | "*") {
            head.uri = hyper::Uri::from_static("/dav/");
        }
        let location = block_in_place(|| self.resolve_url(&client, head.uri.path()))?;
        let mut dav_path = (DavPath::new(head.uri.path()).ok())
            .filter(|path| path.as_bytes().starts_with(ROOT_PATH.as_bytes()))
            .ok_or_else(|| {
                Failure::new(StatusCode::BAD_REQUEST, "The path must be percent-encoded.")
            })?;
        let _ = dav_path.set_prefix(ROOT_PATH);
        let mut exchange = Exchange {
            handler: self.clone(),
            start_time,
            node: block_in_place(|| location.find_node())?,
            path: trim_separators(dav_path.as_bytes()).to_vec(),
            client,
            location,
            reader: None,
            listing: Mutex::default(),
            spool: Mutex::default(),
            failure: Mutex::default(),
            has_unrecorded_download: false.into(),
        };
        let mut change = None;
        match (head.method.as_str(), &exchange.node) {
            ("GET" | "HEAD", Some(Node::Directory)) => return Ok(browser::build_page(&head)),
            ("GET", Some(_)) => self.prepare_download(&mut exchange).await?,
            ("PROPFIND", _) => {
                exchange.listing =
                    block_in_place(|| Listing::read(&mut head.headers, &exchange))?.into()
            }
            ("GET" | "HEAD" | "OPTIONS" | "UNLOCK", _) => {}
            _ => change = Some(block_in_place(|| Change::prepare(&head, &exchange))?),
        }
        let (is_lock, headers) = (head.method == "LOCK", head.headers.clone());
        if is_lock {
            Locks::limit_timeout(&mut head.headers);
        }
        let exchange = Arc::new(exchange);
        let response = self
            .run_protocol(&exchange, Request::from_parts(head, body))
            .await?;
        if is_lock {
            self.locks.record_deadlines(&dav_path).await;
        }
        let is_accepted =
            response.status().is_success() && response.status() != StatusCode::MULTI_STATUS;
        if let Some(change) = change.filter(|_| is_accepted) {
            // The client may have been removed while it sent its body.
            block_in_place(|| {
                exchange
                    .location
                    .require_writable(&self.authenticate(&headers)?)
                    .map(drop)
            })?;
            return change.apply(&exchange, response).await;
        }
        let is_recorded_later = response.status() == StatusCode::OK
            && matches!(&exchange.node, Some(Node::File(file)) if file.size > READ_BYTES as u64);
        if is_recorded_later {
            exchange.has_unrecorded_download.store(true, Relaxed);
        } else if is_accepted || response.status() == StatusCode::NOT_MODIFIED {
            exchange.record_download()?;
        }
        Ok(response)
    }

    async fn run_protocol(
        &self,
        exchange: &Arc<Exchange>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, Failure> {
        self.locks.remove_expired().await;
        let request = request.map(|body| {
            StreamBody::new(futures_util::stream::unfold(body, |mut body| async {
                let frame = match timeout(BODY_TIMEOUT, body.frame()).await {
                    Ok(frame) => frame?.map_err(io::Error::other),
                    Err(elapsed) => Err(elapsed.into()),
                };
                Some((frame, body))
            }))
        });
        let protocol = DavHandler::builder()
            .strip_prefix(ROOT_PATH)
            .filesystem(Box::new(RequestFileSystem(exchange.clone())))
            .locksystem(self.locks.table.clone())
            .principal(exchange.client.id.to_string())
            .methods(DavMethodSet::WEBDAV_RW)
            .autoindex(false)
            .allow_infinity_depth(true)
            .read_buf_size(READ_BYTES)
            .build_handler();
        // Its parser of the `If` header panics at an unclosed bracket. Nothing has changed by then.
        let response = (AssertUnwindSafe(protocol.handle(request))
            .catch_unwind()
            .await)
            .map_err(|_| Failure::new(StatusCode::BAD_REQUEST, "A header is malformed."))?;
        exchange.failure.lock().take().map_or(Ok(response), Err)
    }

    /// Fetches and opens the file of a `GET`.
    async fn prepare_download(&self, exchange: &mut Exchange) -> Result<(), Failure> {
        let Location::Within(access, Some(path)) = &exchange.location else {
            return Ok(());
        };
        // A file whose merge lacks a version can still be readable.
        let fetch_failure = self.fetch_files(access, path).await?;
        exchange.node = block_in_place(|| exchange.location.find_node())?;
        if let Some(Node::File(file)) = &exchange.node {
            let reader = block_in_place(|| {
                (self.cache).open_reader((access.repository.get_id(), &access.editor), file)
            });
            exchange.reader = Some(reader.map_err(|failure| fetch_failure.unwrap_or(failure))?);
        }
        Ok(())
    }
}
