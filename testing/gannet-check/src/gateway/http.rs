//! An HTTP/1.1 client that can cut its connection at any byte.

use std::{
    io::{ErrorKind, Read, Write},
    net::TcpStream,
};

use anyhow::{Result, ensure};

use crate::process::COMMAND_TIMEOUT;

/// When the client closes its connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cut {
    /// After the response.
    Never,
    /// After this many bytes of the request's body.
    InRequest(usize),
    /// After the whole request.
    BeforeResponse,
    /// After this many bytes of the response.
    InResponse(u64),
}

/// A complete response.
pub struct Response {
    /// The status code.
    pub status: u16,
    /// The value of `Gannet-Outcome`.
    pub outcome: Option<String>,
    /// All bytes that `Content-Length` announced.
    pub body: Vec<u8>,
}

/// Sends `head`, which lacks `Content-Length` and the empty line, and `body` on a new connection.
/// Returns `None` if the connection was refused or ended early, and fails if the server is silent.
pub fn send_request(address: &str, head: &str, body: &[u8], cut: Cut) -> Result<Option<Response>> {
    let Ok(mut stream) = TcpStream::connect(address) else {
        return Ok(None);
    };
    stream.set_read_timeout(Some(COMMAND_TIMEOUT))?;
    stream.set_write_timeout(Some(COMMAND_TIMEOUT))?;
    let head = format!(
        "{head}Host: {address}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let (request_length, response_length) = match cut {
        Cut::Never => (body.len(), u64::MAX),
        Cut::InRequest(length) => (length, 0),
        Cut::BeforeResponse => (body.len(), 0),
        Cut::InResponse(length) => (body.len(), length),
    };
    // A refusal may precede the end of the request, and a reset may follow a complete response.
    let _ = stream.write_all(&[head.as_bytes(), &body[..request_length]].concat());
    let mut bytes = Vec::new();
    let result = stream.take(response_length).read_to_end(&mut bytes);
    ensure!(
        !result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock),
        "{address} sent nothing for {COMMAND_TIMEOUT:?} after {:?}",
        head.lines().next()
    );
    Ok(parse_response(&bytes))
}

fn parse_response(bytes: &[u8]) -> Option<Response> {
    let head_length = memchr::memmem::find(bytes, b"\r\n\r\n")?;
    let head = str::from_utf8(&bytes[..head_length]).ok()?;
    let find_header = |name: &str| {
        let mut headers = head.lines().filter_map(|line| line.split_once(": "));
        headers.find_map(|(key, value)| key.eq_ignore_ascii_case(name).then_some(value))
    };
    let body = &bytes[head_length + 4..];
    if find_header("Content-Length").is_some_and(|length| length.parse() != Ok(body.len())) {
        return None;
    }
    Some(Response {
        status: head.split(' ').nth(1)?.parse().ok()?,
        outcome: find_header("Gannet-Outcome").map(str::to_owned),
        body: body.to_vec(),
    })
}
