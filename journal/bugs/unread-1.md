# unread-1: An unread update that a save by rename replaced kept the disk full

**Found by** the developer who fixed files9-2, from a lead of the independent tester of working files.

**How it showed** On a nearly full disk, a 1 MiB file was renamed over an unread update of 20 MiB. That freed no space, and no sync committed the save.

**Cause** The link in `.gannet/unread/` stayed until the save was committed, which needs space. The fix of faults8-3 covered only missing files.

**Fix** A commit of the whole directory replaces each link that is the last name of an unread update with an empty marker, which is the same proof (files9-2). If the file system has no room even for the marker, the link of a replaced file stays.

**Test** `crates/gannet-cli/tests/regressions/faults/replaced_update_keeps_its_space_on_full_disk.py`
