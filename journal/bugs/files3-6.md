# files3-6: A restored directory committed again the files that were new in its backup

- **Found by** the third independent tester of working files.
- **How it showed.** A deleted file returned, and another was in conflict with its own successor.
- **Cause.** Only a file with a record was compared with this device's later versions.
- **Fix.** An untracked file also adopts an equal version that this device wrote after the position that its records cover. A file that the user brings back from the trash is older than that position, and is committed.
- **Test.** `crates/gannet-cli/tests/regressions/restore/restored_directory_commits_new_file_again.py`
