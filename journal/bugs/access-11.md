# access-11: removing the admin of a `purge --keep-current` made the current file unavailable

**Found by** the independent tester of access and purges.

**Symptom.** The removal excluded the admin's whole copy, so the erased delta became current. Other devices' syncs exited 3 permanently.

**Cause.** Writers committed a copy again only if a replacement named the original, only while some purge was active, and only if they already held the copy.

**Fix.** The rule covers each current version that a purge or replacement has ever named, also a cancelled one, and a device fetches the copy. If such a version, or a current one whose author can no longer write, is a readable delta of a purged base, any writer copies it without waiting for the approval: relays decline it after their grace period. Cost: a device can fetch a copy of a file that it has not selected.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purger_removal_makes_current_file_unavailable.py`, and `gannet-sim --theft` seeds 880000972, 880002351 and 880029534.
