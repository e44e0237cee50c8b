# `resolve` fetched a pending version and dropped it unseen

- **Found by:** the independent tester of the fixes in storage and restores.
- **How it showed:** "Resolved" and status 0, and a colleague's rows that no file had shown left every directory.
- **Cause:** the check of faults3-1 took stored content for seen content, and the command syncs and retries when content is pending.
- **Fix:** each discarded version must be in a working file. Its content suffices on the page, which shows it, and where the file is not selected or there is no working directory. The command fetches and retries only for content that it keeps. Cost: a sync before the resolution, and a `pin` where the file is not selected and a discarded version is absent.
- **Test:** `merge/resolve_fetches_and_drops_unseen_version.py`.
