//! The argument parser. Its help text is also the source of the manual pages and of
//! `docs/commands.md`.

mod files;
mod gateway;
mod help;
mod invitations;
mod network;
mod organization;
mod releases;
mod repository;

use std::path::PathBuf;

use clap::{Args, ColorChoice, Parser, Subcommand};

pub use self::{
    files::*, gateway::*, invitations::*, network::*, organization::*, releases::*, repository::*,
};

const EXIT_STATUS_HELP: &str = "\
Exit status:
  0  Done
  1  Error
  2  Invalid usage
  3  Incomplete but safe to retry: remote unreachable, connection cut or content still pending";

/// Repository sync for devices that are rarely online and never meet
#[derive(Debug, Parser)]
#[command(name = "gannet", version, after_long_help = EXIT_STATUS_HELP)]
pub struct Arguments {
    #[command(flatten)]
    pub global: GlobalArguments,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalArguments {
    /// Directory of this device's key, store and remotes [default: the platform's data directory]
    #[arg(
        long,
        global = true,
        env = "GANNET_HOME",
        hide_env_values = true,
        value_name = "DIR"
    )]
    pub home: Option<PathBuf>,
    /// Use the repository of DIR instead of that of the current directory
    #[arg(short = 'C', global = true, id = "start_directory", value_name = "DIR")]
    pub start_directory: Option<PathBuf>,
    /// Select a repository by id, id prefix or name
    #[arg(long, global = true, value_name = "ID_OR_NAME")]
    pub repository: Option<String>,
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    pub json: bool,
    /// Print results and errors only
    #[arg(short, long, global = true)]
    pub quiet: bool,
    /// Log details to stderr
    #[arg(short, long, global = true, conflicts_with = "quiet")]
    pub verbose: bool,
    /// When to color the output; a non-empty NO_COLOR turns `auto` off
    #[arg(long, global = true, value_name = "WHEN", default_value = "auto")]
    pub color: ColorChoice,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    #[command(flatten)]
    Device(DeviceCommand),
    /// Run a relay: an always-on replica that holds no key to any repository
    ///
    /// Prints the relay's URL once it accepts connections. The URL's token permits creating
    /// repositories, so give it only to those who may.
    Relay(Box<RelayArguments>),
    /// Show devices that are never online together converging, with real processes on loopback
    Demo(DemoArguments),
    /// Print a shell's completion script
    Completions {
        /// The shell to complete for
        shell: clap_complete::Shell,
    },
    /// Write one manual page per command into a directory
    #[command(hide = true)]
    GenerateManual { output_directory: PathBuf },
    /// Print the command reference as Markdown
    #[command(hide = true)]
    GenerateReference,
}

// The commands that use a device home. A doc comment here would replace the help text.
#[derive(Debug, Subcommand)]
pub enum DeviceCommand {
    /// Print this device's public key, creating it on first use
    Id,
    /// Create a repository, offline
    ///
    /// Files already in DIR are kept and become the first commit's changes. Only the recovery key
    /// can later remove the device that created a repository.
    Init(InitArguments),
    /// Join a repository from a relay or a peer, which becomes a remote
    ///
    /// A member must have added this device's key and synced. After exit status 3, `gannet sync`
    /// resumes the clone.
    Clone(CloneArguments),
    /// Forget a repository on this device; its files stay, as an ordinary directory
    ///
    /// Refuses while work exists only here, and, without --trust-relay or --trust-device, while this
    /// device is the custodian of a file. The device remains a member and can clone again.
    Leave {
        /// Leave although work exists only here; its history and blocks stay in the device's home
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        eviction: EvictionArguments,
    },
    /// List this device's repositories
    Repositories,
    /// Grant, revoke and list access
    Member(MemberArguments),
    /// Create, list and revoke invitations
    #[command(subcommand)]
    Invite(InviteCommand),
    /// Use an invitation: become a member of its repositories and clone them
    ///
    /// Without --into, they go into the current directory. After exit status 3, the same command resumes.
    Join(JoinArguments),
    /// Find the repositories that grant this device, and join those from its inviters and linked devices
    ///
    /// Without --into, they go beside those of the latest `gannet join`.
    Discover(DiscoverArguments),
    /// Manage your other devices
    #[command(subcommand)]
    Device(LinkCommand),
    /// Manage the people, groups and repositories of an organization
    Organization(OrganizationArguments),
    /// Add, remove, configure and list relays and peers
    #[command(subcommand)]
    Remote(RemoteCommand),
    /// Record the working directory's changes durably, offline
    Commit(CommitArguments),
    /// Append one operation per line of JSON on stdin, offline
    ///
    /// Each line is {"path": P, "text": T}, {"path": P, "file": LOCAL_PATH} or
    /// {"path": P, "delete": true}. Blank lines are skipped. If any line is invalid, it is named
    /// and nothing is appended.
    ///
    /// A line replaces whatever is at P. With "base": OPERATION it replaces only the version as of
    /// that operation, such as the `operation_id` from `ls --json`, and a concurrent version becomes
    /// a conflict.
    Apply,
    /// Commit, exchange operations and content with remotes, and update the working directory
    Sync(SyncArguments),
    /// Show what is uncommitted, saved only here, held by a relay, pending or in conflict, offline
    Status,
    /// List the known holders of each file and when each last confirmed it, offline
    ///
    /// A file's author counts as a holder. Another is known only if this device has synced with it while it had or wanted the file.
    Whereis {
        /// A file or a directory [default: the whole repository]
        path: Option<String>,
        /// Only files with at most this many known copies, counting this device
        #[arg(long, value_name = "COUNT")]
        max_copies: Option<usize>,
    },
    /// List the silent devices and the files with one known copy, across all repositories of this device
    ///
    /// It first asks the relays for news, and fetches no content. What a relay says that it holds is only its claim.
    Report(ReportArguments),
    /// List operations, newest first
    Log(LogArguments),
    /// List files and whether their content is on this device
    Ls(LsArguments),
    /// Write a file's content to stdout
    ///
    /// Prints nothing and exits with status 3 unless every block is present and verified.
    Cat(CatArguments),
    /// Compare the working directory with the latest commit or with an earlier operation
    Diff(DiffArguments),
    /// Bring back a file or a directory as it was at a tag, a date or an operation
    Restore(RestoreArguments),
    /// Name the current state of all files, or list the names
    ///
    /// It commits first. Retention keeps what a tag needs, and `--at NAME` reads it.
    Tag(TagArguments),
    /// Write the files of a tag, a date or an operation into a new directory, with SHA256SUMS
    ///
    /// It fetches what this device lacks. The directory appears only once it is complete.
    Export(ExportArguments),
    /// List files that were edited concurrently, with their conflict copies
    Conflicts,
    /// End a conflict by keeping one version; the others stay in the history
    Resolve(ResolveArguments),
    /// Write the canonical history to stdout; converged devices write identical bytes
    ExportHistory,
    /// Recheck every signature, predecessor and block on disk
    Verify(VerifyArguments),
    /// Hold the content of matching files on this device, from the next sync on
    ///
    /// A device holds every file until its first `pin`, `unpin` or `evict`. If that is a `pin` of files
    /// that are not here yet, it fetches only pinned files from then on. Later rules override earlier ones.
    Pin(PatternArguments),
    /// Stop fetching the content of matching files; what is here stays until `gannet evict`
    Unpin(PatternArguments),
    /// Fetch matching files now, ahead of all others, and wait for them
    ///
    /// They are kept up to date afterwards, whatever the pins say. If no remote holds a file, its
    /// author is asked to send it first, and the exit status is 3.
    Get(GetArguments),
    /// Order this device's transfers, or without arguments, list the files that wait
    ///
    /// Documents go before media without any rule. Later rules override earlier ones.
    Priority(PriorityArguments),
    /// Write the preview of a photograph to stdout, as a small JPEG
    ///
    /// Previews arrive before the photographs. The exit status is 3 if it has not arrived, and 1 if there is none.
    Preview {
        /// The photograph
        path: String,
    },
    /// Free the disk space of matching files, which stay listed and are deleted nowhere else
    ///
    /// Refuses to drop the only known copy. Content that this device or a removed one wrote
    /// also needs --trust-relay or --trust-device.
    Evict(EvictArguments),
    /// Drop the store's second copy of the working files, and earlier versions
    ///
    /// The working files stay. Only blocks with a known copy elsewhere are dropped. A sync rebuilds
    /// them from the working files for a remote that needs them.
    Compact(CompactArguments),
    /// List and remove bans of peers that served corrupt content
    #[command(subcommand, alias = "bans")]
    Ban(BanCommand),
    /// Delete a file or directory, and have all its versions erased everywhere
    ///
    /// It needs the admin role, works offline, and says what it cannot erase.
    Purge(PurgeArguments),
    /// Limit how long earlier versions are kept
    #[command(subcommand)]
    Retention(RetentionCommand),
    /// Review and approve what admins have purged or released
    #[command(subcommand)]
    Release(ReleaseCommand),
    /// Let a device carry the encrypted repository without being able to read it
    #[command(subcommand)]
    Courier(CourierCommand),
    /// Sync by removable drive
    #[command(subcommand)]
    Bundle(BundleCommand),
    /// Watch working directories, commit and sync automatically, and serve peers
    Daemon(DaemonArguments),
    /// Pair tablets and file managers with the daemon's WebDAV gateway
    #[command(subcommand)]
    Gateway(GatewayCommand),
    /// Start the daemon whenever this user logs in
    #[command(subcommand)]
    Autostart(AutostartCommand),
    /// Open Gannet in a browser, and start the daemon if it is not running
    Open {
        /// If the daemon is started, have it serve and discover peers at HOST:PORT
        #[arg(long, value_name = "ADDRESS")]
        listen: Option<std::net::SocketAddr>,
    },
    /// Print the private URL of the running daemon's status page
    StatusPage,
    /// Serve this device's repositories to their members, in the foreground
    Serve(ServeArguments),
}

impl Command {
    /// Returns whether the command runs until it is stopped, and therefore logs what it does.
    pub fn is_server(&self) -> bool {
        matches!(
            self,
            Self::Relay(_) | Self::Device(DeviceCommand::Daemon(_) | DeviceCommand::Serve(_))
        )
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn parser_definition_is_consistent() {
        Arguments::command().debug_assert();
    }
}
