//! Tunnels through an HTTP proxy.

mod backlog;
mod environment;

use std::{future::pending, pin::pin, time::Duration};

use hyper::{Request, StatusCode, client::conn::http1, header};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpStream, time::timeout};

use self::backlog::Permit;
use crate::{TransportError, resolve::resolve_host, tcp};

/// A proxy that has not accepted a connection after this long is taken as unreachable itself.
const MAX_PROXY_DELAY: Duration = Duration::from_millis(1500);

/// A proxy with its credentials. It has no `Debug`, so that they reach no log.
#[derive(Clone)]
pub(crate) struct Proxy {
    /// The environment variable that names it.
    variable: &'static str,
    /// Other programs may share a variable with a SOCKS proxy, so that fails only the HTTPS route.
    is_supported: bool,
    host: String,
    port: u16,
    authorization: Option<String>,
}

impl Proxy {
    /// Returns a connection that the proxy forwards to `authority`.
    /// It never completes if too many requests are unanswered. `is_remembered` says that `authority` worked last time.
    pub async fn open_tunnel(
        &self,
        authority: &str,
        is_remembered: bool,
    ) -> Result<TcpStream, TransportError> {
        let (variable, proxy) = (self.variable, self.format_address());
        if !self.is_supported {
            let reason = format!("the scheme in {variable} is not supported; expected http://");
            return Err(TransportError::Proxy { proxy, reason });
        }
        let Some(permit) = Permit::acquire(authority, is_remembered) else {
            return pending().await;
        };
        let outcome = self.request_tunnel(authority, &permit).await;
        permit.record_answer(matches!(outcome, Ok(Ok(_))));
        let reason = match outcome {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(StatusCode::PROXY_AUTHENTICATION_REQUIRED)) => {
                return Err(TransportError::ProxyAuthentication { variable, proxy });
            }
            Ok(Err(status)) => format!("it answered CONNECT {authority} with status {status}"),
            Err(error) => error.to_string(),
        };
        Err(TransportError::Proxy { proxy, reason })
    }

    fn format_address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    async fn request_tunnel(
        &self,
        authority: &str,
        permit: &Permit,
    ) -> Result<Result<TcpStream, StatusCode>, Box<dyn std::error::Error + Send + Sync>> {
        let addresses = resolve_host(self.host.trim_matches(['[', ']']), self.port).await?;
        let mut dial = pin!(tcp::dial_any(addresses));
        let stream = TokioIo::new(match timeout(MAX_PROXY_DELAY, &mut dial).await {
            Ok(stream) => stream?,
            Err(_) => {
                // The link that is down may be that to the proxy, which then holds nothing.
                permit.record_answer(false);
                dial.await?
            }
        });
        let (mut sender, connection) = http1::Builder::new()
            .title_case_headers(true)
            .handshake(stream)
            .await?;
        let mut request = Request::connect(authority).header(header::HOST, authority);
        if let Some(credentials) = &self.authorization {
            request = request.header(header::PROXY_AUTHORIZATION, credentials);
        }
        let response = sender.send_request(request.body(String::new())?);
        let exchange = async {
            let response = response.await?;
            if !response.status().is_success() {
                return Ok(Err(response.status()));
            }
            let parts = hyper::upgrade::on(response)
                .await?
                .downcast::<TokioIo<TcpStream>>();
            // A TLS server sends nothing first, so no bytes are left in the read buffer.
            Ok(Ok(parts
                .expect("the connection was built on this type")
                .io
                .into_inner()))
        };
        let drive_connection = async {
            // The response reports the connection's error.
            drop(connection.with_upgrades().await);
            pending().await
        };
        tokio::select! {
            outcome = exchange => outcome,
            outcome = drive_connection => outcome,
        }
    }
}
