# limits-7: `status` and `release list` omit versions that a purge could not decrypt (open)

**Found by** a review of the journal, as a remainder of [access6-5](access6-5.md).

**Symptom.** An admin that lacked an epoch's key purged a path, whose file a colleague had edited and deleted in that epoch. After the key arrived, that version was readable, and neither `status` nor `release list` named it.

**Cause.** A purge lists only the versions that it can decrypt. Only the output of `purge` names the path as unexamined.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/access/release_list_omits_undecryptable_versions.py`.
