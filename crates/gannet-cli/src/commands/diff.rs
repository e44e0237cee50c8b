//! `diff`: compares the files as they are now with a committed tree.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, IsTerminal, Read, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context as _, Result};
use gannet::{
    FileEntry, Repository, TreePath,
    workdir::{ChangeKind, ComparedFile, Difference, RowChangeKind, Scope, WorkdirError},
};
use serde_json::json;
use similar::TextDiff;

use crate::{
    arguments::DiffArguments,
    context::Context,
    ui::{FAILURE, HEADING, HINT, PLAIN, SUCCESS, Ui},
};

/// Larger files are reported as different, without their lines.
const MAX_TEXT_BYTES: u64 = 8 << 20;
/// After this time, the comparison of one file settles for a longer but still correct diff.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(2);

/// The most changed rows that are listed for one file.
const MAX_LISTED_ROWS: usize = 10_000;

/// One side of a comparison.
enum Version {
    Absent,
    Committed(FileEntry),
    Uncommitted(PathBuf),
}

pub fn print_diff(context: &mut Context, arguments: &DiffArguments) -> Result<()> {
    let target = context.get_target()?;
    let prefix = target.resolve_prefix(arguments.path.as_deref())?;
    let old_tree = target.get_tree(arguments.at.as_deref(), prefix.as_ref())?;
    let mut new_versions = BTreeMap::new();
    if arguments.at.is_some() {
        for difference in target
            .repository
            .get_tree()?
            .diff(&old_tree, prefix.as_ref())?
        {
            new_versions.insert(
                difference.path,
                difference.new.map_or(Version::Absent, Version::Committed),
            );
        }
    }
    let workdir = target.open_workdir()?;
    if let Some(workdir) = &workdir {
        let scope = prefix
            .as_deref()
            .map_or_else(Scope::all, |prefix| Scope::from_paths([prefix]));
        for change in workdir.list_changes(&scope)?.changes {
            let version = match change.kind {
                ChangeKind::Deleted => Version::Absent,
                _ => Version::Uncommitted(workdir.get_root().join(change.path.as_str())),
            };
            new_versions.insert(change.path, version);
        }
    }

    let is_json = context.ui.is_json();
    let mut list = context.ui.start_list("files");
    for (path, new) in new_versions {
        let old = old_tree
            .get_file(&path)?
            .map_or(Version::Absent, Version::Committed);
        let change = match (&old, &new) {
            (Version::Absent, Version::Absent) => continue,
            (Version::Absent, _) => "added",
            (_, Version::Absent) => "deleted",
            _ => "modified",
        };
        let texts = if is_json {
            None
        } else {
            old.read_text(&target.repository)?
                .zip(new.read_text(&target.repository)?)
        };
        let compared = match &new {
            Version::Absent => None,
            Version::Committed(entry) => Some(ComparedFile::Committed(entry)),
            Version::Uncommitted(_) => workdir.as_ref().map(ComparedFile::Uncommitted),
        };
        let mut refusal = None;
        // Redirected output of text stays a patch.
        let rows = match (&old, compared) {
            (Version::Committed(old), Some(new))
                if texts.is_none() || io::stdout().is_terminal() =>
            {
                match target
                    .repository
                    .manage_files()
                    .compare_rows(old, new, MAX_LISTED_ROWS)
                {
                    Err(WorkdirError::NotMerged { reason, .. }) => {
                        refusal = Some(reason);
                        None
                    }
                    Err(error) if error.is_retryable() => None,
                    result => result?,
                }
            }
            _ => None,
        };
        list.print_item(
            || {
                let mut item = json!({"path": path.as_str(), "change": change});
                if let Some(rows) = &rows {
                    item["difference"] = json!(rows);
                }
                item
            },
            |ui| match &rows {
                Some(rows) if texts.is_none() || !rows.rows.is_empty() => {
                    print_rows(ui, &path, rows)
                }
                None if texts.is_none()
                    && let Some(refusal) = &refusal =>
                {
                    ui.print_styled(
                        HEADING,
                        format_args!("{change} {path} (not compared by row: {refusal})"),
                    )
                }
                _ => print_file_diff(ui, &path, change, texts),
            },
        )?;
    }
    Ok(list.finish()?)
}

impl Version {
    /// Returns `None` for content that is binary, too large or not on this device.
    fn read_text(&self, repository: &Repository) -> Result<Option<String>> {
        let mut bytes = Vec::new();
        match self {
            Self::Absent => {}
            Self::Committed(entry) if entry.size > MAX_TEXT_BYTES => return Ok(None),
            Self::Committed(entry) => match repository.write_content(entry, &mut bytes) {
                Err(error) if error.is_retryable() => return Ok(None),
                result => result?,
            },
            Self::Uncommitted(path) => {
                File::open(path)
                    .and_then(|file| file.take(MAX_TEXT_BYTES + 1).read_to_end(&mut bytes))
                    .with_context(|| format!("cannot read {}", path.display()))?;
            }
        }
        Ok(String::from_utf8(bytes)
            .ok()
            .filter(|text| text.len() as u64 <= MAX_TEXT_BYTES && !text.contains('\0')))
    }
}

fn print_rows(ui: &mut Ui, path: &TreePath, difference: &Difference) -> io::Result<()> {
    let Difference {
        inserted_count,
        updated_count,
        deleted_count,
        rows,
    } = difference;
    ui.print_styled(HEADING, format_args!("modified {path} (rows: {inserted_count} added, {updated_count} changed, {deleted_count} deleted)"))?;
    for row in rows {
        let quote_value =
            |value: &Option<String>| format!("{:?}", value.as_deref().unwrap_or_default());
        let cells = row.cells.iter().map(|cell| match row.change {
            RowChangeKind::Inserted => format!("{} {}", cell.column, quote_value(&cell.new)),
            RowChangeKind::Updated => format!(
                "{} {} -> {}",
                cell.column,
                quote_value(&cell.old),
                quote_value(&cell.new)
            ),
            RowChangeKind::Deleted => format!("{} {}", cell.column, quote_value(&cell.old)),
        });
        let (style, sign) = match row.change {
            RowChangeKind::Inserted => (SUCCESS, '+'),
            RowChangeKind::Updated => (HINT, '~'),
            RowChangeKind::Deleted => (FAILURE, '-'),
        };
        let name = format!("{} {}", row.table, row.row);
        ui.print_styled(
            style,
            format_args!(
                "{sign} {}: {}",
                name.trim_start(),
                Vec::from_iter(cells).join(", ")
            ),
        )?;
    }
    Ok(())
}

fn print_file_diff(
    ui: &mut Ui,
    path: &TreePath,
    change: &str,
    texts: Option<(String, String)>,
) -> io::Result<()> {
    let Some((old, new)) = texts else {
        return ui.print_styled(
            HEADING,
            format_args!("{change} {path} (binary, large or not on this device)"),
        );
    };
    ui.print_styled(HEADING, format_args!("{change} {path}"))?;
    if old == new {
        return Ok(());
    }
    ui.print_styled(HEADING, format_args!("--- a/{path}"))?;
    ui.print_styled(HEADING, format_args!("+++ b/{path}"))?;
    let hunks = TextDiff::configure()
        .timeout(COMPARISON_TIMEOUT)
        .diff_lines(&old, &new)
        .unified_diff()
        .to_string();
    if !io::stdout().is_terminal() {
        // A patch must keep its tabs and line endings.
        return ui.get_raw_stdout().write_all(hunks.as_bytes());
    }
    hunks.lines().try_for_each(|line| {
        let style = match line.as_bytes().first() {
            Some(b'+') => SUCCESS,
            Some(b'-') => FAILURE,
            Some(b'@') => HINT,
            _ => PLAIN,
        };
        ui.print_styled(style, line.replace('\t', "    "))
    })
}
