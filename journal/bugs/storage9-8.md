# storage9-8: `status` says `safe` for an invalid version until `verify` runs

**Found by** the independent tester of 36419c19, as the remainder of [limits-1](limits-1.md).

**How it showed** 0.3.0 commits an edit or a rename on another writer's forged version. After the upgrade and any syncs, its author's `status` says `safe`, and no other member can read it.

**Cause** Only `verify` calls `check_own_versions`; `status` and `sync` read only what it recorded.

**Fix** The first sync of a home that has written with 0.3.0 or earlier runs `check_own_versions` once for each working directory, and commits such a file again. The list of written logs tells those homes from later ones, also after 0.4.0 has opened them. It costs one read of the current versions that the device wrote.

**Test** `crates/gannet-cli/tests/regressions/upgrades/corrupt_version_of_0_3_0_is_safe_before_verify.py`
