# check-3: The first sync after a home restore could delete a working file whose content no one else had

**Found by** CI, in `restored_home_never_uploads_edited_files.py`. It then failed 15 of 1,400 repetitions.

**Symptom.** A file was committed after the home's backup, and only its operation had reached the relay. The sync after the restore removed the file, which was the only copy.

**Cause.** A checkout runs while operations arrive. It read the tree, and then asked the newer history which bases were lost. An operation that returned between
those two reads made the file look like one that the tree had deleted. 0.3.0 reads them in the same order.

**Fix.** A checkout asks for the lost bases at its tree's position.

**Test.** `version_that_returns_after_the_tree_was_read_is_still_lost_for_its_checkout` in `crates/gannet-workdir/src/tests/lost_bases.rs`, and that script.
