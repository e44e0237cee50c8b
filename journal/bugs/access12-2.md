# access12-2: a lowered remover keeps a device that the removed one added (open)

**Found by** the [checks of 0.5.0](../checks-of-0.5.0.md), after the fix of [access12-1](access12-1.md).

**Symptom.** Bob, an admin, lowers a lost tablet to reader and then removes it. The tablet adds another device. Alice lacks both changes, and lowers Bob.
The tablet loses access, but the device that it added stays a writer and reads later files. If Bob only removes the tablet, that device is excluded.

**Likely cause,** not confirmed by a fix. Bob's lowering of the tablet is beyond his own cutoff, so it does not apply. The removal then overrides the tablet's first grant,
but ends only its access, because that grant has an earlier revocation (`OverrideExtent::Access`).

**Test.** `crates/gannet-cli/tests/regressions/access/lowered_remover_keeps_device_added_by_removed_one.py`.
