# input6-4: A manifest that is listed as a data block makes retention erase the base of a kept version

**Found by** the independent tester of inputs from other members.

**How it showed.** A writer's manifest listed another file's root manifest as a data block. Retention erased the chunks below that root, which a kept delta needed. Each sync then repeated one query until its timeout. A bundle could lack those chunks too.

**Cause.** Traversals marked a block as visited by its id alone, so a link with a false level hid its children from every later link. The repeated query probably came from the device regaining the chunks from its own pack and erasing them again; that was not traced.

**Fix.** `ReachableBlocks` tracks the stated level and whether a block's children were listed. Erasure, eviction, compaction, the relay's quota, the purge's search and `bundle create` use it. `bundle apply` follows a block's own level. A home that the bug had damaged regained the version at its first sync with the fix, which ended at once. If every replica has erased the chunks, they are lost, and `cat` reports that.

**Tests.** `crates/gannet-cli/tests/regressions/purge/retention_erases_base_of_kept_delta.py`, `crates/gannet-cli/tests/regressions/bundles/bundle_omits_chunks_below_false_leaf.py`.
