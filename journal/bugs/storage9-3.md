# storage9-3: A running daemon does not store an invalid version again

**Found by** the independent tester of 36419c19.

**How it showed** `verify` records an invalid version beside a running daemon. The daemon sends later edits of other files, but does not commit that file again. `gannet sync` or a restart does.

**Cause** `Workdir::commit` calls `replace_lost_roots` only for a commit of the whole directory, and `verify` does not request one from the daemon.

**Fix** `gannet verify` requests a sync from the daemon if an invalid version remains. That sync commits the whole directory.

**Test** `crates/gannet-cli/tests/regressions/custody/daemon_does_not_store_invalid_version_again.py`
