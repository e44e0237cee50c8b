# remainders-4: after `!*`, devices disagree about a conflict

**Found by** an independent tester of merging, as a lead.

**Symptom.** After `!*` was added to `.gannetmerge`, two devices kept their merged file and listed no conflict. A third, with the same history, listed one. No row was lost.

**Cause.** A device kept a merged file that it already held when the rule changed.

**Fix.** A held view of an excluded path is treated as a refused merge: the working file returns to one version, and the conflict is listed. Devices of 0.3.0 still keep their merged file.

**Test.** `crates/gannet-cli/tests/regressions/merge/disabled_merging_keeps_merged_file.py`.
