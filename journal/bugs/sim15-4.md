# sim15-4: A failed `unlink` on NFS left a copy of a replaced file

- **Found by** the simulation of file sets.
- **How it showed.** The old version appeared under a conflict name, and was committed.
- **Cause.** A rename consists of `link` and `unlink` there. The slot kept the new file, which the check of the displaced file took for an edit.
- **Fix.** The displaced file replaces the slot.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
