# space-1: After a sync as root, a stale save by rename replaces an unread binary update

- **Found by** the developer who fixed faults8-4.
- **How it showed.** The update left the colleague's files. It stays in the history.
- **Cause.** Root creates `.gannet/unread/` with mode 0700, so the owner can neither read nor add links there.
- **Still open.** Deferring such saves stopped them for good (faults8-4), and was undone. Giving the directory to the owner of `.gannet/` was not tried, for lack of time. Removing it as root restores the proof for later updates.
- **Test.** `crates/gannet-cli/tests/regressions/power/sync_as_root_hides_unread_update.py`
