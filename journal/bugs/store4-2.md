# `resolve` fetched a pending version and dropped it unseen

- **Found by:** the independent tester of the fixes in storage and restores.
- **How it showed:** "Resolved" and status 0, and a colleague's rows that no file had shown left every directory.
- **Cause:** the check of faults3-1 took stored content for seen content, and the command syncs and retries when content is pending.
- **Fix:** each discarded version must be in a working file. Its content suffices on the page, which shows it, and where there is no working directory. A file that is not selected is exempt, as in 0.3.0: the user chooses from the list of versions, and refusing that broke two tests of this use. The command fetches and retries only for content that it keeps. Cost: a sync before the resolution.
- **Test:** `merge/resolve_fetches_and_drops_unseen_version.py`.
