# sim15-14: A blocked removal on FAT leaves a part alone (open)

- **Found by** the simulation of file sets.
- **How it showed.** After power loss, the user opened the table of a set that was being removed. It stayed without its `.shp` until it was closed. Nothing is lost.
- **Cause.** The lock blocks its removal, and half of a rename took the main part, so that cannot return. An I/O error during the undo does the same.
- **Not fixed.** The undo could stage the old version from the history, as a replacement's does. It was found too late for this release.
- **Test.** `testing/gannet-sim/tests/scenarios/open_bugs.txt`
