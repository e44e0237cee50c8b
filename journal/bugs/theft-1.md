# theft-1: a renamed delta of purged content waits beside its own copy

**Found by** `gannet-sim --theft --seed 2276017846`, and repeated on real processes, also of 0.3.0.

**Symptom.** A member renamed an edit that was concurrent with a purge, delivered that operation without blocks, and never synced again. The new path stays pending, and every sync exits with status 3. The copy at the old path has the same bytes, so no content is lost.
Saving those bytes at the new path does not help: that device's sync then exits with status 0, its status reports a block as not held, and other devices still wait. Saving other bytes makes a conflict with the pending version.

**Cause.** The edit's author replaced and erased the delta before any relay knew of the rename. `ErasurePlan` commits a copy again only if a replacement or purge names the version's own reference, and looks for copies only at its own path.

**Fix.** Once the author of such a current version can no longer write, and no relay is known to hold it, a writer commits it again from the copy at the replaced version's path, and signs a replacement. The copy must be readable, have the version's digest, and be neither purged nor excluded. While the author is a writer, the path waits, as for any content that was not delivered. Cost: a later offline edit of the original conflicts with the copy. The rule is part of `ErasurePlan`, which the [simulation](../theft-simulation.md) runs.

**Test.** `crates/gannet-cli/tests/regressions/purge/renamed_delta_of_purged_content_waits_beside_its_copy.py`, also with `--purged-copy`.
