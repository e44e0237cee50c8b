# files5-2: A daemon committed moved files as deletions if their emptied directory was removed

- **Found by** the fifth independent tester of working files.
- **How it showed.** While other renames continued, the colleague lacked the moved files, and a 0600 file returned as 0644.
- **Cause.** The fix of files4-5 postponed the renames, but not the removal of their directory, whose scan covered only the old names.
- **Fix.** Removals and temporary names wait at least as long as the postponed renames. Cost: up to 60 s of delay for them, while renames continue and a new directory is pending.
- **Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_commits_removed_source_directory_before_renames.py`, `gannet-daemon debounce::tests::removed_directory_and_temporary_name_wait_for_postponed_renames`
