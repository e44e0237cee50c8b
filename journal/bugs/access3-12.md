# access3-12: after a home restore, a file whose version was erased was never updated

**Found by** the independent tester of the second fixes to access.

**Symptom.** The working file held a delta that a purge or retention had erased. It was never replaced or deleted, as "the last copy of its version".

**Cause.** Custody waited for blocks that the working file cannot rebuild and no replica supplies.

**Fix.** A file that cannot be stored is no last copy if releases that are approved on this device name every reference to its root, and no current file has its content.

**Test.** `crates/gannet-cli/tests/regressions/purge/restored_home_never_updates_erased_delta.py`, also with `--keep-current` and `--retention`.
