# limits-11: a reader's excluded grant ends a courier

**Found by** a review of the journal, as a remainder of [input6-1](input6-1.md).

**Symptom.** A reader added a courier's key as a member. After an admin received that grant and removed the reader with `--cutoff none`, the relay refused the courier as a removed device.

**Cause.** A grant that a replica admitted before the revocation made that key a member there, and cannot be told from one whose holder is a thief.

**Fix.** A key can be a courier if a cutoff excludes each of its grants and none is revoked, in whatever order they arrived. Its access then rests on a current writer's consent alone, so a thief gains nothing. A relay of 0.4.0 still refuses it.

**Test.** `crates/gannet-cli/tests/regressions/bundles/grant_before_removal_ends_courier.py`.
