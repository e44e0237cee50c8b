# remainders-3: a cancelled purge leaves a file waiting for erased content (open)

**Found by** the project's own review of purges, as a lead.

**Symptom.** Devices erased a file after an approved purge. A concurrent removal of the purging admin brought the file back, and every sync exited with status 3.

**Cause.** The removal excludes the deletion, and no replica has the content.

**Not fixed.** An offline device may still have the content, so deleting the file unasked would let a stolen admin destroy it. `--widen-cutoff` or another `purge` ends the wait.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/purge/cancelled_purge_waits_for_erased_content.py`.

**Two histories.** (1) Every device has erased the content. (2) A stolen admin purged it, and one offline device still has it. All reachable replicas have the same bytes in both. Ending the wait takes a deletion, which in (2) completes the theft.
