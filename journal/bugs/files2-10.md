# files2-10: Half of an unlocked transaction with a memory journal is committed

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** The colleague had 392 of 400 rows of an open transaction.
- **Cause.** A connection that has lost its locks and has `journal_mode` `MEMORY` or `OFF` writes pages of an open transaction, and leaves no lock and no file.
- **Still open.** Its descriptor and files equal those of an idle connection in rollback mode. The header's change counter would show the spill only if no transaction was committed since the last version, and `quick_check` passes on such a mixture. Deferring every database with an idle connection would stop the syncing of all open databases in rollback mode. The transaction's end is committed as a later version.
- **The two histories.** One connection commits a transaction, and then spills an update of 392 of 400 rows. Another commits that transaction and the update of those 392 rows as one. Pages, change counter, descriptors and locks are equal.
  Deferring only while the counter equals the last version's would miss the first, and would stall a plain commit: a patch leaves the local counter below the version's, so a later transaction can reach it.
- **Test.** `crates/gannet-cli/tests/regressions/databases/unlocked_transaction_with_memory_journal_is_committed.py`
