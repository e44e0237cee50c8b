# The advised command did not remove a colleague's new row

**Found by** the independent tester of merging.

**Symptom.** Alice deletes the one row that Bob just added. It returns, and the notice's `gannet resolve PATH` keeps it, each time.

**Cause.** The deletion has the bytes of a stale save, so it is merged with the update. `resolve` keeps what the file holds then, which is the merge.

**Fix.** The notice advises `gannet restore PATH --at OPERATION` with the save's operation, then `resolve` if the file is not merged and a conflict remains. It quotes the path for a shell. Treating a second removal as an ordinary edit was rejected: an editor that saves one stale buffer twice would drop the rows.

The two histories that give these bytes are "Alice opened the update and deleted the row" and "Alice's editor had loaded the file before the update". Keeping the row is the outcome that loses nothing.

**Test.** `merge/deleted_row_returns_after_advised_resolve.py`.
