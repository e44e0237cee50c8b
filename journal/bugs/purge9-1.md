# purge9-1: A writer who regains write access commits an unedited conflict copy

**Found by** the independent tester of purges and offline leaves.

**How it showed.** Carol commits a CSV file twice offline while Alice runs `purge --keep-current`, which gives Carol a conflict copy of her own replacement (purge9-2). Alice lowers her role before she has those versions, and raises it again. Carol then commits `counts.conflict-ID.csv` as an ordinary file, and every device gets it. A load test failed this way in 3 of 12 runs.

**Cause.** `classify_lost_bases` in `gannet-workdir/src/versions.rs` treats a conflict copy of an own excluded version as lost unless a live version has its digest. It ignores that the working file, which is committed too, has that content.

**Fix.** Such a copy is not lost either if the file at its source path is lost, is not purged, and was recorded with the same digest. It has no cost.

**Test.** `crates/gannet-cli/tests/regressions/members/returning_writer_commits_own_conflict_copy.py`.
