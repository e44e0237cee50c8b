# files-2: One failed `stat` renamed a page patch over the database

- **Found by** the independent tester of working files.
- **How it showed.** The database was a few pages on every device, with status `safe`.
- **Cause.** `is_patch` was `Path::exists`, which is false after any error.
- **Fix.** The error now fails the step, and a staged file with another size than its record is never renamed over a database. The same change covers the metadata of side files, the pairing record, the write probe, lock files, and the main file of a growing set part.
- **Test.** `crates/gannet-cli/tests/regressions/databases/io_error_installs_patch_as_database.py`, `gannet-workdir tests::database_writers::failed_opens_during_a_database_update_cause_no_operation`
