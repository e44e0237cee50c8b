# storage9-7: A damaged version with a run of zeros is lost when its file gains a first line

**Found by** the independent tester of 3398f404, as part of [storage9-5](storage9-5.md).

**How it showed** An unpushed version has a damaged block, and 2.5 MiB of zeros after it. The file gains a first line. The earlier version is lost; `status` says so.

**Cause** `rebuild_shifted_chunks` tried only the shifts of the two nearest anchors. Probably, a chunk of zeros that occurs once is an anchor with shift 0.

**Fix** It always tries shift 0 and the difference of the file sizes. The block's id verifies the result.

**Test** `crates/gannet-cli/tests/regressions/custody/edit_of_damaged_version_with_zeros_loses_it.py`
