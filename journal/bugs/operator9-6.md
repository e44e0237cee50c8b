# operator9-6: An import opens the used link of a removed device again

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** Ann imported another role for an open invitation while Bob joined with it. Alice received the join and ran `member remove --all`. After the syncs, any import or `reconcile` granted the link again. A second device joined with it and read new files. Further calls ended and opened the link in turn. Release 0.3.0 leaves it open after the syncs.

**Cause.** The role change excludes the use, and `admit_late_redeemers` skips a revoked key. Once the link has ended, `Planner::add_repository` omits that use from `redeemers`, so `add_credential` takes the link for unused.

**Fix.** An excluded use counts as the device's join if the device has a revocation, and a member removed it or changed its role while the use was active there. `restore --device` then gives it access back. After any other revocation of that device, the link gets no grant again, and an import replaces it. The sync of the admin that granted the link again ends that grant.

**Cost.** None. A link that the bug has opened ends at the next sync of that admin.

**Test.** `crates/gannet-cli/tests/regressions/members/reconcile_reopens_used_link_of_removed_device.py`
