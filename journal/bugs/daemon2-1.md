# A `--no-content` clone prevented `complete`

- **Found by** the independent tester of the fixes of completion and retries.
- **Showed.** The daemon printed `stalled` with `waiting_for_content` on every connection.
- **Cause.** The fix of clients-5 counted every file without content, although a daemon fetches nothing for such a clone.
- **Fix.** Waiting files are no problem while the repository defers its content.
- **Tests.** `regressions/network/no_content_clone_prevents_complete.py`.
