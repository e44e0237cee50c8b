# limits-2: a stale save after an unrecognized rename drops an update (open)

**Found by** a review of the journal, as a remainder of [files2b-1](files2b-1.md) and [files7-3](files7-3.md).

**Symptom.** A colleague appended a row and renamed the file. A stale save under the new name dropped that row on every device, with no notice. It remains in the history.

**Cause.** A checkout relates two paths by equal content or by the file's name. Neither works if one commit changes both, if another file takes the old name before the checkout, or if an edited file moves to another depth beside a new file of its name.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/files/stale_save_after_unrecognized_rename_drops_update.py`.
