//! Self-describing file content, and the inspection of directories.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Result;

use crate::{
    photograph::{PHOTOGRAPH_EXTENSION, write_image},
    record::{Content, Version},
};

/// Occurs in every file name and file content, and must never occur on the relay's disk.
pub const MARKER: &str = "confidential";
/// Sparse enough that the content stays incompressible, so compression cannot hide cleartext.
const MARKER_INTERVAL: usize = 16 * 1024;
/// Any two versions of a path with this extension differ in a few small regions, so that they are stored as deltas.
pub const DELTA_EXTENSION: &str = "table";
const PATCH_BYTES: usize = 40;
/// Pseudorandom bytes before the path, so that rewritten files do not start with a common format signature.
pub const PREFIX_BYTES: usize = 6;

/// Returns the bytes of `version`: pseudorandom bytes, with its path as a line at each marker.
pub fn generate_content(version: &Version) -> Vec<u8> {
    let Version(path, size) = version;
    let mut bytes = vec![0; *size];
    let open_stream = |seed: &str| blake3::Hasher::new().update(seed.as_bytes()).finalize_xof();
    let mut stream = open_stream(&format!("{path} {size}"));
    if path.ends_with(DELTA_EXTENSION) && *size > PATCH_BYTES {
        open_stream(path).fill(&mut bytes);
        let last_offset = size - PATCH_BYTES;
        let mut random_offset = [0; 4];
        stream.fill(&mut random_offset);
        for offset in [
            u32::from_le_bytes(random_offset) as usize % last_offset,
            last_offset,
        ] {
            stream.fill(&mut bytes[offset..][..PATCH_BYTES]);
        }
    } else {
        stream.fill(&mut bytes);
    }
    let header = format!("{path}\n");
    for chunk in bytes[PREFIX_BYTES.min(*size)..].chunks_mut(MARKER_INTERVAL) {
        let length = header.len().min(chunk.len());
        chunk[..length].copy_from_slice(&header.as_bytes()[..length]);
    }
    if path.ends_with(PHOTOGRAPH_EXTENSION) {
        write_image(version, &mut bytes);
    }
    bytes
}

/// Returns the version that `bytes` equals in full, or `Content::Invalid`.
pub fn identify_content(bytes: &[u8]) -> Content {
    let header = bytes[PREFIX_BYTES.min(bytes.len())..]
        .split(|byte| *byte == b'\n')
        .next()
        .unwrap_or(&[]);
    let version = Version(String::from_utf8_lossy(header).into(), bytes.len());
    if version.0.contains(MARKER) && generate_content(&version) == bytes {
        Content::Valid(version)
    } else {
        Content::Invalid { size: bytes.len() }
    }
}

/// Removes from `path` every `.conflict-ID` component, and the `.from-CLIENT` of a renamed upload.
pub fn strip_conflict_suffix(path: &str) -> String {
    let parts = path.split('.');
    let parts: Vec<_> = parts
        .filter(|part| !part.starts_with("conflict-") && !part.starts_with("from-"))
        .collect();
    parts.join(".")
}

/// Returns `None` for a path that a concurrent update has removed.
pub fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Lists the files below `directory` in sorted order, without entering `.gannet`.
pub fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in ignore_missing(fs::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            paths.push(entry.path());
        } else if entry.file_type()?.is_dir() && entry.file_name() != ".gannet" {
            paths.extend(list_files(&entry.path())?);
        }
    }
    paths.sort();
    Ok(paths)
}

/// Lists the files below `directory` whose name or bytes contain one of `needles`.
pub fn find_files_with(directory: &Path, needles: &[impl AsRef<[u8]>]) -> Result<Vec<String>> {
    let mut matches = Vec::new();
    for path in list_files(directory)? {
        let name = path.strip_prefix(directory)?.display().to_string();
        let bytes = ignore_missing(fs::read(&path))?.unwrap_or_default();
        let has_needle = |haystack| {
            (needles.iter()).any(|needle| memchr::memmem::find(haystack, needle.as_ref()).is_some())
        };
        if has_needle(name.as_bytes()) || has_needle(&bytes) {
            matches.push(name);
        }
    }
    Ok(matches)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_or_altered_content_is_invalid() {
        for extension in ["bin", DELTA_EXTENSION, PHOTOGRAPH_EXTENSION] {
            let version = Version(format!("{MARKER}.{extension}"), 40_000);
            let mut bytes = generate_content(&version);
            assert_eq!(identify_content(&bytes), Content::Valid(version));
            assert_eq!(identify_content(&[]), Content::Invalid { size: 0 });
            assert_eq!(
                identify_content(&bytes[..4096]),
                Content::Invalid { size: 4096 }
            );
            bytes[39_999] ^= 1;
            assert_eq!(identify_content(&bytes), Content::Invalid { size: 40_000 });
        }
    }

    #[test]
    fn versions_of_a_delta_path_differ_in_few_bytes() {
        let [first, second] = [40_000, 40_001]
            .map(|size| generate_content(&Version(format!("f.{DELTA_EXTENSION}"), size)));
        let differences = first
            .iter()
            .zip(&second)
            .filter(|(first, second)| first != second);
        assert!((1..=4 * PATCH_BYTES).contains(&differences.count()));
    }

    #[test]
    fn scan_finds_a_fragment_of_content() {
        let directory = tempfile::tempdir().unwrap();
        let bytes = generate_content(&Version(format!("{MARKER}.bin"), 40_000));
        fs::write(directory.path().join("pack"), &bytes[10_000..30_000]).unwrap();
        fs::write(directory.path().join("index"), &bytes[100..10_000]).unwrap();
        assert_eq!(
            find_files_with(directory.path(), &[MARKER]).unwrap(),
            ["pack"]
        );
    }
}
