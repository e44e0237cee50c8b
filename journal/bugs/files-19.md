# A commit between an update and a stale save turned the stale-save check off

**Found by** the independent tester of working files.

**Symptom.** After an update, a daemon commits a `chmod`, a new `.qix` of the shapefile, or the empty file of `program > counts.csv`. The stale save that follows drops the colleague's rows everywhere.

**Cause.** Every new version reset the file's earlier bases.

**Fix.** A version with unchanged content inherits them, also in the recovery of an interrupted commit. Carrying them past an empty version does not work: that version supersedes the update, so the merge
takes all its rows for deleted. So a file that has a writer, and is empty or only a small part of an earlier base, is deferred until it is complete or closed.
The first attempt deferred any shorter rewrite, which stopped restarted logs ([restore2-5](restore2-5.md)).

A deletion that is committed before the program writes the file again has already superseded the update. That save now gets a notice, and stays open as [saves-1](saves-1.md).

**Cost.** A deliberate removal of most rows from a just-updated file that its editor keeps open for writing is committed only when the editor closes it.

**Tests.** `saves/intermediate_commit_disables_stale_save_check.py`; `a_half_written_stale_save_does_not_replace_the_update`, `a_stale_save_after_the_deletion_of_its_file_keeps_the_update`.
