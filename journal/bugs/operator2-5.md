# operator2-5: A repeated announcement of a relay was ignored

**Found by** the independent tester of the operator's tools.

**Symptom.** After a move back to an earlier relay, a member had no remote.

**Cause.** The device recorded the URLs that it had seen, not the announcements.

**Fix.** `ID.announced` also has the ids of the announcing operations. A URL that 0.3.0 recorded counts as seen for the announcements that the first run finds, so an upgrade adds no retired relay; a member that has missed one needs a new announcement.

**Test.** `crates/gannet-cli/tests/regressions/network/repeated_announcement_is_ignored.py`
