# flakes-2: The test of the scrub damaged a pack while the first relay still ran

**Found by** one timeout of `scrub_finds_a_damaged_block_and_a_holder_sends_only_that_one_again` in five loaded runs of its test binary.

**Symptom.** The restarted relay never counted one damaged block.

**Probable cause.** The test was wrong. It truncated and rewrote a pack, and only then stopped the relay. If that relay's first scrub step, 5 s after its start, came in between, it dropped the block, and the restarted relay had nothing to count. A delay of 6 s at that point stalled the test 3 of 3 times. The original failure left no log that confirms this.

**Fix.** The test stops the relay before the damage. Its assertions and timeouts are unchanged.

**Test.** The same test passed 30 of 30 runs with pauses of its process.
