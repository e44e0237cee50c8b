# clients2-18: Interrupted syncs were not counted toward the daily budget

**Found by** the independent tester of the clients.

**Symptom.** 12 MB at a budget of 5 MB.

**Cause.** Traffic was recorded only every 5 s and at a regular end.

**Fix.** It is also recorded after each 64th of a budget. Without a budget, a killed process still leaves up to 5 s out of the displayed total.

**Test.** `crates/gannet-cli/tests/regressions/network/interrupted_syncs_are_not_counted_toward_the_budget.py`
