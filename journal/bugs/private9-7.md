# private9-7: A file that is moved into a directory that only retained rules ignore is sent

**Found by** the independent tester of ignore rules and the search for secrets.

**How it showed** Only received rules ignore `private/`, and Bob has renamed its parent. He moves a tracked file into `private/` and edits it there. The move and the edit are sent. So is the name of an empty directory in `private/`.

**Cause** `list_new_paths` exempts each moved tracked file, even if its new directory is ignored. `apply_retained_rules` filters no directories.

**Fix** A moved tracked file is skipped if retained rules ignore its new directory, unless they ignored its old one or it moved along with its ignore file. Its old path is restored ([ignore10-1](ignore10-1.md)). An empty directory that they ignore is not recorded, and keeps the version stored.

**Cost** While a version is stored, a commit and `status` also read the ignore files above each moved or deleted file.

**Test** `crates/gannet-cli/tests/regressions/ignore/retained_ignore_rules_miss_ignored_directory.py`, and for the opposite case `ignore/tracked_files_move_with_retained_ignore_rules.py`
