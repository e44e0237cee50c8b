# files9-1: A stale save of a restored binary file drops an update, while the notice says that it was kept

**Found by** the independent tester of working files.

**How it showed** Bob received a binary update, deleted it unread, and ran `restore` (or `evict`, `pin`, `sync`). His stale save replaced the update everywhere. There was no conflict, the verdict was `safe`, and the notice said "that change was kept".

**Cause** `derive_earlier_bases` (saves.rs) pushes the removed record's base with `is_unread = false`, even if the written entry has that same version. The newest earlier base is then the current one, and the unread mark makes the save supersede it.

**Fix** A version that returns to its path keeps its earlier bases, and is not added to them. The record of a removed file has a flag if its link or marker proved that nothing had read it. Only then does the returning file get the unread mark and a link. Otherwise the content decides, so an edit of an update that was read before its removal causes no conflict. Earlier releases ignore the flag. A file that one of them removed has no such proof, nor has one on a file system without hard links.

**Test** `crates/gannet-cli/tests/regressions/saves/restored_file_loses_update_to_stale_save.py`
