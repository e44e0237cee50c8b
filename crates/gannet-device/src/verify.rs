//! Checking and repairing everything in a home.

use gannet_store::{BlockStore, BlockStoreOptions, Store};

use crate::{Device, Error, Repository, Result, Tree, tree::reset_index};

/// The roots that a repair checks per transaction.
const ROOT_PAGE_COUNT: usize = 4096;

/// The result of [`Device::verify`] or [`Device::repair`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    /// The operations whose signatures, predecessors and permissions were rechecked.
    pub operation_count: u64,
    /// The blocks that were hashed.
    pub block_count: u64,
    /// The damage that remains.
    pub errors: Vec<String>,
    /// The damage that [`Device::repair`] removed.
    pub repaired: Vec<String>,
    /// Whether operations or blocks were dropped, which a sync with any holder brings back.
    pub needs_sync: bool,
}

impl Device {
    /// Rechecks every signature, predecessor, block, tree index and working directory record on disk.
    ///
    /// A damaged block is reported and dropped, so that it is never served and a sync fetches it again.
    /// Content that was dropped earlier, as when a pack was truncated, is an error until it is back.
    pub fn verify(&self) -> Result<VerifyReport> {
        let mut report = VerifyReport::default();
        let history = self.get_store().and_then(|store| Ok(store.verify()?));
        if let Some(history) = report.record_damage(history)? {
            report.operation_count = history.operation_count;
            report.needs_sync = history.orphan_count > 0;
            report.errors.extend(history.errors);
        }
        if report.errors.is_empty() {
            for repository in self.list_repositories()? {
                report.record_damage(verify_tree(&repository))?;
                report.record_damage(repository.verify_workdir_state())?;
            }
        }
        let blocks = self.get_block_store().and_then(|store| Ok(store.verify()?));
        if let Some(blocks) = report.record_damage(blocks)? {
            report.block_count = blocks.checked.block_count;
            report.needs_sync |= !blocks.damaged_blocks.is_empty();
            report
                .errors
                .extend(blocks.damaged_blocks.iter().map(describe_damaged_block));
        }
        if report.errors.is_empty() {
            for id in self.list_repositories()?.iter().map(Repository::get_id) {
                if let count @ 1.. = self.get_block_store()?.count_damaged_roots(&id)? {
                    report.needs_sync = true;
                    report.errors.push(format!(
                        "repository {id} lost the content of file versions (count: {count})"
                    ));
                }
            }
        }
        Ok(report)
    }

    /// Drops whatever is damaged, keeps everything that is intact, rebuilds the indexes, and verifies.
    pub fn repair(&self) -> Result<VerifyReport> {
        let home = self.get_layout();
        home.create()?;
        let history = Store::repair(&home.get_history_directory())?;
        let blocks = BlockStore::repair(&home.get_block_directory(), BlockStoreOptions::default())?;
        let mut repaired = history.errors;
        repaired.extend(blocks.dropped_blocks.iter().map(describe_damaged_block));
        if blocks.is_index_rebuilt {
            repaired.push("the block index was corrupt".into());
        }
        for repository in self.list_repositories()? {
            match repository.verify_workdir_state() {
                Err(error) if error.is_damage() => {
                    repository.reset_workdir_state()?;
                    let id = repository.get_id();
                    repaired.push(format!(
                        "the working directory records of repository {id} were damaged"
                    ));
                }
                result => result?,
            }
        }
        let needs_sync = !repaired.is_empty();
        for repository in self.list_repositories()? {
            if blocks.is_index_rebuilt || blocks.recovered_block_count > 0 {
                register_all_roots(&repository)?;
            }
            if let Err(error) = verify_tree(&repository) {
                while self.take_idle_tree(&repository.get_id()).is_some() {}
                reset_index(&repository.get_index_path())?;
                repaired.push(error.to_string());
            }
        }
        let report = self.verify()?;
        Ok(VerifyReport {
            repaired,
            needs_sync: needs_sync || report.needs_sync,
            ..report
        })
    }
}

impl VerifyReport {
    /// Returns the value of `result`, or records its error if that is damage.
    fn record_damage<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => {
                self.errors.push(error.to_string());
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

/// Records each root that the history names, and whose blocks are all held, as complete.
fn register_all_roots(repository: &Repository) -> Result<()> {
    let store = repository.get_device().get_store()?;
    let mut position = 0;
    loop {
        let page = store.list_roots(&repository.get_id(), position, ROOT_PAGE_COUNT)?;
        let Some(&(last_position, _)) = page.last() else {
            return Ok(());
        };
        position = last_position;
        let roots: Vec<_> = page.into_iter().map(|(_, root)| root).collect();
        repository.register_complete_roots(&roots)?;
    }
}

/// Compares the indexed tree with one that is computed from the history alone.
fn verify_tree(repository: &Repository) -> Result<()> {
    let (id, history) = (repository.get_id(), repository.get_history()?);
    let mut expected = Tree::default();
    let state = repository.get_state()?;
    let actual = repository.get_tree()?;
    repository.use_keyring(|keyring| expected.advance(history, &state, keyring))?;
    // If operations arrived between the two, the trees may rightly differ.
    if actual.get_cursor()?.history != state.get_totals().cursor {
        return Ok(());
    }
    let mut expected_files = expected.iter_files(None)?;
    for file in actual.iter_files(None)?.map(Some).chain([None]) {
        if file.transpose()? != expected_files.next().transpose()? {
            return Err(Error::IndexMismatch { repository: id });
        }
    }
    Ok(())
}

fn describe_damaged_block(
    (repository, block): &(gannet_core::RepositoryId, gannet_core::BlockId),
) -> String {
    format!("block {block} of repository {repository} was damaged and is dropped")
}
