# files10-3: `restore PATH` omits your deleted version if a third device also changed the path

**Found by** the independent tester of the changes 5cd08cd5 to c030d827.

**How it showed** Bob commits an edit and deletes the file, while Alice edits it. Carol also deletes it, or creates it again after Bob's deletion. Bob's `restore PATH` exits 0 with `Restored 0 files`, and his version is only in the history.

**Cause** `is_own_deletion_concurrent_with_edit` requires the highest deletion to be this device's, and examines only the lowest edit that does not precede it. Both depend on unrelated commits' depths.

**Fix** Causality decides instead of depth: the device's last change is a deletion, some edit is concurrent with it, and no other deletion follows it. The last condition keeps [saves9-2](saves9-2.md) fixed.

**Test** `crates/gannet-cli/tests/regressions/restore/restore_omits_own_version_after_second_deletion.py`
