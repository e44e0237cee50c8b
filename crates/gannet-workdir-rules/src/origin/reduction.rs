//! Reduces versions of a large text to the parts in which they differ, so that their records fit into memory.

use std::{
    collections::{HashMap, HashSet},
    io::{self, Write},
};

use xxhash_rust::xxh3::xxh3_64;

use super::{MAX_COMPARED_BYTES, records::Format};

/// The average number of lines in a group.
const GROUP_LINE_COUNT: u64 = 64;
/// The size at which a group ends even within a line or a quoted cell.
const MAX_GROUP_BYTES: usize = 1 << 20;
/// The leading bytes of each version that are always kept, for the header of a table.
const HEAD_BYTES: usize = 1 << 20;
/// The largest text for which a reduction saves too little to be tried.
pub const MAX_UNREDUCED_BYTES: u64 = 8 << 20;

/// Returns whether the leading bytes make up most of `reduced_text`. It then resembles another such version as the whole texts do.
pub fn is_mostly_shared(reduced_text: &[u8]) -> bool {
    (HEAD_BYTES..HEAD_BYTES * 5 / 4).contains(&reduced_text.len())
}

/// Splits what is written to it into groups of lines, at boundaries that depend only on the content.
struct GroupWriter<F> {
    group: Vec<u8>,
    line_offset: usize,
    is_quoted: bool,
    visit_group: F,
}

/// Returns `version_count` texts without the groups of lines that all of them have equally often.
///
/// `write_version` writes the text at an index, or returns `None` if it is absent. Version 0 must be present.
/// A result is `None` if its version is absent or still above [`MAX_COMPARED_BYTES`], and all are unless version 0 is text.
pub fn reduce_texts(
    version_count: usize,
    write_version: impl Fn(usize, &mut dyn Write) -> Option<()>,
) -> Vec<Option<Vec<u8>>> {
    let (mut common_counts, mut head_hashes) = (None::<HashMap<u64, u32>>, HashSet::new());
    for index in 0..version_count {
        let (mut counts, mut offset) = (HashMap::new(), 0);
        let result = visit_groups(
            |output| write_version(index, output),
            |group| {
                let hash = xxh3_64(group);
                *counts.entry(hash).or_default() += 1;
                head_hashes.extend((offset < HEAD_BYTES).then_some(hash));
                offset += group.len();
                // The first group decides, so that nothing more of a video is read.
                offset > group.len() || Format::detect(group) == Format::Lines
            },
        );
        match (result, &mut common_counts) {
            (None, None) => return vec![None; version_count],
            (None, Some(_)) => {}
            (Some(()), None) => common_counts = Some(counts),
            (Some(()), Some(common)) => {
                common.retain(|hash, count| counts.get(hash) == Some(count))
            }
        }
    }
    let common_counts = common_counts.unwrap_or_default();
    let reduce_version = |index| {
        let mut text = Vec::new();
        visit_groups(
            |output| write_version(index, output),
            |group| {
                let hash = xxh3_64(group);
                if head_hashes.contains(&hash) || !common_counts.contains_key(&hash) {
                    text.extend(group);
                }
                text.len() as u64 <= MAX_COMPARED_BYTES
            },
        )?;
        Some(text)
    };
    (0..version_count).map(reduce_version).collect()
}

/// Calls `visit_group` with each group that `write_text` writes. Returns `None` if either of them fails.
fn visit_groups(
    write_text: impl FnOnce(&mut dyn Write) -> Option<()>,
    visit_group: impl FnMut(&[u8]) -> bool,
) -> Option<()> {
    let mut writer = GroupWriter {
        group: Vec::new(),
        line_offset: 0,
        is_quoted: false,
        visit_group,
    };
    write_text(&mut writer)?;
    writer.end_group().ok()
}

impl<F: FnMut(&[u8]) -> bool> GroupWriter<F> {
    fn end_group(&mut self) -> io::Result<()> {
        let is_accepted = (self.visit_group)(&self.group);
        self.group.clear();
        (self.line_offset, self.is_quoted) = (0, false);
        is_accepted
            .then_some(())
            .ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl<F: FnMut(&[u8]) -> bool> Write for GroupWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for piece in bytes.split_inclusive(|byte| *byte == b'\n') {
            self.group.extend(piece);
            let line = &self.group[self.line_offset..];
            let mut is_boundary = line.len() >= MAX_GROUP_BYTES;
            if piece.ends_with(b"\n") {
                self.is_quoted ^= line.iter().filter(|byte| **byte == b'"').count() % 2 == 1;
                is_boundary = self.group.len() >= MAX_GROUP_BYTES
                    || !self.is_quoted && xxh3_64(line).is_multiple_of(GROUP_LINE_COUNT);
                self.line_offset = self.group.len();
            }
            if is_boundary {
                self.end_group()?;
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reduce_versions(versions: &[Option<&str>]) -> Vec<Option<String>> {
        let texts = reduce_texts(versions.len(), |index, output| {
            // Each version is written in pieces of another size.
            let mut pieces = versions[index]?.as_bytes().chunks(1000 + index);
            pieces.try_for_each(|piece| output.write_all(piece)).ok()
        });
        Vec::from_iter(texts.into_iter().map(|text| String::from_utf8(text?).ok()))
    }

    #[test]
    fn reduction_keeps_the_header_and_every_difference() {
        let base = String::from_iter((0..400_000).map(|index| format!("{index},\"a\nb\"\n")));
        let (edited, extended) = (
            base.replace("\n300000,", "\nedited,"),
            format!("{base}added,c\n"),
        );
        let texts = reduce_versions(&[Some(&edited), Some(&extended), None, Some(&base)]);
        let [Some(edited), Some(extended), None, Some(reduced)] = &texts[..] else {
            panic!("the presence of the versions changed");
        };
        assert!(reduced.starts_with("0,\"a\nb\"\n") && reduced.len() < base.len() / 4);
        assert_eq!(
            reduced.matches(",\"a\nb\"\n").count(),
            reduced.lines().count() / 2
        );
        assert!(edited != reduced && *edited == reduced.replace("300000,", "edited,"));
        assert!(*extended == format!("{reduced}added,c\n"));
    }

    #[test]
    fn binary_content_is_not_reduced() {
        assert_eq!(
            reduce_versions(&[Some("\0\x01"), Some("text")]),
            [None, None]
        );
    }
}
