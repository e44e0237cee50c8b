//! The latest acknowledgements, from which a device lists the files that a connection carried. They are only in memory.

use std::{
    collections::{HashMap, VecDeque},
    time::SystemTime,
};

use gannet_core::{BlockId, RepositoryId};
use parking_lot::Mutex;

use crate::BlockStore;

const MAX_RECEIPT_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct ReceiptLog(Mutex<VecDeque<(RepositoryId, BlockId, SystemTime)>>);

impl ReceiptLog {
    pub(super) fn add_roots(&self, repository: &RepositoryId, roots: &[BlockId]) {
        let (mut receipts, now) = (self.0.lock(), SystemTime::now());
        for root in roots {
            if receipts.len() == MAX_RECEIPT_COUNT {
                receipts.pop_front();
            }
            receipts.push_back((*repository, *root, now));
        }
    }
}

impl BlockStore {
    /// Returns, by root, when this handle first learned that a remote holds it: the remote has sent or acknowledged it.
    /// Only the latest 4,096 of all repositories are kept.
    pub fn list_receipts(&self, repository: &RepositoryId) -> HashMap<BlockId, SystemTime> {
        let receipts = self.get_receipt_log().0.lock();
        (receipts.iter().rev())
            .filter_map(|(other, root, time)| (other == repository).then_some((*root, *time)))
            .collect()
    }
}
