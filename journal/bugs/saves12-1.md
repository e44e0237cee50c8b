# saves12-1: a stale save after a received rename dropped a read update

- **Found by** the [checks of 0.5.0](../checks-of-0.5.0.md). Release 0.4.0 did not have it.
- **How it showed.** A colleague renames and edits a file, and some program reads it here. A buffer of the old name is saved over it. The colleague's row left every current file, with a notice.
- **Cause.** [The rule on unread updates](../unread-updates.md) made such a save an edit, to end four false conflicts.
- **Fix.** It is a conflict again. [undo-1](undo-1.md), [files8-4](files8-4.md), [saves9-3](saves9-3.md) and [files10-5](files10-5.md) have the same operations, bytes and reads, so they are open again:
  no rule can satisfy all five, and a needless conflict loses nothing. The candidates are still chosen at the save, so a checkout pairs nothing. See also [saves13-1](saves13-1.md).
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_after_received_rename_drops_read_update.py`
