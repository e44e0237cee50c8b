//! Reading a version from a file that has an earlier one.

use super::*;

/// Reads the current version of `document` with `old_bytes` as the file of `old`. Returns how much came from that file.
fn read_from_copy(
    document: &Document,
    old: (&BlockContent, u64),
    old_bytes: &[u8],
) -> Result<usize, ContentError> {
    let (mut actual, mut copied_bytes) = (Vec::new(), 0);
    let mut read_old = |offset: u64, buffer: &mut [u8]| {
        copied_bytes += buffer.len();
        std::io::Read::read_exact(
            &mut old_bytes.get(offset as usize..).unwrap_or_default(),
            buffer,
        )
    };
    let new = (&document.content, document.size);
    read_from_local_copy(&document.blocks, old, new, &mut read_old, &mut actual)?;
    assert!(actual == document.bytes);
    Ok(copied_bytes)
}

#[test]
fn shared_bytes_come_from_the_file_of_any_earlier_version() {
    for row_count in [3000, 120_000] {
        let (mut document, mut versions) = (Document::with_rows(row_count), Vec::new());
        for round in 0..4 {
            versions.push((document.content.clone(), document.bytes.clone()));
            document.change_rows(5);
            match round % 2 {
                0 => document.bytes.rotate_left(20_000),
                _ => document.bytes.extend_from_within(1000..9000),
            }
            document.commit_version();
        }
        for (content, bytes) in versions {
            let copied_bytes = read_from_copy(&document, (&content, bytes.len() as u64), &bytes);
            assert!(copied_bytes.unwrap() > document.bytes.len() * 3 / 4);
        }
    }
}

#[test]
fn bytes_that_the_file_lacks_come_from_the_blocks() {
    let mut document = Document::with_rows(3000);
    let first = (
        document.content.clone(),
        document.size,
        document.bytes.clone(),
    );
    document.bytes.drain(5000..6000);
    document.commit_version();
    let (content, bytes) = (document.content.clone(), document.bytes.clone());
    (document.content, document.size, document.bytes) = first;
    let copied_bytes = read_from_copy(&document, (&content, bytes.len() as u64), &bytes);
    assert_eq!(copied_bytes.unwrap(), 0);
}

#[test]
fn modified_file_is_refused() {
    let mut document = Document::with_rows(3000);
    let (content, size, mut bytes) = (
        document.content.clone(),
        document.size,
        document.bytes.clone(),
    );
    document.append_rows(1);
    document.commit_version();
    let result = read_from_copy(&document, (&content, size), &bytes[..5000]);
    assert!(matches!(result, Err(ContentError::Input(_))));
    bytes[5000] ^= 1;
    let result = read_from_copy(&document, (&content, size), &bytes);
    assert!(matches!(result, Err(ContentError::DigestMismatch { .. })));
}
