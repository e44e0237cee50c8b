# limits-11: a reader's excluded grant ends a courier (open)

**Found by** a review of the journal, as a remainder of [input6-1](input6-1.md).

**Symptom.** A reader added a courier's key as a member. After an admin received that grant and removed the reader with `--cutoff none`, the relay refused the courier as a removed device.

**Cause.** A grant that a replica admitted before the revocation made that key a member there, and cannot be told from one whose holder is a thief.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/access/grant_before_removal_ends_courier.py`.
