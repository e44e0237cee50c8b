# unread9-3: A read update counts as unread after a committed deletion is restored (open)

**Found by** the independent tester of d1fb919a.

**How it showed** Bob loaded an update, deleted the file, synced and restored it. His save in place gave a conflict, and a false notice that it lacked a received change. `docs/open-files.md` then said that a restored update is unread only if it was when removed.

**Cause** The restore is a new version with the same digest. `derive_earlier_bases` also requires `old.base.overlaps(&entry.base)`, so it takes the next arm, which marks the file as unread.

**Failed attempt** Commit c030d827 stored in the record of a removed file whether it had been read, and a new version with the same content inherited that. The script passed, but the flag took a missing link for a read. An unread update also lacks a link after a rename or a `cp -a` of the working directory, so a stale save replaced it with no conflict or notice ([files10-2](files10-2.md)). That is worse than this visible conflict, so the change was reverted. A fix needs positive evidence of the read.

**Test** `crates/gannet-cli/tests/regressions/restore/read_update_counts_as_unread_after_restore.py`
