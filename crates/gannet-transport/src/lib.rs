//! Mutually authenticated, encrypted, ordered byte streams between two public keys.

mod accounting;
mod connection;
mod counters;
mod dial;
mod early_data;
mod error;
mod fair_queue;
#[cfg(fuzzing)]
pub mod fuzzing;
#[cfg(feature = "https")]
mod https;
mod identity;
mod listener;
mod noise;
mod noise_stream;
mod port_sharing;
mod record;
mod resolve;
mod service_queue;
mod tcp;
mod throughput;
mod tick;
mod timing;
mod udp;
pub mod url;

pub use accounting::{CauseTimes, JobGuard, JobTime, SpanGuard, Stopwatch, TimeCause, Timeline};
pub use connection::{
    Confirmation, Connection, ConnectionReader, ConnectionWriter, get_site_address,
};
pub use counters::{ByteCounters, ByteKind, LinkBytes};
pub use dial::{
    ConnectionEnd, DialOptions, Dialer, DialerHandle, Persistence, Protocol, Route, RouteMemory,
    SharedAnswer, connect, connect_with_protocol,
};
pub use early_data::MAX_EARLY_BYTES;
pub use error::TransportError;
pub use fair_queue::CpuAccount;
#[cfg(feature = "https")]
pub use https::tls;
pub use identity::Identity;
pub use listener::{HANDSHAKE_TIMEOUT, Listener, MAX_PENDING_HANDSHAKES};
pub use service_queue::{Service, ServiceQueue};
pub use tick::get_delay_until_tick;
pub use timing::{MAX_DELAY_ALLOWANCE, PathTiming};
pub use udp::{IDLE_TIMEOUT, MAX_UNVALIDATED_CONNECTIONS, UdpConnections};

/// The port of HTTPS, which every client with the feature `https` tries.
pub const DEFAULT_HTTPS_PORT: u16 = 443;
/// The version of the handshake, the packets and the records. Both parties must have the same.
pub const TRANSPORT_VERSION: u8 = 2;
