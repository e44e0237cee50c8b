# limits-2: a stale save after an unrecognized rename drops an update

**Found by** a review of the journal, as a remainder of [files2b-1](files2b-1.md) and [files7-3](files7-3.md).

**Symptom.** A colleague appended a row and renamed the file. A stale save under the new name dropped that row on every device, with no notice. It remains in the history.

**Cause.** A checkout related two paths by equal content or by the file's name. Neither works if one commit changes both, if another file takes the old name before the checkout, or if an edited file moves to another depth beside a new file of its name.

**Fix.** A new file that is still unpaired gets the bases of the removed or replaced file of which it has most lines or rows, as the comparison of a save already requires. The two must share their stem or extension. A file whose rows continue at its own path was copied, and is no source. While the new file waits for content, a sample of 64 row hashes is kept in `state.sqlite`.

**Cost.** Such a checkout reads those files once more. A sync that received one appended row in each of four CSV files of 2 million rows took 4.8 s if a small new `.csv` arrived too, against 0.5 s before (one run each), because `list_sources` parses both versions of each updated file with that extension. [files5-5](files5-5.md) and [undo-1](undo-1.md) follow these renames too: a save that undoes all differences from the old file conflicts.

**Still open** (`--opaque`). Nothing relates a file without lines or rows, one above 128 MiB, or one of which the renaming commit changed half of the rows. Comparing chunks was not built: one edited photograph would have every new one read again. Nor is a file paired if it cannot be read at that moment. See also [saves9-1](saves9-1.md), [saves9-3](saves9-3.md), [saves9-4](saves9-4.md) and [saves9-7](saves9-7.md).

**Final fix.** Each file that arrives while a checkout displaces a loaded one counts as an update, whatever its format, so no save supersedes it unread. If a program has read it, the save is compared with a removed file that it starts with, and otherwise gets at most a notice. See [Unread updates](../unread-updates.md).

**Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_after_unrecognized_rename_drops_update.py`, and `stale_save_after_edited_renames_drops_update.py` beside it.
