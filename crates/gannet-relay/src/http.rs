//! The HTTP server for metrics and the health check. It answers one request per connection.

use std::{sync::Arc, time::Duration};

use gannet_node::driver::run_blocking;
use hyper::{
    Method, Request, Response, StatusCode, header, server::conn::http1, service::service_fn,
};
use hyper_util::rt::TokioIo;
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};

const MAX_REQUEST_BYTES: usize = 8 * 1024;
const MAX_CONNECTION_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What the server reports. The calls may block.
pub trait Monitored: Send + Sync + 'static {
    /// Returns all metrics in the OpenMetrics text format.
    fn encode_metrics(&self) -> Result<String, std::fmt::Error>;

    /// Returns the lines that follow "ok", or else why the relay cannot take or upload data.
    fn check_health(&self) -> Result<String, String>;
}

/// Serves `/metrics` and `/health` until the future is dropped.
pub async fn serve_http(listener: TcpListener, relay: Arc<impl Monitored>) {
    let slots = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let relay = relay.clone();
        let service = service_fn(move |request: Request<_>| {
            let relay = relay.clone();
            run_blocking(move || build_response(request.method(), request.uri().path(), &*relay))
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .half_close(true)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            let result = timeout(REQUEST_TIMEOUT, connection).await;
            if !matches!(result, Ok(Ok(()))) {
                tracing::debug!(?result, "metrics request failed");
            }
            drop(slot);
        });
    }
}

fn build_response(
    method: &Method,
    path: &str,
    relay: &impl Monitored,
) -> hyper::http::Result<Response<String>> {
    let (status, content_type, body) = match (method, path) {
        (&Method::GET | &Method::HEAD, "/metrics") => match relay.encode_metrics() {
            Ok(text) => (StatusCode::OK, OPEN_METRICS, text),
            Err(error) => (
                StatusCode::INTERNAL_SERVER_ERROR,
                TEXT,
                format!("{error}\n"),
            ),
        },
        (&Method::GET | &Method::HEAD, "/health") => match relay.check_health() {
            Ok(details) => (StatusCode::OK, TEXT, format!("ok\n{details}")),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{reason}\n")),
        },
        _ => (
            StatusCode::NOT_FOUND,
            TEXT,
            "expected GET /metrics or GET /health\n".to_owned(),
        ),
    };
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .body(body)
}
