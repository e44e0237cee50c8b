# store2-3: A restart during a refill deleted content at a full quota

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** A relay that had lost its data directory was restarted just after its history was refilled, and deleted the intact volume's blocks.

**Cause.** Only the collector measured the roots of new operations, so the start took them for unfinished uploads.

**Fix.** That deletion registers the roots first, and measures each root before it deletes any of its blocks.

**Test.** `crates/gannet-cli/tests/regressions/relay/restart_during_refill_deletes_volume_content.py`
