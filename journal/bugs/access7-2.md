# access7-2: a ZIP64 file with a damaged member offset is never committed

- **Found by** the seventh independent tester of membership.
- **How it showed.** Each sync exited with 1 and `Invalid argument`. A regression of the search for links in archives.
- **Cause.** A seek beyond the file system's maximum offset fails with EINVAL, which counted as a read error.
- **Fix.** A seek beyond the archive's length is damage, and never reaches the operating system. No cost.
- **Test.** `crates/gannet-cli/tests/regressions/custody/damaged_zip64_file_is_never_committed.py`
