# checks-1: A stale save of a file that was open during an update drops that update (open)

**Found by** the review of weakened checks, which restored a test of release 0.2.0.

**Symptom.** An editor has an opaque file open for reading while an update replaces it. Another program reads the update, and the editor saves. The update is then only in the history, and `status` had no notice.

**Cause.** The bytes show no base, and the access time shows a read. Release 0.2.0 also recorded that the file was open. 8df39fe removed that evidence, because an editor that loads the file again gives the same bytes and times, and then made a needless conflict.

**Failed attempt.** Each earlier base now records whether a program had it open both before the checkout's journal and after the swap. A save of a single file without records that has none of the update's new chunks was then taken as stale. That kept the update, but failed `reopening_a_document_after_its_update_makes_no_conflict`: a user who closes the file, loads the update and saves it gives the same bytes and times, and got a conflict (OF-9).

**Not fixed.** Such a save instead gets the notice with the command that restores the update. That needs leases, so Linux or Android, and a checkout that is not killed before it stores the record.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/saves/stale_save_of_file_open_during_update_drops_update.py`. `save_over_update_of_open_file_has_no_notice.py` beside it tests the notice.
