# purge-1: a restore from a backup of a 0.3.0 relay keeps purged blocks

**Found by** the fixer of purges, from the gaps that store2-1 and store2-4 name.

**Symptom.** The backup has packs that the relay deleted after a purge. After a restore their blocks take quota permanently. They are not served without their ids, but they stay on the disk.

**Cause.** Their manifests were in another pack and are erased, so no released root reaches them. An older generation of one volume (store2-1) has the same effect.

**Not fixed.** Such a block has the same bytes on the relay as one whose manifest is lost, or whose operation the restored history lacks, and which may be the last copy. Deleting every unreachable block would destroy those. A list of erased ids would tell them apart, but 0.3.0 wrote none.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/operator/backup_of_0_3_0_relay_keeps_purged_blocks.py`.

**Two histories.** (1) The block belongs to purged content whose manifest was erased. (2) It belongs to a current file whose manifest was in a lost pack, and a device will send that manifest again but has since lost the block. A relay cannot decrypt, and sees an intact block that no manifest reaches in both. Devices cannot list the ids either, since they have erased the same manifests. A backup that is refreshed with `rsync --delete` has no such packs.

Waiting until every unreleased root is complete on the relay would exclude (2), but not (3): the same block, whose operation the restored history lacks too. An offline device can bring that operation and the manifest at any later time, so the relay never knows the whole set to keep. That rule was considered, and not written.

A migration that erases every unreachable block meets the same cases (2) and (3). Sealing the packs of a relay visits each block with the roots that reach it, so that is the place to decide it.
