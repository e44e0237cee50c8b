# sim15-15: Power loss forgets a read, so a later update is not protected (open)

- **Found by** the simulation of file sets.
- **How it showed.** A user read a received file, and power failed. After its next update, deleting it unread removed it everywhere.
- **Cause.** Only the update of a file that was read or saved here is protected from a deletion, and the read's access time had not reached the disk. No editor survives power loss, so stale saves are not affected.
- **Not fixed.** The disk equals that of a file which was never read. Protecting those too would make every deletion of an unopened, updated file take two attempts.
- **Test.** `testing/gannet-sim/tests/scenarios/open_bugs.txt`
