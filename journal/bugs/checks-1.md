# checks-1: A stale save of a file that was open during an update drops that update (open)

**Found by** the review of weakened checks, which restored a test of release 0.2.0.

**Symptom.** An editor has an opaque file open for reading while an update replaces it. Another program reads the update, and the editor saves. The update is then only in the history, and `status` says `safe`.

**Cause.** The bytes show no base, and the access time shows a read. Release 0.2.0 also recorded that the file was open. 8df39fe removed that evidence, because an editor that loads the file again gives the same bytes and times, and then made a needless conflict.

**Not fixed.** No fix was attempted. `edit_of_a_set_that_was_open_for_reading_during_its_update_is_no_conflict` requires the opposite result of such an edit, for a file set.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/known/stale_save_of_file_open_during_update_drops_update.py`.
