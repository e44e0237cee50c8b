//! Chooses the certificate of each local address.
//!
//! A laptop has another address on each network, and a client checks the address in a certificate. So each
//! address has a self-signed certificate of its own, which stays the same when the laptop returns to it.

use std::{
    collections::HashMap,
    fs,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use data_encoding::{BASE64, HEXUPPER};
use gannet::{Device, replace_private_file};
use parking_lot::Mutex;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

use crate::{GatewayError, GatewayOptions, settings};

pub(crate) struct Certificate {
    pub config: Arc<ServerConfig>,
    pub fingerprint: String,
    /// A file with only the certificate, if it is self-signed.
    pub public_path: Option<PathBuf>,
}

#[derive(Clone)]
pub(crate) struct Certificates {
    device: Device,
    is_plain_http: bool,
    /// The user's certificate, for all addresses.
    given: Option<Arc<Certificate>>,
    self_signed: Arc<Mutex<HashMap<IpAddr, Arc<Certificate>>>>,
}

impl Certificates {
    pub fn new(device: &Device, options: &GatewayOptions) -> Result<Self, GatewayError> {
        let given = (options.certificate_path.as_deref()).map(|path| load_certificate(path, None));
        Ok(Self {
            device: device.clone(),
            is_plain_http: options.is_plain_http,
            given: given.transpose()?,
            self_signed: Arc::default(),
        })
    }

    /// Returns the certificate for connections to the local address `ip`, or `None` if they are plain HTTP.
    pub fn select_certificate(&self, ip: IpAddr) -> Result<Option<Arc<Certificate>>, GatewayError> {
        let ip = ip.to_canonical();
        if self.is_plain_http || ip.is_loopback() {
            return Ok(None);
        }
        let mut self_signed = self.self_signed.lock();
        if let Some(certificate) = self.given.as_ref().or(self_signed.get(&ip)) {
            return Ok(Some(certificate.clone()));
        }
        let _lock = settings::lock_directory(&self.device)?;
        let stem = ip.to_string().replace(':', "-");
        let [path, public_path] = ["key", "crt"]
            .map(|extension| settings::get_path(&self.device, &format!("{stem}.{extension}")));
        if !path.exists() {
            let (certificate, key) = generate_certificate(ip).map_err(describe_error(&path))?;
            replace_private_file(&public_path, certificate.as_bytes())?;
            replace_private_file(&path, (certificate + &key).as_bytes())?;
        }
        let certificate = load_certificate(&path, Some(public_path))?;
        self_signed.insert(ip, certificate.clone());
        Ok(Some(certificate))
    }
}

/// Returns a certificate for `ip` and its key, as PEM. It does not expire, since tablets' clocks are often wrong.
fn generate_certificate(ip: IpAddr) -> Result<(String, String), rcgen::Error> {
    let (mut parameters, key) = (
        CertificateParams::new([ip.to_string()])?,
        KeyPair::generate()?,
    );
    (parameters.distinguished_name).push(DnType::CommonName, format!("Gannet gateway at {ip}"));
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    Ok((
        format_pem("CERTIFICATE", parameters.self_signed(&key)?.der()),
        format_pem("PRIVATE KEY", &key.serialize_der()),
    ))
}

fn format_pem(label: &str, der: &[u8]) -> String {
    let lines = String::from_iter(der.chunks(48).map(|chunk| BASE64.encode(chunk) + "\n"));
    format!("-----BEGIN {label}-----\n{lines}-----END {label}-----\n")
}

fn load_certificate(
    path: &Path,
    public_path: Option<PathBuf>,
) -> Result<Arc<Certificate>, GatewayError> {
    let load = || -> Result<_, Box<dyn std::error::Error>> {
        let bytes = fs::read(path)?;
        let chain = CertificateDer::pem_slice_iter(&bytes).collect::<Result<Vec<_>, _>>()?;
        let digest = aws_lc_rs::digest::digest(
            &aws_lc_rs::digest::SHA256,
            chain.first().ok_or("it has no certificate")?,
        );
        let pairs = Vec::from_iter(digest.as_ref().chunks(1).map(|byte| HEXUPPER.encode(byte)));
        let key = PrivateKeyDer::from_pem_slice(&bytes).map_err(|_| "it has no private key")?;
        let config = ServerConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
        Ok(Arc::new(Certificate {
            config: config.into(),
            fingerprint: pairs.join(":"),
            public_path,
        }))
    };
    load().map_err(describe_error(path))
}

fn describe_error<E: ToString>(path: &Path) -> impl FnOnce(E) -> GatewayError {
    |error| GatewayError::Certificate {
        path: path.to_owned(),
        reason: error.to_string(),
    }
}
