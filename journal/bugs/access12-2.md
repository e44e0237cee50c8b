# access12-2: a lowered remover keeps a device that the removed one added

**Found by** the [checks of 0.5.0](../checks-of-0.5.0.md), after the fix of [access12-1](access12-1.md).

**Symptom.** Bob, an admin, lowers a lost tablet to reader and then removes it. The tablet adds another device. Alice lacks both changes, and lowers Bob.
The tablet loses access, but the device that it added stays a writer and reads later files. If Bob only removes the tablet, that device is excluded.

**Cause.** Bob's lowering of the tablet is beyond his own cutoff, so it does not apply. The removal then overrides the tablet's first grant,
but ends only its access, because that grant has an earlier revocation (`OverrideExtent::Access`).

**Fix.** A remover names only the grants that it takes for unrevoked, so the cutoff of the earlier revocation is part of what it meant. That cutoff now ends the grants beyond it, whether the revocation applies or not.
The removal's own cutoff would not do: it has no point in the first grant's log, and would end every device that the tablet ever added.
If the revocation is another member's, the history does not show which of several the remover knew. The widest decides, so that a former admin cannot narrow it from a fork.

**Test.** A directed history in `crates/gannet/tests/library/removal.rs`, which also has the linking laptop as the remover, and `crates/gannet-cli/tests/regressions/members/lowered_remover_keeps_device_added_by_removed_one.py`.
