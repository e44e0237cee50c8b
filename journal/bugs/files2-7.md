# files2-7: The daemon deleted the old name of a renamed, open file

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** The colleague had the file under neither name.
- **Cause.** Each write postponed the new name, so the commit's scope had only the old one.
- **Fix.** When a renamed or deferred path is due, the scope also gets the others that were written since.
- **Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_deletes_old_name_of_open_file.py`, `gannet-daemon debounce::tests::both_names_of_an_open_file_stay_in_one_scope`
