# merge2-9: a merged file was unavailable after the removal of the admin who purged its versions

**Found by** the independent tester of the fixes to merging.

**Symptom.** After `purge --keep-current` of a merged file and a removal that excluded it, no other device got the file, and every sync exited 3.

**Cause.** The removal made the erased versions current again. Writers looked only for a copy with the digest of one of them, and only the excluded merge existed.

**Fix.** A writer commits the excluded merge again if it has the digest of a merge of those versions that this writer has computed. Trusting the removed admin's version was rejected, since it may be a thief's. Devices remember a merge's digest for 200 days, so this also repairs existing histories. Without such a writer the file waits, and the status names `--widen-cutoff`.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purger_removal_makes_merged_file_unavailable.py`, and `removed_admin_edit_of_merge_stays_excluded.py` for the check of the digest.
