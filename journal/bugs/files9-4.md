# files9-4: A new ignore file at the old path publishes a file that only pending rules ignore

**Found by** the independent tester of working files.

**How it showed** Bob's update of `site/.gannetignore` waited, and alone ignored `locations.secret`. Alice renamed `site` and created another `site/.gannetignore`. Bob's sync sent the file, although the manual says that received rules still count after a move.

**Cause** `load_pending_rules` reads the moved rules only while the tree has no file at that path. Otherwise it takes the newest content, although `may_have_moved` holds.

The stored copy of [files8-2](files8-2.md) did not help, because any later content at that path superseded it.

**Fix** A stored version has its depth and digest. Later content supersedes it only if no later operation deleted the ignore file or may have moved it.

**Cost** An edit whose commit adds another ignore file counts as a move, so the earlier rules stay while they alone ignore a file, which is listed as skipped. While such a version is stored, commits and checkouts read the log of that path.

**Test** `crates/gannet-cli/tests/regressions/ignore/new_ignore_file_ends_pending_rules.py`, and for the opposite case `merge/edit_supersedes_pending_rules.py`
