//! Arguments of the commands that invite and join.

use std::{path::PathBuf, time::Duration};

use clap::{Args, Subcommand};

use super::{RoleArgument, TransferArguments};

#[derive(Debug, Subcommand)]
pub enum InviteCommand {
    /// Create an invitation for one device, as a link and a QR code, offline
    ///
    /// It works once this device has synced. Whoever has the link can read the repositories and join
    /// them, so send it privately.
    Create {
        /// Repositories by id, id prefix or name [default: the current one]
        #[arg(value_name = "REPOSITORY")]
        repositories: Vec<String>,
        /// The invited person's name [default: the name that the device chooses]
        #[arg(long)]
        name: Option<String>,
        /// What the device may do
        #[arg(long, default_value = "writer")]
        role: RoleArgument,
        #[command(flatten)]
        link: LinkArguments,
    },
    /// List the invitations of the current repository, or outside one, of all
    List,
    /// End an invitation in all its repositories; a device that has used it stays a member
    Revoke {
        /// Its link, id, id prefix or name, or `-` to read the link from stdin
        invitation: String,
        /// Show what would be revoked and change nothing
        #[arg(long)]
        dry_run: bool,
    },
}

#[derive(Debug, Subcommand)]
pub enum LinkCommand {
    /// Invite another device of yours to all repositories of this one, with the same roles
    ///
    /// The two devices also give each other the repositories that they create or join later.
    Link(LinkArguments),
    /// Show or set the name that tells this device from your others
    Name {
        /// The new name; at first it is the host name
        name: Option<String>,
    },
}

#[derive(Debug, Args)]
pub struct LinkArguments {
    /// How long the invitation works, such as `90m`, `12h`, `3d` or `2w` [default: 30d]
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    pub expires: Option<Duration>,
    /// Also write the QR code to a new SVG file
    #[arg(long, value_name = "FILE")]
    pub qr_code: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub struct JoinArguments {
    /// The link from `gannet invite create` or `gannet device link`, or `-` to read it from stdin
    pub invitation: String,
    #[command(flatten)]
    pub destination: DestinationArguments,
    /// The name under which members see this device, unless the inviter chose one [default: your user name]
    #[arg(long, value_name = "NAME")]
    pub member_name: Option<String>,
    /// Use this relay or peer instead of those in the invitation
    #[arg(long, value_name = "URL")]
    pub remote: Option<String>,
    /// Use it although this device is a member under another name, or gains nothing by it
    #[arg(long)]
    pub force: bool,
    #[command(flatten)]
    pub transfer: TransferArguments,
}

#[derive(Debug, Args)]
pub struct DiscoverArguments {
    /// Ask this relay only [default: those of all repositories]
    pub url: Option<String>,
    /// Also join this repository, whoever added this device; may be repeated
    #[arg(long, value_name = "REPOSITORY_ID")]
    pub accept: Vec<gannet::RepositoryId>,
    #[command(flatten)]
    pub destination: DestinationArguments,
    #[command(flatten)]
    pub transfer: TransferArguments,
}

#[derive(Debug, Args)]
pub struct DestinationArguments {
    /// Clone each repository into DIR/NAME
    #[arg(long, value_name = "DIR", conflicts_with = "bare")]
    pub into: Option<PathBuf>,
    /// Use the files that are already in DIR/NAME instead of fetching them; its other files are committed
    #[arg(long, conflicts_with = "bare")]
    pub adopt: bool,
    /// Create no working directories
    #[arg(long)]
    pub bare: bool,
}

/// Parses a positive duration with units, or a number of seconds.
pub fn parse_lifetime(text: &str) -> Result<Duration, String> {
    let parse_span = || {
        let span: jiff::Span = text.trim().to_lowercase().parse().ok()?;
        span.to_duration(jiff::SpanRelativeTo::days_are_24_hours())
            .ok()?
            .try_into()
            .ok()
    };
    (text
        .trim()
        .parse()
        .ok()
        .map(Duration::from_secs)
        .or_else(parse_span))
    .filter(|duration| duration.as_secs() > 0)
    .ok_or_else(|| "expected a duration such as `90m`, `12h`, `3d` or `2w`".to_owned())
}
