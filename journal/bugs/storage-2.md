# storage-2: `bundle create` exited with 0 after a write error in its commit

**Found by** the independent tester of power loss and disk faults, as a lead.

**Symptom.** The bundle lacked saved files, with only a warning.

**Cause.** Every failure of the commit was treated as a reader's edit is, which must not stop a bundle.

**Fix.** After an I/O error of the stores or a full disk, it still writes the bundle and then exits with 1. Other skipped paths remain warnings.

**Tests.** `crates/gannet-cli/tests/regressions/faults/bundle_create_succeeds_after_failed_commit.py`
