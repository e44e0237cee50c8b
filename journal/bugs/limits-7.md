# limits-7: `status` and `release list` omit versions that a purge could not decrypt

**Found by** a review of the journal, as a remainder of [access6-5](access6-5.md).

**Symptom.** An admin that lacked an epoch's key purged a path, whose file a colleague had edited and deleted in that epoch. After the key arrived, that version was readable, and neither `status` nor `release list` named it.

**Cause.** A purge lists only the versions that it can decrypt. Only the output of `purge` names the path as unexamined.

**Fix.** Before it writes anything, a purge records the operations that it cannot decrypt, by epoch. The sync that brings an epoch's key records the versions of the purged path that those operations wrote or superseded, except what `--keep-current` keeps. `status` and `release list` name them until any admin purges them. Erasing them unasked was rejected, since the admin never saw them. Cost: one pass over the history when such a key arrives. Only the purging device knows, and a purge by an earlier release left no record.

**Test.** `crates/gannet-cli/tests/regressions/purge/release_list_omits_undecryptable_versions.py`, also with `--keep-current` and `--other-path`.
