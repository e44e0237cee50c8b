//! An HTTP proxy that counts, delays and damages S3 requests.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Full, StreamBody, combinators::BoxBody};
use hyper::{
    Method, Request, Response, StatusCode,
    body::{Frame, Incoming},
    header,
    server::conn::http1,
    service::service_fn,
};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioIo},
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{net::TcpListener, runtime::Runtime, time::sleep};

/// After this, a request with [`Fault::Timeout`] loses its connection.
const MAX_STALL_TIME: Duration = Duration::from_secs(120);

type Body = BoxBody<Bytes, io::Error>;
type Rule = Box<dyn FnMut(&RequestInfo) -> Option<Fault> + Send>;

/// What happens to one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// The answer is 500.
    InternalError,
    /// The answer is 503 `SlowDown`.
    Throttling,
    /// The connection closes, as in an outage.
    Disconnection,
    /// No answer arrives.
    Timeout,
    /// The connection closes halfway through the response's body.
    TruncatedBody,
    /// One bit of a downloaded object is flipped.
    CorruptBody,
    /// Every byte of a downloaded object is changed, so that no other range of it is intact either.
    GarbledBody,
    /// A downloaded object is replaced by bytes that differ in each response.
    RandomBody,
    /// The request takes effect, and the answer is 500.
    FailureAfterEffect,
    /// The request takes effect, and the connection closes.
    LostResponse,
    /// The answer is 400 `ExpiredToken`.
    ExpiredCredentials,
    /// The answer is 404 `NoSuchBucket`.
    MissingBucket,
    /// A get is answered with 404 `NoSuchKey`. Other requests pass.
    MissingObject,
    /// A put whose condition fails is reported as done.
    IgnoredCondition,
}

impl Fault {
    /// The faults of a service that works, but not always.
    pub const TRANSIENT: [Self; 8] = [
        Self::InternalError,
        Self::Throttling,
        Self::Disconnection,
        Self::Timeout,
        Self::TruncatedBody,
        Self::CorruptBody,
        Self::FailureAfterEffect,
        Self::LostResponse,
    ];
}

/// The classes in which S3 bills requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Read,
    Write,
    List,
    Delete,
}

/// What a rule knows of a request.
#[derive(Clone, Debug)]
pub struct RequestInfo {
    pub kind: RequestKind,
    /// `/BUCKET/KEY`.
    pub path: String,
}

/// The requests so far, with those that met a fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProxyCounts {
    pub read_count: u64,
    pub write_count: u64,
    pub list_count: u64,
    pub delete_count: u64,
    pub fault_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

/// Forwards requests unchanged, so their signatures stay valid.
pub struct FaultyProxy {
    address: SocketAddr,
    settings: Arc<Mutex<Settings>>,
    _runtime: Runtime,
}

struct Settings {
    target: SocketAddr,
    delay: Duration,
    rule: Rule,
    counts: ProxyCounts,
}

impl FaultyProxy {
    /// Listens on a free loopback port, and forwards to `target`.
    pub fn start(target: SocketAddr) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let settings = Arc::new(Mutex::new(Settings {
            target,
            delay: Duration::ZERO,
            rule: Box::new(|_| None),
            counts: ProxyCounts::default(),
        }));
        let address = listener.local_addr().unwrap();
        runtime.spawn(serve_connections(listener, settings.clone()));
        Self {
            address,
            settings,
            _runtime: runtime,
        }
    }

    /// Returns the address for `AWS_ENDPOINT`.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Forwards to `target` from now on. Another server is a wrong or emptied bucket.
    pub fn set_target(&self, target: SocketAddr) {
        self.settings.lock().target = target;
    }

    /// Delays each request by `delay`.
    pub fn set_delay(&self, delay: Duration) {
        self.settings.lock().delay = delay;
    }

    /// Lets `rule` choose each request's fault. It replaces the previous rule, and must not call the proxy.
    pub fn set_rule(&self, rule: impl FnMut(&RequestInfo) -> Option<Fault> + Send + 'static) {
        self.settings.lock().rule = Box::new(rule);
    }

    /// Applies `fault` to every request, or ends all faults.
    pub fn set_fault(&self, fault: Option<Fault>) {
        self.set_rule(move |_| fault);
    }

    /// Applies one of `faults` to each request with `probability`.
    pub fn set_random_faults(&self, seed: u64, probability: f64, faults: &[Fault]) {
        let (mut rng, faults) = (StdRng::seed_from_u64(seed), faults.to_vec());
        self.set_rule(move |_| {
            let fault = faults.choose(&mut rng).copied();
            fault.filter(|_| rng.random_bool(probability))
        });
    }

    /// Returns the requests since the start.
    pub fn get_counts(&self) -> ProxyCounts {
        self.settings.lock().counts
    }
}

async fn serve_connections(listener: TcpListener, settings: Arc<Mutex<Settings>>) {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let client = Client::builder(TokioExecutor::new()).build(connector);
    while let Ok((stream, _)) = listener.accept().await {
        let _ = stream.set_nodelay(true);
        let (client, settings) = (client.clone(), settings.clone());
        let service =
            service_fn(move |request| handle_request(request, client.clone(), settings.clone()));
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    }
}

/// An error closes the connection.
async fn handle_request(
    request: Request<Incoming>,
    client: Client<HttpConnector, Full<Bytes>>,
    settings: Arc<Mutex<Settings>>,
) -> io::Result<Response<Body>> {
    let (mut head, body) = request.into_parts();
    let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
    let kind = match head.method {
        Method::GET if head.uri.query().is_some() => RequestKind::List,
        Method::GET | Method::HEAD => RequestKind::Read,
        Method::PUT => RequestKind::Write,
        _ => RequestKind::Delete,
    };
    let path = head.uri.path().to_owned();
    let (target, delay, fault) = (settings.lock()).admit(&RequestInfo { kind, path }, body.len());
    if !delay.is_zero() {
        sleep(delay).await;
    }
    match fault {
        Some(Fault::InternalError) => return build_error(500, "InternalError"),
        Some(Fault::Throttling) => return build_error(503, "SlowDown"),
        Some(Fault::ExpiredCredentials) => return build_error(400, "ExpiredToken"),
        Some(Fault::MissingBucket) => return build_error(404, "NoSuchBucket"),
        Some(Fault::MissingObject) if kind == RequestKind::Read => {
            return build_error(404, "NoSuchKey");
        }
        Some(Fault::Disconnection) => return Err(io::ErrorKind::ConnectionReset.into()),
        Some(Fault::Timeout) => {
            sleep(MAX_STALL_TIME).await;
            return Err(io::ErrorKind::TimedOut.into());
        }
        _ => {}
    }
    head.uri = (format!("http://{target}{}", head.uri).parse()).map_err(io::Error::other)?;
    let response = client.request(Request::from_parts(head, Full::new(body)));
    let (mut head, body) = response.await.map_err(io::Error::other)?.into_parts();
    let is_download = kind == RequestKind::Read && head.status.is_success();
    if is_download {
        let length = hyper::body::Body::size_hint(&body).lower();
        settings.lock().counts.read_bytes += length;
    }
    if fault.is_none() {
        let body = body.map_err(io::Error::other);
        return Ok(Response::from_parts(head, BodyExt::boxed(body)));
    }
    let content = body.collect().await.map_err(io::Error::other)?;
    let mut content = content.to_bytes().to_vec();
    let (middle, mut error) = (content.len() / 2, None);
    match fault {
        Some(Fault::FailureAfterEffect) => return build_error(500, "InternalError"),
        Some(Fault::LostResponse) => return Err(io::ErrorKind::ConnectionReset.into()),
        Some(Fault::CorruptBody) if is_download && !content.is_empty() => content[middle] ^= 1,
        Some(Fault::GarbledBody) if is_download => content.iter_mut().for_each(|byte| *byte ^= 1),
        Some(Fault::RandomBody) if is_download => {
            let seed = settings.lock().counts.fault_count;
            StdRng::seed_from_u64(seed).fill(&mut content[..]);
        }
        Some(Fault::TruncatedBody) if !content.is_empty() => {
            content.truncate(middle);
            error = Some(io::ErrorKind::ConnectionReset.into());
        }
        Some(Fault::IgnoredCondition) if head.status == StatusCode::PRECONDITION_FAILED => {
            head.status = StatusCode::OK;
            let e_tag = header::HeaderValue::from_static("\"0\"");
            head.headers.insert(header::ETAG, e_tag);
        }
        _ => {}
    }
    // The pause lets the server send the content before it closes the connection.
    let failure = stream::iter(error).then(|error| async {
        sleep(Duration::from_millis(1)).await;
        Err(error)
    });
    let frames = stream::iter([Ok(Frame::data(content.into()))]).chain(failure);
    let body = BodyExt::boxed(StreamBody::new(frames));
    Ok(Response::from_parts(head, body))
}

impl Settings {
    /// Counts a request, and returns its target, delay and fault.
    fn admit(
        &mut self,
        request: &RequestInfo,
        body_length: usize,
    ) -> (SocketAddr, Duration, Option<Fault>) {
        let (fault, counts) = ((self.rule)(request), &mut self.counts);
        match request.kind {
            RequestKind::Read => counts.read_count += 1,
            RequestKind::List => counts.list_count += 1,
            RequestKind::Delete => counts.delete_count += 1,
            RequestKind::Write => {
                counts.write_count += 1;
                counts.written_bytes += body_length as u64;
            }
        }
        counts.fault_count += u64::from(fault.is_some());
        (self.target, self.delay, fault)
    }
}

fn build_error(status: u16, code: &str) -> io::Result<Response<Body>> {
    let content = format!("<Error><Code>{code}</Code><Message>Injected fault</Message></Error>");
    let body = Full::new(Bytes::from(content)).map_err(io::Error::other);
    (Response::builder()
        .status(status)
        .body(BodyExt::boxed(body)))
    .map_err(io::Error::other)
}
