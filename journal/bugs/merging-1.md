# merging-1: `restore --at` of a GeoPackage made offline edits unmergeable

**Found by** the developer of the merge fixes, from a lead.

**Symptom.** Every merge was refused: the table seemed to be rewritten with new keys.

**Cause.** A restore lowers the sequence, as a new export does.

**Fix.** After a restore, such a sign marks the changed rows as replaced, so only a concurrent edit of those or a reference to them needs a choice. Devices of 0.3.0 still list a conflict.

**Tests.** `crates/gannet-cli/tests/regressions/merge/restore_at_makes_offline_edits_unmergeable.py`.

**Partly undone** for store4-4: the merge is refused again if a key of that table also has other values, as when a new row reuses a key after the restore. Expected to fail: the variant `--merged-file`.
That first fix was the attempt at this variant. It gave one feature's edit to another, because a key with other values may hold the same row after an edit, a new row, or a renumbered row after an edit, and no bytes tell which. Both files stay, so no row is lost.
