# power15-1: Recovery published a torn staged file, and a save dropped the update

- **Found by** `gannet-check`, with seed 18100. Only the symptom ties that run to this cause.
- **How it showed.** Power loss tore a staged file, inode numbers changed, and the user saved the destination before the next command. The torn file became a conflict copy, and the save superseded the update with no conflict.
- **Cause.** The journal shared one flush with the staged files. A slot with neither version was then either torn or a displaced edit, and only its inode number told which.
  0.4.0 never had to decide: it flushed the staged files before it wrote the journal.
- **Fix.** A batch that replaces a file by a rename has that order again, and its journal omits files whose flush failed. Recovery and the stored formats are unchanged.
  Creations, removals and in-place updates of databases still share the flush, since none of them exchanges a staged file with a user's file.
- **Cost.** Such a batch waits for one more flush before its renames. The journal's flush is the same call, now after the others. The added latency was not measured.
- **Rejected.** Deciding in recovery. A torn file can have any content, and a user can empty a file, so discarding an empty slot can discard an edit. Keeping every such slot publishes torn files.
- **Limit.** `has_torn_slot` remains for journals of development builds that preceded this fix, and still depends on inode numbers.
- **Test.** `faults/torn_slot_is_published_as_conflict_copy.py`.
- **Simulation.** The new call order changes what each seed does. Of 750 `--file-sets` seeds from 920000000, two mixed a set before (920000002 and 920000133), and one does now (920000036).
  That seed also fails if recovery treats the slots as unflushed, as it did before. Its cause was not traced. 300 `--directories` seeds from 930000000 pass.

The new order of calls changed what the seeds of `open_file_set_seeds_still_mix_versions` do. That bug is still open, and the test now has seed 920000036.
