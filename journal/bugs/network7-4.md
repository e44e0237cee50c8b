# network7-4: A lone part of a pinned set made the daemon examine every file

**Found by** the independent tester of the network fixes. A regression of [files-10](files-10.md).

**Symptom.** With `pin '*.shp'`, 20,000 files and one lone .dbf, 10 received changes took 2.1 s of CPU time instead of 0.1 s.

**Cause.** The wants were computed from the whole tree as long as a later part could select such a file.

**Fix.** They are computed from the changed paths and the other parts of their sets.

**Tests.** In `crates/gannet-cli/tests/regressions/`: `daemon/lone_part_of_pinned_set_disables_content_cache.py`. `files/pin_fetches_part_whose_main_part_arrives_later.py` checks that the later part still selects the file.
