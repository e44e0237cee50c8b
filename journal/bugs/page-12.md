# Leave omitted some unsent work

- **Found by** the tester of the page, in Chromium.
- **How it showed.** With a moved directory or a skipped file, Leave listed nothing.
- **Cause.** It listed only uncommitted and unheld work.
- **Fix.** It also lists skipped and unreadable files, and says when a missing directory, a missing drive or a failure keeps it from checking.
- **Test.** `crates/gannet-cli/tests/regressions/page/leave_omits_unsent_work.py`
