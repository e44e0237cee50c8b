# files-12: `NAME.lock` and `NAME.dwl` protected nothing

- **Found by** the independent tester of working files.
- **How it showed.** The locked file was replaced.
- **Cause.** The same sync committed the lock file, and a tracked file counted as no lock.
- **Fix.** `*.dwl` and `*.dwl2` are ignored. A tracked lock file counts on the device that wrote it. Ignoring `NAME.lock` was rejected, since it would silently omit `Gemfile.lock`. Cost: after a local change of such a file, an update of `Gemfile` waits for the lock's timeout.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/lock_file_is_committed_and_then_ignored.py`
