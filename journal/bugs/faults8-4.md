# faults8-4: After one sync as root, the owner's saves by rename were never committed

- **Found by** the independent tester of the fixes for I/O errors, full disks and kills.
- **How it showed.** Each sync reported `cannot check its access time: Permission denied`.
- **Cause.** Root had created `.gannet/unread/` with mode 0700, and since the fix of power6-1 any error there deferred the file.
- **Fix.** A denied permission counts as no link again, since no later attempt could succeed. Other errors still defer the file. Cost: space-1.
- **Test.** `crates/gannet-cli/tests/regressions/faults/sync_as_root_stops_commits_of_owner.py`
