//! QUIC from quinn, with the same raw public keys as the TLS transport. See `journal/transport.md`.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use gannet_core::PeerKey;
use gannet_net::transport::{ConnectionReader, ConnectionWriter, Identity, tls};
use quinn::{
    ClientConfig, Endpoint, ServerConfig, TransportConfig,
    congestion::{BbrConfig, CubicConfig},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};

use crate::{candidate::Candidate, exchange};

pub fn start_server(
    candidate: Candidate,
    address: SocketAddr,
    identity: &Identity,
) -> Result<SocketAddr> {
    let crypto = QuicServerConfig::try_from(tls::build_server_config(identity))?;
    let mut config = ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(build_transport_config(candidate));
    let endpoint = Endpoint::server(config, address)?;
    let address = endpoint.local_addr()?;
    tokio::spawn(async move {
        while let Some(incoming) = endpoint.accept().await {
            tokio::spawn(async move {
                let (writer, reader) = incoming.await?.accept_bi().await?;
                exchange::answer(Box::new(reader), Box::new(writer)).await
            });
        }
    });
    Ok(address)
}

pub async fn connect(
    candidate: Candidate,
    address: SocketAddr,
    identity: &Identity,
    pin: PeerKey,
) -> Result<(ConnectionReader, ConnectionWriter)> {
    let crypto = QuicClientConfig::try_from(tls::build_client_config(identity, pin))?;
    let mut config = ClientConfig::new(Arc::new(crypto));
    config.transport_config(build_transport_config(candidate));
    let endpoint = Endpoint::client(([0, 0, 0, 0], 0).into())?;
    let connection = endpoint.connect_with(config, address, "gannet")?.await?;
    let (writer, reader) = connection.open_bi().await?;
    Ok((Box::new(reader), Box::new(writer)))
}

fn build_transport_config(candidate: Candidate) -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config.stream_receive_window((8u32 << 20).into());
    match candidate {
        Candidate::QuicBbr => config.congestion_controller_factory(Arc::new(BbrConfig::default())),
        Candidate::QuicTuned => {
            let mut cubic = CubicConfig::default();
            cubic.initial_window(64 * 1200);
            config
                .congestion_controller_factory(Arc::new(cubic))
                .initial_rtt(Duration::from_millis(100))
        }
        _ => &mut config,
    };
    Arc::new(config)
}
