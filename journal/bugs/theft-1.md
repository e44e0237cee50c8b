# theft-1: a renamed delta of purged content waits beside its own copy (open)

**Found by** `gannet-sim --theft --seed 2276017846`, and repeated on real processes, also of 0.3.0.

**Symptom.** A member renamed an edit that was concurrent with a purge, delivered that operation without blocks, and never synced again. The new path stays pending, and every sync exits with status 3. The copy at the old path has the same bytes, so no content is lost.
Saving those bytes at the new path does not help: that device's sync then exits with status 0, its status reports a block as not held, and other devices still wait. Saving other bytes makes a conflict with the pending version.

**Cause.** The edit's author replaced and erased the delta before any relay knew of the rename. `ErasurePlan` commits a copy again only if a replacement or purge names the version's own reference, and looks for copies only at its own path.

**Not fixed.** No fix was tried, because none is small enough to test in the time that was left. A fix must match replaced roots instead of references, take a copy from another path, and leave the version alone while its author may still deliver it. The simulation has no exemption for it.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/access/renamed_delta_of_purged_content_waits_beside_its_copy.py`.
