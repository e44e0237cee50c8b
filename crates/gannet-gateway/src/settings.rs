//! The gateway's options, and the files in the home through which other processes learn them.

use std::{
    fs, io,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
};

use gannet::{Device, Error, LockedFile, replace_private_file};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{DIRECTORY_NAME, GatewayError, tls::Certificates};

/// The largest upload, unless the options say otherwise.
pub const DEFAULT_MAX_UPLOAD_BYTES: u64 = 16 << 30;
/// The options with which a daemon starts the gateway when its command line has none.
const STORED_FILE_NAME: &str = "options.json";
/// The options of the running gateway, with its actual port.
const RUNNING_FILE_NAME: &str = "running.json";

/// How a [`crate::Gateway`] listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayOptions {
    /// Port 0 picks a free port.
    pub address: SocketAddr,
    /// Whether addresses beyond loopback serve HTTP without TLS too.
    pub is_plain_http: bool,
    /// A PEM file with a certificate chain and its key. Without it each address has a self-signed certificate.
    pub certificate_path: Option<PathBuf>,
    /// The largest upload, in bytes.
    pub max_upload_bytes: u64,
}

/// One address at which clients reach the gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Endpoint {
    /// The URL of the directory that has the repositories.
    pub url: String,
    /// Whether only this device reaches it.
    pub is_loopback: bool,
    /// The SHA-256 fingerprint of its certificate, if it uses TLS.
    pub fingerprint: Option<String>,
    /// The file with its self-signed certificate, which a client may be told to trust.
    pub certificate_path: Option<PathBuf>,
}

impl GatewayOptions {
    /// Returns the default options for `address`.
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            is_plain_http: false,
            certificate_path: None,
            max_upload_bytes: DEFAULT_MAX_UPLOAD_BYTES,
        }
    }

    /// Returns the options that [`Self::store`] wrote last.
    pub fn load(device: &Device) -> Result<Option<Self>, GatewayError> {
        read_json(device, STORED_FILE_NAME)
    }

    /// Has each later daemon of `device` start the gateway with `options`, or not at all.
    pub fn store(device: &Device, options: Option<&Self>) -> Result<(), GatewayError> {
        let _lock = lock_directory(device)?;
        write_json(device, STORED_FILE_NAME, &options)
    }
}

impl Endpoint {
    /// Returns the link with which a browser signs in. The credentials are in the fragment, which no request carries.
    pub fn format_pairing_link(&self, user: &str, password: &str) -> String {
        format!("{}#{user}:{password}", self.url.trim_end_matches("dav/"))
    }
}

/// Returns the addresses of the gateway, those beyond loopback first. They are stale unless a daemon is running.
pub fn list_endpoints(device: &Device) -> Result<Vec<Endpoint>, GatewayError> {
    let Some(options) = read_json::<Option<GatewayOptions>>(device, RUNNING_FILE_NAME)? else {
        return Ok(Vec::new());
    };
    let (bound, certificates) = (options.address.ip(), Certificates::new(device, &options)?);
    let mut addresses = vec![bound];
    if bound.is_unspecified() {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
        addresses = Vec::from_iter(interfaces.map(|interface| interface.ip()).filter(
            |ip| match ip {
                IpAddr::V4(_) => true,
                IpAddr::V6(ip) => bound.is_ipv6() && !ip.is_unicast_link_local(),
            },
        ));
    }
    addresses.sort_by_key(|ip| (ip.is_loopback(), *ip));
    let describe_address = |ip: IpAddr| {
        let certificate = certificates.select_certificate(ip)?;
        let (scheme, default_port) = certificate
            .as_ref()
            .map_or(("http", ":80"), |_| ("https", ":443"));
        let authority = SocketAddr::new(ip, options.address.port()).to_string();
        let authority = authority.strip_suffix(default_port).unwrap_or(&authority);
        Ok(Endpoint {
            url: format!("{scheme}://{authority}/dav/"),
            is_loopback: ip.is_loopback(),
            fingerprint: (certificate.as_ref()).map(|certificate| certificate.fingerprint.clone()),
            certificate_path: certificate.and_then(|certificate| certificate.public_path.clone()),
        })
    };
    addresses.into_iter().map(describe_address).collect()
}

pub(crate) fn publish_running(
    device: &Device,
    options: &GatewayOptions,
) -> Result<(), GatewayError> {
    let _lock = lock_directory(device)?;
    write_json(device, RUNNING_FILE_NAME, options)
}

pub(crate) fn remove_running(device: &Device) {
    // It is absent unless a gateway has run.
    let _ = fs::remove_file(get_path(device, RUNNING_FILE_NAME));
}

pub(crate) fn get_path(device: &Device, name: &str) -> PathBuf {
    device.get_home().join(DIRECTORY_NAME).join(name)
}

/// Takes the lock that covers each write in the gateway's directory.
pub(crate) fn lock_directory(device: &Device) -> Result<LockedFile, GatewayError> {
    device.create_home()?;
    let path = get_path(device, "lock");
    let acquire_lock = || {
        gannet_platform::filesystem::create_directory(&get_path(device, ""))?;
        LockedFile::acquire(&path)
    };
    Ok(acquire_lock().map_err(Error::from_io("lock", &path))?)
}

/// Returns the value in the file `name`, or the default if that is absent.
pub(crate) fn read_json<T: DeserializeOwned + Default>(
    device: &Device,
    name: &str,
) -> Result<T, GatewayError> {
    let path = get_path(device, name);
    let value = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        bytes => bytes.and_then(|bytes| serde_json::from_slice(&bytes).map_err(io::Error::other)),
    };
    Ok(value.map_err(Error::from_io("read", &path))?)
}

/// Replaces the file `name`. The caller holds [`lock_directory`].
pub(crate) fn write_json(
    device: &Device,
    name: &str,
    value: &impl Serialize,
) -> Result<(), GatewayError> {
    let path = get_path(device, name);
    let bytes = serde_json::to_vec_pretty(value).map_err(io::Error::other);
    Ok(replace_private_file(
        &path,
        &bytes.map_err(Error::from_io("write", &path))?,
    )?)
}
