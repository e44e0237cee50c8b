# storage9-5: A damaged version is lost although the edited file has all its bytes

**Found by** the independent tester of 3398f404.

**How it showed** An unpushed version has a damaged block. Its file of one block gains a first and a last line. The earlier version is lost; `status` says so.

**Cause** `rebuild_shifted_chunks` looks for a single block only at the end of the file.

**Fix** The only block has no neighbor that shows its shift, but its digest is known, so an offset costs one hash and no compression. The starts of lines are tried first, and then the other offsets,
within the file's first 2 MiB and until 8 GiB are hashed: 32,768 offsets for the largest such block. It runs only after damage. The tester's second case, a file with zeros, is [storage9-7](storage9-7.md).

**Test** `crates/gannet-cli/tests/regressions/custody/edit_of_damaged_version_loses_it.py`
