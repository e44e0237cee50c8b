# purge-1: a restore from a backup of a 0.3.0 relay keeps purged blocks

**Found by** the fixer of purges, from the gaps that store2-1 and store2-4 name.

**Symptom.** The backup has packs that the relay deleted after a purge. After a restore their blocks take quota permanently. They are not served without their ids, but they stay on the disk.

**Cause.** Their manifests were in another pack and are erased, so no released root reaches them. An older generation of one volume (store2-1) has the same effect.

**Fix.** Indexing blocks outside a transfer starts a grace period of `--release-grace` for the repository, and so does the upgrade of a relay that was restored earlier.
When it ends, and the repository has an erased purge, the relay deletes its *orphans*: the data blocks that no root and no held manifest reaches (`transfer/orphans.rs`).
Sealed packs made this necessary for every relay: they are deleted after a rewrite, so any backup without `--delete` has such packs.

An orphan has the same bytes on the relay in three histories.

| It belongs to | It is |
|---|---|
| Purged content, whose manifest is erased | Deleted |
| A version whose manifest is lost | Kept: while any unreleased version is incomplete, the grace period starts again |
| A version whose operation the restored history lacks | Kept if its manifest is held. Otherwise a device has the grace period to bring the operation. |

**What remains.** A relay cannot tell the first history from the last. It deletes a block of the last kind if the restore lost both its operation and its manifest (or the file has one block), and no device brought the
operation within the grace period. That is a loss only if every holder has evicted the file too. In the other direction, one version that was never uploaded keeps a repository's orphans until it is released.

**Tests.** `backup_with_deleted_packs_keeps_purged_blocks.py` leaves 8.9 MB without the fix, and none with it. `backup_of_0_3_0_relay_keeps_purged_blocks.py` starts from 0.3.0 itself. Both are in `crates/gannet-cli/tests/regressions/operator`.
