# files4-2: A new file under a deleted name got the deleted rows back, also purged ones

- **Found by** the fourth independent tester of working files.
- **How it showed.** Deleted rows were merged into a new table, and a purged row returned to every directory.
- **Cause.** The partial fix of [saves-1](saves-1.md) wrote the deleted update again whenever a new file resembled an earlier version.
- **Fix.** That fix is undone: a program that deletes and then saves a stale buffer, and a user who deletes and starts again from the same header, give the same history. A limit by time or by delivery would be a further guess. The save gets a notice again, which quotes no records if the history has a purge. A purge of a deleted file whose versions all have at most 4 KiB writes no operation, so the notice on the saving device still quotes those rows, which the history also keeps. That part of saves-1 is open again.
- **Test.** `crates/gannet-cli/tests/regressions/files/new_file_under_deleted_name_restores_deleted_rows.py` and `clean_file_after_purge_restores_purged_rows.py` beside it
