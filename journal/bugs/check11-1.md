# check11-1: `verify` reports an overwritten, compacted resolution as lost

**Found by** `gannet-check run --scenario field --seed 2702`, as `NoManualStep` in its fleet 2708.

**How it showed.** A compacted device resolved a conflict in favour of its own version, and then overwrote that file. `verify` exited with 1, and `status` said "Lost to disk damage". The relay and the other devices held the version. No fault is needed, and the next sync ends the report.

**Cause and fix.** Those of [verify13-1](verify13-1.md).

**Test.** `crates/gannet-cli/tests/regressions/faults/verify_reports_overwritten_resolution_as_lost.py`.
