# `resolve` dropped a version whose content had not arrived

- **Found by:** the independent tester of faults in merged files.
- **How it showed:** an operation arrived before its content, and `resolve` removed its rows from every device with no notice.
- **Cause:** `end_conflict` superseded every live version, but required the content of the kept one only.
- **Fix:** it requires the content of all, except released ones, and exits with status 3 otherwise. Cost: content that is lost for good needs a deletion with `apply`.
- **Tests:** `merge/resolve_drops_version_with_pending_content.py`, `merge/resolve_ends_conflict_after_pending_content.py`.
- **Second fix:** a version whose conflict copy could not be written was still dropped. It must now be in a working file (store4-2). Test: `merge/resolve_drops_version_with_blocked_copy.py`.
