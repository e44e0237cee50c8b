//! Arguments of the commands that create repositories and manage their members.

use std::path::PathBuf;

use clap::{Args, Subcommand, ValueEnum};
use gannet::Role;

#[derive(Debug, Args)]
pub struct InitArguments {
    /// The working directory [default: the current directory]
    #[arg(value_name = "DIR", conflicts_with = "bare")]
    pub directory: Option<PathBuf>,
    /// The repository's name [default: the directory's name]
    #[arg(long)]
    pub name: Option<String>,
    /// The name under which other members see this device [default: your user name]
    #[arg(long, value_name = "NAME")]
    pub member_name: Option<String>,
    /// A relay to sync with, as printed by `gannet relay`; may be repeated
    #[arg(long = "relay", value_name = "URL")]
    pub relays: Vec<String>,
    /// Create no working directory
    #[arg(long)]
    pub bare: bool,
    /// A public key, from `gannet --home OFFLINE_DIR id`, that outranks every member
    #[arg(long, value_name = "KEY")]
    pub recovery_key: Option<String>,
}

#[derive(Debug, Args)]
pub struct MemberArguments {
    #[command(subcommand)]
    pub command: MemberCommand,
    /// Act with the recovery key that `gannet --home DIR id` created
    #[arg(long, global = true, value_name = "DIR")]
    pub recovery_home: Option<PathBuf>,
}

#[derive(Debug, Subcommand)]
pub enum MemberCommand {
    /// Grant a device access, offline; it takes effect elsewhere after a sync
    Add {
        /// The device's public key, as printed by `gannet id`
        key: String,
        /// What the device may do
        #[arg(long, default_value = "writer")]
        role: RoleArgument,
        /// The name shown in `gannet log` and `gannet member list`
        #[arg(long)]
        name: Option<String>,
    },
    /// Revoke a device's access and rotate the content key
    ///
    /// The device's operations that this device holds now stay in effect. Its other operations stay
    /// in the history and leave the tree.
    Remove(RemoveMemberArguments),
    /// Change a member's role; lowering it has a cutoff, as a removal does
    Role {
        /// A device's public key, a prefix of it, or the name of one person's devices
        key: String,
        /// What it may do from now on
        role: RoleArgument,
    },
    /// List members and removed devices
    List,
    /// Stop reporting, on this device, the work that removals exclude now; it stays in the history
    Dismiss,
}

#[derive(Debug, Args)]
pub struct RemoveMemberArguments {
    /// A device's public key, a prefix of it, or the name of one person's devices
    #[arg(value_name = "KEY", required = true)]
    pub keys: Vec<String>,
    /// Remove it, with the devices that it linked, from every repository where this device may
    #[arg(long)]
    pub all: bool,
    /// Also remove the devices that it linked
    #[arg(long)]
    pub linked: bool,
    /// The last operation that stays in effect, or `none` [default: all that this device holds]
    #[arg(long, value_name = "OPERATION")]
    pub cutoff: Option<String>,
    /// For a device already removed: put its operations that arrived since then into effect
    #[arg(long)]
    pub widen_cutoff: bool,
    /// Show the cutoff and change nothing
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Debug, Args)]
pub struct ReportArguments {
    /// List the devices without a sign for this long, such as `30d` or `6w`
    #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = super::parse_lifetime)]
    pub silent_for: std::time::Duration,
    /// List the files with at most this many known copies
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub max_copies: usize,
    /// Report what this device already knows, without asking the relays
    #[arg(long)]
    pub offline: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum RoleArgument {
    /// Reads files and history
    Reader,
    /// Also changes files
    Writer,
    /// Also adds and removes members
    Admin,
}

impl From<RoleArgument> for Role {
    fn from(role: RoleArgument) -> Self {
        match role {
            RoleArgument::Reader => Self::Reader,
            RoleArgument::Writer => Self::Writer,
            RoleArgument::Admin => Self::Admin,
        }
    }
}

#[derive(Debug, Args)]
pub struct VerifyArguments {
    /// Drop what is damaged and fetch it again from the remotes
    #[arg(long)]
    pub repair: bool,
    /// Stop reporting lost content that the repair finds on no remote and in no working file
    #[arg(long, requires = "repair")]
    pub accept_loss: bool,
}
