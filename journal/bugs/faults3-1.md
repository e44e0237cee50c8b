# `resolve` dropped a version whose content had not arrived

- **Found by:** the independent tester of faults in merged files.
- **How it showed:** an operation arrived before its content, and `resolve` removed its rows from every device with no notice.
- **Cause:** `end_conflict` superseded every live version, but required the content of the kept one only.
- **Fix:** it requires the content of all, except released ones, and exits with status 3 otherwise. Cost: a device fetches a version that it then discards, and content that is lost for good needs a deletion with `apply`. Content that is complete but was never written, because its copy is blocked, still counts as seen.
- **Tests:** `merge/resolve_drops_version_with_pending_content.py`, `merge/resolve_ends_conflict_after_pending_content.py`.
- **Still open.** `resolve` drops a colleague's version that you never saw if its conflict copy could not be written. Expected to fail: `crates/gannet-cli/tests/regressions/merge/resolve_drops_version_with_blocked_copy.py`.
