//! Asks a relay which repositories grant a key.

use gannet_sync::session::{GrantNotice, Message};
use gannet_transport::{Identity, connect, url::RemoteUrl};

use super::{
    Capabilities, ConnectionError, ConnectionOptions, Hello, PartyKind, Wire, WireEndpoints,
};

/// The most notices that are taken from one relay.
const MAX_NOTICE_COUNT: usize = 100_000;

/// Returns the grants that the relay at `url` claims to hold for `identity`. Nothing about them is verified.
pub async fn request_memberships(
    url: &RemoteUrl,
    identity: &Identity,
    options: ConnectionOptions,
) -> Result<Vec<GrantNotice>, ConnectionError> {
    let timeout = options.idle_timeout;
    let (wire, endpoints, close) = Wire::new(options);
    let session = async {
        let result = read_notices(endpoints).await;
        drop(close);
        result
    };
    let wire = wire.run(connect(url, identity, timeout));
    match tokio::join!(session, wire) {
        (Err(ConnectionError::Closed), Err(error)) => Err(error),
        (result, _) => result,
    }
}

async fn read_notices(mut endpoints: WireEndpoints) -> Result<Vec<GrantNotice>, ConnectionError> {
    drop(endpoints.local_hello.send(Hello {
        capabilities: Capabilities::default(),
        kind: PartyKind::Device,
        keepalive_interval: endpoints.status.get_keepalive_request(),
        token: None,
        is_token_accepted: false,
        unix_hour: None,
    }));
    let (mut request, mut all_notices) = (Vec::new(), Vec::new());
    Message::ListGrants.encode(0, &mut request);
    (endpoints.session_sender.send(vec![request.into()]).await)
        .map_err(|_| ConnectionError::Closed)?;
    loop {
        let frame = tokio::select! {
            frame = endpoints.session_receiver.recv() => frame.ok_or(ConnectionError::Closed)?,
            error = endpoints.status.wait_for_silence_timeout() => return Err(error),
        };
        for message in Message::decode_frame(frame) {
            if let (_, Message::Grants { notices, is_last }) = message? {
                all_notices.extend(notices);
                if is_last || all_notices.len() >= MAX_NOTICE_COUNT {
                    return Ok(all_notices);
                }
            }
        }
    }
}
