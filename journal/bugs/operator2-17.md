# operator2-17: a 0.2.0 device cannot push its edits of a purged file (open)

**Found by** the second independent tester of the operator's tools.

**Symptom.** Each sync of that device exits 3 with "the remote is busy". Its edits stay on it, and arrive once it is upgraded.

**Cause.** It stores each edit as a delta of the purged version. A relay declines a delta whose base it has erased, and only 0.3.0 and later commit a copy without that base.

**Not fixed.** A reader needs the base, and only that device has it. The relay would have to store purged content again, which it promises not to do, and 0.2.0's behavior and message cannot change. The manual, and the note that goes with the version in an admin's `release list`, now say which release a writer needs.

**No test remains.** It checked what 0.2.0 or 0.3.0 does in a mixed fleet, and support for those programs has ended.
