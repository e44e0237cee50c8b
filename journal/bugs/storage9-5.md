# storage9-5: A damaged version is lost although the edited file has all its bytes (open)

**Found by** the independent tester of 3398f404.

**How it showed** An unpushed version has a damaged block. Its file of one block gains a first and a last line. The earlier version is lost; `status` says so.

**Cause** `rebuild_shifted_chunks` looks for a single block only at the end of the file.

**Fix** None was attempted. The only block has no neighbor that shows its shift, so each offset would need one compression and hash of the block. The tester's second case, a file with zeros, is [storage9-7](storage9-7.md).

**Test** `crates/gannet-cli/tests/regressions/custody/edit_of_damaged_version_loses_it.py`
