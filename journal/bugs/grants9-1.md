# grants9-1: A concurrent import opens a link again after `invite revoke`

**Found by** the developer of the fix of [grants8-1](grants8-1.md), as a suspicion that the script below confirmed.

**How it showed.** Alice ran `invite revoke` while Ann imported another role for that invitation. After both had synced, the link was open and admitted a device.

**Cause.** A role change grants the invitation again, and the revocation names only the earlier grant. Nothing told it from the revocation by an import.

**Fix.** `invite revoke` also blocks the invitation's key in the directory that has it. The revoker's sync ends the concurrent grants as after any removal, and no sync admits a late use in place of a blocked invitation.

**Cost.** One directory entry of an existing kind. A revocation by 0.3.0 writes none. A device stays a member if it uses the new grant, or Ann's sync admits it, before the revocation has taken effect there.

**Test.** `crates/gannet-cli/tests/regressions/members/concurrent_import_reopens_revoked_invitation.py`
