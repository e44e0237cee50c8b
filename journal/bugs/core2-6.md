# core2-6: `compact` deleted an unpushed delta whose base was damaged

**Found by** the independent tester of the core.

**Symptom.** The version was gone for good, and the status became `safe`.

**Cause.** Any incomplete root counted as no copy, and skipped the custody rule.

**Fix.** The rule now applies to damaged and unconfirmed roots too, in `compact`, `evict` and `leave`.

**Test.** `crates/gannet-cli/tests/regressions/custody/compact_deletes_unpushed_version_with_damaged_base.py`
