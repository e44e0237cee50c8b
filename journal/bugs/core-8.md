# core-8: A restored home revived colleagues' deleted files

- **Found by** the independent tester of the core.
- **How it showed.** A daemon, or a sync while the relay was down, committed every unedited file that was newer than the backup.
- **Cause.** Any checkout ended the wait for the lost versions.
- **Fix.** Only a complete exchange does: with a relay, or with a device if there is none. The engine then commits what is still lost. A repository without remotes behaves as before. Cost: until then those files are not updated, and `commit` lists them as skipped.
- **Test.** `crates/gannet-cli/tests/regressions/custody/restored_home_revives_deleted_files.py`, `crates/gannet-cli/tests/regressions/custody/restored_home_commits_only_unpushed_files.py`
