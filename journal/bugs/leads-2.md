# leads-2: deleting a conflict copy dropped a row once the view cache was lost

**Found by** the independent tester of the open leads.

**Symptom.** Only one device kept a colleague's row, and every verdict was `safe`.

**Cause.** `find_base_entry` fell back to the highest member, which the commit wrote over all members.

**Fix.** It merges the members again, or fails. The commit rewrites a file only with the digest of its record, and otherwise leaves its versions live.

**Tests.** `crates/gannet-cli/tests/regressions/merge/lost_view_cache_drops_row.py`.
