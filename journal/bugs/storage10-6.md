# storage10-6: A refill after a home restore conflicts with a colleague's only edit (open)

**Found by** the independent tester of 73223b42.

**How it showed** A compacted author with a restored home synced with a wiped relay and committed its unedited file again, although a peer had acknowledged that version. The peer's offline edit, the only edit, became a conflict. Nothing is lost. c2abd181 gives no conflict. It already gives one if the restored device is not the author.

**Cause** `confirm_acknowledged_roots` makes the root damaged, and `replace_lost_roots` commits it since no relay holds it. The new version has unchanged content, but counts as a concurrent edit.

**Fix** Not attempted: it was found too late for a fix and its independent test. The fix of [record9-5](record9-5.md), which causes it, stays, because a version that can never be sent is worse than a conflict.

**Test** `crates/gannet-cli/tests/regressions/faults/refill_after_home_restore_conflicts_with_only_edit.py`
