# sim15-18: A failed flush and later power loss revive a deleted file (open)

- **Found by** the simulation of file sets.
- **How it showed.** A commit reported that it could not flush a directory. Power failed later, a deleted table returned, and the next commit gave it to every device. Nothing is lost.
- **Cause.** The deletion is committed and its record dropped in spite of that failure, and no later command repeats the flush.
- **Not fixed.** The record of a written file is suspended until its flush succeeds. A deletion has no record, and would need a stored list of unflushed directories. It was found too late for this release.
- **Test.** `testing/gannet-sim/tests/scenarios/open_bugs.txt`
