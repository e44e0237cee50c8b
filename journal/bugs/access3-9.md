# access3-9: a cancelled purge made a writer download and commit a file that it had not selected

**Found by** the independent tester of the second fixes to access. The fix of access-11 caused it.

**Symptom.** After a removal cancelled an unapproved `purge --keep-current`, such a writer fetched the excluded copy and committed it. The editor's offline edit became a conflict.

**Cause.** A version that the device lacked counted as erased.

**Fix.** It needs a copy only if no relay has acknowledged it, and it is selected, so that the relays are asked, or the purge was approved. Each sync checks again the versions that need none. Cost: if only a relay's grace period erased the last copy, the file waits until some writer selects it.

**Test.** `crates/gannet-cli/tests/regressions/purge/cancelled_purge_makes_unselected_writer_commit_file_again.py`.
