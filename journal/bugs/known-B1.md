# A stale save that equalled a deleted conflict copy dropped an update

**Found by** the directory simulation (seed 131008988), and shown on the real program by the independent tester of known limits.

**Symptom.** Alice types Bob's value into a stale buffer, saves, and deletes his conflict copy. Carol's line, which had arrived meanwhile, leaves every device.

**Cause.** A save with the content of a missing copy was taken for that copy, renamed over the file, and was not compared with the earlier bases.

**Fix.** It must also have the copy's modification time, which a rename keeps and a save does not. The inode would not serve on exFAT and FUSE, where it changes at each mount.

**Tests.** `saves/stale_save_equal_to_copy_drops_update.py`; `gannet-sim --directories --seed 131008988`.
