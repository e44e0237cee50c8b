# files4-4: A compacted device filled its disk with compared versions

- **Found by** the fourth independent tester of working files.
- **How it showed.** Updates stopped, and `compact` freed nothing.
- **Cause.** The fix of [known-B2](known-B2.md) kept and stored those versions whatever the free space.
- **Fix.** `compact` keeps them only if the files that await a commit or a checkout fit, and a checkout stores a replaced version only if its new files still fit. Cost: on a full disk a stale save has less evidence, and may get only a notice.
- **Test.** `crates/gannet-cli/tests/regressions/custody/compacted_device_fills_disk_with_compared_versions.py`
