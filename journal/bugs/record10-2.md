# record10-2: a stale save after an uncommitted move and rename drops an unread update

**Found by** the independent tester of recorded load (profile D, seed 10323).

**How it showed** Bob receives an update of `plan.bin` that nothing reads, moves the file to `archive/route.bin` or `plan.dat`, and saves a stale buffer there by rename. The next commit removes the update from every directory, with no conflict or notice, and `status` says `safe`. The history keeps it. It breaks OF-8 and `docs/open-files.md` (rank 1). 0.3.0 has it too. Unlike in files10-4, no commit separates the rename from the save.

**Cause** `rebase_renamed_saves` (`gannet-workdir/src/commit/renamed_saves.rs`) pairs a deletion with a new file only by inode, subpath, name, or directory and extension. None matches here, so the deletion supersedes the unread update.

**Fix.** No deletion supersedes an unread update whose bytes have no other name, so the new file need not be paired. See [Unread updates](../unread-updates.md).

**Test** `crates/gannet-cli/tests/regressions/saves/stale_save_after_uncommitted_rename_drops_update.py`
