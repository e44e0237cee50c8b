//! Emulates network links between real sockets: delay, bandwidth, a tail-drop queue and seeded loss.
//!
//! A [`LinkProfile`] adds the behaviour of a real link, such as changing rates or other traffic.
//!
//! Every site and every relay has one link to an ideal core network. A *route* joins two links and
//! has its own destination address, so the address that a client dials selects the links that its
//! packets cross. Clients need no source address and no namespace of their own.
//!
//! ```no_run
//! # use std::{net::{TcpListener, TcpStream}, time::Duration};
//! # use gannet_link::{Emulator, EmulatorConfig, LinkParameters};
//! let emulator = Emulator::start(&EmulatorConfig::default())?;
//! let relay = emulator.add_link(LinkParameters::for_relay(2_000_000));
//! let ship = emulator.add_link(LinkParameters::for_site(Duration::from_millis(650), [2000, 512], 0.005));
//! let server = TcpListener::bind((emulator.get_listen_address(), 0))?;
//! let address = emulator.add_route(ship, relay, server.local_addr()?.port())?;
//! let stream = TcpStream::connect(address)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![cfg(target_os = "linux")]

mod emulator;
mod field_links;
mod forwarder;
mod impairment;
mod lan;
mod link;
mod namespace;
mod profile;
mod proxy;
mod topology;

pub use emulator::{Emulator, EmulatorConfig, EmulatorError, EmulatorHealth};
pub use field_links::{FieldLink, list_field_links};
pub use impairment::Impairment;
pub use lan::{Host, MAX_LAN_HOST_COUNT};
pub use link::{Direction, DirectionCounters, Link, LinkCounters, LinkParameters, MTU};
pub use profile::{LinkProfile, UnknownProfileError};
pub use topology::LinkId;
