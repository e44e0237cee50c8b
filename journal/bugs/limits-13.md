# limits-13: a failed `organization create` cannot be repeated as it was

**Found by** a review of the journal, as a remainder of [power6-12](power6-12.md).

**Symptom.** `organization create` failed on a full disk. The repeated command refused the succession key file that the first had left.

**Cause.** The command never replaces a key file, and a failure does not remove it.

**Fix.** The directory is registered last, after its first entry. A failure removes the two key files if they hold the new keys or are empty, and the registry is readable and lacks the organization. A killed command still leaves them, and the repeated one names the file: an existing key may belong to another device's organization, so it is never reused or replaced.

**Test.** `crates/gannet-cli/tests/regressions/faults/failed_organization_create_cannot_be_repeated.py`, and `organization_create_fails_at_any_write.py` beside it.
