# restore2-6: `restore` returned a purged file under its former name

**Found by** the independent tester of the fixes of restore, purge and merged files.

**Symptom.** A small file was moved and purged. A restore of its former directory wrote it to every device.

**Cause.** A rename whose target is gone did not count, even if a purge had deleted the target.

**Fix.** The restore follows the renames, with one more pass over the history for each step if the repository has a purge. A file whose chain ends in a purge stays deleted.

**Tests.** `crates/gannet-cli/tests/regressions/purge/restore_returns_purged_file_under_former_name.py`.
