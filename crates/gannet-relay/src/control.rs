//! Carries an operator's request to a running relay, as JSON over a loopback connection.
//!
//! A file in the data directory, which only the relay's user can read, has the port and a secret.

use std::{
    fs,
    io::{self, Write},
    net::{Ipv4Addr, Shutdown},
    path::Path,
    sync::Arc,
    time::Duration,
};

use gannet_node::driver::run_blocking;
use gannet_platform::{LockMode, try_lock_file};
use gannet_store::filesystem::replace_file;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use crate::{
    OperatorReport, OperatorRequest, RelayError, access::are_secrets_equal, archiver::Archiver,
    server::LOCK_FILE_NAME,
};

const CONTROL_FILE_NAME: &str = "control.json";
const MAX_REQUEST_BYTES: u64 = 4096;
/// The time for which the relay waits for a request, or for its answer to be read.
const IO_TIMEOUT: Duration = Duration::from_secs(10);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct ControlFile {
    port: u16,
    secret: zeroize::Zeroizing<[u8; 32]>,
}

/// Sends `request` to the relay that runs on `data_directory`, and waits for its answer.
pub fn send_operator_request(
    data_directory: &Path,
    request: &OperatorRequest,
) -> Result<OperatorReport, RelayError> {
    let exchange = || -> io::Result<Result<OperatorReport, String>> {
        // The port of a relay that has exited may belong to another program.
        let lock = fs::File::open(data_directory.join(LOCK_FILE_NAME))?;
        if try_lock_file(&lock, LockMode::Shared)? {
            return Err(io::Error::other("it is not running"));
        }
        let control: ControlFile =
            serde_json::from_slice(&fs::read(data_directory.join(CONTROL_FILE_NAME))?)?;
        let mut stream = std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, control.port))?;
        stream.write_all(&[&control.secret[..], &serde_json::to_vec(request)?].concat())?;
        stream.shutdown(Shutdown::Write)?;
        Ok(serde_json::from_reader(io::BufReader::new(stream))?)
    };
    exchange()
        .map_err(|cause| RelayError::Control {
            path: data_directory.to_owned(),
            cause,
        })?
        .map_err(RelayError::RequestFailed)
}

/// Writes the control file to `directory`, and serves requests on the current runtime.
pub(crate) async fn start_control(directory: &Path, archiver: Arc<Archiver>) -> io::Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let mut control = ControlFile {
        port: listener.local_addr()?.port(),
        secret: Default::default(),
    };
    getrandom::fill(&mut *control.secret).map_err(|error| io::Error::other(error.to_string()))?;
    let path = directory.join(CONTROL_FILE_NAME);
    let content = zeroize::Zeroizing::new(serde_json::to_vec(&control)?);
    // The previous port may belong to another program, and the file's space may be the last on the disk.
    let _ = fs::remove_file(&path);
    let write_file = move || replace_file(&path, &content, 0o600);
    let mut is_written = write_file()
        .inspect_err(|error| {
            tracing::warn!(%error, "cannot accept the operator's commands until {CONTROL_FILE_NAME} can be written");
        })
        .is_ok();
    tokio::spawn(async move {
        while !is_written {
            sleep(WRITE_RETRY_INTERVAL).await;
            is_written = run_blocking(write_file.clone()).await.is_ok();
        }
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(IO_TIMEOUT).await;
                continue;
            };
            let (secret, archiver) = (control.secret.clone(), archiver.clone());
            // A flush can take hours.
            tokio::spawn(async move {
                if let Err(error) = answer_request(stream, &secret, archiver).await {
                    tracing::debug!(%error, "cannot answer an operator's request");
                }
            });
        }
    });
    Ok(())
}

async fn answer_request(
    mut stream: TcpStream,
    secret: &[u8; 32],
    archiver: Arc<Archiver>,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    timeout(
        IO_TIMEOUT,
        (&mut stream)
            .take(MAX_REQUEST_BYTES)
            .read_to_end(&mut bytes),
    )
    .await??;
    let (_, request) = (bytes.split_at_checked(secret.len()))
        .filter(|(actual, _)| are_secrets_equal(actual, secret))
        .ok_or(io::ErrorKind::PermissionDenied)?;
    let request = serde_json::from_slice(request)?;
    tracing::info!(?request, "operator's request");
    let result = run_blocking(move || archiver.handle_request(request)).await;
    let answer = serde_json::to_vec(&result.map_err(|error| match error {
        RelayError::Store(cause) => cause.to_string(),
        error => error.to_string(),
    }))?;
    timeout(IO_TIMEOUT, stream.write_all(&answer)).await?
}
