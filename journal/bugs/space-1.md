# space-1: After a sync as root, a stale save by rename replaces an unread binary update

- **Found by** the developer who fixed faults8-4.
- **How it showed.** The update left the colleague's files. It stays in the history.
- **Cause.** Root creates `.gannet/unread/` with mode 0700, so the owner can neither read nor add links there.
- **Fix.** The directory gets the owner of `.gannet/`. A commit that cannot list it renames it to `unread.foreign`, so that later updates get links, and a commit by root removes that. Deferring such saves instead had stopped them for good (faults8-4). Not covered: an update whose link root made before this fix.
- **Test.** `crates/gannet-cli/tests/regressions/faults/sync_as_root_hides_unread_update.py`
