//! Comparing and resolving concurrent versions.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use gannet::{
    Conflict, FileEntry, FileSet, Repository, Tree, TreePath,
    workdir::{FileState, MergeChoices, MergeError, Workdir, WorkdirError},
};
use serde_json::{Value, json};
use similar::{DiffTag, TextDiff};

use super::api::{ApiError, ApiResult, Call, check_checkout};

const CONFLICTS_PER_PAGE: usize = 100;
const MAX_COMPARED_BYTES: u64 = 32 << 20;
const MAX_IMAGE_BYTES: u64 = 64 << 20;
const MAX_DIFF_ROWS: usize = 500;
const MAX_LINE_BYTES: usize = 2000;
const CONTEXT_LINE_COUNT: usize = 2;
const DIFF_TIMEOUT: Duration = Duration::from_millis(100);
/// The formats that cannot carry a script, by extension.
const IMAGE_TYPES: [(&str, &str); 7] = [
    ("avif", "image/avif"),
    ("bmp", "image/bmp"),
    ("gif", "image/gif"),
    ("jpeg", "image/jpeg"),
    ("jpg", "image/jpeg"),
    ("png", "image/png"),
    ("webp", "image/webp"),
];

/// One device's version of a file, or of every part of a file set with the main part first.
type Version = Vec<FileEntry>;

pub(super) fn list_conflicts(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let tree = repository.get_tree()?;
    let (mut units, mut authors) = (
        list_units(&repository, &tree)?,
        repository.manage_members().create_author_index()?,
    );
    units.sort_by_cached_key(|parts| gannet::status::to_sort_key(&parts[0].path));
    let mut rows = Vec::new();
    for parts in units
        .iter()
        .skip(call.parse_optional("offset")?.unwrap_or(0))
        .take(CONFLICTS_PER_PAGE)
    {
        let conflict = &parts[0];
        let named_entry = tree.get_file(&conflict.path)?;
        let names = named_entry
            .iter()
            .chain(&conflict.copies)
            .map(|entry| authors.get_editor_name(entry));
        rows.push(json!({
            "path": conflict.path.as_str(),
            "part_count": parts.len(),
            "authors": names.collect::<Result<Vec<_>, _>>()?,
            "was_deleted": conflict.deletion.is_some(),
        }));
    }
    Ok(json!({"conflicts": rows, "entry_count": units.len(), "page_length": CONFLICTS_PER_PAGE}))
}

/// Returns each version of `path`, with what keeping only it drops, and its difference from the first if both are text.
/// `digest` identifies the versions, and ends with a digit for each that says whether it is still downloading.
pub(super) fn compare_versions(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let versions = list_versions(&repository, &call.parse("path")?)?;
    let workdir = Workdir::open_configured(&repository).unwrap_or_default();
    let mut authors = repository.manage_members().create_author_index()?;
    let texts = Vec::from_iter(versions.iter().map(|parts| read_text(&repository, parts)));
    let (mut descriptions, mut waiting_flags) = (Vec::new(), String::new());
    for (index, (parts, text)) in versions.iter().zip(&texts).enumerate() {
        let mut dropped = Vec::new();
        for other in (0..versions.len()).filter(|other| *other != index) {
            let line_count = (texts[other].as_ref().zip(text.as_ref()))
                .map(|(dropped, kept)| count_missing_lines(dropped, kept));
            dropped.push(json!({
                "author": authors.get_editor_name(&versions[other][0])?,
                "line_count": line_count,
                "names": list_different_parts(&versions[other], parts),
            }));
        }
        let rows = (texts[0].as_ref().zip(text.as_ref()).filter(|_| index > 0))
            .map(|(first, text)| compare_texts(first, text));
        let (entry, states) = (
            &parts[0],
            repository
                .manage_files()
                .get_file_states(parts, workdir.as_ref())?,
        );
        waiting_flags.push(if states.contains(&FileState::Waiting) {
            '1'
        } else {
            '0'
        });
        descriptions.push(json!({
            "path": entry.path.as_str(),
            "author": authors.get_editor_name(entry)?,
            "modified": parts.iter().map(FileEntry::get_modification_time).max(),
            "size": parts.iter().map(|part| part.size).fold(0, u64::saturating_add),
            "part_count": parts.len(),
            "state": states.iter().find(|state| **state != FileState::Complete).unwrap_or(&FileState::Complete),
            "dropped": dropped,
            "is_image": find_image_type(&entry.path).is_some() && entry.size <= MAX_IMAGE_BYTES,
            "is_truncated": rows.as_ref().is_some_and(|rows| rows.len() == MAX_DIFF_ROWS),
            "rows": rows,
        }));
    }
    let details = repository
        .manage_files()
        .describe_conflict(&repository.get_tree()?, &call.parse("path")?)?;
    Ok(
        json!({"versions": descriptions, "digest": compute_digest(&versions) + &waiting_flags, "row_conflicts": details.rows}),
    )
}

pub(super) fn read_image(call: &Call) -> ApiResult<(&'static str, Vec<u8>)> {
    let (repository, path) = (call.get_repository()?, call.parse("path")?);
    let image = repository
        .get_tree()?
        .get_file(&path)?
        .zip(find_image_type(&path));
    let (entry, content_type) = image.ok_or(ApiError::UnknownResource)?;
    Ok((
        content_type,
        read_content(&repository, &entry, MAX_IMAGE_BYTES)?,
    ))
}

/// Ends the conflict at `path`, unless its versions are no longer those of `digest`. A merge takes
/// `choices` as `ID=INDEX,...`, and returns the row conflicts that it lacks a choice for.
pub(super) fn resolve_conflict(call: &Call) -> ApiResult {
    let (repository, path) = (call.get_repository()?, call.parse("path")?);
    let versions = list_versions(&repository, &path)?;
    let Some(waiting_flags) = call
        .get_text("digest")
        .strip_prefix(&compute_digest(&versions))
    else {
        return Err(ApiError::Refused(format!(
            "The versions of {path:?} have changed. Compare them again."
        )));
    };
    let workdir = Workdir::open_configured(&repository)?;
    // The library refuses to drop a version while it is downloading, but not once it has arrived unseen.
    for (parts, _) in versions
        .iter()
        .zip(waiting_flags.chars())
        .filter(|(_, flag)| *flag == '1')
    {
        let states = repository
            .manage_files()
            .get_file_states(parts, workdir.as_ref())?;
        if call.get_text("method").is_empty()
            && parts[0].path.as_str() != call.get_text("kept_path")
            && !states.contains(&FileState::Waiting)
        {
            let author = repository
                .manage_members()
                .create_author_index()?
                .get_editor_name(&parts[0])?;
            return Err(ApiError::Refused(format!(
                "The version by {author} has only just arrived, so nothing was dropped. Compare the versions, and choose again."
            )));
        }
    }
    let report = match call.get_text("method") {
        "merge" => match repository.manage_files().merge_compared_conflict(
            workdir.as_ref(),
            &path,
            &parse_choices(call),
            &versions.concat(),
        ) {
            Err(WorkdirError::NotMerged {
                reason: MergeError::Conflicts(rows),
                ..
            }) => return Ok(json!(rows)),
            result => result?,
        },
        "keep_all" => repository
            .manage_files()
            .keep_all_versions(workdir.as_ref(), &path)?,
        _ => repository.manage_files().resolve_compared_conflict(
            workdir.as_ref(),
            &path,
            &call.parse("kept_path")?,
            &versions.concat(),
        )?,
    };
    check_checkout(&report.checkout)
}

fn parse_choices(call: &Call) -> MergeChoices {
    let indexes = call.get_text("choices").split(',').filter_map(|choice| {
        let (id, index) = choice.split_once('=')?;
        Some((id.to_owned(), index.parse().ok()?))
    });
    MergeChoices {
        indexes: indexes.collect(),
        preferred_author: None,
    }
}

/// Returns the conflicts that are resolved together: one file's, or a file set's with the main part first.
fn list_units(repository: &Repository, tree: &Tree) -> ApiResult<Vec<Vec<Conflict>>> {
    let conflicts = repository.manage_files().list_conflicts(tree)?;
    let is_main = |path: &TreePath| FileSet::find(path).is_some_and(|set| set.is_main(path));
    let (main, others): (Vec<_>, Vec<_>) = conflicts
        .iter()
        .partition(|conflict| is_main(&conflict.path));
    let (mut units, mut indexes) = (Vec::<Vec<Conflict>>::new(), HashMap::<_, usize>::new());
    for conflict in main.into_iter().chain(others) {
        let set = FileSet::find(&conflict.path);
        if let Some(&index) = indexes.get(&set) {
            units[index].push(conflict.clone());
        } else {
            indexes.extend(is_main(&conflict.path).then_some((set, units.len())));
            units.push(vec![conflict.clone()]);
        }
    }
    Ok(units)
}

/// Returns the version that has the name `path`, then the copies. It is empty without a conflict.
fn list_versions(repository: &Repository, path: &TreePath) -> ApiResult<Vec<Version>> {
    let tree = repository.get_tree()?;
    let Some(unit) = list_units(repository, &tree)?
        .into_iter()
        .find(|parts| parts[0].path == *path)
    else {
        return Ok(Vec::new());
    };
    let mut paths = Vec::from_iter(unit.iter().map(|part| part.path.clone()));
    // A set is resolved whole, also with its parts that are in no conflict.
    if let Some(set) = FileSet::find(path).filter(|set| set.is_main(path))
        && (unit.len() > 1 || unit[0].deletion.is_some())
    {
        let others = set.list_paths().into_iter();
        paths.extend(others.filter(|other| unit.iter().all(|part| part.path != *other)));
    }
    let named = (paths.iter())
        .filter_map(|path| tree.get_file(path).transpose())
        .collect::<Result<Version, _>>()?;
    let copies = unit[0].copies.iter().map(|main| {
        let others = unit[1..].iter().flat_map(|part| &part.copies);
        let others = others.filter(|copy| FileSet::is_shared(&main.path, &copy.path));
        [main].into_iter().chain(others).cloned().collect()
    });
    Ok(([named].into_iter().chain(copies))
        .filter(|parts| !parts.is_empty())
        .collect())
}

fn compute_digest(versions: &[Version]) -> String {
    let ids = versions.iter().flatten().flat_map(|entry| entry.version.0);
    blake3::hash(&Vec::from_iter(ids)).to_string()
}

/// Returns the names of the parts of `dropped` whose content `kept` lacks.
fn list_different_parts<'a>(dropped: &'a Version, kept: &Version) -> Vec<&'a str> {
    let digests: HashSet<_> = kept.iter().map(|part| part.content.get_digest()).collect();
    (dropped.iter())
        .filter(|part| !digests.contains(part.content.get_digest()))
        .map(|part| part.base.source_path.get_name())
        .collect()
}

/// Returns how many lines of `dropped` are not in `kept`. Equal lines count one by one.
fn count_missing_lines(dropped: &str, kept: &str) -> i64 {
    let mut counts = HashMap::<&str, i64>::new();
    for (text, increment) in [(dropped, 1), (kept, -1)] {
        text.lines()
            .for_each(|line| *counts.entry(line).or_default() += increment);
    }
    counts.into_values().filter(|count| *count > 0).sum()
}

/// Returns the text of a version that is one text file on this device. What is not UTF-8 is read as Latin-1.
fn read_text(repository: &Repository, version: &Version) -> Option<String> {
    let [entry] = &version[..] else { return None };
    let bytes = read_content(repository, entry, MAX_COMPARED_BYTES).ok()?;
    let text = String::from_utf8(bytes)
        .unwrap_or_else(|error| error.into_bytes().into_iter().map(char::from).collect());
    (!text.contains('\0')).then_some(text)
}

fn read_content(repository: &Repository, entry: &FileEntry, max_bytes: u64) -> ApiResult<Vec<u8>> {
    if entry.size > max_bytes {
        return Err(ApiError::Refused(format!(
            "{:?} has {} bytes, above the limit of {max_bytes}.",
            entry.path, entry.size
        )));
    }
    let mut bytes = Vec::new();
    repository.write_content(entry, &mut bytes)?;
    Ok(bytes)
}

fn find_image_type(path: &TreePath) -> Option<&'static str> {
    let extension = path.rsplit_once('.')?.1;
    Some(
        IMAGE_TYPES
            .iter()
            .find(|(other, _)| other.eq_ignore_ascii_case(extension))?
            .1,
    )
}

/// Returns the changed lines and their context. Each side of a row is a line's number and text, or null.
fn compare_texts(left: &str, right: &str) -> Vec<Value> {
    let [left, right] = [left, right].map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let diff = TextDiff::configure()
        .timeout(DIFF_TIMEOUT)
        .diff_slices(&left, &right);
    let describe_line = |lines: &[&str], index: Option<usize>| {
        index.map(|index| {
            json!([
                index + 1,
                lines[index][..lines[index].floor_char_boundary(MAX_LINE_BYTES)]
                    .trim_end_matches(['\r', '\n'])
            ])
        })
    };
    let (left, right) = (&left, &right);
    let rows = diff
        .grouped_ops(CONTEXT_LINE_COUNT)
        .into_iter()
        .flatten()
        .flat_map(|operation| {
            let (tag, left_range, right_range) = operation.as_tag_tuple();
            (0..left_range.len().max(right_range.len())).map(move |index| {
                json!({
                    "is_changed": tag != DiffTag::Equal,
                    "left": describe_line(left, left_range.clone().nth(index)),
                    "right": describe_line(right, right_range.clone().nth(index)),
                })
            })
        });
    rows.take(MAX_DIFF_ROWS).collect()
}
