# merge4-7: a new clone skipped the check of copied ids

**Found by** the third independent tester of the merge fixes.

**Symptom.** A device that received a CSV file together with the common version of a GeoPackage merged with no question, while the others asked.

**Cause.** Other files were selected by their local position, which all operations of one received segment share.

**Fix.** The merge checks each file that the common version does not descend from, which is the same on every device. Cost: one scan of the history since that version, and the question also for files that are concurrent with it.

**Tests.** `crates/gannet-cli/tests/regressions/merge/file_received_with_common_version_is_not_checked.py`.
