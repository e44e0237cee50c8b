//! Adds a repository of small files to a relay, which erases half of them during the run.

use std::path::Path;

use anyhow::{Result, ensure};
use gannet::{Author, BlockContent, Change, Content, DeviceSecret, FileData, GenesisOptions};
use gannet_core::{
    History, RELEASE, Release, RootReference, VerifiedSegment, block::VerifiedBlock, transfer::Root,
};
use rand::Rng;

use super::{open_relay_blocks, open_relay_history};

const BLOCK_BYTES: usize = 8000;
const FILES_PER_COMMIT: u64 = 10_000;

/// Stores `block_count` files of one block in the relay's `data_directory`. With `is_released`, the
/// recovery key releases every second block, so that the relay must rewrite every pack.
pub fn add_block_repository(
    data_directory: &Path,
    block_count: u64,
    is_released: bool,
) -> Result<()> {
    let (history, mut rng) = (open_relay_history(data_directory)?, rand::rng());
    let [secret, recovery_secret] = [(); 2].map(|()| DeviceSecret::generate(&mut rng));
    let options = GenesisOptions {
        recovery_key: Some(recovery_secret.get_public_key()),
        ..GenesisOptions::default()
    };
    let (mut author, genesis) = Author::create_repository(secret, &options, &mut rng)?;
    let repository = author.get_repository();
    let append_segments = |segments: Vec<VerifiedSegment>| {
        let rejection = history.append(repository, segments)?.rejection;
        ensure!(
            rejection.is_none(),
            "the relay's store rejected a segment: {rejection:?}"
        );
        Ok(())
    };
    append_segments(genesis)?;
    let writer = open_relay_blocks(data_directory)?.create_writer(&repository);
    for start in (0..block_count).step_by(FILES_PER_COMMIT as usize) {
        let (mut roots, mut changes) = (Vec::new(), Vec::new());
        for index in start..block_count.min(start + FILES_PER_COMMIT) {
            // The first byte is the level of a data block.
            let mut bytes = vec![0; BLOCK_BYTES];
            rng.fill_bytes(&mut bytes[1..]);
            let block = VerifiedBlock::new(bytes)?;
            writer.put(&block)?;
            let (root, size) = (block.get_id(), BLOCK_BYTES as u64);
            roots.push(Root {
                id: root,
                tree_bytes: size,
                block_count: 1,
            });
            let content = Content::Blocks(BlockContent {
                root,
                key: [0; 32].into(),
                digest: root.0,
            });
            changes.push(Change {
                path: format!("{index:012}").parse()?,
                file: Some(FileData {
                    content,
                    size,
                    mtime_ns: 0,
                    executable: false,
                }),
                supersedes: Vec::new(),
            });
        }
        writer.flush_roots(&roots)?;
        let mut transaction = author.begin(&history, &mut rng)?;
        transaction.commit_changes(changes, "", 0)?;
        append_segments(transaction.finish()?)?;
    }
    if is_released {
        let (state, mut references) = (history.get_state_or_empty(&repository)?, Vec::new());
        state.for_each_reference(&history, 0, |_, operation, root| {
            references.push(RootReference::new(operation, root))
        })?;
        let release = Release {
            kind: RELEASE,
            superseded_by: state.get_membership_records()[0].locator,
            references: references.into_iter().step_by(2).collect(),
        };
        let mut author = Author::new(recovery_secret, repository);
        let mut transaction = author.begin(&history, &mut rng)?;
        for body in release.to_bodies() {
            transaction.push_body(body)?;
        }
        append_segments(transaction.finish()?)?;
    }
    Ok(())
}
