//! Arguments of the commands that read and change files.

use clap::Args;

#[derive(Debug, Args)]
pub struct CommitArguments {
    /// A description shown in `gannet log`
    #[arg(short, long)]
    pub message: Option<String>,
    /// Confirm that deleting most of the files is intended
    #[arg(long)]
    pub allow_mass_deletion: bool,
    /// Confirm the deletion of the files that `gannet status` listed with this id, and of no others
    #[arg(long, value_name = "ID", conflicts_with = "allow_mass_deletion")]
    pub confirm_deletion: Option<String>,
    /// Commit this directory as it is now, although its drive was unmounted or exchanged
    #[arg(long, value_name = "PATH")]
    pub accept_mount: Option<String>,
}

#[derive(Debug, Args)]
pub struct LogArguments {
    /// Only operations that changed this file or directory
    pub path: Option<String>,
    /// The maximum number of operations [default: all]
    #[arg(short = 'n', long, value_name = "COUNT")]
    pub limit: Option<usize>,
}

#[derive(Debug, Args)]
pub struct LsArguments {
    /// Only this file or directory [default: the whole repository]
    pub path: Option<String>,
    /// List the files as of this tag, date or operation id; `ID^` is just before that operation
    #[arg(long, value_name = "STATE")]
    pub at: Option<String>,
}

#[derive(Debug, Args)]
pub struct CatArguments {
    /// The file to print
    pub path: String,
    /// Print the file as of this tag, date or operation id; `ID^` is just before that operation
    #[arg(long, value_name = "STATE")]
    pub at: Option<String>,
}

#[derive(Debug, Args)]
pub struct DiffArguments {
    /// Only this file or directory
    pub path: Option<String>,
    /// Compare with the files as of this tag, date or operation id; `ID^` is just before that operation
    #[arg(long, value_name = "STATE")]
    pub at: Option<String>,
}

#[derive(Debug, Args)]
pub struct RestoreArguments {
    /// The file or directory to restore; `.` is everything below the current directory
    pub path: String,
    /// A tag, a date, or an operation id from `gannet log`; `ID^` is just before that operation [default: only bring back deleted files]
    #[arg(long, value_name = "STATE")]
    pub at: Option<String>,
    /// Only bring back the files that this operation or a later one deleted
    #[arg(long, value_name = "OPERATION", conflicts_with = "at")]
    pub deleted_since: Option<String>,
}

#[derive(Debug, Args)]
pub struct TagArguments {
    /// The name, such as paper-v2 [default: list the tags]
    pub name: Option<String>,
    /// List the tags
    #[arg(long, conflicts_with = "name")]
    pub list: bool,
    /// Delete the tag NAME, so that retention may release its versions
    #[arg(long, requires = "name")]
    pub delete: bool,
    /// Only print what --delete would delete
    #[arg(long, requires = "delete")]
    pub dry_run: bool,
}

#[derive(Debug, Args)]
pub struct ExportArguments {
    /// A new or empty directory, outside all working directories
    #[arg(value_name = "DIR")]
    pub output_directory: std::path::PathBuf,
    /// A tag, a date such as 2027-03-14 or 2027-03-14T08:30, or an operation id
    #[arg(long, value_name = "STATE")]
    pub at: String,
    /// Stop fetching after this many seconds
    #[arg(long, value_name = "SECONDS", value_parser = super::network::parse_timeout)]
    pub timeout: Option<std::time::Duration>,
}

#[derive(Debug, Args)]
pub struct ResolveArguments {
    /// The file in conflict, as listed by `gannet conflicts`
    pub path: String,
    /// The conflict copy to keep under PATH [default: what PATH contains now]
    #[arg(long, value_name = "COPY")]
    pub keep: Option<String>,
    /// Merge databases and CSV files by row, and other text by line; change nothing if that is uncertain
    #[arg(long, conflicts_with = "keep")]
    pub merge: bool,
    /// End the row conflict ID from `gannet conflicts` with its alternative NUMBER; may be repeated
    #[arg(long, value_name = "ID=NUMBER", requires = "merge", value_parser = parse_choice)]
    pub choose: Vec<(String, usize)>,
    /// End the other row conflicts with this member's edit, where one alternative is theirs
    #[arg(long, value_name = "MEMBER", requires = "merge")]
    pub prefer: Option<String>,
    /// Run a merge program on $BASE, $LOCAL and $REMOTE, and keep what it writes to $MERGED
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["keep", "merge"])]
    pub tool: Option<String>,
}

/// Returns the id of a row conflict, and the index of an alternative.
fn parse_choice(text: &str) -> Result<(String, usize), &'static str> {
    let choice = (text.split_once('=')).and_then(|(id, number)| {
        Some((id.to_owned(), number.parse::<usize>().ok()?.checked_sub(1)?))
    });
    choice.ok_or("expected a conflict's id and a number from 1, such as 1a2b3c4d=2")
}

#[derive(Debug, Args)]
pub struct PatternArguments {
    /// A gitignore pattern, such as `videos/` or `*.tif`, relative to the repository root unless it starts with `./`
    pub pattern: String,
}

#[derive(Debug, Args)]
pub struct EvictArguments {
    #[command(flatten)]
    pub selection: PatternArguments,
    #[command(flatten)]
    pub eviction: EvictionArguments,
}

#[derive(Debug, Args)]
pub struct CompactArguments {
    /// Hold the blocks again, from the next sync on
    #[arg(long, conflicts_with_all = ["dry_run", "trust_relay", "trust_device"])]
    pub off: bool,
    #[command(flatten)]
    pub eviction: EvictionArguments,
}

#[derive(Debug, Args)]
pub struct EvictionArguments {
    /// Count a relay's acknowledgement as a copy, even of content that this device authored
    #[arg(long)]
    pub trust_relay: bool,
    /// Count another device's acknowledgement as a copy, although that device may evict the content too
    #[arg(long)]
    pub trust_device: bool,
    /// Show what would be freed and change nothing
    #[arg(long)]
    pub dry_run: bool,
}
