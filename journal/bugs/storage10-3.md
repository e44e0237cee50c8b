# storage10-3: `verify` lists a held current version after a sync with a peer (open)

**Found by** the independent tester of 73223b42.

**How it showed** A compacted author with a restored home synced with the relay, then with a peer that lacked its delta. `verify` printed `Not known to be held` for the current version, while `status` said `safe` and the relay held it. The next sync with the relay ends it. c2abd181 lists nothing.

**Cause** From the code: `confirm_acknowledged_roots` makes the root damaged when any remote lacks it, also a peer, and also if a relay has acknowledged it.

**Fix** Not attempted: it was found too late for a fix and its independent test. The fix of [record9-5](record9-5.md), which causes it, stays, because a version that can never be sent is worse than this report or a conflict.

**Test** `crates/gannet-cli/tests/regressions/faults/verify_reports_held_version_after_sync_with_peer.py`
