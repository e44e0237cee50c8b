# A daemon did not rebuild a damaged block

- **Found by** the independent tester of the core.
- **Showed.** The file stayed `lost` until the hourly scan, although the working file was intact.
- **Cause.** Only a commit of the whole directory rebuilds blocks.
- **Fix.** The examination of outstanding work requests a full scan when the damaged roots have changed.
- **Tests.** `regressions/custody/daemon_does_not_rebuild_damaged_block.py`.
