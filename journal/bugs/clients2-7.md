# clients2-7: `apply` with a later base replaced a version that it never read

**Found by** the independent tester of the clients.

**Symptom.** During a conflict, the colleague's version left every directory.

**Cause.** The base came from a rewound tree, in which the highest version has the name.

**Fix.** Among concurrent versions, the base is the one that the operation wrote, or that still has the name on this device. Otherwise `apply` is refused and asks for the file's `operation_id`. The fix of merge-2 had made the view the base, which drops rows if the view appeared after the read, so a merged file is refused too.

**Tests.** `crates/gannet-cli/tests/regressions/library/apply_with_later_base_replaces_the_unseen_version.py`, `crates/gannet-cli/tests/regressions/library/apply_with_later_base_drops_unseen_rows.py`.
