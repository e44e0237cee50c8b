# unread12-1: A stale save after a second rename dropped an unread update

**Found by** the independent tester of [unread updates](../unread-updates.md).

**How it showed** A colleague renamed and edited a table. Bob renamed it again, unread, and saved a buffer of the first name over it before the next commit. Her row left every directory.

**Cause** A file with only an unknown base was protected from saves, but not from deletions.

**Fix** Its deletion is refused once if the commit also adds a file.

**Limit** A deletion that is committed by itself stands. Refusing it too would bring back every photograph that is deleted unopened, if it arrived together with an update of a loaded file.

**Test** `crates/gannet-cli/tests/regressions/saves/save_after_two_renames_drops_unread_update.py`
