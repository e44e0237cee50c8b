# inputs-8: Long database names and super-journals

- **Found by** the independent tester of unusual inputs.
- **How it showed.** A database with a name of 248 bytes or more was never committed, and a super-journal was synced.
- **Cause.** `ENAMETOOLONG` for a side file was an error, and no rule knew super-journals.
- **Fix.** A side file whose name is too long is absent, and such a database is replaced by a rename. A built-in rule ignores super-journals.
- **Test.** `crates/gannet-cli/tests/regressions/databases/long_database_name.py`, `crates/gannet-cli/tests/regressions/databases/super_journal_is_synced.py`

## Hard links

- **How it showed.** The daemon committed only the name through which a hard-linked file was written, until its next full scan.
- **Cause.** The kernel reports only that name.
- **Fix.** A commit of changed paths includes the other tracked names of their inodes. Cost: such a commit reads the metadata of all records, if a changed file has a link other than Gannet's own. A write through a name outside the working directory sends no event, and Windows reports no link count here, so those still wait for the hourly scan.
- **Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_misses_hard_linked_file.py`
