//! Sync by removable drive.

use std::{fs, path::PathBuf};

use gannet::{BundleDefect, BundleOptions, BundleReport, Error, MIN_BUNDLE_PART_BYTES, Result};
use gannet_core::{Role, block::VerifiedBlock};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::home::Home;

/// A source with inline and block content, an empty member, and the source's bundle.
struct Fixture {
    source: Home,
    target: Home,
    path: PathBuf,
    content: Vec<u8>,
}

impl Fixture {
    fn new(content_bytes: usize) -> Self {
        let source = Home::init_repository();
        let mut content = vec![0; content_bytes];
        ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut content);
        source.write_file("note", "cleartext marker");
        source.write_file("large", content.clone());
        let target = source.add_device(Role::Writer, "");
        let path = source.directory.path().join("survey.bundle");
        let report = source.repository.create_bundle(&path, &|_| {}).unwrap();
        assert_eq!(
            (report.operation_count, report.byte_count),
            (5, path.metadata().unwrap().len())
        );
        Self {
            source,
            target,
            path,
            content,
        }
    }

    /// Applies a bundle that consists of `bytes`, and checks that the file is unchanged.
    fn apply_bytes(&self, bytes: &[u8]) -> Result<BundleReport> {
        let path = self.path.with_extension("copy");
        fs::write(&path, bytes).unwrap();
        let result = self.target.repository.apply_bundle(&path, &|_| {});
        assert!(fs::read(&path).unwrap() == bytes);
        result
    }
}

fn get_defect(result: Result<BundleReport>) -> BundleDefect {
    match result {
        Err(Error::Bundle { defect, .. }) => defect,
        result => panic!("expected a bundle defect, found {result:?}"),
    }
}

#[test]
fn bundles_carry_operations_and_blocks_in_both_directions() {
    let fixture = Fixture::new(3 << 20);
    let Fixture {
        source,
        target,
        path,
        ..
    } = &fixture;
    let bytes = fs::read(path).unwrap();
    assert!(!bytes.windows(9).any(|window| window == b"cleartext"));
    let report = fixture.apply_bytes(&bytes).unwrap();
    assert!(report.operation_count == 5 && report.block_count > 3);
    assert!(target.read_file("large") == fixture.content);
    let report = fixture.apply_bytes(&bytes).unwrap();
    assert_eq!((report.operation_count, report.block_count), (0, 0));

    target.write_file("reply", vec![1; 10_000]);
    target.repository.create_bundle(path, &|_| {}).unwrap();
    let report = source.repository.apply_bundle(path, &|_| {}).unwrap();
    assert_eq!((report.operation_count, report.block_count), (1, 1));
    assert_eq!(source.export_history(), target.export_history());
    assert_eq!(source.read_file("reply"), [1; 10_000]);
}

#[test]
fn parts_respect_the_size_limit_and_apply_together_or_one_by_one() {
    let Fixture {
        source,
        target,
        path,
        content,
    } = Fixture::new(7_000_000);
    let other = source.add_device(Role::Reader, "");
    let options = BundleOptions {
        max_part_bytes: MIN_BUNDLE_PART_BYTES,
        ..BundleOptions::default()
    };
    let report = source
        .repository
        .create_bundle_with(&path, &options, &|_| {})
        .unwrap();
    let later_paths =
        (2..=report.part_count).map(|number| path.with_added_extension(number.to_string()));
    let paths = Vec::from_iter([path.clone()].into_iter().chain(later_paths));
    let lengths = paths.iter().map(|path| path.metadata().unwrap().len());
    assert!(
        paths.len() >= 4
            && lengths
                .clone()
                .all(|length| length <= MIN_BUNDLE_PART_BYTES)
    );
    assert_eq!(lengths.sum::<u64>(), report.byte_count);

    let applied = target.repository.apply_bundle(&path, &|_| {}).unwrap();
    assert_eq!(
        (applied.part_count, applied.missing_part_number),
        (report.part_count, None)
    );
    assert!(target.read_file("large") == content);

    let drive_path = other.directory.path().join("drive");
    for (number, path) in (1..).zip(&paths) {
        fs::copy(path, &drive_path).unwrap();
        let applied = other.repository.apply_bundle(&drive_path, &|_| {}).unwrap();
        let expected = (number < paths.len() as u64).then_some(number + 1);
        assert_eq!(applied.missing_part_number, expected);
    }
    assert!(other.read_file("large") == content);

    source.repository.create_bundle(&path, &|_| {}).unwrap();
    assert!(
        !paths[1..].iter().any(|path| path.exists()),
        "stale parts remain"
    );
}

#[test]
fn incremental_bundle_has_only_what_the_creator_of_its_base_lacked() {
    let Fixture {
        source,
        target,
        path,
        mut content,
    } = Fixture::new(6 << 20);
    let create_increment = |home: &Home, name: &str, base_path: &PathBuf| {
        let options = BundleOptions {
            base_paths: vec![base_path.clone()],
            ..BundleOptions::default()
        };
        let path = path.with_file_name(name);
        let report = home.repository.create_bundle_with(&path, &options, &|_| {});
        (path, report.unwrap())
    };
    content.extend(b"one more row");
    source.write_file("large", content.clone());
    let (second_path, report) = create_increment(&source, "second", &path);
    assert_eq!(
        (report.operation_count, report.files_without_content),
        (1, 0)
    );
    assert!(report.byte_count < 3 << 19, "{report:?}");

    let defect = get_defect(target.repository.apply_bundle(&second_path, &|_| {}));
    assert_eq!(defect, BundleDefect::MissingBase);
    for path in [&path, &second_path] {
        target.repository.apply_bundle(path, &|_| {}).unwrap();
    }
    assert!(target.read_file("large") == content);

    target.write_file("reply", vec![1; 10_000]);
    let (reply_path, report) = create_increment(&target, "reply", &second_path);
    assert_eq!((report.operation_count, report.block_count), (1, 1));
    source
        .repository
        .apply_bundle(&reply_path, &|_| {})
        .unwrap();
    assert_eq!(source.read_file("reply"), [1; 10_000]);
}

#[test]
fn truncated_or_foreign_bundle_changes_nothing() {
    let fixture = Fixture::new(5000);
    let bytes = fs::read(&fixture.path).unwrap();
    for length in [14, 40, 56, bytes.len() / 2, bytes.len() - 1] {
        let defect = get_defect(fixture.apply_bytes(&bytes[..length]));
        assert!(
            matches!(defect, BundleDefect::WrongLength { .. }),
            "{defect}"
        );
    }
    assert_eq!(
        get_defect(fixture.apply_bytes(b"")),
        BundleDefect::NotBundle
    );
    let other = Fixture::new(5000);
    let defect = get_defect(fixture.apply_bytes(&fs::read(&other.path).unwrap()));
    assert!(matches!(defect, BundleDefect::WrongRepository { .. }));
    assert_eq!(
        fixture
            .target
            .repository
            .get_status()
            .unwrap()
            .operation_count,
        0
    );
}

#[test]
fn every_flipped_byte_is_an_error_and_admits_nothing_invalid() {
    let fixture = Fixture::new(5000);
    let bytes = fs::read(&fixture.path).unwrap();
    for index in (0..bytes.len()).filter(|index| *index < bytes.len() - 4900 || index % 97 == 0) {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1 << (index % 8);
        get_defect(fixture.apply_bytes(&damaged));
    }
    fixture.apply_bytes(&bytes).unwrap();
    assert_eq!(
        fixture.target.export_history(),
        fixture.source.export_history()
    );
    assert!(fixture.target.read_file("large") == fixture.content);
}

#[test]
fn damaged_block_leaves_its_file_incomplete_and_the_other_blocks_stored() {
    let fixture = Fixture::new(3 << 20);
    let bytes = fs::read(&fixture.path).unwrap();
    let mut damaged = bytes.clone();
    damaged[bytes.len() / 2] ^= 1;
    assert!(matches!(
        get_defect(fixture.apply_bytes(&damaged)),
        BundleDefect::Damaged { .. }
    ));
    let repository = &fixture.target.repository;
    let entry = repository
        .get_tree()
        .unwrap()
        .list_files(None)
        .unwrap()
        .remove(0);
    assert!(
        !repository
            .as_local()
            .is_content_complete(&entry.content)
            .unwrap()
    );
    assert_eq!(fixture.apply_bytes(&bytes).unwrap().block_count, 1);
    assert!(fixture.target.read_file("large") == fixture.content);
}

#[test]
fn block_that_no_operation_refers_to_is_not_stored() {
    let fixture = Fixture::new(5000);
    let block = VerifiedBlock::new(vec![0; 100]).unwrap();
    let mut bytes = fs::read(&fixture.path).unwrap();
    bytes.extend(
        [
            &[2][..],
            &132u32.to_le_bytes(),
            &block.get_id().0,
            block.as_bytes(),
        ]
        .concat(),
    );
    let length = bytes.len() as u64;
    bytes[48..56].copy_from_slice(&length.to_le_bytes());
    assert_eq!(fixture.apply_bytes(&bytes).unwrap().block_count, 1);
}

#[test]
fn creating_a_bundle_does_not_replace_another_file() {
    let Fixture { source, path, .. } = Fixture::new(5000);
    fs::write(&path, "a researcher's thesis").unwrap();
    let result = source.repository.create_bundle(&path, &|_| {});
    assert!(matches!(result, Err(Error::BundleTargetExists { .. })));
    assert_eq!(fs::read(&path).unwrap(), b"a researcher's thesis");
}

#[cfg(unix)]
#[test]
fn creating_a_bundle_does_not_replace_a_path_that_cannot_be_read() {
    let Fixture { source, path, .. } = Fixture::new(5000);
    // Unlike a file without read permission, a symbolic link to itself is unreadable for root too.
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let result = source.repository.create_bundle(&path, &|_| {});
    assert!(
        matches!(result, Err(Error::Local(gannet::LocalError::Io { .. }))),
        "{result:?}"
    );
    assert!(path.is_symlink());
}
