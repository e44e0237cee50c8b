# sim14-1: Power loss brought back a file that two users had deleted

- **Found by** the directory simulation, in 1 of 2,000 seeds.
- **How it showed.** The file returned on one device, and its next commit gave it to all.
- **Cause.** A deletion that the tree already has needs no operation, so a commit or a checkout dropped the record and flushed no directory.
- **Fix.** The directory is flushed first. Cost: one flush in such a command.
- **Test.** `testing/gannet-sim/tests/scenarios/crashes.txt`
