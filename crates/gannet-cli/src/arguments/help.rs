//! The top-level help, which lists the commands in groups. clap has headings only for options.

use std::fmt::Write;

use clap::{Command, CommandFactory, FromArgMatches};

use super::Arguments;

/// Each heading with its commands. Any further command follows under [`DEFAULT_HEADING`].
const GROUPS: [(&str, &str); 7] = [
    (
        "Repositories",
        "open init join clone discover repositories leave",
    ),
    (
        "Syncing",
        "sync commit status daemon autostart status-page remote bundle serve gateway",
    ),
    (
        "Files and history",
        "ls cat log diff restore conflicts resolve tag export",
    ),
    (
        "Transfers and disk space",
        "get priority preview pin unpin evict compact whereis report",
    ),
    ("Members", "id invite member device organization courier"),
    ("Erasing content", "purge retention release"),
    ("Servers", "relay"),
];
const DEFAULT_HEADING: &str = "Other commands";

impl Arguments {
    /// Parses the process's arguments.
    pub fn parse_with_grouped_help() -> Result<Self, clap::Error> {
        let command = Self::command();
        let template = format_template(&command);
        let mut command = command.help_template(template);
        let mut matches = command.try_get_matches_from_mut(std::env::args_os())?;
        Self::from_arg_matches_mut(&mut matches).map_err(|error| error.format(&mut command))
    }
}

fn format_template(root: &Command) -> String {
    let (header, literal) = (
        root.get_styles().get_header(),
        root.get_styles().get_literal(),
    );
    let mut remaining = Vec::from_iter(root.get_subcommands().filter(|child| !child.is_hide_set()));
    let name_lengths = remaining.iter().map(|child| child.get_name().len());
    let width = name_lengths.max().unwrap_or_default();
    let mut groups = Vec::from(GROUPS.map(|(heading, names)| {
        let take_command = |name| {
            let index = remaining
                .iter()
                .position(|child| child.get_name() == name)?;
            Some(remaining.remove(index))
        };
        (
            heading,
            Vec::from_iter(names.split(' ').filter_map(take_command)),
        )
    }));
    groups.push((DEFAULT_HEADING, remaining));
    let mut template = String::from("{about-with-newline}\n{usage-heading} {usage}\n");
    for (heading, commands) in groups {
        let _ = writeln!(template, "\n{header}{heading}:{header:#}");
        for command in commands {
            let (name, about) = (
                command.get_name(),
                command.get_about().cloned().unwrap_or_default(),
            );
            let _ = writeln!(template, "  {literal}{name:width$}{literal:#}  {about}");
        }
    }
    template + &format!("\n{header}Options:{header:#}\n{{options}}{{after-help}}")
}
