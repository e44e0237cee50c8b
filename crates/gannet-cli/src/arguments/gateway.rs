//! The arguments of the WebDAV gateway.

use std::{net::SocketAddr, path::PathBuf};

use clap::{Args, Subcommand};

use super::network::{parse_address, parse_byte_count};

#[derive(Debug, Args)]
pub struct GatewayArguments {
    /// Serve the repositories to paired clients over WebDAV at HOST:PORT, with TLS beyond loopback
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub gateway: Option<SocketAddr>,
    /// Use no TLS, so that anyone on the network can read the gateway's passwords and files
    #[arg(long, requires = "gateway")]
    pub gateway_plain_http: bool,
    /// A PEM file with the gateway's certificate chain and private key [default: self-signed]
    #[arg(
        long,
        value_name = "FILE",
        requires = "gateway",
        conflicts_with = "gateway_plain_http"
    )]
    pub gateway_certificate: Option<PathBuf>,
    /// The largest upload to the gateway [default: 16GiB]
    #[arg(long, value_name = "SIZE", requires = "gateway", value_parser = parse_byte_count)]
    pub gateway_max_upload: Option<u64>,
}

#[derive(Debug, Subcommand)]
pub enum GatewayCommand {
    /// Pair a client, and print its user name and password once
    Add {
        /// The client's user name, and its name in the history: letters, digits, `-` and `_`
        name: String,
        /// The repositories that it reaches [default: the current one]
        #[arg(value_name = "REPOSITORY")]
        repositories: Vec<String>,
        /// Refuse its changes
        #[arg(long)]
        read_only: bool,
        /// Give an existing client these settings and a new password, and keep its base versions
        #[arg(long)]
        replace: bool,
    },
    /// List the gateway's addresses, its clients, and their uploads that need attention
    List,
    /// End a client's access at once, and forget its base versions
    Remove {
        name: String,
        /// Only show the client
        #[arg(long)]
        dry_run: bool,
    },
}
