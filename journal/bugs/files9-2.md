# files9-2: A stale save drops an unread update with no notice after a sync that held its deletion

**Found by** the independent tester of working files.

**How it showed** Bob deleted 25 binary files, or moved them out. A sync held the mass deletion. The files returned, one as a stale save of an unread update, which was replaced everywhere with no notice.

**Cause** `remove_unneeded_links` replaces the link of a missing file with a marker. Only `may_be_unread` reads markers; `was_never_read` does not, and the marker is removed once the path exists again.

**Fix** A file that was only moved keeps its link, since it may be read or return. A marker replaces a link only if the update has no other name, so nothing can read it afterwards. The marker stays until the record describes another file, and `was_never_read` accepts it, also if a new file reuses the inode number. If the marker cannot be created, the link stays, except that of a missing file on a full disk (faults8-3). The cost is one more hash of an unread update that the user renames.

**Test** `crates/gannet-cli/tests/regressions/saves/stale_save_after_held_deletion_drops_update.py`
