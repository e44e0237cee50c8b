# files-6: A healthy WAL database was refused after a partial checkpoint

- **Found by** the independent tester of working files.
- **How it showed.** 17 of 20 syncs skipped it.
- **Cause.** The end of the checkpoint was inferred from the last frame that equalled the file's page, which a later frame can do by chance.
- **Fix.** The end is read from the log's index, and the pages up to it are verified. Accepting any consistent prefix was rejected, since one shared page would then pair a foreign copy. A log is also paired if its first commit has the page count of a file that `SQLITE_FCNTL_CHUNK_SIZE` has padded.
- **Test.** `crates/gannet-cli/tests/regressions/databases/live_database_is_refused_after_partial_checkpoint.py`
