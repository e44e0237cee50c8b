# saves9-6: A killed checkout loses the earlier notice of received deletions

**Found by** the independent tester of change 738c542e.

**How it showed** A device has a notice of 132 deletions, and is killed while it receives 12 more. The notice then counts 12, not 144. An I/O error also reset the count.

**Cause** `DeletionCounter::store_notice` calls `remove_notices` and `add_notice` as separate writes. The count and first operation of the removed notice exist only in memory between them.

**Fix** One transaction replaces the earlier notice and stores the counted paths.

**Test** `crates/gannet-cli/tests/regressions/faults/killed_checkout_loses_earlier_notice_of_deletions.py`
