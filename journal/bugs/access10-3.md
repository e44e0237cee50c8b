# access10-3: Repeating `invite revoke` lowers a writer of the directory to reader, and excludes his offline work

**Found by** the independent tester of access.

**How it showed** Bob joins as a writer. Alice, who lacks the join, imports reader and revokes the link. She imports writer again and repeats `invite revoke`. Bob becomes a reader. `reconcile` raises him, but his offline `apply` stays excluded. A working directory shares its file again.

**Cause** `lower_admitted_devices` uses the last role of the revoked invitation, which no later import updates, and ignores the directory.

**Fix** `lower_admitted_devices` lowers no device below the role that the directory gives to the holder of the invitation. A blocked key, a device that is not listed and an unreadable directory give no role.

**Cost** None.

**Test** `crates/gannet-cli/tests/regressions/members/repeated_invite_revoke_lowers_device_below_directory.py`
