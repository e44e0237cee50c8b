# limits-13: a failed `organization create` cannot be repeated as it was (open)

**Found by** a review of the journal, as a remainder of [power6-12](power6-12.md).

**Symptom.** `organization create` failed on a full disk. The repeated command refused the succession key file that the first had left.

**Cause.** The command never replaces a key file, and a failure does not remove it. The user deletes it or names another.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/power/failed_organization_create_cannot_be_repeated.py`.
